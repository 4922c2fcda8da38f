"""Reading the files of a dataset, bundle or backup, whose type and size are not trusted."""

import os
import stat
from pathlib import Path
from typing import BinaryIO, cast

from exactring.object_store import S3Path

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


def open_regular_file(path: Path, max_bytes: int | None = None) -> tuple[BinaryIO, int]:
    """Return the open file and its size, beyond which the caller must not read."""
    if isinstance(path, S3Path):
        path = path.pin_version()
        return cast(BinaryIO, path.open("rb")), check_regular_file(path, max_bytes)
    byte_count = check_regular_file(path, max_bytes)
    return open(path, "rb", opener=_open_without_blocking), byte_count


def read_regular_file(path: Path, max_bytes: int = MAX_DOCUMENT_BYTES) -> bytes:
    """Raises OSError as Path.read_bytes does, and its subclass InvalidFileError."""
    file, byte_count = open_regular_file(path, max_bytes)
    with file:
        return file.read(byte_count) or b""


def _open_without_blocking(name: str, flags: int) -> int:
    """The flag matters only if a named pipe has replaced the file since it was checked."""
    return os.open(name, flags | os.O_NONBLOCK)
