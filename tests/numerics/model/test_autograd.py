"""The integer network against PyTorch in float64, on the same compute weights."""

from decimal import Decimal

import numpy as np
import pytest

from exactring.job.layout import Layout
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.inference import compute_logits
from exactring.numerics.model.statistics import summarize_statistics
from tests.support.jobs import build_job
from tests.support.network import draw_batch, draw_tensors, load_weights, sum_slices
from tests.support.reference.integers import derive_key, draw_words, scramble_words

torch = pytest.importorskip("torch")

ROW_COUNT = 2000


def build_dropout_mask(job, layer_index, width):
    key = derive_key(job.seed, 4, 1, layer_index)
    words = scramble_words(draw_words(key, np.arange(ROW_COUNT), width))
    mask = (words >> 16) < 65536 * (1 - float(job.model.dropout))
    # Units are dropped at the stated rate, and independently of their neighbours.
    assert mask.mean() == pytest.approx(1 - float(job.model.dropout), abs=0.01)
    assert (mask[:, 1:] & mask[:, :-1]).mean() == pytest.approx(mask.mean() ** 2, abs=0.01)
    return torch.tensor(mask / (1 - float(job.model.dropout)))


def run_float_network(job, layout, parameters, batch):
    """Return the logits. Activations are rounded to Q5, with a straight-through gradient."""
    missing = batch.levels == -128
    tables = zip(parameters[layout.dense_tensor_count :], batch.categories.T, strict=True)
    numeric = torch.tensor(np.hstack([np.where(missing, 0, batch.levels) / 64, missing]))
    values = torch.hstack([numeric, *(table[rows] for table, rows in tables)])
    for index in range(layout.layer_count - 1):
        weight, bias = parameters[2 * index : 2 * index + 2]
        totals = values @ weight.T + bias
        if job.model.residual and index > 0 and totals.shape == values.shape:
            totals = totals + values
        totals = totals * build_dropout_mask(job, index, len(weight))
        rounded = (totals * 32 + 0.5).floor().clamp(0, 255).detach() / 32
        values = rounded + (totals - totals.detach()) * ((rounded > 0) & (rounded < 255 / 32))
    weight, bias = parameters[layout.dense_tensor_count - 2 : layout.dense_tensor_count]
    return (values @ weight.T + bias)[:, 0]


@pytest.mark.parametrize(
    ("options", "has_weights"),
    [({}, False), ({}, True), ({"residual": True}, False), ({"dropout": Decimal("0.25")}, False)],
)
def test_gradients_agree_with_autograd_within_rounding(options, has_weights):
    job = build_job(global_batch_size=ROW_COUNT, hidden_sizes=(300, 97, 97), **options)
    layout, generator = Layout(job), np.random.default_rng(1)
    tensors = draw_tensors(layout, generator)
    for index in range(1, layout.dense_tensor_count, 2):  # exact at the accumulators' scale
        tensors[index] &= -1 << 18
    batch, weights = (
        draw_batch(job, generator, ROW_COUNT, has_weights),
        load_weights(layout, tensors),
    )
    gradients, totals = sum_slices(job, layout, weights, batch)

    parameters = [
        torch.tensor(values / 2**tensor.compute_fraction, requires_grad=True)
        for tensor, values in zip(layout.tensors, tensors, strict=True)
    ]
    logits = run_float_network(job, layout, parameters, batch)
    loss = torch.nn.functional.binary_cross_entropy_with_logits(
        logits, torch.tensor(batch.labels / 1), torch.tensor(batch.weights / 256)
    )
    loss.backward()

    assert summarize_statistics(job, layout, totals).loss == pytest.approx(loss.item(), rel=1e-3)
    for tensor, sums, parameter in zip(layout.tensors, gradients, parameters, strict=True):
        expected = parameter.grad.numpy()
        difference = sums / (ROW_COUNT << tensor.sum_fraction) - expected
        # A rare embedding row has one sample, so its rounding errors do not average out.
        tolerance = 0.1 if tensor.kind == "embedding" else 0.04
        assert np.linalg.norm(difference) < tolerance * np.linalg.norm(expected), tensor.name
        # Unbiased rounding leaves the error nearly orthogonal to the gradient.
        assert abs(np.vdot(difference, expected)) < 0.005 * np.vdot(expected, expected), tensor.name
    if not job.model.dropout:
        actual = compute_logits(job, layout, weights, batch, ThreadPool(2)) / 256
        np.testing.assert_allclose(actual, logits.detach().numpy(), rtol=0, atol=1 / 256)
