"""The runner of an interval is restarted if it is blocked, but not if its step is long."""

from contextlib import ExitStack

import pytest

from exactring.cluster.run_reader import open_run
from tests.support import commands
from tests.support.waiting import wait_until

# 60 failure timeouts are 15 s. The first step of all runs STATEMENT.
PROGRAM = """
import time
from exactring.step.local_trainer import LocalTrainer
from tests.faults.planted_bugs import count_across_restarts

def run_step(trainer, run_step=LocalTrainer.run_step, call_counts=count_across_restarts()):
    deadline_s = time.monotonic() + 25
    if next(call_counts) == 0:
        STATEMENT
    return run_step(trainer)

LocalTrainer.run_step = run_step
import exactring.__main__
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    ("statement", "restart_count"),
    [("time.sleep(3600)", 1), ("while time.monotonic() < deadline_s: time.sleep(0.001)", 0)],
    ids=["blocked", "long"],
)
def test_only_a_blocked_runner_is_restarted(
    loan_run, tmp_path, monkeypatch, capfd, statement, restart_count
):
    with ExitStack() as stack:
        options = "--parallel-intervals", 2, "--failure-timeout", 0.25
        _, url = commands.start_coordinator(stack, loan_run.bundle, tmp_path / "replay", *options)
        program = PROGRAM.replace("STATEMENT", statement)
        monkeypatch.setattr(commands, "COMMAND", [commands.COMMAND[0], "-c", program])
        commands.start_machine(stack, url, tmp_path / "a", "--threads", 1)
        commands.wait_for_status(url, lambda status: status.machine_count)
        wait_until(lambda: open_run(url).read_status().state == "finished", 120, 0.2)
    assert capfd.readouterr().err.count("the runner is blocked") == restart_count
