"""The backward pass over a block of rows, in one kernel call for any run of layers."""

from typing import NamedTuple

import numpy as np
from numba import types

from exactring.job.arrays import Bytes, Int8Array, Int32Array
from exactring.job.layout import DELTA_FRACTION, ERROR_FRACTION
from exactring.kernels.gemm import UNSIGNED_OFFSET
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.vectors import load_lanes, store_lanes
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.kernels.random import draw_bits, mix_bits
from exactring.kernels.signatures import (
    Bytes3D,
    Int8s3D,
    Int32s2D,
    Int64s1D,
    Int64s2D,
    Integer,
    describe_input,
    describe_tuple,
)
from exactring.numerics.model.checks.block_checksums import sum_layer_inputs, sum_row, sum_totals
from exactring.numerics.model.checks.gradient_checksums import (
    COLUMN_AXIS,
    ROW_AXIS,
    sum_keyed_row,
)
from exactring.numerics.model.column_dropout import fill_dropped_columns
from exactring.numerics.model.formats import UNIT_DROPOUT_SCALE
from exactring.numerics.model.gradients.deltas import (
    Deltas,
    Rounding,
    multiply_deltas,
    round_deltas,
)
from exactring.numerics.model.gradients.embedding_gradients import EmbeddingDeltas, record_keys
from exactring.numerics.model.gradients.output_gradients import propagate_errors
from exactring.numerics.model.gradients.weight_gradients import PackedOperands, pack_operands
from exactring.numerics.model.level_tables import add_level_deltas
from exactring.numerics.model.network import NETWORK_TYPE, Layer, Network, get_input_width
from exactring.numerics.model.statistics import (
    BALANCE_INDEX,
    DENSE_TOTAL_INDEX,
    EMBEDDING_TOTAL_INDEX,
    FIRST_OVERFLOW_INDEX,
    GRADIENT_CHECKSUM_INDEX,
    LAYER_STRIDE,
    ROW_DIGEST_INDEX,
    TRACE_DIGEST,
)


class Workspace(NamedTuple):
    """The state of one block between layers. Layer i has its deltas at index i % 2."""

    activations: Bytes3D  # [layer, row, column]: the layer's input; the last row is zero
    mantissas: Int8s3D
    exponents: Int32s2D
    mantissa_sums: Int32s2D
    # These two add up over all blocks that use the workspace.
    statistics: Int64s1D
    vector_sums: Int64s1D  # gradient sums: padded hidden biases, padded output weights, output bias
    level_sums: Int64s2D  # of the thread that runs the block; see add_level_deltas


class Block(NamedTuple):
    positions: Int64s1D  # of each row in the step's batch
    errors: Int32s2D
    traces: Int64s2D
    first_row: Integer  # in Workspace.activations
    first_sample: Integer  # its first row in EmbeddingDeltas
    rounding_key: Integer  # the step's keys, as signed numbers
    dropout_key: Integer
    top_layer: Integer  # the call runs top_layer down to bottom_layer, both included
    bottom_layer: Integer


@inline_kernel
def _select_deltas(workspace: Workspace, layer_index: int, row_count: int) -> Deltas:
    side = layer_index % 2
    return Deltas(
        workspace.mantissas[side, :row_count],
        workspace.exponents[side, :row_count],
        workspace.mantissa_sums[side, :row_count],
    )


