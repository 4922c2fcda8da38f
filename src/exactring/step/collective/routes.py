"""The path of every chunk, seen from one worker.

A chunk's partial sums flow through its machines' workers, and then through the machines, to its
root. The total flows to its holders, and its differences flow from one of them to everybody else.
All of it is a pure function of the plan, computed for all chunks at once.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import Int64Array
from exactring.step.collective.offset_trees import OffsetTrees, build_offset_trees
from exactring.step.collective.plan import RingPlan
from exactring.step.collective.topology import NO_TILE, TILE_POSITION_COUNT, Tiling, Topology

MACHINE_GROUP_SIZE = 8  # the most holders to which a root sends directly
# Differences are much smaller than sums, so they need fewer links, and fewer stripes save frames.
_CHUNKS_PER_GATHER_STRIPE = 128
NO_PEER = -1

_STAGES_PER_TIER = 1 << 20
# Balancing takes about 100 ns for each hop of all chunks, in every change of the membership.
_MAX_BALANCED_HOP_COUNT = 1 << 17
_RECENT_CHUNK_COUNT, _CHUNK_LOAD = 16, 1 << 16

Mask = NDArray[np.bool_]


class Hops(NamedTuple):
    """At most one transfer per chunk. Stages increase along each chunk's path."""

    peers: Int64Array  # rank, or NO_PEER
    stages: Int64Array


class Phase(NamedTuple):
    incoming: list[Hops]
    outgoing: list[Hops]


class Routes(NamedTuple):
    reduce: Phase
    replicate: Phase
    gather: Phase  # reaches every computing worker
    computes_sums: Mask
    is_root: Mask  # the reduction ends here
    is_holder: Mask
    is_reporter: Mask  # the one holder that hashes the chunk for the ledger
    is_confirmer: Mask  # the second holder, which hashes it again in a recomputed step
    gather_keys: Int64Array  # chunks with equal rows have equal gather routes on all workers


class _Tier(NamedTuple):
    """The members that one worker exchanges each chunk with: workers, machines or groups."""

    trees: OffsetTrees
    stripes: Int64Array  # per chunk, modulo the number of trees
    position: int  # of this worker
    root_positions: Int64Array
    takes_part: Mask
    find_ranks: Callable[[int], Int64Array]  # returns each chunk's worker at a position


def _select_hops(mask: Mask, peers: Int64Array, stages: Int64Array) -> list[Hops]:
    return [Hops(np.where(mask, peers, NO_PEER), stages)] if mask.any() else []


def _route_tier(tier: _Tier, number: int, is_reduction: bool) -> Phase:
    """Return the hops of a broadcast or a reduction, after those of tiers with lower numbers.

    A reduction mirrors the broadcast, so both use the links in the same direction.
    """
    (strides, stages), position, sign = tier.trees, tier.position, -1 if is_reduction else 1
    stripes, count = tier.stripes % len(strides), strides.shape[1]
    offsets = sign * (position - tier.root_positions) % count
    stages = number * _STAGES_PER_TIER + (stages.max() - stages if is_reduction else stages)
    parents: list[Hops] = []
    children: list[Hops] = []
    for stride in np.unique(strides[:, 1:]).tolist():
        for hops, receivers, shift in (
            (parents, offsets, -stride),
            (children, (offsets + stride) % count, stride),
        ):
            mask = tier.takes_part & (strides[stripes, receivers] == stride)
            if mask.any():
                peers = tier.find_ranks((position + sign * shift) % count)
                hops += _select_hops(mask, peers, stages[stripes, receivers])
    return Phase(children, parents) if is_reduction else Phase(parents, children)


def _join_phases(*phases: Phase) -> Phase:
    return Phase(
        [hops for phase in phases for hops in phase.incoming],
        [hops for phase in phases for hops in phase.outgoing],
    )


def _describe_tiers(
    plan: RingPlan,
    topology: Topology,
    rank: int,
    stripes: Int64Array,
    preferred: Int64Array,
    takes_part: Mask,
) -> tuple[_Tier, _Tier]:
    """Return the tiers of this machine's workers and of all machines. Roots are preferred[:, 0]."""
    machine, roots = int(topology.machines[rank]), preferred[:, 0]
    ranks = topology.get_machine_ranks(machine)

    def find_gateways(position: int) -> Int64Array:
        return topology.find_gateways(np.full_like(roots, position), roots, preferred)

    gateways = find_gateways(machine)
    workers = _Tier(
        build_offset_trees(plan.collective, len(ranks), is_local=True),
        stripes,
        int(topology.local_indices[rank]),
        topology.local_indices[gateways],
        takes_part,
        lambda position: np.full_like(roots, ranks[position]),
    )
    trees = build_offset_trees(plan.collective, topology.machine_count)
    is_gateway = takes_part & (gateways == rank)
    return workers, _Tier(
        trees, stripes, machine, topology.machines[roots], is_gateway, find_gateways
    )


