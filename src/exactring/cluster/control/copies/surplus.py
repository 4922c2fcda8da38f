"""Deleting archive copies beyond the replica count from disks with low free space.

A repair during an outage and a handover leave them, once the absent machines have returned.
The only copy on a stable machine is surplus only if no other stable machine has room for it.
"""

import math
from collections import defaultdict, deque
from weakref import WeakKeyDictionary

from exactring.cluster import protocol
from exactring.cluster.control.commit.voters import list_stable_machines
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.disk_space import count_reserved_bytes
from exactring.cluster.control.copies.evacuation import Evacuation
from exactring.cluster.control.copies.placement import MIN_HOLDER_COUNT
from exactring.cluster.control.copies.spare_saves import RESERVED_SAVE_COUNT, SpareSaves
from exactring.cluster.control.copies.zones import map_failure_domains
from exactring.cluster.control.roster import Machine, Roster, Worker
from exactring.storage.checkpoints.manifest import HASH_SIZE
from exactring.storage.commit_record import CheckpointId, CommitRecord, History

# Durations, as multiples of the failure timeout.
ROUND_INTERVAL = 0.4
RETRY_INTERVAL = 12  # for one machine, unless another has connected or it has a new archive
SAVE_OVERHEAD_BYTES = 3 * 4096  # a save's directory, and the last blocks of its two files


