"""A checksum of the dense gradient sums that depends on the position of each value.

A value's key is the product of a row key and a column key. So the backward pass predicts a hidden
matrix's checksum from each sample's deltas and inputs, without their product, and a checker needs
no gradient GEMM to confirm the totals that the holders apply (journal/gradient-checksum.md).
"""

from typing import Any

import numpy as np
from numba import types

from exactring.job.arrays import Int64Array
from exactring.job.layout import TILE_SIZE
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.vectors import broadcast_lanes, load_lanes, sum_lanes
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.kernels.random import derive_signed_key, draw_bits
from exactring.numerics.model.gradients.weight_gradients import (
    GRADIENT_INPUTS_TYPE,
    GradientInputs,
)

ROW_AXIS, COLUMN_AXIS = 0, 1
_KEY_LIMIT = 1 << 15  # the sum of TILE_SIZE products of a key and a byte fits int32
_KEY_STRIDE = _KEY_LIMIT // TILE_SIZE


def _build_keys(axis: int) -> list[int]:
    """Return TILE_SIZE distinct odd keys, in pseudo-random order."""
    starts = range(-_KEY_LIMIT, _KEY_LIMIT, 2 * _KEY_STRIDE)
    keys = [start + derive_signed_key(axis, start) % (2 * _KEY_STRIDE) | 1 for start in starts]
    return sorted(keys, key=derive_signed_key)


_KEYS = np.array([_build_keys(ROW_AXIS), _build_keys(COLUMN_AXIS)], np.int32)


@inline_kernel
def _draw_tile_key(tensor_index: int, axis: int, index: int) -> int:
    """Return the factor that all keys of the tile with row or column index share."""
    return int(np.int64(draw_bits(np.uint64(2 * tensor_index + axis), index // TILE_SIZE)) | 1)


@inline_kernel
def sum_keyed_row(matrix: Any, row: int, width: int, tensor_index: int, axis: int) -> int:
    """Return the sum of a row of bytes times the keys of axis. Its padding must be zero."""
    total = 0
    for start in range(0, width, TILE_SIZE):
        sums = broadcast_lanes(0)
        for column in range(start, min(start + TILE_SIZE, width), LANE_COUNT):
            sums += load_lanes(matrix, (row, column)) * load_lanes(_KEYS, (axis, column - start))
        total += int(sum_lanes(sums)) * _draw_tile_key(tensor_index, axis, start)
    return total


@helper_kernel
def checksum_chunk_sums(sums: Int64Array, chunk: Int64Array) -> int:
    """Return the checksum of the sums of chunk, a row of Layout.chunk_table, modulo 2**64."""
    tensor_index, row_start, row_count, column_start, column_count = chunk
    total = 0
    for start in range(0, column_count, TILE_SIZE):  # column_start is a multiple of TILE_SIZE
        tile_total, width = 0, min(TILE_SIZE, column_count - start)
        for row in range(row_count):
            row_total, offset = 0, row * column_count + start
            for column in range(width):
                key = _KEYS[COLUMN_AXIS, np.uint64(column)]
                row_total += sums[np.uint64(offset + column)] * key
            row_key = _KEYS[ROW_AXIS, (row_start + row) % TILE_SIZE]
            row_total *= row_key * _draw_tile_key(tensor_index, ROW_AXIS, row_start + row)
            tile_total += row_total
        total += tile_total * _draw_tile_key(tensor_index, COLUMN_AXIS, column_start + start)
    return total


@compile_kernel(types.int64(GRADIENT_INPUTS_TYPE, types.int64[:, ::1]))
def checksum_vector_sums(gradients: GradientInputs, chunk_table: Int64Array) -> int:
    """Return the checksum of one micro-batch's dense sums outside the hidden matrices."""
    total = 0
    for index in range(len(gradients.chunks)):
        _, _, _, first_sum, deltas_address, _, _, _ = gradients.chunks[index]
        if deltas_address == 0:
            total += checksum_chunk_sums(gradients.vector_sums[first_sum:], chunk_table[index])
    return total
