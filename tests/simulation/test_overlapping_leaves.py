"""Leaves beside the end of the job, a change of leader, and the loss of a zone."""

import pytest

from exactring.cluster import protocol
from exactring.cluster.control import events
from tests.simulation.scaling import count_events, kill_machines
from tests.simulation.worker import Connection
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    create_world,
    destroy_machines,
    run_until_step,
)
from tests.support.simulation.handover import (
    NOTICE_S,
    assert_two_copies,
    list_exit_codes,
    terminate_machines,
)
from tests.support.simulation.large_clusters import (
    get_leader,
    list_voters,
    read_saved_step,
    restart_coordinator,
)


def create_stopped_world(machine_count, **scenario):
    world = create_world(machine_count, until_step=20, **scenario)
    destroy_machines(world, list(world.workers)[machine_count:])
    world.clock.run_until(60, lambda: world.stopped_status)
    run_for(world, 15)
    return world


def test_no_worker_is_told_to_exit_during_a_handover(monkeypatch):
    world, finished_counts = create_world(5, archive_interval=20), []
    send_to_worker = Connection.send_to_worker

    def delay_copies(connection, message):
        if isinstance(message, protocol.Done):
            finished_counts.append(count_events(world, "handover_finished"))
        if isinstance(message, protocol.ConfirmCopies):
            world.clock.call_later(2, send_to_worker, connection, message)
        else:
            send_to_worker(connection, message)

    run_until_step(world, 25)
    monkeypatch.setattr(Connection, "send_to_worker", delay_copies)
    world.clock.call_later(0.1, world.coordinators["coordinator-0"].stop_job)
    terminate_machines(world, world.list_copies(20, 0)[:2])
    run_for(world, 2)
    assert set(finished_counts) == {1}


@pytest.mark.parametrize("leader_delay_s", [0, 2])
def test_new_leader_waits_for_a_machine_that_was_lost_before_its_term(leader_delay_s):
    world = create_world(5, step_count=2000)
    run_until_step(world, 10)
    crashed_name, _, *leaving_names = sorted(world.workers)
    kill_machines(world, [crashed_name])
    run_for(world, leader_delay_s)
    restart_coordinator(world)
    run_for(world, 4)
    world.clock.call_later(2.5, world.start_workers, crashed_name)
    terminate_machines(world, leaving_names)
    assert count_events(world, "handover_finished") == 1
    assert_two_copies(world)


@pytest.mark.parametrize("are_voters_replaced", [False, True])
def test_zone_is_lost_after_machines_have_left_a_stopped_job(are_voters_replaced):
    world = create_stopped_world(3 if are_voters_replaced else 6, zones="abc")
    voters = list_voters(world)
    for name in voters * are_voters_replaced:
        world.add_machine(world.zones[name])
    run_for(world, 3)
    terminate_machines(world, [n for n in world.workers if (n in voters) == are_voters_replaced])
    kill_machines(world, [min(world.workers)])
    restart_coordinator(world)
    run_for(world, 5)
    assert read_saved_step(world) == 20


@pytest.mark.parametrize("machine_count", [5, 7])
def test_shutdown_of_a_stopped_job_in_two_groups_removes_no_voter(machine_count):
    world = create_stopped_world(machine_count)
    voters = list_voters(world)
    assert terminate_machines(world, voters[2:]) < NOTICE_S - 1
    assert_two_copies(world)
    run_for(world, 2)
    assert list_voters(world) == voters


def test_stopped_job_keeps_three_voters_if_one_machine_replaces_two():
    world = create_stopped_world(3)
    voters = list_voters(world)
    world.add_machine()
    run_for(world, 2)
    terminate_machines(world, voters[:2], notice_s=60)
    assert len(list_voters(world)) >= 3
    assert list_exit_codes(world, voters[:2]) == [6, 6]


def test_votes_move_if_the_job_stops_just_after_the_notice():
    world = create_world(6, step_count=2000, timeout_s=5)
    run_until_step(world, 25)
    run_for(world, 5)
    names = list_voters(world)[:3]
    world.clock.call_later(0.05, world.coordinators["coordinator-0"].stop_job)
    terminate_machines(world, names)
    assert set(names).isdisjoint(list_voters(world))


