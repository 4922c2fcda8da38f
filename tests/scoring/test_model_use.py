"""Earlier checkpoints, segments, copied keys, and a model that stays in memory."""

import csv
import json
import multiprocessing
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.errors import InputError, MismatchError
from exactring.saved_state.bundle import Bundle
from exactring.scoring.prediction_files import write_predictions
from tests.support.commands import run_command, run_json_command


def test_a_loaded_model_needs_no_files_and_serves_many_threads(bundle, holdout):
    rows = pq.read_table(holdout).slice(0, 40)
    expected, model = api.predict(bundle, rows), api.load_model(bundle)
    shutil.rmtree(bundle)
    with ThreadPoolExecutor(4) as executor:
        parts = executor.map(model.predict, (rows.slice(row, 1) for row in range(len(rows))))
        assert np.array_equal(np.concatenate(list(parts)), expected)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_child_uses_the_model_of_its_parent(bundle, holdout):
    def compute_results():
        return model.predict([holdout] * 3).tolist(), model.predict_reasons(holdout, 2).to_pydict()

    def check_results():
        with model:
            assert compute_results() == expected

    with api.load_model(bundle, threads=3) as model:
        for _ in range(3):  # starts every thread of the pools
            expected = compute_results()
        child = multiprocessing.get_context("fork").Process(target=check_results)
        child.start()
        child.join(timeout=60)
        child.kill()
        assert (child.exitcode, compute_results()) == (0, expected)


def test_altered_histograms_of_a_bundle_are_refused(bundle):
    path = bundle / "preprocessing" / "distributions.json"
    path.write_text(path.read_text() + " ")
    with pytest.raises(MismatchError, match=r"distributions\.json"):
        api.load_model(bundle)


def test_every_segment_column_is_evaluated(bundle, holdout):
    names = "<b>region</b>", "default"
    expected = [item for name in names for item in api.evaluate(bundle, holdout, by=name).segments]
    assert list(api.evaluate(bundle, holdout, by=[*names, "default"]).segments) == expected
    result = run_json_command("evaluate", bundle, holdout, "--by", names[0], "--by", names[1])
    assert [item["column"] for item in result["segments"]] == [names[0]] * 7 + [names[1]] * 2


def test_a_key_name_stays_text_in_a_spreadsheet(bundle, holdout, tmp_path):
    rows = pq.read_table(holdout).slice(0, 1).append_column("=1+1", pa.array(["a"]))
    for table in (rows, rows[:0]):
        pq.write_table(table, path := tmp_path / "rows.parquet")
        write_predictions(api.load_model(bundle), [path], tmp_path / "out.csv", key_names=["=1+1"])
        assert (tmp_path / "out.csv").read_text().startswith('"\'=1+1",')


def test_an_earlier_step_is_the_same_from_run_bundle_and_export(loan_run, holdout, tmp_path):
    entry = list(Bundle(loan_run.bundle).read_entries())[4]
    verification = api.export(loan_run.run_directory, tmp_path / "step-4", step=4)
    assert (verification.chain_hash, verification.checkpoint_steps[-1]) == (entry.chain_hash, 4)
    expected = api.evaluate(tmp_path / "step-4", holdout)
    assert expected.weights_hash == entry.weights_hash
    for run in (loan_run.run_directory, loan_run.bundle):
        assert api.evaluate(run, holdout, step=4) == expected
        with pytest.raises(InputError, match=r"no checkpoint at step 5; it has steps \[.*4, 8"):
            api.evaluate(run, holdout, step=5)
    with pytest.raises(InputError, match="export that step from the run"):
        api.export(loan_run.bundle, tmp_path / "refused", step=4)


