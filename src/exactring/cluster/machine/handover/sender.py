"""The release condition of a leaving machine (journal/handover-confirmation.md).

Two remaining machines must have verified or written each retained chunk on its disk, and the
history of each run. That needs no leader, so it is the same in every state of the job.
"""

import itertools
import logging
import zlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from exactring.cluster.machine.events import CopiesAdvanced
from exactring.cluster.machine.handover.held_runs import (
    is_former_peer,
    list_intact_files,
    map_damaged_runs,
    map_run_directories,
    read_retired_disk_ids,
    summarize_run,
)
from exactring.cluster.machine.handover.peer_client import PeerClient
from exactring.cluster.machine.leave import REQUIRED_COPY_COUNT
from exactring.cluster.machine.supervisor_link import SupervisorLink
from exactring.cluster.network.blob_transfer import RecordPart
from exactring.cluster.network.handover_messages import (
    ChunkKey,
    ChunkOffer,
    HistoryOffer,
    PeerListing,
    RunKey,
    RunListing,
)
from exactring.cluster.protocol import Peer
from exactring.cluster.replica import Replica
from exactring.storage.commit_record import History, MachineId
from exactring.storage.directories.blobs import DamagedHistoryError
from exactring.storage.directories.history import HistoryStore
from exactring.transport.endpoint import TlsContexts

MAX_OFFER_BYTES = 8 << 20
MAX_PARALLEL_REQUESTS = 16
RESERVED_BYTES = 1 << 20  # of a receiver's disk, for its commit records

_logger = logging.getLogger(__name__)


@dataclass
class Confirmation:
    """The result of one attempt. A part is a run's history or one of its checkpoints."""

    copy_counts: dict[str, int] = field(default_factory=dict)  # by the part's description
    machines: set[MachineId] = field(default_factory=set)  # which confirmed those copies
    staying_count: int = 0  # of the peers that answered

    def list_parts(self, below_copy_count: int = REQUIRED_COPY_COUNT) -> list[str]:
        return [part for part, count in self.copy_counts.items() if count < below_copy_count]

    @property
    def is_complete(self) -> bool:
        return not self.list_parts()


@dataclass(eq=False)
class _Receiver:
    client: PeerClient
    runs: dict[Path, RunListing]  # by the run's directory on this machine
    free_byte_count: int
    # By run and step. It outlives an attempt, as far as the next listing still has the keys.
    confirmed: defaultdict[tuple[Path, int], set[ChunkKey]]
    has_failed: bool = False


