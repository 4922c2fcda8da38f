"""Splitting a batch by measured speed. Rank 0 has the times, and tells each worker its slice."""

import numpy as np

from exactring.job.arrays import Int64Array

_UNIT = 1 << 12  # the share of one thread at the usual speed
_MIN_MEASURED_SAMPLE_COUNT = 32  # per worker; below it, time says nothing about speed
_NOISE_DAMPING, _MAX_DAMPING = 3, 8
# A slice moves by the changes of all shares before it, and its prefetched pages are then lost.
_MAX_UNDAMPED_RESTORED_COUNT = 16


class WorkSplit:
    def __init__(self, thread_counts: Int64Array, sample_count: int) -> None:
        """thread_counts is 0 for a worker that does not compute."""
        self._thread_counts, self._sample_count = thread_counts, sample_count
        self._shares = thread_counts * _UNIT
        self._computes = thread_counts > 0
        self._step_count, self._min_damping = 0, 1
        worker_count = np.count_nonzero(self._computes)
        self._adapts = 1 < worker_count <= sample_count // _MIN_MEASURED_SAMPLE_COUNT

    def restore_shares(self, slice_sizes: Int64Array, delays_moves: bool = False) -> None:
        """Start from the slices of an earlier generation, in which learning them took many steps.

        slice_sizes is 0 for a rank that had none; it keeps the mean share. With delays_moves, the
        caller protects the prefetched pages, so the damping only has to filter noise.
        """
        is_known = self._computes & (slice_sizes > 0)
        if self._adapts and is_known.any():
            sizes, threads = slice_sizes[is_known], self._thread_counts[is_known]
            self._shares[is_known] = _limit_shares(sizes, threads)
            if len(sizes) > _MAX_UNDAMPED_RESTORED_COUNT:
                self._min_damping = _NOISE_DAMPING if delays_moves else _MAX_DAMPING

    def list_slices(self) -> Int64Array:
        """Return the start and stop position of each rank's samples."""
        return cut_positions(range(self._sample_count), self._shares)

    def get_shares(self, other_thread_counts: Int64Array) -> Int64Array:
        """Return each rank's share, plus the usual one for other_thread_counts threads."""
        return self._shares + other_thread_counts * _UNIT

    def record_times(self, sample_counts: Int64Array, busy_times_us: Int64Array) -> None:
        """Move the shares toward equal busy times: quickly at first, then slowly, to ignore noise.

        A busy time also has the work that does not shrink with a slice, such as packing, TLS and
        updates. sample_counts are those of the measured step, whose slices were cut up to three
        steps ago.
        """
        self._step_count += 1
        if not self._adapts or self._step_count == 1:  # the first step faults its memory in
            return
        times = np.maximum(busy_times_us[self._computes], 1)
        shares, threads = self._shares[self._computes], self._thread_counts[self._computes]
        damping = min(self._min_damping + self._step_count // 3, _MAX_DAMPING)
        measured_shares = (
            np.maximum(sample_counts[self._computes], 1) * shares.sum() // self._sample_count
        )
        targets = measured_shares * (times.sum() // len(times)) // times
        targets = np.clip(targets, measured_shares // 2, measured_shares * 2)
        shares = shares + (targets - shares) // damping
        self._shares[self._computes] = _limit_shares(shares, threads)


def cut_positions(positions: range, shares: Int64Array) -> Int64Array:
    """Return the start and stop of a consecutive part of positions for each share."""
    stops = shares.cumsum()
    edges: Int64Array = np.column_stack([stops - shares, stops])
    return positions.start + edges * len(positions) // int(stops[-1])


def _limit_shares(shares: Int64Array, thread_counts: Int64Array) -> Int64Array:
    """Scale shares to a mean of _UNIT per thread, and keep each within 1/8 and 4 times that."""
    shares = shares * (thread_counts.sum() * _UNIT) // shares.sum()
    limited: Int64Array = np.clip(shares, thread_counts * _UNIT // 8, thread_counts * _UNIT * 4)
    return limited
