"""The connected workers and their machines: admission, heartbeats, requests and usability."""

import math
from collections import Counter, deque
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from exactring.cluster import protocol
from exactring.cluster.chunk_listing import ChunkListing
from exactring.cluster.consensus.stable_voters import REQUIRED_STABLE_COUNT
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.zones import ZoneCapacity
from exactring.cluster.control.events import Close
from exactring.cluster.control.health.disk_stalls import DiskStalls
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.health.heartbeats import Heartbeats
from exactring.cluster.control.health.quarantine_policy import QuarantinePolicy
from exactring.cluster.control.health.suspicion import SuspicionDetector
from exactring.cluster.protocol import (
    Heartbeat,
    Hello,
    MachineRequest,
    MachineState,
    TimeUsage,
)
from exactring.errors import CorruptionError
from exactring.storage.commit_record import Blame, MachineId
from exactring.storage.ledger.entry import LedgerEntry, find_broken_link
from exactring.system.version import VERSION, find_version_problem

STALL_LIMIT = 3  # failure timeouts
NAME_CONFLICT_IN_TIMEOUTS = 1  # several times the longest delay between a worker's attempts
LONG_LEDGER_STEP_COUNT = 4000  # about 0.1 s of a worker's processor time
LEDGER_COPY_IN_TIMEOUTS = 12
MAX_KEPT_USAGE_COUNT = 8
# These findings only cost time. With broken links, keeping a zone could stop all training.
KINDS_KEPT_FOR_ZONES = "flapping", "slow"
# During a leave, a former voter with such a quarantine stores records in its reserved space.
FULL_DISK_REASON_PREFIXES = "its disk failed", "it failed its probation"
MAX_LEAVE_FINDING_COUNT = 4  # in one quarantine; after these, its disk evidently stores no record
DISK_USAGE_COUNT = 8  # kept for each machine; a voter reports two for each record


class DiskUsage(NamedTuple):
    free_byte_count: int
    step_byte_counts: dict[int, int]


@dataclass(eq=False)
class Worker:
    connection_id: int
    hello: Hello
    heard_at_s: float
    listing: ChunkListing  # that of its machine
    heartbeat: Heartbeat = field(default=Heartbeat(0.0))  # the last one
    time_usages: deque[TimeUsage] = field(
        default_factory=lambda: deque(maxlen=MAX_KEPT_USAGE_COUNT)
    )
    contention_usages: deque[TimeUsage] = field(  # the same, for the windows of contention.py
        default_factory=lambda: deque(maxlen=MAX_KEPT_USAGE_COUNT)
    )
    pages: list[LedgerEntry] = field(default_factory=list)
    are_pages_linked: bool = True
    is_leaving: bool = False  # it has received SIGTERM

    @property
    def address(self) -> tuple[str, int]:
        return self.hello.host, self.hello.port

    @property
    def has_stopped_training(self) -> bool:
        """Whether the generation that it had under the previous leader has ended or is stalled."""
        if self.hello.running is None:
            return self.hello.ring_size > 0
        heartbeat = self.heartbeat  # without usage, none has arrived yet
        is_stalled = heartbeat.activity == "peers" and heartbeat.no_progress_s > heartbeat.step_s
        return heartbeat.usage is not None and (heartbeat.activity == "idle" or is_stalled)

    def record_heartbeat(self, heartbeat: Heartbeat) -> None:
        self.heartbeat = heartbeat
        if heartbeat.usage:
            self.time_usages.append(heartbeat.usage)
            self.contention_usages.append(heartbeat.usage)

    def add_page(self, entries: list[LedgerEntry]) -> None:
        """Check each page on arrival, because a whole ledger would block the leader for seconds."""
        if chain := self.pages[-1:] + entries:
            self.are_pages_linked &= find_broken_link(chain[0], chain[1:]) is None
        self.pages += entries

    def take_pages(self) -> list[LedgerEntry]:
        """Return the received entries if each after the first continues the chain, else none."""
        entries = self.pages if self.are_pages_linked else []
        self.pages, self.are_pages_linked = [], True
        return entries


