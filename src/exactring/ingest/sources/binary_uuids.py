"""UUID columns that Polars saved as plain bytes, for Dialect.reads_bytes_as_uuids."""

from collections.abc import Callable
from dataclasses import replace

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from exactring.ingest.sources.arrow_types import apply_logical_type, is_byte_type
from exactring.ingest.sources.chunk import Chunk
from exactring.ingest.sources.listing import Source

_UUID_BYTES = 16


def has_byte_column(source: Source) -> bool:
    """Return whether source is a readable Parquet file with a column of plain bytes."""
    if source.format != "parquet":
        return False
    try:
        with source.open_file(buffering=0) as file:
            return any(map(is_byte_type, pq.read_schema(file).types))
    except (OSError, UnicodeError, pa.ArrowException):  # its reader reports that
        return False


def load_uuid_chunk(load_chunk: Callable[[], Chunk]) -> Chunk:
    """Return the result of load_chunk, with each column of only 16-byte cells as UUID texts."""
    chunk = load_chunk()
    table = chunk.table
    for index, cells in enumerate(table.columns):
        if is_byte_type(cells.type):
            lengths = pc.binary_length(cells.cast(pa.large_binary()))
            if pc.all(pc.equal(lengths, _UUID_BYTES)).as_py():
                texts = apply_logical_type(cells, "UUID")
                table = table.set_column(index, table.column_names[index], texts)
    return replace(chunk, table=table)
