"""The forward pass over a block of rows, shared by training and inference."""

from typing import Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from exactring.job.arrays import MISSING_LEVEL, Bytes, Int8Array, Int32Array, Int64Array
from exactring.job.layout import ACTIVATION_FRACTION, INPUT_FRACTION, MASTER_FRACTION
from exactring.kernels.gemm import (
    PANEL_WIDTH,
    UNSIGNED_OFFSET,
)
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.memory import CACHE_LINE_BYTES, fetch_and_add, get_address, prefetch
from exactring.kernels.ir.vectors import (
    Vector,
    broadcast_lanes,
    get_lane_indices,
    keep_where_below,
    load_lanes,
    scale_lanes,
    shift_right_logical,
    store_lanes,
    sum_lanes,
    take_maximum,
    take_minimum,
)
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.kernels.parallel import divide_up, parallel_kernel
from exactring.kernels.random import draw_bits
from exactring.kernels.row_groups import GROUP_ROWS, RowGroups, group_rows
from exactring.kernels.signatures import describe_input
from exactring.kernels.sparse_gemm import allocate_products, multiply_rows
from exactring.numerics.model import formats
from exactring.numerics.model.checks.block_checksums import predict_product_sum
from exactring.numerics.model.column_dropout import fill_dropped_columns
from exactring.numerics.model.formats import ACTIVATION_LIMIT, DROPOUT_FRACTION
from exactring.numerics.model.level_tables import write_level_inputs
from exactring.numerics.model.network import NETWORK_TYPE, Layer, Network, choose_task_width
from exactring.numerics.model.output_layer import run_output_layer
from exactring.numerics.model.statistics import BALANCE_INDEX, FIRST_SATURATION_INDEX, LAYER_STRIDE

UNIT_INCREMENT = 0x9E3779B9  # consecutive units add this to a sample's 32 random bits
_HASH_MULTIPLIERS = (0x21F0AAAD, 0x735A2D97)
_PREFETCH_ROW_DISTANCE = 4
ALL_UNITS = 1 << 62  # as a stop_unit, it includes the output layer


@inline_kernel
def draw_unit_words(sample_bits: np.uint64, first_unit: int) -> Vector:
    """Return 32 bits for each of LANE_COUNT units: uniform, but correlated between units."""
    return get_lane_indices() * UNIT_INCREMENT + (
        np.int64(sample_bits) + first_unit * UNIT_INCREMENT
    )


@inline_kernel
def _draw_dropout_bits(sample_bits: np.uint64, first_unit: int) -> Vector:
    words = draw_unit_words(sample_bits, first_unit)
    words = (words ^ shift_right_logical(words, 16)) * _HASH_MULTIPLIERS[0]
    words = (words ^ shift_right_logical(words, 15)) * _HASH_MULTIPLIERS[1]
    return shift_right_logical(words, 32 - DROPOUT_FRACTION)


@helper_kernel
def _encode_inputs(
    network: Network,
    levels: Int8Array,
    categories: Int32Array,
    dropout_key: np.uint64,
    positions: Int64Array,
    input_bytes: Bytes,
    input_sums: Int32Array,
) -> bool:
    """Write the int8 inputs of layer 0 and their sums; return false for a category out of range."""
    inputs, storage = input_bytes.view(np.int8), network.storage
    table_offsets, widths = network.table_offsets, network.table_widths
    row_starts = network.table_row_starts
    row_count, numeric_count = levels.shape
    for row in range(row_count):
        if network.level_tables.width:
            write_level_inputs(network.level_tables, levels, row, input_bytes)
            column = network.level_tables.width * numeric_count
        else:
            for column in range(numeric_count):
                level = levels[row, column]
                inputs[row, column] = 0 if level == MISSING_LEVEL else level
            for column in range(numeric_count):
                is_missing = levels[row, column] == MISSING_LEVEL
                inputs[row, np.uint64(numeric_count + column)] = is_missing << INPUT_FRACTION
            column = 2 * numeric_count
        later_row = min(row + _PREFETCH_ROW_DISTANCE, row_count - 1)
        for table in range(len(widths)):
            offset, width, category = table_offsets[table], widths[table], categories[row, table]
            if not 0 <= category < row_starts[table + 1] - row_starts[table]:
                return False
            prefetch(get_address(storage, offset + categories[later_row, table] * width))
            for index in range(0, width, LANE_COUNT):  # the next store overwrites any excess
                lanes = load_lanes(storage, offset + category * width + index)
                store_lanes(inputs, (row, column + index), lanes)
            column += width
        store_lanes(inputs, (row, column), broadcast_lanes(0))
        if network.column_drop_limit:
            fill_dropped_columns(network, dropout_key, positions[row], inputs[row], 0)
        sums = broadcast_lanes(0)
        for index in range(0, column, LANE_COUNT):
            sums += load_lanes(inputs, (row, index))
        input_sums[row] = sum_lanes(sums)
    return True


