"""A deterministic sample of rows that does not depend on a period in their order."""

import hashlib

import numpy as np

from exactring.job.arrays import Int64Array


def choose_sample_indices(row_count: int, stride: int) -> Int64Array:
    """Return a pseudorandom index of each interval of stride rows, if it is below row_count."""
    starts = np.arange(0, row_count, stride)
    bits = np.frombuffer(hashlib.shake_128().digest(8 * len(starts)), "<i8")
    indices: Int64Array = starts + bits % stride
    return indices[indices < row_count]
