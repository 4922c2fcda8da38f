"""The status says what holds a job up, also while its workers train."""

from exactring.cluster.protocol import Heartbeat
from tests.simulation.disk import Disk
from tests.simulation.scaling import count_events, kill_machines, run_until_event
from tests.simulation.worker import Worker
from tests.simulation.world import run_for
from tests.support.simulation.gray_failures import create_training_world, get_status


def test_save_that_waits_for_slow_disks_is_named_until_it_is_published():
    world, _ = create_training_world(4)
    run_until_event(world, "saved")
    assert get_status(world).reason is None
    world.write_delays_s = dict.fromkeys(world.workers, 5 * world.timeout_s)
    run_for(world, 4.8 * world.timeout_s)
    status, world.write_delays_s = get_status(world), {}
    assert status.state == "running"
    assert "nothing has been published" in status.reason and "disks" in status.reason
    run_until_event(world, "saved")
    run_for(world, 0.2)
    assert get_status(world).reason is None


def test_workers_that_train_without_a_quorum_of_voters_are_mentioned():
    world, _ = create_training_world(7)
    run_until_event(world, "saved")
    world.create_heartbeat = lambda _: Heartbeat(0.0, activity="working", step_s=0.1)
    kill_machines(world, sorted(world.workers)[:5])
    run_for(world, 6 * world.timeout_s)
    status = get_status(world)
    assert status.state == "paused"
    assert status.reason.startswith("the workers train, but nothing can be published: too few")


def test_wait_for_pages_is_named_although_threads_are_sampled_between_two_polls():
    world, name = create_training_world(4)
    activities = dict.fromkeys(world.workers, "working")
    world.create_heartbeat = lambda machine: Heartbeat(
        0.0, activity=activities[machine], no_progress_s=2 * world.timeout_s
    )
    for activity in ("pages", "working"):
        activities[name] = activity
        run_for(world, world.timeout_s)
        status = get_status(world)
        assert (status.state, status.reason) == ("paused", f"waiting for dataset pages on {name}")
    world.create_heartbeat = None
    run_for(world, world.timeout_s)
    assert get_status(world).state == "running"


def test_taken_machine_name_is_reported_while_its_second_user_runs():
    world, name = create_training_world(3)
    original_disk, world.disks[name] = world.disks[name], Disk("second-disk")
    second = Worker(world, name, 0, 1)
    world.disks[name] = original_disk
    run_for(world, 2 * world.timeout_s)
    status = get_status(world)
    assert status.state == "running" and f"the machine name {name} is taken" in status.reason
    assert count_events(world, "machine_name_in_use") == 1
    second.kill()
    run_for(world, 2 * world.timeout_s)
    assert get_status(world).reason is None
