"""The shapes of a column's numbers as bit flags, which show whether 1.200 is a grouped integer."""

from typing import Any

import numpy as np
import pyarrow as pa

from exactring.ingest.sources.lines import get_text_buffers
from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.jit import compile_kernel, helper_kernel

INTEGER = 1  # 950
AMBIGUOUS_POINT, AMBIGUOUS_COMMA = 2, 4  # 1.234 and 1,234
TRAILING_ZERO = 8  # 1.200, which no writer of the shortest digits produces
CURRENCY_SYMBOL = 16  # 69.326 €
UNAMBIGUOUS_MARK = 32  # 12.5, 0.125 or 1.234.567
AMBIGUOUS_SHAPES = {".": AMBIGUOUS_POINT, ",": AMBIGUOUS_COMMA}

_ZERO, _NINE, _POINT, _COMMA, _MINUS, _DOLLAR, _UPPER_A = b"09.,-$A"
_PLUS, _LOWER_E, _UPPER_E = b"+eE"
_MAX_DIGIT_COUNT = 15
_SEARCH_BYTES = 1 << 12


@helper_kernel
def _classify_number(content: Bytes, start: int, stop: int, sentinels: np.ndarray) -> int:
    integer, digit_count, fraction_count, mark_count, mark, last_digit = 0, 0, 0, 0, 0, 0
    is_negative, has_symbol, is_all_nines = False, False, True
    for index in range(start, stop):
        byte: Any = np.int64(content[np.uint64(index)])
        if _ZERO <= byte <= _NINE:
            last_digit = byte
            if mark_count > 0:
                fraction_count += 1
            else:
                digit_count += 1
                is_all_nines &= byte == _NINE
                integer = 10 * integer + byte - _ZERO if digit_count < _MAX_DIGIT_COUNT else 0
        elif byte in (_POINT, _COMMA):
            is_abbreviation = index > start and content[index - 1] >= _UPPER_A  # Rs.500
            if index + 1 < stop and _ZERO <= content[index + 1] <= _NINE and not is_abbreviation:
                mark_count, mark = mark_count + 1, byte
        else:
            if byte in (_LOWER_E, _UPPER_E) and fraction_count > 0 and index + 1 < stop:
                next_byte = content[index + 1]
                if next_byte in (_PLUS, _MINUS) or _ZERO <= next_byte <= _NINE:
                    return UNAMBIGUOUS_MARK  # a mantissa has no grouping
            is_negative |= byte == _MINUS
            has_symbol |= byte == _DOLLAR or byte >= _UPPER_A
    if digit_count + fraction_count == 0:
        return 0
    is_sentinel = is_negative and (is_all_nines or digit_count == 1) and digit_count > 0
    for sentinel in sentinels:
        is_sentinel |= int(sentinel) == (-integer if is_negative else integer)
    if mark_count == 0:
        return 0 if is_sentinel else INTEGER
    if mark_count == 1 and fraction_count == 3 and digit_count <= 3 and integer > 0:
        shape = AMBIGUOUS_POINT if mark == _POINT else AMBIGUOUS_COMMA
        return shape | TRAILING_ZERO * (last_digit == _ZERO) | CURRENCY_SYMBOL * has_symbol
    is_padded_sentinel = is_sentinel and mark_count == 1 and fraction_count == 1
    return 0 if is_padded_sentinel and last_digit == _ZERO else UNAMBIGUOUS_MARK


@compile_kernel(
    "void(Array(int64, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True), float64[::1],"
    " int64[::1])"
)
def _collect_shapes(
    offsets: Int64Array, content: Bytes, sentinels: np.ndarray, shapes: Int64Array
) -> None:
    row_count = (len(offsets) - 1) // len(shapes)
    for column in range(len(shapes)):
        first_row = column * row_count
        mark_count = np.int32(0)
        for row in range(first_row, first_row + row_count):
            shapes[column] |= _classify_number(content, offsets[row], offsets[row + 1], sentinels)
            if shapes[column] & UNAMBIGUOUS_MARK:
                break
            if shapes[column] == INTEGER and mark_count == 0:  # only a mark can add a shape
                for byte in content[offsets[row] : offsets[first_row + row_count]]:
                    mark_count = np.int32(mark_count + (byte | 2 == _POINT))
                if mark_count == 0:
                    break


@compile_kernel(
    "void(Array(int64, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True), int64[::1])"
)
def _count_first_marks(offsets: Int64Array, content: Bytes, counts: Int64Array) -> None:
    row_count = (len(offsets) - 1) // len(counts)
    for column in range(len(counts)):
        start, stop = offsets[column * row_count], offsets[(column + 1) * row_count]
        mark_count = np.int32(0)
        while start < stop and mark_count == 0:
            for byte in content[start : min(start + _SEARCH_BYTES, stop)]:
                mark_count = np.int32(mark_count + (byte | 2 == _POINT))
            start += _SEARCH_BYTES
        counts[column] = mark_count


def find_marked_columns(texts: pa.Array, column_count: int) -> Int64Array:
    """Return those of the columns that texts holds end to end which have a point or comma."""
    counts = np.zeros(column_count, np.int64)
    _count_first_marks(*get_text_buffers(texts), counts)
    return np.flatnonzero(counts)


def collect_shapes(texts: pa.Array, column_count: int, sentinels: tuple[float, ...]) -> list[int]:
    """Return the shapes in each of the column_count columns that texts holds end to end.

    The search of a column stops at UNAMBIGUOUS_MARK. sentinels, and codes like -1 and -999, have
    no shape, because a writer may spell them differently from the values.
    """
    shapes = np.zeros(column_count, np.int64)
    finite = np.array([item for item in sentinels if abs(item) < 2**62], np.float64)
    _collect_shapes(*get_text_buffers(texts.cast(pa.large_string())), finite, shapes)
    return list(shapes.tolist())