class CopySender:
    def __init__(
        self, directory: Path, tls: TlsContexts | None, supervisor: SupervisorLink | None = None
    ) -> None:
        self._supervisor = supervisor or SupervisorLink()
        self._directory, self._tls = directory, tls
        self._confirmed: dict[Peer, defaultdict[tuple[Path, int], set[ChunkKey]]] = {}
        self._runs: dict[Path, RunKey] = {}
        self._unreadable: set[ChunkKey] = set()  # on this disk, in the current attempt
        self._last_steps: dict[Path, int] = {}  # of the first attempt; training may add later ones
        self._confirmed_count = 0  # of the copies up to those steps; a lost increment is harmless
        self._sent_parts: set[tuple[Peer, Path, str, int]] = set()  # of blobs, by hash and index
        self._can_complete = False  # the current attempt has enough receivers

    def confirm_copies(self, peers: Sequence[Peer], timeout_s: float) -> Confirmation:
        """Make one attempt, in which other peers take the place of those that fail."""
        result, self._unreadable = Confirmation(), set()
        with ThreadPoolExecutor(MAX_PARALLEL_REQUESTS, "handover") as executor:
            try:
                self._runs = map_run_directories(self._directory)
                self._runs |= map_damaged_runs(self._directory, self._runs)
            except OSError as error:
                self._runs, result.copy_counts[f"unreadable runs ({error})"] = {}, 0
            peers = sorted(peers, key=lambda peer: peer.machine)
            clients = [PeerClient(peer, self._tls, timeout_s) for peer in peers]
            replies = dict(zip(clients, executor.map(self._read_listing, clients), strict=True))
            listings = {c: reply for c, reply in replies.items() if isinstance(reply, PeerListing)}
            # A machine that was renamed may be among peers twice.
            distinct = {listing.disk_id: client for client, listing in listings.items()}
            receivers = [self._create_receiver(c, listings[c]) for c in distinct.values()]
            staying = [item for item in receivers if not listings[item.client].is_leaving]
            staying = self._exclude_moved(staying, listings)
            result.staying_count = len(self._exclude_retired(self._directory, staying))
            self._can_complete = result.staying_count >= REQUIRED_COPY_COUNT
            for path in self._runs:
                try:
                    is_deleted = _is_deleted_run(path, self._runs[path], receivers)
                    if self._runs[path].settings_hash is None:
                        if not is_deleted:
                            self._confirm_damaged_run(path, staying, executor, result)
                        continue
                    known = [summarize_run(path), *(item.runs[path] for item in receivers)]
                    newest = max(known, key=lambda listing: listing.published_order)
                    usable = self._exclude_retired(path, staying)
                    if self._runs[path].is_current or not (newest.is_exported or is_deleted):
                        self._confirm_run(path, newest, usable, executor, result)
                except OSError as error:
                    result.copy_counts[f"{self._describe_run(path)} ({error})"] = 0
        return result

    def _read_listing(self, client: PeerClient) -> PeerListing | OSError:
        try:
            return client.read_listing(list(self._runs.values()))
        except OSError as error:
            return error

    def _create_receiver(self, client: PeerClient, listing: PeerListing) -> _Receiver:
        runs = dict(zip(self._runs, listing.runs, strict=True))
        confirmed = self._confirmed.setdefault(client.peer, defaultdict(set))
        for (path, step), keys in confirmed.items():
            keys.intersection_update(runs[path].chunks.get(step, ()) if path in runs else ())
        return _Receiver(client, runs, listing.free_byte_count - RESERVED_BYTES, confirmed)

    def _exclude_moved(
        self, receivers: list[_Receiver], listings: dict[PeerClient, PeerListing]
    ) -> list[_Receiver]:
        """Machines that may serve another cluster are used only if too few others stay."""
        members = [r for r in receivers if not is_former_peer(self._directory, listings[r.client])]
        return members if len(members) >= REQUIRED_COPY_COUNT else receivers

    def _exclude_retired(self, path: Path, receivers: list[_Receiver]) -> list[_Receiver]:
        """A retired machine runs until a leader refuses it."""
        retired = read_retired_disk_ids(path) if path in self._runs else ()
        return [item for item in receivers if not retired or item.runs[path].disk_id not in retired]

    def _describe_run(self, path: Path) -> str:
        is_current = self._runs[path].is_current
        return "the current run" if is_current else str(path.relative_to(self._directory))

    def _confirm_run(
        self,
        path: Path,
        newest: RunListing,
        receivers: list[_Receiver],
        executor: ThreadPoolExecutor,
        result: Confirmation,
    ) -> None:
        name = self._describe_run(path)
        if (holders := self._confirm_history(path, receivers)) is not None:
            result.copy_counts[f"the ledger of {name}"] = len(holders)
            result.machines.update(item.client.peer.machine for item in holders)
        self._confirm_chunks(path, newest, receivers, executor, result)

    def _confirm_damaged_run(
        self,
        path: Path,
        staying: list[_Receiver],
        executor: ThreadPoolExecutor,
        result: Confirmation,
    ) -> None:
        """Its chunks are useful only on the machines that have its history."""
        receivers = [item for item in staying if item.runs[path].retention]
        listings = (item.runs[path] for item in receivers)
        newest = max(listings, key=lambda listing: listing.published_order, default=RunListing())
        if not newest.is_exported:
            self._confirm_chunks(path, newest, receivers, executor, result)

    def _confirm_chunks(
        self,
        path: Path,
        newest: RunListing,
        receivers: list[_Receiver],
        executor: ThreadPoolExecutor,
        result: Confirmation,
    ) -> None:
        name, steps = self._describe_run(path), _list_retained_chunks(path, newest)
        self._last_steps.setdefault(path, max(steps, default=0))
        while offers := self._plan_offers(path, steps, receivers):
            list(executor.map(self._send_offers, itertools.repeat(path), offers, offers.values()))
        for step, sizes in steps.items():
            counts = dict.fromkeys(sizes or (), 0)
            for receiver in receivers:
                for key in counts.keys() & receiver.confirmed.get((path, step), ()):
                    counts[key] += 1
                    result.machines.add(receiver.client.peer.machine)
            result.copy_counts[f"step {step} of {name}"] = min(counts.values(), default=0)

    def _confirm_history(self, path: Path, receivers: list[_Receiver]) -> list[_Receiver] | None:
        """Return the receivers that confirm the published history; None if there is none."""
        own, run = summarize_run(path), self._runs[path]
        if own.retention is None:
            return None
        holders: list[_Receiver] = []
        # Those that have the blobs and the history come first, and then those with the most room.
        candidates = sorted(
            (receiver for receiver in receivers if not receiver.has_failed),
            key=lambda r: (
                len(own.blob_hashes - r.runs[path].blob_hashes),
                r.runs[path].stored_order < own.published_order,
                -r.free_byte_count,
            ),
        )
        while len(holders) < REQUIRED_COPY_COUNT:
            if (receiver := _choose_receiver(iter(candidates), holders)) is None:
                break
            candidates.remove(receiver)
            try:
                if self._offer_history(path, receiver):
                    if not run.is_current and own.stored_order > own.published_order:
                        # Its leader may have published it, and the next run's record may list it.
                        self._offer_history(path, receiver, is_published=False)
                    holders.append(receiver)
            except OSError as error:
                receiver.has_failed = isinstance(error, TimeoutError)
        return holders

    def _plan_offers(
        self, path: Path, steps: dict[int, dict[ChunkKey, int] | None], receivers: list[_Receiver]
    ) -> dict[_Receiver, list[ChunkOffer]]:
        offers: defaultdict[_Receiver, list[ChunkOffer]] = defaultdict(list)
        for step, sizes in steps.items():
            byte_counts: dict[_Receiver, int] = {}
            for receiver, key, size in self._assign_chunks(path, step, sizes or {}, receivers):
                if byte_counts.get(receiver, MAX_OFFER_BYTES) >= MAX_OFFER_BYTES:
                    disk_id, byte_counts[receiver] = receiver.client.peer.machine.disk_id, 0
                    offers[receiver].append(ChunkOffer(disk_id, self._runs[path], step, []))
                offers[receiver][-1].keys.append(key)
                byte_counts[receiver] += size
        return offers

    def _assign_chunks(
        self, path: Path, step: int, sizes: dict[ChunkKey, int], receivers: list[_Receiver]
    ) -> Iterator[tuple[_Receiver, ChunkKey, int]]:
        """Yield the receivers that must confirm each chunk, with its key and its size."""
        listed: defaultdict[ChunkKey, list[_Receiver]] = defaultdict(list)
        for receiver in receivers:
            for key in sizes.keys() & receiver.runs[path].chunks.get(step, ()):
                listed[key].append(receiver)
        working = [receiver for receiver in receivers if not receiver.has_failed]
        for key, size in sizes.items() if working else ():
            holders = [r for r in listed[key] if key in r.confirmed.get((path, step), ())]
            # Machines that leave together choose the same receivers for a chunk.
            start = zlib.crc32(key[0].to_bytes(8)) % len(working)
            others = [] if key in self._unreadable else working[start:] + working[:start]
            while len(holders) < REQUIRED_COPY_COUNT:
                candidates = itertools.chain(
                    (r for r in listed[key] if not r.has_failed),
                    (r for r in others if r.free_byte_count >= size),
                )
                if (chosen := _choose_receiver(candidates, holders)) is None:
                    break
                chosen.free_byte_count -= 0 if chosen in listed[key] else size
                holders.append(chosen)
                yield chosen, key, size

    def _send_offers(self, path: Path, receiver: _Receiver, offers: list[ChunkOffer]) -> None:
        """Each failure rules out a chunk, a receiver or its free space, so that planning ends."""
        try:
            self._identify_run(path, receiver)
            for offer in offers:
                self._send_offer(path, receiver, offer)
        except OSError:
            receiver.has_failed = True

    def _identify_run(self, path: Path, receiver: _Receiver) -> None:
        """Without a record, any job with equal settings could take the receiver's directory."""
        run, listing = self._runs[path], receiver.runs[path]
        if not (run.is_current or listing.retention) and summarize_run(path).retention:
            self._offer_history(path, receiver)

    def _offer_history(self, path: Path, receiver: _Receiver, is_published: bool = True) -> bool:
        def record_part(blob_hash: str, part_index: int) -> None:
            """A part that is sent again, because the receiver discarded it, is no progress."""
            if (key := (receiver.client.peer, path, blob_hash, part_index)) not in self._sent_parts:
                self._sent_parts.add(key)
                self._report_progress(1)

        return offer_history(path, self._runs[path], receiver.client, is_published, record_part)

    def _report_progress(self, copy_count: int) -> None:
        if self._can_complete:
            self._confirmed_count += copy_count
            self._supervisor.send_report(CopiesAdvanced(self._confirmed_count))

    def _send_offer(self, path: Path, receiver: _Receiver, offer: ChunkOffer) -> None:
        def read_states(keys: list[ChunkKey]) -> Iterator[bytes | None]:
            states = HistoryStore(path).checkpoints.read_chunks(offer.step, keys)
            for key, state in zip(keys, states, strict=True):
                if state is None:
                    self._unreadable.add(key)
                yield state

        missing = receiver.client.offer_chunks(offer, read_states)
        listed = receiver.runs[path].chunks.setdefault(offer.step, set())
        listed -= missing
        if confirmed := set(offer.keys) - missing:
            listed |= confirmed
            receiver.confirmed[path, offer.step] |= confirmed
            if offer.step <= self._last_steps[path]:
                self._report_progress(len(confirmed))
        if not missing <= self._unreadable:
            receiver.free_byte_count = 0


