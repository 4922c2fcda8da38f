"""The worker process: it obeys the leading coordinator until it is told to exit."""

import asyncio
import contextlib
import logging
import os
import signal
import time
from functools import partial

from exactring.cluster import protocol
from exactring.cluster.machine.events import BackupAwaited, LeaderHeard, ProcessExit
from exactring.cluster.machine.supervisor_link import SupervisorLink
from exactring.cluster.network.addresses import find_routed_host
from exactring.cluster.network.credentials import load_tls_contexts
from exactring.cluster.processes import (
    BLOCKED_LOOP_TIMEOUT_FACTOR,
)
from exactring.cluster.replica import Replica
from exactring.cluster.settings import WorkerSettings
from exactring.cluster.worker.engine import delete_caches
from exactring.cluster.worker.health import HealthMeter
from exactring.cluster.worker.leader.connection import Receive, maintain_connection
from exactring.cluster.worker.leader.departure import Departure
from exactring.cluster.worker.leader.former_coordinators import notify_former_coordinators
from exactring.cluster.worker.leader.link_reports import LinkReportFilter
from exactring.cluster.worker.leader.machine_requests import (
    answer_request,
    read_promise,
    record_job_end,
    record_retirement,
    restart_for_switch,
    restart_without_history,
)
from exactring.cluster.worker.leader.peer_updates import PeerUpdater
from exactring.cluster.worker.leader.stall_reports import is_stall_reporter, report_stalls
from exactring.cluster.worker.resources import Resources, Send
from exactring.cluster.worker.state.backup_upload import BackupUploader
from exactring.cluster.worker.state.history_copy import copy_history
from exactring.cluster.worker.state.inactive_runs import restore_copies
from exactring.cluster.worker.state.loading import CopyControl, copy_chunks
from exactring.cluster.worker.state.saving import SaveFlags
from exactring.cluster.worker.state.surplus_deletion import delete_surplus
from exactring.cluster.worker.threads import RESTART_EXIT_CODE, SerialThread
from exactring.cluster.worker.training_thread import TrainingThread
from exactring.errors import InputError
from exactring.kernels.threads import ThreadPool
from exactring.storage.commit_record import MachineId
from exactring.storage.directories.ledger_spool import LedgerSpool, encode_page
from exactring.storage.directories.run_switch import enter_directory
from exactring.storage.directories.stored_runs import store_new_run_summary, store_run_summary
from exactring.system import failpoints
from exactring.system.allocator import configure_allocator
from exactring.system.locks import compute_directory_id
from exactring.system.version import VERSION, find_version_problem

BLOCKED_RESTART_TIMEOUT_FACTOR = 60  # failure timeouts; only a new process ends a deadlock
LISTING_CHECK_INTERVAL = 0.4  # failure timeouts
MAX_LOOP_ALARM_COUNT = 3  # in a row. A suspension of any length causes only one.
LOOP_ALARM_INTERVAL = BLOCKED_LOOP_TIMEOUT_FACTOR / MAX_LOOP_ALARM_COUNT  # failure timeouts

_logger = logging.getLogger(__name__)


def run_worker(settings: WorkerSettings, supervisor: SupervisorLink) -> int:
    """Return a ProcessExit, or raise InputError if refused. Threads may remain."""
    failpoints.set_scope(settings.machine, settings.worker_index)
    configure_allocator()
    process = _WorkerProcess(settings, supervisor)
    return asyncio.new_event_loop().run_until_complete(process.run())


