"""One term of leadership: feeds events to the Leader and performs its actions."""

import asyncio
import itertools
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar, assert_never

from aiohttp import web

from exactring.cluster.control import events
from exactring.cluster.control.leader import Leader
from exactring.cluster.coordinator.backups import BackupScheduler
from exactring.cluster.coordinator.blobs import CoordinatorBlobs
from exactring.cluster.coordinator.decoder_check import DecoderCheck
from exactring.cluster.coordinator.done_delivery import DoneDelivery
from exactring.cluster.coordinator.ledger_check import LedgerCheck
from exactring.cluster.coordinator.publication_watchdog import PublicationWatchdog
from exactring.cluster.coordinator.storage import RETRY_INTERVAL_S, CoordinatorStorage, EventLog
from exactring.cluster.coordinator.validator import Validator
from exactring.cluster.coordinator.witness_reader import WitnessReader
from exactring.cluster.coordinator.worker_connection import WorkerConnection
from exactring.cluster.protocol import (
    CoordinatorExiting,
    CoordinatorMessage,
    Done,
    LedgerPage,
    Release,
    StoreFilePart,
    WorkerMessage,
    encode_message,
)
from exactring.cluster.settings import CoordinatorSettings
from exactring.cluster.status import Status
from exactring.cluster.store.backend import StoreError
from exactring.errors import CorruptionError

# In failure timeouts. A coordinator with a stuck disk resigns.
DISK_TIMEOUT_FACTOR = 6
HELLO_TIMEOUT_FACTOR = 4
PUBLICATION_TIMEOUT_FACTOR = 2  # in disk timeouts: one for the voters, and one for the store
LEDGER_ENTRY_TIMEOUT_S = 0.0001  # added to a disk timeout for each entry that is read or written

Answer = TypeVar("Answer")
_logger = logging.getLogger(__name__)


def compute_disk_timeout_s(failure_timeout_s: float, entry_count: int) -> float:
    return DISK_TIMEOUT_FACTOR * failure_timeout_s + LEDGER_ENTRY_TIMEOUT_S * entry_count


class TermEndedError(Exception):
    """The term ended before a read was answered."""


