"""The largest operands and sums that the formats allow, against Python integers."""

import msgspec
import numpy as np
import pytest

from exactring.errors import OverflowRefusal
from exactring.job.arrays import MAX_SAMPLE_WEIGHT, Batch
from exactring.job.layout import Layout
from exactring.numerics.model.checks.bounds import prove_bounds
from exactring.numerics.model.statistics import summarize_statistics
from tests.support.jobs import build_job
from tests.support.network import (
    assert_equal_tensors,
    draw_batch,
    load_weights,
    sum_reference,
    sum_slices,
)
from tests.support.reference.passes import StepOverflowError
from tests.support.training_runs import summarize_records

LARGEST_DELTA = 127 << 12
BIAS_PER_ACTIVATION = 1 << 23


def build_zero_tensors(layout):
    return [np.zeros((t.row_count, t.column_count), np.int64) for t in layout.tensors]


def build_worst_case(hidden_sizes, sample_weights, output_weight=8128):
    """Give the top hidden layer extreme inputs, and deltas of +-LARGEST_DELTA at weight 64."""
    count = len(sample_weights)
    options = {"numeric_column_count": 2, "categorical_cardinalities": ()}
    job = build_job(global_batch_size=count, hidden_sizes=hidden_sizes, **options)
    layout = Layout(job)
    tensors = build_zero_tensors(layout)
    tensors[1][:] = 255 * BIAS_PER_ACTIVATION
    tensors[-3][:] = np.array([254, 1]) * BIAS_PER_ACTIVATION
    tensors[-2][:] = [output_weight, -output_weight]  # the logit is above 12, so the error is 1
    levels = np.tile(np.array([127, -127], np.int8), (count, 1))
    labels, categories = np.zeros(count, np.uint8), np.empty((count, 0), np.int32)
    batch = Batch(levels, categories, labels, np.asarray(sample_weights, np.int32))
    return job, layout, load_weights(layout, tensors), batch


