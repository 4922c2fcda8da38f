"""A Parquet file or an in-memory table as chunks of typed columns."""

import contextlib
import functools
import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from exactring.errors import InputError
from exactring.ingest.options import normalize_name
from exactring.ingest.sources.arrow_types import apply_logical_type, has_text_type, may_hold_text
from exactring.ingest.sources.chunk import Chunk
from exactring.ingest.sources.data_frames import RangeIndex, find_range_index, list_index_names
from exactring.ingest.sources.layout import FileLayout, Span
from exactring.ingest.sources.request import ReadRequest, Selection
from exactring.ingest.sources.source import Source
from exactring.ingest.sources.typed_summaries import describe_last_rows
from exactring.ingest.values.periods import format_periods, get_period_frequency
from exactring.job.arrays import Int64Array
from exactring.object_store import S3Path

# A chunk ends at the first of these limits.
CHUNK_CELL_COUNT = 1 << 21
CHUNK_ROW_COUNT = 1 << 17
CHUNK_BYTES = 16 << 20
_MAX_GROUP_FACTOR = 6  # twice the size of the largest row group that is one chunk, in chunks
_MAX_LARGE_GROUP_FACTOR = 4
_READ_BUFFER_BYTES = 1 << 16  # without one, Arrow reads a row group's columns whole

_LOGICAL_TYPES = "UUID", "INTERVAL"


class SelectedColumns(NamedTuple):
    selection: Selection
    stored_positions: list[int]  # of the selected columns without range_index, which is the last
    range_index: RangeIndex | None


# Each with the Parquet types, by column index, that apply_logical_type converts.
LoadedTable = tuple[SelectedColumns, pa.Table, dict[int, str | None]]


class TablePart(NamedTuple):
    first_row: int
    row_count: int
    load_table: Callable[[], LoadedTable]
    ends_file: bool = False
    kept_rows: Int64Array | None = None  # if the table has only these, counted from first_row


def split_parquet_file(
    source: Source, request: ReadRequest, span: Span, use_threads: bool
) -> Iterator[Callable[[], Chunk]]:
    select = functools.partial(_select_columns, source, request)
    return list_loaders(source, request, read_parquet(source, request, span, use_threads, select))


def split_table(
    source: Source, request: ReadRequest, span: Span, _use_threads: bool
) -> Iterator[Callable[[], Chunk]]:
    return list_loaders(source, request, _slice_table(source, request, span.first_row))


def list_loaders(
    source: Source, request: ReadRequest, parts: Iterable[TablePart]
) -> Iterator[Callable[[], Chunk]]:
    with _translate_errors(source.name):
        for part in parts:
            yield functools.partial(_build_chunk, source.name, part, request)


def read_parquet_layout(source: Source, request: ReadRequest) -> FileLayout | None:
    return build_layout(source, request, *read_footer(source))


def get_table_layout(source: Source, request: ReadRequest) -> FileLayout | None:
    assert source.table is not None
    return build_layout(source, request, source.table.schema, [(source.table.num_rows, 0)])


def build_layout(
    source: Source, request: ReadRequest, schema: pa.Schema, groups: list[tuple[int, int]]
) -> FileLayout | None:
    """Return None if groups have no rows."""
    if (row_count := sum(count for count, _ in groups)) == 0:
        return None
    index = find_range_index(schema, row_count)
    return FileLayout(
        _select_columns(source, request, schema, row_count).selection,
        groups,
        typed_names=frozenset(normalize_name(x.name) for x in schema if not may_hold_text(x.type)),
        range_index_name=normalize_name(index.name) if index else None,
    )


def read_parquet_schema(source: Source) -> pa.Schema | None:
    """Return None if the file has no rows."""
    schema, groups = read_footer(source)
    return schema if any(count for count, _ in groups) else None


def read_footer(source: Source) -> tuple[pa.Schema, list[tuple[int, int]]]:
    """Return the schema, and the row and byte count of each row group."""
    with _translate_errors(source.name), _open_stream(source) as stream:
        if stream.seek(0, 2) == 0:
            return pa.schema([]), []
        file = _open_parquet(stream, isinstance(source.path, S3Path))
        groups = map(file.metadata.row_group, range(file.num_row_groups))
        return file.schema_arrow, [(group.num_rows, group.total_byte_size) for group in groups]


@contextlib.contextmanager
def _translate_errors(source_name: str) -> Iterator[None]:
    try:
        yield
    except (OSError, UnicodeError, pa.ArrowException) as error:
        raise InputError(f"cannot read Parquet file {source_name}: {error}") from error