def test_replacements_take_the_votes_of_a_stopped_job_after_a_change_of_leader():
    world = create_stopped_world(3)
    names = list(world.workers)
    new_names = [world.add_machine() for _ in names]
    run_for(world, 2)
    restart_coordinator(world)
    run_for(world, 5)
    terminate_machines(world, names)
    assert set(list_voters(world)) == set(new_names)


@pytest.mark.parametrize("group_size", [3, 1])
def test_paused_job_resumes_with_replacements_after_most_voters_have_left(group_size):
    world = create_world(6, step_count=2000, min_workers=6)
    run_until_step(world, 20)
    names = sorted(world.workers)
    terminate_machines(world, names[5:])
    run_for(world, 3)
    for start in range(0, 3, group_size):
        terminate_machines(world, names[start : start + group_size])
    step = world.published.record.step
    for _ in range(4):
        world.add_machine()
    run_for(world, 10)
    assert world.published.record.step > step + 10


@pytest.mark.parametrize("group_size", [1, 3])
@pytest.mark.parametrize("machine_count", [5, 6])
@pytest.mark.parametrize("joins_first", [False, True])
def test_stopped_job_needs_no_released_disk_after_most_voters_have_left(
    monkeypatch, joins_first, machine_count, group_size
):
    world, released_names = create_stopped_world(machine_count), set()
    names, send_to_worker = list_voters(world)[:3], Connection.send_to_worker

    def record_release(connection, message):
        if message == protocol.Release(is_handed_over=True):
            released_names.update(n for n in names if connection._worker in world.workers[n])
        send_to_worker(connection, message)

    def terminate_voters():
        for start in range(0, 3, group_size):
            for name in names[start : start + group_size]:
                for worker in world.workers[name]:
                    worker.terminate(NOTICE_S)
            run_for(world, NOTICE_S + 1)

    monkeypatch.setattr(Connection, "send_to_worker", record_release)
    if not joins_first:
        terminate_voters()
    for _ in names:
        world.add_machine()
    run_for(world, 5)
    if joins_first:
        terminate_voters()
    kept_count = 0 if joins_first or machine_count == 6 else group_size
    assert released_names == set(names[: 3 - kept_count])
    for name in sorted(set(names) - released_names):
        world.start_workers(name)
    restart_coordinator(world, is_store_lost=True)
    run_for(world, 10)
    assert read_saved_step(world) == 20


def test_leader_of_a_stopped_job_awaits_notices_that_follow_its_own_sigterm():
    world = create_stopped_world(3)
    names, leader = list(world.workers), get_leader(world)
    new_names = [world.add_machine() for _ in names]
    run_for(world, 5)
    world.coordinators["coordinator-0"].handle(events.StopRequested(None))
    for worker in (worker for name in names for worker in world.workers[name]):
        world.clock.call_later(0.03, worker.terminate, NOTICE_S)
    world.clock.run_until(world.clock.now_s + NOTICE_S, lambda: leader.is_done)
    assert leader.is_done and set(list_voters(world)) == set(new_names)


@pytest.mark.parametrize("is_stopped", [False, True])
def test_leader_that_gets_sigterm_moves_the_votes_before_it_exits(is_stopped):
    world = create_world(5, step_count=2000)
    run_until_step(world, 20)
    coordinator, names = world.coordinators["coordinator-0"], list_voters(world)[:3]
    if is_stopped:
        coordinator.handle(events.StopRequested(world.clock.now_s))
    for _ in names:
        world.add_machine()
    run_for(world, 5)
    for name in names:
        for worker in world.workers[name]:
            worker.terminate(NOTICE_S)
    run_for(world, 0.02)
    leader = get_leader(world)
    coordinator.handle(events.StopRequested(None))
    world.clock.run_until(world.clock.now_s + NOTICE_S, lambda: leader.is_done)
    assert leader.is_done and not set(names) & set(list_voters(world))


