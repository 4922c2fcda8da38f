"""Running each distinct task once, also across a kill or a power loss.

A task is identified by a hash of what determines its result. A checkpoint stores the results so
far, and makes their files durable. A resumed command repeats its own steps from the start, and
gets the stored result of each task that it has already run.

A task's file is named by the task and by its content, and the result has that name. So a repeated
or late task replaces no file, and the identity of a later task covers the content that it reads.
"""

import hashlib
import os
import secrets
import threading
import time
import typing
from collections.abc import Callable, Generator, Sequence
from contextlib import closing, nullcontext
from pathlib import Path
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec

from exactring.engines.engine import Engine
from exactring.engines.serialization import EncodedValue, decode_value, encode_value, hash_value
from exactring.engines.shared_files import create_task_directory
from exactring.engines.task_files import upload_task_file
from exactring.object_store import S3Path
from exactring.system.background import start_daemon_call
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import (
    create_directory,
    find_file,
    hash_file,
    sync_directory,
    write_durably,
)

Result = TypeVar("Result")

# The interval is a quarter of the time so far, so a short command pays for few checkpoints.
MIN_INTERVAL_S, MAX_INTERVAL_S = 4.0, 60.0
MAX_READ_FILE_COUNT = 64
_DIGEST_BYTES = 32
_DELETION_BATCH_SIZE = 32


class Task(NamedTuple):
    identity: object  # for hash_value: what distinguishes it from the other tasks of its stage
    arguments: Sequence[Any]


class Completed(NamedTuple, Generic[Result]):
    result: Result
    path: Path  # of the task's file, if it wrote one


class _Checkpoint(msgspec.Struct):
    fingerprint: str
    result_hashes: list[str] = []  # each names a file with the results of some tasks
    file_hashes: dict[str, str] = {}
    object_names: set[str] = set()  # of the tasks' files in an object store
    file_names: dict[str, str] = {}  # by task
    # Once files are deleted: whether the tasks that read them were those of a distributed engine.
    was_distributed: bool | None = None


