"""A coordinator's blocking calls, each kind on its own thread and off the event loop."""

import asyncio
import logging
import os
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from exactring.cluster.control.commands import Commands
from exactring.cluster.coordinator.disk_progress import DiskProgress
from exactring.cluster.coordinator.pending_event import PendingEvent
from exactring.cluster.rate_limit import RateLimiter
from exactring.cluster.status import Status
from exactring.cluster.store.backend import StoreError
from exactring.cluster.store.election import (
    COMMANDS_KEY,
    EPOCH_KEY,
    LEASE_DURATION_S,
    OUTCOME_KEY,
    POLL_INTERVAL_S,
    RECORD_KEY,
    ControlStore,
)
from exactring.cluster.validation_log import (
    VALIDATION_EVENT,
    Results,
    decode_result_fields,
    encode_result,
)
from exactring.job.hashes import hash_job
from exactring.storage.checksummed_json import decode_value, encode_value
from exactring.storage.commit_record import CommitRecord, History, Natural
from exactring.storage.directories.blobs import is_media_error
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_directory import EVENTS_FILE, read_event_log
from exactring.storage.ledger.entry import find_broken_link
from exactring.system import failpoints
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import open_output, sync_directory, sync_file
from exactring.system.locks import DirectoryLock

RESULT_INTERVAL_S = 0.001  # the least between the times of two validation results
RETRY_INTERVAL_S = 0.1
UNREADABLE_SUFFIX = ".unreadable"
# For each kind of event. A burst has room for two events of each of 1,000 machines.
BURST_EVENT_COUNT = 2000
EVENTS_PER_SECOND = 1.0
Result = TypeVar("Result")
_logger = logging.getLogger(__name__)


class _Epoch(msgspec.Struct):
    epoch: int


class _Outcome(msgspec.Struct):
    term_id: str
    status: Status
    is_delivered: bool  # to the workers
    rows_hash: str | None = None  # of the rows of status's validation results


