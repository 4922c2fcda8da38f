"""From the inputs that a user names to an ordered list of files and in-memory tables."""

import io
import itertools
import os
import re
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, Literal
from urllib.parse import unquote

import pyarrow as pa

from exactring.errors import InputError
from exactring.ingest.sources.commit_logs import CommitLogs
from exactring.ingest.sources.data_frames import (
    CONVERSION_ERRORS,
    convert_to_table,
    find_altered_columns,
    is_data_frame,
)
from exactring.ingest.sources.table_formats import check_table_formats
from exactring.object_store import S3Path, parse_path
from exactring.object_store.operations import ObjectVersion

Inputs = Any  # a path, an Arrow table or a data frame, or a sequence of those
Warn = Callable[[str], None]

_PARQUET_MAGIC = b"PAR1"
_PARQUET_NAME = re.compile(r".*\.(parquet|parq|pq)", re.IGNORECASE)
_CSV_NAME = re.compile(r".*\.(csv|tsv)(\.(gz|bz2|xz|zst|lz4|zip))?", re.IGNORECASE)
_UNSUPPORTED_SUFFIXES = (".xls", ".xlsx", ".ods", ".json", ".jsonl", ".arrow", ".feather", ".orc")
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


@dataclass(frozen=True)
class PinnedObject:
    """Unlike a pinned S3Path, it keeps its version when it is serialized."""

    version: ObjectVersion


@dataclass
class Source:
    name: str
    format: Literal["csv", "parquet", "table"]
    table: pa.Table | None = None
    partition_values: dict[str, str | None] = field(default_factory=dict)
    # The partition columns of directories at or above the path that the user named.
    outer_partition_names: set[str] = field(default_factory=set)
    # The version of the file when it was listed: a pinned object, or a local file's identity.
    version: PinnedObject | tuple[int, int, int] | None = None
    original_name: str | None = None  # of a renamed file; its suffix names the compression
    # By column of table, why its values could not be converted. Reading it is an error.
    column_errors: dict[str, str] = field(default_factory=dict)
    # The same for those that the conversion altered, which reader versions 1 to 3 accept.
    altered_columns: dict[str, str] = field(default_factory=dict)
    is_data_frame: bool = False  # so the pandas metadata of table describes its present rows
    sha256: str | None = None  # of this version of the file, if `rebuild` has hashed it
    content: bytes | None = field(default=None, repr=False)  # in the task that has downloaded it

    @property
    def suffix(self) -> str:
        return Path(self.original_name or self.name).suffix.lower()

    @property
    def path(self) -> Path:
        path = parse_path(self.name)
        if isinstance(path, S3Path) and isinstance(self.version, PinnedObject):
            return path.pin_version(self.version.version)
        return path

    def open_file(self, buffering: int = -1) -> Any:
        if self.content is not None:
            return io.BufferedReader(io.BytesIO(self.content))
        return self.path.open("rb", buffering)

    def check_version(self) -> None:
        """Raise InputError if a local file has changed. Each read of an object checks that."""
        if isinstance(self.version, tuple) and _read_version(self.path) != self.version:
            raise InputError(f"{self.name} was changed while it was in use; run the command again")


def list_sources(inputs: Inputs, warn: Warn) -> list[Source]:
    """Return the sources in the order of inputs, with directories expanded."""
    is_sequence = isinstance(inputs, Sequence) and not isinstance(inputs, str)
    sources: list[Source] = []
    for number, item in enumerate(inputs if is_sequence else [inputs], start=1):
        if isinstance(item, Source):
            sources.append(item)
        elif isinstance(item, str | os.PathLike):
            try:
                sources += _list_files(parse_path(item), warn)
            except OSError as error:
                raise InputError(f"cannot read input: {error}") from error
        else:
            sources.append(_build_table_source(item, number))
    if not sources and (not is_sequence or inputs):
        raise InputError("none of the input files was committed by its writer")
    paths = [source.path.resolve() for source in sources if source.table is None]
    if len(set(paths)) < len(paths):
        warn("a file is named more than once, so its rows are repeated")
    return sources


def list_all_files(path: Path) -> list[Source]:
    """Return the files at or below path for restore_name, also those that `prepare` skips."""
    try:
        return _list_files(path, lambda _: None, accepts_any_file=True)
    except OSError as error:
        raise InputError(f"cannot read input: {error}") from error


def restore_name(source: Source, original_name: str) -> Source:
    """Return source in the format and compression that it had under original_name."""
    is_parquet = _is_parquet(source.path, Path(original_name).name)
    return replace(source, format="parquet" if is_parquet else "csv", original_name=original_name)


