"""A CSV file as chunks of text columns."""

import contextlib
import functools
import itertools
import lzma
import re
import threading
import zipfile
import zlib
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from exactring.errors import InputError
from exactring.ingest.sources.chunk import Chunk, CsvRows, Mask, convert_to_numpy
from exactring.ingest.sources.csv import fields as csv_fields
from exactring.ingest.sources.csv.blocks import (
    Block,
    check_zero_bytes,
    cut_block,
    has_byte_offsets,
    open_as_utf8,
    open_byte_range,
    split_blocks,
)
from exactring.ingest.sources.csv.header import (
    HEAD_BYTES,
    Header,
    build_encoding_error,
    find_header,
    iterate_records,
)
from exactring.ingest.sources.csv.invalid_bytes import replace_invalid_bytes
from exactring.ingest.sources.csv.quotes import check_quotes
from exactring.ingest.sources.csv.records import BlockRecords
from exactring.ingest.sources.csv.summary_rows import choose_probes, read_amounts
from exactring.ingest.sources.layout import ByteRange, FileLayout
from exactring.ingest.sources.lines import is_utf8
from exactring.ingest.sources.request import ReadRequest, Selection
from exactring.ingest.sources.source import Source
from exactring.ingest.values.text import SPACES
from exactring.job.arrays import Int64Array

_SAMPLE_BYTES = 1 << 15
_LARGE_CHUNK_ROW_COUNT, _LARGE_CHUNK_CELL_COUNT = 1 << 16, 1 << 22
_MIN_SPLIT_FACTOR = 16  # a chunk of its own costs as much as parsing that many samples as text
_LINE = re.compile(rb"[^\r\n]*(?:\r\n?|\n|\Z)")
_LINE_SEARCH_BYTES = 1 << 16
# A line feed without an adjacent blank line, which marks the next line as a heading or a note.
_RANGE_BOUNDARY = re.compile(rb"\S[ \t\r]*\n(?=[ \t]*\S)")
READ_ERRORS = (OSError, EOFError, lzma.LZMAError, zipfile.BadZipFile, zlib.error, RuntimeError)


class CsvHead(NamedTuple):
    header: Header
    header_size: int  # in bytes, of everything before the first record
    rest: Block  # the bytes after the header that were read with it


def read_csv_layout(source: Source, request: ReadRequest) -> FileLayout | None:
    """Return None for an empty file."""
    with _open_source(source, request) as stream:
        if (head := _read_head(stream, source, request)) is None:
            return None
    cut_ranges = functools.partial(_guess_ranges, source, head)
    return FileLayout(
        request.select_columns(source, head.header.names),
        cut_ranges=cut_ranges if has_byte_offsets(source, request.dialect) else None,
        separator=head.header.separator,
    )


def split_csv_source(
    source: Source, request: ReadRequest, byte_range: ByteRange | None = None
) -> Iterator[Callable[[], Chunk]]:
    """Read source sequentially, and yield for each block a thread-safe function that parses it."""
    with _open_source(source, request) as stream, contextlib.ExitStack() as stack:
        if (head := _read_head(stream, source, request)) is None:
            return
        header, start, ends_file = head.header, head.rest, True
        parser = _BlockParser(source, request, header)
        if byte_range is not None:
            parser.set_sample(head.rest)
            stream = stack.enter_context(open_byte_range(source, *byte_range[:2]))
            start, ends_file = Block(start.content[:0], byte_range.first_line), byte_range.ends_file
        sizes = request.max_batch_row_count is not None, _choose_block_bytes(head, request)
        for block in split_blocks(stream, start, header.separator, source.name, ends_file, *sizes):
            is_first = block.first_line == head.rest.first_line
            for part in parser.split_first_block(block) if is_first else [block]:
                yield functools.partial(parser.parse_block, part)


@contextlib.contextmanager
def _open_source(source: Source, request: ReadRequest) -> Iterator[pa.NativeFile]:
    reads_all_xz_streams = request.file_rules.reads_all_xz_streams
    try:
        with open_as_utf8(source, request.dialect, reads_all_xz_streams) as stream:
            yield stream
    except UnicodeError as error:
        raise build_encoding_error(source.name, request) from error
    except READ_ERRORS as error:
        raise InputError(f"cannot read {source.name}: {error}") from error


