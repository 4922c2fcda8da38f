"""Authenticated TCP connections between workers: ring links and request connections.

With credentials, every connection starts with a mutual TLS handshake. A ring link inside one
machine continues in plaintext after it, since its bytes never leave the host. Without
credentials, only processes of the same user may connect.

A link's connection outlives its generation. After the goodbye frame, the dialer may send another
hello on it, which opens a link of a later generation without a TCP or TLS handshake.
"""

import contextlib
import hashlib
import logging
import socket
import ssl
import struct
import threading
import time
from collections.abc import Callable
from typing import NamedTuple

from exactring.transport.connection import Connection
from exactring.transport.idle_links import IdleLinks
from exactring.transport.idle_requests import IdleRequests, RequestHandler
from exactring.transport.relays import RELAY_TABLE, encode_address, forward_bytes
from exactring.transport.sockets import (
    check_peer_user,
    check_server_user,
    choose_address_family,
    create_listener,
)

_MAGIC = b"EXRING\x00\x02"  # ends with the format version
_HELLO = struct.Struct("<8sB8sQI")  # magic, purpose, run digest, generation, link id
_REQUEST, _REMOTE_LINK, _LOCAL_LINK, _REOPENED_LINK, _RELAY = range(5)
_HELLO_FRAME_BYTES = 8 + _HELLO.size  # with its length
_KEEP_TLS, _DROP_TLS = b"\x00", b"\x01"
_HANDSHAKE_TIMEOUT_S = 30.0
# A step's frames are short, so most losses are repaired by a timeout, by default of 200 ms or
# more. The option exists from Linux 6.15 on (journal/gray-failures.md).
_TCP_RTO_MIN_US = 45
_MIN_RETRANSMISSION_TIMEOUT_US = 20_000
_MAX_ADDRESS_BYTES = 512
_IDLE_LINK_TIMEOUT_S = 120.0
_ACCEPT_RETRY_INTERVAL_S = 0.05
_MAX_HANDSHAKE_COUNT = 256
_MAX_UNCLAIMED_GENERATIONS = 4
_MAX_UNCLAIMED_LINKS = 2048

_logger = logging.getLogger(__name__)


class TlsContexts(NamedTuple):
    server: ssl.SSLContext
    client: ssl.SSLContext


class GenerationKey(NamedTuple):
    run_digest: bytes
    generation: int


def make_generation_key(run_key: str, generation: int) -> GenerationKey:
    return GenerationKey(hashlib.sha256(run_key.encode()).digest()[:8], generation)


def open_request_connection(
    host: str, port: int, tls: TlsContexts | None, timeout_s: float
) -> Connection:
    """Connect to the handle_request of the Endpoint at host and port."""
    hello = _HELLO.pack(_MAGIC, _REQUEST, b"", 0, 0)
    return _dial(host, port, tls, timeout_s, hello, lambda _: None)


def open_link(
    host: str,
    port: int,
    tls: TlsContexts | None,
    timeout_s: float,
    *,
    key: GenerationKey,
    link_id: int,
    is_local: bool,
    register: Callable[[Connection], None],
) -> Connection:
    """Open a one-way ring link. register gets the connection before anything can block on it."""
    hello = _HELLO.pack(_MAGIC, _LOCAL_LINK if is_local else _REMOTE_LINK, *key, link_id)
    return _dial(host, port, tls, timeout_s, hello, register)


def reopen_link(connection: Connection, timeout_s: float, key: GenerationKey, link_id: int) -> None:
    """Open a link on a connection whose last frame was a goodbye.

    Raises OSError unless the peer confirms within timeout_s: it may have restarted meanwhile.
    """
    connection.socket.settimeout(timeout_s)
    connection.send_frame(_HELLO.pack(_MAGIC, _REOPENED_LINK, *key, link_id))
    connection.receive_frame(len(_KEEP_TLS))


def _dial(
    host: str,
    port: int,
    tls: TlsContexts | None,
    timeout_s: float,
    hello: bytes,
    register: Callable[[Connection], None],
) -> Connection:
    relay = RELAY_TABLE.get_relay((host, port))
    first_hop = relay or (host, port)
    connection = Connection(socket.socket(choose_address_family(first_hop[0])))
    try:
        register(connection)
        _configure_socket(connection.socket, timeout_s)
        connection.connect(first_hop)
        if tls is None:
            check_server_user(connection.socket)
        if relay:
            relay_hello = _HELLO.pack(_MAGIC, _RELAY, b"", 0, 0)
            _send_hello(connection, tls, relay[0], relay_hello)
            _send_hello(connection, None, relay[0], encode_address((host, port)))
        _send_hello(connection, tls, host, hello)
    except BaseException:
        connection.close()
        raise
    return connection


