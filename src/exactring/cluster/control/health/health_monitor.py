"""The checks that the leader runs on the workers' heartbeats, once per heartbeat interval."""

from exactring.cluster.control.context import Context
from exactring.cluster.control.health.contention import ContentionDetector
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.health.stalls import StallDetector, find_late_senders
from exactring.cluster.control.health.stragglers import StragglerDetector, find_suspended_evictees
from exactring.cluster.control.membership.generation import Generation
from exactring.cluster.control.roster import STALL_LIMIT, Roster

STOP_TIMEOUT_FACTOR = 2 * STALL_LIMIT  # a quarantine comes first, and keeps the steps


class HealthMonitor:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._stalls = StallDetector(context, roster)
        self._contention = ContentionDetector(context, roster)
        self._stragglers: tuple[Generation, StragglerDetector] | None = None
        self._due_at_s = context.now_s
        self.wait_reason: str | None = None  # why no step is made, although no machine is to blame
        self.saving_since_s: float | None = None  # of the oldest save since the last publication
        self._save_counter: tuple[int, int] | None = None  # generation number and save count
        self.idle_s = 0.0  # for which no worker has progressed or computed

    def list_slow_machines(self) -> set[str]:
        """Return the suspects, and the machines that are out for being slow."""
        suspects = self._stragglers[1].slow_machines if self._stragglers else set()
        return suspects.intersection(self._roster.machines).union(self._roster.list_slow_machines())

    def check_workers(self, generation: Generation | None, has_transfers: bool) -> bool:
        """Report the machines that hang or are slow. Return whether generation is deadlocked.

        has_transfers says that workers are copying chunks beside the steps.
        """
        context, roster = self._context, self._roster
        if generation:
            self._time_save(generation)
        if context.now_s < self._due_at_s:
            return False
        self._due_at_s = context.now_s + roster.heartbeats.interval_s
        self._report_findings(self._stalls.find_hung_machines() + find_suspended_evictees(roster))
        self._report_findings(self._contention.find_contended_machines(generation))
        workers = generation.workers if generation else list(roster.workers.values())
        self.idle_s = self._stalls.measure_idle_s(workers)
        self.wait_reason = self._stalls.describe_wait(workers) if generation else None
        if generation is None or not all(map(roster.is_connected, workers)):
            return False
        if self._stragglers is None or self._stragglers[0] is not generation:
            previous = self._stragglers[1] if self._stragglers else None
            self._stragglers = generation, StragglerDetector(context, roster, generation, previous)
        self._report_findings(self._stragglers[1].find_stragglers(has_transfers))
        is_deadlocked = self._stalls.is_deadlocked(generation)
        self._report_findings(find_late_senders(workers) if is_deadlocked else [])
        return is_deadlocked

    def _time_save(self, generation: Generation) -> None:
        counter = generation.number, generation.save_count
        if generation.save_count and counter != self._save_counter:
            self._save_counter, self.saving_since_s = counter, None
        if generation.saves.is_saving and self.saving_since_s is None:
            self.saving_since_s = self._context.now_s

    def _report_findings(self, findings: list[Finding]) -> None:
        spare = self._roster.count_spare_capacity() if findings else None
        for finding in findings:
            self._roster.report_finding(finding, spare)
