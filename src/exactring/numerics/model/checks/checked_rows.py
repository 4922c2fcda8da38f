"""The few rows of a slice that another worker recomputes, and the records that carry them.

A record has all inputs of one row, so its checker needs neither the dataset nor the embedding
tables: int64 digest, int64 position, int32 sample weight, the levels, the bytes of the targets, and
the compute bytes of each embedding row.
"""

import numpy as np
from numba import types

from exactring.job.arrays import Bytes, Int8Array, Int32Array, Int64Array
from exactring.job.layout import Layout
from exactring.kernels.gemm import TILE_ROWS
from exactring.kernels.ir.memory import copy_bytes, get_address
from exactring.kernels.jit import compile_kernel, helper_kernel
from exactring.kernels.random import draw_bits
from exactring.kernels.signatures import BATCH_TYPES, describe_input
from exactring.numerics.model.statistics import (
    TRACE_BACKWARD_THREAD,
    TRACE_DIGEST,
    TRACE_FORWARD_THREAD,
)

MIN_ROWS_PER_THREAD, MAX_ROWS_PER_THREAD = 2, 4
_SAMPLES_PER_CHECKED_ROW = 512  # a checked row costs two forward passes
_DIGEST, _POSITION, _SAMPLE_WEIGHT, _LEVELS = 0, 8, 16, 20  # byte offsets in a record
_ROW_STRIDE = 2_654_435_761  # a prime above any row count, so its multiples visit each row once


def count_checked_rows(samples_per_thread: int) -> int:
    """Return how many of each thread's forward rows, and of its backward rows, are checked."""
    row_count = samples_per_thread // _SAMPLES_PER_CHECKED_ROW
    return min(max(row_count, MIN_ROWS_PER_THREAD), MAX_ROWS_PER_THREAD)


def count_record_bytes(layout: Layout, numeric_column_count: int) -> int:
    embedding_byte_count = int(layout.embedding_widths.sum())
    return _LEVELS + numeric_column_count + layout.target_byte_count + embedding_byte_count


@helper_kernel
def _choose_rows(
    key: int, thread_count: int, rows_per_thread: int, traces: Int64Array
) -> Int64Array:
    """Visit the rows in a scattered order, and take those of the threads that still lack rows.

    Further rows fill the last tile, where they cost no GEMM time.
    """
    row_count = len(traces)
    counts, is_chosen = np.zeros((2, thread_count), np.int64), np.zeros(row_count, np.bool_)
    first_row = np.int64(draw_bits(np.uint64(key), 0) % np.uint64(row_count))
    stride, chosen_count = _ROW_STRIDE % row_count, 0
    for is_filling in (False, True):
        row = first_row
        for _ in range(row_count):
            forward, backward = (
                traces[row, TRACE_FORWARD_THREAD],
                traces[row, TRACE_BACKWARD_THREAD],
            )
            if is_filling and chosen_count % TILE_ROWS == 0:
                break
            is_needed = min(counts[0, forward], counts[1, backward]) < rows_per_thread
            if not is_chosen[row] and (is_filling or is_needed):
                is_chosen[row] = True
                counts[0, forward] += 1
                counts[1, backward] += 1
                chosen_count += 1
            row += stride - (row_count if row + stride >= row_count else 0)
    return np.flatnonzero(is_chosen)


@compile_kernel(
    types.uint8[::1](
        *[types.int64] * 3,
        types.int64[::1],
        types.int64[:, ::1],
        *BATCH_TYPES,
        types.uint8[::1],
        *[types.int64[::1]] * 2,
    )
)
def select_rows(
    key: int,
    thread_count: int,
    rows_per_thread: int,
    positions: Int64Array,
    traces: Int64Array,
    levels: Int8Array,
    categories: Int32Array,
    labels: Bytes,
    sample_weights: Int32Array,
    storage: Bytes,
    table_offsets: Int64Array,
    table_widths: Int64Array,
) -> Bytes:
    """Return the records of rows_per_thread rows that each thread ran forward, and backward.

    A thread with fewer rows has all of them in the result. key selects among the others.
    """
    rows, level_count = _choose_rows(key, thread_count, rows_per_thread, traces), levels.shape[1]
    record_bytes = _LEVELS + level_count + labels.shape[1] + table_widths.sum()
    records = np.empty(len(rows) * record_bytes, np.uint8)
    for index, row in enumerate(rows):
        address = get_address(records, index * record_bytes)
        copy_bytes(address + _DIGEST, get_address(traces, (row, TRACE_DIGEST)), 8)
        copy_bytes(address + _POSITION, get_address(positions, row), 8)
        copy_bytes(address + _SAMPLE_WEIGHT, get_address(sample_weights, row), 4)
        copy_bytes(address + _LEVELS, get_address(levels, (row, 0)), level_count)
        address += _LEVELS + level_count
        copy_bytes(address, get_address(labels, (row, 0)), labels.shape[1])
        address += labels.shape[1]
        for table, width in enumerate(table_widths):
            offset = table_offsets[table] + categories[row, table] * width
            copy_bytes(address, get_address(storage, offset), width)
            address += width
    return records


@compile_kernel(
    types.void(
        describe_input(types.uint8, 2),
        *[types.int64[::1]] * 2,
        types.int8[:, ::1],
        types.uint8[:, ::1],
        types.int32[::1],
        types.uint8[::1],
        *[types.int64[::1]] * 2,
    )
)
def unpack_records(
    records: Bytes,
    digests: Int64Array,
    positions: Int64Array,
    levels: Int8Array,
    labels: Bytes,
    sample_weights: Int32Array,
    storage: Bytes,
    table_offsets: Int64Array,
    table_widths: Int64Array,
) -> None:
    """Write record i to index i of the other arrays, and to row i of each table in storage."""
    level_count = levels.shape[1]
    for row in range(len(records)):
        address = get_address(records, (row, 0))
        copy_bytes(get_address(digests, row), address + _DIGEST, 8)
        copy_bytes(get_address(positions, row), address + _POSITION, 8)
        copy_bytes(get_address(sample_weights, row), address + _SAMPLE_WEIGHT, 4)
        copy_bytes(get_address(levels, (row, 0)), address + _LEVELS, level_count)
        address += _LEVELS + level_count
        copy_bytes(get_address(labels, (row, 0)), address, labels.shape[1])
        address += labels.shape[1]
        for table, width in enumerate(table_widths):
            copy_bytes(get_address(storage, table_offsets[table] + row * width), address, width)
            address += width
