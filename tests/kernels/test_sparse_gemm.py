"""The GEMM that skips zeros equals plain integer arithmetic, whichever tile it chooses."""

import numpy as np
import pytest

from exactring.kernels import sparse_gemm
from exactring.kernels.backend import get_backend_index
from exactring.kernels.buffers import allocate_arrays, round_up
from exactring.kernels.gemm import PANEL_WIDTH, TILE_ROWS
from exactring.kernels.jit import helper_kernel, inline_kernel
from exactring.kernels.memory import get_address
from exactring.kernels.sparse_gemm import (
    GROUP_ROWS,
    STRIP_WIDTH,
    allocate_products,
    get_tile_shape,
    group_rows,
    multiply_rows,
)

WIDTH = 1024

pytestmark = pytest.mark.skipif(not sparse_gemm.IS_SUPPORTED, reason="needs AVX-512 VBMI2")


@helper_kernel
def write_tile(tile, rows, totals):
    for index, row in enumerate(rows):
        for column in range(totals.shape[1]):
            totals[row, column] = tile[index, column]


@inline_kernel
def multiply_matrices(backend, is_signed, left, depth, panels, totals):
    """Return the steps that the groups keep, or 0 if the dense tile ran."""
    groups = group_rows(backend, left, len(totals), depth, (0, WIDTH))
    tile, (tile_rows, tile_width) = allocate_products(groups), get_tile_shape(groups)
    for column in range(0, WIDTH, tile_width):
        address = get_address(panels, (column // PANEL_WIDTH, 0, 0))
        for start in range(0, len(totals), tile_rows):
            right = address, panels.strides[0], (depth + 3) // 4
            multiply_rows(backend, is_signed, left, groups, start, right, get_address(tile, (0, 0)))
            rows = groups.rows[start : start + tile_rows]
            write_tile(tile, rows, totals[:, column : column + tile_width])
    return 4 * groups.quad_starts[-1]


def check_product(left, right, is_signed):
    """left is uint8[row, step], and right is uint8[column, step]. Return the kept step count."""
    row_count, depth = left.shape
    stride = round_up(depth, STRIP_WIDTH)
    padded_left, padded_right, totals = allocate_arrays(
        [
            ((round_up(row_count, TILE_ROWS), stride), np.uint8),
            ((WIDTH, stride), np.uint8),
            ((row_count, WIDTH), np.int32),
        ]
    )
    padded_left[:], padded_right[:, round_up(depth, 4) :] = 255, 255  # these must not count
    padded_left[:row_count, :depth], padded_right[:, :depth] = left, right
    panels = padded_right.view(np.int32).reshape(-1, PANEL_WIDTH, stride // 4).transpose(0, 2, 1)
    operands = padded_left, depth, panels.copy()
    kept_count = multiply_matrices(get_backend_index(), is_signed, *operands, totals)
    left, right = (left.view(np.int8), right) if is_signed else (left, right.view(np.int8))
    assert np.array_equal(totals, left.astype(np.float64) @ right.T.astype(np.float64))
    return kept_count


@pytest.mark.parametrize("seed", range(16))
def test_random_sparse_operands_of_odd_shapes(seed):
    generator = np.random.default_rng(seed)
    row_count = generator.choice([48, 49, 101, 256])
    depth = [512, 513, 575, 1031, 2048, 4096][seed % 6]
    left = generator.integers(0, 256, (row_count, depth), np.uint8)
    left[generator.random(left.shape) > generator.choice([0.001, 0.05, 0.12])] = 0
    left[generator.integers(row_count)] = 255 - seed % 2 * 127
    right = generator.integers(0, 256, (WIDTH, depth), np.uint8)
    right[:4] = np.array([[255], [127], [128], [0]])
    assert check_product(left, right, is_signed=seed % 2 == 1) > 0


def test_rows_with_the_same_zeros_share_a_group():
    generator = np.random.default_rng(0)
    patterns = generator.permutation(np.arange(512) % 8) == np.arange(8)[:, None]
    left = generator.permutation(np.repeat(patterns, GROUP_ROWS, axis=0)).astype(np.uint8)
    assert check_product(left, np.ones((WIDTH, 512), np.uint8), is_signed=False) == 512


@pytest.mark.parametrize("value", [0, 255])
def test_constant_operand_keeps_no_step_or_takes_the_dense_tile(value):
    left = np.full((50, 600), value, np.uint8)
    assert check_product(left, np.full((WIDTH, 600), 128, np.uint8), is_signed=False) == 0
