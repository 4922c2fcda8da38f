import json
import shutil
from pathlib import Path

import numpy as np
import pyarrow.csv
import pyarrow.parquet
import pytest
from sklearn.metrics import log_loss, roc_auc_score

from exactring import api
from exactring.compat.dispatch import prepare_dataset
from exactring.errors import InputError, MismatchError
from exactring.ingest.options import PrepareOptions
from exactring.saved_state.bundle import Bundle
from exactring.scoring.prediction_files import write_predictions
from exactring.system.files import hash_file
from tests.support.bundles import train_and_export
from tests.support.commands import run_command, run_json_command


def predict_all(run, inputs, thread_count=None):
    return api.load_model(run, threads=thread_count).predict(inputs)


def test_evaluate_agrees_with_the_written_predictions(loan_run, holdout, tmp_path):
    metrics = run_json_command("evaluate", loan_run.run_directory, holdout)
    run_command("predict", loan_run.bundle, holdout, "--output", tmp_path / "scores.csv")
    scores = pyarrow.csv.read_csv(tmp_path / "scores.csv")["probability"].to_numpy()
    labels = pyarrow.parquet.read_table(holdout)["default"].to_numpy()
    assert metrics["row_count"] == len(scores) == 3000
    assert metrics["auc"] == pytest.approx(roc_auc_score(labels, scores))
    assert metrics["log_loss"] == pytest.approx(log_loss(labels, scores))
    assert metrics["auc"] > 0.7
    np.testing.assert_array_equal(scores, predict_all(loan_run.bundle, holdout))


def test_evaluate_uses_the_weight_column_only_on_request(loan_run, holdout, tmp_path):
    table = pyarrow.parquet.read_table(holdout)
    labels, weights = table["default"].to_numpy(), np.random.default_rng(0).integers(0, 9, 3000) / 4
    path, options = tmp_path / "weighted.csv", PrepareOptions(label="default", weight="Share")
    pyarrow.csv.write_csv(table.append_column("Share", [weights]), path)
    prepare_dataset(path, tmp_path / "loans.dataset", options)
    bundle = train_and_export(Path(shutil.copy(loan_run.job_path, tmp_path)), tmp_path).bundle
    scores = predict_all(bundle, path)
    metrics = run_json_command("evaluate", bundle, path, "--weighted")
    for name, compute_expected in (("auc", roc_auc_score), ("log_loss", log_loss)):
        expected = compute_expected(labels, scores, sample_weight=weights)
        assert metrics[name] == pytest.approx(expected)
    assert (metrics["row_count"], metrics["positive_count"]) == (3000, labels.sum())
    assert api.evaluate(bundle, path) == api.evaluate(bundle, holdout)
    with pytest.raises(InputError, match=r"(?i)no column 'share'"):
        api.evaluate(bundle, holdout, weighted=True)
    with pytest.raises(InputError, match="prepared with --weight"):
        api.evaluate(loan_run.bundle, path, weighted=True)


def test_a_probability_depends_on_its_row_alone(loan_run, holdout):
    expected = predict_all(loan_run.bundle, holdout, thread_count=1)
    order = np.random.default_rng(2).permutation(3000)
    table = pyarrow.parquet.read_table(holdout).drop_columns("default").take(order)
    actual = predict_all(loan_run.run_directory, [table[:7], table[7:]], thread_count=3)
    np.testing.assert_array_equal(actual, expected[order])


def test_parquet_output_names_the_weights_hash(bundle, holdout, tmp_path):
    write_predictions(api.load_model(bundle), [holdout], tmp_path / "scores.parquet")
    metadata = pyarrow.parquet.read_schema(tmp_path / "scores.parquet").metadata
    assert metadata[b"weights_hash"].decode() == Bundle(bundle).summary.weights_hash


def test_a_failed_prediction_loses_nothing(bundle, holdout, tmp_path):
    original, output = holdout.read_bytes(), tmp_path / "scores.csv"
    output.write_text(earlier := '"probability"\n0.5\n')
    (tmp_path / "bad.csv").write_text("income\n1\n")
    for inputs, path in (
        ([holdout], holdout),
        ([holdout], bundle / "scores.csv"),
        ([holdout], tmp_path / "scores.xlsx"),
        ([holdout, tmp_path / "bad.csv"], output),
    ):
        with pytest.raises(InputError):
            write_predictions(api.load_model(bundle), inputs, path)
    assert (holdout.read_bytes(), output.read_text()) == (original, earlier)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["bad.csv", "copy", "scores.csv"]


def test_altered_weights_are_not_used(bundle, holdout):
    with (bundle / "model.safetensors").open("r+b") as file:
        file.seek(4096)
        file.write(b"\1\0\0\0")
    with pytest.raises(MismatchError, match=r"hidden\.0\.weight"):
        api.evaluate(bundle, holdout)


@pytest.mark.slow
def test_validation_is_logged_and_changes_no_hash(loan_run, holdout, tmp_path):
    run = tmp_path / "run"
    status = run_json_command("train", loan_run.job_path, "--run-dir", run, "--validate", holdout)
    assert status["chain_hash"] == Bundle(loan_run.bundle).summary.chain_hash
    events = map(json.loads, (run / "coordinator" / "events.jsonl").read_text().splitlines())
    last = [event for event in events if event["event"] == "validation"][-1]
    assert (last["step"], last["auc"]) == (12, api.evaluate(run, holdout).auc)
    run_command("report", run, "--output", tmp_path / "report.html")
    assert "ROC curve" in (tmp_path / "report.html").read_text()
    assert hash_file(holdout) in (tmp_path / "report.html").read_text()


@pytest.mark.slow
def test_a_bad_validation_file_is_reported_before_training(loan_run, tmp_path):
    (tmp_path / "bad.csv").write_text("income,default\n1,0\n")
    options = "--run-dir", tmp_path / "run", "--validate", tmp_path / "bad.csv"
    assert "debt" in run_command("train", loan_run.job_path, *options, exit_code=2).stderr
    assert not (tmp_path / "run").exists()
