"""Helpers that simulation/test_correlated_faults.py shares with other tests."""

from tests.simulation.scaling import create_large_world, kill_machines


def create_world(machine_count, step_count=400, **scenario_fields):
    fields = {"timeout_s": 1.0, "replicas": 3, "archive_interval": 150} | scenario_fields
    return create_large_world(machine_count, step_count=step_count, **fields)


def run_until_step(world, step):
    world.clock.run_until(
        world.clock.now_s + 300, lambda: world.published and world.published.record.step >= step
    )
    assert world.published.record.step >= step, world.trace[-10:]


def destroy_machines(world, names):
    kill_machines(world, names)
    for name in names:
        del world.workers[name], world.disks[name]


def list_holders(world, chunk=0):
    return [name for name, (w,) in world.workers.items() if chunk in w.list_held_chunks()]


def delete_chunk(world, chunk=0):
    for disk in world.disks.values():
        disk.chunks = {step: chunks - {chunk} for step, chunks in disk.chunks.items()}


def get_start_step(world):
    return max((w.step_generation, w.plan.step) for (w,) in world.workers.values() if w.plan)[1]


def count_fewest_copies(world, step):
    return min(len(world.list_copies(step, chunk)) for chunk in range(world.chunk_count))


def stall_disks(world, names, duration_s):
    world.stalls |= dict.fromkeys(names, (world.clock.now_s, world.clock.now_s + duration_s))
