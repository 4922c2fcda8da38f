"""examples/weekly_mlflow.py logs a week to a local store, and contacts no other host."""

import os
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from tests.support.commands import COMMAND_TIMEOUT_S, run_json_command

EXAMPLE_PATH = Path(__file__).parents[2] / "examples/weekly_mlflow.py"
# Ends the process before it looks up or connects to any host but this one.
GUARDED_MAIN = """
import os, runpy, sys

def check_host(event, arguments):
    if event in ("socket.getaddrinfo", "socket.gethostbyname"):
        host = arguments[0]
    elif event in ("socket.connect", "socket.sendto") and isinstance(arguments[1], tuple):
        host = arguments[1][0]
    else:
        return
    if host not in ("127.0.0.1", "::1", "localhost"):
        print(f"{event} for {host}", file=sys.stderr, flush=True)
        os._exit(99)

sys.addaudithook(check_host)
del sys.argv[0]
runpy.run_path(sys.argv[0], run_name="__main__")
assert sys.modules["mlflow.environment_variables"].MLFLOW_DISABLE_TELEMETRY.get()
"""


@pytest.mark.slow
def test_the_week_is_logged_and_can_be_repeated(tmp_path):
    for _ in range(2):
        result = subprocess.run(
            [sys.executable, "-c", GUARDED_MAIN, EXAMPLE_PATH, "week"],
            cwd=tmp_path,
            env=os.environ | {"OMP_NUM_THREADS": "1"},
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_S,
        )
        assert result.returncode == 0, result.stderr
    assert os.listdir(tmp_path) == ["week"]
    verification = run_json_command("verify", tmp_path / "week/bundle")
    assert verification["signer"] is not None
    assert verification["step"] == run_json_command("status", tmp_path / "week/run")["best_step"]
    with closing(sqlite3.connect(tmp_path / "week/mlflow.db")) as store:
        runs = store.execute("SELECT run_uuid, status FROM runs").fetchall()
        assert [status for _, status in runs] == ["FINISHED", "FINISHED"]
        for run_id, _ in runs:
            tags, parameters, metrics = (
                dict(store.execute(f"SELECT key, value FROM {table} WHERE run_uuid = ?", [run_id]))
                for table in ("tags", "params", "latest_metrics")
            )
            assert tags["bundle_hash"] == verification["bundle_hash"]
            assert tags["replay_verdict"] == "complete"
            assert parameters["job_hash"] == verification["job_hash"]
            assert metrics.keys() >= {"loss", "validation_log_loss", "holdout_log_loss"}
            assert metrics["holdout_auc"] > 0.6
    assert len(list(tmp_path.glob("week/artifacts/*/artifacts/job.toml"))) == 2
