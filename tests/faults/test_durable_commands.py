"""A confirmed `stop` or `retire` outlives the leader that has confirmed it."""

import signal

import pytest

from tests.faults import faults
from tests.support.commands import wait_for_status
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


def wait_for_stopped_step(cluster):
    return cluster.wait_for_status(lambda status: status["step"] is not None, state="stopped")


def test_stop_binds_running_followers_and_ends_with_a_restart_of_the_leader(start_cluster):
    cluster = start_cluster(machine_count=3, coordinator_count=2)
    leader = faults.find_leader(cluster)
    (follower,) = set(cluster.coordinators) - {leader}
    with faults.pause_hosts(cluster, *cluster.machines):
        cluster.wait_for_status(machine_count=0)
        cluster.run_product("stop", cluster.urls)
        cluster.kill_hosts(leader)
    wait_for_stopped_step(cluster)
    cluster.assert_no_progress()

    cluster.coordinators.append("coordinator-2")  # it starts between two stops
    cluster.start_hosts("coordinator-2")
    url = cluster.get_url("coordinator-2")
    assert wait_for_status(url, lambda status: status.saved_step is not None).state == "stopped"
    cluster.run_product("stop", url)
    cluster.signal_hosts(signal.SIGTERM, [follower])
    cluster.processes.pop(follower).wait_for_exit()
    wait_for_status(url, lambda status: status.state == "stopped")

    cluster.start_hosts(follower)
    cluster.finish()


def test_retirement_without_a_quorum_outlives_the_coordinator(start_cluster):
    cluster = start_cluster(machine_count=5, options=("--replicas", "all"))
    wait_until(lambda: len(faults.list_voters(cluster)) == 5)
    cluster.kill_hosts("coordinator-0", *cluster.machines[2:])
    for index in (2, 3):
        cluster.start_hosts("coordinator-0")
        cluster.wait_for_status(state="paused", missing_machines=cluster.machines[index:])
        cluster.run_product("retire", cluster.urls, cluster.machines[index])
        cluster.kill_hosts("coordinator-0")
    cluster.start_hosts("coordinator-0")
    cluster.finish()
