"""An immutable file of chunk states, followed by their index (docs/reference/run-formats.md)."""

import hashlib
import os
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from exactring.storage.checkpoints.manifest import hash_chunk_state
from exactring.system import failpoints
from exactring.system.files import replace_durably, sync_file

MAGIC = b"EXRCHNK1"  # the last byte is the format version
MAX_CHUNK_BYTES = 1 << 19
_INDEX_ROW = struct.Struct("<QQ32s")  # chunk index, byte count, state hash
_TRAILER = struct.Struct("<I32s8s")  # row count, hash of the index rows, MAGIC
_MAX_ROW_COUNT = 1 << 20
_SYNC_INTERVAL_BYTES = 64 << 20  # keeps each fsync short, so that a stuck one stands out


class ChunkState(NamedTuple):
    chunk_index: int
    state_hash: bytes
    content: bytes | memoryview


class ChunkLocation(NamedTuple):
    path: Path
    offset: int
    byte_count: int
    chunk_index: int
    state_hash: bytes


def write_chunk_file(path: Path, chunks: Iterable[ChunkState]) -> None:
    with replace_durably(path) as file:
        synced_offset = 0
        for content in encode_chunk_file(chunks):
            file.write(content)
            if file.tell() - synced_offset >= _SYNC_INTERVAL_BYTES:
                sync_file(file)
                synced_offset = file.tell()


def encode_chunk_file(chunks: Iterable[ChunkState]) -> Iterator[bytes | memoryview]:
    rows = []
    for chunk in chunks:
        failpoints.hit("save.write_chunk")
        rows.append((chunk.chunk_index, memoryview(chunk.content).nbytes, chunk.state_hash))
        yield chunk.content
    yield encode_chunk_index(rows)


def encode_chunk_index(rows: list[tuple[int, int, bytes]]) -> bytes:
    """Return what follows the states in a file. A row has chunk index, byte count and hash."""
    index = b"".join(_INDEX_ROW.pack(*row) for row in rows)
    return index + _TRAILER.pack(len(rows), hashlib.sha256(index).digest(), MAGIC)


def read_chunk_index(path: Path) -> list[ChunkLocation]:
    """Return the chunks in path; none if its index is damaged. A failed read raises OSError."""
    with path.open("rb") as file:
        trailer_offset = file.seek(0, os.SEEK_END) - _TRAILER.size
        file.seek(max(0, trailer_offset))
        if len(trailer := file.read(_TRAILER.size)) < _TRAILER.size:
            return []
        row_count, index_hash, magic = _TRAILER.unpack(trailer)
        if magic != MAGIC or row_count > min(_MAX_ROW_COUNT, trailer_offset // _INDEX_ROW.size):
            return []
        file.seek(trailer_offset - row_count * _INDEX_ROW.size)
        index = file.read(row_count * _INDEX_ROW.size)
    if hashlib.sha256(index).digest() != index_hash:
        return []
    locations, offset = [], 0
    for chunk_index, byte_count, state_hash in _INDEX_ROW.iter_unpack(index):
        if byte_count > MAX_CHUNK_BYTES:
            return []
        locations.append(ChunkLocation(path, offset, byte_count, chunk_index, state_hash))
        offset += byte_count
    return locations


def read_chunk(location: ChunkLocation) -> bytes | None:
    """Return the chunk's state; None if it differs from its hash. A failed read raises OSError."""
    with location.path.open("rb") as file:
        file.seek(location.offset)
        content = file.read(location.byte_count)
    return content if hash_chunk_state(content) == location.state_hash else None
