from collections import Counter

import numpy as np
import pytest

from exactring.collective.routes import (
    NO_PEER,
    compute_routes,
    find_tree_neighbours,
    list_all_peers,
)
from tests.support.rings import build_members, build_plan


def list_transfers(all_routes, phase_name, chunk):
    """Return (stage, source, target) in order, after checking that both ends agree."""
    sent, received = [], []
    for rank, routes in enumerate(all_routes):
        phase = getattr(routes, phase_name)
        sent += [
            (h.stages[chunk], rank, h.peers[chunk])
            for h in phase.outgoing
            if h.peers[chunk] != NO_PEER
        ]
        received += [
            (h.stages[chunk], h.peers[chunk], rank)
            for h in phase.incoming
            if h.peers[chunk] != NO_PEER
        ]
    assert sorted(sent) == sorted(received)
    return sorted(sent)


def check_broadcast(transfers, sources, expected_ranks):
    arrival_stages = dict.fromkeys(sources, -1)
    for stage, source, target in transfers:
        assert arrival_stages[source] < stage
        assert target not in arrival_stages
        arrival_stages[target] = stage
    assert set(arrival_stages) == expected_ranks


def check_plan(plan):
    all_routes = [compute_routes(plan, rank) for rank in range(len(plan.members))]
    computing = {rank for rank, member in enumerate(plan.members) if member.computes}
    for chunk, holders in enumerate(map(set, plan.holders.tolist())):
        [root] = [rank for rank, routes in enumerate(all_routes) if routes.is_root[chunk]]
        [reporter] = [rank for rank, routes in enumerate(all_routes) if routes.is_reporter[chunk]]
        assert reporter in holders
        sums, arrival_stages = {rank: [rank] for rank in computing}, {}
        for stage, source, target in list_transfers(all_routes, "reduce", chunk):
            assert arrival_stages.get(source, -1) < stage
            sums[target] += sums.pop(source)
            arrival_stages[target] = stage
        assert sorted(sums.pop(root)) == sorted(computing)
        check_broadcast(list_transfers(all_routes, "replicate", chunk), [root], holders | {root})
        sources = holders & computing | {reporter}
        check_broadcast(list_transfers(all_routes, "gather", chunk), sources, computing | sources)


@pytest.mark.parametrize("machine_count", [*range(1, 20), 23, 37, 64, 67])
@pytest.mark.parametrize("shape", ["auto", "rings"])
def test_every_sum_arrives_once_for_any_machine_count(machine_count, shape):
    members = build_members(["c"] * machine_count)
    check_plan(build_plan(members, machine_count, min(3, machine_count), shape))


@pytest.mark.parametrize("seed", range(40))
def test_uneven_machines_with_random_holders(seed):
    generator = np.random.default_rng(seed)
    sizes = generator.integers(1, 1 + generator.choice([3, 23]), generator.integers(1, 12))
    machines = ["".join(generator.choice(["c", "h"], size, p=[0.7, 0.3])) for size in sizes]
    members = build_members([*machines, "c"])
    replica_count = generator.integers(1, min(4, len(members)) + 1)
    holders = [generator.choice(len(members), replica_count, replace=False) for _ in range(12)]
    plan = build_plan(members, 12, 1, shape=("flat", "auto", "rings", "auto")[seed % 4])
    check_plan(plan._replace(holders=np.array(holders, np.int32)))


def test_a_machine_sends_each_partial_sum_once():
    plan = build_plan(build_members(["ccc", "cc", "ccccccc", "c", "cc", "cc", "c"]), 21, 3)
    all_routes = [compute_routes(plan, rank) for rank in range(len(plan.members))]
    machines = [member.machine for member in plan.members]
    for chunk in range(21):
        transfers = list_transfers(all_routes, "reduce", chunk)
        senders = Counter(machines[s] for _, s, t in transfers if machines[s] != machines[t])
        assert list(senders.values()) == [1] * 6


def test_a_machine_spreads_its_sums_over_many_links():
    plan = build_plan(build_members(["c"] * 64), 640, 3)
    peers = np.concatenate([hops.peers for hops in compute_routes(plan, 21).reduce.outgoing])
    assert np.bincount(peers[peers != NO_PEER]).max() == 640 // 8


@pytest.mark.parametrize(("shape", "max_link_count"), [("auto", 24), ("rings", 8)])
def test_a_thousand_workers_need_few_links_each(shape, max_link_count):
    plan = build_plan(build_members(["c" * 8] * 125), 5000, 3, shape)
    for rank in (0, 499, 999):
        routes = compute_routes(plan, rank)
        outgoing = routes.reduce.outgoing + routes.replicate.outgoing + routes.gather.outgoing
        assert len(list_all_peers(outgoing)) <= max_link_count


@pytest.mark.parametrize("member_count", [1, 2, 9, 10, 97, 1000])
def test_the_summary_tree_spans_all_ranks(member_count):
    neighbours = [find_tree_neighbours(member_count, rank) for rank in range(member_count)]
    edges = [(child, rank) for rank, (_, children) in enumerate(neighbours) for child in children]
    assert sorted(edges) == [(rank, neighbours[rank][0]) for rank in range(1, member_count)]
    assert all(parent < child for child, parent in edges)
