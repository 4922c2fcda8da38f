"""The durations of a generation's start, for the event log and for traces."""

import contextlib
import time
from collections.abc import Iterator

from exactring.system import tracing


class PhaseTimer:
    def __init__(self, generation_number: int) -> None:
        self._generation_number = generation_number
        self.durations_s: dict[str, float] = {}  # by phase, in their order

    @contextlib.contextmanager
    def measure_phase(self, name: str) -> Iterator[None]:
        start_s = time.monotonic()
        with tracing.trace_block(name, generation=self._generation_number):
            yield
        self.durations_s[name] = round(time.monotonic() - start_s, 4)
