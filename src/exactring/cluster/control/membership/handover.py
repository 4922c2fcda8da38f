"""Planned leaves: a machine hands over its vote, its chunks and its checkpoints before it exits.

It stays a member until other machines have prefetched its chunks
(journal/handover.md). It confirms the copies of its disk itself, with handover/sender.py.
"""

import itertools
from dataclasses import dataclass, field

from exactring.cluster import protocol
from exactring.cluster.consensus.quorum import count_write_quorum
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.commit.voters import MIN_VOTER_COUNT
from exactring.cluster.control.copies.disk_space import compute_reserve
from exactring.cluster.control.copies.placement import MIN_HOLDER_COUNT
from exactring.cluster.control.membership.generation import Generation
from exactring.cluster.control.membership.peer_lists import PeerLists, describe_peer
from exactring.cluster.control.reporting import describe_state
from exactring.cluster.control.roster import Machine, Worker
from exactring.cluster.control.term_state import TermState
from exactring.cluster.status import FINAL_STATES
from exactring.storage.commit_record import MachineId, Membership

BATCH_WAIT_IN_TIMEOUTS = 0.1  # for the notices of a machine's other workers, and of other machines
RECONNECT_WAIT_IN_TIMEOUTS = 1  # after a join or a loss, before too few machines are taken to stay
QUORUM_WAIT_IN_TIMEOUTS = 4  # after a notice, for the voters without which no vote can move


@dataclass
class _Leave:
    """One machine's progress. The numbers are those of its ConfirmCopies requests."""

    receivers: list[Machine] | None = None  # of the last request
    final_number: int | None = None  # the first since which no generation has written to its disk
    confirmed_number: int = -1
    holders: list[Machine] = field(default_factory=list)  # that the confirmation relies on

    @property
    def is_confirmed(self) -> bool:
        return self.final_number is not None and self.confirmed_number >= self.final_number


