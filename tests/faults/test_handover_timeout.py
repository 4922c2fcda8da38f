"""A handover that waits for a crashed machine ends within its timeout."""

import signal
import time

import psutil
import pytest

TIMEOUT_S = 25
NOTICE_S = 30


@pytest.mark.slow
def test_leaving_machines_exit_within_the_notice_if_a_crashed_one_never_returns(start_cluster):
    cluster = start_cluster(machine_count=5)
    crashed_machine, _, *leaving_machines = cluster.machines
    cluster.kill_hosts(crashed_machine)
    cluster.wait_for_all_machines()
    processes = [cluster.processes.pop(machine) for machine in leaving_machines]
    started_at_s = time.monotonic()
    for process in processes:
        process.leader.terminate()
    assert [process.wait_for_exit() for process in processes] == [6] * 3
    assert TIMEOUT_S <= time.monotonic() - started_at_s < NOTICE_S
    cluster.start_hosts(crashed_machine, *leaving_machines)
    cluster.finish()


@pytest.mark.slow
def test_restart_of_killed_workers_does_not_extend_the_timeout(start_cluster):
    cluster = start_cluster(machine_count=3, options=("--failure-timeout", 5))
    leaving_machine, _, paused_machine = cluster.machines
    process = cluster.processes.pop(leaving_machine)
    [worker] = psutil.Process(process.leader.pid).children()
    cluster.signal_hosts(signal.SIGSTOP, [paused_machine])
    started_at_s = time.monotonic()
    process.leader.terminate()
    time.sleep(15)
    worker.kill()
    assert process.wait_for_exit() == 6
    assert TIMEOUT_S <= time.monotonic() - started_at_s < NOTICE_S
    cluster.signal_hosts(signal.SIGCONT, [paused_machine])
    cluster.start_hosts(leaving_machine)
    cluster.finish()


@pytest.mark.slow
def test_leaving_machine_exits_within_the_notice_if_another_is_paused(start_cluster):
    cluster = start_cluster(machine_count=3, options=("--failure-timeout", 5))
    leaving_machine, _, paused_machine = cluster.machines
    process = cluster.processes.pop(leaving_machine)
    cluster.signal_hosts(signal.SIGSTOP, [paused_machine])
    started_at_s = time.monotonic()
    process.leader.terminate()
    assert process.wait_for_exit() == 6
    cluster.signal_hosts(signal.SIGCONT, [paused_machine])
    assert time.monotonic() - started_at_s < NOTICE_S
