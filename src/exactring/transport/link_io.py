"""The two ends of a one-way link, and the thread that serves their sockets.

A compute thread writes its own frames, which spreads the cost of TLS. An I/O thread reads,
writes what a full socket refused, sends pings and times out silent links. A worker's only task
thread does the reading and writing itself between its tasks, because two threads would hand each
other the GIL at every TLS record (journal/link-io.md). If that thread has too much work for one
core, the I/O thread does all of it (journal/overlapped-steps.md).
"""

import contextlib
import heapq
import itertools
import os
import select
import socket
import ssl
import threading
import time
from collections.abc import Callable
from typing import Protocol

import numpy as np

from exactring.job.arrays import Bytes
from exactring.transport.connection import Connection
from exactring.transport.errors import LinkError, MalformedFrame, RingAborted
from exactring.transport.frames import (
    HEADER,
    Frame,
    Header,
    Kind,
)
from exactring.transport.wait_timer import PeerClock, WaitTimer

_PINGS_PER_TIMEOUT = 4
_MAX_BACKLOG_BYTES = 64 << 20
_MAX_JOINED_BYTES = 32 << 10
_TLS_RECORD_BYTES = 16 << 10
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
NO_PAYLOAD = np.empty(0, np.uint8)
URGENT = 0  # the priority of a frame that never waits for a backlog; *bulk* frames have higher ones


class FrameSink(Protocol):
    """The receiver of frames and failures. I/O threads call it, so it must not block."""

    waits: WaitTimer

    def check_header(self, header: Header) -> None:
        """Raise MalformedFrame unless the payload may be allocated and read."""

    def deliver(self, frame: Frame) -> None: ...

    def fail(self, error: BaseException) -> None: ...

    def fail_after(self, collective: int, error: BaseException) -> None: ...


class IncomingLink:
    def __init__(
        self,
        peer: int,
        connection: Connection,
        decode: Callable[[memoryview], Header],
        sink: FrameSink,
    ) -> None:
        self.peer, self.connection = peer, connection
        self.last_activity_s = time.monotonic()
        self._decode, self._sink = decode, sink
        self._header_buffer = memoryview(bytearray(HEADER.size))
        self._unfilled = self._header_buffer
        self._frame: Frame | None = None
        self._has_goodbye = self._is_discarding = False
        # Within one host, a delay is the scheduler's and not a link's.
        self._peer_clock = None if connection.is_within_host() else PeerClock()
        self._due_at_s = 0.0  # of the frame that is being read
        self.is_broken = False  # the position of the next frame is unknown

    def discard_frames(self) -> bool:
        """Read as read_frames does, but deliver nothing. Return whether the goodbye has arrived."""
        self._is_discarding = True
        return self._has_goodbye or not self.read_frames()

    def read_frames(self) -> bool:
        """Read the rest of a frame, or what has arrived. Return false after the peer's goodbye."""
        self.last_activity_s = time.monotonic()
        stream = self.connection.socket
        if self._frame is not None and self._peer_clock:
            self._sink.waits.record_transit(self.peer, self._due_at_s, self.last_activity_s)
        while True:
            while self._unfilled:
                try:
                    byte_count = stream.recv_into(self._unfilled)
                except _WOULD_BLOCK:
                    return True
                if not byte_count:
                    raise ConnectionResetError("the peer closed the connection")
                self._unfilled = self._unfilled[byte_count:]
            if self._frame is not None:
                if not self._is_discarding:
                    self._sink.deliver(self._frame)
                self._frame, self._unfilled = None, self._header_buffer
                # The poller reports further bytes, unless TLS has already decrypted them.
                if not (isinstance(stream, ssl.SSLSocket) and stream.pending()):
                    return True
            elif not self._start_frame(self._decode(self._header_buffer)):
                return False

    def _start_frame(self, header: Header) -> bool:
        if header.key.kind > Kind.GOODBYE:
            self._sink.check_header(header)
            self._frame = Frame(header, np.empty(header.payload_bytes, np.uint8))
            self._unfilled = self._frame.payload.data
            if self._peer_clock:
                now_s, waits = time.monotonic(), self._sink.waits
                self._due_at_s = self._peer_clock.estimate_due_time_s(
                    header.sent_at_ns / 1e9, now_s
                )
                waits.record_transit(self.peer, self._due_at_s, now_s)
                waits.received_byte_count += HEADER.size + header.payload_bytes
            return True
        if header.payload_bytes:
            raise MalformedFrame(f"a frame of kind {header.key.kind} has a payload")
        self._unfilled = self._header_buffer
        if header.key.kind == Kind.GOODBYE:
            self._has_goodbye = True
            error = RingAborted(f"rank {self.peer} left the generation")
            self._sink.fail_after(header.collective, error)
        return header.key.kind == Kind.PING


