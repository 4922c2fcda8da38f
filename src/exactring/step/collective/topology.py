"""The computing workers by machine, and the groups of machines that exchange factors."""

from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.step.collective.plan import RingMember

NO_TILE = -1
TILE_POSITION_COUNT = 1 << 30
_MIN_SHARED_PART_COUNT = 8


class Tiling(NamedTuple):
    """Which chunks are *tiles*: one worker in each group computes them for the group's samples.

    Tiles have positions below TILE_POSITION_COUNT. That range is cut evenly among a group's
    machines, and each machine's part evenly among its workers.
    """

    group_count: int
    positions: Int64Array  # per chunk; NO_TILE if every worker computes its own sums
    subgroup_size: int = 1  # in machines; factor_routes.py explains these two
    collects_factors: bool = False
    is_paired: bool = False  # a group's machines run the same slice, so they need no factors


def count_max_parts(machine_count: int, group_count: int) -> int:
    """Return the most machines among which a group cuts the tiles.

    Small groups use all their machines. If most groups are large and of the smaller size, the
    others share their cut, and their last machine has no tiles (journal/group-sizes.md).
    """
    size, larger_count = divmod(machine_count, group_count)
    is_shared = size >= _MIN_SHARED_PART_COUNT and 2 * larger_count <= group_count
    return size + (not is_shared)


class Topology:
    """Machines count only if they have a computing worker, and have indices in rank order."""

    def __init__(self, members: tuple[RingMember, ...], is_flat: bool = False) -> None:
        """If is_flat, each worker counts as a machine."""
        computing = [rank for rank, member in enumerate(members) if member.computes]
        names = [members[rank].machine for rank in computing]
        starts = [i for i, name in enumerate(names) if is_flat or i == 0 or name != names[i - 1]]
        self.ranks = np.array(computing, np.int64)
        self.machine_count = len(starts)
        self.machine_starts = np.array(starts, np.int64)  # into ranks
        self.machine_sizes: Int64Array = np.diff([*starts, len(computing)])
        # By rank: the machine, and the index among its computing workers; -1 for the others.
        self.machines, self.local_indices = np.full((2, len(members)), -1, np.int64)
        self.machines[self.ranks] = machines = np.repeat(np.arange(len(starts)), self.machine_sizes)
        self.local_indices[self.ranks] = np.arange(len(computing)) - self.machine_starts[machines]

    def get_machine_ranks(self, machine: int) -> Int64Array:
        start = self.machine_starts[machine]
        return self.ranks[start : start + self.machine_sizes[machine]]

    def find_gateways(
        self, machines: Int64Array, roots: Int64Array, preferred: Int64Array
    ) -> Int64Array:
        """Return the rank that carries each chunk in and out of the given machine.

        It is the first of the chunk's preferred ranks on that machine, if there is one. Otherwise
        it has the root's local index, so a worker links to one worker of each other machine.
        """
        sizes = self.machine_sizes[machines]
        has_root_size = sizes == self.machine_sizes[self.machines[roots]]
        indices = np.where(has_root_size, self.local_indices[roots], roots % sizes)
        matches = self.machines[preferred] == machines[:, None]
        first_matches = preferred[np.arange(len(roots)), matches.argmax(axis=1)]
        fallbacks = self.ranks[self.machine_starts[machines] + indices]
        gateways: Int64Array = np.where(matches.any(axis=1), first_matches, fallbacks)
        return gateways

    def find_groups(self, group_count: int, machines: Int64Array) -> Int64Array:
        """Return each machine's group. Groups are consecutive, and differ in size by at most 1."""
        return ((machines + 1) * group_count - 1) // self.machine_count

    def find_group(self, group_count: int, rank: int) -> int:
        return int(self.find_groups(group_count, self.machines[[rank]])[0])

    def list_group_machines(self, group_count: int, group: int) -> range:
        return range(*(self.machine_count * index // group_count for index in (group, group + 1)))

    def find_tile_workers(
        self, group_count: int, positions: Int64Array, groups: Int64Array | int
    ) -> Int64Array:
        """Return the rank that computes each tile in the given group."""
        starts, stops = (self.machine_count * (groups + i) // group_count for i in (0, 1))
        counts = np.minimum(stops - starts, count_max_parts(self.machine_count, group_count))
        parts, remainders = np.divmod(positions * counts, TILE_POSITION_COUNT)
        machines = starts + parts
        indices = remainders * self.machine_sizes[machines] // TILE_POSITION_COUNT
        workers: Int64Array = self.ranks[self.machine_starts[machines] + indices]
        return workers
