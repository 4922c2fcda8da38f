"""A suspect loses its vote only while the steps wait for a publication."""

import pytest

from tests.simulation.scaling import run_until_event
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import destroy_machines
from tests.support.simulation.gray_failures import get_status
from tests.support.simulation.large_clusters import list_voters
from tests.support.simulation.steady_worlds import create_steady_world

MAX_STALL_S = 1.5


def get_trained_step(world):
    return max(worker.step or 0 for (worker,) in world.workers.values())


def assert_steps_advance(world):
    step, advanced_at_s = get_trained_step(world), world.clock.now_s
    for _ in range(100):
        run_for(world, 0.1)
        if get_trained_step(world) > step:
            step, advanced_at_s = get_trained_step(world), world.clock.now_s
        assert world.clock.now_s - advanced_at_s <= MAX_STALL_S


def create_world(machine_count, **fields):
    world = create_steady_world(max(6, machine_count), timeout_s=20.0, **fields)
    destroy_machines(world, list(world.workers)[machine_count:])
    run_for(world, 5)
    return world


@pytest.mark.parametrize(
    ("machine_count", "fields"),
    [(3, {}), (5, {}), (8, {}), (20, {}), (9, {"zones": "abc"}), (8, {"stable_count": 3})],
)
@pytest.mark.parametrize("archive_interval", [2, 40, 4000])
def test_silent_voter_stops_the_steps_only_briefly(archive_interval, machine_count, fields):
    world = create_world(machine_count, archive_interval=archive_interval, **fields)
    voters = list_voters(world)
    [worker] = world.workers[min(voters)]
    worker.is_paused = True
    assert_steps_advance(world)
    worker.resume()
    run_for(world, 3)
    assert len(list_voters(world)) == len(voters)
    assert get_status(world).machine_count == machine_count


def test_silent_joiner_with_a_vote_stops_the_steps_only_briefly():
    world = create_world(4, archive_interval=2)
    name = world.add_machine()
    world.clock.run_until(world.clock.now_s + 5, lambda: name in list_voters(world))
    [worker] = world.workers[name]
    assert worker.start is None
    worker.is_paused = True
    assert_steps_advance(world)


@pytest.mark.parametrize(("zones", "archive_interval"), [("", 4000), ("abc", 2)])
def test_suspect_keeps_its_vote_if_no_step_waits_or_its_zone_needs_it(zones, archive_interval):
    world = create_world(3, zones=zones, archive_interval=archive_interval)
    voters = list_voters(world)
    world.workers[min(voters)][0].is_paused = True
    run_until_event(world, "suspected")
    run_for(world, world.timeout_s / 2)
    assert list_voters(world) == voters


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its zone needs the vote")
def test_only_voter_of_a_zone_stops_the_steps_only_briefly():
    world = create_world(3, zones="abc", archive_interval=2)
    world.workers[min(list_voters(world))][0].is_paused = True
    assert_steps_advance(world)
