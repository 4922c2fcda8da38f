"""Ending a backup attempt whose store or mount answers nothing at all.

A single call may rightly take minutes, so its own timeout cannot be short.
"""

import asyncio
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

from exactring.errors import ExactringError
from exactring.storage.backups.shards import MARKER_NAME
from exactring.system.background import start_daemon_call

PROBE_TIMEOUT_FACTOR = 3  # failure timeouts
MIN_PROBE_TIMEOUT_S = 15.0  # a request's first attempt may be lost
MAX_RENEWAL_DELAY_S = 120.0  # each probe of a mount that hangs leaves a blocked thread

Result = TypeVar("Result")


class StoreProbe:
    def __init__(self, directory: Path, failure_timeout_s: float) -> None:
        self._directory, self._interval_s = directory, failure_timeout_s
        self._timeout_s = max(MIN_PROBE_TIMEOUT_S, PROBE_TIMEOUT_FACTOR * failure_timeout_s)
        self._probe: asyncio.Future[None] | None = None
        self._probed_at_s, self._renewal_delay_s = 0.0, self._timeout_s

    async def run_attempt(self, attempt: Callable[[], Coroutine[Any, Any, Result]]) -> Result:
        """Return the result of attempt, or cancel it and raise ExactringError."""
        if self._probe and not self._probe.done():  # it may stay blocked after a remount
            if time.monotonic() >= self._probed_at_s + self._renewal_delay_s:
                self._renewal_delay_s = min(2 * self._renewal_delay_s, MAX_RENEWAL_DELAY_S)
                self._start_probe()
        else:
            self._renewal_delay_s = self._timeout_s
        await self._wait_for_probe()  # or each attempt would leave more blocked threads
        task = asyncio.create_task(attempt())
        try:
            while not (await asyncio.wait([task], timeout=self._interval_s))[0]:
                self._start_probe()
                await self._wait_for_probe(task)
            self._probe = None
            return task.result()
        finally:
            task.cancel()

    def _start_probe(self) -> None:
        self._probed_at_s = time.monotonic()
        self._probe = asyncio.wrap_future(start_daemon_call(self._stat_marker, "backup"))

    async def _wait_for_probe(self, *others: asyncio.Future[Any]) -> None:
        if self._probe is None:
            return
        done, _ = await asyncio.wait(
            [self._probe, *others], timeout=self._timeout_s, return_when=asyncio.FIRST_COMPLETED
        )
        if not done:
            raise ExactringError(f"{self._directory} has not answered for {self._timeout_s:g} s")

    def _stat_marker(self) -> None:
        with suppress(OSError, ExactringError):  # the attempt reports errors itself
            (self._directory / MARKER_NAME).stat()
