"""A worker's part in a leave: a save, and the copies that the leader requests.

The machine's Lifecycle has the deadline, and decides the exit code of the command.
"""

import asyncio
import threading
import time

from exactring.cluster import protocol
from exactring.cluster.machine.events import ProcessExit
from exactring.cluster.machine.handover.attempts import repeat_attempts, summarize_attempt
from exactring.cluster.machine.handover.sender import CopySender
from exactring.cluster.worker.resources import Resources, Send
from exactring.cluster.worker.state.saving import SaveFlags
from exactring.cluster.worker.threads import SerialThread
from exactring.cluster.worker.training_thread import TrainingThread

SAVE_TIMEOUT_FACTOR = 4  # failure timeouts
_POLL_INTERVAL_S = 0.02


class Departure:
    def __init__(self, resources: Resources, training: TrainingThread) -> None:
        self._resources, self._training = resources, training
        self.is_announced = False  # each leader is sent a Leaving message
        self.is_switch_pending = False  # the process exits once it has stored the leader's request
        self.is_handed_over = self._is_released = False
        settings = resources.settings
        self._sender = CopySender(
            settings.data_directory, resources.tls, resources.supervisor, settings.is_preemptible
        )
        self._is_superseded = threading.Event()  # of the last ConfirmCopies
        self._copy_thread = SerialThread("handover")

    def receive_release(self, release: protocol.Release) -> None:
        if not self.is_switch_pending:  # the leader knows the machine's runs only after the switch
            self._is_released = True
            self.is_handed_over |= release.is_handed_over

    def confirm_copies(self, request: protocol.ConfirmCopies, send: Send) -> None:
        self._is_superseded.set()
        self._is_superseded = is_superseded = threading.Event()
        self._copy_thread.submit(lambda: self._send_copies(request, send, is_superseded))

    async def leave_cluster(self, send: Send) -> ProcessExit:
        """Return after the release. Only a worker that alone got SIGTERM has its own timeout."""
        resources, requested_at_s = self._resources, time.monotonic()
        self._training.copy_receiver.is_process_leaving = self.is_announced = True
        send(protocol.Leaving())
        is_saved = False
        while not self.is_handed_over:
            generation, needs_save = self._training.generation, False
            if generation and not generation.has_ended:
                is_saved |= generation.saver.published_started_at_s > requested_at_s
                if needs_save := not is_saved:
                    generation.extra_flags |= SaveFlags.OVERDUE
                else:
                    generation.extra_flags &= ~SaveFlags.OVERDUE
            timeout_s = SAVE_TIMEOUT_FACTOR * resources.failure_timeout_s
            is_overdue = time.monotonic() >= requested_at_s + timeout_s
            may_exit = self._is_released or not resources.supervisor.is_machine_leaving
            if (self._is_released and not needs_save) or (may_exit and is_overdue):
                return ProcessExit.RELEASED
            await asyncio.sleep(_POLL_INTERVAL_S)
        return ProcessExit.HANDED_OVER

    def _send_copies(
        self, request: protocol.ConfirmCopies, send: Send, is_superseded: threading.Event
    ) -> None:
        sender, timeout_s = self._sender, self._resources.failure_timeout_s
        for result in repeat_attempts(
            sender, lambda: request.peers, timeout_s, is_superseded, request.reserve
        ):
            self._resources.supervisor.send_report(summarize_attempt(result))
            if result.is_complete:
                send(protocol.CopiesConfirmed(request.number, sorted(result.machines)))
