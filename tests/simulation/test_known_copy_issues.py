"""Open limits of spare saves, lost replicas and planned leaves. Each test has the ideal result."""

import pytest

from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from tests.simulation.scaling import (
    run_until_event,
)
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    create_world,
    destroy_machines,
    get_start_step,
    list_holders,
    run_until_step,
)
from tests.support.simulation.handover import list_exit_codes, terminate_machines


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("two published saves, the next and a spare one need room for 2.5 more saves")
def test_loss_of_all_holders_recomputes_one_interval_with_room_for_two_saves():
    world = create_world(7, replicas=2)
    state_bytes = STATE_BYTES_PER_VALUE * Layout(world.run.job).parameter_count
    world.free_byte_counts = dict.fromkeys(world.disks, 2 * 2 * state_bytes // len(world.disks))
    run_until_step(world, 250)
    destroy_machines(world, list_holders(world))
    run_until_event(world, "training_resumed")
    assert get_start_step(world) > 100


@expect_failure("an idle job keeps three voters")
def test_leave_shrinks_a_finished_job_to_two_machines():
    world = create_world(3, 40)
    destroy_machines(world, list(world.workers)[3:])
    run_until_step(world, 40)
    run_for(world, 2)
    terminate_machines(world, names := list(world.workers)[:1], notice_s=60)
    assert list_exit_codes(world, names) == [0]
