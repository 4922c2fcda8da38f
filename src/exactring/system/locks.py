"""Advisory locks on files and directories. The kernel releases them when a process dies."""

import fcntl
import hashlib
import os
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from exactring.errors import InputError
from exactring.system.files import create_directory, find_file, open_output

LOCK_FILE = "lock"
# A killed predecessor keeps its lock until the kernel has torn it down.
LOCK_TIMEOUT_S = 2.0
_LOCK_POLL_INTERVAL_S = 0.02
# Their checkpoints/ has the layout of a data directory, whose retention would delete it.
_READ_ONLY_KINDS = ("bundle", "backup")


class DirectoryLock:
    """An exclusive lock on a directory, which is created if absent."""

    def __init__(self, directory: Path, timeout_s: float = LOCK_TIMEOUT_S) -> None:
        self.directory, self._owner_pid = directory, os.getpid()
        try:
            for kind in _READ_ONLY_KINDS:
                if find_file(directory / f"{kind}.json"):
                    raise InputError(
                        f"{directory} is a {kind}, and cannot hold a run's state; "
                        "to resume it, pass it as JOB with another directory"
                    )
            self._file = _wait_for_directory(directory, timeout_s)
        except OSError as error:
            raise InputError(f"cannot use {directory} as a directory: {error}") from error

    def refresh(self) -> None:
        """Lock the directory again if it has been wiped or replaced; raises OSError."""
        try:
            if os.path.samestat(os.fstat(self._file.fileno()), os.stat(self._file.name)):
                return
        except FileNotFoundError:
            pass
        try:
            file = _wait_for_directory(self.directory, 0.0)
        except InputError as error:
            raise BlockingIOError(str(error)) from error
        self._file.close()
        self._file = file

    def close(self) -> None:
        if os.getpid() == self._owner_pid and not self._file.closed:
            fcntl.flock(self._file, fcntl.LOCK_UN)  # a forked child may still have the file open
        self._file.close()


def compute_directory_id(directory: Path, address: str) -> str:
    """Return an id that differs for each copy of directory, also on a clone of its machine."""
    try:
        host_id = Path("/proc/sys/kernel/random/boot_id").read_text()
    except OSError:
        host_id = socket.gethostname()
    status = directory.stat()
    identity = host_id, status.st_dev, status.st_ino, address
    return hashlib.sha256(ascii(identity).encode()).hexdigest()[:32]


def is_directory_locked(directory: Path) -> bool:
    return is_file_locked(directory / LOCK_FILE)


def is_file_locked(path: Path) -> bool:
    try:
        with path.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


def open_lock_file(path: Path) -> BinaryIO:
    """Create path, and open it for both kinds of lock: on NFSv4, a shared one needs read access."""
    open_output(path, "ab").close()
    return path.open("r+b")


@contextmanager
def wait_for_shared_lock(path: Path) -> Iterator[None]:
    """Hold a shared lock on path, which must exist. It needs no write access."""
    with path.open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        yield


@contextmanager
def wait_for_lock(path: Path) -> Iterator[None]:
    """Hold an exclusive lock on path, waiting for other threads and processes."""
    with open_output(path, "ab") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


def _wait_for_directory(directory: Path, timeout_s: float) -> BinaryIO:
    deadline_s = time.monotonic() + timeout_s
    create_directory(directory)
    while True:
        try:
            return _lock_directory(directory)
        except InputError:
            if time.monotonic() >= deadline_s:
                raise
            time.sleep(_LOCK_POLL_INTERVAL_S)


def _lock_directory(directory: Path) -> BinaryIO:
    """Lock directory until the returned file and all its forked copies are closed."""
    file = open_output(directory / LOCK_FILE, "ab")
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        file.close()
        raise InputError(f"{directory} is in use by another process") from None
    return file
