"""Reading the files of a dataset, bundle or backup, whose type and size are not trusted."""

import io
import os
import stat
from pathlib import Path
from typing import BinaryIO, cast

from exactring.object_store import S3Path
from exactring.object_store.reader import ObjectScanner

MAX_DOCUMENT_BYTES = 256 << 20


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
    file, byte_count = open_regular_file(path, max_bytes, confirms_download)
    with file:
        return file.read(byte_count) or b""


def _open_without_blocking(name: str, flags: int) -> int:
    """The flag matters only if a named pipe has replaced the file since it was checked."""
    return os.open(name, flags | os.O_NONBLOCK)
