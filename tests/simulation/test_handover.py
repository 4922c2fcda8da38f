"""Machines that receive SIGTERM, and are destroyed with their disks when their notice ends."""

import pytest

from exactring.cluster.control import events
from exactring.cluster.control.health.findings import Finding
from tests.simulation.scaling import count_events, kill_machines
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    count_fewest_copies,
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


def count_disk_restores(world):
    return sum("generation_started" in line and "'memory'" not in line for line in world.trace) - 1


@pytest.mark.parametrize(
    ("machine_count", "zones", "min_workers"),
    [(3, "", 1), (6, "", 6), (9, "abc", 1), (12, "aab", 1), (30, "", 1)],
)
def test_every_machine_is_replaced_a_third_at_a_time(machine_count, zones, min_workers):
    world = create_world(machine_count, zones=zones, min_workers=min_workers, archive_interval=20)
    run_until_step(world, 25)
    names = list(world.workers)
    for third in (names[index::3] for index in range(3)):
        assert terminate_machines(world, third) < NOTICE_S - 1
        assert list_exit_codes(world, third) == [0] * len(third)
        assert not set(third) & set(list_voters(world))
        for name in third:
            world.add_machine(world.zones[name])
        run_until_step(world, world.published.record.step + 10)
    assert count_disk_restores(world) == 0
    assert get_leader(world).get_status(True).missing_machines == ()
    assert min(count_fewest_copies(world, c.step) for c in world.published.record.archives) >= 2


def test_all_voters_and_most_machines_leave_at_once_during_a_failover():
    world = create_world(20, archive_interval=20)
    run_until_step(world, 25)
    world.clock.call_later(0.3, restart_coordinator, world)
    assert terminate_machines(world, list_voters(world)) < NOTICE_S - 1
    run_until_step(world, world.published.record.step + 10)
    assert count_disk_restores(world) == 0
    assert count_fewest_copies(world, 20) >= 2


def test_finished_job_keeps_its_checkpoints_when_their_holders_leave():
    world = create_world(8, 40, spare_copies=0, archive_interval=20)
    run_until_step(world, 40)
    run_for(world, 1)
    assert terminate_machines(world, world.list_copies(40, 0)) < 2
    assert min(count_fewest_copies(world, step) for step in (20, 40)) >= 2
    assert count_events(world, "generation_started") == 1


def test_leaving_machines_wait_for_others_that_are_about_to_reconnect():
    """After a partition of the leader, the leaving machines may be the first to be back."""
    world = create_world(8, step_count=2000)
    run_until_step(world, 10)
    run_for(world, 2)
    names = sorted(world.workers)
    for name in names[2:]:
        for worker in world.workers[name]:
            worker.kill()
        world.clock.call_later(0.5, world.start_workers, name)
    run_for(world, 0.1)
    assert terminate_machines(world, names[:2]) < NOTICE_S
    assert count_events(world, "handover_finished") == 1


def crash_second_staying_machine(restart_delay_s):
    """Return the world 2 s after the crash, and the machines that will leave."""
    world = create_world(5, step_count=2000)
    run_until_step(world, 10)
    crashed_name, _, *leaving_names = sorted(world.workers)
    for worker in world.workers[crashed_name]:
        worker.kill()
    run_for(world, 2)
    world.clock.call_later(restart_delay_s, world.start_workers, crashed_name)
    return world, leaving_names


@pytest.mark.parametrize("restart_delay_s", [1, 3])
def test_leaving_machines_wait_for_a_crashed_one_that_may_be_the_second_to_stay(restart_delay_s):
    world, leaving_names = crash_second_staying_machine(restart_delay_s)
    assert terminate_machines(world, leaving_names) < NOTICE_S - 1
    assert count_events(world, "handover_finished") == 1


@pytest.mark.parametrize(
    ("restart_delay_s", "min_duration_s", "max_duration_s"),
    [(10, 10, 14), (22, 22, 25), (1000, 24.9, 25.1)],
)
def test_leaving_machines_wait_for_a_crashed_one_until_their_deadline(
    restart_delay_s, min_duration_s, max_duration_s
):
    world, leaving_names = crash_second_staying_machine(restart_delay_s)
    assert min_duration_s < terminate_machines(world, leaving_names, 60) < max_duration_s
    lines = "".join(line for line in world.trace if " handover_finished " in line)
    handed_over_names = [name for name in leaving_names if repr(name) in lines]
    assert handed_over_names == ([] if restart_delay_s == 1000 else leaving_names)
    assert list_exit_codes(world, leaving_names) == [0 if handed_over_names else 6] * 3