def test_each_segment_equals_the_evaluation_of_its_rows(bundle, holdout, tmp_path):
    table = pq.read_table(holdout)
    channels = pa.array([["web", "branch", None, " web"][row % 4] for row in range(len(table))])
    table, model = table.append_column("Channel", channels), api.load_model(bundle)
    segments = api.evaluate(bundle, [table[:1001], table[1001:]], by="channel").segments
    assert [segment.value for segment in segments] == ["branch", "web", None]
    rows = table.filter(pc.match_substring(channels, "web"))
    expected, segment = model.evaluate(rows).metrics, segments[1]
    assert (segment.row_count, segment.auc) == (1500, expected.auc)
    assert segment.observed_rate == expected.positive_count / 1500
    assert segment.predicted_rate == pytest.approx(model.predict(rows).mean())
    pq.write_table(table, tmp_path / "rows.parquet")
    output = run_command("evaluate", bundle, tmp_path / "rows.parquet", "--by", "channel").stdout
    assert f"{segment.predicted_rate:.4f}" in output.splitlines()[-2]


def test_keys_are_copied_and_stay_text_in_a_spreadsheet(bundle, holdout, tmp_path):
    keys, model = ["007", "=1+1", "-12", None, 'a,"b"'], api.load_model(bundle)
    rows = pq.read_table(holdout).slice(0, len(keys)).append_column("id", pa.array(keys))
    pq.write_table(rows, path := tmp_path / "rows.parquet")
    write_predictions(model, [path], tmp_path / "scores.parquet", key_names=["id"])
    expected = {"id": keys, "probability": model.predict(rows).tolist()}
    assert pq.read_table(tmp_path / "scores.parquet").to_pydict() == expected
    run_command("predict", bundle, path, "--key", "id", "--output", tmp_path / "scores.csv")
    with (tmp_path / "scores.csv").open(newline="") as file:
        assert [row["id"] for row in csv.DictReader(file)] == ["007", "'=1+1", "-12", "", 'a,"b"']


def test_keys_that_another_files_type_would_change_are_refused(bundle, holdout, tmp_path):
    rows, paths = (
        pq.read_table(holdout).slice(0, 1),
        [tmp_path / "a.parquet", tmp_path / "b.parquet"],
    )
    for path, key in zip(paths, (7, "007"), strict=True):
        pq.write_table(rows.append_column("id", pa.array([key])), path)
    with pytest.raises(InputError, match=r"b\.parquet.*--key columns have types"):
        write_predictions(api.load_model(bundle), paths, tmp_path / "out.parquet", key_names=["id"])


@pytest.mark.slow
def test_the_best_validated_checkpoint_outlasts_retention_and_restarts(loan_run, holdout, tmp_path):
    rows, run = pq.read_table(holdout), tmp_path / "run"
    inverted = rows.set_column(3, "default", pc.subtract(1, rows["default"]))
    pq.write_table(inverted, path := tmp_path / "inverted.parquet")  # training makes it worse
    for step in (3, 5, 7, 9):
        options = "--run-dir", run, "--validate", path, "--until-step", step
        run_command("train", loan_run.job_path, *options)
    events = map(json.loads, (run / "coordinator" / "events.jsonl").read_text().splitlines())
    best = min((e for e in events if e["event"] == "validation"), key=lambda e: e["log_loss"])
    assert best["step"] <= 5
    metrics = run_json_command("evaluate", run, path, "--step", "best")
    assert (metrics["step"], metrics["log_loss"]) == (best["step"], best["log_loss"])
    assert api.export(run, tmp_path / "bundle", step="best").weights_hash == best["weights_hash"]
    run_command("train", loan_run.job_path, "--run-dir", run, "--validate", holdout)
    assert api.load_model(run, step="best").step >= 9


def test_the_best_step_needs_a_validated_run(loan_run, holdout):
    for run in (loan_run.run_directory, loan_run.bundle):
        with pytest.raises(InputError, match="--step best needs a run with --validate"):
            api.load_model(run, step="best")
    result = run_command("evaluate", loan_run.bundle, holdout, "--step", "last", exit_code=2)
    assert "--step 'last' is neither" in result.stderr
