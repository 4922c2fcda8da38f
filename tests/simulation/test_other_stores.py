"""Leaders with different control stores show no earlier step and no other hash.

World checks each read against the earlier ones, and against the ledger.
"""

import dataclasses

import pytest
from msgspec.structs import replace

from exactring.cluster.consensus.other_stores import list_own_witnesses
from exactring.cluster.consensus.run_evidence import (
    MAX_COORDINATOR_URL_COUNT,
    RelayedStop,
    RunEvidence,
)
from exactring.cluster.control.commit.reads import ReadConfirmer
from exactring.job.spec import Exclusion
from exactring.storage.commit_record import Coordination, MachineId
from tests.simulation.coordinator import Backup, Store
from tests.simulation.scaling import kill_machines
from tests.simulation.world import run_for
from tests.support.simulation.head_evidence import (
    copy_store,
    create_small_world,
    restore_store,
    start_machines,
)
from tests.support.simulation.large_clusters import read_saved_step, restart_coordinator
from tests.support.simulation.skipped_voters import (
    LONG_STEP_COUNT,
    RETIRE_AFTER_S,
    create_trained_world,
    finish_job,
    get_status,
    pause_machines,
    replace_machines,
    run_under_another_store,
    wait_for_read,
)

WITHOUT_WITNESS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the skipped voters know of the other leader"
)
WITNESSES = [
    pytest.param({"has_backup": True}, id="backup"),
    pytest.param({"has_output": True}, id="output"),
    pytest.param({}, id="none", marks=WITHOUT_WITNESS),
]


def list_coordinators(world):
    """Return the leader, and the coordinator with the other store."""
    return sorted(world.coordinators.values(), key=lambda item: not item.leader.published)


def edit_job(world, from_step):
    job = replace(world.run.job, exclusions=(Exclusion(start=0, stop=9, from_step=from_step),))
    world.run, world.ledger = dataclasses.replace(world.run, job=job), world.get_ledger(job)


def wait_for_last_save(world, host="coordinator-0"):
    def has_last_save():
        return world.mirrors[host].record.step == LONG_STEP_COUNT

    world.clock.run_until(world.clock.now_s + 300, has_last_save)
    assert has_last_save()
    run_for(world, 3)


def split_cluster(**fields):
    """The second store leads the voters, which wait. The first has only two new machines."""
    world, names = create_trained_world(has_separate_stores=True, **fields)
    first, second = list_coordinators(world)
    first.is_paused = True
    wait_for_read(world, 100)
    assert second.stop_job()
    run_for(world, 3)
    world.cut_links |= {(name, first.host) for name in (*names, second.host)}
    first.kill()
    world.start_coordinator(first.host)
    world.cut_links |= {(world.add_machine(), second.host) for _ in range(2)}
    return world, world.coordinators[first.host], second


def test_leader_answers_no_step_once_the_backup_has_the_end_of_another():
    world, first, _ = split_cluster(retire_after_s=RETIRE_AFTER_S, has_backup=True)
    wait_for_read(world, LONG_STEP_COUNT)
    world.backup.is_down = True
    run_for(world, 3)
    assert first.leader.published.record.step == LONG_STEP_COUNT


def test_leader_after_a_takeover_answers_only_while_the_backup_does():
    world, _ = create_trained_world(retire_after_s=RETIRE_AFTER_S, has_backup=True)
    world.backup.is_down = True
    assert read_saved_step(world)
    world.backup.is_down = False
    run_under_another_store(world, 100)
    world.backup.is_down = True
    assert read_saved_step(world) is None
    world.backup.is_down = False
    assert read_saved_step(world)


def test_leader_without_a_witness_does_not_finish_beside_a_listed_coordinator():
    world, first, second = split_cluster(retire_after_s=RETIRE_AFTER_S)
    wait_for_last_save(world, first.host)
    status = first.leader.get_status(True)
    assert (status.state, status.saved_step) == ("paused", None) and "retire" in status.reason
    second.kill()
    assert first.retire_machines(status.missing_machines)
    wait_for_read(world, LONG_STEP_COUNT)


@pytest.mark.parametrize("witness", WITNESSES)
def test_step_does_not_move_back_after_a_leader_without_proof_has_finished(witness):
    world, names = create_trained_world(retire_after_s=RETIRE_AFTER_S, **witness)
    first_store = run_under_another_store(world, 100)
    second_store, run_id = copy_store(world), world.published.record.run_id
    replace_machines(world, names, keeps_names=False)
    restore_store(world, first_store)
    finish_job(world, run_id)
    kill_machines(world, world.workers)
    if witness:
        world.backup.is_down = True
    restore_store(world, second_store)
    world.published = None
    start_machines(world, names)
    run_for(world, 5)


