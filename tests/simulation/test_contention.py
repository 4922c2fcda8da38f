"""What the leader reports and decides when hypervisors take processor time from some machines."""

import pytest
from msgspec.structs import replace

from exactring.cluster import protocol
from tests.simulation.scaling import count_events, create_large_world, run_until_event
from tests.simulation.world import run_for
from tests.support.simulation.gray_failures import WAITING, create_training_world, list_quarantined
from tests.support.simulation.large_clusters import get_leader

BUSY_S = 2.0  # per second, of eight processors
# Of 64 virtual machines during the weekly job; below the first 12, they are rounded.
MEASURED_CONTENTIONS = [0.75, 0.72, 0.71, 0.7, 0.69, 0.69, 0.59, 0.51, 0.51, 0.45, 0.45, 0.45]
MEASURED_CONTENTIONS += [0.35] * 12 + [0.2] * 16 + [0.1] * 13 + [0.0] * 11


def report_contentions(world, get_contention, usage=WAITING):
    def create_heartbeat(name):
        stolen_s = BUSY_S * (contention := get_contention(name)) / (1 - contention)
        return protocol.Heartbeat(0.0, usage=replace(usage, stolen_s=stolen_s, busy_s=BUSY_S))

    world.create_heartbeat = create_heartbeat


def find_event(world, name):
    return next(line for line in reversed(world.trace) if f" {name} " in line)


def test_contention_is_logged_only_where_there_is_some():
    world, name = create_training_world(step_count=1000)
    report_contentions(world, lambda _: 0.0)
    run_for(world, 6 * world.timeout_s)
    assert not count_events(world, "contention")
    report_contentions(world, lambda host: 0.4 if host == name else 0.01)
    run_until_event(world, "contention")
    assert f"'median': 0.01, 'by_machine': {{'{name}': 0.4}}" in find_event(world, "contention")


def test_each_phase_is_logged_with_its_slowest_machine():
    world, _ = create_training_world(4)
    names = sorted(world.workers)
    for rank, name in enumerate(names):
        assert not count_events(world, "slowest_phases")
        number = world.coordinators["coordinator-0"].leader._state.recovery.generation.number
        phases_s = {"load": float(rank), "check": 9.0 - rank}
        world.workers[name][0].reporter.send(protocol.FirstStepCompleted(number, phases_s))
        run_for(world, 0.05)
    expected = {"load": (3.0, names[3]), "check": (9.0, names[0])}
    assert str(expected) in find_event(world, "slowest_phases")


def report_ranked_contentions(world, contentions, usage=WAITING):
    """Give contentions to the machines in name order, and return those names."""
    names = sorted(world.workers)
    report_contentions(world, dict(zip(names, contentions, strict=True)).__getitem__, usage)
    return names


def test_contended_machines_are_evicted_in_few_changes_and_no_step_is_recomputed():
    world, _ = create_training_world(64, step_count=1000)
    names = report_ranked_contentions(world, MEASURED_CONTENTIONS)
    start_count = count_events(world, "generation_started")
    run_for(world, 20 * world.timeout_s)
    assert set(names[:6]) <= list_quarantined(world) <= set(names[:7])
    assert "its host takes" in find_event(world, "quarantined")
    starts = [line for line in world.trace if " generation_started " in line][start_count:]
    assert all("'source': 'memory'" in line for line in starts)
    assert sum(" generation_ended " in x and "quarantined" in x for x in world.trace) <= 3


@pytest.mark.parametrize(
    ("contentions", "usage"),
    [
        ([0.8] + [0.7] * 15, WAITING),
        ([0.45] + [0.0] * 15, WAITING),
        ([0.75] * 5 + [0.0] * 11, WAITING),
        ([0.75] + [0.0] * 15, replace(WAITING, working_s=0.95, processor_s=0.95, waiting_s=0.05)),
    ],
    ids=["all-slow", "moderate", "more-than-the-limit", "nobody-waits"],
)
def test_machine_whose_eviction_gains_nothing_is_kept(contentions, usage):
    world = create_large_world(len(contentions), timeout_s=0.5, step_count=1000)
    report_ranked_contentions(world, contentions, usage)
    run_for(world, 40 * world.timeout_s)
    assert count_events(world, "contention") and not list_quarantined(world)


def test_burst_of_contention_evicts_nobody():
    world, name = create_training_world(step_count=1000)
    for contention, duration_in_timeouts in [(0.9, 1), (0.0, 6)] * 4:
        report_contentions(world, lambda host, c=contention: c * (host == name))
        run_for(world, duration_in_timeouts * world.timeout_s)
    assert not list_quarantined(world)


def test_measurement_outlives_generations():
    world, name = create_training_world(step_count=1000)
    report_contentions(world, lambda host: 0.75 * (host == name))
    for _ in range(12):
        run_for(world, 1.5 * world.timeout_s)
        get_leader(world)._state.recovery.end_generation("the test ended it")
    assert list_quarantined(world) == {name}


def test_returns_of_a_contended_machine_become_rare():
    world, name = create_training_world(8, step_count=3000)
    report_contentions(world, lambda host: 0.75 * (host == name))
    run_for(world, 240 * world.timeout_s)
    assert list_quarantined(world) == {name} and 2 <= count_events(world, "quarantined") <= 4
