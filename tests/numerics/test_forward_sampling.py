"""The choice of records by the pilot, and the pilot as a part of the state."""

from decimal import Decimal

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file

from exactring.audit.verify import verify_bundle
from exactring.errors import CorruptionError, InputError
from exactring.job.arrays import MASKED_TARGET, MAX_SAMPLE_WEIGHT
from exactring.job.hashes import hash_job
from exactring.job.layout import Layout
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.gradients.keep_probability import estimate_forward_share
from exactring.numerics.pilot.cost import is_forward_sampling_faster
from exactring.numerics.pilot.selection import RecordSelector
from exactring.scoring.float_export import export_float_model
from tests.support.bundles import train_and_export
from tests.support.jobs import build_job
from tests.support.network import assert_equal_tensors, build_reader, sum_slices
from tests.support.training_runs import build_trainer, summarize_records

JOB_TEXT = """numerics_version = 3
steps = 5
global_batch_size = 512
data.synthetic = {record_count = 9000, numeric_column_count = 5, categorical_cardinalities = [9000]}
model.hidden_sizes = [40]
model.monotonic = {numeric_4 = "increasing"}
"""


def train_briefly(max_weight=None, target_count=0, **options):
    """Return a trainer after 30 steps, and a batch of its job."""
    job = build_job(numerics_version=3, steps=60, global_batch_size=1500, **options)
    trainer, source = build_trainer(summarize_records(job, max_weight, target_count), max_weight)
    for _ in range(30):
        trainer.run_step()
    return trainer, source.read_batch(np.arange(1500))


def build_selector(trainer):
    return RecordSelector(trainer.job, trainer.layout, trainer.weights, ThreadPool(1))


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"max_weight": MAX_SAMPLE_WEIGHT, "monotonic": {"numeric_4": "increasing"}},
        {"max_weight": 700, "target_count": 3},
    ],
)
def test_mean_gradient_sums_are_those_of_the_whole_batch(options):
    trainer, batch = train_briefly(**options)
    job, layout, step_count = trainer.job, trainer.layout, 150
    count = layout.dense_tensor_count - len(layout.pilot_tensors)

    def draw_sums(job):
        steps = range(1, step_count + 1)
        results = (sum_slices(job, layout, trainer.weights, batch, step=step) for step in steps)
        return np.array([np.concatenate([*sums[:count], x[:1]], axis=None) for sums, x in results])

    # With a threshold of 0, every record is chosen.
    optimizer = replace(job.optimizer, sampling_threshold=Decimal("1e-9"))
    sampled, full = draw_sums(job), draw_sums(replace(job, optimizer=optimizer))
    # A sum of a few records is not normally distributed, and shows the rounding of their errors.
    is_tested = np.array([len(set(column)) > 0.9 * step_count for column in (sampled - full).T])
    differences = (sampled - full)[:, is_tested]
    scores = differences.mean(axis=0) / np.maximum(differences.std(axis=0), 1) * step_count**0.5
    assert is_tested.sum() > 2000 and is_tested[-1]  # the last one is the loss
    assert np.abs(scores).max() < 5 and 0.5 < scores.std() < 1.5


@pytest.mark.parametrize("max_weight", [None, MAX_SAMPLE_WEIGHT])
def test_each_record_has_its_own_weight_on_average(max_weight):
    trainer, batch = train_briefly(max_weight, target_count=3)
    batch.labels[:100] = MASKED_TARGET
    selector, sums, step_count = build_selector(trainer), np.zeros(1500), 1000
    for step in range(1, step_count + 1):
        selector.load_pilots(step)
        chosen = selector.select_records(step, range(1500), build_reader(batch))
        sums[chosen.positions] += chosen.batch.weights
    is_used = (batch.weights > 0) & (np.arange(1500) >= 100)
    ratios = sums[is_used] / batch.weights[is_used] / step_count
    assert not sums[~is_used].any() and len(chosen.positions) < 750
    assert ratios.min() > 0.2 and ratios.mean() == pytest.approx(1, abs=0.015)
    assert (ratios[batch.labels[is_used, 1] != MASKED_TARGET] == 1).all()  # a fraction


@pytest.mark.parametrize("backward_sampling", [False, True])
def test_sums_depend_on_no_cut_thread_count_or_micro_batch(backward_sampling):
    trainer, batch = train_briefly(999, optimizer={"backward_sampling": backward_sampling})
    arguments = trainer.job, trainer.layout, trainer.weights, batch
    expected, expected_statistics = sum_slices(*arguments)
    cuts = [0, 1, 2, 3, 700, 700, 1499]
    actual, statistics = sum_slices(*arguments, cuts, thread_count=3, micro_batch_size=37)
    assert_equal_tensors(trainer.layout, actual, expected)
    assert statistics.tolist() == expected_statistics.tolist()


