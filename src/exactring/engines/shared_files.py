"""Files that all tasks read. Each machine downloads one from an object store only once."""

import fcntl
import functools
import hashlib
import itertools
import math
import mmap
import os
import pickle
import secrets
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from exactring.errors import InputError
from exactring.object_store import S3Path
from exactring.object_store.client import MAX_ATTEMPT_COUNT
from exactring.object_store.operations import read_range
from exactring.system.background import start_daemon_call
from exactring.system.files import TEMPORARY_SUFFIX, find_file, open_output

Result = TypeVar("Result")

SHARED_NAME_PREFIX = "shared-"  # the file's SHA-256 follows
_READ_BYTES = 16 << 20
LOCK_TIMEOUT_S, _LOCK_POLL_INTERVAL_S = 10.0, 0.01


class WorkerFiles(NamedTuple):
    cache_directory: Path  # common to the workers of a machine, and deleted with the engine
    copies: Mapping[str, Path]  # by the client's path, the results of Engine.share_file


worker_files: ContextVar[WorkerFiles | None] = ContextVar("worker_files", default=None)


def fetch_shared_file(path: Path, sha256: str | None = None) -> Path:
    """Return where a task reads the client's path, which was passed to Engine.share_file.

    An object needs no such call. With its sha256, it is cached on the machine too.
    """
    if (files := worker_files.get()) is None:
        return path
    if copy := files.copies.get(str(path)):
        path, sha256 = copy, copy.name.removeprefix(SHARED_NAME_PREFIX)
    if not isinstance(path, S3Path) or sha256 is None:
        return path
    return cache_on_machine(sha256, functools.partial(_download_file, path, sha256))


def cache_on_machine(identity: str, write_file: Callable[[Path], None]) -> Path:
    """Return the file that write_file has created atomically in one worker of this machine."""
    files = worker_files.get()
    assert files is not None, "only a task of a distributed engine has a cache"
    files.cache_directory.mkdir(0o700, parents=True, exist_ok=True)
    path = files.cache_directory / hashlib.sha256(identity.encode()).hexdigest()
    for generation in itertools.count():  # the next one takes over from a silent worker
        with path.with_suffix(f".{generation}.lock").open("ab") as lock:
            is_locked = _wait_for_lock(lock.fileno(), path)
            if find_file(path):
                break
            if is_locked:
                with _report_progress(lock.fileno()):
                    write_file(path)
                break
    return path


def _wait_for_lock(descriptor: int, path: Path) -> bool:
    """Return False once path exists, or the holder has been silent for LOCK_TIMEOUT_S."""
    time_ns, deadline_s = None, math.inf
    while find_file(path) is None:
        with suppress(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        if time_ns != (time_ns := os.fstat(descriptor).st_mtime_ns):
            deadline_s = time.monotonic() + LOCK_TIMEOUT_S
        elif time.monotonic() > deadline_s:
            break
        time.sleep(_LOCK_POLL_INTERVAL_S)
    return False


@contextmanager
def _report_progress(descriptor: int) -> Iterator[None]:
    """Keep changing the modification time of the lock file while this process runs."""
    has_ended = threading.Event()

    def touch_file() -> None:
        while not has_ended.wait(LOCK_TIMEOUT_S / 10):
            os.utime(descriptor)

    future = start_daemon_call(touch_file, "lock")
    try:
        yield
    finally:
        has_ended.set()
        future.exception()


def _build_temporary_path(path: Path) -> Path:
    """A worker that was taken for silent may still write its own."""
    return path.with_suffix(f".{secrets.token_hex(8)}{TEMPORARY_SUFFIX}")


def load_on_machine(function: Callable[..., Result], *arguments: Any) -> Result:
    """Return function(*arguments), which one worker of this machine computes.

    The repr of arguments must determine the result. All workers map the same pages of its arrays.
    """
    if worker_files.get() is None:
        return function(*arguments)

    def write_result(path: Path) -> None:
        buffers, extents = list[pickle.PickleBuffer](), []
        content = pickle.dumps(function(*arguments), 5, buffer_callback=buffers.append)
        with open_output(temporary := _build_temporary_path(path), "wb") as file:
            for buffer in buffers:
                offset = file.seek(file.tell() + -file.tell() % mmap.PAGESIZE)
                extents.append(slice(offset, offset + file.write(buffer.raw())))
            file.write(pickle.dumps((content, extents)) + file.tell().to_bytes(8, "little"))
        temporary.replace(path)

    with cache_on_machine(f"{function.__qualname__} {arguments}", write_result).open("rb") as file:
        view = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY))
    content, extents = pickle.loads(view[int.from_bytes(view[-8:], "little") :])
    result: Result = pickle.loads(content, buffers=[view[extent] for extent in extents])
    return result


@contextmanager
def create_task_directory(parent: Path | None = None) -> Iterator[Path]:
    """Yield a temporary directory: in the cache of a Dask worker, or else in parent."""
    if files := worker_files.get():
        (parent := files.cache_directory).mkdir(0o700, parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(".part", "exactring-", parent, True) as name:
        yield Path(name)


def _download_file(source: S3Path, sha256: str, target: Path) -> None:
    version, temporary = source.stat(), _build_temporary_path(target)
    for _ in range(MAX_ATTEMPT_COUNT):
        digest = hashlib.sha256()
        with open_output(temporary, "wb") as file:
            for offset in range(0, version.st_size, _READ_BYTES):
                content = read_range(version, offset, min(_READ_BYTES, version.st_size - offset))
                digest.update(content)
                file.write(content)
        if digest.hexdigest() == sha256:
            temporary.replace(target)
            return
    raise InputError(f"{source} was altered: its SHA-256 is not {sha256}")
