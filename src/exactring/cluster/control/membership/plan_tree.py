"""Passing a generation's plan down a tree of workers.

The plan lists every worker, so sending it to each would cost the leader quadratic bytes.
"""

import hashlib
import zlib
from collections.abc import Sequence

from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Worker

FAN_OUT = 32


def send_starts(
    context: Context, workers: Sequence[Worker], starts: Sequence[protocol.Start]
) -> None:
    """Send starts[i] to workers[i]. All starts have the same plan."""
    if len(workers) <= FAN_OUT:
        for worker, start in zip(workers, starts, strict=True):
            context.send(worker.connection_id, start)
        return
    content = zlib.compress(starts[0].plan, 1)
    plan_hash = hashlib.sha256(content).digest()
    context.relayed_plan = protocol.PlanContent(content)
    source_count = FAN_OUT
    for index, (worker, start) in enumerate(zip(workers, starts, strict=True)):
        if index == source_count * (1 + FAN_OUT):
            source_count = index
        # Each level shares the next one evenly, because a request costs its source a handshake.
        source = workers[index % source_count].address if index >= FAN_OUT else None
        relayed = protocol.RelayedStart(replace(start, plan=b""), plan_hash, source)
        context.send(worker.connection_id, relayed)
        if source is None:
            context.send(worker.connection_id, context.relayed_plan)
