"""When a running generation is prepared for its successor, and which joiners enter that."""

import itertools
from collections.abc import Collection

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.findings import Finding
from exactring.cluster.control.generation import Generation
from exactring.cluster.control.losses import EARLY_LOSS_WEIGHT
from exactring.cluster.control.preparation import Preparation
from exactring.cluster.control.roster import Roster, Worker


class Admission:
    """At most one preparation runs. Workers that connect meanwhile wait for the next one."""

    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._numbers = itertools.count()
        self._running: Preparation | None = None
        self._passed: Preparation | None = None  # finished, without the joiners that failed
        # A joiner of these machines failed its probation or was lost during it. So that a crash
        # loop delays nobody else, they are prepared only when there is no other work.
        self._unstable_machines: set[str] = set()

    @property
    def is_preparing(self) -> bool:
        return self._running is not None or self._passed is not None

    def receive_report(self, worker: Worker, report: protocol.Prepared) -> None:
        if self._running:
            self._running.receive_report(worker, report)

    def advance_preparation(
        self, generation: Generation, workers: list[Worker], may_start: bool
    ) -> bool:
        """Return whether the successor of generation is prepared.

        workers are all that are usable now. may_start allows a new preparation to start.
        """
        joiners = [worker for worker in workers if worker not in generation.ranks]
        stable = [w for w in joiners if w.hello.machine.name not in self._unstable_machines]
        if current := self._running or self._passed:
            # A machine that comes back takes its lost replicas, so no other needs to copy them.
            if may_start and stable and not current.joiners:
                self.cancel_preparation()
            removed = set(current.joiners).difference(joiners)
            self._report_losses(removed)
            self._remove_joiners(current, removed)
            if self._running and self._running.is_finished:
                self._finish_preparation(self._running)
        elif may_start and (joiners or generation.has_deferred_moves):
            joiners = stable if stable or generation.has_deferred_moves else joiners
            self._running = Preparation(self._context, generation, joiners, next(self._numbers))
            self._context.log("preparation_started", joiner_count=len(joiners))
        return self._passed is not None

    def cancel_preparation(self) -> None:
        if current := self._running or self._passed:
            current.cancel()
        self._running = self._passed = None

    def end_generation(self) -> None:
        """Drop an unfinished preparation. A finished one serves the next generation."""
        if self._running:
            self.cancel_preparation()

    def list_admitted_joiners(self) -> list[Worker]:
        return self._passed.joiners if self._passed else []

    def take_prepared_chunks(self) -> dict[Worker, list[int]]:
        """Return the chunks that each worker has prepared to hold in the next generation."""
        passed, self._passed = self._passed, None
        return passed.held_chunks if passed else {}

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

    def _finish_preparation(self, preparation: Preparation) -> None:
        failed = set()
        for joiner in preparation.joiners:
            if problem := preparation.find_probation_problem(joiner):
                failed.add(joiner)
                reason = f"it failed its probation: {problem}"
                self._roster.report_finding(Finding(joiner.hello.machine, "unusable", reason))
        self._unstable_machines -= {joiner.hello.machine.name for joiner in preparation.joiners}
        self._remove_joiners(preparation, failed)
        if self._running:
            self._running, self._passed = None, preparation
            self._context.log("preparation_finished", joiner_count=len(preparation.joiners))
