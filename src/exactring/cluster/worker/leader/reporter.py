"""A generation's messages to its leader, which a later leader may take over."""

import threading

from exactring.cluster.protocol import FirstStepCompleted, Saved, WorkerMessage
from exactring.cluster.worker.resources import Send


class Reporter:
    def __init__(self, send: Send) -> None:
        self._lock = threading.Lock()
        self._send = send
        self._last_message: WorkerMessage | None = None

    def send(self, message: WorkerMessage) -> None:
        with self._lock:
            # A slow write that ends after its generation, or after the next save has begun, must
            # not hide the failure or that save.
            last = self._last_message
            is_older = (
                isinstance(last, Saved)
                and isinstance(message, Saved)
                and message.order < last.order
            )
            if isinstance(last, Saved | None) and not (
                is_older or isinstance(message, FirstStepCompleted)
            ):
                self._last_message = message
            self._send(message)

    def redirect(self, send: Send) -> None:
        """Report to another leader, and repeat the save or failure that it has missed."""
        with self._lock:
            self._send = send
            if self._last_message is not None:
                send(self._last_message)
