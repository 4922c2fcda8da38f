"""Helpers that cli/test_leaderless_leaves.py shares with other tests."""

from tests.support.cli.run_switching import TIMEOUT_S


def terminate_machines(machines, exit_code):
    for machine in machines:
        machine.terminate()
    exit_codes = [machine.wait(TIMEOUT_S) for machine in machines]
    assert exit_codes == [exit_code] * len(machines), exit_codes
