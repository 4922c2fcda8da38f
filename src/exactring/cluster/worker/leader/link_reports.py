"""Holding back the reports of links that closed because the generation has ended elsewhere.

Every worker has one after a crash, and the leader would read them all before its survey's answers.
"""

import asyncio

from exactring.cluster.protocol import GenerationFailed, WorkerMessage
from exactring.cluster.worker.resources import Send
from exactring.cluster.worker.training_thread import TrainingThread

DELAY_PER_MEMBER_S = 0.001  # about twice the time that the leader takes to send one survey


class LinkReportFilter:
    def __init__(self, training: TrainingThread) -> None:
        self._training = training
        self.surveyed_number = -1  # the generation of this connection's last Survey

    def wrap_send(self, send: Send) -> Send:
        """Return send, with such a report delayed until a Survey has had time to replace it."""
        loop, self.surveyed_number = asyncio.get_running_loop(), -1

        def send_unless_surveyed(report: GenerationFailed) -> None:
            if self.surveyed_number <= report.generation:
                send(report)

        def send_filtered(message: WorkerMessage) -> None:
            if isinstance(message, GenerationFailed) and _is_closed_link(message):
                generation = self._training.generation
                delay_s = DELAY_PER_MEMBER_S * len(generation.plan.members) if generation else 0
                loop.call_soon_threadsafe(loop.call_later, delay_s, send_unless_surveyed, message)
            else:
                send(message)

        return send_filtered


def _is_closed_link(report: GenerationFailed) -> bool:
    return report.cause == "link" and not report.silent_ranks
