"""`evaluate --against`: paired differences and their confidence intervals."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.errors import InputError
from exactring.numerics.model.inference import compute_probabilities
from exactring.scoring.comparison import PairHistogram, ScoreStream, compute_wilson_interval
from exactring.scoring.metrics import ScoreHistogram
from tests.support.bundles import train_and_export
from tests.support.commands import run_command, run_json_command

METRICS = ["auc", "log_loss", "brier_score", "ks_statistic"]


def draw_rows(generator, row_count, is_weighted=False):
    """Return two models' probabilities, labels and weights. The first model is better."""
    logits = generator.normal(-1.5, 1.3, row_count)
    labels = (generator.random(row_count) < 1 / (1 + np.exp(-logits))).astype(np.uint8)
    noisy = logits + generator.normal(size=(2, row_count)) * [[0.3], [0.8]]
    probabilities = compute_probabilities((256 * noisy).astype(np.int32))
    weights = generator.choice([0, 256, 1500], row_count) if is_weighted else np.ones(row_count)
    return probabilities, labels, weights.astype(np.int32)


def compute_differences(probabilities, labels, weights, part_count=1):
    histogram = PairHistogram()
    for rows in np.array_split(np.arange(len(labels)), part_count):
        histogram.add_rows(probabilities[:, rows], labels[rows], weights[rows])
    return histogram.compute_differences()


@pytest.mark.parametrize("is_weighted", [False, True])
def test_differences_are_those_of_the_metrics_for_any_chunks(is_weighted):
    probabilities, labels, weights = rows = draw_rows(np.random.default_rng(0), 20_000, is_weighted)
    metrics = []
    for scores in probabilities:
        (histogram := ScoreHistogram()).add_rows(scores, labels, weights)
        metrics.append(histogram.compute_evaluation(0, "").metrics)
    differences = compute_differences(*rows)
    assert list(differences) == METRICS
    assert compute_differences(*rows, part_count=17) == differences
    for name, item in differences.items():
        own, other = (getattr(model, name) for model in metrics)
        assert (item.against, item.difference) == pytest.approx((other, own - other), abs=1e-12)


def test_intervals_equal_delong_and_the_paired_standard_error():
    probabilities, labels, _ = rows = draw_rows(np.random.default_rng(1), 400)
    positives, negatives = (probabilities[:, labels == label] for label in (1, 0))
    wins = np.sign(positives[:, :, None] - negatives[:, None]) / 2
    gains = wins[0] - wins[1]
    auc_variance = sum(item.var(ddof=1) / len(item) for item in (gains.mean(0), gains.mean(1)))
    losses = -np.log(np.where(labels, probabilities, 1 - probabilities))
    loss_variance = (losses[0] - losses[1]).var(ddof=1) / len(labels)
    differences = compute_differences(*rows)
    for name, variance in (("auc", auc_variance), ("log_loss", loss_variance)):
        margin = differences[name].high - differences[name].difference
        assert margin == pytest.approx(1.959964 * variance**0.5)


@pytest.mark.parametrize("is_weighted", [False, True])
def test_intervals_cover_the_true_difference(is_weighted):
    generator = np.random.default_rng(2)
    truth = compute_differences(*draw_rows(generator, 500_000))
    trials = [compute_differences(*draw_rows(generator, 1500, is_weighted)) for _ in range(300)]
    for name in METRICS:
        coverage = np.mean([t[name].low <= truth[name].difference <= t[name].high for t in trials])
        assert 0.91 <= coverage <= 0.995, name


def test_one_class_or_one_row_has_no_interval_that_it_cannot_support():
    probabilities, _, weights = draw_rows(np.random.default_rng(3), 3)
    assert list(compute_differences(probabilities, np.zeros(3, np.uint8), weights)) == METRICS[1:3]
    differences = compute_differences(probabilities, np.array([0, 0, 1], np.uint8), weights)
    assert [item.low is None for item in differences.values()] == [True, False, False, True]


def test_wilson_interval_has_the_published_values():
    assert compute_wilson_interval(0, 10) == pytest.approx((0, 0.2775), abs=1e-4)
    assert compute_wilson_interval(5, 10) == pytest.approx((0.2366, 0.7634), abs=1e-4)


def test_streams_of_other_lengths_are_refused():
    stream = ScoreStream(iter([np.arange(2.0), np.arange(2.0, 5)]))
    assert stream.take_scores(3).tolist() == [0, 1, 2]
    with pytest.raises(InputError, match="read more rows"):
        stream.check_end()
    with pytest.raises(InputError, match="read fewer rows"):
        stream.take_scores(3)


@pytest.mark.slow
def test_models_with_other_columns_are_compared_by_segment(bundle, holdout, tmp_path):
    rows = pq.read_table(holdout).append_column("age", pa.array(np.arange(3000) % 50))
    api.prepare(rows.drop_columns("debt"), tmp_path / "dataset", label="default")
    (tmp_path / "job.toml").write_text(
        'steps = 5\nglobal_batch_size = 64\ndata.path = "dataset"\nmodel.hidden_sizes = [8]\n'
    )
    other, region = train_and_export(tmp_path / "job.toml", tmp_path).bundle, "<b>region</b>"
    metrics, other_metrics = (api.evaluate(run, rows, by=region) for run in (bundle, other))
    actual = api.evaluate(bundle, [rows[:7], rows[7:]], by=region, against=other)
    assert actual.against_weights_hash == other_metrics.weights_hash
    assert actual.differences["auc"].difference == pytest.approx(metrics.auc - other_metrics.auc)
    assert actual.differences["auc"].low > 0
    segment_rows = rows.filter(pc.equal(rows[region], "region 2"))
    expected = api.evaluate(bundle, segment_rows, against=other).differences
    assert actual.segments[2].differences == expected

    pq.write_table(rows, path := tmp_path / "rows.parquet")
    result = run_json_command("evaluate", bundle, path, "--against", bundle)
    assert result["differences"]["auc"] == pytest.approx(
        {"against": metrics.auc, "difference": 0, "low": 0, "high": 0}
    )
    assert "differences" not in run_json_command("evaluate", bundle, path)
    output = run_command("evaluate", bundle, path, "--against", other, "--by", region).stdout
    assert f"{expected['auc'].low:.4f}" in output

    broken = rows.set_column(4, "age", pc.multiply(rows["age"], 365))
    with pytest.raises(InputError, match=r"^--against: column 'age'"):
        api.evaluate(bundle, broken, against=other)
    assert api.evaluate(bundle, broken, against=other, allow_unknown=["Age"]).auc == metrics.auc
