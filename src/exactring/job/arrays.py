"""Array types that the layers exchange."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Bytes = NDArray[np.uint8]
Int8Array = NDArray[np.int8]
Int32Array = NDArray[np.int32]
Int64Array = NDArray[np.int64]

MISSING_LEVEL = -128
UNIT_SAMPLE_WEIGHT = 1 << 8
MAX_SAMPLE_WEIGHT = 64 * UNIT_SAMPLE_WEIGHT
TARGET_FRACTION = 15  # of an entry of a target matrix
MASKED_TARGET = 0xFFFF


class Batch(NamedTuple):
    """Encoded records as C-contiguous arrays, one row per record."""

    levels: Int8Array  # (rows, numeric columns): quantile level -127..127, or MISSING_LEVEL
    categories: Int32Array  # (rows, categorical columns): row inside the column's own table
    labels: NDArray[Any]  # uint8, 0 or 1; or the target matrix of datasets/targets.py
    weights: Int32Array  # 0..MAX_SAMPLE_WEIGHT; UNIT_SAMPLE_WEIGHT without a weight column


class SparseRows(NamedTuple):
    """Some embedding rows, in the numbering that runs across all tables."""

    rows: Int64Array  # sorted and unique
    values: NDArray[Any]  # the rows' values, concatenated; a row is as wide as its table
