"""From the inputs that a user names to an ordered list of files and in-memory tables."""

import os
import re
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal
from urllib.parse import unquote

import pyarrow as pa

from exactring.errors import InputError

Inputs = Any  # a path, an Arrow table or a data frame, or a sequence of those
Warn = Callable[[str], None]

_PARQUET_MAGIC = b"PAR1"
_PARQUET_NAME = re.compile(r".*\.(parquet|parq|pq)", re.IGNORECASE)
_CSV_NAME = re.compile(r".*\.(csv|tsv)(\.(gz|bz2|xz|zst|lz4|zip))?", re.IGNORECASE)
_UNSUPPORTED_SUFFIXES = (".xls", ".xlsx", ".ods", ".json", ".jsonl", ".arrow", ".feather", ".orc")
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


@dataclass
class Source:
    name: str
    format: Literal["csv", "parquet", "table"]
    table: pa.Table | None = None
    partition_values: dict[str, str | None] = field(default_factory=dict)


def list_sources(inputs: Inputs, warn: Warn) -> list[Source]:
    """Return the sources in the order of inputs, with directories expanded."""
    is_sequence = isinstance(inputs, Sequence) and not isinstance(inputs, str)
    sources: list[Source] = []
    for number, item in enumerate(inputs if is_sequence else [inputs], start=1):
        if isinstance(item, str | os.PathLike):
            try:
                sources += _list_files(Path(item), warn)
            except OSError as error:
                raise InputError(f"cannot read input: {error}") from error
        else:
            sources.append(Source(f"table {number}", "table", _convert_to_table(item, number)))
    paths = [os.path.realpath(source.name) for source in sources if source.table is None]
    if len(set(paths)) < len(paths):
        warn("a file is named more than once, so its rows are repeated")
    return sources


def _convert_to_table(item: object, number: int) -> pa.Table:
    try:
        return pa.table(item)
    except (pa.ArrowException, TypeError, ValueError, OverflowError) as error:
        raise InputError(f"input {number} is neither a path nor a table: {error}") from error


def _list_files(path: Path, warn: Warn) -> list[Source]:
    if not path.is_dir():
        if path.exists() and not path.is_file():
            raise InputError(f"{path} is not a regular file, and inputs are read more than once")
        if path.suffix.lower() in _UNSUPPORTED_SUFFIXES:
            raise InputError(f"{path} has an unsupported format; save it as Parquet or CSV")
        return [Source(str(path), "parquet" if _is_parquet(path) else "csv")]
    sources = []
    for file in _walk_directory(path, ()):
        is_parquet = _is_parquet(file)
        if is_parquet or _CSV_NAME.fullmatch(file.name):
            values = _parse_partition_values(file.parent.relative_to(path))
            sources.append(Source(str(file), "parquet" if is_parquet else "csv", None, values))
        else:
            warn(f"{file} is skipped: it is not Parquet, and is not named *.csv or *.tsv")
    if not sources:
        raise InputError(f"directory {path} has no Parquet or CSV file")
    return sources


def _walk_directory(directory: Path, ancestors: tuple[Path, ...]) -> Iterator[Path]:
    if directory.resolve() in ancestors:
        raise InputError(f"{directory} is a symbolic link to a directory that contains it")
    if (directory / "_delta_log").is_dir():
        raise InputError(
            f"{directory} is a Delta Lake table, whose files include deleted rows; "
            "export it to plain Parquet"
        )
    for path in sorted(directory.iterdir(), key=_build_natural_key):
        if path.name.startswith(".") or (path.name.startswith("_") and "=" not in path.name):
            continue
        if path.is_dir():
            yield from _walk_directory(path, (*ancestors, directory.resolve()))
        else:
            yield path


def _build_natural_key(path: Path) -> tuple[list[str | int], str]:
    """Sort part-2 before part-10, which is the order in which writers number their files."""
    parts = re.split(r"([0-9]+)", path.name)
    return [int(part) if index % 2 else part for index, part in enumerate(parts)], path.name


def _is_parquet(path: Path) -> bool:
    if path.exists() and not path.is_file():
        return False
    with path.open("rb") as file:
        has_magic = file.read(len(_PARQUET_MAGIC)) == _PARQUET_MAGIC
    is_named_csv = _CSV_NAME.fullmatch(path.name)
    return bool(_PARQUET_NAME.fullmatch(path.name) or (has_magic and not is_named_csv))


def _parse_partition_values(directory: Path) -> dict[str, str | None]:
    pairs = (part.split("=", 1) for part in directory.parts if "=" in part)
    return {
        unquote(name): None if text == _NULL_PARTITION else unquote(text) for name, text in pairs
    }
