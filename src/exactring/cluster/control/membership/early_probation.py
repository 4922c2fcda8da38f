"""The probation of joiners during a generation's first step.

A preparation starts only after that step. If failures came sooner, no restarted machine would
return, and each failure would make the step longer (journal/bugs/13.16-crashes-shrink-cluster.md).
"""

from collections.abc import Iterator

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.membership.generation import Generation
from exactring.cluster.control.membership.preparation import Preparation
from exactring.cluster.control.roster import Worker


class EarlyProbation:
    """It blames nobody, because the members that a joiner probes may not work yet."""

    def __init__(self, context: Context, numbers: Iterator[int]) -> None:
        """numbers also numbers the preparations."""
        self._context, self._numbers = context, numbers
        self._running: Preparation | None = None
        self._tried: set[Worker] = set()
        self.passed_workers: set[Worker] = set()  # they enter with the next change

    def receive_report(self, worker: Worker, report: protocol.Prepared) -> None:
        if running := self._running:
            running.receive_report(worker, report)
            self._finish_probation(running)

    def advance_probation(
        self, generation: Generation, joiners: list[Worker], may_start: bool
    ) -> None:
        if (running := self._running) is None:
            if may_start and (untried := [item for item in joiners if item not in self._tried]):
                self._tried.update(untried)
                number = next(self._numbers)
                self._running = Preparation(self._context, generation, untried, number, True)
            return
        if lost := set(running.joiners).difference(joiners):
            running.remove_joiners(lost)
        self._finish_probation(running)

    def cancel_probation(self) -> None:
        if self._running:
            self._running.cancel()
        self._running = None

    def forget_workers(self) -> None:
        self._tried, self.passed_workers = set(), set()

    def _finish_probation(self, running: Preparation) -> None:
        if running.is_finished or not running.joiners:
            problems = {item: running.find_probation_problem(item) for item in running.joiners}
            self.passed_workers.update(item for item in problems if problems[item] is None)
            self.cancel_probation()
