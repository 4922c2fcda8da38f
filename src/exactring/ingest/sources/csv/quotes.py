"""Refusing CSV text that parses, but not into the rows of the table, because of its quotes."""

import re
from collections.abc import Sequence

import numpy as np

from exactring.errors import InputError
from exactring.ingest.sources.csv.blocks import Block
from exactring.ingest.sources.csv.header import Header
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.values.text import DEFAULT_MISSING_VALUES
from exactring.ingest.values.unicode_forms import PortablePattern
from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.jit import compile_kernel

_QUOTE, _BACKSLASH, _LINE_FEED, _CARRIAGE_RETURN, _SPACE = b'"\\\n\r '
_ESCAPED, _UNCLOSED, _MULTI_LINE, _JOINS_CELLS = range(4)
_MAX_LINE_BYTES = 1 << 16
_NUMBER = PortablePattern(r"[-+$]?\d[\d.,]*")
_WORDS = PortablePattern(r"(?:\d\w* )?[^\W\d]{2,}\.?(?:[- ].*)?")  # Austin, Apt 4 or 12 Main St
_NUMERIC_WORDS = "true", "false", "inf", "infinity", *DEFAULT_MISSING_VALUES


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
                if content[index - 1] == separator:  # this quote opens the next field
                    return _JOINS_CELLS
            elif has_line_end and separator_count >= min_separator_count:
                return _MULTI_LINE
        index += 1
    return -1


def check_quotes(block: Block, header: Header, request: ReadRequest, source_name: str) -> None:
    """Raise InputError if a quote in block joins rows or cells, or is escaped with a backslash."""
    content, span = block.content, np.array([0, -1])
    separator, field_count = header.separator, len(header.names)
    refuses_joined_cells = request.file_rules.refuses_joined_cells
    arguments = ord(separator), max(1, field_count - 1), span
    while (fault := _find_suspect_field(content, int(span[1]) + 1, *arguments)) >= 0:
        if fault == _JOINS_CELLS and not refuses_joined_cells:
            continue
        if fault == _MULTI_LINE and not (
            _spans_records(content, span, separator, field_count)
            or (
                refuses_joined_cells
                and _has_record_layout(content, span, separator, field_count)
                and not _has_words_for_numbers(content, span, separator, request.missing_values)
            )
        ):
            continue
        first, last = map(block.find_line, span)
        problem = f"a quote is not closed before line {last}, so it would join those rows"
        if fault == _ESCAPED:
            problem = "a quote is escaped with a backslash"
        elif fault == _JOINS_CELLS:
            problem = "a quote is escaped with a backslash or not closed, so it would join cells"
        raise InputError(
            f"{source_name}, line {first}: {problem}. In CSV, a value with a quote is itself "
            'quoted and has that quote twice, like "5"" disk"; in Spark, write with escape=\'"\''
        )


def _has_record_layout(content: Bytes, span: Int64Array, separator: str, field_count: int) -> bool:
    """Return whether a quoted field has its separators where records do, whatever their cells."""
    opening, closing = span.tolist()
    mark, text = separator.encode(), content[opening + 1 : closing + 1].tobytes()
    after = content[closing : closing + _MAX_LINE_BYTES].tobytes().splitlines()[0]
    is_prose = not re.search(re.escape(mark) + rb"[^ \r\n]", text)
    if field_count == 1 or (is_prose and not after.startswith(b'"%s ' % mark)):
        return False
    first, *inner, last = text.splitlines()
    end_count = first.count(mark) + last.count(mark)
    if counts := [line.count(mark) for line in inner if line.strip()]:
        return end_count >= field_count - 1 and 2 * counts.count(field_count - 1) >= len(counts)
    if field_count == 2 or b'""' in first:  # one separator proves nothing; only a writer escapes
        return False
    later_count = re.sub(rb'"[^"]*"', b"", after[1:]).count(mark)  # of the fields after this one
    return end_count == field_count - 1 and first.count(mark) == later_count


def _has_words_for_numbers(
    content: Bytes, span: Int64Array, separator: str, missing_values: Sequence[str]
) -> bool:
    """Return whether a field of two lines has words in each column where its row has a number.

    As two records, these lines would be invalid. So the field is a text, such as an address.
    """
    rows = _split_lines(content, span, separator)
    if len(rows) != 2 or len(rows[0]) != len(rows[1]):
        return False
    last_line = content[span[0] : span[1] + 1].tobytes().splitlines()[-1]
    index = last_line.count(separator.encode())  # of the field's column
    first, last = ([cell.decode(errors="replace").strip() for cell in row] for row in rows)
    outside, inside = first[:index] + last[index + 1 :], last[:index] + first[index + 1 :]
    cells = [cell for cell, other in zip(inside, outside, strict=True) if _NUMBER.fullmatch(other)]
    valid = {text.rpartition("=")[2].lower() for text in (*_NUMERIC_WORDS, *missing_values)}
    return bool(cells) and all(_WORDS.fullmatch(c) and c.lower() not in valid for c in cells)


def _split_lines(content: Bytes, span: Int64Array, separator: str) -> list[list[bytes]]:
    """Return the cells of the lines that a quoted field spans, as if quotes were plain text."""
    opening, closing = span.tolist()
    before = content[max(0, opening - _MAX_LINE_BYTES) : opening + 1].tobytes().splitlines()[-1]
    after = content[closing : closing + _MAX_LINE_BYTES].tobytes().splitlines()[0]
    text = before + content[opening + 1 : closing].tobytes() + after
    return [line.split(separator.encode()) for line in text.splitlines() if line]


def _spans_records(content: Bytes, span: Int64Array, separator: str, field_count: int) -> bool:
    """Return whether the lines of a quoted field are whole records, with numbers aligned."""
    rows = _split_lines(content, span, separator)
    if any(len(fields) != field_count for fields in rows):
        return False
    return any(
        all(re.fullmatch(rb"[-+$\d.,:/ %]+|", cell) for cell in cells) and sum(map(bool, cells)) > 1
        for cells in zip(*rows, strict=True)
    )
