"""The leaving machine's side of each request to a peer. Every failure raises OSError."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager
from typing import TypeVar

import msgspec

from exactring.cluster.network.blob_transfer import RecordPart, send_blobs
from exactring.cluster.network.chunk_transfer import send_chunks, send_request
from exactring.cluster.network.fragments import append_checksum, remove_checksum
from exactring.cluster.network.handover_messages import (
    MAX_FRAME_BYTES,
    ChunkKey,
    ChunkOffer,
    HandoverRequest,
    HistoryOffer,
    ListingRequest,
    PeerListing,
    PeerNotice,
    Reserve,
    RunKey,
)
from exactring.cluster.protocol import Peer
from exactring.storage.blob_store import BlobStore
from exactring.storage.commit_record import Hash, History
from exactring.system.decoding import DECODE_ERRORS
from exactring.transport.connection import Connection
from exactring.transport.endpoint import TlsContexts, open_request_connection

REPLY_TIMEOUT_FACTOR = 2  # failure timeouts; a reply may wait for an fsync

Value = TypeVar("Value")


def send_value(connection: Connection, value: object) -> None:
    connection.send_frame(append_checksum(msgspec.msgpack.encode(value)))


def receive_value(connection: Connection, value_type: type[Value]) -> Value:
    try:
        content = remove_checksum(connection.receive_frame(MAX_FRAME_BYTES))
        return msgspec.msgpack.decode(content, type=value_type)
    except DECODE_ERRORS as error:
        raise ConnectionError(f"malformed handover frame: {error}") from error


class PeerClient:
    def __init__(self, peer: Peer, tls: TlsContexts | None, timeout_s: float) -> None:
        self.peer, self._tls, self._timeout_s = peer, tls, timeout_s

    def read_listing(self, runs: list[RunKey], reserve: Reserve = None) -> PeerListing:
        request = ListingRequest(self.peer.machine.disk_id, runs, reserve)
        with self._open_request(request) as connection:
            return receive_value(connection, PeerListing)

    def send_notice(self, sender: Peer, has_moved: bool) -> None:
        notice = PeerNotice(self.peer.machine.disk_id, sender, has_moved)
        with self._open_request(notice) as connection:
            receive_value(connection, bool)

    def offer_chunks(
        self, offer: ChunkOffer, read_states: Callable[[list[ChunkKey]], Iterable[bytes | None]]
    ) -> set[ChunkKey]:
        """Return the keys of offer of which the peer has no intact, durable copy afterwards."""
        with self._open_request(offer) as connection:
            send_chunks(connection, read_states(receive_value(connection, list[ChunkKey])))
            return receive_value(connection, set[ChunkKey])

    def offer_history(
        self,
        offer: HistoryOffer,
        read_history: Callable[[], History],
        blobs: BlobStore,
        record_part: RecordPart | None = None,
    ) -> bool:
        """Return whether the peer has the offered history, or a later one, afterwards."""
        with self._open_request(offer) as connection:
            if receive_value(connection, bool):
                send_value(connection, read_history())
                send_blobs(connection, blobs, receive_value(connection, list[Hash]), record_part)
            return receive_value(connection, bool)

    @contextmanager
    def _open_request(self, request: HandoverRequest | PeerNotice) -> Iterator[Connection]:
        peer, timeout_s = self.peer, self._timeout_s
        with closing(open_request_connection(*peer.address, self._tls, timeout_s)) as connection:
            connection.socket.settimeout(REPLY_TIMEOUT_FACTOR * timeout_s)
            send_request(connection, request)
            yield connection
