"""The update rule: against the reference on extreme inputs, and against real-valued AdamW."""

import math
from decimal import Decimal

import msgspec
import numpy as np
import pytest

from exactring.job.arrays import MAX_SAMPLE_WEIGHT, UNIT_SAMPLE_WEIGHT
from exactring.job.layout import Layout
from exactring.job.spec import OptimizerSpec
from exactring.numerics.model.statistics import get_statistic_count
from exactring.numerics.optimizers.coefficients import get_total_limit
from exactring.numerics.optimizers.quantization import get_master_limit
from exactring.numerics.optimizers.schedule import RATE_FRACTION, compute_learning_rate
from exactring.numerics.step_summary import summarize_step
from tests.support.held_states import (
    apply_totals,
    assert_equal_to_reference,
    build_held_state,
    export_tensors,
)
from tests.support.jobs import build_job
from tests.support.reference_inputs import build_reference_run


def build_tiny_job(steps, global_batch_size=4096, **optimizer_options):
    """A fan-in of 3 and of 2 puts the weight constraint next to the int32 limit."""
    return build_job(
        steps=steps,
        global_batch_size=global_batch_size,
        numeric_column_count=0,
        categorical_cardinalities=(7,),
        embedding_size=3,
        hidden_sizes=(70, 2),
        optimizer=OptimizerSpec(**optimizer_options),
    )


def fill_totals(layout, value):
    return [np.full((t.row_count, t.column_count), value, np.int64) for t in layout.tensors]


def draw_extreme_totals(job, layout, generator):
    """Each value keeps one sign; a third sit at the limit, and the rest span all magnitudes."""
    totals = []
    for tensor in layout.tensors:
        shape, limit = (tensor.row_count, tensor.column_count), get_total_limit(job, tensor)
        indices = np.arange(math.prod(shape)).reshape(shape)
        magnitudes = generator.integers(0, limit, shape, endpoint=True)
        magnitudes >>= np.minimum(indices % 50 + generator.integers(0, 14, shape), 62)
        totals.append(np.where(indices % 3, magnitudes, limit) * np.where(indices % 2, 1, -1))
    return totals


@pytest.mark.parametrize("global_batch_size", [1, 3000, 2_097_152])
@pytest.mark.parametrize(
    ("learning_rate", "weight_decay"), [("1", "0"), ("1", "1"), ("0.003", "0.01"), ("1e-7", "1e-9")]
)
def test_extreme_totals_and_rates_equal_the_reference(
    global_batch_size, learning_rate, weight_decay
):
    rates = {"learning_rate": Decimal(learning_rate), "weight_decay": Decimal(weight_decay)}
    job = build_tiny_job(5000, global_batch_size, decay="constant", warmup_steps=2, **rates)
    layout, generator = Layout(job), np.random.default_rng(global_batch_size)
    state, reference = build_held_state(job, layout), build_reference_run(job)
    for step in [*range(1, 20), *range(2040, 2080)]:
        totals = draw_extreme_totals(job, layout, generator)
        apply_totals(state, layout, step, totals)
        constrained_count = reference.apply_totals(step, totals)
        counts = state.get_pending_counts(state.chunk_indices)
        assert counts.sum(axis=0).tolist() == [0, constrained_count]
        state.commit()
    assert_equal_to_reference(state, layout, reference)
    if (learning_rate, weight_decay) == ("1", "0"):
        for tensor, values in zip(layout.tensors, export_tensors(state, layout), strict=True):
            assert np.abs(values[..., 0]).max() == get_master_limit(tensor)


def test_fastest_growing_gradients_keep_the_first_moment_inside_16_bits():
    """Growth by beta2 / beta1 a step maximizes first moment / root of the second moment."""
    job = build_tiny_job(200)
    layout = Layout(job)
    state, peak = build_held_state(job, layout), 0
    tensor = layout.tensors[0]
    phases = np.linspace(0, 1, tensor.row_count * tensor.column_count).reshape(tensor.row_count, -1)
    for step in range(1, 170):
        totals = fill_totals(layout, 0)
        totals[0][:] = 2**-phases * (127 / 112) ** step
        apply_totals(state, layout, step, totals)
        state.commit()
        first = export_tensors(state, layout)[0][..., 1]
        assert first.min() >= 0
        peak = max(peak, first.max())
    assert 24_000 < peak < 25_000


