"""Sums the samples' embedding deltas by table row."""

from typing import NamedTuple

import numpy as np
from numba import types

from exactring.job.arrays import Int32Array, Int64Array, SparseRows
from exactring.job.layout import Layout
from exactring.kernels.buffers import allocate_arrays, round_up
from exactring.kernels.gemm import PANEL_WIDTH
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.memory import get_address, prefetch
from exactring.kernels.ir.vectors import load_lanes, store_wide_lanes
from exactring.kernels.jit import compile_kernel, helper_kernel
from exactring.kernels.parallel import parallel_kernel
from exactring.kernels.signatures import (
    Bytes2D,
    Int8s2D,
    Int32s1D,
    Int64s2D,
    Integer,
    describe_tuple,
)
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.kernels.threads import ThreadPool

_SAMPLE_BITS = 31  # a sort key is (embedding row << _SAMPLE_BITS) + sample; a row has 32 bits
_SAMPLE_MASK = (1 << _SAMPLE_BITS) - 1
_KEYS_PER_TASK = 65_536  # below this, starting a thread costs more than it saves
_MIN_PARALLEL_KEY_COUNT = 8192  # the same for a loop inside a kernel
_PREFETCH_KEY_DISTANCE = 16

MAX_SAMPLE_COUNT = 1 << _SAMPLE_BITS
NO_ROWS = SparseRows(np.empty(0, np.int64), np.empty(0, np.int64))


class EmbeddingDeltas(NamedTuple):
    """One row per sample, from the first panel with an embedding column; empty without tables."""

    mantissas: Int8s2D
    exponents: Int32s1D
    keys: Int64s2D  # [table, sample]
    gates: Bytes2D  # a single row: 1 in the embedding columns
    first_column: Integer  # the input of layer 0 that column 0 belongs to


@helper_kernel
def record_keys(
    keys: Int64Array, first_sample: int, categories: Int32Array, row_starts: Int64Array
) -> int:
    """Write the sort keys of a block, and return their checksum."""
    checksum = 0
    for table in range(len(keys)):
        for row in range(len(categories)):
            embedding_row = row_starts[table] + categories[row, table]
            key = (embedding_row << _SAMPLE_BITS) + first_sample + row
            keys[table, first_sample + row] = key
            checksum += key + (key >> 32)
    return checksum


@compile_kernel("UniTuple(i8, 2)(i8[:, ::1], i8, i8[::1])")
def _compute_checksums(keys: Int64Array, sample_count: int, values: Int64Array) -> tuple[int, int]:
    checksum = 0
    for table in range(len(keys)):
        for sample in range(sample_count):
            checksum += keys[table, sample] + (keys[table, sample] >> 32)
    return checksum, values.sum()


