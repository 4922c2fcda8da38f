"""The exact 8-bit GEMM for a left operand with many zeros (journal/sparse-gemm.md).

Rows with similar zeros form *groups* of GROUP_ROWS. A group keeps only the steps of the summed
dimension at which one of its rows is not zero. Two panels of the right operand are unpacked into a
*strip* with one cache line per step, and a tile interleaves four such lines into quads as it goes.
Those shuffles use execution ports that the multiplications leave idle.
"""

import itertools
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils

from exactring.job.arrays import Bytes, Int8Array, Int32Array, Int64Array
from exactring.kernels.gemm import PANEL_WIDTH, QUAD_BYTES, TILE_ROWS, multiply_tile
from exactring.kernels.instruction_sets import INSTRUCTION_SETS, has_features
from exactring.kernels.intrinsics import (
    INT8,
    INT16,
    INT32,
    INT64,
    CallSite,
    Value,
    define_intrinsic,
    emit_broadcast,
    to_pointer,
)
from exactring.kernels.jit import helper_kernel, inline_kernel
from exactring.kernels.lanes import LANE_COUNT, Lanes, build_constant, build_mask, load_vector
from exactring.kernels.memory import CACHE_LINE_BYTES, emit_prefetch, get_address
from exactring.kernels.parallel import divide_up
from exactring.kernels.vectors import (
    broadcast_lanes,
    count_lane_bits,
    define_vector_function,
    find_largest_lane,
    find_nonzero_bytes,
    get_lane_indices,
    keep_where_below,
    load_lanes,
    sum_lanes,
    take_maximum,
)

GROUP_ROWS = 6  # their 24 accumulators and the shuffles fill the registers
STRIP_WIDTH = 2 * PANEL_WIDTH

_BACKEND_INDEX = 0
_VNNI = INSTRUCTION_SETS[_BACKEND_INDEX]
IS_SUPPORTED = _VNNI.is_supported() and has_features("avx512vbmi2", "avx512vpopcntdq")

# The dense tile is faster outside these limits.
_MIN_ROW_COUNT = 48
_MIN_WEIGHT_COUNT = 1 << 19
_MIN_DEPTH, _MAX_DEPTH = 512, 4096
# Skipping pays if the groups keep at most this share of the steps, less the cost of grouping (in
# columns of the product) and that of unpacking (in rows).
_MAX_KEPT_SHARE, _GROUPING_COST, _UNPACKING_COST = 0.9, 60, 10
_TRIAL_ROW_COUNT = 4 * GROUP_ROWS  # the first groups have the most choice, so they keep the least

_SIGNATURE_WORDS = _MIN_DEPTH // 32  # rows are compared by the zeros of their first steps
_CANDIDATE_BITS = 16
_PREFETCH_STEP_DISTANCE = 24  # less than the spare offsets of a group
_OFFSET_SCALE = 8  # the largest that an x86 address applies
_VECTOR_COUNT = STRIP_WIDTH // LANE_COUNT
_TILE_BYTES = 4 * TILE_ROWS * STRIP_WIDTH


class RowGroups(NamedTuple):
    """A left operand without its zero steps. values is empty if the dense tile is faster."""

    rows: Int64Array  # group g has those from index g * GROUP_ROWS on
    quad_starts: Int64Array  # the quad count of all earlier groups, and then that of all
    offsets: Any  # uint16[group, step]: of the kept steps in a strip, in units of _OFFSET_SCALE
    values: Bytes  # [index in rows, step]


@inline_kernel
def _allocate_lines(row_count: int, byte_count: int) -> Bytes:
    """Return uninitialized rows that start at cache lines, and that use all cache sets."""
    stride = (divide_up(byte_count, CACHE_LINE_BYTES) | 1) * CACHE_LINE_BYTES
    buffer = np.empty(row_count * stride + CACHE_LINE_BYTES, np.uint8)
    start = -get_address(buffer, 0) % CACHE_LINE_BYTES
    return buffer[start : start + row_count * stride].reshape(row_count, stride)


