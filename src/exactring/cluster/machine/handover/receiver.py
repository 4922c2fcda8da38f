"""A remaining machine's side of a handover: it verifies its copies, and stores those it lacks."""

import logging
import secrets
import shutil
import threading
from contextlib import nullcontext, suppress
from pathlib import Path

from msgspec.structs import replace

from exactring.cluster.machine.handover.held_runs import (
    find_damaged_directory,
    find_run_directory,
    has_disk_id,
    list_intact_files,
    summarize_run,
)
from exactring.cluster.machine.handover.peer_client import (
    receive_value,
    send_value,
)
from exactring.cluster.machine.handover.receiver_space import ReceiverSpace
from exactring.cluster.machine.peer_registry import read_peers
from exactring.cluster.machine.supervisor_link import SupervisorLink
from exactring.cluster.network.blob_transfer import receive_blobs
from exactring.cluster.network.chunk_transfer import receive_chunks
from exactring.cluster.network.handover_messages import (
    ChunkOffer,
    CopyKind,
    HandoverRequest,
    HistoryOffer,
    ListingRequest,
    PeerListing,
    RunKey,
    RunListing,
)
from exactring.cluster.replica import Replica
from exactring.job.hashes import hash_job
from exactring.storage.checkpoints.chunk_file import ChunkState
from exactring.storage.commit_record import History, continues_record, list_revision_blobs
from exactring.storage.directories.blobs import is_media_error
from exactring.storage.directories.history_reader import HistoryDelta
from exactring.storage.directories.machine_record import (
    RunSummary,
    read_machine_record,
    update_run_entry,
)
from exactring.storage.directories.run_paths import RUNS_DIRECTORY, format_run_name
from exactring.storage.directories.stored_runs import store_run_summary
from exactring.storage.ledger.entry import encode_entries, find_broken_link
from exactring.transport.connection import Connection

_STEP_LOCK_COUNT = 64

_logger = logging.getLogger(__name__)


class CopyReceiver:
    def __init__(
        self,
        directory: Path,
        disk_id: str,
        supervisor: SupervisorLink | None = None,
        is_preemptible: bool = False,
    ) -> None:
        self._directory, self._disk_id = directory, disk_id
        self._is_preemptible, self._space = is_preemptible, ReceiverSpace(directory, is_preemptible)
        self._history_lock = threading.Lock()
        self._step_locks = [threading.Lock() for _ in range(_STEP_LOCK_COUNT)]
        self._supervisor = supervisor or SupervisorLink()
        self.is_process_leaving = False
        self.expects_leader = True  # which makes a run the current one of an empty directory
        self.write_count = 0  # only its changes matter, so a lost increment is harmless

    @property
    def is_leaving(self) -> bool:
        """It is True in all processes of a machine before any of them offers its chunks."""
        return self.is_process_leaving or self._supervisor.is_machine_leaving

    def serve_request(self, connection: Connection, request: HandoverRequest) -> None:
        if request.disk_id != self._disk_id:
            if not has_disk_id(self._directory, request.disk_id):
                return
            request = _mark_runs_inactive(request)
        if isinstance(request, ListingRequest):
            try:
                listing = self._build_listing(request)
            except OSError:  # the sender then waits for it, unlike for a machine that has exited
                listing = PeerListing(self.is_leaving, 0, [], self._disk_id, has_failed=True)
            send_value(connection, listing)
        elif isinstance(request, ChunkOffer):
            if not self.is_leaving:
                self._receive_chunks(connection, request)
        elif not self.is_leaving:
            self._receive_history(connection, request)

    def _find_run(self, run: RunKey) -> Path | None:
        return find_run_directory(self._directory, run, self.expects_leader)

    def _build_listing(self, request: ListingRequest) -> PeerListing:
        runs, peers = list(map(self._list_run, request.runs)), read_peers(self._directory)
        byte_count, archive_count, inactive_count = self._space.count_available_bytes(
            request.reserve
        )
        return PeerListing(
            is_leaving=self.is_leaving,
            free_byte_count=byte_count,
            runs=runs,
            disk_id=self._disk_id,
            former_disk_ids=tuple(item.disk_id for item in peers.former_machines),
            kept_byte_counts=(0, byte_count - archive_count, byte_count - inactive_count),
            is_preemptible=self._is_preemptible,
        )

    def _list_run(self, run: RunKey) -> RunListing:
        if (path := self._find_run(run)) is None:
            deleted = read_machine_record(self._directory).deleted_runs.get(run.run_id or "")
            return RunListing(deletion=deleted)
        store = Replica(path)
        chunks = {step: set(keys) for step, keys in store.checkpoints.list_states().items()}
        is_bound = bool(store.read_stored_record() or store.read_settings_hash())
        is_current = path == self._directory and is_bound
        return replace(summarize_run(path), chunks=chunks, is_current=is_current)

    def _open_run(self, run: RunKey) -> Path:
        """Return run's directory. A new one is an inactive run, and has run's id from the start."""
        with self._history_lock:
            if path := self._find_run(run):
                return path
            # A later switch might otherwise choose the damaged directory instead of the new one.
            damaged = find_damaged_directory(self._directory, run.run_id) if run.run_id else None
            name = format_run_name(run.run_id, secrets.token_hex(4))
            path = damaged or self._directory / RUNS_DIRECTORY / name
            store = Replica(path)
            try:
                store.open_for_writing()
                if run.run_id and run.settings_hash:
                    summary = RunSummary(run.settings_hash, run.run_id)
                    update_run_entry(path, lambda entry: replace(entry, summary=summary))
                store.store_promise(1, "", run.settings_hash)
            except OSError:
                if not damaged:
                    shutil.rmtree(path, ignore_errors=True)
                raise
            return path

    def _receive_chunks(self, connection: Connection, offer: ChunkOffer) -> None:
        path = self._open_run(offer.run)
        store, step = Replica(path).checkpoints, offer.step
        store.wait_for_deletions(step)  # a later one finds that the sender is leaving
        durable = store.find_durable_chunks(step, offer.keys)
        self.write_count += store.failed_read_count
        send_value(connection, missing := [key for key in offer.keys if key not in durable])
        states = receive_chunks(connection, [state_hash for _, state_hash in missing])
        received = {key: state for key, state in zip(missing, states, strict=True) if state}
        kind = offer.kind if path == self._directory else CopyKind.INACTIVE_RUN
        # After a failure, the sender tries another machine.
        with self._step_locks[step % _STEP_LOCK_COUNT], suppress(OSError):
            durable |= store.find_durable_chunks(step, received)  # of a concurrent sender
            if chunks := [ChunkState(*key, s) for key, s in received.items() if key not in durable]:
                byte_count = sum(len(chunk.content) for chunk in chunks)
                with self._space.claim_bytes(byte_count, offer.reserve, kind):
                    store.write_chunks(step, chunks)
                durable.update(received)
                self.write_count += 1
        self._send_confirmation(connection, set(missing) - durable)

    def _receive_history(self, connection: Connection, offer: HistoryOffer) -> None:
        available_count = self._space.count_available_bytes(offer.reserve)[CopyKind.RECENT_SAVE]
        if offer.byte_count > available_count and self._find_run(offer.run) is None:
            return  # before it has a directory
        path = self._open_run(offer.run)
        store, is_inactive = Replica(path), path != self._directory
        store.discard_cached_files()
        if _has_intact_history(store, offer):
            send_value(connection, False)
            if is_inactive:
                store.store_promise(*offer.promise)
            self._send_confirmation(connection, True)
            return
        byte_count = max(0, offer.byte_count - store.count_history_bytes())
        claim = self._space.claim_bytes(byte_count, offer.reserve, CopyKind.RECENT_SAVE)
        with claim if is_inactive else nullcontext():
            send_value(connection, True)
            history = receive_value(connection, History)
            offered = offer.file_hashes.intersection(
                list_revision_blobs(history.record, history.job)
            )
            send_value(connection, hashes := sorted(offered - {*store.blobs.list_intact_hashes()}))
            receive_blobs(connection, store.blobs, hashes)
            with self._history_lock:  # the current directory may have got a record meanwhile
                is_same_run = history.record.run_id == offer.run.run_id
                if not (is_same_run and self._find_run(offer.run) == path):
                    return
                if _is_consistent(history):
                    _store_history(store, history, offer, is_inactive)
        published = store.read_published_record()
        if published and not (offer.is_published or continues_record(history, published)):
            offer = replace(offer, order=published.order, is_published=True)  # it was abandoned
        self._send_confirmation(connection, _has_intact_history(store, offer))

    def _send_confirmation(self, connection: Connection, reply: object) -> None:
        """After this machine's own notice, its handover may have listed the disk already."""
        if not self.is_leaving:
            send_value(connection, reply)


