"""UUID columns that Polars saved as plain bytes, for Dialect.reads_bytes_as_uuids."""

from collections.abc import Callable, Collection
from dataclasses import replace

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from exactring.ingest.options import normalize_name
from exactring.ingest.sources.arrow_types import apply_logical_type, is_byte_type
from exactring.ingest.sources.chunk import Chunk
from exactring.ingest.sources.source import Source
from exactring.object_store.transient_errors import suppress_content_errors

_UUID_BYTES = 16


def list_byte_columns(source: Source) -> list[str]:
    """Return the normalized names of the columns of plain bytes in a readable Parquet file."""
    if source.format != "parquet":
        return []
    with (
        suppress_content_errors(source.name, OSError, UnicodeError, pa.ArrowException),
        source.open_file(buffering=0) as file,
    ):
        return [normalize_name(x.name) for x in pq.read_schema(file) if is_byte_type(x.type)]
    return []


def load_uuid_chunk(load_chunk: Callable[[], Chunk], text_names: Collection[str]) -> Chunk:
    """Return the result of load_chunk, with each other column of 16-byte cells as UUID texts."""
    chunk = load_chunk()
    table = chunk.table
    for index, cells in enumerate(table.columns):
        if is_byte_type(cells.type) and table.column_names[index] not in text_names:
            lengths = pc.binary_length(cells.cast(pa.large_binary()))
            if pc.all(pc.equal(lengths, _UUID_BYTES)).as_py():
                texts = apply_logical_type(cells, "UUID")
                table = table.set_column(index, table.column_names[index], texts)
    return replace(chunk, table=table)
