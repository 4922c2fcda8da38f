"""The coordinator's end of one worker's WebSocket."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress

from aiohttp import WSMsgType, web

from exactring.cluster.protocol import MAX_MESSAGE_BYTES, WorkerMessage, decode_worker_message
from exactring.decoding import DECODE_ERRORS

_logger = logging.getLogger(__name__)


class WorkerConnection:
    """send and close never block, so a worker that does not read delays no other."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s  # for the first message, and for the last ones after close
        self._frames: asyncio.Queue[bytes | None] = asyncio.Queue()
        self._is_closing = asyncio.Event()

    def send(self, frame: bytes) -> None:
        self._frames.put_nowait(frame)

    def close(self) -> None:
        """Deliver no more messages, and close the socket after the queued frames."""
        self._frames.put_nowait(None)
        self._is_closing.set()

    async def serve(
        self, request: web.Request, deliver: Callable[[WorkerMessage | None], None]
    ) -> web.WebSocketResponse:
        """Pass each message to deliver, then None unless close ended the connection."""
        socket = web.WebSocketResponse(
            max_msg_size=MAX_MESSAGE_BYTES, compress=False, timeout=self._timeout_s
        )
        try:
            await socket.prepare(request)
        except ConnectionError as error:  # routine after an outage, so aiohttp must not log it
            raise web.HTTPServiceUnavailable(text="the worker has closed the connection") from error
        reader = asyncio.create_task(self._read_messages(socket, deliver))
        writer = asyncio.create_task(self._write_frames(socket))
        try:
            await self._is_closing.wait()
            await asyncio.wait([writer], timeout=self._timeout_s)
        finally:
            if not writer.done() and request.transport is not None:
                request.transport.abort()
            reader.cancel()
            writer.cancel()
        return socket

    async def _read_messages(
        self, socket: web.WebSocketResponse, deliver: Callable[[WorkerMessage | None], None]
    ) -> None:
        try:
            frame = await socket.receive(self._timeout_s)
            while frame.type == WSMsgType.BINARY:
                if not self._is_closing.is_set():
                    deliver(decode_worker_message(frame.data))
                frame = await socket.receive()
        except (OSError, *DECODE_ERRORS) as error:
            _logger.warning("closing a worker connection: %r", error)
        finally:
            if not self._is_closing.is_set():
                self.close()
                deliver(None)

    async def _write_frames(self, socket: web.WebSocketResponse) -> None:
        with suppress(OSError):  # the reader sees the same failure
            while (frame := await self._frames.get()) is not None:
                await socket.send_bytes(frame)
            await socket.close()
