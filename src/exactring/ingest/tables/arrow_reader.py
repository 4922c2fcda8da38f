"""A Parquet file or an in-memory table as chunks of typed columns."""

import functools
import os
from collections.abc import Callable, Iterator

import pyarrow as pa
import pyarrow.parquet as pq

from exactring.errors import InputError
from exactring.ingest.tables.chunk import Chunk, has_text_type
from exactring.ingest.tables.request import ReadRequest, Selection
from exactring.ingest.tables.sources import Source

# A chunk ends at the first of these limits.
CHUNK_CELL_COUNT = 1 << 21
CHUNK_ROW_COUNT = 1 << 17
CHUNK_BYTES = 16 << 20
_READ_BUFFER_BYTES = 1 << 16  # without one, Arrow reads a row group's columns whole

_Tables = Iterator[tuple[Selection, pa.Table, float]]  # each with the bytes per row of its source


def split_arrow_source(
    source: Source, request: ReadRequest, use_threads: bool
) -> Iterator[Callable[[], Chunk]]:
    """Yield a thread-safe function for each chunk, which returns it.

    With use_threads, Arrow's own threads decode the columns of a Parquet file.
    """
    if source.table is None:
        tables = _read_parquet(source, request, use_threads)
    else:
        tables = _slice_table(source, request)
    first_row = 1
    try:
        for selection, table, row_bytes in tables:
            yield functools.partial(
                _build_chunk, source.name, selection, table, first_row, row_bytes
            )
            first_row += table.num_rows
    except (OSError, UnicodeError, pa.ArrowException) as error:
        raise InputError(f"cannot read Parquet file {source.name}: {error}") from error


def _build_chunk(
    source_name: str, selection: Selection, table: pa.Table, first_row: int, row_bytes: float
) -> Chunk:
    table = table.rename_columns(list(selection.positions))
    _check_texts(source_name, table)
    describe_row = functools.partial(_describe_row, source_name, first_row)
    return Chunk(source_name, selection.spellings, table, describe_row, row_bytes * table.num_rows)


def _choose_row_count(column_count: int, row_bytes: float) -> int:
    row_counts = CHUNK_CELL_COUNT // max(1, column_count), int(CHUNK_BYTES / max(1, row_bytes))
    return max(1, min(CHUNK_ROW_COUNT, *row_counts))


def _read_parquet(source: Source, request: ReadRequest, use_threads: bool) -> _Tables:
    if os.path.getsize(source.name) == 0:
        return
    with (
        pa.OSFile(source.name) as stream,  # a path given as text could be taken for a URL
        pq.ParquetFile(
            stream,
            buffer_size=_READ_BUFFER_BYTES,
            pre_buffer=False,
            page_checksum_verification=True,
        ) as file,
    ):
        metadata, header = file.metadata, file.schema_arrow.names
        if metadata.num_rows == 0:
            return
        selection = request.select_columns(source, header)
        names = [header[position] for position in selection.positions.values()]
        groups = map(metadata.row_group, range(metadata.num_row_groups))
        row_bytes = sum(group.total_byte_size for group in groups) / metadata.num_rows
        row_count = _choose_row_count(len(names), row_bytes)
        for batch in file.iter_batches(row_count, columns=names, use_threads=use_threads):
            yield selection, pa.Table.from_batches([batch.select(names)]), row_bytes


def _slice_table(source: Source, request: ReadRequest) -> _Tables:
    table = source.table
    assert table is not None
    if table.num_rows == 0:
        return
    selection = request.select_columns(source, table.column_names)
    table = table.select(list(selection.positions.values()))
    row_bytes = table.get_total_buffer_size() / table.num_rows
    row_count = _choose_row_count(table.num_columns, row_bytes)
    for start in range(0, table.num_rows, row_count):
        yield selection, table.slice(start, row_count), row_bytes


def _check_texts(source_name: str, table: pa.Table) -> None:
    """The Parquet reader does not check that text is UTF-8."""
    columns = {
        name: cells
        for name, cells in zip(table.column_names, table.columns, strict=True)
        if has_text_type(cells) or pa.types.is_dictionary(cells.type)
    }
    try:
        table.select(list(columns)).validate(full=True)
    except pa.ArrowInvalid:
        for name, cells in columns.items():
            try:
                cells.validate(full=True)
            except pa.ArrowInvalid as error:
                raise InputError(f"{source_name}: column {name!r}: {error}") from error


def _describe_row(source_name: str, first_row: int, row: int) -> str:
    return f"{source_name}, row {first_row + row}"