@pytest.mark.parametrize("witness", WITNESSES)
def test_leader_without_proof_publishes_no_revision_that_another_has_replaced(witness):
    world, names = create_trained_world(retire_after_s=RETIRE_AFTER_S, **witness)
    store, run, ledger = run_under_another_store(world, 40), world.run, world.ledger
    edit_job(world, 200)
    if witness:
        world.backup.is_down = True
        world.clock.call_later(3, setattr, world.backup, "is_down", False)
    restart_coordinator(world)
    wait_for_read(world, 201)
    replace_machines(world, names, keeps_names=False)
    world.run, world.ledger = run, ledger
    restore_store(world, store)
    world.clock.run_until(world.clock.now_s + 200, lambda: world.final_status)
    assert world.final_status is None


def test_leader_after_a_takeover_shows_no_step_after_a_restart_without_the_backup():
    world, _ = create_trained_world(retire_after_s=RETIRE_AFTER_S, has_backup=True)
    run_under_another_store(world, 100)
    world.backup = None
    restart_coordinator(world)
    run_for(world, 5)
    assert read_saved_step(world) is None
    assert world.coordinators["coordinator-0"].retire_machines(["former-backup"], True)
    wait_for_read(world, 200)
    restart_coordinator(world)
    wait_for_read(world, 300)


def test_leader_without_proof_does_not_finish_without_the_backup_of_its_record():
    world, names = create_trained_world(retire_after_s=RETIRE_AFTER_S, has_backup=True)
    replace_machines(world, names, keeps_names=False)
    world.backup = None
    restart_coordinator(world)
    wait_for_last_save(world)
    assert world.final_status is None


def test_edit_after_a_takeover_waits_for_the_backup():
    world, _ = create_trained_world(retire_after_s=RETIRE_AFTER_S, has_backup=True)
    run_under_another_store(world, 40)
    edit_job(world, 1000)
    world.backup.is_down = True
    restart_coordinator(world)
    run_for(world, 5)
    assert len(world.published.record.job_hashes) == 1
    world.backup.is_down = False
    wait_for_read(world, 1001)


def test_leader_without_proof_finishes_no_edit_of_its_own():
    """The skipped voters have published other hashes for the steps of that edit."""
    world, names = create_trained_world(retire_after_s=RETIRE_AFTER_S, has_backup=True)
    store = run_under_another_store(world, 300)
    replace_machines(world, names, keeps_names=False)
    edit_job(world, 200)
    restore_store(world, store)
    wait_for_last_save(world)
    assert world.final_status is None and read_saved_step(world) is None


@pytest.mark.parametrize("is_withheld_first", [False, True])
def test_voters_that_have_only_promised_another_leader_are_no_proof(is_withheld_first):
    world, names = create_trained_world(5, retire_after_s=RETIRE_AFTER_S)
    store = copy_store(world)
    store[0]["epoch"] += 1  # a term of its own has ended without a record
    snapshots = {name: world.disks[name].take_snapshot() for name in names[:2]}
    run_under_another_store(world, 1000)
    replace_machines(world, names, keeps_names=False)
    for name, disk in snapshots.items():
        disk.state = replace(disk.state, promised_epoch=2, promised_leader_id="other")
        world.disks[name] = disk
    restore_store(world, store)
    run_for(world, 10 if is_withheld_first else 0)
    start_machines(world, snapshots)
    run_for(world, 10)
    restart_coordinator(world)
    run_for(world, 10)
    assert read_saved_step(world) is None and world.published.record.unconfirmed


def lead_without_witness(witness, retire_after_s):
    """Return a function that brings back the first coordinator, with its witness."""
    fields = {
        "former-backup": {"has_backup": True},
        "former-store": {"is_exclusive": False},
        "former-output": {"has_output": True},
    }[witness]
    world, names = create_trained_world(retire_after_s=retire_after_s, **fields)
    for host in list(world.coordinators)[1:]:
        world.coordinators[host].kill()
    wait_for_read(world, 40)
    store, backup, is_exclusive = copy_store(world), world.backup, world.is_exclusive
    world.backup, world.is_exclusive = None, True
    restart_coordinator(world, is_store_lost=True)
    run_for(world, 10)

    def restart_first_coordinator():
        world.backup, world.is_exclusive = backup, is_exclusive
        restore_store(world, store)

    return world, names, restart_first_coordinator


