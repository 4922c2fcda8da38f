"""When a new leader starts training without some of the previous generation's workers."""

import pytest

from exactring.cluster.protocol import Heartbeat, TimeUsage
from tests.simulation.scaling import count_events, kill_machines, run_until_event
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import create_world, list_holders, run_until_step
from tests.support.simulation.large_clusters import restart_coordinator

TIMEOUT_S = 5.0


def create_training_world(machine_count):
    world = create_world(machine_count, 2000, timeout_s=TIMEOUT_S)
    run_until_step(world, 60)
    return world


@pytest.mark.parametrize(("machine_count", "activity"), [(64, None), (8, "idle"), (8, "peers")])
def test_it_does_not_wait_for_a_worker_whose_chunks_others_hold(machine_count, activity):
    """With an activity, only heartbeats show that the generation no longer trains."""
    world = create_training_world(machine_count)
    restart_coordinator(world)
    heartbeat = Heartbeat(0.0, activity, no_progress_s=0.5, usage=TimeUsage(duration_s=0.5))
    world.create_heartbeat = lambda _: activity and heartbeat
    for (worker,) in () if activity else world.workers.values():
        worker.report_failure("link")
    kill_machines(world, [min(world.workers)])
    run_until_event(world, "leader_elected")
    elected_at_s = world.clock.now_s
    run_until_event(world, "generation_started")
    assert world.clock.now_s - elected_at_s < TIMEOUT_S / 4
    line = next(line for line in reversed(world.trace) if "generation_started" in line)
    assert f"'machine_count': {machine_count - 1}," in line and "memory" in line


def test_it_waits_for_the_only_holders_of_a_chunk():
    world = create_training_world(14)
    start_count, holders = count_events(world, "generation_started"), list_holders(world)
    world.cut_links |= {(name, "coordinator-0") for name in holders}
    restart_coordinator(world)
    for (worker,) in world.workers.values():
        worker.report_failure("link")
    run_for(world, 0.4 * TIMEOUT_S)
    assert count_events(world, "leader_elected") == 2
    assert count_events(world, "generation_started") == start_count
