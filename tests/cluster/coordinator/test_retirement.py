"""`coordinator --retire-after` replaces lost voters, but never moves the saved step back."""

import time
from contextlib import ExitStack

import pytest

from exactring.cluster.run_reader import open_run
from tests.support.commands import (
    ENDLESS_STEP_COUNT,
    kill_processes,
    list_events,
    run_command,
    start_coordinator,
    start_machine,
    wait_for_progress,
    wait_for_status,
    write_job_file,
)

RETIRE_AFTER_S = 2


def start_machines(stack, url, directory, names, *options):
    return [start_machine(stack, url, directory / name, *options) for name in names]


def start_unattended_coordinator(stack, directory, name):
    job = write_job_file(directory / "job.toml", ENDLESS_STEP_COUNT)
    options = "--backup", directory / "backup", "--backup-interval", 1, "--failure-timeout", 2
    return start_coordinator(
        stack, job, directory / name, *options, "--retire-after", RETIRE_AFTER_S
    )


@pytest.mark.slow
def test_the_run_continues_from_the_backup_after_all_machines_are_replaced(tmp_path):
    with ExitStack() as stack:
        _, url = start_unattended_coordinator(stack, tmp_path, "run")
        machines = start_machines(stack, url, tmp_path, "ab")
        before = wait_for_status(url, lambda status: status.backup_step and status.saved_step)
        ledger = open_run(url).read_ledger()
        kill_processes(machines)
        wait_for_status(url, lambda status: status.state == "paused")
        time.sleep(2 * RETIRE_AFTER_S)
        assert not list_events(tmp_path / "run", "retired")  # no machine could take their place

        start_machines(stack, url, tmp_path, "cd")
        after = wait_for_status(url, lambda status: status.saved_step is not None)
        assert after.saved_step >= before.saved_step and after.run_id == before.run_id
        assert wait_for_progress(url).run_id == after.run_id
        assert open_run(url).read_ledger().startswith(ledger)
        assert [item["machines"] for item in list_events(tmp_path / "run", "retired")] == [
            ["a", "b"]
        ]
        assert list_events(tmp_path / "run", "generation_started")[-1]["source"] != "initial"

        start_machines(stack, url, tmp_path, "a", "--workers", 2)
        wait_for_status(url, lambda status: status.state == "running" and status.worker_count == 4)
        assert len(list((tmp_path / "a").glob("history.retired-*"))) == 1


@pytest.mark.slow
def test_voters_that_alone_know_the_last_save_are_not_retired(tmp_path):
    with ExitStack() as stack:
        coordinator, url = start_unattended_coordinator(stack, tmp_path, "lost")
        machines = start_machines(stack, url, tmp_path, "ab")
        before = wait_for_status(url, lambda status: status.backup_step and status.saved_step)
        kill_processes([coordinator, *machines])
        _, url = start_unattended_coordinator(stack, tmp_path, "empty")
        start_machines(stack, url, tmp_path, "cd")
        wait_for_status(url, lambda status: status.state == "paused" and status.machine_count == 2)
        time.sleep(3 * RETIRE_AFTER_S)
        assert not list_events(tmp_path / "empty", "retired")
        start_machines(stack, url, tmp_path, "ab")
        assert wait_for_progress(url).run_id == before.run_id


@pytest.mark.parametrize("value", ["0", "nan"])
def test_an_invalid_timeout_is_refused(tmp_path, value):
    arguments = write_job_file(tmp_path / "job.toml"), "--run-dir", tmp_path / "run"
    options = "--listen", "127.0.0.1:0", "--retire-after", value
    assert "retire_after = " in run_command("coordinator", *arguments, *options, exit_code=2).stderr
