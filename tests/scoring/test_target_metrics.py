"""The predictions and metrics of a target matrix, against direct formulas and lifelines."""

import itertools
from fractions import Fraction

import numpy as np
import pandas as pd
import pytest
from sklearn.metrics import log_loss, r2_score, roc_auc_score

from exactring.datasets.hazards import CENSORED, find_segments
from exactring.datasets.manifest import TARGET_SCALE, Target
from exactring.job.arrays import MASKED_TARGET
from exactring.numerics.model.formats import LOGIT_LIMIT
from exactring.numerics.objectives.cross_entropy import compute_probabilities
from exactring.scoring.target_metrics import TargetRows
from exactring.scoring.target_outputs import compute_predictions, round_to_logits


def build_hazards(horizons, events):
    return [
        Target(
            name=f"{event}_{interval[1]}",
            kind="hazard",
            column="outcome",
            duration_column="months",
            event=event,
            interval=interval,
        )
        for interval in itertools.pairwise([0, *horizons])
        for event in events
    ]


def summarize_in_parts(targets, scores, labels, weights, bounds=(), order=np.s_[:]):
    total, scores = TargetRows(targets, bool), np.array(scores)
    for rows in np.split(np.arange(len(labels))[order], bounds):
        (part := TargetRows(targets, bool)).add_rows(scores[:, rows], labels[rows], weights[rows])
        total.add_counts(iter(part.export_counts()))
    return total.compute_log_loss(), [scores for scores, _ in total.summarize_targets()]


@pytest.mark.parametrize(("horizon_count", "event_count"), [(1, 1), (3, 2), (64, 4)])
@pytest.mark.parametrize("mean_logit", [-4000, -500, 0, 4000])
def test_incidences_rise_and_sum_to_at_most_one(horizon_count, event_count, mean_logit):
    targets = build_hazards(range(1, horizon_count + 1), "abcd"[:event_count])
    logits = np.random.default_rng(0).normal(mean_logit, 1500, (500, len(targets)))
    hazards = compute_probabilities(logits.astype(np.int32))
    incidences = compute_predictions(targets, hazards).reshape(500, horizon_count, event_count)
    assert (np.diff(incidences, axis=1, prepend=0) >= 0).all()
    assert all(sum(map(Fraction, row)) <= 1 for row in incidences[:, -1])
    shares = (
        hazards * np.cumprod(np.pad(1 - hazards, ((0, 0), (1, 0)), constant_values=1), 1)[:, :-1]
    )
    assert abs(incidences - shares.reshape(incidences.shape).cumsum(axis=1)).max() < 1e-10


def test_round_to_logits_inverts_the_sigmoid_and_rounds_other_values():
    logits = np.arange(-LOGIT_LIMIT, LOGIT_LIMIT + 1, dtype=np.int32)
    assert np.array_equal(round_to_logits(compute_probabilities(logits)), logits)
    values = np.random.default_rng(0).uniform(-11.9, 11.9, 10_000)
    assert abs(round_to_logits(1 / (1 + np.exp(-values))) - 256 * values).max() < 0.55
    assert round_to_logits(np.array([0.0, 1.0])).tolist() == [-LOGIT_LIMIT, LOGIT_LIMIT]


