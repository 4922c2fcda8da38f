"""The metrics of a hazard against inverse censoring weights that are computed row by row."""

import tracemalloc

import numpy as np
import pytest
from sklearn.metrics import brier_score_loss, log_loss, roc_auc_score

from exactring.datasets.hazards import CENSORED, find_segments
from exactring.datasets.manifest import Target
from exactring.numerics.objectives.cross_entropy import compute_probabilities
from exactring.scoring.target_metrics import TargetRows
from exactring.scoring.target_outputs import compute_predictions, round_to_logits


def add_loans(horizons, events, row_count, seed):
    """Return the TargetRows, and each loan's predictions, duration, event and weight."""
    generator = np.random.default_rng(seed)
    targets = [
        Target(
            name=f"{x}_{stop}",
            kind="hazard",
            column="e",
            duration_column="d",
            event=x,
            interval=(start, stop),
        )
        for start, stop in zip([0, *horizons], horizons, strict=False)
        for x in events
    ]
    risks = generator.normal(size=row_count)
    event_months = np.ceil(generator.exponential(40 * np.exp(-risks)))
    ages = generator.integers(1, horizons[-1] + 7, row_count)
    codes = np.where(
        event_months <= ages, generator.integers(len(events), size=row_count), CENSORED
    )
    months, weights = np.minimum(event_months, ages), generator.integers(1, 5, row_count, np.int32)
    logits = (256 * risks - 300).astype(np.int32)[:, None].repeat(len(targets), axis=1)
    hazards, labels = compute_probabilities(logits), np.zeros(logits.shape, np.int32)
    labels = np.column_stack([labels, codes, find_segments(horizons, months)]).astype(np.int32)
    (rows := TargetRows(targets, bool)).add_rows(hazards[None], labels, weights)
    predictions = compute_probabilities(round_to_logits(compute_predictions(targets, hazards)))
    return rows, predictions, months, codes, weights


@pytest.mark.parametrize(("horizons", "events"), [([36], "a"), ([36], "ab"), ([6, 30, 36], "ab")])
def test_each_event_is_weighted_at_its_own_time(horizons, events):
    rows, predictions, months, codes, weights = add_loans(horizons, events, 20_000, len(events))
    uncensored = [1.0]  # before each month from 1 on
    for month in range(1, horizons[-1]):
        censored = weights[(months == month) & (codes == CENSORED)].sum()
        uncensored.append(
            uncensored[-1] * (1 - censored / (censored + weights[months > month].sum()))
        )
    for index, (scores, _) in enumerate(rows.summarize_targets()):
        horizon = horizons[index // len(events)]
        labels = (codes == index % len(events)) & (months <= horizon)
        factors = np.take(uncensored, np.minimum(months, horizon).astype(int) - 1)
        options = {"sample_weight": weights / factors * ((codes != CENSORED) | (months >= horizon))}
        arguments = labels, predictions[:, index]
        assert scores.auc == pytest.approx(roc_auc_score(*arguments, **options))
        assert scores.log_loss == pytest.approx(log_loss(*arguments, **options))
        assert scores.brier_score == pytest.approx(brier_score_loss(*arguments, **options))


def test_a_small_segment_of_many_horizons_needs_little_memory():
    tracemalloc.start()
    try:
        rows = add_loans(list(range(1, 121)), "ab", 10, 0)[0]
        rows.export_counts()
        before = tracemalloc.get_traced_memory()[0]
        del rows
        assert before - tracemalloc.get_traced_memory()[0] < 500_000
    finally:
        tracemalloc.stop()
