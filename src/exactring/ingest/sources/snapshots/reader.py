"""A data file as its snapshot shows it: without deleted rows, and with the table's columns."""

import functools
import itertools
import json
from collections.abc import Callable, Iterator

import numpy as np
import pyarrow as pa

from exactring.errors import InputError
from exactring.ingest.sources import arrow_reader
from exactring.ingest.sources.arrow_reader import LoadedTable, SelectedColumns, TablePart
from exactring.ingest.sources.arrow_types import replace_view_types
from exactring.ingest.sources.chunk import Chunk
from exactring.ingest.sources.layout import FileLayout, Span
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.sources.snapshots.tables import require_extra
from exactring.ingest.sources.snapshots.values import (
    FIELD_ID_KEY,
    FILE_NAMES_KEY,
    decode_constants,
    decode_schema,
)
from exactring.ingest.sources.source import Source
from exactring.job.arrays import Int64Array

_TEXT_TYPES = pa.string(), pa.large_string()


def read_snapshot_layout(source: Source, request: ReadRequest) -> FileLayout | None:
    """The row groups count only their live rows."""
    groups, deleted_rows = arrow_reader.read_footer(source)[1], read_deleted_rows(source)
    stops = list(itertools.accumulate((count for count, _ in groups), initial=0))
    _check_positions(source, deleted_rows, stops[-1])
    deleted_counts = np.diff(np.searchsorted(deleted_rows, stops)).tolist()
    groups = [(x - count, size) for (x, size), count in zip(groups, deleted_counts, strict=True)]
    return arrow_reader.build_layout(source, request, get_snapshot_schema(source), groups)


def split_snapshot_file(
    source: Source, request: ReadRequest, span: Span, use_threads: bool
) -> Iterator[Callable[[], Chunk]]:
    """span.first_row counts only live rows."""
    return arrow_reader.list_loaders(
        source, request, _FileView(source, request).list_parts(span, use_threads)
    )


def get_snapshot_schema(source: Source) -> pa.Schema:
    assert source.snapshot_file is not None
    return decode_schema(source.snapshot_file.snapshot)


def read_deleted_rows(source: Source) -> Int64Array:
    """Return the ascending positions of the rows of source that its snapshot deletes."""
    if (file := source.snapshot_file) is None or not file.deletions:
        return np.empty(0, np.int64)
    with require_extra(file.snapshot.format, f"the deletions of {source.name}"):
        from exactring.ingest.sources.snapshots import deletions

        return deletions.read_deleted_rows(file)


class _FileView:
    def __init__(self, source: Source, request: ReadRequest) -> None:
        assert source.snapshot_file is not None
        self._source, self._request, self._schema = source, request, get_snapshot_schema(source)
        self._constants = decode_constants(source.snapshot_file.constants)
        self._deleted_rows = read_deleted_rows(source)
        self._fields: list[tuple[pa.Field, bool]] = []  # each with whether the file has it

    def list_parts(self, span: Span, use_threads: bool) -> Iterator[TablePart]:
        live_counts = self._deleted_rows - np.arange(len(self._deleted_rows))  # before each
        first_row = span.first_row + int(np.searchsorted(live_counts, span.first_row, "right"))
        span = span._replace(first_row=first_row)
        for part in arrow_reader.read_parquet(
            self._source, self._request, span, use_threads, self._select_columns
        ):
            bounds = part.first_row, part.first_row + part.row_count
            start, stop = np.searchsorted(self._deleted_rows, bounds)
            offsets = self._deleted_rows[start:stop] - part.first_row
            rows = np.delete(np.arange(part.row_count), offsets) if len(offsets) else None
            if len(offsets) < part.row_count:
                load_table = functools.partial(self._convert_table, part, rows)
                yield TablePart(part.first_row, part.row_count, load_table, kept_rows=rows)

    def _select_columns(self, file_schema: pa.Schema, row_count: int) -> SelectedColumns:
        _check_positions(self._source, self._deleted_rows, row_count)
        selection = self._request.select_columns(self._source, self._schema.names)
        positions = self._locate_columns(file_schema)
        selected = [(self._schema.field(i), positions[i]) for i in selection.positions.values()]
        self._fields = [(field, position is not None) for field, position in selected]
        return SelectedColumns(selection, [x for _, x in selected if x is not None], None)

    def _locate_columns(self, file_schema: pa.Schema) -> list[int | None]:
        """Return the position in file_schema of each column of the table."""
        by_id = {(x.metadata or {}).get(FIELD_ID_KEY): i for i, x in enumerate(file_schema)}
        by_id.pop(None, None)
        metadata = [field.metadata for field in self._schema]
        if by_id and any(FIELD_ID_KEY in item for item in metadata):
            return [by_id.get(item.get(FIELD_ID_KEY)) for item in metadata]
        by_name = {name.casefold(): index for index, name in enumerate(file_schema.names)}
        positions = [
            next((by_name[x] for x in map(str.casefold, names) if x in by_name), None)
            for names in (json.loads(item[FILE_NAMES_KEY]) for item in metadata)
        ]
        if positions.count(None) == len(positions) and any(FIELD_ID_KEY in x for x in metadata):
            raise InputError(
                f"{self._source.name} has no field IDs, and its table maps none of its column names"
            )
        return positions

    def _convert_table(self, part: TablePart, rows: Int64Array | None) -> LoadedTable:
        columns, table, _ = part.load_table()
        stored = iter(table.columns)
        row_count, cells = part.row_count if rows is None else len(rows), {}
        for field, is_stored in self._fields:
            if is_stored:
                column = _cast_cells(next(stored), field.type)
                cells[field.name] = column if rows is None else column.take(rows)
            elif field.name in self._constants.column_names:
                cells[field.name] = self._constants[field.name].take(np.zeros(row_count, np.int8))
            else:
                cells[field.name] = pa.nulls(row_count, field.type)
        table = pa.table(cells) if cells else pa.table({"": pa.nulls(row_count)}).select([])
        return columns, table, arrow_reader.list_logical_types(table.schema, ())


def _cast_cells(cells: pa.ChunkedArray, data_type: pa.DataType) -> pa.ChunkedArray:
    """An older file may have a narrower type, and Spark writes timestamps without a zone."""
    value_type = cells.type.value_type if pa.types.is_dictionary(cells.type) else cells.type
    is_text = value_type in _TEXT_TYPES and data_type in _TEXT_TYPES
    if pa.types.is_nested(data_type):
        return cells.cast(replace_view_types(cells.type))
    if value_type == data_type or is_text:
        return cells
    return cells.cast(data_type, safe=not pa.types.is_timestamp(value_type))  # drops nanoseconds


def _check_positions(source: Source, deleted_rows: Int64Array, row_count: int) -> None:
    if len(deleted_rows) and not 0 <= deleted_rows[-1] < row_count:
        raise InputError(
            f"{source.name} has {row_count} rows, but its table deletes row {deleted_rows[-1] + 1}"
        )