def _send_hello(connection: Connection, tls: TlsContexts | None, host: str, hello: bytes) -> None:
    if tls is not None:
        connection.start_tls(tls.client, host)
    connection.send_frame(hello)
    if connection.receive_frame(len(_DROP_TLS)) == _DROP_TLS:
        connection.drop_tls()


def _relay_connection(connection: Connection, has_tls: bool) -> None:
    """Connect the dialer to the target that it names, and copy their bytes until one closes."""
    try:
        connection.socket.settimeout(_HANDSHAKE_TIMEOUT_S)
        name = bytes(connection.receive_frame(_MAX_ADDRESS_BYTES))
        target = RELAY_TABLE.find_allowed_target(name, _HANDSHAKE_TIMEOUT_S)
        if target is None:
            raise ConnectionRefusedError(f"{name!r} is not a relay target of this generation")
        with socket.create_connection(target, _HANDSHAKE_TIMEOUT_S) as stream:
            if not has_tls:
                check_server_user(stream)
            connection.send_frame(_DROP_TLS)
            connection.drop_tls()
            for end in (stream, connection.socket):
                _configure_socket(end, _IDLE_LINK_TIMEOUT_S)
            forward_bytes(connection.socket, stream)
    except OSError as error:
        _logger.debug("a relayed connection ended: %s", error)
    finally:
        connection.close()


def _configure_socket(stream: socket.socket, timeout_s: float) -> None:
    stream.settimeout(timeout_s)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    with contextlib.suppress(OSError):
        stream.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MIN_US, _MIN_RETRANSMISSION_TIMEOUT_US)


