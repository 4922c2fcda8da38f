"""Making a backup equal to the published history: compare by content, and write what differs."""

import asyncio
import time
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from exactring.cluster import protocol
from exactring.cluster.control.copies.external_checkpoints import ExternalCheckpoint
from exactring.cluster.control.leader import Leader
from exactring.cluster.coordinator.backup_check import build_expected_backup, find_backup_problem
from exactring.cluster.coordinator.blobs import CoordinatorBlobs, has_all_values
from exactring.cluster.coordinator.checkpoint_upload import CheckpointUpload, SendToWorker
from exactring.cluster.coordinator.ledger_check import LedgerCheck
from exactring.cluster.coordinator.storage import EventLog
from exactring.cluster.coordinator.store_probe import StoreProbe
from exactring.cluster.settings import CoordinatorSettings
from exactring.cluster.validation_log import decode_results, select_results
from exactring.errors import ExactringError
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from exactring.object_store import RequestRefusedError, StoreUnavailableError
from exactring.storage.backups.shards import (
    ShardIndex,
    find_missing_shards,
    is_cancelled,
    list_files,
)
from exactring.storage.backups.store import BackupStore
from exactring.storage.backups.upload_owner import UploadOwner
from exactring.storage.commit_record import CheckpointId, CommitRecord, History
from exactring.storage.directories.blobs import is_media_error
from exactring.system import failpoints
from exactring.system.background import start_daemon_call

OPERATION_TIMEOUT_S = 300.0  # a network file system can block a call indefinitely
CALL_RETRY_DELAYS_S = 0.1, 0.2, 0.4  # after an outage, boto3 has used up its own quota of retries

Result = TypeVar("Result")


