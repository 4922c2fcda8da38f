"""The coordinator process of an interval replay: its HTTP routes, its signals and its exit."""

import asyncio
import logging
import signal
import socket
import time
from collections import deque
from contextlib import AsyncExitStack, suppress
from typing import TypeVar

import msgspec
from aiohttp import hdrs, web

from exactring.cluster.coordinator import metrics
from exactring.cluster.coordinator.access import build_access_middleware
from exactring.cluster.coordinator.blobs import CoordinatorBlobs
from exactring.cluster.coordinator.file_routes import build_input_route
from exactring.cluster.coordinator.http_api import (
    JSON_LINES_TYPE,
    STOP_WAIT_S,
    parse_step,
)
from exactring.cluster.coordinator.liveness import monitor_liveness
from exactring.cluster.coordinator.server import (
    collect_stop_signals,
    open_coordinator,
    start_site,
)
from exactring.cluster.coordinator.storage import EventLog
from exactring.cluster.protocol import MAX_MESSAGE_BYTES, PROTOCOL_VERSION, WORKER_PATH
from exactring.cluster.settings import CoordinatorSettings
from exactring.cluster.status import Status
from exactring.datasets.package import hash_package
from exactring.errors import InputError
from exactring.job.hashes import hash_job
from exactring.object_store import StoreUnavailableError, is_directory, is_present
from exactring.object_store.transient_errors import is_transient_error
from exactring.replay.intervals import messages
from exactring.replay.intervals.peer_directory import PeerDirectory
from exactring.replay.intervals.progress import ProgressStore
from exactring.replay.intervals.scheduler import Scheduler
from exactring.storage.checkpoints.manifest import split_hashes
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_directory import INTERVALS_FILE
from exactring.storage.ledger.entry import encode_entries
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.version import find_version_problem

TICK_INTERVAL_S = 0.02
SPEED_WINDOW_S = 20.0

Body = TypeVar("Body")
_logger = logging.getLogger(__name__)


def run_interval_coordinator(
    settings: CoordinatorSettings,
    *,
    advertised_host: str | None = None,
    listener: socket.socket | None = None,
) -> Status:
    """Like coordinator.server.run_coordinator, for settings.run.intervals."""
    with open_coordinator(settings, advertised_host, listener) as (listener, _, _, event_log):
        return asyncio.run(_Server(settings, event_log).serve_requests(listener))


