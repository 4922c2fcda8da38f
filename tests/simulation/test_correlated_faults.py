"""The loss of a zone, of all holders of a chunk, and of a tenth of the machines."""

import itertools
import re
from collections import Counter

import pytest

from exactring.cluster.control import events
from exactring.cluster.control.commit import saves
from exactring.cluster.control.copies import spare_saves
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from tests.simulation.scaling import find_last_event_time_s, kill_machines, run_until_event
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    count_fewest_copies,
    create_world,
    delete_chunk,
    destroy_machines,
    get_start_step,
    list_holders,
    run_until_step,
    stall_disks,
)
from tests.support.simulation.large_clusters import get_leader, list_voters, restart_coordinator

STEPS_PER_S = 12.5


@pytest.mark.parametrize("is_leader_lost", [False, True])
@pytest.mark.parametrize("machine_count", [3, 5, 7, 10, 13, 32])
def test_loss_of_one_of_three_zones_recomputes_no_saved_step(machine_count, is_leader_lost):
    world = create_world(machine_count, zones="abc")
    run_until_step(world, 20)
    saved_step = world.published.record.step
    destroy_machines(world, [name for name in world.workers if world.zones[name] == "a"])
    if is_leader_lost:
        restart_coordinator(world)
    run_until_event(world, "generation_started")
    run_for(world, 2)
    assert world.published.record.step > get_start_step(world) >= saved_step

    def has_all_replicas():
        counts = (len(list_holders(world, chunk)) for chunk in range(world.chunk_count))
        return min(counts) >= min(3, len(world.workers))

    world.clock.run_until(world.clock.now_s + 1, has_all_replicas)
    assert has_all_replicas()
    world.clock.run_until(find_last_event_time_s(world, "generation_started") + 2)
    assert world.published.record.step > get_start_step(world) >= saved_step


def list_zone_machines(world, zone):
    return [name for name in world.workers if world.zones[name] == zone]


@pytest.mark.parametrize(("stall_s", "wait_s"), [(1.5, 2), (2.5, 3)])
@pytest.mark.parametrize("is_reconnected", [False, True])
@pytest.mark.parametrize("machine_count", [3, 7, 12, 40])
def test_zone_that_was_slow_votes_when_another_zone_is_lost(
    machine_count, is_reconnected, stall_s, wait_s
):
    world = create_world(machine_count, zones="abc")
    run_until_step(world, 20)
    slow_names = list_zone_machines(world, "a")
    stall_disks(world, slow_names, stall_s)
    run_for(world, wait_s)
    assert set(slow_names) & set(list_voters(world))
    if is_reconnected:
        kill_machines(world, slow_names)
        for name in slow_names:
            world.start_workers(name)
        run_for(world, 3)
    saved_step = world.published.record.step
    destroy_machines(world, list_zone_machines(world, "b"))
    restart_coordinator(world)
    run_until_step(world, saved_step + 20)


def test_slow_voter_is_replaced_within_its_zone_and_returns_if_the_others_are_lost():
    world = create_world(7, zones="abc")
    run_until_step(world, 20)
    (slow_name,) = set(list_zone_machines(world, "a")) & set(list_voters(world))
    stall_disks(world, [slow_name], 2.5)
    run_for(world, 3)
    assert slow_name not in list_voters(world)
    assert {world.zones[name] for name in list_voters(world)} == set("abc")
    destroy_machines(world, set(list_zone_machines(world, "a")) - {slow_name})
    run_for(world, 3)
    assert slow_name in list_voters(world)


def test_slow_voter_is_a_candidate_again_after_it_has_reconnected():
    world = create_world(7)
    run_until_step(world, 20)
    slow_name = min(list_voters(world))
    stall_disks(world, [slow_name], 2.5)
    run_for(world, 3)
    assert slow_name not in list_voters(world)
    kill_machines(world, [slow_name])
    world.start_workers(slow_name)
    run_for(world, 3)
    assert slow_name in list_voters(world)


def test_leader_goes_on_after_one_of_two_zones_was_slow_and_the_other_is_lost():
    world = create_world(12, zones="ab")
    run_until_step(world, 20)
    stall_disks(world, list_zone_machines(world, "a")[1:], 2.5)
    run_for(world, 3)
    saved_step = world.published.record.step
    destroy_machines(world, list_zone_machines(world, "b"))
    run_until_step(world, saved_step + 20)


