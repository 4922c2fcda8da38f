"""Confirming, after a read has arrived, that no newer leader can have published anything."""

import itertools
from collections import deque
from collections.abc import Collection
from typing import NamedTuple

from exactring.cluster import protocol
from exactring.cluster.consensus.quorum import is_confirmation_quorum
from exactring.cluster.control.context import Context
from exactring.cluster.control.events import AnswerRead, CheckLease, Resign
from exactring.cluster.control.roster import Roster, Worker
from exactring.storage.commit_record import CommitRecord, MachineId, Membership

# An unconfirmed read is answered without the head after the longer of these.
MIN_READ_TIMEOUT_S = 0.7
READ_TIMEOUT_FACTOR = 0.14  # failure timeouts


class _Read(NamedTuple):
    request_id: int
    round_number: int  # the first round that starts after the read has arrived
    deadline_s: float


class ReadConfirmer:
    """Reads that arrive during a round share the next one. The voters and a shared store take part.

    The voters alone would not do, because the next leader may have retired them.
    """

    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._reads: deque[_Read] = deque()
        self._round_number, self._first_round_at_s = 0, context.now_s
        self._confirmed_by: set[MachineId] = set()
        self.is_head_final = False  # it needs no confirmation, also for reads that came before it
        self.has_failed = False  # a read was not confirmed; the caller resets it
        # The lease shows that no newer leader shares the store, as if that were exclusive.
        self.relies_on_lease = False
        self._store_round_number: int | None = None  # of the check that is under way
        self._is_store_checked = False  # in this round

    def await_reconnections(self) -> None:
        """The store may be old and the quorum retired, which any running machine would reveal."""
        self._first_round_at_s = self._context.started_at_s + self._context.term.reconnection_wait_s

    def finish_store_check(self, is_held: bool) -> None:
        self._is_store_checked = is_held and self._store_round_number == self._round_number
        self._store_round_number = None

    def add_read(self, request_id: int) -> None:
        context = self._context
        timeout_s = max(MIN_READ_TIMEOUT_S, READ_TIMEOUT_FACTOR * context.timeout_s)
        deadline_s = max(context.now_s, self._first_round_at_s) + timeout_s
        self._reads.append(_Read(request_id, self._round_number + 1, deadline_s))

    def receive(self, worker: Worker, confirmation: protocol.EpochConfirmation) -> None:
        context = self._context
        promise = confirmation.promised_epoch, confirmation.promised_leader_id
        if promise == (context.epoch, context.term.leader_id):
            if confirmation.round_number == self._round_number:
                self._confirmed_by.add(worker.hello.machine)
        elif confirmation.promised_epoch >= context.epoch:
            context.actions.append(Resign(f"{worker.hello.machine.name} follows a newer leader"))

    def awaits_end(self) -> bool:
        """Return whether machines have the record of the end, but none knows of its publication.

        The next job would refuse them, if a reader of the final state killed this coordinator.
        """
        if not self._is_end_record(self._context.published_record):
            return False
        states = (machine.state for machine in self._roster.list_usable())
        holders = [item for item in states if item and self._is_end_record(item.record)]
        return bool(holders) and not any(self._is_end_record(item.published) for item in holders)

    def _is_end_record(self, record: CommitRecord | None) -> bool:
        if record is None or record.step != self._context.head_step:
            return False
        return self.is_head_final or record.is_stopped

    def answer_reads(self, memberships: tuple[Membership, ...]) -> None:
        """Answer the reads that a quorum of each of memberships has confirmed, or never will."""
        context, reads = self._context, self._reads
        if self.is_head_final:
            while reads and self._may_answer(reads[0]):
                context.actions.append(AnswerRead(reads.popleft().request_id, True))
            return
        if not reads or context.now_s < self._first_round_at_s:
            return
        published = context.published_record
        checks_backup = published is not None and published.coordination.checks_backup
        needs_check = checks_backup or not context.term.is_exclusive
        has_lease = not needs_check or self._is_store_checked
        is_confirmed = (
            has_lease
            and self._has_asked_former_urls()
            and self._is_quorum(memberships, self._confirmed_by)
        )
        while is_confirmed and reads and reads[0].round_number <= self._round_number:
            if not self._may_answer(reads[0]):
                return
            context.actions.append(AnswerRead(reads.popleft().request_id, True))
        members = itertools.chain(*memberships)
        # Only its state shows whether a machine has promised a later epoch in another run.
        voters = {m.id: m for m in map(self._roster.find_machine, members) if m and m.state}
        reachable = voters.keys() | self._confirmed_by
        is_possible = self._is_quorum(memberships, reachable)
        while reads and (not is_possible or reads[0].deadline_s <= context.now_s):
            context.actions.append(AnswerRead(reads.popleft().request_id, False))
            self.has_failed = True
        if reads and reads[0].round_number > self._round_number:
            self._round_number, self._confirmed_by = self._round_number + 1, set()
            self._is_store_checked, request = False, protocol.ConfirmEpoch(self._round_number)
            for machine in voters.values():
                context.send(machine.choose_worker().connection_id, request)
        needs_store = reads and needs_check and not self._is_store_checked
        if needs_store and self._store_round_number is None:
            self._store_round_number = self._round_number
            context.actions.append(CheckLease())

    def _may_answer(self, read: _Read) -> bool:
        return read.deadline_s <= self._context.now_s or not self.awaits_end()

    def _has_asked_former_urls(self) -> bool:
        evidence = self._context.term.evidence
        return evidence.checked_former_urls.issuperset(evidence.former_urls)

    def _is_quorum(
        self, memberships: tuple[Membership, ...], machines: Collection[MachineId]
    ) -> bool:
        is_exclusive = self._context.term.is_exclusive or self.relies_on_lease
        return all(is_confirmation_quorum(m, machines, is_exclusive) for m in memberships)
