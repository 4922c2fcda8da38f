"""Training on a target matrix, and on large sample weights, in numerics version 3."""

import msgspec
import numpy as np
import pytest

from exactring import api
from exactring.compat.job_loading import load_job
from exactring.errors import InputError, OverflowRefusal
from exactring.job.arrays import MASKED_TARGET, MAX_SAMPLE_WEIGHT, Batch
from exactring.job.layout import Layout
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.checks.bounds import prove_bounds
from exactring.numerics.model.inference import compute_logits, compute_probabilities
from exactring.step.local_trainer import LocalTrainer
from tests.support.held_states import assert_equal_to_reference
from tests.support.jobs import build_job
from tests.support.parted_datasets import build_rows, write_dataset
from tests.support.reference_inputs import build_reference_run, convert_batch
from tests.support.training_runs import WeightedSource, build_trainer, summarize_records

JOB_TEXT = """steps = 6
global_batch_size = 300
model = {hidden_sizes = [40, 33]}
[data]
path = "dataset"
"""


def train_to_end(job, max_weight=None):
    trainer, _ = build_trainer(job, max_weight)
    losses = [trainer.run_step().loss for _ in range(job.steps)]
    return trainer, losses


def write_matrix_dataset(directory, is_included=slice(None)):
    rows = build_rows(900, target_kinds=["binary", "fraction", "hazard"], has_weights=True)
    mask = np.zeros(900, np.bool_)
    mask[is_included] = True
    rows = rows._replace(
        preprocessing=msgspec.structs.replace(rows.preprocessing, categorical_columns=()),
        batch=rows.batch._replace(categories=rows.batch.categories[:, :0]),
        is_included=mask,
    )
    directory.mkdir(exist_ok=True)
    write_dataset(directory / "dataset", rows)
    (directory / "job.toml").write_text(JOB_TEXT)
    return directory / "job.toml"


@pytest.mark.parametrize("max_weight", [None, 5000])
def test_one_binary_label_is_a_matrix_of_one_target(max_weight):
    job = build_job(numerics_version=3)
    matrix_job = summarize_records(job, max_weight, 1)
    data = summarize_records(job, max_weight).data
    data = msgspec.structs.replace(data, positive_count=matrix_job.data.targets[0].positive_count)
    runs = [
        train_to_end(x, max_weight) for x in (msgspec.structs.replace(job, data=data), matrix_job)
    ]
    assert len({(trainer.compute_weights_digest(), *losses) for trainer, losses in runs}) == 1


def test_each_target_is_learned_and_calibrated():
    options = {"steps": 400, "global_batch_size": 2048, "record_count": 200_000}
    job = summarize_records(build_job(numerics_version=3, **options), target_count=3)
    trainer, _ = train_to_end(job)
    batch = WeightedSource(job).read_batch(np.arange(200_000))
    logits = compute_logits(job, trainer.layout, trainer.weights, batch, ThreadPool(1))
    for index, max_error_share in enumerate([0.9, 0.05, 0.3]):
        rows = batch.labels[:, index] != MASKED_TARGET
        actual, predicted = (
            batch.labels[rows, index] / 2**15,
            compute_probabilities(logits[rows, index]),
        )
        assert predicted.mean() == pytest.approx(actual.mean(), rel=0.04)
        assert np.mean((predicted - actual) ** 2) < max_error_share * actual.var()


@pytest.mark.slow
def test_a_dataset_with_a_matrix_has_one_ledger_on_any_worker_count(tmp_path):
    job_path = write_matrix_dataset(tmp_path)
    results = [api.train(job_path, tmp_path / f"run-{n}", workers=n) for n in (1, 3)]
    assert [(x.numerics_version, x.chain_hash) for x in results] == [(3, results[0].chain_hash)] * 2


@pytest.mark.parametrize("version", [1, 2])
def test_earlier_versions_refuse_a_matrix(tmp_path, version):
    job_path = write_matrix_dataset(tmp_path)
    job_path.write_text(f"numerics_version = {version}\n{JOB_TEXT}")
    with pytest.raises(InputError, match=f"matrix of 3 target.*numerics_version {version} trains"):
        load_job(job_path)


@pytest.mark.parametrize("start", [100, 800])
def test_records_excluded_at_step_1_are_in_no_total_of_a_target(tmp_path, start):
    job_path = write_matrix_dataset(tmp_path / "job")
    job_path.write_text(f"{JOB_TEXT}exclusions = [{{start = {start}, stop = 900}}]")
    expected = load_job(write_matrix_dataset(tmp_path / "prepared", slice(start)))[0].data.targets
    job, _ = load_job(job_path)
    assert job.get_training_counts().targets == expected != job.data.targets


@pytest.mark.parametrize("hidden_sizes", [(1,), (2048, 512), (16_384, 16_384)])
@pytest.mark.parametrize("target_count", [0, 4, 12])
def test_the_largest_batch_has_proved_bounds(hidden_sizes, target_count):
    job = build_job(numerics_version=3, global_batch_size=2**21, hidden_sizes=hidden_sizes)
    job = summarize_records(job, MAX_SAMPLE_WEIGHT, target_count)
    assert min(prove_bounds(job, Layout(job)).values()) >= 0


def test_deltas_that_overflow_in_version_2_are_exact_in_version_3():
    """One record of weight 64 meets output weights of 2 and hidden weights of 1.5."""

    class Source:
        def read_batch(self, indices, _=None):
            weights = np.where(np.arange(len(indices)) % 1024, 0, MAX_SAMPLE_WEIGHT)
            arrays = np.zeros((len(indices), 1), np.int8), np.zeros((len(indices), 1), np.int32)
            return Batch(*arrays, np.zeros(len(indices), np.uint8), weights.astype(np.int32))

    def build_extreme_trainer(version):
        options = {"numeric_column_count": 1, "categorical_cardinalities": [2]}
        options |= {"hidden_sizes": (4, 32), "optimizer": {"forward_sampling": False}}
        job = build_job(numerics_version=version, global_batch_size=2048, **options)
        job = msgspec.structs.replace(job, data=msgspec.structs.replace(job.data, has_weights=True))
        trainer, reference = LocalTrainer(job, Source(), ThreadPool(1)), build_reference_run(job)
        for index, master in (1, 1 << 27), (2, 3 << 27), (4, 32_000 << 14):
            masters = reference.masters[reference.tensors[index].name]
            masters.fill(master)
            trainer.held_state.initialize_chunk(index, masters.ravel().astype(np.int32))
            trainer.load_chunk(index, trainer.held_state.export_chunk(index))
        return trainer, reference

    with pytest.raises(OverflowRefusal, match="exceed 127"):
        build_extreme_trainer(2)[0].run_step()
    trainer, reference = build_extreme_trainer(3)
    expected = reference.run_step(convert_batch(Source().read_batch(range(2048))))
    assert trainer.run_step()[:2] == (expected["loss"], expected["bound_counts"])
    assert_equal_to_reference(trainer.held_state, trainer.layout, reference)
