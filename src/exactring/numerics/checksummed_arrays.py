"""Checksums of arrays that must not change between their production and their last use."""

from typing import Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from exactring.errors import CorruptionError
from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.vectors import broadcast_lanes, load_lanes, sum_lanes
from exactring.kernels.jit import compile_kernel
from exactring.kernels.parallel import parallel_kernel
from exactring.kernels.signatures import describe_input


@compile_kernel(types.int64(describe_input(types.uint8, 1)))
def sum_words(data: Bytes) -> int:
    """Return the sum of the 64-bit words and the remaining bytes of data, modulo 2**64."""
    word_bytes = len(data) - len(data) % 8
    words, total = data[:word_bytes].view(np.int64), 0
    for index in range(len(words)):
        total += words[index]
    for index in range(word_bytes, len(data)):
        total += data[index]
    return total


@parallel_kernel
def _sum_region(
    _thread_state_address: int,
    index: int,
    words: Int32Array,
    starts: Int64Array,
    sizes: Int64Array,
    sums: Int64Array,
) -> None:
    lanes = broadcast_lanes(0)
    for start in range(starts[index], starts[index] + sizes[index], LANE_COUNT):
        lanes += load_lanes(words, start)
    sums[index] = sum_lanes(lanes)


@compile_kernel("i8[::1](i8, i4[::1], i8[::1], i8[::1])")
def sum_regions(
    thread_state_address: int, words: Int32Array, starts: Int64Array, sizes: Int64Array
) -> Int64Array:
    """Return the sum of each region of words, modulo 2**32. sizes are multiples of LANE_COUNT."""
    sums = np.empty(len(starts), np.int64)
    _sum_region(thread_state_address, len(sums), (words, starts, sizes, sums))
    return sums


class ChecksummedArrays:
    def __init__(self, name: str, *arrays: NDArray[Any]) -> None:
        """Take the checksums of contiguous arrays. name describes them in an error."""
        self._name = name
        self._views = [np.frombuffer(array, np.uint8) for array in arrays if array.size]
        self.update_checksums()

    def update_checksums(self) -> None:
        """Accept the arrays' current contents, after an intended change."""
        self._checksums = list(map(sum_words, self._views))

    def verify_checksums(self) -> None:
        if list(map(sum_words, self._views)) != self._checksums:
            raise CorruptionError(f"the {self._name} changed in memory before their last use")
