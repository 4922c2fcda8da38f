"""The coordinator's end of one worker's WebSocket."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress

from aiohttp import WSMsgType, web

from exactring.cluster.coordinator.decoder_check import DecoderCheck
from exactring.cluster.network.fragments import FRAGMENT_BYTES, SUBPROTOCOL, MessageFraming
from exactring.cluster.protocol import (
    MAX_MESSAGE_BYTES,
    LedgerPage,
    WorkerMessage,
    decode_worker_message,
    encode_message,
)
from exactring.system.decoding import DECODE_ERRORS

_PARTIAL_MESSAGE = LedgerPage([])  # only shows that the worker is alive: its heartbeats are queued
_logger = logging.getLogger(__name__)


class WorkerConnection:
    """send and close never block, so a worker that does not read delays no other."""

    def __init__(self, timeout_s: float, decoder_check: DecoderCheck | None = None) -> None:
        self._decoder_check = decoder_check
        self._timeout_s = timeout_s  # for the first message, and for the last ones after close
        self._frames: asyncio.Queue[bytes | LedgerPage | None] = asyncio.Queue()
        self._is_closing = asyncio.Event()

    def send(self, message: bytes | LedgerPage) -> None:
        """A page is encoded only when it is sent, because a long ledger would take seconds."""
        self._frames.put_nowait(message)

    def close(self) -> None:
        """Deliver no more messages, and close the socket after the queued frames."""
        self._frames.put_nowait(None)
        self._is_closing.set()

    async def serve(
        self, request: web.Request, deliver: Callable[[WorkerMessage | None], None]
    ) -> web.WebSocketResponse:
        """Pass each message to deliver, then None unless close ended the connection."""
        socket = web.WebSocketResponse(
            max_msg_size=MAX_MESSAGE_BYTES,
            compress=False,
            timeout=self._timeout_s,
            protocols=[SUBPROTOCOL],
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
            for task in filter(asyncio.Task.done, (reader, writer)):
                task.result()  # cancel would hide an unexpected exception
        finally:
            if not writer.done() and request.transport is not None:
                request.transport.abort()
            reader.cancel()
            writer.cancel()
        return socket

    async def _read_messages(
        self, socket: web.WebSocketResponse, deliver: Callable[[WorkerMessage | None], None]
    ) -> None:
        """A leader closes a connection whose first message is no Hello, so none precedes that."""
        framing, has_hello = MessageFraming(socket.ws_protocol), False
        try:
            frame = await socket.receive(self._timeout_s)
            while frame.type == WSMsgType.BINARY:
                if not self._is_closing.is_set():
                    if (content := framing.receive_frame(frame.data)) is not None:
                        has_hello = True
                        deliver(self._decode_message(content))
                    elif has_hello:
                        deliver(_PARTIAL_MESSAGE)
                await _yield_after_large_frame(frame.data)
                frame = await socket.receive(None if has_hello else self._timeout_s)
        except (OSError, *DECODE_ERRORS) as error:
            _logger.warning("closing a worker connection: %r", error)
        finally:
            if not self._is_closing.is_set():
                self.close()
                deliver(None)

    def _decode_message(self, content: bytes | bytearray) -> WorkerMessage:
        try:
            return decode_worker_message(content)
        except DECODE_ERRORS:
            if self._decoder_check:
                self._decoder_check.check_message(bytes(content))
            raise

    async def _write_frames(self, socket: web.WebSocketResponse) -> None:
        framing = MessageFraming(socket.ws_protocol)
        with suppress(OSError):  # the reader sees the same failure
            while (message := await self._frames.get()) is not None:
                content = message if isinstance(message, bytes) else encode_message(message)
                for frame in framing.split_message(content):
                    await socket.send_bytes(frame)
                    await _yield_after_large_frame(frame)
            await socket.close()


async def _yield_after_large_frame(frame: bytes) -> None:
    """A socket that is ready suspends neither its reader nor its writer."""
    if len(frame) >= FRAGMENT_BYTES:
        await asyncio.sleep(0)
