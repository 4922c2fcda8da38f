"""A coordinator whose --output is already complete. It reads no store and needs no quorum.

Its predecessor may have died between the export and Done, so it still tells the workers.
"""

import asyncio
import itertools
import socket
from contextlib import AsyncExitStack
from functools import partial

import msgspec
from aiohttp import web

from exactring.cluster import protocol
from exactring.cluster.coordinator.access import build_access_middleware
from exactring.cluster.coordinator.done_delivery import DoneDelivery
from exactring.cluster.coordinator.driver import HELLO_TIMEOUT_FACTOR
from exactring.cluster.coordinator.http_api import get_health
from exactring.cluster.coordinator.server import (
    collect_stop_signals,
    open_coordinator,
    start_site,
)
from exactring.cluster.coordinator.worker_connection import WorkerConnection
from exactring.cluster.settings import CoordinatorSettings
from exactring.cluster.status import Status


def announce_finished_job(
    settings: CoordinatorSettings, status: Status, advertised_host: str | None
) -> None:
    """Return once the workers that are waiting for a coordinator have acknowledged the end."""
    with open_coordinator(settings, advertised_host, None) as (listener, *_):
        asyncio.run(_serve_workers(settings, status, listener))


async def _serve_workers(
    settings: CoordinatorSettings, status: Status, listener: socket.socket
) -> None:
    timeout_s, stop_signals = settings.run.options.failure_timeout_s, collect_stop_signals()
    connections: dict[int, WorkerConnection] = {}
    ids = itertools.count()
    delivery = DoneDelivery(
        timeout_s, lambda key, done: connections[key].send(protocol.encode_message(done))
    )

    async def serve_worker(request: web.Request) -> web.StreamResponse:
        connections[key := next(ids)] = WorkerConnection(HELLO_TIMEOUT_FACTOR * timeout_s)
        return await connections[key].serve(request, partial(delivery.observe_message, key))

    async def get_status(_: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(status))

    application = web.Application(middlewares=[build_access_middleware(settings)])
    application.router.add_get("/healthz", get_health)
    application.router.add_get("/v1/status", get_status)
    application.router.add_get(protocol.WORKER_PATH, serve_worker)
    async with AsyncExitStack() as stack:
        await start_site(stack, application, settings, listener)
        await delivery.deliver_done(protocol.Done(0), lambda: bool(stop_signals))
        for connection in connections.values():
            connection.send(protocol.encode_message(protocol.CoordinatorExiting()))
            connection.close()