def _build_chunk(source_name: str, part: TablePart, request: ReadRequest) -> Chunk:
    with _translate_errors(source_name):
        (selection, _, range_index), table, logical_types = part.load_table()
    if range_index is not None:
        index_cells = range_index.build_cells(part.first_row, table.num_rows)
        table = table.append_column(range_index.name, index_cells)
    fields, table = table.schema, table.rename_columns(list(selection.positions))
    stored_table = table
    for index, logical_type in logical_types.items():
        cells = apply_logical_type(table.column(index), logical_type)
        frequency = get_period_frequency(fields.field(index))
        if frequency is not None and request.converts_periods:
            location = f"{source_name}: column {fields.names[index]!r}"
            cells = format_periods(cells, frequency, location)
        table = table.set_column(index, table.column_names[index], cells)
    _check_texts(source_name, table)
    describe_row = functools.partial(_describe_row, source_name, part.first_row, part.kept_rows)
    dialect, last_rows = request.dialect, None
    if part.ends_file and request.file_rules.finds_typed_summaries and dialect.footer_rows != 0:
        with contextlib.suppress(pa.ArrowException):  # its parser names a column of another type
            last_rows = describe_last_rows(table, selection.spellings)
    return Chunk(
        source_name,
        selection.spellings,
        table,
        describe_row,
        csv_rows=last_rows,
        stored_table=stored_table,
    )


def _choose_row_count(column_count: int, row_bytes: float, is_large: bool = False) -> int:
    cell_count = CHUNK_CELL_COUNT * (2 if is_large else 1)
    row_counts = cell_count // max(1, column_count), int(CHUNK_BYTES / max(1, row_bytes))
    return max(1, min(CHUNK_ROW_COUNT, *row_counts))


def _open_parquet(stream: Any, is_remote: bool, metadata: Any = None) -> pq.ParquetFile:
    return pq.ParquetFile(
        stream,
        metadata=metadata,
        buffer_size=_READ_BUFFER_BYTES,
        pre_buffer=is_remote,  # a few large requests for each row group
        page_checksum_verification=True,
        coerce_int96_timestamp_unit="us",  # nanoseconds wrap around after the year 2262
    )


def _open_stream(source: Source) -> Any:
    if isinstance(source.path, S3Path):
        return source.open_file(buffering=0)
    return pa.OSFile(source.name)  # a path given as text could be taken for a URL


def read_parquet(
    source: Source,
    request: ReadRequest,
    span: Span,
    use_threads: bool,
    select_columns: Callable[[pa.Schema, int], SelectedColumns],
) -> Iterator[TablePart]:
    """select_columns receives the file's schema and row count.

    With use_threads, Arrow's own threads decode the columns of a large row group.
    """
    first_row, stop_group, _ = span
    is_remote = isinstance(source.path, S3Path)
    with _open_stream(source) as stream:
        if stream.seek(0, 2) == 0:
            return
        file = _open_parquet(stream, is_remote)
        metadata, schema = file.metadata, file.schema_arrow
        header = schema.names
        if metadata.num_rows == 0:
            return
        columns = select_columns(schema, metadata.num_rows)
        names = [header[position] for position in columns.stored_positions]
        logical_types = list_logical_types(pa.schema(map(schema.field, names)), file.schema)
        groups = list(map(metadata.row_group, range(metadata.num_row_groups)))
        row_bytes = sum(group.total_byte_size for group in groups) / metadata.num_rows
        row_count = _choose_row_count(len(names), row_bytes, request.has_large_chunks)
        group_factor = _MAX_LARGE_GROUP_FACTOR if request.has_large_chunks else _MAX_GROUP_FACTOR
        row_count = min(row_count, request.max_batch_row_count or row_count)
        sizes = np.array([group.num_rows for group in groups])
        first_group = int(np.searchsorted(sizes.cumsum(), first_row, "right"))
        skipped_count = first_row - int(sizes[:first_group].sum())

        def read_group(index: int) -> LoadedTable:
            with _open_stream(source) as own_stream:
                own_file = _open_parquet(own_stream, is_remote, metadata)
                table = own_file.read_row_group(index, names, use_threads=False)
            return columns, table.select(names), logical_types

        def wrap_batch(batch: pa.RecordBatch) -> LoadedTable:
            return columns, pa.Table.from_batches([batch.select(names)]), logical_types

        def count_rows(count: int, load_table: Callable[[], LoadedTable]) -> TablePart:
            nonlocal first_row
            first_row += count
            return TablePart(first_row - count, count, load_table, first_row == metadata.num_rows)

        # A row group of about a chunk's size is decoded by the worker that parses it. Otherwise
        # this thread waits for the slowest column of each batch.
        def is_chunk(index: int) -> bool:
            is_whole = index > first_group or skipped_count == 0
            return bool(is_whole and row_count <= 2 * sizes[index] <= group_factor * row_count)

        group_indices = range(first_group, stop_group or len(groups))
        for are_chunks, run in itertools.groupby(group_indices, is_chunk):
            if are_chunks:
                yield from (
                    count_rows(int(sizes[i]), functools.partial(read_group, i)) for i in run
                )
                continue
            # Arrow would buffer all the remote row groups of one call at once.
            for indices in ([index] for index in run) if is_remote else [list(run)]:
                for batch in file.iter_batches(row_count, indices, names, use_threads):
                    rest = batch.slice(min(skipped_count, len(batch)))
                    skipped_count -= len(batch) - len(rest)
                    if len(rest) > 0:
                        yield count_rows(len(rest), functools.partial(wrap_batch, rest))


