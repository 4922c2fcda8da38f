"""The checkpoints outside the cluster that workers can load: in the run's origin and its backup."""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from exactring.cluster.settings import RunSettings
from exactring.storage.checkpoints.manifest import hash_manifest
from exactring.storage.commit_record import CheckpointId, History
from exactring.storage.ledger.entry import LedgerEntry

# In failure timeouts. The delay doubles with each failed load.
FIRST_RETRY_DELAY = 0.5
MAX_ORIGIN_RETRY_DELAY = 3  # while the run has no other state to start from


class ExternalCheckpoint(NamedTuple):
    id: CheckpointId
    manifest: bytes
    directory: str  # for open_checkpoints
    chain_hash: str | None = None  # of its step; None if only its id can tie it to a run


class ExternalCheckpoints:
    def __init__(self, run: RunSettings) -> None:
        self._timeout_s = run.options.failure_timeout_s
        self.is_backup_listed = run.options.backup_path is None
        self._in_backup: list[ExternalCheckpoint] = []
        self._in_origin: list[ExternalCheckpoint] = []
        if origin := run.origin:
            directory = str(origin.checkpoint_directory)
            self._in_origin = [
                ExternalCheckpoint(CheckpointId(step, hash_manifest(manifest)), manifest, directory)
                for step, manifest in (*origin.archives.items(), (origin.step, origin.manifest))
            ]
        self.origin = self._in_origin[-1] if self._in_origin else None
        self._failures: dict[ExternalCheckpoint, tuple[int, float]] = {}  # count and last time

    def set_backup_listing(self, checkpoints: Iterable[ExternalCheckpoint]) -> None:
        self._in_backup, self.is_backup_listed = list(checkpoints), True

    def record_failure(self, checkpoint: ExternalCheckpoint, now_s: float) -> None:
        self._failures[checkpoint] = self._failures.get(checkpoint, (0, 0.0))[0] + 1, now_s

    def is_available(
        self, checkpoint: ExternalCheckpoint, now_s: float, max_delay: float = math.inf
    ) -> bool:
        """Return whether the retry delay after the last failed load has passed."""
        count, failed_at_s = self._failures.get(checkpoint, (0, -math.inf))
        delay = min(max_delay, FIRST_RETRY_DELAY * 2.0 ** min(count - 1, 30))
        return now_s >= failed_at_s + delay * self._timeout_s

    def find_copy(self, checkpoint: CheckpointId, now_s: float) -> ExternalCheckpoint | None:
        copies = (item for item in (*self._in_backup, *self._in_origin) if item.id == checkpoint)
        return next((item for item in copies if self.is_available(item, now_s)), None)

    def list_available(
        self, history: History | None, entries: Sequence[LedgerEntry], now_s: float
    ) -> dict[int, ExternalCheckpoint]:
        """Return by step those that history names, or whose step is among entries."""
        if history is None:
            return {}
        named = {*history.record.checkpoints, *(item.id for item in self._in_origin)}

        def is_of_run(item: ExternalCheckpoint) -> bool:
            step = item.id.step
            is_in_ledger = step < len(entries) and entries[step].chain_hash == item.chain_hash
            return is_in_ledger or item.id in named

        items = filter(is_of_run, (*self._in_origin, *self._in_backup))
        return {item.id.step: item for item in items if self.is_available(item, now_s)}
