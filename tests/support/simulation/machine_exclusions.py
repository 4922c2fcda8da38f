"""Helpers that simulation/test_machine_exclusions.py shares with other tests."""

from tests.simulation.scaling import create_large_world, kill_machines, run_until_event

COORDINATOR = "coordinator-0"


def create_world(machine_count, seed, zones=""):
    """Return a training world with exactly machine_count machines, and the first one's name."""
    world = create_large_world(machine_count, seed, timeout_s=1.0, step_count=1200, zones=zones)
    for name in sorted(world.workers)[machine_count:]:
        kill_machines(world, [name])
        del world.workers[name], world.disks[name]
    run_until_event(world, "training_resumed")
    run_until_event(world, "saved")
    return world, min(world.workers)
