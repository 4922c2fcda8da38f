"""Outputs to a directory that no rename can replace, such as a container's volume.

Such an output is staged inside the directory. Its files then move up, with the one that readers
need last. The staging directory marks the leftovers of an interrupted move.
"""

import fcntl
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from exactring.object_store import S3Path, is_directory
from exactring.system.files import sync_directory

INNER_STAGING_NAME = ".exactring.partial"


def needs_inner_staging(target: Path) -> bool:
    if isinstance(target, S3Path) or not is_directory(target):
        return False
    is_mount_point = _read_mount_id(target) != _read_mount_id(target.parent)
    return is_mount_point or not os.access(target.parent, os.W_OK)


@contextmanager
def lock_directory(directory: Path, flags: int = fcntl.LOCK_EX) -> Iterator[None]:
    """The lock is on directory itself, because a lock file would be an extra file of the output."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(descriptor, flags)
        yield
    finally:
        os.close(descriptor)


def list_content(directory: Path) -> list[Path]:
    """Return the entries that make a local directory non-empty."""
    ignored_names = (INNER_STAGING_NAME, "lost+found") if needs_inner_staging(directory) else ()
    return [path for path in directory.iterdir() if path.name not in ignored_names]


def move_content(staging: Path, target: Path, last_name: str) -> None:
    """Move the entries of staging to target, in sorted order. last_name appears durably last."""
    for path in sorted(staging.iterdir(), key=lambda path: (path.name == last_name, path.name)):
        if is_directory(path):
            shutil.rmtree(target / path.name, ignore_errors=True)
        elif path.name == last_name:
            sync_directory(target)
        path.replace(target / path.name)
    sync_directory(target)


def _read_mount_id(directory: Path) -> list[str]:
    """os.path.ismount misses a bind mount within one file system."""
    descriptor = os.open(directory, os.O_PATH)
    try:
        lines = Path(f"/proc/self/fdinfo/{descriptor}").read_text().splitlines()
    finally:
        os.close(descriptor)
    return [line for line in lines if line.startswith("mnt_id:")]
