"""A simulated cluster that trains on all machines, and whose messages take at most 4 ms."""

from tests.simulation.scaling import create_large_world
from tests.simulation.world import run_for
from tests.support.simulation.gray_failures import get_status


def create_steady_world(machine_count=8, seed=0, **scenario_fields):
    fields = {"replicas": 3, "step_count": 4000, "archive_interval": 4000} | scenario_fields
    world = create_large_world(machine_count, seed, **fields)
    world.clock.draw_delay_s = lambda: world.clock.random.uniform(0, 0.004)
    run_for(world, 10)
    assert get_status(world).machine_count == machine_count
    world.trace.clear()
    return world
