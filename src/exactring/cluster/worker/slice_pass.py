"""Running a worker's slice of one step forward, and accounting for the records that it read."""

import time

import numpy as np

from exactring.cluster.worker.engine import Engine
from exactring.cluster.worker.resources import Resources
from exactring.data.schedule import compute_index_digest
from exactring.job.arrays import Batch, Int64Array

# A slow disk is not a stuck one, so the watchdog sees progress at least this often.
_RECORDS_PER_READ_AND_THREAD = 256


class SlicePass:
    def __init__(
        self, engine: Engine, resources: Resources, step: int, cursor: int, positions: range
    ) -> None:
        """Select the batch positions of step. cursor is that of the step before."""
        self._engine, self._resources, self._step = engine, resources, step
        self._positions = positions
        self._read_size = _RECORDS_PER_READ_AND_THREAD * resources.pool.thread_count
        self.samples = engine.schedule.select_samples(step, cursor)
        self._indices = self.samples.get_indices(positions.start, positions.stop)
        self._prefetched: dict[range, Batch] = {}
        self._read_indices = [self._indices[:0]]
        self.forward_time_s = 0.0

    def prefetch_records(self) -> None:
        """Do the first read, on any thread. It does not use the trainer."""
        positions = self._positions[: self._read_size]
        self._prefetched[positions] = self._read_records(positions)

    def run_forward(self) -> None:
        started_at_s, positions = time.monotonic(), self._positions
        self._engine.trainer.run_forward(
            self._step, positions.start, positions.stop, self._read_batch
        )
        self.forward_time_s = time.monotonic() - started_at_s

    def summarize_reads(self) -> tuple[int, int]:
        """Return the count and the digest of the indices that the trainer really asked for."""
        indices = np.concatenate(self._read_indices)
        return len(indices), compute_index_digest(indices)

    def _read_batch(self, start: int, stop: int) -> Batch:
        self._read_indices.append(self._get_indices(range(start, stop)))
        parts = []
        for first in range(start, stop, self._read_size):
            positions = range(first, min(first + self._read_size, stop))
            part = self._prefetched.pop(positions, None)
            parts.append(self._read_records(positions) if part is None else part)
        if len(parts) == 1:
            return parts[0]
        return Batch(*map(np.concatenate, zip(*parts, strict=True)))

    def _read_records(self, positions: range) -> Batch:
        source, resources = self._engine.source, self._resources
        assert source is not None
        with resources.watchdog.watch_operation():
            return source.read_batch(self._get_indices(positions), resources.pool.get_context())

    def _get_indices(self, positions: range) -> Int64Array:
        start = positions.start - self._positions.start
        return self._indices[start : start + len(positions)]