class CoordinatorStorage:
    """The control store, and the mirror of the published history in the run directory."""

    def __init__(self, store: ControlStore, lock: DirectoryLock) -> None:
        self.store = store
        # Called with the term id once the store has a record, and before readers may see it.
        self.record_listener: Callable[[str, CommitRecord], Awaitable[None]] | None = None
        self.rows_hash: str | None = None  # of --validate, for the next outcome
        self._lock = lock
        self._mirror = HistoryStore(lock.directory)
        self.progress = DiskProgress()
        self._mirror.record_progress = self.progress.record_progress
        self._is_mirror_damaged = False
        self._store_thread = ThreadPoolExecutor(1, "store")
        self._disk_thread = ThreadPoolExecutor(1, "mirror", self.progress.register_thread)

    async def call_store(self, call: Callable[[], Result]) -> Result:
        return await asyncio.wrap_future(self._store_thread.submit(call))

    def call_disk(self, call: Callable[[], Result]) -> Awaitable[Result]:
        """Calls run in the order in which they are passed."""
        return asyncio.wrap_future(self._disk_thread.submit(call))

    async def read_stored_record(self) -> CommitRecord | None:
        record: CommitRecord | None = await self._read_value(RECORD_KEY, CommitRecord)
        return record

    async def read_epoch(self) -> int:
        """Earlier releases stored a bare integer."""
        value = await self._read_value(EPOCH_KEY, _Epoch | Natural)
        return value.epoch if isinstance(value, _Epoch) else value or 0

    async def record_epoch(self, term_id: str, epoch: int) -> None:
        """Raises StoreError, also if term_id has lost the lease."""
        await self._write_value(term_id, EPOCH_KEY, encode_value(_Epoch(epoch)))

    async def read_commands(self) -> Commands | None:
        commands: Commands | None = await self._read_value(COMMANDS_KEY, Commands)
        return commands

    async def record_commands(self, term_id: str, commands: Commands) -> None:
        """Raises StoreError, also if term_id has lost the lease."""
        await self._write_value(term_id, COMMANDS_KEY, encode_value(commands))

    async def open_mirror(self, checks_chain: bool = False) -> History | None:
        """Return None for an unusable mirror. The next record renames it."""

        def open_and_read() -> History | None:
            self._lock.refresh()
            try:
                self._mirror.open_for_writing()
                history = self._mirror.read_history(is_published=True)
                problem = history and _find_damage(history, checks_chain)
            except OSError as error:
                if not is_media_error(error):
                    raise
                history, problem = None, str(error)
            self._is_mirror_damaged = bool(problem)
            if problem:
                _logger.warning("ignoring the history in %s: %s", self._lock.directory, problem)
            return None if problem else history

        return await asyncio.wrap_future(self._disk_thread.submit(open_and_read))

    async def read_mirror_record(self) -> CommitRecord | None:
        """It does not wait for a write of the ledger. Raises OSError."""
        return await asyncio.to_thread(HistoryStore(self._lock.directory).read_published_record)

    async def record_history(self, term_id: str, history: History) -> None:
        """Write the record to the store, and then the mirror; raises StoreError or OSError."""
        value = encode_value(history.record)
        await asyncio.wrap_future(
            self._disk_thread.submit(failpoints.hit, "coordinator.before_record")
        )
        await self._write_value(term_id, RECORD_KEY, value)
        if self.record_listener:
            await self.record_listener(term_id, history.record)

        def write_mirror() -> None:
            if self._is_mirror_damaged:
                self._mirror.rename_corrupt_history()
                self._is_mirror_damaged = False
            self._mirror.store_published(history)
            failpoints.hit("coordinator.after_record")

        await asyncio.wrap_future(self._disk_thread.submit(write_mirror))

    async def write_outcome(self, term_id: str, status: Status, is_delivered: bool) -> bool:
        """Return whether the store has confirmed the write."""
        value = encode_value(_Outcome(term_id, status, is_delivered, self.rows_hash))
        try:
            await self._write_value(term_id, OUTCOME_KEY, value)
        except StoreError as error:
            _logger.warning("cannot tell the other coordinators that the job ended: %s", error)
            return False
        return True

    async def read_outcome(self) -> Status | None:
        """Return the last final status that any leader has written."""
        outcome: _Outcome | None = await self._read_value(OUTCOME_KEY, _Outcome)
        return outcome.status if outcome else None

    async def read_validated_outcome(self) -> tuple[Status, str] | None:
        """Return the last final status and its rows hash, if it has all validation results."""
        outcome: _Outcome | None = await self._read_value(OUTCOME_KEY, _Outcome)
        if outcome is None or outcome.rows_hash is None or outcome.status.best_step is None:
            return None
        is_complete = not outcome.status.pending_validation_steps
        return (outcome.status, outcome.rows_hash) if is_complete else None

    async def wait_for_outcome(self, is_leading: Callable[[], bool]) -> Status:
        """Return the next final status that a leader writes; an earlier run's is ignored.

        Until the workers have it, only a successor of that leader returns, to deliver it.
        """
        seen: list[bytes | None] = []
        while True:
            with suppress(StoreError, *DECODE_ERRORS):
                content = await self.call_store(lambda: self.store.read_value(OUTCOME_KEY))
                if not seen:
                    seen.append(content)
                elif content is not None and content not in seen:
                    outcome: _Outcome = decode_value(content, _Outcome)
                    is_successor = is_leading() and outcome.term_id != self.store.term_id
                    if outcome.is_delivered or is_successor:
                        return outcome.status
            await asyncio.sleep(POLL_INTERVAL_S)

    async def close(self) -> None:
        await self.call_store(self.store.close)
        self._store_thread.shutdown()
        self._disk_thread.shutdown(wait=False, cancel_futures=True)

    async def _read_value(self, key: str, value_type: object) -> Any:
        content = await self.call_store(lambda: self.store.read_value(key))
        try:
            return None if content is None else decode_value(content, value_type)
        except DECODE_ERRORS as error:
            _logger.warning("ignoring the store's key %r, which is damaged: %s", key, error)
            return None

    async def _write_value(self, term_id: str, key: str, value: bytes) -> None:
        """Retry for as long as the lease lasts, so that an etcd election does not end the term."""
        deadline_s = time.monotonic() + LEASE_DURATION_S
        while True:
            try:
                is_written = await self.call_store(
                    lambda: self.store.write_value(term_id, key, value)
                )
                break
            except StoreError:
                if time.monotonic() >= deadline_s:
                    raise
                await asyncio.sleep(RETRY_INTERVAL_S)
        if not is_written:
            raise StoreError("this coordinator no longer holds the lease")


def _find_damage(history: History, checks_chain: bool) -> str | None:
    """Earlier releases computed a file's checksum without checking its content."""
    if hash_job(history.job) != history.record.job_hashes[-1]:
        return "the job does not match the record's job hash"
    if checks_chain and (step := find_broken_link(None, history.entries)) is not None:
        return f"the hash chain is broken at step {step}"
    return None


