"""A model's preprocessing as plain tables, for a runtime that encodes raw columns itself.

Every table comes from the function that `predict` applies for the same purpose.
"""

import math
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from exactring.compat.dispatch import read_any_schema
from exactring.datasets.manifest import (
    MISSING_CATEGORY,
    RESERVED_CATEGORY_COUNT,
    NumericColumn,
    ValueRules,
    get_vocabulary_name,
    read_manifest,
)
from exactring.datasets.stored_notation import copy_date_rules
from exactring.datasets.stored_schema import StoredSchema
from exactring.ingest.encode.encoder import list_aliases, read_vocabulary
from exactring.ingest.keys.key_hashes import hash_keys
from exactring.ingest.sources.arrow_types import SECONDS_PER_DAY
from exactring.ingest.values.dates import DateRules, list_date_formats, list_date_sentinels
from exactring.ingest.values.numbers import is_compared_as_float32, list_stored_sentinels
from exactring.ingest.values.text import (
    build_text_array,
    list_missing_values,
    list_stored_missing_keys,
)

_ROUNDING_MARGIN_S = 1e-3  # above the error of a time in float64 days
_LAST_SECOND = datetime.max.replace(microsecond=0, tzinfo=UTC).timestamp()


class MissingRange(NamedTuple):
    """The values from low to high, both inclusive, mean missing."""

    low: float
    high: float
    is_float32: bool = False  # the value is rounded to float32 before the comparison


class RawColumns(NamedTuple):
    numeric: list[tuple[NumericColumn, list[MissingRange]]]
    categorical: dict[str, dict[str, int]]  # by column name, the category of each text
    are_keys_hashed: bool


def read_raw_columns(directory: Path, dataset_hash: str) -> RawColumns:
    """Read the preprocessing in directory, which must be that of dataset_hash."""
    manifest = read_manifest(directory, dataset_hash)
    schema = read_any_schema(directory, manifest)
    preprocessing, are_keys_hashed = manifest.preprocessing, manifest.format_version > 1
    rules = copy_date_rules(schema.date_rules, preprocessing.rules)
    numeric = [
        (item, _list_missing_numbers(item, rules, schema))
        if item.kind == "number"
        else (item, _list_missing_days(item, rules, schema.date_orders.get(item.name)))
        for item in preprocessing.numeric_columns
    ]
    categorical = {}
    for index, column in enumerate(preprocessing.categorical_columns):
        keys = read_vocabulary(directory / get_vocabulary_name(index), column)
        missing = build_text_array(list_stored_missing_keys(rules, schema, column.name))
        if are_keys_hashed:
            missing = hash_keys(pa.scalar(column.name, pa.large_string()), missing)
        categories = dict.fromkeys(missing.to_pylist(), MISSING_CATEGORY)
        for texts in (keys,) if are_keys_hashed else (keys, list_aliases(keys)):
            for category, text in enumerate(texts.to_pylist(), RESERVED_CATEGORY_COUNT):
                categories.setdefault(text, category)
        for text in () if are_keys_hashed else list_aliases(missing).to_pylist():
            categories.setdefault(text, MISSING_CATEGORY)
        categorical[column.name] = categories
    return RawColumns(numeric, categorical, are_keys_hashed)


def _list_missing_numbers(
    column: NumericColumn, rules: ValueRules, schema: StoredSchema
) -> list[MissingRange]:
    """`predict` compares a float32 column in float32, but the graph's input hides the type.

    So the float32 form of a large integer, 1e8 for 99999999, counts unless training had that value.
    """
    known_values = {*column.edges, *(column.value_range or ())}
    ranges = []
    for sentinel in list_stored_sentinels(rules, schema, column.name):
        with np.errstate(over="ignore"):
            rounded = float(np.float32(sentinel))
        if is_compared_as_float32(sentinel):
            ranges.append(MissingRange(rounded, rounded, is_float32=True))
            continue
        ranges.append(MissingRange(sentinel, sentinel))
        if rounded != sentinel and math.isfinite(rounded) and rounded not in known_values:
            ranges.append(MissingRange(rounded, rounded))
    return ranges


def _list_missing_days(
    column: NumericColumn, rules: ValueRules, order: str | None
) -> list[MissingRange]:
    """`predict` truncates a time to whole seconds, so a range includes all of its last second."""
    date_rules = DateRules(
        list_date_formats(rules, column.name), rules.earliest_year or None, order
    )
    ranges = []
    for first, last in list_date_sentinels(list_missing_values(rules, column.name), date_rules):
        # In float64 days, 9999-12-31 23:59:59.999999 is the next midnight.
        stop = (last + 1 + (last == _LAST_SECOND)) / SECONDS_PER_DAY
        high = math.nextafter(stop, -math.inf) if math.isfinite(stop) else stop
        ranges.append(MissingRange((first - _ROUNDING_MARGIN_S) / SECONDS_PER_DAY, high))
    return ranges
