"""The embedding rows that a slice needs, for workers that fetch them instead of copying tables.

Such a worker stores the fetched rows of each table at the start of that table, in ascending order,
and renumbers the slice's categories to match. The model's kernels run unchanged. For example, the
categories 900, 7, 900 become 1, 0, 1, and the table starts with rows 7 and 900.
"""

from typing import NamedTuple

import numpy as np
from numba import types

from exactring.job.arrays import Bytes, Int32Array, Int64Array, SparseRows
from exactring.job.layout import Layout
from exactring.kernels.ir.memory import copy_bytes, get_address, prefetch
from exactring.kernels.jit import compile_kernel
from exactring.kernels.signatures import describe_input
from exactring.numerics.checksummed_arrays import sum_words
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.optimizers.coefficients import Coefficients
from exactring.numerics.optimizers.update import (
    COLUMN_COUNT,
    COMMITTED_OFFSET,
    ROW_CHUNK,
    ROW_OFFSET,
    ROW_VALUE_START,
    STATE_ARRAYS_TYPE,
    TENSOR,
    StateArrays,
    locate_rows,
)

_SAMPLE_BITS = 32  # a sort key is (category << _SAMPLE_BITS) + sample
_COMPUTE_SHIFT = Coefficients._fields.index("compute_shift")
_PREFETCH_ROW_DISTANCE = 16


class RowRequest(NamedTuple):
    rows: Int64Array  # sorted and unique, in the numbering that runs across all tables
    table_starts: Int64Array  # the index in rows of each table's first row, then len(rows)


def create_empty_request(layout: Layout) -> RowRequest:
    return RowRequest(np.empty(0, np.int64), np.zeros_like(layout.embedding_row_starts))


def renumber_categories(layout: Layout, categories: Int32Array) -> tuple[Int32Array, RowRequest]:
    """Replace each category by its index among its table's requested rows."""
    keys = _build_sort_keys(categories)
    keys.sort()
    categories, rows = np.empty(categories.shape, np.int32), np.empty(keys.size, np.int64)
    table_starts = np.zeros_like(layout.embedding_row_starts)
    if not _number_rows(keys, layout.embedding_row_starts, categories, rows, table_starts):
        cardinalities = np.diff(layout.embedding_row_starts)
        raise ValueError(f"a category is outside the cardinalities {cardinalities}")
    return categories, RowRequest(rows[: table_starts[-1]], table_starts)


def restore_row_numbers(layout: Layout, request: RowRequest, sums: SparseRows) -> SparseRows:
    """Undo the renumbering in the gradient sums of the slice that made request."""
    rows = _restore_rows(sums.rows, layout.embedding_row_starts, *request)
    return SparseRows(rows, sums.values)


def store_fetched_rows(
    layout: Layout, weights: ComputeWeights, request: RowRequest, values: Bytes
) -> None:
    """Write values, the compute bytes of request.rows, to the start of their tables."""
    offsets, widths = weights.embedding_offsets, layout.embedding_widths
    _store_tables(weights.storage, offsets, widths, request.table_starts, values)


def checksum_stored_rows(layout: Layout, weights: ComputeWeights, request: RowRequest) -> int:
    """Return the sum of the bytes that store_fetched_rows wrote for request, as they are now."""
    offsets, widths = weights.embedding_offsets, layout.embedding_widths
    return _sum_tables(weights.storage, offsets, widths, request.table_starts)


def read_compute_rows(layout: Layout, state: StateArrays, rows: Int64Array) -> Bytes:
    """Return the compute bytes of held rows, with any pending update."""
    row_table = np.empty((len(rows), 3), np.int64)
    value_count = locate_rows(state.placements, layout.embedding_chunk_row_starts, rows, row_table)
    if value_count < 0:
        raise ValueError(f"rows = {rows} must be ascending, unique and inside held chunks")
    values = np.empty(value_count, np.uint8)
    _round_rows(state, row_table, values)
    return values


