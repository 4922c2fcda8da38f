"""The tasks that bring a lone computing worker's factors to the other holders.

With few samples the factors are much smaller than the totals: 2 MB against 40 MB for 21.5M weights
at batch 100. So each holder computes the totals of those chunks itself. The step's
checksum of the replicas' totals then compares two computations (journal/one-host-speed.md).
"""

import numpy as np

from exactring.step.collective.factor_routes import FactorFrame
from exactring.step.collective.routes import Mask
from exactring.step.context import RingContext
from exactring.step.dense.frame_coalescer import FrameCoalescer
from exactring.step.factors.flow import FactorFlow


def create_replica_flow(
    context: RingContext, coalescer: FrameCoalescer, replicates_factors: Mask
) -> FactorFlow:
    members, holders = context.plan.members, context.plan.holders
    [source] = [rank for rank, member in enumerate(members) if member.computes]
    tiles = {
        rank: np.flatnonzero(replicates_factors & (holders == rank).any(axis=1))
        for rank in range(len(members))
        if rank != source
    }
    frames = [FactorFrame(source, rank, 0, [source], [rank]) for rank in tiles]
    # Several packing tasks would occupy all task threads, and delay the row check.
    return FactorFlow(context, coalescer, [source], tiles, frames, packs_by_layer=False)
