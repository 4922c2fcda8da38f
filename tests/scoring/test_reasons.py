"""Reason codes, and the Shapley values that they rank."""

import csv
import itertools

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.errors import InputError
from exactring.ingest.fit.quantiles import fit_levels
from exactring.job.arrays import Batch
from exactring.job.layout import Layout
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.inference import Predictor
from exactring.scoring.attribution import Explainer, select_reasons
from exactring.scoring.baseline import Baseline, find_median_level
from exactring.scoring.coalition_logits import CoalitionScorer
from tests.support.commands import run_command
from tests.support.jobs import build_job
from tests.support.network import draw_batch, draw_tensors, load_weights


def build_case(numerics_version, numeric_count, cardinalities, row_count, **fields):
    job = build_job(
        numerics_version=numerics_version,
        numeric_column_count=numeric_count,
        categorical_cardinalities=cardinalities,
        **fields,
    )
    layout, generator = Layout(job), np.random.default_rng(0)
    predictor = Predictor(job, layout, load_weights(layout, draw_tensors(layout, generator)))
    return predictor, draw_batch(job, generator, 1), draw_batch(job, generator, row_count)


def build_explainer(predictor, row):
    mean_effects = np.zeros((1, row.levels.size + row.categories.size), np.int64)
    return Explainer(predictor, Baseline(row, mean_effects))


@pytest.mark.parametrize("numerics_version", [1, 2])
@pytest.mark.parametrize(("numeric_count", "cardinalities"), [(3, (9, 50)), (1, ()), (0, (5, 7))])
def test_few_columns_get_the_mean_over_all_permutations(
    numerics_version, numeric_count, cardinalities
):
    predictor, baseline, batch = build_case(numerics_version, numeric_count, cardinalities, 20)
    expected = np.zeros((20, numeric_count + len(cardinalities)), np.int64)
    for order in itertools.permutations(range(expected.shape[1])):
        hybrid = Batch._make(np.repeat(array, 20, axis=0) for array in baseline)
        for column in order:
            expected[:, column] -= predictor.compute_logits(hybrid, None)
            if (index := column - numeric_count) < 0:
                hybrid.levels[:, column] = batch.levels[:, column]
            else:
                hybrid.categories[:, index] = batch.categories[:, index]
            expected[:, column] += predictor.compute_logits(hybrid, None)
    actual = build_explainer(predictor, baseline).compute_attributions(batch, ThreadPool(2))[:, 0]
    assert expected.any()
    np.testing.assert_array_equal(actual, expected)


@pytest.mark.parametrize("numeric_count", [10, 200])
def test_sampled_values_sum_to_the_logit_and_ignore_other_rows_and_threads(numeric_count):
    predictor, baseline, batch = build_case(2, numeric_count, (9, 50), 250)
    explainer = build_explainer(predictor, baseline)
    actual = explainer.compute_attributions(batch, ThreadPool(3))
    difference = predictor.compute_logits(batch, None) - predictor.compute_logits(baseline, None)
    np.testing.assert_array_equal(actual.sum(axis=(1, 2)), explainer.denominator * difference)
    last_row = Batch._make(array[-1:] for array in batch)
    assert np.array_equal(explainer.compute_attributions(last_row, ThreadPool(2)), actual[-1:])


def test_sampled_values_are_exact_for_pairwise_interactions(monkeypatch):
    predictor, baseline, batch = build_case(1, 12, (), 30)
    baseline.levels[:] = 0
    coefficients = np.random.default_rng(1).integers(-3, 4, (12, 12))

    def compute_quadratic_logits(_scorer, rows, coalitions):
        levels = rows.levels[:, None] * explainer._coalitions.masks[coalitions]
        return (levels @ coefficients * levels).sum(axis=2, keepdims=True)

    monkeypatch.setattr(CoalitionScorer, "compute_logits", compute_quadratic_logits)
    explainer = build_explainer(predictor, baseline)
    doubled = batch.levels @ (coefficients + coefficients.T) * batch.levels
    actual = explainer.compute_attributions(batch, ThreadPool(1))[:, 0]
    np.testing.assert_array_equal(2 * actual, explainer.denominator * doubled)


@pytest.mark.parametrize("numerics_version", [1, 2, 3])
@pytest.mark.parametrize("hidden_sizes", [(7,), (70, 70, 33), (600, 1000)])
def test_incremental_logits_equal_whole_forward_passes(numerics_version, hidden_sizes):
    predictor, baseline, batch = build_case(
        numerics_version, 40, (9, 50), 3, hidden_sizes=hidden_sizes
    )
    batch.levels[:2, ::2] = baseline.levels[:, ::2]
    batch.levels[0], batch.categories[0] = baseline.levels, baseline.categories
    masks = build_explainer(predictor, baseline)._coalitions.masks
    hybrids = Batch._make(np.repeat(array, len(masks), axis=0) for array in batch)
    for array, default, is_own in zip(hybrids, baseline, np.hsplit(masks, [40]), strict=False):
        np.copyto(array, default, where=~np.tile(is_own, (3, 1)))
    expected = predictor.compute_logits(hybrids, None).reshape(3, -1, 1)
    assert len(np.unique(expected)) > 10
    scorer = CoalitionScorer(predictor, baseline, masks)
    for coalitions in range(len(masks)), range(101, 300):
        np.testing.assert_array_equal(
            scorer.compute_logits(batch, coalitions), expected[:, coalitions]
        )


def test_only_columns_that_raise_the_logit_are_reasons():
    assert select_reasons(np.array([[2, 0, 5, 2, -9]]), 4).tolist() == [[2, 0, 3, -1]]


@pytest.mark.parametrize("format_version", [1, 2])
@pytest.mark.parametrize(
    "counts",
    [[96, 3, 1], [60, 15, 10, 8, 7], [7, 8, 10, 15, 60], [55, 45], [45, 55], [1, 99], [30, 40, 30]],
)
def test_the_baseline_is_the_median_of_a_column_with_ties(format_version, counts):
    values = np.arange(len(counts), dtype=np.float32)
    column = fit_levels("x", "number", values, 100 * np.array(counts), format_version)
    median = int(np.median(np.repeat(values, counts)))
    assert find_median_level(column.levels) == column.levels[median]


def test_reasons_name_the_risky_columns_as_the_input_spells_them(bundle, tmp_path):
    rows = pa.table({"Income": [-2.5, -0.8, 2.0], "debt": [0.8, 2.5, -2.0]})
    rows = rows.append_column("<b>region</b>", pa.array(["region 0"] * 3))
    model = api.load_model(bundle)
    table = model.predict_reasons(rows, 2)
    assert table["probability"].to_pylist() == model.predict(rows).tolist()
    assert table["reason_1"].to_pylist()[:2] == ["Income", "debt"]
    assert table["reason_2"][2].as_py() is None
    assert model.predict_reasons(rows[:0], 2).schema == table.schema
    pq.write_table(rows, path := tmp_path / "rows.parquet")
    output = tmp_path / "scores.csv"
    run_command("predict", bundle, path, "--reasons", 2, "--key", "debt", "--output", output)
    with output.open(newline="") as file:
        header, *lines = csv.reader(file)
    assert header == ["debt", "probability", "reason_1", "reason_2"]
    assert [line[2] or None for line in lines] == table["reason_1"].to_pylist()
    with pytest.raises(InputError, match="--reasons 4 exceeds the model's 3 input columns"):
        model.predict_reasons(rows, 4)
