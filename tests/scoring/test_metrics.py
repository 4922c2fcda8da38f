import numpy as np
import pytest
from msgspec.structs import replace
from sklearn import metrics as oracle

from exactring.errors import InputError
from exactring.scoring.metrics import ScoreHistogram


def evaluate_rows(probabilities, labels, batch_count=1):
    histogram = ScoreHistogram()
    arrays = np.array(probabilities), np.array(labels, np.uint8)
    for batch in zip(*(np.array_split(array, batch_count) for array in arrays), strict=True):
        histogram.add_rows(*batch)
    return histogram.compute_evaluation(0, "")


@pytest.mark.parametrize("seed", range(12))
def test_metrics_equal_scikit_learn_with_ties(seed):
    generator = np.random.default_rng(seed)
    values = generator.uniform(0.01, 0.99, generator.choice([1, 3, 500]))
    scores = generator.choice(values, 700)
    labels = generator.random(700) < scores
    metrics, curves = evaluate_rows(scores, labels)
    false_rates, true_rates, _ = oracle.roc_curve(labels, scores)
    assert metrics.ks_statistic == pytest.approx(abs(true_rates - false_rates).max(), abs=1e-12)
    for actual, compute_expected in (
        (metrics.auc, oracle.roc_auc_score),
        (metrics.log_loss, oracle.log_loss),
        (metrics.brier_score, oracle.brier_score_loss),
    ):
        assert actual == pytest.approx(compute_expected(labels, scores))
    assert (curves.roc[0], curves.roc[-1]) == ((0, 0), (1, 1))
    order = generator.permutation(700)
    assert evaluate_rows(scores[order], labels[order], 900) == (metrics, curves)


def test_weights_equal_repeated_rows():
    generator = np.random.default_rng(0)
    scores, weights = generator.uniform(0.01, 0.99, 200), generator.integers(0, 5, 200, np.int32)
    labels = (generator.random(200) < scores).astype(np.uint8)
    histogram = ScoreHistogram()
    histogram.add_rows(scores, labels, weights)
    expected, _ = evaluate_rows(scores.repeat(weights), labels.repeat(weights))
    expected = replace(expected, row_count=200, positive_count=labels.sum())
    assert histogram.compute_evaluation(0, "").metrics == expected


def test_only_zero_weights_are_bad_input():
    histogram = ScoreHistogram()
    histogram.add_rows(np.array([0.5]), np.ones(1, np.uint8), np.zeros(1, np.int32))
    with pytest.raises(InputError, match="weight 0"):
        histogram.compute_evaluation(0, "")


def test_calibration_has_the_mean_probability_and_rate_of_each_bin():
    _, curves = evaluate_rows([0.25] * 4 + [0.5] * 4, [0, 0, 0, 1, 0, 1, 1, 1])
    assert curves.calibration == [(0.25, 0.25), (0.5, 0.75)]


def test_one_class_has_no_ranking_metrics():
    metrics, _ = evaluate_rows([0.5, 0.5], [0, 0])
    assert (metrics.auc, metrics.ks_statistic, metrics.brier_score) == (None, None, 0.25)


def test_no_rows_are_bad_input():
    with pytest.raises(InputError, match="no row"):
        evaluate_rows([], [])