@pytest.mark.parametrize("excess", [1, 2**32, 2**62])
@pytest.mark.parametrize("sign", [1, -1])
def test_total_past_the_limit_is_reported_with_step_tensor_and_setting(sign, excess):
    job = build_tiny_job(9)
    layout = Layout(job)
    state, statistics = build_held_state(job, layout), np.zeros(get_statistic_count(layout), int)
    for index, tensor in enumerate(layout.tensors):
        totals = fill_totals(layout, 0)
        totals[index][0, 0] = sign * (get_total_limit(job, tensor) + excess)
        apply_totals(state, layout, 9, totals)
        counts = state.get_pending_counts(state.chunk_indices)
        state.rollback()
        assert counts[:, 0].tolist() == [other is tensor for other in layout.tensors]
        message = summarize_step(job, layout, 9, statistics, counts).overflow
        assert all(part in message for part in ("step 9", tensor.name, "optimizer.learning_rate"))


@pytest.mark.parametrize("noise_scale", [2**5, 2**12, 2**24])
def test_weights_follow_real_valued_adamw(noise_scale):
    job = build_tiny_job(1500, learning_rate=Decimal("0.001"), weight_decay=Decimal("0.5"))
    layout, generator = Layout(job), np.random.default_rng(noise_scale)
    state = build_held_state(job, layout)
    initial = export_tensors(state, layout)[0][..., 0] / 2**28
    weights, first, second = initial.copy(), 0, 0
    means = generator.normal(0, 0.2, weights.shape)
    for step in range(1, job.steps + 1):
        totals = fill_totals(layout, 0)
        totals[0][:] = (
            16 * noise_scale * generator.normal(means) * (0.1 if step % 400 > 99 else 0.5)
        )
        apply_totals(state, layout, step, totals)
        state.commit()
        first += (totals[0] - first) / 8
        second += (totals[0].astype(float) ** 2 - second) / 128
        ratio = first / (1 - (7 / 8) ** step) / np.sqrt(second / (1 - (127 / 128) ** step) + 1e-9)
        rate = compute_learning_rate(job, step) / 2**RATE_FRACTION
        weights -= rate * (ratio + 0.5 * weights)
    errors = export_tensors(state, layout)[0][..., 0] / 2**28 - weights
    assert np.abs(errors).max() < 0.01 * np.abs(weights - initial).max()


@pytest.mark.parametrize("total", [-(2**25), -37, 37, 2**25])
def test_weights_stop_moving_when_their_gradient_becomes_zero(total):
    """A first moment that stalls above zero would carry inactive weights to their constraint."""
    job = build_tiny_job(200, weight_decay=Decimal(0), decay="constant")
    layout = Layout(job)
    state, masters = build_held_state(job, layout), {}
    for step in range(1, 201):
        apply_totals(state, layout, step, fill_totals(layout, total if step < 10 else 0))
        state.commit()
        masters[step] = export_tensors(state, layout)[0][..., 0]
    assert np.all(np.sign(masters[9] - masters[100]) == np.sign(total))
    np.testing.assert_array_equal(masters[200], masters[100])


@pytest.mark.parametrize("global_batch_size", [1, 100, 4096, 4097, 2_097_152])
@pytest.mark.parametrize("sample_weight", [UNIT_SAMPLE_WEIGHT, MAX_SAMPLE_WEIGHT])
def test_output_layer_cannot_overflow(global_batch_size, sample_weight):
    job = build_tiny_job(1, global_batch_size)
    data = msgspec.structs.replace(job.data, has_weights=sample_weight != UNIT_SAMPLE_WEIGHT)
    job = msgspec.structs.replace(job, data=data)
    weight, bias = (t for t in Layout(job).tensors if t.name.startswith("output"))
    largest_error_sum = global_batch_size * 2**14 * sample_weight // UNIT_SAMPLE_WEIGHT
    assert get_total_limit(job, weight) >= 255 * largest_error_sum
    assert get_total_limit(job, bias) >= largest_error_sum


@pytest.mark.parametrize(("learning_rate", "input_rate"), [("1e-7", "1"), ("1", "1e-7")])
def test_extreme_input_rates_equal_the_reference(learning_rate, input_rate):
    optimizer = OptimizerSpec(
        learning_rate=Decimal(learning_rate),
        input_learning_rate=Decimal(input_rate),
        weight_decay=Decimal(1),
        warmup_steps=0,
        decay="constant",
    )
    sizes = {"numeric_column_count": 2, "categorical_cardinalities": (), "hidden_sizes": (3, 3)}
    job = build_job(numerics_version=2, steps=5000, optimizer=optimizer, **sizes)
    layout, generator = Layout(job), np.random.default_rng(0)
    state, reference = build_held_state(job, layout), build_reference_run(job)
    for step in [*range(1, 6), *range(2046, 2052)]:
        totals = draw_extreme_totals(job, layout, generator)
        apply_totals(state, layout, step, totals)
        reference.apply_totals(step, totals)
        state.commit()
    assert_equal_to_reference(state, layout, reference)
