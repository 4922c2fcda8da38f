"""Valid jobs that reach the limits of a stored field or of a buffer."""

import tarfile
from pathlib import Path

import numpy as np
import pytest

from exactring.datasets.source import open_source
from exactring.job.layout import Layout
from exactring.kernels.threads import ThreadPool
from exactring.numerics.slice_trainer import SliceTrainer
from tests.support.commands import run_command, run_json_command
from tests.support.jobs import build_job
from tests.support.training_runs import build_trainer


@pytest.fixture
def wrapping_job(tmp_path):
    """Commit e7e2432 wrote the run, which it stopped at step 5, and the bundle of all 10 steps."""
    with tarfile.open(Path(__file__).with_name("wrapped-moments.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path / "job.toml"


def test_new_job_whose_second_moment_would_wrap_is_refused(wrapping_job, tmp_path):
    for arguments in (["plan"], ["train", "--run-dir", tmp_path / "new"]):
        assert "input_epsilon" in run_command(*arguments, wrapping_job, exit_code=3).stderr
    assert not list((tmp_path / "new").rglob("*.chunks"))


@pytest.mark.slow
def test_stored_run_with_wrapped_moments_resumes_and_replays(wrapping_job, tmp_path):
    expected = run_json_command("status", tmp_path / "bundle")["chain_hash"]
    status = run_json_command("train", wrapping_job, "--run-dir", tmp_path / "run")
    assert status["chain_hash"] == expected
    options = "--run-dir", tmp_path / "audit", "--data", tmp_path / "dataset"
    assert run_json_command("replay", tmp_path / "bundle", *options)["verdict"] == "complete"


@pytest.mark.parametrize("numerics_version", [1, 2])
def test_slice_of_over_a_million_samples_keeps_its_factors(numerics_version):
    sample_count, results = (1 << 20) + 1000, []
    job = build_job(
        numerics_version=numerics_version, hidden_sizes=(8,), global_batch_size=sample_count
    )
    source, weights = open_source(job, None), build_trainer(job)[0].weights
    for keeps_factors in (False, True):
        trainer = SliceTrainer(job, Layout(job), weights, ThreadPool(1))
        trainer.keeps_factors = keeps_factors
        trainer.start_slice(
            1,
            0,
            sample_count,
            lambda a, b: source.read_batch(np.arange(a, b) % job.data.record_count),
        )
        trainer.run_layers(0)
        results.append(
            np.concatenate([trainer.get_statistics(), *trainer.get_embedding_gradients()])
        )
    assert np.array_equal(*results)
    if numerics_version == 2:  # the buffer follows the kept rows, not the slice
        assert (
            len(trainer._sampler._rows.positions) <= 3 * trainer._sampler.row_count < sample_count
        )
