"""The save interval, the voters, two zones and the spare save under continual churn."""

import itertools

import pytest

from tests.simulation.scaling import count_events, kill_machines, run_until_event
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import destroy_machines, get_start_step
from tests.support.simulation.gray_failures import get_status
from tests.support.simulation.manual_bounds import BoundedWorld


def pause_machines(world, names, duration_s):
    for name in names:
        (worker,) = world.workers[name]
        worker.is_paused = True
        world.clock.call_later(duration_s, worker.resume)


def list_zone(world, zone):
    return [name for name in world.workers if world.zones[name] == zone]


@pytest.mark.parametrize("seed", range(3))
def test_saves_keep_their_interval_while_machines_crash_in_turn(seed):
    world = BoundedWorld(seed, 4, save_interval_s=12.0)
    for name in itertools.islice(itertools.cycle(list(world.workers)), 30):
        kill_machines(world, [name])
        world.start_workers(name)
        world.run_with_checks(1.6, world.check_save_interval)


def test_leader_requests_the_save_of_workers_whose_timers_are_late():
    world = BoundedWorld(0, 4)
    for _ in range(20):
        for (worker,) in world.workers.values():
            worker._saved_at_s = world.clock.now_s
        world.run_with_checks(1, world.check_save_interval)


def test_separate_losses_do_not_add_up():
    world = BoundedWorld(0, 6, save_interval_s=18.0)
    for name in list(world.workers)[2:]:
        world.run_with_checks(0.1)
        destroy_machines(world, [name])
        world.run_with_checks(3, world.check_voters)
    world.run_with_checks(20, world.check_save_interval)


@pytest.mark.parametrize("seed", range(3))
def test_suspected_zone_has_each_published_step(seed):
    world = BoundedWorld(seed, 6, save_interval_s=0.1, zones="aab")
    for _ in range(3):
        pause_machines(world, list_zone(world, "b"), 0.7)
        world.run_with_checks(3, world.check_save_interval)
    assert count_events(world, "suspected")


@pytest.mark.parametrize("is_stopped", [False, True])
def test_returning_zone_has_each_step_that_is_saved_during_its_probation(is_stopped):
    world = BoundedWorld(0, 6, save_interval_s=0.01, zones="aab")
    kill_machines(world, names := list_zone(world, "b"))
    world.run_with_checks(3, world.check_save_interval)
    for name in names:
        world.start_workers(name)
    if is_stopped:
        world.clock.run_until(
            world.clock.now_s + 1, lambda: len(world._list_connected_names()) == 6
        )
        world.coordinators["coordinator-0"].stop_job()
    run_for(world, 3)
    status = get_status(world)
    assert (status.state, status.machine_count) == ("stopped" if is_stopped else "running", 6)


def test_regular_leaves_do_not_prevent_spare_saves():
    world = BoundedWorld(0, 10, stable_count=5)
    for _ in range(8):
        name = min(world.preemptible_names & world.workers.keys(), key=list(world.workers).index)
        world.supervisors[name].terminate(6)
        world.write_delays_s = dict.fromkeys(world.workers, 0.2)  # the save outlasts the batching
        world.run_with_checks(2, world.check_spare_save)
        assert world.supervisors[name].exit.exit_code == 0
        destroy_machines(world, [name])
        world.add_machine()
        world.run_with_checks(2, world.check_spare_save)


def test_long_leave_does_not_prevent_spare_saves():
    world = BoundedWorld(0, 20, stable_count=3)
    name = min(world.preemptible_names)
    world.workers[name][0].copy_disk = lambda *_: None
    world.supervisors[name].terminate(60)
    world.run_with_checks(20, world.check_spare_save, world.check_save_interval)
    assert world.supervisors[name].is_alive


def test_flapping_stable_machine_is_used_if_only_two_others_remain():
    world = BoundedWorld(0, 6, stable_count=3)
    name = min(world.workers.keys() - world.preemptible_names)
    for _ in range(4):
        pause_machines(world, [name], 1.4)
        world.run_with_checks(3, world.check_stable_machines)
    assert len(world.published.record.members) == 3


@pytest.mark.parametrize("is_member_lost", [False, True])
def test_next_leader_keeps_the_steps_since_a_scale_out(is_member_lost):
    world = BoundedWorld(0, 3, save_interval_s=60.0, replicas=2)
    for _ in range(9):
        world.add_machine()
    run_for(world, 3)
    assert (get_status(world).machine_count, world.published.record.step) == (len(world.workers), 0)
    world.coordinators["coordinator-0"].kill()
    run_for(world, 3)
    step = min(worker.step for (worker,) in world.workers.values())
    if is_member_lost:
        kill_machines(world, list(world.workers)[1:2])
    world.start_coordinator("coordinator-0")
    run_until_event(world, "saved")
    assert world.published.record.step >= step
    assert count_events(world, "generation_adopted") == (not is_member_lost)
    assert not is_member_lost or get_start_step(world) >= step


@pytest.mark.parametrize("seed", range(8))
def test_all_bounds_hold_under_random_churn(seed):
    world = BoundedWorld(seed, 14, stable_count=4, zones="abc"[: 2 + seed % 2])
    random = world.clock.random
    checks = world.check_save_interval, world.check_voters, world.check_spare_save
    world.run_with_checks(0.1)
    for _ in range(20):
        name = random.choice([n for n, (w,) in world.workers.items() if not w.is_leaving])
        fault = random.choice(["crash", "pause", "zone_pause", "leave"])
        if fault == "crash":
            kill_machines(world, [name])
            world.clock.call_later(random.uniform(0, 1), world.start_workers, name)
        elif fault == "leave":
            world.supervisors[name].terminate(6)
            world.add_machine(world.zones[name], is_stable=name not in world.preemptible_names)
        else:
            names = [name] if fault == "pause" else list_zone(world, world.zones[name])
            pause_machines(world, names, random.uniform(0.2, 0.7))
        world.run_with_checks(random.uniform(1.5, 3), *checks, world.check_stable_machines)
        destroy_machines(world, [n for n in world.workers if not world.supervisors[n].is_alive])
