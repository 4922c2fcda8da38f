"""The GEMM that skips zeros equals plain integer arithmetic, whichever tile it chooses."""

import numpy as np
import pytest

from exactring.kernels import row_groups
from exactring.kernels.backend import get_backend_index
from exactring.kernels.buffers import allocate_arrays, round_up
from exactring.kernels.gemm import PANEL_WIDTH, TILE_ROWS
from exactring.kernels.ir.memory import get_address
from exactring.kernels.jit import helper_kernel, inline_kernel
from exactring.kernels.row_groups import GROUP_ROWS, WINDOW_BYTES, group_rows
from exactring.kernels.sparse_gemm import allocate_products, multiply_rows

WIDTH = 1024

pytestmark = pytest.mark.skipif(not row_groups.IS_SUPPORTED, reason="needs AVX-512 VBMI2")


@helper_kernel
def write_tile(tile, rows, totals):
    for index, row in enumerate(rows):
        for column in range(PANEL_WIDTH):
            totals[row, column] = tile[index * PANEL_WIDTH + column]


@inline_kernel
def multiply_matrices(backend, is_signed, left, depth, panels, totals):
    """Return each group's first step, and then the step count."""
    groups, tile = group_rows(backend, left, len(totals), depth, WIDTH), allocate_products()
    for column in range(0, WIDTH, PANEL_WIDTH):
        address = get_address(panels, (column // PANEL_WIDTH, 0, 0))
        for start in range(0, len(totals), GROUP_ROWS):
            panel = address, panels.strides[0], (depth + 3) // 4
            multiply_rows(backend, is_signed, left, groups, start, panel, get_address(tile, 0))
            write_tile(tile, groups.rows[start : start + GROUP_ROWS], totals[:, column:])
    return groups.step_starts


def check_product(left, right, is_signed):
    """left is uint8[row, step], and right is uint8[column, step]. Return the steps by group."""
    row_count, depth = left.shape
    stride = round_up(depth, WINDOW_BYTES)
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
    step_starts = multiply_matrices(get_backend_index(), is_signed, *operands, totals)
    left, right = (left.view(np.int8), right) if is_signed else (left, right.view(np.int8))
    assert np.array_equal(totals, left.astype(np.float64) @ right.T.astype(np.float64))
    return np.diff(step_starts).tolist()


@pytest.mark.parametrize("seed", range(24))
def test_random_sparse_operands_of_odd_shapes(seed):
    generator = np.random.default_rng(seed)
    row_count = generator.choice([64, 65, 127, 256])
    depth = [512, 513, 575, 1031, 2048, 4096, 4065][seed % 7]
    left = generator.integers(0, 256, (row_count, depth), np.uint8)
    left[generator.random(left.shape) > generator.choice([0.001, 0.05, 0.18])] = 0
    if row_count == 256:
        left[generator.integers(row_count)] = 255 - seed % 2 * 127
    right = generator.integers(0, 256, (WIDTH, depth), np.uint8)
    right[:4] = np.array([[255], [127], [128], [0]])
    assert len(check_product(left, right, is_signed=seed % 2 == 1)) >= row_count // GROUP_ROWS


@pytest.mark.parametrize("is_signed", [False, True])
@pytest.mark.parametrize("row_count", [48, 49, 65, 101, 127, 255])
def test_one_saturated_row_among_sparse_rows_in_any_group(row_count, is_signed):
    generator = np.random.default_rng(row_count)
    left = generator.integers(0, 256, (row_count, 1031), np.uint8)
    left[generator.random(left.shape) > 0.001] = 0
    left[generator.integers(row_count)] = 128 if is_signed else 255
    right = generator.integers(0, 256, (WIDTH, 1031), np.uint8)
    right[:4] = np.array([[255], [127], [128], [0]])
    step_counts = check_product(left, right, is_signed)
    assert step_counts or row_count < 101  # fewer rows may take the dense tile


def test_rows_with_the_same_zeros_share_a_lane():
    generator = np.random.default_rng(0)
    patterns = np.arange(512) % 8 == np.arange(8)[:, None]
    left = generator.permutation(np.repeat(patterns, 8, axis=0)).astype(np.uint8)
    assert check_product(left, np.ones((WIDTH, 512), np.uint8), is_signed=False) == [16, 16]


def test_values_of_the_next_half_window_fill_a_step():
    left = np.zeros((64, 512), np.uint8)
    left[:, [0, 40, 50, 63, 64]] = 1
    assert check_product(left, np.ones((WIDTH, 512), np.uint8), is_signed=False) == [2, 2]


@pytest.mark.parametrize(("row_count", "group_count"), [(72, 2), (95, 3)])
def test_last_rows_form_a_group_only_if_they_are_many(row_count, group_count):
    generator = np.random.default_rng(0)
    left = generator.integers(0, 256, (row_count, 512), np.uint8)
    left[generator.random(left.shape) > 0.2] = 0
    right = generator.integers(0, 256, (WIDTH, 512), np.uint8)
    assert len(check_product(left, right, is_signed=True)) == group_count


def test_pairs_without_zeros_share_a_group():
    left = np.zeros((256, 4096), np.uint8)
    left[3::40] = 255
    step_counts = check_product(left, np.full((WIDTH, 4096), 128, np.uint8), is_signed=False)
    assert step_counts == [0] * 7 + [1024]


@pytest.mark.parametrize(("value", "expected"), [(0, [0, 0, 0]), (255, [])])
def test_constant_operand_has_no_step_or_takes_the_dense_tile(value, expected):
    left = np.full((70, 600), value, np.uint8)
    assert check_product(left, np.full((WIDTH, 600), 128, np.uint8), is_signed=False) == expected
