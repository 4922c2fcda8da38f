"""A coordinator with damaged options, and what its directory says after its end."""

import signal
import subprocess
from contextlib import ExitStack, suppress

import pytest

from tests.support.backups import flip_bit
from tests.support.cli.job_edits import prepare_customers, write_customer_job
from tests.support.cluster.job_endings import use_prelude
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    list_events,
    run_json_command,
    start_coordinator,
    start_machine,
    write_job_file,
)

pytestmark = pytest.mark.slow

STALL_TIMEOUT_S = 30  # 30 failure timeouts; the watchdog ends two terms in 24
FLIP_PRELUDE = """
from exactring.cluster.coordinator.candidate import Candidate
initialize = Candidate.__init__

def initialize_and_flip(self, settings, *arguments):
    initialize(self, settings, *arguments)
    vars(settings.run.options)["min_workers"] ^= 1 << 6

Candidate.__init__ = initialize_and_flip
"""


def require_exit_code(process, expected):
    if (exit_code := process.wait(COMMAND_TIMEOUT_S)) != expected:
        raise RuntimeError(f"{exit_code=}, {expected=}")


def test_a_flipped_bit_in_the_coordinator_does_not_stall_the_job(tmp_path, monkeypatch):
    job, options = write_job_file(tmp_path / "job.toml"), ("--failure-timeout", 1)
    with ExitStack() as stack:
        use_prelude(monkeypatch, FLIP_PRELUDE)
        coordinator, url = start_coordinator(
            stack, job, tmp_path / "run", *options, "--exit-when-done"
        )
        monkeypatch.undo()
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        with suppress(subprocess.TimeoutExpired):
            coordinator.wait(STALL_TIMEOUT_S)
        assert coordinator.returncode is not None  # it has finished, or exited for a restart


def test_a_reader_sees_that_altered_data_has_failed_the_job(tmp_path):
    prepare_customers(tmp_path, "dataset", 100)
    job = write_customer_job(tmp_path / "job.toml")
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, job, tmp_path / "run")
        flip_bit(tmp_path / "dataset/records.bin", 100)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        require_exit_code(coordinator, 2)
    assert run_json_command("status", tmp_path / "run")["state"] == "failed"


@pytest.mark.parametrize("is_killed", [False, True])
def test_each_published_archive_has_a_saved_event(tmp_path, monkeypatch, is_killed):
    arguments = write_job_file(tmp_path / "job.toml"), tmp_path / "run"
    arguments += "--archive-interval", 1, "--exit-when-done"
    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))
    if is_killed:
        (tmp_path / "coordinator.after_record").write_text("kill 5")
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, *arguments)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        if is_killed:
            require_exit_code(coordinator, -signal.SIGKILL)
            listen_options = "--listen", url.removeprefix("http://")
            coordinator, _ = start_coordinator(stack, *arguments, *listen_options)
        require_exit_code(coordinator, 0)
    events = list_events(tmp_path / "run", "saved")
    assert {event["step"] for event in events} >= set(range(1, 13))
    assert sum(len(event["step_durations_s"]) for event in events) >= 12
