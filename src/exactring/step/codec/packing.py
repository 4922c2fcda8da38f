"""Lossless packing of gradient sums and weight differences; docs/internals/ring.md has the format.

A block of 64 values is empty, full or masked. A full block travels at the bit width of its largest
value. A masked block sends a mask of its non-zero values, which are pooled into full blocks of
their own: inactive ReLU units make whole rows and columns zero (journal/ring-packing.md).
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.ir.vectors import (
    count_ones,
    count_trailing_zeros,
    shift_right_logical,
    store_lanes,
)
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.kernels.random import draw_bits
from exactring.step.codec import blocks
from exactring.step.codec.blocks import (
    BLOCK_SIZE,
    CHECKSUM_LANE_COUNT,
    HAS_COMPRESS,
    PLANE_BYTES,
    Block,
    Pointer,
)
from exactring.transport.errors import MalformedFrame

_EMPTY, _FULL, _MASKED = range(3)
_MODES_PER_BYTE = 4
MAX_VALUES_PER_BYTE = _MODES_PER_BYTE * BLOCK_SIZE
_WORD_BYTES = 8
# A mask costs 64 bits and extra work, so it has to save clearly more than that.
_MIN_SAVED_BITS = 96
_CHECKSUM_MULTIPLIER = 0x2545F4914F6CDD1D


def compute_packed_limit(value_count: int, value_bytes: int) -> int:
    """Return a bound on the packed size of value_count values of value_bytes each."""
    return _WORD_BYTES + -(-value_count // BLOCK_SIZE) * (
        2 + _WORD_BYTES + BLOCK_SIZE * value_bytes
    )


def unpack_values(packed: Bytes, values: NDArray[Any]) -> None:
    """Overwrite values, which are int64 sums or uint8 differences."""
    if not _unpack_values(packed, values):
        raise MalformedFrame(f"{len(packed)} bytes are not {len(values)} packed values")


@inline_kernel
def _count_mode_bytes(block_count: int) -> int:
    return (block_count + _MODES_PER_BYTE - 1) // _MODES_PER_BYTE


@inline_kernel
def _copy_values(target: Pointer, source: Pointer, count: int) -> None:
    for index in range(count):
        target[index] = source[index]


@inline_kernel
def _split_blocks(values: Pointer, value_count: int, tail: Pointer) -> int:
    """Return the count of whole blocks, and copy the values after them to tail."""
    whole_count = value_count // BLOCK_SIZE
    _copy_values(
        tail, blocks.advance_pointer(values, whole_count * BLOCK_SIZE), value_count % BLOCK_SIZE
    )
    return whole_count


@inline_kernel
def _locate_block(values: Pointer, index: int, whole_count: int, tail: Pointer) -> Pointer:
    return blocks.advance_pointer(values, index * BLOCK_SIZE) if index < whole_count else tail


@inline_kernel
def _write_planes(packed: Pointer, offset: int, codes: Block, width: int) -> None:
    for _ in range((width - 1) >> 3):
        store_lanes(packed, offset, codes)
        codes, offset = shift_right_logical(codes, 8), offset + BLOCK_SIZE
    blocks.store_bit_planes(packed, offset, codes)


@inline_kernel
def _write_block(packed: Pointer, offset: int, codes: Block, width: int) -> int:
    """Write zigzag codes of width > 0, and up to 56 bytes of garbage. Return the next offset."""
    packed[offset] = width
    if width > 32:
        _write_planes(packed, offset + 1, codes, width)
    else:  # nearly every block: 32-bit lanes halve the work
        _write_planes(packed, offset + 1, blocks.narrow_block(codes), width)
    return offset + 1 + width * PLANE_BYTES


@helper_kernel
def _write_pool(packed: Pointer, offset: int, pool: Pointer) -> int:
    """Write the first block of pool, and move the second one into its place."""
    codes = blocks.encode_zigzag(blocks.load_block(pool, 0))
    store_lanes(pool, 0, blocks.load_block(pool, BLOCK_SIZE))
    return _write_block(packed, offset, codes, blocks.measure_bit_width(codes))


@inline_kernel
def _read_planes(packed: Pointer, offset: int, width: int, like: Block) -> Block:
    byte_count = (width - 1) >> 3
    offset += byte_count * BLOCK_SIZE
    codes = blocks.widen_block(blocks.load_bit_planes(packed, offset, width - 8 * byte_count), like)
    for _ in range(byte_count):
        offset -= BLOCK_SIZE
        codes = codes << 8 | blocks.widen_block(blocks.load_block(packed, offset), like)
    return blocks.decode_zigzag(codes)


@helper_kernel
def _add_block(target: Pointer, packed: Pointer, offset: int, stop: int, max_width: int) -> int:
    """Add the block at offset to target. Return the next offset, or -1 if it is malformed."""
    width = np.int64(packed[offset]) if offset < stop else np.int64(0)
    next_offset = offset + 1 + width * PLANE_BYTES
    if not 0 < width <= max_width or next_offset > stop:
        return -1
    sums: Block = blocks.load_block(target, 0)
    if width > 32:
        sums += _read_planes(packed, offset + 1, width, sums)  # type: ignore[arg-type]
    else:
        narrow = blocks.narrow_block(sums)
        sums += _read_planes(packed, offset + 1, width, narrow)  # type: ignore[arg-type]
    store_lanes(target, 0, sums)
    return next_offset  # type: ignore[return-value]


@inline_kernel
def _read_pool(packed: Pointer, offset: int, stop: int, max_width: int, pool: Pointer) -> int:
    """Move the second block of pool to the front, and read a new one into its position."""
    store_lanes(pool, 0, blocks.load_block(pool, BLOCK_SIZE))
    store_lanes(pool, BLOCK_SIZE, blocks.load_block(pool, 2 * BLOCK_SIZE))  # zeros
    return _add_block(blocks.advance_pointer(pool, BLOCK_SIZE), packed, offset, stop, max_width)


@inline_kernel
def _gather_lanes(target: Pointer, source: Pointer, mask: int) -> None:
    if HAS_COMPRESS:
        blocks.store_compressed(target, blocks.load_block(source, 0), mask)
        return
    for index in range(count_ones(mask)):
        target[index], mask = source[count_trailing_zeros(mask)], blocks.clear_lowest_one(mask)


@inline_kernel
def _scatter_lanes(target: Pointer, source: Pointer, mask: int) -> None:
    if HAS_COMPRESS:
        blocks.add_expanded(target, source, mask)
        return
    for index in range(count_ones(mask)):
        target[count_trailing_zeros(mask)] += source[index]
        mask = blocks.clear_lowest_one(mask)


@inline_kernel
def _compute_capacity(values: NDArray[Any]) -> int:
    return (len(values) // BLOCK_SIZE + 2) * (2 + _WORD_BYTES + BLOCK_SIZE * values.itemsize)


@compile_kernel(["uint8[::1](int64[::1], uint8[::1])", "uint8[::1](uint8[::1], uint8[::1])"])
def pack_with_buffer(values: NDArray[Any], buffer: Bytes) -> Bytes:
    """Return pack_values(values). buffer is scratch memory of about twice their size."""
    block_count, capacity = (len(values) + BLOCK_SIZE - 1) // BLOCK_SIZE, _compute_capacity(values)
    if len(buffer) < 2 * capacity:
        raise ValueError("buffer is too small for values")
    packed, data = blocks.get_pointer(buffer), blocks.get_pointer(values)
    tail = blocks.allocate_block(data)
    whole_count = _split_blocks(data, len(values), tail)
    offset = _WORD_BYTES + _count_mode_bytes(block_count)
    buffer[:offset] = _EMPTY
    pool, pool_count, pool_offset = blocks.allocate_block(data), 0, capacity
    for index in range(block_count):
        source = _locate_block(data, index, whole_count, tail)
        block = blocks.load_block(source, 0)
        if not blocks.measure_bit_width(block):
            continue
        codes, mask = blocks.encode_zigzag(block), blocks.find_nonzero_lanes(block)
        width, mode = blocks.measure_bit_width(codes), _MASKED
        if (BLOCK_SIZE - count_ones(mask)) * width < _MIN_SAVED_BITS:
            offset, mode = _write_block(packed, offset, codes, width), _FULL
        else:
            blocks.store_word(packed, offset, mask)
            offset += _WORD_BYTES
            _gather_lanes(blocks.advance_pointer(pool, pool_count), source, mask)
            pool_count += count_ones(mask)
            if pool_count >= BLOCK_SIZE:
                pool_offset, pool_count = (
                    _write_pool(packed, pool_offset, pool),
                    pool_count - BLOCK_SIZE,
                )
        packed[_WORD_BYTES + index // _MODES_PER_BYTE] |= mode << 2 * (index % _MODES_PER_BYTE)
    if pool_count:
        for index in range(pool_count, BLOCK_SIZE):
            pool[index] = 0
        pool_offset = _write_pool(packed, pool_offset, pool)
    blocks.store_word(packed, 0, offset)
    result = np.empty(offset + pool_offset - capacity, np.uint8)
    _copy_values(blocks.get_pointer(result), packed, offset)
    _copy_values(
        blocks.get_pointer(result[offset:]),
        blocks.get_pointer(buffer[capacity:]),
        pool_offset - capacity,
    )
    return result


@compile_kernel(["uint8[::1](int64[::1])", "uint8[::1](uint8[::1])"])
def pack_values(values: NDArray[Any]) -> Bytes:
    """Pack int64 sums, or uint8 differences that are small when read as signed."""
    # Only the pages that get written cost anything.
    return pack_with_buffer(values, np.empty(2 * _compute_capacity(values), np.uint8))


@compile_kernel(["boolean(int64[::1], uint8[::1])", "boolean(uint8[::1], uint8[::1])"])
def add_packed(values: NDArray[Any], payload: Bytes) -> bool:
    """Add payload to values with wraparound. Return false if payload is malformed."""
    block_count, max_width = (len(values) + BLOCK_SIZE - 1) // BLOCK_SIZE, 8 * values.itemsize
    packed, data = blocks.get_pointer(payload), blocks.get_pointer(values)
    offset = _WORD_BYTES + _count_mode_bytes(block_count)
    if len(payload) < offset or not offset <= blocks.load_word(packed, 0) <= len(payload):
        return False
    stop = pool_offset = blocks.load_word(packed, 0)
    tail = blocks.allocate_block(data)
    whole_count = _split_blocks(data, len(values), tail)
    pool, pool_index = blocks.allocate_block(data), 2 * BLOCK_SIZE
    for index in range(block_count):
        mode = packed[_WORD_BYTES + index // _MODES_PER_BYTE] >> 2 * (index % _MODES_PER_BYTE) & 3
        if mode == _EMPTY:
            continue
        target = _locate_block(data, index, whole_count, tail)
        if mode == _FULL:
            offset = _add_block(target, packed, offset, stop, max_width)
            if offset < 0:
                return False
            continue
        if mode != _MASKED or offset + _WORD_BYTES > stop:
            return False
        mask = blocks.load_word(packed, offset)
        offset += _WORD_BYTES
        if pool_index + count_ones(mask) > 2 * BLOCK_SIZE:
            pool_offset = _read_pool(packed, pool_offset, len(payload), max_width, pool)
            pool_index -= BLOCK_SIZE
            if pool_offset < 0:
                return False
        _scatter_lanes(target, blocks.advance_pointer(pool, pool_index), mask)
        pool_index += count_ones(mask)
    _copy_values(
        blocks.advance_pointer(data, whole_count * BLOCK_SIZE), tail, len(values) % BLOCK_SIZE
    )
    return offset == stop and pool_offset == len(payload)  # type: ignore[no-any-return]


@compile_kernel(["boolean(uint8[::1], int64[::1])", "boolean(uint8[::1], uint8[::1])"])
def _unpack_values(packed: Bytes, values: NDArray[Any]) -> bool:
    values[:] = 0
    return add_packed(values, packed)


@helper_kernel
def compute_checksum_and_total(sums: Int64Array, key: int) -> tuple[int, int]:
    """Return checksum_sums(sums, key) and the plain total of sums modulo 2**64, in one pass."""
    data, lanes, totals = blocks.get_pointer(sums), blocks.start_checksum(), blocks.start_checksum()
    tail = blocks.allocate_block(data)
    whole_count = _split_blocks(data, len(sums), tail)
    for index in range(whole_count + 1):
        block = blocks.load_block(_locate_block(data, index, whole_count, tail), 0)
        lanes = blocks.extend_checksum(lanes, block, _CHECKSUM_MULTIPLIER)
        totals = blocks.extend_total(totals, block)
    checksum = total = np.uint64(0)
    for lane in range(CHECKSUM_LANE_COUNT):
        checksum += blocks.get_lane(lanes, lane) * (draw_bits(np.uint64(key), lane) | np.uint64(1))
        total += blocks.get_lane(totals, lane)
    return checksum, total  # type: ignore[return-value]


@compile_kernel("uint64(int64[::1], int64)")
def checksum_sums(sums: Int64Array, key: int) -> int:
    """Return the sum of sums times odd weights that depend on key and position, modulo 2**64."""
    return compute_checksum_and_total(sums, key)[0]
