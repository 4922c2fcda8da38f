"""A deterministic sample of rows that does not depend on a period in their order."""

import hashlib

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import Batch, Int64Array


def choose_sample_indices(row_count: int, stride: int) -> Int64Array:
    """Return a pseudorandom index of each interval of stride rows, if it is below row_count."""
    starts = np.arange(0, row_count, stride)
    bits = np.frombuffer(hashlib.shake_128().digest(8 * len(starts)), "<i8")
    indices: Int64Array = starts + bits % stride
    return indices[indices < row_count]


def take_sample(
    batch: Batch, first_index: int, is_included: NDArray[np.bool_], indices: Int64Array
) -> Batch:
    """Return the records at indices, of a batch that has the included rows from first_index on."""
    bounds = np.searchsorted(indices, [first_index, first_index + len(is_included)])
    rows = indices[slice(*bounds)] - first_index
    if len(batch.labels) < len(is_included):
        rows = (is_included.cumsum() - 1)[rows[is_included[rows]]]
    return Batch._make(array[rows] for array in batch)
