"""Writes that are atomic, survive a power loss, and are private to their owner.

Datasets, runs, bundles and predictions hold record-level data. Every file and directory of theirs
is created here, with no access for group and others unless EXACTRING_UMASK grants it.
"""

import errno
import fnmatch
import hashlib
import os
import re
import secrets
import shutil
import stat
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO, Literal

from exactring.errors import InputError
from exactring.system import failpoints

TEMPORARY_SUFFIX = ".tmp"
UMASK_VARIABLE = "EXACTRING_UMASK"
DEFAULT_UMASK = "077"

_HEADER_BYTES = 4096


def read_umask() -> int:
    """Return the permission bits that new outputs lack, besides those of the process's umask."""
    text = os.environ.get(UMASK_VARIABLE) or DEFAULT_UMASK
    if not re.fullmatch("0?0[0-7]{2}", text):
        raise InputError(
            f"{UMASK_VARIABLE}={text} must be an octal umask from 000 to 077, such as 027"
        )
    return int(text, 8)


def find_file(path: Path, follow_symlinks: bool = True) -> os.stat_result | None:
    """Return the status of a local file or directory, or None if it is absent.

    Path.exists, is_file and is_dir also return False for other errors, from Python 3.14 on for all.
    """
    try:
        return path.stat(follow_symlinks=follow_symlinks)
    except (FileNotFoundError, NotADirectoryError, ValueError):  # the last for a null byte
        return None


def list_directory(directory: Path, pattern: str = "*") -> list[Path]:
    """Return the children whose name matches pattern, in order; none if directory is absent.

    Any other failed listing raises OSError, which Path.glob would hide.
    """
    try:
        paths = sorted(directory.iterdir())
    except (FileNotFoundError, NotADirectoryError):
        return []
    return [path for path in paths if fnmatch.fnmatchcase(path.name, pattern)]


def walk_files(directory: Path) -> Iterator[Path]:
    """Yield all below a local directory but directories, in order. Links are not followed."""
    for path in list_directory(directory):
        if (status := find_file(path, follow_symlinks=False)) is None:
            continue
        if stat.S_ISDIR(status.st_mode):
            yield from walk_files(path)
        else:
            yield path


def open_output(path: Path, mode: Literal["wb", "xb", "ab"]) -> BinaryIO:
    """Open path for writing. A new file has its final permissions from its creation on."""
    permissions = 0o666 & ~read_umask()
    return open(path, mode, opener=lambda name, flags: os.open(name, flags, permissions))


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_file(file: BinaryIO) -> None:
    file.flush()
    failpoints.hit("disk.fsync")
    os.fsync(file.fileno())


def create_directory(directory: Path) -> None:
    """Create directory and its parents so that they survive a power loss."""
    directory = directory.absolute()
    if not directory.parent.is_dir():
        create_directory(directory.parent)
    directory.mkdir(mode=0o777 & ~read_umask(), exist_ok=True)
    if not os.access(directory.parent, os.W_OK):  # then this user has not created directory
        return
    # Also when it exists: the process that created it may have died before its fsync.
    sync_directory(directory.parent)


@contextmanager
def replace_durably(
    path: Path, is_exclusive: bool = False, may_be_mounted: bool = False
) -> Iterator[BinaryIO]:
    """Yield a file that replaces path atomically and durably, or not at all on an error.

    With is_exclusive, it raises FileExistsError instead of replacing an existing file.
    With may_be_mounted, a mount point, which no rename can replace, is overwritten at the end.
    """
    temporary_path = _build_temporary_path(path)
    try:
        with open_output(temporary_path, "xb") as file:
            yield file
            sync_file(file)
        if is_exclusive:
            _rename_exclusively(temporary_path, path)
        else:
            try:
                temporary_path.replace(path)
            except OSError as error:
                if error.errno != errno.EBUSY or not may_be_mounted:
                    raise
                _overwrite_file(temporary_path, path)
                temporary_path.unlink()
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def _overwrite_file(source: Path, target: Path) -> None:
    """Write the header last, so that an interrupted copy is no valid file with fewer rows."""
    with source.open("rb") as reader, open_output(target, "wb") as writer:
        header = reader.read(_HEADER_BYTES)
        writer.seek(len(header))
        shutil.copyfileobj(reader, writer)
        sync_file(writer)
        writer.seek(0)
        writer.write(header)
        sync_file(writer)


def _rename_exclusively(source: Path, target: Path) -> None:
    try:
        target.hardlink_to(source)
    except OSError:  # target exists, or the file system has no hard links
        target.touch(exist_ok=False)
        source.replace(target)
    source.unlink(missing_ok=True)


def write_durably(path: Path, content: bytes) -> None:
    with replace_durably(path) as file:
        file.write(content)


@contextmanager
def stage_directory(target: Path) -> Iterator[Path]:
    """Yield a new sibling of target, which is deleted unless the caller renames it."""
    staging = _build_temporary_path(target)
    try:
        create_directory(staging)
        yield staging
    finally:
        shutil.rmtree(staging, ignore_errors=True)


def _build_temporary_path(path: Path) -> Path:
    return path.with_name(f".{path.name}.{secrets.token_hex(4)}{TEMPORARY_SUFFIX}")


def hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
