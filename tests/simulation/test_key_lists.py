"""A list of keys whose transfer takes several failure timeouts."""

import dataclasses

import msgspec
import pytest

from exactring.cluster.run_blobs import collect_memory_blobs
from exactring.storage.blob_store import PART_BYTES
from exactring.storage.commit_record import hash_content
from tests.simulation import coordinator
from tests.simulation.scaling import kill_machines
from tests.simulation.world import World, run_for
from tests.support.simulation.correlated_faults import (
    create_world,
    destroy_machines,
    run_until_step,
    stall_disks,
)
from tests.support.simulation.handover import list_exit_codes, terminate_machines
from tests.support.simulation.large_clusters import list_voters, restart_coordinator

LAST_PART = b"keys"  # the simulator keeps and hashes only that of a blob
LIST_HASH, FULL_PART, PART_COUNT = hash_content(LAST_PART), bytes(PART_BYTES), 2000
FAILURE_TIMEOUT_S = 5.0  # with 1 s, the simulator's latencies make voters slow even without a list
TRANSFER_TIMEOUT_S = 30


def list_holders(world, names=None):
    return [name for name in names or world.disks if LIST_HASH in world.disks[name].files]


@pytest.fixture(autouse=True)
def add_key_list(monkeypatch):
    lineage = msgspec.json.encode({"exclusions": {"columns": [{"table_hash": LIST_HASH}]}})
    build_settings, read_part = World._build_run_settings, coordinator.Coordinator.read_part

    def read_list_part(self, request):
        is_full = request.file_hash == LIST_HASH and request.part_index < PART_COUNT
        return FULL_PART if is_full else read_part(self, request)

    def check_holders(world, history, _):
        names = list_holders(world, [member.name for member in history.record.members])
        assert len({world.zones[name] or name for name in names}) >= 2

    def build_list_settings(*arguments):
        return dataclasses.replace(build_settings(*arguments), lineage=lineage)

    monkeypatch.setattr(World, "_build_run_settings", build_list_settings)
    monkeypatch.setattr(World, "check_revision_files", check_holders)
    monkeypatch.setattr(coordinator.Coordinator, "read_part", read_list_part)
    monkeypatch.setattr(
        coordinator,
        "collect_memory_blobs",
        lambda x: collect_memory_blobs(x) | {LIST_HASH: LAST_PART},
    )


@pytest.mark.parametrize("has_notice", [False, True])
def test_new_holders_keep_their_votes_and_delay_nothing(has_notice):
    world = create_world(7, step_count=2000, timeout_s=FAILURE_TIMEOUT_S)
    run_until_step(world, 20)
    run_for(world, 3)
    holders = list_holders(world)
    assert len(list_voters(world)) == 7 and len(holders) == 3
    if has_notice:
        terminate_machines(world, holders[:1])
    else:
        destroy_machines(world, holders[:1])
    run_for(world, 3)
    assert len(list_voters(world)) == 6 and len(list_holders(world, list_voters(world))) == 2
    assert not has_notice or list_exit_codes(world, holders[:1]) == [0]
    run_for(world, TRANSFER_TIMEOUT_S)
    assert len(list_voters(world)) == 6 and len(list_holders(world, list_voters(world))) == 3


def test_holders_are_in_several_zones():
    world = create_world(6, zones="aaabbb")
    run_until_step(world, 20)
    assert {world.zones[name] for name in list_holders(world)} == {"a", "b"}


def test_first_publication_does_not_wait_for_a_slow_holder():
    world = create_world(7)
    slow_name = min(world.disks)
    world.clock.run_until(60, lambda: world.disks[slow_name].part_counts)
    stall_disks(world, [slow_name], 2.5)
    run_until_step(world, 0)
    assert len(holders := list_holders(world)) == 2 and slow_name not in holders


def test_coordinator_without_the_list_waits_for_a_late_holder(monkeypatch):
    world = create_world(15, step_count=2000, timeout_s=FAILURE_TIMEOUT_S)
    run_until_step(world, 20)
    run_for(world, 3)
    kill_machines(world, holders := list_holders(world))
    monkeypatch.setattr(coordinator, "collect_memory_blobs", collect_memory_blobs)
    restart_coordinator(world)
    run_for(world, 4 * FAILURE_TIMEOUT_S)
    world.start_workers(holders[0])
    run_until_step(world, world.published.record.step + 20)