def _slice_table(source: Source, request: ReadRequest, first_row: int) -> Iterator[TablePart]:
    table = source.table
    assert table is not None
    if table.num_rows == 0:
        return
    columns = _select_columns(source, request, table.schema, table.num_rows)
    table = table.select(columns.stored_positions)
    errors = source.column_errors
    if request.file_rules.refuses_altered_columns:
        errors = errors | source.altered_columns
    for name in filter(errors.__contains__, table.schema.names):
        raise InputError(
            f"{source.name}: the values of column {name!r} have no common type: "
            f"{errors[name]}; convert them to strings, or ignore the column"
        )
    byte_count = table.get_total_buffer_size()
    if byte_count > CHUNK_BYTES:  # that of a slice is its whole table's; nbytes is exact but slow
        byte_count = table.nbytes
    row_count = _choose_row_count(table.num_columns, byte_count / table.num_rows)

    def slice_rows(start: int) -> LoadedTable:
        length = min(row_count, table.num_rows - start)  # a table without columns has no end
        return columns, table.slice(start, length), list_logical_types(table.schema, ())

    for start in range(first_row, table.num_rows, row_count):
        yield TablePart(start, row_count, functools.partial(slice_rows, start))


def _select_columns(
    source: Source, request: ReadRequest, schema: pa.Schema, row_count: int
) -> SelectedColumns:
    """A RangeIndex is a column only if request names it, and no other column has its name."""
    header, index_names = schema.names, list_index_names(schema)
    if range_index := find_range_index(schema, row_count):
        named = {*map(normalize_name, request.required_columns), *request.optional_columns}
        named -= {*map(normalize_name, (*header, *source.partition_values))}
        if normalize_name(range_index.name) in named:
            header, index_names = [*header, range_index.name], [*index_names, range_index.name]
    selection = request.select_columns(source, header, index_names)
    positions = [position for position in selection.positions.values() if position < len(schema)]
    if range_index is None or len(positions) == len(selection.positions):
        return SelectedColumns(selection, positions, None)
    if not source.is_data_frame:
        raise InputError(
            f"{source.name} has no column {range_index.name!r}. Only its pandas metadata has such "
            "an index, which is wrong if another tool has sorted the rows; save the data frame "
            "with index=True, or call reset_index() first"
        )
    return SelectedColumns(selection, positions, range_index)


def list_logical_types(schema: pa.Schema, parquet_columns: Iterable[Any]) -> dict[int, str | None]:
    names = {
        column.path: str(column.logical_type).upper()
        for column in parquet_columns
        if column.physical_type == "FIXED_LEN_BYTE_ARRAY"
    }
    return {
        index: names.get(field.name)
        for index, field in enumerate(schema)
        if names.get(field.name) in _LOGICAL_TYPES
        or isinstance(field.type, pa.BaseExtensionType)
        or get_period_frequency(field) is not None
    }


def _check_texts(source_name: str, table: pa.Table) -> None:
    """The Parquet reader does not check that text is UTF-8."""
    try:
        table.validate(full=True)  # one call is cheaper than selecting the text columns
    except pa.ArrowInvalid:
        for name, cells in zip(table.column_names, table.columns, strict=True):
            if not (has_text_type(cells) or pa.types.is_dictionary(cells.type)):
                continue
            try:
                cells.validate(full=True)
            except pa.ArrowInvalid as error:
                raise InputError(f"{source_name}: column {name!r}: {error}") from error


def _describe_row(source_name: str, first_row: int, kept_rows: Int64Array | None, row: int) -> str:
    return f"{source_name}, row {first_row + (row if kept_rows is None else kept_rows[row]) + 1}"
