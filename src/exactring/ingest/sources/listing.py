"""From the inputs that a user names to an ordered list of files and in-memory tables."""

import contextlib
import itertools
import os
import re
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any
from urllib.parse import unquote

from exactring.errors import InputError
from exactring.ingest.sources.commit_logs import CommitLogs
from exactring.ingest.sources.data_frames import (
    CONVERSION_ERRORS,
    convert_to_table,
    find_altered_columns,
    is_data_frame,
)
from exactring.ingest.sources.file_versions import read_file_version
from exactring.ingest.sources.snapshots.tables import TableKind, find_table_kind, list_snapshot
from exactring.ingest.sources.snapshots.values import SnapshotChoice
from exactring.ingest.sources.source import Source, Warn, build_natural_key
from exactring.ingest.sources.source_reader import (
    DEFAULT_FORMAT,
    find_named_format,
    identify_format,
)
from exactring.ingest.sources.table_formats import check_table_formats
from exactring.object_store import S3Path, is_directory, is_regular_file, parse_path
from exactring.object_store.paths import is_special_file

__all__ = ["Inputs", "Source", "Warn", "list_sources"]

Inputs = Any  # a path, an Arrow table or a data frame, or a sequence of those

_UNSUPPORTED_SUFFIXES = (".xls", ".xlsx", ".ods", ".json", ".jsonl", ".arrow", ".feather", ".orc")
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


def list_sources(inputs: Inputs, warn: Warn) -> list[Source]:
    """Return the sources in the order of inputs, with directories and tables expanded."""
    items, sources, has_table = _list_items(inputs), list[Source](), False
    for number, item in enumerate(items, start=1):
        if isinstance(item, Source):
            sources.append(item)
        elif isinstance(item, str | os.PathLike):
            with _translate_errors():
                if kind := find_table_kind(path := parse_path(item)):
                    sources += list_snapshot(kind, path, SnapshotChoice(), warn)
                    has_table = True
                else:
                    sources += _list_files(path, warn)
        else:
            sources.append(_build_table_source(item, number))
    if not sources and items and not has_table:
        raise InputError("none of the input files was committed by its writer")
    paths = [source.path.resolve() for source in sources if source.table is None]
    if len(set(paths)) < len(paths):
        warn("a file is named more than once, so its rows are repeated")
    return sources


def select_snapshot(inputs: Inputs, snapshot: int | str | None) -> Inputs:
    """Return inputs with their one table replaced by the sources of snapshot, unless it is None."""
    if snapshot is None:
        return inputs
    items, choice = _list_items(inputs), SnapshotChoice(parse_snapshot_id(snapshot))
    tables = find_tables(items)
    check_table_count(len(tables), snapshot)
    ((index, kind),) = tables.items()
    items[index : index + 1] = list_table_files(kind, items[index], choice)
    return items


def check_table_count(table_count: int, snapshot: int | str) -> None:
    if table_count != 1:
        raise InputError(
            f"--snapshot {snapshot} needs one Delta Lake or Iceberg table among the inputs, "
            f"but they have {table_count}"
        )


def parse_snapshot_id(snapshot: int | str) -> int:
    if not re.fullmatch(r"[0-9]{1,19}", str(snapshot)):
        raise InputError(f"--snapshot {snapshot!r} is no Delta Lake version or Iceberg snapshot ID")
    return int(snapshot)


def find_tables(items: Sequence[object]) -> dict[int, TableKind]:
    """Return the kind of each of items that is the path of a table, by its index."""
    paths = {i: parse_path(x) for i, x in enumerate(items) if isinstance(x, str | os.PathLike)}
    with _translate_errors():
        return {index: kind for index, path in paths.items() if (kind := find_table_kind(path))}


def list_table_files(kind: TableKind, name: Any, choice: SnapshotChoice) -> list[Source]:
    with _translate_errors():
        return list_snapshot(kind, parse_path(name), choice, lambda _: None)


def list_all_files(path: Path) -> list[Source]:
    """Return the files at or below path for restore_name, also those that `prepare` skips."""
    with _translate_errors():
        return _list_files(path, lambda _: None, accepts_any_file=True)


def restore_name(source: Source, original_name: str) -> Source:
    """Return source in the format and compression that it had under original_name."""
    if source.snapshot_file:
        return source
    file_format = identify_format(source.path, Path(original_name).name) or DEFAULT_FORMAT
    return replace(source, format=file_format, original_name=original_name)


