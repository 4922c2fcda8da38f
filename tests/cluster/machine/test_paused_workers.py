"""A paused worker is killed only if its machine waits for it."""

import subprocess
import sys
from contextlib import ExitStack

import psutil
import pytest

from exactring.cluster.machine.paused_workers import PauseMonitor
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    start_coordinator,
    start_machine,
    wait_for_status,
    write_job_file,
)
from tests.support.waiting import wait_until

HOLD_LOCK = (
    "import fcntl, sys; file = open(sys.argv[1], 'a'); fcntl.flock(file, fcntl.LOCK_EX);"
    "print(flush=True); sys.stdin.read()"
)


def start_lock_user(stack, path):
    command = sys.executable, "-c", HOLD_LOCK, path
    process = psutil.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def pause_process(process):
    process.suspend()
    wait_until(lambda: process.status() == psutil.STATUS_STOPPED)


def test_only_a_paused_holder_of_an_awaited_lock_is_blocking(tmp_path):
    def is_blocking(process, timeout_s=0.0):
        return PauseMonitor(lambda: timeout_s).is_blocking(process.pid, False)

    with ExitStack() as stack:
        holder, other = (start_lock_user(stack, tmp_path / name) for name in "ab")
        for process in (holder, other):
            process.stdout.readline()
            pause_process(process)
        assert not is_blocking(holder)
        start_lock_user(stack, tmp_path / "a")
        wait_until(lambda: is_blocking(holder))
        assert not is_blocking(other)
        assert not is_blocking(holder, timeout_s=3600.0)
        holder.resume()
        assert not is_blocking(holder)


@pytest.mark.slow
def test_a_paused_worker_blocks_neither_the_next_job_nor_sigterm(tmp_path):
    with ExitStack() as stack:
        options = "--failure-timeout", 2, "--min-workers", 3
        job = write_job_file(tmp_path / "1.toml")
        coordinator, url = start_coordinator(stack, job, tmp_path / "run-1", *options)
        start_machine(stack, url, tmp_path / "a", "--threads", 1)
        machine = start_machine(stack, url, tmp_path / "b", "--threads", 1, "--workers", 2)
        wait_for_status(url, lambda status: status.state == "finished")
        coordinator.terminate()
        coordinator.wait(COMMAND_TIMEOUT_S)
        pause_process(paused := psutil.Process(machine.pid).children()[0])
        job, address = write_job_file(tmp_path / "2.toml", seed=8), url.removeprefix("http://")
        start_coordinator(stack, job, tmp_path / "run-2", *options, "--listen", address)
        wait_until(lambda: not paused.is_running(), 60)
        wait_for_status(url, lambda status: status.state == "finished")
        pause_process(psutil.Process(machine.pid).children()[0])
        machine.terminate()
        assert machine.wait(90) == 6  # only one machine remains
