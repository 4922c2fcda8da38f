"""Splitting an ordinary CSV block and converting its plain numbers in one pass.

Arrow copies each cell into a text column, which another call then converts. For a block whose
lines all have the right field count and only simple quotes, this gives the same values with a
third of the work (journal/prepare.md). Any other block is left to Arrow.
"""

from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from exactring.ingest.sources.chunk import allocate_array
from exactring.ingest.sources.csv.blocks import Block
from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.kernels.ir.memory import copy_bytes, get_address
from exactring.kernels.jit import compile_kernel

# How a field is read. An INTEGER field must not have a decimal point.
SKIPPED, TEXT, INTEGER, FRACTION = range(4)
# What the cells of a number field showed.
_HAS_OTHER, _HAS_INTEGER, _HAS_POINT, _HAS_CERTAIN_POINT = 1, 2, 4, 8
_QUOTE, _LINE_FEED, _CARRIAGE_RETURN, _MINUS, _POINT, _ZERO, _NINE = b'"\n\r-.09'
_MAX_DIGIT_COUNT = 15  # then digits and power of ten are exact, and their quotient rounds once
_DIGIT_MASK = 2**59 - 1  # a longer number is not used, but must not overflow
_SHORT_BYTES, _TILE_ROW_COUNT = 16, 64
_POWERS_OF_TEN = np.array([float(10**exponent) for exponent in range(_MAX_DIGIT_COUNT + 1)])


@compile_kernel(
    "boolean(uint8[::1], int64, int64[::1], int64[::1], float64[:, ::1], int32[:, :, ::1],"
    " int64[::1])"
)
def _split_fields(
    content: Bytes,
    separator: int,
    modes: Int64Array,
    slots: Int64Array,
    values: NDArray[np.float64],
    spans: Int32Array,
    findings: Int64Array,
) -> bool:
    """Return whether content, which ends with a line end, is exactly the rows of values.

    slots has each field's index into values or spans. findings receives its _HAS flags.
    """
    index: Any = np.uint64(0)
    one, size = np.uint64(1), np.uint64(len(content))
    for row in range(values.shape[1]):
        for field in range(len(modes)):
            if index >= size:
                return False
            is_quoted = content[index] == _QUOTE
            index += np.uint64(is_quoted)
            start, mode = index, modes[field]
            if mode >= INTEGER:
                is_negative = content[index] == _MINUS
                index += np.uint64(is_negative)
                first, digits, fraction_count = index, 0, 0
                while _ZERO <= content[index] <= _NINE:
                    digits = (10 * digits + content[index] - _ZERO) & _DIGIT_MASK
                    index += one
                count, flags = np.int64(index - first), _HAS_INTEGER
                is_plain = count == 1 or (count > 1 and content[first] != _ZERO)
                if content[index] == _POINT:
                    index += one
                    while _ZERO <= content[index] <= _NINE:
                        digits = (10 * digits + content[index] - _ZERO) & _DIGIT_MASK
                        index += one
                        fraction_count += 1
                    is_plain &= (fraction_count > 0) & (mode == FRACTION)
                    is_certain = (fraction_count != 3) | (count > 3) | (content[first] == _ZERO)
                    is_certain &= content[index - one] != _ZERO  # -999.0 may be a sentinel
                    flags = _HAS_POINT | _HAS_CERTAIN_POINT * is_certain
                value = np.nan
                if is_plain and count + fraction_count <= _MAX_DIGIT_COUNT:
                    value = digits / _POWERS_OF_TEN[fraction_count]
                else:
                    flags = _HAS_OTHER * (index > start)
                values[slots[field], row] = -value if is_negative else value
                findings[field] |= flags
            parsed, terminator = index, _QUOTE if is_quoted else separator
            byte = content[index]
            while byte != terminator and byte != _LINE_FEED and byte != _CARRIAGE_RETURN:
                if byte == _QUOTE:
                    return False
                index += one
                byte = content[index]
            if mode == TEXT:
                spans[slots[field], row, 0], spans[slots[field], row, 1] = start, index
            elif index > parsed:
                findings[field] |= _HAS_OTHER
            if is_quoted:
                if byte != _QUOTE:
                    return False
                index += one
                byte = content[index]
            index += one
            if field + 1 < len(modes):
                if byte != separator:
                    return False
            elif byte == _CARRIAGE_RETURN:
                index += np.uint64(index < size and content[index] == _LINE_FEED)
            elif byte != _LINE_FEED:
                return False
    return bool(index == size)