class BackupWriter:
    def __init__(
        self,
        store: BackupStore,
        settings: CoordinatorSettings,
        leader: Leader,
        *,
        ledger_check: LedgerCheck,
        event_log: EventLog,
        send: SendToWorker,
    ) -> None:
        self._store, self._settings, self._leader = store, settings, leader
        self._ledger_check, self._event_log, self._send = ledger_check, event_log, send
        self.probe = StoreProbe(store.directory, settings.run.options.failure_timeout_s)
        self._connection_ids: dict[tuple[str, int], int] = {}  # by worker address
        self._owner = UploadOwner(settings.run_directory)
        self._upload: CheckpointUpload | None = None
        self._has_finished_attempt = False  # the last one, as far as its manifest
        self._is_durable = False  # each file that this writer may find has been synced
        self._blobs = CoordinatorBlobs(settings)
        self._uploaded_head: CheckpointId | None = None
        # Since the last manifest: the uploaded steps, and those whose manifest may be in flight.
        self._uploaded_steps: set[int] = set()
        self._pending_steps: set[int] = set()
        self._failed_machines: set[str] = set()  # in the previous upload
        self._manifests: dict[CheckpointId, bytes] = {}  # of the last listing
        self._damaged: set[CheckpointId] = set()  # the archives that have failed a check by content

    @property
    def has_workers(self) -> bool:
        return bool(self._connection_ids)

    def observe_message(self, connection_id: int, message: protocol.WorkerMessage | None) -> None:
        """message is None at the end of the connection."""
        if isinstance(message, protocol.Hello):
            self._connection_ids[message.host, message.port] = connection_id
        elif isinstance(message, protocol.ChunksUploaded) and self._upload:
            self._upload.receive_reply(connection_id, message)
        elif message is None:
            items = self._connection_ids.items()
            self._connection_ids = {key: value for key, value in items if value != connection_id}
            if self._upload:
                self._upload.record_failure(connection_id, "it disconnected")

    async def list_checkpoints(self) -> None:
        """Tell the leader from which checkpoints of the backup it can restore lost chunks."""
        listing = await _call_in_thread(lambda: _list_checkpoints(self._store, self._manifests))
        self._manifests = {item.id: item.manifest for item in listing}
        intact = (item for item in listing if item.id not in self._damaged)
        self._leader.external_checkpoints.set_backup_listing(intact)

    async def write_backup(self, result_lines: Sequence[bytes]) -> CommitRecord:
        """Return a published record that the backup has, with result_lines, durably."""
        store, start_s, job = self._store, time.monotonic(), self._get_history().job
        was_durable, self._is_durable = self._is_durable, False
        newest = await _call_in_thread(lambda: store.claim_directory(job))
        if not self._has_finished_attempt:
            await self._delete_abandoned_uploads()
        self._has_finished_attempt = False
        # Unless the backup may have the head, nothing is awaited from here until the holders are
        # asked, since the step is soon deleted.
        history = self._get_history()
        record, head, byte_count = history.record, history.record.checkpoints[-1], 0
        _check_head(history, newest.record if newest else None)
        is_named = newest is not None and newest.record.checkpoints[-1] == head
        may_exist = is_named or self._leader.is_done or head == self._uploaded_head
        if not (may_exist and await self._has_checkpoint(head, is_head=True)):
            self._uploaded_steps.add(head.step)
            byte_count = await self._upload_checkpoint(history, head)
            self._uploaded_head = head
        stored_archives = set(newest.record.archives if newest else ())  # also of other runs
        archives = {item.step: item for item in (*stored_archives, *record.archives)}
        # New archives precede the manifest, so that a reader finds them. Old ones can take long to
        # hash, and follow it.
        new_archives = [item for item in record.archives if item not in stored_archives]
        problems = await self._upload_archives(history, new_archives)
        result_lines = _list_own_lines(b"".join(result_lines), history)
        # A process without --validate copies the results of its predecessors.
        await self._write_results(
            result_lines or _list_own_lines(await self._read_events(), history)
        )
        is_written = await self._write_metadata(
            history, [item for item in archives.values() if item.step <= record.step]
        )
        if not await self._has_checkpoint(head, is_head=True):
            raise ExactringError(f"the upload of step {head.step} was cancelled or is damaged")
        if not was_durable:
            await _call_in_thread(store.sync_files)
        self._has_finished_attempt, self._uploaded_steps, self._pending_steps = True, set(), set()
        await self._delete_steps(store.delete_old_steps, record.step, archives)
        old_archives = [item for item in record.archives if item in stored_archives]
        problems |= await self._upload_archives(history, old_archives)
        had_problems, self._damaged = bool(self._damaged), set(problems)
        if problems:
            cause = next(iter(problems.values()))
            raise ExactringError(f"the backup lacks {len(problems)} archives: {cause}")
        expected = build_expected_backup(record, result_lines, history.entries)
        if problem := await _call_in_thread(lambda: find_backup_problem(store, expected)):
            await self._supersede_other_rows(result_lines, history)
            raise ExactringError(f"{store.directory} differs from what was written: {problem}")
        self._is_durable = True
        if had_problems or is_written or byte_count:
            duration_s = time.monotonic() - start_s
            fields = {"step": record.step, "byte_count": byte_count, "duration_s": duration_s}
            self._event_log.append("backup_completed", dict(fields))
        return record

    async def check_backup(self, record: CommitRecord) -> None:
        """Raise ExactringError unless an earlier term has backed up record, and that is intact."""
        store, expected = self._store, build_expected_backup(record)
        if problem := await _call_in_thread(lambda: find_backup_problem(store, expected)):
            raise ExactringError(
                f"{store.directory} has no complete backup of step {record.head_step}, and too few "
                f"machines are connected to write one: {problem}"
            )
        await _call_in_thread(store.sync_files)

    async def _write_results(self, result_lines: Collection[bytes]) -> None:
        try:
            if await _call_in_thread(lambda: self._store.write_results(result_lines)):
                await self._write_events()  # they name the rows
        except (OSError, ExactringError) as error:
            cause = str(error) or repr(error)
            raise ExactringError(f"cannot write the validation results: {cause}") from error

    async def _supersede_other_rows(self, result_lines: Sequence[bytes], history: History) -> None:
        """If the backup has later results on other rows, renew these for the next attempt."""
        if rows_hashes := {x.rows_hash for x in decode_results(b"".join(result_lines)).values()}:
            events = await _call_in_thread(self._store.read_events)
            stored = select_results(decode_results(events), history.entries)
            if any(item.rows_hash not in rows_hashes for item in stored.values()):
                self._event_log.renew_results(stored)

    async def _read_events(self) -> bytes:
        with suppress(OSError):  # the run does not depend on its event log
            return await self._event_log.read_lines()
        return b""

    async def _write_events(self) -> None:
        events = await self._read_events()
        await _call_in_thread(lambda: self._store.write_events(events))

    async def _delete_abandoned_uploads(self) -> None:
        history = self._get_history()
        record = history.record
        archive_steps = [item.step for item in record.archives]
        failed_steps = self._uploaded_steps - self._pending_steps
        delete = partial(
            self._store.delete_abandoned_uploads, failed_steps=failed_steps, owner=self._owner
        )
        await self._delete_steps(delete, record.step, archive_steps)
        byte_count = STATE_BYTES_PER_VALUE * Layout(history.job).parameter_count
        delete = partial(
            self._store.delete_interrupted_uploads, state_byte_count=byte_count, owner=self._owner
        )
        await self._delete_steps(delete, record.step, archive_steps)

    async def _delete_steps(
        self,
        delete: Callable[[int, Collection[int]], None],
        head_step: int,
        archive_steps: Collection[int],
    ) -> None:
        origin = self._settings.run.origin
        retained_steps = {*archive_steps, *([origin.step] if origin else [])}
        try:
            await _call_in_thread(lambda: delete(head_step, retained_steps))
        except (OSError, ExactringError) as error:  # the backup is only larger than it need be
            self._event_log.append("backup_cleanup_failed", {"reason": str(error)})

    async def _write_metadata(self, history: History, archives: Collection[CheckpointId]) -> bool:
        """Write all but the checkpoints, read it back, and return whether a manifest was added."""
        store, record = self._store, history.record
        await _call_in_thread(lambda: self._blobs.copy_to_backup(store, history))
        await _call_in_thread(lambda: store.check_revision(record, partial(has_all_values, store)))
        with suppress(OSError):  # an unreadable file is replaced
            if await _call_in_thread(lambda: store.has_history(history, archives)):
                return False
        if not await self._ledger_check.check_entries(history):
            raise ExactringError("the ledger in the coordinator's memory is damaged")
        await self._write_events()
        await _call_in_thread(lambda: failpoints.hit("backup.before_manifest"))
        self._pending_steps.add(record.step)
        try:
            await _call_in_thread(lambda: store.write_manifest(history, archives))
        except (OSError, RequestRefusedError) as error:
            if not isinstance(error, TimeoutError):
                self._pending_steps.remove(record.step)
            raise
        if not await _call_in_thread(lambda: store.has_history(history, archives)):
            raise ExactringError(
                f"step {history.record.step} in {store.directory} differs from what was written"
            )
        # Until the manifest named them, another writer may have collected some.
        await _call_in_thread(lambda: self._blobs.copy_to_backup(store, history))
        return True

    async def _upload_archives(
        self, history: History, archives: list[CheckpointId]
    ) -> dict[CheckpointId, str]:
        """Upload those that are not intact, and return the failures, which hold up no other."""
        problems = {}
        for archive in reversed(archives):
            if not await self._has_checkpoint(archive):
                try:
                    await self._upload_checkpoint(history, archive)
                except ExactringError as error:
                    self._event_log.append("archive_backup_failed", {"reason": str(error)})
                    problems[archive] = str(error)
        return problems

    async def _has_checkpoint(self, checkpoint: CheckpointId, is_head: bool = False) -> bool:
        """No leader cancels the upload of an archive."""
        checkpoints = self._store.checkpoints
        check = checkpoints.has_valid_upload if is_head else checkpoints.has_intact_chunks
        try:
            return await _call_in_thread(lambda: check(checkpoint))
        except OSError:  # an unreadable shard is replaced
            return False

    async def _upload_checkpoint(self, history: History, checkpoint: CheckpointId) -> int:
        """Write the checkpoint's shards and then its index, and return the shards' size."""
        step, manifest = checkpoint.step, history.manifests.get(checkpoint.manifest_hash)
        listing = self._leader.list_checkpoint_holders(step)
        if listing is None or manifest is None:
            raise ExactringError(f"the checkpoint of step {step} is not available")
        connection_ids = self._connection_ids
        holders = {
            connection_ids[holder.host, holder.port]: holder
            for holder in listing.machines
            if (holder.host, holder.port) in connection_ids
        }
        avoided = {*self._failed_machines, *self._leader.get_status(False).quarantined_machines}
        path, checkpoints = str(self._store.directory), self._store.checkpoints
        upload = self._upload = CheckpointUpload(
            path, step, manifest, holders, avoided, self._send, id_prefix=self._owner.prefix
        )
        directory = checkpoints.get_step_directory(step)
        try:
            await upload.upload_chunks()
            shards = list(upload.shards.values())
            files = await _call_in_thread(lambda: list_files(directory))
            if is_cancelled(shards, files):
                raise ExactringError(f"another leader has cancelled the upload of step {step}")
            if missing := await _call_in_thread(lambda: find_missing_shards(shards, files)):
                raise ExactringError(
                    f"{directory} lacks {len(missing)} shards that workers wrote; all machines "
                    "must reach the same directory or object store"
                )
        except ExactringError:
            with suppress(OSError, ExactringError):
                await _call_in_thread(lambda: _delete_files(directory, f"{upload.upload_id}-*"))
            raise
        finally:
            self._upload, self._failed_machines = None, set(upload.problems)
        await _call_in_thread(lambda: checkpoints.write_index(step, ShardIndex(manifest, shards)))
        if not await _call_in_thread(lambda: checkpoints.has_intact_chunks(checkpoint)):
            raise ExactringError(f"the shards in {directory} differ from what workers wrote")
        return sum(shard.byte_count for shard in shards)

    def _get_history(self) -> History:
        assert self._leader.published is not None
        return self._leader.published


