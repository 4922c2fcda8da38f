import numpy as np
import pytest

from exactring.cluster.control.copies.placement import defer_moves, place_on_workers
from exactring.cluster.protocol import Member
from exactring.cluster.settings import RunOptions
from exactring.step.collective.plan import RingMember, RingPlan
from exactring.step.collective.routes import NO_PEER, compute_routes
from tests.support.cluster.placement import (
    LAYOUT,
    build_members,
    list_held,
    place_again,
    place_fresh,
)


@pytest.mark.parametrize("seed", range(8))
def test_holders_are_on_distinct_machines_and_stay(seed):
    random = np.random.default_rng(seed)
    members = build_members(random.integers(1, 5, random.integers(2, 12)))
    holders = place_fresh(members)
    machines = np.array([member.machine for member in members])
    assert {len(set(row)) for row in machines[holders].tolist()} == {min(3, len(set(machines)))}
    held = list_held(holders, len(members))
    again = list_held(place_on_workers(LAYOUT, members, held, {}, RunOptions()), len(members))
    assert again == held


def test_losing_one_of_sixteen_machines_moves_few_chunks():
    members = build_members([2] * 16)
    holders = place_fresh(members)
    held = list_held(holders, len(members))[2:]
    placed = list_held(place_on_workers(LAYOUT, members[2:], held, {}, RunOptions()), len(held))
    assert sum(len(new - old) for new, old in zip(placed, held, strict=True)) < holders.size // 6
    assert max(map(len, placed)) < 1.15 * holders.size / len(placed)


def test_owner_computes_where_it_can():
    members = [Member("a", "host", 0, 1, False), Member("b", "host", 1, 1, True)]
    assert (place_fresh(members) == [1, 0]).all()


@pytest.mark.parametrize(("replicas", "expected_count"), [(2, 2), (5, 3), ("all", 6)])
def test_placement_has_the_replica_count_that_a_new_leader_expects(replicas, expected_count):
    members, options = build_members([1, 2, 3]), RunOptions(replicas=replicas)
    holders = place_on_workers(LAYOUT, members, [set() for _ in members], {}, options)
    assert holders.shape[1] == options.count_replicas(3, len(members)) == expected_count


@pytest.mark.parametrize("rank", range(168, 176))
def test_all_workers_of_a_machine_share_its_dense_traffic(rank):
    members = build_members([8] * 64)
    ring_members = tuple(RingMember(member.machine, "host", 0, 1, True) for member in members)
    routes = compute_routes(
        RingPlan("run", 1, ring_members, place_fresh(members), "direct", 5), rank
    )
    peers = np.array([hops.peers[: LAYOUT.dense_chunk_count] for hops in routes.reduce.outgoing])
    remote_count = np.count_nonzero((peers != NO_PEER) & (peers // 8 != rank // 8))
    assert remote_count <= 1.5 * LAYOUT.dense_chunk_count / 8


@pytest.mark.parametrize("seed", range(8))
def test_placement_after_any_change_is_balanced_and_stays(seed):
    random = np.random.default_rng(seed)
    everyone = build_members(random.integers(1, 4, 12))
    chunks_by_member = {}
    for _ in range(6):
        members = [member for member in everyone if random.random() < 0.8]
        holders = place_again(members, [chunks_by_member.get(member, ()) for member in members])
        held = list_held(holders, len(members))
        assert list_held(place_again(members, held), len(members)) == held
        machines = np.array([member.machine for member in members])
        for rows in (holders, holders[:, :1]):
            loads = np.unique(machines[rows[LAYOUT.dense_chunk_count :]], return_counts=True)[1]
            assert loads.max() <= loads.mean() + 2 * rows.shape[1]
        chunks_by_member = dict(zip(members, held, strict=True))


def test_dense_chunks_are_spread_over_more_machines_than_chunks():
    holders = place_fresh(build_members([1] * 512))[: LAYOUT.dense_chunk_count]
    is_tile = LAYOUT.chunk_table[: LAYOUT.dense_chunk_count, 2] > 1
    assert len(np.unique(holders[~is_tile], axis=0)) == 1  # so their sums share a frame
    assert len(np.unique(holders)) == holders[is_tile].size + 3


def test_embedding_chunks_of_one_owner_have_the_same_replicas():
    holders = place_fresh(build_members([4] * 8))[LAYOUT.dense_chunk_count :]
    counts = np.sort(np.unique(holders, axis=0, return_counts=True)[1])
    assert counts[-32:].sum() >= 0.95 * len(holders)  # the rest balances the workers


def test_a_machine_that_returns_before_the_rebuild_is_the_only_one_that_copies():
    members = build_members([1] * 16)
    held = list_held(place_fresh(members), 16)
    survivors, survivor_chunks = members[:5] + members[6:], held[:5] + held[6:]
    target = place_again(survivors, survivor_chunks)
    interim = list_held(defer_moves(LAYOUT, target, survivors, survivor_chunks, 0), 15)
    interim.insert(5, set())
    gains = [
        new - old
        for new, old in zip(list_held(place_again(members, interim), 16), interim, strict=True)
    ]
    embedding_gains = [{c for c in gain if c >= LAYOUT.dense_chunk_count} for gain in gains]
    assert [rank for rank, gain in enumerate(embedding_gains) if gain] == [5]


@pytest.mark.parametrize("seed", range(8))
def test_deferred_moves_copy_only_what_a_save_needs(seed):
    random = np.random.default_rng(seed)
    everyone = build_members(random.integers(1, 4, 10))
    held = list_held(place_fresh(everyone), len(everyone))
    ranks = np.delete(np.arange(len(everyone)), random.choice(len(everyone), 2))
    members, held = [everyone[rank] for rank in ranks], [held[rank] for rank in ranks]
    target = place_again(members, held)
    assert defer_moves(LAYOUT, target, members, held, 1e12) is target
    holders = defer_moves(LAYOUT, target, members, held, 0)
    dense_count = LAYOUT.dense_chunk_count
    np.testing.assert_array_equal(holders[:dense_count], target[:dense_count])
    for chunk, row in enumerate(holders[dense_count:].tolist(), start=dense_count):
        present = [rank for rank in row if rank != NO_PEER]
        assert row[: len(present)] == present
        assert len({members[rank].machine for rank in present}) == len(present) >= 2
        copy_count = sum(chunk in chunks for chunks in held)
        assert sum(chunk not in held[rank] for rank in present) == max(0, 2 - copy_count)


def test_most_racks_of_consecutive_names_hold_no_chunk_alone():
    groups = np.unique(place_fresh(build_members([1] * 100)), axis=0)
    assert len(groups) == 100
    racks = groups // 10
    assert len(np.unique(racks[(racks == racks[:, :1]).all(axis=1)])) <= 3
