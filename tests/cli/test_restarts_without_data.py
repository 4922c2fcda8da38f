"""A coordinator starts while its dataset, or that of its machines, cannot be read."""

import sys
from contextlib import ExitStack

import pytest

from exactring.cluster.client import CoordinatorClient
from exactring.cluster.run_reader import open_run
from exactring.storage.directories.run_directory import CLUSTER_FILE
from tests.support import commands
from tests.support.cli.run_switching import write_dataset_job
from tests.support.commands import (
    list_events,
    run_command,
    start_coordinator,
    start_machine,
    wait_for_status,
)
from tests.support.waiting import wait_until

FAILING_READ_PROGRAM = """
import errno, os, sys
from exactring.cli.main import main

def fail_open(event, arguments, name=sys.argv.pop(1)):
    if event == "open" and str(arguments[0]).endswith(name):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

sys.addaudithook(fail_open)
main()
"""


@pytest.mark.parametrize(
    "name", ["vocabulary-0.txt", "schema.json", "distributions.json", "checksums.json"]
)
def test_an_outage_of_a_preprocessing_file_is_no_usage_error(tmp_path, monkeypatch, name):
    job = write_dataset_job(tmp_path, 0)
    monkeypatch.setattr(commands, "COMMAND", [sys.executable, "-c", FAILING_READ_PROGRAM, name])
    options = "--run-dir", tmp_path / "run", "--listen", "127.0.0.1:0"
    message = run_command("coordinator", job, *options, exit_code=1).stderr
    assert "Input/output error" in message and "Traceback" not in message


@pytest.mark.slow
def test_a_finished_run_ends_its_pause_when_a_late_holder_returns(tmp_path):
    job, _ = (write_dataset_job(tmp_path, week) for week in (0, 1))
    job.write_text(job.read_text().replace("[8]", "[700, 700]"))
    run_directory, copy_options = tmp_path / "coordinator", ("--replicas", 2, "--spare-copies", 0)
    directories = [tmp_path / name for name in "abcdefghi"]
    with ExitStack() as stack:
        options = *copy_options, "--min-workers", len(directories)
        coordinator, url = start_coordinator(stack, job, run_directory, *options)
        for directory in directories:
            start_machine(stack, url, directory, "--threads", 1)
        wait_for_status(url, lambda status: status.state == "finished")
        holders = CoordinatorClient(url).read_checkpoint_holders().machines
        late_directories = {tmp_path / item.machine for item in holders if 0 in item.chunk_indices}
        coordinator.kill()
    (run_directory / CLUSTER_FILE).unlink(missing_ok=True)
    with ExitStack() as stack:
        _, url = start_coordinator(stack, job, run_directory, *copy_options, "--failure-timeout", 1)
        options = "--data", tmp_path / "data-1", "--threads", 1
        for directory in set(directories) - late_directories:
            start_machine(stack, url, directory, *options)

        def has_long_quarantines():
            events = list_events(run_directory, "quarantined")
            return len({item["machine"] for item in events if item["duration_s"] >= 32}) >= 5

        wait_until(has_long_quarantines, 90)
        for directory in late_directories:
            start_machine(stack, url, directory, *options)
        wait_until(lambda: open_run(url).read_status().state == "finished", 25)
