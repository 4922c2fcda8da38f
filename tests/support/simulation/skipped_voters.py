"""Helpers that simulation/test_skipped_voters.py shares with other tests."""

from tests.simulation.scaling import kill_machines
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import run_until_step
from tests.support.simulation.head_evidence import (
    back_up_head,
    copy_store,
    create_small_world,
)
from tests.support.simulation.large_clusters import (
    get_leader,
    list_voters,
    restart_coordinator,
)

RETIRE_AFTER_S = 3
LONG_STEP_COUNT = 1500


def create_trained_world(machine_count=3, **fields):
    """Return the world and its voters at step 20."""
    world = create_small_world(machine_count, LONG_STEP_COUNT, **fields)
    for host in world.separate_stores:  # it would get some of the machines
        world.coordinators[host].kill()
    run_until_step(world, 20)
    for host in world.separate_stores:
        world.start_coordinator(host)
        run_for(world, 1)
    if world.backup:
        back_up_head(world)
    return world, list_voters(world)


def get_status(world):
    return get_leader(world).get_status(False)


def replace_machines(world, names, keeps_names):
    if keeps_names:
        for name in names:
            world.replace_disk(name)
    else:
        kill_machines(world, names)
        for _ in names:
            world.add_machine()


def wait_for_read(world, min_step):
    world.clock.run_until(world.clock.now_s + 300, lambda: world._highest_read_step >= min_step)
    assert world._highest_read_step >= min_step, get_status(world)


def finish_job(world, run_id):
    wait_for_read(world, LONG_STEP_COUNT)
    world.clock.run_until(world.clock.now_s + 5, lambda: world.final_status)
    assert world.final_status.run_id == run_id


def run_under_another_store(world, step):
    """Return the first store, which is intact, after a term under a second one has reached step."""
    store = copy_store(world)
    restart_coordinator(world, is_store_lost=True)
    wait_for_read(world, step)
    return store


def pause_machines(world, names):
    workers = [worker for name in names for worker in world.workers[name]]
    for worker in workers:
        worker.is_paused = True
    return workers
