"""A non-voter's copy of the published history, which it fetches from a peer."""

import logging
from collections.abc import Iterator
from contextlib import closing

import msgspec

from exactring.cluster import protocol
from exactring.cluster.network.blob_transfer import receive_blobs
from exactring.cluster.network.chunk_transfer import BlobRequest, HistoryRequest, send_request
from exactring.cluster.network.fragments import append_checksum, remove_checksum
from exactring.cluster.worker.resources import Resources, Send
from exactring.storage.directories.blobs import DamagedHistoryError
from exactring.storage.directories.history_reader import HistoryDelta
from exactring.system.decoding import DECODE_ERRORS
from exactring.transport.connection import Connection
from exactring.transport.endpoint import open_request_connection

MAX_DELTA_BYTES = 1 << 32  # the first copy has every archive's manifest

_logger = logging.getLogger(__name__)


def copy_history(resources: Resources, request: protocol.CopyHistory, send: Send) -> None:
    """Fetch and store what this machine lacks. The leader repeats a failed request."""
    store, order = resources.history, (0, 0)
    try:
        state = store.read_machine_state()
        record = state.record if state.is_history_readable else None
        job_hash = record.job_hashes[-1] if record else ""
        # An abandoned record can leave entries that the published ledger does not continue.
        for offset in dict.fromkeys((store.read_ledger_size() if record else 0, 0)):
            peer_request = HistoryRequest(offset, job_hash, state.manifest_hashes)
            delta = _fetch_delta(resources, request.source, peer_request)
            if delta is None:
                break
            if hashes := sorted(set(delta.record.file_hashes).difference(state.file_hashes)):
                _fetch_blobs(resources, request.source, hashes)
            later_blocks = _fetch_later_blocks(resources, request.source, delta, offset)
            # The leader's requests wait for the history's lock meanwhile, but not for a stuck disk.
            record_progress = resources.watchdog.restart_timers
            if store.store_delta(delta, request.leader_id, later_blocks, record_progress):
                break
        published = store.read_published_record()
        order = published.order if published else order
    except (OSError, *DECODE_ERRORS) as error:
        _logger.debug("cannot copy the history from %s: %r", request.source, error)
    send(protocol.HistoryCopied(order))


def serve_history(resources: Resources, connection: Connection, request: HistoryRequest) -> None:
    try:
        delta = resources.history.read_delta(
            request.ledger_offset, request.job_hash, request.manifest_hashes
        )
    except DamagedHistoryError:  # or a commit has just replaced a file
        delta = None
    connection.send_frame(append_checksum(msgspec.msgpack.encode(delta)))


def _fetch_later_blocks(
    resources: Resources, source: tuple[str, int], first: HistoryDelta, first_offset: int
) -> Iterator[bytes]:
    """Yield the blocks of the source's ledger that follow that of first."""
    offset, record = first_offset + len(first.ledger), first.record
    manifest_hashes = tuple(item.manifest_hash for item in record.checkpoints)
    while True:
        request = HistoryRequest(offset, record.job_hashes[-1], manifest_hashes)
        delta = _fetch_delta(resources, source, request)
        if delta is None or not delta.ledger:
            return
        yield delta.ledger
        offset += len(delta.ledger)


def _fetch_blobs(resources: Resources, source: tuple[str, int], hashes: list[str]) -> None:
    connection = open_request_connection(*source, resources.tls, resources.failure_timeout_s)
    with closing(connection):
        send_request(connection, BlobRequest(hashes))
        receive_blobs(connection, resources.history.blobs, hashes)


def _fetch_delta(
    resources: Resources, source: tuple[str, int], request: HistoryRequest
) -> HistoryDelta | None:
    connection = open_request_connection(*source, resources.tls, resources.failure_timeout_s)
    with closing(connection):
        send_request(connection, request)
        content = remove_checksum(connection.receive_frame(MAX_DELTA_BYTES))
    delta: HistoryDelta | None = msgspec.msgpack.decode(content, type=HistoryDelta | None)
    return delta
