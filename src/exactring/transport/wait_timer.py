"""How long a worker waits for frames, and how much of that they spend in transit.

A wait has one of two causes: the peer has not sent the frame yet, or the frame is on its way. Only
the second says something about a link, so a late peer is never taken for a slow network.
"""

import math
import time
from collections import defaultdict

_MAX_CLOCK_DRIFT = 1e-3  # seconds per second; NTP slews a clock by at most half of this


class WaitTimer:
    """One thread starts and stops waits. Any thread may record frames or read the totals."""

    def __init__(self) -> None:
        self.transit_times_s: defaultdict[int, float] = defaultdict(float)  # by sender's rank
        self.received_byte_count = 0  # from other hosts
        self.is_suspended = False  # while another thread computes for the step, no wait starts
        self._total_s = self._started_at_s = self._stopped_at_s = self._charged_until_s = 0.0

    @property
    def is_waiting(self) -> bool:
        return self._stopped_at_s == math.inf

    @property
    def total_s(self) -> float:
        """The duration of all waits, including a current one."""
        return self._total_s + (time.monotonic() - self._started_at_s if self.is_waiting else 0.0)

    def start_wait(self) -> None:
        self._started_at_s = now_s = time.monotonic()
        self._stopped_at_s = now_s if self.is_suspended else math.inf

    def stop_wait(self) -> float:
        """Return the time since start_wait."""
        now_s = time.monotonic()
        if self.is_waiting:
            self._stopped_at_s = now_s
            self._total_s += now_s - self._started_at_s
        return now_s - self._started_at_s

    def record_transit(self, rank: int, due_at_s: float, now_s: float) -> None:
        """Charge rank the part of the last wait after due_at_s, when its frame was due."""
        start_s = max(self._started_at_s, self._charged_until_s, due_at_s)
        stop_s = min(self._stopped_at_s, now_s)
        if stop_s > start_s:
            self.transit_times_s[rank] += stop_s - start_s
            self._charged_until_s = stop_s


class PeerClock:
    """Estimates a peer's clock offset plus the link's latency as the smallest delay seen."""

    def __init__(self) -> None:
        self._offset_s, self._updated_at_s = math.inf, 0.0

    def estimate_due_time_s(self, sent_at_s: float, now_s: float) -> float:
        """Return when a frame that arrives at now_s would have arrived on an idle link."""
        drift_s = _MAX_CLOCK_DRIFT * (now_s - self._updated_at_s)
        self._offset_s, self._updated_at_s = min(self._offset_s + drift_s, now_s - sent_at_s), now_s
        return sent_at_s + self._offset_s
