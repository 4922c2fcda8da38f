"""The backward pass of the output layer, as products of int16 pairs (journal/target-matrix.md).

An error has up to 22 bits. It is split into low + (high << 16), where high is almost always 0.
"""

import numpy as np

from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.kernels.gemm import PANEL_WIDTH, TILE_ROWS, allocate_tile, multiply_int16_tile
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.memory import get_address
from exactring.kernels.ir.vectors import (
    broadcast_lanes,
    load_lanes,
    store_lanes,
    store_wide_lanes,
    sum_lanes,
)
from exactring.kernels.jit import helper_kernel, inline_kernel
from exactring.kernels.parallel import divide_up
from exactring.numerics.model.network import Network
from exactring.numerics.model.output_layer import MAX_PRODUCT_COUNT, multiply_pairs

_STRIP_WIDTH = 2 * PANEL_WIDTH  # four accumulators hide the latency of an addition


@helper_kernel
def propagate_errors(
    network: Network,
    errors: Int32Array,
    inputs: Bytes,
    gradient_sums: Int64Array,
    totals: Int32Array,
) -> int:
    """Run the output layer backward into totals, and return their sum.

    Adds to gradient_sums: the sums of network.output_weights, and then those of the biases.
    """
    for start in range(0, len(errors), MAX_PRODUCT_COUNT):
        rows = errors[start : start + MAX_PRODUCT_COUNT]
        _add_gradients(network, rows, inputs[start:], gradient_sums)
    return _store_totals(network, errors, totals)


@inline_kernel
def _get_high_part(error: int) -> int:
    return (error + 0x8000) >> 16


@helper_kernel
def _add_gradients(network: Network, errors: Int32Array, inputs: Bytes, sums: Int64Array) -> None:
    """The left operand has a column for each target's low parts, and then for its high parts."""
    (row_count, target_count), pair_count = errors.shape, divide_up(len(errors), 2)
    shape = divide_up(2 * target_count, PANEL_WIDTH), pair_count, PANEL_WIDTH, 2
    left, part_count = np.zeros(shape, np.int16), target_count
    for index in range(target_count):
        total, high_bits = 0, 0
        low_column = left[index // PANEL_WIDTH, :, index % PANEL_WIDTH]
        for row in range(row_count):
            low_column[row >> 1, row & 1] = errors[row, index]
            total += errors[row, index]
            high_bits |= _get_high_part(errors[row, index])
        sums[len(network.output_weights) + index] += total
        part = target_count + index
        for row in range(row_count if high_bits else 0):
            high = _get_high_part(errors[row, index])
            left[part // PANEL_WIDTH, row >> 1, part % PANEL_WIDTH, row & 1] = high
            part_count = part + 1

    right, tile = np.empty((pair_count, PANEL_WIDTH), np.int32), allocate_tile()
    for column in range(0, network.output_width, PANEL_WIDTH):
        for pair in range(pair_count):
            odd_row = min(2 * pair + 1, row_count - 1)
            for lane in range(0, PANEL_WIDTH, LANE_COUNT):
                odd = load_lanes(inputs, (odd_row, column + lane)) << 16
                store_lanes(
                    right, (pair, lane), load_lanes(inputs, (2 * pair, column + lane)) | odd
                )
        for first in range(0, part_count, TILE_ROWS):
            rows = get_address(left, (first // PANEL_WIDTH, 0, first % PANEL_WIDTH, 0))
            addresses = get_address(right, (0, 0)), get_address(tile, 0)
            multiply_int16_tile(network.backend, rows, addresses[0], pair_count, addresses[1])
            for part in range(first, min(first + TILE_ROWS, part_count)):
                is_high = part >= target_count
                start = (part - target_count * is_high) * network.layers[-1].fan_out + column
                for lane in range(0, PANEL_WIDTH, LANE_COUNT):
                    values = load_lanes(tile, (part - first) * PANEL_WIDTH + lane)
                    store_wide_lanes(sums, start + lane, values, 16 * is_high, 0, True)


@helper_kernel
def _store_totals(network: Network, errors: Int32Array, totals: Int32Array) -> int:
    """The pairs (weight, 2) and (low, 2**(shift - 2)) give a product with its rounding term."""
    width, stride = network.output_width, network.layers[-1].fan_out
    shift, target_count = network.output_product_shift, network.target_count
    pairs = np.zeros((target_count, width + PANEL_WIDTH), np.int32)
    for index in range(target_count):
        for column in range(0, width, LANE_COUNT):
            weights = load_lanes(network.output_weights, index * stride + column)
            store_lanes(pairs, (index, column), weights & 0xFFFF | 2 << 16)

    sums, terms = broadcast_lanes(0), np.empty((target_count, 2), np.int32)
    for row in range(len(errors)):
        term_count, high_bits = 0, 0
        for index in range(target_count):  # a masked target has no term
            error, term = errors[row, index], np.uint64(term_count)
            terms[term, 0], terms[term, 1] = (
                index * pairs.shape[1],
                error & 0xFFFF | 1 << shift + 14,
            )
            term_count += error != 0
            high_bits |= _get_high_part(error)
        for column in range(0, width, _STRIP_WIDTH):
            first = second = third = fourth = broadcast_lanes(0)
            for index in range(term_count):
                start, factors = terms[index, 0] + column, broadcast_lanes(terms[index, 1])
                first += multiply_pairs(load_lanes(pairs, start), factors) >> shift
                second += multiply_pairs(load_lanes(pairs, start + LANE_COUNT), factors) >> shift
                third += multiply_pairs(load_lanes(pairs, start + 2 * LANE_COUNT), factors) >> shift
                fourth += (
                    multiply_pairs(load_lanes(pairs, start + 3 * LANE_COUNT), factors) >> shift
                )
            sums += first + second + third + fourth  # the padding of pairs adds zeros
            store_lanes(totals, (row, column), first)
            store_lanes(totals, (row, column + LANE_COUNT), second)
            if column + PANEL_WIDTH < width:
                store_lanes(totals, (row, column + 2 * LANE_COUNT), third)
                store_lanes(totals, (row, column + 3 * LANE_COUNT), fourth)
        for index in range(target_count if high_bits else 0):
            factor = _get_high_part(errors[row, index]) << 16 - shift
            for column in range(0, width if factor else 0, LANE_COUNT):
                products = load_lanes(network.output_weights, index * stride + column) * factor
                sums += products
                store_lanes(totals, (row, column), load_lanes(totals, (row, column)) + products)
    return int(sum_lanes(sums))
