"""Keeping one save of a live run on its machines while this process reads it."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from exactring.cluster.client import CoordinatorClient
from exactring.errors import ExactringError
from exactring.system.background import start_daemon_call

RENEWAL_INTERVAL_S = 10.0  # a sixth of the leader's PIN_DURATION_S


@contextmanager
def pin_save(client: CoordinatorClient, min_step: int) -> Iterator[int]:
    """Yield a published step, at least min_step, whose checkpoint is retained meanwhile."""
    step, has_ended = client.pin_save(min_step), threading.Event()

    def renew_pin() -> None:
        while not has_ended.wait(RENEWAL_INTERVAL_S):
            with suppress(ExactringError):  # the read fails if the pin expires
                client.pin_save(step)

    start_daemon_call(renew_pin, "pin")
    try:
        yield step
    finally:
        has_ended.set()
