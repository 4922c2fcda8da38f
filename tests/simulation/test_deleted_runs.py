"""A machine that missed the end of a deleted run never moves that run_id's step back."""

import pytest
from msgspec.structs import replace

from exactring.storage.commit_record import DeletedRun
from exactring.storage.directories.run_descriptions import MachineRuns
from tests.simulation.disk import Disk
from tests.simulation.scaling import kill_machines
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import run_until_step
from tests.support.simulation.head_evidence import (
    STEP_COUNT,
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
)


def delete_run(world, names, evidence="record"):
    record = world.published.record
    for name in names:
        disk = world.disks[name] = Disk(world.create_id("disk"))
        if evidence:
            job_hash = record.job_hashes[-1] if evidence == "record" else "0" * 64
            run = DeletedRun(record.step, record.chain_hash, job_hash)
            runs = MachineRuns(deleted={record.run_id: run})
            disk.state = replace(disk.state, runs=runs)


def create_stale_copy(machine_count, evidence="record"):
    """Return the world, its store as of the copy, and the last record of the deleted run."""
    world = create_small_world(machine_count)
    run_until_step(world, 20)
    names, store = sorted(world.workers), copy_store(world)
    kill_machines(world, names[:1])
    run_until_step(world, 60)
    kill_machines(world, world.workers)
    deleted = world.published.record
    delete_run(world, names[1:], evidence)
    return world, store, deleted


def record_run_ids(monkeypatch, world, deleted):
    """Return a set that collects the ids of all later answers with a step."""
    check_status, run_ids = world._check_status, set()

    def record_run_id(host, highest_earlier_step, status):
        if status.saved_step is not None:
            run_ids.add(status.run_id)
            assert status.run_id != deleted.run_id or status.saved_step >= deleted.step
        check_status(host, highest_earlier_step, status)

    monkeypatch.setattr(world, "_check_status", record_run_id)
    return run_ids


def expect_new_run_id(world):
    world.published, world._highest_read_step = None, -1  # World checks the steps of one run_id


def finish_after_second_store_loss(world):
    run_until_step(world, 40)
    restart_coordinator(world, is_store_lost=True)
    run_until_step(world, STEP_COUNT)


@pytest.mark.parametrize("machine_count", [3, 4, 5])
@pytest.mark.parametrize("is_store_old", [False, True])
def test_deleted_run_keeps_its_id_and_its_step(monkeypatch, machine_count, is_store_old):
    world, store, deleted = create_stale_copy(machine_count)
    if is_store_old:
        restore_store(world, store)
    else:
        restart_coordinator(world, is_store_lost=True)
    world.published = None  # the ledger is recomputed
    run_ids = record_run_ids(monkeypatch, world, deleted)
    start_machines(world, sorted(world.workers))
    finish_after_second_store_loss(world)
    assert run_ids == {deleted.run_id}


@pytest.mark.parametrize("machine_count", [3, 4, 5])
def test_new_run_begins_if_the_last_step_cannot_be_recomputed(monkeypatch, machine_count):
    world, _, deleted = create_stale_copy(machine_count, evidence="other_job")
    restart_coordinator(world, is_store_lost=True)
    expect_new_run_id(world)
    run_ids = record_run_ids(monkeypatch, world, deleted)
    start_machines(world, sorted(world.workers))
    finish_after_second_store_loss(world)
    assert len(run_ids) == 1 and deleted.run_id not in run_ids


@pytest.mark.parametrize("machine_count", [3, 4, 5])
def test_stale_copy_without_a_tombstone_resumes_only_after_retire(machine_count):
    world, _, deleted = create_stale_copy(machine_count, evidence=None)
    restart_coordinator(world, is_store_lost=True)
    start_machines(world, names := sorted(world.workers))
    run_for(world, 20)
    assert read_saved_step(world) is None and world.published.record == deleted
    assert get_leader(world).get_status(False).missing_machines == tuple(names[1:])
    coordinator = world.coordinators["coordinator-0"]
    assert not coordinator.retire_machines(names[1:])
    world.published, world._highest_read_step = None, -1  # the operator accepts the older step
    assert coordinator.retire_machines(names[1:], accepts_unknown_saves=True)
    run_until_step(world, 40)
    assert list_voters(world) == names  # their new disks are not retired
    finish_after_second_store_loss(world)
    assert world.published.record.public_run_id == deleted.run_id


@pytest.mark.parametrize("machine_count", [3, 4, 5])
def test_old_store_of_a_deleted_run_is_refused_without_its_last_revision(
    monkeypatch, machine_count
):
    world, store, deleted = create_stale_copy(machine_count, evidence="other_job")
    restore_store(world, store)
    run_ids = record_run_ids(monkeypatch, world, deleted)
    start_machines(world, world.workers)
    with pytest.raises(AssertionError, match=f"exported at step {deleted.step} .* and deleted"):
        run_for(world, 20)  # World raises the failure of a job
    assert world.published.record == deleted and not run_ids
    kill_machines(world, world.workers)
    restart_coordinator(world, is_store_lost=True)  # the empty --run-dir that the error asks for
    expect_new_run_id(world)
    start_machines(world, world.workers)
    finish_after_second_store_loss(world)
    assert len(run_ids) == 1 and deleted.run_id not in run_ids


@pytest.mark.parametrize(("is_store_lost", "empty_disk_count"), [(True, 1), (False, 2)])
def test_run_keeps_its_id_if_its_last_step_is_known(is_store_lost, empty_disk_count):
    world = create_small_world(3)
    run_until_step(world, 20)
    kill_machines(world, world.workers)
    run_id = world.published.record.run_id
    delete_run(world, sorted(world.workers)[:empty_disk_count])
    restart_coordinator(world, is_store_lost)
    start_machines(world, world.workers)
    run_until_step(world, STEP_COUNT)
    assert world.published.record.public_run_id == run_id