def is_table_file(source: Source) -> bool:
    """Return whether list_sources takes this file from a directory."""
    return source.format == "parquet" or bool(_CSV_NAME.fullmatch(source.path.name))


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


def _list_files(path: Path, warn: Warn, accepts_any_file: bool = False) -> list[Source]:
    listings: dict[Path, list[Path]] = {}
    if is_directory := path.is_dir():
        listings = _list_objects(path) if isinstance(path, S3Path) else {}
        root, files = path, list(_walk_directory(path, (), listings))
    elif path.exists() and not path.is_file():
        raise InputError(f"{path} is not a regular file, and inputs are read more than once")
    elif path.suffix.lower() in _UNSUPPORTED_SUFFIXES and not accepts_any_file:
        raise InputError(f"{path} has an unsupported format; save it as Parquet or CSV")
    else:
        root, files = path.parent, [path.pin_version() if isinstance(path, S3Path) else path]
    outer, sources = _parse_partition_values(_list_outer_partitions(root)), []
    commit_logs = CommitLogs(listings)
    for file in files:
        if not accepts_any_file and (cause := commit_logs.explain_uncommitted_file(file, path)):
            warn(f"{file} is skipped: {cause}")
            continue
        is_parquet = _is_parquet(file, file.name)
        is_table = is_parquet or not is_directory or _CSV_NAME.fullmatch(file.name)
        if is_table or (accepts_any_file and file.is_file()):
            inner = _parse_partition_values(file.parts[len(root.parts) : -1])
            source_format: Literal["csv", "parquet"] = "parquet" if is_parquet else "csv"
            partitions = outer | inner, outer.keys() - inner
            sources.append(Source(str(file), source_format, None, *partitions, _read_version(file)))
        else:
            warn(f"{file} is skipped: it is not Parquet, and is not named *.csv or *.tsv")
    if accepts_any_file:
        return sources
    if is_directory and not sources:
        raise InputError(f"directory {path} has no Parquet or CSV file that is committed")
    check_table_formats([item.path for item in sources if item.format == "parquet"], listings)
    return sources


def _read_version(path: Path) -> PinnedObject | tuple[int, int, int]:
    if isinstance(path, S3Path):
        return PinnedObject(path.stat())
    try:
        status = path.stat()
    except OSError:  # the reader reports the cause
        return 0, 0, 0
    return status.st_ino, status.st_size, status.st_mtime_ns


def _list_objects(directory: S3Path) -> dict[Path, list[Path]]:
    """Return the children of each directory, from one listing of the prefix."""
    listings: dict[Path, list[Path]] = {directory: []}
    for path in directory.rglob("*"):
        listings.setdefault(path.parent, []).append(path)
        if path.is_dir():
            listings.setdefault(path, [])
    return listings


def _walk_directory(
    directory: Path, ancestors: tuple[Path, ...], listings: dict[Path, list[Path]]
) -> Iterator[Path]:
    """listings is that of _list_objects, or empty for a local directory."""
    if directory.resolve() in ancestors:
        raise InputError(f"{directory} is a symbolic link to a directory that contains it")
    children = listings[directory] if listings else directory.iterdir()
    for path in sorted(children, key=_build_natural_key):
        is_hidden = path.name.startswith("_") and "=" not in path.name
        has_table_name = _CSV_NAME.fullmatch(path.name) or _PARQUET_NAME.fullmatch(path.name)
        if path.name.startswith(".") or (is_hidden and (not has_table_name or path.is_dir())):
            continue
        if path.is_dir():
            yield from _walk_directory(path, (*ancestors, directory.resolve()), listings)
        else:
            yield path


def _build_natural_key(path: Path) -> tuple[list[str | int], str]:
    """Sort part-2 before part-10, which is the order in which writers number their files."""
    parts = re.split(r"([0-9]+)", path.name)
    return [int(part) if index % 2 else part for index, part in enumerate(parts)], path.name


def _is_parquet(path: Path, name: str) -> bool:
    if _CSV_NAME.fullmatch(name):
        return False
    if _PARQUET_NAME.fullmatch(name):  # a named pipe would block the reader
        return isinstance(path, S3Path) or not path.exists() or path.is_file()
    if not path.is_file():
        return False
    with path.open("rb", buffering=0) as file:
        return file.read(len(_PARQUET_MAGIC)) == _PARQUET_MAGIC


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