@helper_kernel
def _order_rows(left: Bytes, rows: Int64Array, row_count: int, max_kept_share: float) -> bool:
    """Reorder rows so that each adds the fewest steps to its group.

    Return whether the groups keep at most max_kept_share of their first steps.
    """
    signatures = np.zeros((_SIGNATURE_WORDS, row_count + LANE_COUNT), np.int32)
    for row in range(row_count):
        for word in range(0, _SIGNATURE_WORDS, 2):
            mask = find_nonzero_bytes(left, (row, 32 * word))
            signatures[word, row], signatures[word + 1, row] = mask, mask >> 32
    group, kept_count = np.zeros(_SIGNATURE_WORDS, np.int32), 0
    for index in range(row_count):
        scores = broadcast_lanes(0)
        for start in range(index, row_count if index % GROUP_ROWS else index + 1, LANE_COUNT):
            skipped_counts = broadcast_lanes(_MIN_DEPTH + 1)
            for word in range(_SIGNATURE_WORDS):
                skipped_counts -= count_lane_bits(
                    load_lanes(signatures, (word, start)) | group[word]
                )
            candidates = get_lane_indices() + start
            stop = row_count if index % GROUP_ROWS else index + 1
            keys = keep_where_below(
                skipped_counts << _CANDIDATE_BITS | candidates, candidates, stop
            )
            scores = take_maximum(scores, keys)
        best = find_largest_lane(scores) & (1 << _CANDIDATE_BITS) - 1
        rows[index], rows[best] = rows[best], rows[index]
        for word in range(_SIGNATURE_WORDS):
            group[word] |= signatures[word, best]
            signatures[word, best] = signatures[word, index]
        if index % GROUP_ROWS == GROUP_ROWS - 1 or index == row_count - 1:
            kept_count += sum_lanes(count_lane_bits(load_lanes(group, 0)))
            group.fill(0)
            is_decisive = index == _TRIAL_ROW_COUNT - 1 or index == row_count - 1
            if is_decisive and kept_count * GROUP_ROWS > max_kept_share * (index + 1) * _MIN_DEPTH:
                return False
    return True


@define_vector_function(types.void)
def _compress_values(site: CallSite, target: Value, source: Value, mask: Value) -> None:
    """Store at address target those of the 64 bytes at source that mask selects, and then zeros."""
    if IS_SUPPORTED:
        values = load_vector(site.builder, source, CACHE_LINE_BYTES, 8)
        values.move_masked("compress", build_mask(site.builder, mask, CACHE_LINE_BYTES)).store(
            target
        )


