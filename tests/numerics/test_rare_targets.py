"""Sampling is unbiased for a label that only 3% of the records have."""

from decimal import Decimal

import numpy as np
import pytest
from msgspec.structs import replace

from exactring import api
from exactring.compat.job_loading import load_job
from exactring.datasets.source import open_source
from exactring.job.arrays import MASKED_TARGET
from exactring.kernels.threads import ThreadPool
from exactring.step.local_trainer import LocalTrainer
from tests.support.loan_books import build_loan_book
from tests.support.network import sum_slices

STEP_COUNT = 300


@pytest.mark.parametrize("sampling", ["forward_sampling = true", "forward_sampling = false"])
def test_mean_gradient_of_the_label_is_that_of_the_whole_batch(tmp_path, sampling):
    book = build_loan_book(20_000).drop_columns(["lgd", "months", "status"])
    api.prepare(book, tmp_path / "dataset", label=["late", "cured"])
    (tmp_path / "job.toml").write_text(
        'steps = 80\nglobal_batch_size = 4000\ndata.path = "dataset"\nmodel.hidden_sizes = [40]\n'
        f"[optimizer]\nbackward_sampling = true\n{sampling}"
    )
    job, paths = load_job(tmp_path / "job.toml")
    trainer = LocalTrainer(job, source := open_source(job, paths.dataset), ThreadPool(1))
    for _ in range(60):
        trainer.run_step()
    batch = source.read_batch(np.arange(4000))
    assert np.mean(batch.labels[:, 1] != MASKED_TARGET) == pytest.approx(0.03, abs=0.005)

    def sum_gradients(job, step):
        """Return the sums of the label's output weights and bias."""
        sums, _ = sum_slices(job, trainer.layout, trainer.weights, batch, step=step)
        return np.append(np.reshape(sums[2], (2, -1))[1], np.ravel(sums[3])[1])

    optimizer = replace(job.optimizer, sampling_threshold=Decimal("1e-9"))  # keeps every record
    expected = sum_gradients(replace(job, optimizer=optimizer), 1)
    differences = np.array([sum_gradients(job, 1 + x) for x in range(STEP_COUNT)]) - expected
    is_sampled = differences.std(axis=0) > 0
    scores = differences.mean(axis=0)[is_sampled] / differences.std(axis=0)[is_sampled]
    assert is_sampled.sum() > 20 and np.abs(scores).max() * STEP_COUNT**0.5 < 4.5
