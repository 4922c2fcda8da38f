"""Requests between workers: above all, for chunk states from memory or from a disk."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing
from typing import Literal

import msgspec

from exactring.cluster.network.handover_messages import HandoverRequest, PeerNotice
from exactring.storage.checkpoints.chunk_file import MAX_CHUNK_BYTES
from exactring.storage.checkpoints.manifest import HASH_SIZE, hash_chunk_state
from exactring.storage.commit_record import Hash, Natural
from exactring.system.decoding import DECODE_ERRORS
from exactring.transport.connection import Connection
from exactring.transport.endpoint import TlsContexts, open_request_connection

MAX_REQUEST_BYTES = 8 << 20


class MemoryRequest(msgspec.Struct, frozen=True, tag=True):
    """Chunks at the step at which generation starts."""

    generation: int
    chunk_indices: list[Natural]


class DeltaRequest(msgspec.Struct, frozen=True, tag=True):
    """What has changed in chunks in memory since the last such request on the connection."""

    generation: int | None  # as in MemoryRequest; None reads the chunks while they change
    chunk_indices: list[Natural]


class DiskRequest(msgspec.Struct, frozen=True, tag=True):
    """Further such requests may follow on the connection."""

    step: Natural
    chunks: list[tuple[Natural, bytes]]  # chunk index, state hash
    is_durable: bool = False  # as in CheckpointStore.read_chunks


class PlanRequest(msgspec.Struct, frozen=True, tag=True):
    plan_hash: bytes


class HistoryRequest(msgspec.Struct, frozen=True, tag=True):
    """The published history, without the parts that the fields say the requester has."""

    ledger_offset: Natural
    job_hash: str
    manifest_hashes: tuple[str, ...]


class BlobRequest(msgspec.Struct, frozen=True, tag=True):
    """Answered by send_blobs."""

    hashes: list[Hash]


class PageRequest(msgspec.Struct, frozen=True, tag=True):
    """Pages of the dataset, from the shards that the machine caches.

    The answer is a frame with the shards that it lacks, and one with the other pages. Further
    requests about the dataset may follow on the connection.
    """

    page_numbers: bytes  # ascending, little-endian int64
    loads_shards: bool = False  # verify the pages, and first download a shard that is lacking


class DatasetRequest(msgspec.Struct, frozen=True, tag=True):
    """Answered by one frame: the cached shards, a file, or nothing if the store is reachable."""

    subject: Literal["shards", "manifest", "index", "store"]


class RecordRequest(msgspec.Struct, frozen=True, tag=True):
    """Records at the batch positions start to stop of step. Further such requests may follow."""

    step: Natural
    cursor: Natural  # the data cursor after the step before
    start: Natural
    stop: Natural
    indices: bytes  # little-endian int64


class JobEndRequest(msgspec.Struct, frozen=True, tag=True):
    """The answer says whether a leader of epoch, or a later one, has ended the job."""

    disk_id: str  # of the addressee; it changes with the run
    epoch: Natural


PeerRequest = (
    MemoryRequest
    | DeltaRequest
    | DiskRequest
    | PlanRequest
    | HistoryRequest
    | BlobRequest
    | PageRequest
    | DatasetRequest
    | HandoverRequest
    | PeerNotice
    | RecordRequest
    | JobEndRequest
)


def send_request(connection: Connection, request: PeerRequest) -> None:
    connection.send_frame(msgspec.msgpack.encode(request))


def receive_request(connection: Connection) -> PeerRequest:
    try:
        request: PeerRequest = msgspec.msgpack.decode(
            connection.receive_frame(MAX_REQUEST_BYTES), type=PeerRequest
        )
    except DECODE_ERRORS as error:
        raise ConnectionError(f"malformed peer request: {error}") from error
    return request


def send_chunks(connection: Connection, states: Iterable[bytes | memoryview | None]) -> None:
    """Answer with two frames for each state, its hash and itself; both are empty for None."""
    for state in states:
        connection.send_frame(b"" if state is None else hash_chunk_state(state))
        connection.send_frame(b"" if state is None else state)


def request_chunks(
    connection: Connection, request: MemoryRequest | DiskRequest
) -> Iterator[bytes | None]:
    """Yield each requested state, or None if the peer has no intact copy."""
    send_request(connection, request)
    expected_hashes: Sequence[bytes | None]
    if isinstance(request, DiskRequest):
        expected_hashes = [state_hash for _, state_hash in request.chunks]
    else:
        expected_hashes = [None] * len(request.chunk_indices)
    yield from receive_chunks(connection, expected_hashes)


def receive_chunks(
    connection: Connection, expected_hashes: Sequence[bytes | None]
) -> Iterator[bytes | None]:
    """Yield each state of send_chunks, or None if it differs from its expected or sent hash."""
    for expected_hash in expected_hashes:
        sent_hash = bytes(connection.receive_frame(HASH_SIZE))
        state = bytes(connection.receive_frame(MAX_CHUNK_BYTES))
        yield state if hash_chunk_state(state) == (expected_hash or sent_hash) else None


def fetch_disk_chunks(
    address: tuple[str, int],
    tls: TlsContexts | None,
    step: int,
    chunks: Iterable[tuple[int, bytes]],
    timeout_s: float,
    is_durable: bool = False,
) -> Iterator[bytes | None]:
    """Yield the verified state, or None, for each (chunk index, state hash). Raises OSError."""
    with closing(open_request_connection(*address, tls, timeout_s)) as connection:
        yield from request_chunks(connection, DiskRequest(step, list(chunks), is_durable))