def is_table_file(source: Source) -> bool:
    """Return whether list_sources takes this file from a directory."""
    return source.format != DEFAULT_FORMAT or bool(find_named_format(source.path.name))


def _list_items(inputs: Inputs) -> list[Any]:
    return [*inputs] if isinstance(inputs, Sequence) and not isinstance(inputs, str) else [inputs]


@contextlib.contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(f"cannot read input: {error}") from error


def _build_table_source(item: object, number: int) -> Source:
    try:
        table, column_errors = convert_to_table(item)
    except CONVERSION_ERRORS as error:
        raise InputError(f"input {number} is neither a path nor a table: {error}") from error
    return Source(
        f"table {number}",
        "table",
        table,
        column_errors=column_errors,
        altered_columns=find_altered_columns(item, table),
        is_data_frame=is_data_frame(item),
    )


def _has_unsupported_format(path: Path) -> bool:
    return path.suffix.lower() in _UNSUPPORTED_SUFFIXES and not find_named_format(path.name)


def _list_files(path: Path, warn: Warn, accepts_any_file: bool = False) -> list[Source]:
    listings: dict[Path, list[Path]] = {}
    if has_children := is_directory(path):
        listings = _list_objects(path) if isinstance(path, S3Path) else {}
        root, files = path, list(_walk_directory(path, (), listings))
    elif is_special_file(path):
        raise InputError(f"{path} is not a regular file, and inputs are read more than once")
    elif _has_unsupported_format(path) and not accepts_any_file:
        raise InputError(f"{path} has an unsupported format; save it as Parquet or CSV")
    else:
        root, files = path.parent, [path.pin_version() if isinstance(path, S3Path) else path]
    outer, sources = _parse_partition_values(_list_outer_partitions(root)), []
    commit_logs = CommitLogs(listings)
    for file in files:
        if not accepts_any_file and (cause := commit_logs.explain_uncommitted_file(file, path)):
            warn(f"{file} is skipped: {cause}")
            continue
        file_format = identify_format(file, file.name)
        if file_format or not has_children or (accepts_any_file and is_regular_file(file)):
            inner = _parse_partition_values(file.parts[len(root.parts) : -1])
            file_format, version = file_format or DEFAULT_FORMAT, read_file_version(file)
            partitions = outer | inner, outer.keys() - inner
            sources.append(Source(str(file), file_format, None, *partitions, version))
        else:
            warn(f"{file} is skipped: it is not Parquet, and is not named *.csv or *.tsv")
    if accepts_any_file:
        return sources
    if has_children and not sources:
        raise InputError(f"directory {path} has no Parquet or CSV file that is committed")
    check_table_formats([item.path for item in sources if item.format == "parquet"], listings)
    return sources


def _list_objects(directory: S3Path) -> dict[Path, list[Path]]:
    """Return the children of each directory, from one listing of the prefix."""
    listings: dict[Path, list[Path]] = {directory: []}
    for path in directory.rglob("*"):
        listings.setdefault(path.parent, []).append(path)
        if is_directory(path):
            listings.setdefault(path, [])
    return listings


def _walk_directory(
    directory: Path, ancestors: tuple[Path, ...], listings: dict[Path, list[Path]]
) -> Iterator[Path]:
    """listings is that of _list_objects, or empty for a local directory."""
    if directory.resolve() in ancestors:
        raise InputError(f"{directory} is a symbolic link to a directory that contains it")
    children = listings[directory] if listings else directory.iterdir()
    for path in sorted(children, key=lambda child: build_natural_key(child.name)):
        is_hidden = path.name.startswith("_") and "=" not in path.name
        has_table_name = find_named_format(path.name)
        if path.name.startswith(".") or (is_hidden and (not has_table_name or is_directory(path))):
            continue
        if is_directory(path):
            yield from _walk_directory(path, (*ancestors, directory.resolve()), listings)
        else:
            yield path


def _list_outer_partitions(directory: Path) -> list[str]:
    """Return the trailing NAME=VALUE parts of directory, however its path is spelled."""
    absolute = directory if isinstance(directory, S3Path) else Path(os.path.abspath(directory))
    parts = reversed(absolute.parts)
    return list(itertools.takewhile(lambda part: "=" in part, parts))[::-1]


def _parse_partition_values(parts: Sequence[str]) -> dict[str, str | None]:
    pairs = (part.split("=", 1) for part in parts if "=" in part)
    return {
        unquote(name): None if text == _NULL_PARTITION else unquote(text) for name, text in pairs
    }
