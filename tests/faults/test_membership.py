"""Replicas that are rebuilt while training runs, and the probation of joiners."""

import signal

import pytest

from exactring.cluster.control.copies.placement import sort_into_holder_order
from tests.faults.disks import list_events
from tests.faults.planted_bugs import build_command
from tests.faults.processes import PRODUCT
from tests.faults.workloads import Workload
from tests.support.faults.held_joins import alternate_crashes
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

# 51 MB of state. One machine's share is more than a generation copies before its first step.
LARGE_WORKLOAD = Workload(cardinalities=(50, 400_000))
LARGE_OPTIONS = ("--save-interval", 0.5)


def list_holder_neighbours(cluster, name):
    names = sort_into_holder_order(cluster.machines)
    return names[names.index(name) - 1], names[(names.index(name) + 1) % len(names)]


def count_moves(cluster):
    ends = list_events(cluster, "generation_ended")
    return sum(event["reason"] == "chunks were moved" for event in ends)


def assert_only_memory_was_used(cluster):
    sources = [event["source"] for event in list_events(cluster, "generation_started")]
    assert set(sources[sources.index("memory") :]) == {"memory"}


def test_training_and_saves_go_on_while_replicas_are_rebuilt(start_cluster):
    cluster = start_cluster(LARGE_WORKLOAD, machine_count=5, options=LARGE_OPTIONS)
    cluster.arm_failpoint("prefetch.before_report", "block")
    cluster.kill_hosts("machine-1")
    cluster.wait_for_all_machines()
    assert count_moves(cluster) == 0
    cluster.disarm_failpoint("prefetch.before_report")
    wait_until(lambda: count_moves(cluster) == 1)
    cluster.wait_for_all_machines()
    # These two and machine-1 were the only holders of some chunks before the rebuild.
    cluster.kill_hosts(*list_holder_neighbours(cluster, "machine-1"))
    cluster.finish()
    assert_only_memory_was_used(cluster)


@pytest.mark.parametrize("workload", [None, LARGE_WORKLOAD], ids=["small", "large"])
def test_postponed_joiner_enters_with_the_next_crash(start_cluster, workload):
    cluster = start_cluster(workload, machine_count=5, options=LARGE_OPTIONS)
    cluster.kill_hosts("coordinator-0")
    cluster.product_command = build_command("postponed-joins")
    cluster.start_hosts("coordinator-0")
    cluster.wait_for_all_machines()
    cluster.kill_hosts("machine-1")
    cluster.wait_for_sustained_progress(machine_count=4)
    wait_until(lambda: workload is None or count_moves(cluster))
    finished_count = len(list_events(cluster, "preparation_finished"))
    cluster.start_hosts("machine-1")
    wait_until(lambda: len(list_events(cluster, "preparation_finished")) > finished_count)
    cluster.wait_for_progress(machine_count=4)
    started_count = len(list_events(cluster, "generation_started"))
    cluster.kill_hosts("machine-3")
    cluster.wait_for_progress(machine_count=4, missing_machines=["machine-3"])
    assert list_events(cluster, "generation_started")[started_count]["machine_count"] == 4
    cluster.finish()
    assert_only_memory_was_used(cluster)


