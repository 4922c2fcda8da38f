"""Helpers that simulation/test_head_evidence.py shares with other tests."""

from tests.simulation.coordinator import Backup
from tests.support.simulation.correlated_faults import (
    create_world,
)
from tests.support.simulation.large_clusters import (
    restart_coordinator,
)

STEP_COUNT = 200


def start_machines(world, names):
    for name in names:
        world.start_workers(name)


def create_small_world(machine_count, step_count=STEP_COUNT, **fields):
    worlds = (create_world(machine_count, step_count, seed=seed, **fields) for seed in range(100))
    return next(world for world in worlds if len(world.disks) == machine_count)


def back_up_head(world):
    world.backup = world.backup or Backup()
    world.backup.store_history(world.published)


def copy_store(world):
    return vars(world.store).copy(), dict(world.mirrors)


def restore_store(world, copy):
    vars(world.store).update(copy[0])
    world.mirrors = copy[1]
    restart_coordinator(world)
