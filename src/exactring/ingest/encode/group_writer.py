"""Cutting a stream of rows at the boundaries of the groups in which format 4 hashes them."""

import itertools
from collections.abc import Callable
from functools import partial
from typing import BinaryIO, NamedTuple

import msgspec
import numpy as np

from exactring.datasets import key_files
from exactring.datasets.manifest import INDEX_NAME, RECORDS_NAME, get_keys_name
from exactring.datasets.pages import PageLayout, seal_groups
from exactring.ingest.encode.key_bounds import compute_key_bounds
from exactring.job.arrays import Bytes, Int64Array

_LINE_FEED = 10


class GroupedFile(NamedTuple):
    """A file with one row for each record. Its index has one entry for each group of rows."""

    name: str
    index_name: str
    group_row_count: int
    row_bytes: int | None  # None for lines
    # Takes rows and the offsets of their groups, and returns the stored bytes and index entries.
    seal_groups: Callable[[Bytes, Int64Array], tuple[Bytes, bytes]]


class Fragment(msgspec.Struct, frozen=True):
    """Consecutive rows that are not written yet, because they do not fill a group."""

    first_index: int
    content: bytes


def list_grouped_files(layout: PageLayout, key_column_count: int) -> list[GroupedFile]:
    """Return the file of the records, and then those of the key columns."""
    seal_records = partial(_seal_records, layout)
    return [
        GroupedFile(
            RECORDS_NAME, INDEX_NAME, layout.group_record_count, layout.record_bytes, seal_records
        ),
        *(
            GroupedFile(
                get_keys_name(index),
                key_files.get_key_index_name(index),
                key_files.BLOCK_RECORD_COUNT,
                None,
                _seal_lines,
            )
            for index in range(key_column_count)
        ),
    ]


class GroupWriter:
    """Writes the whole groups among the rows from first_index on to output."""

    def __init__(self, file: GroupedFile, output: BinaryIO, first_index: int) -> None:
        self._file, self._output = file, output
        self._pending: list[Bytes] = []
        self._pending_index = self.next_index = first_index
        self.head = Fragment(first_index, b"")  # the rows before the first whole group
        self.index_entries = bytearray()

    def add_rows(self, content: Bytes) -> None:
        if (row_bytes := self._file.row_bytes) is None:
            offsets = np.concatenate([[0], np.flatnonzero(content == _LINE_FEED) + 1])
        else:
            offsets = np.arange(0, len(content) + 1, row_bytes)
        size = self._file.group_row_count
        boundaries = offsets[-self.next_index % size :: size]
        self.next_index += len(offsets) - 1
        if len(boundaries) == 0:
            self._pending.append(content)
            return
        first = np.concatenate([*self._pending, content[: boundaries[0]]])
        if self._pending_index % size:
            self.head = Fragment(self._pending_index, first.tobytes())
        else:
            self._write_groups(first, np.array([0, len(first)]))
        self._write_groups(content[boundaries[0] : boundaries[-1]], boundaries - boundaries[0])
        self._pending = [content[boundaries[-1] :]]
        self._pending_index = self.next_index - self.next_index % size

    def get_tail(self) -> Fragment:
        """Return the rows after head and after the last whole group."""
        return Fragment(self._pending_index, b"".join(rows.data for rows in self._pending))

    def finish_file(self) -> None:
        """Write the tail as the file's last group. Rows of a fixed size are filled with zeros."""
        padding_bytes = -self.next_index % self._file.group_row_count * (self._file.row_bytes or 0)
        content = np.concatenate([*self._pending, np.zeros(padding_bytes, np.uint8)])
        self._write_groups(content, np.array([0, len(content)]))

    def _write_groups(self, content: Bytes, boundaries: Int64Array) -> None:
        if len(content) > 0:
            stored, entries = self._file.seal_groups(content, boundaries)
            self._output.write(stored.data)
            self.index_entries += entries


def _seal_records(layout: PageLayout, records: Bytes, _: Int64Array) -> tuple[Bytes, bytes]:
    pages, roots = seal_groups(layout, records)
    return pages, roots.tobytes()


def _seal_lines(lines: Bytes, boundaries: Int64Array) -> tuple[Bytes, bytes]:
    blocks = (lines[start:stop].data for start, stop in itertools.pairwise(boundaries))
    pairs = zip(blocks, compute_key_bounds(lines, boundaries).astype("<i8"), strict=True)
    return lines, b"".join(key_files.describe_block(x) + bounds.tobytes() for x, bounds in pairs)
