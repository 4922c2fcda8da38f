"""The HTTP API. docs/guides/operations.md lists the routes."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Annotated

import msgspec
from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from exactring.cluster.consensus.run_evidence import RelayedStop
from exactring.cluster.control.events import (
    TICK_INTERVAL_S,
    ExportReported,
    StopRequested,
)
from exactring.cluster.control.leader import Leader
from exactring.cluster.coordinator import metrics
from exactring.cluster.coordinator.access import build_access_middleware
from exactring.cluster.coordinator.candidate import Candidate
from exactring.cluster.coordinator.driver import LeaderDriver, TermEndedError
from exactring.cluster.coordinator.file_routes import LeaderHandler, build_file_routes
from exactring.cluster.coordinator.forwarding import FORWARDED_HEADER, Forwarder
from exactring.cluster.coordinator.job_guard import REVISION_PATH, Revision
from exactring.cluster.coordinator.other_coordinators import (
    KNOWN_RECORDS_PATH,
    PROCESS_ID_PATH,
    RELAYED_STOP_PATH,
)
from exactring.cluster.coordinator.retirement import retire_machines
from exactring.cluster.coordinator.storage import EventLog
from exactring.cluster.protocol import (
    RUN_NOTICE_PATH,
    STALLED_HEADER,
    WAITING_HEADER,
    WORKER_PATH,
    RunNotice,
)
from exactring.cluster.settings import CoordinatorSettings
from exactring.cluster.status import FINAL_STATES, CheckpointHolders, Status
from exactring.cluster.store.backend import StoreError
from exactring.storage.commit_record import History
from exactring.storage.ledger.entry import encode_entries
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.version import VERSION

JSON_LINES_TYPE = "application/x-ndjson"
ENTRIES_PER_WRITE = 500  # about 5 ms of encoding, after which heartbeats get their turn
STOP_WAIT_S = 3.0  # below a follower's read timeout; the client repeats the request
MAX_STEP_DIGITS = 19


class RetireRequest(msgspec.Struct, forbid_unknown_fields=True):
    machines: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    accept_unknown_saves: bool = False


class HttpApi:
    def __init__(
        self,
        settings: CoordinatorSettings,
        candidate: Candidate,
        forwarder: Forwarder,
        event_log: EventLog,
    ) -> None:
        self._settings = settings
        self._settings_hash = settings.run.hash_settings()
        self._candidate = candidate
        self._forwarder = forwarder
        self._event_log = event_log

    def build_application(self) -> web.Application:
        application = web.Application(middlewares=[build_access_middleware(self._settings)])
        route, count_errors = self._route_to_leader, self._candidate.internal_errors.wrap_handler
        application.add_routes(
            [
                web.get("/v1/status", count_errors(route(self._get_status, _respond_with_json))),
                web.get("/healthz", get_health),
                web.get("/metrics", route(self._get_metrics, self._respond_with_metrics)),
                web.get("/v1/ledger", route(_get_ledger), allow_head=False),
                web.get("/v1/history", route(_get_history)),
                web.get("/v1/checkpoint", route(_get_checkpoint)),
                web.get("/v1/events", route(self._get_events)),
                web.get(REVISION_PATH, route(_get_revision)),
                *build_file_routes(self._candidate.blobs, route),
                web.get("/v1/own-events", self._get_own_events),
                web.get(KNOWN_RECORDS_PATH, self._get_known_records),
                web.get(PROCESS_ID_PATH, self._get_process_id),
                web.post("/v1/stop", route(self._post_stop)),
                web.post(RELAYED_STOP_PATH, self._post_relayed_stop),
                web.post(RUN_NOTICE_PATH, self._post_run_notice),
                web.post("/v1/retire", route(self._post_retire)),
                web.post("/v1/pin", route(_post_pin)),
                web.post("/v1/exported", route(_post_exported)),
                web.get(WORKER_PATH, count_errors(self._serve_worker)),
            ]
        )
        return application

    def _route_to_leader(
        self,
        handle: LeaderHandler,
        respond_without_leader: Callable[[Status], web.Response] | None = None,
    ) -> Handler:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            if request.headers.get(FORWARDED_HEADER, self._settings_hash) != self._settings_hash:
                raise web.HTTPServiceUnavailable(text="the store's leader has another job")
            if driver := self._candidate.driver:
                with suppress(TermEndedError):
                    return await handle(request, driver)
            elif (
                leader_url := self._candidate.leader_url
            ) and await self._candidate.guard.may_forward():
                response = await self._forwarder.forward(request, leader_url)
                if response is not None:
                    return response
            reason = self._candidate.problem or "waiting for a leading coordinator"
            if respond_without_leader is None:
                raise web.HTTPServiceUnavailable(text=reason)
            status = Status(state="recovering", reason=reason)
            return respond_without_leader(self._add_write_problem(status))

        return handle_request

    async def _serve_worker(self, request: web.Request) -> web.StreamResponse:
        if (driver := self._candidate.driver) is None:
            self._candidate.waiting_workers.is_report_due |= WAITING_HEADER in request.headers
            if STALLED_HEADER in request.headers:
                self._candidate.probe.record_stalled_worker()
            raise web.HTTPServiceUnavailable(text="this coordinator is not the leader")
        return await driver.serve_worker(request)

    async def _get_status(self, _: web.Request, driver: LeaderDriver) -> web.Response:
        return _respond_with_json(self._add_write_problem(await _read_status(driver)))

    def _add_write_problem(self, status: Status) -> Status:
        if (problem := self._candidate.write_problem) is None or status.state in FINAL_STATES:
            return status
        reasons = status.reason, f"nothing can be published, because the coordinator {problem}"
        return msgspec.structs.replace(status, reason="; ".join(filter(None, reasons)))

    async def _get_metrics(self, _: web.Request, driver: LeaderDriver) -> web.Response:
        return self._respond_with_metrics(await _read_status(driver))

    def _respond_with_metrics(self, status: Status) -> web.Response:
        body = metrics.format_metrics(status, self._event_log.event_counts)
        return web.Response(body=body, headers={hdrs.CONTENT_TYPE: metrics.CONTENT_TYPE})

    async def _get_events(self, request: web.Request, _driver: LeaderDriver) -> web.Response:
        return await self._get_own_events(request)

    async def _get_own_events(self, _: web.Request) -> web.Response:
        return web.Response(body=await self._event_log.read_lines(), content_type=JSON_LINES_TYPE)

    async def _get_known_records(self, _: web.Request) -> web.Response:
        return _respond_with_json(await self._candidate.list_known_records())

    async def _get_process_id(self, _: web.Request) -> web.Response:
        return web.Response(text=self._candidate.others.process_id)

    async def _post_stop(self, _: web.Request, driver: LeaderDriver) -> web.Response:
        leader, at_unix_s, deadline_s = driver.leader, time.time(), time.monotonic() + STOP_WAIT_S
        sequence = leader.publisher.proposed_sequence if leader.publisher else 0
        await _store_command(self._candidate.command_log.record_stop(driver.term_id, at_unix_s))
        driver.dispatch(StopRequested(at_unix_s))
        stop = leader.current_stop
        silent_urls = await self._candidate.others.relay_stop(stop) if stop else []
        await _wait_until(lambda: driver.is_done or driver.has_ended, deadline_s)
        record = leader.published.record if leader.published else None
        is_stored = self._settings.store_url or (record and record.stopped_at_unix_s is not None)
        if silent_urls and not is_stored and leader.get_status(False).state == "stopped":
            raise web.HTTPServiceUnavailable(
                text="this coordinator has stopped, but neither the voters nor the coordinator at "
                f"{', '.join(silent_urls)} have the stop; repeat it, or end that coordinator"
            )
        # The workers and this process may be exiting, so a read could no longer be confirmed.
        # A record that all voters stored after the request arrived is a confirmation too.
        if leader.is_done and record and record.sequence > sequence:
            is_confirmed = await driver.check_backup()
            return _respond_with_json(driver.get_status(is_confirmed, answers_stop=True))
        return _respond_with_json(await _read_status(driver, answers_stop=True))

    async def _post_relayed_stop(self, request: web.Request) -> web.Response:
        """Without a head, the stop applies only if no later term turns out to have resumed it."""
        if request.headers.get(FORWARDED_HEADER) != self._settings_hash:
            raise web.HTTPConflict(text="this coordinator has another job")
        try:
            stop = msgspec.json.decode(await request.read(), type=RelayedStop)
        except DECODE_ERRORS as error:
            raise web.HTTPBadRequest(text=f"invalid relayed stop: {error}") from error
        publisher = driver.leader.publisher if (driver := self._candidate.driver) else None
        if publisher and publisher.published and not stop.applies_to_run(publisher.run_id):
            raise web.HTTPConflict(text=f"this coordinator leads run {publisher.run_id}")
        self._candidate.evidence.relayed_stop = stop
        if driver and publisher and driver.leader.current_stop is None:
            driver.dispatch(StopRequested(stop.at_unix_s))
        return web.Response()

    async def _post_run_notice(self, request: web.Request) -> web.Response:
        try:
            notice = msgspec.json.decode(await request.read(), type=RunNotice)
        except DECODE_ERRORS as error:
            raise web.HTTPBadRequest(text=f"invalid notice: {error}") from error
        self._candidate.evidence.add_notice(notice.published, notice.coordinator_urls)
        return web.Response()

    async def _post_retire(self, request: web.Request, driver: LeaderDriver) -> web.Response:
        try:
            body = msgspec.json.decode(await request.read(), type=RetireRequest)
        except DECODE_ERRORS as error:
            text = f'expected {{"machines": [NAME, ...]}}: {error}'
            raise web.HTTPBadRequest(text=text) from error
        if driver.has_ended:
            raise TermEndedError
        leader, command_log = driver.leader, self._candidate.command_log
        names, known_names = body.machines, leader.list_machine_names()
        if unknown_names := sorted(set(names).difference(known_names, command_log.retired_names)):
            raise web.HTTPBadRequest(
                text=f"unknown machines {unknown_names}; the run's machines are {known_names}"
            )
        if not body.accept_unknown_saves and (problem := leader.find_retirement_problem(names)):
            raise web.HTTPConflict(text=problem)
        deadline_s = time.monotonic() + STOP_WAIT_S
        await _store_command(retire_machines(driver, command_log, names, body.accept_unknown_saves))
        if publisher := leader.publisher:  # the voters store it too, if they can
            await _wait_until(lambda: driver.has_ended or publisher.is_idle, deadline_s)
        return _respond_with_json({"retired": names})


async def get_health(_: web.Request) -> web.Response:
    """A liveness probe: a follower, a paused job and a store outage are no reason to restart."""
    return web.Response(text="ok\n")


async def _get_revision(_: web.Request, driver: LeaderDriver) -> web.Response:
    if (history := driver.leader.published) is None:
        raise _build_unknown_head_error(driver.leader)
    return _respond_with_json(Revision(history.record, history.job, VERSION))


async def _get_ledger(request: web.Request, driver: LeaderDriver) -> web.StreamResponse:
    from_step = parse_step(request, "from_step") or 0
    entries = (await _read_history(driver, from_step)).entries
    response = web.StreamResponse(headers={hdrs.CONTENT_TYPE: JSON_LINES_TYPE})
    with suppress(ConnectionError):
        await response.prepare(request)
        for start in range(from_step, len(entries), ENTRIES_PER_WRITE):
            await response.write(encode_entries(entries[start : start + ENTRIES_PER_WRITE]))
            await asyncio.sleep(0)
    return response


async def _get_history(_: web.Request, driver: LeaderDriver) -> web.Response:
    history = await _read_history(driver)
    entries: list[msgspec.Raw] = []
    for start in range(0, len(history.entries), ENTRIES_PER_WRITE):
        page = history.entries[start : start + ENTRIES_PER_WRITE]
        entries += (msgspec.Raw(msgspec.msgpack.encode(entry)) for entry in page)
        await asyncio.sleep(0)
    body = msgspec.msgpack.encode(msgspec.structs.asdict(history) | {"entries": entries})
    return web.Response(body=body, content_type="application/msgpack")


async def _get_checkpoint(request: web.Request, driver: LeaderDriver) -> web.Response:
    step = parse_step(request, "step")

    def list_holders(leader: Leader, is_confirmed: bool) -> CheckpointHolders | web.HTTPError:
        if not is_confirmed or leader.published is None:
            return _build_unknown_head_error(leader)
        if holders := leader.list_checkpoint_holders(step):
            return holders
        if step is None:
            return web.HTTPServiceUnavailable(text="the saved step's holders are unknown")
        return web.HTTPNotFound(text=f"step {step} has no retained checkpoint")

    answer = await driver.read(list_holders)
    if isinstance(answer, web.HTTPError):
        raise answer
    return _respond_with_json(answer)


async def _store_command(write: Awaitable[None]) -> None:
    try:
        await asyncio.wait_for(write, STOP_WAIT_S)
    except (StoreError, TimeoutError) as error:
        raise web.HTTPServiceUnavailable(text=f"cannot store the command: {error!r}") from error


async def _wait_until(condition: Callable[[], bool], deadline_s: float) -> None:
    while not condition() and time.monotonic() < deadline_s:
        await asyncio.sleep(TICK_INTERVAL_S)


async def _post_pin(request: web.Request, driver: LeaderDriver) -> web.Response:
    leader, min_step = driver.leader, parse_step(request, "min_step") or 0
    step = leader.publisher.pin_save(min_step) if leader.publisher else None

    def is_published() -> bool:
        return bool(step is not None and leader.published and leader.published.record.step >= step)

    await _wait_until(is_published, time.monotonic() + STOP_WAIT_S)
    if not is_published():
        raise web.HTTPServiceUnavailable(
            text=f"no save from step {min_step} on can be kept now; other readers may hold two"
        )
    return _respond_with_json(step)


async def _post_exported(request: web.Request, driver: LeaderDriver) -> web.Response:
    try:
        driver.dispatch(msgspec.json.decode(await request.read(), type=ExportReported))
    except DECODE_ERRORS as error:
        raise web.HTTPBadRequest(text=f"invalid export report: {error}") from error
    return web.Response()


async def _read_status(driver: LeaderDriver, answers_stop: bool = False) -> Status:
    return await driver.read(lambda _, is_confirmed: driver.get_status(is_confirmed, answers_stop))


async def _read_history(driver: LeaderDriver, from_step: int = 0) -> History:
    """Return the published history, whose entries from from_step on match their hash chain."""

    def copy_history(leader: Leader, is_confirmed: bool) -> History | web.HTTPError:
        history = leader.published
        if not is_confirmed or history is None:
            return _build_unknown_head_error(leader)
        entries = history.entries[: history.record.step + 1]
        return msgspec.structs.replace(history, entries=entries, manifests=dict(history.manifests))

    answer = await driver.read(copy_history)
    if isinstance(answer, web.HTTPError):
        raise answer
    if not await driver.ledger_check.check_entries(answer, from_step):
        raise TermEndedError
    return answer


def _build_unknown_head_error(leader: Leader) -> web.HTTPError:
    status = leader.get_status(False)
    return web.HTTPServiceUnavailable(text=f"the head is unknown: {status.reason or status.state}")


def parse_step(request: web.Request, name: str) -> int | None:
    text = request.query.get(name)
    if text is None:
        return None
    if not (text.isascii() and text.isdigit() and len(text) <= MAX_STEP_DIGITS):
        raise web.HTTPBadRequest(text=f"{name} must be a non-negative integer")
    return int(text)


def _respond_with_json(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")