@dataclass(eq=False)
class Machine:
    id: MachineId
    connected_at_s: float = 0.0
    workers: dict[int, Worker] = field(default_factory=dict)  # by worker index
    state: MachineState | None = None
    is_stale: bool = True  # state may have changed since it was reported
    pending_request_worker: Worker | None = None  # the worker that owes an answer
    is_write_requested: bool = False  # the last request stores or publishes a record
    ignored_write_count: int = 0  # consecutive ones, whose answers showed no change and no defect
    listing: ChunkListing = field(default_factory=ChunkListing)
    disk_usages: deque[DiskUsage] = field(default_factory=lambda: deque(maxlen=DISK_USAGE_COUNT))
    copied_order: tuple[int, int] = (0, 0)  # of a record that it has copied since it sent state
    is_preemptible: bool = False
    is_detached: bool = False  # it is leaving, and only its disk still matters
    # By machine of another name with this disk id: the time of its first attempt to connect.
    claimed_at_s: dict[MachineId, float] = field(default_factory=dict)

    @property
    def published_order(self) -> tuple[int, int]:
        """The order of the newest record that it stores as published; (0, 0) if none."""
        published = self.state.published if self.state else None
        return max(self.copied_order, published.order if published else (0, 0))

    @property
    def zone(self) -> str | None:
        return next((worker.hello.zone for worker in self.workers.values()), None)

    @property
    def is_leaving(self) -> bool:
        return all(worker.is_leaving for worker in self.workers.values())

    @property
    def is_current(self) -> bool:
        return self.state is not None and not self.is_stale and self.pending_request_worker is None

    def choose_worker(self) -> Worker:
        return max(self.workers.values(), key=lambda worker: worker.heard_at_s)


def is_copying_ledger(context: Context, machine: Machine) -> bool:
    """Return whether a new machine should copy a long ledger before a step or a save needs it."""
    if context.now_s > machine.connected_at_s + LEDGER_COPY_IN_TIMEOUTS * context.timeout_s:
        return False
    step = machine.state.record.step if machine.state and machine.state.record else 0
    return machine.copied_order == (0, 0) and step + LONG_LEDGER_STEP_COUNT < context.head_step


def _list_orders(state: MachineState) -> list[tuple[int, int] | None]:
    return [record.order if record else None for record in (state.record, state.published)]


def count_computing_workers(machine: Machine) -> int:
    return sum(worker.hello.computes for worker in machine.workers.values())


@dataclass
class SpareCapacity:
    """How many of the usable machines and computing workers the job can do without."""

    machine_count: int
    worker_count: int
    zones: ZoneCapacity
    stable_count: int

    def take_machine(self, machine: Machine, keeps_zones: bool) -> bool:
        """Subtract the usable machine and return True, unless the job needs it."""
        worker_count = count_computing_workers(machine)
        if self.machine_count < 1 or self.worker_count < worker_count:
            return False
        if keeps_zones and not machine.is_preemptible and self.stable_count < 1:
            return False
        if keeps_zones and not self.zones.take_machine(machine.id.name):
            return False
        self.machine_count -= 1
        self.stable_count -= not machine.is_preemptible
        self.worker_count -= worker_count
        return True


