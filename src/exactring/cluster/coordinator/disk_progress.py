"""Telling a slow disk operation of the coordinator from a stuck one."""

import asyncio
import threading
import time
from collections.abc import Awaitable
from typing import TypeVar

Result = TypeVar("Result")


class DiskProgress:
    def __init__(self) -> None:
        self.recorded_at_s = 0.0
        self._thread_id: int | None = None

    def register_thread(self) -> None:
        """The thread that runs the awaited operations calls it."""
        self._thread_id = threading.get_ident()

    def record_progress(self) -> None:
        """Call it for each block of a ledger or a blob. Other threads' reads do not count."""
        if threading.get_ident() == self._thread_id:
            self.recorded_at_s = time.monotonic()

    async def wait_for(self, operation: Awaitable[Result], timeout_s: float) -> Result:
        """Raise TimeoutError once operation has made no progress for timeout_s."""
        future, remaining_s = asyncio.ensure_future(operation), timeout_s
        try:
            while not (await asyncio.wait([future], timeout=remaining_s))[0]:
                if (remaining_s := self.recorded_at_s + timeout_s - time.monotonic()) <= 0:
                    raise TimeoutError
            return future.result()
        finally:
            future.cancel()
