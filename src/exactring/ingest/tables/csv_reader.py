"""A CSV file as chunks of text columns."""

import contextlib
import functools
import itertools
import lzma
import zipfile
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from exactring.errors import InputError
from exactring.ingest.tables.chunk import Chunk, Mask, convert_to_numpy
from exactring.ingest.tables.csv_blocks import Block, open_as_utf8, split_blocks
from exactring.ingest.tables.csv_header import (
    HEAD_BYTES,
    Header,
    build_encoding_error,
    find_header,
    iterate_records,
)
from exactring.ingest.tables.lines import is_utf8
from exactring.ingest.tables.request import ReadRequest, Selection
from exactring.ingest.tables.sources import Source
from exactring.ingest.tables.text import SPACES
from exactring.job.arrays import Int64Array

_READ_ERRORS = (OSError, EOFError, lzma.LZMAError, zipfile.BadZipFile, zlib.error, RuntimeError)


def split_csv_source(source: Source, request: ReadRequest) -> Iterator[Callable[[], Chunk]]:
    """Read source sequentially, and yield for each block a thread-safe function that parses it."""
    try:
        with open_as_utf8(Path(source.name), request.dialect.encoding) as stream:
            head = stream.read(HEAD_BYTES)
            if len(head) < HEAD_BYTES and not head.decode("utf-8", "replace").strip(SPACES):
                return
            header = find_header(head, request, source.name)
            parser = _BlockParser(source, request, header)
            header_size = sum(map(len, head.splitlines(keepends=True)[: header.line_count]))
            start = Block(np.frombuffer(head, np.uint8)[header_size:], header.line_count + 1)
            for block in split_blocks(stream, start, header.separator, source.name):
                yield functools.partial(parser.parse_block, block)
    except UnicodeError as error:
        raise build_encoding_error(source.name, request) from error
    except _READ_ERRORS as error:
        raise InputError(f"cannot read {source.name}: {error}") from error


class _BlockParser:
    def __init__(self, source: Source, request: ReadRequest, header: Header) -> None:
        self._source, self._request, self._header = source, request, header
        self._selection: Selection = request.select_columns(source, header.names)
        self._field_names = [str(position) for position in range(len(header.names))]
        self._convert_options = {
            checks_cells: pyarrow.csv.ConvertOptions(
                check_utf8=checks_cells,
                column_types=dict.fromkeys(self._field_names, pa.string()),
                include_columns=[str(position) for position in self._selection.positions.values()],
                null_values=[""],
                strings_can_be_null=True,
            )
            for checks_cells in (False, True)
        }
        if header.title_row_count > 0:
            request.warn(
                f"{source.name}: {header.title_row_count} rows above the column names are skipped"
            )

    def parse_block(self, block: Block) -> Chunk:
        table = self._read_table(block)
        table = table.rename_columns([*self._selection.positions] or table.column_names)
        kept_rows: Int64Array | range = range(table.num_rows)
        if self._may_have_non_records(table):
            kept_rows = np.flatnonzero(~self._find_non_records(table))
        if len(kept_rows) < table.num_rows:
            table = table.take(kept_rows)
        return Chunk(
            self._source.name,
            self._selection.spellings,
            table,
            lambda row: self._describe_row(block, int(kept_rows[row])),
            len(block.content),
            self._header.separator,
        )

    def _read_table(self, block: Block) -> pa.Table:
        with contextlib.suppress(pa.ArrowInvalid):
            return self._run_parser(block, None)
        self._check_rows(block)  # before any handler: Arrow prints a traceback for non-UTF-8 rows
        try:
            return self._run_parser(block, lambda row: "error" if row.text.strip() else "skip")
        except pa.ArrowInvalid as error:
            raise InputError(
                f"{self._source.name}, from line {block.first_line}: {error}"
            ) from error

    def _run_parser(
        self, block: Block, handle_invalid_row: Callable[[Any], str] | None
    ) -> pa.Table:
        names = self._field_names
        # As one Arrow block: at a block boundary Arrow drops the LF of a CRLF inside quotes.
        return pyarrow.csv.read_csv(
            pa.BufferReader(pa.py_buffer(block.content)),
            pyarrow.csv.ReadOptions(
                use_threads=False, block_size=len(block.content) + 1, column_names=names
            ),
            pyarrow.csv.ParseOptions(
                delimiter=self._header.separator,
                newlines_in_values=True,
                ignore_empty_lines=len(names) > 1,
                invalid_row_handler=handle_invalid_row,
            ),
            # Checking each cell takes a third of the time. Ignored columns may have any bytes.
            self._convert_options[not is_utf8(block.content)],
        )

    def _may_have_non_records(self, table: pa.Table) -> bool:
        """Rule them out by the few distinct labels, with fewer calls that need the GIL."""
        label = self._request.label
        if label not in self._selection.positions:
            return True
        texts = {(text or "").strip(SPACES) for text in pc.unique(table[label]).to_pylist()}
        return not texts.isdisjoint(("", self._selection.spellings[label]))

    def _find_non_records(self, table: pa.Table) -> Mask:
        """Find repeated headers, as concatenated files have them, and rows of empty cells."""
        label = self._request.label
        names = sorted(self._selection.positions, key=lambda name: name != label)
        is_header = np.full(table.num_rows, len(names) > 1)  # one cell proves nothing
        is_blank = is_header & (label is not None)
        for name in names:
            if not (is_header.any() or is_blank.any()):
                break
            cells = pc.utf8_trim(table[name].combine_chunks(), SPACES)
            expected = pa.array([self._selection.spellings[name], "", None], pa.string())
            positions = convert_to_numpy(pc.index_in(cells, expected))
            is_header &= positions == 0
            is_blank &= positions > 0
        return is_header | is_blank

    def _iterate_rows(self, block: Block) -> Iterator[tuple[list[str], str]]:
        """Yield the fields and the location of each row that Arrow's parser does not skip."""
        line = block.first_line
        for fields, line_count in iterate_records(block.content.tobytes(), self._header.separator):
            is_blank = len(fields) <= 1 and not "".join(fields).strip()
            if not is_blank or len(self._header.names) == 1:
                yield fields, f"{self._source.name}, line {line}"
            line = block.first_line + line_count

    def _describe_row(self, block: Block, row: int) -> str:
        for _, location in itertools.islice(self._iterate_rows(block), row, None):
            return location
        return f"{self._source.name}, row {row + 1} from line {block.first_line}"

    def _check_rows(self, block: Block) -> None:
        for fields, location in self._iterate_rows(block):
            if len(fields) != len(self._header.names):
                raise InputError(
                    f"{location} has {len(fields)} fields, but the header has "
                    f"{len(self._header.names)}: {self._header.separator.join(fields)[:80]!r}. "
                    "Quote values that contain the separator, remove lines that are not "
                    "records, or pass --separator"
                )
            try:
                "".join(fields[index] for index in self._selection.positions.values()).encode()
            except UnicodeError:
                raise build_encoding_error(location, self._request) from None
