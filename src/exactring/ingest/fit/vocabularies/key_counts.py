"""Exact counts of the keys of all columns in bounded memory, and the vocabularies they select."""

import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing
from itertools import pairwise
from pathlib import Path
from typing import BinaryIO, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.engines.parallel import OrderedPool
from exactring.engines.shared_files import worker_files
from exactring.errors import InputError
from exactring.ingest.features import Features
from exactring.ingest.sources.chunk import Column, convert_to_numpy
from exactring.ingest.sources.lines import get_text_buffers
from exactring.ingest.values.key_tables import KeyTable
from exactring.ingest.values.text import build_text_array, encode_texts
from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.kernels.jit import compile_kernel
from exactring.system.files import open_output

MAX_PENDING_KEY_COUNT = 1 << 19
_REMOTE_PENDING_FACTOR = 4  # on a cluster, a spill costs network traffic
PARTITION_COUNT = 16
_MAX_WHOLE_READ_BYTES = 16 << 20
_SCHEMA = pa.schema({"key": pa.large_string(), "column": pa.int32(), "count": pa.int64()})
_READ_OPTIONS = pa.ipc.IpcReadOptions(use_threads=False)


@compile_kernel(
    "void(int32[::1], Array(int64, 1, 'C', readonly=True), Array(int64, 1, 'C', readonly=True),"
    " int64[::1])"
)
def _add_counts(
    indices: Int32Array, offsets: Int64Array, counts: Int64Array, totals: Int64Array
) -> None:
    """The empty key is missing, and keeps a total of 0."""
    for row in range(len(indices)):
        totals[np.uint32(indices[row])] += counts[row] * (offsets[row] < offsets[row + 1])


class _Totals:
    def __init__(self) -> None:
        self.table, self._counts = KeyTable(), np.zeros(0, np.int64)

    def add_counts(self, counts: pa.RecordBatch) -> None:
        keys, columns, added = counts["key"], *map(convert_to_numpy, counts.columns[1:])
        indices = self.table.add_keys(keys, columns)
        if len(self._counts) < len(self.table):
            self._counts = np.pad(self._counts, (0, len(self.table)))
        _add_counts(indices, get_text_buffers(keys)[0], added, self._counts)

    def list_partitions(self, seed: int, partition_count: int) -> list[pa.RecordBatch]:
        order, bounds = self.table.partition_keys(seed, partition_count)
        totals = self._counts.take(order)
        counts = build_counts(*self.table.list_keys(order), totals)
        parts = ((counts[start:stop], totals[start:stop]) for start, stop in pairwise(bounds))
        return [part if sums.all() else part.filter(sums > 0) for part, sums in parts]


class KeyCounter:
    """Spills partial counts to files named after spill_path, partitioned by key.

    A counter of the next depth sums a partition, and partitions it again if it is too large. The
    methods that add are thread-safe.
    """

    def __init__(self, spill_path: Path, depth: int = 0) -> None:
        self._paths = [Path(f"{spill_path}-{index}") for index in range(PARTITION_COUNT)]
        self._depth = depth
        self._pending_lock, self._spill_lock = threading.Lock(), threading.Lock()
        self._pending, self._limit = _Totals(), MAX_PENDING_KEY_COUNT
        if worker_files.get() is not None:
            self._limit *= _REMOTE_PENDING_FACTOR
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
            self._pending.add_counts(counts)
            if len(self._pending.table) < self._limit:
                return
            full, self._pending = self._pending, _Totals()
        self._write_partitions(full.list_partitions(self._depth, PARTITION_COUNT))

    def _spill_pending(self) -> None:
        totals, self._pending = self._pending, _Totals()
        self._write_partitions(totals.list_partitions(self._depth, PARTITION_COUNT))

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
        if not self._writers:
            totals, self._pending = self._pending, _Totals()
            return [totals.list_partitions(self._depth, 1)]
        self._spill_pending()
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


@compile_kernel(
    "void(Array(int64, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True), uint64[::1])"
)
def _read_prefixes(offsets: Int64Array, content: Bytes, prefixes: np.ndarray) -> None:
    """Read as a big-endian number the 8 bytes after those that all texts start with."""
    common_size = offsets[1] - offsets[0]
    for row in range(len(prefixes)):
        limit, common_size = min(common_size, offsets[row + 1] - offsets[row]), 0
        while common_size < limit:
            if content[offsets[row] + common_size] != content[offsets[0] + common_size]:
                break
            common_size += 1
    for row in range(len(prefixes)):
        prefix = 0
        for offset in range(offsets[row] + common_size, offsets[row] + common_size + 8):
            byte = content[np.uint64(offset)] if offset < offsets[row + 1] else 0
            prefix = prefix << 8 | int(np.int64(byte))
        prefixes[row] = prefix


def keep_most_frequent(counts: pa.Table, max_key_count: int) -> pa.Table:
    """Return the max_key_count first keys by falling count, then by UTF-8 bytes.

    NumPy sorts numbers several times as fast as Arrow sorts texts, which only decides the ties.
    """
    if len(counts := counts.combine_chunks()) == 0:
        return counts
    keys, prefixes = counts["key"].chunk(0), np.empty(len(counts), np.uint64)
    _read_prefixes(*get_text_buffers(keys), prefixes)
    order = np.argsort(prefixes)
    is_tie = np.pad(np.diff(prefixes.take(order)) == 0, 1)
    tied = order[is_tied := is_tie[1:] | is_tie[:-1]]
    order[is_tied] = tied[convert_to_numpy(pc.sort_indices(keys.take(tied)))]
    totals = convert_to_numpy(counts["count"].chunk(0)).take(order)
    ranks = np.argsort(~np.minimum(totals, 0xFFFF).astype(np.uint16), kind="stable")  # by radix
    largest = ranks[: np.count_nonzero(totals >= 0xFFFF)]
    largest[:] = largest[np.argsort(-totals[largest], kind="stable")]
    return counts.take(order.take(ranks[:max_key_count]))
