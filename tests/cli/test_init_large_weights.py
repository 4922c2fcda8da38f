"""The job of `init` trains unedited with any valid sample weights."""

import math

import numpy as np
import pyarrow as pa
import pytest

from exactring import api
from tests.support.bundles import train_and_export


@pytest.mark.slow
@pytest.mark.parametrize(("weight", "trial_count"), [(64, 0), (50, 2)])
def test_job_does_not_overflow(tmp_path, weight, trial_count):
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
