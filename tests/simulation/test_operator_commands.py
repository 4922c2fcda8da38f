"""`stop` and `retire` across changes of leader, pauses and lost chunks."""

import pytest

from exactring.cluster import protocol
from exactring.cluster.control import events
from exactring.cluster.control.copies import pinned_saves
from tests.simulation.faults import run_history
from tests.simulation.scaling import kill_machines, run_until_event
from tests.simulation.worker import Worker
from tests.simulation.world import Scenario, run_for
from tests.support.simulation.correlated_faults import (
    count_fewest_copies,
    create_world,
    delete_chunk,
    destroy_machines,
    run_until_step,
)
from tests.support.simulation.large_clusters import get_leader, restart_coordinator


def get_coordinator(world):
    def find_leading():
        return next((item for item in world.coordinators.values() if item.leader), None)

    world.clock.run_until(world.clock.now_s + 10, find_leading)
    return find_leading()


def get_status(world):
    return get_coordinator(world).leader.get_status(True)


def test_stop_without_a_quorum_binds_the_next_leader():
    world = create_world(4, is_exclusive=False)
    run_until_step(world, 20)
    kill_machines(world, list(world.workers))
    run_for(world, 1)
    assert get_coordinator(world).stop_job()
    run_for(world, 0.5)
    assert get_status(world).state == "stopped"
    last_step = max(record.step for record in world.proposals)
    get_coordinator(world).kill()
    for name in world.workers:
        world.start_workers(name)
    run_for(world, 20)
    assert get_status(world).state == "stopped"
    assert world.published.record.step <= last_step


def test_retirements_of_separate_terms_add_up():
    world = create_world(5, is_exclusive=False, replicas=5)
    run_until_step(world, 20)
    lost_names = sorted(world.workers)[2:]
    destroy_machines(world, lost_names)
    for name in lost_names[:2]:  # neither alone leaves a quorum
        run_for(world, 5)
        assert get_coordinator(world).retire_machines([name])
    run_until_step(world, 60)
    assert len(world.published.record.retired_disk_ids) == 2


@pytest.mark.parametrize("has_signal", [False, True])
def test_stop_ends_the_wait_for_missing_voters(has_signal):
    world = create_world(4)
    run_until_step(world, 20)
    kill_machines(world, sorted(world.workers)[1:])
    restart_coordinator(world)
    run_for(world, 2.5)
    assert get_status(world).state == "paused"
    get_coordinator(world).handle(events.StopRequested(world.clock.now_s))
    if has_signal:
        get_coordinator(world).handle(events.StopRequested(None))
    else:
        run_for(world, 6)
    assert get_leader(world).is_done and get_status(world).state == "stopped"


@pytest.mark.parametrize("has_signal", [False, True])
def test_stop_below_min_workers_saves_the_state_in_memory(has_signal):
    world = create_world(6, min_workers=6)
    run_until_step(world, 20)

    def get_memory_step():
        return min(worker.step for (worker,) in world.workers.values() if worker.is_alive)

    def has_unsaved_steps():
        is_saving = any(worker.is_saving for (worker,) in world.workers.values())
        return not is_saving and get_memory_step() > world.published.record.step

    world.clock.run_until(world.clock.now_s + 20, has_unsaved_steps)
    kill_machines(world, sorted(world.workers)[:1])
    run_for(world, 3)
    # If one worker has finished a step, the others have it pending.
    memory_step = max(worker.step for (worker,) in world.workers.values() if worker.is_alive)
    assert get_status(world).state == "paused" and world.published.record.step < memory_step
    get_coordinator(world).handle(events.StopRequested(None if has_signal else world.clock.now_s))
    run_for(world, 5)
    assert (get_status(world).state, get_status(world).saved_step) == ("stopped", memory_step)


def test_job_that_was_stopped_long_ago_recomputes_its_lost_checkpoint():
    world = create_world(4)
    run_until_step(world, 20)
    get_coordinator(world).handle(events.StopRequested(world.clock.now_s))
    run_for(world, 30)
    step = world.stopped_status.saved_step
    kill_machines(world, list(world.workers))
    delete_chunk(world)
    world.create_heartbeat = lambda _: protocol.Heartbeat(0.0, no_progress_s=100)
    for name in world.workers:
        world.start_workers(name)
    run_for(world, 10)
    assert count_fewest_copies(world, step) >= 2
    assert (get_status(world).state, get_status(world).saved_step) == ("stopped", step)


def test_former_names_of_running_disks_are_neither_missing_nor_retired():
    world = create_world(4)
    run_until_step(world, 20)
    old_names = sorted(world.workers)
    kill_machines(world, old_names)
    for name in old_names:
        for by_name in (world.disks, world.zones, world.workers):
            by_name[f"new-{name}"] = by_name.pop(name)
        world.start_workers(f"new-{name}")
    run_until_event(world, "training_resumed")
    assert get_status(world).missing_machines == ()
    assert set(old_names).isdisjoint(get_leader(world).list_machine_names())
    get_coordinator(world).handle(events.RetireRequested(tuple(old_names)))
    run_for(world, 2)
    restart_coordinator(world)
    run_until_step(world, world.published.record.step + 20)
    assert not (world.refusals or world.published.record.absent)


def test_terminated_coordinator_tells_the_workers_that_the_job_has_stopped(monkeypatch):
    world, received, receive = create_world(4), [], Worker.receive
    run_until_step(world, 20)

    def record_message(worker, connection, message):
        if isinstance(message, protocol.Done | protocol.CoordinatorStopped):
            received.append((worker.host, message))
        receive(worker, connection, message)

    monkeypatch.setattr(Worker, "receive", record_message)
    get_coordinator(world).handle(events.StopRequested(None))
    run_for(world, 3)
    assert sorted(received) == [(n, protocol.CoordinatorStopped()) for n in sorted(world.workers)]


def test_pinned_save_is_retained_until_its_pin_expires(monkeypatch):
    monkeypatch.setattr(pinned_saves, "PIN_DURATION_S", 5)
    world, steps = create_world(4, archive_interval=1000), []
    for min_step in (20, 30, 40):
        run_until_step(world, min_step)
        steps.append(get_leader(world).publisher.pin_save(min_step))
    assert steps[0] >= 20 and steps[1] >= 30 and steps[2] is None
    for _ in range(4):
        assert get_leader(world).publisher.pin_save(steps[1]) == steps[1]
        run_for(world, 2)
    assert count_fewest_copies(world, steps[0]) == 0
    assert count_fewest_copies(world, steps[1]) >= 2


@pytest.mark.parametrize(
    "seeds", [range(3), pytest.param(range(3, 40), marks=pytest.mark.slow)], ids=str
)
def test_stop_and_retire_among_random_faults_keep_the_promises(seeds):
    scenario = Scenario(min_machine_count=4, has_stop=True, has_retirement=True)
    retired_counts = []
    for seed in seeds:
        world = run_history(seed, scenario)
        confirmed = {machine.disk_id for machine in world.store.commands.retired}
        assert confirmed <= set(world.published.record.retired_disk_ids), f"{seed=}"
        retired_counts.append(len(confirmed))
    assert any(retired_counts)
