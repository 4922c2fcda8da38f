"""Selecting, summing, checksumming and encoding sets of embedding rows."""

import struct
from typing import Any

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import Bytes, Int64Array, SparseRows
from exactring.job.layout import Layout
from exactring.kernels.jit import compile_kernel, inline_kernel
from exactring.kernels.random import draw_bits
from exactring.step.codec import packing
from exactring.step.rows.routes import Mask
from exactring.transport.errors import MalformedFrame

_PREFIX = struct.Struct("<QQ")  # row count, bytes of the packed row gaps
_VALUE_TYPES = ("int64", "uint8")
_NO_ROW = np.iinfo(np.int64).max
_NO_COUNTS = np.empty(0, np.int64)


class RowCodec:
    """Operations on SparseRows of int64 sums or counts, or of uint8 differences or weights.

    A mask has one flag per embedding chunk.
    """

    def __init__(self, layout: Layout, has_counts: bool = False) -> None:
        """If has_counts, each row has one value instead of one per column of its table."""
        first = layout.dense_chunk_count
        self._chunk_starts = layout.embedding_chunk_row_starts.astype(np.int64)
        self._chunk_widths = np.ascontiguousarray(layout.chunk_table[first:, 4])
        self._table_starts = layout.embedding_row_starts.astype(np.int64)
        self._table_widths = layout.embedding_widths
        if has_counts:
            self._chunk_widths = np.ones_like(self._chunk_widths)
            self._table_widths = np.ones_like(self._table_widths)
        self._chunk_value_counts = np.diff(self._chunk_starts) * self._chunk_widths
        column_count = int(self._table_widths.max(initial=0))
        self._column_keys = _draw_column_keys(column_count)

    def select(self, rows: SparseRows, mask: Mask) -> SparseRows:
        if not len(rows.rows):
            return rows
        return SparseRows(*_select_rows(*rows, mask, self._chunk_starts, self._chunk_widths))

    def look_up(self, known: SparseRows, rows: Int64Array) -> SparseRows:
        """Return the uint8 values of rows, which are a sorted subset of known.rows."""
        if len(rows) == len(known.rows):
            return known
        return SparseRows(rows, _look_up_rows(*known, rows, self._table_starts, self._table_widths))

    def count_values(self, rows: Int64Array) -> int:
        return _count_values(rows, self._table_starts, self._table_widths)

    def add(self, parts: list[SparseRows]) -> SparseRows:
        filled = [part for part in parts if len(part.rows)]
        if len(filled) < 2:
            return (filled or parts)[0]
        rows, values = (np.concatenate(arrays) for arrays in zip(*filled, strict=True))
        counts = np.array([(len(part.rows), len(part.values)) for part in filled], np.int64)
        return SparseRows(*_add_rows(rows, values, counts, self._table_starts, self._table_widths))

    def drop_zero_rows(self, differences: SparseRows) -> SparseRows:
        return SparseRows(*_drop_zero_rows(*differences, self._table_starts, self._table_widths))

    def compute_checksum(self, rows: SparseRows, counts: Int64Array = _NO_COUNTS) -> int:
        """Return a checksum that is linear in the values, however the rows are grouped.

        counts, if given, multiplies each row.
        """
        tables = self._table_starts, self._table_widths
        return _checksum_rows(*rows, counts, *tables, self._column_keys)

    def compute_payload_limit(self, mask: Mask) -> int:
        value_count = int(self._chunk_value_counts[mask].sum())
        return _PREFIX.size + 2 * packing.compute_packed_limit(value_count, 8)

    def encode(self, rows: SparseRows) -> Bytes:
        gaps = packing.pack_values(_compute_gaps(rows.rows))
        prefix = np.frombuffer(_PREFIX.pack(len(rows.rows), len(gaps)), np.uint8)
        return np.concatenate([prefix, gaps, packing.pack_values(rows.values)])

    def decode(self, payload: Bytes, mask: Mask, are_differences: bool) -> SparseRows:
        """Decode rows, which must lie in the chunks of mask."""
        if len(payload) < _PREFIX.size:
            raise MalformedFrame(f"a payload of {len(payload)} bytes has no row count")
        row_count, gap_bytes = _PREFIX.unpack_from(payload.data)
        values_start = _PREFIX.size + gap_bytes
        max_row_count = min(self._chunk_starts[-1], gap_bytes * packing.MAX_VALUES_PER_BYTE)
        if row_count > max_row_count or values_start > len(payload):
            raise MalformedFrame(f"row_count={row_count} or gap_bytes={gap_bytes} is too large")
        rows = np.empty(row_count, np.int64)
        packing.unpack_values(payload[_PREFIX.size : values_start], rows)
        value_count = _accumulate_gaps(rows, mask, self._chunk_starts, self._chunk_widths)
        if value_count < 0:
            raise MalformedFrame("rows are out of order or outside the frame's chunks")
        values: NDArray[Any] = np.empty(value_count, np.uint8 if are_differences else np.int64)
        packing.unpack_values(payload[values_start:], values)
        return SparseRows(rows, values)