def offer_history(
    path: Path,
    run: RunKey,
    client: PeerClient,
    is_published: bool = True,
    record_part: RecordPart | None = None,
) -> bool:
    """Return whether the peer then has path's published or stored history, or a later one."""
    store, own = Replica(path), summarize_run(path)

    def read_history() -> History:
        if (history := store.read_history(is_published=is_published)) is None:
            raise DamagedHistoryError(f"the history in {path} is damaged")
        return history

    disk_id = client.peer.machine.disk_id
    order = own.published_order if is_published else own.stored_order
    head = store.read_history(is_published=is_published, is_head_only=True)
    hashes = frozenset(list_intact_files(store, head) if head else ())
    offer = HistoryOffer(disk_id, run, order, is_published, own.promise, hashes)
    return client.offer_history(offer, read_history, store.blobs, record_part)


def _is_deleted_run(path: Path, run: RunKey, receivers: list[_Receiver]) -> bool:
    """Return whether path is an inactive copy of a run that was exported, and not resumed since."""
    listings = [receiver.runs[path] for receiver in receivers]
    deleted_steps = [item.deleted_step for item in listings if item.deleted_step is not None]
    if run.is_current or not deleted_steps:
        return False
    store = HistoryStore(path)
    record = store.read_stored_record()
    if record and record.public_run_id != record.run_id:  # its steps may be of another job revision
        return False
    steps = [record.step if record else 0, *store.checkpoints.list_held_chunks()]
    steps += (step for item in listings for step in item.chunks)
    return max(steps) <= max(deleted_steps)


def _list_retained_chunks(path: Path, newest: RunListing) -> dict[int, dict[ChunkKey, int] | None]:
    """Return each chunk's size by step, newest first; None for a step that cannot be listed."""
    held, retention = HistoryStore(path).checkpoints.list_held_chunks(), newest.retention
    return {
        step: None
        if items is None
        else {(c.chunk_index, c.state_hash): c.byte_count for c in items}
        for step, items in sorted(held.items(), reverse=True)
        if items != []
        and (not retention or step >= retention.first_step or step in retention.steps)
    }


def _choose_receiver(candidates: Iterator[_Receiver], holders: list[_Receiver]) -> _Receiver | None:
    """Return the first of candidates outside the zones of holders, or else outside holders."""
    zones, fallback = {holder.client.peer.zone for holder in holders} - {None}, None
    for candidate in candidates:
        if candidate not in holders:
            if candidate.client.peer.zone not in zones:
                return candidate
            fallback = fallback or candidate
    return fallback
