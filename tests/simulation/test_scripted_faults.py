"""Fault sequences that random histories are too unlikely to contain."""

import gc
from itertools import product
from random import Random

import pytest
from msgspec.structs import replace

from exactring.cluster.control import roster
from exactring.cluster.control.health.failure_policy import MAX_ERRORS_WITHOUT_PROGRESS
from exactring.cluster.control.membership import recovery_timers
from exactring.cluster.worker.leader.connection import CONNECT_TIMEOUT_FACTOR
from exactring.job.hashes import hash_job
from exactring.job.spec import Exclusion
from exactring.storage.commit_record import MachineId
from tests.simulation.world import STEP_COUNT, Scenario, World, run_for

UNTIL_STEP = 20


def create_world(machine_count, **scenario_fields):
    """Return a world with three coordinators and exactly machine_count machines."""
    scenario = Scenario(min_machine_count=machine_count, **scenario_fields)
    worlds = (World(Random(seed), scenario) for seed in range(1000))
    return next(w for w in worlds if not w.is_exclusive and len(w.disks) == machine_count)


def create_stopped_world(machine_count, **scenario_fields):
    world = create_world(machine_count, until_step=UNTIL_STEP, **scenario_fields)
    run_for(world, 8)
    assert read_saved_step(world) == UNTIL_STEP
    return world


def list_leaders(world):
    return [coordinator.leader for coordinator in world.coordinators.values() if coordinator.leader]


def read_saved_step(world):
    world.stopped_status = None
    run_for(world, 1)
    return world.stopped_status and world.stopped_status.saved_step


def kill_machine(world, name):
    for worker in world.workers[name]:
        worker.kill()


def restart_coordinators(world):
    for host, coordinator in world.coordinators.items():
        coordinator.kill()
        world.start_coordinator(host)


def store_abandoned_record(world, names, job, step):
    """Store what a leader leaves that had a higher epoch than its successor, after a rollback."""
    published, entries = world.published.record, world.get_ledger(job)[: step + 1]
    record = replace(
        published,
        epoch=published.epoch + 1,
        members=tuple(MachineId(name, world.disks[name].disk_id) for name in names),
        predecessors=(),
        job_hashes=tuple(dict.fromkeys((*published.job_hashes, hash_job(job)))),
        step=step,
        chain_hash=entries[-1].chain_hash,
    )
    for name in names:
        disk = world.disks[name]
        disk.job, disk.entries = job, entries
        disk.state = replace(disk.state, promised_epoch=record.epoch, record=record, published=None)


def test_abandoned_record_with_another_ledger_is_not_adopted():
    world = create_stopped_world(3)
    job = replace(world.run.job, exclusions=(Exclusion(start=0, stop=9, from_step=5),))
    store_abandoned_record(world, list(world.disks)[:2], job, UNTIL_STEP)
    restart_coordinators(world)
    run_for(world, 8)
    assert read_saved_step(world) == UNTIL_STEP
    assert world.published.job == world.run.job
    assert not world.refusals


def test_coordinator_without_the_ledger_yields_to_the_one_with_the_mirror():
    world = create_stopped_world(3)
    store_abandoned_record(world, list(world.disks), world.run.job, UNTIL_STEP - 1)
    (mirror_host,) = world.mirrors
    restart_coordinators(world)
    world.coordinators[mirror_host].kill()
    run_for(world, 2)
    world.start_coordinator(mirror_host)
    run_for(world, 30)
    assert read_saved_step(world) == UNTIL_STEP


def test_stopped_job_answers_reads_after_the_loss_of_one_machine():
    world = create_stopped_world(3)
    kill_machine(world, next(iter(world.disks)))
    run_for(world, 2)
    assert read_saved_step(world) == UNTIL_STEP


def test_new_leader_writes_no_record_with_one_member():
    world = create_stopped_world(2)
    world.proposals.clear()
    restart_coordinators(world)
    world.clock.run_until(world.clock.now_s + 5, lambda: world.proposals)
    kill_machine(world, next(iter(world.disks)))
    run_for(world, 2)
    assert {len(record.members) for record in world.proposals} == {2}


def test_one_checksum_error_on_many_workers_does_not_fail_the_job():
    world = create_world(6)
    for _ in range(MAX_ERRORS_WITHOUT_PROGRESS):
        world.add_machine()
    world.corrupted_steps = [10]
    run_for(world, 12)
    assert not world.corrupted_steps
    assert world.final_status.saved_step == STEP_COUNT


def test_persistent_checksum_error_fails_the_job():
    world = create_world(3)
    world.corrupted_steps = [10] * 2 * MAX_ERRORS_WITHOUT_PROGRESS
    with pytest.raises(AssertionError, match=r"\Aerror"):
        run_for(world, 30)