def checksum_row_sums(layout: Layout, sums: SparseRows) -> int:
    """Return the same as RowCodec(layout).compute_checksum(sums)."""
    widths = layout.embedding_widths
    keys = _draw_column_keys(int(widths.max(initial=0)))
    return _checksum_rows(*sums, _NO_COUNTS, layout.embedding_row_starts, widths, keys)


@compile_kernel("uint64[::1](int64)")
def _draw_column_keys(column_count: int) -> NDArray[np.uint64]:
    keys = np.empty(column_count, np.uint64)
    for column in range(column_count):
        keys[column] = draw_bits(np.uint64(1), column) | np.uint64(1)
    return keys


@inline_kernel
def _find_row(rows: Int64Array, start: int, stop: int, row: int) -> int:
    """Return the first index in [start, stop) whose row is at least row, or stop."""
    while start < stop:
        middle = (start + stop) >> 1
        if rows[middle] < row:
            start = middle + 1
        else:
            stop = middle
    return start


@inline_kernel
def _copy(
    target: NDArray[Any], target_start: int, source: NDArray[Any], source_start: int, count: int
) -> None:
    # Unsigned indices spare the check for negative ones, so the loop vectorizes.
    for offset in range(count):
        target[np.uint64(target_start + offset)] = source[np.uint64(source_start + offset)]


@compile_kernel(
    [f"(int64[::1], {t}[::1], boolean[::1], int64[::1], int64[::1])" for t in _VALUE_TYPES]
)
def _select_rows(
    rows: Int64Array,
    values: NDArray[Any],
    mask: Mask,
    chunk_starts: Int64Array,
    chunk_widths: Int64Array,
) -> tuple[Int64Array, NDArray[Any]]:
    runs = np.empty((min(len(rows), len(mask)), 4), np.int64)
    run_count = row_total = value_total = index = value_index = chunk = 0
    while index < len(rows):
        while chunk_starts[chunk + 1] <= rows[index]:
            chunk += 1
        window_stop = min(len(rows), index + chunk_starts[chunk + 1] - chunk_starts[chunk])
        row_count = _find_row(rows, index, window_stop, chunk_starts[chunk + 1]) - index
        value_count = row_count * chunk_widths[chunk]
        if mask[chunk]:
            runs[run_count, 0], runs[run_count, 1] = index, row_count
            runs[run_count, 2], runs[run_count, 3] = value_index, value_count
            run_count, row_total, value_total = (
                run_count + 1,
                row_total + row_count,
                value_total + value_count,
            )
        index, value_index = index + row_count, value_index + value_count
    if row_total == len(rows):
        return rows, values
    selected_rows, selected_values = (
        np.empty(row_total, np.int64),
        np.empty(value_total, values.dtype),
    )
    index = value_index = 0
    for run in range(run_count):
        _copy(selected_rows, index, rows, runs[run, 0], runs[run, 1])
        _copy(selected_values, value_index, values, runs[run, 2], runs[run, 3])
        index, value_index = index + runs[run, 1], value_index + runs[run, 3]
    return selected_rows, selected_values


@compile_kernel(
    [f"(int64[::1], {t}[::1], int64[:, ::1], int64[::1], int64[::1])" for t in _VALUE_TYPES]
)
def _add_rows(
    rows: Int64Array,
    values: NDArray[Any],
    counts: Int64Array,
    table_starts: Int64Array,
    table_widths: Int64Array,
) -> tuple[Int64Array, NDArray[Any]]:
    """Merge concatenated sorted parts; counts has each part's row count and value count."""
    part_count = len(counts)
    heads, stops, value_heads = (
        np.empty(part_count, np.int64),
        np.empty(part_count, np.int64),
        np.empty(part_count, np.int64),
    )
    row_total = value_total = 0
    for part in range(part_count):
        heads[part], value_heads[part] = row_total, value_total
        row_total, value_total = row_total + counts[part, 0], value_total + counts[part, 1]
        stops[part] = row_total
    sum_rows, sums = np.empty_like(rows), np.empty_like(values)
    row_total = value_total = table = 0
    while True:
        first_part, first_row, second_row = 0, _NO_ROW, _NO_ROW
        for part in range(part_count):
            row = rows[heads[part]] if heads[part] < stops[part] else _NO_ROW
            second_row = min(second_row, max(row, first_row))
            if row < first_row:
                first_part, first_row = part, row
        if first_row == _NO_ROW:
            return sum_rows[:row_total], sums[:value_total]
        while table_starts[table + 1] <= first_row:
            table += 1
        width, head, value_head = table_widths[table], heads[first_part], value_heads[first_part]
        run_length = 1
        if row_total and sum_rows[row_total - 1] == first_row:
            for column in range(width):
                sums[np.uint64(value_total - width + column)] += values[
                    np.uint64(value_head + column)
                ]
        else:  # copy the whole run that no other part interrupts
            row_limit = min(second_row, table_starts[table + 1])
            while head + run_length < stops[first_part] and rows[head + run_length] < row_limit:
                run_length += 1
            _copy(sum_rows, row_total, rows, head, run_length)
            _copy(sums, value_total, values, value_head, run_length * width)
            row_total, value_total = row_total + run_length, value_total + run_length * width
        heads[first_part] += run_length
        value_heads[first_part] += run_length * width


