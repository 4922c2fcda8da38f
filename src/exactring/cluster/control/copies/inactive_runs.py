"""Restoring the lost copies of unexported inactive runs, whose layouts the leader does not know.

In a *sweep*, one machine after the other checks that its share of those runs has the copies that
a handover would leave, and makes the missing ones (journal/bugs/8.4-stable-copies.md).
"""

import itertools
import math

from exactring.cluster import protocol
from exactring.cluster.control.copies.disk_space import count_save_bytes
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
        self._pending: list[Machine] = []  # of the current sweep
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
        if not self._pending and context.now_s >= self._compute_due_time_s():
            self._pending, self._due_at_s = list(roster.list_usable()), math.inf
            oldest_s = context.now_s - RETURN_WAIT * context.timeout_s
            self._machine_ids -= {key for key, at_s in self._lost_at_s.items() if at_s <= oldest_s}
            self._lost_at_s = {
                key: at_s for key, at_s in self._lost_at_s.items() if at_s > oldest_s
            }
        if self._pending:
            self._request_copies(self._pending.pop())

    def _track_machines(self) -> None:
        context, usable = self._context, self._roster.list_usable()
        if usable is self._known_machines:
            return
        self._known_machines, ids = usable, {machine.id for machine in usable}
        if any(m.id not in self._machine_ids and not m.is_preemptible for m in usable):
            self._schedule_sweep(START_WAIT)  # it may be the first stable machine, or a new zone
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

    def _request_copies(self, machine: Machine) -> None:
        context, number = self._context, next(self._numbers)
        staying = [item for item in self._roster.list_usable() if not item.is_leaving]
        if machine not in staying:  # it hands over, or has restarted
            self._finish_request(is_complete=bool(machine.workers) and machine.is_leaving)
            return
        worker, peers = machine.workers[min(machine.workers)], list(map(describe_peer, staying))
        request = protocol.RestoreCopies(number, peers, count_save_bytes(context, staying))
        context.send(worker.connection_id, request)
        self._request = worker, number, context.now_s + REPLY_TIMEOUT_FACTOR * context.timeout_s
