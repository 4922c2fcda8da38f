"""Running a worker's slice of one step forward, and accounting for the records that it read."""

import time

import numpy as np

from exactring.cluster.worker.engine import Engine
from exactring.cluster.worker.resources import Resources
from exactring.data.schedule import compute_index_digest
from exactring.job.arrays import Batch

# A slow disk is not a stuck one, so the watchdog sees progress at least this often.
_WATCHED_RECORDS_PER_THREAD = 256


class SlicePass:
    def __init__(
        self,
        engine: Engine,
        resources: Resources,
        step: int,
        cursor: int,
        positions: tuple[int, int],
    ) -> None:
        """Run the batch positions (start, stop) of step. cursor is that of the step before."""
        self._source, self._first_position = engine.source, positions[0]
        self._pool, self._watchdog = resources.pool, resources.watchdog
        self.samples = engine.schedule.select_samples(step, cursor)
        self._indices = self.samples.get_indices(*positions)
        self._read_indices = [self._indices[:0]]
        started_at_s = time.monotonic()
        engine.trainer.run_forward(step, *positions, self._read_batch)
        self.forward_time_s = time.monotonic() - started_at_s

    def summarize_reads(self) -> tuple[int, int]:
        """Return the count and the digest of the indices that the trainer really asked for."""
        indices = np.concatenate(self._read_indices)
        return len(indices), compute_index_digest(indices)

    def _read_batch(self, start: int, stop: int) -> Batch:
        assert self._source is not None
        indices = self._indices[start - self._first_position : stop - self._first_position]
        self._read_indices.append(indices)
        parts, size = [], _WATCHED_RECORDS_PER_THREAD * self._pool.thread_count
        for first in range(0, len(indices), size):
            with self._watchdog.watch_operation():
                parts.append(
                    self._source.read_batch(indices[first : first + size], self._pool.get_context())
                )
        return (
            parts[0] if len(parts) == 1 else Batch(*map(np.concatenate, zip(*parts, strict=True)))
        )
