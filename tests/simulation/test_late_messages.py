"""One late message costs a machine neither its vote nor its admission."""

from collections import Counter

import pytest

from exactring.cluster.consensus.quorum import count_read_quorum
from tests.simulation.scaling import count_events, kill_machines
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    create_world,
    destroy_machines,
    list_holders,
    run_until_step,
    stall_disks,
)
from tests.support.simulation.large_clusters import get_leader, list_voters


@pytest.fixture
def world():
    world = create_world(7)
    world.clock.draw_delay_s = lambda: 0.001  # each test delays its own messages
    run_until_step(world, 20)
    return world


def test_voters_that_were_late_once_count_when_all_holders_are_lost(world):
    holders = list_holders(world)
    for name in sorted(set(world.workers) - set(holders))[:2]:
        stall_disks(world, [name], 0.8)
        run_for(world, 2)
    assert count_events(world, "slow_voters_replaced") == 2
    destroy_machines(world, holders)
    run_until_step(world, 400)


def test_voter_that_is_always_late_delays_two_records_in_each_exclusion(world):
    name = min(world.workers)
    world.link_delays_s[name, "coordinator-0"] = 0.3
    run_for(world, 11)
    assert count_events(world, "slow_voters_replaced") == 2
    assert name not in list_voters(world)


def start_under_new_name(world, name):
    world.disks["new"], world.zones["new"] = world.disks[name].take_snapshot(), None
    world.workers["new"] = [None]
    world.start_workers("new")
    run_for(world, 5)


@pytest.mark.parametrize("has_lost_power", [False, True])
def test_disk_returns_under_a_new_name_before_its_old_connection_has_ended(world, has_lost_power):
    name = min(world.workers)
    world.link_delays_s[name, "coordinator-0"] = 0.1
    if has_lost_power:
        world.cut_links.add((name, "coordinator-0"))
    kill_machines(world, [name])
    start_under_new_name(world, name)
    assert not world.refusals
    assert get_leader(world).get_status(True).machine_count == 7


def test_copy_of_a_running_machine_is_refused_under_another_name(world):
    start_under_new_name(world, name := min(world.workers))
    assert world.refusals == {"new": f"the data directory is a copy of that of machine {name}"}
    assert count_events(world, "generation_ended") == 0


def test_record_without_slow_voters_keeps_a_read_quorum_outside_each_zone():
    world = create_world(12, zones="abc")
    world.clock.draw_delay_s = lambda: 0.001
    run_until_step(world, 20)
    first_index = len(world.proposals)
    stall_disks(world, [name for name, zone in world.zones.items() if zone == "a"][:2], 2.5)
    run_for(world, 3)
    assert count_events(world, "slow_voters_replaced")
    for record in world.proposals[first_index:]:
        largest_count = max(Counter(world.zones[m.name] for m in record.members).values())
        assert len(record.members) - largest_count >= count_read_quorum(len(record.members))
