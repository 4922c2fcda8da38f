"""What follows from the errors that workers report: quarantine, a retry, or the job's end."""

import math
import os
from collections.abc import Callable

from exactring.cluster.control.context import Context
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.roster import Machine, Roster, Worker, count_computing_workers
from exactring.errors import InputError
from exactring.storage.commit_record import Failure, MachineId

MAX_ERRORS_WITHOUT_PROGRESS = 8


def find_shortage(context: Context, machines: list[Machine]) -> str | None:
    """Return why machines are too few to train, or None if they suffice."""
    computing_count = sum(map(count_computing_workers, machines))
    min_workers = context.run.options.min_workers
    if computing_count < min_workers:
        return f"{computing_count} workers are available, fewer than min_workers = {min_workers}"
    if len(machines) < 2:
        return f"saving needs 2 machines, and {len(machines)} is available"
    return None


class FailurePolicy:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._saved_step = 0
        # These three count since the saved step last advanced.
        self._input_error_machines: set[str] = set()
        self._failed_generations: set[int] = set()  # all workers may report the same error
        self._failed_machines: set[str] = set()
        # The reasons for the quarantines of machines that lacked the data for a recomputation.
        self._data_problems: dict[MachineId, str] = {}
        self._holders_checked_at_s = -math.inf

    def record_saved_step(self, step: int) -> None:
        if step > self._saved_step:
            self._saved_step, self._failed_generations = step, set()
            self._failed_machines.clear()
            self._input_error_machines.clear()

    def record_error(self, worker: Worker, failure: Failure, generation: int) -> None:
        """Retry after an error that no machine is known to have caused.

        An input error quarantines the reporting machine, whose copy of the data may be damaged.
        If a second machine reports one too, the data itself is bad, and the job fails. A
        transient error only quarantines, so the job pauses while too many machines have it.
        """
        machine = self._roster.get_machine(worker)
        if failure.exit_code == os.EX_TEMPFAIL or (
            failure.exit_code == InputError.exit_code and self._can_wait_for_holders()
        ):
            self._roster.report_finding(Finding(machine.id, "unusable", failure.message))
            if (
                self._can_wait_for_holders()
                and self._roster.find_quarantine(machine) == failure.message
            ):
                self._data_problems[machine.id] = failure.message
            return
        self._failed_generations.add(generation)
        is_fatal = len(self._failed_generations) >= MAX_ERRORS_WITHOUT_PROGRESS
        if failure.exit_code == InputError.exit_code:
            self._input_error_machines.add(machine.id.name)
            self._roster.report_finding(Finding(machine.id, "unusable", failure.message))
            is_short = find_shortage(self._context, self._roster.list_usable()) is not None
            is_local = bool(self._context.run.expected_machines)  # its machines share one dataset
            is_fatal = (is_short and is_local) or len(self._input_error_machines) >= 2
        if is_fatal:
            self._context.fail(failure.exit_code, failure.message)

    def readmit_holders(self, has_saved_step: Callable[[list[Machine]], bool]) -> None:
        """End the quarantines for missing data if those machines make recomputing needless."""
        context, roster = self._context, self._roster
        if (
            not self._data_problems
            or context.now_s < self._holders_checked_at_s + context.timeout_s
        ):
            return
        self._holders_checked_at_s = context.now_s
        machines = [
            machine
            for machine_id, problem in self._data_problems.items()
            if (machine := roster.find_machine(machine_id))
            and roster.find_quarantine(machine) == problem
        ]
        if machines and has_saved_step([*roster.list_usable(), *machines]):
            for machine in machines:
                roster.policy.mark_optional(machine.id)
            roster.lift_optional_quarantines({machine.id for machine in machines})

    def _can_wait_for_holders(self) -> bool:
        """A run that has saved its last step reads data only to recompute absent chunks."""
        run = self._context.run
        last_step = min(run.job.steps, run.options.until_step or run.job.steps)
        return self._saved_step >= last_step and not run.expected_machines

    def record_machine_error(self, worker: Worker, failure: Failure, generation: int) -> None:
        """Quarantine the machine. The job fails only if most machines keep having errors."""
        roster, machine = self._roster, self._roster.get_machine(worker)
        self._failed_machines.add(machine.id.name)
        is_common = 2 * len(self._failed_machines) > len(roster.machines)
        finding = Finding(machine.id, "error", f"it failed with {failure.message}")
        if is_common or not roster.report_finding(finding):
            self.record_error(worker, failure, generation)
