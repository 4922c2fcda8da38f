"""Helpers that faults/test_integrity.py shares with other tests."""

from tests.faults.disks import read_event_log
from tests.faults.planted_bugs import build_command
from tests.support.waiting import wait_until


def list_event_machines(cluster, name):
    events = read_event_log(cluster.get_directory("coordinator-0"))
    return [event.get("machine") for event in events if event["event"] == name]


def finish_after_faulty_machine(cluster, bug):
    """Add a machine with the planted bug, which must be blamed twice and then excluded."""
    cluster.product_command = build_command(bug)
    cluster.start_hosts("machine-3")
    wait_until(lambda: list_event_machines(cluster, "machine_excluded"), 60)
    cluster.wait_for_sustained_progress(worker_count=3)
    cluster.kill_hosts("machine-3")
    cluster.finish()
    assert list_event_machines(cluster, "machine_blamed") == ["machine-3"] * 2
