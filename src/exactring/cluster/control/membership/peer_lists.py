"""Telling each machine of some others, to which it can hand over while there is no leader."""

import math
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from exactring.cluster.control.copies.disk_space import describe_job_space
from exactring.cluster.control.copies.placement import sort_into_holder_order
from exactring.cluster.control.roster import Machine, Worker
from exactring.cluster.control.term_state import TermState
from exactring.cluster.protocol import Peer, Peers

# Up to 64 machines, each knows all. In a larger cluster, a change concerns only a few others.
TOTAL_PEER_COUNT = 64 * 64
MIN_PEER_COUNT = 24
# Durations, as multiples of the failure timeout.
QUIET_PERIOD = 0.1
MAX_DELAY = 2
RESTART_WAIT = 12  # in which a machine that was lost without a notice is expected back
MIN_RESTART_WAIT_S = 30.0


def compute_restart_wait_s(failure_timeout_s: float) -> float:
    return max(MIN_RESTART_WAIT_S, RESTART_WAIT * failure_timeout_s)


def describe_peer(machine: Machine) -> Peer:
    return Peer(machine.id, machine.workers[min(machine.workers)].address, machine.zone)


def list_peer_offsets(machine_count: int) -> list[int]:
    """Two machines list each other or neither does, so each gets the notices of all its peers."""
    count = max(MIN_PEER_COUNT, TOTAL_PEER_COUNT // max(1, machine_count))
    return [i for i in range(1, machine_count) if min(i, machine_count - i) <= count // 2]


class PeerLists:
    def __init__(self, state: TermState) -> None:
        self._context, self._roster = state.context, state.roster
        self._peers: dict[str, Peer] = {}  # by name, of the connected and the recently lost
        self._sent: WeakKeyDictionary[Worker, Peers] = WeakKeyDictionary()
        self._sent_inputs: tuple[float, int] | None = None
        self._sent_at_s = -math.inf

    def count_recent_losses(self) -> int:
        return len(self._list_recent_losses())

    def _list_recent_losses(self) -> list[str]:
        context = self._context
        oldest_s = context.now_s - compute_restart_wait_s(context.timeout_s)
        return [name for name, at_s in self._roster.lost_at_s.items() if at_s > oldest_s]

    def send_changes(self) -> None:
        context, roster = self._context, self._roster
        lost_names = self._list_recent_losses()
        inputs = roster.changed_at_s, len(lost_names)
        if inputs == self._sent_inputs or context.run.expected_machines:
            return
        is_quiet = context.now_s >= roster.changed_at_s + QUIET_PERIOD * context.timeout_s
        is_overdue = context.now_s >= self._sent_at_s + MAX_DELAY * context.timeout_s
        if not (is_quiet or is_overdue):
            return
        self._sent_inputs, self._sent_at_s = inputs, context.now_s
        self._peers = {name: self._peers[name] for name in lost_names if name in self._peers}
        self._peers |= {name: describe_peer(machine) for name, machine in roster.machines.items()}
        ring = [self._peers[name] for name in sort_into_holder_order(self._peers)]
        offsets = list_peer_offsets(len(ring))
        job_space = describe_job_space(context, context.head_step, [*roster.machines.values()])
        for index, peer in enumerate(ring):
            peers = [ring[(index + offset) % len(ring)] for offset in offsets]
            message = Peers(peers, context.timeout_s)
            machine = roster.machines.get(peer.machine.name)
            for worker in machine.workers.values() if machine else ():
                if self._sent.get(worker) != message:
                    self._sent[worker] = message
                    context.send(worker.connection_id, replace(message, job_space=job_space))