@helper_kernel
def _round_lower_deltas(
    network: Network,
    workspace: Workspace,
    embeddings: EmbeddingDeltas,
    block: Block,
    layer_index: int,
    totals: Int32Array,
) -> None:
    """Turn the totals of layer_index into the deltas of its inputs."""
    row_count = len(block.positions)
    if layer_index == len(network.layers):
        product_fraction = ERROR_FRACTION + network.output_fraction - network.output_product_shift
        width, extra_fraction = network.output_width, product_fraction - DELTA_FRACTION
        is_residual = False
    else:
        layer = network.layers[layer_index]
        width, extra_fraction = layer.fan_in, layer.weight_fraction
        is_residual = layer.is_residual != 0
    deltas = _select_deltas(workspace, layer_index - 1, row_count)
    gates = workspace.activations[layer_index, block.first_row :]
    scale, first_unit = network.dropout_scale, 0
    if layer_index == 0:
        samples = slice(block.first_sample, block.first_sample + row_count)
        mantissas, exponents = embeddings.mantissas[samples], embeddings.exponents[samples]
        deltas = Deltas(mantissas, exponents, deltas.mantissa_sums)
        gates, scale, first_unit = embeddings.gates, UNIT_DROPOUT_SCALE, embeddings.first_column
    key = draw_bits(np.uint64(block.rounding_key), layer_index)
    rounding = Rounding(
        width - first_unit,
        extra_fraction,
        is_residual,
        scale,
        key,
        block.positions,
        first_unit,
        network.max_exponent,
    )
    upper, column_sums = _select_deltas(workspace, layer_index, row_count), totals[-1]
    first_sum = network.layers[layer_index - 1].first_unit
    bias_sums = workspace.vector_sums[first_sum : first_sum + (width if layer_index else 0)]
    outputs = deltas, column_sums, bias_sums
    overflow_count, total_sum = round_deltas(totals, upper, gates, rounding, *outputs)
    statistics = workspace.statistics
    statistics[FIRST_OVERFLOW_INDEX + LAYER_STRIDE * (layer_index - 1)] += overflow_count
    statistics[BALANCE_INDEX] -= total_sum
    if layer_index == 0:
        for row in range(row_count):
            delta_sum = np.int64(deltas.mantissa_sums[row]) << deltas.exponents[row]
            statistics[EMBEDDING_TOTAL_INDEX] += delta_sum
            block.traces[row, TRACE_DIGEST] += delta_sum
    else:
        statistics[BALANCE_INDEX] += 2 * deltas.mantissa_sums.sum() + deltas.exponents.sum()
        for unit in range(width):
            bias_sums[unit] += column_sums[unit]


@helper_kernel
def _run_input_columns(
    thread_state_address: int,
    network: Network,
    workspace: Workspace,
    embeddings: EmbeddingDeltas,
    block: Block,
    levels: Int8Array,
    totals: Int32Array,
) -> None:
    """Run the level tables backward, and leave the totals from embeddings.first_column on."""
    layer, deltas = network.layers[0], _select_deltas(workspace, 0, len(levels))
    width, has_embeddings = network.level_tables.width, len(embeddings.keys) > 0
    if not width and not has_embeddings:
        return
    first_column = 0 if width else embeddings.first_column
    statistics, total_width = workspace.statistics, layer.fan_in - first_column
    operands = layer, deltas.mantissas, first_column
    multiply_deltas(thread_state_address, network, *operands, totals, statistics)
    if network.column_drop_limit:
        statistics[BALANCE_INDEX] -= sum_totals(totals, len(levels), total_width)
        for row, position in enumerate(block.positions):
            zero_total = UNSIGNED_OFFSET * deltas.mantissa_sums[row]
            key = np.uint64(block.dropout_key)
            fill_dropped_columns(network, key, position, totals[row], zero_total)
        statistics[BALANCE_INDEX] += sum_totals(totals, len(levels), total_width)
    if width:
        scales = deltas.exponents, deltas.mantissa_sums, layer.weight_fraction
        # run_blocks subtracts what it finds in the level sums.
        statistics[DENSE_TOTAL_INDEX] += add_level_deltas(
            network.level_tables, levels, totals, *scales, workspace.level_sums, block.traces
        )
    distance = embeddings.first_column - first_column
    # round_deltas accounts for the columns from embeddings.first_column on.
    numeric_width = distance if has_embeddings else total_width
    statistics[BALANCE_INDEX] -= sum_totals(totals, len(levels), numeric_width)
    if has_embeddings and distance:
        for row in range(len(levels)):
            for column in range(0, layer.fan_in - distance, LANE_COUNT):
                store_lanes(totals, (row, column), load_lanes(totals, (row, column + distance)))


