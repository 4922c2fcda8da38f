"""When the leading coordinator writes backups, and what waits for the last one."""

import asyncio
import logging
import math
import time
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.control.events import TICK_INTERVAL_S
from exactring.cluster.control.leader import Leader
from exactring.cluster.coordinator.backup_writer import BackupWriter
from exactring.cluster.coordinator.checkpoint_upload import SendToWorker
from exactring.cluster.coordinator.ledger_check import LedgerCheck
from exactring.cluster.coordinator.storage import EventLog
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from exactring.cluster.status import Status
from exactring.errors import ExactringError, InputError
from exactring.object_store import RequestRefusedError, S3Path, StoreUnavailableError, parse_path
from exactring.object_store.client import PreconditionError
from exactring.object_store.transient_errors import is_transient_error
from exactring.storage.backups.store import BackupStore, describe_content
from exactring.storage.commit_record import CommitRecord
from exactring.system.background import start_daemon_call

FIRST_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.5, 15.0
SAVE_GAP_MARGIN = 1.5  # the next save is expected within this many times the last gap
START_CHECK_TIMEOUT_S = 3.0
MIN_RECHECK_INTERVAL_S = 1.0  # of a backup that has the saved step
FINAL_RETRY_TIMEOUT_FACTOR = 6  # failure timeouts, from the first failure of the last backup
# In failure timeouts. In a shutdown, the coordinator's SIGTERM may follow those of the workers.
RELEASE_DELAY_FACTOR = 0.2

_logger = logging.getLogger(__name__)


def check_backup_path(run: RunSettings) -> None:
    """Refuse a path that cannot take the job's backups. An outage does not prevent a start."""
    if (path := get_backup_path(run)) is None:
        return
    store, may_be_outdated = BackupStore(path), not run.expected_machines  # a follower's job file

    def claim_directory() -> None:
        newest = store.claim_directory(run.job, may_be_outdated, is_leader=False)
        if newest and not (may_be_outdated or run.expected_ledger or run.is_restored):
            store.check_job_values(newest, run.lineage)

    future = start_daemon_call(claim_directory, "backup")
    try:
        future.result(START_CHECK_TIMEOUT_S)
    except RequestRefusedError:
        raise
    except PreconditionError:  # a leader deleted an old manifest; the first backup checks again
        _logger.warning("--backup %s changed while it was read, and is checked later", path)
    except (OSError, StoreUnavailableError) as error:
        if not is_transient_error(error):
            raise InputError(f"cannot use --backup {path}: {error}") from error
        _logger.warning("--backup %s does not answer; the job starts without it", path)


def get_backup_path(run: RunSettings) -> Path | None:
    """Return an absolute path, because workers have other working directories."""
    path = run.options.backup_path and parse_path(run.options.backup_path)
    # load_run_settings has resolved a local one, with a timeout.
    return path.resolve() if isinstance(path, S3Path) else path and path.absolute()


