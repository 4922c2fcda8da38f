"""Aligned buffers for the kernels."""

import math
import mmap
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from exactring.kernels.ir.memory import CACHE_LINE_BYTES


def round_up(value: int, multiple: int) -> int:
    return -(-value // multiple) * multiple


def compute_row_stride(byte_count: int) -> int:
    """Return a row stride with a spare cache line, odd in lines so rows use all cache sets."""
    return ((round_up(byte_count, CACHE_LINE_BYTES) // CACHE_LINE_BYTES + 1) | 1) * CACHE_LINE_BYTES


def allocate_arrays(
    formats: Sequence[tuple[tuple[int, ...], DTypeLike]], is_mapping: bool = False
) -> list[NDArray[Any]]:
    """Return consecutive zeroed arrays, one for each (shape, dtype), aligned to cache lines.

    They share one allocation, because NumPy requests huge pages only for 4 MiB or more. A spare
    cache line follows the last array, so a vector load may start at any element. If is_mapping,
    the allocation is a memory mapping of its own, and starts with the first array.
    """
    sizes = [math.prod(shape) * np.dtype(dtype).itemsize for shape, dtype in formats]
    padded_size = sum(round_up(size, CACHE_LINE_BYTES) for size in sizes)
    byte_count = padded_size + 2 * CACHE_LINE_BYTES
    buffer = _map_zeros(byte_count) if is_mapping else np.zeros(byte_count, np.uint8)
    offset = -buffer.ctypes.data % CACHE_LINE_BYTES
    arrays = []
    for size, (shape, dtype) in zip(sizes, formats, strict=True):
        arrays.append(buffer[offset : offset + size].view(dtype).reshape(shape))
        offset += round_up(size, CACHE_LINE_BYTES)
    return arrays


def _map_zeros(byte_count: int) -> NDArray[np.uint8]:
    mapping = mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE)
    with suppress(OSError):  # a kernel without transparent huge pages
        mapping.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(mapping, np.uint8)
