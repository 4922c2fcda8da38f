"""Which records each step trains on: a pure function of the job."""

import bisect
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np

from exactring.errors import InputError
from exactring.job.arrays import Bytes, Int64Array
from exactring.job.spec import MAX_INDEX, Job
from exactring.kernels.random import Stream, derive_key
from exactring.numerics.sampling.excluded_records import ExcludedRecords, collect_excluded_records
from exactring.numerics.sampling.ranges import complement_ranges, count_indices, merge_ranges
from exactring.numerics.sampling.step_samples import StepSamples, compute_index_digest
from exactring.numerics.sampling.stream import index_ranges, locate_record, scan_stream

__all__ = ["Schedule", "StepSamples", "compute_index_digest"]

_NO_RUNS = np.empty((0, 2), np.int64)
_NO_BLOCKS = np.empty(0, np.int64)
_SPARSE_BLOCK_COST = 32  # inverting and sorting one block takes as long as scanning this many


class _Phase(NamedTuple):
    """Consecutive steps with the same active exclusions."""

    first_step: int
    stop_step: int
    excluded: ExcludedRecords
    included: Int64Array  # the complement of excluded.ranges
    range_index: tuple[int, Int64Array]  # index_ranges of included
    bitmap_addresses: Int64Array  # of excluded.bitmaps
    sparse_blocks: Int64Array

    @property
    def included_count(self) -> int:
        return self.excluded.included_count


class Schedule:
    """Raises InputError if the exclusions of job leave no record.

    bitmaps has the content of each of job.list_bitmap_hashes().
    """

    def __init__(self, job: Job, bitmaps: Mapping[str, Bytes] | None = None) -> None:
        self._job, self._bitmaps = job, bitmaps or {}
        self._batch_size = job.global_batch_size
        self._record_count = job.data.record_count
        self._block_size = min(job.block_size, self._record_count)
        self._key = derive_key(job.seed, Stream.SHUFFLE)
        self._first_steps = sorted({1, *(exclusion.from_step for exclusion in job.exclusions)})
        self._run_capacity = min(self._batch_size, 2 * (self._batch_size // self._block_size) + 64)
        self._phase = self._build_phase(self._first_steps[-1])
        epoch_count = job.steps * self._batch_size // self._phase.included_count
        if (epoch_count + len(self._first_steps)) * self._record_count > MAX_INDEX:
            raise InputError(
                f"{job.steps} steps over {self._phase.included_count} included of "
                f"{self._record_count} records could move the data cursor past {MAX_INDEX}"
            )

    def select_samples(self, step: int, cursor: int) -> StepSamples:
        """Return the batch of step, where cursor is the data cursor after the step before."""
        phase = self._get_phase(step)
        while True:
            runs = np.empty((self._run_capacity, 2), np.int64)
            next_cursor, _, run_count = self._scan(phase, cursor, MAX_INDEX, self._batch_size, runs)
            if run_count <= len(runs):
                return StepSamples(runs[:run_count], next_cursor)
            self._run_capacity = min(self._batch_size, run_count + run_count // 4)

    def find_cursor(self, step: int) -> int:
        """Return the data cursor after step. Scans at most two epochs per distinct from_step."""
        cursor = 0
        for phase, step_count in self._iterate_phases(step):
            cursor = self._skip_samples(phase, cursor, step_count * self._batch_size)
        return cursor

    def find_record_steps(self, index: int) -> Iterator[int]:
        """Yield the step of each use of the record with this global index, in order."""
        if not 0 <= index < self._record_count:
            raise InputError(f"record {index} is outside 0..{self._record_count - 1}")
        cursor = 0
        for phase, step_count in self._iterate_phases(self._job.steps):
            if phase.excluded.build_mask(index, index + 1)[0]:
                return  # later phases only exclude more
            stop = self._skip_samples(phase, cursor, step_count * self._batch_size)
            first_epoch, offset = divmod(cursor, self._record_count)
            skipped_count = self._count_samples(phase, cursor - offset, cursor)
            for epoch in range(first_epoch, stop // self._record_count + 1):
                position = locate_record(
                    self._key, self._record_count, self._block_size, epoch, index
                )
                if cursor <= position < stop:
                    rank = (epoch - first_epoch) * phase.included_count - skipped_count
                    rank += self._count_samples(phase, epoch * self._record_count, position)
                    yield phase.first_step + rank // self._batch_size
            cursor = stop

    def _iterate_phases(self, last_step: int) -> Iterator[tuple[_Phase, int]]:
        step = 1
        while step <= last_step:
            phase = self._get_phase(step)
            yield phase, min(phase.stop_step, last_step + 1) - step
            step = phase.stop_step

    def _get_phase(self, step: int) -> _Phase:
        phase = self._phase
        if not phase.first_step <= step < phase.stop_step:
            phase = self._phase = self._build_phase(step)
        return phase

    def _build_phase(self, step: int) -> _Phase:
        if step < 1:
            raise ValueError(f"{step=} has no samples: steps count from 1")
        later = bisect.bisect_right(self._first_steps, step)
        first_step, stop_step = [*self._first_steps, MAX_INDEX + 1][later - 1 : later + 1]
        excluded = collect_excluded_records(self._job, self._bitmaps, step)
        if excluded.included_count == 0:
            raise InputError(
                f"the exclusions cover all {self._record_count} records from step {first_step} on"
            )
        included = complement_ranges(excluded.ranges, self._record_count)
        addresses = np.array([bitmap.ctypes.data for bitmap in excluded.bitmaps], np.int64)
        index = index_ranges(included, self._record_count)
        sparse_blocks = self._list_sparse_blocks(included)
        return _Phase(first_step, stop_step, excluded, included, index, addresses, sparse_blocks)

    def _list_sparse_blocks(self, included: Int64Array) -> Int64Array:
        """List the included blocks if that is cheaper than scanning for a batch among all."""
        spans = merge_ranges((included + np.array([0, self._block_size - 1])) // self._block_size)
        epochs_per_step = self._batch_size / count_indices(included)
        scanned_count = self._record_count / self._block_size * min(1.0, epochs_per_step)
        if count_indices(spans) * _SPARSE_BLOCK_COST > scanned_count:
            return _NO_BLOCKS
        return np.concatenate([np.arange(start, stop) for start, stop in spans])

    def _skip_samples(self, phase: _Phase, cursor: int, sample_count: int) -> int:
        if phase.included_count == self._record_count:
            return cursor + sample_count
        epoch_stop = -(-cursor // self._record_count) * self._record_count
        cursor, found_count, _ = self._scan(phase, cursor, epoch_stop, sample_count)
        if found_count == sample_count:
            return cursor
        epoch_count, remainder = divmod(sample_count - found_count - 1, phase.included_count)
        cursor += epoch_count * self._record_count
        return self._scan(phase, cursor, MAX_INDEX, remainder + 1)[0]

    def _count_samples(self, phase: _Phase, start: int, stop: int) -> int:
        if phase.included_count == self._record_count:
            return stop - start
        return self._scan(phase, start, stop, MAX_INDEX)[1]

    def _scan(
        self, phase: _Phase, start: int, stop: int, sample_limit: int, runs: Int64Array = _NO_RUNS
    ) -> tuple[int, int, int]:
        stream = (
            self._key,
            self._record_count,
            self._block_size,
            phase.included,
            phase.range_index,
        )
        return scan_stream(
            *stream, phase.bitmap_addresses, phase.sparse_blocks, start, stop, sample_limit, runs
        )
