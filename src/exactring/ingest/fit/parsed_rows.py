"""A chunk with all its cells interpreted, and the files that keep it between the two passes."""

import os
import shutil
import threading
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from exactring.ingest.features import Features
from exactring.ingest.sources.chunk import Mask, ReadCursor
from exactring.ingest.sources.lines import get_text_buffers
from exactring.job.arrays import Bytes, Int32Array
from exactring.system.resources import read_available_memory_bytes

# Beyond the page cache, a slow disk would cost more than parsing again (journal/prepare.md).
MAX_CACHE_BYTES = read_available_memory_bytes() // 4
_ALIGNMENT_BYTES = 8


class ParsedRows(NamedTuple):
    first_index: int
    is_included: Mask
    features: Features  # of the included rows, like labels and weights
    labels: Bytes
    weights: Int32Array
    key_lines: list[Bytes]  # for each key column, a line for every row


class RowCache:
    """Saves the last pass from parsing the input again. Thread-safe.

    It deletes its files and stops above MAX_CACHE_BYTES, or half of the free disk space.
    """

    def __init__(self, directory: Path, is_enabled: bool) -> None:
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        self._directory = directory
        self._lock = threading.Lock()
        self._remaining_bytes = (
            min(MAX_CACHE_BYTES, shutil.disk_usage(directory).free // 2) if is_enabled else -1
        )
        self._cursors: dict[int, ReadCursor] = {}

    def add_rows(self, rows: ParsedRows, cursor: ReadCursor) -> None:
        if self._remaining_bytes < 0:
            return
        parts = _serialize_rows(rows)
        is_stored = _write_file(self._get_path(rows.first_index), parts)
        with self._lock:
            self._remaining_bytes = (
                self._remaining_bytes - sum(map(len, parts)) if is_stored else -1
            )
            self._cursors[rows.first_index] = cursor
        if self._remaining_bytes < 0:
            shutil.rmtree(self._directory, ignore_errors=True)

    def list_chunks(self) -> list[tuple[int, ReadCursor]] | None:
        """Return the first index and cursor of every chunk in order, or None if one is absent."""
        return sorted(self._cursors.items()) if self._remaining_bytes >= 0 else None

    def remove_rows(self, first_index: int) -> ParsedRows:
        path = self._get_path(first_index)
        with pa.OSFile(str(path)) as file:
            content = np.frombuffer(file.read_buffer(), np.uint8)
        path.unlink()
        return _deserialize_rows(first_index, content)

    def _get_path(self, first_index: int) -> Path:
        return self._directory / str(first_index)


def _write_file(path: Path, parts: list[Bytes]) -> bool:
    """Return False on a failure, such as a quota that the free space does not show."""
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
        try:
            return os.writev(descriptor, [part.data for part in parts]) == sum(map(len, parts))
        finally:
            os.close(descriptor)
    except OSError:
        return False


def _serialize_rows(rows: ParsedRows) -> list[Bytes]:
    """Return the array count and the byte count of each as int64, then the aligned arrays."""
    values, codes, keys, key_columns, key_counts, extremes = rows.features
    arrays = [np.array([len(values), len(codes)]), rows.is_included, rows.labels, rows.weights]
    arrays += [values, codes, key_columns, key_counts, extremes]
    arrays += [*get_text_buffers(keys), *rows.key_lines]
    parts = [np.array([len(arrays), *(array.nbytes for array in arrays)], np.int64).view(np.uint8)]
    for array in arrays:
        padding = np.zeros(-array.nbytes % _ALIGNMENT_BYTES, np.uint8)
        parts += [array.reshape(-1).view(np.uint8), padding]
    return parts


def _deserialize_rows(first_index: int, content: Bytes) -> ParsedRows:
    words = content.view(np.int64)
    sizes = words[1 : 1 + words[0]]
    arrays, offset = [], words.itemsize + sizes.nbytes
    for size in sizes.tolist():
        arrays.append(content[offset : offset + size])
        offset += size + -size % _ALIGNMENT_BYTES
    shape, is_included, labels, weights, values, codes, key_columns, *arrays = arrays
    key_counts, extremes, offsets, texts, *key_lines = arrays
    numeric_count, categorical_count = shape.view(np.int64)
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(texts)]
    features = Features(
        values.view(np.float32).reshape(numeric_count, len(labels)),
        codes.view(np.int32).reshape(categorical_count, len(labels)),
        pa.Array.from_buffers(pa.large_string(), len(key_columns.view(np.int32)), buffers),
        key_columns.view(np.int32),
        key_counts.view(np.int32),
        extremes.view(np.float64).reshape(2, numeric_count),
    )
    return ParsedRows(
        first_index, is_included.view(np.bool_), features, labels, weights.view(np.int32), key_lines
    )