class _WorkerProcess:
    def __init__(self, settings: WorkerSettings, supervisor: SupervisorLink) -> None:
        directory = settings.data_directory
        self._directory_lock = enter_directory(directory, partial(delete_caches, directory))
        store_run_summary(directory)  # before a damaged history is renamed
        history = Replica(directory)
        self._machine = MachineId(settings.machine, history.open_for_writing())
        path = directory.resolve()  # it may be replaced while the machine's other workers run
        address = f"{settings.advertised_host} {path}"
        self._directory_id = compute_directory_id(path.parent, address)
        tls = load_tls_contexts(settings.credentials)
        pool = ThreadPool(settings.thread_count)
        self._resources = Resources(settings, history, tls, pool, supervisor=supervisor)
        if settings.advertised_host is None:  # after a restart, a standby may be the first leader
            urls = settings.coordinator_urls
            self._resources.first_routed_host = find_routed_host(settings.host, urls)
        history.blobs.record_progress = self._resources.watchdog.restart_timers
        self._training = TrainingThread(self._resources)
        self._health = HealthMeter(self._resources, self._training)
        self._link_reports = LinkReportFilter(self._training)
        self._departure = Departure(self._resources, self._training)
        self._peer_updater = PeerUpdater(self._resources, self._training, self._machine)
        self._history_thread = SerialThread("history")
        self._promise_thread = SerialThread("promise")  # reads while the other waits for an fsync
        self._repair_thread = SerialThread("repair")
        self._copy_control = CopyControl()  # of the last CopyChunks
        self._deletion_thread = SerialThread("surplus-deletion")
        self._copy_thread = SerialThread("history-copy")
        self._inactive_run_thread = SerialThread("inactive-runs")
        self._uploader = BackupUploader(history.checkpoints)
        self._send: Send = lambda _: None
        self._exit_requested = asyncio.Event()
        self._heartbeat_due = asyncio.Event()
        self._refusal: str | None = None
        self._is_done = False  # it exits because the job has ended
        self._expects_leader = True  # the last one has not announced its exit
        self._loop_alarm_count = 0
        self._stall_reporter: asyncio.Task[None] | None = None

    async def run(self) -> int:
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, self._exit_requested.set)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGTERM})
        signal.signal(signal.SIGALRM, self._count_loop_alarm)
        connection = maintain_connection(
            self._resources,
            self._create_hello,
            self._open_session,
            lambda: self._departure.is_handed_over,
            self._is_stalled,
        )
        # The caller exits the process, so the remaining tasks need no cancellation.
        timers = (
            self._send_heartbeats(),
            self._health.measure_suspensions(),
            self._report_listing_changes(),
            self._maintain_run_summary(),
            self._wait_for_job_end(),
            notify_former_coordinators(self._resources),
        )
        departure = asyncio.create_task(self._wait_for_exit())
        tasks = [departure, *map(asyncio.create_task, (connection, *timers))]
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        signal.setitimer(signal.ITIMER_REAL, 0)
        done.pop().result()  # the other tasks end only by an exception
        return departure.result()

    async def _wait_for_exit(self) -> ProcessExit:
        await self._exit_requested.wait()
        if self._refusal is not None:
            raise InputError(f"{self._resources.settings.data_directory}: {self._refusal}")
        reason = ProcessExit.DONE
        if not self._is_done:
            reason = await self._departure.leave_cluster(self._send)
        await self._peer_updater.wait_until_stored()
        return reason

    async def _send_heartbeats(self) -> None:
        resources = self._resources
        while True:
            self._loop_alarm_count, alarm_s = 0, LOOP_ALARM_INTERVAL * resources.failure_timeout_s
            signal.setitimer(signal.ITIMER_REAL, alarm_s, alarm_s)
            slept_at_s = time.monotonic()
            with contextlib.suppress(TimeoutError):
                interval_s = resources.heartbeat_interval_s
                async with asyncio.timeout(interval_s):
                    await self._heartbeat_due.wait()
            self._heartbeat_due.clear()
            if time.monotonic() - slept_at_s > interval_s + resources.failure_timeout_s:
                self._health.restart_timers()
            heartbeat = self._health.create_heartbeat()
            self._send(heartbeat)
            if heartbeat.blocked_s > BLOCKED_RESTART_TIMEOUT_FACTOR * resources.failure_timeout_s:
                _logger.error(
                    "restarting, because training was blocked for %.0f s", heartbeat.blocked_s
                )
                os._exit(RESTART_EXIT_CODE)
            self._promise_thread.submit(lambda: read_promise(resources))  # notices a wiped disk

    async def _report_listing_changes(self) -> None:
        """A peer's handover adds chunks, and a copy whose read failed may be readable again."""
        resources, reported_count = self._resources, 0
        while True:
            await asyncio.sleep(LISTING_CHECK_INTERVAL * resources.failure_timeout_s)
            count = resources.history.checkpoints.failed_read_count
            if (count := count + self._training.copy_receiver.write_count) != reported_count:
                reported_count = count
                self._send(protocol.ListingChanged())

    async def _maintain_run_summary(self) -> None:
        """A first record may come from a leader, from a copy or from a handover."""
        resources, thread = self._resources, SerialThread("summary")
        while True:
            await asyncio.sleep(resources.heartbeat_interval_s)
            if not thread.is_busy:
                thread.submit(partial(store_new_run_summary, resources.settings.data_directory))

    def _count_loop_alarm(self, *_: object) -> None:
        """The event loop has not run. A signal handler runs even while its thread waits for a lock.

        Thread.start never returns if the new thread has no memory, and it may hold such a lock.
        """
        self._loop_alarm_count += 1
        if self._loop_alarm_count >= MAX_LOOP_ALARM_COUNT:
            _logger.error("restarting, because the event loop is blocked")
            os._exit(RESTART_EXIT_CODE)

    def _is_stalled(self) -> bool:
        generation, job_end = self._training.generation, self._training.job_end
        return generation is not None and generation.is_stalled and not job_end.has_received_done

    def _create_hello(self) -> protocol.Hello:
        settings, generation = self._resources.settings, self._training.generation
        lists_urls = settings.worker_index == 0 and len(settings.coordinator_urls) > 1
        return protocol.Hello(
            version=VERSION,
            machine=self._machine,
            directory_id=self._directory_id,
            zone=settings.zone,
            is_preemptible=settings.is_preemptible,
            worker_index=settings.worker_index,
            machine_worker_count=settings.machine_worker_count,
            host=self._resources.advertised_host,
            port=self._training.endpoint.port,
            thread_count=settings.thread_count,
            computes=settings.computes,
            ring_size=len(generation.plan.members) if generation else 0,
            running=generation.describe() if generation else None,
            coordinator_urls=settings.coordinator_urls if lists_urls else (),
            former_urls=() if settings.worker_index else self._training.peer_registry.former_urls,
        )

    def _open_session(self, send: Send) -> Receive:
        self._send = send = self._link_reports.wrap_send(send)
        directory = self._resources.settings.data_directory
        entries = LedgerSpool(directory)
        plan_relay = self._training.plan_relay
        plan_relay.observe_message(None)
        self._training.cancel_preparation()
        self._uploader.end_upload()
        self._copy_control.end_pacing()
        self._expects_leader = True
        self._training.job_end.has_received_done = has_job_ended = False
        if self._is_stalled():  # a new leader must not wait to adopt that generation
            self._heartbeat_due.set()
        if self._departure.is_announced:
            send(protocol.Leaving())

        def receive(message: protocol.CoordinatorMessage) -> None:
            nonlocal entries, has_job_ended
            has_job_ended |= isinstance(message, protocol.Done | protocol.CoordinatorStopped)
            if isinstance(message, protocol.LedgerPage):
                page = encode_page(message.entries), len(message.entries)
                self._history_thread.submit(partial(entries.append_page, *page))
            elif isinstance(message, protocol.MachineRequest):
                arguments = self._resources, message, entries, send
                self._history_thread.submit(partial(answer_request, *arguments))
                entries = LedgerSpool(directory)
                if has_job_ended and isinstance(message, protocol.Promise):
                    # A joiner learns of the end first, and the mark must have the promised epoch.
                    self._history_thread.submit(partial(record_job_end, self._resources))
            elif isinstance(message, protocol.RelayedStart):
                plan_relay.expect_plan(message, send, lambda m: self._handle_message(m, send))
            elif isinstance(message, protocol.PlanContent):
                plan_relay.receive_plan(message.content)
            else:
                plan_relay.observe_message(message)
                self._handle_message(message, send)

        return receive

    def _handle_message(self, message: protocol.CoordinatorMessage, send: Send) -> None:
        resources, generation = self._resources, self._training.generation
        match message:
            case protocol.Welcome(timeout_s, interval_s):
                self._training.job_end.heard_at_s = time.monotonic()
                if interval_s < 0.9 * resources.heartbeat_interval_s:
                    self._heartbeat_due.set()
                resources.failure_timeout_s, resources.heartbeat_interval_s = timeout_s, interval_s
                resources.leader_interval_s = max(interval_s, message.leader_interval_s)
                resources.report_contact(LeaderHeard(timeout_s, self._expects_leader))
                if message.probes_disk:
                    self._health.start_disk_probe()
            case protocol.CoordinatorExiting():
                self._expects_leader = False
                resources.report_contact(LeaderHeard(resources.failure_timeout_s, False))
            case protocol.ConfirmEpoch(number):
                self._promise_thread.submit(
                    lambda: send(protocol.EpochConfirmation(number, *read_promise(resources)))
                )
            case protocol.Ping():
                send(protocol.Pong())
            case protocol.Survey(number):
                self._link_reports.surveyed_number = number
                self._training.survey(number, send)
            case protocol.Start() if message.preparation_number is not None:
                self._training.connect_standby(message, send)
            case protocol.Start():
                self._start_generation(message, send)
            case protocol.Prepare():
                self._training.prepare_generation(message, send)
            case protocol.CancelPreparation():
                self._training.cancel_preparation()
            case protocol.SendEntries():
                self._training.send_entries(message, send)
            case protocol.Adopt(number, step) if generation and generation.number == number:
                generation.follow_leader(step, send)
            case protocol.EndGeneration(number) if generation and generation.number == number:
                generation.extra_flags |= SaveFlags.END
            case protocol.Restart() if not self._exit_requested.is_set():
                _logger.warning("restarting, because an integrity check has failed")
                os._exit(RESTART_EXIT_CODE)
            case protocol.RequestSave(number, step) if generation and generation.number == number:
                generation.saver.requested_after_step = step
            case protocol.Halt() if generation:
                generation.extra_flags |= SaveFlags.HALT
            case protocol.Published(number) if generation and generation.number == number:
                generation.saver.receive_publication(message)
            case protocol.CopyHistory():
                self._copy_thread.submit(lambda: copy_history(resources, message, send))
            case protocol.CopyChunks():
                self._copy_control = control = CopyControl()
                self._repair_thread.submit(lambda: copy_chunks(resources, message, control))
                self._repair_thread.submit(lambda: send(protocol.ChunksCopied()))
            case protocol.EndCopyPacing(is_cancelled):
                self._copy_control.end_pacing(is_cancelled)
            case protocol.DeleteSurplus():
                self._deletion_thread.submit(lambda: delete_surplus(resources, message))
                self._deletion_thread.submit(lambda: send(protocol.SurplusDeleted()))
            case protocol.UploadChunks():
                self._uploader.upload_chunks(message, send)
            case protocol.EndUpload():
                self._uploader.end_upload()
            case protocol.AwaitBackup():
                resources.supervisor.send_report(BackupAwaited())
            case protocol.Peers():
                self._peer_updater.receive_peers(message)
            case protocol.ConfirmCopies():
                self._departure.confirm_copies(message, send)
            case protocol.RestoreCopies():
                self._inactive_run_thread.submit(lambda: restore_copies(resources, message, send))
            case protocol.Release():
                self._departure.receive_release(message)
            case protocol.Refusal(refusal, version):
                self._refusal = find_version_problem("coordinator", version, "worker") or refusal
                self._history_thread.submit(lambda: record_retirement(resources, message))
                self._request_exit_after_writes()
            case protocol.ReplaceHistory():
                self._history_thread.submit(lambda: restart_without_history(resources))
            case protocol.SwitchRun():
                disk_id, self._departure.is_switch_pending = self._machine.disk_id, True
                self._history_thread.submit(lambda: restart_for_switch(resources, disk_id, message))
            case protocol.CoordinatorStopped():
                self._history_thread.submit(lambda: record_job_end(resources))
            case protocol.Done():
                send(protocol.DoneReceived())
                self._training.job_end.has_received_done = True
                self._end_job()

    def _start_generation(self, start: protocol.Start, send: Send) -> None:
        self._training.job_end.has_trained = True
        generation = self._training.start(start, send)
        if is_stall_reporter(start.rank, len(generation.plan.members)):
            # self._send changes if another leader adopts the generation.
            reports = report_stalls(self._resources, generation, lambda item: self._send(item))
            self._stall_reporter = asyncio.create_task(reports)

    async def _wait_for_job_end(self) -> None:
        if self._resources.settings.exit_when_done:
            await self._training.job_end.wait_for_end()
            self._end_job()
        await asyncio.Event().wait()

    def _end_job(self) -> None:
        resources = self._resources
        self._history_thread.submit(lambda: record_job_end(resources))
        if resources.settings.exit_when_done and not self._exit_requested.is_set():
            self._is_done = True
            self._request_exit_after_writes()

    def _request_exit_after_writes(self) -> None:
        loop, request_exit = asyncio.get_running_loop(), self._exit_requested.set
        self._history_thread.submit(lambda: loop.call_soon_threadsafe(request_exit))
        loop.call_later(self._resources.failure_timeout_s, request_exit)  # a disk may hang
