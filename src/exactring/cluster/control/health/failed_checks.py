"""What follows from a failed integrity check: events, closer checks, blame and exclusion."""

from collections.abc import Collection, Iterable

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.roster import Roster, Worker
from exactring.storage.commit_record import MachineId

RECOMPUTED_STEP_COUNT = 16  # after a failed check, so that a faulty core shows again soon
# Only a recomputed step can blame a core. If the fault recurs later, the range grows to reach it.
_GROWTH_FACTOR, _MAX_RECOMPUTED_STEP_COUNT = 4, 4096


class FailedChecks:
    """Many workers report one failure, so each counts once per generation."""

    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._failed_generation = self._blamed_generation = -1
        self._last_range = range(0)  # of the steps to recompute after the last failure
        self._first_generations: dict[str, int] = {}  # by message
        self.restarted_workers: set[Worker] = set()  # until they have disconnected

    def record_failure(self, generation: int, saved_step: int) -> None:
        context = self._context
        if generation != self._failed_generation:
            self._failed_generation = generation
            context.failed_check_count += 1
            count = RECOMPUTED_STEP_COUNT
            if self._last_range.start == saved_step + 1:
                count = min(_GROWTH_FACTOR * len(self._last_range), _MAX_RECOMPUTED_STEP_COUNT)
            self._last_range = range(saved_step + 1, saved_step + 1 + count)
            context.recomputed_steps = {
                *(step for step in context.recomputed_steps if step > saved_step),
                *self._last_range,
            }
            # The check's own message may name an unsaved step, which no reader may see.
            context.log("check_failed", reason="the job resumes from the saved step")

    def restart_workers(self, workers: Iterable[Worker], suspects: Collection[MachineId]) -> None:
        """Restart the workers of suspects, or all if there are none.

        The wrong bit may be in a kernel's code or constant tables, which last as long as a process.
        """
        for worker in workers:
            is_suspect = not suspects or worker.hello.machine in suspects
            if is_suspect and self._roster.is_connected(worker) and not worker.is_leaving:
                self.restarted_workers.add(worker)
                self._context.send(worker.connection_id, protocol.Restart())

    def is_repeated(self, generation: int, message: str) -> bool:
        """Return whether an earlier generation failed with message, which no bit flip explains."""
        return self._first_generations.setdefault(message, generation) != generation

    def blame_machines(self, generation: int, suspects: Collection[MachineId]) -> None:
        """Blame the machine in suspects. If there are several, the cause is not known."""
        if len(suspects) != 1 or generation == self._blamed_generation:
            return
        [suspect], self._blamed_generation = suspects, generation
        reason = "it was blamed for a failed integrity check"
        self._roster.report_finding(Finding(suspect, "wrong_result", reason))
