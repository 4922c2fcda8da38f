"""The deltas of one layer for a block of rows.

A sample's deltas in one layer are int8 mantissas with one shared exponent. Every backward product
is then a single 8-bit GEMM, whatever the size of the sample's error.
"""

from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Bytes, Int8Array, Int32Array, Int64Array
from exactring.kernels.gemm import PANEL_WIDTH, UNSIGNED_OFFSET
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.memory import fetch_and_add, get_address, prefetch
from exactring.kernels.ir.vectors import (
    broadcast_lanes,
    find_largest_lane,
    keep_where_below,
    load_lanes,
    scale_lanes,
    shift_right_logical,
    store_lanes,
    sum_lanes,
    take_magnitude,
    take_maximum,
)
from exactring.kernels.jit import helper_kernel, inline_kernel
from exactring.kernels.parallel import divide_up, parallel_kernel
from exactring.kernels.random import draw_bits
from exactring.kernels.row_groups import GROUP_ROWS, RowGroups, group_rows
from exactring.kernels.sparse_gemm import allocate_products, multiply_rows
from exactring.numerics.model.checks.block_checksums import predict_product_sum
from exactring.numerics.model.formats import (
    ACTIVATION_LIMIT,
    DROPOUT_FRACTION,
    MANTISSA_LIMIT,
    UNIT_DROPOUT_SCALE,
)
from exactring.numerics.model.forward import draw_unit_words
from exactring.numerics.model.network import Layer, Network, choose_task_width
from exactring.numerics.model.statistics import (
    BALANCE_INDEX,
)

_MAX_NARROW_EXPONENT = 15  # the deltas of a block of up to 512 rows add up within int32


class Deltas(NamedTuple):
    """One row per sample. A delta is mantissas[row, unit] << exponents[row]."""

    mantissas: Int8Array
    exponents: Int32Array
    mantissa_sums: Int32Array  # cancels the offset of the unsigned weights


@inline_kernel
def multiply_deltas(
    thread_state_address: int,
    network: Network,
    layer: Layer,
    mantissas: Int8Array,
    column_start: int,
    totals: Int32Array,
    statistics: Int64Array,
) -> None:
    """Multiply by the unsigned weights. totals starts at column_start, the start of a panel."""
    width = choose_task_width(len(mantissas), layer.fan_out)
    task_count = divide_up(layer.fan_in - column_start, width)
    if column_start == 0:  # the row sums cover all columns
        offset = UNSIGNED_OFFSET * LANE_COUNT * divide_up(layer.fan_in, LANE_COUNT)
        weight_sums, shape = (
            network.weight_sums[layer.first_row_sum :],
            (len(mantissas), layer.fan_out),
        )
        statistics[BALANCE_INDEX] -= predict_product_sum(mantissas, *shape, weight_sums, offset)
    backend, columns = network.backend, layer.fan_in - column_start
    groups = group_rows(backend, mantissas.view(np.uint8), len(mantissas), layer.fan_out, columns)
    arguments = width, backend, layer, mantissas, groups, column_start, totals, statistics
    _multiply_columns(thread_state_address, task_count, arguments)


@parallel_kernel
def _multiply_columns(
    _thread_state_address: int,
    task_index: int,
    task_width: int,
    backend: int,
    layer: Layer,
    mantissas: Int8Array,
    groups: RowGroups,
    column_start: int,
    totals: Int32Array,
    statistics: Int64Array,
) -> None:
    row_count, quad_count = len(mantissas), (layer.fan_out + 3) // 4
    sums = broadcast_lanes(0)
    first_column = column_start + task_index * task_width
    stop_column = min(first_column + task_width, layer.fan_in)
    tile, rows = allocate_products(), groups.rows
    for panel_column in range(first_column, stop_column, PANEL_WIDTH):
        address = layer.backward_address + panel_column // PANEL_WIDTH * layer.backward_stride
        panel = address, layer.backward_stride, quad_count
        for start in range(0, row_count, GROUP_ROWS):
            multiply_rows(backend, True, mantissas, groups, start, panel, get_address(tile, 0))
            for lane in range(0, min(PANEL_WIDTH, stop_column - panel_column), LANE_COUNT):
                for index in range(min(GROUP_ROWS, row_count - start)):
                    products = load_lanes(tile, index * PANEL_WIDTH + lane)
                    target = rows[np.uint64(start + index)], panel_column + lane - column_start
                    store_lanes(totals, target, products)
                    prefetch(get_address(totals, target) + 4 * PANEL_WIDTH)
                    sums += products
    count = 2 if column_start == 0 else 1  # for the use of the totals, and for their prediction
    fetch_and_add(statistics, len(statistics) + BALANCE_INDEX, count * np.int64(sum_lanes(sums)))


