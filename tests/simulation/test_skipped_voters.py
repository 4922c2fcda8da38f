"""A leader does without a voter's disk only on proof that no later leader has published.

World checks that no read returns an older step than an earlier one.
"""

import pytest

from tests.simulation.coordinator import Store
from tests.simulation.scaling import count_events, kill_machines
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import destroy_machines, run_until_step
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
from tests.support.simulation.skipped_voters import (
    LONG_STEP_COUNT,
    RETIRE_AFTER_S,
    create_trained_world,
    finish_job,
    get_status,
    replace_machines,
    run_under_another_store,
    wait_for_read,
)


@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.parametrize("keeps_names", [False, True])
def test_earlier_private_store_finishes_the_job_without_showing_a_step(keeps_names, has_backup):
    world, names = create_trained_world(retire_after_s=RETIRE_AFTER_S, has_backup=has_backup)
    run_id, store = world.published.record.run_id, run_under_another_store(world, 1000)
    replace_machines(world, names, keeps_names)
    restore_store(world, store)
    finish_job(world, run_id)
    assert not count_events(world, "retired")


@pytest.mark.parametrize("keeps_names", [False, True])
@pytest.mark.parametrize("restarts_coordinator", [False, True])
@pytest.mark.parametrize("proof", ["backup", "shared_store"])
def test_leader_with_proof_shows_steps_after_the_loss_of_all_machines(
    proof, restarts_coordinator, keeps_names
):
    fields = {"has_backup": True} if proof == "backup" else {"is_exclusive": False}
    world, names = create_trained_world(retire_after_s=RETIRE_AFTER_S, **fields)
    for host in list(world.coordinators)[1:]:
        world.coordinators[host].kill()
    wait_for_read(world, 40)
    replace_machines(world, names, keeps_names)
    if restarts_coordinator:
        restart_coordinator(world)
    wait_for_read(world, 100)
    assert world._highest_read_step < LONG_STEP_COUNT
    assert not any(record.unconfirmed for record in world.proposals)


@pytest.mark.parametrize("is_proposing", [False, True])
@pytest.mark.parametrize("retire_after_s", [None, RETIRE_AFTER_S])
def test_paused_leader_counts_no_new_disk_as_a_voter(retire_after_s, is_proposing):
    world, names = create_trained_world(5, has_separate_stores=True, retire_after_s=retire_after_s)
    first = next(item for item in world.coordinators.values() if item.leader.published)
    [second] = (item for item in world.coordinators.values() if item is not first)
    world.clock.run_until(world.clock.now_s + 5, lambda: first.leader.publisher.is_caught_up)
    if is_proposing:
        proposal_count = len(world.proposals)
        world.clock.run_until(world.clock.now_s + 5, lambda: len(world.proposals) > proposal_count)
        pending, check_publication = world.proposals[proposal_count], world.check_publication
        # Its own store gets that record after the pause. World still checks every read.
        world.check_publication = lambda item: item.record == pending or check_publication(item)
    first.is_paused = True
    wait_for_read(world, 600)
    first.resume()
    world.cut_links |= {(name, first.host) for name in (*names[3:], second.host)}
    world.cut_links |= {(name, second.host) for name in names[:3]}
    replace_machines(world, names[:3], keeps_names=True)
    world.clock.run_until(world.clock.now_s + 60, lambda: world.published.record.unconfirmed)
    assert world.published.record.unconfirmed
    run_for(world, 3)


@pytest.mark.parametrize("has_written", [False, True])
def test_retirement_that_was_given_up_does_not_count_in_the_next_term(has_written):
    fields = {"has_separate_stores": True, "has_backup": True, "retire_after_s": RETIRE_AFTER_S}
    world, names = create_trained_world(**fields)
    first = next(item for item in world.coordinators.values() if item.leader.published)
    [second] = (item for item in world.coordinators.values() if item is not first)
    first._evidence.add_backup_records(world.backup.records, first._evidence.request_count)
    first.is_paused = True
    wait_for_read(world, 400)
    world.backup.is_down = True
    first.resume()
    world.cut_links |= {(name, first.host) for name in (*names, second.host)}
    world.cut_links |= {(world.add_machine(), second.host) for _ in range(2)}
    run_for(world, 15)
    assert "--backup" in first.leader.get_status(False).reason
    if has_written:  # its first read was just before the other leader's write
        world.backup.records.append(next(r for r in world.proposals[::-1] if r.retired_disk_ids))
    world.backup.is_down = False
    run_for(world, 15)
    assert world.mirrors[first.host].record.unconfirmed


def test_loss_before_the_first_backup_withholds_no_step():
    world = create_small_world(3, LONG_STEP_COUNT, retire_after_s=RETIRE_AFTER_S, has_backup=True)
    wait_for_read(world, 20)
    replace_machines(world, list_voters(world), keeps_names=False)
    wait_for_read(world, 100)
    assert not any(record.unconfirmed for record in world.proposals)


