"""All sources as one sequence of chunks."""

import itertools
import operator
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace

import pyarrow as pa

from exactring.data.stored_notation import StoredNotation
from exactring.ingest.options import normalize_name
from exactring.ingest.parallel import OrderedPool
from exactring.ingest.tables.arrow_reader import split_arrow_source
from exactring.ingest.tables.chunk import Chunk
from exactring.ingest.tables.csv_reader import split_csv_source
from exactring.ingest.tables.notation import FileNotation, NotationFinder
from exactring.ingest.tables.request import ReadRequest
from exactring.ingest.tables.sources import Source
from exactring.ingest.tables.summary_rows import SummaryFinder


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
            is_new = request.dialect.reader_version > 1
            stored_notation = StoredNotation(converts_periods=True) if is_new else StoredNotation()
        request = replace(request, converts_periods=bool(stored_notation.converts_periods))
        self._sources, self._request, self._pool = sources, request, pool
        self.notations = NotationFinder(
            len(sources), self._read_columns, request.dialect, stored_notation
        )

    def read_chunks(self) -> Iterator[Chunk]:
        """Yield the non-empty chunks in order, each with its first global index."""
        loaders = (
            (source_index, load_chunk)
            for source_index, source in enumerate(self._sources)
            for load_chunk in _split_source(source, self._request, self._pool.worker_count > 1)
        )
        loaded = self._pool.map_items(lambda item: (item[0], item[1]()), loaders)
        non_empty = (item for item in loaded if item[1].row_count > 0)
        empty_sources = dict(enumerate(self._sources))
        first_index = 0
        for source_index, items in itertools.groupby(non_empty, operator.itemgetter(0)):
            source, notation = empty_sources.pop(source_index), None
            finder = SummaryFinder()
            for _, chunk in items:
                rows = chunk.csv_rows
                summaries = {} if rows is None else finder.find_summaries(chunk.table, rows)
                table = _add_partition_columns(chunk.table, source)
                notation = notation or FileNotation(
                    self.notations, source_index, table, chunk.separator
                )
                yield replace(
                    chunk,
                    table=table,
                    notation=notation,
                    first_index=first_index,
                    summaries=summaries,
                )
                first_index += chunk.row_count
        for source in self._sources:
            source.check_version()
        for source in empty_sources.values():
            self._request.warn(f"{source.name} has no rows")

    def has_column(self, name: str) -> bool:
        """Return whether any source has the column with this normalized name."""
        return any(
            name in load_chunk().spellings
            for source in self._sources
            for load_chunk in itertools.islice(_split_source(source, self._request, False), 1)
        )

    def _read_columns(self, source_index: int, names: Sequence[str]) -> Iterator[pa.Table]:
        """Read on the calling thread, which may be a worker of the pool."""
        source = self._sources[source_index]
        request = replace(self._request, ignored_columns=None, optional_columns=frozenset(names))
        for load_chunk in _split_source(source, request, False):
            yield _add_partition_columns(load_chunk().table, source)


def _split_source(
    source: Source, request: ReadRequest, use_threads: bool
) -> Iterator[Callable[[], Chunk]]:
    if source.format == "csv":
        return split_csv_source(source, request)
    return split_arrow_source(source, request, use_threads)


def _add_partition_columns(table: pa.Table, source: Source) -> pa.Table:
    for spelling, text in source.partition_values.items():
        if (name := normalize_name(spelling)) not in table.column_names:
            cells = pa.repeat(pa.scalar(text, pa.string()), table.num_rows)
            table = table.append_column(name, cells)
    return table
