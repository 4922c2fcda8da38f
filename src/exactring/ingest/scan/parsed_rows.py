"""A chunk with all its cells interpreted, and the local file that spares parsing it again."""

import contextlib
import shutil
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from exactring.engines.task_files import Arrays, TaskFileReader, write_task_file
from exactring.ingest.features import Features
from exactring.ingest.sources.chunk import Mask
from exactring.ingest.sources.lines import export_texts, import_texts
from exactring.job.arrays import Int32Array
from exactring.system.resources import read_available_memory_bytes

# Beyond the page cache, a slow disk would cost more than parsing again (journal/prepare.md).
MAX_CACHE_BYTES = read_available_memory_bytes() // 4


class ParsedRows(NamedTuple):
    first_index: int
    is_included: Mask
    features: Features  # of the included rows, like targets and weights
    targets: np.ndarray  # as Batch.labels, but without the hazards
    weights: Int32Array
    keys: list[pa.Array]  # for each key file, a line for every row
    outcomes: Sequence[np.ndarray] = ()  # for hazards: the chunk's events as lines, and Outcomes


class CacheFullError(Exception):
    """Discards the file of write_row_cache."""


def compute_cache_budget(directory: Path) -> int:
    """Return the bytes that all cached rows in directory may have."""
    return min(MAX_CACHE_BYTES, shutil.disk_usage(directory).free // 2)


@contextlib.contextmanager
def write_row_cache(path: Path, max_bytes: int) -> Iterator[Callable[[ParsedRows], None]]:
    """Yield a thread-safe function that adds rows. The file appears only if it has them all."""
    remaining_bytes, is_complete = max_bytes, False

    def add_rows(rows: ParsedRows) -> None:
        nonlocal remaining_bytes
        try:
            if remaining_bytes > 0:
                writer.add_entries({str(rows.first_index): _export_rows(rows)})
                if rows.outcomes:
                    writer.add_entries({str(rows.first_index): list(rows.outcomes)})
        except OSError:  # such as a quota that the free space does not show
            remaining_bytes = 0
        if writer.byte_count > max_bytes:
            remaining_bytes = 0

    if max_bytes <= 0:
        yield lambda _: None
        return
    try:
        with write_task_file(path) as writer:
            yield add_rows
            is_complete = True
            if remaining_bytes <= 0:
                raise CacheFullError
    except (CacheFullError, OSError):
        if not is_complete:
            raise


def list_cached_indices(reader: TaskFileReader) -> list[int]:
    """Return the first index of each chunk, in order."""
    return sorted(map(int, reader.list_sections()))


def read_cached_rows(reader: TaskFileReader, first_index: int) -> ParsedRows:
    entries = reader.read_section(str(first_index))
    arrays, outcomes = next(entries), next(entries, ())
    is_included, targets, weights, values, codes, columns, counts, extremes, *rest = arrays
    texts, *keys = map(import_texts, rest[::2], rest[1::2])
    features = Features(values, codes, texts, columns, counts, extremes)
    # Callers keep the masks, and a view would keep all the arrays.
    return ParsedRows(first_index, is_included.copy(), features, targets, weights, keys, outcomes)


def _export_rows(rows: ParsedRows) -> Arrays:
    values, codes, texts, columns, counts, extremes = rows.features
    arrays = [
        rows.is_included,
        rows.targets,
        rows.weights,
        values,
        codes,
        columns,
        counts,
        extremes,
    ]
    return [*arrays, *(array for item in (texts, *rows.keys) for array in export_texts(item))]
