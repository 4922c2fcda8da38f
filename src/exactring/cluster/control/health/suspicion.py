"""Finding the workers that a stalled step waits for, long before the failure timeout.

A suspect only loses its part in the steps, which cannot change a hash. Its vote, its replicas and
its blame still follow the failure timeout. journal/suspicion.md explains the constants.
"""

from collections.abc import Iterable

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.events import TICK_INTERVAL_S
from exactring.cluster.control.health.heartbeats import INTERVAL_PER_WORKER_S

MIN_TIMEOUT_S = 0.3  # above one retransmission of TCP
STALL_FACTOR = 3  # the timeout, as a multiple of the longest recent delay of an answer
BACKOFF_FACTOR = 2.5  # by which the timeout grows when a suspect answers
# Half-lives, as multiples of the failure timeout.
STALL_HALF_LIFE = 12
BACKOFF_HALF_LIFE = 2
_MAX_COUNTED_TICK_GAP_S = 2 * TICK_INTERVAL_S  # for the rest of a gap, the leader itself stalled


class _DecayingMaximum:
    def __init__(self, context: Context, half_life_in_timeouts: float) -> None:
        self._context, self._half_life_s = context, half_life_in_timeouts * context.timeout_s
        self._value, self._updated_at_s = 0.0, context.now_s

    def compute_value(self) -> float:
        age_s = self._context.now_s - self._updated_at_s
        return float(self._value * 0.5 ** (age_s / self._half_life_s))

    def add_sample(self, sample: float) -> None:
        self._value, self._updated_at_s = max(sample, self.compute_value()), self._context.now_s


class SuspicionDetector:
    """Pings workers in rounds. It names each worker by its connection id."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self.suspects: dict[int, float] = {}  # with the time of the unanswered Ping
        self._pending_ids: set[int] = set()
        self._round_size = 0
        self._pinged_at_s = self._next_round_at_s = context.now_s
        self._quiet_s = 0.0  # for which the leader has run since the round's last answer
        self._backed_off_round_s: float | None = None
        self._stall_s = _DecayingMaximum(context, STALL_HALF_LIFE)
        self._backoff_s = _DecayingMaximum(context, BACKOFF_HALF_LIFE)

    def compute_timeout_s(self) -> float:
        stall_timeout_s = STALL_FACTOR * self._stall_s.compute_value()
        return max(MIN_TIMEOUT_S, stall_timeout_s, self._backoff_s.compute_value())

    def start_round(self, connection_ids: Iterable[int]) -> None:
        """Ping connection_ids, unless a round is under way or would exceed the heartbeats' rate."""
        context = self._context
        if self._pending_ids or context.now_s < self._next_round_at_s:
            return
        pinged_ids = [item for item in connection_ids if item not in self.suspects]
        for connection_id in pinged_ids:
            context.send(connection_id, protocol.Ping())
        self._pending_ids, self._round_size = set(pinged_ids), len(pinged_ids)
        self._pinged_at_s, self._quiet_s = context.now_s, 0.0
        self._next_round_at_s = context.now_s + INTERVAL_PER_WORKER_S * len(pinged_ids)

    def receive_pong(self, connection_id: int, change_duration_s: float) -> None:
        """Adapt the timeout. A pause that outlasts two changes of generation is not a stall."""
        now_s = self._context.now_s
        if connection_id in self._pending_ids:
            self._pending_ids.remove(connection_id)
            self._stall_s.add_sample(min(now_s - self._pinged_at_s, self.compute_timeout_s()))
            self._quiet_s = 0.0
        elif (pinged_at_s := self.suspects.pop(connection_id, None)) is not None:
            delay_s, timeout_s = now_s - pinged_at_s, self.compute_timeout_s()
            if pinged_at_s != self._backed_off_round_s:
                self._backed_off_round_s = pinged_at_s
                self._backoff_s.add_sample(BACKOFF_FACTOR * timeout_s)
                if delay_s < 2 * (timeout_s + change_duration_s):
                    self._stall_s.add_sample(delay_s)

    def remove_worker(self, connection_id: int) -> None:
        self._pending_ids.discard(connection_id)
        self.suspects.pop(connection_id, None)

    def count_tick(self, gap_s: float) -> list[int]:
        """Return the new suspects: a minority that stays silent after all others have answered."""
        self._quiet_s += min(gap_s, _MAX_COUNTED_TICK_GAP_S)
        is_minority = 0 < 2 * len(self._pending_ids) < self._round_size
        if not is_minority or self._quiet_s <= self.compute_timeout_s():
            return []
        suspect_ids, self._pending_ids = sorted(self._pending_ids), set()
        self.suspects |= dict.fromkeys(suspect_ids, self._pinged_at_s)
        return suspect_ids
