"""The search of `init`, on scores that a function gives instead of cross-validation."""

import math
from types import SimpleNamespace

import pytest

from exactring.job.layout import Layout
from exactring.job.spec import DataSummary
from exactring.numerics.model.checks.bounds import prove_bounds
from exactring.tuning.search import LocalSearch
from exactring.tuning.settings import build_job, choose_selection_settings, choose_settings
from exactring.tuning.trials import Score


def summarize_data(record_count=5000, column_count=300):
    return DataSummary(
        dataset_hash="",
        record_count=record_count,
        positive_count=1,
        numeric_column_count=column_count,
        categorical_names=(),
        categorical_cardinalities=(),
    )


def run_search(data, compute_loss, minority_count=100, trial_count=30, estimate_cost=lambda _: 1):
    validation = SimpleNamespace(
        minority_count=minority_count,
        estimate_cost=estimate_cost,
        measure_score=lambda settings: Score(compute_loss(settings), 0.8),
    )
    search = LocalSearch(validation, trial_count, lambda *_: None)
    return search.find_settings(choose_settings(data), data), search.scores


@pytest.mark.parametrize(("minority_count", "column_count"), [(100, 16), (10_000, None)])
def test_all_columns_must_gain_more_than_the_noise_of_the_scores(minority_count, column_count):
    best, _ = run_search(summarize_data(), lambda s: 1 if s.column_count else 0.99, minority_count)
    assert best.column_count == column_count


def test_the_selection_and_all_columns_are_compared_at_their_own_weight_decay():
    def compute_loss(settings):
        optimum, min_loss = (0.8, 1) if settings.column_count else (12.5, 0.9)
        return min_loss + abs(math.log(float(settings.weight_decay) / optimum))

    best, _ = run_search(summarize_data(), compute_loss)
    assert (best.column_count, best.weight_decay) == (None, 12.5)


def test_all_columns_of_a_large_dataset_are_compared_at_fewer_epochs():
    data = summarize_data(500_000)
    steps = choose_settings(data).steps
    best, _ = run_search(data, lambda s: 1 if s.column_count else 1.1 if s.steps >= steps else 0.9)
    assert best.column_count is None and best.steps < steps


def test_the_selection_grows_as_long_as_that_lowers_the_error():
    best, _ = run_search(summarize_data(), lambda s: 1 + abs((s.column_count or 300) - 96) / 100)
    assert best.column_count == 96


@pytest.mark.parametrize(("record_count", "column_count"), [(5000, 16), (500_000, None)])
def test_only_a_small_dataset_selects_without_a_trial_of_all_columns(record_count, column_count):
    def estimate_cost(settings):
        return 1 if settings.column_count else 10**18

    best, _ = run_search(summarize_data(record_count), lambda _: 1, estimate_cost=estimate_cost)
    assert best.column_count == column_count


def test_a_narrow_dataset_keeps_all_columns():
    _, scores = run_search(summarize_data(column_count=32), lambda _: 1)
    assert {settings.column_count for settings in scores} == {None}


@pytest.mark.parametrize("trial_count", range(1, 8))
def test_the_result_is_one_of_the_trials(trial_count):
    best, scores = run_search(
        summarize_data(), lambda s: 1 / float(s.weight_decay), trial_count=trial_count
    )
    assert best in scores and len(scores) == trial_count


@pytest.mark.parametrize("record_count", [2, 499_999, 500_000, 10**8])
def test_the_selection_settings_are_valid_for_any_size(record_count):
    data = summarize_data(record_count, 16_384)
    settings = choose_selection_settings(choose_settings(data), data)
    job = build_job(settings, data, {f"x{index}": index for index in range(settings.column_count)})
    assert min(prove_bounds(job, Layout(job)).values()) >= 0
