"""The file in which a task leaves its bulk data: lists of arrays, grouped in named sections.

The file ends with its own index and appears by a rename. So a repeated task may replace it at any
time, and a reader sees one complete version.
"""

import os
import secrets
import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from exactring.system.files import TEMPORARY_SUFFIX, open_output

Arrays = Sequence[NDArray[Any]]

_ALIGNMENT_BYTES = 8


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
        located, parts, size = {}, [np.empty(0, np.uint8)], 0
        for name, arrays in entries.items():
            start, items = size, []
            for array in arrays:
                items.append((array.shape, array.dtype.str, size - start))
                parts.append(np.ascontiguousarray(array).reshape(-1).view(np.uint8))
                if padding_size := -array.nbytes % _ALIGNMENT_BYTES:
                    parts.append(np.zeros(padding_size, np.uint8))
                size += array.nbytes + padding_size
            located[name] = start, size - start, items
        content = np.concatenate(parts, out=np.frombuffer(pa.allocate_buffer(size), np.uint8))
        with self._lock:
            self._file.write(content.data)
            for name, (start, byte_count, items) in located.items():
                entry = _Entry(self.byte_count + start, byte_count, items)
                self._sections.setdefault(name, []).append(entry)
            self.byte_count += size

    def write_index(self) -> None:
        index = msgspec.msgpack.encode(self._sections)
        self._file.write(index + len(index).to_bytes(_ALIGNMENT_BYTES, "little"))


class TaskFileReader:
    """Thread-safe."""

    def __init__(self, file: pa.NativeFile) -> None:
        self._file, index_stop = file, file.size() - _ALIGNMENT_BYTES
        size = int.from_bytes(file.read_at(_ALIGNMENT_BYTES, index_stop), "little")
        self._sections = msgspec.msgpack.decode(
            file.read_at(size, index_stop - size), type=dict[str, msgspec.Raw]
        )

    def list_sections(self) -> list[str]:
        return list(self._sections)

    def read_section(self, name: str) -> Iterator[Arrays]:
        """Yield the entries in the order of their writes. An absent section has none."""
        if name not in self._sections:
            return
        for entry in msgspec.msgpack.decode(self._sections[name], type=list[_Entry]):
            content = self._file.get_stream(entry.offset, entry.byte_count).read_buffer(
                entry.byte_count
            )
            yield [np.ndarray(shape, dtype, content, start) for shape, dtype, start in entry.arrays]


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
    with pa.OSFile(os.fsencode(path)) as file:
        yield TaskFileReader(file)


def read_sections(paths: Sequence[Path], name: str) -> Iterator[Arrays]:
    """Yield the entries of the section name in each of the task files paths."""
    for path in paths:
        with open_task_file(path) as reader:
            yield from reader.read_section(name)
