"""The tasks that bring a lone computing worker's factors to the other holders.

With few samples the factors are much smaller than the totals: 2 MB against 40 MB for 21.5M weights
at batch 100. So each holder computes the totals of those *mirrored* chunks itself. The step's
checksum of the replicas' totals then compares two computations (journal/one-host-speed.md).
"""

import numpy as np

from exactring.collective.routes import Mask
from exactring.step.context import RingContext
from exactring.step.factor_flow import FactorFlow
from exactring.step.frame_coalescer import FrameCoalescer
from exactring.transport.frames import FrameKey, Kind


class ReplicaFactorFlow(FactorFlow):
    def __init__(self, context: RingContext, coalescer: FrameCoalescer, is_mirrored: Mask) -> None:
        members, holders = context.plan.members, context.plan.holders
        [self._source] = [rank for rank, member in enumerate(members) if member.computes]
        tiles = {
            rank: np.flatnonzero(is_mirrored & (holders == rank).any(axis=1))
            for rank in range(len(members))
            if rank != self._source
        }
        self._assign_tiles(context, coalescer, [self._source], tiles)

    def add_tasks(self) -> None:
        if self._context.rank == self._source:
            self._add_packing_tasks()
            for rank in self._needed_strips:
                if names := self._list_parts(self._sources, [rank]):
                    self._coalescer.add_sender([FrameKey(Kind.FACTORS, 0, rank)], names)
        elif len(self._own_tiles):
            self._add_receiver(self._source, self._list_parts(self._sources, [self._context.rank]))
            self._add_unpacking_task()
