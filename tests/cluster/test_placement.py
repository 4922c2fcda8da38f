import numpy as np
import pytest

from exactring.cluster.control.placement import place_on_workers
from exactring.cluster.protocol import Member
from exactring.cluster.settings import RunOptions
from exactring.collective.plan import RingMember, RingPlan
from exactring.collective.routes import NO_PEER, compute_routes
from exactring.job.layout import Layout
from tests.support.jobs import build_job

LAYOUT = Layout(build_job(hidden_sizes=(2048, 2048), categorical_cardinalities=(4_000_000,)))


def build_members(worker_counts):
    return [
        Member(f"machine-{machine:02d}", "host", index, 1, True)
        for machine, count in enumerate(worker_counts)
        for index in range(count)
    ]


def list_held(holders, member_count):
    return [
        set(np.flatnonzero((holders == rank).any(axis=1)).tolist()) for rank in range(member_count)
    ]


def place_fresh(members):
    return place_on_workers(LAYOUT, members, [set() for _ in members], {}, RunOptions())


@pytest.mark.parametrize("seed", range(8))
def test_holders_are_on_distinct_machines_and_stay(seed):
    random = np.random.default_rng(seed)
    members = build_members(random.integers(1, 5, random.integers(2, 12)))
    holders = place_fresh(members)
    machines = np.array([member.machine for member in members])
    assert {len(set(row)) for row in machines[holders].tolist()} == {min(3, len(set(machines)))}
    held = list_held(holders, len(members))
    again = list_held(place_on_workers(LAYOUT, members, held, {}, RunOptions()), len(members))
    assert sum(len(new - old) for new, old in zip(again, held, strict=True)) <= holders.size // 50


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
