"""An outage of the mount of --backup, --output or --validate neither blocks nor fails a job."""

import re
from contextlib import ExitStack

import pytest

from exactring.storage.directories.history import HistoryStore
from tests.support.cli.job_edits import prepare_customers, write_customer_job
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    ENDLESS_STEP_COUNT,
    list_events,
    run_command,
    run_json_command,
    start_coordinator,
    start_machine,
    wait_for_status,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

# Python imports it in the children too. Each call on the mount acts as its file "fault" says.
SITE_MODULE = """
import errno, os, sys, time
from exactring.system import path_probe
path_probe.PROBE_TIMEOUT_S = 3.0
MOUNT = os.environ["TEST_MOUNT"]

def inject_fault(path):
    while not isinstance(path, int) and str(path).startswith(MOUNT + "/"):
        try:
            with open(MOUNT + ".fault") as file:
                action = file.read()
        except FileNotFoundError:
            return
        if action == "fail":
            raise OSError(errno.ENOTCONN, os.strerror(errno.ENOTCONN), str(path))
        time.sleep(0.1)

def wrap_call(call):
    return lambda path, *args, **kwargs: inject_fault(path) or call(path, *args, **kwargs)

os.stat, os.lstat = wrap_call(os.stat), wrap_call(os.lstat)
sys.addaudithook(lambda event, arguments: event == "open" and inject_fault(arguments[0]))
"""


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    directory = tmp_path_factory.mktemp("hung-paths")
    prepare_customers(directory, "dataset", 100)
    return write_customer_job(directory / "job.toml")


@pytest.fixture
def mount(job, tmp_path, monkeypatch):
    (mount := tmp_path / "mount").mkdir()
    (mount / "rows.csv").write_bytes((job.parent / "dataset.csv").read_bytes())
    (tmp_path / "site").mkdir()
    (tmp_path / "site/sitecustomize.py").write_text(SITE_MODULE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"), prepend=":")
    monkeypatch.setenv("TEST_MOUNT", str(mount))
    return mount


def get_path(mount, option):
    return mount / ("rows.csv" if option == "--validate" else "week-1")


@pytest.mark.parametrize("action", ["hang", "fail"])
@pytest.mark.parametrize("option", ["--backup", "--output", "--validate"])
def test_a_coordinator_starts_during_an_outage_and_ends_after_it(
    job, mount, tmp_path, option, action
):
    (fault := mount.with_suffix(".fault")).write_text(action)
    with ExitStack() as stack:
        options = option, get_path(mount, option), "--exit-when-done"
        coordinator, url = start_coordinator(stack, job, tmp_path / "run", *options)
        wait_for_status(url, bool)
        fault.unlink()
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 0


@pytest.mark.parametrize("option", ["--output", "--validate"])
def test_a_mount_that_hangs_at_the_end_gives_exit_code_5(job, mount, tmp_path, monkeypatch, option):
    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))
    (failpoint := tmp_path / "coordinator.after_record").write_text("block")
    with ExitStack() as stack:
        options = option, get_path(mount, option), "--exit-when-done", "--failure-timeout", 2
        coordinator, url = start_coordinator(stack, job, run := tmp_path / "run", *options)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        # No run begins while --output hangs, so its first record is written, and not yet published.
        wait_until(HistoryStore(run).read_published_record, COMMAND_TIMEOUT_S)
        mount.with_suffix(".fault").write_text("hang")
        failpoint.unlink()
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 5
    event = "export_failed" if option == "--output" else "validation_failed"
    assert "has not answered" in list_events(run, event)[-1]["reason"]


def test_a_stop_returns_while_the_validation_hangs(job, mount, tmp_path):
    endless_job = job.with_name("endless.toml")
    endless_job.write_text(re.sub(r"steps = \d+", f"steps = {ENDLESS_STEP_COUNT}", job.read_text()))
    options = "--validate", mount / "rows.csv", "--failure-timeout", 2
    with ExitStack() as stack:
        _, url = start_coordinator(stack, endless_job, tmp_path / "run", *options)
        wait_for_status(url, bool)
        mount.with_suffix(".fault").write_text("hang")
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        wait_for_status(url, lambda status: status.saved_step)
        status = run_json_command("stop", url, "--timeout", 120)
    assert status["state"] == "stopped" and "has not answered" in status["validation_error"]


def test_a_resumed_run_restarts_while_its_backup_hangs(job, mount, tmp_path):
    backup, run = mount / "backup", tmp_path / "run"
    options = "--run-dir", tmp_path / "lost", "--threads", 1, "--until-step", 2
    run_command("train", job, *options, "--backup", backup)
    with ExitStack() as stack:
        options = "--resume", "--exit-when-done"
        coordinator, url = start_coordinator(stack, backup, run, *options, "--until-step", 4)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 0
        mount.with_suffix(".fault").write_text("hang")
        options += "--listen", url.removeprefix("http://")
        assert start_coordinator(stack, backup, run, *options)[0].wait(COMMAND_TIMEOUT_S) == 0


def test_an_output_that_returns_with_other_content_is_refused(job, mount, tmp_path):
    (fault := mount.with_suffix(".fault")).write_text("fail")
    with ExitStack() as stack:
        options = "--output", mount / "rows.csv", "--failure-timeout", 1
        coordinator, url = start_coordinator(stack, job, tmp_path / "run", *options)
        wait_for_status(url, bool)
        fault.unlink()
        assert wait_until(coordinator.poll) == 2