class BackupScheduler:
    """Backs up the head and the archives every interval, and when the job or the leader ends."""

    def __init__(
        self,
        settings: CoordinatorSettings,
        leader: Leader,
        ledger_check: LedgerCheck,
        event_log: EventLog,
        send: SendToWorker,
    ) -> None:
        self._options, self._leader = settings.run.options, leader
        self._event_log, self._send = event_log, send
        self._writer: BackupWriter | None = None
        if path := get_backup_path(settings.run):
            store = BackupStore(path, is_writer=True)
            self._writer = BackupWriter(
                store, settings, leader, ledger_check=ledger_check, event_log=event_log, send=send
            )
        self.is_stop_requested = False
        self._step: int | None = None  # of the newest complete backup
        self._problem: str | None = None  # why the last attempt failed
        # Each with the time at which it is sent unless the job ends, and its connection ID.
        self._deferred_messages: list[tuple[float, int, protocol.CoordinatorMessage]] = []
        self._leaving_connection_ids: set[int] = set()
        self._stored_content: object = None  # of the last attempt, if it succeeded
        self._final_content: object = None  # for which the last backup succeeded or timed out
        self._may_compare = False  # an attempt has succeeded since a last backup timed out
        self._is_comparison_due = False  # the last backup is to be repeated
        self._final_deadline_s = math.inf
        self._has_attempted = asyncio.Event()

    @property
    def has_final_backup_ended(self) -> bool:
        """Whether the workers of a job that is done may exit."""
        return self._covers_published(self._final_content) and not self._is_comparison_due

    @property
    def is_complete(self) -> bool:
        """Whether nothing that is published remains to be backed up."""
        return self._covers_published(self._stored_content)

    def request_comparison(self) -> None:
        """Repeat a last backup that has succeeded, because its files may have changed since."""
        if self._leader.is_done and self._may_compare:
            self._is_comparison_due = True

    def send_after_final_backup(
        self, connection_id: int, message: protocol.Done | protocol.Release
    ) -> None:
        """Send message, after which the worker may exit, once no last backup needs the worker."""
        if self._writer is None:
            self._send(connection_id, message)
            return
        due_at_s = math.inf
        if isinstance(message, protocol.Release):
            self.request_comparison()
            due_at_s = time.monotonic() + RELEASE_DELAY_FACTOR * self._options.failure_timeout_s
        self._deferred_messages.append((due_at_s, connection_id, message))
        self._send_deferred_messages()

    def extend_status(self, status: Status, answers_stop: bool) -> Status:
        """A repeated last backup makes an ended job "running" only if the status answers_stop."""
        is_pending = not self._covers_published(self._final_content)
        is_pending |= answers_stop and self._is_comparison_due
        if status.state in ("stopped", "finished") and is_pending:
            status = replace(status, state="running", reason="writing the last backup")
        return replace(status, backup_step=self._step, backup_error=self._problem)

    def observe_message(self, connection_id: int, message: protocol.WorkerMessage | None) -> None:
        """message is None at the end of the connection."""
        if isinstance(message, protocol.Leaving):
            self._leaving_connection_ids.add(connection_id)
        elif message is None:
            self._leaving_connection_ids.discard(connection_id)
        if self._writer:
            self._writer.observe_message(connection_id, message)

    async def run_backups(self) -> None:
        if writer := self._writer:
            await asyncio.gather(
                self._list_backups(writer),
                self._write_backups(writer),
                self._poll_deferred_messages(),
                self._extend_leaves(),
            )

    def _covers_published(self, content: object) -> bool:
        record = self._get_record()
        return self._writer is None or record is None or self._describe_content(record) == content

    def _describe_content(self, record: CommitRecord) -> object:
        return describe_content(record), self._event_log.result_lines

    def _get_record(self) -> CommitRecord | None:
        """Return what the backup must have. A stop may come before the term has published."""
        if published := self._leader.published:
            return published.record
        return self._leader.discovered_record if self.is_stop_requested else None

    async def _list_backups(self, writer: BackupWriter) -> None:
        """List the backup at the start of the term, and after each attempt to write it."""
        while True:
            self._has_attempted.clear()
            try:
                await writer.list_checkpoints()
            except (OSError, ExactringError):
                await asyncio.sleep(self._options.failure_timeout_s)
            else:
                await self._has_attempted.wait()

    async def _poll_deferred_messages(self) -> None:
        while True:
            await asyncio.sleep(TICK_INTERVAL_S)
            self._send_deferred_messages()

    async def _extend_leaves(self) -> None:
        """Keep leaving machines for the last backup, until its end or a failed attempt."""
        while True:
            await asyncio.sleep(self._options.failure_timeout_s)
            if self._is_final_backup_due() and self._problem is None:
                for connection_id in self._leaving_connection_ids:
                    self._send(connection_id, protocol.AwaitBackup())

    def _is_final_backup_due(self) -> bool:
        is_idle = self._leader.is_done or self._leader.has_paused_for_shutdown
        return is_idle and not self.has_final_backup_ended

    def _send_deferred_messages(self) -> None:
        is_ending = self.is_stop_requested or self._leader.is_done or self._leader.is_shutting_down
        if self._deferred_messages and (not is_ending or self.has_final_backup_ended):
            now_s, messages = time.monotonic(), self._deferred_messages
            self._deferred_messages = []
            for due_at_s, connection_id, message in messages:
                if is_ending or due_at_s <= now_s:
                    self._send(connection_id, message)
                else:
                    self._deferred_messages.append((due_at_s, connection_id, message))

    async def _write_backups(self, writer: BackupWriter) -> None:
        due_at_s, retry_delay_s = 0.0, FIRST_RETRY_DELAY_S
        seen_step, seen_at_s = -1, time.monotonic()
        while True:
            await asyncio.sleep(TICK_INTERVAL_S)
            record, start_s = self._get_record(), time.monotonic()
            if record is None or not (self._leader.published or self._leader.is_done):
                continue
            content = self._describe_content(record)
            if self._problem and self._leader.get_status(False).state == "recovering":
                # New machines restore an ended job, so its last backup gets its time again.
                self._final_content, self._final_deadline_s = None, math.inf
            is_final = self._is_final_backup_due()
            is_due = start_s >= due_at_s
            if record.step != seen_step and self._problem is None:
                # At the due time the saved step may be old, so the last save before it is taken.
                is_due |= start_s + SAVE_GAP_MARGIN * (start_s - seen_at_s) >= due_at_s
                seen_step, seen_at_s = record.step, start_s
            if content == self._stored_content:
                is_due = start_s >= due_at_s + MIN_RECHECK_INTERVAL_S
            if is_final and self._final_deadline_s == math.inf:
                is_due, retry_delay_s = True, FIRST_RETRY_DELAY_S
            if not is_due:
                continue
            if await self._try_backup(writer, record):
                due_at_s = start_s + self._options.backup_interval_s
                retry_delay_s = FIRST_RETRY_DELAY_S
                seen_step = (self._get_record() or record).step
                seen_at_s = time.monotonic()
            else:
                due_at_s = time.monotonic() + retry_delay_s
                retry_delay_s = min(2 * retry_delay_s, MAX_RETRY_DELAY_S)
            if is_final:
                self._record_final_attempt(
                    content, writer.has_workers and self._leader.published is not None
                )
                due_at_s = min(due_at_s, self._final_deadline_s)

    def _record_final_attempt(self, content: object, can_upload: bool) -> None:
        """End the wait for the last backup after its success or its timeout; retries continue."""
        now_s = time.monotonic()
        timeout_factor = FINAL_RETRY_TIMEOUT_FACTOR if can_upload else 1
        deadline_s = now_s + timeout_factor * self._options.failure_timeout_s
        self._final_deadline_s = min(self._final_deadline_s, deadline_s)
        if self._problem is None or now_s >= self._final_deadline_s:
            self._final_content, self._final_deadline_s = content, math.inf
            self._is_comparison_due, self._may_compare = False, self._problem is None
            self._send_deferred_messages()

    async def _try_backup(self, writer: BackupWriter, record: CommitRecord) -> bool:
        result_lines = self._event_log.result_lines
        try:
            if self._leader.published:
                record = await writer.probe.run_attempt(partial(writer.write_backup, result_lines))
            else:
                await writer.probe.run_attempt(partial(writer.check_backup, record))
        except Exception as error:
            if not isinstance(error, OSError | ExactringError):
                _logger.exception("the backup failed")
            self._problem, self._stored_content = str(error) or repr(error), None
            self._event_log.append("backup_failed", {"reason": self._problem})
            return False
        finally:
            self._has_attempted.set()
        self._step, self._problem, self._final_deadline_s = record.step, None, math.inf
        self._stored_content, self._may_compare = (describe_content(record), result_lines), True
        return True
