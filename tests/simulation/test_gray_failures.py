"""Whom the leader blames, given the heartbeats of faulty and of healthy but unequal machines."""

from random import Random

import pytest
from msgspec.structs import replace

from exactring.cluster.control import events
from exactring.cluster.protocol import Heartbeat
from tests.simulation.clock import Clock
from tests.simulation.disk import Disk
from tests.simulation.scaling import (
    count_events,
    find_last_event_time_s,
    kill_machines,
    list_generation_end_reasons,
    run_until_event,
)
from tests.simulation.world import STEP_COUNT, run_for
from tests.support.simulation.gray_failures import (
    FAULTY_RANK,
    WAITING,
    create_training_world,
    get_status,
    list_quarantined,
    report_usage,
)
from tests.support.simulation.large_clusters import get_leader


@pytest.mark.parametrize(
    ("faulty_fields", "other_fields"),
    [
        ({"suspended_s": 0.85, "transit_s": 0.8, "slowest_transit_s": 0.8}, {}),
        ({"working_s": 0.95, "waiting_s": 0.05}, {}),
        ({"transit_s": 0.8, "slowest_transit_s": 0.2}, {}),
        ({}, {"transit_s": 0.7, "slowest_transit_s": 0.65, "slowest_rank": FAULTY_RANK}),
    ],
    ids=["suspended", "starved", "incoming-link", "outgoing-link"],
)
def test_slow_machine_is_evicted_and_named(faulty_fields, other_fields):
    world, faulty = create_training_world()
    report_usage(world, faulty, replace(WAITING, **faulty_fields), replace(WAITING, **other_fields))
    run_until_event(world, "quarantined")
    assert get_status(world).slow_machines == get_status(world).quarantined_machines == (faulty,)
    world.create_heartbeat = None
    run_for(world, 20)
    assert list_quarantined(world) == {faulty}
    assert world.final_status.saved_step == STEP_COUNT


@pytest.mark.parametrize(
    ("one_fields", "other_fields"),
    [
        ({"working_s": 1, "processor_s": 1, "waiting_s": 0}, {}),
        ({"working_s": 0.9, "processor_s": 0.15}, {"working_s": 0.2, "processor_s": 0.05}),
        ({"suspended_s": 0.9}, {"suspended_s": 0.8}),
        ({"transit_s": 0.8}, {"transit_s": 0.6}),
        ({"transit_s": 0.6, "received_byte_count": 400_000_000}, {}),
        ({"suspended_s": 0.9}, {"working_s": 0.95, "processor_s": 0.95, "waiting_s": 0.05}),
    ],
    ids=["more-work", "oversubscribed", "all-slow", "slow-network", "more-bytes", "nobody-waits"],
)
def test_machine_that_does_not_slow_the_job_is_kept(one_fields, other_fields):
    world, name = create_training_world()
    report_usage(world, name, replace(WAITING, **one_fields), replace(WAITING, **other_fields))
    run_for(world, 20)
    assert not list_quarantined(world)
    assert world.final_status.saved_step == STEP_COUNT


def steal_time(world, worst_share):
    shares = [worst_share, worst_share, 0.27, 0.24, 0.22, 0.19, 0.19]
    by_name = dict(zip(sorted(world.workers), shares, strict=False))
    world.create_heartbeat = lambda name: Heartbeat(
        0.0, usage=replace(WAITING, suspended_s=by_name.get(name, 0.0))
    )


@pytest.mark.parametrize("has_joiner", [False, True])
@pytest.mark.parametrize("seed", range(15))
@pytest.mark.parametrize(("worst_share", "evicted_count"), [(0.3, 0), (0.6, 2)])
def test_stolen_time_is_judged_at_any_phase_with_late_messages_and_joiners(
    worst_share, evicted_count, seed, has_joiner
):
    """Late messages also make some of the first machines join late, which restarts the windows."""
    world, _ = create_training_world(64, seed=seed)
    steal_time(world, worst_share)
    expected_names, start_s = set(sorted(world.workers)[:evicted_count]), world.clock.now_s
    if has_joiner:
        world.add_machine()
    leader = get_leader(world)
    world.clock.run_until(start_s + 5, leader._state.roster.list_quarantined)
    resumed_at_s = max(start_s, find_last_event_time_s(world, "training_resumed"))
    run_for(world, 0.1)
    assert list_quarantined(world) == expected_names
    reasons = [item for item in list_generation_end_reasons(world) if item != "workers joined"]
    assert len(reasons) == min(1, evicted_count)
    if evicted_count:  # three windows of 0.6 s and a tick; a join's duration raises the tolerance
        window_count = 4 if resumed_at_s > start_s else 3
        evicted_at_s = find_last_event_time_s(world, "quarantined")
        assert evicted_at_s - resumed_at_s <= 0.6 * window_count + 0.05


def run_until_window_starts(world):
    health, start_s = get_leader(world)._state.recovery.health, world.clock.now_s

    def has_new_window():
        return health._stragglers and health._stragglers[1]._window_started_at_s > start_s

    world.clock.run_until(start_s + 1, has_new_window)
    assert has_new_window()


