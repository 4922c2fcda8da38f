"""A hang of most disks is no machine's fault."""

from random import Random

import pytest

from exactring.cluster.control.health.findings import Finding
from exactring.cluster.protocol import Heartbeat
from tests.simulation.scaling import run_until_event
from tests.simulation.world import run_for
from tests.support.simulation.gray_failures import get_status, list_quarantined
from tests.support.simulation.machine_exclusions import COORDINATOR, create_world


def stall_disks(world, names, duration_s, seed=0):
    """The stalls begin and end up to half a failure timeout apart."""
    generator, now_s = Random(seed), world.clock.now_s
    for name in names:
        start_s, stop_s = (now_s + item + generator.uniform(0, 0.5) for item in (0, duration_s))
        world.stalls[name] = start_s, stop_s


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("machine_count", "hung_count"), [(2, 2), (3, 2), (5, 5), (8, 5)])
def test_a_hang_of_most_disks_pauses_the_job_without_blame(seed, machine_count, hung_count):
    world, first_name = create_world(machine_count, seed)
    stall_disks(world, sorted(world.workers)[:hung_count], 10, seed)
    run_for(world, 5)
    status = get_status(world)
    assert status.state == "paused" and f"makes no progress on {first_name}" in status.reason
    run_for(world, 7)
    run_until_event(world, "saved")
    assert get_status(world).state == "running" and not list_quarantined(world)


@pytest.mark.parametrize("seed", range(4))
def test_a_hang_of_all_training_threads_quarantines_nobody(seed):
    world, _ = create_world(5, seed)
    generator, now_s = Random(seed), world.clock.now_s
    starts_s = {name: now_s + generator.uniform(0, 0.5) for name in world.workers}

    def create_heartbeat(name):
        blocked_s = world.clock.now_s - starts_s[name]
        return Heartbeat(0.0, "working", blocked_s=blocked_s if 0 < blocked_s < 5 else 0.0)

    world.create_heartbeat = create_heartbeat
    run_for(world, 7)
    assert not list_quarantined(world)


def test_a_disk_that_hangs_longer_than_the_others_is_quarantined():
    world, name = create_world(3, 0)
    stall_disks(world, world.workers, 5)
    stall_disks(world, [name], 1000)
    run_for(world, 8)
    run_until_event(world, "saved")
    assert list_quarantined(world) == {name}


def test_disks_that_hang_in_turn_are_all_quarantined():
    world, _ = create_world(5, 0)
    names = sorted(world.workers)[:3]
    for name in names:
        stall_disks(world, [name], 1000)
        run_for(world, 6)
    run_until_event(world, "saved")
    assert get_status(world).quarantined_machines == tuple(names)


def test_quarantined_machines_with_working_disks_count_against_a_majority():
    world, _ = create_world(5, 0)
    names, roster = sorted(world.workers), world.coordinators[COORDINATOR].leader._roster
    for name in names[:2]:
        assert roster.report_finding(Finding(roster.machines[name].id, "slow", "it is slow"))
    run_until_event(world, "training_resumed")
    stall_disks(world, names[2:4], 1000)
    run_for(world, 6)
    assert set(names[2:4]) <= set(get_status(world).quarantined_machines)


@pytest.mark.parametrize("hung_zones", ["a", "ab"])
def test_the_job_continues_without_a_larger_zone_whose_disks_hang(hung_zones):
    world, _ = create_world(6, 0, zones="aab")
    names = sorted(name for name in world.workers if world.zones[name] in hung_zones)
    assert len(names) == (4 if hung_zones == "a" else 6)
    stall_disks(world, names, 1000)
    run_for(world, 6)
    if hung_zones == "a":
        run_until_event(world, "saved")
    status = get_status(world)
    expected = ("running", tuple(names)) if hung_zones == "a" else ("paused", ())
    assert (status.state, status.quarantined_machines) == expected


def test_a_stop_does_not_wait_for_a_hang_of_all_disks():
    world, _ = create_world(3, 0)
    stall_disks(world, world.workers, 1000)
    run_for(world, 5)
    world.coordinators[COORDINATOR].stop_job()
    run_for(world, 7)
    assert get_status(world).state == "stopped" and world.coordinators[COORDINATOR].leader.is_done


@pytest.mark.parametrize("idle_s", [0, 3])
def test_hang_of_a_shared_disk_quarantines_nobody(idle_s):
    """All disks hang for 10 s. All machines but one begin their first operation after idle_s."""
    world, busy_name = create_world(5, 0)
    now_s = world.clock.now_s
    world.stalls |= dict.fromkeys(world.workers, (now_s + idle_s, now_s + 10))
    world.stalls[busy_name] = now_s, now_s + 10
    run_for(world, 9)
    assert not list_quarantined(world)
