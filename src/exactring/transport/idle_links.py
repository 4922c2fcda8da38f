"""Incoming connections between two generations, which one thread serves for all of them."""

import contextlib
import logging
import os
import select
import ssl
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from exactring.transport.connection import Connection

_logger = logging.getLogger(__name__)


@dataclass
class _IdleLink:
    connection: Connection
    drain: Callable[[], bool]
    deadline_s: float
    hello: bytearray = field(default_factory=bytearray)


class IdleLinks:
    def __init__(
        self, hello_size: int, timeout_s: float, reopen: Callable[[Connection, bytes], None]
    ) -> None:
        """reopen takes over a connection and the hello_size bytes that followed its goodbye.

        It must not block for long, and raises OSError or ValueError to refuse. A connection that
        is not reopened within timeout_s is closed.
        """
        self._hello_size, self._timeout_s, self._reopen = hello_size, timeout_s, reopen
        self._poller = select.epoll()
        self._close_event = os.eventfd(0, os.EFD_CLOEXEC)
        self._poller.register(self._close_event, select.EPOLLIN)
        self._lock = threading.Lock()
        self._links: dict[int, _IdleLink] = {}  # by descriptor, oldest first
        self._is_closed = False
        self._thread = threading.Thread(target=self._serve_links, name="idle-links", daemon=True)
        self._thread.start()

    def add_link(self, connection: Connection, drain: Callable[[], bool]) -> None:
        """Wait for the dialer to reopen connection, whose socket does not block.

        drain discards the frames that have arrived, and returns whether the goodbye has.
        """
        with self._lock:
            if not self._is_closed:
                link = _IdleLink(connection, drain, time.monotonic() + self._timeout_s)
                self._links[connection.socket.fileno()] = link
                self._poller.register(connection.socket, select.EPOLLIN)
                return
        connection.close()

    def close(self) -> None:
        with self._lock:
            if self._is_closed:
                return
            self._is_closed = True
        os.eventfd_write(self._close_event, 1)
        self._thread.join()
        for link in self._links.values():
            link.connection.close()
        self._poller.close()
        os.close(self._close_event)

    def _serve_links(self) -> None:
        while not self._is_closed:
            for descriptor, _ in self._poller.poll(self._timeout_s):
                if descriptor != self._close_event:
                    self._read_link(descriptor)
            while (descriptor := self._find_expired_link()) >= 0:
                self._remove_link(descriptor).close()

    def _read_link(self, descriptor: int) -> None:
        link = self._links[descriptor]
        try:
            with contextlib.suppress(BlockingIOError, ssl.SSLWantReadError):
                while link.drain() and (missing_count := self._hello_size - len(link.hello)):
                    if not (content := link.connection.socket.recv(missing_count)):
                        raise ConnectionResetError("the peer closed the connection")
                    link.hello += content
            if len(link.hello) == self._hello_size:
                self._reopen(self._remove_link(descriptor), bytes(link.hello))
        except (OSError, ValueError) as error:
            _logger.debug("an idle link ended: %s", error)
            if self._links.get(descriptor) is link:
                self._remove_link(descriptor)
            link.connection.close()

    def _find_expired_link(self) -> int:
        """Return the descriptor of the oldest link if its deadline has passed, else -1."""
        with self._lock:
            descriptor = next(iter(self._links), -1)
            has_expired = descriptor >= 0 and self._links[descriptor].deadline_s < time.monotonic()
            return descriptor if has_expired else -1

    def _remove_link(self, descriptor: int) -> Connection:
        with self._lock:
            self._poller.unregister(descriptor)
            return self._links.pop(descriptor).connection
