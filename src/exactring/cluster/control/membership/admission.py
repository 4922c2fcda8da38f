"""When a running generation is prepared for its successor, and which joiners enter that."""

import itertools
import math
from collections import deque
from collections.abc import Collection

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.health.losses import EARLY_LOSS_WEIGHT
from exactring.cluster.control.membership.early_probation import EarlyProbation
from exactring.cluster.control.membership.generation import Generation, Successor
from exactring.cluster.control.membership.preparation import Preparation
from exactring.cluster.control.roster import Roster, Worker, is_copying_ledger

# A join is postponed if the joiners would need this long to make up for their generation change,
MIN_AMORTIZATION_TIME_IN_TIMEOUTS = 12
# and for at most this long after the last failure, since failures tend to follow each other.
MAX_POSTPONEMENT_IN_TIMEOUTS = 18
MAX_POSTPONEMENT_S = 90.0  # a longer failure timeout does not spread the failures further
# While failures recur, a prefetched join is held for this many of their intervals after the last.
MAX_HOLD_IN_FAILURE_INTERVALS = 2
FAILURE_INTERVAL_COUNT = 3  # the longest of these counts, since one cause can end two generations


class Admission:
    """At most one preparation runs. Workers that connect meanwhile wait for the next one.

    A postponed join is only a probation. Its joiners enter with the next change that a failure
    forces, or are prepared again when the postponement ends (journal/membership-changes.md).
    A held join is prefetched as well, and also enters with that change (journal/held-joins.md).
    Neither delays a missing replica (journal/bugs/KB43-lost-replicas-wait.md).
    """

    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._numbers = itertools.count()
        self.early_probation = EarlyProbation(context, self._numbers)
        self._running: Preparation | None = None
        self._passed: Preparation | None = None  # finished, without the joiners that failed
        # A joiner of these machines failed its probation or was lost during it. So that a crash
        # loop delays nobody else, they are prepared only when there is no other work.
        self._unstable_machines: set[str] = set()
        # The joiners of the last join that was not postponed, and those that connected during it.
        self._batch: set[Worker] = set()
        self._is_change_due = False
        self._failed_at_s = -math.inf  # the last end of a generation that was not prepared
        self._failure_intervals_s: deque[float] = deque(maxlen=FAILURE_INTERVAL_COUNT)
        self._is_held = False  # _passed waits for the next failure
        self._started_at_s = self._preparation_s = 0.0  # of the last preparation

    @property
    def is_preparing(self) -> bool:
        current = self._running or self._passed
        return current is not None and not (current.is_postponed or self._is_held)

    def receive_report(self, worker: Worker, report: protocol.Prepared) -> None:
        if self._running:
            self._running.receive_report(worker, report)
        self.early_probation.receive_report(worker, report)

    def advance_early_probation(
        self, generation: Generation, workers: list[Worker], may_start: bool
    ) -> None:
        """The arguments are as in advance_preparation. A preparation replaces this probation."""
        joiners = [
            worker
            for worker in workers
            if worker not in generation.ranks
            and worker.hello.machine.name not in self._unstable_machines
            and self._has_ledger(worker)
        ]
        may_start &= not (self._running or self._passed)
        self.early_probation.advance_probation(generation, joiners, may_start)

    def advance_preparation(
        self, generation: Generation, workers: list[Worker], may_start: bool, is_urgent: bool
    ) -> bool:
        """Return whether the successor of generation is prepared.

        workers are all that are usable now. may_start allows a new preparation to start, and
        is_urgent forbids postponing it.
        """
        joiners = [worker for worker in workers if worker not in generation.ranks]
        joiners = joiners if is_urgent else list(filter(self._has_ledger, joiners))
        stable = [w for w in joiners if w.hello.machine.name not in self._unstable_machines]
        may_postpone = not (is_urgent or generation.has_deferred_moves)
        is_postponed = may_postpone and self._is_join_postponed(generation, joiners)
        may_hold = may_postpone and self._is_join_held(generation, joiners)
        if current := self._running or self._passed:
            # A machine that comes back takes its lost replicas, so no other needs to copy them.
            is_extensible = not current.joiners or (current.is_postponed and not self._running)
            is_extensible |= self._is_held and may_hold and self._has_time_to_prepare()
            has_new_joiners = is_extensible and not set(current.joiners).issuperset(stable)
            if may_start and (has_new_joiners or (current.is_postponed and not is_postponed)):
                self.cancel_preparation()
            removed = set(current.joiners).difference(joiners)
            self._report_losses(removed)
            self._remove_joiners(current, removed)
            if self._running and self._running.is_finished:
                self._finish_phase(self._running, opens_links=not (is_urgent or may_hold))
        elif may_start and (joiners or generation.are_moves_due):
            joiners = stable if stable or generation.are_moves_due else joiners
            self.early_probation.cancel_probation()
            number, self._started_at_s = next(self._numbers), self._context.now_s
            self._running = Preparation(self._context, generation, joiners, number, is_postponed)
            self._context.log(
                "preparation_started", joiner_count=len(joiners), is_postponed=is_postponed
            )
        if (current := self._running or self._passed) and not current.is_postponed:
            self._batch = set(joiners)
        is_prepared = self._passed is not None and not self._passed.is_postponed
        self._is_held = is_prepared and may_hold and not self._is_change_due
        self._is_change_due = is_prepared and not self._is_held
        return self._is_change_due

    def cancel_preparation(self) -> None:
        self.early_probation.cancel_probation()
        if current := self._running or self._passed:
            current.cancel()
        self._running = self._passed = None

    def end_generation(self) -> None:
        """Drop an unfinished preparation. A finished one serves the next generation."""
        if not self._is_change_due:
            self._failure_intervals_s.append(self._context.now_s - self._failed_at_s)
            if self._failure_intervals_s[-1] > self._max_postponement_s:
                self._failure_intervals_s.clear()
            self._failed_at_s = self._context.now_s
        self._is_change_due = self._is_held = False
        self.early_probation.cancel_probation()
        if self._running:
            self.cancel_preparation()

    def list_admitted_joiners(self) -> list[Worker]:
        return self._passed.joiners if self._passed else []

    def take_successor(self) -> Successor | None:
        self.early_probation.forget_workers()
        passed, self._passed = self._passed, None
        return passed.describe_successor() if passed and not passed.is_postponed else None

    def _has_ledger(self, joiner: Worker) -> bool:
        """Copying a long ledger would slow the joiner's first steps, and so all others'."""
        current = self._running or self._passed
        is_prepared = current is not None and joiner in current.held_chunks
        return is_prepared or not is_copying_ledger(self._context, self._roster.get_machine(joiner))

    @property
    def _max_postponement_s(self) -> float:
        return min(MAX_POSTPONEMENT_IN_TIMEOUTS * self._context.timeout_s, MAX_POSTPONEMENT_S)

    def _is_join_postponed(self, generation: Generation, joiners: list[Worker]) -> bool:
        if self._context.now_s - self._failed_at_s > self._max_postponement_s:
            return False
        min_time_s = MIN_AMORTIZATION_TIME_IN_TIMEOUTS * self._context.timeout_s
        return self._compute_amortization_time_s(generation, joiners) >= min_time_s

    def _is_join_held(self, generation: Generation, joiners: list[Worker]) -> bool:
        """A failure is expected before joiners would have made up for a change of their own."""
        interval_s = max(self._failure_intervals_s, default=0.0)
        hold_s = min(MAX_HOLD_IN_FAILURE_INTERVALS * interval_s, self._max_postponement_s)
        if self._context.leaving_machines or self._context.now_s >= self._failed_at_s + hold_s:
            return False
        return self._compute_amortization_time_s(generation, joiners) >= interval_s

    def _has_time_to_prepare(self) -> bool:
        """A failure would cancel the new preparation, and then no joiner enters."""
        expected_at_s = self._failed_at_s + min(self._failure_intervals_s, default=0.0)
        return self._context.now_s + 2 * self._preparation_s < expected_at_s

    def _compute_amortization_time_s(self, generation: Generation, joiners: list[Worker]) -> float:
        batch = joiners if self._batch.isdisjoint(joiners) else self._batch.union(joiners)
        member_ratio = len(generation.workers) / max(1, len(batch))
        return self._roster.policy.change_duration_s * member_ratio

    def _report_losses(self, joiners: Collection[Worker]) -> None:
        roster, reason = self._roster, "it was lost repeatedly during its probation"
        lost = {joiner.hello.machine for joiner in joiners if not roster.is_connected(joiner)}
        for machine_id in sorted(lost):
            weight = EARLY_LOSS_WEIGHT / len(lost)
            roster.report_finding(Finding(machine_id, "flapping", reason, weight))

    def _remove_joiners(self, preparation: Preparation, joiners: Collection[Worker]) -> None:
        """The other joiners go on: in a large cluster, every batch may lose some."""
        if joiners:
            self._unstable_machines.update(joiner.hello.machine.name for joiner in joiners)
            preparation.remove_joiners(joiners)
            if not preparation.joiners:
                self.cancel_preparation()

    def _finish_phase(self, preparation: Preparation, opens_links: bool) -> None:
        if not preparation.is_connecting:
            self._finish_probation(preparation)
            if self._running and opens_links:
                preparation.request_links(next(self._numbers))
        if self._running and preparation.is_finished:
            self._running, self._passed = None, preparation
            self._preparation_s = self._context.now_s - self._started_at_s
            self._context.log("preparation_finished", joiner_count=len(preparation.joiners))

    def _finish_probation(self, preparation: Preparation) -> None:
        failed = set()
        for joiner in preparation.joiners:
            if problem := preparation.find_probation_problem(joiner):
                failed.add(joiner)
                reason = f"it failed its probation: {problem}"
                self._roster.report_finding(Finding(joiner.hello.machine, "unusable", reason))
        self._unstable_machines -= {joiner.hello.machine.name for joiner in preparation.joiners}
        self.early_probation.passed_workers -= failed
        self._remove_joiners(preparation, failed)
