import json
import re
import shutil
from datetime import date
from html.parser import HTMLParser
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from exactring import api
from exactring.audit.replay import replay_bundle
from exactring.audit.report import model_facts
from exactring.audit.report.page import write_report
from exactring.datasets.batches import allocate_batch
from exactring.datasets.stored_distributions import encode_distributions, read_distributions
from exactring.datasets.stored_lineage import SourceRecord, redact_source
from exactring.errors import InputError, MismatchError
from exactring.ingest.distributions.histograms import ColumnHistograms
from exactring.replay.result import RESULT_NAME
from exactring.saved_state.bundle import Bundle
from exactring.system.files import hash_file
from tests.support.bundles import edit_summary, forge_ledger, remove_checkpoint, train_and_export
from tests.support.ingest.reused_key_drift import SMALL_KEYS, WEEK_2, build_rows
from tests.support.loan_runs import build_loans


class Page(HTMLParser):
    def __init__(self, path):
        super().__init__()
        self.tags, self.links, self.text = set(), [], ""
        self.feed(path.read_text())

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)
        self.links += [value for name, value in attributes if name in ("src", "href")]

    def handle_data(self, data):
        self.text += data


def test_the_page_is_self_contained_and_shows_user_text_as_text(bundle, holdout, tmp_path):
    verdict = write_report(bundle, tmp_path / "report.html", inputs=holdout)
    page = Page(tmp_path / "report.html")
    assert verdict == "Hashes verified; not replayed"
    assert Bundle(bundle).summary.weights_hash in page.text
    assert "<script>alert('duplicate')</script>" in page.text
    assert "<b>region</b>" in page.text
    assert not page.tags & {"script", "b", "link"}
    assert [link[:5] for link in page.links] == ["data:"] * 6


def test_the_page_identifies_its_files_and_shows_segments_and_shifts(bundle, holdout, tmp_path):
    rows, training_file = pq.read_table(holdout), holdout.with_name("loans.parquet")
    rows = rows.set_column(1, "debt", pa.array(np.abs(rows["debt"]) / 2))
    pq.write_table(rows, shifted := tmp_path / "shifted.parquet")
    write_report(bundle, output := tmp_path / "report.html", inputs=shifted)
    text, segment = Page(output).text, api.evaluate(bundle, rows, by="<b>region</b>").segments[3]
    assert hash_file(shifted) in text
    assert hash_file(training_file) in text
    assert "TRAINING" not in text
    rates = f"{segment.observed_rate:.5f}{segment.predicted_rate:.5f}"
    assert f"region 3{segment.row_count}{rates}" in text
    assert re.search(r"debt[\d.]+large", text)
    assert re.search(r"income[\d.]+small", text)
    write_report(bundle, output, inputs=training_file, segment_columns=["default"])
    assert "are also TRAINING files" in Page(output).text
    assert "region 3" not in Page(output).text
    with pytest.raises(InputError, match="is not a dataset"):
        write_report(bundle, output, inputs=holdout, dataset=tmp_path)


def test_the_risk_bands_partition_the_holdout(bundle, holdout, tmp_path):
    probabilities, labels = (
        api.predict(bundle, holdout),
        pq.read_table(holdout)["default"].to_numpy(),
    )
    bands = api.load_model(bundle).evaluate(holdout).curves.risk_bands
    write_report(bundle, tmp_path / "report.html", inputs=holdout)
    text = Page(tmp_path / "report.html").text
    assert sum(band.row_count for band in bands) == len(labels)
    for band in bands:
        is_inside = (band.low <= probabilities) & (probabilities < band.high)
        assert (band.row_count, band.positive_count) == (is_inside.sum(), labels[is_inside].sum())
        assert band.predicted_rate == pytest.approx(probabilities[is_inside].mean(), abs=1e-6)
        assert f"{100 * band.high:g}%{band.row_count}" in text


