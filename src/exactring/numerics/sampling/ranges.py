"""Sets of global indices as int64 arrays of half-open (start, stop) rows."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import Int64Array


def merge_ranges(ranges: Sequence[tuple[int, int]] | Int64Array) -> Int64Array:
    """Return the union of ranges as sorted rows that neither overlap nor touch."""
    rows = np.array(ranges, np.int64).reshape(-1, 2)
    if len(rows) == 0:
        return rows
    rows = rows[np.argsort(rows[:, 0])]
    stops = np.maximum.accumulate(rows[:, 1])
    has_gap = rows[1:, 0] > stops[:-1]
    return np.column_stack((rows[np.r_[True, has_gap], 0], stops[np.r_[has_gap, True]]))


def complement_ranges(merged: Int64Array, record_count: int) -> Int64Array:
    """Return the indices below record_count that the merged ranges do not cover."""
    rows = np.r_[0, merged.ravel(), record_count].reshape(-1, 2)
    included: Int64Array = rows[rows[:, 0] < rows[:, 1]]
    return included


def count_indices(merged: Int64Array) -> int:
    return int((merged[:, 1] - merged[:, 0]).sum())


def convert_mask_to_ranges(mask: NDArray[np.bool_], first_index: int) -> Int64Array:
    """Return the runs of true values in mask, whose first element has index first_index."""
    changes = np.flatnonzero(np.diff(mask, prepend=False, append=False))
    return changes.astype(np.int64).reshape(-1, 2) + first_index


def convert_ranges_to_mask(merged: Int64Array, start: int, stop: int) -> NDArray[np.bool_]:
    """Return for each index from start to stop whether the merged ranges cover it."""
    first, last = np.searchsorted(merged.ravel(), (start, stop), side="right").tolist()
    if first == last:
        return np.full(stop - start, first % 2 == 1)
    lengths = np.diff(merged.ravel()[first:last], prepend=start, append=stop)
    return np.repeat(np.arange(first, last + 1) % 2 == 1, lengths)
