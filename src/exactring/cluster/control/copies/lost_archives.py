"""Finding the archives that only a recomputation can bring back."""

from exactring.cluster.chunk_listing import count_listed_chunks
from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Roster
from exactring.storage.commit_record import CheckpointId, History

# In failure timeouts. External copies count as lost if no archive gains a chunk for this long.
RESTORE_TIMEOUT = 16


class LostArchives:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self.target_step: int | None = None  # of the archive that is being recomputed
        self.attempted_steps: set[int] = set()
        self.failed_steps: set[int] = set()  # this term cannot recompute them
        self._checked_at_s: float | None = None
        # The number of chunks that disks have, and since when.
        self._progress: dict[CheckpointId, tuple[int, float]] = {}

    @property
    def is_checked(self) -> bool:
        return self._checked_at_s is not None

    def choose_target(self, history: History, is_settled: bool) -> bool:
        """Set target_step to the first lost archive, if a check is due; return whether it did.

        The first check is due at once. Later ones wait until the machines have settled.
        """
        context, checked_at_s = self._context, self._checked_at_s
        is_due = checked_at_s is None or (
            is_settled and context.now_s >= checked_at_s + context.timeout_s
        )
        if not (is_due and all(machine.is_current for machine in self._roster.list_usable())):
            return False
        self._checked_at_s = context.now_s
        counts = {item: self._count_chunks(history, item) for item in self._progress}
        if any(count > self._progress[item][0] for item, count in counts.items()):
            # The archives are copied one after the other.
            self._progress = {item: (count, context.now_s) for item, count in counts.items()}
        for archive in history.record.archives:
            is_eligible = (
                archive.step < history.record.step and archive.step not in self.failed_steps
            )
            if is_eligible and self._is_lost(history, archive):
                self.target_step = archive.step
                self.attempted_steps.add(archive.step)
                context.log("archive_lost", step=archive.step)
                return True
        return False

    def has_target(self, history: History | None) -> bool:
        """Return whether the target is whole again, as after the return of a machine."""
        archives = history.record.archives if history else ()
        targets = (item for item in archives if item.step == self.target_step)
        return history is not None and not any(self._is_lost(history, item) for item in targets)

    def clear_target(self) -> None:
        self.target_step = self._checked_at_s = None

    def record_failure(self, reason: str) -> None:
        if self.target_step is not None:
            self._context.log("archive_recomputation_failed", step=self.target_step, reason=reason)
            self.failed_steps.add(self.target_step)

    def _count_chunks(self, history: History, archive: CheckpointId) -> int:
        manifest = history.manifests.get(archive.manifest_hash, b"")
        listings = (machine.listing for machine in self._roster.machines.values())
        return count_listed_chunks(listings, archive, manifest)

    def _is_lost(self, history: History, archive: CheckpointId) -> bool:
        context, manifest = self._context, history.manifests.get(archive.manifest_hash, b"")
        chunk_count = self._count_chunks(history, archive)
        previous_count, since_s = self._progress.pop(archive, (-1, 0.0))
        if chunk_count == context.layout.chunk_count:
            return False
        since_s = since_s if chunk_count == previous_count else context.now_s
        self._progress[archive] = chunk_count, since_s
        external = context.external_checkpoints
        may_have_copy = external.find_copy(archive, context.now_s) or not external.is_backup_listed
        is_overdue = context.now_s > since_s + RESTORE_TIMEOUT * context.timeout_s
        return is_overdue or not (manifest and may_have_copy)
