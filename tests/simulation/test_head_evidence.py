"""A new leader uses every copy that it can reach, and waits when it can see that one is missing."""

import dataclasses

import pytest
from msgspec.structs import replace

from exactring.job.spec import Exclusion
from tests.simulation.coordinator import Store
from tests.simulation.disk import Disk
from tests.simulation.scaling import kill_machines
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    create_world,
    destroy_machines,
    run_until_step,
)
from tests.support.simulation.head_evidence import (
    STEP_COUNT,
    back_up_head,
    copy_store,
    create_small_world,
    restore_store,
    start_machines,
)
from tests.support.simulation.large_clusters import (
    get_leader,
    list_voters,
    read_saved_step,
    restart_coordinator,
    retire_machines,
)


def retire_voters(world, names):
    destroy_machines(world, names)
    restart_coordinator(world)
    run_for(world, 3)
    retire_machines(world, names)


@pytest.mark.parametrize("copy_kind", ["unpublished", "earlier_revision"])
def test_retirement_resumes_from_the_copy_of_a_former_voter(copy_kind):
    world = create_world(4, STEP_COUNT)
    run_until_step(world, 20)
    former_names, names = sorted(world.workers)[:2], sorted(world.workers)[2:]
    disks = [world.disks[name] for name in former_names]

    def has_expected_copies():
        return all(
            (disk.state.record != disk.state.published) == (copy_kind == "unpublished")
            for disk in disks
        )

    world.clock.run_until(world.clock.now_s + 5, has_expected_copies)
    assert has_expected_copies()
    kill_machines(world, former_names)
    run_until_step(world, 40)
    if copy_kind == "earlier_revision":
        job = replace(world.run.job, exclusions=(Exclusion(start=0, stop=9, from_step=60),))
        world.run, world.ledger = dataclasses.replace(world.run, job=job), world.get_ledger(job)
        restart_coordinator(world)
    run_until_step(world, 80)
    world.mirrors.clear()
    world.clock.call_later(0.1, start_machines, world, former_names)
    retire_voters(world, names)
    run_until_step(world, STEP_COUNT)
    assert any(record.lost_head for record in world.proposals)


def test_retirement_resumes_from_a_mirror_that_is_behind_the_store():
    world = create_world(4, STEP_COUNT)
    run_until_step(world, 20)
    mirrors, names = dict(world.mirrors), sorted(world.workers)
    run_until_step(world, world.published.record.step + 1)
    world.mirrors = mirrors
    for _ in range(2):
        world.add_machine()
    retire_voters(world, names)
    run_until_step(world, STEP_COUNT)
    assert any(record.lost_head for record in world.proposals)


def roll_back_voter_change(world, add_machine=lambda: None):
    """Replace a voter, stop all, and restore another voter. Return both, and the old store."""
    run_until_step(world, 20)
    restored_name, replaced_name, *_ = list_voters(world)
    disk, store = world.disks[restored_name].take_snapshot(), copy_store(world)
    kill_machines(world, [replaced_name])
    add_machine()
    run_until_step(world, 60)
    run_for(world, 0.3)
    kill_machines(world, world.workers)
    world.disks[restored_name] = disk
    return [restored_name, replaced_name], store


def check_leader_waits(world, names):
    start_machines(world, names)
    run_for(world, 20)
    assert read_saved_step(world) is None
    assert get_leader(world).get_status(False).missing_machines
    start_machines(world, world.workers)
    run_until_step(world, STEP_COUNT)


def test_two_outdated_voters_of_three_zones_are_no_quorum_without_the_other_machines():
    world = create_world(6, STEP_COUNT, zones="abc")
    names, store = roll_back_voter_change(world)
    restore_store(world, store)
    check_leader_waits(world, names)


@pytest.mark.parametrize("retired_count", [6, 7])
def test_retired_machines_are_no_quorum_after_the_loss_of_the_store(retired_count):
    world = create_small_world(8)
    run_until_step(world, 20)
    names = list_voters(world)
    kill_machines(world, retired_names := names[:retired_count])
    for _ in retired_names:
        world.add_machine()
    run_for(world, 3)
    retire_machines(world, retired_names)
    run_until_step(world, 60)
    kill_machines(world, world.workers)
    restart_coordinator(world, is_store_lost=True)
    start_machines(world, retired_names)
    run_for(world, 20)
    assert read_saved_step(world) is None
    assert get_leader(world).get_status(False).missing_machines == tuple(names[retired_count:])
    start_machines(world, world.workers)
    run_until_step(world, STEP_COUNT)


