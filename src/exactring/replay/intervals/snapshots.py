"""A runner's snapshots on its machine's disk, from which its interval continues after a crash."""

import logging
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from exactring.errors import InputError
from exactring.kernels.threads import ThreadPool
from exactring.replay.intervals.messages import Snapshot
from exactring.step.local_trainer import LocalTrainer
from exactring.storage.checkpoints.chunk_file import ChunkState
from exactring.storage.checkpoints.manifest import hash_chunk_state
from exactring.storage.checkpoints.store import CheckpointStore

MIN_INTERVAL_S = 2.0
COPY_COST_FACTOR = 40  # copying and hashing stop the steps for about 1/40 of the time
DISK_COST_FACTOR = 4  # and the writes keep the disk busy for at most a quarter of the time
_INITIAL_INTERVAL_S_PER_PARAMETER = 1e-7  # until the first snapshot has been timed

_logger = logging.getLogger(__name__)


class SnapshotWriter:
    def __init__(
        self,
        store: CheckpointStore,
        trainer: LocalTrainer,
        interval_s: float | None,
        on_written: Callable[[Snapshot], None],
    ) -> None:
        """interval_s replaces the time between snapshots, which otherwise follows their cost."""
        self._store, self._trainer, self._on_written = store, trainer, on_written
        self._fixed_interval_s = interval_s
        self._executor = ThreadPoolExecutor(1, "snapshot")
        self._write: Future[None] | None = None
        initial_s = _INITIAL_INTERVAL_S_PER_PARAMETER * trainer.layout.parameter_count
        self._schedule_next(time.monotonic(), initial_s)

    def start_snapshot_if_due(self, pool: ThreadPool) -> None:
        """Copy the state, and write it in the background. A failed write only logs a warning."""
        started_at_s = time.monotonic()
        if started_at_s < self._due_at_s or (self._write and not self._write.done()):
            return
        step, chunks = self._trainer.step, self._copy_chunks(pool, has_contents=True)
        copied_at_s = time.monotonic()

        def write_in_background() -> None:
            try:
                self._on_written(self._write_chunks(step, chunks))
            except OSError as error:
                _logger.warning("cannot write the snapshot of step %d: %s", step, error)
            copy_s, write_s = copied_at_s - started_at_s, time.monotonic() - copied_at_s
            self._schedule_next(
                started_at_s, max(COPY_COST_FACTOR * copy_s, DISK_COST_FACTOR * write_s)
            )

        self._write = self._executor.submit(write_in_background)

    def finish_snapshots(self, pool: ThreadPool, is_stored: bool) -> Snapshot:
        """Return the snapshot of the current step, which is only hashed unless is_stored."""
        self._executor.shutdown()
        step, chunks = self._trainer.step, self._copy_chunks(pool, has_contents=is_stored)
        if not is_stored:
            return Snapshot(step, _build_manifest(chunks))
        try:
            return self._write_chunks(step, chunks)
        except OSError as error:
            raise InputError(
                f"cannot write the checkpoint of step {step} to {self._store.directory}: {error}"
            ) from error

    def _schedule_next(self, now_s: float, interval_s: float) -> None:
        fixed_s = self._fixed_interval_s
        self._due_at_s = now_s + (max(MIN_INTERVAL_S, interval_s) if fixed_s is None else fixed_s)

    def _copy_chunks(self, pool: ThreadPool, has_contents: bool) -> list[ChunkState]:
        chunks: dict[int, ChunkState] = {}

        def copy_chunk(index: int) -> None:
            content = self._trainer.held_state.export_chunk(index).data
            chunks[index] = ChunkState(
                index, hash_chunk_state(content), content if has_contents else b""
            )

        pool.run_tasks(copy_chunk, self._trainer.layout.chunk_count)
        return sorted(chunks.values(), key=lambda chunk: chunk.chunk_index)

    def _write_chunks(self, step: int, chunks: list[ChunkState]) -> Snapshot:
        manifest = _build_manifest(chunks)
        self._store.write_chunks(step, chunks)
        self._store.write_manifest(step, manifest)
        return Snapshot(step, manifest)


def _build_manifest(chunks: list[ChunkState]) -> bytes:
    return b"".join(chunk.state_hash for chunk in chunks)