class LeaderDriver:
    def __init__(
        self,
        leader: Leader,
        term_id: str,
        storage: CoordinatorStorage,
        event_log: EventLog,
        settings: CoordinatorSettings,
        *,
        blobs: CoordinatorBlobs,
        validator: Validator,
        witnesses: WitnessReader,
    ) -> None:
        self.leader = leader
        self.term_id = term_id
        self.has_ended = False
        self.has_crashed = False  # the Leader raised an exception, or its memory is damaged
        self.has_stalled = False  # it crashed by not publishing a complete save
        self.record_count = 0
        self.write_problem: str | None = None  # why a failed write ended the term
        self._storage, self._blobs, self._validator = storage, blobs, validator
        self._event_log, self._witnesses = event_log, witnesses
        self._is_store_shared, self._step_count = bool(settings.store_url), settings.run.job.steps
        self._failure_timeout_s = settings.run.options.failure_timeout_s
        self._ids = itertools.count(1)
        self._connections: dict[int, WorkerConnection] = {}
        self._reads: dict[int, Callable[[bool | None], None]] = {}
        # By connection id. Workers may exit on Done, so whatever needs them comes first.
        defers_done = any((settings.store_url, settings.output, settings.run.validation_inputs))
        self._deferred_done: dict[int, Done] | None = {} if defers_done else None
        self._watchdog = PublicationWatchdog(self._failure_timeout_s)
        self._decoder_check = DecoderCheck()
        self._may_lack_saved_event = True
        self._ticker = asyncio.create_task(self._send_ticks())
        self._disk_tasks: set[asyncio.Task[None]] = set()
        self.done_delivery = DoneDelivery(self._failure_timeout_s, self._send_message)
        self.ledger_check = LedgerCheck(self._abort_term)
        self._backups = BackupScheduler(
            settings, leader, self.ledger_check, event_log, self._send_or_defer
        )
        self._backup_task = asyncio.create_task(self._backups.run_backups())

    @property
    def is_done(self) -> bool:
        """The job has ended, and so has its last backup."""
        return self.leader.is_done and self._backups.has_final_backup_ended

    @property
    def has_workers(self) -> bool:
        return bool(self._connections)

    @property
    def has_complete_backup(self) -> bool:
        return self._backups.is_complete

    def get_status(self, is_confirmed: bool, answers_stop: bool = False) -> Status:
        status = self._backups.extend_status(self.leader.get_status(is_confirmed), answers_stop)
        return self._validator.extend_status(status, self.leader)

    def dispatch(self, event: events.Event) -> None:
        if self.has_ended:
            return
        if isinstance(event, events.StopRequested):
            self._backups.is_stop_requested = True
            self._backups.request_comparison()
        try:
            frames: dict[int, bytes] = {}
            actions = self.leader.handle(event, time.monotonic())
            for action in actions:
                self._perform_action(action, frames)
            if isinstance(event, events.Recorded):
                self._append_pending_event()
        except CorruptionError as error:
            self._abort_term(str(error))
        except Exception as error:
            # The Leader's state is now suspect, and a new term rebuilds it from the machines.
            _logger.exception("the leader failed on a %s event", type(event).__name__)
            self._abort_term(f"internal error: {error!r}")

    def request_backup_comparison(self) -> None:
        self._backups.request_comparison()

    def release_done(self) -> None:
        deferred, self._deferred_done = self._deferred_done or {}, None
        for connection_id, done in deferred.items():
            self._send_message(connection_id, done)

    async def read(self, build_answer: Callable[[Leader, bool], Answer]) -> Answer:
        """Return build_answer(leader, is_confirmed), called when the Leader releases the read."""
        if self.has_ended:
            raise TermEndedError
        future: asyncio.Future[Answer] = asyncio.get_running_loop().create_future()

        def answer_read(is_confirmed: bool | None) -> None:
            if future.done():  # the reader has gone
                return
            if is_confirmed is None:
                future.set_exception(TermEndedError())
            else:
                future.set_result(build_answer(self.leader, is_confirmed))

        request_id = next(self._ids)
        self._reads[request_id] = answer_read
        self.dispatch(events.ReadRequested(request_id))
        return await future

    async def check_backup(self) -> bool:
        """Return False if Leader.checks_backup, and another leader may have finished the job."""
        if (publisher := self.leader.publisher) is None or not self.leader.checks_backup:
            return True
        has_finished = await self._witnesses.has_final_record(publisher.run_id)
        if has_finished and publisher.latest and publisher.latest.record.step < self._step_count:
            self.end_term("the backup has the last step of another leader")
        return has_finished is False

    async def serve_worker(self, request: web.Request) -> web.WebSocketResponse:
        connection_id = next(self._ids)
        connection = WorkerConnection(
            HELLO_TIMEOUT_FACTOR * self._failure_timeout_s, self._decoder_check
        )
        self._connections[connection_id] = connection
        try:
            return await connection.serve(request, partial(self._deliver, connection_id))
        finally:
            del self._connections[connection_id]
            self.done_delivery.remove_connection(connection_id)

    def end_term(self, reason: str) -> None:
        if self.has_ended:
            return
        self.has_ended = True
        self._event_log.append("term_ended", {"reason": reason})
        for task in (self._ticker, *self._disk_tasks, self._backup_task):
            task.cancel()
        for connection in self._connections.values():
            connection.close()
        while self._reads:
            self._reads.popitem()[1](None)

    def announce_exit(self) -> None:
        frame = encode_message(CoordinatorExiting())
        for connection in self._connections.values():
            connection.send(frame)

    def _abort_term(self, reason: str) -> None:
        self.has_crashed = True
        self.end_term(reason)

    def _deliver(self, connection_id: int, message: WorkerMessage | None) -> None:
        self._backups.observe_message(connection_id, message)
        self.done_delivery.observe_message(connection_id, message)
        self._watchdog.observe_message(connection_id, message)
        if message is None:
            self.dispatch(events.Disconnected(connection_id))
        else:
            self.dispatch(events.Received(connection_id, message))

    def _send_or_defer(self, connection_id: int, message: CoordinatorMessage) -> None:
        if isinstance(message, Done) and self._deferred_done is not None:
            self._deferred_done[connection_id] = message
        else:
            self._send_message(connection_id, message)

    def _send_message(self, connection_id: int, message: CoordinatorMessage) -> None:
        if connection := self._connections.get(connection_id):
            connection.send(encode_message(message))

    def _perform_action(self, action: events.Action, frames: dict[int, bytes]) -> None:
        """frames holds the encoded messages by identity, so that a broadcast is encoded once."""
        match action:
            case events.Send(connection_id, Done() | Release(is_handed_over=False) as last):
                self._backups.send_after_final_backup(connection_id, last)
            case events.Send(connection_id, LedgerPage() as page):
                if connection := self._connections.get(connection_id):
                    connection.send(page)
            case events.Send(connection_id, StoreFilePart() as request):
                self._start_write(partial(self._send_part, connection_id, request), "a file")
            case events.Send(connection_id, message):
                if connection := self._connections.get(connection_id):
                    if id(message) not in frames:
                        frames[id(message)] = encode_message(message)
                    connection.send(frames[id(message)])
            case events.Close(connection_id):
                self._backups.observe_message(connection_id, None)
                self._watchdog.observe_message(connection_id, None)
                if connection := self._connections.get(connection_id):
                    connection.close()
            case events.Record(history):
                entry_count = 0 if self.record_count else len(history.entries)
                self._start_write(partial(self._record_history, action), "the head", entry_count)
            case events.LoadBlobs():
                load = partial(self._blobs.load_blobs, action)
                self._start_write(partial(self._storage.call_disk, load), "a file")
            case events.StoreBlob(content):
                self._start_write(partial(self._store_blob, content), "a file")
            case events.RecordEpoch(epoch):
                self._start_write(partial(self._record_epoch, epoch), "the epoch")
            case events.CheckLease():
                self._start_write(self._check_lease, "the lease")
            case events.AnswerRead(request_id, is_confirmed):
                if published := self.leader.published:
                    self.ledger_check.check_head(published)  # its failure ends all reads
                if answer_read := self._reads.get(request_id):
                    answer_read(is_confirmed)
                    del self._reads[request_id]
            case events.Log(event, fields):
                self._event_log.append(event, fields)
            case events.PrepareSavedEvent(chain_hash, fields):
                self._append_pending_event()
                self._event_log.prepare_saved_event(chain_hash, fields)
            case events.Resign(reason):
                self.end_term(reason)
            case _:
                assert_never(action)

    def _append_pending_event(self) -> None:
        """Only once, before this term's own saves replace the event of an earlier term."""
        published, is_due = self.leader.published, self._may_lack_saved_event
        self._may_lack_saved_event = False
        if is_due and published:
            self._event_log.append_pending_event(published.entries[-1].chain_hash)

    def _start_write(
        self,
        write: Callable[[], Awaitable[events.Event | None]],
        subject: str,
        entry_count: int = 0,
    ) -> None:
        """Dispatch the event that write returns, or end the term if it fails."""
        timeout_s = compute_disk_timeout_s(self._failure_timeout_s, entry_count)

        async def run_write() -> None:
            try:
                event = await self._storage.progress.wait_for(write(), timeout_s)
            except Exception as error:
                if not isinstance(error, StoreError | OSError):
                    _logger.exception("recording %s failed", subject)
                    self.has_crashed = True
                self.write_problem = f"cannot record {subject}: {error!r}"
                self.end_term(self.write_problem)
            else:
                if event is not None:
                    self.dispatch(event)

        if not self.has_ended:
            self._disk_tasks.add(task := asyncio.create_task(run_write()))
            task.add_done_callback(self._disk_tasks.discard)

    async def _store_blob(self, content: bytes) -> None:
        await self._storage.call_disk(partial(self._blobs.store.add_blob, content))

    async def _send_part(self, connection_id: int, request: StoreFilePart) -> None:
        blob_hash, part_index = request.file_hash, request.part_index
        part = await self._storage.call_disk(partial(self._blobs.read_part, blob_hash, part_index))
        self._send_message(connection_id, StoreFilePart(blob_hash, part_index, part))

    async def _record_history(self, action: events.Record) -> events.Event:
        await self._storage.record_history(self.term_id, action.history)
        if self.record_count == 0:  # the records of one term name the same blobs
            await self._storage.call_disk(partial(self._blobs.collect_garbage, action.history))
        self.record_count += 1
        return events.Recorded()

    async def _record_epoch(self, epoch: int) -> events.Event:
        await self._storage.record_epoch(self.term_id, epoch)
        return events.EpochRecorded()

    async def _check_lease(self) -> events.Event | None:
        """While the store is down, reads go unconfirmed until the lease expires."""
        holds_lease = partial(self._storage.store.holds_lease, self.term_id)
        is_unfinished = await self.check_backup()
        if not (is_unfinished and self._is_store_shared):
            if not is_unfinished:  # the Leader asks again for as long as a read waits
                await asyncio.sleep(RETRY_INTERVAL_S)
            return events.LeaseChecked(is_held=is_unfinished)
        while True:
            with suppress(StoreError):
                if await self._storage.call_store(holds_lease):
                    return events.LeaseChecked()
                self.end_term("the lease is lost")
                return None
            if not self._reads:
                return events.LeaseChecked(is_held=False)
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _send_ticks(self) -> None:
        while True:
            start_s = time.monotonic()
            await asyncio.sleep(events.TICK_INTERVAL_S)
            if time.monotonic() - start_s > 2 * events.TICK_INTERVAL_S:
                # This process was stalled: read the waiting heartbeats before timeouts are judged.
                await asyncio.sleep(events.TICK_INTERVAL_S)
            self.dispatch(events.Tick())
            self._check_publication()

    def _check_publication(self) -> None:
        publisher, published = self.leader.publisher, self.leader.published
        lacks_voters = publisher is None or publisher.is_blocked
        self._watchdog.add_interval(
            events.TICK_INTERVAL_S, lacks_voters or self.leader.awaits_second_zone
        )
        progress_s = time.monotonic() - self._storage.progress.recorded_at_s
        if publisher and publisher.recording and progress_s < self._failure_timeout_s:
            self._watchdog.stall_s = 0.0  # the coordinator's disk is slow, and not stuck
        entry_count = len(published.entries) if published else 0
        disk_timeout_s = compute_disk_timeout_s(self._failure_timeout_s, entry_count)
        if (stall_s := self._watchdog.stall_s) > PUBLICATION_TIMEOUT_FACTOR * disk_timeout_s:
            self.has_stalled = True
            self._abort_term(f"a complete save was not published for {stall_s:.0f} s")
