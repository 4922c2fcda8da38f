import math
from collections import Counter

import numpy as np
import pytest

from exactring.step.collective.offset_trees import RING_SIZE, build_offset_trees
from exactring.step.collective.routes import (
    NO_PEER,
    compute_routes,
    list_all_peers,
)
from exactring.step.collective.topology import NO_TILE, TILE_POSITION_COUNT, Tiling, Topology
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


def check_broadcast(transfers, sources):
    """Return the ranks that have the data in the end."""
    arrival_stages = dict.fromkeys(sources, -1)
    for stage, source, target in transfers:
        assert arrival_stages[source] < stage
        assert target not in arrival_stages
        arrival_stages[target] = stage
    return set(arrival_stages)


def spread_tiles(chunk_count, group_count):
    """Every chunk but each fifth is a tile."""
    positions = np.arange(chunk_count) * TILE_POSITION_COUNT // chunk_count
    return Tiling(group_count, np.where(np.arange(chunk_count) % 5, positions, NO_TILE))


def list_ranks(all_routes, mask_name, chunk):
    return [rank for rank, routes in enumerate(all_routes) if getattr(routes, mask_name)[chunk]]


def check_plan(plan, tiling=None):
    all_routes = [compute_routes(plan, rank, tiling) for rank in range(len(plan.members))]
    computing = {rank for rank, member in enumerate(plan.members) if member.computes}
    for chunk, holders in enumerate(map(set, plan.holders.tolist())):
        [root] = list_ranks(all_routes, "is_root", chunk)
        [reporter] = list_ranks(all_routes, "is_reporter", chunk)
        assert reporter in holders
        contributors = list_ranks(all_routes, "computes_sums", chunk)
        if tiling is None or tiling.positions[chunk] == NO_TILE:
            assert contributors == sorted(computing)
        else:
            topology = Topology(plan.members)
            groups = topology.find_groups(tiling.group_count, topology.machines[contributors])
            assert groups.tolist() == list(range(tiling.group_count))
        sums, arrival_stages = {rank: [rank] for rank in contributors}, {}
        for stage, source, target in list_transfers(all_routes, "reduce", chunk):
            assert arrival_stages.get(source, -1) < stage
            sums[target] += sums.pop(source)
            arrival_stages[target] = stage
        assert sorted(sums.pop(root)) == contributors
        assert check_broadcast(
            list_transfers(all_routes, "replicate", chunk), [root]
        ) == holders | {root}
        sources = holders & computing | {reporter}
        gather = list_transfers(all_routes, "gather", chunk)
        assert check_broadcast(gather, sources) == computing | sources


@pytest.mark.parametrize("machine_count", [*range(1, 20), 23, 37, 64, 67])
@pytest.mark.parametrize("collective", ["ring", "direct"])
def test_every_sum_arrives_once_for_any_machine_count(machine_count, collective):
    members = build_members(["c"] * machine_count)
    plan = build_plan(members, machine_count + 3, min(3, machine_count), collective)
    check_plan(plan)
    check_plan(plan, spread_tiles(len(plan.holders), -(-machine_count // 4)))
    if machine_count > 16:
        check_plan(plan, spread_tiles(len(plan.holders), 2))


@pytest.mark.parametrize("seed", range(40))
def test_uneven_machines_with_random_holders(seed):
    generator = np.random.default_rng(seed)
    sizes = generator.integers(1, 1 + generator.choice([3, 23]), generator.integers(1, 12))
    machines = ["".join(generator.choice(["c", "h"], size, p=[0.7, 0.3])) for size in sizes]
    members = build_members([*machines, "c"])
    replica_count = generator.integers(1, min(4, len(members)) + 1)
    holders = [generator.choice(len(members), replica_count, replace=False) for _ in range(12)]
    collective = ("flat-ring", "ring", "direct", "ring")[seed % 4]
    plan = build_plan(members, 12, 1, collective)
    plan = plan._replace(holders=np.array(holders, np.int32))
    check_plan(plan)
    if collective != "flat-ring":
        group_count = generator.integers(Topology(members).machine_count) + 1
        check_plan(plan, spread_tiles(12, group_count))


@pytest.mark.parametrize("count", [*range(2, 70), 127, 511, 512, 997, 1000])
def test_a_stripe_follows_at_most_two_hops_of_each_ring(count):
    for strides, stages in zip(*build_offset_trees("ring", count), strict=True):
        parents = (np.arange(count) - strides) % count
        assert (stages[parents] < stages)[1:].all()
        assert stages.max() < 2 * math.log(count, RING_SIZE) + 3
        for stage in range(stages.max() + 1):
            stage_strides = strides[stages == stage]
            assert len(set(np.minimum(stage_strides, count - stage_strides).tolist())) <= 1


def test_a_machine_sends_each_partial_sum_once():
    plan = build_plan(build_members(["ccc", "cc", "ccccccc", "c", "cc", "cc", "c"]), 21, 3)
    all_routes = [compute_routes(plan, rank) for rank in range(len(plan.members))]
    machines = [member.machine for member in plan.members]
    for chunk in range(21):
        transfers = list_transfers(all_routes, "reduce", chunk)
        senders = Counter(machines[s] for _, s, t in transfers if machines[s] != machines[t])
        assert list(senders.values()) == [1] * 6


@pytest.mark.parametrize("collective", ["ring", "direct"])
def test_a_machine_spreads_its_sums_over_many_links(collective):
    plan = build_plan(build_members(["c"] * 64), 768, 3, collective)
    peers = np.concatenate([hops.peers for hops in compute_routes(plan, 21).reduce.outgoing])
    assert np.bincount(peers[peers != NO_PEER]).max() <= 768 * (
        1 / 8 if collective == "direct" else 1 / 5
    )


def list_target_machines(members, rank, collective, tiling=None):
    routes = compute_routes(build_plan(members, 5000, 3, collective), rank, tiling)
    outgoing = routes.reduce.outgoing + routes.replicate.outgoing + routes.gather.outgoing
    return [members[peer].machine for peer in list_all_peers(outgoing)]


@pytest.mark.parametrize("collective", ["ring", "direct"])
def test_a_thousand_workers_need_few_links_each(collective):
    for rank in (0, 499, 999):
        assert len(list_target_machines(build_members(["c" * 8] * 125), rank, collective)) <= 24


def test_most_links_survive_the_loss_of_one_of_a_thousand_machines():
    members = build_members(["c"] * 1000)
    survivors, kept_count, link_count = members[:300] + members[301:], 0, 0
    for rank in range(0, 999, 37):
        before = list_target_machines(members, rank + (rank >= 300), "ring")
        after = list_target_machines(survivors, rank, "ring")
        kept_count, link_count = kept_count + len({*before} & {*after}), link_count + len(after)
    assert kept_count > 0.85 * link_count