@pytest.mark.parametrize("is_store_lost", [False, True])
def test_only_a_leader_without_a_store_needs_the_retirement_of_one_lost_voter(is_store_lost):
    world = create_small_world(8)
    run_until_step(world, 20)
    destroy_machines(world, names := list_voters(world)[:1])
    restart_coordinator(world, is_store_lost)
    run_for(world, 20)
    assert (read_saved_step(world) is None) == is_store_lost
    if is_store_lost:
        assert "Every voter is needed" in get_leader(world).get_status(False).reason
        assert world.coordinators["coordinator-0"].retire_machines(names)
    run_until_step(world, STEP_COUNT)


@pytest.mark.parametrize("is_store_old", [False, True])
def test_only_a_leader_with_an_old_store_needs_the_retirement_of_a_lost_zone(is_store_old):
    world = create_world(9, STEP_COUNT, zones="abc")
    run_until_step(world, 20)
    store = copy_store(world)
    run_until_step(world, 60)
    zone_names = sorted(name for name, zone in world.zones.items() if zone == "b")
    lost_voters = [name for name in list_voters(world) if name in zone_names]
    destroy_machines(world, zone_names)
    restore_store(world, store if is_store_old else copy_store(world))
    run_for(world, 20)
    assert (read_saved_step(world) is None) == is_store_old
    if is_store_old:
        assert get_leader(world).get_status(False).missing_machines == tuple(lost_voters)
        assert world.coordinators["coordinator-0"].retire_machines(lost_voters)
    run_until_step(world, STEP_COUNT)


def test_store_that_is_older_than_a_voter_does_not_vouch_for_an_old_disk():
    world = create_small_world(3)
    run_until_step(world, 5)
    store, order = copy_store(world), world.store.record.order

    def is_store_older():
        """A record that a disk has only stored may never have been published."""
        records = (disk.state.published for disk in world.disks.values())
        return all(record and record.order > order for record in records)

    world.clock.run_until(world.clock.now_s + 20, is_store_older)
    names, _ = roll_back_voter_change(world)
    restore_store(world, store)
    check_leader_waits(world, names)


@pytest.mark.parametrize("has_old_machines", [False, True])
def test_backup_reveals_a_later_step_than_the_machines_and_a_lost_store(has_old_machines):
    world = create_small_world(2)
    names, _ = roll_back_voter_change(world, world.add_machine)
    back_up_head(world)
    restart_coordinator(world, is_store_lost=True)
    check_leader_waits(world, names if has_old_machines else [world.add_machine() for _ in names])


def test_cluster_that_is_restored_whole_shows_no_step_before_that_of_the_backup():
    world = create_small_world(3)
    run_until_step(world, 20)
    disks = {name: disk.take_snapshot() for name, disk in world.disks.items()}
    store = copy_store(world)
    run_until_step(world, 60)
    kill_machines(world, world.workers)
    back_up_head(world)
    world.disks, world.published = disks, None
    restore_store(world, store)
    start_machines(world, world.workers)
    run_until_step(world, STEP_COUNT)  # World checks every read


def test_backup_reveals_a_change_of_voters_after_its_last_step():
    world = create_small_world(3, has_backup=True)
    run_until_step(world, 5)
    back_up_head(world)
    names, store = roll_back_voter_change(world, world.add_machine)
    restore_store(world, store)
    check_leader_waits(world, names)


def report_restored_disk(world, name):
    world.disks[name].state = replace(world.disks[name].state, is_restored=True)


def test_restored_disk_is_no_part_of_a_majority_beside_an_old_store():
    world = create_small_world(3)
    names, store = roll_back_voter_change(world, world.add_machine)
    report_restored_disk(world, names[0])
    restore_store(world, store)
    check_leader_waits(world, names)


@pytest.mark.parametrize("is_empty", [False, True])
def test_lost_store_and_one_lost_disk_of_two_show_no_older_step(is_empty):
    world = create_small_world(2)
    names, _ = roll_back_voter_change(world, world.add_machine)
    if is_empty:
        world.disks[names[0]] = Disk(world.create_id("disk"))
    else:
        report_restored_disk(world, names[0])
    restart_coordinator(world, is_store_lost=True)
    start_machines(world, names)
    run_for(world, 20)
    assert read_saved_step(world) is None
    assert get_leader(world).get_status(False).missing_machines == (names[0],)
    start_machines(world, world.workers)
    run_for(world, 2)
    coordinator = world.coordinators["coordinator-0"]
    assert not coordinator.retire_machines(names[:1])
    assert coordinator.retire_machines(names[:1], accepts_unknown_saves=True)
    run_until_step(world, STEP_COUNT)


