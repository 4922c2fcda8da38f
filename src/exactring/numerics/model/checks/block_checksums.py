"""Sums that follow a block's values from the kernel that produces them to their last use.

A producer adds the sum of what it stores to the statistic BALANCE_INDEX, and the last consumer
subtracts the sum of what is in memory then. All coefficients are odd, so any flipped bit leaves a
remainder modulo 2**32. docs/internals/integrity.md lists the checks.
"""

from typing import Any

import numpy as np

from exactring.job.arrays import Bytes, Int8Array, Int32Array, Int64Array
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.vectors import broadcast_lanes, load_lanes, load_quad_sums, sum_lanes
from exactring.kernels.jit import helper_kernel, inline_kernel


@inline_kernel
def sum_row(matrix: Any, row: int, width: int) -> int:
    """Return the sum of a row's first width columns, rounded up to whole vectors, as an int32."""
    sums, wide_stop = broadcast_lanes(0), width - width % (4 * LANE_COUNT)
    for column in range(0, wide_stop, 4 * LANE_COUNT):
        sums += load_quad_sums(matrix, (row, column))
    for column in range(wide_stop, width, LANE_COUNT):
        sums += load_lanes(matrix, (row, column))
    return int(sum_lanes(sums))


@inline_kernel
def sum_layer_inputs(inputs: Bytes, row: int, width: int, layer_index: int) -> int:
    """Return the sum of one sample's inputs of a layer. Those of layer 0 are signed."""
    return sum_row(inputs, row, width) if layer_index else sum_row(inputs.view(np.int8), row, width)


@helper_kernel
def sum_totals(totals: Int32Array, row_count: int, width: int) -> int:
    total = 0
    for row in range(row_count):
        total += sum_row(totals, row, width)
    return total


@helper_kernel
def predict_product_sum(
    matrix: Any, row_count: int, width: int, weight_sums: Int32Array, offset: int
) -> int:
    """Return the sum of all products of a GEMM whose left operand is matrix, modulo 2**32.

    weight_sums[column] + offset is the sum of the weights that the column meets.
    """
    products = broadcast_lanes(0)
    for column in range(0, width, 2 * LANE_COUNT):  # weight_sums has whole panels
        lower = upper = broadcast_lanes(0)
        for row in range(row_count):
            lower += load_lanes(matrix, (row, column))
            upper += load_lanes(matrix, (row, column + LANE_COUNT))
        products += lower * (load_lanes(weight_sums, column) + offset)
        if column + LANE_COUNT < width:
            products += upper * (load_lanes(weight_sums, column + LANE_COUNT) + offset)
    return int(sum_lanes(products))


@helper_kernel
def sum_samples(
    positions: Int64Array, errors: Int32Array, levels: Int8Array, categories: Int32Array
) -> int:
    """Return the sum of all that the backward pass knows about some kept rows, but activations."""
    total, flat_levels, flat_categories = 0, levels.ravel(), categories.ravel()
    for row in range(len(positions)):
        total += positions[row] + (positions[row] >> 32)
        for index in range(errors.shape[1]):
            total += errors[row, index]
    for index in range(len(flat_levels)):
        total += flat_levels[index]
    for index in range(len(flat_categories)):
        total += flat_categories[index]
    return total