def skip_two_voters(world, names):
    kill_machines(world, names[:2])
    world.add_machine()
    world.clock.run_until(world.clock.now_s + 60, lambda: world.published.record.unconfirmed)
    assert read_saved_step(world) is None and "withheld" in get_status(world).reason
    assert get_status(world).missing_machines == tuple(names[:2])


@pytest.mark.parametrize("restarts_coordinator", [False, True])
@pytest.mark.parametrize("remedy", ["return", "retire"])
def test_withheld_steps_are_shown_after_proof_or_retire(remedy, restarts_coordinator):
    world, names = create_trained_world(retire_after_s=RETIRE_AFTER_S)
    skip_two_voters(world, names)
    if restarts_coordinator:
        restart_coordinator(world)
        run_for(world, 2)
        assert read_saved_step(world) is None
    if remedy == "return":
        start_machines(world, names[:1])
    else:
        assert world.coordinators["coordinator-0"].retire_machines(names[:2])
    wait_for_read(world, world.published.record.step)
    assert world._highest_read_step < LONG_STEP_COUNT and not world.refusals


@pytest.mark.parametrize("withheld_step", [100, 700])
def test_skipped_voters_reveal_the_later_leader_when_they_return(withheld_step):
    world, names = create_trained_world(retire_after_s=RETIRE_AFTER_S)
    store = run_under_another_store(world, 300)
    kill_machines(world, names[:1])
    successor = world.add_machine()
    wait_for_read(world, 500)
    kill_machines(world, world.workers)
    restore_store(world, store)
    world.published = None
    for _ in range(2):
        world.add_machine()
    run_until_step(world, withheld_step)
    start_machines(world, names)
    run_for(world, 5)
    assert read_saved_step(world) is None and successor in get_status(world).missing_machines
    start_machines(world, [successor])
    wait_for_read(world, world._highest_read_step + 1)
    assert world._highest_read_step < LONG_STEP_COUNT


@pytest.mark.parametrize(("replaced_count", "is_store_lost"), [(3, False), (1, True)])
def test_tolerated_losses_of_disks_withhold_no_step(replaced_count, is_store_lost):
    world, names = create_trained_world(5)
    replace_machines(world, names[:replaced_count], keeps_names=True)
    if is_store_lost:
        restart_coordinator(world, is_store_lost=True)
    wait_for_read(world, 100)
    assert not any(record.unconfirmed for record in world.proposals)


def test_retirement_of_three_of_five_voters_needs_both_remaining_ones():
    world, names = create_trained_world(5)
    replace_machines(world, names[:4], keeps_names=False)
    run_for(world, 3)
    retire_machines(world, names[:3])
    run_for(world, 3)
    assert get_leader(world).publisher.missing_machines == [names[3]]
    start_machines(world, names[3:4])
    wait_for_read(world, 100)


@pytest.mark.parametrize(
    "fault",
    [
        "overdue",
        pytest.param(
            "replaced",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="it equals one tolerated empty disk"
            ),
        ),
    ],
)
def test_retired_voters_and_an_empty_store_are_no_quorum_without_the_last_voter(fault):
    world, names = create_trained_world(retire_after_s=RETIRE_AFTER_S)
    run_id = world.published.record.run_id
    replace_machines(world, names[:2], keeps_names=False)
    retire_machines(world, names[:2])
    wait_for_read(world, 1000)
    kill_machines(world, world.workers)
    restart_coordinator(world, is_store_lost=True)
    world.store.commands = Store().commands
    start_machines(world, names[:2])
    if fault == "replaced":
        world.replace_disk(names[2])
    finish_job(world, run_id)


@pytest.mark.parametrize("store_fault", ["empty", "snapshot"])
@pytest.mark.parametrize(("machine_count", "retired_count"), [(3, 2), (3, 3), (8, 6), (8, 8)])
def test_backup_has_a_retirement_before_any_reader(machine_count, retired_count, store_fault):
    world, names = create_trained_world(machine_count, has_backup=True)
    replace_machines(world, retired_names := names[:retired_count], keeps_names=False)
    run_for(world, 3)
    store, step = copy_store(world), world.published.record.step
    world.backup.is_down = True
    retire_machines(world, retired_names)
    run_for(world, 5)
    assert world.published.record.step == step and "--backup" in get_status(world).reason
    world.backup.is_down = False
    wait_for_read(world, 200)
    kill_machines(world, world.workers)
    if store_fault == "empty":
        restart_coordinator(world, is_store_lost=True)
    else:
        restore_store(world, store)
    start_machines(world, retired_names)
    run_for(world, 20)
    assert read_saved_step(world) is None
    start_machines(world, world.workers)
    wait_for_read(world, 300)


def test_no_new_run_begins_while_the_backup_is_unread():
    world, names = create_trained_world(has_backup=True)
    destroy_machines(world, names)
    world.backup.is_down = True
    restart_coordinator(world, is_store_lost=True)
    for _ in range(2):
        world.add_machine()
    run_for(world, 20)
    assert "--backup" in get_status(world).reason
    world.backup.is_down = False
    run_for(world, 20)
    assert read_saved_step(world) is None and get_status(world).missing_machines == tuple(names)


