"""The leading coordinator's backups. They only read the Leader, so no failure reaches training."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from exactring import failpoints
from exactring.background import start_daemon_call
from exactring.cluster import protocol
from exactring.cluster.backup.shards import ShardIndex, find_missing_shards, list_files
from exactring.cluster.backup.store import BackupManifest, BackupStore, get_backup_order
from exactring.cluster.control.events import TICK_INTERVAL_S
from exactring.cluster.control.leader import Leader
from exactring.cluster.coordinator.checkpoint_upload import CheckpointUpload, SendToWorker
from exactring.cluster.coordinator.storage import EventLog
from exactring.cluster.disk.preprocessing_files import PREPROCESSING_DIRECTORY
from exactring.cluster.record import CheckpointId, History
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from exactring.cluster.status import Status
from exactring.errors import ExactringError, InputError
from exactring.object_store import RequestRefusedError, StoreUnavailableError, parse_path

FIRST_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.5, 15.0
SAVE_GAP_MARGIN = 1.5  # the next save is expected within this many times the last gap
START_CHECK_TIMEOUT_S = 3.0
OPERATION_TIMEOUT_S = 300.0  # a network file system can block a call for good

Result = TypeVar("Result")
_logger = logging.getLogger(__name__)


def check_backup_path(run: RunSettings) -> None:
    """Refuse a path that cannot take the job's backups. An outage does not prevent a start."""
    if (path := _get_backup_path(run)) is None:
        return
    future = start_daemon_call(lambda: BackupStore(path).claim_directory(run.job), "backup")
    try:
        future.result(START_CHECK_TIMEOUT_S)
    except RequestRefusedError:
        raise
    except (TimeoutError, StoreUnavailableError):
        _logger.warning("--backup %s does not answer; the job starts without it", path)
    except OSError as error:
        raise InputError(f"cannot use --backup {path}: {error}") from error


