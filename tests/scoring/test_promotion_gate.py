"""`evaluate --require`, `--against-column` and the exclusions of `evaluate`."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from sklearn.metrics import log_loss, roc_auc_score

from exactring import api
from exactring.errors import InputError, MismatchError
from exactring.ingest.options import ColumnFilter
from tests.support.audit.rebuild import build_bundle, write_rows
from tests.support.commands import run_command
from tests.support.scoring import JOB, build_rows, use_small_tasks

ROW_COUNT = 600


@pytest.fixture(scope="module", params=[3, 4], ids="format-{}".format)
def bundle(tmp_path_factory, request):
    directory, rows = tmp_path_factory.mktemp("run"), build_rows(50, 900)
    return build_bundle(directory, rows, JOB, keys=["id"], format_version=request.param)


@pytest.fixture(scope="module")
def rows():
    scores = np.random.default_rng(0).random(ROW_COUNT)
    days = np.datetime64("2024-01-01") + np.arange(ROW_COUNT)
    table = build_rows(0, ROW_COUNT).append_column("old", [scores])
    return table.append_column("opened", [days])


def write_files(directory, rows, suffix):
    for start in range(0, len(rows), 100):
        path, part = directory / f"{start}.{suffix}", rows[start : start + 100]
        write_rows(path, part) if suffix == "csv" else pq.write_table(part, path)
    return directory


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(("max_row_count", "tolerance"), [(ROW_COUNT, 1e-7), (250, 1e-3)])
def test_against_column_matches_sklearn(
    bundle, rows, tmp_path, monkeypatch, suffix, max_row_count, tolerance
):
    monkeypatch.setattr("exactring.scoring.evaluation.MAX_EXACT_ROW_COUNT", max_row_count)
    options = {"against_column": "old", "by": "region"}
    metrics = api.evaluate(bundle, write_files(tmp_path, rows, suffix), **options)
    for name, compute_metric in ("auc", roc_auc_score), ("log_loss", log_loss):
        expected, item = compute_metric(rows["default"], rows["old"]), metrics.differences[name]
        assert item.against == pytest.approx(expected, abs=tolerance)
        assert item.difference == pytest.approx(getattr(metrics, name) - item.against)
    use_small_tasks(monkeypatch)
    assert api.evaluate(bundle, tmp_path, **options) == metrics


@pytest.mark.parametrize("score", [None, 720.0, -0.1])
def test_against_column_refuses_other_than_probabilities(bundle, rows, score):
    table = rows[:2].append_column("bureau", [[0.5, score]])
    with pytest.raises(InputError, match=r"bureau.*a probability from 0 to 1"):
        api.evaluate(bundle, table, against_column="bureau")


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_exclusions_equal_a_filtered_input(bundle, rows, tmp_path, monkeypatch, caplog, suffix):
    ids = np.arange(ROW_COUNT)
    labels = pa.array(rows["default"].to_numpy(), mask=ids % 7 == 0)
    write_files(tmp_path, rows.set_column(4, "default", labels), suffix)
    is_kept = (ids % 7 > 0) & (ids >= 10) & (ids < 366) & (ids != 20)
    expected = api.evaluate(bundle, rows.filter(is_kept), by="region", against=bundle)
    filters = [
        ColumnFilter(column="default", values=[""]),
        ColumnFilter(column="id", values=["20"]),
        ColumnFilter(column="opened", minimum="2025-01-01"),
        ColumnFilter(column="region", values=["west"]),
    ]
    options = {"excluded_filters": filters, "excluded_rows": [(0, 10)], "against": bundle}
    for _ in range(2):
        caplog.clear()
        assert api.evaluate(bundle, tmp_path, by="region", **options) == expected
        messages = [text for text in caplog.messages if text.startswith("the exclusion")]
        assert messages == ["the exclusion on column 'region' matches no row"]
        use_small_tasks(monkeypatch)


def test_failed_requirement_exits_with_4_after_the_metrics(bundle, rows, tmp_path):
    options = "--against-column", "old", "--exclude-range", "id=500..", "--json"
    conditions = "--require", "auc.against < 0.7", "--require", "row_count>500"
    result = run_command(
        "evaluate", bundle, write_files(tmp_path, rows, "csv"), *options, *conditions, exit_code=4
    )
    assert json.loads(result.stdout)["row_count"] == 500
    assert "'row_count>500' fails: the value is 500" in result.stderr
    assert "auc.against" not in result.stderr


def test_undefined_metric_fails_its_requirement(bundle, rows):
    assert api.evaluate(bundle, rows[:1], require=["log_loss<=12", "row_count>=1"]).auc is None
    with pytest.raises(MismatchError, match="undefined"):
        api.evaluate(bundle, rows[:1], require="auc>=0")


@pytest.mark.parametrize("text", ["auc", "gini>0", "auc=1", "auc>nan", "auc.low>0", "auc.x>0"])
def test_malformed_requirement_is_refused_before_any_work(text):
    with pytest.raises(InputError, match="--require"):
        api.evaluate("absent", "absent.csv", require=[text])