@pytest.mark.slow
def test_the_training_window_is_that_of_the_weeks_own_records(tmp_path):
    def prepare_months(months, name, **options):
        for month in months:
            days = [date(2024, month, 1 + row % 28) for row in range(50)]
            rows = build_loans(50, month).append_column("opened", pa.array(days))
            rows = rows.append_column("first_payment", pa.array([202400 + month] * 50))
            directory = tmp_path / name / "servicer=Acme" / f"month={month}"
            directory.mkdir(parents=True)
            pq.write_table(rows, directory / "part-0.parquet")
        options = api.PrepareOptions(label="default", ignore=["month"], **options)
        api.prepare(tmp_path / name, tmp_path / f"{name}.dataset", label=options)

    prepare_months([1, 2], "old")
    prepare_months([2, 9, 10], "new", preprocessing=tmp_path / "old.dataset")
    (tmp_path / "job.toml").write_text(
        'steps = 2\nglobal_batch_size = 8\ndata.path = "new.dataset"\nmodel.hidden_sizes = [4]\n'
    )
    write_report(train_and_export(tmp_path / "job.toml", tmp_path).bundle, tmp_path / "a.html")
    text = Page(tmp_path / "a.html").text
    assert "partitions of the source filesmonth=2month=10" in text
    assert "column opened2024-02-012024-10-28" in text
    assert "column first_payment202402202410" in text
    assert "servicer=*/month=9/" in text


@pytest.mark.parametrize("directory", ["zip=2024", "birth_date=1980-01-02", "month=Acme", "id=7"])
def test_only_periods_stay_in_a_source_name(directory):
    source = redact_source(SourceRecord(name=f"as_of_date=2024-01-31/{directory}/a.csv"))
    assert source.name == f"as_of_date=2024-01-31/{directory.partition('=')[0]}=*/a.csv"


def test_the_stability_index_follows_its_formula():
    histograms, tables = [], ([100] * 11, [5, *range(50, 150, 10)])
    for counts in tables:
        batch, bins = allocate_batch(sum(counts), 1, 1), np.repeat(np.arange(11), counts)
        batch.levels[:, 0] = 20 * bins - 128 + (bins > 0) * (np.arange(len(bins)) % 2)
        batch.categories[:, 0] = bins
        histograms.append(ColumnHistograms(1, 1))
        histograms[-1].add_rows(batch)
    training, holdout = ((np.array(counts) + 0.5) / (sum(counts) + 5.5) for counts in tables)
    expected = ((holdout - training) * np.log(holdout / training)).sum()
    assert histograms[1].compute_stability(histograms[0]) == pytest.approx([expected] * 2)
    assert histograms[0].compute_stability(histograms[0]) == [0, 0]


@pytest.mark.slow
def test_the_verdict_counts_the_replayed_intervals(bundle, tmp_path):
    output, first, second = tmp_path / "report.html", tmp_path / "first", tmp_path / "second"
    replay_bundle(bundle, first, until_step=8)
    replay_bundle(bundle, second, from_step=8)
    assert "only 4 of 12" in write_report(bundle, output, replay_directories=[second, second])
    assert "all 12 steps" in write_report(bundle, output, replay_directories=[first, second])
    # A replay on a ring keeps no checkpoint of step 8, but it has compared it.
    replay_bundle(bundle, tmp_path / "short", until_step=9, parallel_interval_count=1)
    replay_bundle(bundle, tmp_path / "short", until_step=10)
    directories = [tmp_path / "short", second]
    assert "all 12 steps" in write_report(bundle, output, replay_directories=directories)
    sparse = shutil.copytree(bundle, tmp_path / "sparse")
    remove_checkpoint(sparse, 8)
    replay_bundle(sparse, tmp_path / "sparse-replay", until_step=10, parallel_interval_count=2)
    directories = [tmp_path / "sparse-replay", second]
    assert "do not join" in write_report(bundle, output, replay_directories=directories)

    replay_bundle(bundle, tmp_path / "intervals", until_step=10, parallel_interval_count=3)
    directories = [tmp_path / "intervals", second]
    assert "all 12 steps" in write_report(bundle, output, replay_directories=directories)

    forge_ledger(bundle, 2, loss=0.125)
    with pytest.raises(InputError, match="another ledger"):
        write_report(bundle, output, replay_directories=[first])
    replay_bundle(bundle, tmp_path / "third")
    with pytest.raises(MismatchError, match="differs"):
        write_report(bundle, output, replay_directories=[tmp_path / "third"])
    assert "A replay differs" in output.read_text()