@pytest.mark.parametrize("worker_count", [1, 512])
@pytest.mark.parametrize(
    ("hidden_sizes", "inputs"), [((2,), [127, -127, 0, 0]), ((3, 2), [255, 255, 255])]
)
def test_512_times_4096_worst_case_samples_sum_exactly(hidden_sizes, inputs, worker_count, backend):
    count = 512 * 4096
    case = build_worst_case(hidden_sizes, np.full(count, MAX_SAMPLE_WEIGHT))
    gradients, totals = sum_slices(
        *case, range(count // worker_count, count, count // worker_count)
    )
    deltas, error = [LARGEST_DELTA, -LARGEST_DELTA], 64 << 14
    assert [values.tolist() for values in gradients[-4:]] == [
        [[count * delta * value for value in inputs] for delta in deltas],
        [[count * delta for delta in deltas]],
        [[count * error * 254, count * error]],
        [[count * error]],
    ]
    statistics = summarize_statistics(*case[:2], totals)
    assert statistics.loss == 64 * ((12 << 20) + 6) / 2**20
    assert statistics.bound_counts["output.logit"] == count
    assert statistics.overflow is None


@pytest.mark.parametrize("seed", range(8))
def test_worst_case_mantissas_of_mixed_exponents_sum_exactly(seed, backend):
    generator = np.random.default_rng(seed)
    exponents = generator.choice(13, 9001, p=generator.dirichlet(np.full(13, 0.3)))
    gradients, _ = sum_slices(*build_worst_case((3, 2), 4 << exponents))
    total = 255 * sum(127 << exponent for exponent in exponents.tolist())
    assert gradients[-4].tolist() == [[total] * 3, [-total] * 3]


def test_one_unit_past_the_largest_delta_overflows_alike_for_every_split():
    sample_weights = np.where(np.arange(1000) % 100 == 7, MAX_SAMPLE_WEIGHT, 256)
    case = build_worst_case((3, 2), sample_weights, output_weight=8129)
    messages = {
        summarize_statistics(*case[:2], sum_slices(*case, **options)[1]).overflow
        for options in ({}, {"cuts": [7, 8, 500]}, {"micro_batch_size": 9, "thread_count": 3})
    }
    assert messages == {
        "the deltas of hidden.1 exceed 127 in 10 of 1000 samples; "
        "lower optimizer.learning_rate or raise optimizer.weight_decay"
    }


@pytest.mark.parametrize("seed", range(4))
def test_weights_at_their_limits_equal_the_reference(seed, backend):
    """Adjacent products of 255 x 127 are what saturates vpmaddubsw."""
    job = build_job(hidden_sizes=(67, 35, 5), numeric_column_count=5, embedding_size=3)
    layout, generator = Layout(job), np.random.default_rng(seed)
    tensors = [
        generator.choice([-1, 1], (t.row_count, t.column_count)) * t.compute_limit
        for t in layout.tensors
    ]
    tensors[2][:, 1::2] = tensors[2][:, :-1:2]
    tensors[6] >>= 6  # keeps the deltas below their limit
    batch = draw_batch(job, generator, 150)
    batch.levels[:] = generator.choice([-128, -127, 127], batch.levels.shape)
    gradients, _ = sum_slices(job, layout, load_weights(layout, tensors), batch)
    assert gradients[2].any()
    assert_equal_tensors(layout, gradients, sum_reference(job, tensors, batch).totals)


def test_widest_provable_layer_does_not_wrap(backend):
    def build_wide_job(width):
        return build_job(
            hidden_sizes=(width, 2), numeric_column_count=1, categorical_cardinalities=()
        )

    with pytest.raises(OverflowRefusal, match=r"hidden\.1\.forward .* model\.hidden_sizes"):
        prove_bounds(build_wide_job(66_300), Layout(build_wide_job(66_300)))
    job = build_wide_job(66_270)
    layout = Layout(job)
    assert prove_bounds(job, layout)["hidden.1.forward"] == 0
    tensors = build_zero_tensors(layout)
    tensors[1][:] = 2**31 - 1
    tensors[2][:] = [[127], [-127]]
    tensors[3][:] = [2**31 - 1, 1 - 2**31]
    batch = draw_batch(job, np.random.default_rng(0), 1)
    gradients, _ = sum_slices(job, layout, load_weights(layout, tensors), batch)
    assert gradients[-2].tolist() == [[255 * gradients[-1].item(), 0]]
    assert gradients[-1].item() != 0


@pytest.mark.parametrize("has_weights", [False, True])
def test_batch_size_is_proven_up_to_its_bound_and_refused_above(has_weights):
    job = build_job(hidden_sizes=(2048,) * 6, global_batch_size=2_097_152, residual=True)
    job = msgspec.structs.replace(
        job, data=msgspec.structs.replace(job.data, has_weights=has_weights)
    )
    assert min(prove_bounds(job, Layout(job)).values()) >= 4
    job = msgspec.structs.replace(job, global_batch_size=2**34 if has_weights else 2**37)
    with pytest.raises(OverflowRefusal, match="reduce global_batch_size"):
        prove_bounds(job, Layout(job))


@pytest.mark.parametrize("target_count", [0, 4, 5, 256])
def test_version_3_deltas_up_to_the_overflow_equal_the_reference(target_count, backend):
    """Pairs of equal units cancel in the forward pass, and add up in the backward pass."""
    options = {"numeric_column_count": 3, "categorical_cardinalities": (4,), "embedding_size": 3}
    optimizer = {"forward_sampling": False, "backward_sampling": False}
    job = build_job(numerics_version=3, hidden_sizes=(70, 6), optimizer=optimizer, **options)
    job = summarize_records(job, 256, target_count)
    layout, generator = Layout(job), np.random.default_rng(target_count)
    tensors = build_zero_tensors(layout)
    signs = np.resize([1, -1], 70)
    tensors[0][:] = 127 * signs[:, None]
    tensors[1][:] = tensors[3][:] = 100 * BIAS_PER_ACTIVATION
    tensors[2][:], tensors[4][:], tensors[5][:] = 127 * signs, 32639, 2**31 - 1
    batch = draw_batch(job, generator, 40)
    batch.levels[:] = generator.integers(-1, 2, (40, 1)) * np.array([1, -1, 0])
    batch = batch._replace(
        labels=np.zeros((40, target_count), np.uint16) if target_count else batch.labels
    )
    overflow_names = []
    for max_weight in np.geomspace(1, MAX_SAMPLE_WEIGHT, 29).astype(int):
        batch.weights[:] = generator.integers(0, max_weight, 40, endpoint=True)
        for first_weight in 127, 1:
            tensors[0][:] = first_weight * signs[:, None]
            gradients, totals = sum_slices(job, layout, load_weights(layout, tensors), batch, [7])
            overflow = summarize_statistics(job, layout, totals).overflow
            try:
                assert_equal_tensors(layout, gradients, sum_reference(job, tensors, batch).totals)
                assert overflow is None
                overflow_names.append(None)
            except StepOverflowError as error:
                assert str(error) in overflow
                overflow_names.append(str(error))
    assert None in overflow_names and len(set(overflow_names)) > 1
