"""What a task needs of a table's log to read one data file. All of it is small and serializable."""

import json
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple

import pyarrow as pa

from exactring.ingest.sources.file_versions import FileVersion
from exactring.object_store import parse_path

FIELD_ID_KEY, FILE_NAMES_KEY = b"PARQUET:field_id", b"file_names"


@dataclass(frozen=True)
class Snapshot:
    """One object for all files of a snapshot."""

    format: str
    location: str
    snapshot_id: str
    schema_id: int | None  # Iceberg changes a schema without a new snapshot
    schema: bytes = field(repr=False)  # a serialized Arrow schema of results of build_field


@dataclass(frozen=True, kw_only=True)
class Deletions:
    """The location of the positions of deleted rows."""

    format: Literal["delta", "puffin", "parquet"]
    name: str = ""  # of the file; empty if the log has the bitmap
    version: FileVersion | None = None
    # Only for Delta Lake
    inline_bitmap: bytes = b""
    offset: int = 0
    byte_count: int = 0
    row_count: int = 0


@dataclass(frozen=True)
class SnapshotFile:
    snapshot: Snapshot
    constants: bytes = b""  # of encode_constants: the values of columns that the file lacks
    deletions: tuple[Deletions, ...] = ()
    uri: str = ""  # by which Iceberg's delete files name this file


class SnapshotChoice(NamedTuple):
    """None means the latest snapshot, and that snapshot's or the table's current schema."""

    snapshot_id: int | None = None
    schema_id: int | None = None


class DataFile(NamedTuple):
    path: Path
    byte_count: int
    snapshot_file: SnapshotFile


class FileStatistics(NamedTuple):
    """What a table's log has of a data file, also after that was vacuumed."""

    partitions: list[dict[str, object]]  # the rows of its constants: one, or none
    bounds: dict[str, tuple[pa.Scalar, pa.Scalar]]  # the minimum and maximum, by column name


def build_field(
    name: str, data_type: pa.DataType, field_id: int | None, file_names: Sequence[str]
) -> pa.Field:
    """A data file has the column under field_id or, without field IDs, under one of file_names."""
    metadata = {FILE_NAMES_KEY: json.dumps(list(file_names))}
    if field_id is not None:
        metadata[FIELD_ID_KEY] = str(field_id)
    return pa.field(name, data_type, metadata=metadata)


def decode_schema(snapshot: Snapshot) -> pa.Schema:
    return pa.ipc.read_schema(pa.py_buffer(snapshot.schema))


def encode_constants(values: dict[str, pa.Array]) -> bytes:
    """values has one cell for each column name."""
    if not values:
        return b""
    sink, batch = pa.BufferOutputStream(), pa.record_batch(values)
    with pa.ipc.new_stream(sink, batch.schema) as writer:
        writer.write_batch(batch)
    return bytes(sink.getvalue())


def decode_constants(content: bytes) -> pa.Table:
    return pa.ipc.open_stream(content).read_all() if content else pa.table({})


def parse_uri(uri: str) -> Path:
    """Accept file: and Hadoop's schemes for S3. Percent signs in uri are part of the path."""
    return parse_path(Path(*split_uri(uri)))


def split_uri(uri: str) -> tuple[str, ...]:
    """Return the parts of uri, also with a scheme that parse_uri refuses."""
    scheme, _, rest = uri.partition(":/")
    if scheme == "file":
        return Path("/", rest.lstrip("/")).parts
    return Path(f"s3:/{rest}" if scheme.lower() in ("s3", "s3a", "s3n") else uri).parts
