"""Packs a worker's factors for its group, and unpacks the group's factors for its tiles.

A *strip* is what one side of a tile needs: up to TILE_SIZE columns of a layer's deltas or inputs,
for all quads of one worker, as in PackedOperands. A layer's quad exponents count as a strip too.
"""

import enum
from typing import Any

import numpy as np
from numba import types

from exactring.job.arrays import Bytes, Int64Array
from exactring.job.layout import TILE_SIZE
from exactring.kernels.gemm import PANEL_WIDTH, QUAD_BYTES
from exactring.kernels.ir.memory import copy_bytes, fetch_and_add, get_address
from exactring.kernels.jit import compile_kernel, helper_kernel
from exactring.kernels.parallel import divide_up, parallel_kernel
from exactring.kernels.signatures import describe_tuple
from exactring.numerics.model.gradients.weight_gradients import (
    EXPONENT_COUNT,
    PackedOperands,
    plan_passes,
)
from exactring.step.codec.checksums import checksum_bytes
from exactring.step.codec.packing import add_packed, pack_values
from exactring.step.codec.parts import get_part, set_part

PANELS_PER_STRIP = TILE_SIZE // PANEL_WIDTH
_CHECKSUM, _MALFORMED_COUNT = range(2)
_OPERANDS_TYPE = describe_tuple(PackedOperands)
_TABLE, _VECTOR = types.int64[:, ::1], types.int64[::1]


class Side(enum.IntEnum):
    EXPONENTS = 0
    DELTAS = 1
    INPUTS = 2


@parallel_kernel
def _pack_strip(
    _thread_state_address: int,
    index: int,
    operands: PackedOperands,
    strips: Int64Array,
    table: Int64Array,
    parts: list[Bytes],
    totals: Int64Array,
) -> None:
    layer_index, side, first_panel, width, key, consumer_count, slot = strips[index]
    quad_count = operands.quad_counts[layer_index]
    if side == Side.EXPONENTS:
        values = part = operands.quad_exponents[layer_index, :quad_count].view(np.uint8).copy()
    else:
        panels = operands.deltas if side == Side.DELTAS else operands.inputs
        panel_count, panel_bytes = divide_up(width, PANEL_WIDTH), quad_count * QUAD_BYTES
        values = np.empty(panel_count * panel_bytes, np.uint8)
        for panel in range(panel_count):
            source = get_address(panels, (first_panel + panel, 0, 0))
            copy_bytes(get_address(values, panel * panel_bytes), source, panel_bytes)
        part = pack_values(values)
    parts[index] = part
    set_part(table, slot, part)
    fetch_and_add(
        totals, _CHECKSUM, np.int64(checksum_bytes(values, key) * np.uint64(consumer_count))
    )


@compile_kernel((types.int64, _OPERANDS_TYPE, _TABLE, _TABLE))
def pack_strips(
    thread_state_address: int, operands: PackedOperands, strips: Int64Array, table: Int64Array
) -> tuple[int, list[Bytes]]:
    """Enter strips into the part table. Return their checksum, and the parts' memory.

    A row of strips has: layer, side, first panel, width, checksum key, consumer count, slot.
    Each strip counts in the checksum once for each worker that will unpack it.
    """
    parts, totals = [np.empty(0, np.uint8)] * len(strips), np.zeros(1, np.int64)
    _pack_strip(thread_state_address, len(strips), (operands, strips, table, parts, totals))
    return totals[_CHECKSUM], parts


@helper_kernel
def _order_quads(
    operands: PackedOperands,
    layer_index: int,
    slots: Int64Array,
    table: Int64Array,
    quad_indices: Int64Array,
) -> bool:
    """Sort all sources' quads by descending exponent, so that a pass has few segments.

    quad_indices receives the index of each quad, in the order of the sources.
    """
    counts = np.zeros(EXPONENT_COUNT, np.int64)
    for slot in slots:
        for exponent in get_part(table, slot):
            if exponent >= EXPONENT_COUNT:
                return False
            counts[exponent] += 1
    next_indices, quad_count = np.empty(EXPONENT_COUNT, np.int64), 0
    for level in range(EXPONENT_COUNT - 1, -1, -1):
        next_indices[level] = quad_count
        quad_count += counts[level]
    operands.quad_counts[layer_index], position = quad_count, 0
    for slot in slots:
        for exponent in get_part(table, slot):
            quad_indices[position] = next_indices[exponent]
            operands.quad_exponents[layer_index, next_indices[exponent]] = exponent
            next_indices[exponent] += 1
            position += 1
    return True