class Handover:
    """Maintains Context.leaving_machines, which placement, repair and the voters avoid."""

    def __init__(self, state: TermState) -> None:
        self._state, self._context, self._roster = state, state.context, state.roster
        self._peer_lists = PeerLists(state)
        self._workers: set[Worker] = set()  # those that have asked to leave, and have no answer
        self._leaves: dict[Machine, _Leave] = {}
        self._noticed_machines: set[MachineId] = set()
        self._numbers = itertools.count()
        self._noticed_at_s = self._notices_due_at_s = state.context.now_s
        self._is_training = False  # or it was, at this coordinator's SIGTERM or in these leaves
        self._ending: tuple[Generation, list[Machine]] | None = None  # its end detaches them
        self._checked: tuple[Generation, list[Machine]] | None = None  # by _end_membership

    @property
    def has_receivers(self) -> bool:
        return bool(self._leaves) and len(self._list_staying()) >= MIN_HOLDER_COUNT

    @property
    def is_under_way(self) -> bool:
        """A coordinator that exits now would leave the votes of leaving machines in place."""
        awaits_notices = self._context.now_s < self._notices_due_at_s
        return awaits_notices or (self.has_receivers and not self._is_overdue())

    @property
    def keeps_absent_voters(self) -> bool:
        """The run is idle, some voters are absent, and each of those has given notice."""
        published, recovery, roster = self._state.published, self._state.recovery, self._roster
        if not (published and recovery and (recovery.is_complete or recovery.pause_reason)):
            return False
        absent = {member for member in published.record.members if not roster.find_machine(member)}
        return bool(absent) and absent <= self._noticed_machines

    def await_notices(self) -> None:
        """Wait for machines that are signalled with this coordinator, if their votes can move."""
        context, published = self._context, self._state.published
        if published and not context.run.expected_machines:
            record = published.record
            if len(self._roster.list_usable()) > min(record.machine_count, len(record.members)):
                self._notices_due_at_s = context.now_s + BATCH_WAIT_IN_TIMEOUTS * context.timeout_s

    def receive_notice(self, worker: Worker) -> None:
        worker.is_leaving, self._noticed_at_s = True, self._context.now_s
        self._workers.add(worker)
        self._noticed_machines.add(worker.hello.machine)
        self._state.discovery.catalog.record_leave(worker.hello.machine)

    def receive_confirmation(self, machine: Machine, message: protocol.CopiesConfirmed) -> None:
        if leave := self._leaves.get(machine):
            receivers = {receiver.id: receiver for receiver in leave.receivers or ()}
            if receivers.keys() >= set(message.machines):
                leave.confirmed_number = message.number
                leave.holders = [receivers[machine_id] for machine_id in message.machines]
                for holder in leave.holders:
                    holder.is_stale = True

    def advance_handover(self) -> None:
        context, roster = self._context, self._roster
        self._workers = set(filter(roster.is_connected, self._workers))
        machines = sorted({roster.get_machine(w) for w in self._workers}, key=lambda m: m.id)
        leaves = {m: self._leaves.get(m) or _Leave() for m in machines if m.is_leaving}
        roster.set_detached(self._leaves.keys() - leaves.keys(), False)
        self._leaves = leaves
        roster.set_leave_state(is_any_leaving=bool(leaves))
        if self._ending and self._ending[0] is not self._get_generation():
            if self._count_staying_holders(self._ending[0]):
                self._detach_machines([machine for machine in self._ending[1] if machine in leaves])
            self._ending = None
        self._peer_lists.send_changes()
        if not leaves:
            self._cancel_handover()
        if not self._state.is_handing_over:
            was_training = self._is_training and bool(leaves)
            self._is_training = was_training or self._get_generation() is not None
        if not self._workers:
            return
        remaining = [machine for machine in roster.machines.values() if not machine.is_leaving]
        if len(self._list_staying()) < MIN_HOLDER_COUNT <= len(remaining):
            roster.lift_optional_quarantines()
        staying = self._list_staying()
        if leaves and len(staying) < MIN_HOLDER_COUNT:
            self._await_receivers(remaining)
        elif context.now_s < self._noticed_at_s + BATCH_WAIT_IN_TIMEOUTS * context.timeout_s:
            return
        elif leaves:
            self._advance_leaves(staying)
        elif context.now_s >= context.started_at_s + RECONNECT_WAIT_IN_TIMEOUTS * context.timeout_s:
            self._release_workers()  # single workers of machines that stay

    def _list_staying(self) -> list[Machine]:
        return [machine for machine in self._roster.list_usable() if not machine.is_leaving]

    def _get_generation(self) -> Generation | None:
        recovery = self._state.recovery
        return None if recovery is None or recovery.is_complete else recovery.generation

    def _is_overdue(self) -> bool:
        context = self._context
        return context.now_s >= self._noticed_at_s + QUORUM_WAIT_IN_TIMEOUTS * context.timeout_s

    def _await_receivers(self, remaining: list[Machine]) -> None:
        """Fewer than two usable machines stay. The leaving ones wait until their own deadlines.

        Only an ended job releases them, unless machines that it has lost may still reconnect.
        """
        state, context, roster = self._state, self._context, self._roster
        self._cancel_handover()
        roster.set_detached(self._leaves, False)
        is_complete = state.recovery is not None and state.recovery.is_complete
        has_ended = is_complete or describe_state(state)[0] in FINAL_STATES
        receiver_count = len(remaining) + self._peer_lists.count_recent_losses()
        if not has_ended or receiver_count >= MIN_HOLDER_COUNT:
            self._request_confirmations(remaining)
            return
        is_saving = state.is_handing_over and state.publisher and not state.publisher.is_idle
        wait_s = RECONNECT_WAIT_IN_TIMEOUTS * context.timeout_s
        if context.now_s >= roster.unplanned_change_at_s + wait_s and not is_saving:
            self._release_workers()

    def _advance_leaves(self, staying: list[Machine]) -> None:
        publisher, generation = self._state.publisher, self._get_generation()
        self._request_confirmations(staying)
        if publisher and publisher.published:
            self._start_handover()
            if self._move_votes(publisher, staying) and not publisher.missing_machines:
                if generation:
                    self._end_membership(generation, staying)
                if publisher.is_idle:
                    self._finish_handover(list(filter(self._may_release, self._leaves)))
                return
        is_blocked = publisher is None or publisher.latest is None or publisher.missing_machines
        discovery = self._state.discovery
        has_votes = bool(publisher.latest if publisher else discovery.newest)
        has_votes |= any(discovery.catalog.has_unmoved_vote(m.id) for m in self._leaves)
        has_members = any(_is_member(machine, generation) for machine in self._leaves)
        is_confirmed = all(leave.confirmed_number >= 0 for leave in self._leaves.values())
        # The members of a new run's first generation hand over once its first save is published.
        if is_blocked and is_confirmed and (self._is_overdue() or not (has_votes or has_members)):
            self._release_workers()

    def _request_confirmations(self, receivers: list[Machine]) -> None:
        generation, request = self._get_generation(), None
        for machine, leave in self._leaves.items():
            is_final = not _is_member(machine, generation)
            if not is_final:
                leave.final_number = None
            if leave.receivers == receivers and is_final == (leave.final_number is not None):
                continue
            if request is None:
                peers = list(map(describe_peer, receivers))
                reserve = compute_reserve(self._context, self._context.head_step, receivers)
                request = protocol.ConfirmCopies(next(self._numbers), peers, reserve)
            if not set(receivers).issuperset(leave.holders):
                leave.confirmed_number, leave.holders = -1, []
            if is_final and leave.final_number is None:
                leave.final_number = request.number
            leave.receivers = receivers
            self._context.send(machine.workers[min(machine.workers)].connection_id, request)

    def _start_handover(self) -> None:
        context, names = self._context, frozenset(machine.id.name for machine in self._leaves)
        if not context.leaving_machines.issuperset(names) and self._state.recovery:
            context.log("handover_started", machines=sorted(names))
            self._state.recovery.cancel_preparation()
        context.leaving_machines = names

    def _move_votes(self, publisher: Publisher, staying: list[Machine]) -> bool:
        """Return whether no vote is left to move.

        An idle run keeps its last voters, or a shutdown would leave only two. Those go if machines
        have joined to replace them, or if a paused or failed run could never admit a replacement
        (journal/bugs/new-idle-leave-removes-voters.md). A finished run resumes with one of two.
        """
        assert publisher.published is not None
        record, names = publisher.published.record, self._context.leaving_machines
        memberships = record.members, publisher.list_pending_members(), *record.zone_members
        is_named = any(member.name in names for member in itertools.chain(*memberships))
        is_named |= publisher.may_finish_adoption()  # full disks store it only during a leave
        is_replacement = len(staying) >= record.machine_count
        keeps_voters = {machine.id for machine in staying}.issuperset(record.members)
        # An adopted run has the same voters, and would need both of two unless it is finished.
        is_final = record.step >= self._context.last_step and all(
            run.deletion or run.is_finished for run in self._state.discovery.catalog.runs
        )
        has_enough = len(staying) >= MIN_VOTER_COUNT or is_final
        is_due = self._is_training or has_enough or is_replacement or keeps_voters
        if not (is_named and (is_due or self._prevents_resumption(record.members))):
            return True
        if publisher.is_caught_up:
            publisher.update_record()
        return False

    def _prevents_resumption(self, voters: Membership) -> bool:
        recovery, names = self._state.recovery, self._context.leaving_machines
        is_paused = recovery is not None and not recovery.is_complete
        has_failed = self._state.failure is not None
        remaining_count = sum(voter.name not in names for voter in voters)
        return (is_paused or has_failed) and remaining_count < count_write_quorum(len(voters))

    def _end_membership(self, generation: Generation, staying: list[Machine]) -> None:
        """Leave in one switch, or in two if the successor needs the leaving machines' memory."""
        context = self._context
        members = [machine for machine in self._leaves if _is_member(machine, generation)]
        if self._checked != (generation, members):
            self._checked = generation, members
            generation.departing_workers, self._ending = set(), None
            if members and self._count_staying_holders(generation) >= MIN_HOLDER_COUNT:
                generation.departing_workers = {w for m in members for w in m.workers.values()}
                self._ending = generation, members
            # With --replicas all no chunk moves, but the machines that stay may still be joining.
            if self._ending or (members and context.run.options.replicas != "all"):
                generation.has_deferred_moves, generation.moves_due_at_s = True, context.now_s
                assert self._state.recovery is not None
                self._state.recovery.cancel_preparation()
        holder_count = sum(_is_member(machine, generation) for machine in staying)
        is_independent = holder_count >= MIN_HOLDER_COUNT and (self._ending or not members)
        if generation.is_training and is_independent:
            self._detach_machines([machine for machine in self._leaves if machine not in members])

    def _count_staying_holders(self, generation: Generation) -> int:
        return generation.count_fewest_holders(
            lambda worker: self._roster.is_responsive(worker) and not worker.is_leaving
        )

    def _detach_machines(self, machines: list[Machine]) -> None:
        """Keep machines out of later generations, and out of the status's missing machines."""
        assert self._state.publisher is not None
        self._roster.set_detached(machines, True)
        for machine in machines:
            self._state.publisher.known_machines.pop(machine.id.name, None)

    def _may_release(self, machine: Machine) -> bool:
        state, leave, is_usable = self._state, self._leaves[machine], self._roster.is_usable
        assert state.recovery is not None
        is_idle = state.failure or state.recovery.is_complete or state.recovery.pause_reason
        is_memory_needed = is_usable(machine) and not is_idle
        is_listed = all(holder.is_current for holder in leave.holders if is_usable(holder))
        return leave.is_confirmed and is_listed and not is_memory_needed

    def _finish_handover(self, machines: list[Machine]) -> None:
        """Machines that leave together are released together, unless one of them is late."""
        if not machines or (len(machines) < len(self._leaves) and not self._is_overdue()):
            return
        self._detach_machines(machines)
        assert self._state.publisher is not None
        voters = set(itertools.chain(*self._state.publisher.list_memberships()))
        for worker in [worker for machine in machines for worker in machine.workers.values()]:
            machine_id, catalog = worker.hello.machine, self._state.discovery.catalog
            has_vote = machine_id in voters or catalog.has_unmoved_vote(machine_id)
            self._context.send(worker.connection_id, protocol.Release(is_handed_over=not has_vote))
            self._roster.disconnect(worker)
        self._context.log("handover_finished", machines=[machine.id.name for machine in machines])

    def _release_workers(self) -> None:
        """This leader has nothing more to do. Their supervisors confirm the copies without it."""
        for worker in sorted(self._workers, key=lambda worker: worker.connection_id):
            self._context.send(worker.connection_id, protocol.Release(is_handed_over=False))
        self._workers = set()
        self._cancel_handover()

    def _cancel_handover(self) -> None:
        if self._ending:
            self._ending[0].departing_workers = set()
        self._context.leaving_machines, self._ending, self._checked = frozenset(), None, None


def _is_member(machine: Machine, generation: Generation | None) -> bool:
    return generation is not None and any(w in generation.ranks for w in machine.workers.values())