class OutgoingLink:
    """A failed write only closes the link: the receiver, or its other neighbours, report it."""

    def __init__(self, connection: Connection, io_thread: "IoThread") -> None:
        self.connection = connection
        self.sent_byte_count = 0
        self.sent_at_s = 0.0  # of the last frame that was queued
        self._io_thread = io_thread
        self._changed = threading.Condition(threading.Lock())
        self._queue: list[tuple[int, int, list[memoryview]]] = []  # a heap, by priority and age
        self._frame_numbers = itertools.count()
        self._current: list[memoryview] = []
        self._backlog_bytes = 0
        self._is_broken = self._is_discarding = self._is_corked = self._has_last_frame = False
        # The one thread that sets this writes until the queues are empty or the socket is full.
        self._has_writer = False

    def send(self, header: bytes, payload: Bytes, priority: int, is_last: bool = False) -> None:
        """Queue a frame; the lowest priority leaves first.

        After a frame that is_last, all others are dropped, pings included.
        """
        is_urgent = priority == URGENT
        if len(payload) <= _MAX_JOINED_BYTES:
            buffers = [memoryview(header + payload.data)]
        else:
            buffers = [memoryview(header), payload.data]
        with self._changed:
            while not is_urgent and self._backlog_bytes > _MAX_BACKLOG_BYTES:
                self._io_thread.resume_serving()
                self._changed.wait()
            if self._is_broken or self._has_last_frame or (self._is_discarding and not is_urgent):
                return
            self._has_last_frame, self.sent_at_s = is_last, time.monotonic()
            heapq.heappush(self._queue, (priority, next(self._frame_numbers), buffers))
            self._backlog_bytes += len(header) + len(payload)
            self.sent_byte_count += len(header) + len(payload)
            if self._has_writer:
                return
            self._has_writer = True
        if self._io_thread.writes_large_frames and len(payload) > _MAX_JOINED_BYTES:
            self._io_thread.watch_until_writable(self)
        else:
            self.write_frames()

    def write_frames(self) -> None:
        try:
            while self._current or self._take_next_frame():
                self._write_current_frame()
        except _WOULD_BLOCK:
            self._io_thread.watch_until_writable(self)
        except OSError:
            self._is_broken = True
            self.discard_bulk_frames()

    def wait_until_sent(self, deadline_s: float) -> None:
        with self._changed:
            self._changed.wait_for(
                lambda: self._is_broken or not self._has_writer, deadline_s - time.monotonic()
            )

    @property
    def is_flushed(self) -> bool:
        """Every frame that was queued and not discarded is in the socket."""
        return not (self._is_broken or self._has_writer)

    def discard_bulk_frames(self) -> None:
        """Drop them from now on. Urgent frames, such as the goodbye, still go out."""
        with self._changed:
            self._is_discarding = True
            self._backlog_bytes = 0
            self._queue = sorted(entry for entry in self._queue if entry[0] == URGENT)
            self._changed.notify_all()

    def _take_next_frame(self) -> bool:
        with self._changed:
            self._current = heapq.heappop(self._queue)[2] if self._queue else []
            self._backlog_bytes -= sum(map(len, self._current))
            self._has_writer = bool(self._current)
            self._changed.notify_all()
            return self._has_writer

    def _write_current_frame(self) -> None:
        stream, buffers = self.connection.socket, self._current
        # After a refusal, TLS needs the same buffer again, which this provides.
        is_tls = isinstance(stream, ssl.SSLSocket)
        # Each TLS record is a system call of its own, and would leave as a short packet.
        self._set_cork(is_tls and sum(map(len, buffers)) > _TLS_RECORD_BYTES)
        while buffers:
            byte_count = stream.send(buffers[0]) if is_tls else stream.sendmsg(buffers)
            while buffers and byte_count >= len(buffers[0]):
                byte_count -= len(buffers.pop(0))
            if byte_count:
                buffers[0] = buffers[0][byte_count:]
        self._set_cork(False)

    def _set_cork(self, is_corked: bool) -> None:
        if is_corked != self._is_corked:
            self.connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, is_corked)
            self._is_corked = is_corked


