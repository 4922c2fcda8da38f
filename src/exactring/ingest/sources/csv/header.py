"""Finding the separator and the row of column names, below any title rows."""

import codecs
import csv
import io
import itertools
import re
from collections.abc import Iterator
from typing import NamedTuple

from exactring.errors import InputError
from exactring.ingest.options import normalize_name
from exactring.ingest.sources.request import ReadRequest

HEAD_BYTES = 1 << 20
_SEPARATORS = ",;\t|"
_MAX_TITLE_ROWS = _MAX_COMPARED_ROWS = 100
_SEPARATING_COMMA = re.compile(r",(?![0-9 ])|[^-+0-9],[0-9]")  # unlike in 52,31 or "Smith, Ann"
_MAX_FIELD_LENGTH = 1 << 26  # above the size of any block


class Header(NamedTuple):
    names: list[str]
    separator: str
    title_row_count: int
    line_count: int  # of everything before the first record


def iterate_records(content: bytes, separator: str) -> Iterator[tuple[list[str], int]]:
    """Yield each record with the count of lines up to its end. Slow; for headers and errors."""
    stream = io.BytesIO(content.removeprefix(codecs.BOM_UTF8))
    lines = io.TextIOWrapper(stream, "utf-8", "surrogateescape", newline="")
    csv.field_size_limit(max(csv.field_size_limit(), _MAX_FIELD_LENGTH))  # global to the process
    reader = csv.reader(lines, delimiter=separator)
    for fields in reader:
        yield fields, reader.line_num


def find_header(head: bytes, request: ReadRequest, source_name: str) -> Header:
    """Return the first of the widest rows among those that name the most required columns."""
    if request.dialect.column_names is not None:
        return _build_given_header(head, request)
    required = {normalize_name(name) for name in request.required_columns}
    # This runs on the one reading thread. A separator that is absent only matters to a file of one
    # column, which the comma reads too, unless the name has one.
    has_comma = any("," in name for name in required)
    separators = [item for item in _SEPARATORS if item == "," or has_comma or item.encode() in head]
    candidates = [
        Header(fields, separator, row, line_count)
        for separator in request.dialect.separator or separators
        for row, (fields, line_count) in enumerate(
            itertools.islice(iterate_records(head, separator), _MAX_TITLE_ROWS + 1)
        )
    ]
    header, best_score = Header([], ",", 0, 0), (-1, 0)
    for candidate in candidates:
        if (len(required), len(candidate.names)) > best_score:  # else its names cannot matter
            score = len(required & set(map(normalize_name, candidate.names))), len(candidate.names)
            if score > best_score:
                header, best_score = candidate, score
    if any(map(_has_bad_bytes, header.names)):
        raise build_encoding_error(f"{source_name}, line {header.line_count}", request)
    row_count = header.title_row_count + request.dialect.header_rows
    return header._replace(line_count=_count_lines(head, header.separator, row_count))


def _build_given_header(head: bytes, request: ReadRequest) -> Header:
    """Choose the separator that splits the first record nearest to the number of given names."""
    names, row_count = list(request.dialect.column_names or ()), request.dialect.header_rows - 1

    def list_records(separator: str, count: int) -> list[list[str]]:
        records = itertools.islice(iterate_records(head, separator), row_count, None)
        return [*itertools.islice((fields for fields, _ in records if fields), count)] or [[]]

    def rank_separator(separator: str) -> tuple[int, int]:
        records = list_records(separator, _MAX_COMPARED_ROWS)
        mismatch_count = sum(len(fields) != len(names) for fields in records)
        if separator == ",":
            return mismatch_count, 1
        has_text_commas = not any(_SEPARATING_COMMA.search(x) for item in records for x in item)
        return mismatch_count, 0 if separator == "\t" or has_text_commas else 2

    mismatches = {
        separator: abs(len(list_records(separator, 1)[0]) - len(names))
        for separator in request.dialect.separator or _SEPARATORS
    }
    nearest = [item for item, count in mismatches.items() if count == min(mismatches.values())]
    separator = nearest[0]
    if request.dialect.reader_version >= 6:  # 52,31;4,75;1 has as many commas as semicolons
        present = [item for item in nearest if item == separator or item.encode() in head]
        separator = min(present, key=rank_separator) if len(present) > 1 else separator
    return Header(names, separator, 0, _count_lines(head, separator, row_count))


def _count_lines(head: bytes, separator: str, row_count: int) -> int:
    rows = itertools.islice(iterate_records(head, separator), row_count)
    return max((line_count for _, line_count in rows), default=0)


def build_encoding_error(location: str, request: ReadRequest) -> InputError:
    return InputError(
        f"{location} is not {request.dialect.encoding} text; pass --encoding, such as cp1252 or "
        "utf-16, or name a compressed file with its suffix"
    )


def _has_bad_bytes(name: str) -> bool:
    return any(character == "\0" or "\udc80" <= character <= "\udcff" for character in name)