class Endpoint:
    """A worker's listener. It outlives generations, so a link may arrive before its ring exists."""

    def __init__(
        self,
        host: str,
        port: int,
        tls: TlsContexts | None,
        handle_request: RequestHandler,
    ) -> None:
        self.tls = tls
        self._handle_request = handle_request
        self._listener = create_listener(host, port)
        self.port: int = self._listener.getsockname()[1]
        self._lock = threading.Lock()
        self._is_closed = False
        self._handshakes: dict[Connection, None] = {}  # oldest first
        self._requests: set[Connection] = set()
        self._idle_requests: IdleRequests | None = None  # until a handler first needs it
        self.idle_incoming = IdleLinks(_HELLO_FRAME_BYTES, _IDLE_LINK_TIMEOUT_S, self._reopen_link)
        self._idle_outgoing: dict[tuple[str, int], list[Connection]] = {}  # by peer address
        self._unclaimed_links: dict[GenerationKey, dict[int, Connection]] = {}
        self._link_handlers: dict[GenerationKey, Callable[[int, Connection], None]] = {}
        self._thread = threading.Thread(target=self._accept_connections, name="accept", daemon=True)
        self._thread.start()

    def claim_links(self, key: GenerationKey, adopt: Callable[[int, Connection], None]) -> None:
        """Pass each link of the generation, past or future, to adopt(link_id, connection)."""
        with self._lock:
            self._link_handlers[key] = adopt
            links = self._unclaimed_links.pop(key, {})
        for link_id, connection in links.items():
            adopt(link_id, connection)

    def release_links(self, key: GenerationKey) -> None:
        with self._lock:
            self._link_handlers.pop(key, None)

    def keep_outgoing_link(self, address: tuple[str, int], connection: Connection) -> None:
        """Keep a connection to address, whose last frame was a goodbye, for take_outgoing_link."""
        with self._lock:
            if not self._is_closed:
                self._idle_outgoing.setdefault(address, []).append(connection)
                return
        connection.close()

    def take_outgoing_link(self, address: tuple[str, int]) -> Connection | None:
        with self._lock:
            connections = self._idle_outgoing.get(address)
            return connections.pop() if connections else None

    def close_outgoing_links(self) -> None:
        """Close the kept connections that nobody has taken."""
        with self._lock:
            idle_outgoing, self._idle_outgoing = self._idle_outgoing, {}
        for connections in idle_outgoing.values():
            for connection in connections:
                connection.close()

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            connections = [*self._handshakes, *self._requests]
            while self._unclaimed_links:
                connections += self._unclaimed_links.popitem()[1].values()
        with contextlib.suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        self._thread.join()
        self._listener.close()
        self.idle_incoming.close()
        if self._idle_requests:
            self._idle_requests.close()
        self.close_outgoing_links()
        for connection in connections:
            connection.close()

    def _accept_connections(self) -> None:
        while not self._is_closed:
            try:
                connection = Connection(self._listener.accept()[0])
            except OSError:  # closed, or out of file descriptors for now
                if not self._is_closed:
                    time.sleep(_ACCEPT_RETRY_INTERVAL_S)
                continue
            with self._lock:
                self._handshakes[connection] = None
                # Evicting the oldest keeps idle unauthenticated peers from blocking others.
                if len(self._handshakes) > _MAX_HANDSHAKE_COUNT:
                    oldest = next(iter(self._handshakes))
                    del self._handshakes[oldest]
                    oldest.close()
            try:
                threading.Thread(
                    target=self._serve_connection, args=(connection,), name="serve", daemon=True
                ).start()
            except RuntimeError as error:  # no thread can start for now, and this one must go on
                _logger.warning("cannot serve a connection: %s", error)
                connection.close()

    def _serve_connection(self, connection: Connection) -> None:
        try:
            purpose, key, link_id = self._run_handshake(connection)
        except (OSError, ValueError, struct.error) as error:
            _logger.debug("refused a connection: %s", error)
            connection.close()
            return
        finally:
            with self._lock:
                self._handshakes.pop(connection, None)
        if purpose == _REQUEST:
            self._serve_requests(connection, self._handle_request)
        elif purpose == _RELAY:
            _relay_connection(connection, self.tls is not None)
        else:
            self._deliver_link(key, link_id, connection)

    def _run_handshake(self, connection: Connection) -> tuple[int, GenerationKey, int]:
        _configure_socket(connection.socket, _HANDSHAKE_TIMEOUT_S)
        if self.tls is not None:
            connection.start_tls(self.tls.server, None)
        else:
            check_peer_user(connection.socket)
        hello = bytes(connection.receive_frame(_HELLO.size))
        return self._answer_hello(connection, hello, (_REQUEST, _REMOTE_LINK, _LOCAL_LINK, _RELAY))

    def _reopen_link(self, connection: Connection, frame: bytes) -> None:
        connection.socket.settimeout(_HANDSHAKE_TIMEOUT_S)
        _, key, link_id = self._answer_hello(connection, frame[-_HELLO.size :], (_REOPENED_LINK,))
        self._deliver_link(key, link_id, connection)

    def _answer_hello(
        self, connection: Connection, hello: bytes, purposes: tuple[int, ...]
    ) -> tuple[int, GenerationKey, int]:
        magic, purpose, run_digest, generation, link_id = _HELLO.unpack(hello)
        if magic != _MAGIC or purpose not in purposes:
            raise ValueError(f"magic {magic!r} is unknown, or purpose {purpose} not in {purposes}")
        drops_tls = self.tls is not None and purpose == _LOCAL_LINK and connection.is_within_host()
        connection.send_frame(_DROP_TLS if drops_tls else _KEEP_TLS)
        if drops_tls:
            connection.drop_tls()
        connection.socket.settimeout(None)
        return purpose, GenerationKey(run_digest, generation), link_id

    def _serve_requests(self, connection: Connection, handler: RequestHandler) -> None:
        with self._lock:
            self._requests.add(connection)
        is_kept = False
        try:
            if not self._is_closed and (next_handler := handler(connection)):
                is_kept = self._keep_request_connection(connection, next_handler)
        except OSError as error:
            _logger.debug("a request connection ended: %s", error)
        finally:
            if not is_kept:
                connection.close()
                with self._lock:
                    self._requests.discard(connection)

    def _keep_request_connection(self, connection: Connection, handler: RequestHandler) -> bool:
        with self._lock:
            if self._is_closed:
                return False
            self._idle_requests = self._idle_requests or IdleRequests(self._serve_requests)
            self._requests.discard(connection)
            self._idle_requests.add_connection(connection, handler)
        return True

    def _deliver_link(self, key: GenerationKey, link_id: int, connection: Connection) -> None:
        with self._lock:
            adopt = self._link_handlers.get(key)
            if adopt is None:
                self._keep_unclaimed_link(key, link_id, connection)
                return
        adopt(link_id, connection)

    def _keep_unclaimed_link(
        self, key: GenerationKey, link_id: int, connection: Connection
    ) -> None:
        links = self._unclaimed_links.setdefault(key, {})
        if self._is_closed or link_id in links or len(links) >= _MAX_UNCLAIMED_LINKS:
            connection.close()
            return
        links[link_id] = connection
        if len(self._unclaimed_links) > _MAX_UNCLAIMED_GENERATIONS:
            for stale in self._unclaimed_links.pop(next(iter(self._unclaimed_links))).values():
                stale.close()
