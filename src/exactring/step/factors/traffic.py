"""What a step's dense chunks put on the network, for the busiest machine and the busiest link.

These are closed forms of the routes in collective/, because computing the routes of all workers
for each candidate tiling would take seconds. tests/step/test_traffic.py compares the two.
"""

import functools
import math
from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.job.layout import Layout
from exactring.step.collective.factor_routes import count_subgroups
from exactring.step.collective.offset_trees import RING_SIZE, build_offset_trees
from exactring.step.collective.topology import NO_TILE, TILE_POSITION_COUNT, Tiling, count_max_parts

PACKED_SUM_BYTES = 2.1
PACKED_FACTOR_BYTES = 0.65  # about half of the values are zero, and cost one bit of a mask
PACKED_DIFFERENCE_BYTES = 0.08
_LINK_RATE_SHARE = 0.3  # of a machine's rate: 25 to 70 MB/s against 120 to 150
_VALUES_PER_WAVE = 2_500_000  # about; each wave has its own frames
_MAX_WAVE_COUNT = 4
_EXCESS_DEVIATIONS = 1.5  # fitted to the counted routes


class Load(NamedTuple):
    """One phase of a step. Only what leaves a machine counts."""

    mean_bytes: float = 0.0  # that a machine sends
    machine_bytes: float = 0.0  # the most that a machine sends, or receives
    link_bytes: float = 0.0  # the most from one machine to another
    frame_count: float = 0.0  # that a machine with one worker sends
    hop_count: int = 0  # on the longest path

    @property
    def limiting_bytes(self) -> float:
        """The bytes that take as long at a machine's rate as this phase does."""
        return max(self.machine_bytes, self.link_bytes / _LINK_RATE_SHARE)


