"""One input file or in-memory table, as a serializable value."""

import re
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Protocol

import pyarrow as pa

from exactring.errors import InputError
from exactring.ingest.sources.file_versions import FileVersion, pin_path, read_file_version
from exactring.ingest.sources.snapshots.values import SnapshotFile
from exactring.object_store import S3Path
from exactring.object_store.operations import ObjectVersion
from exactring.object_store.reader import ObjectReader

Warn = Callable[[str], None]


class Downloads(Protocol):
    def read_range(self, version: ObjectVersion, offset: int, byte_count: int) -> bytes: ...


@dataclass
class Source:
    name: str
    format: str  # a key of READERS in source_reader.py
    table: pa.Table | None = None
    partition_values: dict[str, str | None] = field(default_factory=dict)
    # The partition columns of directories at or above the path that the user named.
    outer_partition_names: set[str] = field(default_factory=set)
    # The version of the file when it was listed: a pinned object, or a local file's identity.
    version: FileVersion | None = None
    original_name: str | None = None  # of a renamed file; its suffix names the compression
    # By column of table, why its values could not be converted. Reading it is an error.
    column_errors: dict[str, str] = field(default_factory=dict)
    # The same for those that the conversion altered, which reader versions 1 to 3 accept.
    altered_columns: dict[str, str] = field(default_factory=dict)
    is_data_frame: bool = False  # so the pandas metadata of table describes its present rows
    snapshot_file: SnapshotFile | None = None  # of a data file of a Delta Lake or Iceberg table
    sha256: str | None = None  # of this version of the file, if `rebuild` has hashed it
    # Of the task that reads it
    downloads: Downloads | None = field(default=None, repr=False)

    @property
    def suffix(self) -> str:
        return Path(self.original_name or self.name).suffix.lower()

    @property
    def path(self) -> Path:
        return pin_path(self.name, self.version)

    def open_file(self, buffering: int = -1) -> Any:
        if self.downloads is not None and isinstance(path := self.path, S3Path):
            return ObjectReader(path.stat(), buffering != 0, self.downloads.read_range)
        return self.path.open("rb", buffering)

    def check_version(self) -> None:
        """Raise InputError if a local file has changed. Each read of an object checks that."""
        if isinstance(self.version, tuple) and read_file_version(self.path) != self.version:
            raise InputError(f"{self.name} was changed while it was in use; run the command again")


def build_natural_key(name: str) -> tuple[list[str | int], str]:
    """Sort part-2 before part-10, which is the order in which writers number their files."""
    parts = re.split(r"([0-9]+)", name)
    return [int(part) if index % 2 else part for index, part in enumerate(parts)], name
