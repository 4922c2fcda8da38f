"""What is on the critical path of a loss, and how many switches the planned changes need."""

import pytest

from exactring.cluster.control.membership import generation
from tests.simulation.scaling import count_events, kill_machines, run_until_event
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    count_fewest_copies,
    create_world,
    destroy_machines,
    list_holders,
    run_until_step,
)
from tests.support.simulation.gray_failures import get_status
from tests.support.simulation.handover import list_exit_codes, terminate_machines
from tests.support.simulation.steady_worlds import create_steady_world


def list_members(world):
    return [worker for (worker,) in world.workers.values() if worker.is_alive and worker.start]


def count_replicas(world):
    return sum(len(worker.list_held_chunks()) for worker in list_members(world))


@pytest.mark.parametrize("zones", ["", "abc"])
def test_loss_restores_small_replicas_and_saves_before_the_repeated_step(zones):
    world = create_steady_world(9, zones=zones)
    kill_machines(world, list_holders(world)[:1])
    run_until_event(world, "training_resumed")
    assert {worker.plan.first_save for worker in list_members(world)} == {"background"}
    assert count_replicas(world) == 3 * world.chunk_count


@pytest.mark.parametrize("zones", ["", "abc"])
def test_suspicion_moves_no_chunk_and_saves_nothing_until_the_suspect_is_lost(zones):
    world = create_steady_world(9, zones=zones)
    [suspect] = world.workers[list_holders(world)[0]]
    suspect.is_paused = True
    held_chunks = {w: w.list_held_chunks() for w in list_members(world) if w is not suspect}
    run_until_event(world, "training_resumed")
    for worker, chunks in held_chunks.items():
        assert (worker.start.fetches, worker.plan.first_save) == ([], "skipped")
        assert worker.list_held_chunks() == chunks
    suspect.kill()
    run_for(world, 0.25 * world.timeout_s)
    assert count_replicas(world) == 3 * world.chunk_count


def test_chunk_with_one_holder_left_gets_a_second_before_the_repeated_step():
    world = create_steady_world()
    for name in list_holders(world)[:2]:
        kill_machines(world, [name])
        run_until_event(world, "training_resumed")
    assert sum(0 in worker.list_held_chunks() for worker in list_members(world)) >= 2
    assert list_members(world)[0].plan.first_save == "background"


def test_one_switch_covers_a_lost_replica_a_leave_and_a_join():
    world = create_steady_world(12)
    lost = list_holders(world)[0]
    lost_chunks = set(world.workers[lost][0].list_held_chunks())
    kill_machines(world, [lost])
    run_until_event(world, "training_resumed")
    members = (w for w in list_members(world) if w.list_held_chunks())
    leaving = next(w.host for w in members if lost_chunks.isdisjoint(w.list_held_chunks()))
    world.add_machine()
    terminate_machines(world, [leaving])
    run_for(world, 2 * world.timeout_s)
    assert list_exit_codes(world, [leaving]) == [0]
    assert (get_status(world).machine_count, count_events(world, "generation_ended")) == (11, 2)
    assert all(worker.has_used_standby for worker in list_members(world))


def test_notice_during_a_switch_does_not_keep_the_earlier_machine_a_member():
    world = create_steady_world()
    first = list_holders(world)[0]
    second = next(name for name in world.workers if name not in list_holders(world))
    world.supervisors[first].terminate(30)
    world.clock.run_until(60, lambda: count_events(world, "preparation_finished"))
    world.supervisors[second].terminate(30)
    run_until_event(world, "training_resumed")
    assert first not in [worker.host for worker in list_members(world)]


def test_machines_that_hold_all_copies_of_a_chunk_leave_without_a_recomputation():
    world = create_steady_world()
    terminate_machines(world, names := list_holders(world))
    run_until_event(world, "saved")
    assert list_exit_codes(world, names) == [0] * 3
    starts = [line for line in world.trace if " generation_started " in line]
    assert len(starts) == 2 and all("'memory'" in line for line in starts)


@pytest.mark.parametrize("loss_count", [1, 2])
@pytest.mark.parametrize("is_share_large", [False, True])
@pytest.mark.usefixtures("many_chunks")
def test_lost_replicas_and_copies_are_rebuilt_at_once(monkeypatch, is_share_large, loss_count):
    if is_share_large:
        monkeypatch.setattr(generation, "BLOCKING_BYTES_PER_TIMEOUT_S", 0)
    world = create_world(9, 2000, archive_interval=10, spare_copies=0)
    world.clock.draw_delay_s = lambda: world.clock.random.uniform(0, 0.004)
    run_until_step(world, 15)
    for _ in range(loss_count):
        destroy_machines(world, list_holders(world)[:1])
        run_for(world, 0.8 * world.timeout_s)
        assert count_replicas(world) == 3 * world.chunk_count
        assert count_fewest_copies(world, 10) == 3
