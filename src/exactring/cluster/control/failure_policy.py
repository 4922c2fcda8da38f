"""What follows from the errors that workers report: quarantine, a retry, or the job's end."""

from collections import Counter

from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Machine, Roster, Worker, count_computing_workers
from exactring.cluster.record import Failure
from exactring.errors import InputError

MAX_ERRORS_WITHOUT_PROGRESS = 8
MAX_EARLY_LOSSES = 3  # in a row, of one worker, which then counts as being in a crash loop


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
        self._input_error_machines: set[str] = set()
        self._early_loss_counts: Counter[tuple[str, int]] = Counter()  # by machine and worker index
        self._saved_step = 0
        # These two count since the saved step last advanced.
        self._failed_generations: set[int] = set()  # all workers may report the same error
        self._failed_machines: set[str] = set()

    def record_saved_step(self, step: int) -> None:
        if step > self._saved_step:
            self._saved_step, self._failed_generations = step, set()
            self._failed_machines.clear()

    def record_error(self, worker: Worker, failure: Failure, generation: int) -> None:
        """Retry after an error that no machine is known to have caused.

        An input error quarantines the reporting machine, whose copy of the data may be damaged.
        If a second machine reports one too, the data itself is bad, and the job fails.
        """
        machine = self._roster.get_machine(worker)
        self._failed_generations.add(generation)
        is_fatal = len(self._failed_generations) >= MAX_ERRORS_WITHOUT_PROGRESS
        if failure.exit_code == InputError.exit_code:
            self._input_error_machines.add(machine.id.name)
            self._roster.quarantine(machine, failure.message)
            is_short = find_shortage(self._context, self._roster.list_usable()) is not None
            is_fatal = is_short or len(self._input_error_machines) >= 2
        if is_fatal:
            self._context.fail(failure.exit_code, failure.message)

    def record_machine_error(self, worker: Worker, failure: Failure, generation: int) -> None:
        """Quarantine the machine. The job fails only if most machines keep having errors."""
        roster, machine = self._roster, self._roster.get_machine(worker)
        self._failed_machines.add(machine.id.name)
        is_common = 2 * len(self._failed_machines) > len(roster.machines)
        # No other machine can join a local cluster, so a pause would never end.
        is_needed = bool(self._context.run.expected_machines) and not roster.can_spare(machine)
        if is_common or is_needed:
            self.record_error(worker, failure, generation)
        else:
            roster.quarantine(machine, f"it failed with {failure.message}")

    def record_early_loss(self, worker: Worker) -> None:
        """worker was lost before its first step. A crash loop would end every generation."""
        key = worker.hello.machine.name, worker.hello.worker_index
        self._early_loss_counts[key] += 1
        if self._early_loss_counts[key] >= MAX_EARLY_LOSSES:
            reason = f"a worker was lost {self._early_loss_counts[key]} times before its first step"
            self._roster.quarantine_by_id(worker.hello.machine, reason, is_optional=True)

    def forget_losses(self, worker: Worker) -> None:
        self._early_loss_counts.pop((worker.hello.machine.name, worker.hello.worker_index), None)
