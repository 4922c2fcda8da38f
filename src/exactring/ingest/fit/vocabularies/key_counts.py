"""Exact counts of the keys of all columns in bounded memory, and the vocabularies they select."""

import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from typing import BinaryIO, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.ingest.features import Features
from exactring.ingest.fit.vocabularies.vocabulary import assign_partitions, index_keys
from exactring.ingest.sources.chunk import Column, convert_to_numpy
from exactring.ingest.sources.lines import get_text_buffers
from exactring.ingest.values.text import build_text_array, encode_texts
from exactring.job.arrays import Int32Array, Int64Array
from exactring.system.files import open_output

MAX_PENDING_KEY_COUNT = 1 << 18
_MAX_PENDING_BATCH_COUNT = 256
PARTITION_COUNT = 16
_MAX_WHOLE_READ_BYTES = 16 << 20
_SCHEMA = pa.schema({"key": pa.large_string(), "column": pa.int32(), "count": pa.int64()})
_READ_OPTIONS = pa.ipc.IpcReadOptions(use_threads=False)


class KeyCounter:
    """Spills partial counts to files named after spill_path, partitioned by key.

    A counter of the next depth sums a partition, and partitions it again if it is too large. The
    methods that add are thread-safe.
    """

    def __init__(self, spill_path: Path, depth: int = 0) -> None:
        self._paths = [Path(f"{spill_path}-{index}") for index in range(PARTITION_COUNT)]
        self._depth = depth
        self._pending_lock, self._spill_lock = threading.Lock(), threading.Lock()
        self._pending: list[pa.RecordBatch] = []
        self._files = ExitStack()
        self._writers: list[BinaryIO] = []

    def close(self) -> None:
        self._files.close()

    def export_state(self) -> None:
        """Move all counts to the files, which are the state."""
        self._spill_pending()
        for writer in self._writers:
            writer.flush()

    def import_state(self, _: None) -> None:
        self._writers = [self._files.enter_context(open_output(path, "ab")) for path in self._paths]

    def add_features(self, features: Features) -> None:
        counts = features.key_counts.astype(np.int64)
        self.add_counts(build_counts(features.keys, features.key_columns, counts))

    def add_counts(self, counts: pa.RecordBatch) -> None:
        with self._pending_lock:
            self._pending.append(counts)
            row_count = sum(map(len, self._pending))
            if row_count < MAX_PENDING_KEY_COUNT and len(self._pending) < _MAX_PENDING_BATCH_COUNT:
                return
            full, self._pending = self._pending, []
        merged = _merge_counts(full)  # outside the lock, so that other threads go on
        if 2 * merged.num_rows > MAX_PENDING_KEY_COUNT:
            self._spill_counts(merged)
        else:
            with self._pending_lock:
                self._pending.append(merged)

    def _spill_pending(self) -> None:
        counts, self._pending = _merge_counts(self._pending), []
        self._spill_counts(counts)

    def _spill_counts(self, counts: pa.RecordBatch) -> None:
        columns = convert_to_numpy(counts["column"])
        partitions = assign_partitions(counts["key"], columns, self._depth, PARTITION_COUNT)
        self._write_partitions(split_counts(counts, partitions, PARTITION_COUNT))

    def _write_partitions(self, parts: list[pa.RecordBatch]) -> None:
        messages = [part.serialize() for part in parts]
        with self._spill_lock:
            for path in self._paths[len(self._writers) :]:
                self._writers.append(self._files.enter_context(open_output(path, "wb")))
                self._writers[-1].write(_SCHEMA.serialize())  # an Arrow stream without its end
            for writer, message in zip(self._writers, messages, strict=True):
                writer.write(message)

    def list_partitions(self) -> list[Iterable[pa.RecordBatch]]:
        """End the counting. Each partition yields the totals of its keys, and may be lazy."""
        counts, self._pending = _merge_counts(self._pending), []
        if not self._writers:
            return [[counts]]
        self._spill_counts(counts)
        self.close()
        return [self._sum_partition(path) for path in self._paths]

    def _sum_partition(self, path: Path) -> Iterator[pa.RecordBatch]:
        with closing(KeyCounter(path, self._depth + 1)) as counter:
            with pa.OSFile(str(path)) as file:
                reader = pa.ipc.open_stream(file, options=_READ_OPTIONS)
                is_small = file.size() <= _MAX_WHOLE_READ_BYTES  # then the GIL is released once
                for counts in reader.read_all().to_batches() if is_small else reader:
                    counter.add_counts(counts)
            if self._depth > 0:  # a checkpoint may still need the others
                path.unlink()
            for partition in counter.list_partitions():
                yield from partition


