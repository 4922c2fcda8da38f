"""All sources as one sequence of chunks."""

import functools
import itertools
import operator
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import replace
from typing import Protocol

import pyarrow as pa
from msgspec import UNSET

from exactring.compat.readers.file_notation import FileNotation
from exactring.compat.readers.notation_finder import NotationFinder
from exactring.compat.readers.object_states import encode_state, restore_state
from exactring.compat.readers.version_rules import (
    get_file_rules,
)
from exactring.datasets.stored_notation import StoredNotation
from exactring.engines.parallel import OrderedPool
from exactring.ingest.sources.arrow_types import has_text_type, may_hold_text, simplify_cells
from exactring.ingest.sources.chunk import Chunk, Mask, ReadCursor
from exactring.ingest.sources.csv.reader import split_csv_source
from exactring.ingest.sources.csv.summary_rows import SummaryFinder
from exactring.ingest.sources.listing import Source
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.sources.source_reader import add_partition_columns, split_source
from exactring.ingest.values.missing_evidence import remove_missing_evidence
from exactring.ingest.values.notation import Notation

_RELEASE_INTERVAL_BLOCKS = 4
_ASSUMPTIONS = {"number": ".", "date": "month-first"}, {"number": ",", "date": "day-first"}


class RowExclusions(Protocol):
    """Both methods return the excluded rows, and refuse no cell."""

    def match_excluded(self, chunk: Chunk) -> Mask: ...

    def match_in_any_notation(
        self, chunk: Chunk, notations: Sequence[Notation]
    ) -> tuple[Mask, dict[str, Mask]]:
        """Also return, by column, the rows whose selecting cell is valid in one notation only."""