@inline_kernel
def _load_biases(biases: Int32Array, column: int, fraction: int) -> Vector:
    return ((load_lanes(biases, column) >> MASTER_FRACTION - fraction - 1) + 1) >> 1


@parallel_kernel
def _run_hidden_columns(
    _thread_state_address: int,
    task_index: int,
    task_width: int,
    columns: tuple[int, int],
    network: Network,
    layer: Layer,
    inputs: Bytes,
    groups: RowGroups,
    input_sums: Int32Array,
    dropout_key: np.uint64,
    positions: Int64Array,
    outputs: Bytes,
    statistics: Int64Array,
) -> None:
    """Compute task_width of the columns (start, stop) of outputs.

    statistics starts at this layer's count of outputs at ACTIVATION_LIMIT.
    """
    backend, keep_limit, dropout_scale = network.backend, network.keep_limit, network.dropout_scale
    biases = network.words[layer.bias_index :]
    is_first, is_residual = layer.first_input == 0, layer.is_residual
    weight_fraction = layer.weight_fraction
    fraction = weight_fraction + (INPUT_FRACTION if is_first else ACTIVATION_FRACTION)
    shift = fraction - ACTIVATION_FRACTION
    tile, rows = allocate_products(), groups.rows
    row_count = len(input_sums)
    saturation_counts = balance = broadcast_lanes(0)
    first_column = columns[0] + task_index * task_width
    stop_column = min(first_column + task_width, columns[1])
    for panel_column in range(first_column, stop_column, PANEL_WIDTH):
        address = layer.forward_address + panel_column // PANEL_WIDTH * layer.forward_stride
        panel = address, layer.forward_stride, divide_up(layer.fan_in, 4)
        panel_biases = (
            _load_biases(biases, panel_column, fraction),
            _load_biases(biases, panel_column + LANE_COUNT, fraction),
        )
        for start in range(0, row_count, GROUP_ROWS):
            multiply_rows(backend, is_first, inputs, groups, start, panel, get_address(tile, 0))
            for index in range(min(GROUP_ROWS, row_count - start)):
                row = rows[np.uint64(start + index)]
                offset = UNSIGNED_OFFSET * input_sums[np.uint64(row)] if is_first else 0
                for half in range(2):
                    column = panel_column + half * LANE_COUNT
                    products = load_lanes(tile, index * PANEL_WIDTH + half * LANE_COUNT)
                    totals = products + panel_biases[half] - offset
                    if is_residual:
                        totals += load_lanes(inputs, (row, column)) << weight_fraction
                    if keep_limit < formats.UNIT_DROPOUT_SCALE:
                        sample_bits = draw_bits(dropout_key, positions[np.uint64(row)])
                        totals = scale_lanes(totals, dropout_scale, DROPOUT_FRACTION)
                        dropout_bits = _draw_dropout_bits(sample_bits, column)
                        totals = keep_where_below(totals, dropout_bits, keep_limit)
                    values = (totals + (1 << shift - 1)) >> shift
                    values = take_minimum(take_maximum(values, 0), ACTIVATION_LIMIT)
                    saturation_counts += (values + 1) >> 8
                    balance += products + values
                    store_lanes(outputs, (row, column), values)
                prefetch(get_address(outputs, (row, panel_column + CACHE_LINE_BYTES)))
    fetch_and_add(statistics, 0, np.int64(sum_lanes(saturation_counts)))
    fetch_and_add(statistics, len(statistics) + BALANCE_INDEX, np.int64(sum_lanes(balance)))