class CountedKeys(NamedTuple):
    frequent: pa.Table  # includes the vocabulary
    distinct_count: int
    value_count: int


def select_frequent_keys(
    counter: KeyCounter,
    column_count: int,
    min_count: int,
    max_key_count: int,
    pool: OrderedPool,
    inspect_keys: Callable[[pa.Array, Int32Array], None],
) -> list[CountedKeys]:
    """Return for each column the candidates for its vocabulary that occur min_count times.

    inspect_keys receives every distinct key once, with its column.
    """
    kept: list[list[pa.RecordBatch]] = [[] for _ in range(column_count)]
    kept_counts, distinct_counts, value_counts = np.zeros((3, column_count), np.int64)
    lock = threading.Lock()

    def add_partition(partition: Iterable[pa.RecordBatch]) -> None:
        for totals in partition:
            columns, counts = convert_to_numpy(totals["column"]), convert_to_numpy(totals["count"])
            inspect_keys(totals["key"], columns)
            is_frequent = counts >= min_count
            parts = split_counts(totals.filter(is_frequent), columns[is_frequent], column_count)
            sums = sum_groups(columns, counts, column_count)
            sizes = np.bincount(columns, minlength=column_count)
            with lock:
                distinct_counts[:] += sizes
                value_counts[:] += sums
                for column, part in enumerate(parts):
                    kept[column] += [part] if len(part) > 0 else []
                    kept_counts[column] += len(part)
                    if kept_counts[column] > 2 * max_key_count:
                        table = keep_most_frequent(build_table(kept[column]), max_key_count)
                        kept[column], kept_counts[column] = table.to_batches(), len(table)

    list(pool.map_items(add_partition, counter.list_partitions()))
    columns = map(build_table, kept), distinct_counts.tolist(), value_counts.tolist()
    return list(map(CountedKeys, *columns))


def build_counts(keys: pa.Array, columns: Int32Array, counts: Int64Array) -> pa.RecordBatch:
    return pa.record_batch([keys, columns, counts], _SCHEMA)


def count_valid_keys(column: Column) -> tuple[pa.Array, Int64Array]:
    """Return keys, which may repeat, and their counts. A cell that is no text has no key."""
    try:
        keys, codes = encode_texts(column)
    except InputError:
        if len(column.cells) == 1:
            return build_text_array([]), np.zeros(0, np.int64)
        halves = np.array_split(np.arange(len(column.cells)), 2)
        parts, counts = zip(*(count_valid_keys(column.take_rows(x)) for x in halves), strict=True)
        return pa.concat_arrays(parts), np.concatenate(counts)
    is_valid = convert_to_numpy(keys.is_valid())
    return keys.filter(is_valid), np.bincount(codes, minlength=len(keys))[is_valid]


def build_table(parts: list[pa.RecordBatch]) -> pa.Table:
    return pa.Table.from_batches(parts, _SCHEMA)


def _merge_counts(parts: list[pa.RecordBatch]) -> pa.RecordBatch:
    """Return the total of each key, except for the missing ones."""
    texts, columns, counts = (cells.combine_chunks() for cells in build_table(parts).columns)
    _, first_rows = index_keys(texts, convert_to_numpy(columns))
    totals = sum_groups(first_rows, convert_to_numpy(counts), len(texts))
    is_kept = np.logical_and(totals, np.diff(get_text_buffers(texts)[0]))
    return build_counts(texts, columns, totals).filter(is_kept)


def sum_groups(groups: np.ndarray, counts: Int64Array, group_count: int) -> Int64Array:
    """The sums are exact below 2**53. Unlike np.add.at, np.bincount releases the GIL."""
    return np.bincount(groups, counts, group_count).astype(np.int64)


def split_counts(
    counts: pa.RecordBatch, groups: np.ndarray, group_count: int
) -> list[pa.RecordBatch]:
    counts = counts.take(np.argsort(groups.astype(np.int16), kind="stable"))
    sizes = np.bincount(groups, minlength=group_count)
    starts = np.cumsum(sizes) - sizes
    return list(map(counts.slice, starts.tolist(), sizes.tolist()))


def keep_most_frequent(counts: pa.Table, max_key_count: int) -> pa.Table:
    """Return the max_key_count first keys by falling count, then by UTF-8 bytes."""
    counts = counts.combine_chunks()
    order = pc.sort_indices(counts, [("count", "descending"), ("key", "ascending")])
    return counts.take(order[:max_key_count])
