"""A handover that waits for a crashed machine ends within its timeout."""

import time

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
    assert [process.wait_for_exit() for process in processes] == [5] * 3
    assert TIMEOUT_S <= time.monotonic() - started_at_s < NOTICE_S
    cluster.start_hosts(crashed_machine, *leaving_machines)
    cluster.finish()