@pytest.mark.parametrize("seed", range(30))
@pytest.mark.parametrize(("worst_share", "evicted_count"), [(0.3, 0), (0.6, 2)])
def test_machines_with_stolen_time_are_evicted_together_or_not_at_all(
    monkeypatch, worst_share, evicted_count, seed
):
    with monkeypatch.context() as patch:  # a late joiner's change would raise the tolerance
        patch.setattr(Clock, "draw_delay_s", lambda clock: clock.random.uniform(0, 0.004))
        world, _ = create_training_world(64, seed=seed)
    assert get_status(world).machine_count == 64
    run_until_window_starts(world)
    run_for(world, 0.11)  # the third window of 0.6 s then ends within 1.7 s
    steal_time(world, worst_share)
    run_for(world, 1.7 if evicted_count else 2.4)
    assert list_quarantined(world) == set(sorted(world.workers)[:evicted_count])
    assert count_events(world, "generation_ended") == min(1, evicted_count)


def test_some_stolen_time_on_one_machine_does_not_hide_a_slow_link_of_another():
    world, faulty = create_training_world()
    usages = {
        faulty: replace(WAITING, transit_s=0.8),
        max(world.workers): replace(WAITING, suspended_s=0.22),
    }
    world.create_heartbeat = lambda name: Heartbeat(0.0, usage=usages.get(name, WAITING))
    run_until_event(world, "quarantined")
    assert faulty in list_quarantined(world)


def test_eviction_ends_when_the_job_needs_the_machine():
    world, faulty = create_training_world(min_workers=15)
    report_usage(world, faulty, replace(WAITING, suspended_s=0.9), WAITING)
    run_until_event(world, "quarantined")
    world.workers[max(world.workers)][0].kill()
    run_for(world, 20)
    assert count_events(world, "quarantine_lifted") == count_events(world, "quarantined") == 1
    assert world.final_status.saved_step == STEP_COUNT


def test_machine_with_a_new_disk_does_not_inherit_the_eviction_of_its_name():
    world, faulty = create_training_world()
    report_usage(world, faulty, replace(WAITING, transit_s=0.8), WAITING)
    run_until_event(world, "quarantined")
    world.create_heartbeat = None
    run_until_event(world, "saved")
    kill_machines(world, [faulty])
    world.disks[faulty] = Disk(world.create_id("disk"))
    world.start_workers(faulty)
    while get_status(world).machine_count < 16:
        run_until_event(world, "training_resumed")
    assert get_status(world).slow_machines == get_status(world).quarantined_machines == ()
    report_usage(world, faulty, replace(WAITING, suspended_s=0.9), WAITING)
    run_for(world, world.timeout_s)  # shorter than MIN_WINDOW_COUNT windows
    assert count_events(world, "quarantined") == 1


def test_wait_for_the_object_store_pauses_blames_nobody_and_allows_a_stop():
    world, name = create_training_world()
    world.is_ring_stalled = True
    world.create_heartbeat = lambda host: Heartbeat(
        0.0, activity="pages" if host == name else "peers", no_progress_s=100
    )
    run_for(world, 60)
    status = get_status(world)
    assert (status.state, status.samples_per_second) == ("paused", 0) and name in status.reason
    assert not list_quarantined(world) and not count_events(world, "generation_ended")
    world.coordinators["coordinator-0"].handle(events.StopRequested(1.0))
    run_for(world, 10)
    assert world.stopped_status


def test_long_step_is_not_a_stall():
    world, name = create_training_world()
    world.is_ring_stalled = True
    world.create_heartbeat = lambda host: Heartbeat(
        0.0, activity="working" if host == name else "peers", no_progress_s=100, step_s=60
    )
    run_for(world, 20)
    assert get_status(world).state == "running" and not count_events(world, "generation_ended")


@pytest.mark.parametrize("seed", range(8))
def test_broken_link_is_rerouted_and_an_isolated_machine_is_blamed(seed):
    world, _ = create_training_world(8)
    left, right, faulty = Random(seed).sample(sorted(world.workers), 3)
    world.cut_links.add((left, right))
    run_until_event(world, "training_resumed")
    assert get_status(world).machine_count == 8 and not list_quarantined(world)
    world.cut_links |= {(name, faulty) for name in world.workers if name != faulty}
    run_for(world, 30)
    assert list_quarantined(world) == {faulty}
    assert world.final_status.saved_step == STEP_COUNT


def test_suspended_machine_is_evicted_although_generations_are_short():
    world, faulty = create_training_world(step_count=4000, archive_interval=4000)
    report_usage(world, faulty, replace(WAITING, suspended_s=0.9), WAITING)
    for name in sorted(world.workers.keys() - {faulty})[:10]:
        world.workers[name][0].kill()
        world.start_workers(name)
        run_for(world, 1.2 * world.timeout_s)
    assert faulty in list_quarantined(world)
