import numpy as np
import pytest
from msgspec.structs import replace

from exactring.cluster.control.copies.placement import defer_moves, place_copies, place_on_workers
from exactring.cluster.protocol import Member
from exactring.cluster.settings import RunOptions
from exactring.step.collective.routes import NO_PEER
from tests.support.cluster.placement import (
    LAYOUT,
    build_members,
    list_held,
    place_again,
    place_fresh,
)


def build_zones(*sizes):
    return [
        Member(f"{zone}-{index}", "host", 0, 1, True, f"zone-{zone}")
        for zone, size in enumerate(sizes)
        for index in range(size)
    ]


def count_zones(members, holders):
    return {
        len({members[rank].zone for rank in row if rank != NO_PEER}) for row in holders.tolist()
    }


def measure_loads(holders):
    return np.bincount(holders.ravel(), np.repeat(LAYOUT.chunk_value_counts, holders.shape[1]))


@pytest.mark.parametrize(
    ("sizes", "zone_count", "group_count"),
    [
        ((22, 21, 21), 3, 21),
        ((30, 20, 14), 3, 14),
        ((32, 32), 2, 21),
        ((8,) * 8, 3, 21),
        ((31, 31, 2), 2, 21),  # three zones would put half of the state on one machine
        ((63, 1), 2, 1),
    ],
)
def test_groups_span_zones_and_are_balanced(sizes, zone_count, group_count):
    members = build_zones(*sizes)
    holders = place_fresh(members)
    assert min(count_zones(members, holders)) == zone_count
    groups = np.unique(np.sort(holders), axis=0)
    assert groups.size == len(np.unique(groups)) == 3 * group_count  # so a machine has two peers
    mean_load, chunk_size = LAYOUT.parameter_count / group_count, LAYOUT.chunk_value_counts.max()
    assert measure_loads(holders).max() <= mean_load + 3 * chunk_size
    assert measure_loads(holders[:, :1]).max() <= mean_load / 3 + 3 * chunk_size


@pytest.mark.parametrize("seed", range(40))
def test_any_change_keeps_two_zones_and_a_placement_that_stays(seed):
    random = np.random.default_rng(seed)
    options = RunOptions(replicas=int(random.integers(2, 6)))
    everyone = build_zones(*random.integers(1, 9, random.integers(2, 6)))
    chunks_by_member = {}
    for _ in range(4):
        members = [m for m in everyone if m.machine.endswith("-0") or random.random() < 0.8]
        before = [chunks_by_member.get(member, ()) for member in members]
        holders = place_on_workers(LAYOUT, members, before, {}, options)
        assert min(count_zones(members, holders)) >= 2
        assert {len(set(row)) for row in holders.tolist()} == {min(options.replicas, len(members))}
        assert min(count_zones(members, defer_moves(LAYOUT, holders, members, before, 0))) >= 2
        held = list_held(holders, len(members))
        np.testing.assert_array_equal(place_on_workers(LAYOUT, members, held, {}, options), holders)
        chunks_by_member = dict(zip(members, held, strict=True))


@pytest.mark.parametrize(("lost_rank", "max_moved_share"), [(0, 1), (30, 3)])
def test_loss_of_a_machine_moves_at_most_its_group(lost_rank, max_moved_share):
    members = build_zones(22, 21, 21)
    held = list_held(place_fresh(members), len(members))
    largest_count = max(map(len, held))
    del members[lost_rank], held[lost_rank]
    placed = list_held(place_again(members, held), len(members))
    moved_count = sum(len(new - old) for new, old in zip(placed, held, strict=True))
    assert moved_count <= 1.2 * max_moved_share * largest_count


def test_one_zone_is_the_same_as_none():
    members = build_members([2] * 9)
    zoned = [replace(member, zone="a") for member in members]
    np.testing.assert_array_equal(place_fresh(zoned), place_fresh(members))


@pytest.mark.parametrize("has_zones", [False, True])
@pytest.mark.parametrize("spare_count", [1, 3])
def test_spare_copies_are_balanced_and_form_one_set_per_machine(has_zones, spare_count):
    members = build_zones(10, 10, 10) if has_zones else build_members([1] * 30)
    zones = {member.machine: member.zone for member in members}
    present = dict(zip(zones, list_held(place_fresh(members), 30), strict=True))
    missing = place_copies(
        LAYOUT, present, zones, 3, copy_count=3 + spare_count, spare_machines=zones
    )
    assert max(map(len, missing.values())) <= 1.3 * spare_count * LAYOUT.chunk_count / 30
    present = {name: chunks | set(missing[name]) for name, chunks in present.items()}
    sets = {
        tuple(name for name in zones if chunk in present[name])
        for chunk in range(LAYOUT.chunk_count)
    }
    assert {len(item) for item in sets} == {3 + spare_count}
    assert len(sets) <= 30
    assert (
        place_copies(LAYOUT, present, zones, 3, copy_count=3 + spare_count, spare_machines=zones)
        == {}
    )