class IoThread:
    """One other thread may serve the sockets for a while. This one then only checks the links."""

    def __init__(self, timeout_s: float, ping: bytes, sink: FrameSink) -> None:
        self._timeout_s, self._ping, self._sink = timeout_s, ping, sink
        self.writes_large_frames = False  # instead of their senders
        self._poller = select.epoll()
        self._wake_event = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._poller.register(self._wake_event, select.EPOLLIN)
        self._incoming: dict[int, IncomingLink] = {}
        self._outgoing: list[OutgoingLink] = []
        self._full_links: dict[int, OutgoingLink] = {}
        self._serve_lock, self._watch_lock = threading.Lock(), threading.Lock()
        self._is_serving, self._is_stopped = threading.Event(), False
        self._is_serving.set()
        self._thread = threading.Thread(target=self._run_io_loop, name="ring-io", daemon=True)
        self._thread.start()

    def add_incoming(self, link: IncomingLink) -> None:
        link.connection.socket.setblocking(False)
        self._incoming[link.connection.socket.fileno()] = link
        self._poller.register(link.connection.socket, select.EPOLLIN)

    def add_outgoing(self, connection: Connection) -> OutgoingLink:
        connection.socket.setblocking(False)
        self._outgoing.append(link := OutgoingLink(connection, self))
        return link

    def watch_until_writable(self, link: OutgoingLink) -> None:
        # A hang-up is reported even without a request, so a link is registered only while full.
        with self._watch_lock:
            self._full_links[link.connection.socket.fileno()] = link
            self._poller.register(link.connection.socket, select.EPOLLOUT)

    def serve_sockets(self, should_wait: bool) -> float:
        """Serve the ready sockets, in place of the I/O thread until resume_serving.

        should_wait waits for one, or for wake_server. It is only safe after a call without it.
        Return the seconds of waiting.
        """
        if self._is_serving.is_set():
            self._is_serving.clear()
        if should_wait:
            self._sink.waits.start_wait()
        events = self._poller.poll(None if should_wait else 0)
        wait_s = self._sink.waits.stop_wait() if should_wait else 0.0
        self._serve_events(events)
        return wait_s

    def resume_serving(self) -> None:
        self._is_serving.set()

    def wake_server(self) -> None:
        os.eventfd_write(self._wake_event, 1)

    def stop(self) -> None:
        self._is_stopped = True
        self.resume_serving()
        self.wake_server()
        self._thread.join()
        self._poller.close()
        os.close(self._wake_event)

    def _run_io_loop(self) -> None:
        interval_s = self._timeout_s / _PINGS_PER_TIMEOUT
        next_check_s = time.monotonic() + interval_s
        try:
            while not self._is_stopped:
                if not self._is_serving.is_set():
                    self._is_serving.wait(next_check_s - time.monotonic())
                # Silence is judged as of the time before the poll, so that a pause of this
                # process is never blamed on a peer.
                now_s = time.monotonic()
                events = self._poller.poll(max(0.0, next_check_s - now_s))
                self._serve_events(events)
                if events and not self._is_serving.is_set():
                    self.wake_server()  # it may be waiting for one of these events
                if now_s >= next_check_s:
                    next_check_s = now_s + interval_s
                    self._check_links(now_s)
        except BaseException as error:
            self._sink.fail(error)

    def _serve_events(self, events: list[tuple[int, int]]) -> None:
        """Both threads may get the same event, so each must be harmless when it is repeated."""
        with self._serve_lock:
            for descriptor, _ in events:
                if descriptor in self._incoming:
                    self._read_link(descriptor)
                elif descriptor in self._full_links:
                    self._write_link(descriptor)
                elif descriptor == self._wake_event:
                    with contextlib.suppress(BlockingIOError):
                        os.eventfd_read(descriptor)

    def _write_link(self, descriptor: int) -> None:
        with self._watch_lock:
            self._poller.unregister(descriptor)
            link = self._full_links.pop(descriptor)
        link.write_frames()

    def _read_link(self, descriptor: int) -> None:
        link = self._incoming[descriptor]
        try:
            if link.read_frames():
                return
        except (OSError, MalformedFrame) as error:
            link.is_broken = True
            self._sink.fail(LinkError(link.peer, str(error)))
        self._poller.unregister(descriptor)
        del self._incoming[descriptor]

    def _check_links(self, now_s: float) -> None:
        recent_s = now_s - self._timeout_s / _PINGS_PER_TIMEOUT / 2
        for outgoing in [link for link in self._outgoing if link.sent_at_s < recent_s]:
            outgoing.send(self._ping, NO_PAYLOAD, URGENT)
        for link in list(self._incoming.values()):
            if now_s - link.last_activity_s > self._timeout_s:
                reason = f"silent for link_timeout_s={self._timeout_s}"
                self._sink.fail(LinkError(link.peer, reason, is_silent=True))
