"""While crashes recur, a restarted machine enters with the next one, in the crashed one's rank."""

import itertools
import math

import pytest

from exactring.cluster.control.membership import admission, generation
from tests.simulation.ring import HALF_STEP_S
from tests.simulation.scaling import count_events, kill_machines, run_until_event
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    destroy_machines,
    get_start_step,
    list_holders,
    run_until_step,
)
from tests.support.simulation.gray_failures import get_status
from tests.support.simulation.handover import list_exit_codes, terminate_machines
from tests.support.simulation.large_clusters import restart_coordinator
from tests.support.simulation.steady_worlds import create_steady_world

MACHINE_COUNT = 64
# In failure timeouts, as in the weekly job: 30 s, 12 s and a minute.
CRASH_INTERVAL, RESTART_DELAY, MAX_RECOMPUTED_TIME = 6, 2.4, 12

pytestmark = pytest.mark.usefixtures("many_chunks")


@pytest.fixture
def world(monkeypatch):
    """Its joins would otherwise be postponed instead of held."""
    monkeypatch.setattr(admission, "MIN_AMORTIZATION_TIME_IN_TIMEOUTS", math.inf)
    return create_steady_world(MACHINE_COUNT, timeout_s=0.5, stable_count=5, min_workers=32)


def get_plan(world):
    workers = [worker for (worker,) in world.workers.values() if worker.is_alive and worker.start]
    return max(workers, key=lambda worker: worker.start.generation).plan


def list_member_names(world):
    return [member.machine for member in get_plan(world).members]


def list_member_holders(world, chunk):
    names = list_member_names(world)
    return [name for name in names if chunk in world.workers[name][0].list_held_chunks()]


def list_holder_counts(world):
    return {len(list_member_holders(world, chunk)) for chunk in range(world.chunk_count)}


def list_neighbours(world, name):
    """Return the other members that hold one of the chunks of the member name."""
    chunks = world.workers[name][0].list_held_chunks()
    return sorted({other for chunk in chunks for other in list_holders(world, chunk)} - {name})


def choose_victims(world, count):
    """Return preemptible machines that hold chunks, but no common ones."""
    names, excluded = [], set()
    for name in sorted(world.preemptible_names):
        if name not in excluded and world.workers[name][0].list_held_chunks():
            names.append(name)
            excluded.update(list_neighbours(world, name))
    return names[:count]


def crash_and_restart(world, name):
    kill_machines(world, [name])
    run_for(world, RESTART_DELAY * world.timeout_s)
    world.start_workers(name)
    run_for(world, (CRASH_INTERVAL - RESTART_DELAY) * world.timeout_s)


def hold_join(world, names):
    """The first crash could be the only one, so only the second machine stays outside."""
    for name, machine_count in zip(names, (MACHINE_COUNT, MACHINE_COUNT - 1), strict=True):
        crash_and_restart(world, name)
        assert get_status(world).machine_count == machine_count
    world.trace.clear()


def test_each_crash_causes_one_change_that_replaces_one_rank(world):
    names = choose_victims(world, 5)
    hold_join(world, names[:2])
    for count, (joiner, victim) in enumerate(itertools.pairwise(names[1:]), 1):
        expected = [joiner if name == victim else name for name in list_member_names(world)]
        crash_and_restart(world, victim)
        assert list_member_names(world) == expected
        assert count_events(world, "generation_ended") == count
        assert list_holder_counts(world) == {3}


@pytest.mark.parametrize("does_return", [False, True])
def test_no_large_replica_waits_for_the_next_crash(world, monkeypatch, does_return):
    monkeypatch.setattr(generation, "BLOCKING_BYTES_PER_TIMEOUT_S", 0)
    for name in choose_victims(world, 5):
        kill_machines(world, [name])
        if does_return:
            world.clock.call_later(0.1, world.start_workers, name)
        run_for(world, RESTART_DELAY * world.timeout_s)
        assert list_holder_counts(world) == {3}
        run_for(world, (CRASH_INTERVAL - RESTART_DELAY) * world.timeout_s)


def test_held_join_enters_alone_after_two_intervals_without_a_crash(world):
    hold_join(world, choose_victims(world, 2))
    run_for(world, (CRASH_INTERVAL + 1) * world.timeout_s)
    assert get_status(world).machine_count == MACHINE_COUNT
    assert {len(list_holders(world, chunk)) for chunk in range(world.chunk_count)} == {3}


@pytest.mark.parametrize("lost_count", [1, 6])
def test_replicas_of_absent_machines_need_no_change_of_their_own(world, lost_count):
    first, last, *names = choose_victims(world, 2 + lost_count)
    chunks = [chunk for name in names for chunk in world.workers[name][0].list_held_chunks()]
    crash_and_restart(world, first)
    world.trace.clear()
    kill_machines(world, names)
    run_for(world, CRASH_INTERVAL * world.timeout_s)
    last_chunks = world.workers[last][0].list_held_chunks()
    kill_machines(world, [last])
    run_until_event(world, "training_resumed")
    assert count_events(world, "generation_ended") == 2
    assert all(len(list_member_holders(world, c)) == 3 for c in set(chunks) - set(last_chunks))


def test_held_join_does_not_delay_a_leave(world):
    *names, leaving = choose_victims(world, 3)
    hold_join(world, names)
    terminate_machines(world, [leaving])
    run_for(world, 2 * world.timeout_s)
    assert list_exit_codes(world, [leaving]) == [0]
    assert set(list_member_names(world)) == world.workers.keys() - {leaving}


def test_new_leader_adopts_a_generation_with_a_replaced_rank(world):
    *names, _, victim = choose_victims(world, 4)
    hold_join(world, names)
    kill_machines(world, [victim])
    run_until_event(world, "training_resumed")
    run_until_event(world, "saved")
    assert list_member_names(world) != sorted(list_member_names(world))
    restart_coordinator(world)
    run_until_event(world, "saved")
    assert count_events(world, "generation_adopted") == 1


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize("gap", [0, 1])
def test_loss_of_the_other_holders_costs_a_bounded_recomputation(world, is_held, gap):
    """Three machines lose memory and disks, gap failure timeouts apart, before any is replaced."""
    other, first = choose_victims(world, 2)
    chunks = world.workers[first][0].list_held_chunks()
    holders = max(
        (set(list_holders(world, chunk)) for chunk in chunks),
        key=lambda names: len(names & world.preemptible_names),
    )
    if is_held:
        hold_join(world, [other, first])
    else:
        destroy_machines(world, [first])
        run_for(world, 3 * world.timeout_s)
    lost_step = world.published.record.step
    second, third = sorted(holders - {first})
    destroy_machines(world, [second, *([first] if is_held and not gap else [])])
    run_for(world, gap * world.timeout_s)
    destroy_machines(world, [third])
    run_until_event(world, "training_resumed")
    if gap:  # the last holder's chunks were copied before the step was repeated
        assert get_start_step(world) >= lost_step
    else:
        step_s = 2 * HALF_STEP_S
        assert (lost_step - get_start_step(world)) * step_s <= MAX_RECOMPUTED_TIME * world.timeout_s
    run_until_step(world, lost_step + 20)