@pytest.mark.parametrize("max_weight", [1, 1 << 14])
def test_masked_label_and_fraction_match_sklearn_in_any_order(max_weight):
    generator, kinds = np.random.default_rng(0), ("binary", "fraction", "fraction")
    targets = [Target(name=str(i), kind=kind, column=str(i)) for i, kind in enumerate(kinds)]
    own = compute_probabilities(generator.integers(-600, 600, (3000, 3), np.int32))
    other, weights = generator.random(own.shape), generator.integers(max_weight, size=3000) + 1
    other[:, 2], is_known = np.nan, generator.random(own.shape) < [0.7, 0.2, 0]
    values = np.rint(generator.beta(2 * own, 2 - 2 * own) * TARGET_SCALE) / TARGET_SCALE
    values[:, 0] = values[:, 0].round()
    labels = np.where(is_known, values * TARGET_SCALE, MASKED_TARGET).astype(np.uint16)
    arguments = targets, [own, other], labels, weights.astype(np.int32)
    loss, (label, fraction, absent) = result = summarize_in_parts(*arguments)
    assert result == summarize_in_parts(*arguments, [1, 900], generator.permutation(3000))
    losses = -(values * np.log(own) + (1 - values) * np.log(1 - own)) * is_known
    assert loss == pytest.approx(np.average(losses.sum(axis=1), weights=weights), rel=1e-6)
    assert (absent.row_count, absent.log_loss, absent.differences) == (0, None, {})

    y, p, q, w = (x[is_known[:, 0]] for x in (values[:, 0], own[:, 0], other[:, 0], weights))
    assert (label.row_count, label.positive_count, label.squared_error) == (len(y), y.sum(), None)
    assert label.auc == pytest.approx(roc_auc_score(y, p, sample_weight=w))
    assert label.log_loss == pytest.approx(log_loss(y, p, sample_weight=w))
    assert label.differences["auc"].against == pytest.approx(roc_auc_score(y, q, sample_weight=w))

    y, p, q, w = (x[is_known[:, 1]] for x in (values[:, 1], own[:, 1], other[:, 1], weights))
    assert (fraction.row_count, fraction.auc) == (len(y), None)
    assert fraction.observed_rate == pytest.approx(np.average(y, weights=w))
    assert fraction.squared_error == pytest.approx(np.average((y - p) ** 2, weights=w))
    assert fraction.r_squared == pytest.approx(r2_score(y, p, sample_weight=w))
    gaps, item = (y - p) ** 2 - (y - q) ** 2, fraction.differences["squared_error"]
    assert item.difference == pytest.approx(np.average(gaps, weights=w))
    if max_weight == 1:
        margin = 1.959964 * gaps.std(ddof=1) / len(gaps) ** 0.5
        assert item.high - item.difference == pytest.approx(margin)


def test_censored_metrics_match_lifelines_and_those_of_the_uncensored_rows():
    estimate_incidences = pytest.importorskip("benchmarks.several_targets").estimate_incidences
    generator, row_count, horizons = np.random.default_rng(0), 60_000, (12, 24, 36)
    targets = build_hazards((*horizons, 60), ["default", "prepaid"])
    rates = np.exp(generator.normal([-5, -4], 1, (row_count, 2)))
    times = generator.exponential(1 / rates)
    events, months = times.argmin(axis=1), np.ceil(times.min(axis=1))
    observed = np.minimum(months, generator.integers(1, 45, row_count))
    codes = np.where(observed == months, events, CENSORED)
    hazards = compute_probabilities(round_to_logits(np.tile(1 - np.exp(-12 * rates), 4)))
    outcomes = codes, find_segments((*horizons, 60), observed)
    labels = np.column_stack([np.full(hazards.shape, MASKED_TARGET), *outcomes])
    predictions = compute_predictions(targets, hazards)
    arguments = targets, [hazards, predictions[::-1]], labels, np.ones(row_count, np.int32)
    _, summaries = result = summarize_in_parts(*arguments)
    assert result == summarize_in_parts(*arguments, [7, 20_000], generator.permutation(row_count))
    names = np.array(["default", "prepaid", ""])[codes]
    estimates = estimate_incidences(pd.DataFrame({"months": observed, "outcome": names}))
    for index, (target, scores) in enumerate(zip(targets[:6], summaries, strict=False)):
        truth = (events == index % 2) & (months <= target.interval[1])
        assert scores.observed_rate == pytest.approx(estimates[target.name], abs=1e-9)
        assert scores.predicted_rate == pytest.approx(predictions[:, index].mean())
        assert scores.auc == pytest.approx(roc_auc_score(truth, predictions[:, index]), abs=0.01)
        errors = (truth - predictions[:, index]) ** 2
        assert scores.brier_score == pytest.approx(errors.mean(), rel=0.03)
        auc = scores.differences["auc"]
        assert auc.against + auc.difference == pytest.approx(scores.auc)
        assert auc.low < scores.auc - 0.5 + 0.005 < auc.high + 0.01
    assert (summaries[6].observed_rate, summaries[6].auc) == (None, None)  # no row has 60 months
