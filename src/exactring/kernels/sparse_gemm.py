"""The exact 8-bit GEMM for a left operand with many zeros (journal/sparse-gemm.md).

Each vector lane is a pair of rows of kernels.row_groups. A panel of the right operand is transposed
into a *strip*, int8[window, column, WINDOW_BYTES]. A single shuffle picks each pair's four weights
from a column's window, for the multiplications of both rows. The strip has each weight in two
windows, because a load that crosses a cache line costs twice as much.
"""

import itertools
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils

from exactring.job.arrays import Bytes, Int8Array
from exactring.kernels.gemm import PANEL_WIDTH, QUAD_BYTES, TILE_ROWS, multiply_tile
from exactring.kernels.ir.intrinsics import (
    INT8,
    INT32,
    INT64,
    CallSite,
    Value,
    call_llvm,
    define_intrinsic,
    to_pointer,
)
from exactring.kernels.ir.lanes import LANE_COUNT, Lanes, load_vector
from exactring.kernels.ir.memory import (
    CACHE_LINE_BYTES,
    define_stack_allocator,
    emit_prefetch,
    get_address,
)
from exactring.kernels.ir.vectors import (
    define_vector_function,
    emit_transposed_rows,
    transpose_words,
)
from exactring.kernels.jit import helper_kernel, inline_kernel
from exactring.kernels.parallel import divide_up
from exactring.kernels.row_groups import (
    GROUP_ROWS,
    IS_SUPPORTED,
    MAX_DEPTH,
    STEP_BYTES,
    STEP_LINE_COUNT,
    VNNI,
    WINDOW_BYTES,
    WINDOW_DISTANCE,
    RowGroups,
)

# A pass over a group's steps computes these columns. Their accumulators fill the registers.
_PASS_COLUMNS = range(0, 11), range(11, 22), range(22, PANEL_WIDTH)
_PASS_COUNT = len(_PASS_COLUMNS)
_PREFETCH_STEP_DISTANCE = 8
_TILE_ROW_BYTES = 4 * PANEL_WIDTH
_TILE_BYTES = GROUP_ROWS * _TILE_ROW_BYTES
_STRIP_WINDOW_BYTES = PANEL_WIDTH * WINDOW_BYTES
_TOTALS_OFFSET = _TILE_BYTES
_STRIP_OFFSET = 2 * _TILE_BYTES + _STRIP_WINDOW_BYTES  # window 0 has a neighbour to write to

