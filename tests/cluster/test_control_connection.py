"""Both ends of a real control connection: large messages and damaged ones."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.control.events import RECONNECTION_WAIT_S
from exactring.cluster.coordinator.worker_connection import WorkerConnection
from exactring.cluster.network.fragments import FRAGMENT_BYTES
from exactring.cluster.settings import WorkerSettings
from exactring.cluster.worker.leader import connection as leader_connection
from exactring.cluster.worker.leader.connection import maintain_connection
from exactring.cluster.worker.resources import Resources
from tests.support.cluster.done_delivery import HELLO

TIMEOUT_S = 60


@asynccontextmanager
async def connect_worker(directory, hello=HELLO):
    """Yield the queues of the messages that each end receives, and the coordinator's connection."""
    link = SimpleNamespace(from_worker=asyncio.Queue(), to_worker=asyncio.Queue())

    async def serve_worker(request):
        link.connection = WorkerConnection(TIMEOUT_S)
        return await link.connection.serve(request, link.from_worker.put_nowait)

    application = web.Application()
    application.add_routes([web.get(protocol.WORKER_PATH, serve_worker)])
    await (runner := web.AppRunner(application, shutdown_timeout=0.1)).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    url = f"http://127.0.0.1:{runner.addresses[0][1]}"
    settings = WorkerSettings(coordinator_urls=(url,), data_directory=directory, machine="a")
    resources = Resources(settings, None, None, None)
    resources.failure_timeout_s = resources.heartbeat_interval_s = TIMEOUT_S

    def open_session(send):
        link.send_from_worker = send
        return link.to_worker.put_nowait

    task = asyncio.create_task(
        maintain_connection(resources, lambda: hello, open_session, lambda: False)
    )
    try:
        async with asyncio.timeout(TIMEOUT_S):
            yield link
    finally:
        task.cancel()
        await asyncio.wait([task])
        await runner.cleanup()


def test_message_above_the_frame_limit_arrives_in_both_directions(tmp_path):
    content = bytes(range(251)) * (protocol.MAX_MESSAGE_BYTES // 250)
    hello = replace(HELLO, running=protocol.RunningGeneration(1, 1, content))

    async def exchange_messages():
        async with connect_worker(tmp_path, hello) as link:
            if await link.from_worker.get() != hello:  # a leader closes after any other first one
                return False
            link.connection.send(protocol.encode_message(protocol.PlanContent(content)))
            return await link.to_worker.get() == protocol.PlanContent(content)

    assert asyncio.run(exchange_messages())


def test_fragments_after_the_hello_show_that_the_worker_is_alive(tmp_path):
    part = protocol.FilePart(bytes(2 * FRAGMENT_BYTES))

    async def receive_messages():
        async with connect_worker(tmp_path) as link:
            messages = [await link.from_worker.get()]
            link.send_from_worker(part)
            return messages + [await link.from_worker.get() for _ in range(3)]

    assert asyncio.run(receive_messages()) == [HELLO, *[protocol.LedgerPage([])] * 2, part]


@pytest.mark.parametrize("sender", [web.WebSocketResponse, aiohttp.ClientWebSocketResponse])
def test_damaged_message_closes_the_connection_and_is_not_delivered(tmp_path, monkeypatch, sender):
    send_bytes = sender.send_bytes

    async def send_damaged(socket, frame):
        await send_bytes(socket, frame.replace(b"127.0.0.1", b"127.0.0.3"))

    async def exchange_messages():
        async with connect_worker(tmp_path) as link:
            link.to_worker = link.from_worker
            if (message := await link.from_worker.get()) == HELLO:
                link.connection.send(protocol.encode_message(protocol.Refusal("127.0.0.1")))
                message = await link.from_worker.get()
            return message

    monkeypatch.setattr(sender, "send_bytes", send_damaged)
    assert asyncio.run(exchange_messages()) is None


@pytest.mark.parametrize("ring_size", [0, 8])
def test_waiting_worker_retries_within_a_new_leaders_wait_for_every_timeout(monkeypatch, ring_size):
    monkeypatch.setattr(leader_connection.random, "uniform", lambda _, limit_s: limit_s)
    dialer = leader_connection._Dialer(
        SimpleNamespace(failure_timeout_s=60), None, lambda: ring_size, bool
    )
    assert dialer._draw_delay_s(20) < RECONNECTION_WAIT_S
