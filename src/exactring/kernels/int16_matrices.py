"""Rounded products of int16 matrices of at most MAX_SIZE x MAX_SIZE, the same on every back end.

A *matrix* is int16[MAX_SIZE, MAX_SIZE], of which a multiple of BLOCK_SIZE rows and columns is used.
Its *packed* form is int32[panel, pair, PANEL_WIDTH], whose words hold a column of two adjacent
rows. The caller proves that every sum fits 32 bits, and every result 16.
"""

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import Int32Array
from exactring.kernels.gemm import (
    PANEL_WIDTH,
    QUAD_BYTES,
    TILE_ROWS,
    allocate_tile,
    multiply_int16_tile,
)
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.memory import get_address
from exactring.kernels.ir.vectors import load_lanes, store_lanes, transpose_words
from exactring.kernels.jit import helper_kernel, inline_kernel

Matrix = NDArray[np.int16]

MAX_SIZE = 256
BLOCK_SIZE = PANEL_WIDTH
PACKED_SHAPE = MAX_SIZE // PANEL_WIDTH, MAX_SIZE // 2, PANEL_WIDTH


@inline_kernel
def _pack_block(
    matrix: Matrix, row: int, column: int, packed: Int32Array, transposed: Int32Array
) -> None:
    """Store the block at (row, column) into packed, and its transpose into transposed."""
    for pair in range(row >> 1, (row + BLOCK_SIZE) >> 1):
        for lane in range(0, BLOCK_SIZE, LANE_COUNT):
            low = load_lanes(matrix, (2 * pair, column + lane)) & 0xFFFF
            high = load_lanes(matrix, (2 * pair + 1, column + lane)) << 16
            store_lanes(packed, (column // BLOCK_SIZE, pair, lane), low | high)
    for lane in range(0, BLOCK_SIZE, LANE_COUNT):
        target = get_address(transposed, (row // BLOCK_SIZE, column >> 1, lane))
        transpose_words(target, QUAD_BYTES, get_address(matrix, (row + lane, column)), 2 * MAX_SIZE)


@helper_kernel
def pack_matrix(
    matrix: Matrix,
    shape: tuple[int, int],
    is_symmetric: bool,
    packed: Int32Array,
    transposed: Int32Array,
) -> None:
    """Pack matrix and its transpose. If is_symmetric, read only the upper triangle of blocks."""
    for row in range(0, shape[0], BLOCK_SIZE):
        for column in range(row if is_symmetric else 0, shape[1], BLOCK_SIZE):
            _pack_block(matrix, row, column, packed, transposed)


@helper_kernel
def multiply_matrices(
    backend: int,
    left: Int32Array,
    right: Int32Array,
    sizes: tuple[int, int, int],
    shift: int,
    is_symmetric: bool,
    product: Matrix,
) -> None:
    """Store transpose(left) @ right / 2**shift, rounded half up, from two packed operands.

    sizes is (height, width, depth). If is_symmetric, store only the upper triangle of blocks.
    """
    height, width, depth = sizes
    tile, half = allocate_tile(), 1 << shift >> 1
    for column in range(0, width, PANEL_WIDTH):
        panel = get_address(right, (column // PANEL_WIDTH, 0, 0))
        for row in range(0, column + BLOCK_SIZE if is_symmetric else height, TILE_ROWS):
            rows = get_address(left, (row // PANEL_WIDTH, 0, row % PANEL_WIDTH))
            multiply_int16_tile(backend, rows, panel, depth >> 1, get_address(tile, 0))
            for index in range(TILE_ROWS):
                for lane in range(0, PANEL_WIDTH, LANE_COUNT):
                    sums = load_lanes(tile, index * PANEL_WIDTH + lane)
                    store_lanes(product, (row + index, column + lane), (sums + half) >> shift)