@compile_kernel("void(uint8[::1], int32[:, :, ::1], int32[:, ::1], uint8[:, ::1], uint8[::1])")
def _gather_texts(
    content: Bytes, spans: Int32Array, offsets: Int32Array, validity: Bytes, texts: Bytes
) -> None:
    """Each column starts at its first offset, and is followed by _SHORT_BYTES unused bytes."""
    for first_row in range(0, spans.shape[1], _TILE_ROW_COUNT):
        for column in range(len(spans)):
            size = offsets[column, first_row]
            for index in range(first_row, min(first_row + _TILE_ROW_COUNT, spans.shape[1])):
                row = np.uint64(index)
                start, stop = spans[column, row, 0], spans[column, row, 1]
                target, source = get_address(texts, size), get_address(content, start)
                if stop - start <= _SHORT_BYTES <= len(content) - start:
                    copy_bytes(target, source, _SHORT_BYTES)  # one instruction, without a branch
                else:
                    copy_bytes(target, source, stop - start)
                size += stop - start
                offsets[column, row + np.uint64(1)] = size
                validity[column, index >> 3] |= (stop > start) << (index & 7)


def _run_kernel(
    block: Block, separator: str, modes: Int64Array
) -> tuple[NDArray[np.float64], Int32Array, Int64Array] | None:
    is_text, is_number = modes == TEXT, modes >= INTEGER
    slots = np.where(is_text, is_text.cumsum(), is_number.cumsum()) - 1
    values = allocate_array((int(is_number.sum()), block.line_count), np.float64)
    spans = allocate_array((int(is_text.sum()), block.line_count, 2), np.int32)
    findings = np.zeros(len(modes), np.int64)
    is_valid = _split_fields(block.content, ord(separator), modes, slots, values, spans, findings)
    return (values, spans, findings) if is_valid else None


def choose_modes(sample: Block, separator: str, modes: Int64Array) -> Int64Array | None:
    """Return modes, with each FRACTION changed to what the rows of sample justify.

    A field stays FRACTION only if a cell like 12.5 shows its decimal mark. None means that no
    field is read as a number. The caller must read the same rows as text, with all its checks.
    """
    if separator in "0123456789.-" or not (result := _run_kernel(sample, separator, modes)):
        return None
    findings = result[2]
    is_fraction = findings & (_HAS_OTHER | _HAS_CERTAIN_POINT) == _HAS_CERTAIN_POINT
    number_modes = np.where(
        is_fraction, FRACTION, np.where(findings == _HAS_INTEGER, INTEGER, TEXT)
    )
    modes = np.where(modes == FRACTION, number_modes, modes)
    return modes if (modes >= INTEGER).any() else None


def split_fields(block: Block, separator: str, modes: Int64Array) -> pa.Table | None:
    """Return the fields of block, named by their positions, or None unless it is ordinary.

    A number field is float64 with NaN for an empty cell, or text if a cell is no plain number.
    block must be UTF-8.
    """
    if not (result := _run_kernel(block, separator, modes)):
        return None
    values, spans, findings = result
    if (has_other := (modes >= INTEGER) & (findings & _HAS_OTHER > 0)).any():
        return split_fields(block, separator, np.where(has_other, TEXT, modes))
    row_count = block.line_count
    offsets = allocate_array((len(spans), row_count + 1), np.int32)
    validity = np.zeros((len(spans), -(-row_count // 8)), np.uint8)
    sizes = (spans[:, :, 1] - spans[:, :, 0]).sum(axis=1) + _SHORT_BYTES
    offsets[:, 0] = sizes.cumsum() - sizes
    content = allocate_array((int(sizes.sum()),), np.uint8)
    _gather_texts(block.content, spans, offsets, validity, content)
    numbers = (
        pa.Array.from_buffers(pa.float64(), row_count, [None, pa.py_buffer(row)]) for row in values
    )
    texts = (
        pa.Array.from_buffers(pa.string(), row_count, list(map(pa.py_buffer, (*buffers, content))))
        for buffers in zip(validity, offsets, strict=True)
    )
    fields = np.flatnonzero(modes).tolist()
    columns = [next(texts if modes[field] == TEXT else numbers) for field in fields]
    return pa.Table.from_arrays(columns, list(map(str, fields)))
