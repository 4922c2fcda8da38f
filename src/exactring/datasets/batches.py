"""Allocation of batches, and the check of the indices that fill them."""

import numpy as np

from exactring.job.arrays import UNIT_SAMPLE_WEIGHT, Batch, Int64Array

RECORDS_PER_TASK = 128  # when several threads read a batch


def allocate_batch(row_count: int, numeric_count: int, categorical_count: int) -> Batch:
    """Return a batch with unit weights and all other values uninitialized."""
    return Batch(
        levels=np.empty((row_count, numeric_count), np.int8),
        categories=np.empty((row_count, categorical_count), np.int32),
        labels=np.empty(row_count, np.uint8),
        weights=np.full(row_count, UNIT_SAMPLE_WEIGHT, np.int32),
    )


def check_indices(indices: Int64Array, record_count: int) -> Int64Array:
    """Return indices as kernels take them. Raises IndexError for one outside the source."""
    indices = np.require(indices, np.int64, ["C", "W"])
    if len(indices) > 0 and int(indices.view(np.uint64).max()) >= record_count:
        raise IndexError(f"indices {indices.min()}..{indices.max()} exceed {record_count=}")
    return indices