def test_a_save_with_a_missing_replica_survives_the_loss_of_another_disk(start_cluster):
    cluster = start_cluster(LARGE_WORKLOAD, machine_count=5, options=LARGE_OPTIONS)
    cluster.arm_failpoint("prefetch.before_report", "block")
    cluster.kill_hosts("machine-1")
    cluster.wait_for_all_machines()
    assert count_moves(cluster) == 0
    cluster.kill_hosts("machine-0", "machine-2", "machine-3", "machine-4")
    cluster.audit_machines()
    cluster.disarm_failpoint("prefetch.before_report")
    lost = "machine-1", list_holder_neighbours(cluster, "machine-1")[0]
    cluster.start_hosts(*(name for name in cluster.machines if name not in lost))
    cluster.finish()
    sources = [event["source"] for event in list_events(cluster, "generation_started")]
    assert "disk" in sources and "initial" not in sources[sources.index("memory") :]


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_worker_fails_at_each_phase_of_a_preparation(start_cluster, action):
    cluster = start_cluster(LARGE_WORKLOAD, machine_count=4, options=LARGE_OPTIONS)
    for failpoint, skip_count in [
        ("probation.start", 0),
        ("prefetch.serve", 3),
        ("prefetch.receive", 3),
        ("prefetch.before_report", 0),
        ("prefetch.last_round", 3),
    ]:
        cluster.arm_failpoint(failpoint, f"{action} {skip_count}")
        cluster.kill_hosts("machine-1")
        cluster.start_hosts("machine-1")
        cluster.wait_for_failpoint(failpoint)
        cluster.wait_for_progress()
        cluster.signal_hosts(signal.SIGCONT, cluster.machines)
        cluster.wait_for_all_machines()
    cluster.finish()
    assert_only_memory_was_used(cluster)


def test_no_step_waits_for_a_joiner_in_its_probation(start_cluster):
    cluster = start_cluster(machine_count=3)
    generation_count = len(list_events(cluster, "generation_started"))
    cluster.arm_failpoint("probation.start", "block")
    cluster.start_hosts("machine-3")
    wait_until(lambda: list_events(cluster, "preparation_started"))
    cluster.wait_for_progress(machine_count=3)
    assert len(list_events(cluster, "generation_started")) == generation_count
    cluster.kill_hosts("machine-0")
    cluster.wait_for_progress(machine_count=2)
    cluster.disarm_failpoint("probation.start")
    cluster.finish()


# Limits the address space to what the worker has when its probation starts, and a little more.
LOW_MEMORY_PRODUCT = """
import resource, sys, psutil
from exactring.cli.main import main
from exactring.cluster.worker.leader import probation

def limit_memory():
    limit = psutil.Process().memory_info().vms + (48 << 20)
    if resource.getrlimit(resource.RLIMIT_AS)[0] == resource.RLIM_INFINITY:
        resource.setrlimit(resource.RLIMIT_AS, (limit, limit))

probation.run_known_answer_test = limit_memory
main()
"""


@pytest.mark.parametrize(
    ("command", "advertised_host", "expected_reason"),
    [
        ((PRODUCT[0], "-c", LOW_MEMORY_PRODUCT), "machine-3", "memory"),
        (("prlimit", "--nofile=32", *PRODUCT), "machine-3", "file descriptors"),
        (PRODUCT, "no-listener", "cannot connect to its advertised address"),
    ],
    ids=["memory", "descriptors", "address"],
)
def test_a_joiner_that_fails_its_probation_is_named_and_stops_nothing(
    start_cluster, command, advertised_host, expected_reason
):
    cluster = start_cluster(machine_count=3)
    generation_count = len(list_events(cluster, "generation_started"))
    cluster.product_command = command
    address = cluster.network.get_address(advertised_host)
    cluster.start_hosts("machine-3", options=("--advertise", address))
    wait_until(lambda: len(list_events(cluster, "quarantined")) >= 2)
    cluster.wait_for_progress(machine_count=3)
    for event in list_events(cluster, "quarantined"):
        assert event["machine"] == "machine-3" and expected_reason in event["reason"]
    assert len(list_events(cluster, "generation_started")) == generation_count
    cluster.kill_hosts("machine-3")
    cluster.finish()


@pytest.mark.parametrize("holder_distance", [1, 3], ids=["source", "other"])
def test_prefetched_joiner_takes_the_rank_of_the_next_crashed_machine(
    start_cluster, holder_distance
):
    """At a distance of 1, the joiner and one other machine are the last holders of some chunks."""
    options = (*LARGE_OPTIONS, "--check-mode", "paired")
    cluster = start_cluster(LARGE_WORKLOAD, machine_count=6, options=options)
    names = sort_into_holder_order(cluster.machines)
    alternate_crashes(cluster, names[0], names[holder_distance])
    cluster.finish()
    assert_only_memory_was_used(cluster)
