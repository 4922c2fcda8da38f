"""The paths of embedding rows between workers, as a pure function of the plan.

The workers are cut into up to three parts, each part again, and so on down to single workers. At
each level a worker keeps the rows whose owner is in its own part, and sends the others to one
worker of each other part. Those partners form a ring of three that is used along both arcs, so the
levels are a reduce-scatter that ends at the owners. The rows of a step are few, so a frame costs
more than its bytes, and rings of three need the fewest frames (journal/embedding-rows.md).
"""

import enum
import itertools
from collections import Counter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import Int64Array
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.numerics.model.gradients.keep_probability import estimate_forward_share
from exactring.step.collective.plan import RingPlan

MAX_PART_COUNT = 3
# A worker reads the whole slice whose rows it requests, and keeps three slices in memory.
# The limit is no power of two, or the loss of one machine would often cross it.
MAX_FETCHING_SLICE_SIZE = 49_152
# Copies of small tables cost less than requests do, if the workers or a step's keys are few.
MAX_COPIED_VALUE_COUNT = 1 << 24
MAX_COPY_COUNT = 4
MAX_BROADCAST_KEY_COUNT = 4096

Mask = NDArray[np.bool_]  # one flag per embedding chunk


class RowDelivery(enum.Enum):
    """What travels back along the levels, so that the next step reads current rows."""

    FETCHED_ROWS = enum.auto()  # the rows of each worker's next slice; nobody copies the tables
    DIFFERENCES = enum.auto()  # every changed row, for each worker's copy of the tables
    TOTALS = enum.auto()  # every total, because every worker holds every chunk


class Level(NamedTuple):
    kept_chunks: Mask  # those whose owner is in this worker's part
    sources: list[int]  # the ranks that send kept_chunks to this worker
    targets: dict[int, Mask]  # the chunks that go to each rank


class SparseRoutes(NamedTuple):
    levels: list[Level]  # empty for a holder-only worker that owns nothing
    owned_chunks: Mask
    replica_sources: dict[int, Mask]  # the owners that send their totals directly, and the chunks
    replica_targets: dict[int, Mask]
    missing_replicas: list[Mask]  # for each column of the holders, the owned chunks that lack it
    confirmed_chunks: Mask  # this worker is their first replica, or their owner if they have none

    def list_level_peers(self) -> set[int]:
        return {peer for level in self.levels for peer in (*level.sources, *level.targets)}


def choose_row_delivery(plan: RingPlan, job: Job, layout: Layout) -> RowDelivery:
    """Fetching needs no copy of the tables, but a single computing worker needs all its rows."""
    if plan.holders.shape[1] == len(plan.members) and (plan.holders >= 0).all():
        return RowDelivery.TOTALS
    thread_counts = [member.thread_count for member in plan.members if member.computes]
    slice_size = layout.global_batch_size * max(thread_counts) // sum(thread_counts)
    slice_size = int(slice_size * estimate_forward_share(job))
    value_count = layout.parameter_count - layout.dense_parameter_count
    key_count = layout.global_batch_size * len(layout.embedding_widths)
    is_broadcast_cheap = (
        len(thread_counts) <= MAX_COPY_COUNT or key_count <= MAX_BROADCAST_KEY_COUNT
    )
    max_value_count = MAX_COPIED_VALUE_COUNT if is_broadcast_cheap else 0
    if (
        value_count > max_value_count
        and len(thread_counts) > 1
        and slice_size <= MAX_FETCHING_SLICE_SIZE
    ):
        return RowDelivery.FETCHED_ROWS
    return RowDelivery.DIFFERENCES


def compute_sparse_routes(
    plan: RingPlan, rank: int, first_chunk: int, delivery: RowDelivery
) -> SparseRoutes:
    """Route the chunks from first_chunk on.

    A chunk's owner is its first holder that computes, else its first holder. A negative holder
    stands for a replica that is being rebuilt.
    """
    computes = np.array([member.computes for member in plan.members])
    holders = plan.holders[first_chunk:].astype(np.int64)
    is_present = holders >= 0
    owners = holders[np.arange(len(holders)), (is_present & computes[holders]).argmax(axis=1)]
    is_replica = is_present & (holders != owners[:, None])
    if delivery is RowDelivery.TOTALS:
        is_replica &= ~computes[holders]
    is_owned, is_replicated = owners == rank, (is_replica & (holders == rank)).any(axis=1)
    replica_sources = {
        peer: is_replicated & (owners == peer) for peer in np.unique(owners[is_replicated]).tolist()
    }
    replica_targets = {
        peer: is_owned & (holders == peer).any(axis=1)
        for peer in np.unique(holders[is_owned][is_replica[is_owned]]).tolist()
    }
    ranks = np.union1d(np.flatnonzero(computes), owners).tolist()
    levels = _list_levels(plan, ranks, rank, owners) if rank in ranks else []
    missing_replicas = [mask for mask in is_owned & ~is_present.T.copy() if mask.any()]
    first_replicas = holders[np.arange(len(holders)), is_replica.argmax(axis=1)]
    is_confirmed = np.where(is_replica.any(axis=1), first_replicas, owners) == rank
    return SparseRoutes(
        levels, is_owned, replica_sources, replica_targets, missing_replicas, is_confirmed
    )


def _list_levels(plan: RingPlan, ranks: list[int], rank: int, owners: Int64Array) -> list[Level]:
    """List the levels of rank among ranks. Levels without a frame are left out.

    The first worker of every machine comes first, then every second one, and so on. If the machines
    have equally many workers, the first levels therefore stay inside each machine.
    """
    worker_counts: Counter[str] = Counter()
    local_indices = {}
    for peer in ranks:
        local_indices[peer] = worker_counts[plan.members[peer].machine]
        worker_counts[plan.members[peer].machine] += 1
    machine_count = len(worker_counts) if len(set(worker_counts.values())) == 1 else 1
    order = sorted(ranks, key=local_indices.__getitem__)
    levels = []
    while len(order) > 1:
        parts = _cut_parts(order, machine_count if len(order) > machine_count else 1)
        order = next(part for part in parts if rank in part)
        offset = order.index(rank)
        level = Level(np.isin(owners, order), [], {})
        for part in (part for part in parts if part is not order):
            if level.kept_chunks.any():
                level.sources.extend(part[offset :: len(order)])
            if (chunks := np.isin(owners, part)).any():
                level.targets[part[offset % len(part)]] = chunks
        levels += [level] if level.sources or level.targets else []
    return levels


def _cut_parts(ranks: list[int], unit_size: int) -> list[list[int]]:
    """Cut ranks, in whole units, into the fewest parts that still need the fewest levels."""
    unit_count = len(ranks) // unit_size
    level_count = next(count for count in itertools.count(1) if MAX_PART_COUNT**count >= unit_count)
    part_count = next(count for count in itertools.count(2) if count**level_count >= unit_count)
    edges = [unit_count * index // part_count * unit_size for index in range(part_count + 1)]
    return [ranks[start:stop] for start, stop in itertools.pairwise(edges)]
