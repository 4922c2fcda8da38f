"""Helpers that faults/test_failpoints.py shares with other tests."""


def trigger_failpoint(scenario, name, action="kill"):
    scenario.arm_failpoint(name, action)
    scenario.wait_for_failpoint(name)