class TileParts:
    """The sizes of the parts into which a group cuts the tiles."""

    def __init__(self, layout: Layout, tiling: Tiling) -> None:
        chunks = np.flatnonzero(tiling.positions != NO_TILE)
        self._positions, self._sizes = tiling.positions[chunks], layout.chunk_value_counts[chunks]
        tensors, row_starts, row_counts, column_starts, column_counts = layout.chunk_table[chunks].T
        keys = np.append(tensors << 33 | row_starts, tensors << 33 | 1 << 32 | column_starts)
        _, first_indices, self._strips = np.unique(keys, return_index=True, return_inverse=True)
        self._widths = np.append(row_counts, column_counts)[first_indices]
        self.tile_count, self.value_count = len(chunks), int(self._sizes.sum())

    def count_values(self, part_count: int) -> Int64Array:
        parts = self._positions * part_count // TILE_POSITION_COUNT
        return np.bincount(parts, self._sizes, part_count).astype(np.int64)

    def count_columns(self, part_count: int) -> Int64Array:
        """Return the columns of deltas and inputs that each part needs."""
        parts = np.tile(self._positions * part_count // TILE_POSITION_COUNT, 2)
        parts, strips = np.divmod(np.unique(parts << 32 | self._strips), 1 << 32)
        return np.bincount(parts, self._widths[strips], part_count).astype(np.int64)


def list_group_shapes(machine_count: int, group_count: int) -> list[tuple[int, int]]:
    """Return the one or two kinds of groups, as their machines, and those of them with tiles."""
    sizes = sorted({machine_count // group_count, -(-machine_count // group_count)})
    return [(size, min(size, count_max_parts(machine_count, group_count))) for size in sizes]


def estimate_factor_load(
    parts: TileParts, tiling: Tiling, machine_count: int, row_count: int
) -> Load:
    """row_count samples run backward in a step, equally many on each machine."""
    if not parts.tile_count or tiling.is_paired:
        return Load()
    column_bytes = PACKED_FACTOR_BYTES * row_count / machine_count
    loads = [
        _estimate_group_load(parts, tiling, *shape, column_bytes)
        for shape in list_group_shapes(machine_count, tiling.group_count)
    ]
    return Load._make(max(values) for values in zip(*loads, strict=True))


def _estimate_group_load(
    parts: TileParts, tiling: Tiling, group_size: int, part_count: int, column_bytes: float
) -> Load:
    """A machine sends to one relay in each other subgroup, and then relays inside its own."""
    subgroup_count = count_subgroups(group_size, tiling.subgroup_size)
    machine_columns = parts.count_columns(part_count)
    subgroup_columns = parts.count_columns(min(subgroup_count, part_count))
    subgroup_size, most_columns = group_size / subgroup_count, float(machine_columns.max())
    relayed_share = 1 - 1 / subgroup_size
    sent = subgroup_columns.sum() * (1 - 1 / subgroup_count) + machine_columns.sum() * relayed_share
    # A relay of a smaller subgroup also takes the frames of the larger ones' surplus machines.
    source_count = math.ceil((group_size - int(subgroup_size)) / int(subgroup_size))
    received = subgroup_columns.max() * source_count
    received += most_columns * group_size * relayed_share
    link = subgroup_columns.max() * (subgroup_count > 1)
    link = max(link, most_columns * subgroup_count * (relayed_share > 0))
    return Load(
        column_bytes * float(sent),
        column_bytes * float(max(sent, received)),
        column_bytes * float(link),
        subgroup_count + subgroup_size - 2,
        (subgroup_count > 1) + (relayed_share > 0),
    )


def estimate_sum_load(
    layout: Layout, parts: TileParts, tiling: Tiling, machine_count: int, copy_count: int
) -> Load:
    """Return the load of the partial sums, the totals and the differences, which overlap.

    Its hops are those of the partial sums of the tiles, or of all chunks if there are no tiles.
    """
    value_count, group_count = layout.dense_parameter_count, tiling.group_count
    if tiling.is_paired and group_count == 1:  # each holder computes its totals itself
        return Load()
    other_count = layout.dense_chunk_count - parts.tile_count
    other_values = value_count - parts.value_count
    rings = _estimate_ring_load(machine_count, other_values, other_count, not parts.tile_count)
    tiles, root_holder_share = Load(), 1.0
    machine_values, root_values = other_values, other_values / machine_count
    link_values = root_values  # an owner's chunks all have the same other holders
    if parts.tile_count:
        part_values = int(parts.count_values(machine_count // group_count).max())
        tile_count = parts.tile_count * part_values / parts.value_count
        tiles = _estimate_ring_load(group_count, part_values, tile_count, True)
        mean_bytes = PACKED_SUM_BYTES * parts.value_count * (group_count - 1) / machine_count
        tiles = tiles._replace(mean_bytes=mean_bytes)
        machine_values += part_values
        root_values += part_values / group_count
        link_values += part_values / group_count * min(1, 2 * copy_count / machine_count)
        # A tile's root is one of its holders only if one of those computes it.
        shares = (group_count / (machine_count - index) for index in range(copy_count))
        root_holder_share -= float(np.prod([max(0.0, 1 - share) for share in shares]))
    total_bytes = PACKED_SUM_BYTES * (copy_count - root_holder_share)
    difference_bytes = PACKED_DIFFERENCE_BYTES * value_count * (1 - copy_count / machine_count)
    sizes = layout.chunk_value_counts[: layout.dense_chunk_count]
    # Roots are dealt in whole chunks and at random, so the busiest machine is above the mean.
    excess_values = _EXCESS_DEVIATIONS * math.sqrt(machine_values * int(sizes.max()))
    if parts.tile_count:  # the other chunks share one tree, whose root has two children a hop
        other_size = int(sizes[tiling.positions[: len(sizes)] == NO_TILE].max(initial=0))
        excess_values += 2 * rings.hop_count * other_size
    excess_bytes = PACKED_SUM_BYTES * excess_values * (1 - copy_count / machine_count)
    replicas = Load(
        total_bytes * value_count / machine_count + difference_bytes,
        total_bytes * root_values + difference_bytes + excess_bytes,
        PACKED_SUM_BYTES * link_values * (copy_count > 1) + difference_bytes / RING_SIZE,
    )
    load = Load._make(map(sum, zip(rings, tiles, replicas, strict=True)))
    return load._replace(hop_count=(tiles if parts.tile_count else rings).hop_count)


def count_ring_hops(member_count: int, is_striped: bool) -> int:
    stages = build_offset_trees("ring", member_count).stages
    return int(stages[: None if is_striped else 1].max()) + 1


def _estimate_ring_load(
    member_count: int, value_count: int, chunk_count: float, is_striped: bool
) -> Load:
    """Each member has partial sums of value_count values in chunk_count chunks."""
    if member_count == 1:
        return Load()
    link_share, frame_shares = _list_route_shares(member_count, is_striped)
    wave_count = min(_MAX_WAVE_COUNT, 1 + value_count // _VALUES_PER_WAVE)
    empty_frames = sum((1 - share) ** (chunk_count / wave_count) for share in frame_shares)
    sum_bytes = PACKED_SUM_BYTES * value_count
    sent_bytes = sum_bytes * (1 - 1 / member_count)
    frame_count = wave_count * (len(frame_shares) - empty_frames)
    hop_count = count_ring_hops(member_count, is_striped)
    return Load(sent_bytes, sent_bytes, sum_bytes * link_share, frame_count, hop_count)


@functools.lru_cache(maxsize=64)
def _list_route_shares(member_count: int, is_striped: bool) -> tuple[float, list[float]]:
    """Return the share of a member's chunks on its busiest link, and on each link at each stage."""
    trees = build_offset_trees("ring", member_count)
    strides, stages = (array[: None if is_striped else 1, 1:].ravel() for array in trees)
    route_count = len(strides) * member_count / (member_count - 1)
    frame_counts = np.unique(stages * member_count + strides, return_counts=True)[1]
    return int(np.bincount(strides).max()) / route_count, (frame_counts / route_count).tolist()