class EventLog:
    """Appends to events.jsonl. The run does not depend on it, so a failed write is only logged.

    Validation results choose the best step, so they also stay in memory: read_lines has them
    whatever happens to the file, and store_results writes them again.
    """

    def __init__(self, directory: Path) -> None:
        self.event_counts: Counter[str] = Counter()
        self.result_lines: tuple[bytes, ...] = ()
        self._last_result_time = 0.0  # readers take the rows of the result with the highest time
        self._unsynced_lines: set[bytes] = set()  # results whose write has failed
        self._has_renamed_file = False
        self._directory, self._pending = directory, PendingEvent(directory)
        self._thread = ThreadPoolExecutor(1, "events")
        self._is_tail_complete = False
        self._limiter = RateLimiter(BURST_EVENT_COUNT, EVENTS_PER_SECOND)

    def append(self, event: str, fields: dict[str, object]) -> None:
        self.event_counts[event] += 1
        is_routine = event == "saved"  # several a second; the next other event makes them durable
        added_fields = {} if is_routine else self._limiter.admit_line(event, time.monotonic())
        if added_fields is None:
            return
        fields = fields | added_fields
        _logger.log(logging.DEBUG if is_routine else logging.INFO, event, extra={"fields": fields})
        line = msgspec.json.encode({"time": time.time(), "event": event} | fields, enc_hook=str)
        if is_routine:
            self._thread.submit(self._pending.delete_event)
        self._thread.submit(self._write_line, line + b"\n", not is_routine)

    def prepare_saved_event(self, chain_hash: str, fields: dict[str, object]) -> None:
        self._thread.submit(self._pending.write_event, chain_hash, fields)

    def append_pending_event(self, head_chain_hash: str) -> None:
        """Call it at a term's first publication. An earlier term may not have logged that save."""

        def append_event() -> None:
            if fields := self._pending.take_fields(head_chain_hash):
                line = msgspec.json.encode({"time": time.time(), "event": "saved"} | fields)
                self._write_line(line + b"\n", False)

        self._thread.submit(append_event)

    def append_result(self, fields: dict[str, object]) -> None:
        self.event_counts[VALIDATION_EVENT] += 1
        _logger.info(VALIDATION_EVENT, extra={"fields": fields})
        self._last_result_time = max(time.time(), self._last_result_time + RESULT_INTERVAL_S)
        self.result_lines += (line := encode_result(self._last_result_time, fields),)
        self._thread.submit(self._write_line, line, True, is_result=True)

    def order_after_results(self, results: Results) -> None:
        """Give later results higher times than results, whose clock may have been ahead."""
        times = (item.time for item in results.values() if item.crc32 is not None)
        self._last_result_time = max([self._last_result_time, *times])

    def renew_results(self, superseded: Results) -> None:
        """Append result_lines again, so that readers prefer them to superseded."""
        self.order_after_results(superseded)
        lines, self.result_lines = self.result_lines, ()
        for line in lines:
            self.append_result(decode_result_fields(line))

    async def store_results(self) -> None:
        """Raise OSError unless the file then has result_lines durably."""
        await asyncio.wrap_future(self._thread.submit(self._store_results, self.result_lines))

    async def read_lines(self) -> bytes:
        result_lines = self.result_lines
        content = await asyncio.wrap_future(self._thread.submit(self._read_file)) or b""
        return content + b"".join(_list_missing_lines(content, result_lines))

    def close(self) -> None:
        self._thread.shutdown()

    def _store_results(self, lines: Iterable[bytes]) -> None:
        self._is_tail_complete = False  # the last line may have lost its end since
        try:
            content = self._read_file() or b""
            missing_lines = {*_list_missing_lines(content, lines), *self._unsynced_lines}
            self._append_lines(b"".join(line for line in lines if line in missing_lines), True)
        except OSError as error:
            raise OSError(
                error.errno, error.strerror, str(self._directory / EVENTS_FILE)
            ) from error
        self._unsynced_lines.clear()

    def _read_file(self) -> bytes | None:
        """Return None for a file with a bad sector, and set it aside."""
        for _ in range(2):  # one error may be transient
            try:
                return read_event_log(self._directory)
            except OSError as error:
                if not is_media_error(error):
                    raise
        if not self._has_renamed_file:  # else the disk is at fault, and a new file is no better
            path = self._directory / EVENTS_FILE
            _logger.warning("%s is unreadable, and gets the suffix %s", path, UNREADABLE_SUFFIX)
            path.replace(path.with_name(EVENTS_FILE + UNREADABLE_SUFFIX))
            self._has_renamed_file, self._is_tail_complete = True, False
        return None

    def _write_line(self, line: bytes, is_durable: bool, is_result: bool = False) -> None:
        try:
            self._append_lines(line, is_durable)
        except OSError as error:
            if is_result:
                self._unsynced_lines.add(line)
            _logger.warning("cannot append to %s: %s", EVENTS_FILE, error)

    def _append_lines(self, lines: bytes, is_durable: bool) -> None:
        was_tail_complete, self._is_tail_complete = self._is_tail_complete, False
        # A crash or a full disk may have cut a line short.
        content = None if was_tail_complete else self._read_file()
        with open_output(self._directory / EVENTS_FILE, "ab") as file:
            if content is not None:
                os.ftruncate(file.fileno(), len(content))
            file.write(lines)
            if is_durable:
                sync_file(file)
        if not was_tail_complete:  # the file may be new
            sync_directory(self._directory)
        self._is_tail_complete = True


def _list_missing_lines(content: bytes, lines: Iterable[bytes]) -> list[bytes]:
    return [line for line in lines if not (content.startswith(line) or b"\n" + line in content)]
