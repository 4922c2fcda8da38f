"""The files of a history that its state names by size and checksum, in blocks of whole lines."""

import errno
import secrets
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from exactring.system.files import find_file, replace_durably, sync_file

BLOCK_BYTES = 2 << 20  # a ledger is read and sent in blocks of whole lines, of about this size


class DamagedHistoryError(OSError):
    """The history is missing or does not match its checksums."""


def is_media_error(error: OSError) -> bool:
    """Return whether the disk failed to supply a file's content, as for a bad sector."""
    return error.errno in (errno.EIO, errno.EBADMSG, errno.EUCLEAN)


class Blob(msgspec.Struct, frozen=True):
    """The first byte_count bytes of a file; anything after them is an unfinished append."""

    name: str
    byte_count: int = 0
    checksum: int = 0


def read_blocks(directory: Path, blob: Blob) -> Iterator[bytes]:
    """Yield blob's lines in blocks. A damaged blob raises before the first."""
    path = directory / blob.name
    try:
        file = path.open("rb")
    except FileNotFoundError as error:
        raise DamagedHistoryError(f"{path} is missing") from error
    with file:
        checksum = 0
        while block := read_block(file, blob.byte_count):
            checksum = zlib.crc32(block, checksum)
        if (file.tell(), checksum) != (blob.byte_count, blob.checksum):
            raise DamagedHistoryError(f"{path} does not match its checksum")
        file.seek(0)
        while block := read_block(file, blob.byte_count):
            yield block


def read_block(file: BinaryIO, stop_offset: int) -> bytes:
    block = file.read(max(0, min(BLOCK_BYTES, stop_offset - file.tell())))
    return block + file.readline(max(0, stop_offset - file.tell()))


def write_blob(directory: Path, stem: str, suffix: str, blocks: Iterable[bytes]) -> Blob:
    blob = Blob(f"{stem}-{secrets.token_hex(4)}{suffix}")
    with replace_durably(directory / blob.name) as file:
        return _write_blocks(file, blob, blocks)


def append_blob(directory: Path, blob: Blob, blocks: Iterable[bytes]) -> Blob:
    path = directory / blob.name
    if (status := find_file(path)) is None or status.st_size < blob.byte_count:
        raise DamagedHistoryError(f"{path} is missing or truncated")
    with path.open("r+b") as file:
        file.seek(file.truncate(blob.byte_count))
        blob = _write_blocks(file, blob, blocks)
        sync_file(file)
    return blob


def _write_blocks(file: BinaryIO, blob: Blob, blocks: Iterable[bytes]) -> Blob:
    """Return blob with blocks appended."""
    for block in blocks:
        file.write(block)
        blob = Blob(blob.name, blob.byte_count + len(block), zlib.crc32(block, blob.checksum))
    return blob
