"""From the path of a table to the sources of one snapshot. A new kind of table is added here."""

import contextlib
import fnmatch
import functools
import importlib
from collections.abc import Iterator, Mapping
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from exactring.errors import ExactringError, InputError
from exactring.ingest.sources.file_versions import FileVersion, read_file_version
from exactring.ingest.sources.snapshots.later_writers import check_later_writers
from exactring.ingest.sources.snapshots.metadata_listing import list_metadata
from exactring.ingest.sources.snapshots.values import DataFile, Deletions, SnapshotChoice
from exactring.ingest.sources.source import Source, Warn, build_natural_key
from exactring.object_store import S3Path, is_directory, parse_path


class FileSizeError(InputError):
    """A data file has another size than its table records."""


class TableKind(NamedTuple):
    """The module `format` of this package has list_data_files, and the extra `format` its needs."""

    format: str
    title: str
    metadata_directory: str  # in the table's root
    metadata_pattern: str  # of a file in metadata_directory
    accepts_metadata_file: bool = False  # as the path of the table


DELTA = TableKind("delta", "Delta Lake", "_delta_log", "*")
ICEBERG = TableKind("iceberg", "Iceberg", "metadata", "*.metadata.json*", True)
_KINDS = DELTA, ICEBERG  # list_snapshot compares the histories of a directory that has both


def find_table_kind(path: Path) -> TableKind | None:
    """Raises the error of a failed listing, which may hide a table's log."""
    for kind in _KINDS:
        if kind.accepts_metadata_file and fnmatch.fnmatchcase(path.name, kind.metadata_pattern):
            return kind
    return next((x for x in _KINDS if _has_metadata(path, x)), None) if is_directory(path) else None


def has_format(path: Path, kind: TableKind, format_name: str) -> bool:
    """kind is the result of find_table_kind. A Delta table may have become an Iceberg table."""
    if (kind, format_name) == (DELTA, ICEBERG.format):
        return _has_metadata(path, ICEBERG)
    return kind.format == format_name


def _has_metadata(root: Path, kind: TableKind) -> bool:
    return bool(list_metadata(root, kind.metadata_directory, kind.metadata_pattern))


def list_snapshot(kind: TableKind, path: Path, choice: SnapshotChoice, warn: Warn) -> list[Source]:
    """Return the data files in the order that a directory of only those files would have."""
    path = path.absolute()  # for other machines
    subject = f"the {kind.title} table {path}"
    subject = subject if choice.snapshot_id is None else f"snapshot {choice[0]} of {subject}"
    module_name = "two_formats" if kind == DELTA and _has_metadata(path, ICEBERG) else kind.format
    with require_extra(kind.format, subject):
        module = importlib.import_module(f"{__package__}.{module_name}")
    try:
        if choice.snapshot_id is None and not path.match(ICEBERG.metadata_pattern):
            check_later_writers(path, kind.format)
        files: list[DataFile] = list(module.list_data_files(path, choice, warn))
    except BaseException as error:  # neither library has one base class for its errors
        is_panic = type(error).__name__ == "PanicException"  # of deltalake, as after a fork
        if isinstance(error, ExactringError) or not (is_panic or isinstance(error, Exception)):
            raise
        cause = str(error).partition("\n")[0]  # a schema or a backtrace may follow
        raise InputError(f"cannot read {subject}: {cause}") from error
    if not files:
        return []
    snapshot = files[0].snapshot_file.snapshot
    kind = next(item for item in _KINDS if item.format == snapshot.format)
    subject = f"snapshot {snapshot.snapshot_id} of the {kind.title} table {path}"
    listed = _list_objects(root := parse_path(snapshot.location))

    def read_version(file: Path, byte_count: int | None = None) -> FileVersion:
        try:
            file = listed.get(file) or (file.pin_version() if isinstance(file, S3Path) else file)
            actual_count = file.stat().st_size
        except FileNotFoundError:
            raise InputError(
                f"{subject} was vacuumed, or copied only in part: {file} does not exist"
            ) from None
        if byte_count not in (None, actual_count):
            raise FileSizeError(f"{file} has {actual_count} bytes, but {byte_count} in {subject}")
        return read_file_version(file)

    @functools.cache
    def pin_deletions(items: tuple[Deletions, ...]) -> tuple[Deletions, ...]:
        return tuple(
            replace(item, version=read_version(parse_path(item.name))) if item.name else item
            for item in items
        )

    def build_sort_key(file: DataFile) -> tuple[bool, list[tuple[list[str | int], str]]]:
        """A file outside the table, as of a shallow clone, is last wherever the table is."""
        parts = file.path.parts
        return parts[: len(root.parts)] != root.parts, [*map(build_natural_key, parts)]

    return [
        Source(
            str(file_path),
            "snapshot",
            version=read_version(file_path, byte_count),
            snapshot_file=replace(file, deletions=pin_deletions(file.deletions)),
        )
        for file_path, byte_count, file in sorted(files, key=build_sort_key)
    ]


@contextlib.contextmanager
def require_extra(extra: str, subject: str) -> Iterator[None]:
    try:
        yield
    except ImportError as error:
        raise InputError(
            f"cannot read {subject}: {error}; run pip install 'exactring[{extra}]'"
        ) from error


def _list_objects(root: Path) -> Mapping[Path, Path]:
    """One request pins the versions of 1,000 objects."""
    return {path: path for path in root.rglob("*")} if isinstance(root, S3Path) else {}
