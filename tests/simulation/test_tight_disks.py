"""Repairs on disks with little more room than the job's own saves need."""

import pytest

from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from tests.simulation.scaling import kill_machines, run_until_event
from tests.simulation.test_correlated_faults import (
    count_fewest_copies,
    create_world,
    destroy_machines,
    get_start_step,
    list_holders,
    run_until_step,
)


def set_free_space(world, save_count):
    """Give each disk room for its share of save_count saves."""
    state_bytes = STATE_BYTES_PER_VALUE * Layout(world.run.job).parameter_count
    byte_count = save_count * world.run.options.replicas * state_bytes // len(world.disks)
    world.free_byte_counts = dict.fromkeys(world.disks, byte_count)


def train_through_zone_outage(save_count):
    world = create_world(6, 200, zones="abc", archive_interval=20, spare_copies=0, min_workers=3)
    set_free_space(world, save_count)
    run_until_step(world, 50)
    destroy_machines(world, [name for name, zone in world.zones.items() if zone == "a"])
    run_until_step(world, 90)
    return world


@pytest.mark.parametrize(("save_count", "expected_count"), [(12, 2), (40, 3)])
def test_third_copies_leave_room_for_the_later_archives(save_count, expected_count):
    world = train_through_zone_outage(save_count)
    assert count_fewest_copies(world, 20) == expected_count


def test_surplus_copies_are_deleted_only_from_tight_disks():
    world = create_world(6, 400, zones="abc", archive_interval=20, spare_copies=0, min_workers=3)
    run_until_step(world, 50)
    kill_machines(world, names := [name for name, zone in world.zones.items() if zone == "a"])
    run_until_step(world, 90)
    for name in names:
        world.start_workers(name)
    run_until_step(world, 130)
    assert count_fewest_copies(world, 20) == 4
    set_free_space(world, 2)
    run_until_step(world, 350)
    assert {len(world.list_copies(20, chunk)) for chunk in range(world.chunk_count)} == {3}
    assert not [item for item in world.list_unrepaired_chunks() if item[0] == 20]


@pytest.mark.xfail(strict=True, reason="spare copies need six machines and free disk space")
@pytest.mark.parametrize(("machine_count", "save_count"), [(5, 1000), (7, 2)])
def test_loss_of_all_holders_recomputes_one_interval(machine_count, save_count):
    world = create_world(machine_count, replicas=2)
    destroy_machines(world, list(world.workers)[machine_count:])
    set_free_space(world, save_count)
    run_until_step(world, 250)
    destroy_machines(world, list_holders(world))
    run_until_event(world, "training_resumed")
    assert get_start_step(world) > 100
