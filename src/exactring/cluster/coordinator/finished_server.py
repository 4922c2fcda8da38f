"""A coordinator whose --output is already complete. It reads no store and needs no quorum.

Its predecessor may have died between the export and Done, so it still tells the workers.
"""

import asyncio
import itertools
import socket
from collections import Counter
from collections.abc import Callable
from contextlib import AsyncExitStack
from functools import partial

import msgspec
from aiohttp import hdrs, web

from exactring.cluster import protocol
from exactring.cluster.consensus.quorum import find_missing_readers
from exactring.cluster.coordinator import metrics
from exactring.cluster.coordinator.access import build_access_middleware
from exactring.cluster.coordinator.done_delivery import JOIN_TIMEOUT_FACTOR, DoneDelivery
from exactring.cluster.coordinator.driver import HELLO_TIMEOUT_FACTOR
from exactring.cluster.coordinator.http_api import JSON_LINES_TYPE, get_health, parse_step
from exactring.cluster.coordinator.server import (
    collect_stop_signals,
    open_coordinator,
    start_site,
)
from exactring.cluster.coordinator.worker_connection import WorkerConnection
from exactring.cluster.settings import CoordinatorSettings
from exactring.cluster.status import Status
from exactring.errors import ExactringError
from exactring.storage.commit_record import CommitRecord, MachineId
from exactring.system.background import start_daemon_call

ReadLedger = Callable[[int], bytes]  # from a step on


def announce_finished_job(
    settings: CoordinatorSettings,
    status: Status,
    read_ledger: ReadLedger,
    advertised_host: str | None,
    may_lead: bool = False,
) -> bool:
    """Return True once the job's workers that wait for a coordinator have acknowledged the end.

    With may_lead, return False instead if a quorum of voters waits whose record lacks the export.
    """
    with open_coordinator(settings, advertised_host, None) as (listener, *_):
        return asyncio.run(_serve_workers(settings, status, read_ledger, listener, may_lead))


async def _serve_workers(
    settings: CoordinatorSettings,
    status: Status,
    read_ledger: ReadLedger,
    listener: socket.socket,
    may_lead: bool,
) -> bool:
    timeout_s, stop_signals = settings.run.options.failure_timeout_s, collect_stop_signals()
    connections: dict[int, WorkerConnection] = {}
    ids = itertools.count()
    released_ids: set[int] = set()
    probe = protocol.encode_message(protocol.Probe())
    delivery = DoneDelivery(timeout_s, lambda key, _: connections[key].send(probe))

    machines: dict[int, MachineId] = {}
    unexported: dict[int, CommitRecord] = {}  # by the connections whose Done is delayed

    def release_worker(key: int) -> None:
        unexported.pop(key, None)
        released_ids.add(key)
        connections[key].send(protocol.encode_message(protocol.Done(0)))

    def has_unexported_quorum() -> bool:
        heard = [machines[key] for key in unexported]
        return not stop_signals and any(
            not find_missing_readers(record.members, heard, (), has_stored_record=True)
            for record in {item.order: item for item in unexported.values()}.values()
        )

    def handle_message(key: int, message: protocol.WorkerMessage | None) -> None:
        """The machine may have taken up the next job, whose coordinator is down."""
        delivery.observe_message(key, message)
        if isinstance(message, protocol.Hello):
            machines[key] = message.machine
        elif isinstance(message, protocol.MachineState) and _is_of_job(message, settings, status):
            if may_lead and message.record and _lacks_export(message.record, status):
                unexported[key] = message.record
                delay_s = JOIN_TIMEOUT_FACTOR * timeout_s
                asyncio.get_running_loop().call_later(delay_s, release_worker, key)
            else:
                release_worker(key)
        elif isinstance(message, protocol.MachineState | protocol.DiskFailed):
            delivery.exempt_worker(key)

    async def serve_worker(request: web.Request) -> web.StreamResponse:
        connections[key := next(ids)] = WorkerConnection(HELLO_TIMEOUT_FACTOR * timeout_s)
        try:
            return await connections[key].serve(request, partial(handle_message, key))
        finally:
            delivery.remove_connection(key)

    async with AsyncExitStack() as stack:
        application = _build_application(settings, status, read_ledger)
        application.router.add_get(protocol.WORKER_PATH, serve_worker)
        application.router.add_route("*", "/v1/{route:.+}", _refuse_request)
        await start_site(stack, application, settings, listener)
        # Nobody repeats a command that has exited with 0, so only a second signal ends the wait.
        await delivery.deliver_done(
            protocol.Done(0), lambda: len(stop_signals) > 1 or has_unexported_quorum()
        )
        has_announced = not has_unexported_quorum()
        for key, connection in connections.items():
            if key in released_ids:
                connection.send(protocol.encode_message(protocol.CoordinatorExiting()))
            connection.close()
    return has_announced


def _lacks_export(record: CommitRecord, status: Status) -> bool:
    is_bundled = (record.public_run_id, record.step) == (status.run_id, status.saved_step)
    return is_bundled and record.exported_step != record.step


def _is_of_job(state: protocol.MachineState, settings: CoordinatorSettings, status: Status) -> bool:
    """A machine without a run waits for any job. A replay has the job, but other settings."""
    settings_hash = settings.run.hash_settings()
    if (record := state.record) is None:
        return state.settings_hash in (None, settings_hash)
    is_same_run = record.job_hashes[-1] == status.job_hash or record.public_run_id == status.run_id
    return is_same_run and record.settings_hash == settings_hash


def _build_application(
    settings: CoordinatorSettings, status: Status, read_ledger: ReadLedger
) -> web.Application:
    async def get_status(_: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(status))

    async def get_metrics(_: web.Request) -> web.Response:
        body = metrics.format_metrics(status, Counter())
        return web.Response(body=body, headers={hdrs.CONTENT_TYPE: metrics.CONTENT_TYPE})

    async def get_ledger(request: web.Request) -> web.Response:
        read = partial(read_ledger, parse_step(request, "from_step") or 0)
        try:
            body = await asyncio.wrap_future(start_daemon_call(read, "output"))
        except (ExactringError, OSError) as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from error
        return web.Response(body=body, content_type=JSON_LINES_TYPE)

    application = web.Application(middlewares=[build_access_middleware(settings)])
    application.add_routes(
        [
            web.get("/healthz", get_health),
            web.get("/v1/status", get_status),
            web.post("/v1/stop", get_status),
            web.get("/metrics", get_metrics),
            web.get("/v1/ledger", get_ledger),
        ]
    )
    return application


async def _refuse_request(_: web.Request) -> web.Response:
    raise web.HTTPServiceUnavailable(text="the job has finished; read its bundle at --output")