class SurplusCopies:
    def __init__(self, context: Context, roster: Roster, spares: SpareSaves) -> None:
        self._context, self._roster, self._spares = context, roster, spares
        self._asked_at_s: WeakKeyDictionary[Machine, float] = WeakKeyDictionary()
        # A deletion frees only the reserved space, so these must be asked again after an archive.
        self._deleting: set[Machine] = set()
        self._archive_count = 0
        self._archive_counts: deque[tuple[float, int]] = deque()  # with the time of their round
        self._next_round_at_s = context.now_s
        self._expected_until_s = -math.inf  # until then, an evacuation creates surplus copies
        self._full_stable_names: set[str] = set()  # no stable copy fits on any of them
        self.awaits_stable_copies = False  # a deletion waits for a round of the repair

    def record_evacuation(self, evacuation: Evacuation, deadline_s: float) -> None:
        """Call it for each round of the repair, whose copies are due at deadline_s."""
        full_names = set() if evacuation.has_stable_copies else evacuation.full_stable_names
        if evacuation.has_copies or not full_names <= self._full_stable_names:
            self._expected_until_s = deadline_s
        self._full_stable_names = full_names

    def request_deletions(self, published: History, is_copying: bool) -> list[Worker]:
        """Return the workers that were asked. No other round may start before they have answered.

        No machine of a round relies on a copy that another one of that round may delete.
        is_copying says that a round of copies is under way, whose end would next probe the disks.
        """
        context, roster = self._context, self._roster
        if context.now_s < self._next_round_at_s or context.run.options.replicas == "all":
            return []
        self._next_round_at_s = context.now_s + ROUND_INTERVAL * context.timeout_s
        promised = filter(roster.has_promised, roster.machines.values())
        if not (machines := [machine for machine in promised if not machine.is_leaving]):
            return []
        if (archive_count := len(published.record.archives)) != self._archive_count:
            self._archive_count = archive_count
            for machine in machines if is_copying else ():
                machine.is_stale = True
            while self._deleting:
                del self._asked_at_s[self._deleting.pop()]
        reserves = self._count_reserves(machines, published.record)
        low_space = [m for m in machines if _get_free_bytes(m) < reserves[m] or self._is_full(m)]
        low_space = sorted(filter(self._is_due, low_space), key=_get_free_bytes)
        requests: defaultdict[Machine, list[protocol.SurplusCopy]] = defaultdict(list)
        stable = list_stable_machines(roster.list_usable(), published.record)
        has_stable_room = any(
            not machine.is_leaving and machine.id.name not in self._full_stable_names
            for machine in stable
        )
        settled_masks: set[tuple[int, ...]] = set()  # without surplus; most archives have the same
        for archive in published.record.archives if low_space else ():
            low_space.append(low_space.pop(0))  # so that each frees some space in this round
            manifest = published.manifests.get(archive.manifest_hash)
            if manifest and archive not in published.record.spare_saves:
                masks = tuple(m.listing.get_chunk_mask(archive, manifest) for m in machines)
                if masks not in settled_masks and not self._find_surplus(
                    archive, manifest, machines, low_space, requests, has_stable_room
                ):
                    settled_masks.add(masks)
        self._asked_at_s.update(dict.fromkeys(requests or low_space, context.now_s))
        self._deleting.update(requests)
        workers = [machine.choose_worker() for machine in requests]
        peers = [
            protocol.Peer(m.id, m.choose_worker().address, m.zone) for m in machines if workers
        ]
        for worker, copies in zip(workers, requests.values(), strict=True):
            addresses = {address for copy in copies for address in copy.addresses}
            holders = [peer for peer in peers if peer.address in addresses]
            byte_count = reserves[roster.get_machine(worker)]
            request = protocol.DeleteSurplus(context.epoch, byte_count, copies, holders)
            context.send(worker.connection_id, request)
        return workers

    def count_spare_bytes(self, machines: list[Machine], record: CommitRecord) -> dict[str, float]:
        """Return each machine's free space less that below which it deletes surplus copies."""
        reserves = self._count_reserves(machines, record)
        return {m.id.name: _get_free_bytes(m) - reserve for m, reserve in reserves.items()}

    def _count_reserves(self, machines: list[Machine], record: CommitRecord) -> dict[Machine, int]:
        """A share above the mean counts for the saves that may come before the next probe."""
        context, count = self._context, len(machines) or 1
        recent_count = self._count_recent_archives(len(record.archives))
        save_bytes, archive_bytes = count_reserved_bytes(context, record.step, count, recent_count)
        archive_count = RESERVED_SAVE_COUNT * archive_bytes // max(1, save_bytes)
        save_count = RESERVED_SAVE_COUNT * bool(save_bytes) + min(archive_count, recent_count + 1)
        overhead = SAVE_OVERHEAD_BYTES + HASH_SIZE * context.layout.chunk_count
        shares = {m: self._spares.count_save_bytes(m, count) + overhead for m in machines}
        return {m: max(save_bytes + archive_bytes, int(save_count * s)) for m, s in shares.items()}

    def _count_recent_archives(self, archive_count: int) -> int:
        """Return those of the last RETRY_INTERVAL. As many may follow before a disk is probed."""
        now_s, counts = self._context.now_s, self._archive_counts
        counts.append((now_s, archive_count))
        while counts[0][0] < now_s - RETRY_INTERVAL * self._context.timeout_s:
            counts.popleft()
        return archive_count - counts[0][1]

    def _is_full(self, machine: Machine) -> bool:
        """A quarantined machine does not report its free space, but checks that itself."""
        return self._roster.find_quarantine(machine) is not None

    def _is_overdue(self, machine: Machine) -> bool:
        waited_s = self._context.now_s - self._asked_at_s.get(machine, -math.inf)
        return waited_s >= RETRY_INTERVAL * self._context.timeout_s

    def _is_due(self, machine: Machine) -> bool:
        if self._is_overdue(machine) or self._context.now_s < self._expected_until_s:
            return True
        return self._asked_at_s[machine] < self._roster.changed_at_s

    def _find_surplus(
        self,
        archive: CheckpointId,
        manifest: bytes,
        machines: list[Machine],
        low_space: list[Machine],
        requests: defaultdict[Machine, list[protocol.SurplusCopy]],
        has_stable_room: bool,
    ) -> bool:
        """Add the surplus copies of archive to requests, and return whether there are any."""
        request_count = sum(map(len, requests.values()))
        replica_count = self._context.run.options.count_replicas(len(machines), len(machines))
        domains = map_failure_domains({machine.id.name: machine.zone for machine in machines})
        holders: defaultdict[int, list[Machine]] = defaultdict(list)
        for machine in machines:
            for chunk in machine.listing.list_chunks(archive, manifest):
                holders[chunk].append(machine)
        for machine in low_space:
            for chunk in machine.listing.list_chunks(archive, manifest):
                others = [other for other in holders[chunk] if other is not machine]
                by_domain = {domains[other.id.name]: other for other in others}
                if len(others) < replica_count or len(by_domain) < MIN_HOLDER_COUNT:
                    continue
                if stable_holder := next((m for m in others if not m.is_preemptible), None):
                    del by_domain[domain := domains[stable_holder.id.name]]
                    by_domain = {domain: stable_holder} | by_domain
                elif has_stable_room and not machine.is_preemptible:
                    self.awaits_stable_copies = True
                    continue
                holders[chunk] = [*dict.fromkeys([*by_domain.values(), *others])][:replica_count]
                addresses = [other.choose_worker().address for other in holders[chunk]]
                requests[machine].append(protocol.SurplusCopy(archive.step, chunk, addresses))
        return sum(map(len, requests.values())) > request_count


def _get_free_bytes(machine: Machine) -> float:
    free_byte_count = machine.state.free_byte_count if machine.state else None
    return math.inf if free_byte_count is None else free_byte_count
