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
import pyarrow as pa
import pyarrow.parquet as pq

from exactring.datasets.manifest import ColumnKind, ValueRules
from exactring.datasets.stored_schema import StoredSchema
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.plan.new_input import read_input
from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.cell_hashes import (
    CellHasher,
    SerializedCells,
    serialize_cells,
    serialize_numbers,
)
from exactring.ingest.sources.chunk import CellError, Chunk, Column
from exactring.ingest.sources.csv.blocks import open_as_utf8
from exactring.ingest.sources.csv.reader import READ_ERRORS
from exactring.ingest.sources.listing import Source
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.values.dates import list_date_formats, parse_dates
from exactring.ingest.values.text import has_date_type

_HEAD_BYTES, _READ_BYTES = 1 << 16, 8 << 20
_HEAD_ROW_COUNT = 1024
_SAMPLED_COLUMN_COUNT = 3
_MIN_COPY_ROW_COUNT = 32  # smaller parts of a table may be equal by chance, so their names decide


class _ValueHashes(NamedTuple):
    row_count: int
    columns: dict[str, CellHasher]  # by normalized name
    names: set[str]  # of all the file's columns


def check_duplicate_files(
    sources: Sequence[Source], label: str, dialect: Dialect, rules: ValueRules, pool: OrderedPool
) -> None:
    """Raise InputError if two files of one partition have rows, and equal bytes or values."""
    files = [source for source in sources if source.table is None and not source.snapshot_file]
    files = list(itertools.chain(*_group_files(files, [True] * len(files))))
    comparison = _RowComparison(label, dialect, rules, pool)
    for pairs in (
        _find_equal_bytes(files, label, dialect, pool),
        comparison.find_equal_rows(files),
    ):
        for first, second in pairs:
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
    source: Source, label: str, dialect: Dialect, pool: OrderedPool, names: Sequence[str] = ()
) -> Iterator[Chunk]:
    """Read the label and the columns names, also if one is the index of a data frame."""
    request = ReadRequest(
        required_columns=[label, *names],
        ignored_columns=None,
        label=normalize_name(label),
        dialect=dialect,
        warn=lambda _: None,
        keeps_invalid_bytes=True,
    )
    # As a key of numbers, each column shows its own decimal mark and order of day and month.
    kinds: dict[str, ColumnKind] = dict.fromkeys([normalize_name(label), *names], "number")
    return read_input([source], request, ValueRules(), StoredSchema(), None, pool, kinds)


class _RowComparison:
    def __init__(self, label: str, dialect: Dialect, rules: ValueRules, pool: OrderedPool) -> None:
        self._label, self._dialect, self._rules, self._pool = label, dialect, rules, pool
        self._float16_names: set[str] = set()

    def find_equal_rows(self, files: list[Source]) -> Iterator[tuple[Source, Source]]:
        """Yield the pairs with equal values. Only files whose first rows agree are read whole."""
        heads = {item.name: self._hash_values(item, _HEAD_ROW_COUNT, []) for item in files}
        keys = (_build_group_key(item, heads[item.name]) for item in files)
        for candidates in _group_files(files, keys):
            self._float16_names = {*itertools.chain(*map(_list_float16_names, candidates))}
            # A copy may lack ignored columns.
            names = sorted(set.intersection(*(heads[item.name].names for item in candidates)))
            sampled_names = names[:: -(-len(names) // _SAMPLED_COLUMN_COUNT)]
            for similar in self._group_by_head(candidates, sampled_names):
                for group in self._group_by_head(similar, names):
                    items = [
                        (item, self._hash_values(item, sys.maxsize, [*heads[item.name].names]))
                        for item in group
                    ]
                    for (first, left), (second, right) in itertools.combinations(items, 2):
                        if _have_equal_values(left.columns, right.columns):
                            yield first, second

    def _group_by_head(self, files: list[Source], names: list[str]) -> list[list[Source]]:
        heads = (self._hash_values(item, _HEAD_ROW_COUNT, names) for item in files)
        return _group_files(files, map(_build_group_key, files, heads))

    def _hash_values(self, source: Source, max_row_count: int, names: list[str]) -> _ValueHashes:
        """Hash the label and the columns names.

        Return no columns for an unreadable file, whose reader will name the cause.
        """
        hashers: dict[str, CellHasher] = defaultdict(CellHasher)
        row_count, all_names = 0, set[str]()
        try:
            for chunk in _read_chunks(source, self._label, self._dialect, self._pool, names):
                rows = chunk.take_rows(np.arange(min(chunk.row_count, max_row_count - row_count)))
                all_names = set(chunk.spellings)
                selected = {normalize_name(self._label), *names}
                for name in selected & {*rows.table.column_names}:
                    cells = _serialize_column(rows.get_column(name, self._rules))
                    is_float16 = name in self._float16_names
                    hashers[name].add_cells(_round_to_float16(cells) if is_float16 else cells)
                if (row_count := row_count + rows.row_count) == max_row_count:
                    break
        except InputError:
            return _ValueHashes(0, {}, set())
        return _ValueHashes(row_count, hashers, all_names)


def _build_group_key(source: Source, head: _ValueHashes) -> tuple[str, ...]:
    hashes = tuple(head.columns[name].compute_hash() for name in sorted(head.columns))
    return (*hashes, _get_stem(source)) if 0 < head.row_count < _MIN_COPY_ROW_COUNT else hashes


def _have_equal_values(left: dict[str, CellHasher], right: dict[str, CellHasher]) -> bool:
    fewer, more = sorted([left, right], key=len)
    return bool(fewer) and all(
        name in more
        and hasher.compute_hash() == more[name].compute_hash()
        and len({hasher.compute_digits_hash(), more[name].compute_digits_hash()} - {None}) < 2
        for name, hasher in fewer.items()
    )


def _serialize_column(column: Column) -> SerializedCells:
    """Dates are exact, because two snapshots may differ only by January 2 and February 1."""
    has_formats = bool(list_date_formats(column.rules, column.name))
    if has_date_type(column.cells) or has_text_type(column.cells) or has_formats:
        with contextlib.suppress(CellError):
            parse_dates(column.take_rows(np.arange(1)))  # fails early for most other columns
            return serialize_numbers(parse_dates(column))
    return serialize_cells(column, converts_dates=False)


def _list_float16_names(source: Source) -> list[str]:
    if source.format == "parquet":
        with contextlib.suppress(OSError, pa.ArrowException), source.path.open("rb") as file:
            return [normalize_name(x.name) for x in pq.read_schema(file) if x.type == pa.float16()]
    return []


def _round_to_float16(cells: SerializedCells) -> SerializedCells:
    """The shortest text of a float16, such as 0.1 for 0.09998, is another float32."""
    with np.errstate(over="ignore", invalid="ignore"):
        return cells._replace(numbers=np.frombuffer(cells.numbers, "<f4").astype("<f2").tobytes())


def _get_stem(source: Source) -> str:
    return re.sub(r"(?i)(\.(csv|tsv))?\.[a-z]\w*$", "", source.name)
