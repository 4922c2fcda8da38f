"""One copy of the dense compute weights for the computing workers of a machine.

Each chunk's differences then reach one worker of the machine, which adds them for all. The weights
are shared only between a generation's first check and its end. Otherwise every worker has its own
copy, so a repair needs no lock, and a worker that was paused cannot write into a later generation.

A step's differences depend on every worker's gradients, so nobody still reads what they change.
The next forward pass must wait until all are added, for which the workers meet at a barrier.
"""

import os
from collections import Counter
from typing import Any

from exactring import failpoints
from exactring.collective.dataflow import Graph
from exactring.collective.plan import RingPlan
from exactring.step.context import RingContext
from exactring.transport.frames import FrameKey, Kind
from exactring.transport.link_io import NO_PAYLOAD
from exactring.transport.shared_memory import map_region_over, map_zeros_over, open_region

_DIFFERENCES_ADDED = "differences added"


def should_share_weights(plan: RingPlan) -> bool:
    """The flat ring is the textbook baseline, in which every worker stands alone."""
    worker_counts = Counter(member.machine for member in plan.members if member.computes)
    return plan.collective != "flat-ring" and max(worker_counts.values()) > 1


class SharedWeights:
    def __init__(self, context: RingContext) -> None:
        self._context, plan, rank = context, context.plan, context.rank
        self._local_ranks = [rank]
        if plan.shares_weights and context.computes:
            self._local_ranks = [
                index
                for index, member in enumerate(plan.members)
                if member.computes and member.machine == plan.members[rank].machine
            ]
        # The first of these ranks creates the memory, and is the centre of the barrier.
        self._is_first = rank == self._local_ranks[0]
        self.peers = self._local_ranks[1:] if self._is_first else self._local_ranks[:1]
        self._is_shared = False

    def start_sharing(self) -> None:
        """Switch to the first worker's weights, after a check has shown that all are equal."""
        if self._is_shared or not self.peers:
            return
        context, plan, pages = self._context, self._context.plan, self._context.weights.dense_pages
        failpoints.hit("ring.share")
        first = plan.members[self._local_ranks[0]]  # its address tells copies of a run apart
        descriptor = open_region(
            f"{plan.run_key}/{plan.generation}/{first.host}:{first.port}",
            pages,
            self._local_ranks.index(context.rank),
            len(self._local_ranks),
            context.dataflow.raise_error,
        )
        try:
            map_region_over(pages, descriptor)
            self._is_shared = True
        finally:
            os.close(descriptor)

    def stop_sharing(self) -> None:
        """Keep a private copy. Others may still be writing; the next check repairs that."""
        if self._is_shared:
            self._context.weights.rebuild_dense_pages(map_zeros_over)
            self._is_shared = False

    def add_tasks(self, graph: Graph) -> None:
        """Add the barrier, after the tasks that add differences."""
        if not self.peers:
            return
        keys = [FrameKey(Kind.WEIGHTS_BARRIER, 0, peer) for peer in self.peers]
        if self._is_first:
            graph.add_barrier(lambda _: self._context.dataflow.signal(_DIFFERENCES_ADDED))
            graph.add_task(self._notify_peers, [_DIFFERENCES_ADDED, *keys])
        else:
            graph.add_barrier(self._notify_peers)
            graph.add_task(lambda _: None, keys)

    def _notify_peers(self, _: list[Any]) -> None:
        failpoints.hit("ring.gather")  # inside a machine, this frame stands for the differences
        for peer in self.peers:
            self._context.send(FrameKey(Kind.WEIGHTS_BARRIER, 0, peer), NO_PAYLOAD)
