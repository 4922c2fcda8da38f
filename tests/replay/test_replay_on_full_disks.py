"""A machine without room for snapshots still stops, and completes, a parallel replay."""

import sys
from contextlib import ExitStack

import pytest

from tests.support import commands
from tests.support.commands import (
    run_command,
    run_json_command,
    start_coordinator,
    start_machine,
    wait_for_status,
    write_job_file,
)

# Chunk files cannot be written, and step 7 waits for a stop.
PROGRAM = """
import errno, time
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.cli.main import main
from exactring.replay.intervals.runner import IntervalRunner

def write_chunks(*_):
    raise OSError(errno.ENOSPC, "full")

def wait_for_stop(runner, trainer):
    while trainer.step == 6 and not runner._is_stopping:
        time.sleep(0.01)

CheckpointStore.write_chunks, IntervalRunner._resize_pool = write_chunks, wait_for_stop
main()
"""


@pytest.mark.slow
@pytest.mark.parametrize("has_until_step", [False, True])
def test_replay_stops_without_room_for_its_snapshots(tmp_path, monkeypatch, has_until_step):
    job, run, bundle = write_job_file(tmp_path / "job.toml"), tmp_path / "run", tmp_path / "bundle"
    interval = 4 if has_until_step else 10
    run_command("train", job, "--run-dir", run, "--archive-interval", interval, "--threads", 1)
    run_command("export", run, "--output", bundle)
    with ExitStack() as stack:
        options = ["--parallel-intervals", 2] + ["--until-step", 5] * has_until_step
        coordinator, url = start_coordinator(stack, bundle, tmp_path / "audit", *options)
        with monkeypatch.context() as patch:
            patch.setattr(commands, "COMMAND", [sys.executable, "-c", PROGRAM])
            patch.setenv("OPENBLAS_NUM_THREADS", "1")
            machine = start_machine(stack, url, tmp_path / "a", "--threads", 1)
        if not has_until_step:
            wait_for_status(url, lambda status: status.samples_per_second)
            assert run_json_command("stop", url)["state"] == "stopped"
        status = wait_for_status(url, lambda status: status.state in ("stopped", "paused"))
        assert (status.state, status.machine_count) == ("stopped", 1)
        assert status.saved_step == (5 if has_until_step else None)
        assert (coordinator.poll(), machine.poll()) == (None, None)