def test_a_trained_pilot_chooses_few_records_and_all_surprising_ones():
    trainer, batch = train_briefly()
    (selector := build_selector(trainer)).load_pilots(31)
    positions = selector.select_records(33, range(1500), build_reader(batch)).positions
    assert set(np.flatnonzero(batch.labels)) <= set(positions)
    assert len(positions) / 1500 == pytest.approx(estimate_forward_share(trainer.job), rel=0.3)
    with pytest.raises(RuntimeError, match="step 34 is not loaded"):
        selector.select_records(34, range(1500), build_reader(batch))


def test_a_flipped_bit_in_a_pilot_is_detected():
    trainer, batch = train_briefly()
    (selector := build_selector(trainer)).load_pilots(32)
    selector._pilots[0].network.storage[100] ^= 4
    with pytest.raises(CorruptionError, match="weights of a pilot"):
        selector.select_records(32, range(1500), build_reader(batch))


@pytest.mark.parametrize(
    ("version", "optimizer", "message"),
    [
        (2, {"forward_sampling": True}, "forward_sampling = true needs numerics_version = 3"),
        (2, {"pilot": {}}, r"\[optimizer.pilot\] needs"),
        (3, {"pilot": {}, "forward_sampling": False}, r"\[optimizer.pilot\] needs"),
        (3, {"pilot": {"max_row_count": 1000}}, "must be a power of two"),
        (3, {"pilot": {"learning_rate": 2}}, "pilot.learning_rate = 2 must be between"),
        (3, {"sampling_threshold": 0}, "sampling_threshold = 0 must be between"),
    ],
)
def test_invalid_keys_are_refused(version, optimizer, message):
    with pytest.raises(InputError, match=message):
        build_job(numerics_version=version, optimizer=optimizer)


def test_written_defaults_keep_the_job_hash():
    optimizer = {"forward_sampling": True, "sampling_threshold": "0.3750", "pilot": {}}
    jobs = [build_job(numerics_version=3, optimizer=table) for table in ({}, optimizer)]
    assert Layout(jobs[0]).pilot and hash_job(jobs[0]) == hash_job(jobs[1])


@pytest.fixture(scope="module")
def bundle(tmp_path_factory):
    directory = tmp_path_factory.mktemp("parent")
    (directory / "job.toml").write_text(JOB_TEXT)
    return train_and_export(directory / "job.toml", directory).bundle


@pytest.mark.slow
def test_the_pilot_is_in_a_bundle_but_not_in_its_float_export(bundle, tmp_path):
    verify_bundle(bundle)
    export_float_model(bundle, tmp_path / "float.safetensors")
    assert {"pilot.history", "pilot.embedding.0"} < set(load_file(bundle / "model.safetensors"))
    assert not any("pilot" in name for name in load_file(tmp_path / "float.safetensors"))


@pytest.mark.slow
def test_warm_starts_keep_remove_add_and_reshape_the_pilot(bundle, tmp_path):
    lines = ["warmup_steps = 0", "forward_sampling = false", "", "pilot.hidden_sizes = [9]"]
    for index, line in enumerate(lines):
        (directory := tmp_path / str(index)).mkdir()
        text = f"{JOB_TEXT}model.warm_start = '{bundle}'\n[optimizer]\nlearning_rate = 1e-7\n{line}"
        (directory / "job.toml").write_text(text)
        parent, bundle = bundle, train_and_export(directory / "job.toml", directory).bundle
        verify_bundle(bundle)
        before, after = (load_file(path / "model.safetensors") for path in (parent, bundle))
        for name in ("hidden.0.weight", "embedding.0"):
            assert np.abs(after[name] - before[name]).max() < 2**14 < before[name].std()
        is_copy = '"parent_weights_hash"' not in (bundle / "job.json").read_text()
        assert is_copy == (index == 0)


@pytest.mark.parametrize(
    ("hidden_sizes", "batch_size", "positive_count", "expected"),
    [
        ((64, 32), 32_768, 300, False),
        ((256, 128), 1024, 300, False),
        ((512, 256), 32_768, 300, True),
        ((512, 256), 32_768, 2000, False),
        ((1024, 1024), 512, 300, False),
        ((1024, 1024), 8192, 300, True),
        ((1024, 1024), 8192, 5000, False),
    ],
)
def test_only_large_imbalanced_steps_are_faster(hidden_sizes, batch_size, positive_count, expected):
    options = {"hidden_sizes": hidden_sizes, "global_batch_size": batch_size}
    job = build_job(numerics_version=3, numeric_column_count=40, **options)
    job = replace(job, data=replace(job.data, positive_count=positive_count))
    assert is_forward_sampling_faster(job) == expected
