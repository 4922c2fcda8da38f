"""What a large cluster's generation changes wait for, and how many of them a rejoin causes."""

import pytest

from exactring.cluster.control import roster
from exactring.cluster.control.membership import admission
from tests.simulation.scaling import (
    count_events,
    create_large_world,
    find_last_event_time_s,
    kill_machines,
    list_generation_end_reasons,
    run_until_event,
)
from tests.simulation.world import run_for
from tests.support.simulation.gray_failures import get_status

MACHINE_COUNT = 100


def test_plan_after_a_crash_waits_for_no_tick():
    world = create_large_world(MACHINE_COUNT, min_workers=90)
    run_until_event(world, "training_resumed")
    world.clock.draw_delay_s = lambda: 0.001
    for name in sorted(world.workers)[:3]:
        run_for(world, 0.5)
        killed_at_s = world.clock.now_s
        kill_machines(world, [name])
        run_until_event(world, "generation_started")
        assert find_last_event_time_s(world, "generation_started") - killed_at_s < 0.01


@pytest.fixture
def world_with_joiner():
    """A cluster in which one machine has crashed, lost its replicas, and passed its probation."""
    world = create_large_world(MACHINE_COUNT, timeout_s=0.5, min_workers=90)
    run_until_event(world, "training_resumed")
    name = min(world.workers)
    kill_machines(world, [name])
    run_until_event(world, "training_resumed")
    assert list_generation_end_reasons(world) == [f"worker 0 of {name} was lost"]
    world.is_ring_stalled = True  # so that the job does not finish
    world.start_workers(name)
    run_until_event(world, "preparation_finished")
    run_for(world, 2)
    assert get_status(world).machine_count == MACHINE_COUNT - 1
    return world


def test_joiners_enter_with_the_change_of_the_next_crash(world_with_joiner):
    world = world_with_joiner
    world.add_machine()
    run_until_event(world, "preparation_finished")
    world.is_ring_stalled = False
    kill_machines(world, [name := max(world.workers)])
    run_until_event(world, "training_resumed")
    assert get_status(world).machine_count == MACHINE_COUNT
    assert list_generation_end_reasons(world)[1:] == [f"worker 0 of {name} was lost"]
    run_until_event(world, "saved")


def test_joiner_enters_alone_when_no_crash_follows(world_with_joiner):
    world = world_with_joiner
    run_for(world, admission.MAX_POSTPONEMENT_IN_TIMEOUTS * world.timeout_s - 2)
    world.is_ring_stalled = False
    run_until_event(world, "training_resumed")
    assert get_status(world).machine_count == MACHINE_COUNT


def test_many_joiners_are_not_postponed(world_with_joiner):
    world = world_with_joiner
    world.is_ring_stalled, started_at_s = False, world.clock.now_s
    for _ in range(20):
        world.add_machine()
    while get_status(world).machine_count < MACHINE_COUNT + 20:
        run_until_event(world, "training_resumed")
    assert world.clock.now_s - started_at_s < 4


def test_joiner_that_misses_the_preparation_of_many_follows_them_but_a_later_one_is_postponed(
    world_with_joiner,
):
    world = world_with_joiner
    world.is_ring_stalled = False
    for _ in range(20):
        world.add_machine()
    count = count_events(world, "preparation_started")
    world.clock.run_until(60, lambda: count_events(world, "preparation_started") > count)
    world.add_machine()
    world.clock.run_until(
        world.clock.now_s + 4, lambda: count_events(world, "training_resumed") == 4
    )
    assert get_status(world).machine_count == MACHINE_COUNT + 21
    assert list_generation_end_reasons(world)[1:] == ["workers joined"] * 2
    world.add_machine()
    run_until_event(world, "preparation_started")
    lines = [line for line in world.trace if " preparation_started " in line]
    assert "'is_postponed': True" in lines[-1]


@pytest.mark.parametrize("seed", range(4))
def test_joiner_copies_a_long_ledger_from_a_peer_before_it_votes(monkeypatch, seed):
    monkeypatch.setattr(roster, "LONG_LEDGER_STEP_COUNT", 8)
    world = create_large_world(4, seed)
    while not world.published or world.published.record.step < 10:
        run_until_event(world, "saved")
    known_names = set(world.disks)
    world.add_machine()
    [name] = world.disks.keys() - known_names
    disk, committed_steps = world.disks[name], []

    def answer_request(request, entries, answer=disk.answer_request):
        committed_steps.extend(entry.step for entry in entries)
        return answer(request, entries)

    def copy_history(source, leader_id):
        with monkeypatch.context() as patch:
            patch.delattr(disk, "answer_request")
            assert not count_events(world, "preparation_started")
            return type(disk).copy_history(disk, source, leader_id)

    disk.answer_request, disk.copy_history = answer_request, copy_history
    run_until_event(world, "training_resumed")
    run_until_event(world, "saved")
    assert get_status(world).machine_count == len(world.published.record.members) == 5
    assert min(committed_steps) > 10
