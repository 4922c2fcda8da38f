"""The backup as the meeting point of leaders that share no voter (journal/skipped-voters.md).

A leader that takes over without the last publication, or that does without voters, first writes its
record to the backup, and then reads the backup. Of two such leaders, at least one sees the other.
Without a backup, a directory beside --output has those records.
"""

import math

from exactring.cluster.consensus.skipped_voters import get_confirmed_order
from exactring.cluster.control.context import Context
from exactring.cluster.control.events import Resign
from exactring.storage.commit_record import CommitRecord, History, MachineId, Membership


class BackupFence:
    def __init__(self, context: Context, run_id: str, head: History | None) -> None:
        self._context, self._evidence, self._run_id = context, context.term.evidence, run_id
        self._head_order = get_confirmed_order(head.record) if head else (0, 0)
        self._head_step = head.record.head_step if head else 0
        self._known_records = self._evidence.list_external_records()
        self._own_memberships: set[Membership] = set()
        records = (r for r in self._evidence.list_backup_records() if r.run_id == run_id)
        self._recorded = max(records, key=lambda record: record.order, default=None)
        self._is_required = self._is_write_requested = False
        self._requested_order: tuple[int, int] | None = None
        self._requested_at_s = math.inf
        self._is_new_run = head is None
        self._has_earlier_term, self._earlier_voters = head is not None, set[MachineId]()

    @property
    def is_overdue(self) -> bool:
        return self._context.now_s > self._requested_at_s + self._context.timeout_s

    def require_record(self) -> None:
        """The backup must have the next record that readers see."""
        self._is_required, self._requested_order = self._evidence.has_voter_records, None

    def may_publish(self, record: CommitRecord) -> bool:
        """Call it for each record that its voters have stored, until it returns True."""
        self._own_memberships.add(record.members)
        if self._is_new_run and not self._may_begin_run():
            return False
        if self._is_required and not record.unconfirmed:
            if self._requested_order != record.order:
                self._requested_order = record.order
                self._requested_at_s = min(self._requested_at_s, self._context.now_s)
                self._is_write_requested = False
                self._evidence.request_backup_read()
            if self._evidence.is_backup_unknown or self.resign_if_replaced():
                return False
            if not self._is_write_requested:  # so a replaced leader rarely leaves a record there
                self._is_write_requested = True
                self._evidence.request_backup_read(record)
                return False
            self._is_required, self._recorded = False, record
        self._requested_at_s = math.inf
        return not self.resign_if_replaced()

    def _may_begin_run(self) -> bool:
        """The first save may come long after the head, as while the job waits for workers."""
        context, evidence = self._context, self._evidence
        if self._requested_at_s == math.inf:
            self._requested_at_s = context.now_s
            evidence.request_reads()
        has_new_record = any(r not in self._known_records for r in evidence.list_external_records())
        if evidence.has_bundle or has_new_record:
            reason = "--backup, --output or a coordinator has another run of this job"
            context.actions.append(Resign(reason))
            return False
        self._is_new_run = evidence.has_unread_witness
        return not self._is_new_run

    def record_voters(self, published: CommitRecord) -> None:
        """Tell the backup of a new run, an edit and any other change of voters, without waiting.

        It then reveals a store and a voter's disk that are both restored from snapshots. That
        takes a dropped voter, so --output needs no record until the first term drops one or ends.
        """
        last = self._recorded
        if last and _describe_voters(last) == _describe_voters(published):
            return
        self._earlier_voters.update(published.members)
        lacks_voter = self._has_earlier_term or len(self._earlier_voters) > len(published.members)
        is_unfinished = published.head_step < self._context.last_step
        is_due = self._evidence.has_backup or (is_unfinished and bool(last or lacks_voter))
        is_deferred = bool(published.unconfirmed) or self._is_required
        if is_due and self._evidence.has_voter_records and not is_deferred:
            self._recorded = published
            self._evidence.request_backup_read(published, is_backup_only=not is_unfinished)

    def resign_if_replaced(self) -> bool:
        """Resign and return True, if the backup or a coordinator has another leader's record."""
        for record in self._evidence.list_external_records():
            is_own = record.epoch == self._context.epoch and record.members in self._own_memberships
            is_later = record.order > self._head_order or record.head_step > self._head_step
            is_successor = record.run_id == self._run_id and is_later and not is_own
            is_resumed = self._run_id in record.coordination.replaced_run_ids
            if (is_successor or is_resumed) and record not in self._known_records:
                reason = "the backup or a coordinator has a record of another leader"
                self._context.actions.append(Resign(reason))
                return True
        return False


def _describe_voters(record: CommitRecord) -> tuple[object, ...]:
    return record.members, record.job_hashes, record.coordination
