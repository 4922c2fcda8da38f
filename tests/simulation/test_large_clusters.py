"""Voters, non-voters and slow disks, and bounds on the leader's work with hundreds of machines."""

import functools
from itertools import product

import pytest

from exactring.cluster import protocol
from exactring.cluster.consensus import quorum
from exactring.cluster.control import events
from exactring.cluster.control.commit import voters
from exactring.cluster.control.commit.voters import MAX_VOTER_COUNT
from tests.simulation.disk import Disk
from tests.simulation.meter import LeaderMeter
from tests.simulation.scaling import (
    count_events,
    create_large_world,
    kill_machines,
    measure_phases,
    run_until_event,
)
from tests.simulation.world import ARCHIVE_INTERVAL, STEP_COUNT, run_for
from tests.support.simulation.large_clusters import (
    get_leader,
    list_voters,
    read_saved_step,
    restart_coordinator,
    retire_machines,
)

# For each machine, in any phase: at about twice the measured values.
MAX_LINES = 1500
MAX_LINES_PER_TICK = 800
MAX_MESSAGES = 25
MAX_BYTES = {"start": 4000, "save": 2000, "one_lost": 8000, "new_leader": 18000, "tenth_lost": 9000}

measure_cached_phases = functools.cache(measure_phases)


def create_stopped_world(machine_count):
    world = create_large_world(machine_count, until_step=20, timeout_s=2.0)
    run_for(world, 8)
    assert world.stopped_status.saved_step == 20
    return world


@pytest.mark.parametrize("machine_count", [200, pytest.param(800, marks=pytest.mark.slow)])
def test_leader_work_per_machine_is_bounded(machine_count):
    for phase, meter in measure_cached_phases(machine_count).items():
        assert meter.totals["message_cost"] <= MAX_LINES * machine_count, phase
        assert meter.max_tick_cost <= MAX_LINES_PER_TICK * machine_count, phase
        assert meter.totals["message_count"] <= MAX_MESSAGES * machine_count, phase
        assert meter.totals["byte_count"] <= MAX_BYTES[phase] * machine_count, phase


@pytest.mark.slow
def test_leader_work_grows_linearly():
    small, large = measure_cached_phases(200), measure_cached_phases(800)
    for phase, name in product(small, ("message_cost", "message_count", "byte_count")):
        assert large[phase].totals[name] <= 5 * small[phase].totals[name], (phase, name)


@pytest.mark.slow
def test_idle_leader_of_1000_machines_handles_a_bounded_rate_and_keeps_them():
    world = create_large_world(1000, until_step=1)
    run_for(world, 30)
    world.meter = meter = LeaderMeter()
    run_for(world, 30)
    assert meter.totals["heartbeat_count"] <= 30 * 550
    assert meter.totals["tick_cost"] <= 30 * 500_000
    assert count_events(world, "generation_started") == 1
    assert not get_leader(world).get_status(True).missing_machines