# Returns the tile of multiply_rows, int32[GROUP_ROWS, PANEL_WIDTH]. Its memory continues with the
# accumulators, as int32[row of a pair, column, pair], and with the strip.
allocate_products = define_stack_allocator(
    np.int32, (_STRIP_OFFSET + MAX_DEPTH // WINDOW_DISTANCE * _STRIP_WINDOW_BYTES) // 4
)


@define_vector_function(types.void)
def _unpack_quads(site: CallSite, window: Value, quads: Value) -> None:
    """Write a window of LANE_COUNT columns, and the halves that its two neighbours share."""
    builder, strides = site.builder, (INT64(WINDOW_BYTES), INT64(QUAD_BYTES))
    for address, line in emit_transposed_rows(builder, window, strides[0], quads, strides[1]):
        line.store(address)
        for start, distance in (0, WINDOW_DISTANCE - _STRIP_WINDOW_BYTES), (8, _STRIP_WINDOW_BYTES):
            line.shuffle(line, range(start, start + 8)).store(builder.add(address, INT64(distance)))


def _emit_pass(builder: Any, is_left_signed: bool, columns: range, operands: list[Value]) -> None:
    steps, windows, step_count, tile, prefetch, prefetch_stride = operands
    vector = ir.VectorType(INT32, LANE_COUNT)
    cells = list(itertools.product(range(2), columns))
    totals = {cell: cgutils.alloca_once_value(builder, vector(None)) for cell in cells}

    def advance(base: Value, offset: Value | int) -> Value:
        offset = INT64(offset) if isinstance(offset, int) else offset
        return builder.gep(to_pointer(builder, base, INT8), [offset])

    def to_operand(line: Lanes) -> Value:
        return VNNI.emit_operand(builder, line.reinterpret(32).value, False)

    with cgutils.for_range(builder, step_count) as step:
        emit_prefetch(builder, builder.add(prefetch, builder.mul(step.index, prefetch_stride)), 2)
        address = advance(steps, builder.mul(step.index, INT64(STEP_BYTES)))
        lines = [advance(address, line * CACHE_LINE_BYTES) for line in range(STEP_LINE_COUNT)]
        for line in lines:
            emit_prefetch(builder, advance(line, _PREFETCH_STEP_DISTANCE * STEP_BYTES))
        indices, *lefts = (load_vector(builder, line, WINDOW_BYTES, 8) for line in lines)
        start = builder.load(builder.gep(to_pointer(builder, windows, INT32), [step.index]))
        strip = advance(
            tile,
            builder.mul(builder.zext(start, INT64), INT64(_STRIP_WINDOW_BYTES // WINDOW_DISTANCE)),
        )
        for column in columns:
            source = advance(strip, _STRIP_OFFSET + column * WINDOW_BYTES)
            window = load_vector(builder, source, WINDOW_BYTES, 8).value
            name = "llvm.x86.avx512.permvar.qi.512"
            right = Lanes(builder, call_llvm(builder, name, window.type, window, indices.value))
            for row, left in enumerate(lefts):
                pair = map(to_operand, (right, left) if is_left_signed else (left, right))
                total = totals[row, column]
                builder.store(VNNI.emit_step(builder, builder.load(total), *pair), total)
    for (row, column), total in totals.items():
        offset = _TOTALS_OFFSET + (row * PANEL_WIDTH + column) * CACHE_LINE_BYTES
        Lanes(builder, builder.load(total)).store(advance(tile, offset))


@define_intrinsic(types.void)
def _multiply_steps(site: CallSite, is_signed: Value, operands: Value) -> None:
    if not IS_SUPPORTED:
        return
    builder = site.builder
    *common, first_prefetch, stride = cgutils.unpack_tuple(builder, operands)
    pass_distance = builder.mul(common[2], stride)
    with builder.if_else(is_signed) as branches:
        for branch, is_left_signed in zip(branches, (True, False), strict=True):
            with branch:
                for index, columns in enumerate(_PASS_COLUMNS):
                    prefetch = builder.add(first_prefetch, builder.mul(pass_distance, INT64(index)))
                    _emit_pass(builder, is_left_signed, columns, [*common, prefetch, stride])


@helper_kernel
def _multiply_group(
    is_signed: bool, operands: tuple[int, ...], panel: int, unpacked_quad_count: int
) -> None:
    """Fill the strip from the first quads of panel, and then the tile."""
    tile = operands[3]
    for quad in range(0, unpacked_quad_count, LANE_COUNT):
        for column in range(0, PANEL_WIDTH, LANE_COUNT):
            window = tile + _STRIP_OFFSET + 4 * quad // WINDOW_DISTANCE * _STRIP_WINDOW_BYTES
            _unpack_quads(window + column * WINDOW_BYTES, panel + quad * QUAD_BYTES + 4 * column)
    _multiply_steps(is_signed, operands)
    for row in range(2):
        for column in range(0, PANEL_WIDTH, LANE_COUNT):
            target = tile + row * _TILE_ROW_BYTES + 4 * column
            source = tile + _TOTALS_OFFSET + (row * PANEL_WIDTH + column) * CACHE_LINE_BYTES
            transpose_words(target, 2 * _TILE_ROW_BYTES, source, CACHE_LINE_BYTES)


@inline_kernel
def multiply_rows(
    backend: int,
    is_signed: bool,
    left: Bytes | Int8Array,
    groups: RowGroups,
    start: int,
    panel: tuple[int, int, int],
    tile: int,
) -> None:
    """Write the products of up to GROUP_ROWS rows of left, from groups.rows[start] on.

    tile is the address of allocate_products(). panel is (address, distance to the next panel, quad
    count), and has whole multiples of LANE_COUNT quads. is_signed describes left. For each panel,
    start must begin at 0 and ascend by GROUP_ROWS.
    """
    address, distance, quad_count = panel
    group, starts, row_count = start // GROUP_ROWS, groups.step_starts, len(groups.rows)
    if group >= len(starts) - 1:
        first_row, right = (len(starts) - 1) * GROUP_ROWS, (address, address + distance, quad_count)
        for row in range(start, min(start + GROUP_ROWS, row_count), TILE_ROWS):
            totals = tile + (row - start) * _TILE_ROW_BYTES, _TILE_ROW_BYTES
            multiply_tile(backend, is_signed, left, (first_row, row, row_count), *right, *totals)
        return
    # All passes of all groups share the work of prefetching the next panel.
    first_step = starts[group]
    stride = min(divide_up(distance, _PASS_COUNT * starts[-1] + 1), CACHE_LINE_BYTES)
    prefetch = address + distance + stride * _PASS_COUNT * first_step, stride
    steps = get_address(groups.steps, first_step * STEP_BYTES)
    windows = get_address(groups.windows, first_step)
    operands = steps, windows, starts[group + 1] - first_step, tile, *prefetch
    _multiply_group(is_signed, operands, address, quad_count if start == 0 else 0)
