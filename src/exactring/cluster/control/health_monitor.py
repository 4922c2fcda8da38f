"""The checks that the leader runs on the workers' heartbeats, once per heartbeat interval."""

import math

from exactring.cluster.control.context import Context
from exactring.cluster.control.generation import Generation
from exactring.cluster.control.roster import STALL_LIMIT, Roster
from exactring.cluster.control.stalls import StallDetector
from exactring.cluster.control.stragglers import StragglerDetector

STOP_TIMEOUT = 2 * STALL_LIMIT  # failure timeouts; a quarantine comes first, and keeps the steps


class HealthMonitor:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._stalls = StallDetector(context, roster)
        self._stragglers: tuple[Generation, StragglerDetector] | None = None
        self._due_at_s, self._evicted_at_s = context.now_s, -math.inf
        self.wait_reason: str | None = None  # why no step is made, although no machine is to blame
        self.idle_s = 0.0  # for which no worker has progressed or computed

    def list_slow_machines(self) -> set[str]:
        """Return the suspects, and the machines that are out for being slow."""
        suspects = self._stragglers[1].slow_machines if self._stragglers else set()
        return suspects.union(self._roster.list_slow_machines())

    def check_workers(self, generation: Generation | None, has_transfers: bool) -> bool:
        """Quarantine the machines that hang or are slow. Return whether generation is deadlocked.

        has_transfers says that workers are copying chunks beside the steps.
        """
        context, roster = self._context, self._roster
        if context.now_s < self._due_at_s:
            return False
        self._due_at_s = context.now_s + roster.heartbeats.interval_s
        self._stalls.quarantine_hung_machines()
        workers = generation.workers if generation else list(roster.workers.values())
        self.idle_s = self._stalls.measure_idle_s(workers)
        self.wait_reason = self._stalls.describe_wait(workers) if generation else None
        if generation is None or not all(map(roster.is_connected, workers)):
            self._stragglers = None
            return False
        if self._stragglers is None or self._stragglers[0] is not generation:
            self._stragglers = (
                generation,
                StragglerDetector(context, roster, generation, self._evicted_at_s),
            )
        self._stragglers[1].evict_stragglers(has_transfers)
        self._evicted_at_s = self._stragglers[1].evicted_at_s
        return self._stalls.detect_deadlock(generation)
