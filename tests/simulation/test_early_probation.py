"""Machines that restart return although no generation reaches its first step."""

from tests.simulation.scaling import count_events, kill_machines
from tests.simulation.world import run_for
from tests.support.simulation.gray_failures import get_status, list_quarantined
from tests.support.simulation.steady_worlds import create_steady_world

MACHINE_COUNT = 6


def restart_machine(world, name):
    kill_machines(world, [name])
    run_for(world, 0.3 * world.timeout_s)
    world.start_workers(name)
    run_for(world, 2 * world.timeout_s)


def test_crashes_during_long_first_steps_leave_out_one_machine_at_a_time():
    world = create_steady_world(MACHINE_COUNT)
    world.is_ring_stalled = True
    for name in list(world.workers)[:4]:
        restart_machine(world, name)
        assert get_status(world).machine_count == MACHINE_COUNT - 1
    assert count_events(world, "training_resumed") == 0
    world.is_ring_stalled = False
    run_for(world, 20 * world.timeout_s)
    assert get_status(world).machine_count == MACHINE_COUNT


def test_machine_that_fails_an_early_probation_stays_out_without_blame():
    world = create_steady_world(MACHINE_COUNT)
    world.is_ring_stalled, (first, second, third, *_) = True, world.workers
    world.cut_links |= {(first, name) for name in world.workers if name != first}
    for name in first, second:
        restart_machine(world, name)
    assert world.workers[first][0].start is None and world.workers[third][0].start
    assert not list_quarantined(world)


def test_survivors_start_at_once_after_many_crashes_during_first_steps():
    world = create_steady_world(MACHINE_COUNT)
    world.is_ring_stalled, names = True, list(world.workers)
    for name in names + names[:3]:
        restart_machine(world, name)
    start_count = count_events(world, "generation_started")
    kill_machines(world, [names[3]])
    run_for(world, 0.5 * world.timeout_s)
    assert count_events(world, "generation_started") == start_count + 1
