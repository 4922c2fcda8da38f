"""Restoring lost chunks and archives from a backup or an origin, or by recomputation."""

import dataclasses
from pathlib import Path

import pytest

from exactring.cluster.control import events
from exactring.cluster.control.copies.external_checkpoints import ExternalCheckpoint
from exactring.cluster.settings import Origin
from exactring.storage.checkpoints.manifest import hash_manifest
from exactring.storage.commit_record import CheckpointId
from tests.simulation.disk import Disk
from tests.simulation.scaling import count_events, kill_machines, run_until_event
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    count_fewest_copies,
    create_world,
    delete_chunk,
    get_start_step,
    run_until_step,
)
from tests.support.simulation.large_clusters import get_leader, restart_coordinator


def list_backup(world, step, chain_hash=None):
    manifest = world.hash_chunks(step, range(world.chunk_count))
    checkpoint = CheckpointId(step, hash_manifest(manifest))
    item = ExternalCheckpoint(
        checkpoint, manifest, "backup", chain_hash or world.ledger[step].chain_hash
    )
    get_leader(world).external_checkpoints.set_backup_listing([item])


def lose_chunk(world):
    kill_machines(world, list(world.workers))
    delete_chunk(world)
    for name in world.workers:
        world.start_workers(name)


def run_until_done(world):
    world.clock.run_until(
        world.clock.now_s + 300, lambda: world.published and get_leader(world).is_done
    )
    assert get_leader(world).is_done, world.trace[-10:]


@pytest.mark.parametrize(("chain_hash", "expected_step"), [(None, 90), ("0" * 64, 0)])
def test_a_lost_chunk_comes_only_from_a_backup_of_this_ledger(chain_hash, expected_step):
    world = create_world(4)
    run_until_step(world, 110)
    list_backup(world, 90, chain_hash)
    lose_chunk(world)
    run_until_event(world, "training_resumed")
    assert get_start_step(world) == expected_step
    run_until_step(world, 140)


def test_a_recomputation_gives_way_to_a_backup_that_returns():
    world = create_world(3, archive_interval=400)
    run_until_step(world, 320)
    list_backup(world, 300)
    world.is_store_down = True
    lose_chunk(world)
    run_until_event(world, "training_resumed")
    assert get_start_step(world) == 0
    world.is_store_down = False
    run_for(world, 8)
    assert get_start_step(world) == 300


def test_a_deleted_origin_does_not_prevent_a_recomputation():
    world = create_world(4, archive_interval=50)
    run_until_step(world, 90)
    origin = Origin(70, world.hash_chunks(70, range(world.chunk_count)), Path("backup"))
    ledger, world.is_store_down = tuple(world.ledger[:71]), True
    world.run = dataclasses.replace(world.run, origin=origin, expected_ledger=ledger)
    restart_coordinator(world)
    lose_chunk(world)
    run_until_step(world, 120)


def test_an_outage_of_the_origin_pauses_the_job():
    world = create_world(3, origin_step=30)
    world.is_store_down = True
    run_for(world, 60)
    assert world.published is None and count_events(world, "restore_failed") > 8
    assert any("paused" in line and "cannot load step 30" in line for line in world.trace)
    world.is_store_down = False
    run_until_step(world, 60)


@pytest.mark.parametrize("seed", range(4))
def test_lost_archives_are_restored_or_recomputed_before_the_job_is_done(seed):
    world = create_world(3 + seed, step_count=100, archive_interval=20, seed=seed)
    run_until_step(world, 70)
    list_backup(world, 40)
    for disk in world.disks.values():
        disk.chunks = {step: item for step, item in disk.chunks.items() if step > 60}
    restart_coordinator(world)
    run_until_event(world, "leader_elected")
    list_backup(world, 40)
    if seed % 2:
        world.coordinators["coordinator-0"].handle(events.StopRequested(world.clock.now_s))
    run_until_done(world)
    assert count_events(world, "archive_lost") == 2
    for item in (*world.published.record.archives, world.published.record.checkpoints[-1]):
        assert count_fewest_copies(world, item.step) >= 2, item.step


def resume_on_outdated_disk(seed):
    """Return the world, and the run_id before the loss."""
    world = create_world(4, archive_interval=50, seed=seed)
    run_until_step(world, 20)
    name = next(iter(world.disks))
    outdated = world.disks[name].take_snapshot()
    run_until_step(world, 120)
    kill_machines(world, list(world.workers))
    run_for(world, 1)
    step, chunks = world.published.record.step, range(world.chunk_count)
    archives = {item: world.hash_chunks(item, chunks) for item in (50, 100)}
    origin = Origin(step, world.hash_chunks(step, chunks), Path("backup"), archives)
    ledger = tuple(world.ledger[: step + 1])
    world.run = dataclasses.replace(world.run, origin=origin, expected_ledger=ledger)
    world.disks = {item: Disk(world.create_id("disk")) for item in world.disks} | {name: outdated}
    run_id, world.published = world.published.record.run_id, None
    # The world still checks that no reader's step moves back.
    restart_coordinator(world, is_store_lost=True)
    for item in world.workers:
        world.start_workers(item)
        run_for(world, 1)
    run_until_step(world, step + 40)
    return world, run_id


@pytest.mark.parametrize("seed", range(4))
def test_an_outdated_disk_does_not_move_a_resumed_run_before_its_origin(seed):
    world, _ = resume_on_outdated_disk(seed)
    assert min(count_fewest_copies(world, step) for step in (50, 100)) >= 2


def test_a_backup_that_is_resumed_on_an_outdated_disk_has_a_new_run_id():
    world, run_id = resume_on_outdated_disk(0)
    assert get_leader(world).get_status(True).run_id != run_id
