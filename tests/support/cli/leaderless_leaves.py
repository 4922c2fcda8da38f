"""Helpers that cli/test_leaderless_leaves.py shares with other tests."""

from tests.support.cli.run_switching import TIMEOUT_S


def terminate_machines(machines):
    for machine in machines:
        machine.terminate()
    assert [machine.wait(TIMEOUT_S) for machine in machines] == [0] * len(machines)
