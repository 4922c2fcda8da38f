"""The exact 8-bit GEMM tile, generated once for each back end.

A *quad* is four consecutive steps of the summed dimension, the bytes of one int32. The right
operand is packed into *panels*: int32[panel, quad, PANEL_WIDTH]. One operand is signed and the
other unsigned. Sums wrap modulo 2**32; checks.bounds proves that every result fits.
"""

import itertools
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils

from exactring.job.arrays import Bytes, Int8Array
from exactring.kernels.instruction_sets import (
    INSTRUCTION_SETS,
    INT16_INSTRUCTION_SETS,
    InstructionSet,
)
from exactring.kernels.ir.intrinsics import (
    INT32,
    INT64,
    CallSite,
    Value,
    define_intrinsic,
    emit_broadcast,
)
from exactring.kernels.ir.memory import (
    CACHE_LINE_BYTES,
    define_stack_allocator,
    emit_prefetch,
    get_address,
)
from exactring.kernels.ir.vectors import Vector, load_lanes
from exactring.kernels.jit import inline_kernel

TILE_ROWS = 8
PANEL_WIDTH = 32
QUAD_BYTES = 4 * PANEL_WIDTH  # one quad of a panel
SIGN_BITS = 0x80808080  # XOR with this adds UNSIGNED_OFFSET to the four int8 values of a quad
UNSIGNED_OFFSET = 128


class _Operands(NamedTuple):
    """Addresses and strides are in bytes."""

    left: Value
    left_row_stride: Value
    left_quad_stride: Value
    panel: Value
    segment_count: Value
    # Returns (first quad, stop quad, shift): totals are shifted left, then those quads are added.
    load_segment: Callable[[Value], Sequence[Value]]
    totals: Value
    totals_stride: Value
    prefetch: Value
    prefetch_stride: Value


def _emit_pointer(builder: Any, pointee: Any, base: Value, *terms: tuple[Any, Any]) -> Value:
    for term in terms:
        factors = (INT64(factor) if isinstance(factor, int) else factor for factor in term)
        base = builder.add(base, builder.mul(*factors))
    return builder.inttoptr(base, pointee.as_pointer())


def _emit_register_block(
    builder: Any,
    instructions: InstructionSet,
    operands: _Operands,
    is_left_signed: bool,
    origin: tuple[Value, Value],
) -> None:
    """Emit the part of a tile at origin (row, column) that fits the registers."""
    vector = ir.VectorType(INT32, instructions.lane_count)
    vector_bytes = 4 * instructions.lane_count
    rows = [builder.add(origin[0], INT64(row)) for row in range(instructions.row_count)]
    cells = list(itertools.product(range(len(rows)), range(instructions.vector_count)))
    totals = {cell: cgutils.alloca_once_value(builder, vector(None)) for cell in cells}

    def load_left(row: Value, quad: Value) -> Any:
        terms = (row, operands.left_row_stride), (quad, operands.left_quad_stride)
        value = builder.load(_emit_pointer(builder, INT32, operands.left, *terms), align=1)
        return instructions.emit_operand(
            builder, emit_broadcast(builder, value, vector), is_left_signed
        )

    def load_right(index: int, quad: Value) -> Any:
        terms = (quad, QUAD_BYTES), (origin[1], 4), (index, vector_bytes)
        value = builder.load(_emit_pointer(builder, vector, operands.panel, *terms), align=1)
        return instructions.emit_operand(builder, value, not is_left_signed)

    def add_quad(quad: Value) -> None:
        if operands.prefetch is not None:
            offset = builder.mul(quad, operands.prefetch_stride)
            emit_prefetch(builder, builder.add(operands.prefetch, offset), cache_level=2)
        rights = [load_right(index, quad) for index in range(instructions.vector_count)]
        for row_index, row in enumerate(rows):
            left = load_left(row, quad)
            for index, right in enumerate(rights):
                total = totals[row_index, index]
                pair = (right, left) if is_left_signed else (left, right)
                builder.store(instructions.emit_step(builder, builder.load(total), *pair), total)

    with cgutils.for_range(builder, operands.segment_count) as segment:
        start, stop, shift = operands.load_segment(segment.index)
        shifts = emit_broadcast(builder, shift, vector)
        for total in totals.values():
            builder.store(builder.shl(builder.load(total), shifts), total)
        with cgutils.for_range(builder, stop, start=start) as quad:
            add_quad(quad.index)
    for (row_index, index), total in totals.items():
        terms = (rows[row_index], operands.totals_stride), (origin[1], 4), (index, vector_bytes)
        pointer = _emit_pointer(builder, vector, operands.totals, *terms)
        builder.store(builder.load(total), pointer, align=1)


