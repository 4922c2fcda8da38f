"""Suspicion moves only samples and routes, and adapts to a host on which every process stalls."""

import pytest

from exactring.cluster import protocol
from tests.simulation.scaling import count_events, run_until_event
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import list_holders
from tests.support.simulation.gray_failures import get_status
from tests.support.simulation.large_clusters import list_voters
from tests.support.simulation.steady_worlds import create_steady_world


def pause_process(world, process, duration_s):
    process.is_paused = True
    world.clock.call_later(duration_s, process.resume)


def pause_machines(world, names, duration_s):
    for name in names:
        pause_process(world, world.workers[name][0], duration_s)


@pytest.mark.parametrize("rank", [0, 3])
def test_steps_resume_quickly_and_the_rest_follows_the_failure_timeout(rank):
    world = create_steady_world()
    name = sorted(world.workers)[rank]
    pause_machines(world, [name], 60)
    run_for(world, 0.8)
    assert count_events(world, "suspected") == count_events(world, "training_resumed") == 1
    run_for(world, 3)
    assert get_status(world).missing_machines == ()
    assert not count_events(world, "preparation_started")
    run_for(world, 3)
    assert get_status(world).missing_machines == (name,) and name not in list_voters(world)
    assert sum("chunks were moved" in line and "_ended" in line for line in world.trace) == 1


def test_suspect_that_returns_joins_again_and_is_never_blamed():
    world = create_steady_world()
    for count in range(1, 7):
        pause_machines(world, [min(world.workers)], 3)
        run_for(world, 0.8)
        assert get_status(world).machine_count == 7
        run_for(world, 14)
        assert get_status(world).machine_count == 8
        assert count_events(world, "generation_ended") == 2 * count
    assert not count_events(world, "quarantined")


def test_machine_that_goes_silent_during_a_survey_is_suspected():
    world = create_steady_world()
    first, second = sorted(world.workers)[:2]
    world.workers[first][0].kill()
    pause_machines(world, [second], 60)
    run_for(world, 1)
    assert (get_status(world).state, get_status(world).machine_count) == ("running", 6)


@pytest.mark.parametrize("is_chunk_lost", [False, True], ids=["min_workers", "last holders"])
def test_suspects_that_the_steps_need_stay_members(is_chunk_lost):
    world = create_steady_world(min_workers=1 if is_chunk_lost else 8)
    pause_machines(world, list_holders(world)[: 3 if is_chunk_lost else 1], 3)
    run_for(world, 6)
    run_until_event(world, "saved")
    assert count_events(world, "suspected") == 1
    assert not count_events(world, "generation_ended")


def test_generation_that_needs_a_suspect_does_not_start_without_its_ledger_entries():
    world = create_steady_world(min_workers=8)
    [source] = world.workers[min(world.workers)]

    def receive(connection, message, receive_message=source.receive):
        if isinstance(message, protocol.SendEntries) and source.start is None:
            del source.receive
            pause_process(world, source, 2)
        source.run(receive_message, connection, message)

    source.receive = receive
    world.write_delays_s = dict.fromkeys(world.workers, 0.5)
    run_for(world, 0.4)
    source.report_failure("link")
    run_until_event(world, "training_resumed")
    assert count_events(world, "suspected") == 1
    assert source.plan.entry and source.plan.entry.step == source.plan.step


def test_pause_of_the_leader_during_a_round_suspects_nobody():
    world = create_steady_world()
    pause_machines(world, [min(world.workers)], 2.1)
    run_for(world, 0.2)
    pause_process(world, world.coordinators["coordinator-0"], 1.85)
    run_for(world, 5)
    assert not count_events(world, "suspected")


@pytest.mark.parametrize("max_stall_s", [0.6, 1.5, 3])
@pytest.mark.parametrize("does_leader_stall", [False, True])
def test_overloaded_host_does_not_fall_into_a_cycle_of_suspicions(max_stall_s, does_leader_stall):
    world = create_steady_world()
    random = world.clock.random

    def stall_in_turn(processes):
        """The simulated ring would take a chain of overlapping stalls for one silent link."""
        pause_process(world, random.choice(processes), duration_s := random.uniform(0, max_stall_s))
        delay_s = duration_s + random.uniform(0.1, max_stall_s)
        world.clock.call_later(delay_s, stall_in_turn, processes)

    stall_in_turn([worker for (worker,) in world.workers.values()])
    if does_leader_stall:
        stall_in_turn(list(world.coordinators.values()))
    run_for(world, 30)
    early_count = count_events(world, "suspected")
    run_for(world, 90)
    assert count_events(world, "suspected") == early_count <= 4
    assert get_status(world).machine_count == 8 and not count_events(world, "quarantined")


@pytest.mark.parametrize("machine_count", [64, 200, pytest.param(1000, marks=pytest.mark.slow)])
def test_tenth_of_the_machines_is_cut_off(machine_count):
    world = create_steady_world(machine_count, step_count=400)
    names = sorted(world.workers)[::10]
    for host in {*world.workers, *world.coordinators}.difference(names):
        world.cut_links |= {link for name in names for link in ((name, host), (host, name))}
    run_for(world, 1.5)
    status = get_status(world)
    assert (status.state, status.machine_count) == ("running", machine_count - len(names))
    assert sum("'source': 'memory'" in line for line in world.trace) == 1