def test_reconnections_during_a_pause_leave_no_worker_objects():
    world = create_world(2, min_workers=5)
    name = next(iter(world.disks))
    run_for(world, 2)

    def count_worker_objects():
        gc.collect()
        return sum(type(item) is roster.Worker for item in gc.get_objects())

    initial_count = count_worker_objects()
    for _ in range(10):
        kill_machine(world, name)
        world.start_workers(name)
        run_for(world, 0.5)
    assert count_worker_objects() <= initial_count


def test_chunk_lost_after_the_last_save_is_repaired():
    world = create_stopped_world(3, spare_copies=0)
    disk = next(disk for disk in world.disks.values() if disk.chunks.get(UNTIL_STEP))
    disk.chunks[UNTIL_STEP] = frozenset()
    assert world.list_unrepaired_chunks()
    run_for(world, 15)
    assert not world.list_unrepaired_chunks()


@pytest.mark.parametrize("damaged_disk_count", [1, 2])
def test_chunk_lost_after_the_last_save_is_repaired_with_its_spare_copy(damaged_disk_count):
    world = create_stopped_world(3)
    for disk in list(world.disks.values())[:damaged_disk_count]:
        assert disk.chunks[UNTIL_STEP]
        disk.chunks[UNTIL_STEP] = frozenset()
    assert bool(world.list_unrepaired_chunks()) == (damaged_disk_count == 2)
    run_for(world, 15)
    assert not world.list_unrepaired_chunks()
    assert {len(world.list_copies(UNTIL_STEP, chunk)) for chunk in range(world.chunk_count)} == {3}


def test_full_disk_does_not_fill_the_other_disk_with_abandoned_saves():
    world = create_world(2)
    world.clock.run_until(5, lambda: world.published and world.published.record.step > 0)
    run_for(world, 0.03)
    full_name, other_name = world.disks
    world.full_disks.add(full_name)
    world.write_delays_s[full_name] = 0.3  # the ring computes a few steps before the write fails
    initial_steps = set(world.disks[other_name].chunks)
    run_for(world, 300)
    assert len(world.disks[other_name].chunks.keys() - initial_steps) <= 4
    world.full_disks.clear()
    run_for(world, 80)
    assert world.final_status.saved_step == STEP_COUNT


def test_start_up_reason_counts_the_connected_machines():
    world, reasons = create_world(2), set()
    name = max(world.workers)
    for worker in world.workers[name]:
        worker.connects_after_s = 0.5

    def record_reason():
        reasons.update(leader.get_status(False).reason for leader in list_leaders(world))
        return world.published

    world.clock.run_until(5, record_reason)
    assert "a new run needs 2 machines, and 1 connected" in reasons
    assert "a new run needs 2 machines, and 2 connected" not in reasons


def partition_exclusive_leader(duration_s):
    """Return a world at the end of a partition during which its ring trained on."""
    worlds = (World(Random(seed), Scenario()) for seed in range(1000))
    world = next(w for w in worlds if w.is_exclusive and [*map(len, w.workers.values())] == [2] * 3)
    world.clock.run_until(5, lambda: world.published and world.published.record.step > 0)
    world.cut_links |= {*product(world.coordinators, world.disks)}
    world.cut_links |= {*product(world.disks, world.coordinators)}
    run_for(world, duration_s)
    world.cut_links.clear()
    return world


def split_workers(world):
    """Return the workers that have chunk 0 in memory, and the others."""
    workers = [worker for machine in world.workers.values() for worker in machine]
    return [w for w in workers if 0 in w.chunks], [w for w in workers if 0 not in w.chunks]


def wait_for_next_plan(world, worker, timeout_s):
    previous = worker.plan
    world.clock.run_until(world.clock.now_s + timeout_s, lambda: worker.plan is not previous)
    assert worker.plan is not previous
    return worker.plan


@pytest.mark.parametrize("partition_s", [1.5, 2 * recovery_timers.MAX_SETTLE_WAIT])
def test_unsaved_steps_survive_staggered_reconnections(partition_s):
    world = partition_exclusive_leader(partition_s)
    holders, others = split_workers(world)
    for workers, delay_s in ((others, 1), (holders, 1 + CONNECT_TIMEOUT_FACTOR)):
        for worker in workers:
            worker.connects_after_s = world.clock.now_s + delay_s
    trained_step = others[0].step
    assert trained_step > world.published.record.step
    assert wait_for_next_plan(world, others[0], 3).step >= trained_step


def test_unsaved_steps_are_recomputed_if_their_holders_do_not_return():
    world = partition_exclusive_leader(1.5)
    holders, others = split_workers(world)
    for worker in holders:
        worker.kill()
    trained_step = others[0].step
    plan = wait_for_next_plan(world, others[0], 2)
    assert plan.step == world.published.record.step < trained_step
