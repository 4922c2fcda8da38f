"""`prepare` with several labels, fractions and hazards."""

import contextlib
import json

import deltalake
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.datasets.manifest import TARGET_SCALE
from exactring.datasets.target_summary import describe_targets
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, Dialect, PrepareOptions
from exactring.ingest.scan import stage
from exactring.job.arrays import MASKED_TARGET
from exactring.scoring.target_outputs import compute_predictions
from tests.support.commands import run_command, run_json_command
from tests.support.dask_clusters import DaskCluster
from tests.support.ingest.prepare_resume import interrupt_saves
from tests.support.ingest.snapshots import create_iceberg_table
from tests.support.loan_books import (
    HAZARD_OPTIONS,
    TARGET_ARGUMENTS,
    TARGET_NAMES,
    TARGET_OPTIONS,
    build_loan_book,
)
from tests.support.tables import assert_batches_equal, format_csv

BOOK = build_loan_book(6000)
HAZARDS = {"label": (), "duration": "months", "event": "status", "horizons": [12]}


def list_names(result):
    return [target.name for target in result.manifest.preprocessing.targets]


def replace_column(table, name, values):
    return table.set_column(table.column_names.index(name), name, pa.array(values))


def test_values_and_masks_are_stored_and_are_no_features(preparer):
    text = "x,a,b,loss\n1,1,no,0.25\n2,,yes,1\n3,0,NA,\n4,,,0\n"
    result = preparer.prepare_text(text, label=["a", "B"], fraction_labels=["loss"])
    one, masked = TARGET_SCALE, MASKED_TARGET
    expected = [[one, 0, one // 4], [masked, one, one], [0, masked, masked], [masked, masked, 0]]
    assert preparer.read_records().labels.tolist() == expected
    assert list_names(result) == ["a", "b", "loss"]
    assert result.manifest.preprocessing.list_feature_names() == ["x"]


def test_a_list_of_one_label_is_a_binary_label(preparer):
    text = "x,a\n1,1\n2,0\n"
    results = [preparer.prepare_text(text, label=label) for label in ("a", ["a"])]
    assert results[0].dataset_hash == results[1].dataset_hash
    assert "horizons" not in json.loads((preparer.output / "lineage.json").read_text())["options"]
    with pytest.raises(InputError, match="line 3: column 'a' has no value, but every record"):
        preparer.prepare_text("x,a\n1,1\n2,\n", label=["a"])


def test_the_hash_depends_only_on_the_rows(preparer, tmp_path, monkeypatch):
    options = TARGET_OPTIONS | {"excluded_rows": [(100, 900)]}
    expected = preparer.prepare_inputs(BOOK, **options)
    assert list_names(expected) == TARGET_NAMES
    stored = preparer.read_records()
    encoded = preparer.encode_inputs(BOOK)
    assert_batches_equal([x[900:] for x in encoded], [x[900:] for x in stored])

    monkeypatch.setattr(stage, "MIN_TASK_CELL_COUNT", 1)
    parts = [tmp_path / f"{start}.parquet" for start in (0, 7, 2000)]
    for path, start, stop in zip(parts, (0, 7, 2000), (7, 2000, 6000), strict=True):
        pq.write_table(BOOK[start:stop], path, row_group_size=500)
    pyarrow.csv.write_csv(BOOK, tmp_path / "book.csv")
    deltalake.write_deltalake(tmp_path / "delta", BOOK)
    comma_text = format_csv(BOOK.to_pydict(), ";").replace(".", ",")
    create_iceberg_table(tmp_path / "iceberg", BOOK.schema).append(BOOK)
    paths = [tmp_path / name for name in ("book.csv", "delta", "iceberg")]
    for inputs in parts, *paths, preparer.write_file(comma_text):
        assert preparer.prepare_inputs(inputs, **options).dataset_hash == expected.dataset_hash
    with DaskCluster(tmp_path / "dask", 2) as cluster:
        arguments = {"label": PrepareOptions(**options), "scheduler": cluster.address}
        result = api.prepare(parts, tmp_path / "distributed", **arguments)
    assert result.dataset_hash == expected.dataset_hash
    assert result.event_counts == expected.event_counts


def test_an_interrupted_command_resumes_with_its_event_counts(tmp_path, monkeypatch):
    monkeypatch.setattr("exactring.engines.task_runner.MAX_INTERVAL_S", 0)
    monkeypatch.setattr(stage, "MIN_TASK_CELL_COUNT", 1)
    paths = [tmp_path / f"{index}.parquet" for index in range(3)]
    for index, path in enumerate(paths):
        pq.write_table(BOOK.slice(2000 * index, 2000), path)
    options, results = PrepareOptions(**TARGET_OPTIONS), []
    expected = api.prepare(paths, tmp_path / "expected", label=options)
    interrupt_saves(monkeypatch, 2)
    for _ in range(30):
        with contextlib.suppress(KeyboardInterrupt):
            results.append(api.prepare(paths, tmp_path / "actual", label=options))
            break
    assert results[0].resumed_at and results[0].dataset_hash == expected.dataset_hash
    assert results[0].event_counts == expected.event_counts


@pytest.mark.filterwarnings("ignore:Tied event times")
@pytest.mark.parametrize("has_weights", [False, True])
def test_mean_hazards_give_the_aalen_johansen_estimate_of_lifelines(preparer, has_weights):
    lifelines = pytest.importorskip("lifelines")
    book, generator = build_loan_book(40_000, seed=3), np.random.default_rng(0)
    durations = book["months"].to_numpy() - generator.random(len(book))  # without ties
    weights = np.where(book["score"].to_numpy() < 0, 1 + 2 * has_weights, 1)
    book = replace_column(book, "months", durations).append_column("weight", [weights])
    options = HAZARD_OPTIONS | {"label": (), "weight": "weight", "ignore": ["late", "cured", "lgd"]}
    manifest = preparer.prepare_inputs(book, **options).manifest
    means = np.array([[item.mean for item in describe_targets(manifest)]])
    actual = compute_predictions(manifest.preprocessing.targets, means)
    codes = [[None, "default", "prepaid"].index(item) for item in book["status"].to_pylist()]
    for code in 1, 2:
        fitter = lifelines.AalenJohansenFitter(calculate_variance=False)
        curve = fitter.fit(durations, codes, code, weights=weights).cumulative_density_
        expected = [curve[curve.index <= horizon].iloc[-1, 0] for horizon in (12, 24, 36)]
        np.testing.assert_allclose(actual[0, code - 1 :: 2], expected, rtol=0.01)


def test_spellings_of_censoring_and_of_events(preparer):
    durations = {"x": [1, 2, 3, 4], "months": [3, 12, 5, 20]}
    spellings = [[1, 0, 1, None], [True, False, True, False], ["yes", "", "Yes", "00"]]
    spellings += [[1.0, 0.0, 1.0, float("nan")], [*"YNyn"], [*"tftf"]]
    tables = (pa.table(durations | {"status": events}) for events in spellings)
    results = [preparer.prepare_inputs(table, **HAZARDS) for table in tables]
    assert len({result.dataset_hash for result in results}) == 1
    assert (list_names(results[0]), results[0].event_counts) == (["1_12"], {"": 2, "1": 2})


@pytest.mark.parametrize(
    ("events", "missing_values"),
    [
        (["03", "", "3", "00"], []),
        (["3", "Current", "3", "current"], ["status=current"]),
        (["3", "CURRENT", "3", "current"], ["Current"]),
        (["3", "none", "3", "None"], []),
    ],
)
def test_leading_zeros_and_case_do_not_add_an_event(preparer, events, missing_values):
    table = pa.table({"x": [1, 2, 3, 4], "months": [3, 12, 5, 20], "status": events})
    result = preparer.prepare_inputs(table, missing_values=missing_values, **HAZARDS)
    assert result.event_counts == {"": 2, "3": 2}


def test_literal_value_is_an_event(preparer):
    table = pa.table({"x": [1, 2, 3], "months": [3, 12, 20], "status": ["NA", "", "NA"]})
    result = preparer.prepare_inputs(table, literal_values=["NA"], **HAZARDS)
    assert result.event_counts == {"": 1, "na": 2}


def test_a_hazard_does_not_take_the_name_of_a_label(preparer):
    text = "x,default_12,months,status\n1,1,3,Default\n2,0,15,\n3,0,14,default\n"
    result = preparer.prepare_text(text, **HAZARDS | {"label": "default_12"})
    assert list_names(result) == ["default_12", "status_default_12"]


def test_positive_labels_by_column(preparer):
    text = "x,state,fraud\n1,bad,1\n2,good,0\n3,,0\n"
    result = preparer.prepare_text(text, label=["state", "fraud"], positive_labels=["State=bad"])
    assert preparer.read_records().labels[:, 0].tolist() == [TARGET_SCALE, 0, MASKED_TARGET]
    assert result.manifest.preprocessing.targets[0].negative_labels == ("good",)
    with pytest.raises(InputError, match=r"'bad' in column 'fraud'.*COLUMN=VALUE"):
        preparer.prepare_text(text, label=["state", "fraud"], positive_labels=["bad"])
    with pytest.raises(InputError, match="suggested options: --positive-label state=VALUE"):
        preparer.prepare_text(text, label=["state", "fraud"])


FRACTION = {"label": (), "fraction_labels": ["months"], "ignore": ["status"]}


@pytest.mark.parametrize(
    ("rows", "options", "message"),
    [
        ("0.5,\n1.01,", FRACTION, "line 3: column 'months' has '1.01', but a --fraction-label"),
        ("-0.1,\n1,", FRACTION, "line 2: column 'months' has '-0.1', but a --fraction-label"),
        ("0.5,\nhigh,", FRACTION, "line 3: column 'months' has 'high', which is not a number"),
        ("45%,\n1%,", FRACTION, "suggested options: --percent fraction"),
        (",1\n,0", FRACTION, "column 'months' has no value in any included row from 0 to 1"),
        ("3,1\n-1,0", HAZARDS, "line 3: column 'months' has '-1', but a --duration must not"),
        ("3,1\n,0", HAZARDS, "line 3: column 'months' has no value, but every record needs a"),
        ("3,\n40,1", HAZARDS, "no record has an event in column 'status' and a duration of at"),
        ("3,1\n12,", HAZARDS | {"horizons": [12, 24]}, "targets of --horizon 24 have no value"),
        ("3,a\n4,b", HAZARDS | {"horizons": range(1, 200)}, "'status' has more than 1 events"),
        ("3,1\n4,", HAZARDS | {"horizons": range(1, 258)}, "257 targets; the limit is 256"),
        ("3,1\n4,", HAZARDS | {"horizons": [0]}, "--horizon 0 must be a positive, finite"),
        ("3,1\n4,", HAZARDS | {"horizons": []}, "--event COLUMN and --horizon N together"),
        ("3,1\n4,", HAZARDS | {"numeric": ["months"]}, "both --duration and --numeric"),
        ("3,1\n4,", HAZARDS | {"format_version": 3}, "need dataset format 4"),
        ("3,1\n4,", HAZARDS | {"dialect": Dialect(reader_version=4)}, "need dataset format 4"),
        ("1,1\n0,0", {"label": ["status", "Status"]}, "--label or --fraction-label twice"),
        ("1,1\n0,0", {"label": ["status", "absent"]}, "has no column 'absent'"),
        ("1,1\n0,0", {"label": ()}, "pass --label COLUMN, or --preprocessing DIR"),
    ],
)
def test_bad_targets_are_refused(preparer, rows, options, message):
    text = "x,months,status\n" + "".join(f"{i},{x}\n" for i, x in enumerate(rows.split("\n")))
    with pytest.raises(InputError, match=message):
        preparer.prepare_text(text, **options)
    assert not preparer.output.exists()


def test_warnings(preparer):
    text = "x,months,status\n1,3,default\n2,8,open\n"
    warnings = " ".join(preparer.prepare_text(text, **HAZARDS).warnings)
    assert "no record is censored" in warnings and "reaches --horizon 12" in warnings
    result = preparer.prepare_text(text, **HAZARDS, missing_values=["status=open"])
    assert result.event_counts == {"": 1, "default": 1}
    warnings = preparer.prepare_inputs(BOOK, label="late", **HAZARD_OPTIONS).warnings
    assert any("'lgd' alone predicts event 'default'" in item for item in warnings)


def test_256_targets(preparer):
    labels = np.random.default_rng(0).integers(0, 2, (300, 256))
    names = [f"y{index}" for index in range(256)]
    preparer.prepare_inputs(pa.table([np.arange(300), *labels.T], ["x", *names]), label=names)
    assert np.array_equal(preparer.read_records().labels, labels * TARGET_SCALE)


def test_a_later_dataset_inherits_the_targets_and_their_values(preparer):
    def build_week(seed, **changes):
        book = build_loan_book(3000, seed)
        states = [{0: "no", 1: "late", None: None}[item] for item in book["late"].to_pylist()]
        columns = book.to_pydict() | {"late": states}
        return pa.table(columns | {name: [x, *columns[name][1:]] for name, x in changes.items()})

    preparer.prepare_inputs(build_week(0), **TARGET_OPTIONS, positive_labels=["late=late"])
    inherited = {"label": (), "preprocessing": preparer.output}
    result = preparer.prepare_inputs(build_week(1), **inherited)
    assert list_names(result) == TARGET_NAMES
    repeated = preparer.prepare_inputs(build_week(1), **inherited | TARGET_OPTIONS)
    assert repeated.dataset_hash == result.dataset_hash

    week = build_week(1, status="cancelled", late="unknown")
    with pytest.raises(InputError, match=r"(?s)'unknown', a label.*'cancelled', an event that"):
        preparer.prepare_inputs(week, **inherited)
    result = preparer.prepare_inputs(week, **inherited, allow_unknown=["status", "late"])
    assert list_names(result)[3:6] == ["default_12", "prepaid_12", "cancelled_12"]
    assert result.manifest.preprocessing.targets[0].negative_labels == ("no", "unknown")

    week = replace_column(build_week(1), "cured", [None] * 3000)
    with pytest.raises(InputError, match="options of all the other targets, and --ignore cured"):
        preparer.prepare_inputs(week, **inherited)

    kept = ColumnFilter(column="late", values=[""])
    options = inherited | {"label": "late", "excluded_filters": [kept]}
    stored = preparer.prepare_inputs(build_week(1), **options).manifest.preprocessing
    assert not stored.targets and stored.positive_labels == ("late",)
    with pytest.raises(InputError, match=r"columns \['ltv'\] have other roles"):
        preparer.prepare_inputs(build_week(1), **inherited, fraction_labels=["ltv"])


def test_a_later_dataset_may_declare_missing_values_of_its_targets(preparer):
    text = "x,late,months,status\n1,1,3,default\n-99,0,15,current\n3,0,14,default\n2,1,9,current\n"
    first = {"label": "late", "ignore": ["months", "status"], "missing_values": ["x=-99"]}
    preparer.prepare_text(text, **first)
    for missing_values in ["status=current"], ["status=current"], ["x=-99", "Status=current"], []:
        options = HAZARDS | {"preprocessing": preparer.output, "missing_values": missing_values}
        result = preparer.prepare_text(text, **options)
        assert result.event_counts == {"": 2, "default": 2}
        assert result.manifest.preprocessing.rules.missing_values == ("status=current", "x=-99")
    for missing_values in ["x=3"], ["current"]:
        with pytest.raises(InputError, match="was prepared with"):
            preparer.prepare_text(text, **options | {"missing_values": missing_values})


def test_the_command_prints_events_and_targets(tmp_path):
    pq.write_table(BOOK, path := tmp_path / "book.parquet")
    arguments = "prepare", path, "--output", tmp_path / "book.dataset", *TARGET_ARGUMENTS
    events = BOOK["status"].to_pylist()
    output = run_command(*arguments).stdout
    assert f"event 'default' has {events.count('default')} records" in output
    assert f"target 'lgd' (fraction) has {events.count('default')} records, mean 0.4" in output
    summary = run_json_command(*arguments)
    assert summary["event_counts"] == {name: events.count(name) for name in ("default", "prepaid")}
    assert summary["censored_count"] == events.count(None)
    assert [item["name"] for item in summary["targets"]] == TARGET_NAMES
    assert [summary["columns"][name] for name in ("months", "status")] == ["duration", "event"]