def test_training_records_are_labelled_and_need_the_dataset(bundle, tmp_path):
    write_report(bundle, tmp_path / "report.html")
    text = Page(tmp_path / "report.html").text
    assert "TRAINING records" in text
    assert "2950" in text  # without the 50 excluded records
    edit_summary(bundle, dataset_path=None)
    write_report(bundle, tmp_path / "report.html")
    assert "No labelled rows" in Page(tmp_path / "report.html").text


def test_an_altered_bundle_gets_no_report(bundle, tmp_path):
    (bundle / "events.jsonl").write_text("")
    with pytest.raises(MismatchError):
        write_report(bundle, tmp_path / "report.html")
    assert not (tmp_path / "report.html").exists()


def test_a_replay_counts_only_with_its_own_ledger_and_checkpoints(bundle, tmp_path):
    output, replay, forged = tmp_path / "report.html", tmp_path / "replay", tmp_path / "forged"
    replay_bundle(bundle, replay, until_step=8)
    assert "only 8 of 12" in write_report(bundle, output, replay_directories=[replay])
    assert "remains the word of whoever ran the replay" in Page(output).text
    claim = json.loads((replay / RESULT_NAME).read_text())
    complete = {"verdict": "complete", "complete": True, "saved_step": 12, "checked_step_count": 12}

    def assert_refused(directory, changes, cause):
        (directory / RESULT_NAME).write_text(json.dumps(claim | changes))
        with pytest.raises(MismatchError, match=cause):
            write_report(bundle, output, replay_directories=[directory])

    forged.mkdir()
    assert_refused(forged, complete, "not a run directory")
    assert_refused(replay, complete, "up to step 12")
    assert_refused(replay, {"from_step": 4}, "not a replay of this ledger from step 4")
    for path in replay.glob("machines/*/checkpoints/*/*.chunks"):
        path.unlink()
    assert_refused(replay, {}, "chunk")


def train_bundle(rows, directory, **options):
    api.prepare(rows, directory / "dataset", label=api.PrepareOptions(label="default", **options))
    (directory / "job.toml").write_text(
        'steps = 2\nglobal_batch_size = 8\ndata.path = "dataset"\nmodel.hidden_sizes = [4]\n'
    )
    return train_and_export(directory / "job.toml", directory).bundle


@pytest.mark.slow
@pytest.mark.parametrize("loan_count", [640, 10_000])
def test_samples_have_every_month_of_a_panel(tmp_path, monkeypatch, loan_count):
    ages = np.tile([1, 2, 3, 4], loan_count)
    rows = pa.table({"age": ages, "default": np.random.default_rng(1).random(len(ages)) < 0.3})
    compute_response = Mock(wraps=model_facts._compute_response)
    monkeypatch.setattr(model_facts, "_compute_response", compute_response)
    bundle, output = train_bundle(rows, tmp_path), tmp_path / "a.html"
    write_report(bundle, output, inputs=rows[:1000], dataset=tmp_path / "dataset")
    assert re.search(r"age[\d.e-]+small", Page(output).text)
    assert len(np.unique(compute_response.call_args.args[2].levels)) == 4


