"""What follows from a failed integrity check: events, closer checks, blame and exclusion."""

from collections import Counter
from collections.abc import Collection

from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Roster
from exactring.cluster.record import MachineId

MAX_BLAME_COUNT = 2
RECOMPUTED_STEP_COUNT = 16  # after a failed check, so that a faulty core shows again soon


class FailedChecks:
    """Many workers report one failure, so each counts once per generation."""

    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._failed_generation = self._blamed_generation = -1
        self._blame_counts: Counter[MachineId] = Counter()
        self._first_generations: dict[str, int] = {}  # by message

    def record_failure(self, generation: int, saved_step: int) -> None:
        context = self._context
        if generation != self._failed_generation:
            self._failed_generation = generation
            context.failed_check_count += 1
            context.recomputed_steps = {
                *(step for step in context.recomputed_steps if step > saved_step),
                *range(saved_step + 1, saved_step + 1 + RECOMPUTED_STEP_COUNT),
            }
            # The check's own message may name an unsaved step, which no reader may see.
            context.log("check_failed", reason="the job resumes from the saved step")

    def is_repeated(self, generation: int, message: str) -> bool:
        """Return whether an earlier generation failed with message, which no bit flip explains."""
        return self._first_generations.setdefault(message, generation) != generation

    def blame_machines(self, generation: int, suspects: Collection[MachineId]) -> None:
        """Blame the machine in suspects. If there are several, the cause is not known."""
        if len(suspects) != 1 or generation == self._blamed_generation:
            return
        [suspect], roster = suspects, self._roster
        self._blamed_generation = generation
        self._blame_counts[suspect] += 1
        count = self._blame_counts[suspect]
        self._context.log("machine_blamed", machine=suspect.name, reason=f"failed check {count}")
        machine = roster.machines.get(suspect.name)
        # No other machine can join a local cluster, so a pause would never end.
        is_local = bool(self._context.run.expected_machines)
        is_needed = is_local and not (machine and roster.can_spare(machine))
        if count >= MAX_BLAME_COUNT and not is_needed:
            roster.exclude_machine(suspect, f"it was blamed for {count} failed integrity checks")