class TableReader:
    """Reads the columns of request from sources, any number of times.

    stored_notation is that of the training files, if the rows are for an existing model.
    """

    def __init__(
        self,
        sources: Sequence[Source],
        request: ReadRequest,
        pool: OrderedPool,
        stored_notation: StoredNotation | None = None,
    ) -> None:
        if stored_notation is None:
            version = request.dialect.reader_version
            stored_notation = StoredNotation(
                converts_periods=True if version > 1 else UNSET,
                removes_text_guards=True if version > 2 else UNSET,
                applies_mark_to_keys=True if version > 3 else UNSET,
                follows_date_formats=True if version > 3 else UNSET,
            )
        request = replace(
            request,
            file_rules=get_file_rules(request.dialect.reader_version),
            converts_periods=bool(stored_notation.converts_periods),
        )
        self._sources, self._request, self._pool = sources, request, pool
        self.notations = NotationFinder(
            len(sources),
            self._read_columns,
            functools.cache(self._read_separator),
            request.dialect,
            stored_notation,
            remove_missing_evidence,
        )
        self._first_indices = {0: 0}  # the global index at which each source starts, if known

    def skip_excluded_evidence(self, exclusions: RowExclusions) -> None:
        """Let only the included rows decide the decimal mark and the order of day and month.

        To compare cells, the exclusions need a notation before that. It is decided by the rows
        that are not excluded in every notation, or else by the cells that exclude the others.
        """
        selection = self.notations.derive_finder({})
        assumed = [self.notations.derive_finder(item) for item in _ASSUMPTIONS]

        def read_rows(is_final: bool, source_index: int) -> Iterator[pa.Table]:
            selecting_cells: list[pa.Table] = []
            for chunk, notation in self._read_source(source_index):
                if is_final:
                    is_excluded = exclusions.match_excluded(chunk)
                else:
                    notations = [notation.replace_finder(finder) for finder in assumed]
                    is_excluded, dependent = exclusions.match_in_any_notation(chunk, notations)
                    selecting_cells += [  # the first of a chunk suffices
                        _select_text_cells(chunk.table.select([name]), mask & (mask.cumsum() == 1))
                        for name, mask in dependent.items()
                        if mask.any()
                    ]
                yield _select_text_cells(chunk.table, ~is_excluded)
            yield from selecting_cells

        selection.read_evidence_rows = functools.partial(read_rows, False)
        self.notations.read_evidence_rows = functools.partial(read_rows, True)

    def read_chunks(
        self, start: ReadCursor | None = None, number_columns: Collection[str] = ()
    ) -> Iterator[Chunk]:
        """Yield the non-empty chunks after start in order, each with its first global index.

        A CSV file may give the columns number_columns as floats instead of text.
        """
        request = replace(self._request, number_columns=frozenset(number_columns))
        # A Parquet chunk is several times as large as a CSV block, and its consumer holds more.
        has_parquet = any(source.format == "parquet" for source in self._sources)
        read_ahead_count = -(-self._pool.worker_count // 4) if has_parquet else None
        loaded = self._pool.map_items(
            _load_block,
            self._iterate_loaders(request, start),
            read_ahead_count,
        )
        non_empty = (item for item in loaded if item[2].row_count > 0)
        next_source, first_index = (
            (0, 0) if start is None else (start.source_index + 1, start.row_count)
        )
        for source_index, items in itertools.groupby(non_empty, operator.itemgetter(0)):
            source, finder = self._sources[source_index], SummaryFinder()
            self._warn_of_empty(self._sources[next_source:source_index])
            next_source = source_index + 1
            notation, source_row_count = None, 0
            if start is not None and source_index == start.source_index:
                restore_state(finder, start.summary_state)
                chunks = (load_chunk() for load_chunk in split_source(source, request, False))
                head = next(chunk for chunk in chunks if chunk.row_count > 0)
                notation = self._build_notation(source_index, head)
                source_row_count = start.source_row_count
            for _, block_count, chunk in items:
                rows = chunk.csv_rows
                summaries = {} if rows is None else finder.find_summaries(chunk.table, rows)
                if chunk.separator is None and chunk.row_count - 1 not in summaries:
                    summaries = {}  # a Parquet file was searched only because of its last row
                notation = notation or self._build_notation(source_index, chunk)
                self._first_indices[source_index] = first_index - source_row_count
                source_row_count += chunk.row_count
                counts = block_count, source_row_count, first_index + chunk.row_count
                yield replace(
                    chunk,
                    table=add_partition_columns(chunk.table, source),
                    notation=notation,
                    first_index=first_index,
                    summaries=summaries,
                    cursor=ReadCursor(source_index, *counts, encode_state(finder)),
                )
                first_index += chunk.row_count
        for source in self._sources:
            source.check_version()
        self._warn_of_empty(self._sources[next_source:])

    def has_column(self, name: str) -> bool:
        """Return whether any source has the column with this normalized name."""
        request = replace(self._request, optional_columns=frozenset([name]))
        return any(
            name in load_chunk().spellings
            for source in self._sources
            for load_chunk in itertools.islice(split_source(source, request, False), 1)
        )

    def _iterate_loaders(
        self, request: ReadRequest, start: ReadCursor | None
    ) -> Iterator[tuple[int, int, Callable[[], Chunk]]]:
        """Yield the index of a source, the count of its blocks so far, and what loads the last."""
        first_source, block_count, first_row = (0, 0, 0) if start is None else start[:3]
        for source_index in range(first_source, len(self._sources)):
            source = self._sources[source_index]
            has_point = functools.partial(self._has_decimal_point, source_index)
            request = replace(request, has_decimal_point=has_point)
            loaders = split_source(source, request, self._pool.worker_count > 1, first_row)
            if source.format == "csv":  # a compressed or transcoded stream has no offsets
                loaders = itertools.islice(loaders, block_count, None)
            for count, load_chunk in enumerate(loaders, block_count + 1):
                yield source_index, count, load_chunk
            block_count = first_row = 0

    def _has_decimal_point(self, source_index: int, name: str, separator: str) -> bool:
        notation = FileNotation(self.notations, source_index, None, separator)
        decimal_mark, ambiguous_marks = notation.find_number_format(name)
        return decimal_mark == "." and "." not in ambiguous_marks

    def _warn_of_empty(self, sources: Sequence[Source]) -> None:
        for source in sources:
            self._request.warn(f"{source.name} has no rows")

    def _build_notation(self, source_index: int, head: Chunk) -> FileNotation:
        table = add_partition_columns(head.table, self._sources[source_index])
        return FileNotation(self.notations, source_index, table, head.separator)

    def _read_source(self, source_index: int) -> Iterator[tuple[Chunk, FileNotation]]:
        """Yield the chunks of one source with their global indices, on the calling thread."""
        known_index = max(index for index in [*self._first_indices] if index <= source_index)
        first_index, notation = self._first_indices[known_index], None
        for index in range(known_index, source_index + 1):
            self._first_indices[index], source = first_index, self._sources[index]
            for load_chunk in split_source(source, self._request, False):
                if (chunk := load_chunk()).row_count > 0 and index == source_index:
                    notation = notation or self._build_notation(index, chunk)
                    table = add_partition_columns(chunk.table, source)
                    chunk = replace(chunk, table=table, notation=notation, first_index=first_index)
                    yield chunk, notation
                first_index += chunk.row_count

    def _read_separator(self, source_index: int) -> str | None:
        source = self._sources[source_index]
        loaders = split_csv_source(source, self._request) if source.format == "csv" else ()
        return next((load_chunk().separator for load_chunk in loaders), None)

    def _read_columns(self, source_index: int, names: Sequence[str]) -> Iterator[pa.Table]:
        """Read on the calling thread, which may be a worker of the pool."""
        source = self._sources[source_index]
        request = replace(self._request, ignored_columns=None, optional_columns=frozenset(names))
        for load_chunk in split_source(source, request, False):
            yield add_partition_columns(load_chunk().table, source)


def _load_block(item: tuple[int, int, Callable[[], Chunk]]) -> tuple[int, int, Chunk]:
    source_index, block_count, load_chunk = item
    if (source_index + block_count) % _RELEASE_INTERVAL_BLOCKS == 0:
        pa.default_memory_pool().release_unused()  # it keeps freed pages for each thread
    return source_index, block_count, load_chunk()


def _select_text_cells(table: pa.Table, is_selected: Mask) -> pa.Table:
    """Only text shows a notation, and Arrow cannot filter every type that may hold text."""
    columns = {}
    for name, cells in zip(table.column_names, table.columns, strict=True):
        parts = [simplify_cells(part) for part in cells.chunks if may_hold_text(cells.type)]
        if parts and all(map(has_text_type, parts)):
            columns[name] = pa.chunked_array(parts).filter(is_selected)
    return pa.table(columns)
