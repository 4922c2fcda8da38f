"""Scoring a file with cells that training never had, and what the refusals suggest."""

import re
import signal
import subprocess
import sys

import numpy as np
import pyarrow.csv
import pytest

from exactring import api
from exactring.errors import InputError
from tests.support.commands import run_command, run_json_command
from tests.support.loan_runs import build_loans
from tests.support.tables import format_csv


def write_loans(path, name, cell):
    columns = build_loans(200, 5).to_pydict()
    columns[name][17] = cell
    path.write_text(format_csv(columns))
    return path


def test_declared_missing_value_scores_like_an_empty_cell(loan_run, tmp_path):
    clean = write_loans(tmp_path / "clean.csv", "income", None)
    path, bundle = write_loans(tmp_path / "loans.csv", "income", "#DIV/0!"), loan_run.bundle
    expected, option = api.predict(bundle, clean), "--missing-value=Income=#DIV/0!"
    run_command("predict", bundle, path, option, "--output", tmp_path / "scores.csv")
    np.testing.assert_array_equal(pyarrow.csv.read_csv(tmp_path / "scores.csv")[0], expected)
    np.testing.assert_array_equal(api.predict(bundle, path, missing_values=["#DIV/0!"]), expected)
    metrics = run_json_command("evaluate", bundle, path, option, "--against", bundle)
    assert metrics["log_loss"] == api.evaluate(bundle, clean).log_loss
    for values, message in (["debt=#DIV/0!"], "not a number"), (["incom=x"], "is it 'income'"):
        with pytest.raises(InputError, match=message):
            api.predict(bundle, path, missing_values=values)


@pytest.mark.parametrize(
    ("name", "cell"), [("default", None), ("default", "late"), ("debt", "x"), ("debt", "1.234,5")]
)
def test_evaluate_suggests_only_its_own_options(loan_run, tmp_path, name, cell):
    with pytest.raises(InputError, match=f"line 19: column '{name}'") as caught:
        api.evaluate(loan_run.bundle, write_loans(tmp_path / "loans.csv", name, cell))
    options = set(re.findall(r"--[a-z-]+", str(caught.value)))
    assert options <= {"--missing-value", "--header-rows", "--decimal-mark"}


KILLED_PROGRAM = """
import os, signal, sys
from pathlib import Path
from exactring import api
from exactring.saved_state import outputs
from exactring.scoring import prediction_files
{} = lambda *_, **__: os.kill(os.getpid(), signal.SIGKILL)
bundle, source, output = map(Path, sys.argv[1:])
prediction_files.write_predictions(api.load_model(bundle), [source], output)
"""


@pytest.mark.parametrize(
    "function_name", ["prediction_files._match_types", "outputs.sync_file", "os.link"]
)
def test_killed_predict_leaves_no_file(loan_run, holdout, tmp_path, function_name):
    program = KILLED_PROGRAM.format(function_name)
    command = [sys.executable, "-c", program, loan_run.bundle, holdout, tmp_path / "a.csv"]
    assert subprocess.run(command).returncode == -signal.SIGKILL
    assert not list(tmp_path.iterdir())
