"""A source of any format as chunks."""

import functools
from collections.abc import Callable, Iterator

import pyarrow as pa

from exactring.ingest.options import normalize_name
from exactring.ingest.sources.arrow_reader import split_arrow_source
from exactring.ingest.sources.binary_uuids import load_uuid_chunk
from exactring.ingest.sources.chunk import Chunk
from exactring.ingest.sources.csv.reader import ByteRange, split_csv_source
from exactring.ingest.sources.listing import Source
from exactring.ingest.sources.request import ReadRequest


def split_source(
    source: Source,
    request: ReadRequest,
    use_threads: bool,
    first_row: int = 0,
    stop_group: int | None = None,
    byte_range: ByteRange | None = None,
) -> Iterator[Callable[[], Chunk]]:
    """byte_range applies to a CSV file, and first_row and stop_group to any other source."""
    if source.format == "csv":
        return split_csv_source(source, request, byte_range)
    loaders = split_arrow_source(source, request, use_threads, first_row, stop_group)
    if request.dialect.reads_bytes_as_uuids:
        names = request.dialect.text_byte_columns
        return (functools.partial(load_uuid_chunk, load_chunk, names) for load_chunk in loaders)
    return loaders


def add_partition_columns(table: pa.Table, source: Source) -> pa.Table:
    for spelling, text in source.partition_values.items():
        if (name := normalize_name(spelling)) not in table.column_names:
            cells = pa.repeat(pa.scalar(text, pa.string()), table.num_rows)
            table = table.append_column(name, cells)
    return table