def _read_head(stream: pa.NativeFile, source: Source, request: ReadRequest) -> CsvHead | None:
    head = stream.read(HEAD_BYTES)
    content = np.frombuffer(head, np.uint8)
    if len(head) < HEAD_BYTES and not head.decode("utf-8", "replace").strip(SPACES):
        if request.file_rules.refuses_zero_bytes:
            check_zero_bytes(Block(content, 1), ",", 1, source.name)
        return None
    header = find_header(head, request, source.name)
    lines = itertools.islice(_LINE.finditer(head), header.line_count)
    header_size = max((line.end() for line in lines), default=0)
    return CsvHead(header, header_size, Block(content[header_size:], header.line_count + 1))


def _choose_block_bytes(head: CsvHead, request: ReadRequest) -> int:
    """A scan regains the GIL equally often in a chunk of any size (journal/csv-chunks.md)."""
    if not request.prefers_large_chunks:
        return 0
    row_count = min(_LARGE_CHUNK_ROW_COUNT, _LARGE_CHUNK_CELL_COUNT // len(head.header.names))
    line_count = max(1, *(int(np.count_nonzero(head.rest.content == byte)) for byte in b"\r\n"))
    return row_count * len(head.rest.content) // line_count


def _guess_ranges(source: Source, head: CsvHead, range_bytes: int) -> list[ByteRange]:
    """Cut after line feeds, which may be inside quotes. Return no range for a small file."""
    size, starts = source.path.stat().st_size, [head.header_size]
    range_count = (size - head.header_size) // range_bytes
    for index in range(1, range_count):
        offset = head.header_size + (size - head.header_size) * index // range_count
        offset -= 2  # so that a line whose CR LF ends at that offset matches
        with open_byte_range(source, offset, min(size, offset + _LINE_SEARCH_BYTES)) as stream:
            boundary = _RANGE_BOUNDARY.search(stream.read(_LINE_SEARCH_BYTES))
        if boundary and offset + boundary.end() > starts[-1]:
            starts.append(offset + boundary.end())
    # Until count_csv_rows sets it, first_line only tells the first range from the others.
    return [
        ByteRange(start, stop, head.rest.first_line + index, stop == size)
        for index, (start, stop) in enumerate(itertools.pairwise([*starts, size]))
        if len(starts) > 1
    ]


def _skip_blank_row(row: Any) -> str:
    return "error" if row.text.strip() else "skip"


class _BlockParser:
    def __init__(self, source: Source, request: ReadRequest, header: Header) -> None:
        self._source, self._request, self._header = source, request, header
        self._selection: Selection = request.select_columns(source, header.names)
        self._field_names = [str(position) for position in range(len(header.names))]
        self._selected_fields = [str(position) for position in self._selection.positions.values()]
        self._rules = request.file_rules
        self._sample: Block | None = None  # until _plan_blocks has used it
        self._plan_lock = threading.Lock()
        self._probes = self._selected_fields[:1]
        self._modes: Int64Array | None = None
        self._fraction_names: frozenset[str] = frozenset()
        if header.title_row_count > 0:
            request.warn(
                f"{source.name}: {header.title_row_count} rows above the column names are skipped"
            )

    def set_sample(self, head: Block) -> None:
        """Let the bytes after the header decide _plan_blocks, so that all byte ranges agree."""
        byte_count = min(_SAMPLE_BYTES, len(head.content) - 1)
        writable = head._replace(content=head.content[: byte_count + 1].copy())
        self._sample = cut_block(writable, self._header.separator, byte_count)

    def split_first_block(self, block: Block) -> list[Block]:
        """Keep the first rows for _plan_blocks. Only they need be text if the rest is large."""
        sample = cut_block(block, separator := self._header.separator, _SAMPLE_BYTES)
        size, line_count = len(sample.content), sample.line_count
        if not self._request.number_columns or not 0 < _MIN_SPLIT_FACTOR * size < len(
            block.content
        ):
            self._sample = self._sample or sample._replace(is_last=block.is_last)
            return [block]
        self._sample = self._sample or sample
        first_line, rest_count = block.first_line + line_count, block.line_count - line_count
        rest = Block(block.content[size:], first_line, rest_count, block.is_last)
        return [sample, rest._replace(follows_blank_line=sample.ends_with_blank_line(separator))]

    def parse_block(self, block: Block) -> Chunk:
        separator, field_count = self._header.separator, len(self._header.names)
        is_first = block.first_line == self._header.line_count + 1
        if self._rules.refuses_zero_bytes:
            check_zero_bytes(block, separator, field_count, self._source.name)
        self._plan_blocks()
        records, footer_count = BlockRecords(block, separator, field_count), 0
        if block.is_last:
            line, footer_count = records.remove_footer(
                self._request.dialect, self._source.name, self._rules.confirms_non_records
            )
            if footer_count > 0 and self._request.dialect.footer_rows is None:
                self._request.warn(
                    f"{self._source.name}: {footer_count} lines of text below the table are "
                    f"skipped, from line {line} on"
                )
        kept_rows: Int64Array | range = range(block.line_count)
        table, is_undecodable = None, np.zeros(0, np.bool_)
        needs_text = is_first and self._request.needs_cells
        if self._modes is not None and not needs_text and is_utf8(block.content):
            table = csv_fields.split_fields(block, separator, self._modes)
        if table is None or self._may_have_non_records(table):
            table = self._read_table(records, footer_count > 0)
            check_quotes(block, self._header, self._request, self._source.name)
            kept_rows, is_undecodable = range(table.num_rows), np.zeros(table.num_rows, np.bool_)
            if self._request.keeps_invalid_bytes and not is_utf8(block.content):
                table, is_undecodable = replace_invalid_bytes(table)
            if self._may_have_non_records(table):
                kept_rows = np.flatnonzero(~self._find_non_records(block, table))
            if len(kept_rows) < table.num_rows:
                table, is_undecodable = table.take(kept_rows), is_undecodable[kept_rows]
        csv_rows = None
        if field_count > 1 and self._probes and self._request.dialect.footer_rows != 0:
            csv_rows = CsvRows(
                lambda row: records.read_fields(kept_rows[row]),
                block.is_last,
                footer_count,
                [self._header.names[int(field)].strip() for field in self._probes],
                read_amounts(table.select(self._probes)),
                self._rules.finds_inner_summaries,
            )
            if is_first:
                _ = records.spans  # on this thread, because the sequential one will need them
        if self._request.needs_cells:
            table = table.rename_columns([*self._selection.positions] or table.column_names)

        def describe_row(row: int) -> str:
            return f"{self._source.name}, line {records.find_line(kept_rows[row])}"

        return Chunk(
            self._source.name,
            self._selection.spellings,
            table,
            describe_row,
            separator,
            csv_rows,
            undecodable=(
                np.flatnonzero(is_undecodable),
                lambda row: build_encoding_error(describe_row(row), self._request),
            ),
            line_count=block.line_count,
            fraction_names=self._fraction_names,
        )

    def _plan_blocks(self) -> None:
        """Choose from the file's first rows the columns to sum, and those to read as numbers."""
        with self._plan_lock:
            if self._sample is None or not self._selected_fields:
                return
            sample, self._sample = self._sample, None
            with contextlib.suppress(pa.ArrowInvalid):
                handler = (lambda _: "skip") if is_utf8(sample.content) else None
                self._probes = choose_probes(self._run_parser(sample, handler))
            if not self._request.needs_cells:
                label_position = self._selection.positions.get(self._request.label or "", 0)
                self._modes = np.full(len(self._field_names), csv_fields.SKIPPED)
                self._modes[[label_position, *map(int, self._probes)]] = csv_fields.TEXT
            elif self._request.number_columns and not sample.is_last:
                modes = np.full(len(self._field_names), csv_fields.SKIPPED)
                for name, position in self._selection.positions.items():
                    is_number = name in self._request.number_columns
                    is_number &= str(position) not in self._probes
                    modes[position] = csv_fields.FRACTION if is_number else csv_fields.TEXT
                self._modes = csv_fields.choose_modes(sample, self._header.separator, modes)
                if self._modes is not None and self._rules.confirms_decimal_points:
                    self._check_fraction_modes(self._modes)

    def _check_fraction_modes(self, modes: Int64Array) -> None:
        """The cell like 12.5 that chose a mode may be a missing value, or of an excluded row."""
        for name, position in self._selection.positions.items():
            is_fraction = modes[position] == csv_fields.FRACTION
            if is_fraction and not self._request.has_decimal_point(name, self._header.separator):
                modes[position] = csv_fields.TEXT
            elif is_fraction:
                self._fraction_names |= {name}

    def _read_table(self, records: BlockRecords, has_blank_lines: bool) -> pa.Table:
        block = records.block
        if not has_blank_lines:
            with contextlib.suppress(pa.ArrowInvalid):
                return self._run_parser(block, None)
        elif is_utf8(block.content):
            with contextlib.suppress(pa.ArrowInvalid):
                return self._run_parser(block, _skip_blank_row)
        check_quotes(block, self._header, self._request, self._source.name)
        if self._request.dialect.footer_rows != 0:
            for line in records.remove_headings():
                self._request.warn(f"{self._source.name}: the text in line {line} is skipped")
        self._check_rows(block)  # before any handler: Arrow prints a traceback for non-UTF-8 rows
        try:
            return self._run_parser(block, _skip_blank_row)
        except pa.ArrowInvalid as error:
            raise InputError(
                f"{self._source.name}, from line {block.first_line}: {error}"
            ) from error

    def _run_parser(
        self, block: Block, handle_invalid_row: Callable[[Any], str] | None, reads_all: bool = False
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
            pyarrow.csv.ConvertOptions(
                # Checking each cell takes a third of the time. Ignored columns may have any bytes.
                check_utf8=not (
                    reads_all or self._request.keeps_invalid_bytes or is_utf8(block.content)
                ),
                column_types=dict.fromkeys(names, pa.string()),
                include_columns=names if reads_all else self._selected_fields,
                null_values=[""],
                strings_can_be_null=True,
            ),
        )

    def _may_have_non_records(self, table: pa.Table) -> bool:
        """Rule them out by the few distinct labels, with fewer calls that need the GIL."""
        position = self._selection.positions.get(self._request.label or "")
        if position is None:
            return True
        texts = {(text or "").strip(SPACES) for text in pc.unique(table[str(position)]).to_pylist()}
        return not texts.isdisjoint(("", self._header.names[position].strip(SPACES)))

    def _find_non_records(self, block: Block, table: pa.Table) -> Mask:
        """Find repeated headers, as concatenated files have them, and rows of bare separators."""
        is_header, is_blank = self._compare_rows(table)
        # A row with only an identifier is a record. A label and another name prove a header.
        is_header_certain = self._request.label is not None and table.num_columns > 1
        is_candidate = is_header | is_blank
        if is_header_certain:
            is_candidate = is_blank & self._rules.confirms_non_records
        if table.num_columns < len(self._field_names) and is_candidate.any():
            table = self._run_parser(block, _skip_blank_row, reads_all=True)
            is_whole_header, is_blank = self._compare_rows(table)
            is_header = is_header if is_header_certain else is_whole_header
        if len(self._field_names) == 1:  # one cell proves nothing
            return np.zeros(table.num_rows, np.bool_)
        if self._request.label is None and is_blank.any():
            self._request.warn(f"{self._source.name}: rows of bare separators are skipped")
        return is_header if self._request.keeps_blank_rows else is_header | is_blank

    def _compare_rows(self, table: pa.Table) -> tuple[Mask, Mask]:
        """Return for each row of table whether it equals the header, and whether it is empty."""
        is_header, is_blank = np.ones((2, table.num_rows), np.bool_)
        for field_name in table.column_names:
            if not (is_header.any() or is_blank.any()):
                break
            # By bytes, because an ignored column need not be UTF-8.
            cells = pc.ascii_trim(table[field_name].combine_chunks(), SPACES)
            name = self._header.names[int(field_name)].encode().strip(SPACES.encode())
            texts = [b"", None, name]
            # Quotes after a byte order mark are text.
            if field_name == "0" and self._rules.confirms_non_records:
                texts.append(b'"%s"' % name)
            positions = convert_to_numpy(pc.index_in(cells.view(pa.binary()), pa.array(texts)))
            is_header &= positions >= (2 if name else 0)
            is_blank &= positions < 2
        return is_header, is_blank

    def _iterate_rows(self, block: Block) -> Iterator[tuple[list[str], str]]:
        """Yield the fields and the location of each row that Arrow's parser does not skip."""
        line = block.first_line
        for fields, line_count in iterate_records(block.content.tobytes(), self._header.separator):
            is_blank = len(fields) <= 1 and not "".join(fields).strip()
            if not is_blank or len(self._header.names) == 1:
                yield fields, f"{self._source.name}, line {line}"
            line = block.first_line + line_count

    def _check_rows(self, block: Block) -> None:
        for fields, location in self._iterate_rows(block):
            if len(fields) != len(self._header.names):
                raise InputError(
                    f"{location} has {len(fields)} fields, but the header has "
                    f"{len(self._header.names)}: {self._header.separator.join(fields)[:80]!r}. "
                    "Quote values that contain the separator, remove lines that are not "
                    "records, or pass --separator, or --footer-rows N for the last N lines"
                )
            try:
                "".join(fields[index] for index in self._selection.positions.values()).encode()
            except UnicodeError:
                if not self._request.keeps_invalid_bytes:
                    raise build_encoding_error(location, self._request) from None