@pytest.mark.parametrize("cache_bytes", [0, 1 << 30])
@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        (["2022-10-31 23:59:59", "2023-03-31 23:59:59", None], ("2022-10-31", "2023-03-31")),
        (["2022-10-31", "2023-03-31", "infinity"], ("2022-10-31", "infinity")),
        ([20230101, 20230331, None], ("20230101", "20230331")),
        ([20230101000001, 20230331235959, None], ("20230101000001", "20230331235959")),
        ([*np.float32([2021.1, 2021.2, 2021.3])], ("2021.1", "2021.3")),
    ],
)
def test_time_range_is_not_rounded_to_float32(tmp_path, monkeypatch, cells, expected, cache_bytes):
    monkeypatch.setattr("exactring.ingest.scan.parsed_rows.MAX_CACHE_BYTES", cache_bytes)
    rows = build_loans(60, 1).append_column("opened", pa.array(cells * 20))
    numeric = [] if isinstance(cells[0], str) else ["opened"]
    options = api.PrepareOptions(label="default", numeric=numeric)
    result = api.prepare(rows, tmp_path / "dataset", label=options)
    stored = read_distributions(tmp_path / "dataset", result.dataset_hash)
    assert stored.time_ranges == {"opened": expected}


@pytest.mark.parametrize(
    "partitions",
    [
        ["month=10/year=2022", "month=12/year=2022", "month=3/year=2023"],
        ["day=9/month=1/year=22", "day=1/month=2/year=22", "day=5/month=1/year=23"],
        ["quarter=Q4/fiscal_year=2022", "quarter=Q1/fiscal_year=2023"],
        ["year=2022/month=9/date=30", "year=2022/month=10/date=1"],
        ["year=2022/month=1/vintage=2019", "year=2022/month=2/vintage=2018"],
        ["month=12-2022", "month=01-2023"],
        ["quarter=Q4_2022", "quarter=Q1_2023"],
        ["date=31.12.2022", "date=31.01.2023", "date=28.02.2023"],
        ["date=12-31-2022", "date=01-31-2023", "date=02-01-2023"],
        ["date=2022-12-31", "date=2023-01-31", "date=2023-02-01"],
        ["year=2022/day=9/month=1", "year=2022/day=1/month=2"],
        ["month=122022", "month=012023"],
        ["month=201812", "month=201901", "month=202001"],
        ["date=31122022", "date=20012023", "date=01022023"],
        ["date=12312022", "date=01312023", "date=02012023"],
        ["date=20181231", "date=20200101"],
    ],
)
def test_partition_window_is_chronological(partitions):
    sources = [SourceRecord(name=f"{partition}/a.csv") for partition in partitions]
    assert model_facts.find_partition_window(sources) == (partitions[0], partitions[-1])


@pytest.mark.slow
@pytest.mark.parametrize("has_dataset", [False, True])
def test_stability_index_has_the_keys_that_a_later_week_added(tmp_path, has_dataset):
    api.prepare(build_rows(SMALL_KEYS | {None: 400}), tmp_path / "old", label="default")
    bundle = train_bundle(build_rows(WEEK_2), tmp_path, preprocessing=tmp_path / "old")
    if not has_dataset:
        shutil.rmtree(tmp_path / "dataset")
    rows = build_rows(WEEK_2 | {"ACME": 250, "ZENITH": 2250})
    write_report(bundle, tmp_path / "a.html", inputs=rows)
    match = re.search(r"servicer([\d.e-]+)(large|small)", Page(tmp_path / "a.html").text)
    assert float(match[1]) == pytest.approx(1.76, abs=0.05)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("last_day", "stored_day", "expected"),
    [
        (20230331, "20230332", "20230331"),
        (20230330, "20230330", "20230330"),
        (20230329, "20230328", "between 20230327 and 20230329"),
    ],
)
def test_released_dataset_has_a_valid_training_window(
    tmp_path, monkeypatch, last_day, stored_day, expected
):
    def encode_released(distributions):  # as commit e7e2432 stored them
        ranges = {"opened": ("20221032", stored_day)}
        return encode_distributions(replace(distributions, time_ranges=ranges, values=UNSET))

    monkeypatch.setattr("exactring.compat.readers.prepare.encode_distributions", encode_released)
    rows = build_loans(60, 1).append_column("opened", pa.array([20221031, last_day] * 30))
    write_report(
        train_bundle(rows, tmp_path, numeric=["opened"], format_version=2), tmp_path / "a.html"
    )
    assert f"20221031{expected}" in Page(tmp_path / "a.html").text
