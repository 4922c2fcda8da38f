"""Loading the state from which an interval starts or continues, straight into memory."""

import logging
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import TypeVar

from exactring.cluster.client import UnavailableError
from exactring.datasets.bitmaps import Bitmaps
from exactring.datasets.source import RecordSource
from exactring.errors import ExactringError, InputError
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from exactring.kernels.threads import ThreadPool
from exactring.object_store import parse_path
from exactring.object_store.transient_errors import is_transient_error
from exactring.replay.intervals.client import IntervalClient
from exactring.replay.intervals.messages import CHUNKS_PER_REQUEST, TaskInput
from exactring.step.local_trainer import LocalTrainer
from exactring.storage.checkpoints.manifest import hash_chunk_state, hash_manifest, split_hashes
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.commit_record import CheckpointId

LOAD_THREAD_COUNT = 4
RETRY_INTERVAL_S = 1.0

Result = TypeVar("Result")
ReadChunks = Callable[[list[tuple[int, bytes]]], Iterable[bytes | memoryview | None]]
_logger = logging.getLogger(__name__)


def retry_while_unavailable(
    request: Callable[[], Result], report_problem: Callable[[str], None] = lambda _: None
) -> Result:
    """Wait through an outage of the coordinator, the object store or a mount."""
    while True:
        try:
            return request()
        except (ExactringError, OSError) as error:
            if not (isinstance(error, UnavailableError) or is_transient_error(error)):
                raise
            _logger.warning("waiting: %s", error)
            report_problem(str(error))
            time.sleep(RETRY_INTERVAL_S)


class TrainerLoader:
    def __init__(
        self, task_input: TaskInput, source: RecordSource, bitmaps: Bitmaps, pool: ThreadPool
    ) -> None:
        self._input = task_input
        self._create_trainer = partial(LocalTrainer, task_input.job, source, pool, bitmaps=bitmaps)

    def load_snapshot(
        self, store: CheckpointStore, checkpoint: CheckpointId
    ) -> LocalTrainer | None:
        """Return the trainer at a snapshot on this machine, or None if that is damaged."""
        step = checkpoint.step
        if manifest := store.read_manifest(step, checkpoint.manifest_hash):
            with suppress(InputError):
                return self._load_state(step, manifest, lambda keys: store.read_chunks(step, keys))
        _logger.warning("the snapshot of step %d is damaged; restarting its interval", step)
        return None

    def load_origin(
        self,
        client: IntervalClient,
        retry: Callable[[Callable[[], bytes]], bytes] = retry_while_unavailable,
    ) -> LocalTrainer:
        """Return the trainer at the interval's first step, from the bundle or the coordinator."""
        step, manifest = self._input.entries[0].step, self._input.origin_manifest
        if manifest is None:
            return self._create_trainer()
        with suppress(ExactringError, OSError):  # this machine need not have access to the bundle
            store = CheckpointStore(parse_path(self._input.checkpoint_path), is_read_only=True)
            if store.read_manifest(step, hash_manifest(manifest)):
                return self._load_state(step, manifest, lambda keys: store.read_chunks(step, keys))

        byte_counts = STATE_BYTES_PER_VALUE * Layout(self._input.job).chunk_value_counts

        def fetch_chunks(keys: list[tuple[int, bytes]]) -> Iterable[memoryview | None]:
            rest = memoryview(retry(lambda: client.read_chunks(step, keys[0][0])))
            for index, state_hash in keys:
                state, rest = rest[: byte_counts[index]], rest[byte_counts[index] :]
                yield state if hash_chunk_state(state) == state_hash else None

        return self._load_state(step, manifest, fetch_chunks)

    def _load_state(self, step: int, manifest: bytes, read_chunks: ReadChunks) -> LocalTrainer:
        entries, keys = self._input.entries, list(enumerate(split_hashes(manifest)))
        position = step, entries[step - entries[0].step].data_cursor
        trainer = self._create_trainer(position=position)

        def load_chunks(first_index: int) -> None:
            part = keys[first_index : first_index + CHUNKS_PER_REQUEST]
            for (index, _), state in zip(part, read_chunks(part), strict=True):
                if state is None:
                    raise InputError(f"the checkpoint of step {step} has no intact chunk {index}")
                trainer.load_chunk(index, state)

        with ThreadPoolExecutor(LOAD_THREAD_COUNT, "load") as executor:
            list(executor.map(load_chunks, range(0, len(keys), CHUNKS_PER_REQUEST)))
        return trainer
