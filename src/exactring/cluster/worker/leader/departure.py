"""What a worker waits for between SIGTERM and its exit: a save, and the leader's release."""

import asyncio
import time

from exactring.cluster import protocol
from exactring.cluster.worker.resources import Resources, Send
from exactring.cluster.worker.state.saving import SaveFlags
from exactring.cluster.worker.training_thread import TrainingThread

SAVE_TIMEOUT_IN_TIMEOUTS = 4
HANDOVER_TIMEOUT_S = 25.0  # within the 30 s of notice that the shortest-lived spot instances get
_POLL_INTERVAL_S = 0.02


class Departure:
    def __init__(self, resources: Resources, training: TrainingThread) -> None:
        self._resources, self._training = resources, training
        self.is_announced = False  # each leader is sent a Leaving message
        self._is_released = False
        self._is_handed_over = asyncio.Event()

    def announce(self, send: Send) -> None:
        """A worker that exits because the job is done is released already."""
        if not self._is_released:
            self.is_announced = True
            send(protocol.Leaving())

    def receive_release(self, release: protocol.Release) -> None:
        self._is_released = True
        if release.is_handed_over:
            self._is_handed_over.set()

    async def wait_until_released(self) -> None:
        waits = self._wait_for_save_and_leader(), self._is_handed_over.wait()
        await asyncio.wait(list(map(asyncio.create_task, waits)), return_when="FIRST_COMPLETED")

    async def _wait_for_save_and_leader(self) -> None:
        resources, requested_at_s = self._resources, time.monotonic()
        save_deadline_s = requested_at_s + SAVE_TIMEOUT_IN_TIMEOUTS * resources.failure_timeout_s
        deadline_s, is_saved = max(save_deadline_s, requested_at_s + HANDOVER_TIMEOUT_S), False
        while (now_s := time.monotonic()) < deadline_s:
            generation = self._training.generation
            is_training = False
            if generation and not generation.has_ended:
                is_training = now_s < save_deadline_s
                is_saved |= generation.saver.published_started_at_s > requested_at_s
                if is_saved:
                    generation.extra_flags &= ~SaveFlags.OVERDUE
                else:
                    generation.extra_flags |= SaveFlags.OVERDUE
            waits_for_leader = self.is_announced and not self._is_released
            waits_for_leader &= is_training or resources.is_connected
            if not (waits_for_leader or (is_training and not is_saved)):
                return
            await asyncio.sleep(_POLL_INTERVAL_S)
