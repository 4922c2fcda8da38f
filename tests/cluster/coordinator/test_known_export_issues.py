"""Open bugs of `coordinator --output`."""

from contextlib import ExitStack

import pytest

from exactring.storage.directories.stored_runs import is_run_exported
from tests.support.cluster.job_endings import use_prelude
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a repetition has no leader to record the export"
)
def test_run_counts_as_exported_after_a_kill_right_after_its_bundle(tmp_path, monkeypatch):
    job, run = write_job_file(tmp_path / "job.toml"), tmp_path / "run"
    options = "--output", tmp_path / "bundle", "--exit-when-done"
    with ExitStack() as stack:
        use_prelude(monkeypatch, KILL_AT_REPORT)
        coordinator, url = start_coordinator(stack, job, run, *options)
        monkeypatch.undo()
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        coordinator.wait(COMMAND_TIMEOUT_S)
        listen = "--listen", url.removeprefix("http://")
        run_command("coordinator", job, "--run-dir", run, *listen, *options)
    assert is_run_exported(tmp_path / "a")
