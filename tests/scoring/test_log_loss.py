"""The log loss, which chooses the best step, does not depend on the processor's logarithm."""

import math

import numpy as np
import pytest

from exactring.numerics.objectives.cross_entropy import LOGIT_LIMIT, compute_probabilities
from exactring.scoring.metrics import ScoreHistogram

PROBABILITIES = compute_probabilities(np.arange(-LOGIT_LIMIT, LOGIT_LIMIT + 1, 37, dtype=np.int32))


def list_losses(label):
    losses = []
    for probability in PROBABILITIES:
        (histogram := ScoreHistogram()).add_rows(np.array([probability]), np.uint8([label]))
        losses.append(histogram.compute_evaluation(0, "").metrics.log_loss)
    return losses


@pytest.mark.parametrize("label", [0, 1])
def test_another_last_bit_of_the_logarithm_changes_no_loss(monkeypatch, label):
    losses = list_losses(label)
    expected = [-math.log(item) if label else -math.log1p(-item) for item in PROBABILITIES]
    assert losses == pytest.approx(expected, rel=1e-15, abs=0)
    for name in "log", "log1p":
        function = getattr(np, name)
        monkeypatch.setattr(np, name, lambda x, function=function: np.nextafter(function(x), 0))
    assert list_losses(label) == losses
