"""Crashes in a small cluster whose coordinator holds joins as that of a large one does."""

from tests.faults.disks import list_events
from tests.faults.planted_bugs import build_command
from tests.support.waiting import wait_until


def count_prepared_joins(cluster):
    return sum(event["joiner_count"] for event in list_events(cluster, "preparation_finished"))


def alternate_crashes(cluster, joiner, victim):
    """Each of the two machines enters with the other's crash. One is absent at the end."""
    cluster.kill_hosts("coordinator-0")
    cluster.product_command = build_command("held-joins")
    cluster.start_hosts("coordinator-0")
    cluster.wait_for_all_machines()
    machine_count = len(cluster.machines) - 1
    cluster.kill_hosts(joiner)
    cluster.wait_for_progress(machine_count=machine_count)
    for _ in range(3):
        finished_count = count_prepared_joins(cluster)
        cluster.start_hosts(joiner)
        wait_until(lambda count=finished_count: count_prepared_joins(cluster) > count)
        cluster.wait_for_progress(machine_count=machine_count)
        started_count = len(list_events(cluster, "generation_started"))
        cluster.kill_hosts(victim)
        cluster.wait_for_progress(machine_count=machine_count, missing_machines=[victim])
        started = list_events(cluster, "generation_started")[started_count]
        assert started["machine_count"] == machine_count
        joiner, victim = victim, joiner