def test_record_size_does_not_depend_on_the_machine_count():
    sizes = []
    for machine_count in (100, 400):
        world = create_large_world(machine_count)
        run_until_event(world, "saved")
        kill_machines(world, list(world.workers)[::3][: machine_count // 3 - 1])
        world.proposals.clear()
        run_for(world, 2)
        sizes.append(max(len(protocol.encode_message(record)) for record in world.proposals))
    assert max(sizes) < 4000
    assert sizes[1] < 1.1 * sizes[0]


def test_voters_are_spread_and_lost_ones_are_replaced_without_a_save():
    world = create_stopped_world(45)
    names = sorted(world.workers)
    assert [names.index(name) // 3 for name in list_voters(world)] == [*range(MAX_VOTER_COUNT)]
    for _ in range(3):  # together far more than a quorum
        lost = list_voters(world)[:6]
        kill_machines(world, lost)
        run_for(world, 1.5)
        assert len(list_voters(world)) == MAX_VOTER_COUNT
        assert not set(lost) & set(list_voters(world))
    restart_coordinator(world)
    run_for(world, 3)
    assert read_saved_step(world) == 20


def test_slow_disk_delays_neither_records_nor_saves_but_archives():
    # The steps must not reach an archive before the slow voter is left out, after 1.5 s.
    archive_interval = 2 * ARCHIVE_INTERVAL
    world = create_large_world(20, archive_interval=archive_interval)
    while world.run.options.replicas != 3:
        world = create_large_world(
            20, seed=world.clock.random.randrange(1000), archive_interval=archive_interval
        )
    run_until_event(world, "saved")
    holders = [name for name, (worker,) in world.workers.items() if worker.list_held_chunks()]
    name = next(name for name in list_voters(world) if name in holders)
    kept_steps, now_s = set(world.disks[name].chunks), world.clock.now_s
    world.stalls[name] = now_s, now_s + 12
    run_for(world, 10)
    assert name not in list_voters(world)
    assert 10 < world.published.record.step < archive_interval
    assert max(kept_steps) in world.disks[name].chunks
    run_for(world, 20)
    assert world.final_status.saved_step == STEP_COUNT
    assert count_events(world, "generation_started") == 1


def test_run_survives_the_loss_of_all_voters():
    world = create_stopped_world(40)
    lost = list_voters(world)
    kill_machines(world, lost)
    run_for(world, 3)
    assert read_saved_step(world) is None
    assert get_leader(world).get_status(False).state == "paused"
    assert get_leader(world).find_retirement_problem(tuple(lost)) is None
    retire_machines(world, lost)
    run_for(world, 3)
    assert read_saved_step(world) == 20


def test_loss_of_all_voters_and_of_the_store_needs_the_flag():
    world = create_stopped_world(40)
    lost = list_voters(world)
    kill_machines(world, lost)
    restart_coordinator(world, is_store_lost=True)
    run_for(world, 3)
    assert get_leader(world).find_retirement_problem(tuple(lost[:6])) is None
    assert "--accept-unknown-saves" in get_leader(world).find_retirement_problem(tuple(lost[:7]))
    retire_machines(world, lost)
    run_for(world, 3)
    assert read_saved_step(world) is None
    retire_machines(world, lost, accepts_unknown_saves=True)
    run_for(world, 3)
    assert read_saved_step(world) == 20


def test_ledger_that_is_lost_with_all_voters_is_recomputed_before_any_read():
    """Only the store knows the head. World checks that no status shows an earlier step."""
    world = create_large_world(40)
    world.clock.run_until(10, lambda: world.published and world.published.record.step > 40)
    head_step, lost = world.published.record.step, list_voters(world)
    kill_machines(world, lost)
    assert max(len(d.entries) for name, d in world.disks.items() if name not in lost) <= head_step
    world.mirrors.clear()
    restart_coordinator(world)
    run_for(world, 3)
    retire_machines(world, lost)
    world.clock.run_until(60, lambda: world.published.record.lost_head)
    assert world.published.record.step < world.published.record.lost_head.step == head_step
    restart_coordinator(world)
    run_for(world, 60)
    assert world.final_status.saved_step == STEP_COUNT
    assert world.published.record.lost_head is None


def test_record_whose_members_are_all_machines_shrinks_to_voters(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(voters, "MAX_VOTER_COUNT", 1000)
        world = create_stopped_world(60)
    assert len(list_voters(world)) == 60
    kill_machines(world, list(world.workers)[:20])
    restart_coordinator(world)
    world.proposals.clear()
    run_for(world, 3)
    assert read_saved_step(world) == 20
    assert len(list_voters(world)) == MAX_VOTER_COUNT
    assert [len(members) for members in world.proposals[0].predecessors] == [60]


def test_machines_that_boot_one_by_one_resume_together_from_the_saved_step():
    world = create_large_world(150)
    world.clock.run_until(10, lambda: world.published and world.published.record.step > 30)
    saved_step = world.published.record.step
    kill_machines(world, world.workers)
    restart_coordinator(world)
    for index, name in enumerate(sorted(world.workers)):
        world.clock.call_later(index / 5, world.start_workers, name)
    run_until_event(world, "generation_started")
    run_for(world, 1)
    plans = [worker.plan for (worker,) in world.workers.values()]
    assert {plan and (len(plan.members), plan.step) for plan in plans} == {(150, saved_step)}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
def test_hundreds_of_machines_resume_after_each_fault(seed):
    world = create_large_world(300, seed)
    random, names = world.clock.random, sorted(world.workers)
    run_until_event(world, "saved")
    restart_coordinator(world)
    run_until_event(world, "saved")
    holders = [name for name in names if 0 in world.workers[name][0].list_held_chunks()]
    destroyed = {*holders, *list_voters(world)[:4], *random.sample(names, 25)}
    for name in destroyed:  # silently: their connections stay open
        world.workers[name][0].is_paused = True
    run_until_event(world, "generation_started")
    run_until_event(world, "saved")
    side = set(random.sample(names, 180))
    rest = {*names, *world.coordinators} - side
    world.cut_links |= {*product(side, rest), *product(rest, side)}
    run_for(world, 30)
    world.cut_links.clear()
    run_until_event(world, "saved")
    kill_machines(world, set(names) - destroyed)
    restart_coordinator(world)
    for name in sorted(set(names) - destroyed):
        world.clock.call_later(random.uniform(0, 10), world.start_workers, name)
    world.final_status = None
    world.clock.run_until(world.clock.now_s + 120, lambda: world.final_status)
    assert world.final_status.saved_step == STEP_COUNT


def test_leader_that_is_behind_evicts_nobody():
    world = create_large_world(40)
    run_until_event(world, "saved")
    leader = get_leader(world)
    for delay_s in (4, 8, 30):  # no heartbeat has been read yet
        actions = leader.handle(events.Tick(), world.clock.now_s + delay_s)
        assert not any(isinstance(action, events.Close) for action in actions)


def test_congested_link_of_the_leader_costs_no_member():
    world = create_large_world(40)
    run_until_event(world, "saved")
    for host in world.workers:
        world.link_delays_s[host, "coordinator-0"] = world.clock.random.uniform(8, 10)
    run_for(world, 1)
    world.link_delays_s.clear()
    run_for(world, 30)
    assert world.final_status.saved_step == STEP_COUNT
    assert count_events(world, "generation_started") == 1


def test_paused_coordinator_with_its_own_store_serves_no_old_head():
    """World checks every status of both coordinators against the earlier ones."""
    world = create_large_world(3, seed=1, has_separate_stores=True, timeout_s=1.0)
    first, second = world.coordinators.values()
    second.kill()
    run_until_event(world, "saved")
    paused_step, first.is_paused = world.published.record.step, True
    world.start_coordinator(second.host)
    run_for(world, 6)
    assert world.published.record.step > paused_step
    statuses = []
    first.read_status(statuses.append)
    first.resume()
    run_for(world, 2)
    assert [status.saved_step for status in statuses] == [None]


def test_old_disk_and_lost_store_do_not_move_three_machines_back():
    world = create_large_world(3, seed=1, until_step=60, timeout_s=1.0)
    restored, current, departed = world.workers
    run_until_event(world, "saved")
    run_for(world, 0.5)
    backup = world.disks[restored].take_snapshot()
    kill_machines(world, [departed])
    run_for(world, 10)
    assert read_saved_step(world) == 60
    kill_machines(world, world.workers)
    world.disks[restored] = backup
    restart_coordinator(world, is_store_lost=True)
    for name in (restored, departed):
        world.start_workers(name)
    run_for(world, 20)
    assert read_saved_step(world) is None
    assert get_leader(world).get_status(False).missing_machines == (current,)
    world.start_workers(current)
    run_for(world, 3)
    assert read_saved_step(world) == 60


def restore_store_with_outdated_machines():
    """Return a world in which only an old store and the two of four machines that it knows run."""
    world = create_large_world(4, seed=1, until_step=60, timeout_s=1.0)
    names = list(world.workers)
    run_until_event(world, "saved")
    run_for(world, 0.5)
    backup = world.store.record, world.store.epoch, dict(world.mirrors)
    kill_machines(world, names[:2])
    run_for(world, 15)
    assert read_saved_step(world) == 60
    kill_machines(world, names)
    world.store.record, world.store.epoch, world.mirrors = backup
    restart_coordinator(world)
    for name in names[:2]:
        world.start_workers(name)
    return world


def test_half_of_the_members_are_no_read_quorum():
    world = restore_store_with_outdated_machines()
    run_for(world, 10)
    assert read_saved_step(world) is None


def test_simulator_catches_a_weakened_read_quorum(monkeypatch):
    world = restore_store_with_outdated_machines()
    monkeypatch.setattr(quorum, "count_read_quorum", lambda count: count // 2)
    with pytest.raises(AssertionError, match="went back"):
        run_for(world, 10)


def test_empty_disk_of_a_non_voter_copies_the_history():
    world = create_stopped_world(40)
    name = next(name for name in world.workers if name not in list_voters(world))
    kill_machines(world, [name])
    world.disks[name] = Disk(world.create_id("disk"))
    world.start_workers(name)
    run_for(world, 6)
    assert all(disk.entries == world.ledger[:21] for disk in world.disks.values())