@inline_kernel
def _predict_layer_products(network: Network, layer: Layer, inputs: Bytes, row_count: int) -> int:
    shape, weight_sums = (row_count, layer.fan_in), network.weight_sums[layer.first_column_sum :]
    if layer.first_input:
        return predict_product_sum(inputs, *shape, weight_sums, 0)
    offset = UNSIGNED_OFFSET * PANEL_WIDTH * divide_up(layer.fan_out, PANEL_WIDTH)
    return predict_product_sum(inputs.view(np.int8), *shape, weight_sums, offset)


@compile_kernel(
    types.boolean(
        types.int64,
        NETWORK_TYPE,
        describe_input(types.int8, 2),
        describe_input(types.int32, 2),
        types.uint64,
        types.int64[::1],
        types.uint8[:, :, ::1],
        types.int32[::1],
        types.int64[::1],
        types.int64,
        types.int64,
    )
)
def run_forward_units(
    thread_state_address: int,
    network: Network,
    levels: Int8Array,
    categories: Int32Array,
    dropout_key: np.uint64,
    positions: Int64Array,
    activations: Bytes,
    logits: Int32Array,
    statistics: Int64Array,
    first_unit: int,
    stop_unit: int,
) -> bool:
    """Run a block of rows from first_unit up to stop_unit, and read no other units' weights.

    It fills activations[i] with the input of layer i, fills logits if stop_unit is ALL_UNITS, and
    adds to statistics. It returns false for a category out of range.

    Units are numbered as by Layer.first_unit. Both bounds are multiples of PANEL_WIDTH, and neither
    is inside layer 0. activations has whole tiles of rows of network.row_stride bytes, with the
    results of all earlier units. Only dropout reads positions, the rows' indices in the batch.
    """
    input_sums = np.zeros(len(levels), np.int32)
    if first_unit == 0:
        samples = levels, categories, dropout_key, positions
        if not _encode_inputs(network, *samples, activations[0], input_sums):
            return False
        statistics[BALANCE_INDEX] += input_sums.sum()
    for index in range(len(network.layers)):
        layer = network.layers[index]
        start = max(first_unit - layer.first_unit, 0)
        stop = min(stop_unit - layer.first_unit, layer.fan_out)
        if start >= stop:
            continue
        if stop == layer.fan_out:
            statistics[BALANCE_INDEX] -= _predict_layer_products(
                network, layer, activations[index], len(levels)
            )
        width = choose_task_width(len(levels), layer.fan_in)
        left = activations[index]
        groups = group_rows(network.backend, left, len(levels), layer.fan_in, stop - start)
        inputs = left, groups, input_sums, draw_bits(dropout_key, index), positions
        outputs = (
            activations[index + 1],
            statistics[FIRST_SATURATION_INDEX + LAYER_STRIDE * index :],
        )
        _run_hidden_columns(
            thread_state_address,
            divide_up(stop - start, width),
            (width, (start, stop), network, layer, *inputs, *outputs),
        )
    if stop_unit == ALL_UNITS:
        run_output_layer(network, activations[-1], logits)
    return True


def check_batch_shapes(network: Network, batch: tuple[NDArray[Any], ...], row_count: int) -> None:
    """batch has the arrays of view_target_bytes, or the first of them."""
    shapes = [array.shape for array in batch]
    column_counts = (
        network.numeric_column_count,
        len(network.table_widths),
        network.target_byte_count,
    )
    expected_shapes = [*((row_count, count) for count in column_counts), (row_count,)]
    if shapes != expected_shapes[: len(shapes)]:
        raise ValueError(f"the batch's arrays have shapes {shapes}, expected {expected_shapes}")


def build_category_error(network: Network) -> ValueError:
    cardinalities = np.diff(network.table_row_starts)
    return ValueError(f"a category is outside the cardinalities {cardinalities}")