class Rounding(NamedTuple):
    """How the totals of one layer become deltas."""

    width: int
    extra_fraction: int  # the totals' fraction bits beyond those of the upper mantissas
    is_residual: bool
    dropout_scale: int
    key: np.uint64
    positions: Int64Array  # of each row in the step's batch
    first_unit: int
    max_exponent: int


@helper_kernel
def round_deltas(
    totals: Int32Array,
    upper: Deltas,
    activations: Bytes,
    rounding: Rounding,
    deltas: Deltas,
    column_sums: Int32Array,
    wide_sums: Int64Array,
) -> tuple[int, int]:
    """Gate totals by activations and round them to deltas.

    Return the count of overflowed rows, and the sum of the totals as they were read.

    A single row of activations gates every row. column_sums receives the sums of the deltas,
    except that those too large for it are added to wide_sums, unless that is empty.
    """
    width, extra_fraction, is_residual, dropout_scale, key, positions, first_unit, _ = rounding
    upper_mantissas, upper_exponents, upper_mantissa_sums = upper
    mantissas, exponents, mantissa_sums = deltas
    overflow_count, total_sums = 0, broadcast_lanes(0)
    column_sums[: width + LANE_COUNT] = 0
    for row in range(len(mantissas)):
        gate_row = min(row, len(activations) - 1)
        offset = UNSIGNED_OFFSET * upper_mantissa_sums[row]
        magnitudes = broadcast_lanes(0)
        for column in range(0, width, LANE_COUNT):
            values = load_lanes(totals, (row, column))
            total_sums += values
            values -= offset
            if is_residual:
                values += load_lanes(upper_mantissas, (row, column)) << extra_fraction
            if dropout_scale != UNIT_DROPOUT_SCALE:
                values = scale_lanes(values, dropout_scale, DROPOUT_FRACTION)
            gates = load_lanes(activations, (gate_row, column)) - 1
            values = keep_where_below(values, gates, ACTIVATION_LIMIT - 1)
            magnitudes = take_maximum(magnitudes, take_magnitude(values))
            store_lanes(totals, (row, column), values)

        peak = find_largest_lane(magnitudes)
        unit_shift = extra_fraction - upper_exponents[row]
        shift = max(unit_shift, 1)
        while peak > MANTISSA_LIMIT << shift:
            shift += 1
        exponent = shift - unit_shift
        if exponent > rounding.max_exponent:  # the step is void; zeros keep the sums in bounds
            overflow_count += 1
            totals[row] = 0
            exponent = 0

        sample_bits = draw_bits(key, positions[row])
        sums = broadcast_lanes(0)
        for column in range(0, width, LANE_COUNT):
            noise = shift_right_logical(
                draw_unit_words(sample_bits, first_unit + column), 32 - shift
            )
            values = (load_lanes(totals, (row, column)) + noise) >> shift
            store_lanes(mantissas, (row, column), values)
            store_lanes(column_sums, column, load_lanes(column_sums, column) + (values << exponent))
            sums += values
        if exponent > _MAX_NARROW_EXPONENT and len(wide_sums):
            for column in range(width):
                delta = np.int64(mantissas[row, column]) << exponent
                column_sums[column] -= delta
                wide_sums[column] += delta
        exponents[row] = exponent
        mantissa_sums[row] = sum_lanes(sums)
    return overflow_count, sum_lanes(total_sums)
