"""The feature columns of a chunk as values and keys, which need no fitted preprocessing.

Columns that follow the same rules are stacked and parsed as one, so that the number of calls
that need the GIL does not grow with the number of columns (journal/prepare.md).
"""

import contextlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Literal, NamedTuple, Protocol, TypeVar

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from exactring.datasets.manifest import ValueRules
from exactring.engines.shared_files import worker_files
from exactring.errors import InputError
from exactring.ingest.sources.arrow_types import SECONDS_PER_DAY
from exactring.ingest.sources.chunk import Chunk, Column, allocate_array
from exactring.ingest.values.dates import parse_dates
from exactring.ingest.values.numbers import FloatArray, parse_numbers, parse_plain_numbers
from exactring.ingest.values.text import (
    build_text_array,
    encode_texts,
    list_distinct_cells,
    list_missing_values,
)
from exactring.job.arrays import Int32Array, Int64Array
from exactring.kernels.jit import compile_kernel

Float32Array = NDArray[np.float32]
NumericKind = Literal["number", "date"]
Result = TypeVar("Result")

_MAX_VALUE = np.finfo(np.float32).max
_MAX_STACK_CELL_COUNT = 1 << 17  # in a worker process, so that a stack stays in the L2 cache
_EMPTY_TEXT = pa.scalar("", pa.large_string())


class CellObserver(Protocol):
    """Receives stacks of columns before they become float32 and canonical texts."""

    def add_values(self, names: Sequence[str], stacked: FloatArray, is_date: bool) -> None: ...

    def add_cells(self, names: Sequence[str], values: pa.Array, codes: Int32Array) -> None: ...


class Features(NamedTuple):
    values: Float32Array  # by numeric column and row; NaN is missing
    codes: Int32Array  # by categorical column and row: an index into keys
    keys: pa.Array  # canonical texts, each of one column; the empty one is missing
    key_columns: Int32Array  # for each of keys, its categorical column
    key_counts: Int32Array  # for each of keys, the number of its rows
    extremes: NDArray[np.float64]  # the minima and the maxima of values before rounding to float32


@compile_kernel(
    [
        f"void(Array(float{bits}, 2, 'C', readonly=True), int64[::1], float32[:, ::1])"
        for bits in (32, 64)
    ]
)
def _round_values(stacked: FloatArray, columns: Int64Array, rounded: Float32Array) -> None:
    """Round to float32, so that a value is the same as decimal text, float32 and float64."""
    for index in range(len(columns)):
        source, target = stacked[index], rounded[columns[index]]
        for row in range(len(source)):
            value = source[row]  # NaN fails both comparisons, and stays
            value = _MAX_VALUE if value > _MAX_VALUE else value
            target[row] = -_MAX_VALUE if value < -_MAX_VALUE else value


def round_to_float32(values: NDArray[np.float64]) -> Float32Array:
    rounded = np.empty((1, len(values)), np.float32)
    _round_values(values[None], np.zeros(1, np.int64), rounded)
    return rounded.reshape(-1)


@compile_kernel(
    "int64(Array(int32, 2, 'C', readonly=True), int64[::1], int32[::1], int64, int32[:, ::1],"
    " int32[:, ::1])"
)
def _split_codes(
    stacked: Int32Array,
    columns: Int64Array,
    latest_keys: Int32Array,
    key_count: int,
    codes: Int32Array,
    keys: Int32Array,
) -> int:
    """Number the distinct codes of each column from key_count on, and return the new count.

    The rows of keys receive each key's code in stacked, its column and its count. latest_keys has
    -1 for each code in stacked.
    """
    for index in range(len(columns)):
        first_key, column = key_count, columns[index]
        for row in range(stacked.shape[1]):
            code = np.uint32(stacked[index, row])
            if latest_keys[code] < first_key:
                latest_keys[code], keys[0, key_count], keys[1, key_count] = key_count, code, column
                keys[2, key_count] = 0
                key_count += 1
            keys[2, np.uint32(latest_keys[code])] += 1
            codes[column, row] = latest_keys[code]
    return key_count


