"""Telling an earlier output file of `predict`, of any model, from a table that resembles one."""

import itertools
import re
from collections.abc import Iterator, Sequence
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from exactring.errors import InputError
from exactring.object_store import is_regular_file
from exactring.object_store.transient_errors import suppress_content_errors
from exactring.saved_state.outputs import report_write_errors

# A CSV header with a score, or the key and value in a Parquet footer.
OUTPUT_SIGNATURE = (
    rb'(?s)\A(".*",)?"(probability"|prediction_)|\x0cweights_hash\x18\x40[0-9a-f]{64}'
)
COLUMN_COUNT_KEY = "column_count"  # in the Parquet metadata, which other programs copy
_CSV_FIELD = re.compile(rb'("(?:[^"]++|"")*+"|[^",\n]*+)([,\n])')
_PROBABILITY = re.compile(rb"[01]|0\.\d+|\d(\.\d+)?e-\d+")
_HEAD_BYTES, _HEAD_ROW_COUNT = 1 << 20, 100


def check_earlier_output(path: Path) -> None:
    """Refuse a file with OUTPUT_SIGNATURE unless it has the columns that `predict` writes."""
    with report_write_errors(path):
        if not is_regular_file(path):
            return
        with path.open("rb") as file:
            head = file.read(_HEAD_BYTES)
        if head[:1] in (b"", b"\0"):  # a mounted file gets its header last
            return
        if _has_own_schema(path) if head.startswith(b"PAR1") else _has_own_rows(head):
            return
    raise InputError(
        f"--output {path} exists, and this command did not write it; remove it or choose another "
        "name"
    )


def _has_own_schema(path: Path) -> bool:
    with suppress_content_errors(str(path), OSError, pa.ArrowException), path.open("rb") as file:
        schema = pq.read_schema(file)
        count = (schema.metadata or {}).get(COLUMN_COUNT_KEY.encode())  # earlier releases lack it
        is_score = [field.type == pa.float64() for field in schema]
        return count in (None, b"%d" % len(schema)) and _ends_with_scores(schema.names, is_score)
    return True  # it is damaged, and its footer has the signature


def _has_own_rows(head: bytes) -> bool:
    """`predict` quotes each text, and every column but the scores is one."""
    header, *rows = [*itertools.islice(_split_rows(head), _HEAD_ROW_COUNT)] or [[]]
    if any(len(row) != len(header) for row in rows):
        return False
    names = [name[1:-1].decode(errors="replace") for name in header]
    columns = [[row[index] for row in rows] for index in range(len(header))]
    is_score = [all(map(_PROBABILITY.fullmatch, cells)) for cells in columns]
    return _ends_with_scores(names, is_score) and all(
        has_scores or all(cell[:1] in (b"", b'"') for cell in cells)
        for cells, has_scores in zip(columns, is_score, strict=True)
    )


def _split_rows(head: bytes) -> Iterator[list[bytes]]:
    row, offset = [], 0
    while match := _CSV_FIELD.match(head, offset):
        row.append(match[1])
        offset = match.end()
        if match[2] == b"\n":
            yield row
            row = []


def _ends_with_scores(names: Sequence[str], is_score: Sequence[bool]) -> bool:
    """Return whether only reasons follow the last score."""
    indices = [index for index, name in enumerate(names) if not name.startswith("reason_")]
    return any(
        is_score[index]
        and (names[index] == "probability" or names[index].startswith("prediction_"))
        for index in indices[-1:]
    )
