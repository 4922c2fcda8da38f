"""A parallel replay waits through an outage of the dataset's mount."""

import errno
import os
from contextlib import ExitStack

import pytest

from exactring.cluster.run_reader import open_run
from exactring.errors import InputError
from exactring.replay.intervals import loading
from tests.support import commands
from tests.support.waiting import wait_until

FAILING_STEPS = """
from exactring.step.local_trainer import LocalTrainer

def run_step(_):
    raise OSError(116, "Stale file handle")

LocalTrainer.run_step = run_step
import exactring.__main__
"""


def build_failing_read(error_number):
    error_numbers = [error_number] * 3

    def read_records():
        if error_numbers:
            cause = OSError(error_numbers.pop(), os.strerror(error_number))
            raise InputError("cannot read records.bin") from cause
        return "records"

    return read_records


@pytest.mark.parametrize("error_number", [errno.EIO, errno.ESTALE])
def test_a_transient_read_error_is_retried(monkeypatch, error_number):
    monkeypatch.setattr(loading, "RETRY_INTERVAL_S", 0.0)
    assert loading.retry_while_unavailable(build_failing_read(error_number)) == "records"


def test_a_missing_file_is_bad_input():
    with pytest.raises(InputError):
        loading.retry_while_unavailable(build_failing_read(errno.ENOENT))


@pytest.mark.slow
def test_lasting_read_errors_pause_the_replay_and_allow_sigterm(loan_run, tmp_path, monkeypatch):
    with ExitStack() as stack:
        arguments = loan_run.bundle, tmp_path / "replay", "--parallel-intervals", 2
        _, url = commands.start_coordinator(stack, *arguments)
        monkeypatch.setattr(commands, "COMMAND", [commands.COMMAND[0], "-c", FAILING_STEPS])
        worker = commands.start_machine(stack, url, tmp_path / "a", "--threads", 1)
        commands.wait_for_status(url, lambda status: status.machine_count)
        wait_until(lambda: "Stale file handle" in (open_run(url).read_status().reason or ""), 60)
        assert open_run(url).read_status().state == "paused"
        worker.terminate()
        assert worker.wait(45) == 0
