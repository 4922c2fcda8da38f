"""Repairs on disks with little more room than the job's own saves need."""

import pytest

from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from tests.simulation.test_correlated_faults import (
    count_fewest_copies,
    create_world,
    destroy_machines,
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
