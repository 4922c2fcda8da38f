"""Both ends of the requests between machines about a dataset in an object store."""

import socket
import ssl
import threading
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress

import numpy as np

from exactring.cluster.network.chunk_transfer import (
    DatasetRequest,
    PageRequest,
    receive_request,
    send_request,
)
from exactring.datasets.shard_cache import METADATA_NAMES, ShardCache
from exactring.errors import ExactringError
from exactring.job.arrays import Bytes, Int64Array
from exactring.transport.connection import Connection
from exactring.transport.endpoint import TlsContexts, open_request_connection
from exactring.transport.idle_requests import RequestHandler

Address = tuple[str, int]

_TIMEOUT_S = 15.0
_LOAD_TIMEOUT_S = 60.0  # the peer may first have to download a shard
_SILENT_PEER_DELAY_S = 60.0  # for which a peer is not asked after a timeout
_MAX_IDLE_CONNECTION_COUNT = 2  # for each peer: a step's request may meet a prefetch or a copy
_MAX_FILE_BYTES = 256 << 20


def serve_requests(
    connection: Connection,
    request: object,
    cache: ShardCache,
    check_store: Callable[[], None],
) -> RequestHandler:
    """Answer request, and return the handler of the next. OSError is a refusal to the requester."""
    connection.socket.settimeout(_LOAD_TIMEOUT_S)
    try:
        frames = _answer_request(request, cache, check_store)
    except ExactringError as error:  # the requester then asks the store, and sees the cause
        raise ConnectionError(str(error)) from error
    with _cork_socket(connection):
        for frame in frames:
            connection.send_frame(frame)
    return lambda peer: serve_requests(peer, receive_request(peer), cache, check_store)


@contextmanager
def _cork_socket(connection: Connection) -> Iterator[None]:
    """Without it, each frame length and TLS record is a packet, and wakes the receiver."""
    connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
    yield  # after an error, the connection is closed
    connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)


def _answer_request(
    request: object, cache: ShardCache, check_store: Callable[[], None]
) -> list[bytes | Bytes]:
    match request:
        case PageRequest(content, loads_shards):
            page_numbers = np.frombuffer(content, "<i8", len(content) // 8).copy()
            edges = np.concatenate([[-1], page_numbers, [cache.reader.layout.page_count]])
            is_ascending = np.all(edges[1:] > edges[:-1])
            if not (is_ascending and 0 < len(page_numbers) <= cache.request_page_count):
                raise ConnectionError("malformed page request")
            if loads_shards:
                parts = (page_numbers[rows] for _, rows in cache.split_pages(page_numbers))
                return [b"", np.concatenate([cache.load_pages(p, check_store) for p in parts])]
            missing_shards, pages = cache.read_cached_pages(page_numbers)
            return [_encode_shards(missing_shards), pages]
        case DatasetRequest("shards"):
            return [_encode_shards(cache.list_cached_shards())]
        case DatasetRequest("store"):
            check_store()
            return [b""]
        case DatasetRequest("index" | "manifest" as subject):
            return [(cache.directory / METADATA_NAMES[subject]).read_bytes()]
    raise ConnectionError("the request is not about the dataset")


class PageClient:
    """Keeps a connection to each peer, because a TLS handshake costs more than most requests.

    Its methods raise OSError, and are thread-safe.
    """

    def __init__(self, tls: TlsContexts | None) -> None:
        self._tls, self._lock = tls, threading.Lock()
        self._idle_connections: dict[Address, list[Connection]] = {}
        self._silent_until_s: dict[Address, float] = {}

    def retain_peers(self, addresses: Collection[Address]) -> None:
        """Close the connections to all others, and forget which peers were silent."""
        with self._lock:
            self._silent_until_s.clear()
            for address in self._idle_connections.keys() - set(addresses):
                for connection in self._idle_connections.pop(address):
                    connection.close()

    def request_pages(
        self, address: Address, cache: ShardCache, page_numbers: Int64Array, loads_shards: bool
    ) -> tuple[list[int], Bytes]:
        """Return what the peer's ShardCache.read_cached_pages does, or with loads_shards, all."""
        request = PageRequest(page_numbers.astype("<i8").tobytes(), loads_shards)
        page_bytes = cache.reader.layout.stored_page_bytes
        timeout_s = _LOAD_TIMEOUT_S if loads_shards else _TIMEOUT_S
        sizes = 2 * cache.shard_count, len(page_numbers) * page_bytes
        shards, pages = self._send_request(address, request, sizes, timeout_s)
        missing_shards, page_count = _decode_shards(shards), len(page_numbers)
        if missing_shards:
            page_count -= np.isin(page_numbers // cache.shard_page_count, missing_shards).sum()
        if len(pages) != page_count * page_bytes or (loads_shards and missing_shards):
            raise ConnectionError(f"the answer has {len(pages)} bytes for {page_count} pages")
        return missing_shards, np.frombuffer(pages, np.uint8).reshape(page_count, page_bytes)

    def list_shards(self, address: Address) -> set[int]:
        return set(_decode_shards(self.request_subject(address, DatasetRequest("shards"))))

    def request_subject(self, address: Address, request: DatasetRequest) -> memoryview:
        return self._send_request(address, request, (_MAX_FILE_BYTES,), _TIMEOUT_S)[0]

    def _send_request(
        self,
        address: Address,
        request: PageRequest | DatasetRequest,
        max_frame_sizes: tuple[int, ...],
        timeout_s: float,
    ) -> list[memoryview]:
        def exchange_frames(connection: Connection) -> list[memoryview]:
            is_kept = False
            try:
                connection.socket.settimeout(timeout_s)
                with _cork_socket(connection):
                    send_request(connection, request)
                frames = [connection.receive_frame(size) for size in max_frame_sizes]
                with self._lock:
                    connections = self._idle_connections.setdefault(address, [])
                    if is_kept := len(connections) < _MAX_IDLE_CONNECTION_COUNT:
                        connections.append(connection)
                return frames
            finally:
                if not is_kept:
                    connection.close()

        if time.monotonic() < self._silent_until_s.get(address, 0.0):
            raise TimeoutError("it did not answer the previous request")
        with self._lock:
            connections = self._idle_connections.get(address)
            idle_connection = connections.pop() if connections else None
        try:
            if idle_connection:
                with suppress(ConnectionError, ssl.SSLError):  # the peer has closed it meanwhile
                    return exchange_frames(idle_connection)
            return exchange_frames(open_request_connection(*address, self._tls, _TIMEOUT_S))
        except TimeoutError:
            self._silent_until_s[address] = time.monotonic() + _SILENT_PEER_DELAY_S
            raise


def _encode_shards(shards: Collection[int]) -> bytes:
    return np.fromiter(shards, "<u2", len(shards)).tobytes()


def _decode_shards(content: memoryview) -> list[int]:
    shards: list[int] = np.frombuffer(content, "<u2", len(content) // 2).tolist()
    return shards