@compile_kernel(
    [f"u8(i8[::1], {t}[::1], i8[::1], i8[::1], i8[::1], u8[::1])" for t in _VALUE_TYPES]
)
def _checksum_rows(
    rows: Int64Array,
    values: NDArray[Any],
    counts: Int64Array,
    table_starts: Int64Array,
    table_widths: Int64Array,
    column_keys: NDArray[np.uint64],
) -> int:
    checksum, table, start = np.uint64(0), 0, 0
    for index, row in enumerate(rows):
        while table_starts[table + 1] <= row:
            table += 1
        row_sum = np.uint64(0)
        for column in range(table_widths[table]):
            row_sum += np.uint64(values[np.uint64(start + column)]) * column_keys[column]
        row_sum *= np.uint64(counts[index] if len(counts) else 1)
        checksum += row_sum * (draw_bits(np.uint64(2), row) | np.uint64(1))
        start += table_widths[table]
    return checksum  # type: ignore[return-value]


@compile_kernel("int64(int64[::1], int64[::1], int64[::1])")
def _count_values(rows: Int64Array, table_starts: Int64Array, table_widths: Int64Array) -> int:
    value_count = start = 0
    for table, width in enumerate(table_widths):
        stop = _find_row(rows, start, len(rows), table_starts[table + 1])
        value_count, start = value_count + (stop - start) * width, stop
    return value_count


@compile_kernel("uint8[::1](int64[::1], uint8[::1], int64[::1], int64[::1], int64[::1])")
def _look_up_rows(
    known_rows: Int64Array,
    known_values: Bytes,
    rows: Int64Array,
    table_starts: Int64Array,
    table_widths: Int64Array,
) -> Bytes:
    values = np.empty(_count_values(rows, table_starts, table_widths), np.uint8)
    index = start = known_start = table = 0
    for row in known_rows:
        if index == len(rows):
            break
        while table_starts[table + 1] <= row:
            table += 1
        width = table_widths[table]
        if row == rows[index]:
            _copy(values, start, known_values, known_start, width)
            index, start = index + 1, start + width
        known_start += width
    assert index == len(rows), "rows is not a subset of known_rows"
    return values


@compile_kernel("(int64[::1], uint8[::1], int64[::1], int64[::1])")
def _drop_zero_rows(
    rows: Int64Array, values: Bytes, table_starts: Int64Array, table_widths: Int64Array
) -> tuple[Int64Array, Bytes]:
    kept_rows, kept_values = np.empty_like(rows), np.empty_like(values)
    row_total = value_total = table = start = 0
    for row in rows:
        while table_starts[table + 1] <= row:
            table += 1
        width, union = table_widths[table], 0
        for column in range(width):
            value = values[np.uint64(start + column)]
            kept_values[np.uint64(value_total + column)] = value
            union |= value
        kept_rows[row_total] = row
        row_total += union != 0
        value_total += width * (union != 0)
        start += width
    return kept_rows[:row_total], kept_values[:value_total]


@compile_kernel("int64[::1](int64[::1])")
def _compute_gaps(rows: Int64Array) -> Int64Array:
    """Return the counts of skipped rows, mapped so that their zigzag codes are the counts."""
    gaps, previous = np.empty_like(rows), -1
    for index, row in enumerate(rows):
        gap, previous = row - previous - 1, row
        gaps[index] = (gap >> 1) ^ -(gap & 1)
    return gaps


@compile_kernel("int64(int64[::1], boolean[::1], int64[::1], int64[::1])")
def _accumulate_gaps(
    rows: Int64Array, mask: Mask, chunk_starts: Int64Array, chunk_widths: Int64Array
) -> int:
    """Turn gaps into rows in place. Return the count of their values, or -1 if one is invalid."""
    row, chunk, value_count, row_limit = -1, 0, 0, chunk_starts[-1]
    for index in range(len(rows)):
        code = rows[index]
        if not -row_limit <= code <= row_limit:
            return -1
        row += 1 + ((code << 1) ^ (code >> 63))
        if row >= row_limit:
            return -1
        while chunk_starts[chunk + 1] <= row:
            chunk += 1
        if not mask[chunk]:
            return -1
        rows[index] = row
        value_count += chunk_widths[chunk]
    return value_count
