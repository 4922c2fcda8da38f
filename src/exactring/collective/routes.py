"""The path of every chunk through a grid of groups, seen from one worker.

A chunk's partial sums flow level by level to its root, the total flows to its holders, and its
differences flow down the same levels to everybody else. All of it is a pure function of the plan,
computed for all chunks at once.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from exactring.collective.plan import RingPlan
from exactring.job.arrays import Int64Array

# A link between two machines is slower than a machine's network, and links differ, so a machine
# sends to many others at once. Inside a machine, more peers only cost more frames
# (journal/direct-exchange.md).
MACHINE_GROUP_SIZE = 8
WORKER_GROUP_SIZE = 4
# The shape "rings" needs a third of the connections and is slower between real machines, so it is
# not the default. It is a baseline for benchmarks (journal/ring-shape.md).
RING_SIZE = 4
TREE_FAN_IN = 8
NO_PEER = -1

_STAGES_PER_LEVEL = 1 << 20
_LEVELS_PER_TIER = 64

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
    gather: Phase
    is_root: Mask  # the reduction ends here
    is_holder: Mask
    is_reporter: Mask  # the one holder that hashes the chunk for the ledger


class _Level(NamedTuple):
    """One worker's group at one level of a grid, for each chunk.

    The anchor gets the group's sum, directly from each member or along a ring.
    """

    peers: dict[int, Int64Array]  # by slots ahead of this worker; a ring has only its neighbours
    distance: Int64Array  # slots from the anchor to this worker; -1 if it is not in the group
    size: int


def choose_group_sizes(count: int, group_size: int) -> list[int]:
    """Factor count into groups of about group_size. The last group of a level may be short."""
    sizes = []
    while count > group_size + 1:
        fits_larger_groups = count % group_size and not count % (group_size + 1)
        group_count = -(-count // (group_size + bool(fits_larger_groups)))
        sizes.append(-(-count // group_count))
        count = group_count
    return [*sizes, count] if count > 1 else sizes


def _list_levels(
    position: int, count: int, group_size: int, anchors: Int64Array, is_direct: bool
) -> list[_Level]:
    """List the groups of position, innermost first, in a grid whose top group has anchors."""
    sizes = choose_group_sizes(count, group_size)
    levels = []
    for index in reversed(range(len(sizes))):
        stride = int(np.prod(sizes[:index]))
        first = position - position % (stride * sizes[index])
        size = min(sizes[index], -(-(count - first) // stride))
        slot = (position - first) // stride
        # Each block of stride positions takes part through the one in the anchor's column.
        shifts = range(size) if is_direct else (0, 1, -1)
        starts = {shift: first + (slot + shift) % size * stride for shift in shifts}
        peers = {
            shift: start + anchors % stride % min(stride, count - start)
            for shift, start in starts.items()
        }
        own = peers.pop(0)
        distance = np.where(own == position, (slot - (anchors - first) // stride) % size, -1)
        levels.append(_Level(peers, distance, size))
        anchors = own
    return levels[::-1]


class _Topology:
    """The computing workers by machine. In a flat ring, each worker counts as a machine."""

    def __init__(self, plan: RingPlan) -> None:
        computing = [rank for rank, member in enumerate(plan.members) if member.computes]
        names = [
            str(rank) if plan.shape == "flat" else plan.members[rank].machine for rank in computing
        ]
        starts = [i for i, name in enumerate(names) if i == 0 or name != names[i - 1]]
        self.ranks = np.array(computing, np.int64)
        self.is_direct = plan.shape == "auto"
        self._worker_group_size, self._machine_group_size = {
            "auto": (WORKER_GROUP_SIZE, MACHINE_GROUP_SIZE),
            "rings": (RING_SIZE, RING_SIZE),
            "flat": (RING_SIZE, len(computing)),
        }[plan.shape]
        self._machine_starts = np.array(starts, np.int64)
        self._machine_sizes = np.diff([*starts, len(computing)])
        self.machines = np.full(len(plan.members), -1, np.int64)
        self.machines[self.ranks] = np.repeat(np.arange(len(starts)), self._machine_sizes)

    def find_gateways(
        self, machines: Int64Array, roots: Int64Array, preferred: Int64Array
    ) -> Int64Array:
        """Return the rank that carries each chunk in and out of the given machine.

        It is the first of the chunk's preferred ranks on that machine, if there is one.
        """
        offsets = np.searchsorted(self.ranks, roots) % self._machine_sizes[machines]
        matches = self.machines[preferred] == machines[:, None]
        first_matches = preferred[np.arange(len(roots)), matches.argmax(axis=1)]
        fallbacks: Int64Array = self.ranks[self._machine_starts[machines] + offsets]
        gateways: Int64Array = np.where(matches.any(axis=1), first_matches, fallbacks)
        return gateways

    def list_levels(
        self, rank: int, roots: Int64Array, preferred: Int64Array
    ) -> Iterator[tuple[int, _Level]]:
        """Yield the level numbers and groups of rank, with ranks as peers."""
        machine = int(self.machines[rank])
        start, size = int(self._machine_starts[machine]), int(self._machine_sizes[machine])
        ranks = self.ranks[start : start + size]
        gateways = self.find_gateways(np.full_like(roots, machine), roots, preferred)
        position, anchors = int(np.searchsorted(ranks, rank)), np.searchsorted(ranks, gateways)
        levels = _list_levels(position, size, self._worker_group_size, anchors, self.is_direct)
        for number, level in enumerate(levels):
            peers = {shift: ranks[positions] for shift, positions in level.peers.items()}
            yield number, level._replace(peers=peers)
        count, anchors = len(self._machine_sizes), self.machines[roots]
        levels = _list_levels(machine, count, self._machine_group_size, anchors, self.is_direct)
        for number, level in enumerate(levels, _LEVELS_PER_TIER):
            peers = {
                shift: self.find_gateways(machines, roots, preferred)
                for shift, machines in level.peers.items()
            }
            yield number, _Level(peers, np.where(gateways == rank, level.distance, -1), level.size)


def _select_hops(mask: Mask, peers: Int64Array, stages: Int64Array) -> list[Hops]:
    return [Hops(np.where(mask, peers, NO_PEER), stages)] if mask.any() else []


def _route_broadcast(level: _Level, is_direct: bool) -> Phase:
    """Return the hops from the anchor to the rest of its group, with stages from 0."""
    peers, distance, size = level
    if not is_direct:
        return Phase(
            _select_hops(distance > 0, peers[-1], distance - 1),
            _select_hops((distance >= 0) & (distance < size - 1), peers[1], distance),
        )
    phase, stages = Phase([], []), np.zeros_like(distance)
    for shift, ranks in peers.items():
        phase.incoming.extend(_select_hops(distance == size - shift, ranks, stages))
        phase.outgoing.extend(_select_hops(distance == 0, ranks, stages))
    return phase


def _route_sum(level: _Level, is_direct: bool) -> Phase:
    """Return the hops that bring a group's sum to its anchor, with stages from 0."""
    if is_direct:
        return Phase(*reversed(_route_broadcast(level, is_direct)))
    # The anchor's successor starts the sum, and the anchor ends it.
    peers, distance, size = level
    order = np.where(distance < 0, -1, (distance - 1) % size)
    return Phase(
        _select_hops(order > 0, peers[-1], order - 1),
        _select_hops(distance > 0, peers[1], order),
    )


