"""The output layer, and the weighted loss and error of each target.

A record's targets reach the kernels as bytes: one for a binary label, or two for each entry of its
row of a target matrix.
"""

import numpy as np

from exactring.job.arrays import (
    MASKED_TARGET,
    TARGET_FRACTION,
    Batch,
    Bytes,
    Int32Array,
    Int64Array,
)
from exactring.job.layout import ACTIVATION_FRACTION, ERROR_FRACTION, MASTER_FRACTION
from exactring.kernels.gemm import PANEL_WIDTH
from exactring.kernels.instruction_sets import INT16_INSTRUCTION_SETS
from exactring.kernels.ir.intrinsics import CallSite, Value
from exactring.kernels.ir.lanes import LANE_COUNT, Lanes
from exactring.kernels.ir.vectors import (
    VectorType,
    broadcast_lanes,
    define_vector_function,
    emit_load,
    sum_lanes,
)
from exactring.kernels.jit import helper_kernel, inline_kernel
from exactring.numerics.model.formats import LOGIT_FRACTION, LOGIT_LIMIT, SAMPLE_WEIGHT_FRACTION
from exactring.numerics.model.network import Network
from exactring.numerics.model.statistics import CLIPPED_LOGITS_INDEX, LOSS_INDEX, TRACE_DIGEST
from exactring.numerics.objectives.registry import compute_derivative, compute_loss

MAX_PRODUCT_COUNT = 256  # of an activation and an int16, whose sum fits int32


def view_target_bytes(batch: Batch) -> Batch:
    """Return batch with a matrix of bytes as its labels."""
    labels = batch.labels
    return batch._replace(labels=labels[:, None] if labels.ndim == 1 else labels.view(np.uint8))


@inline_kernel
def get_target(labels: Bytes, row: int, index: int) -> int:
    """Return a target at TARGET_FRACTION, or MASKED_TARGET."""
    if labels.shape[1] == 1:
        return 1 << TARGET_FRACTION if labels[row, 0] else 0
    return int(np.int64(labels[row, 2 * index]) | np.int64(labels[row, 2 * index + 1]) << 8)


@inline_kernel
def _round_shift(value: int, shift: int) -> int:
    return (value + (1 << shift - 1)) >> shift


@define_vector_function()
def multiply_pairs(site: CallSite, left: Lanes, right: Lanes) -> Lanes:
    """Return for each lane the sum of the products of its two int16 halves."""
    portable, operands = (
        INT16_INSTRUCTION_SETS[-1],
        [(x.reinterpret(16).value,) for x in (left, right)],
    )
    return Lanes(site.builder, portable.emit_step(site.builder, left.value.type(None), *operands))


@define_vector_function(VectorType(32, LANE_COUNT))
def _load_pairs(site: CallSite, array: Value, index: Value) -> Lanes:
    """Load PANEL_WIDTH consecutive elements as int16, two in each lane."""
    is_signed = site.argument_types[0].dtype.signed
    return emit_load(site, array, index, PANEL_WIDTH).resize(16, is_signed).reinterpret(32)


@helper_kernel
def run_output_layer(network: Network, inputs: Bytes, logits: Int32Array) -> None:
    """Fill logits, which has the targets of each row in turn.

    The padding of a target's weights is arbitrary, and meets activations of zero.
    """
    fraction, target_count = network.output_fraction + ACTIVATION_FRACTION, network.target_count
    weights, width, stride = (
        network.output_weights,
        network.output_width,
        network.layers[-1].fan_out,
    )
    row_count, shift = len(logits) // target_count, fraction - LOGIT_FRACTION
    for index in range(target_count):
        bias = ((np.int64(network.output_bias[index]) << fraction + 1 >> MASTER_FRACTION) + 1) >> 1
        for row in range(0, row_count, 2):  # two rows share each load of the weights
            odd_row, even_total, odd_total = min(row + 1, row_count - 1), bias, bias
            for start in range(0, width, MAX_PRODUCT_COUNT):
                even = odd = broadcast_lanes(0)
                for column in range(start, min(start + MAX_PRODUCT_COUNT, width), PANEL_WIDTH):
                    pairs = _load_pairs(weights, index * stride + column)
                    even += multiply_pairs(_load_pairs(inputs, (row, column)), pairs)
                    odd += multiply_pairs(_load_pairs(inputs, (odd_row, column)), pairs)
                even_total += sum_lanes(even)
                odd_total += sum_lanes(odd)
            logits[np.uint64(row * target_count + index)] = _round_shift(int(even_total), shift)
            logits[np.uint64(odd_row * target_count + index)] = _round_shift(int(odd_total), shift)


@inline_kernel
def clip_logit(logit: int) -> int:
    return min(max(logit, -LOGIT_LIMIT), LOGIT_LIMIT)


@inline_kernel
def compute_error(
    objective_index: int, logit: int, target: int, sample_weight: int, weight_shift: int
) -> int:
    """Return the weighted error of a clipped logit, for a target that is not masked."""
    shift = TARGET_FRACTION - ERROR_FRACTION + SAMPLE_WEIGHT_FRACTION + weight_shift
    return _round_shift(compute_derivative(objective_index, logit, target) * sample_weight, shift)


@helper_kernel
def compute_errors(
    network: Network,
    logits: Int32Array,
    labels: Bytes,
    sample_weights: Int32Array,
    errors: Int32Array,
    traces: Int64Array,
    statistics: Int64Array,
) -> None:
    """Write the weighted error of each logit, and start the digest of each trace with its loss.

    Add the losses and the count of clipped logits to statistics.
    """
    loss_sum, objective_index = 0, network.objective_index
    for row in range(len(logits) // network.target_count):
        row_loss, weight = 0, sample_weights[row]
        for index in range(network.target_count):
            target, errors[row, index] = get_target(labels, row, index), 0
            if target == MASKED_TARGET:
                continue
            unclipped = logits[row * network.target_count + index]
            logit = clip_logit(unclipped)
            if logit != unclipped:
                statistics[CLIPPED_LOGITS_INDEX] += 1
            loss = _round_shift(compute_loss(objective_index, logit, target), TARGET_FRACTION)
            row_loss += _round_shift(loss * weight, SAMPLE_WEIGHT_FRACTION)
            errors[row, index] = compute_error(
                objective_index, logit, target, weight, network.weight_shift
            )
        traces[row, TRACE_DIGEST] = row_loss
        loss_sum += row_loss
    statistics[LOSS_INDEX] += loss_sum
