"""The kernels that read, verify and unpack pages."""

from typing import Any

import numpy as np
from numba import carray, types

from exactring.datasets.batches import RECORDS_PER_TASK
from exactring.job.arrays import (
    MASKED_TARGET,
    MAX_SAMPLE_WEIGHT,
    TARGET_FRACTION,
    Bytes,
    Int8Array,
    Int32Array,
    Int64Array,
)
from exactring.kernels.ir.memory import copy_bytes, get_address, to_byte_pointer
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.kernels.parallel import divide_up, parallel_kernel
from exactring.kernels.sha256 import DIGEST_BYTES, allocate_address_table, hash_scattered_messages

_BUFFER_BYTES = 1 << 16  # pages are hashed and unpacked while they are in the L2 cache
_MIN_BUFFER_PAGE_COUNT = 16  # fills the lanes of the hash
NO_FAILURE = -1
# Four uint16, by the 2-bit code of a target: 0, 1, masked, and a value that is out of range.
_VALUES_BY_CODE = (1 << 16 + TARGET_FRACTION | MASKED_TARGET << 32 | 0x8001 << 48) - (1 << 64)

# Not a memory map: that could change between hashing and use, and raises SIGBUS on an I/O error.
_pread = types.ExternalFunction(
    "pread", types.intp(types.intc, types.intp, types.intp, types.int64)
)


