"""Reading the files of a dataset, bundle or backup, whose type and size are not trusted."""

import errno
import io
import os
import stat
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, cast

import msgspec

from exactring.object_store import S3Path
from exactring.object_store.client import MAX_ATTEMPT_COUNT, PreconditionError
from exactring.object_store.reader import ObjectScanner
from exactring.system.decoding import DECODE_ERRORS

MAX_DOCUMENT_BYTES = 256 << 20
DATASET_CHECKSUMS_NAME = "checksums.json"
# The files of a dataset that a repeated `prepare` may change, since its hash does not cover them.
REPLACEABLE_NAMES = (
    *("lineage.json", "exclusions.json"),
    *("notation.json", "schema.json", "distributions.json"),
)
# It may have all of those files, in base64.
MAX_CHECKSUMS_BYTES = 2 * len(REPLACEABLE_NAMES) * MAX_DOCUMENT_BYTES


class _Update(msgspec.Struct):
    """While `prepare` replaces REPLACEABLE_NAMES, DATASET_CHECKSUMS_NAME has the earlier ones."""

    contents: dict[str, bytes] | None = None


class InvalidFileError(OSError):
    """A path is not a regular file, or the file exceeds its size limit."""


def check_regular_file(path: Path, max_bytes: int | None = None) -> int:
    """Return the size of the file, without opening it. Follows a symbolic link."""
    status = path.stat()
    if not isinstance(path, S3Path) and not stat.S_ISREG(status.st_mode):
        raise InvalidFileError(f"{path} is not a regular file")
    if max_bytes is not None and status.st_size > max_bytes:
        raise InvalidFileError(f"{path} is larger than {max_bytes} bytes")
    return status.st_size


def open_regular_file(
    path: Path, max_bytes: int | None = None, confirms_download: bool = True
) -> tuple[BinaryIO, int]:
    """Return the open file and its size, beyond which the caller must not read.

    Without confirms_download, an object is not seekable, and may arrive damaged.
    """
    if path.name in REPLACEABLE_NAMES and (contents := _read_earlier_contents(path.parent)):
        if path.name not in contents:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), str(path))
        return io.BytesIO(contents[path.name]), len(contents[path.name])
    if isinstance(path, S3Path):
        path = path.pin_version()
        file = (
            path.open("rb") if confirms_download else io.BufferedReader(ObjectScanner(path.stat()))
        )
        return cast(BinaryIO, file), check_regular_file(path, max_bytes)
    byte_count = check_regular_file(path, max_bytes)
    return open(path, "rb", opener=_open_without_blocking), byte_count


def read_regular_file(
    path: Path, max_bytes: int = MAX_DOCUMENT_BYTES, confirms_download: bool = True
) -> bytes:
    """Raises OSError as Path.read_bytes does, and its subclass InvalidFileError."""

    def read_version() -> bytes:
        file, byte_count = open_regular_file(path, max_bytes, confirms_download)
        with file:
            return file.read(byte_count) or b""

    for _ in range(MAX_ATTEMPT_COUNT - 1):
        with suppress(PreconditionError):  # a repeated command has stored the object again
            return read_version()
    return read_version()


def _read_earlier_contents(directory: Path) -> dict[str, bytes] | None:
    """read_dataset_package reports an invalid file."""
    with suppress(FileNotFoundError, NotADirectoryError, InvalidFileError, *DECODE_ERRORS):
        content = read_regular_file(directory / DATASET_CHECKSUMS_NAME, MAX_CHECKSUMS_BYTES)
        return msgspec.json.decode(content, type=_Update).contents
    return None


def _open_without_blocking(name: str, flags: int) -> int:
    """The flag matters only if a named pipe has replaced the file since it was checked."""
    return os.open(name, flags | os.O_NONBLOCK)