class BackupScheduler:
    """Backs up the head every interval and at the end of the job, and each archive once."""

    def __init__(
        self,
        settings: CoordinatorSettings,
        leader: Leader,
        event_log: EventLog,
        send: SendToWorker,
    ) -> None:
        self._step: int | None = None  # of the newest complete backup
        self._problem: str | None = None  # why the last attempt failed
        self._settings, self._path = settings, _get_backup_path(settings.run)
        self._deferred_messages: list[tuple[int, protocol.Done]] = []
        self._leader, self._event_log, self._send = leader, event_log, send
        self._connection_ids: dict[tuple[str, int], int] = {}  # by worker address
        self._upload: CheckpointUpload | None = None
        self._failed_machines: set[str] = set()  # in the previous upload
        self._stored_archives: set[CheckpointId] = set()
        self._stored_order = (-1, 0)  # of the last history for which all succeeded
        self._final_order = (-1, 0)  # of the last history for which a final attempt has ended

    @property
    def has_final_backup_ended(self) -> bool:
        """Whether the workers of a job that is done may exit."""
        published = self._leader.published
        if self._path is None or published is None:
            return True
        return get_backup_order(published.record) == self._final_order

    def send_after_final_backup(self, connection_id: int, message: protocol.Done) -> None:
        if self.has_final_backup_ended:
            self._send(connection_id, message)
        else:
            self._deferred_messages.append((connection_id, message))

    def extend_status(self, status: Status) -> Status:
        return replace(status, backup_step=self._step, backup_error=self._problem)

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

    async def run_backups(self) -> None:
        if self._path is None:
            return
        store, due_at_s, retry_delay_s = BackupStore(self._path), 0.0, FIRST_RETRY_DELAY_S
        seen_step, seen_at_s = -1, time.monotonic()
        while True:
            await asyncio.sleep(TICK_INTERVAL_S)
            published, start_s = self._leader.published, time.monotonic()
            if published is None:
                continue
            order = get_backup_order(published.record)
            is_final = self._leader.is_done and order != self._final_order
            is_due = start_s >= due_at_s
            if published.record.step != seen_step and self._problem is None:
                # At the due time the saved step may be old, so the last save before it is taken.
                is_due |= start_s + SAVE_GAP_MARGIN * (start_s - seen_at_s) >= due_at_s
                seen_step, seen_at_s = published.record.step, start_s
            if order != self._stored_order and (is_final or is_due):
                if await self._try_backup(store):
                    due_at_s = start_s + self._settings.run.options.backup_interval_s
                    retry_delay_s = FIRST_RETRY_DELAY_S
                    seen_step, seen_at_s = self._get_history().record.step, time.monotonic()
                else:
                    due_at_s = time.monotonic() + retry_delay_s
                    retry_delay_s = min(2 * retry_delay_s, MAX_RETRY_DELAY_S)
            if is_final:
                self._final_order = order
                while self._deferred_messages:
                    self._send(*self._deferred_messages.pop())

    async def _try_backup(self, store: BackupStore) -> bool:
        try:
            await self._write_backup(store)
            self._problem = None
        except Exception as error:
            if not isinstance(error, OSError | ExactringError):
                _logger.exception("the backup failed")
            self._problem = str(error) or repr(error)
            self._event_log.append("backup_failed", {"reason": self._problem})
        return self._problem is None

    async def _write_backup(self, store: BackupStore) -> None:
        start_s, job = time.monotonic(), self._get_history().job
        newest = await _call_in_thread(lambda: store.claim_directory(job))
        self._step = newest.record.step if newest else None
        preprocessing = self._settings.run_directory / PREPROCESSING_DIRECTORY
        await _call_in_thread(lambda: store.copy_preprocessing(preprocessing))
        # Nothing is awaited from here until the holders are asked, since the step is soon deleted.
        history = self._get_history()
        record, order = history.record, get_backup_order(history.record)
        archives = {*record.archives, *(newest.record.archives if newest else ())}
        if newest is None or newest.order < order:
            _check_head(history, newest)
            byte_count = 0
            if newest is None or newest.record.checkpoints[-1] != record.checkpoints[-1]:
                byte_count = await self._upload_checkpoint(store, history, record.checkpoints[-1])
            events = await self._event_log.read_lines()
            await _call_in_thread(lambda: store.write_events(events))
            await _call_in_thread(lambda: failpoints.hit("backup.before_manifest"))
            await _call_in_thread(lambda: store.write_manifest(history, archives))
            self._step, duration_s = record.step, time.monotonic() - start_s
            fields = {"step": record.step, "byte_count": byte_count, "duration_s": duration_s}
            self._event_log.append("backup_completed", dict(fields))
        origin = self._settings.run.origin
        retained_steps = {item.step for item in archives} | ({origin.step} if origin else set())
        await _call_in_thread(lambda: store.delete_old_steps(record.step, retained_steps))
        await self._upload_archives(store, history)
        self._stored_order = order

    async def _upload_archives(self, store: BackupStore, history: History) -> None:
        """A lost archive holds up no other, and is tried again with the next backup."""
        for archive in reversed(history.record.archives):
            if archive in self._stored_archives:
                continue
            if not await _call_in_thread(partial(store.checkpoints.read_manifest, archive)):
                try:
                    await self._upload_checkpoint(store, history, archive)
                except ExactringError as error:
                    self._event_log.append("archive_backup_failed", {"reason": str(error)})
                    continue
            self._stored_archives.add(archive)

    async def _upload_checkpoint(
        self, store: BackupStore, history: History, checkpoint: CheckpointId
    ) -> int:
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
        path, checkpoints = str(store.directory), store.checkpoints
        upload = self._upload = CheckpointUpload(path, step, manifest, holders, avoided, self._send)
        directory = checkpoints.get_step_directory(step)
        try:
            await upload.upload_chunks()
            shards = list(upload.shards.values())
            missing = await _call_in_thread(
                lambda: find_missing_shards(shards, list_files(directory))
            )
            if missing:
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
        return sum(shard.byte_count for shard in shards)

    def _get_history(self) -> History:
        assert self._leader.published is not None
        return self._leader.published


def _get_backup_path(run: RunSettings) -> Path | None:
    """Return an absolute path, because workers have other working directories."""
    return run.options.backup_path and parse_path(run.options.backup_path).resolve()


def _check_head(history: History, newest: BackupManifest | None) -> None:
    """Raise ExactringError unless the head of history can follow newest."""
    record = history.record
    if record.lost_head or record.checkpoints[-1].step != record.step:
        raise ExactringError("the saved step is being recomputed")
    if newest and history.entries[newest.record.step].chain_hash != newest.record.chain_hash:
        raise ExactringError(f"the backup of step {newest.record.step} is of another ledger")


def _delete_files(directory: Path, pattern: str) -> None:
    for path in list_files(directory, pattern).values():
        path.unlink(missing_ok=True)


async def _call_in_thread(call: Callable[[], Result]) -> Result:
    return await asyncio.wait_for(
        asyncio.wrap_future(start_daemon_call(call, "backup")), OPERATION_TIMEOUT_S
    )