def _mark_runs_inactive(request: HandoverRequest) -> HandoverRequest:
    """This machine has switched runs, so its empty directory is not the sender's current run."""
    if isinstance(request, ListingRequest):
        return replace(request, runs=[replace(run, is_current=False) for run in request.runs])
    return replace(request, run=replace(request.run, is_current=False))


def _has_intact_history(store: Replica, offer: HistoryOffer) -> bool:
    """A record that store does not know to be published is no copy of a published one."""
    try:  # it verifies the checksums
        history = store.read_history(is_published=offer.is_published, is_head_only=True)
    except OSError as error:
        if is_media_error(error):
            return False
        raise
    if history is None or history.record.order < offer.order:
        return False
    required = {item.manifest_hash for item in history.record.checkpoints}
    required.update(list_revision_blobs(history.record, history.job))
    return (required & offer.file_hashes).issubset(list_intact_files(store, history))


def _store_history(
    store: Replica, history: History, offer: HistoryOffer, is_inactive: bool
) -> None:
    if not store.repair_history(history):
        _logger.error("the history in %s is damaged, and no sender can repair it", store.directory)
        store.open_for_writing()  # which renames it. The workers of a current run then restart.
    if is_inactive:
        store.store_promise(*offer.promise, offer.run.settings_hash)
    record, stored = history.record, store.read_stored_record()
    if stored and stored.order >= record.order:
        if offer.is_published:
            store.mark_earlier_publication(history)
    elif is_inactive:
        store.store_history(history, is_published=offer.is_published)
    elif offer.is_published:  # only as its leader's commit would be stored
        manifests, ledger = list(history.manifests.values()), encode_entries(history.entries)
        delta = HistoryDelta(record, history.job, manifests, ledger)
        store.store_delta(delta, store.read_promise()[1])
    _restore_manifests(store, history.manifests)
    store_run_summary(store.directory)


def _restore_manifests(store: Replica, manifests: dict[str, bytes]) -> None:
    """Write those of manifests that store's own records name, and that store lacks."""
    records = filter(None, (store.read_stored_record(), store.read_published_record()))
    for item in {item for record in records for item in record.checkpoints}:
        manifest = manifests.get(item.manifest_hash)
        if manifest and not store.checkpoints.read_manifest(item.step, item.manifest_hash):
            store.checkpoints.write_manifest(item.step, manifest)


def _is_consistent(history: History) -> bool:
    entries, record = history.entries, history.record
    has_head = bool(entries) and entries[-1].chain_hash == record.chain_hash
    has_job = hash_job(history.job) == record.job_hashes[-1]
    return has_head and has_job and find_broken_link(None, entries) is None
