"""A repeated `coordinator --output` records the export that its predecessor has written."""

from contextlib import ExitStack

import pytest

from exactring.storage.directories.stored_runs import is_run_exported
from tests.support.cluster.job_endings import use_prelude
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    kill_processes,
    run_command,
    start_coordinator,
    start_machine,
    write_job_file,
)

pytestmark = pytest.mark.slow

KILL_AT_REPORT = """
import os, signal
from exactring.cluster.coordinator import http_api

async def kill_process(*_):
    os.kill(os.getpid(), signal.SIGKILL)

http_api._post_exported = kill_process
"""


@pytest.mark.parametrize("keeps_run_directory", [True, False])
def test_run_counts_as_exported_after_a_kill_right_after_its_bundle(
    tmp_path, monkeypatch, keeps_run_directory
):
    job, run = write_job_file(tmp_path / "job.toml"), tmp_path / "run"
    options = "--output", tmp_path / "bundle", "--exit-when-done"
    with ExitStack() as stack:
        use_prelude(monkeypatch, KILL_AT_REPORT)
        coordinator, url = start_coordinator(stack, job, run, *options)
        monkeypatch.undo()
        machines = [start_machine(stack, url, tmp_path / x, "--exit-when-done") for x in "ab"]
        coordinator.wait(COMMAND_TIMEOUT_S)
        listen = "--listen", url.removeprefix("http://")
        run = run if keeps_run_directory else tmp_path / "empty"
        run_command("coordinator", job, "--run-dir", run, *listen, *options)
        assert [machine.wait(COMMAND_TIMEOUT_S) for machine in machines] == [0, 0]
    assert is_run_exported(tmp_path / "a") and is_run_exported(tmp_path / "b")


def test_command_succeeds_if_too_few_voters_are_left_to_record_the_export(tmp_path, monkeypatch):
    job = write_job_file(tmp_path / "job.toml")
    options = "--output", tmp_path / "bundle", "--exit-when-done", "--failure-timeout", 2
    with ExitStack() as stack:
        use_prelude(monkeypatch, KILL_AT_REPORT)
        coordinator, url = start_coordinator(
            stack, job, tmp_path / "run", *options, "--min-workers", 3
        )
        monkeypatch.undo()
        machines = [start_machine(stack, url, tmp_path / x, "--exit-when-done") for x in "abc"]
        coordinator.wait(COMMAND_TIMEOUT_S)
        kill_processes([machines.pop()])  # an empty store needs every voter
        listen = "--listen", url.removeprefix("http://")
        run_command("coordinator", job, "--run-dir", tmp_path / "empty", *listen, *options)
        assert [machine.wait(COMMAND_TIMEOUT_S) for machine in machines] == [0, 0]