class EmbeddingGradients:
    """Holds the deltas of up to sample_capacity samples; they are smaller than their int64 sums."""

    def __init__(self, layout: Layout, pool: ThreadPool, sample_capacity: int) -> None:
        assert sample_capacity <= MAX_SAMPLE_COUNT
        self._layout, self._pool = layout, pool
        self.sample_capacity = sample_capacity
        widths = layout.embedding_widths
        numeric_size = layout.input_size - int(widths.sum())
        first_column = numeric_size - numeric_size % PANEL_WIDTH
        self._columns = numeric_size - first_column + np.cumsum(widths) - widths
        row_stride = round_up(layout.input_size - first_column, PANEL_WIDTH)
        self.bytes_per_sample = row_stride + 4 + 8 * len(widths)
        mantissas, exponents, self._keys, gates = allocate_arrays(
            [
                ((sample_capacity, row_stride), np.int8),
                ((sample_capacity,), np.int32),
                ((len(widths), sample_capacity), np.int64),
                ((1, row_stride), np.uint8),
            ]
        )
        gates[0, numeric_size - first_column : layout.input_size - first_column] = 1
        self.deltas = EmbeddingDeltas(mantissas, exponents, self._keys, gates, first_column)
        self._sums = NO_ROWS

    def sum_deltas(self, sample_count: int) -> SparseRows:
        """Return the sums of the first sample_count samples. The next call overwrites them."""
        table_count = len(self._keys)
        group_size = max(1, _KEYS_PER_TASK // sample_count)
        task_count = -(-table_count // group_size)

        def sort_keys(task_index: int) -> None:
            self._keys[
                task_index * group_size : (task_index + 1) * group_size, :sample_count
            ].sort()

        self._pool.run_tasks(sort_keys, task_count)
        widths = self._layout.embedding_widths
        starts = _find_table_starts(self._keys, sample_count, widths)
        sums = self._reserve_sums(*starts[-1].tolist())
        tables = self._columns, widths, starts
        _sum_tables(self._pool.get_thread_state_address(), self.deltas, sample_count, tables, *sums)
        return sums

    def compute_checksums(self, sample_count: int, sums: SparseRows) -> tuple[int, int]:
        """After sum_deltas, return the checksum of the keys that it used, and the total of sums."""
        return _compute_checksums(self._keys, sample_count, sums.values)

    def _reserve_sums(self, row_count: int, value_count: int) -> SparseRows:
        if row_count > len(self._sums.rows) or value_count > len(self._sums.values):
            # The counts vary from step to step, and fresh pages cost more than the sums.
            formats = [((count + count // 8,), np.int64) for count in (row_count, value_count)]
            self._sums = SparseRows(*allocate_arrays(formats))
        return SparseRows(self._sums.rows[:row_count], self._sums.values[:value_count])


def merge_row_sums(layout: Layout, parts: list[SparseRows]) -> SparseRows:
    """Return the sum of parts in new arrays."""
    rows = np.unique(np.concatenate([part.rows for part in parts]))
    row_starts, widths = layout.embedding_row_starts, layout.embedding_widths
    row_widths = np.repeat(widths, np.diff(np.searchsorted(rows, row_starts)))
    value_starts = np.concatenate([[0], np.cumsum(row_widths)])
    values = np.zeros(value_starts[-1], np.int64)
    for part in parts:
        _add_rows(np.searchsorted(rows, part.rows), part.values, value_starts, values)
    return SparseRows(rows, values)


@compile_kernel("void(i8[::1], i8[::1], i8[::1], i8[::1])")
def _add_rows(
    indices: Int64Array, addends: Int64Array, value_starts: Int64Array, values: Int64Array
) -> None:
    source = 0
    for index in indices:
        for target in range(value_starts[index], value_starts[index + 1]):
            values[target] += addends[source]
            source += 1


@compile_kernel("i8[:, ::1](i8[:, ::1], i8, i8[::1])")
def _find_table_starts(keys: Int64Array, sample_count: int, widths: Int64Array) -> Int64Array:
    """Return each table's first row and first value in the sums, and then their totals."""
    starts = np.zeros((len(keys) + 1, 2), np.int64)
    for table in range(len(keys)):
        count = 1
        for index in range(sample_count - 1):
            count += (keys[table, index] ^ keys[table, index + 1]) > _SAMPLE_MASK
        starts[table + 1, 0] = starts[table, 0] + count
        starts[table + 1, 1] = starts[table, 1] + count * widths[table]
    return starts


@parallel_kernel
def _sum_table(
    _thread_state_address: int,
    table: int,
    deltas: EmbeddingDeltas,
    sample_count: int,
    tables: tuple[Int64Array, Int64Array, Int64Array],
    rows: Int64Array,
    values: Int64Array,
) -> None:
    keys, mantissas, exponents = deltas.keys, deltas.mantissas, deltas.exponents
    columns, widths, starts = tables
    column, width = columns[table], widths[table]
    vector_width = width - width % LANE_COUNT
    row_count, start, previous_row = starts[table, 0], starts[table, 1] - width, -1
    for index in range(sample_count):
        later_key = keys[table, min(index + _PREFETCH_KEY_DISTANCE, sample_count - 1)]
        prefetch(get_address(mantissas, (later_key & _SAMPLE_MASK, column)))
        row, sample = keys[table, index] >> _SAMPLE_BITS, keys[table, index] & _SAMPLE_MASK
        add = row == previous_row
        if not add:
            rows[row_count] = previous_row = row
            row_count += 1
            start += width
        exponent = exponents[sample]
        for lane in range(0, vector_width, LANE_COUNT):
            lanes = load_lanes(mantissas, (sample, column + lane))
            store_wide_lanes(values, start + lane, lanes, exponent, 0, add)
        for lane in range(vector_width, width):
            value = np.int64(mantissas[sample, np.uint64(column + lane)]) << exponent
            target = np.uint64(start + lane)
            values[target] = values[target] + value if add else value


@compile_kernel(
    types.void(
        types.int64,
        describe_tuple(EmbeddingDeltas),
        types.int64,
        types.Tuple([types.int64[::1], types.int64[::1], types.int64[:, ::1]]),
        types.int64[::1],
        types.int64[::1],
    )
)
def _sum_tables(
    thread_state_address: int,
    deltas: EmbeddingDeltas,
    sample_count: int,
    tables: tuple[Int64Array, Int64Array, Int64Array],
    rows: Int64Array,
    values: Int64Array,
) -> None:
    """tables has their first columns in the deltas, their widths, and their starts in the sums."""
    if sample_count * len(deltas.keys) < _MIN_PARALLEL_KEY_COUNT:
        thread_state_address = NO_THREAD_STATE
    _sum_table(thread_state_address, len(deltas.keys), (deltas, sample_count, tables, rows, values))
