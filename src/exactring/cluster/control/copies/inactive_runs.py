"""Restoring the lost copies of unexported inactive runs, whose layouts the leader does not know.

In a *sweep*, one machine after the other checks that its share of those runs has the copies that
a handover would leave, and makes the missing ones (journal/bugs/8.4-stable-copies.md).
"""

import itertools
import math

from exactring.cluster import protocol
from exactring.cluster.control.copies.disk_space import compute_reserve
from exactring.cluster.control.copies.spare_saves import MAX_RESERVED_ARCHIVE_COUNT
from exactring.cluster.control.membership.peer_lists import describe_peer
from exactring.cluster.control.roster import Machine, Worker
from exactring.cluster.control.term_state import TermState
from exactring.storage.commit_record import MachineId

# Durations, as multiples of the failure timeout.
RETURN_WAIT = 4  # for a lost machine, which may restart with its disk
START_WAIT = 12  # for the machines of a new term, which may still be starting
RETRY_INTERVAL = 12  # after a sweep in which some copy could not be made
REPLY_TIMEOUT_FACTOR = 60  # then the sweep goes on without that machine


class InactiveRunRepair:
    def __init__(self, state: TermState) -> None:
        self._state, self._context, self._roster = state, state.context, state.roster
        self._numbers = itertools.count()
        self._due_at_s = self._context.now_s + START_WAIT * self._context.timeout_s
        self._known_machines: list[Machine] = []  # the roster's list at the last change
        self._machine_ids: set[MachineId] = set()  # that have been usable since the last sweep
        self._lost_at_s: dict[MachineId, float] = {}  # of those that are not usable now
        self._pending_ids: set[MachineId] = set()  # an absent one is asked when it returns
        self._has_swept = False
        self._request: tuple[Worker, int, float] | None = None  # with its number and deadline

    def receive_reply(self, worker: Worker, reply: protocol.CopiesRestored) -> None:
        if self._request and self._request[:2] == (worker, reply.number):
            self._finish_request(reply.is_complete)

    def advance_repair(self) -> None:
        context, roster, publisher = self._context, self._roster, self._state.publisher
        if not (publisher and any(run.needs_voters for run in self._state.discovery.catalog.runs)):
            return
        self._track_machines()
        if self._request:
            if roster.is_connected(self._request[0]) and context.now_s < self._request[2]:
                return
            self._finish_request(is_complete=False)
        staying = [machine for machine in roster.list_usable() if not machine.is_leaving]
        if machine := next((m for m in staying if m.id in self._pending_ids), None):
            self._request_copies(machine, staying)
        elif context.now_s >= self._compute_due_time_s():
            self._start_sweep()

    def _start_sweep(self) -> None:
        oldest_s = self._context.now_s - RETURN_WAIT * self._context.timeout_s
        for key in [key for key, at_s in self._lost_at_s.items() if at_s <= oldest_s]:
            self._machine_ids.remove(key)
            del self._lost_at_s[key]
        self._pending_ids, self._due_at_s, self._has_swept = set(self._machine_ids), math.inf, True

    def _track_machines(self) -> None:
        context, usable = self._context, self._roster.list_usable()
        if usable is self._known_machines:
            return
        self._known_machines, ids = usable, {machine.id for machine in usable}
        if any(m.id not in self._machine_ids and not m.is_preemptible for m in usable):
            self._schedule_sweep(START_WAIT)  # it may be the first stable machine
        if self._has_swept:  # a late machine may have the only copy of something
            self._pending_ids |= ids - self._machine_ids
        self._machine_ids |= ids
        lost_ids = self._machine_ids - ids
        self._lost_at_s = {key: self._lost_at_s.get(key, context.now_s) for key in lost_ids}

    def _compute_due_time_s(self) -> float:
        lost_at_s = min(self._lost_at_s.values(), default=math.inf)
        return min(self._due_at_s, lost_at_s + RETURN_WAIT * self._context.timeout_s)

    def _schedule_sweep(self, delay_in_timeouts: float) -> None:
        due_at_s = self._context.now_s + delay_in_timeouts * self._context.timeout_s
        self._due_at_s = min(self._due_at_s, due_at_s)

    def _finish_request(self, is_complete: bool) -> None:
        self._request = None
        if not is_complete:
            self._schedule_sweep(RETRY_INTERVAL)

    def _request_copies(self, machine: Machine, staying: list[Machine]) -> None:
        context, number = self._context, next(self._numbers)
        self._pending_ids.remove(machine.id)
        worker, peers = machine.workers[min(machine.workers)], list(map(describe_peer, staying))
        # A finished job leaves room for the saves of a next one of its size.
        step = min(context.head_step, context.run.job.steps - 1)
        reserve = compute_reserve(context, step, staying, MAX_RESERVED_ARCHIVE_COUNT)
        context.send(worker.connection_id, protocol.RestoreCopies(number, peers, reserve))
        self._request = worker, number, context.now_s + REPLY_TIMEOUT_FACTOR * context.timeout_s
