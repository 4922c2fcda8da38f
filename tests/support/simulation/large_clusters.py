"""Helpers that simulation/test_large_clusters.py shares with other tests."""

from exactring.cluster.control import events
from tests.simulation.world import run_for


def get_leader(world):
    return next(item.leader for item in world.coordinators.values() if item.leader)


def list_voters(world):
    return [member.name for member in world.published.record.members]


def restart_coordinator(world, is_store_lost=False):
    world.coordinators["coordinator-0"].kill()
    if is_store_lost:
        world.store.record, world.store.epoch, world.mirrors = None, 0, {}
    world.start_coordinator("coordinator-0")


def retire_machines(world, names, accepts_unknown_saves=False):
    world.coordinators["coordinator-0"].handle(
        events.RetireRequested(tuple(names), accepts_unknown_saves)
    )


def read_saved_step(world):
    statuses = []
    world.coordinators["coordinator-0"].read_status(statuses.append)
    run_for(world, 1)
    return statuses[0].saved_step
