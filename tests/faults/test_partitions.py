"""Paused processes that wake up, and networks that drop packets."""

import time

import pytest

from tests.faults import faults
from tests.faults.disks import read_event_log
from tests.faults.recomputation import repeat_with_recomputation
from tests.faults.scenario import FAILURE_TIMEOUT_S

pytestmark = pytest.mark.slow


def test_paused_machines_wake_up(start_cluster):
    cluster = start_cluster(machine_count=4, workers_per_machine=2)
    with faults.pause_hosts(cluster, "machine-0"):
        cluster.wait_for_progress(worker_count=6)
    cluster.wait_for_all_machines()
    with faults.pause_hosts(cluster, *cluster.machines):
        cluster.wait_for_status(lambda status: status["state"] != "running")
    cluster.finish()


def test_paused_leader_wakes_up(start_cluster):
    cluster = start_cluster(machine_count=3, coordinator_count=3)
    for _ in range(2):
        with faults.pause_hosts(cluster, faults.find_leader(cluster)):
            cluster.wait_for_progress()
        cluster.wait_for_all_machines()
    cluster.finish()


def test_paused_sqlite_coordinator_wakes_up(start_cluster):
    cluster = start_cluster(machine_count=3)
    with faults.pause_hosts(cluster, "coordinator-0"):
        cluster.kill_hosts("machine-2")
        time.sleep(3 * FAILURE_TIMEOUT_S)
    cluster.finish()


@pytest.mark.parametrize("direction", ["both", "outgoing", "incoming"])
def test_machine_is_partitioned_from_all_hosts(start_cluster, direction):
    cluster = start_cluster(machine_count=4, is_isolated=True)
    sides = [["machine-1"], [host for host in cluster.hosts if host != "machine-1"]]
    if direction == "incoming":
        sides.reverse()
    faults.partition_network(cluster, *sides, is_one_way=direction != "both")
    cluster.wait_for_progress(worker_count=3)
    faults.heal_network(cluster)
    cluster.finish()


@pytest.mark.parametrize("is_one_way", [False, True], ids=["both", "one-way"])
@repeat_with_recomputation()
def test_single_link_between_machines_is_cut(start_cluster, is_one_way):
    cluster = start_cluster(machine_count=3, workers_per_machine=2, is_isolated=True)
    faults.partition_network(cluster, ["machine-0"], ["machine-1"], is_one_way)
    cluster.wait_for_sustained_progress(worker_count=6)
    events = read_event_log(cluster.get_directory("coordinator-0"))
    assert ["machine-0", "machine-1"] in [event.get("machines") for event in events]
    assert "quarantined" not in [event["event"] for event in events]
    faults.heal_network(cluster)
    cluster.finish()


def test_machine_reaches_only_the_coordinator(start_cluster):
    cluster = start_cluster(machine_count=5, is_isolated=True)
    faults.partition_network(cluster, cluster.machines[:1], cluster.machines[1:])
    cluster.wait_for_sustained_progress(worker_count=4)
    faults.heal_network(cluster)
    cluster.finish()


def test_machine_reaches_only_its_peers(start_cluster):
    cluster = start_cluster(machine_count=4, is_isolated=True)
    faults.partition_network(cluster, ["machine-2"], cluster.coordinators)
    cluster.wait_for_progress(worker_count=3)
    faults.heal_network(cluster)
    cluster.finish()


@pytest.mark.parametrize("machine_count", [5, 7])
def test_leader_is_partitioned_with_a_minority_of_machines(start_cluster, machine_count):
    """A new leader needs four of five machines, or five of seven (fault-model.md)."""
    cluster = start_cluster(machine_count=machine_count, coordinator_count=3, is_isolated=True)
    minority = [faults.find_leader(cluster), "etcd-0", "machine-0", "machine-1"]
    faults.partition_network(cluster, minority)
    if machine_count == 7:
        cluster.wait_for_progress(worker_count=5)
    else:
        cluster.wait_for_status(state="paused", missing_machines=minority[2:])
        cluster.assert_no_progress()
    faults.heal_network(cluster)
    cluster.finish()


@pytest.mark.parametrize("unreachable", ["machines", "etcd_members"])
def test_leader_loses_only_the_machines_or_only_the_store(start_cluster, unreachable):
    cluster = start_cluster(machine_count=3, coordinator_count=3, is_isolated=True)
    leader = faults.find_leader(cluster)
    faults.partition_network(cluster, [leader], getattr(cluster, unreachable))
    cluster.wait_for_all_machines()
    assert faults.find_leader(cluster) != leader
    faults.heal_network(cluster)
    cluster.finish()


def test_leader_reaches_the_store_but_only_a_minority_of_machines(start_cluster):
    cluster = start_cluster(machine_count=5, coordinator_count=3, is_isolated=True)
    faults.partition_network(cluster, [faults.find_leader(cluster)], cluster.machines[:3])
    cluster.wait_for_progress()
    faults.heal_network(cluster)
    cluster.finish()