class FeatureParser:
    """Parses columns in the order of numeric_kinds and of categorical_names. Thread-safe."""

    def __init__(
        self,
        numeric_kinds: Mapping[str, NumericKind],
        categorical_names: Sequence[str],
        rules: ValueRules,
    ) -> None:
        self.numeric_kinds, self.categorical_names = numeric_kinds, categorical_names
        self._rules = rules
        self._missing_values = {
            name: "\n".join(list_missing_values(rules, name))  # a string caches its hash
            for name in (*numeric_kinds, *categorical_names)
        }

    def parse_chunk(self, chunk: Chunk, observer: CellObserver | None = None) -> Features:
        types = dict(zip(chunk.table.schema.names, chunk.table.schema.types, strict=True))
        categorical_fields = self._parse_keys(chunk, types, observer)
        values, extremes = self._parse_values(chunk, types, observer)
        return Features(values, *categorical_fields, extremes)

    def _parse_keys(
        self, chunk: Chunk, types: dict[str, pa.DataType], observer: CellObserver | None
    ) -> tuple[Int32Array, pa.Array, Int32Array, Int32Array]:
        names = self.categorical_names
        codes = allocate_array((len(names), chunk.row_count), np.int32)
        keys = allocate_array((3, codes.size), np.int32)
        parts, key_count = [], 0
        groups = _group_columns((types[name], self._missing_values[name]) for name in names)

        def encode_column(column: Column) -> tuple[pa.Array, Int32Array]:
            encoded = encode_texts(column)
            if observer is not None:
                observer.add_cells(column.stacked_names, *list_distinct_cells(column))
            return encoded

        for columns, (texts, stacked) in self._parse_groups(
            chunk, names, groups, encode_column, encode_column
        ):
            first_key, latest_keys = key_count, np.full(len(texts), -1, np.int32)
            stacked = stacked.reshape(len(columns), -1)
            key_count = _split_codes(stacked, columns, latest_keys, first_key, codes, keys)
            parts.append(texts.take(keys[0, first_key:key_count]))
        texts = parts[0] if len(parts) == 1 else pa.concat_arrays([build_text_array([]), *parts])
        key_columns, key_counts = keys[1:, :key_count].copy()
        return (
            codes,
            texts.fill_null(_EMPTY_TEXT) if texts.null_count else texts,
            key_columns,
            key_counts,
        )

    def _parse_values(
        self, chunk: Chunk, types: dict[str, pa.DataType], observer: CellObserver | None
    ) -> tuple[Float32Array, NDArray[np.float64]]:
        names = list(self.numeric_kinds)
        values = allocate_array((len(names), chunk.row_count), np.float32)
        extremes = np.empty((2, len(names)))
        # One such column would make all in its stack take the slow path.
        groups = _group_columns(
            name
            if kind == "date" or name in chunk.notation.currencies
            else (types[name], self._missing_values[name])
            for name, kind in self.numeric_kinds.items()
        )
        for columns, stacked in self._parse_groups(
            chunk, names, groups, parse_plain_numbers, self._parse_numeric
        ):
            stacked = stacked.reshape(len(columns), -1)
            _round_values(stacked, columns, values)
            if observer is not None:
                group = [names[index] for index in columns.tolist()]
                observer.add_values(group, stacked, self.numeric_kinds[group[0]] == "date")
            extremes[0, columns] = np.fmin.reduce(stacked, axis=1, initial=np.nan)
            extremes[1, columns] = np.fmax.reduce(stacked, axis=1, initial=np.nan)
        return values, extremes.clip(-_MAX_VALUE, _MAX_VALUE)

    def _parse_numeric(self, column: Column) -> FloatArray:
        if self.numeric_kinds[column.name] == "date":
            return parse_dates(column) / SECONDS_PER_DAY
        return parse_numbers(column)

    def _parse_groups(
        self,
        chunk: Chunk,
        names: Sequence[str],
        groups: Iterable[list[int]],
        parse_stack: Callable[[Column], Result | None],
        parse_column: Callable[[Column], Result],
    ) -> Iterator[tuple[Int64Array, Result]]:
        """Yield column indices and their result. Only single columns raise, in their order."""
        single_columns = []
        for columns in _split_groups(groups, chunk.row_count):
            result = None
            if len(columns) > 1:
                with contextlib.suppress(InputError, pa.ArrowException):
                    stack = chunk.stack_columns([names[index] for index in columns], self._rules)
                    result = parse_stack(stack)
            if result is None:
                single_columns += columns
            else:
                yield np.array(columns), result
        for index in sorted(single_columns):
            yield np.array([index]), parse_column(chunk.get_column(names[index], self._rules))


def _split_groups(groups: Iterable[list[int]], row_count: int) -> Iterable[list[int]]:
    """Only threads, which share the GIL, gain from larger stacks (journal/prepare-speed.md)."""
    if worker_files.get() is None:
        return groups
    size = max(1, _MAX_STACK_CELL_COUNT // max(1, row_count))
    return (group[start : start + size] for group in groups for start in range(0, len(group), size))


def _group_columns(group_keys: Iterable[object]) -> Iterable[list[int]]:
    groups: dict[object, list[int]] = {}
    for index, group_key in enumerate(group_keys):
        groups.setdefault(group_key, []).append(index)
    return groups.values()
