"""How long recovery waits: for workers to return, for more joiners, and for missing disks."""

from exactring.cluster.control.context import Context
from exactring.cluster.control.membership.generation import Generation
from exactring.cluster.control.roster import Roster

# Durations, as multiples of the failure timeout.
RESTART_WAIT = 0.1  # for more joiners, or for a killed worker that the others cannot do without
RECONNECT_WAIT = 0.5  # the same while a new leader lacks chunks, or to keep unsaved steps
MAX_SETTLE_WAIT = 12
MISSING_CHUNK_WAIT = 2  # before recomputing, or repairing checkpoints during a pause
FIRST_RETRY_DELAY = 0.01


class RecoveryTimers:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._idle_since_s = context.now_s  # the term's start, or the last generation's end
        self._incomplete_since_s: float | None = None
        self._failed_start_count, self._last_start_s = 0, context.now_s

    def record_generation_end(self, generation: Generation) -> None:
        self._idle_since_s, self._last_start_s = self._context.now_s, generation.started_at_s
        self._failed_start_count = 0 if generation.is_training else self._failed_start_count + 1

    @property
    def is_backing_off(self) -> bool:
        """Generations keep failing before their first step, so their starts are spaced out."""
        waited = (self._context.now_s - self._last_start_s) / self._context.timeout_s
        retry_delay = min(1, FIRST_RETRY_DELAY * 2 ** min(self._failed_start_count, 9))
        return self._failed_start_count > 1 and waited < retry_delay

    @property
    def have_machines_stopped_returning(self) -> bool:
        quiet_s = self._context.now_s - self._roster.changed_at_s
        return quiet_s >= MISSING_CHUNK_WAIT * self._context.timeout_s

    def is_settled(self, worker_count: int, has_state: bool) -> bool:
        """Return whether to start with worker_count workers instead of waiting for more."""
        context, roster = self._context, self._roster
        waited = (context.now_s - self._idle_since_s) / context.timeout_s
        quiet = (context.now_s - roster.changed_at_s) / context.timeout_s
        is_quiet = quiet >= (RESTART_WAIT if has_state else RECONNECT_WAIT)
        return is_quiet or waited >= MAX_SETTLE_WAIT or self._has_all_workers(worker_count)

    def may_discard_unsaved_steps(self, worker_count: int) -> bool:
        """Return whether to stop waiting for the workers that hold the rest of an unsaved step.

        After a partition they return up to one connect timeout apart (journal/reconnection.md).
        """
        context = self._context
        quiet_s = context.now_s - max(self._roster.changed_at_s, self._idle_since_s)
        is_quiet = quiet_s >= RECONNECT_WAIT * context.timeout_s
        return self._has_all_workers(worker_count) or is_quiet or self.poll_missing_chunk_timeout()

    def is_join_due(self, generation: Generation) -> bool:
        context = self._context
        is_quiet = context.now_s - self._roster.changed_at_s >= RESTART_WAIT * context.timeout_s
        is_overdue = context.now_s - generation.started_at_s >= MAX_SETTLE_WAIT * context.timeout_s
        return is_quiet or is_overdue

    def poll_missing_chunk_timeout(self) -> bool:
        """Start the timer for missing chunks unless it runs; return whether it has expired."""
        context = self._context
        if self._incomplete_since_s is None:
            self._incomplete_since_s = context.now_s
        return context.now_s - self._incomplete_since_s >= MISSING_CHUNK_WAIT * context.timeout_s

    def reset_missing_chunk_timeout(self) -> None:
        self._incomplete_since_s = None

    def _has_all_workers(self, worker_count: int) -> bool:
        if worker_count < self._roster.largest_ring_size:
            return False
        machines = self._roster.machines.values()
        declared_count = sum(m.choose_worker().hello.machine_worker_count for m in machines)
        return worker_count >= declared_count
