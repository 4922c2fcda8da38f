"""The frames in which the factors of a group's workers reach the workers that need them.

A group consists of *subgroups*: machines, or runs of machines that have one worker each. Factors
go to one *relay* in each other subgroup, which passes them to the workers that need them. So they
cross the network once for each machine, and a worker among 36 sends 10 frames instead of 35. In
a large group, the workers of a machine also collect their factors at one *sender* for each other
machine. So two machines exchange one frame, and not one for each worker.
"""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from exactring.step.collective.topology import Tiling, Topology


class FactorFrame(NamedTuple):
    """It has the factors of all sources, in the columns that any of the consumers needs."""

    sender: int
    receiver: int
    item: int  # tells the frames between the same two workers apart
    sources: list[int]
    consumers: list[int]


def count_subgroups(group_size: int, subgroup_size: int) -> int:
    return max(1, (group_size + subgroup_size // 2) // subgroup_size)


def list_subgroups(topology: Topology, tiling: Tiling, group: int) -> list[list[int]]:
    """Return the ranks of each subgroup of a group."""
    machines = topology.list_group_machines(tiling.group_count, group)
    subgroup_count = count_subgroups(len(machines), tiling.subgroup_size)
    return [
        [member for machine in run for member in topology.get_machine_ranks(machine).tolist()]
        for run in np.array_split(machines, subgroup_count)
    ]


def _list_crossings(
    senders: list[int], receivers: list[int], distance: int, collects_factors: bool
) -> list[FactorFrame]:
    """Return the frames from one subgroup to another, which is distance subgroups ahead."""
    if collects_factors:
        ends = senders[distance % len(senders)], receivers[distance % len(receivers)]
        return [FactorFrame(*ends, 0, senders, receivers)]
    # The surplus senders of different subgroups have different relays.
    relays = receivers + [receivers[(distance + i) % len(receivers)] for i in range(len(senders))]
    return [
        FactorFrame(sender, relay, 0, [sender], receivers)
        for sender, relay in zip(senders, relays, strict=False)
    ]


def list_factor_frames(
    subgroups: list[list[int]], collects_factors: bool, rank: int
) -> list[FactorFrame]:
    """Return the frames that rank sends or receives.

    A subgroup sends to its successor first, so that none gets all first frames at once.
    """
    [index] = [index for index, ranks in enumerate(subgroups) if rank in ranks]
    local_ranks, count = subgroups[index], len(subgroups)
    outgoing, incoming = [], []
    for distance in range(1, count):
        successor, predecessor = subgroups[(index + distance) % count], subgroups[index - distance]
        outgoing += _list_crossings(local_ranks, successor, distance, collects_factors)
        incoming += _list_crossings(predecessor, local_ranks, distance, collects_factors)
    served_ranks = {sender: [sender] for sender in local_ranks}
    for frame in outgoing:
        served_ranks[frame.sender] += frame.consumers
    relayed_sources: dict[int, list[int]] = defaultdict(list)
    for frame in incoming:
        relayed_sources[frame.receiver] += frame.sources
    collecting, relaying = [], []
    for peer in (peer for peer in local_ranks if peer != rank):
        for sender, receiver in ((peer, rank), (rank, peer)):
            sources = relayed_sources[sender]
            if collects_factors:
                collecting.append(
                    FactorFrame(sender, receiver, 1, [sender], served_ranks[receiver])
                )
            else:
                sources = [sender, *sources]
            relaying.append(FactorFrame(sender, receiver, 0, sources, [receiver]))
    frames = *collecting, *outgoing, *incoming, *relaying
    return [frame for frame in frames if rank in (frame.sender, frame.receiver)]
