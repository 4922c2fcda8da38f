"""A fault that all forks of one process share must not confirm its own mismatch."""

import json
from contextlib import ExitStack

import pytest

from tests.faults.planted_bugs import build_command
from tests.support import commands
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    list_events,
    run_command,
    start_coordinator,
    start_machine,
    write_job_file,
)

# Like a flipped bit, the patch is in the memory of `worker`, and in no new interpreter.
FAULTY_COMMAND = build_command("step-applied-twice")


@pytest.mark.slow
def test_fault_in_the_parent_of_all_runners_gives_no_mismatch(tmp_path, monkeypatch):
    job, run, bundle = write_job_file(tmp_path / "job.toml"), tmp_path / "run", tmp_path / "bundle"
    run_command("train", job, "--run-dir", run, "--archive-interval", 4, "--threads", 1)
    run_command("export", run, "--output", bundle)
    with ExitStack() as stack:
        options = "--parallel-intervals", 3, "--exit-when-done"
        coordinator, url = start_coordinator(stack, bundle, tmp_path / "audit", *options)
        monkeypatch.setattr(commands, "COMMAND", FAULTY_COMMAND)
        machine = start_machine(stack, url, tmp_path / "a", "--exit-when-done")
        assert json.load(coordinator.stdout)["verdict"] == "complete"
        assert machine.wait(COMMAND_TIMEOUT_S) == 0
    assert len(list_events(tmp_path / "audit", "check_failed")) == 1
