"""Refusing two input files with the same content, like a.csv beside a.csv.gz or a.parquet."""

import contextlib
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
from exactring.engines.engine import Engine, count_task_threads
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.plan.new_input import plan_input, read_input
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
from exactring.object_store.transient_errors import is_failed_read, suppress_content_errors

_HEAD_BYTES, _READ_BYTES = 1 << 16, 8 << 20
_HEAD_ROW_COUNT = 1024
_SAMPLED_COLUMN_COUNT = 3
_MIN_COPY_ROW_COUNT = 32  # smaller parts of a table may be equal by chance, so their names decide


_ColumnHashes = dict[str, tuple[str, str | None]]  # by normalized name: of values and of digits


class _ValueHashes(NamedTuple):
    row_count: int
    columns: _ColumnHashes
    names: set[str]  # of all the file's columns


class _Reading(NamedTuple):
    label: str
    dialect: Dialect
    rules: ValueRules
    float16_names: frozenset[str] = frozenset()


def check_duplicate_files(
    sources: Sequence[Source], label: str, dialect: Dialect, rules: ValueRules, engine: Engine
) -> None:
    """Raise InputError if two files of one partition have rows, and equal bytes or values."""
    files = [source for source in sources if source.table is None and not source.snapshot_file]
    files = list(itertools.chain(*_group_files(files, [True] * len(files))))
    reading = _Reading(label, dialect, rules)
    heads = list(engine.map_tasks(_hash_head, [(reading, file) for file in files]))
    for pairs in (
        _find_equal_bytes(files, [content for content, _ in heads], reading, engine),
        _find_equal_rows(files, [values for _, values in heads], reading, engine),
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


def _hash_head(reading: _Reading, source: Source) -> tuple[bytes | None, _ValueHashes]:
    content_hash = _hash_content(reading.dialect, False, source)
    return content_hash, _hash_values(reading, source, _HEAD_ROW_COUNT, [])


def _find_equal_bytes(
    files: list[Source], heads: list[bytes | None], reading: _Reading, engine: Engine
) -> Iterator[tuple[Source, Source]]:
    for candidates in _group_files(files, heads):
        hashes = engine.map_tasks(_hash_content, [(reading.dialect, True, x) for x in candidates])
        for first, second, *_ in _group_files(candidates, hashes):
            if next(_read_chunks(reading, first, 1, []), None) is not None:
                yield first, second


def _hash_content(dialect: Dialect, reads_all: bool, source: Source) -> bytes | None:
    """Return None for a file with invalid content, whose reader will name the cause."""
    with (
        suppress_content_errors(source.name, UnicodeError, *READ_ERRORS),
        open_as_utf8(source, dialect) if source.format == "csv" else source.path.open("rb") as file,
    ):
        digest = hashlib.sha256(file.read(_HEAD_BYTES))
        while reads_all and (content := file.read(_READ_BYTES)):
            digest.update(content)
        return digest.digest()
    return None


def _read_chunks(
    reading: _Reading, source: Source, max_row_count: int, names: Sequence[str]
) -> Iterator[Chunk]:
    """Read the label and the columns names, also if one is the index of a data frame."""
    request = ReadRequest(
        required_columns=[reading.label, *names],
        ignored_columns=None,
        label=normalize_name(reading.label),
        dialect=reading.dialect,
        warn=lambda _: None,
        keeps_invalid_bytes=True,
        max_batch_row_count=max_row_count,
    )
    # As a key of numbers, each column shows its own decimal mark and order of day and month.
    kinds: dict[str, ColumnKind] = dict.fromkeys([normalize_name(reading.label), *names], "number")
    with OrderedPool(1 if max_row_count <= _HEAD_ROW_COUNT else count_task_threads()) as pool:
        plan = plan_input([source], request, ValueRules(), StoredSchema(), None, kinds)
        yield from read_input(plan, request, pool)


def _find_equal_rows(
    files: list[Source], heads: list[_ValueHashes], reading: _Reading, engine: Engine
) -> Iterator[tuple[Source, Source]]:
    """Yield the pairs with equal values. Only files whose first rows agree are read whole."""
    column_names = {file.name: head.names for file, head in zip(files, heads, strict=True)}

    def group_by_head(files: list[Source], names: list[str]) -> list[list[Source]]:
        items = [(reading, file, _HEAD_ROW_COUNT, names) for file in files]
        hashes = list(engine.map_tasks(_hash_values, items))
        return _group_files(files, map(_build_group_key, files, hashes))

    for candidates in _group_files(files, map(_build_group_key, files, heads)):
        float16_names = engine.map_tasks(_list_float16_names, zip(candidates))
        reading = reading._replace(float16_names=frozenset().union(*float16_names))
        # A copy may lack ignored columns.
        names = sorted(set.intersection(*(column_names[file.name] for file in candidates)))
        for similar in group_by_head(candidates, names[:: -(-len(names) // _SAMPLED_COLUMN_COUNT)]):
            for group in group_by_head(similar, names):
                items = [(reading, x, sys.maxsize, [*column_names[x.name]]) for x in group]
                hashed = zip(group, engine.map_tasks(_hash_values, items), strict=True)
                for (first, left), (second, right) in itertools.combinations(hashed, 2):
                    if _have_equal_values(left.columns, right.columns):
                        yield first, second


def _hash_values(
    reading: _Reading, source: Source, max_row_count: int, names: list[str]
) -> _ValueHashes:
    """Hash the label and the columns names.

    Return no columns for a file with invalid content, whose reader will name the cause.
    """
    hashers: dict[str, CellHasher] = defaultdict(CellHasher)
    row_count, all_names = 0, set[str]()
    try:
        for chunk in _read_chunks(reading, source, max_row_count, names):
            rows = chunk.take_rows(np.arange(min(chunk.row_count, max_row_count - row_count)))
            all_names = set(chunk.spellings)
            for name in {normalize_name(reading.label), *names} & {*rows.table.column_names}:
                cells = _serialize_column(rows.get_column(name, reading.rules))
                is_float16 = name in reading.float16_names
                hashers[name].add_cells(_round_to_float16(cells) if is_float16 else cells)
            if (row_count := row_count + rows.row_count) == max_row_count:
                break
    except InputError as error:
        if is_failed_read(error):
            raise
        return _ValueHashes(0, {}, set())
    columns = {name: (x.compute_hash(), x.compute_digits_hash()) for name, x in hashers.items()}
    return _ValueHashes(row_count, columns, all_names)


def _build_group_key(source: Source, head: _ValueHashes) -> tuple[str, ...]:
    hashes = tuple(head.columns[name][0] for name in sorted(head.columns))
    return (*hashes, _get_stem(source)) if 0 < head.row_count < _MIN_COPY_ROW_COUNT else hashes


def _have_equal_values(left: _ColumnHashes, right: _ColumnHashes) -> bool:
    fewer, more = sorted([left, right], key=len)
    return bool(fewer) and all(
        name in more and values == more[name][0] and len({digits, more[name][1]} - {None}) < 2
        for name, (values, digits) in fewer.items()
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
        with (
            suppress_content_errors(source.name, OSError, pa.ArrowException),
            source.path.open("rb") as file,
        ):
            return [normalize_name(x.name) for x in pq.read_schema(file) if x.type == pa.float16()]
    return []


def _round_to_float16(cells: SerializedCells) -> SerializedCells:
    """The shortest text of a float16, such as 0.1 for 0.09998, is another float32."""
    with np.errstate(over="ignore", invalid="ignore"):
        return cells._replace(numbers=np.frombuffer(cells.numbers, "<f4").astype("<f2").tobytes())


def _get_stem(source: Source) -> str:
    return re.sub(r"(?i)(\.(csv|tsv))?\.[a-z]\w*$", "", source.name)