@pytest.mark.parametrize("leaving_count", [1, 3])
@pytest.mark.parametrize("has_reserved_space", [False, True])
def test_quarantined_voters_with_full_disks_hand_over_to_new_machines(
    has_reserved_space, leaving_count
):
    world = create_stopped_world(3, timeout_s=5.0)
    world.full_disks.update(names := list(world.workers))
    new_names = [world.add_machine() for _ in names]
    run_for(world, 200)  # so that the quarantines outlast the leaves
    if has_reserved_space:
        world.full_disks.clear()
    terminate_machines(world, leaving_names := names[:leaving_count], notice_s=60)
    assert set(list_exit_codes(world, leaving_names)) == {0 if has_reserved_space else 6}
    assert set(list_voters(world)) == set(new_names if has_reserved_space else names)


def create_world_with_full_voters(timeout_s=1.0):
    world = create_world(3, step_count=2000, timeout_s=timeout_s)
    destroy_machines(world, list(world.workers)[3:])
    run_until_step(world, 20)
    world.has_reserved_space = True
    world.full_disks.update(world.workers)
    return world


@pytest.mark.parametrize("leaving_count", [1, 3])
@pytest.mark.parametrize(("timeout_s", "join_interval_s"), [(1, 0.5), (1, 3), (1, 10), (0.5, 10)])
def test_full_voters_hand_over_to_machines_that_join_one_by_one(
    timeout_s, join_interval_s, leaving_count
):
    """With timeout_s=0.5, four quarantines of each voter end before the second machine joins."""
    world = create_world_with_full_voters(timeout_s)
    names = list(world.workers)
    run_for(world, 1)
    for index in range(1, 4):
        world.clock.call_later(index * join_interval_s, world.add_machine)
    terminate_machines(world, leaving_names := names[:leaving_count], notice_s=60)
    assert set(list_exit_codes(world, leaving_names)) == {0}
    assert set(names).isdisjoint(list_voters(world))


@pytest.mark.parametrize("joiner_count", [0, 1])
def test_full_voter_without_replacements_keeps_its_disk_and_the_job_resumes(joiner_count):
    world = create_world_with_full_voters()
    names = list(world.workers)
    for _ in range(joiner_count):
        world.add_machine()
    run_for(world, 30)  # so that a quarantine outlasts the timeout of a stalled proposal
    terminate_machines(world, names[:1], notice_s=60)
    assert list_exit_codes(world, names[:1]) == [6]
    step = world.published.record.step
    world.full_disks.clear()
    run_for(world, 70)
    assert world.published.record.step > step


@pytest.mark.parametrize("is_store_lost", [False, True])
@pytest.mark.parametrize("absent_index", range(3))
def test_finished_job_shrinks_to_two_machines_and_resumes_with_any_two(absent_index, is_store_lost):
    world = create_world(3, 40)
    destroy_machines(world, list(world.workers)[3:])
    run_until_step(world, 40)
    run_for(world, 2)
    names = list(world.workers)
    for name in names:
        world.supervisors[name].terminate(60)
        world.clock.run_until(world.clock.now_s + 61, lambda n=name: world.supervisors[n].exit)
    assert list_exit_codes(world, names) == [0, 6, 6]
    run_for(world, 61)
    destroy_machines(world, [names.pop(absent_index)])
    restart_coordinator(world, is_store_lost=is_store_lost)
    for name in names:
        world.start_workers(name)
    run_for(world, 10)
    assert read_saved_step(world) == 40
    assert set(list_voters(world)) == set(names)


def test_finished_job_with_two_voters_needs_only_one_after_a_restart():
    world = create_world(3, 40)
    destroy_machines(world, list(world.workers)[3:])
    run_until_step(world, 40)
    run_for(world, 2)
    first, second, _ = world.workers
    world.supervisors[first].terminate(60)
    run_for(world, 61)
    destroy_machines(world, [first])
    restart_coordinator(world)
    run_for(world, 10)
    assert world.published.record.machine_count == len(list_voters(world)) == 2
    destroy_machines(world, [second])
    world.add_machine()
    restart_coordinator(world)
    run_for(world, 10)
    assert read_saved_step(world) == 40