def test_leader_with_its_store_and_a_quorum_needs_no_backup():
    world, names = create_trained_world(has_backup=True)
    world.backup.is_down = True
    kill_machines(world, names[:1])
    restart_coordinator(world)
    wait_for_read(world, 100)


def test_resigned_leader_remembers_the_run_that_voters_have_reported():
    world, names = create_trained_world(is_exclusive=False)
    for coordinator in world.coordinators.values():
        coordinator.kill()
    kill_machines(world, names[2:])
    restart_coordinator(world, is_store_lost=True)
    run_for(world, 3)
    kill_machines(world, names[:2])
    for _ in range(2):
        world.add_machine()
    run_for(world, 20)
    assert count_events(world, "resigned") > 1
    start_machines(world, names)
    wait_for_read(world, 100)
    assert not world.refusals


def test_leader_remembers_a_later_step_after_its_witness_disconnects():
    world, names = create_trained_world()
    replace_machines(world, names, keeps_names=False)
    run_for(world, 3)
    retire_machines(world, names)
    wait_for_read(world, 300)
    witness, *others = list_voters(world)
    kill_machines(world, others)
    restart_coordinator(world, is_store_lost=True)
    world.store.commands = Store().commands
    run_for(world, 2)
    start_machines(world, names)
    run_for(world, 2)
    kill_machines(world, [witness])
    run_for(world, 10)
    assert read_saved_step(world) is None
    start_machines(world, [witness, *others])
    wait_for_read(world, 400)


def test_mirror_is_no_proof_without_the_store():
    world, names = create_trained_world()
    replace_machines(world, names[:2], keeps_names=False)
    run_for(world, 3)
    mirrors = dict(world.mirrors)
    retire_machines(world, names[:2])
    wait_for_read(world, 300)
    kill_machines(world, world.workers)
    restore_store(world, (vars(Store()), mirrors))
    start_machines(world, names[:2])
    run_for(world, 20)
    assert read_saved_step(world) is None and get_status(world).missing_machines == (names[2],)


def lose_leader_and_voters(**fields):
    """The next leader shares the store, has no ledger, and has waited for --retire-after."""
    world, names = create_trained_world(is_exclusive=False, retire_after_s=RETIRE_AFTER_S, **fields)
    wait_for_read(world, 60)
    for coordinator in world.coordinators.values():
        coordinator.kill()
    world.mirrors.clear()
    replace_machines(world, names, keeps_names=False)
    world.start_coordinator("coordinator-0")
    run_for(world, 30)
    return world, names


def test_overdue_voters_keep_the_only_ledger():
    world, names = lose_leader_and_voters()
    assert not count_events(world, "retired")
    start_machines(world, names)
    wait_for_read(world, 200)


def test_ledger_comes_from_the_backup():
    world, names = lose_leader_and_voters(has_backup=True)
    wait_for_read(world, 200)
    start_machines(world, names)
    run_for(world, 5)
    assert count_events(world, "history_replaced") == len(names)


def test_retired_voters_supply_the_only_ledger_before_they_set_it_aside():
    world, names = lose_leader_and_voters()
    world.clock.run_until(
        world.clock.now_s + 20,
        lambda: world.coordinators["coordinator-0"].retire_machines(names),
    )
    start_machines(world, names)
    wait_for_read(world, 200)


def test_paused_leader_answers_no_reader_after_its_voters_were_retired():
    world, names = create_trained_world(is_exclusive=False, retire_after_s=RETIRE_AFTER_S)
    first = next(item for item in world.coordinators.values() if item.leader)
    site = [first, *(worker for name in names for worker in world.workers[name])]
    back_up_head(world)
    for process in site:
        process.is_paused = True
    for host, coordinator in world.coordinators.items():
        if coordinator is not first:
            coordinator.kill()
            world.start_coordinator(host)
    for _ in range(2):
        world.add_machine()
    wait_for_read(world, 200)
    for process in site[::-1]:
        process.resume()
    statuses = []
    first.read_status(statuses.append)
    run_for(world, 5)
    assert all(status.saved_step is None for status in statuses)


def test_pause_of_the_coordinator_does_not_count_toward_retire_after():
    world, names = create_trained_world(retire_after_s=10, has_backup=True)
    replace_machines(world, names, keeps_names=False)
    run_for(world, 4)
    coordinator = world.coordinators["coordinator-0"]
    coordinator.is_paused = True
    run_for(world, 20)
    coordinator.resume()
    run_for(world, 2)
    start_machines(world, names)
    wait_for_read(world, STEP_COUNT)
    assert not count_events(world, "retired")


def test_retire_after_outlasts_terms_beside_an_unpublished_proposal():
    world, names = create_trained_world(is_exclusive=False, retire_after_s=10)
    for host in list(world.coordinators)[1:]:
        world.coordinators[host].kill()
    wait_for_read(world, 40)
    replace_machines(world, names, keeps_names=False)
    wait_for_read(world, 100)
