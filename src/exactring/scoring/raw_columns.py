"""A model's preprocessing as plain tables, for a runtime that encodes raw columns itself."""

from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

from exactring.data.manifest import (
    MISSING_CATEGORY,
    RESERVED_CATEGORY_COUNT,
    NumericColumn,
    get_vocabulary_name,
    read_manifest,
)
from exactring.ingest.encoding import read_vocabulary
from exactring.ingest.key_hashes import hash_keys
from exactring.ingest.tables.numbers import list_sentinels
from exactring.ingest.tables.text import build_text_array, list_missing_values


class RawColumns(NamedTuple):
    numeric: list[tuple[NumericColumn, tuple[float, ...]]]  # with the numbers that mean missing
    categorical: dict[str, dict[str, int]]  # by column name, the category of each text
    are_keys_hashed: bool


def read_raw_columns(directory: Path, dataset_hash: str) -> RawColumns:
    """Read the preprocessing in directory, which must be that of dataset_hash."""
    manifest = read_manifest(directory, dataset_hash)
    preprocessing, are_keys_hashed = manifest.preprocessing, manifest.format_version > 1
    numeric, categorical = [], {}
    for item in preprocessing.numeric_columns:
        sentinels = list_sentinels(list_missing_values(preprocessing.rules, item.name))
        numeric.append((item, sentinels if item.kind == "number" else ()))
    for index, column in enumerate(preprocessing.categorical_columns):
        keys = read_vocabulary(directory / get_vocabulary_name(index), column).to_pylist()
        missing = build_text_array(list_missing_values(preprocessing.rules, column.name))
        if are_keys_hashed:
            missing = hash_keys(pa.scalar(column.name, pa.large_string()), missing)
        categories = {key: row for row, key in enumerate(keys, RESERVED_CATEGORY_COUNT)}
        categorical[column.name] = categories | dict.fromkeys(missing.to_pylist(), MISSING_CATEGORY)
    return RawColumns(numeric, categorical, are_keys_hashed)