@compile_kernel("int64(int64[:, ::1], int64[::1], uint8[:, ::1])")
def load_pages(extents: Int64Array, page_numbers: Int64Array, buffer: Bytes) -> int:
    """Read each run of consecutive pages in one call. Returns a failing page, or NO_FAILURE.

    Each row of extents has a first page, in ascending order, a file descriptor and a file offset.
    """
    first, page_size = 0, buffer.shape[1]
    while first < len(page_numbers):
        page, low, high = page_numbers[first], 0, len(extents)
        while high - low > 1:
            middle = (low + high) >> 1
            low, high = (middle, high) if extents[middle, 0] <= page else (low, middle)
        count, max_count = 1, len(page_numbers) - first
        if high < len(extents):
            max_count = min(max_count, extents[high, 0] - page)
        while count < max_count and page_numbers[first + count] == page + count:
            count += 1
        descriptor, address = np.intc(extents[low, 1]), get_address(buffer[first], 0)
        offset, byte_count = extents[low, 2] + (page - extents[low, 0]) * page_size, 0
        while byte_count < count * page_size:
            remaining = count * page_size - byte_count
            size = _pread(descriptor, address + byte_count, remaining, offset + byte_count)
            if size <= 0:
                return int(page + byte_count // page_size)
            byte_count += size
        first += count
    return NO_FAILURE


@helper_kernel
def _copy_pages(table: tuple[Int64Array, Bytes], page_numbers: Int64Array, buffer: Bytes) -> int:
    """Copy pages from a PageTable. Returns a page that it lacks, or NO_FAILURE."""
    for item in range(len(page_numbers)):
        low, high = 0, len(table[0])
        while low < high:
            middle = (low + high) >> 1
            low, high = (
                (middle + 1, high) if table[0][middle] < page_numbers[item] else (low, middle)
            )
        if low == len(table[0]):
            return int(page_numbers[item])
        copy_bytes(get_address(buffer[item], 0), get_address(table[1][low], 0), buffer.shape[1])
    return NO_FAILURE


@compile_kernel("int64(int64[::1], uint8[:, ::1], int64, uint8[:, ::1])")
def verify_pages(page_numbers: Int64Array, buffer: Bytes, tree_depth: int, roots: Bytes) -> int:
    """Return the first page whose path does not lead to its group's root, or NO_FAILURE."""
    count, message_size = len(page_numbers), buffer.shape[1] - tree_depth * DIGEST_BYTES
    page_bytes = message_size
    pairs = np.empty((2, count, 2 * DIGEST_BYTES), np.uint8)
    sources, targets = allocate_address_table(count), allocate_address_table(count)
    for item in range(count):
        sources[item] = get_address(buffer[item], 0)
    for depth in range(tree_depth + 1):
        for item in range(count):
            side = page_numbers[item] >> depth & 1
            targets[item] = get_address(pairs[depth & 1, item], side * DIGEST_BYTES)
        hash_scattered_messages(sources, targets, count, message_size)
        message_size = 2 * DIGEST_BYTES
        for item in range(count if depth < tree_depth else 0):
            side = page_numbers[item] >> depth & 1
            sources[item] = get_address(pairs[depth & 1, item], 0)
            sibling = get_address(buffer[item], page_bytes + depth * DIGEST_BYTES)
            copy_bytes(sources[item] + (1 - side) * DIGEST_BYTES, sibling, DIGEST_BYTES)
    for item in range(count):
        group, difference = page_numbers[item] >> tree_depth, 0
        digest, root = pairs[tree_depth & 1, item, (group & 1) * DIGEST_BYTES :], roots[group]
        for byte in range(DIGEST_BYTES):
            difference |= digest[byte] ^ root[byte]
        if difference != 0:
            return int(page_numbers[item])
    return NO_FAILURE


@inline_kernel
def _load_integer(address: int, byte_count: int) -> int:
    """Return the unsigned integer of up to 4 bytes at address. It always loads 4, in one access."""
    data = carray(to_byte_pointer(address), 4)
    low, high = (
        np.uint32(data[0]) | np.uint32(data[1]) << 8,
        np.uint32(data[2]) | np.uint32(data[3]) << 8,
    )
    return int(np.int64(np.uint32(low | high << 16)) & ((1 << 8 * byte_count) - 1))


@inline_kernel
def _load_target(address: int, code: int) -> int:
    """code is twice the target's bit offset, plus 1 for a fraction."""
    word = _load_integer(address + (code >> 4), 2)
    return word if code & 1 else _VALUES_BY_CODE >> 16 * (word >> (code >> 1 & 7) & 3) & 0xFFFF


@helper_kernel
def _read_slice(
    extents: Int64Array,
    table: tuple[Int64Array, Bytes],
    roots: Bytes,
    record_bytes: int,
    page_shift: int,
    tree_depth: int,
    widths: Int64Array,
    cardinalities: Int64Array,
    target_codes: Int64Array,
    indices: Int64Array,
    levels: Int8Array,
    categories: Int32Array,
    labels: Bytes,
    weights: Int32Array,
) -> int:
    """Fill the four batch arrays, from table if extents is empty.

    target_codes is the result of locate_targets. Returns the first bad page, or NO_FAILURE.
    """
    page_size = (record_bytes << page_shift) + tree_depth * DIGEST_BYTES
    capacity = max(1, _BUFFER_BYTES // page_size // _MIN_BUFFER_PAGE_COUNT) * _MIN_BUFFER_PAGE_COUNT
    buffer = np.empty((capacity + 1, page_size), np.uint8)  # _load_integer reads past a record
    page_numbers = np.empty(capacity, np.int64)
    label_bytes = target_codes[-1]
    weight_bytes = record_bytes - levels.shape[1] - widths.sum() - label_bytes
    start = 0
    while start < len(indices):
        stop, count = start, 0
        while stop < len(indices):
            page = indices[stop] >> page_shift
            if count == 0 or page != page_numbers[count - 1]:
                if count == capacity:
                    break
                page_numbers[count], count = page, count + 1
            stop += 1
        if len(extents) == 0:
            bad_page = _copy_pages(table, page_numbers[:count], buffer)
        else:
            bad_page = load_pages(extents, page_numbers[:count], buffer)
        if bad_page == NO_FAILURE:
            bad_page = verify_pages(page_numbers[:count], buffer, tree_depth, roots)
        if bad_page != NO_FAILURE:
            return bad_page
        item = 0
        for row in range(start, stop):
            item += indices[row] >> page_shift != page_numbers[item]
            offset = (indices[row] & ((1 << page_shift) - 1)) * record_bytes
            address, is_valid = get_address(buffer[item], offset), True
            copy_bytes(get_address(levels[row], 0), address, levels.shape[1])
            address += levels.shape[1]
            for column in range(len(widths)):
                category = _load_integer(address, widths[column])
                categories[row, column] = category
                is_valid &= category < cardinalities[column]
                address += widths[column]
            if labels.shape[1] == 1:
                labels[row, 0] = _load_integer(address, 1)
                is_valid &= labels[row, 0] <= 1
            for index in range(len(target_codes) - 1):
                value = _load_target(address, target_codes[index])
                labels[row, 2 * index], labels[row, 2 * index + 1] = value, value >> 8
                is_valid &= (value <= 1 << TARGET_FRACTION) | (value == MASKED_TARGET)
            if weight_bytes:
                weights[row] = _load_integer(address + label_bytes, weight_bytes)
            is_valid &= weights[row] <= MAX_SAMPLE_WEIGHT
            if not is_valid:  # later kernels index tables by these values unchecked
                return int(page_numbers[item])
        start = stop
    return NO_FAILURE


@parallel_kernel
def _run_read_task(
    _thread_state_address: int,
    task: int,
    file: tuple[Any, ...],
    indices: Int64Array,
    batch: tuple[Int8Array, Int32Array, Bytes, Int32Array],
    bad_pages: Int64Array,
) -> None:
    rows = slice(task * RECORDS_PER_TASK, (task + 1) * RECORDS_PER_TASK)
    outputs = batch[0][rows], batch[1][rows], batch[2][rows], batch[3][rows]
    arguments: Any = (*file, indices[rows], *outputs)
    bad_pages[task] = _read_slice(*arguments)


@compile_kernel(
    "int64(int64, Tuple((int64[:, ::1], Tuple((int64[::1], uint8[:, ::1])), uint8[:, ::1], int64,"
    " int64, int64, int64[::1], int64[::1], int64[::1])),"
    " int64[::1], Tuple((int8[:, ::1], int32[:, ::1], uint8[:, ::1], int32[::1])))"
)
def read_records(
    thread_state_address: int, file: tuple[Any, ...], indices: Int64Array, batch: tuple[Any, ...]
) -> int:
    """file has the leading arguments of _read_slice. Returns a bad page, or NO_FAILURE."""
    bad_pages = np.empty(divide_up(len(indices), RECORDS_PER_TASK), np.int64)
    _run_read_task(thread_state_address, len(bad_pages), (file, indices, batch, bad_pages))
    for page in bad_pages:
        if page != NO_FAILURE:
            return int(page)
    return NO_FAILURE
