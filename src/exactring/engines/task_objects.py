"""A task's file in an object store: a header, and then each section as one compressed range.

The header has the checksum of each section, so a section is downloaded once. A mismatch means
damage in transit, or that a repeated task has replaced the object; the read then starts again.

The sections have raw values, and are encrypted with a secret that ends with the command. So an
object that nothing could delete, or an earlier version of it, is of no use.
"""

import hmac
import zlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from exactring.object_store import S3Path, StoreUnavailableError
from exactring.object_store.client import MAX_ATTEMPT_COUNT
from exactring.object_store.operations import ObjectVersion, read_range
from exactring.object_store.temporary_objects import upload_temporary_file
from exactring.system.encryption import apply_cipher
from exactring.system.files import open_output

Arrays = Sequence[NDArray[Any]]
_MIN_HEADER_BYTES = 4096  # the first request reads these
_PREFIX_BYTES = 12  # the size and CRC-32 of the index, and the CRC-32 of those two
_Entries = list[list[tuple[tuple[int, ...], str, bytearray]]]  # shape, type and content


class _Section(msgspec.Struct, frozen=True, array_like=True):
    offset: int  # from the end of the header
    byte_count: int
    raw_byte_count: int
    checksum: int
    nonce: bytes


_secrets: list[tuple[Path, bytes]] = []  # by directory, once for each of its users in this process


@contextmanager
def use_secret(directory: Path, secret: bytes) -> Iterator[None]:
    """Let all threads of this process write and read the objects of directory."""
    _secrets.append(entry := (directory, secret))
    try:
        yield
    finally:
        _secrets.remove(entry)


def get_secrets(directory: Path) -> dict[Path, bytes]:
    """Return the secret of directory, if use_secret has one."""
    return {key: secret for key, secret in _secrets.copy() if key == directory}


def upload_sections(
    sections: Iterable[tuple[str, Iterable[Arrays]]], temporary: Path, target: S3Path
) -> None:
    index, contents, offset = {}, [], 0
    secret = get_secrets(target.parent)[target.parent]
    for name, entries in sections:
        raw = msgspec.msgpack.encode(
            [[(x.shape, x.dtype.str, x.reshape(-1).data) for x in arrays] for arrays in entries]
        )
        content = pa.Codec("zstd", 1).compress(raw, asbytes=True)
        nonce = hmac.digest(secret, content, "sha256")[:16]  # a repeated task stores equal bytes
        contents.append(content := apply_cipher(secret, content, nonce))
        index[name] = _Section(offset, len(content), len(raw), zlib.crc32(content), nonce)
        offset += len(content)
    encoded = msgspec.msgpack.encode(index)
    header = _encode_prefix(len(encoded), zlib.crc32(encoded)) + encoded
    with open_output(temporary, "xb") as file:
        for content in header.ljust(_MIN_HEADER_BYTES), *contents:
            file.write(content)
    upload_temporary_file(target, temporary)


class TaskObjectReader:
    def __init__(self, path: S3Path) -> None:
        self._version = ObjectVersion(path.object_name, "", 0, 0)  # any version
        self._secret = get_secrets(path.parent)[path.parent]
        self._header: tuple[int, dict[str, _Section]] | None = None

    def read_section(self, name: str) -> Iterator[Arrays]:
        """Yield the entries in the order of their writes. An absent section has none."""
        for entry in self._download_section(name):
            yield [np.ndarray(shape, dtype, content) for shape, dtype, content in entry]

    def _download_section(self, name: str) -> _Entries:
        for _ in range(MAX_ATTEMPT_COUNT):
            if (header := self._header or self._download_header()) is None:
                continue
            self._header = start, sections = header
            if (section := sections.get(name)) is None:
                return []
            try:
                content = read_range(self._version, start + section.offset, section.byte_count)
            except StoreUnavailableError:  # also raised for a range past the object's end
                if self._download_header() == header:
                    raise
            else:
                if zlib.crc32(content) == section.checksum:
                    content = apply_cipher(self._secret, content, section.nonce)
                    raw = pa.decompress(content, section.raw_byte_count, "zstd")
                    return msgspec.msgpack.decode(raw, type=_Entries)
            self._header = None
        raise StoreUnavailableError(
            f"section {name} of {self._version.name} is damaged in {MAX_ATTEMPT_COUNT} downloads"
        )

    def _download_header(self) -> tuple[int, dict[str, _Section]] | None:
        """Return its size and its index, or None if it is damaged."""
        content = read_range(self._version, 0, _MIN_HEADER_BYTES)
        size, checksum = np.frombuffer(content, "<u4", 2).tolist()
        if content[:_PREFIX_BYTES] != _encode_prefix(size, checksum):
            return None
        if _PREFIX_BYTES + size > len(content):
            content = read_range(self._version, 0, _PREFIX_BYTES + size)
        if zlib.crc32(index := content[_PREFIX_BYTES:][:size]) != checksum:
            return None
        return len(content), msgspec.msgpack.decode(index, type=dict[str, _Section])


def _encode_prefix(size: int, checksum: int) -> bytes:
    fields = np.array([size, checksum], "<u4").tobytes()
    return fields + zlib.crc32(fields).to_bytes(4, "little")