@compile_kernel((describe_input(types.int32, 2),))
def _build_sort_keys(categories: Int32Array) -> Int64Array:
    sample_count, table_count = categories.shape
    keys = np.empty((table_count, sample_count), np.int64)
    for sample in range(sample_count):
        for table in range(table_count):
            keys[table, sample] = (np.int64(categories[sample, table]) << _SAMPLE_BITS) + sample
    return keys


@compile_kernel("b1(i8[:, ::1], i8[::1], i4[:, ::1], i8[::1], i8[::1])")
def _number_rows(
    keys: Int64Array,
    row_starts: Int64Array,
    categories: Int32Array,
    rows: Int64Array,
    table_starts: Int64Array,
) -> bool:
    """Fill the last three arrays from sorted keys; return false for a category out of range."""
    row_count = 0
    for table in range(len(keys)):
        previous_row = -1
        for key in keys[table]:
            row = row_starts[table] + (key >> _SAMPLE_BITS)
            if not row_starts[table] <= row < row_starts[table + 1]:
                return False
            row_count += row != previous_row
            rows[row_count - 1] = previous_row = row
            categories[key & (1 << _SAMPLE_BITS) - 1, table] = row_count - 1 - table_starts[table]
        table_starts[table + 1] = row_count
    return True


@compile_kernel("i8[::1](i8[::1], i8[::1], i8[::1], i8[::1])")
def _restore_rows(
    rows: Int64Array, row_starts: Int64Array, requested_rows: Int64Array, table_starts: Int64Array
) -> Int64Array:
    restored, table = np.empty_like(rows), 0
    for index, row in enumerate(rows):
        while row_starts[table + 1] <= row:
            table += 1
        request_index = table_starts[table] + row - row_starts[table]
        assert request_index < table_starts[table + 1], "a gradient row was not requested"
        restored[index] = requested_rows[request_index]
    return restored


@compile_kernel("void(u1[::1], i8[::1], i8[::1], i8[::1], u1[::1])")
def _store_tables(
    storage: Bytes, offsets: Int64Array, widths: Int64Array, table_starts: Int64Array, values: Bytes
) -> None:
    start = 0
    for table, width in enumerate(widths):
        byte_count = (table_starts[table + 1] - table_starts[table]) * width
        assert start + byte_count <= len(values), "values is shorter than the requested rows"
        copy_bytes(get_address(storage, offsets[table]), get_address(values, start), byte_count)
        start += byte_count


@compile_kernel("i8(u1[::1], i8[::1], i8[::1], i8[::1])")
def _sum_tables(
    storage: Bytes, offsets: Int64Array, widths: Int64Array, table_starts: Int64Array
) -> int:
    total = 0
    for table, width in enumerate(widths):
        byte_count = (table_starts[table + 1] - table_starts[table]) * width
        total += sum_words(storage[offsets[table] : offsets[table] + byte_count])
    return total


@compile_kernel(types.void(STATE_ARRAYS_TYPE, types.int64[:, ::1], types.uint8[::1]))
def _round_rows(state: StateArrays, row_table: Int64Array, values: Bytes) -> None:
    """Round to nearest with ties upward, like quantization.to_compute_bytes."""
    words, placements, coefficient_table = state.words, state.placements, state.coefficient_table
    for index in range(len(row_table)):
        ahead = min(index + _PREFETCH_ROW_DISTANCE, len(row_table) - 1)
        offset = placements[row_table[ahead, ROW_CHUNK], COMMITTED_OFFSET]
        prefetch(get_address(words, offset + row_table[ahead, ROW_OFFSET]))
        chunk, start = row_table[index, ROW_CHUNK], row_table[index, ROW_VALUE_START]
        offset = placements[chunk, COMMITTED_OFFSET] + row_table[index, ROW_OFFSET]
        shift = coefficient_table[placements[chunk, TENSOR], _COMPUTE_SHIFT]
        for column in range(placements[chunk, COLUMN_COUNT]):
            master = words[np.uint64(offset + column)]
            values[np.uint64(start + column)] = (master + (1 << shift >> 1)) >> shift
