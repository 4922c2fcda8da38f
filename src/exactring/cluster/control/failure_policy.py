"""What follows from the failures that workers report: quarantine, a retry, or the job's end."""

from collections import Counter

from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Machine, Roster, Worker
from exactring.cluster.record import Failure
from exactring.errors import InputError

MAX_ERRORS_WITHOUT_PROGRESS = 8


def find_shortage(context: Context, machines: list[Machine]) -> str | None:
    """Return why machines are too few to train, or None if they suffice."""
    workers = [worker for machine in machines for worker in machine.workers.values()]
    computing_count = sum(worker.hello.computes for worker in workers)
    min_workers = context.run.options.min_workers
    if computing_count < min_workers:
        return f"{computing_count} workers are available, fewer than min_workers = {min_workers}"
    if len(machines) < 2:
        return f"saving needs 2 machines, and {len(machines)} is available"
    return None


class FailurePolicy:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._silent_links: list[tuple[Worker, Worker]] = []
        self._input_error_machines: set[str] = set()
        self._failed_generations: set[int] = set()  # all workers may report the same error
        self._saved_step = 0

    def record_saved_step(self, step: int) -> None:
        if step > self._saved_step:
            self._saved_step, self._failed_generations = step, set()

    def record_silent_link(self, worker: Worker, peer: Worker) -> None:
        self._silent_links.append((worker, peer))

    def record_error(self, worker: Worker, failure: Failure, generation: int) -> None:
        """Bad data on one machine costs that machine; on two, it is the data that is bad."""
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

    def avoid_silent_links(self) -> bool:
        """Quarantine one end of each broken link; return whether any machine was quarantined.

        Call it when every worker has answered the survey or timed out: a link to a lost worker
        was not broken.
        """
        roster = self._roster
        links = {
            frozenset((roster.get_machine(left), roster.get_machine(right)))
            for left, right in self._silent_links
            if roster.is_connected(left) and roster.is_connected(right)
        }
        self._silent_links = []
        usable = list(roster.list_usable())
        usable_count = len(usable)
        while links := {link for link in links if len(link) == 2 and link.issubset(usable)}:
            counts = Counter(machine for link in links for machine in link)
            spare = [
                m
                for m in counts
                if not find_shortage(self._context, [u for u in usable if u is not m])
            ]
            if not spare:
                break
            machine = min(spare, key=lambda m: (-counts[m], len(m.workers), m.id))
            peers = sorted(m.id.name for link in links if machine in link for m in link - {machine})
            roster.quarantine(machine, f"its link to {', '.join(peers)} is broken")
            usable.remove(machine)
        return len(usable) < usable_count
