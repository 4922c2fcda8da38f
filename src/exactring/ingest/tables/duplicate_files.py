"""Refusing two input files with the same content, like a.csv beside a.csv.gz or a.parquet."""

import contextlib
import functools
import hashlib
import itertools
import re
import sys
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from exactring.datasets.manifest import ValueRules
from exactring.errors import InputError
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.parallel import OrderedPool
from exactring.ingest.tables.arrow_types import has_text_type
from exactring.ingest.tables.cell_hashes import CellHasher, serialize_cells, serialize_numbers
from exactring.ingest.tables.chunk import CellError, Chunk, Column
from exactring.ingest.tables.csv.blocks import open_as_utf8
from exactring.ingest.tables.csv.reader import READ_ERRORS
from exactring.ingest.tables.reader import TableReader
from exactring.ingest.tables.request import ReadRequest
from exactring.ingest.tables.sources import Source
from exactring.ingest.tables.values.dates import parse_dates
from exactring.ingest.tables.values.text import has_date_type

_HEAD_BYTES, _READ_BYTES = 1 << 16, 8 << 20
_HEAD_ROW_COUNT = 1024
_MIN_COPY_ROW_COUNT = 32  # smaller parts of a table may be equal by chance, so their names decide


class _ValueHashes(NamedTuple):
    row_count: int
    columns: dict[str, str]  # by normalized name


def check_duplicate_files(
    sources: Sequence[Source], label: str, dialect: Dialect, pool: OrderedPool
) -> None:
    """Raise InputError if two files of one partition have rows, and equal bytes or values."""
    files = [source for source in sources if source.table is None]
    files = list(itertools.chain(*_group_files(files, [True] * len(files))))
    for find_pairs in (_find_equal_bytes, _find_equal_rows):
        for first, second in find_pairs(files, label, dialect, pool):
            raise InputError(
                f"{second.name} has the same content as {first.name}, so its rows would count "
                "twice; remove one of them, or name each file once"
            )


def _group_files(files: list[Source], keys: Iterable[Hashable]) -> list[list[Source]]:
    """Return the groups of several files with one partition and one key that is not empty."""
    groups: dict[object, list[Source]] = defaultdict(list)
    for source, key in zip(files, keys, strict=True):
        if key:
            groups[key, *source.partition_values.items()].append(source)
    return [group for group in groups.values() if len(group) > 1]


def _find_equal_bytes(
    files: list[Source], label: str, dialect: Dialect, pool: OrderedPool
) -> Iterator[tuple[Source, Source]]:
    hash_head, hash_all = (functools.partial(_hash_content, dialect, x) for x in (False, True))
    for candidates in _group_files(files, pool.map_items(hash_head, files)):
        for first, second, *_ in _group_files(candidates, pool.map_items(hash_all, candidates)):
            if next(_read_chunks(first, label, dialect, pool), None) is not None:
                yield first, second


def _hash_content(dialect: Dialect, reads_all: bool, source: Source) -> bytes | None:
    """Return None for an unreadable file, whose reader will name the cause."""
    with (
        contextlib.suppress(UnicodeError, *READ_ERRORS),
        open_as_utf8(source, dialect) if source.format == "csv" else source.path.open("rb") as file,
    ):
        digest = hashlib.sha256(file.read(_HEAD_BYTES))
        while reads_all and (content := file.read(_READ_BYTES)):
            digest.update(content)
        return digest.digest()
    return None


def _read_chunks(
    source: Source, label: str, dialect: Dialect, pool: OrderedPool, reads_all: bool = False
) -> Iterator[Chunk]:
    """Read the label, or with reads_all every column."""
    request = ReadRequest(
        required_columns=[label],
        ignored_columns=frozenset() if reads_all else None,
        label=normalize_name(label),
        dialect=dialect,
        warn=lambda _: None,
        keeps_invalid_bytes=True,
    )
    return TableReader([source], request, pool).read_chunks()


def _find_equal_rows(
    files: list[Source], label: str, dialect: Dialect, pool: OrderedPool
) -> Iterator[tuple[Source, Source]]:
    """Yield the pairs with equal values. Only files whose first rows agree are read whole."""
    hash_values = functools.partial(_hash_values, label=label, dialect=dialect, pool=pool)
    labels = (hash_values(item, _HEAD_ROW_COUNT, reads_all=False) for item in files)
    for candidates in _group_files(files, (tuple(item.columns.values()) for item in labels)):
        heads = [hash_values(item, _HEAD_ROW_COUNT).columns for item in candidates]
        # A copy may lack ignored columns.
        names = [n for n in max(heads, key=len) if all(n in item for item in heads if item)]
        keys = (tuple(item[name] for name in names if item) for item in heads)
        for group in _group_files(candidates, keys):
            items = [(item, hash_values(item, sys.maxsize)) for item in group]
            for (first, left), (second, right) in itertools.combinations(items, 2):
                fewer, more = sorted([left.columns.items(), right.columns.items()], key=len)
                is_large = left.row_count >= _MIN_COPY_ROW_COUNT
                if fewer and fewer <= more and (is_large or _get_stem(first) == _get_stem(second)):
                    yield first, second


def _hash_values(
    source: Source,
    max_row_count: int,
    label: str,
    dialect: Dialect,
    pool: OrderedPool,
    reads_all: bool = True,
) -> _ValueHashes:
    """Return no columns for an unreadable file, whose reader will name the cause."""
    hashers: dict[str, CellHasher] = defaultdict(CellHasher)
    row_count = 0
    try:
        for chunk in _read_chunks(source, label, dialect, pool, reads_all):
            rows = chunk.take_rows(np.arange(min(chunk.row_count, max_row_count - row_count)))
            for name in rows.table.column_names:
                hashers[name].add_cells(_serialize_column(rows.get_column(name, ValueRules())))
            if (row_count := row_count + rows.row_count) == max_row_count:
                break
    except InputError:
        return _ValueHashes(0, {})
    return _ValueHashes(row_count, {name: item.compute_hash() for name, item in hashers.items()})


def _serialize_column(column: Column) -> list[bytes]:
    """Dates are exact, because two snapshots may differ only by January 2 and February 1."""
    if has_date_type(column.cells) or has_text_type(column.cells):
        with contextlib.suppress(CellError):
            parse_dates(column.take_rows(np.arange(1)))  # fails early for most other columns
            return serialize_numbers(parse_dates(column))
    return serialize_cells(column)


def _get_stem(source: Source) -> str:
    return re.sub(r"(?i)(\.(csv|tsv))?\.[a-z]\w*$", "", source.name)
