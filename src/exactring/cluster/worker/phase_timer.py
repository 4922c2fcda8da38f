"""The durations of a generation's start, for the event log and for traces."""

import contextlib
import time
from collections.abc import Iterator

from exactring.system import tracing


class PhaseTimer:
    def __init__(self, generation_number: int) -> None:
        self._generation_number = generation_number
        self.durations_s: dict[str, float] = {}  # by phase, in their order
        self._ended_at_s = time.monotonic()  # of the last phase

    @contextlib.contextmanager
    def measure_phase(self, name: str) -> Iterator[None]:
        start_s = time.monotonic()
        with tracing.trace_block(name, generation=self._generation_number):
            yield
        self._ended_at_s = time.monotonic()
        self.durations_s[name] = round(self._ended_at_s - start_s, 4)

    def end_last_phase(self, name: str) -> None:
        """It has lasted since the end of the previous one."""
        self.durations_s[name] = round(time.monotonic() - self._ended_at_s, 4)
