"""Noticing a proposed record that no machine delays, and that is still not published.

Only damaged memory leads there (journal/bugs/new-ignored-proposal-stalls.md).
"""

from collections.abc import Sequence

from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import STALL_LIMIT, Machine
from exactring.errors import CorruptionError
from exactring.storage.commit_record import CommitRecord

# An answer corrects the leader's view of the machine, so an intact leader's next write succeeds.
MAX_IGNORED_WRITE_COUNT = 10


class ProposalStall:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._started_at_s: float | None = None

    def reset_timer(self) -> None:
        """Call it when a record is proposed."""
        self._started_at_s = None

    def check_progress(self, record: CommitRecord, recipients: Sequence[Machine]) -> None:
        """Raise CorruptionError if record has stalled. recipients have been sent what they lack."""
        has_all_members = {machine.id for machine in recipients}.issuperset(record.members)
        if not has_all_members or any(map(_may_make_progress, recipients)):
            return
        if self._started_at_s is None:
            self._started_at_s = self._context.now_s
        elif self._context.now_s - self._started_at_s > STALL_LIMIT * self._context.timeout_s:
            raise CorruptionError(
                f"the record of step {record.step} is not published, although all voters answer"
            )


def _may_make_progress(machine: Machine) -> bool:
    return not machine.is_current and machine.ignored_write_count < MAX_IGNORED_WRITE_COUNT
