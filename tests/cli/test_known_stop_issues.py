"""Open limits of `stop` on the directory of `train`. Each test has the ideal result."""

import shutil
import subprocess
from contextlib import suppress

import pytest

from exactring import api
from exactring.cluster.client import UnavailableError
from exactring.cluster.run_reader import open_run
from tests.support import commands
from tests.support.commands import write_job_file
from tests.support.waiting import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`train` has no lock while it loads")
def test_successful_stop_binds_a_train_command_that_is_loading(tmp_path, monkeypatch):
    job, run = write_job_file(tmp_path / "job.toml"), tmp_path / "run"
    api.train(job, run, threads=1, options=api.RunOptions(until_step=5))
    load_run_settings, stopped_steps = api.load_run_settings, []

    def load_and_stop(*arguments, **options):
        settings = load_run_settings(*arguments, **options)
        with suppress(UnavailableError):  # a stop that fails promises nothing
            stopped_steps.append(open_run(run).stop_job(0.1).saved_step)
        return settings

    monkeypatch.setattr(api, "load_run_settings", load_and_stop)
    saved_step = api.train(job, run, threads=1).saved_step
    assert stopped_steps in ([], [saved_step])


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stored status has no backup")
def test_repeated_stop_fails_while_the_last_backup_is_missing(tmp_path):
    job = write_job_file(tmp_path / "job.toml", commands.ENDLESS_STEP_COUNT)
    run, backup = tmp_path / "run", tmp_path / "backup"

    def replace_backup_with_file():
        """An upload may create the directory again between the two calls."""
        shutil.rmtree(backup, ignore_errors=True)
        with suppress(FileExistsError):
            backup.touch(exist_ok=False)
        return backup.is_file()

    options = "--run-dir", run, "--backup", backup, "--threads", 1, "--failure-timeout", 1
    with commands.start_command("train", job, *options) as process:
        commands.wait_for_status(run, lambda status: status.backup_step is not None)
        wait_until(replace_backup_with_file)
        commands.run_command("stop", run, "--timeout", 60, exit_code=5)
        process.wait(commands.COMMAND_TIMEOUT_S)
    command = [*commands.COMMAND, "stop", run]
    assert subprocess.run(command, timeout=commands.COMMAND_TIMEOUT_S).returncode in (1, 5)
