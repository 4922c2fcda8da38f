"""Open limits of spare saves and planned leaves. Each test has the ideal result."""

import pytest

from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    create_world,
    destroy_machines,
    list_holders,
    run_until_step,
)
from tests.support.simulation.disk_capacity import (
    MAX_EXPOSURE_S,
    DiskCapacity,
    measure_longest_exposure_s,
    set_save_interval,
)
from tests.support.simulation.gray_failures import get_status
from tests.support.simulation.handover import list_exit_codes, terminate_machines


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(
    ("save_count", "save_interval_s"), [(1.4, None), (2, 0.05)], ids=["no room", "frequent saves"]
)
@expect_failure("the copies of two saves do not fit, or the saves come faster than their copies")
@pytest.mark.usefixtures("many_chunks")
def test_loss_of_all_holders_recomputes_one_interval_on_a_small_disk(save_count, save_interval_s):
    world = create_world(4, 600, archive_interval=600)
    set_save_interval(world, save_interval_s)
    world.copy_delays_s = dict.fromkeys(world.disks, 2 * world.timeout_s)
    DiskCapacity(world, save_count)
    assert measure_longest_exposure_s(world, 450) <= MAX_EXPOSURE_S


@expect_failure("the rules count a machine's mean share, and one chunk is most of the state")
def test_largest_chunk_of_a_tiny_model_has_a_spare_copy_or_the_status_has_a_reason():
    world = create_world(8, 600, archive_interval=600)
    DiskCapacity(world, 4)
    assert measure_longest_exposure_s(world, 250) <= MAX_EXPOSURE_S or get_status(world).reason


@expect_failure("five of eight machines have 1.6 times their shares")
@pytest.mark.usefixtures("many_chunks")
def test_recomputation_fits_disks_that_had_room_for_seven_saves():
    world = create_world(8, 600, archive_interval=600)
    DiskCapacity(world, 5)
    run_until_step(world, 250)
    destroy_machines(world, list_holders(world))
    run_until_step(world, 310)  # DiskCapacity asserts that no disk is full


@expect_failure("an idle job that can go on keeps three voters")
def test_leave_shrinks_a_stopped_job_to_two_machines():
    world = create_world(3, until_step=40)
    destroy_machines(world, list(world.workers)[3:])
    run_until_step(world, 40)
    run_for(world, 2)
    terminate_machines(world, names := list(world.workers)[:1], notice_s=60)
    assert list_exit_codes(world, names) == [0]
