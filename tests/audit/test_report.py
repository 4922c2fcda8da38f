import json
import re
from html.parser import HTMLParser

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.audit.replay import RESULT_NAME, replay_bundle
from exactring.audit.report.page import write_report
from exactring.data.batches import allocate_batch
from exactring.errors import InputError, MismatchError
from exactring.ingest.histograms import ColumnHistograms
from exactring.saved_state.bundle import Bundle
from exactring.saved_state.checksums import hash_file
from tests.support.bundles import edit_summary, forge_ledger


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
    assert [link[:5] for link in page.links] == ["data:"] * 4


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
    replay_bundle(bundle, tmp_path / "short", until_step=9)
    replay_bundle(bundle, tmp_path / "short", until_step=10)
    directories = [tmp_path / "short", second]
    assert "do not join" in write_report(bundle, output, replay_directories=directories)

    forge_ledger(bundle, 2, loss=0.125)
    with pytest.raises(InputError, match="another ledger"):
        write_report(bundle, output, replay_directories=[first])
    replay_bundle(bundle, tmp_path / "third")
    assert "differs" in write_report(bundle, output, replay_directories=[tmp_path / "third"])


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
