"""Refusing the data files of a table format, of which only its metadata knows the live rows."""

import fnmatch
import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from exactring.errors import InputError
from exactring.ingest.sources.snapshots.tables import DELTA, ICEBERG
from exactring.object_store import AccessDeniedError
from exactring.object_store.transient_errors import suppress_content_errors
from exactring.system.files import list_directory

Listings = Mapping[Path, Sequence[Path]]  # the children of the directories that were listed


class _TableFormat(NamedTuple):
    name: str
    metadata_directory: str  # in the table's root
    metadata_pattern: str  # of a file in metadata_directory
    data_pattern: str  # of a data file's path, relative to the root


_FORMATS = (
    _TableFormat(*DELTA[1:4], r"([^/]+=[^/]*/|\w\w/)*part-\d{5}-[^/]+"),
    _TableFormat("Hudi", ".hoodie", "*", r".+_\d+-\d+-\d+_\d{14,}\.parquet"),
    _TableFormat(*ICEBERG[1:4], r"data/(.+/)?\d{5}-\d+-[^/]+"),
    _TableFormat("Paimon", "snapshot", "snapshot-*", r"(.+/)?bucket-\d+/data-[^/]+"),
)
# A transactional Hive table has its metadata in the metastore, and its write IDs in these names.
_HIVE_DIRECTORY = re.compile(r"(base_0\d{6}|(delete_)?delta_0\d{6}_\d{7}(_\d{4})?)(_v\d+)?")
# DuckLake has its metadata in a database, so only the names of its files show it.
_DUCKLAKE_FILE = re.compile(r"ducklake-[0-9a-f-]{36}(-delete)?\.parquet")


def check_table_formats(paths: Sequence[Path], listings: Listings) -> None:
    """Raise InputError if one of the Parquet files in paths is anywhere inside such a table.

    Where a policy hides a directory's metadata, a file that such a table would have is refused.
    """
    for path in paths:
        if _DUCKLAKE_FILE.fullmatch(path.resolve().name):
            raise _build_table_error(path, "DuckLake", path.resolve().parent)
    directories = defaultdict[Path, dict[Path, Path]](dict)  # the resolved files below each
    for path in paths:
        for file in {path.parent.resolve() / path.name, path.resolve()}:
            for directory in file.parents:
                directories[directory][file] = path
    for directory, files in directories.items():
        *_, path = files.values()
        if _HIVE_DIRECTORY.fullmatch(directory.name):
            raise _build_table_error(path, "transactional Hive", directory.parent)
        for table_format in _FORMATS:
            metadata = directory / table_format.metadata_directory
            try:
                if list_children(metadata, table_format.metadata_pattern, listings):
                    raise _build_table_error(path, table_format.name, directory)
            except (AccessDeniedError, PermissionError) as error:
                # A local directory exists, and unlike "metadata", such a name has one purpose.
                is_local = isinstance(error, PermissionError)
                is_table = is_local and table_format.metadata_pattern == "*"
                if is_table or _has_possible_data_file(table_format, directory, files):
                    raise InputError(
                        f"{path} may belong to the {table_format.name} table {directory}, whose "
                        f"files include deleted rows; allow "
                        f"{'listing' if is_local else 's3:ListBucket for'} {metadata}/, so that "
                        "this can be checked"
                    ) from error


def list_children(directory: Path, pattern: str, listings: Listings) -> list[Path]:
    """Like list_directory, but without a request if listings has the parent of directory."""
    if directory.parent not in listings:
        return list_directory(directory, pattern)
    return [x for x in listings.get(directory, ()) if fnmatch.fnmatchcase(x.name, pattern)]


def _build_table_error(path: Path, format_name: str, root: Path) -> InputError:
    advice = (
        "export the table to plain Parquet, or read it with its own library and pass the Arrow "
        "table to the Python API"
    )
    if format_name in (DELTA.title, ICEBERG.title):
        advice = f"pass {root} itself as an input"
    return InputError(
        f"{path} belongs to the {format_name} table {root}, whose files include deleted and "
        f"superseded rows; {advice}"
    )


def _has_possible_data_file(
    table_format: _TableFormat, root: Path, files: Mapping[Path, Path]
) -> bool:
    """files has the input's path of each resolved file below root."""
    names = {"/".join(file.parts[len(root.parts) :]): path for file, path in files.items()}
    if any(re.fullmatch(table_format.data_pattern, name) for name in names):
        return True
    # Iceberg's writers name their files in many ways, but all must give each column an ID.
    paths = [path for name, path in names.items() if name.startswith("data/")]
    return table_format.name == "Iceberg" and any(map(_has_field_ids, paths[-1:]))


def _has_field_ids(path: Path) -> bool:
    with (
        suppress_content_errors(str(path), OSError, pa.ArrowException),
        path.open("rb", buffering=0) as file,
    ):
        return all(b"PARQUET:field_id" in (field.metadata or {}) for field in pq.read_schema(file))
    return False
