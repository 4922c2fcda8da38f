"""An exclusion for wrong results outlives a new name and a new leader."""

import pytest

from exactring.cluster.control.health.findings import Finding
from tests.simulation.scaling import kill_machines, run_until_event
from tests.simulation.world import run_for
from tests.support.simulation.gray_failures import get_status
from tests.support.simulation.machine_exclusions import COORDINATOR, create_world


def blame_machine(world, name):
    roster = world.coordinators[COORDINATOR].leader._roster
    roster.report_finding(Finding(roster.machines[name].id, "wrong_result", "it was blamed"))
    kill_machines(world, [name])  # the leader restarts a suspect's workers
    world.start_workers(name)
    run_for(world, 2)


def rename_machine(world, name):
    kill_machines(world, [name])
    new_name = f"{name}-renamed"
    for table in (world.workers, world.disks, world.zones):
        table[new_name] = table.pop(name)
    world.start_workers(new_name)
    return new_name


def restart_coordinator(world):
    world.coordinators[COORDINATOR].kill()
    world.start_coordinator(COORDINATOR)
    run_until_event(world, "leader_elected")


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("machine_count", [2, 3])
@pytest.mark.parametrize(("is_renamed", "is_restarted"), [(1, 0), (0, 1), (1, 1)])
def test_an_exclusion_lasts_and_readers_get_the_head(seed, machine_count, is_renamed, is_restarted):
    world, name = create_world(machine_count, seed)
    for _ in range(2):
        blame_machine(world, name)
    saved_step = get_status(world).saved_step
    name = rename_machine(world, name) if is_renamed else name
    for _ in range(2 * is_restarted):
        restart_coordinator(world)
        run_for(world, 1)
    run_for(world, 4)
    status = get_status(world)
    assert status.quarantined_machines == (name,) and status.saved_step >= saved_step
    assert status.state == ("paused" if machine_count == 2 else "running")
    world.add_machine()
    run_until_event(world, "training_resumed")
    run_until_event(world, "saved")
    status = get_status(world)
    assert (status.machine_count, status.quarantined_machines) == (machine_count, (name,))
    assert name not in [member.name for member in world.published.record.members]


def test_blame_adds_up_over_two_names():
    world, name = create_world(3, 0)
    blame_machine(world, name)
    name = rename_machine(world, name)
    run_for(world, 3)
    blame_machine(world, name)
    assert get_status(world).quarantined_machines == (name,)


@pytest.mark.parametrize("fault", [None, "full", "hung"])
def test_a_stop_does_not_wait_for_the_disk_of_an_excluded_voter(fault):
    world, name = create_world(2, 0)
    for _ in range(2):
        blame_machine(world, name)
    if fault == "full":
        world.full_disks.add(name)
    elif fault == "hung":
        world.stalls[name] = world.clock.now_s, world.clock.now_s + 1000
    world.coordinators[COORDINATOR].stop_job()
    run_for(world, 7)
    assert get_status(world).state == "stopped" and world.coordinators[COORDINATOR].leader.is_done
