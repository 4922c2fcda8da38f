"""The global indices of one step, as runs of consecutive indices."""

import hashlib
from functools import cached_property

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.kernels.jit import compile_kernel, inline_kernel
from exactring.kernels.random import draw_bits


@inline_kernel
def _digest_run(start: int, stop: int) -> np.uint64:
    """The digests of single indices telescope, so a run costs the same at any length."""
    return draw_bits(np.uint64(0), stop) - draw_bits(np.uint64(0), start)


@compile_kernel("uint64(int64[::1])")
def _digest_indices(indices: Int64Array) -> np.uint64:
    total = np.uint64(0)
    for position in range(len(indices)):
        total += _digest_run(indices[position], indices[position] + 1)
    return total


@compile_kernel("uint64(int64[:, ::1], int64[::1])")
def _summarize_runs(runs: Int64Array, stop_positions: Int64Array) -> np.uint64:
    total, position = np.uint64(0), 0
    for run in range(len(runs)):
        total += _digest_run(runs[run, 0], runs[run, 1])
        position += runs[run, 1] - runs[run, 0]
        stop_positions[run] = position
    return total


@compile_kernel("void(int64[:, ::1], int64[::1], int64, int64, int64[::1])")
def _expand_runs(
    runs: Int64Array, stop_positions: Int64Array, run: int, start: int, indices: Int64Array
) -> None:
    for offset in range(len(indices)):
        run += start + offset == stop_positions[run]
        indices[offset] = runs[run, 1] - (stop_positions[run] - start - offset)


def compute_index_digest(indices: Int64Array) -> int:
    """Return a digest of the multiset of indices. Digests of slices add modulo 2**64."""
    return int(_digest_indices(np.require(indices, np.int64, ["C", "W"])))


class StepSamples:
    """One step's batch. A position is a sample's rank in the batch."""

    def __init__(self, runs: Int64Array, next_cursor: int) -> None:
        self._runs = runs
        self._stop_positions = np.empty(len(runs), np.int64)
        self.next_cursor = next_cursor
        self.index_digest = int(_summarize_runs(runs, self._stop_positions))
        self.sample_count = int(self._stop_positions[-1])

    @cached_property
    def samples_hash(self) -> str:
        """The SHA-256 of the maximal runs, as little-endian int64 (start, stop) pairs."""
        return hashlib.sha256(self._runs.astype("<i8", copy=False).data).hexdigest()

    def get_indices(self, start: int, stop: int) -> Int64Array:
        """Return the global indices at positions start (inclusive) to stop (exclusive)."""
        if not 0 <= start <= stop <= self.sample_count:
            raise ValueError(f"{start=} and {stop=} are outside 0..{self.sample_count}")
        indices = np.empty(stop - start, np.int64)
        first_run = int(self._stop_positions.searchsorted(start, side="right"))
        _expand_runs(self._runs, self._stop_positions, first_run, start, indices)
        return indices
