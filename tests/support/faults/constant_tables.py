"""Helpers that faults/test_constant_tables.py shares with other tests."""

from tests.faults.disks import read_event_log


def count_failed_checks(cluster):
    events = read_event_log(cluster.get_directory("coordinator-0"))
    return sum(event["event"] == "check_failed" for event in events)


def finish_after_flip(cluster):
    cluster.wait_for_step(cluster.find_highest_step() + 150)
    cluster.finish()
