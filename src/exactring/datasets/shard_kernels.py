"""Reading the pages of many shards in one call. Each call of Python's would release the GIL."""

import os

import numpy as np
from numba import types

from exactring.datasets.page_kernels import NO_FAILURE, load_pages
from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.ir.memory import copy_bytes, get_address
from exactring.kernels.jit import compile_kernel, helper_kernel

_OPEN_FLAGS = os.O_RDONLY | os.O_CLOEXEC
_RANDOM_ACCESS = os.POSIX_FADV_RANDOM

_open = types.ExternalFunction("open", types.intc(types.intp, types.intc))
_close = types.ExternalFunction("close", types.intc(types.intc))
_advise = types.ExternalFunction(
    "posix_fadvise", types.intc(types.intc, types.int64, types.int64, types.intc)
)


@helper_kernel
def _read_file(path: Bytes, first_page: int, page_numbers: Int64Array, pages: Bytes) -> bool:
    descriptor = _open(get_address(path, 0), np.intc(_OPEN_FLAGS))
    if descriptor < 0:
        return False
    _advise(descriptor, 0, 0, np.intc(_RANDOM_ACCESS))
    extents = np.zeros((1, 3), np.int64)
    extents[0, 0], extents[0, 1] = first_page, descriptor
    bad_page = load_pages(extents, page_numbers, pages)
    _close(descriptor)
    return bool(bad_page == NO_FAILURE)


@compile_kernel("UniTuple(i8, 2)(u1[:, ::1], i8[::1], i8, i8[::1], u1[:, ::1], i8[::1])")
def read_shards(
    paths: Bytes,
    addresses: Int64Array,
    shard_page_count: int,
    page_numbers: Int64Array,
    pages: Bytes,
    missing_shards: Int64Array,
) -> tuple[int, int]:
    """Fill the start of pages and of missing_shards, and return both counts.

    A shard is at its address, or if that is 0, in the file at its zero-terminated path.
    page_numbers are ascending. Those of a shard that cannot be read are left out.
    """
    start = page_count = missing_count = 0
    while start < len(page_numbers):
        shard, stop = page_numbers[start] // shard_page_count, start + 1
        first_page = shard * shard_page_count
        while stop < len(page_numbers) and page_numbers[stop] < first_page + shard_page_count:
            stop += 1
        numbers, target = page_numbers[start:stop], pages[page_count : page_count + stop - start]
        for index in range(len(numbers) if addresses[shard] else 0):
            source = addresses[shard] + (numbers[index] - first_page) * pages.shape[1]
            copy_bytes(get_address(target[index], 0), source, pages.shape[1])
        if addresses[shard] or _read_file(paths[shard], first_page, numbers, target):
            page_count += stop - start
        else:
            missing_shards[missing_count] = shard
            missing_count += 1
        start = stop
    return page_count, missing_count
