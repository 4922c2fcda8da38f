"""Commands wait for the last backup, and backups outlast faults of their uploaders and leader."""

import json
import signal
import sys
import time
from contextlib import ExitStack

import psutil
import pytest

from exactring.cluster.client import CoordinatorClient, UnavailableError
from exactring.cluster.machine.leave import HANDOVER_TIMEOUT_S
from exactring.cluster.run_reader import open_run
from exactring.storage.directories.history import HistoryStore
from tests.support import commands
from tests.support.backups import train_job
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    ENDLESS_STEP_COUNT,
    list_events,
    run_json_command,
    start_command,
    start_coordinator,
    start_machine,
    wait_for_progress,
    wait_for_status,
    write_job_file,
)
from tests.support.waiting import wait_until

# A coordinator that alters the entry of step 3 in its memory on SIGUSR1.
ALTERING_COORDINATOR = """
import signal, msgspec
from exactring.cli.main import main
from exactring.cluster.control.leader import Leader

leaders = []  # gc.get_objects would break the tuples that other threads are building
Leader.__init__ = lambda self, *items, f=Leader.__init__: leaders.append(self) or f(self, *items)

def alter_entry(*_):
    [leader] = leaders
    msgspec.structs.force_setattr(leader.published.entries[3], "weights_hash", "0" * 64)
    print("altered", flush=True)

signal.signal(signal.SIGUSR1, alter_entry)
main()
"""


@pytest.fixture
def job(tmp_path, monkeypatch):
    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))
    return write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT)


def start_cluster(stack, job, *options):
    """Return the processes, the coordinator first, and the URL once the run is past its backup."""
    directory, options = job.parent, ("--backup", job.parent / "backup", *options)
    coordinator, url = start_coordinator(stack, job, directory / "coordinator", *options)
    machines = [start_machine(stack, url, directory / name) for name in "ab"]
    wait_for_status(url, lambda status: status.backup_step is not None)
    wait_for_progress(url)
    return [coordinator, *machines], url


def test_sigterm_to_train_writes_a_last_backup(job, tmp_path):
    run, backup = tmp_path / "run", tmp_path / "backup"
    with start_command("train", job, "--run-dir", run, "--backup", backup, "--json") as process:
        wait_for_status(run, lambda status: status.backup_step is not None)
        wait_for_progress(run)
        process.terminate()
        status = json.loads(process.communicate(timeout=COMMAND_TIMEOUT_S)[0])
    assert process.returncode == 0
    assert (
        status["saved_step"] == status["backup_step"] == open_run(backup).read_status().saved_step
    )


@pytest.mark.parametrize("do_workers_exit_first", [False, True])
def test_sigterm_to_the_whole_cluster_writes_a_last_backup(job, tmp_path, do_workers_exit_first):
    with ExitStack() as stack:
        processes, _ = start_cluster(stack, job)
        for process in processes[1:]:
            process.terminate()
        for process in processes[1:] if do_workers_exit_first else ():
            process.wait(COMMAND_TIMEOUT_S)
        processes[0].terminate()
        status = json.loads(processes[0].communicate(timeout=COMMAND_TIMEOUT_S)[0])
        assert [process.wait(COMMAND_TIMEOUT_S) for process in processes] == [0, 6, 6]
    # Without voters, the final status cannot confirm saved_step.
    saved_step = HistoryStore(tmp_path / "coordinator").read_published_record().step
    assert status["saved_step"] in (None, saved_step) and status["backup_step"] == saved_step
    assert saved_step == open_run(tmp_path / "backup").read_status().backup_step


@pytest.mark.slow
def test_leaving_machines_wait_for_a_last_backup_beyond_the_handover_timeout(job, tmp_path):
    with ExitStack() as stack:
        (_, *machines), _ = start_cluster(stack, job)
        (tmp_path / "backup.write_shard").write_text("block")
        for machine in machines:
            machine.terminate()
        time.sleep(HANDOVER_TIMEOUT_S + 3)
        assert [machine.poll() for machine in machines] == [None, None]
        (tmp_path / "backup.write_shard").unlink()
        assert [machine.wait(COMMAND_TIMEOUT_S) for machine in machines] == [6, 6]
    saved_step = HistoryStore(tmp_path / "coordinator").read_published_record().step
    assert saved_step == open_run(tmp_path / "backup").read_status().backup_step


def test_stop_waits_for_the_last_backup(job, tmp_path):
    with ExitStack() as stack:
        _, url = start_cluster(stack, job)
        (tmp_path / "backup.write_shard").write_text("block")
        with pytest.raises(UnavailableError, match="the job is still"):
            CoordinatorClient(url).stop_job(timeout_s=0)
        (tmp_path / "backup.write_shard").unlink()
        status = run_json_command("stop", url)
    assert status["saved_step"] == open_run(tmp_path / "backup").read_status().backup_step


@pytest.mark.slow
def test_a_failed_last_backup_has_an_exit_code_and_a_rerun_completes_it(job, tmp_path):
    options = "--backup", tmp_path / "backup", "--until-step", 5, "--failure-timeout", 2
    (tmp_path / "backup.before_manifest").write_text("error")
    status = train_job(job, tmp_path / "run", *options, exit_code=5)
    assert (status["saved_step"], status["backup_step"]) == (5, None)
    assert len(list_events(tmp_path / "run/coordinator", "backup_failed")) > 2
    (tmp_path / "backup.before_manifest").unlink()
    assert train_job(job, tmp_path / "run", *options)["backup_step"] == 5


@pytest.mark.slow
def test_an_upload_ends_when_its_holders_time_out(job, tmp_path):
    with ExitStack() as stack:
        processes, url = start_cluster(stack, job, "--backup-interval", 0, "--failure-timeout", 2)
        (tmp_path / "backup.write_shard").write_text("block")
        step = wait_for_progress(url).saved_step
        workers = [item for p in processes[1:] for item in psutil.Process(p.pid).children()]
        for worker in workers:
            worker.suspend()
        failures = wait_until(lambda: list_events(tmp_path / "coordinator", "backup_failed"))
        assert "it disconnected" in failures[0]["reason"]
        (tmp_path / "backup.write_shard").unlink()
        for worker in workers:
            worker.resume()
        wait_for_status(url, lambda status: (status.backup_step or 0) > step)


@pytest.mark.parametrize("is_read_first", [False, True])
def test_an_altered_entry_in_memory_reaches_no_backup_and_no_reader(
    job, tmp_path, monkeypatch, is_read_first
):
    monkeypatch.setattr(commands, "COMMAND", [sys.executable, "-c", ALTERING_COORDINATOR])
    with ExitStack() as stack:
        (coordinator, *_), url = start_cluster(stack, job, "--backup-interval", 0.5)
        wait_for_status(url, lambda status: (status.saved_step or 0) > 3)
        expected = open_run(url).read_history().entries[3]
        coordinator.send_signal(signal.SIGUSR1)
        assert coordinator.stdout.readline() == b"altered\n"
        assert not is_read_first or open_run(url).read_history().entries[3] == expected
        step = wait_for_progress(url).saved_step
        wait_for_status(url, lambda status: (status.backup_step or 0) > step)
    history = open_run(tmp_path / "backup").read_history()
    assert history.record.step > step and history.entries[3] == expected
