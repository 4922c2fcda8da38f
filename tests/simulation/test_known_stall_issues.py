"""Open limits of the reaction to silent machines and hung disks, each with a passing control."""

import pytest

from tests.simulation.world import run_for
from tests.support.simulation.gray_failures import list_quarantined
from tests.support.simulation.large_clusters import list_voters
from tests.support.simulation.machine_exclusions import create_world
from tests.support.simulation.steady_worlds import create_steady_world

MAX_STALL_S = 1.5


def expect_failure(value, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(value, marks=mark)


def get_trained_step(world):
    return max(worker.step or 0 for (worker,) in world.workers.values())


@pytest.mark.parametrize(
    "archive_interval", [4000, expect_failure(2, "an archive's publication needs every voter")]
)
def test_silent_voter_stops_the_steps_only_briefly(archive_interval):
    world = create_steady_world(archive_interval=archive_interval, timeout_s=20.0)
    world.workers[min(list_voters(world))][0].is_paused = True
    step, advanced_at_s = get_trained_step(world), world.clock.now_s
    for _ in range(100):
        run_for(world, 0.1)
        if get_trained_step(world) > step:
            step, advanced_at_s = get_trained_step(world), world.clock.now_s
        assert world.clock.now_s - advanced_at_s <= MAX_STALL_S


@pytest.mark.parametrize("idle_s", [0, expect_failure(3, "a hang shows only in an operation")])
def test_hang_of_a_shared_disk_quarantines_nobody(idle_s):
    """All disks hang for 10 s. All machines but one begin their first operation after idle_s."""
    world, busy_name = create_world(5, 0)
    now_s = world.clock.now_s
    world.stalls |= dict.fromkeys(world.workers, (now_s + idle_s, now_s + 10))
    world.stalls[busy_name] = now_s, now_s + 10
    run_for(world, 9)
    assert not list_quarantined(world)