@helper_kernel
def _record_used_factors(
    network: Network, workspace: Workspace, block: Block, layer_index: int
) -> None:
    """After the last use of a layer's inputs and deltas, check them and predict its gradients.

    The weight and bias gradients of one sample add up to sum(deltas) * (sum(inputs) + 1).
    """
    deltas = _select_deltas(workspace, layer_index, len(block.positions))
    inputs = workspace.activations[layer_index, block.first_row :]
    width = get_input_width(network, layer_index)
    balance = dense_total = digest = np.int64(0)
    for row, position in enumerate(block.positions):
        input_sum = sum_layer_inputs(inputs, row, width, layer_index)
        balance += input_sum
        delta_sum = np.int64(0)
        if layer_index == len(network.layers):
            for target_index in range(network.target_count):
                delta_sum += block.errors[row, target_index]
        else:
            mantissa_sum = sum_row(deltas.mantissas, row, network.layers[layer_index].fan_out)
            # With these weights, a flip in either of the two sums leaves an odd multiple.
            balance += 3 * mantissa_sum - deltas.mantissa_sums[row] + deltas.exponents[row]
            delta_sum = np.int64(mantissa_sum) << deltas.exponents[row]
        dense_total += delta_sum * (input_sum + 1)
        row_bits = draw_bits(np.uint64(block.traces[row, TRACE_DIGEST] + position), input_sum)
        block.traces[row, TRACE_DIGEST] = np.int64(mix_bits(row_bits + np.uint64(delta_sum)))
        digest += block.traces[row, TRACE_DIGEST]
    workspace.statistics[BALANCE_INDEX] -= balance
    workspace.statistics[DENSE_TOTAL_INDEX] += dense_total
    workspace.statistics[ROW_DIGEST_INDEX] += digest


@helper_kernel
def _predict_matrix_checksum(layer: Layer, layer_index: int, deltas: Deltas, inputs: Bytes) -> int:
    """Return the block's term of the gradient checksum of a hidden matrix."""
    checksum, tensor_index, signed_inputs = 0, 2 * layer_index, inputs.view(np.int8)
    for row, exponent in enumerate(deltas.exponents):
        delta_sum = sum_keyed_row(deltas.mantissas, row, layer.fan_out, tensor_index, ROW_AXIS)
        if layer_index:
            input_sum = sum_keyed_row(inputs, row, layer.fan_in, tensor_index, COLUMN_AXIS)
        else:
            input_sum = sum_keyed_row(signed_inputs, row, layer.fan_in, tensor_index, COLUMN_AXIS)
        checksum += delta_sum * input_sum << exponent
    return checksum


@compile_kernel(
    types.void(
        types.int64,
        NETWORK_TYPE,
        describe_tuple(Workspace),
        describe_tuple(PackedOperands),
        describe_tuple(EmbeddingDeltas),
        describe_tuple(Block),
        describe_input(types.int8, 2),
        describe_input(types.int32, 2),
        types.int32[:, ::1],
    )
)
def run_backward_block(
    thread_state_address: int,
    network: Network,
    workspace: Workspace,
    operands: PackedOperands,
    embeddings: EmbeddingDeltas,
    block: Block,
    levels: Int8Array,
    categories: Int32Array,
    totals: Int32Array,
) -> None:
    """Run the block's layers. levels and categories are those of its rows.

    totals is scratch memory with one row more than the block's whole tiles.
    """
    row_count, statistics = len(levels), workspace.statistics
    for index in range(block.top_layer, block.bottom_layer - 1, -1):
        deltas = _select_deltas(workspace, index, row_count)
        inputs = workspace.activations[index, block.first_row :]
        if index == len(network.layers):
            sums = workspace.vector_sums[-len(network.output_weights) - network.target_count :]
            statistics[BALANCE_INDEX] += propagate_errors(
                network, block.errors, inputs, sums, totals
            )
            deltas.exponents[:] = 0  # errors have no exponent,
            deltas.mantissa_sums[:] = 0  # and output weights no offset
        else:
            layer, mantissas = network.layers[index], workspace.mantissas[index % 2]
            pack_operands(operands, index, layer, mantissas, deltas.exponents, inputs)
            statistics[GRADIENT_CHECKSUM_INDEX] += _predict_matrix_checksum(
                layer, index, deltas, inputs
            )
            if index:
                factors = layer, deltas.mantissas, 0
                multiply_deltas(thread_state_address, network, *factors, totals, statistics)
            else:
                _run_input_columns(
                    thread_state_address, network, workspace, embeddings, block, levels, totals
                )
                keys, row_starts = embeddings.keys, network.table_row_starts
                statistics[BALANCE_INDEX] += record_keys(
                    keys, block.first_sample, categories, row_starts
                )
        if index or len(embeddings.keys):
            _round_lower_deltas(network, workspace, embeddings, block, index, totals)
        _record_used_factors(network, workspace, block, index)