def list_slow_voters(world):
    """Return the slow voters of the proposals that the published record has replaced."""
    records = list({record.order: record for record in world.proposals}.values())
    published_index = records.index(world.published.record)
    lines = (line for line in world.trace if " slow_voters_replaced " in line)
    names = []
    for earlier, record in itertools.pairwise(records[: published_index + 1]):
        is_reduced = set(record.members) < set(earlier.members)
        names = names + re.findall(r"machine-\d+", next(lines)) if is_reduced else []
    return names


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("timing", ["at_step_20", "no_late_messages", "after_successors"])
def test_leader_goes_on_after_the_loss_of_one_of_two_zones(timing, seed):
    """Only the record that omits slow voters has fewer than 14. The next has their successors."""
    world = create_world(20, zones="ab", seed=seed)
    if timing == "no_late_messages":
        world.clock.draw_delay_s = lambda: world.clock.random.uniform(0, 0.004)
    run_until_step(world, 20)
    count = 7
    if timing == "after_successors":
        world.clock.run_until(world.clock.now_s + 5, lambda: not list_slow_voters(world))
    elif timing == "at_step_20":
        slow_counts = Counter(world.zones[name] for name in list_slow_voters(world))
        count -= max(slow_counts.values(), default=0)
    assert Counter(world.zones[name] for name in list_voters(world)) == {"a": count, "b": count}
    saved_step = world.published.record.step
    destroy_machines(world, [name for name in world.workers if world.zones[name] == "a"])
    run_for(world, 4)
    assert world.published.record.step > get_start_step(world) >= saved_step


def run_with_slow_only_holder_of_a_zone():
    world = create_world(6, zones="ab")
    run_until_step(world, 5)
    for chunk in range(world.chunk_count):
        names = [name for name in list_holders(world, chunk) if world.zones[name] == "b"]
        world.write_delays_s |= dict.fromkeys(names if len(names) == 1 else (), 0.5)
    run_until_step(world, 60)


def test_simulator_catches_a_save_in_one_zone(monkeypatch):
    run_with_slow_only_holder_of_a_zone()
    monkeypatch.setattr(saves, "map_failure_domains", lambda zones: {name: name for name in zones})
    with pytest.raises(AssertionError, match="has one zone"):
        run_with_slow_only_holder_of_a_zone()


def test_archive_of_one_zone_is_copied_to_a_zone_that_joins():
    world = create_world(4, zones="a", archive_interval=10)
    run_until_step(world, 15)
    name = world.add_machine("b")
    run_for(world, 3)
    assert world.disks[name].chunks[10] == set(range(world.chunk_count))


@pytest.mark.parametrize("loss_step", [140, 160, 200, 270])
@pytest.mark.parametrize("machine_count", [7, 30])
def test_loss_of_all_holders_recomputes_one_interval_and_keeps_archives(machine_count, loss_step):
    world = create_world(machine_count)
    run_until_step(world, loss_step)
    destroy_machines(world, list_holders(world))
    run_until_event(world, "generation_started")
    run_for(world, 0.3)
    interval_s = spare_saves.MAX_INTERVAL_IN_TIMEOUTS * world.timeout_s
    assert loss_step - get_start_step(world) <= (interval_s + 1) * STEPS_PER_S
    assert len(world.published.record.spare_saves) <= 2
    run_until_step(world, 400)
    run_for(world, 2)
    for step in (150, 300, 400):
        assert count_fewest_copies(world, step) >= (6 if machine_count == 30 else 3)


@pytest.mark.parametrize("worker_count", [1, 4])
def test_spare_saves_of_a_large_state_keep_their_interval(monkeypatch, worker_count):
    world = create_world(6, 1200, worker_count=worker_count, spare_copies=1, archive_interval=1200)
    interval_s = spare_saves.MAX_INTERVAL_IN_TIMEOUTS * world.timeout_s
    byte_count = STATE_BYTES_PER_VALUE * Layout(world.run.job).parameter_count
    rate = byte_count / 6 / (4 * interval_s)
    monkeypatch.setattr(spare_saves, "MAX_RECEIVED_BYTES_PER_THREAD_S", rate)
    chosen_at_s = {}
    while len(chosen_at_s) < 3:
        run_until_event(world, "saved")
        for item in world.published.record.spare_saves:
            chosen_at_s.setdefault(item, world.clock.now_s)
    first_s, second_s, third_s = chosen_at_s.values()
    assert [second_s - first_s, third_s - second_s] == pytest.approx([interval_s] * 2, abs=1.5)


def test_status_shows_the_progress_of_a_recomputation():
    world = create_world(7, spare_copies=0)
    run_until_step(world, 60)
    destroy_machines(world, list_holders(world))
    statuses = []
    for _ in range(60):
        run_for(world, 0.2)
        statuses.append(get_leader(world).get_status(True))
    recomputing = [status for status in statuses if status.recomputed_step is not None]
    steps = [status.recomputed_step for status in recomputing]
    assert steps == sorted(steps)
    assert len(set(steps)) > 5
    for status in recomputing:
        assert status.state == "recovering"
        assert status.reason.endswith(f"at step {status.recomputed_step} of {status.saved_step}")
    assert (statuses[-1].state, statuses[-1].recomputed_step) == ("running", None)


@pytest.mark.parametrize("delay_s", [0, 3])
def test_stop_waits_for_the_recomputation_of_the_saved_step(delay_s):
    world = create_world(7, spare_copies=0)
    run_until_step(world, 60)
    destroy_machines(world, list_holders(world))
    run_for(world, delay_s)
    world.coordinators["coordinator-0"].handle(events.StopRequested(world.clock.now_s))
    world.clock.run_until(world.clock.now_s + 30, lambda: world.stopped_status)
    assert 60 <= world.stopped_status.saved_step < 75
    assert count_fewest_copies(world, world.stopped_status.saved_step) == 3


