"""Helpers that simulation/test_handover.py shares with other tests."""

from tests.support.simulation.correlated_faults import (
    count_fewest_copies,
    destroy_machines,
)

NOTICE_S = 6  # failure timeouts, as 30 s are by default


def terminate_machines(world, names, notice_s=NOTICE_S):
    """Destroy them after their exits, and return how long those took."""
    supervisors, started_at_s = [world.supervisors[name] for name in names], world.clock.now_s
    for supervisor in supervisors:
        supervisor.terminate(notice_s)
    world.clock.run_until(started_at_s + notice_s, lambda: not any(s.is_alive for s in supervisors))
    destroy_machines(world, names)
    return world.clock.now_s - started_at_s


def list_exit_codes(world, names):
    exits = [world.supervisors[name].exit for name in names]
    return [item and item.exit_code for item in exits]


def assert_two_copies(world):
    record = world.published.record
    for step in (record.step, *(item.step for item in record.archives)):
        assert count_fewest_copies(world, step) >= 2, step
