"""Pairs of machines that both run one slice, and each sum half of its gradients.

That is the same arithmetic as an overlapped check, and half of the sums. But no part of it runs
while the sums travel, and a pair has the speed of its slower machine (journal/checked-step.md).
"""

import numpy as np

from exactring.job.layout import CHUNK_VALUE_COUNT, Layout
from exactring.job.spec import Job
from exactring.numerics.model.gradients.keep_probability import (
    estimate_backward_share,
    estimate_forward_share,
)
from exactring.step.collective.plan import RingPlan
from exactring.step.collective.topology import NO_TILE, TILE_POSITION_COUNT, Tiling, Topology
from exactring.step.factors.tiling import (
    PRODUCT_NS,
    ClusterShape,
    choose_plan_tiling,
    choose_tiling,
    describe_cluster,
    estimate_cost,
    estimate_sum_delay_ns,
)

_MAX_IMBALANCE = 2 * CHUNK_VALUE_COUNT  # between the halves, at any point of the chunk order
_SLOWER_MACHINE_FACTOR = 1.1  # of a pair's arithmetic, between hosts
_MIN_GAIN_NS = 5_000_000


def choose_step_tiling(plan: RingPlan, job: Job, layout: Layout) -> Tiling:
    """Return the tiling of pairs if the plan asks for them or gains by them, or else the usual."""
    cluster, row_count = describe_cluster(plan), count_backward_rows(job)
    if plan.recompute_fraction == 1 and plan.collective != "flat-ring" and can_pair(cluster):
        is_automatic = plan.check_mode == "auto" and plan.factor_group_size is None
        if plan.check_mode == "paired" or (is_automatic and are_pairs_faster(plan, job, layout)):
            return cut_halves(plan, layout)
    return choose_plan_tiling(plan, layout, row_count, estimate_forward_share(job))


def count_backward_rows(job: Job) -> int:
    return int(job.global_batch_size * estimate_backward_share(job))


def can_pair(cluster: ClusterShape) -> bool:
    return cluster.worker_count == cluster.machine_count > 1


def are_pairs_faster(plan: RingPlan, job: Job, layout: Layout) -> bool:
    cluster = describe_cluster(plan, estimate_forward_share(job))
    row_count, forward_count = (
        count_backward_rows(job),
        job.global_batch_size * cluster.forward_share,
    )
    thread_counts = np.array([member.thread_count for member in plan.members if member.computes])
    pair_count = cluster.machine_count // 2
    starts = np.arange(pair_count) * cluster.machine_count // pair_count
    pass_ns = (forward_count + row_count) * layout.dense_parameter_count * PRODUCT_NS
    paired_ns = pass_ns / np.minimum.reduceat(thread_counts, starts).sum()
    paired_ns *= 1 if cluster.is_one_host or pair_count == 1 else _SLOWER_MACHINE_FACTOR
    paired_cost = estimate_cost(layout, cluster, row_count, cut_halves(plan, layout))
    cost, slice_ns = choose_tiling(layout, cluster, row_count), pass_ns / thread_counts.sum()
    delay_ns = estimate_sum_delay_ns(cluster, cost)
    paired_ns += paired_cost.time_ns + bool(delay_ns) * estimate_sum_delay_ns(cluster, paired_cost)
    overlapped_ns = 2 * slice_ns + cost.time_ns + delay_ns - min(slice_ns, cost.idle_ns + delay_ns)
    return bool(paired_ns + _MIN_GAIN_NS < overlapped_ns)


def cut_halves(plan: RingPlan, layout: Layout) -> Tiling:
    """Give each dense chunk to its owner's side of all pairs, unless a wave would be uneven.

    Within a side, the positions alternate so that a group of three gets even thirds too.
    """
    topology, positions = Topology(plan.members), np.full(layout.chunk_count, NO_TILE)
    owners = np.resize(plan.holders[:, 0], layout.dense_chunk_count)
    loads, turns = [0, 0], [0, 0]
    for chunk, side in enumerate((topology.machines[owners] % 2).tolist()):
        side ^= loads[side] - loads[1 - side] >= _MAX_IMBALANCE
        sixth = 3 * side + turns[side] % 3
        positions[chunk] = (2 * sixth + 1) * TILE_POSITION_COUNT // 12
        loads[side] += int(layout.chunk_value_counts[chunk])
        turns[side] += 1
    return Tiling(topology.machine_count // 2, positions, is_paired=True)