@pytest.mark.xfail(strict=True, reason="no reachable process knows of the later steps")
@pytest.mark.parametrize("case", ["two_voters", "three_voters", "retirement", "empty_machines"])
def test_step_does_not_move_back_without_any_evidence(case):
    check_hidden_steps(case)


@pytest.mark.parametrize("case", ["two_voters", "three_voters", "retirement"])
def test_output_reveals_the_steps_that_no_reachable_process_knows(case):
    check_hidden_steps(case, has_output=True)


def check_hidden_steps(case, **fields):
    world = create_small_world(2 if case == "two_voters" else 3, **fields)
    if case == "retirement":
        run_until_step(world, 20)
        names, store = sorted(world.workers)[1:], copy_store(world)
        kill_machines(world, names)
        retire_machines(world, names)
        world.add_machine()
        run_until_step(world, 60)
        kill_machines(world, world.workers)
    else:
        names, store = roll_back_voter_change(world, world.add_machine)
    if case in ("two_voters", "empty_machines"):
        restart_coordinator(world, is_store_lost=True)
    else:
        restore_store(world, store)
    is_empty = case == "empty_machines"
    check_leader_waits(world, [world.add_machine() for _ in names] if is_empty else names)


@pytest.mark.parametrize(
    "is_down",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the store looks current"
            ),
        ),
    ],
)
@pytest.mark.parametrize("witness", ["has_backup", "has_output"])
def test_step_does_not_move_back_after_a_restored_snapshot_beside_a_witness(witness, is_down):
    world = create_small_world(3, **{witness: True})
    names, store = roll_back_voter_change(world, world.add_machine)
    world.backup.is_down = is_down
    restore_store(world, store)
    start_machines(world, names)
    run_for(world, 20)  # World checks every read
    assert read_saved_step(world) is None


def retire_all_voters(**fields):
    """Return a world that has gone on to step 60, the retired names, and the earlier store."""
    world = create_small_world(8, **fields)
    run_until_step(world, 20)
    store = copy_store(world)
    replace_voters(world, retired_names := list_voters(world))
    run_until_step(world, 60)
    return world, retired_names, store


def replace_voters(world, names, restarts_coordinator=False):
    kill_machines(world, names)
    for _ in names:
        world.add_machine()
    if restarts_coordinator:
        restart_coordinator(world)
    run_for(world, 3)
    retire_machines(world, names)


def list_output_cases(reason):
    xfail = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return [True, pytest.param(False, marks=xfail)]


@pytest.mark.parametrize("has_output", list_output_cases("no disk knows of the retirement"))
def test_step_does_not_move_back_when_all_retired_voters_return_to_an_empty_store(has_output):
    world, retired_names, _ = retire_all_voters(has_output=has_output)
    expected_step = read_saved_step(world)
    kill_machines(world, world.workers)
    restart_coordinator(world, is_store_lost=True)
    start_machines(world, retired_names)
    run_for(world, 20)
    assert (step := read_saved_step(world)) is None or step >= expected_step


@pytest.mark.parametrize("has_output", list_output_cases("`retire` trusts the operator"))
@pytest.mark.parametrize("is_store_lost", [False, True], ids=["earlier_store", "empty_store"])
def test_step_does_not_move_back_when_an_operator_retires_the_last_witnesses(
    is_store_lost, has_output
):
    world = create_small_world(3, has_output=has_output)
    run_until_step(world, 20)
    names, store = list_voters(world), copy_store(world)
    if is_store_lost:
        replace_voters(world, names[:2])
    else:
        restart_coordinator(world, is_store_lost=True)
    run_until_step(world, 100)
    kill_machines(world, world.workers)
    restore_store(world, (vars(Store()), {}) if is_store_lost else store)
    start_machines(world, names[:2] if is_store_lost else [world.add_machine() for _ in names])
    run_for(world, 3)
    missing_names = get_leader(world).get_status(False).missing_machines
    world.coordinators["coordinator-0"].retire_machines(missing_names)
    run_for(world, 3)  # World checks every read


@pytest.mark.parametrize("is_store_lost", [False, True], ids=["old_store", "empty_store"])
def test_retired_voter_that_was_refused_once_reveals_its_successors(is_store_lost):
    world, retired_names, store = retire_all_voters()
    start_machines(world, retired_names[:1])
    run_for(world, 0.5)
    assert retired_names[0] in world.refusals
    kill_machines(world, world.workers)
    if is_store_lost:
        restart_coordinator(world, is_store_lost=True)
        check_leader_waits(world, retired_names)
    else:
        restore_store(world, store)
        start_machines(world, retired_names[:1])
        run_for(world, 0.5)
        check_leader_waits(world, retired_names)
