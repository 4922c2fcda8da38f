"""Backward sampling: equal to the reference, the same for every split, and unbiased."""

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from exactring.job.arrays import UNIT_SAMPLE_WEIGHT
from exactring.job.layout import ERROR_FRACTION
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.gradients.keep_probability import (
    compute_thresholds,
    estimate_backward_share,
)
from exactring.numerics.model.statistics import LOSS_INDEX, summarize_backward_samples
from exactring.numerics.slice_trainer import SliceTrainer
from tests.support.jobs import build_job
from tests.support.network import (
    assert_equal_tensors,
    build_reader,
    load_weights,
    sum_reference,
    sum_slices,
)
from tests.support.numerics.backward_sampling import draw_case, set_weight_sums
from tests.support.reference.integers import compute_digest
from tests.support.reference_inputs import build_reference_model
from tests.support.training_runs import build_trainer


@pytest.mark.parametrize("seed", range(6))
def test_sums_and_kept_positions_equal_the_reference(seed, backend):
    job, layout, tensors, batch = draw_case(seed, row_count=60)
    gradients, totals = sum_slices(job, layout, load_weights(layout, tensors), batch, step=5)
    reference = sum_reference(job, tensors, batch, step=5)
    assert_equal_tensors(layout, gradients, reference.totals)
    positions = reference.kept_positions
    assert 0 < len(positions) < 45
    digest = compute_digest(positions)
    assert summarize_backward_samples(totals) == (len(positions), f"{digest:016x}")
    assert totals[LOSS_INDEX] == reference.loss_sum


@pytest.mark.parametrize("seed", range(6))
def test_any_split_gives_the_same_sums(seed):
    """Many slices of 3 rows keep none, and micro-batches of 37 take several forward passes."""
    job, layout, tensors, batch = draw_case(seed, row_count=2503)
    weights = load_weights(layout, tensors)
    expected, expected_totals = sum_slices(job, layout, weights, batch, range(3, 2503, 3))
    for options in (
        {},
        {"is_layered": True, "thread_count": 2},
        {"micro_batch_size": 37, "is_layered": seed % 2 == 0},
        {"micro_batch_size": 1, "cuts": [1200]},
        {"cuts": [0, 0, 1, 2502, 2503], "micro_batch_size": 700, "thread_count": 3},
    ):
        gradients, totals = sum_slices(job, layout, weights, batch, **options)
        assert_equal_tensors(layout, gradients, expected)
        np.testing.assert_array_equal(totals, expected_totals)


@pytest.mark.parametrize("seed", [0, 2])
def test_mean_of_sampled_sums_approaches_the_full_sums(seed):
    job, layout, tensors, batch = draw_case(seed, row_count=1000)
    batch.labels[:] = 0  # positives are always kept, and would hide a bias
    weights = load_weights(layout, tensors)
    full_job = replace(job, optimizer=replace(job.optimizer, backward_sampling=False))
    means = []
    for each_job in (job, full_job):
        steps = [sum_slices(each_job, layout, weights, batch, step=s)[0] for s in range(1, 201)]
        means.append([np.mean(tensor_sums, axis=0) for tensor_sums in zip(*steps, strict=True)])
    for index in range(1, 2 * layout.layer_count):
        sampled, full = means[0][index], means[1][index]
        assert np.linalg.norm(sampled - full) < 0.04 * np.linalg.norm(full)


def test_all_kept_rows_stay_in_the_operands_if_the_trainer_keeps_factors():
    job, layout, tensors, batch = draw_case(3, row_count=2000)
    trainer = SliceTrainer(job, layout, load_weights(layout, tensors), ThreadPool(1), 37)
    trainer.keeps_factors = True
    trainer.start_slice(1, 0, 2000, build_reader(batch))
    trainer.run_layers(0)
    kept_count, _ = summarize_backward_samples(trainer.get_statistics())
    assert len(trainer.describe_gradients(0).earlier_sums) == 0
    assert all(kept_count <= 4 * count < 2000 for count in trainer.operands.quad_counts)
    trainer.start_slice(1, 0, 0, build_reader(batch))
    assert not trainer.operands.quad_counts.any()


@pytest.mark.parametrize("batch_size", [1, 100, 4096, 2_097_152, 2**34])
@pytest.mark.parametrize("class_weights", [None, UNSET, (1, 1), (5120, 256), (16384, 16384)])
def test_threshold_equals_the_reference_and_is_at_most_the_largest_error(batch_size, class_weights):
    job, largest_weight = build_job(numerics_version=2, global_batch_size=batch_size), 256
    if class_weights is UNSET:
        job, largest_weight = replace(job, data=replace(job.data, has_weights=True)), 1
    elif class_weights:
        job, largest_weight = set_weight_sums(job, *class_weights), min(class_weights)
    assert compute_thresholds(job)[0] == build_reference_model(job).thresholds[0]
    assert compute_thresholds(job)[0] <= (largest_weight << ERROR_FRACTION) // UNIT_SAMPLE_WEIGHT


@pytest.mark.parametrize("batch_size", [100, 4096, 65_536])
def test_estimated_share_is_near_the_kept_share(batch_size):
    job = build_job(numerics_version=2, global_batch_size=batch_size, record_count=10**6)
    trainer, _ = build_trainer(job)
    counts = [trainer.run_step().backward_count for _ in range(job.steps)]
    kept_share = np.mean(counts[-5:]) / batch_size  # the first predictions all have one error
    assert kept_share == pytest.approx(estimate_backward_share(job), rel=0.35)
