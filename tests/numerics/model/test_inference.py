from decimal import Decimal, localcontext

import numpy as np

from exactring.job.layout import Layout
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.inference import compute_logits, compute_probabilities
from exactring.numerics.objectives.cross_entropy import SIGMOID_TABLE, SOFTPLUS_TABLE
from tests.support.jobs import build_job
from tests.support.network import build_reader, draw_batch, draw_tensors, load_weights, sum_slices

LOGITS = range(-3072, 3073)


def test_loss_tables_are_correctly_rounded():
    with localcontext(prec=50):
        powers = [(Decimal(logit) / 256).exp() for logit in LOGITS]
        assert SIGMOID_TABLE.tolist() == [round(2**14 * power / (1 + power)) for power in powers]
        assert SOFTPLUS_TABLE.tolist() == [round(2**20 * (1 + power).ln()) for power in powers]


def test_probabilities_are_correctly_rounded_and_clipped():
    with localcontext(prec=50):
        expected = [round(2**40 / (1 + (Decimal(-z) / 256).exp())) / 2**40 for z in LOGITS]
    actual = compute_probabilities(np.array([-(2**31), *LOGITS, 2**31 - 1], np.int32))
    assert actual.tolist() == [expected[0], *expected, expected[-1]]


def test_logits_ignore_dropout_threads_and_batching_and_give_the_training_loss(backend):
    job, dropout_job = (build_job(dropout=Decimal(rate)) for rate in ("0", "0.5"))
    layout, generator = Layout(job), np.random.default_rng(0)
    weights = load_weights(layout, draw_tensors(layout, generator))
    batch = draw_batch(job, generator, 1001)
    logits = compute_logits(job, layout, weights, batch, ThreadPool(1))
    parts = [
        compute_logits(dropout_job, layout, weights, build_reader(batch)(*rows), ThreadPool(3))
        for rows in ((0, 0), (0, 1), (1, 1001))
    ]
    np.testing.assert_array_equal(np.concatenate(parts), logits)
    loss_sum = SOFTPLUS_TABLE[3072 + np.where(batch.labels, -logits, logits)].sum()
    assert sum_slices(job, layout, weights, batch)[1][0] == loss_sum
