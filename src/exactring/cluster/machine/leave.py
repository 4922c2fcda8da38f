"""The facts and the deadline of one leave, which outlive the machine's processes."""

import math

from exactring.cluster.machine.events import CopiesChecked

REQUIRED_COPY_COUNT = 2
HANDOVER_TIMEOUT_S = 25.0  # within the 30 s of notice that the shortest-lived spot instances get
HANDOVER_TIMEOUT_FACTOR = 4  # failure timeouts, if that is longer


def compute_handover_timeout_s(failure_timeout_s: float) -> float:
    """Return for how long a handover goes on without progress."""
    return max(HANDOVER_TIMEOUT_S, HANDOVER_TIMEOUT_FACTOR * failure_timeout_s)


class Leave:
    def __init__(self, now_s: float) -> None:
        self.last_check: CopiesChecked | None = None
        self.had_receivers_at_s = -math.inf  # the last check with REQUIRED_COPY_COUNT receivers
        self._noticed_at_s = self._advanced_at_s = self._timer_started_at_s = now_s
        self._max_confirmed_count = 0

    @property
    def has_copies(self) -> bool:
        return self.last_check is not None and self.last_check.shortfall is None

    def compute_deadline_s(self, failure_timeout_s: float) -> float:
        return self._timer_started_at_s + compute_handover_timeout_s(failure_timeout_s)

    def restart_timer(self, now_s: float) -> None:
        self._timer_started_at_s = max(self._timer_started_at_s, now_s)

    def record_progress(self, confirmed_count: int, now_s: float) -> None:
        """A restarted process confirms the same copies again, which is no progress.

        All such repetitions together get as much extra time as the first confirmations took.
        """
        if confirmed_count > self._max_confirmed_count:
            self._max_confirmed_count, self._advanced_at_s = confirmed_count, now_s
        copy_duration_s = self._advanced_at_s - self._noticed_at_s
        self.restart_timer(min(now_s, self._advanced_at_s + copy_duration_s))

    def record_check(self, check: CopiesChecked, now_s: float) -> None:
        self.last_check = check
        if check.receiver_count >= REQUIRED_COPY_COUNT:
            self.had_receivers_at_s = now_s

    def describe_remainder(self) -> str:
        """Return why the disk is still needed."""
        if (check := self.last_check) is None or not (check.shortfall or check.has_vote):
            return "no check of its copies has finished"
        vote = "no leader has moved its vote" if check.has_vote else None
        return "; ".join(filter(None, (check.shortfall, vote)))
