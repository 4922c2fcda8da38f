"""Where a worker's threads record their progress, their disk operations and their waits."""

import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import TypeVar

from exactring.cluster.protocol import Activity

Item = TypeVar("Item")


class Watchdog:
    def __init__(self) -> None:
        self._progress_times_s: dict[object, float] = {}
        self._restarted_at_s = 0.0
        self._waits: dict[object, Activity] = {}
        self._waited_s = self._wait_started_at_s = 0.0
        self._lock = threading.Lock()
        self.progress_count = 0  # only its changes matter, so a lost increment is harmless

    def count_progress(self) -> None:
        self.progress_count += 1

    @contextmanager
    def declare_wait(self, reason: Activity) -> Iterator[None]:
        """The block waits for something outside this machine, which is not to blame for that."""
        key = object()
        with self._lock:
            self._add_wait_time()
            self._waits[key] = reason
        try:
            yield
        finally:
            with self._lock:
                self._add_wait_time()
                del self._waits[key]

    def find_wait_reason(self) -> Activity | None:
        return next(iter(self._waits.copy().values()), None)

    def take_wait_time_s(self) -> float:
        """Return the time in declared waits since the last call."""
        with self._lock:
            self._add_wait_time()
            waited_s, self._waited_s = self._waited_s, 0.0
        return waited_s

    def _add_wait_time(self) -> None:
        now_s = time.monotonic()
        self._waited_s += now_s - self._wait_started_at_s if self._waits else 0.0
        self._wait_started_at_s = now_s

    @contextmanager
    def watch_operation(self) -> Iterator[object]:
        """Yield the operation's key for record_progress."""
        key = object()
        self._progress_times_s[key] = time.monotonic()
        try:
            yield key
        finally:
            del self._progress_times_s[key]

    def record_progress(self, key: object) -> None:
        self.count_progress()
        self._progress_times_s[key] = time.monotonic()

    def watch_items(self, items: Iterable[Item]) -> Iterator[Item]:
        """Watch the production of each item, but not what the consumer does with it.

        No item counts as progress: chunks are also served while the training thread waits.
        """
        iterator = iter(items)
        while True:
            try:
                with self.watch_operation():
                    item = next(iterator)
            except StopIteration:
                return
            yield item

    def restart_timers(self) -> None:
        """Call it when the whole process was suspended, which is not the disk's fault."""
        self._restarted_at_s = time.monotonic()

    def measure_stall_s(self) -> float:
        now_s = time.monotonic()
        oldest_s = min(self._progress_times_s.copy().values(), default=now_s)
        return now_s - max(oldest_s, self._restarted_at_s)
