"""All sources as one sequence of chunks."""

import itertools
import operator
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace

import pyarrow as pa

from exactring.ingest.options import normalize_name
from exactring.ingest.parallel import OrderedPool
from exactring.ingest.tables.arrow_reader import split_arrow_source
from exactring.ingest.tables.chunk import Chunk, has_text_type
from exactring.ingest.tables.csv_reader import split_csv_source
from exactring.ingest.tables.notation import Notation
from exactring.ingest.tables.request import ReadRequest
from exactring.ingest.tables.sources import Source

# The first of these limits ends the rows that show a file's notation. They affect dataset hashes.
_NOTATION_TEXT_COUNT = 1 << 16
_NOTATION_CELL_COUNT = 1 << 24
_NOTATION_BYTES = 160 << 20


def read_chunks(
    sources: Sequence[Source], request: ReadRequest, pool: OrderedPool
) -> Iterator[Chunk]:
    """Yield the non-empty chunks of sources in order, each with its first global index."""
    loaders = (
        (number, load_chunk)
        for number, source in enumerate(sources)
        for load_chunk in _split_source(source, request, pool)
    )
    loaded = pool.map_items(lambda item: (item[0], item[1]()), loaders)
    non_empty = (item for item in loaded if item[1].row_count > 0)
    empty_sources = dict(enumerate(sources))
    first_index = 0
    for number, items in itertools.groupby(non_empty, operator.itemgetter(0)):
        source = empty_sources.pop(number)
        for chunk in _add_notation((item[1] for item in items), request.dialect.decimal_mark):
            table = _add_partition_columns(chunk.table, source)
            yield replace(chunk, table=table, first_index=first_index)
            first_index += chunk.row_count
    for source in empty_sources.values():
        request.warn(f"{source.name} has no rows")


def _split_source(
    source: Source, request: ReadRequest, pool: OrderedPool
) -> Iterator[Callable[[], Chunk]]:
    if source.format == "csv":
        return split_csv_source(source, request)
    return split_arrow_source(source, request, use_threads=pool.worker_count > 1)


def _add_notation(chunks: Iterator[Chunk], decimal_mark: str | None) -> Iterator[Chunk]:
    """Yield the chunks of one source, with the notation of its first rows."""
    head = [next(chunks)]
    positions = [index for index, cells in enumerate(head[0].table) if has_text_type(cells)]
    while sum(chunk.row_count for chunk in head) < _count_notation_rows(head, len(positions)):
        if (chunk := next(chunks, None)) is None:
            break
        head.append(chunk)
    sample = pa.concat_tables(chunk.table.select(positions) for chunk in head)
    row_count = _count_notation_rows(head, len(positions))
    notation = Notation(sample[:row_count].columns, head[0].separator, decimal_mark)
    while head:
        yield replace(head.pop(0), notation=notation)
    for chunk in chunks:
        yield replace(chunk, notation=notation)


def _count_notation_rows(head: list[Chunk], text_column_count: int) -> int:
    if text_column_count == 0:
        return 0
    row_bytes = sum(chunk.byte_count for chunk in head) / sum(chunk.row_count for chunk in head)
    return min(
        _NOTATION_TEXT_COUNT // text_column_count,
        _NOTATION_CELL_COUNT // head[0].table.num_columns,
        max(1, int(_NOTATION_BYTES / max(1, row_bytes))),
    )


def _add_partition_columns(table: pa.Table, source: Source) -> pa.Table:
    for spelling, text in source.partition_values.items():
        if (name := normalize_name(spelling)) not in table.column_names:
            cells = pa.repeat(pa.scalar(text, pa.string()), table.num_rows)
            table = table.append_column(name, cells)
    return table
