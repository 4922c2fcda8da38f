"""Open limits of spare saves, lost replicas and planned leaves. Each test has the ideal result."""

import pytest

from exactring.cluster.control.copies import return_wait
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from tests.simulation.scaling import (
    count_events,
    create_large_world,
    kill_machines,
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
from tests.support.simulation.gray_failures import get_status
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


@expect_failure("the leader waits up to 4T for the machine's return")
def test_lost_replicas_and_copies_are_rebuilt_at_once(monkeypatch):
    monkeypatch.setattr(return_wait, "SHARE_BYTES_PER_S", 1)
    world = create_world(9, 2000, archive_interval=10, spare_copies=0)
    world.clock.draw_delay_s = lambda: world.clock.random.uniform(0, 0.004)
    run_until_step(world, 15)
    destroy_machines(world, list_holders(world)[:1])
    run_for(world, 2 * world.timeout_s)
    assert len(list_holders(world)) == len(world.list_copies(10, 0)) == 3


@expect_failure("the switch that rebuilds the replicas is due, so no other joiner is prepared")
def test_joiners_enter_with_the_next_crash_if_one_has_returned_before_the_rebuild():
    world = create_large_world(100, timeout_s=0.5, min_workers=90)
    run_until_event(world, "training_resumed")
    kill_machines(world, [name := min(world.workers)])
    run_until_event(world, "training_resumed")
    world.is_ring_stalled = True  # so that the job does not finish
    world.start_workers(name)
    run_until_event(world, "preparation_finished")
    world.add_machine()
    run_for(world, 2)
    world.is_ring_stalled = False
    kill_machines(world, [max(world.workers)])
    run_until_event(world, "training_resumed")
    assert (get_status(world).machine_count, count_events(world, "generation_ended")) == (100, 2)


@expect_failure("an idle job keeps three voters")
def test_leave_shrinks_a_finished_job_to_two_machines():
    world = create_world(3, 40)
    destroy_machines(world, list(world.workers)[3:])
    run_until_step(world, 40)
    run_for(world, 2)
    terminate_machines(world, names := list(world.workers)[:1], notice_s=60)
    assert list_exit_codes(world, names) == [0]


@expect_failure("a vote moves only by a record on most voters' disks")
def test_voters_with_full_disks_hand_over_to_new_machines():
    world = create_world(3, 40)
    run_until_step(world, 40)
    run_for(world, 2)
    world.full_disks.update(names := list(world.workers))
    for _ in names:
        world.add_machine()
    run_for(world, 2)
    terminate_machines(world, names, notice_s=60)
    assert set(list_exit_codes(world, names)) == {0}
