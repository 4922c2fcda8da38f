"""Whether the backup and the validation results of a job that has ended still need its workers."""

import time
from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from exactring.cluster import validation_log
from exactring.cluster.coordinator.backup_check import build_expected_backup, find_backup_problem
from exactring.cluster.coordinator.backups import get_backup_path
from exactring.cluster.settings import CoordinatorSettings
from exactring.cluster.status import Status
from exactring.errors import ExactringError, IncompleteCopyError
from exactring.storage.backups.store import BackupStore
from exactring.storage.commit_record import CommitRecord
from exactring.storage.ledger.entry import LedgerEntry
from exactring.system.path_probe import call_with_probes

# In failure timeouts.
VOTER_TIMEOUT_FACTOR = 2  # in which machines that still run have connected
WORKER_TIMEOUT_FACTOR = 6  # if the job has ended, and only its outputs need the workers
_RESULT_FIELDS = (
    *("validation_step", "validation_log_loss", "validation_auc", "skipped_validation_steps"),
    *("best_step", "best_log_loss", "best_auc"),
)


class FinishedOutputs:
    """Checks by content, so call it in a thread."""

    def __init__(self, settings: CoordinatorSettings) -> None:
        self._settings = settings
        self.rows_hash: str | None = None  # of --validate, once it was needed
        # From a shared store, with its rows hash. Another leader's results are not in this log.
        self.validated_outcome: tuple[Status, str] | None = None

    def complete_status(
        self,
        status: Status,
        record: CommitRecord,
        entries: Sequence[LedgerEntry],
        events: bytes,
        idle_since_s: float,
    ) -> Status | None:
        """Return status with the results and the backup's step, or None if they need workers.

        Raises IncompleteCopyError if none has connected long after idle_since_s, a monotonic time.
        """
        run = self._settings.run
        results = validation_log.select_results(validation_log.decode_results(events), entries)
        try:
            problem, other = self._find_validation_problem(record, results), None
            if problem and (other := self._find_other_results(record)):
                problem, results = None, {}
            problem = problem or self._find_backup_problem(record, results, entries)
        except (ExactringError, OSError) as error:
            problem = f"its --backup or --validate cannot be read: {error}"
        if problem is None:
            status = replace(status, backup_step=record.step) if get_backup_path(run) else status
            if other:
                return replace(status, **{name: getattr(other, name) for name in _RESULT_FIELDS})
            return validation_log.add_logged_results(
                status, events, record.archives, lambda: entries
            )
        timeout_s = WORKER_TIMEOUT_FACTOR * run.options.failure_timeout_s
        if time.monotonic() < idle_since_s + timeout_s:
            return None
        raise IncompleteCopyError(
            f"the job has ended at step {record.step}, but {problem}, and too few workers have "
            f"connected for {timeout_s:g} s. Start the workers and repeat the command"
        )

    def _hash_rows(self) -> str | None:
        if self.rows_hash is None and (hash_rows := self._settings.hash_validation_rows):
            self.rows_hash = hash_rows()
        return self.rows_hash

    def _find_validation_problem(
        self, record: CommitRecord, results: validation_log.Results
    ) -> str | None:
        run = self._settings.run
        if not run.validation_inputs:
            return None
        steps = {record.step, *validation_log.list_due_steps(run.job.steps, record.archives)}
        checked = (item for item in results.values() if item.crc32 is not None)
        steps -= {item.step for item in checked if item.rows_hash == self._hash_rows()}
        return f"steps {sorted(steps)} were not validated on these rows" if steps else None

    def _find_other_results(self, record: CommitRecord) -> Status | None:
        status, rows_hash = self.validated_outcome or (None, None)
        has_same_head = status is not None and status.chain_hash == record.chain_hash
        return status if has_same_head and rows_hash == self._hash_rows() else None

    def _find_backup_problem(
        self, record: CommitRecord, results: validation_log.Results, entries: Sequence[LedgerEntry]
    ) -> str | None:
        if (path := get_backup_path(self._settings.run)) is None:
            return None
        lines = list(results) if self._settings.run.validation_inputs else []
        store, expected = BackupStore(path), build_expected_backup(record, lines, entries)
        if problem := call_with_probes([path], partial(find_backup_problem, store, expected)):
            return f"--backup {path} is incomplete: {problem}"
        call_with_probes([path], store.sync_files)
        return None
