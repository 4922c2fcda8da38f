"""The release condition of a leaving machine (journal/handover-confirmation.md).

Two remaining machines must have verified or written each retained chunk on its disk, and the
history of each run. One of them is stable if this machine is. That needs no leader, so it is the
same in every state of the job.
"""

import itertools
import logging
import zlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from exactring.cluster.machine.events import CopiesAdvanced
from exactring.cluster.machine.handover.held_runs import (
    is_former_peer,
    list_offered_files,
    map_damaged_runs,
    map_run_directories,
    read_retired_disk_ids,
    summarize_run,
)
from exactring.cluster.machine.handover.peer_client import PeerClient
from exactring.cluster.machine.handover.receiver_choice import (
    ChunkPlacement,
    Receiver,
    choose_next_holder,
    count_stable,
)
from exactring.cluster.machine.leave import REQUIRED_COPY_COUNT
from exactring.cluster.machine.supervisor_link import SupervisorLink
from exactring.cluster.network.handover_messages import (
    ChunkKey,
    ChunkOffer,
    CopyKind,
    HistoryOffer,
    PeerListing,
    Reserve,
    RunKey,
    RunListing,
    StayingPeers,
)
from exactring.cluster.protocol import Peer, SpaceReserve
from exactring.cluster.replica import Replica
from exactring.storage.commit_record import History, MachineId
from exactring.storage.directories.blobs import DamagedHistoryError
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.stored_runs import is_past_deletion
from exactring.transport.endpoint import TlsContexts

MAX_OFFER_BYTES = 8 << 20
MAX_PARALLEL_REQUESTS = 16

_logger = logging.getLogger(__name__)


@dataclass
class Confirmation:
    """The result of one attempt. A part is a run's history or one of its checkpoints."""

    copy_counts: dict[str, int] = field(default_factory=dict)  # by the part's description
    machines: set[MachineId] = field(default_factory=set)  # which confirmed those copies
    staying_count: int = 0  # of the peers that answered
    unstable_parts: list[str] = field(default_factory=list)  # that lack only a stable copy

    def add_unstable_part(self, part: str) -> None:
        if self.copy_counts[part] >= REQUIRED_COPY_COUNT:
            self.unstable_parts.append(part)

    def list_parts(self) -> list[str]:
        """Return those that lack a copy."""
        parts = [part for part, count in self.copy_counts.items() if count < REQUIRED_COPY_COUNT]
        return parts + self.unstable_parts

    @property
    def is_complete(self) -> bool:
        return not self.list_parts()


