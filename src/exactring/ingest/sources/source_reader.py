"""The readers of the source formats. A new format needs only an entry of READERS."""

import functools
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

from exactring.ingest.options import normalize_name
from exactring.ingest.sources import arrow_reader
from exactring.ingest.sources.binary_uuids import load_uuid_chunk
from exactring.ingest.sources.chunk import Chunk
from exactring.ingest.sources.csv.reader import read_csv_layout, split_csv_source
from exactring.ingest.sources.layout import ByteRange, FileLayout, Span
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.sources.snapshots import reader as snapshot_reader
from exactring.ingest.sources.source import Source
from exactring.object_store.paths import is_regular_file, is_special_file


class SourceReader(NamedTuple):
    # Reads only a header or footer. None means that the source certainly has no rows.
    read_layout: Callable[[Source, ReadRequest], FileLayout | None]
    # Yields a thread-safe function for each chunk. With the last argument, it may use threads.
    list_loaders: Callable[[Source, ReadRequest, Span, bool], Iterator[Callable[[], Chunk]]]
    # Returns the stored types, or None without rows. A copied key column keeps its type.
    read_schema: Callable[[Source], pa.Schema | None] | None = None
    is_columnar: bool = True  # else the unrequested columns also decide which lines are records
    read_ahead_share: float = 1  # of the threads; lower if a chunk needs more memory
    name_pattern: str | None = None  # of its files, in any case
    magic: bytes | None = None  # the first bytes of a file with any other name


READERS = {
    "csv": SourceReader(
        read_csv_layout,
        lambda source, request, span, _: split_csv_source(source, request, span.byte_range),
        is_columnar=False,
        name_pattern=r".*\.(csv|tsv)(\.(gz|bz2|xz|zst|lz4|zip))?",
    ),
    "parquet": SourceReader(
        arrow_reader.read_parquet_layout,
        arrow_reader.split_parquet_file,
        arrow_reader.read_parquet_schema,
        read_ahead_share=0.25,
        name_pattern=r".*\.(parquet|parq|pq)",
        magic=b"PAR1",
    ),
    "snapshot": SourceReader(
        snapshot_reader.read_snapshot_layout,
        snapshot_reader.split_snapshot_file,
        snapshot_reader.get_snapshot_schema,
        read_ahead_share=0.25,
    ),
    "table": SourceReader(arrow_reader.get_table_layout, arrow_reader.split_table),
}
DEFAULT_FORMAT = "csv"  # of a file that the user names, and that identify_format does not know
_MAX_MAGIC_BYTES = max(len(reader.magic or b"") for reader in READERS.values())


def get_reader(source: Source) -> SourceReader:
    return READERS[source.format]


def find_named_format(name: str) -> str | None:
    patterns = ((key, reader.name_pattern) for key, reader in READERS.items())
    return next((key for key, x in patterns if x and re.fullmatch(x, name, re.IGNORECASE)), None)


def identify_format(path: Path, name: str) -> str | None:
    """Return the format of the file at path by name, or else by its first bytes."""
    if file_format := find_named_format(name):
        # A named pipe would block a reader that seeks.
        return None if READERS[file_format].is_columnar and is_special_file(path) else file_format
    if not is_regular_file(path):
        return None
    with path.open("rb", buffering=0) as file:
        head = file.read(_MAX_MAGIC_BYTES)
    return next((key for key, x in READERS.items() if x.magic and head.startswith(x.magic)), None)


def split_source(
    source: Source,
    request: ReadRequest,
    use_threads: bool,
    first_row: int = 0,
    stop_group: int | None = None,
    byte_range: ByteRange | None = None,
) -> Iterator[Callable[[], Chunk]]:
    """Yield a thread-safe function for each chunk. The last arguments are the fields of Span."""
    reader, span = get_reader(source), Span(first_row, stop_group, byte_range)
    loaders = reader.list_loaders(source, request, span, use_threads)
    if request.dialect.reads_bytes_as_uuids and reader.is_columnar:
        names = request.dialect.text_byte_columns
        return (functools.partial(load_uuid_chunk, load_chunk, names) for load_chunk in loaders)
    return loaders


def add_partition_columns(table: pa.Table, source: Source) -> pa.Table:
    for spelling, text in source.partition_values.items():
        if (name := normalize_name(spelling)) not in table.column_names:
            cells = pa.repeat(pa.scalar(text, pa.string()), table.num_rows)
            table = table.append_column(name, cells)
    return table