@pytest.mark.parametrize(("restart_delay_s", "handover_count"), [(28, 1), (1000, 0)])
def test_ended_job_expects_a_crashed_machine_for_30_s_and_then_dismisses_the_leaving_ones(
    restart_delay_s, handover_count
):
    """The notice comes so late that the machines' own deadline, at 40 s, decides nothing."""
    world = create_world(5, until_step=20)
    world.clock.run_until(60, lambda: world.stopped_status)
    run_for(world, 5)
    crashed_name, _, *leaving_names = sorted(world.workers)
    kill_machines(world, [crashed_name])
    crashed_at_s = world.clock.now_s
    world.clock.call_later(restart_delay_s, world.start_workers, crashed_name)
    run_for(world, 15)
    terminate_machines(world, leaving_names, 60)
    assert 0 <= world.clock.now_s - crashed_at_s - min(restart_delay_s, 30) < 1
    assert count_events(world, "handover_finished") == handover_count
    assert list_exit_codes(world, leaving_names) == [6] * 3  # an idle run keeps three voters


@pytest.mark.parametrize(("step_count", "min_duration_s"), [(2000, 25), (20, 0)])
def test_shutdown_exits_with_6_and_waits_only_while_the_job_runs(step_count, min_duration_s):
    world = create_world(8, step_count)
    run_until_step(world, 20)
    run_for(world, 1)
    names = list(world.workers)
    assert min_duration_s <= terminate_machines(world, names, 60) < min_duration_s + 1
    assert list_exit_codes(world, names) == [6] * 8
    assert count_events(world, "handover_started") == 0


@pytest.mark.parametrize("has_crash", [False, True])
@pytest.mark.parametrize("delay_s", [1, 20])
def test_replacements_that_start_after_sigterm_take_over(delay_s, has_crash):
    world = create_world(8, 2000, archive_interval=20)
    run_until_step(world, 25)
    names = list(world.workers)
    for name in names:
        world.clock.call_later(delay_s, world.add_machine)
        if has_crash:
            world.clock.call_later(delay_s / 2, lambda name=name: world.workers[name][0].exit(1))
    assert terminate_machines(world, names, 60) < delay_s + NOTICE_S - 1
    assert list_exit_codes(world, names) == [0] * 8
    assert_two_copies(world)
    run_until_step(world, world.published.record.step + 10)


def test_leader_that_gets_sigterm_with_the_machines_finishes_their_handover():
    world = create_world(5, archive_interval=20, spare_copies=0)
    run_until_step(world, 25)
    names = world.list_copies(20, 0)
    world.coordinators["coordinator-0"].handle(events.StopRequested(None))
    terminate_machines(world, names)
    assert_two_copies(world)
    assert not set(names) & set(list_voters(world))


def test_quarantine_of_a_flapping_machine_ends_if_a_handover_needs_it():
    world = create_world(5, archive_interval=20, spare_copies=0)
    run_until_step(world, 25)
    names = world.list_copies(20, 0)
    roster = get_leader(world)._roster
    machine = roster.machines[min(set(world.workers) - set(names))]
    assert roster.report_finding(Finding(machine.id, "flapping", "it was lost", 5))
    run_until_step(world, 35)
    assert terminate_machines(world, names) < NOTICE_S - 1
    assert_two_copies(world)


def test_with_all_replicas_the_joiners_get_the_saved_step():
    world = create_world(3, replicas="all")
    run_until_step(world, 25)
    names = list(world.workers)
    for _ in range(2):
        world.write_delays_s[world.add_machine()] = 0.5
    world.clock.run_until(60, lambda: len(get_leader(world)._roster.list_usable()) == 5)
    terminate_machines(world, names)
    assert_two_copies(world)
    run_until_step(world, world.published.record.step + 10)
    assert count_disk_restores(world) == 0


def test_failed_job_is_handed_over():
    world = create_world(5, replicas=2, spare_copies=0, overflow_step=30, archive_interval=20)
    world.clock.run_until(60, lambda: world.final_status)
    run_for(world, 2)
    assert terminate_machines(world, world.list_copies(20, 0)) < 2
    assert_two_copies(world)


def test_failed_job_stays_readable_after_most_voters_leave_at_once():
    world = create_world(5, replicas=2, overflow_step=30)
    world.clock.run_until(60, lambda: world.final_status)
    run_for(world, 2)
    assert terminate_machines(world, list_voters(world)[:3]) < 2
    run_for(world, 5)
    assert read_saved_step(world) == 29
    assert_two_copies(world)


