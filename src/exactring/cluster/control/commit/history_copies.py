"""Telling the non-voters when to copy the published history, and from which peer.

The voters are the roots of a tree. The history itself never passes through the leader.
"""

from dataclasses import dataclass
from weakref import WeakKeyDictionary

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Machine, Roster
from exactring.storage.commit_record import CommitRecord

FAN_OUT = 8
HEARTBEATS_PER_COPY = 10  # a copy costs every machine several fsyncs, so frequent saves share one
# Durations, as multiples of the failure timeout.
RETRY_INTERVAL = 0.2
REPLY_TIMEOUT_FACTOR = 12
FINAL_COPY_WAIT = 1


@dataclass
class _Schedule:
    due_at_s: float
    blocked_until_s: float = 0.0  # a copy is under way, or has just failed


class HistoryCopies:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._schedules: WeakKeyDictionary[Machine, _Schedule] = WeakKeyDictionary()
        self._record: CommitRecord | None = None
        self._urgent_order = (0, 0)  # machines behind it copy without waiting for the interval
        self._urgent_since_s = context.now_s
        self._is_complete = True

    @property
    def is_idle(self) -> bool:
        """Every non-voter has the record, or has had enough time to copy the final one."""
        context = self._context
        waited_s = context.now_s - self._urgent_since_s
        return self._is_complete or waited_s >= FINAL_COPY_WAIT * context.timeout_s

    def finish_copy(self, machine: Machine, order: tuple[int, int]) -> None:
        """Note that machine's published record now has order; (0, 0) after a failure."""
        context, schedule = self._context, self._schedules.get(machine)
        if schedule is None:
            return
        if order > machine.published_order:
            machine.copied_order, schedule.blocked_until_s = order, 0.0
            schedule.due_at_s = (
                context.now_s + HEARTBEATS_PER_COPY * self._roster.heartbeats.interval_s
            )
        else:
            schedule.blocked_until_s = context.now_s + RETRY_INTERVAL * context.timeout_s

    def request_copies(self, record: CommitRecord, is_final: bool) -> None:
        """Request the copies that are due. record is the published one; is_final, the last."""
        self._update_urgency(record, is_final)
        usable, members = self._roster.list_usable(), set(record.members)
        voters = [machine for machine in usable if machine.id in members]
        nodes = voters + [machine for machine in usable if machine.id not in members]
        self._is_complete = True
        for index, machine in enumerate(nodes[len(voters) :] if voters else ()):
            if machine.published_order < record.order:
                self._is_complete = False
                self._request_copy(machine, nodes[index // FAN_OUT], voters[index % len(voters)])

    def _update_urgency(self, record: CommitRecord, is_final: bool) -> None:
        previous, self._record = self._record or record, record
        is_change = (previous.archives, previous.job_hashes) != (record.archives, record.job_hashes)
        if (is_final or is_change) and self._urgent_order != record.order:
            self._urgent_order, self._urgent_since_s = record.order, self._context.now_s

    def _request_copy(self, machine: Machine, parent: Machine, voter: Machine) -> None:
        """Have machine copy from parent, or from voter if parent has failed it for an interval."""
        context, order = self._context, machine.published_order
        interval_s = HEARTBEATS_PER_COPY * self._roster.heartbeats.interval_s
        if (schedule := self._schedules.get(machine)) is None:
            delay_s = 0.0 if order == (0, 0) else interval_s
            schedule = self._schedules[machine] = _Schedule(context.now_s + delay_s)
        is_due = context.now_s >= schedule.due_at_s or order < self._urgent_order
        if not is_due or context.now_s < schedule.blocked_until_s:
            return
        has_failed = schedule.blocked_until_s > 0 or parent.published_order <= order
        source = voter if has_failed and context.now_s >= schedule.due_at_s + interval_s else parent
        if source.published_order > max(order, (context.epoch, 0)):
            schedule.blocked_until_s = context.now_s + REPLY_TIMEOUT_FACTOR * context.timeout_s
            request = protocol.CopyHistory(context.term.leader_id, source.choose_worker().address)
            context.send(machine.choose_worker().connection_id, request)