@define_vector_function(types.int64)
def _compress_offsets(site: CallSite, target: Value, first_step: Value, mask: Value) -> Value:
    """Store at address target the offsets of the 64 steps that mask selects; return their count."""
    builder, count = site.builder, INT64(0)
    for start in (0, 32) if IS_SUPPORTED else ():
        selected = build_mask(builder, builder.lshr(mask, INT64(start)), 32)
        steps = build_constant(builder, range(start, start + 32)).resize(16) + first_step
        offsets = (steps * (STRIP_WIDTH // _OFFSET_SCALE)).move_masked("compress", selected)
        offsets.store(builder.add(target, builder.mul(count, INT64(2))))
        count = builder.add(count, selected.count_set_lanes())
    return count


@helper_kernel
def _compress_group(left: Bytes, depth: int, groups: RowGroups, group: int) -> None:
    first, count = group * GROUP_ROWS, 0
    rows, values, offsets = groups.rows, groups.values, groups.offsets
    # The last round stores only zeros, which pad the last quad.
    for start in range(0, depth + CACHE_LINE_BYTES, CACHE_LINE_BYTES):
        mask, source = 0, start if start < depth else 0
        for index in range(first, first + GROUP_ROWS):
            mask |= find_nonzero_bytes(left, (rows[index], source))
        if depth - start < CACHE_LINE_BYTES:
            mask &= (1 << max(depth - start, 0)) - 1
        for index in range(first, first + GROUP_ROWS):
            addresses = (
                get_address(values, (index, count)),
                get_address(left, (rows[index], source)),
            )
            _compress_values(*addresses, mask)
        count += _compress_offsets(get_address(offsets, (group, count)), start, mask)
    groups.quad_starts[group + 1] = groups.quad_starts[group] + divide_up(count, 4)


@helper_kernel
def group_rows(
    backend: int, left: Bytes, row_count: int, depth: int, columns: tuple[int, int]
) -> RowGroups:
    """Prepare the first rows of left for their products with the columns (start, stop).

    The right operand must have an even number of panels.
    """
    width = (columns[1] - columns[0]) * (columns[0] % STRIP_WIDTH == 0)
    group_count = divide_up(row_count, GROUP_ROWS)
    rows = np.minimum(np.arange(group_count * GROUP_ROWS), row_count - 1)
    is_large = row_count >= _MIN_ROW_COUNT and depth * width >= _MIN_WEIGHT_COUNT
    is_possible = IS_SUPPORTED and backend == _BACKEND_INDEX and _MIN_DEPTH <= depth <= _MAX_DEPTH
    max_kept_share = _MAX_KEPT_SHARE - _GROUPING_COST / width - _UNPACKING_COST / row_count
    if is_large and is_possible and _order_rows(left, rows, row_count, max_kept_share):
        rows[row_count:] = rows[row_count - 1]
    else:
        rows, group_count = np.arange(row_count), 0
    capacity = depth + CACHE_LINE_BYTES
    groups = RowGroups(
        rows,
        np.zeros(group_count + 1, np.int64),
        _allocate_lines(group_count, 2 * capacity).view(np.uint16),
        _allocate_lines(group_count * GROUP_ROWS, capacity),
    )
    for group in range(group_count):
        _compress_group(left, depth, groups, group)
    return groups


def _interleave_lines(lines: list[Lanes]) -> list[Lanes]:
    """Return the quads of four lines, with shuffles that stay inside 128 bits.

    Byte 4 * j + i of line k becomes byte 4 * i + k of result j, so three calls are the identity.
    """

    def interleave(first: Lanes, second: Lanes, bit_count: int) -> list[Lanes]:
        first, second = first.reinterpret(bit_count), second.reinterpret(bit_count)
        half, count = 64 // bit_count, first.lane_count
        return [
            first.shuffle(
                second,
                [
                    start + index + side
                    for start in range(offset, count, 2 * half)
                    for index in range(half)
                    for side in (0, count)
                ],
            )
            for offset in (0, half)
        ]

    pairs = zip(interleave(lines[0], lines[1], 8), interleave(lines[2], lines[3], 8), strict=True)
    return [quads.reinterpret(32) for pair in pairs for quads in interleave(*pair, 16)]


@define_vector_function(types.void)
def _unpack_quad(site: CallSite, lines: Value, quad: Value, panel_stride: Value) -> None:
    """Write the four lines at address lines from the same quad of two panels."""
    builder = site.builder
    vectors = [
        load_vector(builder, builder.add(address, INT64(offset)), LANE_COUNT)
        for address in (quad, builder.add(quad, panel_stride))
        for offset in range(0, QUAD_BYTES, CACHE_LINE_BYTES)
    ]
    for step, line in enumerate(_interleave_lines(_interleave_lines(vectors))):
        line.store(builder.add(lines, INT64(step * STRIP_WIDTH)))


def _emit_tile(builder: Any, is_left_signed: bool, arguments: list[Value]) -> None:
    values, values_stride, offsets, quad_count, strip, tile, prefetch, prefetch_stride = arguments
    vector = ir.VectorType(INT32, LANE_COUNT)
    cells = list(itertools.product(range(GROUP_ROWS), range(_VECTOR_COUNT)))
    totals = {cell: cgutils.alloca_once_value(builder, vector(None)) for cell in cells}

    def load_element(element_type: Any, base: Value, index: Value) -> Value:
        return builder.load(builder.gep(to_pointer(builder, base, element_type), [index]), align=1)

    def locate_line(quad: Value, step: int) -> Value:
        index = builder.add(builder.mul(quad, INT64(4)), INT64(step))
        offset = builder.zext(load_element(INT16, offsets, index), INT64)
        return builder.gep(
            to_pointer(builder, strip, INT8), [builder.mul(offset, INT64(_OFFSET_SCALE))]
        )

    with cgutils.for_range(builder, quad_count) as quad:
        emit_prefetch(builder, builder.add(prefetch, builder.mul(quad.index, prefetch_stride)), 2)
        lines = [
            load_vector(builder, locate_line(quad.index, step), STRIP_WIDTH, 8) for step in range(4)
        ]
        for step in range(4):
            emit_prefetch(builder, locate_line(quad.index, step + _PREFETCH_STEP_DISTANCE))
        rights = [_VNNI.emit_operand(builder, q.value, False) for q in _interleave_lines(lines)]
        for row in range(GROUP_ROWS):
            address = builder.add(values, builder.mul(values_stride, INT64(row)))
            quads = emit_broadcast(builder, load_element(INT32, address, quad.index), vector)
            left = _VNNI.emit_operand(builder, quads, is_left_signed)
            for vector_index, right in enumerate(rights):
                total = totals[row, vector_index]
                pair = (right, left) if is_left_signed else (left, right)
                builder.store(_VNNI.emit_step(builder, builder.load(total), *pair), total)
    for index, total in enumerate(totals.values()):
        Lanes(builder, builder.load(total)).store(builder.add(tile, INT64(4 * LANE_COUNT * index)))


@define_intrinsic(types.void)
def _multiply_lines(site: CallSite, is_signed: Value, operands: Value) -> None:
    if not IS_SUPPORTED:
        return
    with site.builder.if_else(is_signed) as branches:
        for branch, is_left_signed in zip(branches, (True, False), strict=True):
            with branch:
                _emit_tile(
                    site.builder, is_left_signed, cgutils.unpack_tuple(site.builder, operands)
                )


@inline_kernel
def get_tile_shape(groups: RowGroups) -> tuple[int, int]:
    """Return the rows and the columns that one call of multiply_rows computes."""
    return (GROUP_ROWS, STRIP_WIDTH) if len(groups.values) else (TILE_ROWS, PANEL_WIDTH)


@inline_kernel
def allocate_products(groups: RowGroups) -> Int32Array:
    """Return one thread's tile for multiply_rows. The same allocation continues with its strip."""
    line_count = groups.values.shape[1] if len(groups.values) else 0
    memory = _allocate_lines(1, _TILE_BYTES + line_count * STRIP_WIDTH)
    tile: Int32Array = memory[0, :_TILE_BYTES].view(np.int32).reshape(TILE_ROWS, STRIP_WIDTH)
    return tile


@inline_kernel
def multiply_rows(
    backend: int,
    is_signed: bool,
    left: Bytes | Int8Array,
    groups: RowGroups,
    start: int,
    panels: tuple[int, int, int],
    tile: int,
) -> None:
    """Write the products of the rows of left from groups.rows[start] on.

    tile is the address of allocate_products(groups); an array would count references in each call.
    panels is (address, stride, quad count), and is_signed describes left. For each address, start
    must begin at 0 and ascend by whole tiles.
    """
    address, stride, quad_count = panels
    lines = tile + _TILE_BYTES
    if len(groups.values) == 0:
        rows, right = (0, start, len(groups.rows)), (address, address + stride, quad_count)
        multiply_tile(backend, is_signed, left, rows, *right, tile, 4 * STRIP_WIDTH)
        return
    for quad in range(quad_count if start == 0 else 0):
        _unpack_quad(lines + 4 * STRIP_WIDTH * quad, address + QUAD_BYTES * quad, stride)
    group, quad_starts = start // GROUP_ROWS, groups.quad_starts
    # The groups share the work of prefetching the next two panels.
    step = min(divide_up(2 * stride, quad_starts[-1] + 1), CACHE_LINE_BYTES)
    prefetch = address + 2 * stride + step * quad_starts[group], step
    values = get_address(groups.values, (start, 0)), groups.values.strides[0]
    offsets = get_address(groups.offsets, (group, 0)), quad_starts[group + 1] - quad_starts[group]
    _multiply_lines(is_signed, (*values, *offsets, lines, tile, *prefetch))
