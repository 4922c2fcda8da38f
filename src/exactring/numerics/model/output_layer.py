"""The objective: the output layer, and the sigmoid cross-entropy of each target.

A record's targets reach the kernels as bytes: one for a binary label, or two for each entry of its
row of a target matrix.
"""

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import (
    MASKED_TARGET,
    TARGET_FRACTION,
    Batch,
    Bytes,
    Int32Array,
    Int64Array,
)
from exactring.job.layout import ACTIVATION_FRACTION, ERROR_FRACTION, MASTER_FRACTION
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.vectors import (
    broadcast_lanes,
    load_lanes,
    scale_lanes,
    store_lanes,
    sum_lanes,
)
from exactring.kernels.jit import helper_kernel, inline_kernel
from exactring.numerics.model.formats import LOGIT_FRACTION, LOGIT_LIMIT, SAMPLE_WEIGHT_FRACTION
from exactring.numerics.model.loss import SIGMOID_TABLE, SOFTPLUS_TABLE
from exactring.numerics.model.network import Network
from exactring.numerics.model.statistics import CLIPPED_LOGITS_INDEX, LOSS_INDEX, TRACE_DIGEST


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


@inline_kernel
def _get_weights(network: Network, index: int) -> NDArray[np.int16]:
    """Return a target's weights. Their padding is arbitrary, and meets activations of zero."""
    start = index * network.layers[-1].fan_out
    return network.output_weights[start : start + network.output_width]


@helper_kernel
def run_output_layer(network: Network, inputs: Bytes, logits: Int32Array) -> None:
    """Fill logits, which has the targets of each row in turn."""
    fraction, target_count = network.output_fraction + ACTIVATION_FRACTION, network.target_count
    for index in range(target_count):
        weights, bias = _get_weights(network, index), np.int64(network.output_bias[index])
        scaled_bias = ((bias << fraction + 1 >> MASTER_FRACTION) + 1) >> 1
        for row in range(len(logits) // target_count):
            total = np.int64(scaled_bias)
            for column in range(len(weights)):
                total += np.int32(inputs[row, column]) * np.int32(weights[column])
            logits[row * target_count + index] = _round_shift(int(total), fraction - LOGIT_FRACTION)


@inline_kernel
def clip_logit(logit: int) -> int:
    return min(max(logit, -LOGIT_LIMIT), LOGIT_LIMIT)


@inline_kernel
def compute_error(logit: int, target: int, sample_weight: int, weight_shift: int) -> int:
    """Return the weighted error of a clipped logit, for a target that is not masked."""
    difference = (SIGMOID_TABLE[LOGIT_LIMIT + logit] << TARGET_FRACTION - ERROR_FRACTION) - target
    shift = TARGET_FRACTION - ERROR_FRACTION + SAMPLE_WEIGHT_FRACTION + weight_shift
    return _round_shift(difference * sample_weight, shift)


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
    loss_sum = 0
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
            loss = SOFTPLUS_TABLE[LOGIT_LIMIT - logit] * target
            loss += SOFTPLUS_TABLE[LOGIT_LIMIT + logit] * ((1 << TARGET_FRACTION) - target)
            loss = _round_shift(loss, TARGET_FRACTION)
            row_loss += _round_shift(loss * weight, SAMPLE_WEIGHT_FRACTION)
            errors[row, index] = compute_error(logit, target, weight, network.weight_shift)
        traces[row, TRACE_DIGEST] = row_loss
        loss_sum += row_loss
    statistics[LOSS_INDEX] += loss_sum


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
    sums, shift = broadcast_lanes(0), network.output_product_shift
    for index in range(network.target_count):
        weights = _get_weights(network, index)
        weight_sums = gradient_sums[index * network.layers[-1].fan_out :]
        for row in range(len(errors)):
            error = errors[row, index]
            if index and not error:
                continue
            gradient_sums[len(network.output_weights) + index] += error
            for column in range(len(weights)):
                weight_sums[column] += np.int32(error) * np.int32(inputs[row, column])
            for column in range(0, len(weights), LANE_COUNT):
                products = scale_lanes(load_lanes(weights, column), error, shift)
                sums += products
                if index:
                    products += load_lanes(totals, (row, column))
                store_lanes(totals, (row, column), products)
    return int(sum_lanes(sums))