@pytest.mark.parametrize("witness", ["former-backup", "former-store", "former-output"])
@pytest.mark.parametrize("retire_after_s", [RETIRE_AFTER_S, None])
def test_step_does_not_move_back_after_a_term_without_the_witness(witness, retire_after_s):
    world, names, restart_first_coordinator = lead_without_witness(witness, retire_after_s)
    is_withheld = bool(retire_after_s) or witness != "former-store"
    assert (read_saved_step(world) is None) == is_withheld
    replace_machines(world, names, keeps_names=not retire_after_s)
    restart_first_coordinator()
    finish_job(world, world.published.record.run_id)


@pytest.mark.parametrize("witness", ["former-backup", "former-store"])
@pytest.mark.parametrize("remedy", ["restart", "retire"])
def test_leader_without_the_witness_shows_steps_after_a_restart_or_retire(witness, remedy):
    world, _, restart_first_coordinator = lead_without_witness(witness, RETIRE_AFTER_S)
    wait_for_last_save(world)
    assert world.final_status is None and get_status(world).missing_machines == (witness,)
    if remedy == "restart":
        restart_first_coordinator()
    else:
        coordinator = world.coordinators["coordinator-0"]
        assert not coordinator.retire_machines([witness])
        assert coordinator.retire_machines([witness], accepts_unknown_saves=True)
    wait_for_read(world, LONG_STEP_COUNT)


@pytest.mark.parametrize(
    "witness",
    ["former-backup", "former-output", pytest.param("former-store", marks=WITHOUT_WITNESS)],
)
def test_leader_without_the_witness_shows_no_step_after_the_earlier_store_has_finished(witness):
    world, names, restart_first_coordinator = lead_without_witness(witness, None)
    store, run_id = copy_store(world), world.published.record.run_id
    disks = {name: world.disks[name].take_snapshot() for name in names}
    replace_machines(world, names, keeps_names=True)
    restart_first_coordinator()
    finish_job(world, run_id)
    kill_machines(world, world.workers)
    world.disks.update(disks)
    world.backup, world.is_exclusive, world.published = None, True, None
    restore_store(world, store)
    start_machines(world, names)
    run_for(world, 5)
    assert read_saved_step(world) is None


@pytest.mark.parametrize("witness", ["former-backup", "former-output"])
def test_leader_without_the_witness_finishes_a_run_without_retire_after(witness):
    world, _, _ = lead_without_witness(witness, None)
    assert get_status(world).missing_machines == (witness,)
    finish_job(world, world.published.record.run_id)


def test_retire_needs_no_option_for_a_witness_that_was_never_a_proof():
    world, _, _ = lead_without_witness("former-backup", None)
    assert world.coordinators["coordinator-0"].retire_machines(["former-backup"])
    run_for(world, 3)
    assert 0 < read_saved_step(world) < LONG_STEP_COUNT


def test_record_beside_the_output_is_no_sign_of_the_backup_that_it_names():
    world, _ = create_trained_world()
    coordination = Coordination(backup_path="backup", output_path="mounted")
    record = replace(world.published.record, coordination=coordination)
    witnesses = list_own_witnesses(Coordination(output_path="output"), [record])
    assert sorted(witness.name for witness in witnesses) == ["former-output"] * 2


def test_output_gets_the_retirement_of_a_term_without_it():
    world, names = create_trained_world(2)
    replace_machines(world, names, keeps_names=False)
    run_for(world, 3)
    assert world.coordinators["coordinator-0"].retire_machines(names)
    wait_for_read(world, 100)
    world.backup = Backup(is_output=True)
    restart_coordinator(world)
    wait_for_read(world, 200)
    kill_machines(world, world.workers)
    restart_coordinator(world, is_store_lost=True)
    start_machines(world, names)
    run_for(world, 10)
    assert read_saved_step(world) is None


def test_output_gets_no_record_of_a_run_without_losses():
    world, _ = create_trained_world(has_output=True)
    world.add_machine()
    finish_job(world, world.published.record.run_id)
    assert not world.backup.records


@pytest.mark.parametrize("is_store_lost", [False, True])
def test_unattended_job_with_an_output_finishes_after_the_loss_of_all_machines(is_store_lost):
    world, names = create_trained_world(retire_after_s=RETIRE_AFTER_S, has_output=True)
    run_under_another_store(world, 100)
    assert world.backup.records
    replace_machines(world, names, keeps_names=False)
    if is_store_lost:  # nothing has the run any more, so another one begins
        world.published, world._highest_read_step = None, 0
        restart_coordinator(world, is_store_lost=True)
    wait_for_read(world, LONG_STEP_COUNT)


