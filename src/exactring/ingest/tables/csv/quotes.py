"""Refusing CSV text that parses, but not into the rows of the table, because of its quotes."""

import re

import numpy as np

from exactring.errors import InputError
from exactring.ingest.tables.csv.blocks import Block
from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.jit import compile_kernel

_QUOTE, _BACKSLASH, _LINE_FEED, _CARRIAGE_RETURN, _SPACE = b'"\\\n\r '
_ESCAPED, _UNCLOSED, _MULTI_LINE = range(3)
_MAX_LINE_BYTES = 1 << 16


@compile_kernel("int64(uint8[::1])")
def _count_escaped_quotes(content: Bytes) -> int:
    count = np.int32(0)
    for index in range(len(content) - 1):
        count = np.int32(count + ((content[index] == _BACKSLASH) & (content[index + 1] == _QUOTE)))
    return int(count)


@compile_kernel("int64(uint8[::1], int64, int64, int64, int64[::1])")
def _find_suspect_field(
    content: Bytes, index: int, separator: int, min_separator_count: int, span: Int64Array
) -> int:
    """Return the fault of the next suspect quoted field from index on, or -1 if there is none.

    span receives the offsets of its two quotes. content ends with a line end.
    """
    boundaries = (separator, _LINE_FEED, _CARRIAGE_RETURN)
    while index < len(content):
        if content[index] == _QUOTE and (index == 0 or np.int64(content[index - 1]) in boundaries):
            span[0], separator_count, has_line_end = index, 0, False
            index += 1
            while index < len(content) - 1:
                if content[index] == _QUOTE:
                    if content[index + 1] != _QUOTE:
                        break
                    index += 1
                separator_count += content[index] == separator
                has_line_end |= content[index] == _LINE_FEED or content[index] == _CARRIAGE_RETURN
                index += 1
            span[1], after = index, min(index + 1, len(content) - 1)
            while content[after] == _SPACE != separator:
                after += 1
            if np.int64(content[after]) not in boundaries:
                if content[index - 1] == _BACKSLASH:
                    return _ESCAPED
                if has_line_end:
                    return _UNCLOSED
            elif has_line_end and separator_count >= min_separator_count:
                return _MULTI_LINE
        index += 1
    return -1


def check_quotes(
    block: Block, separator: str, field_count: int, row_count: int, source_name: str
) -> None:
    """Raise InputError if a quote in block joins rows, or is escaped with a backslash.

    row_count is what the parser made of block. If each line became a row, no quote joined any.
    """
    if row_count == block.line_count and _count_escaped_quotes(block.content) == 0:
        return
    content, span = block.content, np.array([0, -1])
    arguments = ord(separator), max(1, field_count - 1), span
    while (fault := _find_suspect_field(content, int(span[1]) + 1, *arguments)) >= 0:
        if fault == _MULTI_LINE and not _spans_records(content, span, separator, field_count):
            continue
        first, last = (
            block.first_line + len(content[: offset + 1].tobytes().splitlines()) - 1
            for offset in span
        )
        problem = f"a quote is not closed before line {last}, so it would join those rows"
        if fault == _ESCAPED:
            problem = "a quote is escaped with a backslash"
        raise InputError(
            f"{source_name}, line {first}: {problem}. In CSV, a value with a quote is itself "
            'quoted and has that quote twice, like "5"" disk"; in Spark, write with escape=\'"\''
        )


def _spans_records(content: Bytes, span: Int64Array, separator: str, field_count: int) -> bool:
    """Return whether the lines of a quoted field are whole records, with numbers aligned."""
    opening, closing = span.tolist()
    before = content[max(0, opening - _MAX_LINE_BYTES) : opening + 1].tobytes().splitlines()[-1]
    after = content[closing : closing + _MAX_LINE_BYTES].tobytes().splitlines()[0]
    text = before + content[opening + 1 : closing].tobytes() + after
    rows = [line.split(separator.encode()) for line in text.splitlines() if line]
    if any(len(fields) != field_count for fields in rows):
        return False
    return any(
        all(re.fullmatch(rb"[-+$\d.,:/ %]+|", cell) for cell in cells) and sum(map(bool, cells)) > 1
        for cells in zip(*rows, strict=True)
    )
