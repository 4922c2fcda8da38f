"""Making an output durable that this process has found, and not written."""

import errno
import os
import stat
from contextlib import suppress
from pathlib import Path

from exactring.system.files import find_file, list_directory


def sync_tree(directory: Path) -> None:
    """Sync a local directory, all below it, and the entries that lead to it.

    Its writer may have died before an fsync, or have got an error from one.
    """
    directory = directory.resolve()
    _sync_entry(directory)
    device = directory.stat().st_dev
    for parent in directory.parents:
        if parent.stat().st_dev != device:
            break
        _sync_path(parent, is_renewed=parent == directory.parent)


def _sync_entry(path: Path) -> None:
    if (status := find_file(path, follow_symlinks=False)) is None:
        return
    if stat.S_ISDIR(status.st_mode):
        with suppress(PermissionError):  # such as lost+found
            for child in list_directory(path):
                _sync_entry(child)
        _sync_path(path, is_renewed=True)
    elif stat.S_ISREG(status.st_mode):
        _sync_path(path, is_renewed=False)


def _sync_path(path: Path, is_renewed: bool) -> None:
    """is_renewed writes the inode first, since the kernel reports a failed writeback only once."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    except (FileNotFoundError, PermissionError):  # deleted meanwhile, or not part of the output
        return
    try:
        if is_renewed:
            status = os.fstat(descriptor)
            with suppress(OSError):  # it is read-only, or another user's
                os.utime(descriptor, ns=(status.st_atime_ns, status.st_mtime_ns))
        os.fsync(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL:  # a read-only file system may lack fsync
            raise OSError(error.errno, error.strerror, str(path)) from error
    finally:
        os.close(descriptor)
