"""The files and options that a dataset was made from. The dataset hash does not cover them."""

import re
from pathlib import Path
from typing import Any

import msgspec

from exactring.datasets.regular_files import read_regular_file
from exactring.datasets.stored_keys import ExclusionCount
from exactring.errors import InputError
from exactring.job.spec import Index
from exactring.system.decoding import DECODE_ERRORS

LINEAGE_NAME = "lineage.json"
_TIME_PARTITION = re.compile(
    r"(?i)(?![^=]*(?:birth|dob|born))(?:[^=]*[_ -])?"
    r"(?:year|quarter|month|week|day|date|period|vintage|cohort|snapshot|as_?of|d[st]|y+m+d*)"
    r"=[hmqw]?\d[-\d._hmqw]{0,10}"
)


class CellHashes(msgspec.Struct, frozen=True, kw_only=True):
    """Reader version 4's hashes of the values of a source's included records."""

    used: str  # the weight, and the features that are numbers or dates
    columns: dict[str, tuple[str, str]] = {}  # each other column's values, and its notation
    has_unused: bool = False  # false if the columns that `prepare` does not use cannot be read
    digits: dict[str, str] = {}  # by column: what float32 omits of its large numbers


class RangeHashes(msgspec.Struct, frozen=True, kw_only=True):
    """The hashes of the cells of all included records (docs/reference/data-formats.md)."""

    range_stops: list[Index]  # each range of records starts at the previous stop
    columns: dict[str, bytes]  # an entry for each range
    has_ignored_columns: bool = False  # false without exclusions, or if they cannot be read


class TableSnapshot(msgspec.Struct, frozen=True, kw_only=True):
    """A version of a table, which provided source_count sources from first_source on."""

    format: str  # delta or iceberg
    location: str
    snapshot_id: str
    schema_id: int | None = None  # of Iceberg
    first_source: Index
    source_count: Index
    unread_count: Index | msgspec.UnsetType = msgspec.UNSET  # files that `rebuild --snapshot` left


class SourceRecord(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    name: str
    byte_count: int | None = None  # of a file
    sha256: str | None = None  # of a file
    deleted_count: Index = 0  # the rows of the file that its snapshot deletes
    row_count: Index | None = None  # before format 4, only of an in-memory table
    records: tuple[Index, Index] | None = None  # format 4: the range of its global indices
    included_count: Index | None = None  # format 4
    cell_hashes: CellHashes | None = None  # of reader version 4, if any record is excluded
    is_substitute: bool = False  # `rebuild` read it for a file whose excluded records were erased

    @property
    def is_wholly_excluded(self) -> bool:
        if self.cell_hashes is not None:
            return not self.cell_hashes.columns  # an included record has a label
        return self.included_count == 0


class DatasetLineage(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    dataset_hash: str
    exactring_version: str
    sources: list[SourceRecord]  # in the order of their rows
    options: dict[str, Any]  # the fields of PrepareOptions
    dialect: dict[str, Any]  # the fields of Dialect
    # The following are from format 4 on.
    snapshots: tuple[TableSnapshot, ...] = ()
    keeps_blank_rows: bool = False  # whether `rebuild` read CSV rows of bare separators as records
    exclusion_counts: tuple[ExclusionCount, ...] = ()
    erased_key_counts: dict[str, Index] = {}  # by column, the vocabulary keys that lost their rows
    cell_hashes: RangeHashes | None = None


def read_dataset_lineage(directory: Path) -> DatasetLineage | None:
    """Read the lineage of the dataset in directory. A dataset of format 1 has none."""
    path = directory / LINEAGE_NAME
    try:
        return msgspec.json.decode(read_regular_file(path), type=DatasetLineage)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except (OSError, *DECODE_ERRORS) as error:
        raise InputError(f"cannot read {path}: {error}") from error


def list_time_partitions(source: SourceRecord) -> list[str]:
    """Return the directories in the name whose NAME and VALUE are both those of a period."""
    return list(filter(_TIME_PARTITION.fullmatch, source.name.split("/")[:-1]))


def redact_source(source: SourceRecord) -> SourceRecord:
    """Hide the values of the NAME=VALUE directories in the name, which are keys of a column.

    A period such as month=2024-03 identifies nobody, and shows the training window, so it stays.
    """
    *directories, file_name = source.name.split("/")
    periods = list_time_partitions(source)
    parts = [
        f"{part.partition('=')[0]}=*" if "=" in part and part not in periods else part
        for part in directories
    ]
    return msgspec.structs.replace(source, name="/".join([*parts, file_name]))
