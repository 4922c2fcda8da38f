"""Progress deadlines: for a worker that hangs, and for a generation in which all workers wait."""

import math
from collections import Counter
from collections.abc import Collection

from exactring.cluster.control.context import Context
from exactring.cluster.control.health.disk_stalls import MAX_STALL_SKEW
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.membership.generation import Generation, compute_link_timeout_s
from exactring.cluster.control.roster import STALL_LIMIT, Roster, Worker
from exactring.cluster.protocol import Activity, Heartbeat

# Durations, as multiples of the failure timeout.
MIN_BUSY_LIMIT = 6  # for a thread that uses the processor and finishes nothing
BUSY_STEP_COUNT = 10  # or this many steps, if that is longer
_MAX_NAMED_MACHINES = 3


class StallDetector:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._page_wait_reason: str | None = None
        self._shared_until_s = -math.inf

    def find_hung_machines(self) -> list[Finding]:
        """Return a finding for each machine that cannot work. If most hang, none is to blame."""
        context, roster = self._context, self._roster
        skew_s = MAX_STALL_SKEW * context.timeout_s
        suspects = [w for w in roster.workers.values() if self._find_problem(w.heartbeat, skew_s)]
        if 2 * len({worker.hello.machine for worker in suspects}) > len(roster.machines):
            self._shared_until_s = context.now_s + skew_s
        if context.now_s < self._shared_until_s or roster.disk_stalls.is_shared:
            return []
        problems = {
            worker.hello.machine: problem
            for worker in suspects
            if (problem := self._find_problem(worker.heartbeat))
        }
        return [Finding(machine_id, "hung", problem) for machine_id, problem in problems.items()]

    def measure_idle_s(self, workers: list[Worker]) -> float:
        """Return how long all of workers have neither progressed nor computed."""
        heartbeats = (worker.heartbeat for worker in workers)
        return min(
            (h.blocked_s if h.activity == "working" else h.no_progress_s for h in heartbeats),
            default=0.0,
        )

    def describe_wait(self, workers: list[Worker]) -> str | None:
        """Return what workers have waited for during a whole failure timeout, if they have."""
        timeout_s = self._context.timeout_s
        if any(worker.heartbeat.no_progress_s <= timeout_s for worker in workers):
            self._page_wait_reason = None
            return None
        # It holds until the next progress: a heartbeat may sample a thread between two polls.
        if names := _format_machines(workers, "pages"):
            errors = (f": {w.heartbeat.page_error}" for w in workers if w.heartbeat.page_error)
            self._page_wait_reason = f"waiting for dataset pages on {names}{next(errors, '')}"
        if self._page_wait_reason or self.measure_idle_s(workers) <= timeout_s:
            return self._page_wait_reason
        names = _format_machines(workers, "working")
        return f"the training thread is blocked on {names}" if names else None

    def is_deadlocked(self, generation: Generation) -> bool:
        """Return whether all workers of generation wait for each other."""
        context, workers = self._context, generation.workers
        limit_s = STALL_LIMIT * compute_link_timeout_s(context, generation.members)
        activities = {worker.heartbeat.activity for worker in workers}
        if "peers" not in activities or not activities <= {"peers", "idle"}:
            return False
        return min(self.measure_idle_s(workers), context.now_s - generation.started_at_s) > limit_s

    def _find_problem(self, heartbeat: Heartbeat, skew_s: float = 0.0) -> str | None:
        """skew_s shortens each limit, because the heartbeats of a shared hang arrive apart."""
        timeout_s = self._context.timeout_s
        if heartbeat.lacks_descriptors:
            return "it has no free file descriptors"
        if heartbeat.store_problem:
            return heartbeat.store_problem
        if heartbeat.blocked_s + skew_s > STALL_LIMIT * timeout_s:
            return "its training thread is blocked"
        if heartbeat.activity == "working" and heartbeat.step_s:
            limit_s = max(MIN_BUSY_LIMIT * timeout_s, BUSY_STEP_COUNT * heartbeat.step_s)
            if heartbeat.no_progress_s + skew_s > limit_s:
                return "its training thread makes no progress"
        return None


def format_names(names: Collection[str]) -> str:
    listed, rest_count = sorted(names)[:_MAX_NAMED_MACHINES], len(names) - _MAX_NAMED_MACHINES
    return ", ".join(listed) + f" and {rest_count} more" * (rest_count > 0)


def _format_machines(workers: list[Worker], activity: Activity) -> str:
    return format_names({w.hello.machine.name for w in workers if w.heartbeat.activity == activity})


def find_late_senders(workers: list[Worker]) -> list[Finding]:
    """Blame the worker that has not sent the earliest frame whose inputs have arrived, if any."""
    missing_counts: Counter[tuple[int, int, int]] = Counter()
    for worker in workers:
        for collective, phase, rank in worker.heartbeat.missing_frames:
            if rank < len(workers):
                own_frames = workers[rank].heartbeat.missing_frames
                if not own_frames or own_frames[0][:2] > (collective, phase):
                    missing_counts[collective, phase, rank] += 1
    earliest = min(
        missing_counts, key=lambda frame: (frame[:2], -missing_counts[frame]), default=None
    )
    if earliest is None:
        return []
    reason = "it did not send a frame that the others wait for"
    return [Finding(workers[earliest[2]].hello.machine, "late_sender", reason)]
