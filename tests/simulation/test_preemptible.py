"""Stable machines keep the votes and a complete save, so losing all others needs no operator."""

from collections import Counter

import pytest

from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from tests.simulation.scaling import kill_machines, run_until_event
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    create_world,
    destroy_machines,
    get_start_step,
    run_until_step,
)
from tests.support.simulation.gray_failures import get_status
from tests.support.simulation.handover import NOTICE_S
from tests.support.simulation.large_clusters import get_leader, restart_coordinator
from tests.support.simulation.preemptible import (
    MAX_RECOMPUTED_S,
    has_stable_copy,
    list_stable_names,
    measure_longest_exposure_s,
)

pytestmark = pytest.mark.usefixtures("many_chunks")


def list_voter_names(world):
    return sorted(member.name for member in world.published.record.members)


def run_saves(world, step_count=20):
    run_until_step(world, world.published.record.step + step_count)


@pytest.mark.parametrize(
    ("machine_count", "stable_count", "zones", "is_leader_lost"),
    [(64, 5, "", False), (20, 5, "", True), (12, 3, "abc", True), (6, 3, "", False)],
)
def test_all_preemptible_machines_are_replaced(machine_count, stable_count, zones, is_leader_lost):
    world = create_world(machine_count, stable_count=stable_count, zones=zones)
    assert measure_longest_exposure_s(world, 290) <= MAX_RECOMPUTED_S
    record = world.published.record
    assert list_voter_names(world) == list_stable_names(world)
    step = max(item.step for item in record.checkpoints if has_stable_copy(world, item.step))
    destroy_machines(world, sorted(world.preemptible_names))
    assert has_stable_copy(world, 150)
    if is_leader_lost:
        restart_coordinator(world)
    for _ in range(machine_count - stable_count):
        world.add_machine()
    run_until_event(world, "training_resumed")
    assert get_start_step(world) >= step
    run_until_step(world, 400)
    assert world.published.record.public_run_id == record.public_run_id


def test_a_new_leader_starts_without_the_preemptible_machines_and_a_zone():
    world = create_world(12, stable_count=3, zones="abc")
    run_until_step(world, 50)
    destroy_machines(world, [*sorted(world.preemptible_names), list_stable_names(world)[0]])
    restart_coordinator(world)
    run_until_step(world, 100)


def test_readers_of_a_new_leader_wait_for_the_preemptible_machines_that_it_never_saw():
    world = create_world(12, stable_count=3, min_workers=4)
    run_until_step(world, 50)
    destroy_machines(world, sorted(world.preemptible_names))
    restart_coordinator(world)
    run_until_event(world, "leader_elected")
    waits_by_state = {}

    def record_wait():
        state, listing = get_status(world).state, get_leader(world).list_checkpoint_holders()
        if listing and state != "recovering":
            is_waiting = listing.awaits_machines or listing.is_recomputable
            waits_by_state.setdefault(state, set()).add(is_waiting)
        return state == "recovering"

    world.clock.run_until(world.clock.now_s + 3, record_wait)
    for _ in range(9):
        world.add_machine()
    world.clock.run_until(world.clock.now_s + 10, record_wait)
    assert get_status(world).state == "recovering"
    assert waits_by_state == {"starting": {True}, "paused": {True}}


def test_preemptible_machines_vote_only_without_enough_stable_ones():
    world = create_world(8, 2000, stable_count=2)
    run_until_step(world, 20)
    assert len(list_voter_names(world)) == 8
    assert "only 2 of the 3 required stable machines" in get_status(world).reason
    world.add_machine(is_stable=True)
    run_saves(world, 40)
    first, second, third = list_stable_names(world)
    assert list_voter_names(world) == [first, second, third] and get_status(world).reason is None
    kill_machines(world, [third])
    run_saves(world)
    restart_coordinator(world)  # the record says that three have joined
    run_saves(world)
    assert list_voter_names(world) == [first, second]
    kill_machines(world, [second])
    run_saves(world)
    assert len(list_voter_names(world)) == 7
    assert "only 1 of the 2 required stable machines" in get_status(world).reason
    world.start_workers(second)
    run_saves(world, 40)
    assert list_voter_names(world) == [first, second]


def test_the_previous_spare_save_stays_until_slow_stable_machines_have_the_next():
    world = create_world(20, 700, stable_count=3, archive_interval=700)
    world.copy_delays_s |= dict.fromkeys(list_stable_names(world), 4 * world.timeout_s)
    assert measure_longest_exposure_s(world, 600) <= MAX_RECOMPUTED_S + 4 * world.timeout_s


def test_stable_copies_are_balanced_and_replace_the_spare_copy():
    world = create_world(30, 150, stable_count=5, spare_copies=1)
    run_until_step(world, 150)
    run_for(world, 2)
    copies = [world.list_copies(150, chunk) for chunk in range(world.chunk_count)]
    assert has_stable_copy(world, 150) and set(map(len, copies)) == {4}
    loads, sizes = Counter(), Layout(world.run.job).chunk_value_counts
    for names, size in zip(copies, sizes, strict=True):
        loads.update(dict.fromkeys(set(names) - world.preemptible_names, size))
    assert max(loads.values()) <= loads.total() / 5 + max(sizes)


def test_the_copies_of_a_lost_stable_machine_are_replaced():
    world = create_world(20, stable_count=5)
    run_until_step(world, 170)
    destroy_machines(world, list_stable_names(world)[:2])
    assert not has_stable_copy(world, 150)
    run_saves(world, 60)
    assert has_stable_copy(world, 150)


@pytest.mark.parametrize("full_count", [1, 3])
def test_the_status_names_the_stable_machines_if_none_has_room(full_count):
    world = create_world(30, 2000, stable_count=3, archive_interval=2000)
    names = list_stable_names(world)[:full_count]
    state_bytes = STATE_BYTES_PER_VALUE * Layout(world.run.job).parameter_count
    world.free_byte_counts = dict.fromkeys(names, state_bytes // 4)
    run_until_step(world, 200)
    if full_count == 3:
        assert f"the stable machines {', '.join(names)} lack room" in get_status(world).reason
        world.free_byte_counts = {}
        run_for(world, 30)
    assert get_status(world).reason is None
    assert has_stable_copy(world, world.published.record.spare_saves[0].step)


@pytest.mark.parametrize("has_notice", [False, True])
def test_a_loss_in_every_failure_timeout_does_not_delay_the_stable_copies(has_notice):
    world = create_world(16, 1000, stable_count=5, archive_interval=1000, spare_copies=1)
    names = sorted(world.preemptible_names)

    def replace_machine():
        world.clock.call_later(world.timeout_s, replace_machine)
        if has_notice:
            world.supervisors[names.pop(0)].terminate(NOTICE_S)
        else:
            kill_machines(world, [names.pop(0)])
        names.append(world.add_machine())

    world.clock.call_later(3, replace_machine)
    assert measure_longest_exposure_s(world, 300) <= MAX_RECOMPUTED_S
