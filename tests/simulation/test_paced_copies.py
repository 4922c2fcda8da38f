"""Large copies of a spare save are spread over time, but delay no copy that is required."""

import pytest

from exactring.cluster.control.copies import repair
from tests.simulation.scaling import count_events, kill_machines
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    count_fewest_copies,
    create_world,
    destroy_machines,
    list_holders,
    run_until_step,
)
from tests.support.simulation.gray_failures import get_status
from tests.support.simulation.handover import terminate_machines
from tests.support.simulation.preemptible import MAX_RECOMPUTED_S, measure_longest_exposure_s

pytestmark = pytest.mark.usefixtures("many_chunks")


@pytest.fixture
def world(monkeypatch):
    monkeypatch.setattr(repair, "MIN_PACED_CHUNK_COUNT", 1)
    world = create_world(12, 600, stable_count=3, spare_copies=1)
    world.clock.draw_delay_s = lambda: world.clock.random.uniform(0, 0.004)
    return world


def list_running_copies(world):
    return [w.delayed_copy for (w,) in world.workers.values() if w.is_alive and w.delayed_copy]


def count_paced_copies(world):
    return sum(bool(request.duration_s) for request in list_running_copies(world))


def run_until_pacing(world):
    run_until_step(world, 160)
    for is_pacing in (False, True):
        world.clock.run_until(600, lambda e=is_pacing: bool(count_paced_copies(world)) == e)
    run_for(world, 0.1)
    assert count_paced_copies(world)
    world.trace.clear()


def list_preemptible_holders(world):
    groups = (list_holders(world, chunk) for chunk in range(world.chunk_count))
    return max(
        ([name for name in names if name in world.preemptible_names] for names in groups), key=len
    )


def test_stable_machines_keep_a_recent_save(world):
    assert measure_longest_exposure_s(world, 590) <= MAX_RECOMPUTED_S
    assert sum("'pacing_s': 2." in line for line in world.trace) >= 3


def test_one_crash_ends_the_pacing_so_that_its_archive_copies_are_replaced(world):
    run_until_pacing(world)
    counts = [len(world.list_copies(150, chunk)) for chunk in range(world.chunk_count)]
    destroy_machines(world, list_preemptible_holders(world)[:1])
    run_for(world, world.timeout_s)
    assert min(counts) == count_fewest_copies(world, 150) == 4


@pytest.mark.parametrize(("fail", "count"), [(kill_machines, 2), (terminate_machines, 1)])
def test_second_crash_or_a_notice_ends_the_pacing(world, fail, count):
    run_until_pacing(world)
    fail(world, list_preemptible_holders(world)[:count])
    run_for(world, world.timeout_s)
    assert count_paced_copies(world) == 0 and count_events(world, "repair_started")


def test_end_of_the_job_does_not_wait_for_the_pacing(world):
    run_until_step(world, 600)
    run_for(world, 0.5 * world.timeout_s)
    assert count_paced_copies(world) == 0 and get_status(world).state == "finished"


def test_end_of_the_job_cancels_the_copies_of_a_replaced_spare_save():
    world = create_world(12, 280, stable_count=3, spare_copies=1, archive_interval=1000)
    run_until_step(world, 150)
    world.copy_delays_s = dict.fromkeys(world.workers, 60)
    run_until_step(world, 280)
    run_for(world, world.timeout_s)
    assert {step for item in list_running_copies(world) for step, _ in item.fetches} == {280}


@pytest.mark.parametrize("elapsed_share", [0.5, 0.9])
def test_silent_loss_of_a_source_during_the_pacing_keeps_the_bound(monkeypatch, elapsed_share):
    monkeypatch.setattr(repair, "MIN_PACED_CHUNK_COUNT", 1)
    world = create_world(12, 600, stable_count=3, spare_copies=1, archive_interval=1000)
    world.clock.draw_delay_s = lambda: world.clock.random.uniform(0, 0.004)

    def pause_source():
        world.copy_delays_s = dict.fromkeys(world.workers, 0.5)  # of the copies at full speed
        fetch = next(fetch for item in list_running_copies(world) for _, fetch in item.fetches)
        world.ports[fetch.address[1]].is_paused = True

    def wait_for_pacing(was_pacing):
        is_pacing = bool(count_paced_copies(world))
        if is_pacing and not was_pacing and world.clock.now_s > 25:
            duration_s = max(item.duration_s for item in list_running_copies(world))
            world.clock.call_later(elapsed_share * duration_s, pause_source)
        else:
            world.clock.call_later(0.02, wait_for_pacing, is_pacing)

    wait_for_pacing(True)
    assert measure_longest_exposure_s(world, 590) <= MAX_RECOMPUTED_S
    assert any(worker.is_paused for (worker,) in world.workers.values())