def _emit_tile(
    builder: Any,
    backend: Value,
    operands: _Operands,
    is_left_signed: bool,
    instruction_sets: Sequence[InstructionSet] = INSTRUCTION_SETS,
) -> None:
    for index, instructions in enumerate(instruction_sets):
        if not instructions.is_supported():
            continue
        height, width = instructions.row_count, instructions.lane_count * instructions.vector_count
        with (
            builder.if_then(builder.icmp_signed("==", backend, INT64(index))),
            cgutils.for_range(builder, INT64(TILE_ROWS // height)) as row,
            cgutils.for_range(builder, INT64(PANEL_WIDTH // width)) as column,
        ):
            origin = builder.mul(row.index, INT64(height)), builder.mul(column.index, INT64(width))
            _emit_register_block(builder, instructions, operands, is_left_signed, origin)


@define_intrinsic(types.void)
def _multiply_row_major(
    site: CallSite, backend: Value, is_signed: Value, left: Value, right: Value, rest: Value
) -> None:
    builder = site.builder
    panel, quad_count = cgutils.unpack_tuple(builder, right)
    rows, row_stride = cgutils.unpack_tuple(builder, left)
    operands = _Operands(
        rows,
        row_stride,
        INT64(4),
        panel,
        INT64(1),
        lambda _index: (INT64(0), quad_count, INT64(0)),
        *cgutils.unpack_tuple(builder, rest),
    )
    with builder.if_else(is_signed) as branches:
        for branch, is_left_signed in zip(branches, (True, False), strict=True):
            with branch:
                _emit_tile(builder, backend, operands, is_left_signed)


@define_intrinsic(types.void)
def multiply_packed_tile(
    site: CallSite,
    backend: Value,
    left: Value,
    panel: Value,
    segments: Value,
    segment_count: Value,
    tile: Value,
    prefetch: Value,
    prefetch_stride: Value,
) -> None:
    """Multiply TILE_ROWS columns of a signed panel at address left by an unsigned panel.

    segments is the address of int64[segment_count, 3]: (first quad, stop quad, shift). The totals
    are shifted left before each segment, so one call sums several exponents by Horner's rule.
    Quad i prefetches the address prefetch + i * prefetch_stride.
    """
    builder = site.builder

    def load_segment(index: Value) -> list[Value]:
        pointers = (_emit_pointer(builder, INT64, segments, (index, 24), (i, 8)) for i in range(3))
        return [builder.load(pointer) for pointer in pointers]

    operands = _Operands(
        left,
        INT64(4),
        INT64(QUAD_BYTES),
        panel,
        segment_count,
        load_segment,
        tile,
        INT64(QUAD_BYTES),
        prefetch,
        prefetch_stride,
    )
    _emit_tile(builder, backend, operands, is_left_signed=True)


@define_intrinsic(types.void)
def multiply_int16_tile(
    site: CallSite, backend: Value, left: Value, panel: Value, pair_count: Value, tile: Value
) -> None:
    """Like multiply_packed_tile, for panels that have two int16 in place of each quad."""
    operands = _Operands(
        left,
        INT64(4),
        INT64(QUAD_BYTES),
        panel,
        INT64(1),
        lambda _index: (INT64(0), pair_count, INT64(0)),
        tile,
        INT64(QUAD_BYTES),
        None,
        None,
    )
    _emit_tile(site.builder, backend, operands, True, INT16_INSTRUCTION_SETS)


@inline_kernel
def multiply_tile(
    backend: int,
    is_signed: bool,
    left: Bytes | Int8Array,
    rows: tuple[int, int, int],
    panel_address: int,
    next_panel_address: int,
    quad_count: int,
    totals_address: int,
    totals_stride: int,
) -> None:
    """Multiply TILE_ROWS rows of left by one panel; is_signed describes left.

    rows is (start of the row block, first row of this tile, stop of the row block). The tiles of
    a row block share the work of prefetching the next panel.
    """
    block_start, row, block_stop = rows
    tile_count = (block_stop - block_start + TILE_ROWS - 1) // TILE_ROWS
    stride = min((QUAD_BYTES + tile_count - 1) // tile_count, CACHE_LINE_BYTES)
    prefetch = next_panel_address + (row - block_start) // TILE_ROWS * stride * quad_count
    _multiply_row_major(
        backend,
        is_signed,
        (get_address(left, (row, 0)), left.strides[0]),
        (panel_address, quad_count),
        (totals_address, totals_stride, prefetch, stride),
    )


allocate_tile = define_stack_allocator(np.int32, TILE_ROWS * PANEL_WIDTH)


@inline_kernel
def pack_quads(matrix: Bytes, rows: tuple[int, int, int, int], column: int) -> Vector:
    """Return the quads of LANE_COUNT columns: byte i of each lane comes from rows[i]."""
    quads = load_lanes(matrix, (rows[0], column)) | load_lanes(matrix, (rows[1], column)) << 8
    quads |= load_lanes(matrix, (rows[2], column)) << 16
    return quads | load_lanes(matrix, (rows[3], column)) << 24
