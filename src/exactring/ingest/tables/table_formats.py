"""Refusing the data files of a table format, of which only its metadata knows the live rows."""

from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from exactring.errors import InputError
from exactring.object_store import S3Path, StoreUnavailableError

# The metadata directory in the table's root, and the pattern of a file in it.
_MARKERS = {
    "Delta Lake": ("_delta_log", "*"),
    "Hudi": (".hoodie", "*"),
    "Iceberg": ("metadata", "*.metadata.json*"),
    "Paimon": ("snapshot", "snapshot-*"),
}


def check_table_formats(paths: Iterable[Path], listings: Mapping[Path, Sequence[Path]]) -> None:
    """Raise InputError if one of the Parquet files in paths is anywhere inside such a table.

    listings has the children of the directories that were listed already.
    """
    directories = {
        directory: path
        for path in paths
        for file in (path.parent.resolve() / path.name, path.resolve())
        for directory in file.parents[: -2 if isinstance(file, S3Path) else None]
    }
    for directory, path in directories.items():
        for table_format, (name, pattern) in _MARKERS.items():
            may_exist = directory not in listings or directory / name in listings[directory]
            if may_exist and _has_file(directory / name, pattern):
                raise InputError(
                    f"{path} belongs to the {table_format} table {directory}, whose files include "
                    "deleted and superseded rows; export the table to plain Parquet, or read it "
                    "with its own library and pass the Arrow table to the Python API"
                )


def _has_file(directory: Path, pattern: str) -> bool:
    try:
        return any(directory.glob(pattern))
    except StoreUnavailableError as error:
        if "ACCESS_DENIED" in str(error):  # a policy may allow only the prefix of the input
            return False
        raise
