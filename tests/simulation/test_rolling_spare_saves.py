"""Disks without room for a retained spare save: each save gets copies, and saves are rarer."""

import pytest

from tests.simulation.scaling import count_events, kill_machines, run_until_event
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    count_fewest_copies,
    create_world,
    destroy_machines,
    get_start_step,
    list_holders,
    run_until_step,
)
from tests.support.simulation.disk_capacity import (
    MAX_EXPOSURE_S,
    DiskCapacity,
    measure_longest_exposure_s,
    set_save_interval,
)
from tests.support.simulation.gray_failures import get_status

pytestmark = pytest.mark.usefixtures("many_chunks")


@pytest.mark.parametrize(
    ("machine_count", "replicas", "save_count"),
    [(4, 3, 2), (4, 3, 2.99), (4, 3, 4), (7, 2, 2.6), (7, 2, 4.5), (20, 3, 3.5)],
)
@pytest.mark.parametrize("copy_delay_s", [0, 2])
def test_some_recent_save_always_has_spare_copies(
    machine_count, replicas, save_count, copy_delay_s
):
    """Each disk has room for the two published saves, and for save_count more."""
    world = create_world(machine_count, 700, archive_interval=700, replicas=replicas)
    world.copy_delays_s = dict.fromkeys(world.disks, copy_delay_s)
    DiskCapacity(world, save_count)
    assert measure_longest_exposure_s(world, 500) <= MAX_EXPOSURE_S
    assert get_status(world).reason is None


def test_loss_of_all_holders_recomputes_one_interval_with_room_for_two_saves():
    world = create_world(8, 600, archive_interval=600)
    DiskCapacity(world, 2)
    run_until_step(world, 250)
    step = world.published.record.step
    destroy_machines(world, list_holders(world))
    world.free_byte_counts = {}  # the remaining disks need room for their larger shares
    run_until_event(world, "training_resumed")
    assert get_start_step(world) > step - 100


@pytest.mark.parametrize("archive_interval", [200, 225, 250, 275])
def test_archives_take_the_room_of_the_spare_saves_without_a_gap(archive_interval):
    world = create_world(4, 1200, archive_interval=archive_interval)
    DiskCapacity(world, 6)
    assert measure_longest_exposure_s(world, 4 * archive_interval - 80) <= MAX_EXPOSURE_S


def test_saves_are_frequent_again_once_there_is_room():
    world = create_world(4, 2000, archive_interval=2000)
    DiskCapacity(world, 2.5)
    for is_tight in (True, False):
        run_for(world, 20)
        world.trace.clear()
        run_for(world, 12)
        assert (count_events(world, "saved") <= 3) == is_tight
        world.free_byte_counts = dict.fromkeys(world.disks, 1 << 40)


def test_crashes_do_not_fill_the_disks():
    world = create_world(8, 2000, archive_interval=2000)
    capacity = DiskCapacity(world, 3.5)
    run_until_step(world, 100)
    for name in sorted(world.workers)[:4]:
        kill_machines(world, [name])
        world.clock.call_later(0.5, world.start_workers, name)
        for _ in range(150):
            run_for(world, 0.05)
            assert all(capacity.get(name) >= 0 for name in world.disks)


@pytest.mark.parametrize("save_count", [5.25, 6, 6.5, 10])
def test_spare_saves_leave_room_for_a_recomputation(save_count):
    """The shares grow by 1.43, and the two incomplete saves stay until they are passed."""
    world = create_world(7, 600, archive_interval=600, replicas=2)
    DiskCapacity(world, save_count)
    run_until_step(world, 250)
    destroy_machines(world, list_holders(world))
    run_until_step(world, 350)  # DiskCapacity asserts that no disk is full


def has_complete_spare_save(world):
    steps = (item.step for item in world.published.record.checkpoints if item.step)
    return any(count_fewest_copies(world, step) > 3 for step in steps)


@pytest.mark.parametrize("save_count", [2.5, 3.5])
def test_one_small_disk_does_not_start_rolling_spare_saves(save_count):
    world = create_world(13, 2000, archive_interval=2000, stable_count=5)
    capacity = DiskCapacity(world, 40)
    capacity.limit_free_space(max(world.preemptible_names), save_count)
    assert measure_longest_exposure_s(world, 600) <= MAX_EXPOSURE_S
    world.trace.clear()
    run_for(world, 12)
    assert count_events(world, "saved") > 10


def test_forced_saves_do_not_drop_the_only_complete_spare_save():
    world = create_world(4, 2000, archive_interval=2000)
    DiskCapacity(world, 3.3)
    run_for(world, 20)
    world.copy_delays_s = dict.fromkeys(world.disks, 60)
    for _ in range(4):
        for (worker,) in world.workers.values():
            worker._requested_after_step = world.published.record.step
        run_until_event(world, "saved")
        run_for(world, 0.1)
        assert has_complete_spare_save(world)


@pytest.mark.parametrize(("machine_count", "replicas", "save_count"), [(4, 3, 3), (3, 2, 3.4)])
def test_copies_may_take_two_forced_intervals(machine_count, replicas, save_count):
    world = create_world(machine_count, 400, archive_interval=400, replicas=replicas)
    set_save_interval(world, 1.4)
    world.copy_delays_s = dict.fromkeys(world.disks, 2)
    DiskCapacity(world, save_count)
    assert measure_longest_exposure_s(world, 300) <= MAX_EXPOSURE_S


@pytest.mark.parametrize(("save_count", "save_interval_s"), [(2.62, 1.4), (3.4, 0.8)])
def test_copies_that_become_slow_neither_fill_a_disk_nor_end_the_spare_saves(
    save_count, save_interval_s
):
    """4.62 saves lack room for the copies of two. With 0.8, copies take over two intervals."""
    world = create_world(4, 600, archive_interval=600)
    set_save_interval(world, save_interval_s)
    DiskCapacity(world, save_count)
    run_until_step(world, 100)
    world.copy_delays_s = dict.fromkeys(world.disks, 2)
    run_until_step(world, 400)  # DiskCapacity asserts that no disk is full
    assert all(item.step > 200 for item in world.published.record.spare_saves)
    world.clock.run_until(world.clock.now_s + 5, lambda: has_complete_spare_save(world))
    assert has_complete_spare_save(world)