def _route_reduction(topology: _Topology, rank: int, roots: Int64Array) -> Phase:
    phase = Phase([], [])
    for number, level in topology.list_levels(rank, roots, roots[:, None]):
        first_stage = number * _STAGES_PER_LEVEL
        for all_hops, level_hops in zip(phase, _route_sum(level, topology.is_direct), strict=True):
            all_hops.extend(Hops(peers, first_stage + stages) for peers, stages in level_hops)
    return phase


def _route_gather(topology: _Topology, rank: int, roots: Int64Array, holders: Int64Array) -> Phase:
    """Holders compute the differences themselves, so they only ever send them."""
    phase = Phase([], [])
    is_holder = (holders == rank).any(axis=1)
    for number, level in topology.list_levels(rank, roots, np.column_stack([roots, holders])):
        first_stage = (2 * _LEVELS_PER_TIER - number) * _STAGES_PER_LEVEL
        incoming, outgoing = _route_broadcast(level, topology.is_direct)
        for peers, stages in incoming:
            receives = (peers != NO_PEER) & ~is_holder
            phase.incoming.extend(_select_hops(receives, peers, first_stage + stages))
        for peers, stages in outgoing:
            sends = (peers != NO_PEER) & (holders != peers[:, None]).all(axis=1)
            phase.outgoing.extend(_select_hops(sends, peers, first_stage + stages))
    return phase


