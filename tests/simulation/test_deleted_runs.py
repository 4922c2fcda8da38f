"""A machine that missed the end of a deleted run never moves that run_id's step back."""

import pytest
from msgspec.structs import replace

from exactring.cluster.protocol import MachineRuns
from tests.simulation.disk import Disk
from tests.simulation.scaling import kill_machines
from tests.simulation.test_correlated_faults import run_until_step
from tests.simulation.test_head_evidence import (
    STEP_COUNT,
    copy_store,
    create_small_world,
    restore_store,
    start_machines,
)
from tests.simulation.test_large_clusters import restart_coordinator


def delete_run(world, names, has_deletion_records=True):
    record = world.published.record
    for name in names:
        disk = world.disks[name] = Disk(world.create_id("disk"))
        if has_deletion_records:
            runs = MachineRuns(deleted_steps={record.run_id: record.step})
            disk.state = replace(disk.state, runs=runs)


@pytest.mark.parametrize("machine_count", [3, 4, 5])
@pytest.mark.parametrize(
    ("is_store_old", "has_deletion_records"), [(False, False), (False, True), (True, True)]
)
def test_stale_voter_resumes_a_deleted_run_under_a_new_run_id(
    monkeypatch, machine_count, is_store_old, has_deletion_records
):
    world = create_small_world(machine_count)
    run_until_step(world, 20)
    names, store = sorted(world.workers), copy_store(world)
    kill_machines(world, names[:1])
    run_until_step(world, 60)
    kill_machines(world, world.workers)
    delete_run(world, names[1:], has_deletion_records)
    deleted_run_id, check_status, run_ids = (
        world.published.record.run_id,
        world._check_status,
        set(),
    )

    def record_run_id(host, highest_earlier_step, status):
        if status.saved_step is not None:
            run_ids.add(status.run_id)
        check_status(host, highest_earlier_step, status)

    if is_store_old:
        restore_store(world, store)
    else:
        restart_coordinator(world, is_store_lost=True)
    world.published, world._highest_read_step = None, -1  # World checks the steps of one run_id
    monkeypatch.setattr(world, "_check_status", record_run_id)
    start_machines(world, names)
    run_until_step(world, 40)
    restart_coordinator(world, is_store_lost=True)
    run_until_step(world, STEP_COUNT)
    assert len(run_ids) == 1 and deleted_run_id not in run_ids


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
