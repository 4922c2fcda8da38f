"""A closed or full standard stream changes neither another stream nor the exit codes."""

import json
import subprocess

import pytest

from tests.support.commands import COMMAND, COMMAND_TIMEOUT_S, write_job_file


def run_redirected(redirections, *arguments):
    command = ["sh", "-c", f'exec "$@" {redirections}', "sh", *COMMAND, *arguments]
    return subprocess.run(command, capture_output=True, timeout=COMMAND_TIMEOUT_S)


@pytest.mark.parametrize("unbuffered", ["", "1"])
def test_a_full_standard_output_gives_exit_code_1(monkeypatch, unbuffered):
    monkeypatch.setenv("PYTHONUNBUFFERED", unbuffered)
    result = run_redirected(">/dev/full", "--version")
    assert (result.returncode, result.stderr) == (1, b"error: [Errno 28] No space left on device\n")


@pytest.mark.parametrize("redirections", ["2>&-", "<&- >&- 2>&-"])
def test_train_finishes_with_closed_streams(tmp_path, redirections):
    job = write_job_file(tmp_path / "job.toml")
    result = run_redirected(redirections, "train", job, "--run-dir", tmp_path / "run", "--json")
    assert result.returncode == 0
    if redirections == "2>&-":
        assert json.loads(result.stdout)["state"] == "finished"