def test_failed_job_stays_readable_after_most_voters_leave_in_turn():
    world = create_world(5, replicas=2, overflow_step=30)
    world.clock.run_until(60, lambda: world.final_status)
    run_for(world, 2)
    for name in list_voters(world)[:3]:
        terminate_machines(world, [name])
    run_for(world, 5)
    assert read_saved_step(world) == 29


def test_full_disks_are_sources():
    world = create_world(5, replicas=2, spare_copies=0, archive_interval=20)
    run_until_step(world, 25)
    world.full_disks.update(names := world.list_copies(20, 0))
    leader = get_leader(world)
    world.clock.run_until(60, lambda: len(leader.get_status(True).quarantined_machines) == 2)
    terminate_machines(world, names)
    assert_two_copies(world)


def test_machines_that_are_replaced_while_the_job_is_stopped_hand_over_their_votes():
    world = create_world(3, until_step=20)
    world.clock.run_until(60, lambda: world.stopped_status)
    names = list(world.workers)
    new_names = [world.add_machine() for _ in names]
    run_for(world, 2)
    terminate_machines(world, names)
    assert set(list_voters(world)) == set(new_names)


@pytest.mark.parametrize("machine_count", [3, 5])
def test_reads_during_a_shutdown_are_confirmed_and_keep_three_voters(machine_count):
    world = create_world(machine_count, until_step=20, is_exclusive=False)
    destroy_machines(world, list(world.workers)[machine_count:])
    world.clock.run_until(60, lambda: world.stopped_status)
    run_for(world, 15)
    voters = list_voters(world)
    assert len(voters) == machine_count
    for index, name in enumerate(voters[:-2]):
        terminate_machines(world, [name])
        world.stopped_status = None
        run_for(world, 2)
        expected = voters[min(index + 1, machine_count - 3) :]
        assert (list_voters(world), world.stopped_status.saved_step) == (expected, 20)


@pytest.mark.parametrize("leaving_count", [1, 3])
def test_machines_that_leave_before_the_first_record_never_vote(leaving_count):
    world = create_world(5, min_workers=5)
    names = sorted(world.workers)[:leaving_count]
    world.write_delays_s = dict.fromkeys(world.workers, 0.5)
    world.clock.run_until(60, lambda: count_events(world, "generation_started"))
    assert world.published is None
    for name in names:
        world.workers[name][0].terminate(NOTICE_S)
    run_until_step(world, 0)
    assert set(names).isdisjoint(list_voters(world))
    world.write_delays_s = {}
    run_for(world, NOTICE_S)
    assert count_events(world, "handover_finished") == 1
    assert get_leader(world).get_status(True).missing_machines == ()


@pytest.mark.parametrize("replicas", [2, "all"])
@pytest.mark.parametrize("event", ["leader_elected", "generation_started"])
def test_later_records_omit_machines_that_leave_before_the_first(event, replicas):
    world = create_world(5, replicas=replicas)
    names = set(sorted(world.workers)[:3])
    world.clock.run_until(60, lambda: count_events(world, event))
    for name in sorted(names):
        world.workers[name][0].terminate(NOTICE_S)

    def has_leaving_voter():
        return world.published and not names.isdisjoint(list_voters(world))

    world.clock.run_until(2, has_leaving_voter)
    assert world.published
    assert not has_leaving_voter()


def test_joiner_stays_usable_while_the_store_records_its_vote(monkeypatch):
    world = create_world(4)
    run_until_step(world, 10)
    name = world.add_machine()
    coordinator, delayed_calls = world.coordinators["coordinator-0"], []
    store_record = coordinator._record

    def delay_record(leader, history):
        if len(history.record.members) == len(world.workers) and not delayed_calls:
            delayed_calls.append((leader, history))
        else:
            store_record(leader, history)

    monkeypatch.setattr(coordinator, "_record", delay_record)
    world.clock.run_until(60, lambda: delayed_calls)
    world.workers[name][0].terminate(NOTICE_S)
    run_for(world, 0.6)
    assert count_events(world, "handover_started") == 1
    assert not get_leader(world)._roster.machines[name].is_detached
    store_record(*delayed_calls[0])
    run_for(world, NOTICE_S)
    assert count_events(world, "handover_finished") == 1
    assert name not in list_voters(world)
