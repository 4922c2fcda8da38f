"""The file in which a task leaves its bulk data: lists of arrays, grouped in named sections.

The file ends with its own index and appears by a rename. task_runner.py names it by its content,
so a path determines it. task_objects.py has its form in an object store.
"""

import errno
import itertools
import os
import secrets
import threading
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from exactring.engines.parallel import OrderedPool
from exactring.engines.shared_files import cache_on_machine, worker_files
from exactring.engines.task_objects import Arrays as Arrays
from exactring.engines.task_objects import TaskObjectReader, upload_sections
from exactring.object_store import S3Path
from exactring.system.files import TEMPORARY_SUFFIX, open_output

_ALIGNMENT_BYTES = 8
_DOWNLOAD_THREAD_COUNT = 8
_MAX_BUFFER_COUNT = os.sysconf("SC_IOV_MAX")


class _Entry(msgspec.Struct, frozen=True, array_like=True):
    offset: int
    byte_count: int
    arrays: list[tuple[tuple[int, ...], str, int]]  # shape, type, and offset in the entry


class TaskFileWriter:
    """Thread-safe."""

    def __init__(self, file: BinaryIO) -> None:
        self._file, self._lock = file, threading.Lock()
        self._sections: dict[str, list[_Entry]] = {}
        self.byte_count = 0

    def add_entries(self, entries: Mapping[str, Arrays]) -> None:
        """Append each list of arrays to the section of its name, in one write."""
        located, parts, size = {}, [], 0
        for name, arrays in entries.items():
            start, items = size, []
            for array in arrays:
                items.append((array.shape, array.dtype.str, size - start))
                parts.append(np.ascontiguousarray(array).reshape(-1).view(np.uint8))
                if padding_size := -array.nbytes % _ALIGNMENT_BYTES:
                    parts.append(np.zeros(padding_size, np.uint8))
                size += array.nbytes + padding_size
            located[name] = start, size - start, items
        with self._lock:
            offset = self.byte_count
            for name, (start, byte_count, items) in located.items():
                entry = _Entry(offset + start, byte_count, items)
                self._sections.setdefault(name, []).append(entry)
            self.byte_count += size
        self._write_parts(parts, offset)

    def write_index(self) -> None:
        index = msgspec.msgpack.encode(self._sections)
        index += len(index).to_bytes(_ALIGNMENT_BYTES, "little")
        self._write_parts([np.frombuffer(index, np.uint8)], self.byte_count)

    def _write_parts(self, parts: list[NDArray[np.uint8]], offset: int) -> None:
        remaining = deque(part.data for part in parts)
        while remaining:
            buffers = list(itertools.islice(remaining, _MAX_BUFFER_COUNT))
            offset += (count := os.pwritev(self._file.fileno(), buffers, offset))
            while remaining and count >= len(remaining[0]):
                count -= len(remaining.popleft())
            if count > 0:
                remaining[0] = remaining[0][count:]


class TaskFileReader:
    """Thread-safe."""

    def __init__(self, file: BinaryIO) -> None:
        self._file, index_stop = file, file.seek(-_ALIGNMENT_BYTES, os.SEEK_END)
        size = int.from_bytes(self._read_bytes(index_stop, _ALIGNMENT_BYTES), "little")
        self._sections = msgspec.msgpack.decode(
            self._read_bytes(index_stop - size, size), type=dict[str, msgspec.Raw]
        )

    def list_sections(self) -> list[str]:
        return list(self._sections)

    def read_section(self, name: str) -> Iterator[Arrays]:
        """Yield the entries in the order of their writes. An absent section has none."""
        if name not in self._sections:
            return
        for entry in msgspec.msgpack.decode(self._sections[name], type=list[_Entry]):
            content = self._read_bytes(entry.offset, entry.byte_count)
            yield [np.ndarray(shape, dtype, content, start) for shape, dtype, start in entry.arrays]

    def _read_bytes(self, offset: int, byte_count: int) -> memoryview:
        content, size = np.frombuffer(pa.allocate_buffer(byte_count), np.uint8).data, 0
        while size < byte_count:
            if not (count := os.preadv(self._file.fileno(), [content[size:]], offset + size)):
                raise OSError(
                    errno.EIO, f"{self._file.name} ends before byte {offset + byte_count}"
                )
            size += count
        return content


@contextmanager
def write_task_file(path: Path) -> Iterator[TaskFileWriter]:
    """The file appears unless the body raises. It is not durable until a checkpoint lists it."""
    temporary = path.with_name(f"{path.name}.{secrets.token_hex(8)}{TEMPORARY_SUFFIX}")
    try:
        with open_output(temporary, "xb") as file:
            yield (writer := TaskFileWriter(file))
            writer.write_index()
        temporary.replace(path)
    except BaseException:
        temporary.unlink(missing_ok=True)
        raise


@contextmanager
def open_task_file(path: Path) -> Iterator[TaskFileReader]:
    with path.open("rb", buffering=0) as file:
        yield TaskFileReader(file)


def upload_task_file(source: Path, target: S3Path) -> None:
    """Leaves a temporary file beside source."""
    with open_task_file(source) as reader:
        sections = ((name, reader.read_section(name)) for name in reader.list_sections())
        upload_sections(sections, source.with_suffix(TEMPORARY_SUFFIX), target)


def read_sections(paths: Sequence[Path], *names: str) -> Iterator[Arrays]:
    """Yield the entries of the sections names in each of the task files or objects paths."""

    def download_sections(path: Path) -> list[Arrays]:
        assert isinstance(path, S3Path)
        reader = TaskObjectReader(path)
        return [entry for name in names for entry in reader.read_section(name)]

    if paths and isinstance(paths[0], S3Path):
        with OrderedPool(_DOWNLOAD_THREAD_COUNT) as pool:
            yield from itertools.chain.from_iterable(pool.map_items(download_sections, paths))
        return
    for path in paths:
        with open_task_file(path) as reader:
            for name in names:
                yield from reader.read_section(name)


def read_shared_entry(path: Path, name: str) -> Arrays:
    """Return the one entry of a section that all tasks read. Each machine downloads it once."""

    def copy_section(target: Path) -> None:
        with write_task_file(target) as writer:
            writer.add_entries({name: next(read_sections([path], name))})

    is_remote = isinstance(path, S3Path) and worker_files.get() is not None
    local_path = cache_on_machine(f"{path} {name}", copy_section) if is_remote else path
    return next(read_sections([local_path], name))