class CopySender:
    _is_repair = False

    def __init__(
        self,
        directory: Path,
        tls: TlsContexts | None,
        supervisor: SupervisorLink | None = None,
        is_preemptible: bool = False,
    ) -> None:
        self._supervisor = supervisor or SupervisorLink()
        self._directory, self._tls, self._is_preemptible = directory, tls, is_preemptible
        self._confirmed: dict[Peer, defaultdict[tuple[Path, int], set[ChunkKey]]] = {}
        self._runs: dict[Path, RunKey] = {}
        # On this disk, in the current attempt.
        self._unreadable: set[tuple[Path, int, ChunkKey]] = set()
        self._last_steps: dict[Path, int] = {}  # of the first attempt; training may add later ones
        self._confirmed_count = 0  # of the copies up to those steps; a lost increment is harmless
        self._sent_parts: set[tuple[Peer, Path, str, int]] = set()  # of blobs, by hash and index
        self._can_complete = False  # the current attempt has enough receivers
        self._has_silent_peer = False  # in the current attempt
        self._reserve: Reserve = None  # of the newest attempt

    def confirm_copies(
        self, peers: Sequence[Peer], timeout_s: float, reserve: SpaceReserve | None = None
    ) -> Confirmation:
        """Make one attempt, in which other peers take the place of those that fail.

        reserve is that of ConfirmCopies. Without a leader, it follows from the peers that stay.
        """
        result, self._unreadable, self._reserve = Confirmation(), set(), reserve or self._reserve
        with ThreadPoolExecutor(MAX_PARALLEL_REQUESTS, "handover") as executor:
            try:
                self._runs = map_run_directories(self._directory)
                self._runs |= map_damaged_runs(self._directory, self._runs)
                if self._is_repair:
                    self._runs.pop(self._directory, None)
            except OSError as error:
                self._runs, result.copy_counts[f"unreadable runs ({error})"] = {}, 0
            if self._is_repair and not self._runs:
                return result
            peers = sorted(peers, key=lambda peer: peer.machine)
            clients = [PeerClient(peer, self._tls, timeout_s) for peer in peers]
            replies = dict(zip(clients, executor.map(self._read_listing, clients), strict=True))
            listings = {c: reply for c, reply in replies.items() if isinstance(reply, PeerListing)}
            failed = [listings.pop(c) for c in list(listings) if listings[c].has_failed]
            self._has_silent_peer = len(listings) < len(clients)
            # A machine that was renamed may be among peers twice.
            distinct = {listing.disk_id: client for client, listing in listings.items()}
            receivers = [self._create_receiver(c, listings[c]) for c in distinct.values()]
            staying = [item for item in receivers if not listings[item.client].is_leaving]
            staying = self._exclude_moved(staying, listings)
            self._reserve = reserve or StayingPeers(len(peers), len(staying), count_stable(staying))
            result.staying_count = len(self._exclude_retired(self._directory, staying))
            self._can_complete = result.staying_count >= REQUIRED_COPY_COUNT
            result.staying_count += sum(not listing.is_leaving for listing in failed)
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
            return client.read_listing(list(self._runs.values()), self._reserve)
        except OSError as error:
            return error

    def _create_receiver(self, client: PeerClient, listing: PeerListing) -> Receiver:
        runs = dict(zip(self._runs, listing.runs, strict=True))
        confirmed = self._confirmed.setdefault(client.peer, defaultdict(set))
        for path, run in runs.items() if self._is_repair else ():
            confirmed.update({(path, step): set(keys) for step, keys in run.chunks.items()})
        for (path, step), keys in confirmed.items():
            keys.intersection_update(runs[path].chunks.get(step, ()) if path in runs else ())
        byte_counts = listing.free_byte_count, listing.kept_byte_counts
        return Receiver(client, runs, listing.is_preemptible, *byte_counts, confirmed)

    def _exclude_moved(
        self, receivers: list[Receiver], listings: dict[PeerClient, PeerListing]
    ) -> list[Receiver]:
        """Machines that may serve another cluster are used only if too few others stay."""
        members = [r for r in receivers if not is_former_peer(self._directory, listings[r.client])]
        return members if len(members) >= REQUIRED_COPY_COUNT else receivers

    def _exclude_retired(self, path: Path, receivers: list[Receiver]) -> list[Receiver]:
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
        receivers: list[Receiver],
        executor: ThreadPoolExecutor,
        result: Confirmation,
    ) -> None:
        name = self._describe_run(path)
        if (holders := self._confirm_history(path, receivers)) is not None:
            result.copy_counts[part := f"the ledger of {name}"] = len(holders)
            if self._count_required_stable(receivers) and not count_stable(holders):
                result.add_unstable_part(part)
            result.machines.update(item.client.peer.machine for item in holders)
        self._confirm_chunks(path, newest, receivers, executor, result)

    def _confirm_damaged_run(
        self,
        path: Path,
        staying: list[Receiver],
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
        receivers: list[Receiver],
        executor: ThreadPoolExecutor,
        result: Confirmation,
    ) -> None:
        name, steps = self._describe_run(path), _list_retained_chunks(path, newest)
        self._last_steps.setdefault(path, max(steps, default=0))
        while offers := self._plan_offers(path, newest, steps, receivers):
            list(executor.map(self._send_offers, itertools.repeat(path), offers, offers.values()))
        for step, sizes in steps.items():
            counts, stable_keys = dict.fromkeys(sizes or (), 0), set[ChunkKey]()
            for receiver in receivers:
                if keys := counts.keys() & receiver.confirmed.get((path, step), ()):
                    result.machines.add(receiver.client.peer.machine)
                    stable_keys.update(() if receiver.is_preemptible else keys)
                for key in keys:
                    counts[key] += 1
            result.copy_counts[part := f"step {step} of {name}"] = min(counts.values(), default=0)
            if self._count_required_stable(receivers) and len(stable_keys) < len(counts):
                result.add_unstable_part(part)

    def _count_required_stable(self, receivers: list[Receiver]) -> int:
        """A stable machine is succeeded by stable ones while any stay. A silent peer may be one."""
        if self._is_preemptible:
            return 0
        return min(REQUIRED_COPY_COUNT, count_stable(receivers)) or int(self._has_silent_peer)

    def _confirm_history(self, path: Path, receivers: list[Receiver]) -> list[Receiver] | None:
        """Return the receivers that confirm the history; None if there is none to hand over."""
        own = summarize_run(path)
        if not (kinds := self._list_history_kinds(path, own)):
            return None
        holders: list[Receiver] = []
        # Those that have the blobs and the history come first, and then those with the most room.
        candidates = sorted(
            (receiver for receiver in receivers if not receiver.has_failed),
            key=lambda r: (
                len(own.blob_hashes - r.runs[path].blob_hashes),
                r.runs[path].published_order < own.published_order,
                -r.free_byte_count,
            ),
        )
        stable_count = self._count_required_stable(receivers)
        while receiver := choose_next_holder(
            candidates, (r for r in candidates if not r.is_preemptible), holders, stable_count, True
        ):
            candidates.remove(receiver)
            try:
                if all(self._offer_history(path, receiver, kind) for kind in kinds):
                    holders.append(receiver)
            except OSError as error:
                receiver.has_failed = isinstance(error, TimeoutError)
        return holders

    def _list_history_kinds(self, path: Path, own: RunListing) -> list[bool]:
        """Return is_published for each history of path that its receivers need.

        The leader of an inactive run may have published the stored record, and the next run's
        record may list it. In the current run, such a record is a vote, which only a leader moves.
        """
        has_later = not self._runs[path].is_current and own.stored_order > own.published_order
        return [True] * (own.retention is not None) + [False] * has_later

    def _plan_offers(
        self,
        path: Path,
        newest: RunListing,
        steps: dict[int, dict[ChunkKey, int] | None],
        receivers: list[Receiver],
    ) -> dict[Receiver, list[ChunkOffer]]:
        run, stable_count = self._runs[path], min(1, self._count_required_stable(receivers))
        first_recent_step = newest.retention.first_step if newest.retention else 0
        run_byte_count = sum(sum(sizes.values()) for sizes in steps.values() if sizes)
        offers: defaultdict[Receiver, list[ChunkOffer]] = defaultdict(list)
        for step, sizes in steps.items():
            kind = CopyKind.ARCHIVE if step < first_recent_step else CopyKind.RECENT_SAVE
            kind = kind if run.is_current else CopyKind.INACTIVE_RUN
            placement = ChunkPlacement(receivers, stable_count, kind, run_byte_count)
            byte_counts: dict[Receiver, int] = {}
            for receiver, key, size in self._assign_chunks(
                path, step, sizes or {}, receivers, placement
            ):
                if byte_counts.get(receiver, MAX_OFFER_BYTES) >= MAX_OFFER_BYTES:
                    disk_id, byte_counts[receiver] = receiver.client.peer.machine.disk_id, 0
                    offer = ChunkOffer(disk_id, run, step, [], kind, self._reserve)
                    offers[receiver].append(offer)
                offers[receiver][-1].keys.append(key)
                byte_counts[receiver] += size
        return offers

    def _assign_chunks(
        self,
        path: Path,
        step: int,
        sizes: dict[ChunkKey, int],
        receivers: list[Receiver],
        placement: ChunkPlacement,
    ) -> Iterator[tuple[Receiver, ChunkKey, int]]:
        """Yield the receivers that must confirm each chunk, with its key and its size."""
        listed: defaultdict[ChunkKey, list[Receiver]] = defaultdict(list)
        for receiver in receivers:
            for key in sizes.keys() & receiver.runs[path].chunks.get(step, ()):
                listed[key].append(receiver)
        for key, size in sizes.items():
            holders = [r for r in listed[key] if key in r.confirmed.get((path, step), ())]
            offset = zlib.crc32(key[0].to_bytes(8))
            sent_size = None if (path, step, key) in self._unreadable else size
            for receiver in placement.choose_receivers(holders, listed[key], offset, sent_size):
                yield receiver, key, size

    def _send_offers(self, path: Path, receiver: Receiver, offers: list[ChunkOffer]) -> None:
        """Each failure rules out a chunk, a receiver or its free space, so that planning ends."""
        try:
            receiver.has_failed = not self._identify_run(path, receiver)
            for offer in () if receiver.has_failed else offers:
                if not self._send_offer(path, receiver, offer):
                    receiver.free_byte_count = 0
                    break
        except OSError:
            receiver.has_failed = True

    def _identify_run(self, path: Path, receiver: Receiver) -> bool:
        """Return whether receiver could hand the chunks on. No leader sends it an inactive run."""
        listing = receiver.runs[path]
        if listing.is_current or self._runs[path].settings_hash is None:
            return True
        own = summarize_run(path)
        has_record = listing.retention if own.retention else listing.stored_order != (0, 0)
        if listing.is_exported and listing.published_order < own.published_order:
            has_record = False  # it would delete the run, which was resumed since that export
        kinds = self._list_history_kinds(path, own)
        return bool(has_record or not kinds) or self._offer_history(path, receiver, kinds[0])

    def _offer_history(self, path: Path, receiver: Receiver, is_published: bool) -> bool:
        """Return whether receiver then has path's published or stored history, or a later one."""
        store, client = Replica(path), receiver.client

        def record_part(blob_hash: str, part_index: int) -> None:
            """A part that is sent again, because the receiver discarded it, is no progress."""
            if (key := (client.peer, path, blob_hash, part_index)) not in self._sent_parts:
                self._sent_parts.add(key)
                self._report_progress(1)

        def read_history() -> History:
            if (history := store.read_history(is_published=is_published)) is None:
                raise DamagedHistoryError(f"the history in {path} is damaged")
            return history

        record = store.read_published_record() if is_published else store.read_stored_record()
        if record is None:
            raise DamagedHistoryError(f"the history in {path} is damaged")
        offer = HistoryOffer(
            disk_id=client.peer.machine.disk_id,
            run=replace(self._runs[path], run_id=record.run_id),
            order=record.order,
            is_published=is_published,
            promise=store.read_promise(),
            file_hashes=list_offered_files(store, record),
            byte_count=store.count_history_bytes(),
            reserve=self._reserve,
        )
        return client.offer_history(offer, read_history, store.blobs, record_part)

    def _report_progress(self, copy_count: int) -> None:
        if self._can_complete:
            self._confirmed_count += copy_count
            self._supervisor.send_report(CopiesAdvanced(self._confirmed_count))

    def _send_offer(self, path: Path, receiver: Receiver, offer: ChunkOffer) -> bool:
        """Return False if receiver has not stored a chunk that it was sent."""

        def read_states(keys: list[ChunkKey]) -> Iterator[bytes | None]:
            states = HistoryStore(path).checkpoints.read_chunks(offer.step, keys)
            for key, state in zip(keys, states, strict=True):
                if state is None:
                    self._unreadable.add((path, offer.step, key))
                yield state

        missing = receiver.client.offer_chunks(offer, read_states)
        listed = receiver.runs[path].chunks.setdefault(offer.step, set())
        listed -= missing
        if confirmed := set(offer.keys) - missing:
            listed |= confirmed
            receiver.confirmed[path, offer.step] |= confirmed
            if offer.step <= self._last_steps[path]:
                self._report_progress(len(confirmed))
        return all((path, offer.step, key) in self._unreadable for key in missing)


class InactiveRunSender(CopySender):
    """It stays, and is one of its own peers. As in any repair, a listed copy counts unread."""

    _is_repair = True


def _is_deleted_run(path: Path, run: RunKey, receivers: list[Receiver]) -> bool:
    """Return whether path is an inactive copy of a run that was exported, and not resumed since."""
    listings = [receiver.runs[path] for receiver in receivers]
    deleted = max((item.deletion for item in listings if item.deletion), default=None)
    if run.is_current or deleted is None:
        return False
    store = HistoryStore(path)
    record = store.read_stored_record()
    if record and record.public_run_id != record.run_id:  # its steps may be of another job revision
        return False
    if record and is_past_deletion(record, deleted):
        return False
    steps = [0, *store.checkpoints.list_held_chunks()]
    steps += (step for item in listings for step in item.chunks)
    return max(steps) <= deleted.step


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
