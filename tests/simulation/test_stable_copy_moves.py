"""A stable machine with low free space deletes a stable copy only after it has moved."""

import pytest

from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from tests.simulation.scaling import count_events
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import create_world, run_until_step
from tests.support.simulation.disk_capacity import DiskCapacity
from tests.support.simulation.gray_failures import get_status

pytestmark = pytest.mark.usefixtures("many_chunks")


def list_stable_names(world):
    return sorted(set(world.disks) - world.preemptible_names)


def assert_stable_copies(world, steps):
    names = set(list_stable_names(world))
    for step in steps:
        for chunk in range(world.chunk_count):
            assert names.intersection(world.list_copies(step, chunk)), f"{step=} {chunk=}"


def test_stable_disk_with_low_space_keeps_the_only_stable_copy_until_it_has_moved():
    world = create_world(8, 600, archive_interval=6, stable_count=3, spare_copies=0)
    run_until_step(world, 100)
    name = list_stable_names(world)[0]
    world.free_byte_counts = {name: STATE_BYTES_PER_VALUE * Layout(world.run.job).parameter_count}
    for _ in range(300):
        run_for(world, 0.1)
        assert_stable_copies(world, [6])
    assert not world.disks[name].chunks[6]


@pytest.mark.parametrize("zones", ["", "abc"])
@pytest.mark.parametrize("low_count", [1, 2])
@pytest.mark.parametrize("spare_copies", [0, 1])
def test_stable_copies_move_before_their_disks_are_full(spare_copies, low_count, zones):
    fields = {"stable_count": 3, "spare_copies": spare_copies, "zones": zones}
    world = create_world(9, 600, archive_interval=6, **fields)
    capacity = DiskCapacity(world, 4000)
    run_until_step(world, 100)
    for name in (names := list_stable_names(world)[:low_count]):
        capacity.limit_free_space(name, 10)
    while world.published.record.step < 300:
        run_for(world, 0.1)
        assert all(capacity.get(name) > 0 for name in names)
        assert_stable_copies(world, [6, 60])


def test_stable_copies_are_deleted_for_good_if_no_stable_machine_has_room():
    world = create_world(8, 2000, archive_interval=50, stable_count=3, spare_copies=0)
    run_until_step(world, 120)
    world.free_byte_counts = dict.fromkeys(list_stable_names(world), 0)
    run_until_step(world, 400)
    assert {len(world.list_copies(50, chunk)) for chunk in range(world.chunk_count)} == {3}
    assert "lack room" in get_status(world).reason
    world.is_ring_stalled = True
    run_for(world, 5)
    world.trace.clear()
    run_for(world, 30)
    assert not count_events(world, "repair_started")
