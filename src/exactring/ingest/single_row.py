"""One in-memory row as features, without the table reader, whose set-up takes most of the time.

It takes only values whose meaning is beyond doubt, and leaves every other input, and every error,
to the reader. journal/model-use.md has the gain.
"""

import functools
import math
import re
import sys
from collections.abc import Sequence
from datetime import date
from typing import Any

import numpy as np
import pyarrow as pa

from exactring.datasets.manifest import Preprocessing, ValueRules
from exactring.datasets.stored_schema import StoredSchema
from exactring.errors import InputError
from exactring.ingest.features import Features, round_to_float32
from exactring.ingest.options import normalize_name
from exactring.ingest.sources.arrow_types import SECONDS_PER_DAY
from exactring.ingest.sources.chunk import Column
from exactring.ingest.values.dates import parse_dates
from exactring.ingest.values.notation import Notation
from exactring.ingest.values.numbers import list_stored_sentinels
from exactring.ingest.values.text import (
    BARE_FRACTION,
    SPACES,
    build_text_array,
    convert_decimal_comma,
    get_canonicalizer,
    list_stored_missing_keys,
)
from exactring.ingest.values.text_guards import GUARD_PREFIXES

_ISO_DATE = re.compile(r"\d{4}-\d\d-\d\d(?:[ T].*)?")  # needs no order of day and month
_NUMBER_TYPES = frozenset({float, int, bool, type(None)})
_MAX_INTEGER = 2**63


class _UnusualValueError(Exception):
    """The table reader has to interpret the row."""


class SingleRowParser:
    """Gives the features that FeatureParser gives for the same row. Thread-safe."""

    def __init__(
        self,
        preprocessing: Preprocessing,
        rules: ValueRules,
        schema: StoredSchema | None = None,
    ) -> None:
        self._arguments, schema = (preprocessing, rules, schema), schema or StoredSchema()
        self._date_notation = Notation()
        self._date_notation.follows_date_formats = bool(schema.follows_date_formats)
        self._rules, self._names = rules, preprocessing.list_feature_names()
        numeric, categorical = preprocessing.numeric_columns, preprocessing.categorical_columns
        self._date_indices = [index for index, item in enumerate(numeric) if item.kind == "date"]
        self._numeric_count = len(numeric)
        sentinels = [
            (index, sentinel)
            for index, column in enumerate(numeric)
            if column.kind == "number"
            for sentinel in list_stored_sentinels(rules, schema, column.name)
        ]
        self._sentinel_indices = np.array([index for index, _ in sentinels], np.int64)
        self._sentinels = np.array([sentinel for _, sentinel in sentinels], np.float64)
        self._rounded_sentinels = round_to_float32(self._sentinels)
        self._missing_keys = [
            set(list_stored_missing_keys(rules, schema, item.name)) for item in categorical
        ]
        self._find_positions = functools.lru_cache(16)(self._locate_columns)

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), self._arguments

    def parse_input(self, inputs: object) -> Features | None:
        """Return None unless inputs is one plain row: a table, a data frame or a dict of lists."""
        try:
            header, cells = _read_row(inputs)
            values = [cells[position] for position in self._find_positions(header)]
            numbers = self._parse_numbers(values[: self._numeric_count])
            keys = build_text_array(
                map(self._parse_key, values[self._numeric_count :], self._missing_keys)
            )
        except (_UnusualValueError, InputError, ValueError, OverflowError, pa.ArrowException):
            return None
        columns = np.arange(len(keys), dtype=np.int32)
        counts, extremes = np.ones_like(columns), np.array([numbers, numbers], np.float64)
        return Features(numbers[:, None], columns[:, None], keys, columns, counts, extremes)

    def _locate_columns(self, header: tuple[object, ...]) -> list[int]:
        """Return the position of each feature in header."""
        positions = {
            normalize_name(name): position
            for position, name in enumerate(header)
            if isinstance(name, str)
        }
        if len(positions) < len(header) or not positions.keys() >= set(self._names):
            raise _UnusualValueError
        return [positions[name] for name in self._names]

    def _parse_numbers(self, cells: list[Any]) -> np.ndarray:
        for index in self._date_indices:
            cells[index] = self._parse_date(self._names[index], cells[index])
        if not _NUMBER_TYPES.issuperset(map(type, cells)):
            raise _UnusualValueError
        values = np.array(cells, np.float64)  # None becomes NaN
        rounded = round_to_float32(values)
        if len(self._sentinels):
            is_equal = values[self._sentinel_indices] == self._sentinels
            # Whether a nearly equal value is the sentinel depends on its column's type.
            if (~is_equal & (rounded[self._sentinel_indices] == self._rounded_sentinels)).any():
                raise _UnusualValueError
            rounded[self._sentinel_indices[is_equal]] = np.nan
        return rounded

    def _parse_date(self, name: str, cell: object) -> float | None:
        if cell is None or cell != cell:  # NaN and NaT differ from themselves
            return None
        if not (isinstance(cell, date) or (isinstance(cell, str) and _ISO_DATE.fullmatch(cell))):
            raise _UnusualValueError
        seconds = parse_dates(
            Column(name, name, pa.array([cell]), self._rules, self._date_notation)
        )
        return float(seconds[0]) / SECONDS_PER_DAY

    def _parse_key(self, cell: object, missing_keys: set[str]) -> str:
        """Return the canonical key, which is empty if it is missing."""
        if cell is None or (type(cell) is float and math.isnan(cell)):
            return ""
        if not (type(cell) in (str, bool) or (type(cell) is int and abs(cell) < _MAX_INTEGER)):
            raise _UnusualValueError
        if type(cell) is str and cell.startswith(GUARD_PREFIXES):
            raise _UnusualValueError
        if type(cell) is str and BARE_FRACTION.fullmatch(cell.strip(SPACES)):
            raise _UnusualValueError
        if type(cell) is str and convert_decimal_comma(cell.strip()) != cell.strip():
            raise _UnusualValueError
        key = get_canonicalizer(self._rules)(str(cell))
        return "" if key in missing_keys else key


def _read_row(inputs: Any) -> tuple[tuple[object, ...], Sequence[object]]:
    """Return the column names and the Python values of the only row of inputs."""
    if isinstance(inputs, pa.Table | pa.RecordBatch) and inputs.num_rows == 1:
        header = _read_header(inputs.schema.remove_metadata().serialize().to_pybytes())
        return header, [column.to_pylist()[0] for column in inputs.columns]
    if type(inputs) is dict and all(type(v) is list and len(v) == 1 for v in inputs.values()):
        return tuple(inputs), [values[0] for values in inputs.values()]
    pandas = sys.modules.get("pandas")  # it is imported if inputs is one of its frames
    if pandas is not None and type(inputs) is pandas.DataFrame and len(inputs) == 1:
        cells = inputs.to_numpy(object)[0].tolist()
        return tuple(inputs.columns.tolist()), [None if c is pandas.NA else c for c in cells]
    raise _UnusualValueError


@functools.lru_cache(16)
def _read_header(serialized_schema: bytes) -> tuple[str, ...]:
    """The Python value of an extension type, such as a period, is not what the reader sees."""
    schema = pa.ipc.read_schema(pa.py_buffer(serialized_schema))
    if any(field.metadata or isinstance(field.type, pa.BaseExtensionType) for field in schema):
        raise _UnusualValueError
    return tuple(schema.names)