def _route_totals(rank: int, roots: Int64Array, chains: Int64Array) -> Phase:
    """Route each total from its root directly to the other holders."""
    phase = Phase([], [])
    for stage, holders in enumerate(chains.T):
        stages = np.full_like(roots, stage)
        phase.incoming.extend(_select_hops((holders == rank) & (roots != rank), roots, stages))
        phase.outgoing.extend(_select_hops((roots == rank) & (holders != rank), holders, stages))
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


def compute_routes(plan: RingPlan, rank: int) -> Routes:
    topology, holders = _Topology(plan), plan.holders.astype(np.int64)
    holder_computes = topology.machines[holders] >= 0
    has_computing_holder = holder_computes.any(axis=1)
    first_computing = holders[np.arange(len(holders)), holder_computes.argmax(axis=1)]
    proxies = topology.ranks[holders[:, 0] % len(topology.ranks)]
    roots = np.where(has_computing_holder, first_computing, proxies)
    member_count = len(plan.members)
    chains = (np.sort((holders - roots[:, None]) % member_count) + roots[:, None]) % member_count
    reporters = chains[:, 0]

    reduce, gather = Phase([], []), Phase([], [])
    if plan.members[rank].computes:
        reduce = _route_reduction(topology, rank, roots)
        gather = _route_gather(topology, rank, roots, holders)
    # A root that holds nothing gets the differences from the reporter.
    is_proxied, first_stage = ~has_computing_holder, np.zeros_like(roots)
    gather.incoming.extend(_select_hops(is_proxied & (roots == rank), reporters, first_stage))
    gather.outgoing.extend(_select_hops(is_proxied & (reporters == rank), roots, first_stage))
    is_direct = topology.is_direct and holders.shape[1] <= MACHINE_GROUP_SIZE
    replicate = (_route_totals if is_direct else _route_total_chains)(rank, roots, chains)
    is_holder = (holders == rank).any(axis=1)
    return Routes(reduce, replicate, gather, roots == rank, is_holder, reporters == rank)


def find_tree_neighbours(member_count: int, rank: int) -> tuple[int, list[int]]:
    """Return the parent (NO_PEER for rank 0) and the children of rank in the summary tree.

    Summaries are small, so only their latency counts, and a tree has fewer hops than rings.
    """
    children: list[int] = []
    stride = 1
    for size in choose_group_sizes(member_count, TREE_FAN_IN):
        if rank % (stride * size):
            return rank - rank % (stride * size), children
        children += range(rank + stride, min(rank + stride * size, member_count), stride)
        stride *= size
    return NO_PEER, children


def list_peers(hops_list: list[Hops], chunk_index: int) -> list[int]:
    return [peer for hops in hops_list if (peer := int(hops.peers[chunk_index])) != NO_PEER]


def list_all_peers(hops_list: list[Hops]) -> set[int]:
    return {int(peer) for hops in hops_list for peer in np.unique(hops.peers)} - {NO_PEER}