@helper_kernel
def _sum_deltas(operands: PackedOperands, panel: int, sums: Int64Array) -> None:
    """Write the column sums of a panel of layer 0, which cancel the offset of its inputs."""
    sums.fill(0)
    for quad in range(operands.quad_counts[0]):
        exponent, quads = operands.quad_exponents[0, quad], operands.deltas[panel, quad]
        for lane in range(PANEL_WIDTH):
            word = quads[lane]
            total = np.int8(word) + np.int8(word >> 8) + np.int8(word >> 16) + (word >> 24)
            sums[lane] += np.int64(total) << exponent


@parallel_kernel
def _unpack_strip(
    _thread_state_address: int,
    index: int,
    operands: PackedOperands,
    strips: Int64Array,
    slots: Int64Array,
    keys: Int64Array,
    table: Int64Array,
    outputs: tuple[Int64Array, Int64Array, Int64Array],
) -> None:
    quad_indices, delta_sums, totals = outputs
    layer_index, side, first_panel, width, exponent_strip = strips[index]
    panel_count, position = divide_up(width, PANEL_WIDTH), 0
    checksum: Any = np.uint64(0)
    for source in range(slots.shape[1]):
        part, key = get_part(table, slots[index, source]), keys[index, source]
        if side == Side.EXPONENTS:
            checksum += checksum_bytes(part, key)
            continue
        quad_count = table[slots[exponent_strip, source], 1]
        values = np.zeros(panel_count * quad_count * QUAD_BYTES, np.uint8)
        if not add_packed(values, part):
            fetch_and_add(totals, _MALFORMED_COUNT, 1)
            return
        start = 0
        for panel in range(first_panel, first_panel + panel_count):
            for quad in range(position, position + quad_count):
                target = get_address(operands.deltas, (panel, quad_indices[layer_index, quad], 0))
                copy_bytes(target, get_address(values, start), QUAD_BYTES)
                start += QUAD_BYTES
        checksum += checksum_bytes(values, key)
        position += quad_count
    fetch_and_add(totals, _CHECKSUM, np.int64(checksum))
    if layer_index == 0 and side == Side.DELTAS:
        for panel in range(first_panel, first_panel + panel_count):
            _sum_deltas(
                operands, panel, delta_sums[panel * PANEL_WIDTH : (panel + 1) * PANEL_WIDTH]
            )


@compile_kernel((types.int64, _OPERANDS_TYPE, _TABLE, _TABLE, _TABLE, _TABLE, _VECTOR))
def unpack_strips(
    thread_state_address: int,
    operands: PackedOperands,
    strips: Int64Array,
    slots: Int64Array,
    keys: Int64Array,
    table: Int64Array,
    delta_sums: Int64Array,
) -> tuple[int, bool]:
    """Join the strips of all sources, and plan their passes. Return (checksum, are well-formed).

    A row of strips has: layer, side, first panel, width, the row of its layer's exponents. All
    panels go to operands.deltas, which must have room for all quads. slots and the checksum keys
    are indexed by [strip, source]. delta_sums is indexed like the panels' columns.
    """
    quad_indices = np.empty(operands.quad_exponents.shape, np.int64)
    for index in range(len(strips)):
        layer_index = strips[index, 0]
        if strips[index, 1] == Side.EXPONENTS and not _order_quads(
            operands, layer_index, slots[index], table, quad_indices[layer_index]
        ):
            return 0, False
    totals = np.zeros(2, np.int64)
    outputs = quad_indices, delta_sums, totals
    _unpack_strip(
        thread_state_address, len(strips), (operands, strips, slots, keys, table, outputs)
    )
    plan_passes(operands, 0, len(operands.quad_counts))
    return totals[_CHECKSUM], totals[_MALFORMED_COUNT] == 0
