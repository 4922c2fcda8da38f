"""Whether a head is an outdated copy of a run that its later voters have deleted.

Readers get no head until its last step is recomputed. If that step is unknown or is of another
job revision, a new run begins from the copy (journal/bugs/new-stale-voter-revives-deleted-run.md).
"""

from collections.abc import Iterable

from exactring.cluster.consensus.quorum import count_write_quorum
from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Roster
from exactring.cluster.protocol import MachineState
from exactring.storage.commit_record import CommitRecord, Membership
from exactring.storage.directories.machine_record import DeletedRun


class DeletedRuns:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._runs: dict[str, DeletedRun] = {}  # by run id

    def record_deletions(self, state: MachineState) -> None:
        for run_id, run in state.runs.deleted.items():
            self._runs[run_id] = max(run, self._runs.get(run_id, run))

    def find_last_step(self, head: CommitRecord) -> DeletedRun | None:
        """Return the step at which a machine has deleted head's run, unless head is past it."""
        run = self._runs.get(head.public_run_id)
        return run if run and run.step >= head.head_step else None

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
