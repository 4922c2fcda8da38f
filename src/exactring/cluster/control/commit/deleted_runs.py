"""Whether a head is an outdated copy of a run that its later voters have deleted.

Such a run continues under a new run_id (journal/bug-new-stale-voter-revives-deleted-run.md).
"""

from collections.abc import Iterable

from exactring.cluster.control.commit.quorum import count_write_quorum
from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Roster
from exactring.cluster.protocol import MachineState
from exactring.cluster.record import CommitRecord, Membership


class DeletedRuns:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._last_steps: dict[str, int] = {}  # by run id

    def record_deletions(self, state: MachineState) -> None:
        for run_id, step in state.runs.deleted_steps.items():
            self._last_steps[run_id] = max(step, self._last_steps.get(run_id, 0))

    def has_later_step(self, head: CommitRecord) -> bool:
        """Return whether a machine has deleted the run at a published step after head's."""
        return self._last_steps.get(head.public_run_id, 0) > head.head_step

    def may_have_later_step(self, head: CommitRecord, memberships: Iterable[Membership]) -> bool:
        """Return whether the store is empty, and several disks that were a write quorum are too.

        An earlier release recorded no deletion, and a disk that was replaced has lost the record.
        """
        context = self._context
        if context.term.stored_record or context.term.mirror or context.run.expected_machines:
            return False
        present = {machine.id.disk_id for machine in self._roster.machines.values()}
        present.update(head.retired_disk_ids)
        for members in memberships:
            lost = [member for member in members if member.disk_id not in present]
            if len(set(lost)) > 1 and len(lost) >= count_write_quorum(len(members)):
                return True
        return False
