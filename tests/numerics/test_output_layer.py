"""The int16 products of the output layer equal its definition, at the limits of each operand."""

import numba
import numpy as np
import pytest

from exactring.job.layout import ACTIVATION_FRACTION, Layout
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.model.formats import LOGIT_FRACTION, NO_DROPOUT
from exactring.numerics.model.gradients.output_gradients import propagate_errors
from exactring.numerics.model.network import describe_network
from exactring.numerics.model.output_layer import run_output_layer
from tests.support.jobs import build_job
from tests.support.training_runs import summarize_records


@numba.njit
def run_both_passes(network, inputs, logits, errors, sums, totals):
    run_output_layer(network, inputs, logits)
    return propagate_errors(network, errors, inputs, sums, totals)


def round_shift(values, shift):
    return (values + (1 << shift - 1)) >> shift


@pytest.mark.parametrize("is_extreme", [False, True])
@pytest.mark.parametrize(
    ("target_count", "width", "row_count"), [(1, 1, 1), (3, 70, 5), (17, 600, 513), (256, 33, 30)]
)
def test_logits_sums_and_totals(target_count, width, row_count, is_extreme):
    job = build_job(numerics_version=3, hidden_sizes=(width,), record_count=2000)
    job, generator = summarize_records(job, target_count=target_count), np.random.default_rng(0)
    network = describe_network(job, Layout(job), ComputeWeights(Layout(job)), NO_DROPOUT)
    weights = generator.integers(-32_767, 32_768, (target_count, width))
    limits = [0, 1, -1, 32_767, 32_768, -32_768, -32_769, 2**20, -(2**20), 777_777]
    errors = generator.choice(limits, (row_count, target_count)).astype(np.int32)
    inputs = np.zeros((row_count, network.output_width), np.uint8)
    inputs[:, :width] = generator.integers(0, 256, (row_count, width))
    if is_extreme:
        weights[:], errors[:], inputs[:, :width] = -32_767, -32_768, 255
    network.output_weights[: weights.size], network.output_bias[:] = weights.ravel(), 0
    logits, totals = np.zeros(errors.size, np.int32), np.zeros(inputs.shape, np.int32)
    sums = np.ones(len(network.output_weights) + target_count, np.int64)
    total_sum = run_both_passes(network, inputs, logits, errors, sums, totals)

    values, errors = inputs[:, :width].astype(np.int64), errors.astype(np.int64)
    shift = network.output_fraction + ACTIVATION_FRACTION - LOGIT_FRACTION
    assert np.array_equal(logits, round_shift(values @ weights.T, shift).ravel())
    assert np.array_equal(sums[: weights.size] - 1, (errors.T @ values).ravel())
    assert np.array_equal(sums[-target_count:] - 1, errors.sum(axis=0))
    products = round_shift(errors[:, :, None] * weights, network.output_product_shift)
    assert np.array_equal(totals[:, :width], products.sum(axis=1))
    assert (total_sum - int(totals.sum(dtype=np.int64))) % 2**32 == 0