class _Server:
    def __init__(self, settings: CoordinatorSettings, event_log: EventLog) -> None:
        run = settings.run
        assert run.intervals is not None
        self._settings, self._run, self._intervals = settings, run, run.intervals
        self._event_log, self._job_hash = event_log, hash_job(run.job)
        self._bundle_store = CheckpointStore(run.intervals.checkpoint_directory, is_read_only=True)
        self._store = ProgressStore(run, settings.run_directory)
        is_restart = is_present(settings.run_directory / INTERVALS_FILE)
        progress = self._store.open_progress()
        damaged = self._store.find_damaged_checkpoints(progress)
        for step in sorted(item.step for item in damaged):
            _logger.warning("the snapshot of step %d is damaged; restarting its interval", step)
        self._scheduler = Scheduler(run, progress, event_log.append, damaged, is_restart)
        self._lock = asyncio.Lock()  # readers see no progress before it is stored
        self._step_counts: deque[tuple[float, int]] = deque()  # times and computed steps
        self._scheduler.advance_clock(time.monotonic())
        self._peer_directory = PeerDirectory(run.options.failure_timeout_s)
        self._store_error: Exception | None = None
        self._is_interrupted = False  # by a signal, after which the machines wait for a successor

    async def serve_requests(self, listener: socket.socket) -> Status:
        stop_signals = collect_stop_signals()
        async with AsyncExitStack() as stack:
            await start_site(stack, self._build_application(), self._settings, listener)
            stack.enter_context(monitor_liveness(self._settings, listener))
            return await self._wait_for_end(stop_signals)

    async def _wait_for_end(self, stop_signals: list[int]) -> Status:
        scheduler = self._scheduler
        while True:
            await asyncio.sleep(TICK_INTERVAL_S)
            async with self._lock:
                if isinstance(self._store_error, OSError):
                    directory = self._settings.run_directory
                    raise InputError(f"cannot write to --run-dir {directory}: {self._store_error}")
                if self._store_error is not None:
                    raise self._store_error
                scheduler.advance_clock(time.monotonic())
                if stop_signals:
                    self._is_interrupted |= not (scheduler.is_stopping or scheduler.is_done)
                    scheduler.request_stop(signal.SIGINT not in stop_signals[1:])
                is_final = self._settings.exit_when_done and scheduler.is_end_delivered
                may_exit = stop_signals or is_final or scheduler.has_bad_input
                if may_exit and scheduler.is_done:
                    return self._build_status()

    def _build_application(self) -> web.Application:
        application = web.Application(
            middlewares=[build_access_middleware(self._settings)], client_max_size=MAX_MESSAGE_BYTES
        )
        application.add_routes(
            [
                web.get("/healthz", _get_health),
                web.get("/metrics", self._get_metrics),
                web.get("/v1/status", self._get_status),
                web.get("/v1/ledger", self._get_ledger),
                web.get("/v1/history", self._get_history),
                web.get("/v1/checkpoint", _refuse_checkpoint_reader),
                web.get("/v1/events", self._get_events),
                web.get("/v1/own-events", self._get_events),
                build_input_route(CoordinatorBlobs(self._settings)),
                web.post("/v1/stop", self._post_stop),
                web.get(WORKER_PATH, _refuse_ring_worker),
                web.post(messages.REPORT_PATH, self._post_report),
                web.post(messages.PEERS_PATH, self._post_peer_report),
                web.post(messages.INPUT_PATH, self._post_input),
                web.get(messages.CHUNKS_PATH, self._get_chunks),
            ]
        )
        return application

    def _build_status(self) -> Status:
        scheduler, job = self._scheduler, self._run.job
        state, reason, exit_code = scheduler.describe_state()
        head = scheduler.progress.find_head()
        entry = self._run.expected_ledger[head.step] if head else None
        return Status(
            state=state,
            reason=reason,
            exit_code=exit_code,
            run_id=scheduler.progress.run_id,
            job_hash=self._job_hash,
            package_hash=hash_package(package) if (package := self._settings.run.package) else None,
            numerics_version=job.numerics_version,
            saved_step=entry.step if entry else None,
            total_steps=job.steps,
            weights_hash=entry.weights_hash if entry else None,
            chain_hash=entry.chain_hash if entry else None,
            loss=entry.loss if entry else None,
            worker_count=sum(item.report.worker_count for item in scheduler.machines.values()),
            machine_count=len(scheduler.machines),
            samples_per_second=self._compute_step_rate() * job.global_batch_size,
        )

    def _compute_step_rate(self) -> float:
        if len(self._step_counts) < 2:
            return 0.0
        (first_s, first_count), (last_s, last_count) = self._step_counts[0], self._step_counts[-1]
        return (last_count - first_count) / (last_s - first_s)

    async def _read_status(self) -> Status:
        async with self._lock:
            self._check_store()
            return self._build_status()

    def _check_store(self) -> None:
        if self._store_error is not None:
            raise web.HTTPServiceUnavailable(text=f"cannot store the progress: {self._store_error}")

    async def _post_report(self, request: web.Request) -> web.Response:
        report = await _decode_body(request, messages.MachineReport)
        if problem := find_version_problem("worker", report.version, "coordinator"):
            raise web.HTTPBadRequest(text=problem)
        if report.protocol_version != PROTOCOL_VERSION:
            raise web.HTTPBadRequest(
                text=f"the worker has protocol version {report.protocol_version or 'below 5'}, "
                f"the coordinator {PROTOCOL_VERSION}"
            )
        async with self._lock:
            now_s = time.monotonic()
            reply = self._scheduler.handle_report(report, now_s)
            if any(item.snapshot or item.mismatch for item in report.tasks):
                progress = self._scheduler.progress
                snapshots = [item.snapshot for item in report.tasks if item.snapshot]
                try:
                    await asyncio.to_thread(self._store.store_progress, progress, snapshots)
                except Exception as error:  # no reader may see progress that is not stored
                    self._store_error = error
            self._check_store()
            self._step_counts.append((now_s, self._scheduler.computed_step_count))
            while self._step_counts[0][0] < now_s - SPEED_WINDOW_S:
                self._step_counts.popleft()
        if self._is_interrupted or self._scheduler.has_bad_input:
            reply = msgspec.structs.replace(reply, is_done=False)
        return web.Response(body=msgspec.msgpack.encode(reply))

    async def _post_peer_report(self, request: web.Request) -> web.Response:
        report = await _decode_body(request, messages.PeerReport)
        reply = self._peer_directory.handle_report(report, time.monotonic())
        return web.Response(body=msgspec.msgpack.encode(reply))

    async def _post_input(self, request: web.Request) -> web.Response:
        task, run = await _decode_body(request, messages.Task), self._run
        if task.replay_hash != self._scheduler.progress.replay_hash:
            raise web.HTTPServiceUnavailable(text="the task belongs to another replay")
        is_initial = task.start_step == 0 and run.job.model.warm_start_hash is None
        manifest = None
        if not is_initial:
            manifest = await asyncio.to_thread(self._read_manifest, task.start_step)
        ends_at_checkpoint = any(
            item.step == task.stop_step for item in self._intervals.checkpoints
        )
        task_input = messages.TaskInput(
            job=run.job,
            dataset_path=str(run.paths.dataset) if run.paths.dataset else None,
            entries=list(run.expected_ledger[task.start_step : task.stop_step + 1]),
            origin_manifest=manifest,
            checkpoint_path=str(self._intervals.checkpoint_directory),
            stores_last_step=self._intervals.is_one_host or not ends_at_checkpoint,
            requires_last_step=self._intervals.is_one_host,
            failure_timeout_s=run.options.failure_timeout_s,
            save_interval_s=run.options.save_interval_s,
        )
        return web.Response(body=msgspec.msgpack.encode(task_input))

    async def _get_chunks(self, request: web.Request) -> web.StreamResponse:
        """Write each state by itself, because one large buffer is copied several times."""
        step, first_index = (parse_step(request, name) or 0 for name in ("step", "first_index"))
        states = await asyncio.to_thread(self._read_chunks, step, first_index)
        response = web.StreamResponse()
        response.content_length = sum(map(len, states))
        with suppress(ConnectionError):
            await response.prepare(request)
            for state in states:
                await response.write(state)
        return response

    def _read_manifest(self, step: int) -> bytes:
        for item in (item for item in self._intervals.checkpoints if item.step == step):
            try:
                if manifest := self._bundle_store.read_manifest_or_raise(step, item.manifest_hash):
                    return manifest
            except (OSError, StoreUnavailableError) as error:
                if is_transient_error(error):
                    raise _build_outage_error(step, str(error)) from error
        raise self._build_read_error(f"the bundle has no intact checkpoint manifest of step {step}")

    def _read_chunks(self, step: int, first_index: int) -> list[bytes]:
        keys = list(enumerate(split_hashes(self._read_manifest(step))))
        keys = keys[first_index : first_index + messages.CHUNKS_PER_REQUEST]
        failed_read_count = self._bundle_store.failed_read_count
        states = list(self._bundle_store.read_chunks(step, keys))
        if None in states:
            if self._bundle_store.failed_read_count != failed_read_count:
                raise _build_outage_error(step, "a read of its chunks failed")
            index = first_index + states.index(None)
            raise self._build_read_error(
                f"the checkpoint of step {step} has no intact chunk {index}"
            )
        return [state for state in states if state]

    def _build_read_error(self, message: str) -> web.HTTPError:
        """The bundle was verified at the start, so without its directory, its mount is down."""
        directory = self._intervals.checkpoint_directory
        with suppress(OSError):
            if is_directory(directory):
                return web.HTTPNotFound(text=message)
        return web.HTTPServiceUnavailable(text=f"cannot read {directory}")

    async def _get_status(self, _: web.Request) -> web.Response:
        body = msgspec.json.encode(await self._read_status())
        return web.Response(body=body, content_type="application/json")

    async def _get_metrics(self, _: web.Request) -> web.Response:
        body = metrics.format_metrics(await self._read_status(), self._event_log.event_counts)
        return web.Response(body=body, headers={hdrs.CONTENT_TYPE: metrics.CONTENT_TYPE})

    async def _get_ledger(self, request: web.Request) -> web.Response:
        from_step, saved_step = parse_step(request, "from_step"), await self._read_saved_step()
        entries = self._run.expected_ledger[from_step : saved_step + 1]
        body = await asyncio.to_thread(encode_entries, entries)
        return web.Response(body=body, content_type=JSON_LINES_TYPE)

    async def _get_history(self, _: web.Request) -> web.Response:
        await self._read_saved_step()
        store = HistoryStore(self._settings.run_directory)
        history = await asyncio.to_thread(store.read_history, is_published=True)
        return web.Response(body=msgspec.msgpack.encode(history))

    async def _read_saved_step(self) -> int:
        if (saved_step := (await self._read_status()).saved_step) is None:
            raise web.HTTPServiceUnavailable(text="the first interval has no saved step yet")
        return saved_step

    async def _get_events(self, _: web.Request) -> web.Response:
        return web.Response(body=await self._event_log.read_lines(), content_type=JSON_LINES_TYPE)

    async def _post_stop(self, request: web.Request) -> web.Response:
        self._scheduler.request_stop()
        deadline_s = time.monotonic() + STOP_WAIT_S
        while not self._scheduler.is_done and time.monotonic() < deadline_s:
            await asyncio.sleep(TICK_INTERVAL_S)
        return await self._get_status(request)


def _build_outage_error(step: int, cause: str) -> web.HTTPError:
    """A failed read is not damage, so the runner waits."""
    text = f"cannot read the bundle's checkpoint of step {step}: {cause}"
    return web.HTTPServiceUnavailable(text=text)


async def _decode_body(request: web.Request, body_type: type[Body]) -> Body:
    try:
        return msgspec.msgpack.decode(await request.read(), type=body_type)
    except DECODE_ERRORS as error:
        raise web.HTTPBadRequest(text=f"expected a {body_type.__name__}: {error}") from error


async def _get_health(_: web.Request) -> web.Response:
    return web.Response(text="ok\n")


async def _refuse_checkpoint_reader(_: web.Request) -> web.Response:
    raise web.HTTPNotFound(
        text="a replay of intervals serves no weights; read them from its bundle, or replay with "
        "--parallel-intervals 1"
    )


async def _refuse_ring_worker(_: web.Request) -> web.Response:
    """The status 409 makes the worker's supervisor start an Agent."""
    raise web.HTTPConflict(text="this coordinator assigns intervals")
