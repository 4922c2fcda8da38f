"""Which machines recompute which positions of a step (journal/checked-step.md).

The computing machines form *check groups*, and each group recomputes the positions of the group
before it. Statistics add over samples, so the two groups may cut those positions differently: a
slow worker gets a small slice and a small check.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.step.collective.plan import RingMember
from exactring.step.collective.topology import Topology

NO_GROUP = -1
_MIN_LOAD_GAIN = 1.03  # for which the workers are cut into more groups


class CheckGroups(NamedTuple):
    indices: Int64Array  # by rank, ascending; NO_GROUP for a worker that does not compute
    group_count: int
    is_paired: bool = False  # the workers of a group all run its positions; see pairs.py

    def list_ranks(self, group: int) -> Int64Array:
        return np.flatnonzero(self.indices == group % self.group_count)

    def get_coefficients(self, rank: int) -> tuple[Int64Array, Int64Array]:
        """Return the factors of rank's own statistics, and those of its recomputed statistics.

        The first factor gives the step's totals. The second identifies the group whose positions
        they are, so that equal errors of one machine in its slice and in its check do not cancel.
        """
        group = int(self.indices[rank])
        if self.is_paired:  # the first worker reports, and each of the others must agree with it
            ranks = self.list_ranks(group).tolist()
            if rank == ranks[0]:
                return np.array([1, (group + 1) * (len(ranks) - 1)]), np.array([0, 0])
            return np.array([0, 0]), np.array([rank == ranks[1], group + 1])
        return np.array([1, group]), np.array([1, (group - 1) % self.group_count])


def add_checking_holders(members: Sequence[RingMember]) -> tuple[RingMember, ...]:
    """If only one machine computes, let holder-only workers of the others recompute its slices."""
    machines = [member.machine for member in members if member.computes]
    if len(set(machines)) != 1:
        return tuple(members)
    ranks = [rank for rank, member in enumerate(members) if member.machine != machines[0]]
    ranks = sorted(ranks, key=lambda rank: -members[rank].thread_count)[: len(machines)]
    return tuple(
        member._replace(computes=True, checks_only=True) if rank in ranks else member
        for rank, member in enumerate(members)
    )


def form_check_groups(members: tuple[RingMember, ...], is_paired: bool = False) -> CheckGroups:
    """Return the fewest groups that balance the work. On a lone machine, workers form them."""
    topology = Topology(members)
    if is_paired:
        count = topology.machine_count // 2
        return CheckGroups(topology.find_groups(count, topology.machines), count, is_paired)
    if topology.machine_count == 1:
        topology = Topology(members, is_flat=True)
    machines = topology.machines[topology.ranks]
    threads = np.array([members[rank].thread_count for rank in topology.ranks])
    shares = threads * [not members[rank].checks_only for rank in topology.ranks]
    sizes = np.bincount(machines, threads).astype(np.int64)
    doubled_midpoints = 2 * sizes.cumsum() - sizes

    def estimate_load(groups: Int64Array) -> float:
        own_loads = np.bincount(groups, shares)
        return float(((own_loads + np.roll(own_loads, 1)) / np.bincount(groups, threads)).max())

    candidates = [
        np.unique(doubled_midpoints * count // (2 * sizes.sum()), return_inverse=True)[1][machines]
        for count in (2, 3)
    ]
    candidates = [*(groups for groups in candidates if groups.any()), machines]
    max_load = _MIN_LOAD_GAIN * min(map(estimate_load, candidates))
    indices = np.full(len(members), NO_GROUP)
    indices[topology.ranks] = next(g for g in candidates if estimate_load(g) <= max_load)
    return CheckGroups(indices, int(indices.max()) + 1)
