"""Rare values of a skewed count, through `prepare` and a job file of the required keys."""

import numpy as np
import pyarrow as pa
import pytest

from exactring import api

COUNT_SHARES = (0.96, 0.028, 0.009, 0.003)
COUNT_EFFECTS = np.array([0, 0.7, 2.1, 3.6])


@pytest.mark.slow
def test_each_rare_value_is_calibrated_within_15_percent(tmp_path):
    random, row_count = np.random.default_rng(1), 400_000
    columns = {f"x{index}": random.normal(size=row_count) for index in range(6)}
    counts = random.choice(len(COUNT_SHARES), row_count, p=COUNT_SHARES)
    logits = -4.3 + 0.5 * columns["x0"] + COUNT_EFFECTS[counts]
    labels = random.random(row_count) < 1 / (1 + np.exp(-logits))
    table = pa.table(columns | {"delinquencies": counts, "default": labels})
    api.prepare(table, tmp_path / "dataset", label="default")
    (tmp_path / "job.toml").write_text(
        "steps = 800\nglobal_batch_size = 1024\n"
        'data.path = "dataset"\nmodel.hidden_sizes = [64, 32]'
    )
    api.train(tmp_path / "job.toml", tmp_path / "run")
    probabilities = api.predict(tmp_path / "run", table)
    ratios = np.bincount(counts, probabilities) / np.bincount(counts, labels)
    np.testing.assert_allclose(ratios, 1, atol=0.15)
