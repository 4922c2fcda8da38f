"""How often the leader and its workers exchange heartbeats, and how long silence may last.

A small message costs a coordinator up to 0.5 ms on a virtual machine, so the rate of heartbeats
is bounded and their timeouts grow with the cluster (journal/voters.md).
"""

import math
from collections.abc import Collection

from exactring.cluster import protocol
from exactring.cluster.control.context import Context

# Durations, as multiples of the failure timeout.
HEARTBEAT_INTERVAL = 0.2
CONGESTED_TIMEOUT_FACTOR = 4

INTERVAL_PER_WORKER_S = 0.003  # at most 333 heartbeats a second arrive
MIN_INTERVALS_PER_TIMEOUT = 3.3
INTERVALS_PER_LEADER_TIMEOUT = 5  # for which a worker waits before it looks for another leader
MAX_SENT_PER_PASS = 256  # so that a broadcast does not hold up readers
MIN_CONGESTED_WORKER_COUNT = 32  # fewer workers cannot overload a coordinator
# Beyond this many machines, packets can be seconds late, so the timeouts grow with the cluster.
LARGE_CLUSTER_MACHINE_COUNT = 256


class Heartbeats:
    def __init__(self, context: Context) -> None:
        self._context = context
        # Between a worker's heartbeats, as last announced and before that.
        self.interval_s = self._previous_interval_s = HEARTBEAT_INTERVAL * context.timeout_s
        self._leader_interval_s = self.interval_s
        self._due_at_s = self._congested_until_s = context.now_s
        self._unsent_ids: list[int] = []
        self.probes_disks = False

    def create_welcome(self) -> protocol.Welcome:
        intervals_s = self.interval_s, self._leader_interval_s
        return protocol.Welcome(self._context.timeout_s, *intervals_s, self.probes_disks)

    def send_due(self, connection_ids: Collection[int]) -> None:
        """Send the leader's heartbeats, in a large cluster at half the workers' rate."""
        context = self._context
        if context.now_s >= self._due_at_s and not self._unsent_ids:
            min_interval_s = HEARTBEAT_INTERVAL * context.timeout_s
            size_interval_s = INTERVAL_PER_WORKER_S * len(connection_ids)
            self._previous_interval_s = self.interval_s
            self.interval_s = max(min_interval_s, size_interval_s)
            self._leader_interval_s = max(min_interval_s, 2 * size_interval_s)
            self._due_at_s = context.now_s + self._leader_interval_s
            self._unsent_ids = list(connection_ids)
        welcome = self.create_welcome()
        for connection_id in self._unsent_ids[:MAX_SENT_PER_PASS]:
            context.send(connection_id, welcome)
        del self._unsent_ids[:MAX_SENT_PER_PASS]

    def choose_timeout_s(self, heard_at_s: Collection[float], machine_count: int) -> float:
        """Return for how long a worker may be silent; heard_at_s has each one's last message.

        A leader cannot see a backlog in front of its sockets, except as most workers' silence.
        """
        context = self._context
        timeout_s = max(
            context.timeout_s * math.sqrt(max(1, machine_count / LARGE_CLUSTER_MACHINE_COUNT)),
            MIN_INTERVALS_PER_TIMEOUT * max(self.interval_s, self._previous_interval_s),
        )
        if len(heard_at_s) >= MIN_CONGESTED_WORKER_COUNT:
            oldest_s = context.now_s - timeout_s / 2
            if 2 * sum(time_s < oldest_s for time_s in heard_at_s) > len(heard_at_s):
                self._congested_until_s = context.now_s + context.timeout_s
        is_congested = context.now_s < self._congested_until_s
        return max(timeout_s, CONGESTED_TIMEOUT_FACTOR * context.timeout_s * is_congested)
