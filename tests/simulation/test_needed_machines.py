"""A machine that can work is not left out while its zone or its chunks are needed."""

import pytest
from msgspec.structs import replace

from tests.simulation.scaling import count_events
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    create_world,
    destroy_machines,
    get_start_step,
    list_holders,
    run_until_step,
)
from tests.support.simulation.gray_failures import WAITING, report_usage
from tests.support.simulation.large_clusters import get_leader, list_voters


def pause_until_quarantined(world, names):
    workers = [worker for name in names for worker in world.workers[name]]
    for _ in range(20):
        for worker in workers:
            worker.is_paused = True
        run_for(world, 1.3)
        for worker in workers:
            worker.resume()
        if count_events(world, "quarantined") >= len(names):
            return
        run_for(world, 1.2)
    raise AssertionError("no machine was quarantined")


@pytest.mark.parametrize("zones", ["ab", "abc"])
def test_flapping_zone_is_used_again_once_it_is_connected(zones):
    world = create_world(6, 2000, zones=zones)
    run_until_step(world, 20)
    pause_until_quarantined(world, [n for n in world.workers if world.zones[n] == "b"])
    run_for(world, 4)
    assert {world.zones[name] for name in list_voters(world)} == set(zones)
    saved_step = world.published.record.step
    destroy_machines(world, [name for name in world.workers if world.zones[name] == "a"])
    run_for(world, 5)
    assert world.published.record.step > saved_step and get_start_step(world) >= saved_step


@pytest.mark.parametrize(("zone", "is_evicted"), [("a", True), ("b", False)])
def test_slow_machine_is_evicted_unless_it_is_the_last_of_its_zone(zone, is_evicted):
    world = create_world(8, 2000, zones="aabaaaaa", timeout_s=0.5)
    run_until_step(world, 20)
    name = next(name for name in world.workers if world.zones[name] == zone)
    report_usage(world, name, replace(WAITING, working_s=0.95, waiting_s=0.05), WAITING)
    run_for(world, 30)
    assert bool(count_events(world, "quarantined")) == is_evicted


def test_flapping_holders_of_a_chunk_cause_no_recomputation():
    world = create_world(8, 2000, replicas=2, spare_copies=0)
    run_until_step(world, 40)
    names = list_holders(world)
    pause_until_quarantined(world, names)
    saved_step = world.published.record.step
    for _ in range(40):
        run_for(world, 0.1)
        assert get_leader(world).get_status(True).recomputed_step is None
    assert world.published.record.step > saved_step
