"""The three collectives, each as trees over the offsets from a chunk's root.

Members have positions 0 to count - 1, and a member's *offset* is its position minus the root's,
modulo count. All roots share one tree, so all members carry the same load for any count, and a
member links only to a few fixed strides. A member that leaves changes only the links across it.

A ring connects the members that are one stride apart. With 9 members and strides 1 and 3, a sum
first moves along either arc of the ring of stride 1, to the offsets 0, 3 and 6, and then along the
ring of stride 3 to offset 0. That is a ring reduce-scatter on a 3 x 3 torus.
A *stripe* is one such tree. Stripes take the rings in rotated orders, and multiply all strides by
a number that is coprime to the count, so all links carry about the same load.
"""

import functools
import itertools
import math
from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.step.collective.plan import Collective

# A link between two machines is slower than a machine's network, and links differ, so a machine
# sends to about eight others at once (journal/direct-exchange.md, journal/striped-rings.md).
# Three members per ring need the fewest hops and frames.
RING_SIZE = 3
MIN_STRIPE_COUNT = 6
_MULTIPLIERS = (1, 2, 5, 7, 11, 13)
DIRECT_GROUP_SIZE = 8
# Inside a machine, more peers only cost more frames.
_LOCAL_DIRECT_GROUP_SIZE = 4

Hop = list[int]  # the strides along which every member that has the data sends it


class OffsetTrees(NamedTuple):
    """Broadcast trees, indexed by [stripe, offset]. A reduction runs their mirror images."""

    strides: Int64Array  # from the parent to this offset, modulo count; 0 for the root
    stages: Int64Array  # the hop in which this offset receives, from 0


def choose_group_sizes(count: int, group_size: int) -> list[int]:
    """Return sizes of about group_size, innermost first, whose product is at least count."""
    sizes = []
    while count > group_size + 1:
        fits_larger_groups = count % group_size and not count % (group_size + 1)
        group_count = -(-count // (group_size + bool(fits_larger_groups)))
        sizes.append(-(-count // group_count))
        count = group_count
    return [*sizes, count] if count > 1 else sizes


@functools.lru_cache(maxsize=16)
def build_offset_trees(collective: Collective, count: int, is_local: bool = False) -> OffsetTrees:
    """Return the trees over count members. is_local means the workers of one machine."""
    if collective == "flat-ring":
        offsets = np.arange(count)[None]
        return OffsetTrees(np.minimum(offsets, 1), offsets - 1)
    if collective == "direct":
        group_size = _LOCAL_DIRECT_GROUP_SIZE if is_local else DIRECT_GROUP_SIZE
        stripes = [_list_direct_hops(count, group_size)]
    else:
        stripes = _list_ring_stripes(count)[: 1 if is_local else None]
    trees = [_grow_tree(count, hops) for hops in stripes]
    return OffsetTrees(*(np.array(arrays) for arrays in zip(*trees, strict=True)))


def _list_direct_hops(count: int, group_size: int) -> list[Hop]:
    hops, stride = [], 1
    for size in choose_group_sizes(count, group_size):
        hops.append(list(range(stride, stride * size, stride)))
        stride *= size
    return hops[::-1]


def _list_ring_stripes(count: int) -> list[list[Hop]]:
    """Return the hops of each stripe's broadcast. A hop follows both arcs of one ring."""
    ring_count = next(n for n in itertools.count(1) if RING_SIZE**n >= count)
    multipliers = [m for m in _MULTIPLIERS if math.gcd(m, count) == 1 and 2 * m < max(count, 3)]
    stripes = []
    for multiplier in multipliers[: -(-MIN_STRIPE_COUNT // ring_count)]:
        strides = [multiplier * RING_SIZE**power for power in reversed(range(ring_count))]
        hops = [[stride, -stride] for stride in strides]
        stripes += [hops[start:] + hops[:start] for start in range(ring_count)]
    return stripes


def _grow_tree(count: int, hops: list[Hop]) -> tuple[Int64Array, Int64Array]:
    """Return the strides and stages of a broadcast in which an offset takes the first arrival."""
    strides, stages = np.zeros(count, np.int64), np.full(count, -1)
    is_reached = np.arange(count) == 0
    for stage, hop in enumerate(hops):
        senders = np.flatnonzero(is_reached)
        for stride in hop:
            receivers = (senders + stride) % count
            receivers = receivers[~is_reached[receivers]]
            strides[receivers], stages[receivers] = stride % count, stage
            is_reached[receivers] = True
    assert is_reached.all(), f"the hops {hops} do not reach all of {count} offsets"
    return strides, stages
