"""Counts and magnitudes of numeric columns, measured alike for training and for new rows."""

import numpy as np
from numpy.typing import NDArray

from exactring.ingest.features import Float32Array
from exactring.job.arrays import Int32Array, Int64Array
from exactring.kernels.jit import compile_kernel

OCTAVE = 1 << 23  # the bits of a positive float32 are a piecewise linear logarithm
_MAGNITUDE_SHIFT = 15  # keeps the sum of 2**47 magnitudes in an int64
# The rows of the statistics
OUTSIDE, FAR, BELOW_MAXIMUM, NONZERO, _MAGNITUDE_SUM = range(5)


@compile_kernel("void(float32[:, ::1], int32[:, ::1], float32[:, ::1], int64[:, ::1])")
def _add_values(
    values: Float32Array, bits: Int32Array, limits: Float32Array, statistics: Int64Array
) -> None:
    """bits is a view of values. A row of limits has the far and the known range, low to high."""
    for column in range(len(values)):
        far_low, low, high, far_high = limits[column]
        outside_count = far_count = below_count = nonzero_count = magnitude_sum = 0
        for row in range(values.shape[1]):
            value = values[column, row]  # NaN fails every comparison
            outside_count += (value < low) | (value > high)
            far_count += (value < far_low) | (value > far_high)
            below_count += value < high
            is_nonzero = abs(value) > 0
            nonzero_count += is_nonzero
            magnitude_sum += is_nonzero * ((bits[column, row] & 0x7FFFFFFF) >> _MAGNITUDE_SHIFT)
        statistics[OUTSIDE, column] += outside_count
        statistics[FAR, column] += far_count
        statistics[BELOW_MAXIMUM, column] += below_count
        statistics[NONZERO, column] += nonzero_count
        statistics[_MAGNITUDE_SUM, column] += magnitude_sum


def allocate_statistics(column_count: int) -> Int64Array:
    return np.zeros((_MAGNITUDE_SUM + 1, column_count), np.int64)


def measure_values(values: Float32Array, limits: Float32Array) -> Int64Array:
    """Return statistics that add up over chunks. limits are those of TrainingProfile."""
    statistics = allocate_statistics(len(values))
    _add_values(values, values.view(np.int32), limits, statistics)
    return statistics


def compute_magnitudes(statistics: Int64Array) -> NDArray[np.float64]:
    """Return the mean, in octaves, of each column's values other than 0, or 0 if it has none."""
    means: NDArray[np.float64] = statistics[_MAGNITUDE_SUM] / np.maximum(1, statistics[NONZERO])
    return means / (OCTAVE >> _MAGNITUDE_SHIFT)