def _choose_tile_roots(topology: Topology, tiling: Tiling, holders: Int64Array) -> Int64Array:
    """Return a tile's worker on a holder's machine if there is one, which saves sending a total.

    Otherwise the tiles of one worker go to groups that are far apart.
    """
    group_count, positions = tiling.group_count, tiling.positions.clip(0)
    turns = np.argsort(np.argsort(tiling.positions, kind="stable"))
    roots = topology.find_tile_workers(group_count, positions, turns % group_count)
    for machines in topology.machines[holders[:, :MACHINE_GROUP_SIZE]].T[::-1]:
        groups = topology.find_groups(group_count, machines.clip(0))
        workers = topology.find_tile_workers(group_count, positions, groups)
        roots = np.where(topology.machines[workers] == machines, workers, roots)
    return roots


def _describe_group_tier(
    plan: RingPlan, topology: Topology, rank: int, tiling: Tiling, roots: Int64Array
) -> _Tier:
    group_count, positions = tiling.group_count, tiling.positions.clip(0)
    group = topology.find_group(group_count, rank)

    def find_workers(position: int) -> Int64Array:
        return topology.find_tile_workers(group_count, positions, position)

    trees, stripes = build_offset_trees(plan.collective, group_count), _assign_stripes(roots)
    root_groups = topology.find_groups(group_count, topology.machines[roots])
    for side in range(2 * tiling.is_paired):  # the sides of the pairs have separate links
        chunks = np.flatnonzero(2 * tiling.positions // TILE_POSITION_COUNT == side)
        if 0 < 2 * len(chunks) * (group_count - 1) <= _MAX_BALANCED_HOP_COUNT:
            stripes[chunks] = _balance_stripes(trees, root_groups[chunks])
    takes_part = (tiling.positions != NO_TILE) & (find_workers(group) == rank)
    return _Tier(trees, stripes, group, root_groups, takes_part, find_workers)


def _assign_stripes(roots: Int64Array) -> Int64Array:
    """Give the chunks of one root consecutive stripes.

    Roots start at unrelated stripes: with a start that is periodic in the root, some workers
    would get only the longer arcs.
    """
    order = np.argsort(roots, kind="stable")
    turns = np.empty_like(roots)
    turns[order] = np.arange(len(roots)) - np.searchsorted(roots[order], roots[order])
    stripes: Int64Array = turns + (roots * 0x9E3779B1 >> 30)
    return stripes


def _balance_stripes(trees: OffsetTrees, root_positions: Int64Array) -> Int64Array:
    """Give each chunk the stripe whose links carry the least so far, and of the latest chunks."""
    count = trees.strides.shape[1]
    strides, columns = np.unique(trees.strides[:, 1:], return_inverse=True)
    columns, offsets = columns.reshape(len(trees.strides), -1), np.arange(1, count)
    loads, recent_loads = np.zeros((2, count * len(strides)), np.int64)
    stripes = np.zeros_like(root_positions)
    for chunk, root in enumerate(root_positions.tolist()):
        links = (root - offsets) % count * len(strides) + columns
        stripes[chunk] = (loads[links] + 2 * recent_loads[links]).sum(axis=1).argmin()
        recent_loads -= recent_loads // _RECENT_CHUNK_COUNT
        loads[links[stripes[chunk]]] += _CHUNK_LOAD
        recent_loads[links[stripes[chunk]]] += _CHUNK_LOAD
    return stripes


def _skip_holders(phase: Phase, holders: Int64Array, is_holder: Mask) -> Phase:
    """Holders compute the differences themselves, so they only ever send them."""
    result = Phase([], [])
    for peers, stages in phase.incoming:
        result.incoming.extend(_select_hops((peers != NO_PEER) & ~is_holder, peers, stages))
    for peers, stages in phase.outgoing:
        sends = (peers != NO_PEER) & (holders != peers[:, None]).all(axis=1)
        result.outgoing.extend(_select_hops(sends, peers, stages))
    return result


def _order_holders(holders: Int64Array, roots: Int64Array, member_count: int) -> Int64Array:
    """Return each chunk's distinct holders in rank order from its root on, and then NO_PEER."""
    offsets: Int64Array = np.sort((holders - roots[:, None]) % member_count)
    offsets[:, 1:][offsets[:, 1:] == offsets[:, :-1]] = member_count
    offsets.sort()
    return np.where(offsets == member_count, NO_PEER, (offsets + roots[:, None]) % member_count)


def _route_totals(rank: int, roots: Int64Array, chains: Int64Array) -> Phase:
    """Route each total from its root directly to the other holders."""
    phase = Phase([], [])
    for stage, holders in enumerate(chains.T):
        stages = np.full_like(roots, stage)
        phase.incoming.extend(_select_hops((holders == rank) & (roots != rank), roots, stages))
        sends = (roots == rank) & (holders != rank) & (holders != NO_PEER)
        phase.outgoing.extend(_select_hops(sends, holders, stages))
    return phase


def _route_total_chains(rank: int, roots: Int64Array, chains: Int64Array) -> Phase:
    """Route each total from its root along chains, the holders in ring order from the root."""
    path = np.column_stack([roots, chains, np.full_like(roots, NO_PEER)])
    is_holder = (chains == rank).any(axis=1)
    stages = np.where(is_holder, (chains == rank).argmax(axis=1) + 1, 0)
    rows = np.arange(len(roots))
    previous, following = path[rows, stages - 1], path[rows, stages + 1]
    return Phase(
        _select_hops(is_holder & (roots != rank), previous, stages - 1),
        _select_hops((is_holder | (roots == rank)) & (following != NO_PEER), following, stages),
    )


def compute_routes(
    plan: RingPlan, rank: int, tiling: Tiling | None = None, striped_count: int | None = None
) -> Routes:
    """Return the routes of rank. Chunks from striped_count on all take the first stripe."""
    tiling = tiling or Tiling(1, np.full(len(plan.holders), NO_TILE))
    is_flat, member_count = plan.collective == "flat-ring", len(plan.members)
    topology, holders = Topology(plan.members, is_flat), plan.holders.astype(np.int64)
    holders = np.where(holders == NO_PEER, holders[:, :1], holders)  # a replica is being rebuilt
    holder_computes = topology.machines[holders] >= 0
    has_computing_holder = holder_computes.any(axis=1)
    first_computing = holders[np.arange(len(holders)), holder_computes.argmax(axis=1)]
    proxies = topology.ranks[holders[:, 0] % len(topology.ranks)]
    owners = np.where(has_computing_holder, first_computing, proxies)
    reporters = _order_holders(holders, owners, member_count)[:, 0]
    confirmers = holders[np.arange(len(holders)), (holders != reporters[:, None]).argmax(axis=1)]
    is_tile, is_holder = tiling.positions != NO_TILE, (holders == rank).any(axis=1)
    roots = np.where(is_tile, _choose_tile_roots(topology, tiling, holders), owners)
    # The gather starts at the holder that has the total first.
    is_nearest = topology.machines[holders] == topology.machines[roots][:, None]
    nearest_holders = holders[np.arange(len(holders)), is_nearest.argmax(axis=1)]
    origins = np.where(is_nearest.any(axis=1), nearest_holders, owners)
    origins = np.where((holders == roots[:, None]).any(axis=1), roots, origins)
    stripes = np.zeros_like(origins)
    stripes[:striped_count] = _assign_stripes(origins[:striped_count])
    trees, striped = (
        build_offset_trees(plan.collective, topology.machine_count),
        slice(striped_count),
    )
    hop_count = len(stripes[striped]) * (topology.machine_count - 1)
    if not is_tile.any() and 0 < hop_count <= _MAX_BALANCED_HOP_COUNT:
        stripes[striped] = _balance_stripes(trees, topology.machines[owners[striped]])
    gather_stripe_count = len(stripes[:striped_count]) // _CHUNKS_PER_GATHER_STRIPE
    if is_tile.any():
        stripes[~is_tile] = 0  # the few other chunks are small, and should share their frames
    gather_stripes = stripes % max(gather_stripe_count, 1 + (tiling.is_paired or not is_tile.any()))

    # An owner that holds nothing gets the differences from the reporter.
    is_proxied, first_stage = ~has_computing_holder, np.zeros_like(owners)
    gather = Phase(
        _select_hops(is_proxied & (owners == rank), reporters, first_stage),
        _select_hops(is_proxied & (reporters == rank), owners, first_stage),
    )
    reduce, computes = Phase([], []), np.full(len(holders), plan.members[rank].computes)
    computes_sums = computes
    if plan.members[rank].computes:
        groups = _describe_group_tier(plan, topology, rank, tiling, roots)
        tiers = *_describe_tiers(plan, topology, rank, stripes, owners[:, None], ~is_tile), groups
        reduce = _join_phases(*(_route_tier(tier, n, True) for n, tier in enumerate(tiers)))
        computes_sums = ~is_tile | groups.takes_part
        preferred = np.column_stack([origins, holders])
        workers, machines = _describe_tiers(
            plan, topology, rank, gather_stripes, preferred, computes
        )
        remote, local = (
            _skip_holders(_route_tier(tier, number, False), holders, is_holder)
            for number, tier in enumerate((machines, workers), 1)
        )
        gather = _join_phases(gather, remote, local)
    is_direct = not is_flat and holders.shape[1] <= MACHINE_GROUP_SIZE
    route_totals = _route_totals if is_direct else _route_total_chains
    return Routes(
        reduce=reduce,
        replicate=route_totals(rank, roots, _order_holders(holders, roots, member_count)),
        gather=gather,
        computes_sums=computes_sums,
        is_root=roots == rank,
        is_holder=is_holder,
        is_reporter=reporters == rank,
        is_confirmer=confirmers == rank,
        gather_keys=np.column_stack([holders, origins, gather_stripes]),
    )


def list_peers(hops_list: list[Hops], chunk_index: int) -> list[int]:
    return [peer for hops in hops_list if (peer := int(hops.peers[chunk_index])) != NO_PEER]


def list_all_peers(hops_list: list[Hops], chunk_count: int | None = None) -> set[int]:
    """Return the peers of the first chunk_count chunks, by default of all."""
    return {peer for hops in hops_list for peer in hops.peers[:chunk_count].tolist()} - {NO_PEER}
