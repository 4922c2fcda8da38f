"""The job of `init` trains unedited with any valid sample weights."""

import math

import numpy as np
import pyarrow as pa
import pytest

from exactring import api
from tests.support.bundles import train_and_export


@pytest.mark.slow
@pytest.mark.parametrize(
    ("weight", "trial_count", "max_bytes"),
    [
        (64, 1, 2**30),
        (50, 2, 2**30),
        (64, 0, 2**30),
        (64, None, 1000),
    ],
)
def test_job_does_not_overflow(tmp_path, monkeypatch, weight, trial_count, max_bytes):
    monkeypatch.setattr("exactring.tuning.job_writer._MAX_TRIAL_BYTES", max_bytes)
    generator = np.random.default_rng(1)
    scores = generator.normal(size=2000)
    columns = {
        "score": scores,
        "zip": [f"Z{key}" for key in generator.integers(500, size=2000)],
        "weight": generator.choice([1, weight], 2000),
        "default": generator.random(2000) < 1 / (1 + np.exp(1 + scores)),
    }
    options = api.PrepareOptions(label="default", weight="weight")
    api.prepare(table := pa.table(columns), tmp_path / "dataset", label=options)
    result = api.init(tmp_path / "dataset", tmp_path / "job.toml", trials=trial_count)
    bundle = train_and_export(tmp_path / "job.toml", tmp_path).bundle
    metrics = api.evaluate(bundle, table)
    assert metrics.step == result.steps and metrics.auc > 0.7
    assert result.validation_log_loss != math.inf


def build_week(seed, negative_weight):
    generator = np.random.default_rng(seed)
    scores = generator.normal(size=1500)
    labels = generator.random(1500) < 1 / (1 + np.exp(1 + 8 * scores))
    keys = [f"Z{key}" for key in generator.integers(375, size=1500)]
    weights = np.where(labels, 1, negative_weight)
    return pa.table({"score": scores, "zip": keys, "weight": weights, "default": labels})


@pytest.mark.slow
def test_warm_start_with_larger_weights_does_not_overflow(tmp_path):
    options = api.PrepareOptions(label="default", weight="weight")
    api.prepare(build_week(1, 1), tmp_path / "dataset", label=options)
    api.init(tmp_path / "dataset", tmp_path / "job.toml", trials=0)
    bundle = train_and_export(tmp_path / "job.toml", tmp_path).bundle

    def write_next_job(name, scale):
        options = api.PrepareOptions(label="default", preprocessing=bundle, weight_scale=scale)
        api.prepare(build_week(2, 64), tmp_path / name / "dataset", label=options)
        api.init(tmp_path / name / "dataset", tmp_path / name / "job.toml", warm_start=bundle)
        return tmp_path / name / "job.toml"

    for name, scale in ("unscaled", None), ("scaled", 0.125):
        next_bundle = train_and_export(write_next_job(name, scale), tmp_path / name).bundle
        assert api.evaluate(next_bundle, build_week(2, 64)).auc > 0.9


@pytest.mark.parametrize(("trial_count", "max_bytes"), [(0, 2**30), (None, 1000)])
def test_zero_trials_or_a_large_dataset_read_no_record(
    tmp_path, monkeypatch, trial_count, max_bytes
):
    options = api.PrepareOptions(label="default", weight="weight")
    api.prepare(build_week(1, 10), tmp_path / "dataset", label=options)
    monkeypatch.setattr("exactring.tuning.job_writer._MAX_TRIAL_BYTES", max_bytes)
    monkeypatch.setattr(
        "exactring.tuning.job_writer.open_source", lambda *_: pytest.fail("records were opened")
    )
    assert api.init(tmp_path / "dataset", tmp_path / "job.toml", trials=trial_count).steps > 0
