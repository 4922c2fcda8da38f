"""A remaining machine's side of a handover: it verifies its copies, and stores those it lacks."""

import secrets
import shutil
import threading
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from exactring.cluster.machine.handover.held_runs import (
    find_run_directory,
    has_disk_id,
    list_intact_files,
    summarize_run,
)
from exactring.cluster.machine.handover.peer_client import (
    receive_value,
    send_value,
)
from exactring.cluster.machine.peer_registry import read_peers
from exactring.cluster.machine.supervisor_link import SupervisorLink
from exactring.cluster.network.blob_transfer import receive_blobs
from exactring.cluster.network.chunk_transfer import receive_chunks
from exactring.cluster.network.handover_messages import (
    ChunkOffer,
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
from exactring.storage.commit_record import History, list_revision_blobs
from exactring.storage.directories.history_reader import HistoryDelta
from exactring.storage.directories.machine_record import read_machine_record
from exactring.storage.directories.run_paths import RUNS_DIRECTORY, format_run_name
from exactring.storage.directories.stored_runs import store_run_summary
from exactring.storage.ledger.entry import encode_entries, find_broken_link
from exactring.transport.connection import Connection


class CopyReceiver:
    def __init__(
        self, directory: Path, disk_id: str, supervisor: SupervisorLink | None = None
    ) -> None:
        self._directory, self._disk_id = directory, disk_id
        self._history_lock = threading.Lock()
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
            free_byte_count = shutil.disk_usage(self._directory).free
            runs = list(map(self._list_run, request.runs))
            former = tuple(item.disk_id for item in read_peers(self._directory).former_machines)
            send_value(
                connection,
                PeerListing(self.is_leaving, free_byte_count, runs, self._disk_id, former),
            )
        elif isinstance(request, ChunkOffer):
            if not self.is_leaving:
                self._receive_chunks(connection, request)
        elif not self.is_leaving:
            self._receive_history(connection, request)

    def _find_run(self, run: RunKey) -> Path | None:
        return find_run_directory(self._directory, run, self.expects_leader)

    def _list_run(self, run: RunKey) -> RunListing:
        if (path := self._find_run(run)) is None:
            deleted = read_machine_record(self._directory).deleted_runs.get(run.run_id or "")
            return RunListing(deleted_step=deleted.step if deleted else None)
        states = Replica(path).checkpoints.list_states()
        return replace(summarize_run(path), chunks={s: set(keys) for s, keys in states.items()})

    def _open_run(self, run: RunKey) -> Path:
        """Return run's directory, which is created as an inactive run if there is none."""
        with self._history_lock:
            if path := self._find_run(run):
                return path
            path = (
                self._directory / RUNS_DIRECTORY / format_run_name(run.run_id, secrets.token_hex(4))
            )
            store = Replica(path)
            try:
                store.open_for_writing()
                store.store_promise(1, "", run.settings_hash)
            except OSError:
                shutil.rmtree(path, ignore_errors=True)
                raise
            return path

    def _receive_chunks(self, connection: Connection, offer: ChunkOffer) -> None:
        store, step = Replica(self._open_run(offer.run)).checkpoints, offer.step
        store.wait_for_deletions(step)  # a later one finds that the sender is leaving
        stored = zip(offer.keys, store.read_chunks(step, offer.keys), strict=True)
        missing = [key for key, state in stored if state is None]
        if len(missing) < len(offer.keys):
            store.sync_step(step)
        send_value(connection, missing)
        states = receive_chunks(connection, [state_hash for _, state_hash in missing])
        chunks = [ChunkState(*key, s) for key, s in zip(missing, states, strict=True) if s]
        unconfirmed = set(missing)
        if chunks:
            with suppress(OSError):  # the sender tries another machine
                store.write_chunks(step, chunks)
                unconfirmed -= {chunk[:2] for chunk in chunks}
                self.write_count += 1
        self._send_confirmation(connection, unconfirmed)

    def _receive_history(self, connection: Connection, offer: HistoryOffer) -> None:
        path = self._open_run(offer.run)
        store = Replica(path)
        is_needed = not _has_intact_history(store, offer)
        send_value(connection, is_needed)
        if history := receive_value(connection, History) if is_needed else None:
            offered = offer.file_hashes.intersection(
                list_revision_blobs(history.record, history.job)
            )
            send_value(connection, hashes := sorted(offered - {*store.blobs.list_intact_hashes()}))
            receive_blobs(connection, store.blobs, hashes)
        with self._history_lock:
            if path != self._directory:
                store.store_promise(*offer.promise)
                is_newer = history and summarize_run(path).stored_order < history.record.order
                if history and is_newer and _is_consistent(history):
                    store.store_history(history, is_published=offer.is_published)
            elif history and offer.is_published:  # only as its leader's commit would be stored
                delta = HistoryDelta(
                    history.record, history.job, [*history.manifests.values()], b""
                )
                store.store_delta(
                    replace(delta, ledger=encode_entries(history.entries)), store.read_promise()[1]
                )
            if history:
                _restore_manifests(store, history.manifests)
                store_run_summary(path)
        self._send_confirmation(connection, not is_needed or _has_intact_history(store, offer))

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
    history = store.read_history(is_published=False, is_head_only=True)  # verifies the checksums
    if history is None or history.record.order < offer.order:
        return False
    required = {item.manifest_hash for item in history.record.checkpoints}
    required.update(list_revision_blobs(history.record, history.job))
    return (required & offer.file_hashes).issubset(list_intact_files(store, history))


def _restore_manifests(store: Replica, manifests: dict[str, bytes]) -> None:
    """Write those of manifests that store's own record names, and that store lacks."""
    record = store.read_stored_record()
    for item in record.checkpoints if record else ():
        manifest = manifests.get(item.manifest_hash)
        if manifest and not store.checkpoints.read_manifest(item.step, item.manifest_hash):
            store.checkpoints.write_manifest(item.step, manifest)


def _is_consistent(history: History) -> bool:
    entries, record = history.entries, history.record
    has_head = bool(entries) and entries[-1].chain_hash == record.chain_hash
    has_job = hash_job(history.job) == record.job_hashes[-1]
    return has_head and has_job and find_broken_link(None, entries) is None
