"""Helpers that simulation/test_handover.py shares with other tests."""

from tests.support.simulation.correlated_faults import (
    count_fewest_copies,
    destroy_machines,
)

NOTICE_S = 6  # failure timeouts, as 30 s are by default


def terminate_machines(world, names, notice_s=NOTICE_S):
    """Return how long their workers took to exit."""
    workers = [worker for name in names for worker in world.workers[name]]
    started_at_s = world.clock.now_s
    for worker in workers:
        worker.terminate(notice_s)
    world.clock.run_until(started_at_s + notice_s, lambda: not any(w.is_alive for w in workers))
    destroy_machines(world, names)
    return world.clock.now_s - started_at_s


def assert_two_copies(world):
    record = world.published.record
    for step in (record.step, *(item.step for item in record.archives)):
        assert count_fewest_copies(world, step) >= 2, step