def _list_checkpoints(
    store: BackupStore, known: dict[CheckpointId, bytes]
) -> list[ExternalCheckpoint]:
    """Return those that have had all their files. Workers check each chunk that they load."""
    records, shards = [item.record for item in store.read_manifests()], store.checkpoints
    chain_hashes = {record.checkpoints[-1]: record.chain_hash for record in records}
    listing = []
    for item in {item for record in records for item in record.checkpoints}:
        try:
            if manifest := known.get(item) or shards.read_manifest(item):
                directory = str(shards.directory)
                listing.append(
                    ExternalCheckpoint(item, manifest, directory, chain_hashes.get(item))
                )
        except OSError as error:
            if not is_media_error(error):
                raise
    return listing


def _list_own_lines(event_log: bytes, history: History) -> list[bytes]:
    """Return the results that a reader of history would choose its best step by."""
    results = decode_results(event_log)
    entries = history.entries[: history.record.step + 1] if results else []
    return list(select_results(results, entries))


def _check_head(history: History, newest: CommitRecord | None) -> None:
    """Raise ExactringError unless the head of history can be stored beside newest."""
    record = history.record
    if record.lost_head or record.checkpoints[-1].step != record.step:
        raise ExactringError("the saved step is being recomputed")
    if newest is None or newest.step > record.step:
        return
    if history.entries[newest.step].chain_hash != newest.chain_hash:
        raise ExactringError(f"the backup of step {newest.step} is of another ledger")


def _delete_files(directory: Path, pattern: str) -> None:
    for path in list_files(directory, pattern).values():
        path.unlink(missing_ok=True)


async def _call_in_thread(call: Callable[[], Result]) -> Result:
    """Repeat call after a lost request, so that one among many does not end the whole attempt."""
    for delay_s in CALL_RETRY_DELAYS_S:
        try:
            return await _call_once(call)
        except RequestRefusedError:
            raise
        except StoreUnavailableError:
            await asyncio.sleep(delay_s)
    return await _call_once(call)


async def _call_once(call: Callable[[], Result]) -> Result:
    return await asyncio.wait_for(
        asyncio.wrap_future(start_daemon_call(call, "backup")), OPERATION_TIMEOUT_S
    )
