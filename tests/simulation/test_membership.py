"""Deferred moves under random faults, and the admission of joiners."""

import pytest

from exactring.cluster.control.membership import generation
from tests.simulation.faults import run_history
from tests.simulation.meter import LeaderMeter
from tests.simulation.scaling import (
    count_events,
    create_large_world,
    kill_machines,
    run_until_event,
)
from tests.simulation.world import Scenario


def add_machines(world, count):
    known_names = set(world.workers)
    for _ in range(count):
        world.add_machine()
    return sorted(world.workers.keys() - known_names)


def list_member_machines(world):
    plans = (
        worker.plan for workers in world.workers.values() for worker in workers if worker.start
    )
    return {member.machine for member in next(plans).members}


@pytest.mark.parametrize(
    "seeds", [range(10), pytest.param(range(10, 150), marks=pytest.mark.slow)], ids=str
)
def test_deferring_every_move_keeps_the_promises(monkeypatch, seeds):
    monkeypatch.setattr(generation, "BLOCKING_BYTES_PER_TIMEOUT_S", 0)
    worlds = [run_history(seed, Scenario(min_machine_count=5)) for seed in seeds]
    assert all(world.final_status.state == "finished" for world in worlds)
    assert any("chunks were moved" in line for world in worlds for line in world.trace)


def test_joiners_that_fail_or_are_lost_do_not_restart_the_others():
    world = create_large_world(6, timeout_s=1.0)
    run_until_event(world, "saved")
    unreachable, lost, *healthy = add_machines(world, 5)
    world.cut_links |= {
        link for name in world.workers for link in ((name, unreachable), (unreachable, name))
    }
    run_until_event(world, "preparation_started")
    kill_machines(world, [lost])
    run_until_event(world, "generation_started")
    run_until_event(world, "training_resumed")
    assert count_events(world, "preparation_started") == 1
    assert list_member_machines(world) == world.workers.keys() - {unreachable, lost} >= {*healthy}
    (quarantine,) = (line for line in world.trace if " quarantined " in line)
    assert f"'machine': '{unreachable}'" in quarantine


def test_leader_work_for_a_join_grows_linearly():
    totals = []
    for machine_count in (60, 240):
        world = create_large_world(machine_count, min_workers=machine_count)
        run_until_event(world, "saved")
        world.meter = LeaderMeter(counts_lines=True)
        add_machines(world, machine_count // 2)
        run_until_event(world, "generation_started")
        assert count_events(world, "preparation_finished") == 1
        totals.append(world.meter.totals | {"longest_tick": world.meter.max_tick_cost})
    for name in ("message_cost", "message_count", "byte_count", "longest_tick"):
        assert totals[1][name] <= 5 * totals[0][name], name
