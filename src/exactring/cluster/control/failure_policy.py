"""What follows from the failures that workers report: quarantine, a retry, or the job's end."""

import heapq

from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Machine, Roster, Worker
from exactring.cluster.record import Failure
from exactring.errors import InputError

MAX_ERRORS_WITHOUT_PROGRESS = 8


def find_shortage(context: Context, machines: list[Machine]) -> str | None:
    """Return why machines are too few to train, or None if they suffice."""
    computing_count = sum(map(_count_computing_workers, machines))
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
        roster, peers = self._roster, self._take_broken_links()
        if not peers:
            return False
        machine_count = len(roster.list_usable())
        worker_count = sum(map(_count_computing_workers, roster.list_usable()))
        min_workers, has_quarantined = self._context.run.options.min_workers, False
        # The machine with the most broken links goes first. An entry whose count is out of date
        # is queued again.
        queue = [(-len(others), len(m.workers), m.id) for m, others in peers.items()]
        heapq.heapify(queue)
        while queue and machine_count > 2:
            negated_count, _, machine_id = heapq.heappop(queue)
            machine = roster.machines[machine_id.name]
            others, lost_count = peers[machine], _count_computing_workers(machine)
            if not others or worker_count - lost_count < min_workers:
                continue
            if len(others) != -negated_count:
                heapq.heappush(queue, (-len(others), len(machine.workers), machine.id))
                continue
            names = ", ".join(sorted(other.id.name for other in others))
            roster.quarantine(machine, f"its link to {names} is broken")
            for other in others:
                peers[other].remove(machine)
            machine_count, worker_count = machine_count - 1, worker_count - lost_count
            has_quarantined = True
        return has_quarantined

    def _take_broken_links(self) -> dict[Machine, set[Machine]]:
        """Return, for each usable machine, the usable ones to which its link was silent."""
        roster, links, self._silent_links = self._roster, self._silent_links, []
        peers: dict[Machine, set[Machine]] = {}
        for link in links:
            if all(map(roster.is_connected, link)):
                left, right = map(roster.get_machine, link)
                if left is not right and roster.is_usable(left) and roster.is_usable(right):
                    peers.setdefault(left, set()).add(right)
                    peers.setdefault(right, set()).add(left)
        return peers


def _count_computing_workers(machine: Machine) -> int:
    return sum(worker.hello.computes for worker in machine.workers.values())
