"""Copying blobs between the workers of two machines, one part in each frame."""

from collections.abc import Callable, Iterable
from contextlib import suppress

from exactring.storage.blob_store import PART_BYTES, BlobStore, request_parts, write_verified
from exactring.transport.connection import Connection

RecordPart = Callable[[str, int], None]  # takes the blob's hash and the index of a sent part


def send_blobs(
    connection: Connection,
    store: BlobStore,
    hashes: Iterable[str],
    record_part: RecordPart | None = None,
) -> None:
    """A blob that cannot be read intact ends early, so that the receiver discards it."""

    def send_part(blob_hash: str, part_index: int) -> bool:
        part = None
        with suppress(OSError):
            part = store.read_part(blob_hash, part_index)
        connection.send_frame(part or b"")
        if part and record_part:
            record_part(blob_hash, part_index)
        return len(part or b"") == PART_BYTES

    for blob_hash in hashes:
        part_index = 0
        while send_part(blob_hash, part_index):
            part_index += 1


def receive_blobs(connection: Connection, store: BlobStore, hashes: Iterable[str]) -> None:
    """Store the intact blobs of send_blobs, which was given the same hashes. Raises OSError."""
    for blob_hash in hashes:
        copy = request_parts(lambda _: bytes(connection.receive_frame(PART_BYTES)))
        write_verified(blob_hash, [copy], store.get_path(blob_hash))