def test_empty_machines_begin_no_run_while_a_listed_coordinator_has_one():
    world, names = create_trained_world(has_separate_stores=True)
    first, second = list_coordinators(world)
    world.cut_links |= {(name, second.host) for name in names}
    world.cut_links |= {(world.add_machine(), first.host) for _ in range(2)}
    run_for(world, 10)
    assert second.leader.get_status(False).missing_machines == tuple(names)


def test_operator_cannot_retire_the_voters_of_a_listed_coordinator_without_the_option():
    world, first, second = split_cluster()
    world.cut_links.remove((second.host, first.host))
    run_for(world, 3)
    assert not first.retire_machines(first.leader.get_status(False).missing_machines)


@pytest.mark.parametrize("store_fault", ["empty", "snapshot"])
def test_retired_voters_are_no_quorum_before_a_running_machine_has_connected(store_fault):
    world, names = create_trained_world()
    store = copy_store(world)
    replace_machines(world, names, keeps_names=False)
    run_for(world, 3)
    assert world.coordinators["coordinator-0"].retire_machines(names)
    wait_for_read(world, 100)
    workers = pause_machines(world, world.workers.keys() - set(names))
    restore_store(world, (vars(Store()), {}) if store_fault == "empty" else store)
    world.published = None  # the retired voters get a record that no reader sees
    start_machines(world, names)
    run_for(world, 0.2 * world.timeout_s)  # the longest delay between a worker's attempts
    for worker in workers:
        worker.resume()
    wait_for_read(world, 300)


def test_machine_with_only_a_promise_prevents_a_new_run():
    world, names = create_trained_world()
    kill_machines(world, [*names, joiner := world.add_machine()])
    disk = world.disks[joiner]
    disk.state = replace(disk.state, promised_epoch=1, settings_hash=world.run.hash_settings())
    restart_coordinator(world, is_store_lost=True)
    start_machines(world, [joiner, world.add_machine()])
    run_for(world, 10)
    assert "has joined a run" in get_status(world).reason
    start_machines(world, names)
    wait_for_read(world, 100)


def test_coordinator_remembers_its_publications_when_its_directory_is_restored():
    world, names = create_trained_world()
    store = copy_store(world)
    replace_machines(world, names, keeps_names=False)
    run_for(world, 3)
    coordinator = world.coordinators["coordinator-0"]
    assert coordinator.retire_machines(names)
    wait_for_read(world, 100)
    kill_machines(world, world.workers)
    vars(world.store).update(store[0])
    world.mirrors = store[1]
    coordinator._end_term()
    start_machines(world, names)
    run_for(world, 10)
    assert read_saved_step(world) is None


def stop_without_voters():
    world, names = create_trained_world(has_separate_stores=True)
    first, second = list_coordinators(world)
    workers = pause_machines(world, names)
    run_for(world, 3)
    assert first.stop_job()
    run_for(world, 3)
    first.kill()
    return world, workers, first.host, second


def test_stop_without_a_voter_binds_a_coordinator_with_another_private_store():
    world, workers, _, _ = stop_without_voters()
    step = world.published.record.step
    for worker in workers:
        worker.resume()
    run_for(world, 20)
    assert world.published.record.step < step + 20 and world.stopped_status


def test_relayed_stop_does_not_bind_after_a_resume():
    world, workers, host, second = stop_without_voters()
    second.is_paused = True
    world.start_coordinator(host)
    for worker in workers:
        worker.resume()
    wait_for_read(world, 200)
    world.coordinators[host].kill()
    second.resume()
    wait_for_read(world, 400)


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_stop_binds_a_running_coordinator_whose_clock_is_ahead(is_cut_off):
    world, _ = create_trained_world(has_separate_stores=True)
    first, second = list_coordinators(world)
    if is_cut_off:
        world.cut_links.add((first.host, second.host))
    assert first.stop_job(requested_at_s=-3600.0)
    run_for(world, 3)
    first.kill()
    step = world.published.record.step
    run_for(world, 10)
    assert world.published.record.step == step


def test_start_after_a_stop_resumes_although_its_store_is_lost_and_its_clock_is_behind():
    world, _ = create_trained_world()
    assert world.coordinators["coordinator-0"].stop_job(requested_at_s=3600.0)
    run_for(world, 3)
    restart_coordinator(world, is_store_lost=True)
    wait_for_read(world, world.published.record.step + 100)


WITHOUT_MESSAGE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no message and no clock orders the start"
)