class TaskRunner:
    """Keeps the tasks' files in directory, and those of a checkpoint only if it has fingerprint.

    Without a fingerprint it saves no checkpoint. The workers of a distributed engine must see
    directory, unless store_directory is given for the tasks' files. The caller deletes both.
    Without has_files, no task writes to its path, and only the client uses directory.
    Several threads may call run_tasks, with different functions.
    """

    def __init__(
        self,
        engine: Engine,
        directory: Path,
        checkpoint_path: Path,
        fingerprint: str | None,
        store_directory: S3Path | None = None,
        has_files: bool = True,
    ) -> None:
        if fingerprint and store_directory:
            fingerprint = hash_value((fingerprint, str(store_directory)))
        self._file_directory = store_directory or directory
        self.engine, self._directory, self._checkpoint_path = engine, directory, checkpoint_path
        self._start_s = self._saved_s = time.monotonic()
        self._results: dict[str, Any] = {}
        self._unsaved_keys: list[str] = []
        self._lock = threading.Lock()
        self.restored_paths: set[Path] = set()  # of the tasks whose result is a checkpoint's
        create_directory(directory)
        try:
            self._checkpoint, self._stored = self._read_checkpoint(fingerprint)
        except (FileNotFoundError, ValueError, *DECODE_ERRORS):
            self._checkpoint, self._stored = _Checkpoint(fingerprint or ""), {}
            if find_file(checkpoint_path):
                checkpoint_path.unlink()
                sync_directory(checkpoint_path.parent)
        kept_names = {*self._checkpoint.result_hashes, *self._checkpoint.file_hashes}
        for name in {*os.listdir(directory)} - kept_names:
            (directory / name).unlink(missing_ok=True)  # a killed client's task may still run
        if has_files:
            engine.set_exchange_directory(self._file_directory)

    def run_tasks(
        self,
        function: Callable[..., Result],
        stage_identity: object,
        tasks: Sequence[Task],
        is_intact: Callable[[Result], bool] = lambda _: True,
    ) -> Generator[Completed[Result], None, None]:
        """Yield function(path, *task.arguments) in order. path is free for the task's file.

        path is always local. Its stem identifies the task, like that of Completed.path, which
        later tasks pass to read_sections.
        A checkpoint's result is decoded by the return annotation, and used if it is_intact.
        """
        stage_hash = hash_value((self._checkpoint.fingerprint, function.__name__, stage_identity))
        keys = [hash_value((stage_hash, task.identity)) for task in tasks]
        for key in filter(self._stored.__contains__, keys):
            result = decode_value(self._stored.pop(key), typing.get_type_hints(function)["return"])
            if is_intact(result):
                self._results[key] = result
                self.restored_paths.add(self._get_path(key))
        arguments = [
            (function, self._file_directory / key, *task.arguments)
            for key, task in zip(keys, tasks, strict=True)
            if key not in self._results
        ]
        with closing(self.engine.map_tasks(_run_task, arguments)) as results:
            for key in keys:
                if key not in self._results:
                    result, name = next(results)
                    with self._lock:
                        self._results[key], self._checkpoint.file_names[key] = result, name or key
                        if name and isinstance(self._file_directory, S3Path):
                            self._checkpoint.object_names.add(name)
                        self._unsaved_keys.append(key)
                        if is_checkpoint_due(self._start_s, self._saved_s):
                            self._save_checkpoint()
                yield Completed(self._results[key], self._get_path(key))

    def _get_path(self, key: str) -> Path:
        return self._file_directory / self._checkpoint.file_names[key]

    def split_batches(self, paths: list[Path]) -> list[list[Path]]:
        """Return groups of paths that are few enough for one task to read."""
        size = MAX_READ_FILE_COUNT if self.engine.is_distributed else len(paths)
        return [paths[start : start + size] for start in range(0, len(paths), size)]

    def list_paths(self) -> set[Path]:
        """Return Completed.path of all tasks so far."""
        return set(map(self._get_path, self._results))

    def delete_files(self, paths: Sequence[Path]) -> None:
        """Delete the files of tasks. Every task that reads one of them must have run.

        Objects are deleted in the background, and the caller deletes those that remain at the end.
        """
        hashes = [self._checkpoint.file_hashes.pop(path.name, None) for path in paths]
        objects = [path for path in paths if path.name in self._checkpoint.object_names]
        self._checkpoint.object_names -= {path.name for path in objects}
        self._checkpoint.was_distributed = self.engine.is_distributed
        if any(hashes) or (objects and self._checkpoint.result_hashes):
            self._save_checkpoint(frozenset(paths))
        if isinstance(self._file_directory, S3Path):
            starts = range(0, len(objects), _DELETION_BATCH_SIZE)
            batches = [(objects[start:][:_DELETION_BATCH_SIZE],) for start in starts]
            start_daemon_call(lambda: list(self.engine.map_tasks(_delete_files, batches)), "delete")
        else:
            _delete_files(paths)

    def _save_checkpoint(self, skipped_paths: frozenset[Path] = frozenset()) -> None:
        checkpoint, keys, self._unsaved_keys = self._checkpoint, self._unsaved_keys, []
        if not checkpoint.fingerprint:
            return
        for path in {self._directory / checkpoint.file_names[key] for key in keys} - skipped_paths:
            if find_file(path):
                with path.open("rb") as file:
                    os.fsync(file.fileno())
                checkpoint.file_hashes[path.name] = path.suffix.removeprefix(".")
        content = msgspec.msgpack.encode({key: encode_value(self._results[key]) for key in keys})
        checkpoint.result_hashes.append(hashlib.sha256(content).hexdigest())
        write_durably(self._directory / checkpoint.result_hashes[-1], content)
        write_checked_file(self._checkpoint_path, msgspec.msgpack.encode(checkpoint))
        self._saved_s = time.monotonic()

    def _read_checkpoint(
        self, fingerprint: str | None
    ) -> tuple[_Checkpoint, dict[str, EncodedValue]]:
        content = read_checked_file(self._checkpoint_path)
        checkpoint = msgspec.msgpack.decode(content, type=_Checkpoint)
        results: dict[str, EncodedValue] = {}
        hashes = {name: hash_file(self._directory / name) for name in checkpoint.file_hashes}
        if (checkpoint.fingerprint, checkpoint.file_hashes) != (fingerprint, hashes):
            raise ValueError(f"{self._checkpoint_path} is of another command or of other files")
        if checkpoint.was_distributed not in (None, self.engine.is_distributed):
            raise ValueError(f"{self._checkpoint_path} lacks the inputs of this engine's tasks")
        paths = self._file_directory.iterdir() if checkpoint.object_names else ()
        if checkpoint.object_names - {path.name for path in paths if path.stat().st_size}:
            raise ValueError(f"{self._file_directory} lacks files of {self._checkpoint_path}")
        for name in checkpoint.result_hashes:
            content = (self._directory / name).read_bytes()
            if hashlib.sha256(content).hexdigest() != name:
                raise ValueError(f"{self._directory / name} is damaged")
            results |= msgspec.msgpack.decode(content, type=dict[str, EncodedValue])
        return checkpoint, results


def _run_task(function: Callable[..., Result], path: Path, *arguments: Any) -> tuple[Result, str]:
    """Also returns the name of the task's file, which is empty if the task wrote none."""
    with (
        create_task_directory() if isinstance(path, S3Path) else nullcontext(path.parent) as parent
    ):
        result = function(written := parent / f"{path.name}.{secrets.token_hex(8)}", *arguments)
        if find_file(written) is None:
            return result, ""
        target = path.with_suffix(f".{hash_file(written)}")
        if isinstance(target, S3Path):
            upload_task_file(written, target)
        else:
            try:
                target.hardlink_to(written)
            except FileExistsError:  # a checkpoint may have made that file durable
                written.unlink()
            except OSError:  # the file system has no hard links
                written.replace(target)
            else:
                written.unlink()
        return result, target.name


def _delete_files(paths: Sequence[Path]) -> None:
    for path in paths:
        path.unlink(missing_ok=True)


def is_checkpoint_due(start_s: float, saved_s: float) -> bool:
    """The arguments are the time.monotonic() of the command's start and of its last checkpoint."""
    interval_s = min(max(MIN_INTERVAL_S, (saved_s - start_s) / 4), MAX_INTERVAL_S)
    return time.monotonic() >= saved_s + interval_s


def write_checked_file(path: Path, content: bytes) -> None:
    write_durably(path, hashlib.sha256(content).digest() + content)


def read_checked_file(path: Path) -> bytes:
    """Raises ValueError if the file of write_checked_file is damaged."""
    stored = path.read_bytes()
    if hashlib.sha256(stored[_DIGEST_BYTES:]).digest() != stored[:_DIGEST_BYTES]:
        raise ValueError(f"{path} is damaged")
    return stored[_DIGEST_BYTES:]
