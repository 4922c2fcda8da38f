"""Open limits of the reaction to hung disks, each with a passing control."""

import pytest

from tests.simulation.world import run_for
from tests.support.simulation.gray_failures import list_quarantined
from tests.support.simulation.machine_exclusions import create_world


def expect_failure(value, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(value, marks=mark)


@pytest.mark.parametrize("idle_s", [0, expect_failure(3, "a hang shows only in an operation")])
def test_hang_of_a_shared_disk_quarantines_nobody(idle_s):
    """All disks hang for 10 s. All machines but one begin their first operation after idle_s."""
    world, busy_name = create_world(5, 0)
    now_s = world.clock.now_s
    world.stalls |= dict.fromkeys(world.workers, (now_s + idle_s, now_s + 10))
    world.stalls[busy_name] = now_s, now_s + 10
    run_for(world, 9)
    assert not list_quarantined(world)