def test_coordinator_that_is_terminated_does_not_wait_for_a_recomputation():
    world = create_world(7, spare_copies=0)
    run_until_step(world, 100)
    destroy_machines(world, list_holders(world))
    run_for(world, 3)
    world.coordinators["coordinator-0"].handle(events.StopRequested(None))
    run_for(world, 1)
    assert get_leader(world).is_done


@pytest.mark.parametrize("until_step", [None, 40])
def test_job_that_has_ended_recomputes_its_lost_checkpoint(until_step):
    world, last_step = create_world(4, 60, until_step=until_step), until_step or 60
    run_until_step(world, last_step)
    run_for(world, 2)
    delete_chunk(world)
    assert get_leader(world).list_checkpoint_holders().is_recomputable
    run_for(world, 25)
    assert count_fewest_copies(world, last_step) == 4  # with the spare copy
    assert get_leader(world).get_status(True).state == ("stopped" if until_step else "finished")


def test_readers_are_not_told_to_wait_for_a_job_that_trains_or_lacks_workers():
    world = create_world(4, 60, min_workers=4)
    run_until_step(world, 20)
    assert not get_leader(world).list_checkpoint_holders().is_recomputable
    run_until_step(world, 60)
    destroy_machines(world, [min(world.workers)])
    run_for(world, 2)
    assert not get_leader(world).list_checkpoint_holders().is_recomputable


@pytest.mark.parametrize(
    ("has_many_chunks", "free_save_count", "expected_counts"),
    [
        (True, 3, (3, None)),
        (True, 6, (3, 6)),
        (True, 100, (6, 6)),
        (False, 3, (3, None)),
        (False, 6, (3, 5)),  # three machines hold over twice the mean share, and lack room
        (False, 100, (6, 6)),
    ],
)
def test_spare_copies_leave_room_for_saves_and_archives(
    request, has_many_chunks, free_save_count, expected_counts
):
    if has_many_chunks:
        request.getfixturevalue("many_chunks")
    world = create_world(8, archive_interval=25)
    save_byte_count = 3 * STATE_BYTES_PER_VALUE * Layout(world.run.job).parameter_count // 8
    world.free_byte_counts = dict.fromkeys(world.workers, free_save_count * save_byte_count)
    run_until_step(world, 145)
    spares = [count_fewest_copies(world, item.step) for item in world.published.record.spare_saves]
    assert (count_fewest_copies(world, 25), max(spares, default=None)) == expected_counts


def test_spare_copies_are_on_every_machine_with_room_for_three_saves_and_on_no_other():
    """The case (False, 6) above. Six copies of each chunk would leave too little room."""
    world = create_world(8, archive_interval=25)
    sizes = STATE_BYTES_PER_VALUE * Layout(world.run.job).chunk_value_counts
    free_byte_count = 6 * (3 * int(sizes.sum()) // 8)
    world.free_byte_counts = dict.fromkeys(world.workers, free_byte_count)
    run_until_step(world, 145)
    receivers = {
        name
        for name, (worker,) in world.workers.items()
        if 3 * sizes[worker.list_held_chunks()].sum() < free_byte_count
    }
    step = world.published.record.spare_saves[0].step
    for chunk in range(world.chunk_count):
        allowed, copies = (
            receivers.union(list_holders(world, chunk)),
            world.list_copies(step, chunk),
        )
        assert allowed.issuperset(copies)
        assert len(copies) == min(6, len(allowed))


def test_archive_waits_for_a_slow_holder_only_until_a_timeout():
    world = create_world(5, archive_interval=25)
    run_until_step(world, 15)
    world.write_delays_s[list_holders(world)[0]] = 20
    run_for(world, saves.SLOW_HOLDER_TIMEOUT_FACTOR + 4)
    assert world.published.record.step > 25


@pytest.mark.parametrize(("replicas", "is_blamed"), [(3, True), (2, False)])
def test_only_two_agreeing_holders_outvote_a_third(replicas, is_blamed):
    world = create_world(5, replicas=replicas)
    run_until_step(world, 10)
    name = list_holders(world)[0]
    world.wrong_holders.add(name)
    for _ in range(2):
        run_until_event(world, "check_failed")
    assert get_leader(world).get_status(True).quarantined_machines == (name,) * is_blamed
    world.wrong_holders.clear()
    run_until_step(world, 40)


def test_machine_that_copies_slowly_holds_up_no_spare_save():
    world = create_world(10)
    run_until_step(world, 10)
    world.copy_delays_s[min(world.workers)] = 1000
    run_until_step(world, 290)
    steps = [item.step for item in world.published.record.spare_saves]
    assert min(steps) > 150
    assert count_fewest_copies(world, min(steps)) >= 6
