"""A leaving machine whose workers exit before their release starts them again, to ask a leader."""

import sys

import psutil
import pytest

from exactring.cluster.machine.peer_registry import read_peers
from exactring.cluster.replica import Replica
from tests.support import commands
from tests.support.cli.leaderless_leaves import terminate_machines
from tests.support.cli.run_switching import TIMEOUT_S, weeks  # noqa: F401
from tests.support.commands import ENDLESS_STEP_COUNT, wait_for_status, write_job_file
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

OPTIONS = "--workers", 1, "--threads", 1
# SIGTERM arrives during the start, and the request for a switch is written slowly.
EARLY_SIGTERM_PROGRAM = """
import signal, time
from exactring.cluster.launch import machine_programs
load_kernels = machine_programs.load_kernels
def load_after_sigterm():
    signal.raise_signal(signal.SIGTERM)
    load_kernels()
    from exactring.cluster.worker.leader import machine_requests as module
    request_switch = module.request_switch
    module.request_switch = lambda *arguments: time.sleep(2) or request_switch(*arguments)
machine_programs.load_kernels = load_after_sigterm
from exactring.cli.main import main
main()
"""


def pause_worker(machine):
    """Its supervisor kills it after SIGTERM."""
    [worker] = psutil.Process(machine.pid).children()
    worker.suspend()


def test_shutdown_with_a_killed_worker_and_a_coordinator_exits_with_6(tmp_path, weeks):  # noqa: F811
    machines = weeks.start_machines(*OPTIONS)
    with weeks.start_week(write_job_file(tmp_path / "1.toml", ENDLESS_STEP_COUNT), "first"):
        commands.wait_for_progress(weeks.url)
        pause_worker(machines[0])
        terminate_machines(machines, 6)


def test_machine_whose_paused_worker_missed_the_replacements_hands_over(tmp_path, weeks):  # noqa: F811
    machines = weeks.start_machines(*OPTIONS)
    weeks.run_week(write_job_file(tmp_path / "1.toml"), "first")
    with weeks.start_week(write_job_file(tmp_path / "2.toml", seed=2), "second"):
        wait_for_status(weeks.url, lambda status: status.state == "finished")
        terminate_machines(machines[1:], 6)
        pause_worker(machines[0])
        weeks.start_machines(*OPTIONS, names="cd")
        wait_until(lambda: all(read_peers(tmp_path / name).machines for name in "cd"), TIMEOUT_S)
        terminate_machines(machines[:1], 0)
    for name in "cd":
        assert list((tmp_path / name).glob("runs/*/checkpoints/step-*12/*.chunks"))


@pytest.mark.parametrize(("step_count", "exit_code"), [(20, 6), (12, 0)])
def test_machine_that_switches_after_sigterm_hands_over(
    tmp_path,
    weeks,  # noqa: F811
    monkeypatch,
    step_count,
    exit_code,
):
    machines, job = weeks.start_machines(*OPTIONS), write_job_file(tmp_path / "1.toml", step_count)
    weeks.run_week(job, "first", "--until-step", 12)
    terminate_machines(machines, 6)
    weeks.start_machines(*OPTIONS, names="cd")
    with weeks.start_week(write_job_file(tmp_path / "2.toml", seed=2), "second"):
        wait_for_status(weeks.url, lambda status: status.state == "finished")
        command = commands.COMMAND
        monkeypatch.setattr(commands, "COMMAND", [sys.executable, "-c", EARLY_SIGTERM_PROGRAM])
        # It keeps its vote in the first run, whose other voter is down, unless that has finished.
        assert weeks.start_machines(*OPTIONS, names="a")[0].wait(TIMEOUT_S) == exit_code
        monkeypatch.setattr(commands, "COMMAND", command)
    for name in "cd":
        assert list((tmp_path / name).glob("runs/*/checkpoints/step-*12/*.chunks"))
    paths = tmp_path.glob("[cd]/runs/*")
    assert [Replica(path).read_published_record().step for path in paths] == [12, 12]
    if exit_code == 0:
        with weeks.start_week(job, "first-with-a-lost-store"):
            assert wait_for_status(weeks.url, lambda s: s.state == "finished").saved_step == 12
