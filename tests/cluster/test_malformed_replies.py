"""A worker retries after a message from its coordinator that it cannot decode."""

import asyncio
import socket
from contextlib import ExitStack

import msgspec
import pytest
from aiohttp import web

from exactring.cluster import protocol
from exactring.cluster.network.fragments import SUBPROTOCOL, MessageFraming
from exactring.replay.intervals.messages import REPORT_PATH
from tests.support.commands import COMMAND_TIMEOUT_S, start_machine

MALFORMED_MESSAGES = [
    b"\xc1",
    b"<html>a proxy's page</html>",
    b"\x91" * 100_000,
    b"\xdd\xff\xff\xff\xff",
    protocol.encode_message(protocol.Done(0))[:-1],
    msgspec.msgpack.encode({"type": "Unknown", "assignments": 7}),
]


async def serve_malformed_messages(listener, machine, is_interval_replay):
    """Return the messages that are left when machine exits, or asks again after the last one."""
    remaining, is_done = list(MALFORMED_MESSAGES), asyncio.Event()

    def take_message():
        if not remaining:
            is_done.set()
            raise web.HTTPServiceUnavailable
        return remaining.pop()

    async def serve_worker(request):
        if is_interval_replay:
            raise web.HTTPConflict
        message, connection = take_message(), web.WebSocketResponse(protocols=[SUBPROTOCOL])
        await connection.prepare(request)
        for frame in MessageFraming(SUBPROTOCOL).split_message(message):
            await connection.send_bytes(frame)
        async for _ in connection:
            pass
        return connection

    async def serve_report(_):
        return web.Response(body=take_message())

    application = web.Application()
    application.router.add_get(protocol.WORKER_PATH, serve_worker)
    application.router.add_post(REPORT_PATH, serve_report)
    await (runner := web.AppRunner(application, shutdown_timeout=0.1)).setup()
    await web.SockSite(runner, listener).start()
    async with asyncio.timeout(COMMAND_TIMEOUT_S):
        while not is_done.is_set() and machine.poll() is None:
            await asyncio.sleep(0.05)
    await runner.cleanup()
    return remaining


@pytest.mark.parametrize("is_interval_replay", [False, True])
def test_worker_outlasts_malformed_messages(tmp_path, capfd, is_interval_replay):
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        machine = start_machine(stack, url, tmp_path / "a", "--threads", 1, "--exit-when-done")
        assert not asyncio.run(serve_malformed_messages(listener, machine, is_interval_replay))
        assert machine.poll() is None
    assert "Traceback" not in capfd.readouterr().err
