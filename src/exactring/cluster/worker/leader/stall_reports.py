"""Telling the leader that a step is stalled, so that it looks for the worker that is silent."""

import asyncio
import time

from exactring.cluster.protocol import STALL_DELAY_S, Stalled
from exactring.cluster.worker.generation import WorkerGeneration
from exactring.cluster.worker.resources import Resources, Send

# Every worker notices a stall, so a few evenly spaced ones are enough, also if some are silent.
MAX_REPORTER_COUNT = 8
_DELAY_GROWTH = 1.25  # an outage of the object store may stall a step for hours
_POLL_INTERVAL_S = STALL_DELAY_S / 2


def is_stall_reporter(rank: int, member_count: int) -> bool:
    return rank % -(-member_count // MAX_REPORTER_COUNT) == 0


async def report_stalls(resources: Resources, generation: WorkerGeneration, send: Send) -> None:
    """Send Stalled while a step is longer than the recent ones, and no task of it finishes.

    Before a worker's first step, loading the state and the kernels stalls every worker.
    """
    previous_counts, progressed_at_s, delay_s = (0, 0), time.monotonic(), STALL_DELAY_S
    while not (generation.has_ended or generation.cancellation.is_cancelled):
        await asyncio.sleep(_POLL_INTERVAL_S)
        executor, loop, now_s = generation.executor, generation.step_loop, time.monotonic()
        counts = resources.watchdog.progress_count, executor.finished_task_count if executor else 0
        is_overdue = loop is None or now_s > loop.step_started_at_s + loop.recent_step_s
        if counts != previous_counts or not generation.has_trained:
            previous_counts, progressed_at_s, delay_s = counts, now_s, STALL_DELAY_S
        elif is_overdue and now_s - progressed_at_s >= delay_s:
            progressed_at_s = now_s
            delay_s = min(_DELAY_GROWTH * delay_s, resources.failure_timeout_s)
            send(Stalled(generation.number))
        del executor, loop  # they would keep an ended generation's buffers during the sleep