class Roster:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.workers: dict[int, Worker] = {}  # by connection id
        self.machines: dict[str, Machine] = {}  # by name
        self.changed_at_s = context.now_s  # of the last join or closed connection
        self.unplanned_change_at_s = context.now_s  # of the last join, or loss without a notice
        self.lost_at_s: dict[str, float] = {}  # by absent machine that had given no notice
        self.largest_ring_size = 0
        self.policy = QuarantinePolicy(context)
        self.heartbeats = Heartbeats(context)
        self.suspicion = SuspicionDetector(context)
        self.disk_stalls = DiskStalls(context, STALL_LIMIT)
        self._name_conflicts: dict[MachineId, tuple[str, float]] = {}  # its host and last attempt
        self._leave_finding_counts: Counter[MachineId] | None = None  # while any machine leaves
        self._machines_by_disk_id: dict[str, Machine] = {}
        self._usable: list[Machine] | None = None  # None if it must be computed again
        self._usable_epoch = self._stable_count = 0
        self._usable_until_s = 0.0  # the next end of a quarantine

    def admit(self, connection_id: int, hello: Hello) -> None:
        context, machine = self._context, self.machines.get(hello.machine.name)
        if self._may_be_renamed(hello.machine):
            context.actions.append(Close(connection_id))  # it tries again
            return
        if problem := self._find_admission_problem(hello):
            self._send_refusal(connection_id, hello.machine, problem)
            context.actions.append(Close(connection_id))
            return
        connected = machine.choose_worker().hello if machine else hello
        if (connected.machine, connected.directory_id) != (hello.machine, hello.directory_id):
            # Either the disk was replaced and the old connections are about to time out, or two
            # machines share a name. Retrying is right in the first case and harmless in the second.
            if hello.machine not in self._name_conflicts:
                context.log("machine_name_in_use", machine=hello.machine.name, host=hello.host)
            self._name_conflicts[hello.machine] = hello.host, context.now_s
            context.actions.append(Close(connection_id))
            return
        self._name_conflicts.pop(hello.machine, None)
        if machine and hello.worker_index in machine.workers:
            self.disconnect(machine.workers[hello.worker_index])
        if hello.machine.name not in self.machines:
            self.policy.rename_machines([hello.machine])
        machine = self.machines.setdefault(
            hello.machine.name, Machine(hello.machine, context.now_s)
        )
        self._machines_by_disk_id[machine.id.disk_id] = machine
        worker = Worker(connection_id, hello, context.now_s, machine.listing)
        self.workers[connection_id] = machine.workers[hello.worker_index] = worker
        machine.is_stale, machine.is_preemptible = True, hello.is_preemptible
        self.lost_at_s.pop(hello.machine.name, None)
        self.changed_at_s = self.unplanned_change_at_s = context.now_s
        self.largest_ring_size = max(self.largest_ring_size, hello.ring_size)
        context.send(connection_id, self.heartbeats.create_welcome())

    def list_name_conflicts(self) -> list[tuple[str, str]]:
        """Return the name and host of each machine that keeps asking for a name that is taken."""
        oldest_s = self._context.now_s - NAME_CONFLICT_IN_TIMEOUTS * self._context.timeout_s
        conflicts = {key: item for key, item in self._name_conflicts.items() if item[1] > oldest_s}
        self._name_conflicts = conflicts
        return sorted({(key.name, host) for key, (host, _) in conflicts.items()})

    def remove(self, worker: Worker) -> None:
        machine = self.get_machine(worker)
        del self.workers[worker.connection_id], machine.workers[worker.hello.worker_index]
        self.suspicion.remove_worker(worker.connection_id)
        if not worker.is_leaving:
            self.unplanned_change_at_s = self._context.now_s
        if machine.pending_request_worker is worker:
            machine.pending_request_worker, machine.is_stale = None, True
        if not machine.workers:
            del self.machines[machine.id.name], self._machines_by_disk_id[machine.id.disk_id]
            if not worker.is_leaving:
                self.lost_at_s[machine.id.name] = self._context.now_s
            self._usable = None

    def disconnect(self, worker: Worker) -> None:
        self.remove(worker)
        self._context.actions.append(Close(worker.connection_id))

    def refuse(self, machine: Machine, message: str) -> None:
        self._context.log("machine_refused", machine=machine.id.name, reason=message)
        for worker in list(machine.workers.values()):
            self._send_refusal(worker.connection_id, machine.id, message)
            self.disconnect(worker)

    def get_machine(self, worker: Worker) -> Machine:
        return self.machines[worker.hello.machine.name]

    def find_machine(self, member: MachineId) -> Machine | None:
        """Return the connected machine that has member's disk, or else its name."""
        return self._machines_by_disk_id.get(member.disk_id) or self.machines.get(member.name)

    def is_connected(self, worker: Worker) -> bool:
        return worker.connection_id in self.workers

    def is_suspect(self, worker: Worker) -> bool:
        """Return whether worker owes a Pong for so long that the steps go on without it."""
        return worker.connection_id in self.suspicion.suspects

    def is_responsive(self, worker: Worker) -> bool:
        return self.is_connected(worker) and not self.is_suspect(worker)

    def request(
        self, machine: Machine, request: MachineRequest, entries: Sequence[LedgerEntry] = ()
    ) -> None:
        machine.pending_request_worker = machine.choose_worker()
        machine.is_write_requested = isinstance(request, protocol.Commit | protocol.MarkPublished)
        if isinstance(request, protocol.Probe):
            machine.is_stale = False
            machine.listing.start_probe()
        for message in (*protocol.split_pages(entries), request):
            self._context.send(machine.pending_request_worker.connection_id, message)

    def receive_state(self, machine: Machine, state: MachineState) -> None:
        """Take state as the answer to machine's pending request."""
        had_promised = self.has_promised(machine)
        if machine.state is None or _list_orders(state) != _list_orders(machine.state):
            machine.ignored_write_count = 0
        elif machine.is_write_requested and not state.defect:
            machine.ignored_write_count += 1
        if state.listing is not None:
            machine.listing.finish_probe(state.listing)
        if state.free_byte_count is not None:
            machine.disk_usages.append(DiskUsage(state.free_byte_count, state.step_byte_counts))
        machine.pending_request_worker, machine.state, machine.copied_order = None, state, (0, 0)
        if self.has_promised(machine) != had_promised:
            self._usable = None

    def has_promised(self, machine: Machine) -> bool:
        state, context = machine.state, self._context
        promise = context.epoch, context.term.leader_id
        return state is not None and (state.promised_epoch, state.promised_leader_id) == promise

    def is_usable(self, machine: Machine) -> bool:
        """Return whether machine is connected, follows this leader and is not quarantined."""
        return self._is_following(machine) and not self.find_quarantine(machine)

    def may_vote(self, machine: Machine) -> bool:
        """Return whether no quarantine keeps commit records from machine.

        Without an excluded voter, the last usable machine could not record that exclusion.
        """
        quarantine = self.policy.find_quarantine(machine.id)
        if quarantine is None or (quarantine.may_vote and len(self.list_usable()) == 1):
            return True
        return self.needs_reserved_space(machine)

    def needs_reserved_space(self, machine: Machine) -> bool:
        """Return whether machine can store only a record that ends its vote, as a leave needs."""
        if (counts := self._leave_finding_counts) is None:
            return False
        is_full = (self.find_quarantine(machine) or "").startswith(FULL_DISK_REASON_PREFIXES)
        return is_full and counts[machine.id] < MAX_LEAVE_FINDING_COUNT

    def set_leave_state(self, is_any_leaving: bool) -> None:
        self._leave_finding_counts = (
            (self._leave_finding_counts or Counter()) if is_any_leaving else None
        )

    def is_usable_voter(self, machine: Machine) -> bool:
        return self._is_following(machine) and self.may_vote(machine)

    def set_detached(self, machines: Iterable[Machine], is_detached: bool) -> None:
        for machine in machines:
            if machine.is_detached != is_detached:
                machine.is_detached, self._usable = is_detached, None

    def list_usable(self) -> list[Machine]:
        """Return the usable machines by name. The list is shared, so do not mutate it."""
        context = self._context
        is_valid = self._usable_epoch == context.epoch and context.now_s < self._usable_until_s
        if self._usable is None or not is_valid:
            machines = (self.machines[name] for name in sorted(self.machines))
            self._usable, self._usable_epoch = list(filter(self.is_usable, machines)), context.epoch
            ends_s = (item.until_s for _, item in self.policy.list_quarantines())
            self._usable_until_s = min(ends_s, default=math.inf)
            self._stable_count = sum(not machine.is_preemptible for machine in self._usable)
        return self._usable

    def count_stable_machines(self) -> int:
        """Return how many usable machines are not preemptible."""
        self.list_usable()
        return self._stable_count

    def count_spare_capacity(self) -> SpareCapacity:
        usable, min_workers = self.list_usable(), self._context.run.options.min_workers
        stable_count = self.count_stable_machines()
        return SpareCapacity(
            len(usable) - 2,
            sum(map(count_computing_workers, usable)) - min_workers,
            ZoneCapacity({machine.id.name: machine.zone for machine in usable}),
            stable_count - REQUIRED_STABLE_COUNT * (stable_count < len(usable)),
        )

    def report_finding(self, finding: Finding, spare: SpareCapacity | None = None) -> bool:
        """Pass finding to the policy, and return whether its machine is now quarantined.

        A caller with many findings passes one spare for all, which saves counting it for each.
        """
        machine = self.machines.get(finding.machine.name)
        if (counts := self._leave_finding_counts) is not None:
            is_full = finding.reason.startswith(FULL_DISK_REASON_PREFIXES)
            if self.policy.find_quarantine(finding.machine) is None:
                counts[finding.machine] = 0  # it has failed as a voter, without its reserved space
            counts[finding.machine] += 1 if is_full else MAX_LEAVE_FINDING_COUNT

        def take_spare() -> bool:
            capacity = spare or self.count_spare_capacity()
            if machine and self.is_usable(machine):
                return capacity.take_machine(machine, finding.kind in KINDS_KEPT_FOR_ZONES)
            return min(capacity.machine_count, capacity.worker_count) >= 0

        if self.policy.evaluate_finding(finding, len(self.machines), take_spare):
            self._usable = None
            if machine:
                machine.is_stale = True
        return self.policy.find_quarantine(finding.machine) is not None

    def restore_blames(self, blames: Sequence[Blame]) -> None:
        self.policy.restore_blames(blames)
        self.policy.rename_machines(machine.id for machine in self.machines.values())
        self._usable = None

    def lift_optional_quarantines(self, machine_ids: Container[MachineId] | None = None) -> bool:
        """End those of machine_ids, by default of all machines. Return whether any ended."""
        if has_lifted := self.policy.lift_optional_quarantines(machine_ids):
            self._usable = None
        return has_lifted

    def lift_zone_quarantines(self) -> None:
        """Use again the connected machines without which the loss of a zone would cost more."""
        optional = [
            machine
            for key, item in self.policy.list_quarantines()
            if item.is_optional and item.kind in KINDS_KEPT_FOR_ZONES
            if (machine := self.machines.get(key.name)) and machine.id == key
        ]
        if optional:
            zones = ZoneCapacity({m.id.name: m.zone for m in (*self.list_usable(), *optional)})
            needed_ids = {m.id for m in optional if not zones.take_machine(m.id.name)}
            self.lift_optional_quarantines(needed_ids)

    def list_quarantined(self) -> list[str]:
        """Return the quarantined machines, except those that have connected with a new disk."""
        ids = (key for key, _ in self.policy.list_quarantines())
        return sorted({key.name for key in ids if not self._is_replaced(key)})

    def list_slow_machines(self) -> list[str]:
        """Return the connected machines that are quarantined for being slow."""
        slow = (key for key, item in self.policy.list_quarantines() if item.kind == "slow")
        return [k.name for k in slow if k.name in self.machines and not self._is_replaced(k)]

    def find_quarantine(self, machine: Machine) -> str | None:
        """Return the reason for machine's quarantine, if it has one."""
        quarantine = self.policy.find_quarantine(machine.id)
        return quarantine.reason if quarantine else None

    def check_heartbeats(self, unobserved_s: float, is_ending: bool = False) -> list[Worker]:
        """Send heartbeats, and return the workers that have been silent for too long.

        For unobserved_s, the leader itself did not run. With is_ending, even a majority of hung
        disks is quarantined, so that a stop or an exit does not wait for them.
        """
        context = self._context
        self.heartbeats.send_due(self.workers)
        self.heartbeats.probes_disks = False
        for worker in self.workers.values() if unobserved_s else ():
            worker.heard_at_s = min(worker.heard_at_s + unobserved_s, context.now_s)
        heard_at_s = [worker.heard_at_s for worker in self.workers.values()]
        timeout_s = self.heartbeats.choose_timeout_s(heard_at_s, len(self.machines))
        oldest_s = context.now_s - timeout_s
        suspect_stall_s, silent_workers = self.disk_stalls.suspect_stall_s, []
        stalls_s: dict[MachineId, float] = {}
        for connection_id, worker in self.workers.items():
            if worker.connection_id != connection_id:  # its messages would reach another, or none
                raise CorruptionError(f"the id of connection {connection_id} changed in memory")
            if worker.heard_at_s < oldest_s:
                silent_workers.append(worker)
            elif (heartbeat := worker.heartbeat).disk_stall_s or heartbeat.probe_stall_s:
                self.heartbeats.probes_disks |= self.disk_stalls.needs_probes(heartbeat)
                if (stall_s := self.disk_stalls.measure_stall_s(heartbeat)) > suspect_stall_s:
                    key = worker.hello.machine
                    stalls_s[key] = max(stall_s, stalls_s.get(key, 0.0))
        machines = self.machines.values() if stalls_s and not is_ending else ()
        # A disk that is already quarantined must not make the next single hang a majority.
        counted = (m for m in machines if not (m.id in stalls_s and self.find_quarantine(m)))
        for finding in self.disk_stalls.find_hung_disks(stalls_s, {m.id: m.zone for m in counted}):
            self.report_finding(finding)
        return silent_workers

    def _send_refusal(self, connection_id: int, machine_id: MachineId, message: str) -> None:
        context, machine = self._context, self.machines.get(machine_id.name)
        if machine_id.disk_id not in context.retired_disk_ids:
            context.send(connection_id, protocol.Refusal(message, VERSION))
        elif not context.run.options.retire_after_s:
            record = context.published_record or context.term.stored_record
            context.send(connection_id, protocol.Refusal(message, VERSION, record))
        elif self._may_replace_history() and machine and machine.id == machine_id and machine.state:
            context.send(connection_id, protocol.ReplaceHistory())  # else it connects again

    def _may_replace_history(self) -> bool:
        """Return whether --retire-after applies, and other machines have the whole ledger."""
        published = self._context.published_record
        return bool(
            self._context.run.options.retire_after_s and published and not published.lost_head
        )

    def _is_following(self, machine: Machine) -> bool:
        return bool(machine.workers) and not machine.is_detached and self.has_promised(machine)

    def _is_replaced(self, machine_id: MachineId) -> bool:
        """Return whether a machine with another disk id is connected under machine_id.name."""
        machine = self.machines.get(machine_id.name)
        return machine is not None and machine.id != machine_id

    def _may_be_renamed(self, machine_id: MachineId) -> bool:
        """Return whether a process that may be dead has its disk id under another name."""
        context, machine = self._context, self._machines_by_disk_id.get(machine_id.disk_id)
        if machine is None or machine.id == machine_id:
            return False
        claimed_at_s = machine.claimed_at_s.setdefault(machine_id, context.now_s)
        return machine.choose_worker().heard_at_s < claimed_at_s + context.timeout_s

    def _find_admission_problem(self, hello: Hello) -> str | None:
        if problem := find_version_problem("worker", hello.version, "coordinator"):
            return problem
        if hello.protocol_version != protocol.PROTOCOL_VERSION:
            return (
                f"the worker speaks protocol {hello.protocol_version}, "
                f"the coordinator {protocol.PROTOCOL_VERSION}"
            )
        # A history is replaced only after a Probe has shown that it is not that of another run.
        is_refused = self._context.has_head and not self._may_replace_history()
        if is_refused and hello.machine.disk_id in self._context.retired_disk_ids:
            return f"machine {hello.machine.name} was retired; give it an empty data directory"
        machine = self._machines_by_disk_id.get(hello.machine.disk_id)
        if machine and machine.id != hello.machine:
            return f"the data directory is a copy of that of machine {machine.id.name}"
        return None
