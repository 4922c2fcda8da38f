"""In every step, another worker recomputes a few rows of each slice (docs/internals/integrity.md).

The rows leave before the slice's gradients, and the checker needs only its own dense weights. So
they reach it no later than any total that depends on that slice, and the step gains no hop. The
verdict travels in the step's summary, so no step commits with a row that differs.
"""

import logging
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Any

from exactring.numerics.model.checks.checked_rows import count_record_bytes
from exactring.step.collective.dataflow import Graph
from exactring.step.collective.plan import RingMember
from exactring.step.context import RingContext, get_layer_event
from exactring.transport.errors import MalformedFrame
from exactring.transport.frames import FrameKey, Kind

_OWN_ROWS = "own checked rows"
_PRIORITY = (2, 0, 1)  # after the first sums have left, and before the first update
_MAX_ROW_COUNT = 1 << 14  # a slice of many micro-batches sends those of the last

_logger = logging.getLogger(__name__)


def assign_checkers(members: Sequence[RingMember]) -> dict[int, int]:
    """Return, by computing rank, the rank that recomputes its slice. Each rank gets one slice.

    A checker is on another machine, unless one machine has most of the computing workers.
    """
    ranks = [rank for rank, member in enumerate(members) if member.computes]
    ranks.sort(key=lambda rank: members[rank].machine)
    largest_count = max(Counter(members[rank].machine for rank in ranks).values())
    distance = min(largest_count, len(ranks) // 2)
    return dict(zip(ranks, ranks[distance:] + ranks[:distance], strict=True))


class RowChecks:
    """A holder-only worker takes no part. A lone computing worker checks itself."""

    def __init__(self, context: RingContext) -> None:
        self._context, rank = context, context.rank
        checkers = assign_checkers(context.plan.members)
        self._checker = checkers.get(rank, rank)
        self._checked_rank = next((r for r, c in checkers.items() if c == rank), rank)
        self.sources, self.targets = {self._checked_rank} - {rank}, {self._checker} - {rank}
        level_count = context.trainer.job.data.numeric_column_count
        self._record_bytes = count_record_bytes(context.layout, level_count)
        self._payload_limit = _MAX_ROW_COUNT * self._record_bytes
        self.mismatch_count = 0  # of the rows that this worker has checked in the current step

    def add_tasks(self, graph: Graph, applying_tasks: Iterable[int]) -> None:
        """applying_tasks are the indices of all tasks that change this worker's dense weights."""
        if self._context.computes:
            rows = FrameKey(Kind.CHECKED_ROWS, 0, self._checked_rank) if self.sources else _OWN_ROWS
            inputs = [rows, get_layer_event(0)]
            check = graph.add_task(self._check_rows, inputs, _PRIORITY, self._payload_limit)
            for task in applying_tasks:
                graph.add_dependency(check, task)

    def send_rows(self) -> None:
        """Call it after the backward pass, and before the event of layer 0."""
        context = self._context
        records = context.trainer.select_checked_rows()[-self._payload_limit :]
        if self.targets:
            context.send(FrameKey(Kind.CHECKED_ROWS, 0, self._checker), records)
        else:
            context.dataflow.signal(_OWN_ROWS, records)

    def _check_rows(self, inputs: list[Any]) -> None:
        context, records = self._context, inputs[0]
        if len(records) % self._record_bytes:
            raise MalformedFrame(f"{len(records)} bytes are not records of {self._record_bytes}")
        positions = context.trainer.check_rows(records)
        self.mismatch_count = len(positions)
        if positions:
            _logger.warning(
                "in step %d, rank %d differs from rank %d in %d of %d checked rows: positions %s",
                *(context.dataflow.step, context.rank, self._checked_rank),
                *(len(positions), len(records) // self._record_bytes, positions[:8]),
            )
