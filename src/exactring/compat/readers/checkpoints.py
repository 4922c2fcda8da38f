"""Checkpoints of `prepare`, from which the same command continues after a kill or a power loss.

A checkpoint is taken between two chunks, when no task is running. It holds the reader's cursor, the
state of every object that accumulates rows, and the size of every file. Files only grow, so
truncating them restores their content.
"""

import os
import shutil
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from exactring.compat.readers.object_states import encode_state, restore_state
from exactring.engines.parallel import OrderedPool
from exactring.engines.task_runner import is_checkpoint_due, read_checked_file, write_checked_file
from exactring.ingest.dataset_output import CHECKPOINT_NAME
from exactring.ingest.sources.chunk import ReadCursor
from exactring.object_store import is_present
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import create_directory, sync_directory

Item = TypeVar("Item")
Result = TypeVar("Result")


class _Checkpoint(msgspec.Struct, frozen=True):
    fingerprint: str
    cursor: ReadCursor | None  # None is the start of a pass
    states: dict[str, bytes]
    file_sizes: dict[str, int]  # by path relative to the staging directory


class Checkpoints:
    """Restores the files of directories, which are in root, from a checkpoint of fingerprint.

    Without one it empties them. Without a fingerprint it saves nothing.
    """

    def __init__(self, root: Path, directories: Sequence[Path], fingerprint: str | None) -> None:
        self._root, self._directories, self._fingerprint = root, list(directories), fingerprint
        self._owners: dict[str, object] = {}
        self._start_s = self._saved_s = time.monotonic()
        self._restored = self._read_checkpoint()
        if self._restored is None or not self._restore_files(self._restored.file_sizes):
            self._restored = None
            (root / CHECKPOINT_NAME).unlink(missing_ok=True)
            sync_directory(root)
            self._restore_files({})

    def get_cursor(self) -> ReadCursor | None:
        """Return where the current pass starts."""
        return None if self._restored is None else self._restored.cursor

    def has_state(self, name: str) -> bool:
        return self._restored is not None and name in self._restored.states

    def track_state(self, name: str, owner: object) -> None:
        """Restore owner if the checkpoint has its state, and include it in the next ones."""
        if self._restored is not None and name in self._restored.states:
            restore_state(owner, self._restored.states[name])
        self._owners[name] = owner

    def restart_pass(self, name: str) -> None:
        """Move the checkpoint back to the start of the first pass, whose state is name."""
        self._restored = None
        del self._owners[name]
        if is_present(self._root / CHECKPOINT_NAME):
            self._save_checkpoint(None, ())
        self._restore_files({})

    def finish_pass(self, name: str, directory: Path) -> None:
        """Move the checkpoint to the next pass, which needs neither that state nor directory."""
        self._restored = None
        del self._owners[name]
        self._directories.remove(directory)
        if is_present(self._root / CHECKPOINT_NAME) or self._is_due():
            self._save_checkpoint(None, self._directories)
        shutil.rmtree(directory)

    def map_items(
        self,
        pool: OrderedPool,
        function: Callable[[Item], Result],
        items: Iterable[tuple[Item, ReadCursor]],
    ) -> Iterator[Result]:
        """Like pool.map_items, with a checkpoint at times when the caller has had every result.

        Each item comes with the cursor that follows it.
        """
        iterator, due_cursors = iter(items), []

        def iterate_until_due() -> Iterator[Item]:
            for item, cursor in iterator:
                yield item
                if self._is_due():
                    due_cursors.append(cursor)
                    return

        while True:
            yield from pool.map_items(function, iterate_until_due())
            if not due_cursors:
                return
            self._save_checkpoint(due_cursors.pop(), self._directories)

    def _is_due(self) -> bool:
        return self._fingerprint is not None and is_checkpoint_due(self._start_s, self._saved_s)

    def _save_checkpoint(self, cursor: ReadCursor | None, directories: Sequence[Path]) -> None:
        assert self._fingerprint is not None
        # First, because an owner writes its buffers to its files when it exports its state.
        states = {name: encode_state(owner) for name, owner in self._owners.items()}
        file_sizes = {}
        for directory in directories:
            for path in directory.iterdir():
                with path.open("rb") as file:
                    os.fsync(file.fileno())
                file_sizes[str(path.relative_to(self._root))] = path.stat().st_size
            sync_directory(directory)
        content = msgspec.msgpack.encode(_Checkpoint(self._fingerprint, cursor, states, file_sizes))
        write_checked_file(self._root / CHECKPOINT_NAME, content)
        self._saved_s = time.monotonic()

    def _read_checkpoint(self) -> _Checkpoint | None:
        try:
            content = read_checked_file(self._root / CHECKPOINT_NAME)
            checkpoint = msgspec.msgpack.decode(content, type=_Checkpoint)
        except (FileNotFoundError, ValueError, *DECODE_ERRORS):
            return None
        return checkpoint if checkpoint.fingerprint == self._fingerprint else None

    def _restore_files(self, file_sizes: dict[str, int]) -> bool:
        """Truncate the listed files and delete the others. Return whether none was too short."""
        remaining = {self._root / name: size for name, size in file_sizes.items()}
        for directory in self._directories:
            create_directory(directory)
            for path in list(directory.iterdir()):
                if path not in remaining:
                    path.unlink()
                elif path.stat().st_size >= remaining[path]:
                    os.truncate(path, remaining.pop(path))
        return not remaining
