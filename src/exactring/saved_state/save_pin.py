"""Keeping one save of a live run on its machines while this process reads it."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from exactring.cluster.client import CoordinatorClient, UnavailableError, UnreachableError
from exactring.cluster.control.copies.pinned_saves import PIN_DURATION_S
from exactring.errors import ExactringError
from exactring.system.background import start_daemon_call

RENEWAL_INTERVAL_S = 10.0  # a sixth of the leader's PIN_DURATION_S


@contextmanager
def pin_save(client: CoordinatorClient, min_step: int) -> Iterator[int]:
    """Yield a published step, at least min_step, whose checkpoint is retained meanwhile."""
    step, has_ended = _wait_for_pin(client, min_step), threading.Event()

    def renew_pin() -> None:
        while not has_ended.wait(RENEWAL_INTERVAL_S):
            with suppress(ExactringError):  # the read fails if the pin expires
                client.pin_save(step)

    start_daemon_call(renew_pin, "pin")
    try:
        yield step
    finally:
        has_ended.set()


def _wait_for_pin(client: CoordinatorClient, min_step: int) -> int:
    """The pins of readers that have ended last for PIN_DURATION_S."""
    deadline_s = time.monotonic() + PIN_DURATION_S
    while True:
        try:
            return client.pin_save(min_step)
        except UnavailableError as error:
            if isinstance(error, UnreachableError) or time.monotonic() > deadline_s:
                raise
