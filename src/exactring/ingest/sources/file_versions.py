"""The version that a file had when it was listed, so that a later change is noticed."""

from dataclasses import dataclass
from pathlib import Path

from exactring.errors import InputError
from exactring.object_store import S3Path, parse_path
from exactring.object_store.operations import ObjectVersion
from exactring.system.files import find_file


@dataclass(frozen=True)
class PinnedObject:
    """Unlike a pinned S3Path, it keeps its version when it is serialized."""

    version: ObjectVersion


FileVersion = PinnedObject | tuple[int, int, int]  # of a local file: inode, size and time


def read_file_version(path: Path) -> FileVersion:
    if isinstance(path, S3Path):
        return PinnedObject(path.stat())
    try:
        status = find_file(path)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error}") from error
    if status is None:  # the reader reports that
        return 0, 0, 0
    return status.st_ino, status.st_size, status.st_mtime_ns


def pin_path(name: str, version: FileVersion | None) -> Path:
    path = parse_path(name)
    if isinstance(path, S3Path) and isinstance(version, PinnedObject):
        return path.pin_version(version.version)
    return path