@pytest.mark.parametrize("starts_cut_off", [False, pytest.param(True, marks=WITHOUT_MESSAGE)])
def test_stop_binds_a_running_coordinator_after_every_voters_clock_has_jumped(starts_cut_off):
    world, names = create_trained_world(has_separate_stores=True)
    first, second = list_coordinators(world)
    world.cut_links.add((first.host, second.host))
    if starts_cut_off:
        second.kill()
        world.start_coordinator(second.host)
        run_for(world, 1)
    assert first.stop_job()
    run_for(world, 3)
    for disk in map(world.disks.get, names):  # as after a reboot with a clock that is ahead
        disk.stop_times_s = {key: at_s - 3600 for key, at_s in disk.stop_times_s.items()}
    first.kill()
    step = world.published.record.step
    run_for(world, 10)
    assert world.published.record.step == step


def test_restart_of_a_coordinator_that_a_stop_lists_resumes():
    world, _ = create_trained_world(has_separate_stores=True)
    first, second = list_coordinators(world)
    run_for(world, 2 * world.timeout_s)
    assert first.stop_job()
    run_for(world, 3)
    assert second.process_id in world.published.record.stop_process_ids
    first.kill()
    second.kill()
    world.start_coordinator(second.host)
    wait_for_read(world, world.published.record.step + 100)
    assert not world.published.record.stop_process_ids


def test_relayed_stop_of_another_run_does_not_bind():
    world, _ = create_trained_world()
    restart_coordinator(world)
    world.coordinators["coordinator-0"].receive_stop(RelayedStop(world.clock.now_s, 9, "other"))
    wait_for_read(world, 200)


def test_url_that_a_worker_lists_displaces_one_that_only_records_have():
    evidence = RunEvidence()
    evidence.add_coordinator_urls(f"old-{index}" for index in range(MAX_COORDINATOR_URL_COUNT))
    evidence.add_coordinator_urls(["old-0", "new"], is_listed=True)
    assert {"old-0", "new"} < evidence.coordinator_urls
    assert len(evidence.coordinator_urls) == MAX_COORDINATOR_URL_COUNT


def test_reads_wait_for_the_first_attempt_at_a_former_url():
    world, _ = create_trained_world()
    evidence = world.coordinators["coordinator-0"]._evidence
    evidence.former_urls = ("url",)
    assert read_saved_step(world) is None
    evidence.asked_former_urls.add("url")
    assert read_saved_step(world)


def test_notice_counts_only_with_a_later_record_of_a_known_run():
    world, _ = create_trained_world()
    evidence, record = RunEvidence(), world.published.record
    evidence.add_record(record, is_published=True)
    for ignored in record, replace(record, run_id="other", epoch=9):
        evidence.add_notice(ignored, ["url"])
    assert not (evidence.coordinator_urls or evidence.list_external_records())
    evidence.add_notice(later := replace(record, epoch=9), ["url"])
    assert (evidence.coordinator_urls, evidence.list_external_records()) == ({"url"}, [later])


def test_repeated_retire_keeps_the_replacements():
    world = create_small_world(3, LONG_STEP_COUNT)
    wait_for_read(world, 20)
    replace_machines(world, names := sorted(world.workers)[:2], keeps_names=True)
    for _ in range(2):
        run_for(world, 3)
        assert world.coordinators["coordinator-0"].retire_machines(names)
    restart_coordinator(world)
    run_for(world, 3)
    assert world.coordinators["coordinator-0"].retire_machines(names)
    run_for(world, 3)
    assert not world.refusals and get_status(world).machine_count == 3


def test_unpublished_first_record_yields_to_the_step_zero_of_the_backup():
    world = create_small_world(3, has_backup=True)
    world.clock.run_until(60, lambda: world.proposals)
    record = replace(world.proposals[0], run_id="other", members=(MachineId("x", "x"),))
    world.backup.records.append(record)
    run_for(world, 10)
    assert record.step == 0 and world.published is None
    assert get_status(world).missing_machines == ("x",)


def test_read_that_expires_after_the_last_publication_gets_the_step(monkeypatch):
    world, statuses = create_small_world(3, 100), []
    wait_for_read(world, 10)
    monkeypatch.setattr(ReadConfirmer, "receive", lambda *_: None)
    for _ in range(400):
        world.coordinators["coordinator-0"].read_status(statuses.append)
        run_for(world, 0.05)
    assert {status.saved_step for status in statuses if status.state == "finished"} == {100}


def test_step_zero_waits_for_a_backup_that_fails_after_the_election():
    world = create_small_world(4, has_backup=True, min_workers=4)
    kill_machines(world, names := sorted(world.workers)[-1:])
    run_for(world, 5)
    assert world.coordinators["coordinator-0"].leader.publisher and world.published is None
    world.backup.is_down = True
    start_machines(world, names)
    run_for(world, 20)
    assert world.proposals and world.published is None
    world.backup.is_down = False
    wait_for_read(world, 10)
