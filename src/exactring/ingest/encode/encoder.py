"""Parsed features as records, with fitted levels and vocabularies."""

import copy
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.batches import allocate_batch
from exactring.datasets.manifest import (
    OTHER_CATEGORY,
    RESERVED_CATEGORY_COUNT,
    CategoricalColumn,
    ColumnKind,
    Preprocessing,
    ValueRules,
    get_vocabulary_name,
    read_vocabulary_file,
)
from exactring.datasets.stored_notation import StoredNotation, copy_date_rules
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.ingest.distributions.drift import DriftCheck
from exactring.ingest.distributions.training_statistics import TrainingStatistics
from exactring.ingest.features import Features
from exactring.ingest.fit.quantiles import LevelTables
from exactring.ingest.fit.vocabularies.hashed_vocabularies import HashedVocabularies
from exactring.ingest.fit.vocabularies.vocabulary import Vocabularies
from exactring.ingest.keys.key_hashes import hash_keys
from exactring.ingest.sources.chunk import Column
from exactring.ingest.sources.lines import split_lines
from exactring.ingest.values.dates import STRPTIME_EARLIEST_YEAR
from exactring.ingest.values.text import (
    DEFAULT_MISSING_VALUES,
    build_text_array,
    parse_texts,
)
from exactring.job.arrays import Batch, Int32Array


class Encoder:
    """Applies preprocessing. Thread-safe.

    vocabularies has the keys of each categorical column, or their hashes if are_hashed is true.
    drift_check is given for rows that are not those of the vocabularies, and receives them.
    """

    def __init__(
        self,
        preprocessing: Preprocessing,
        vocabularies: Sequence[pa.Array] | Vocabularies,
        are_hashed: bool = False,
        drift_check: DriftCheck | None = None,
    ) -> None:
        self._tables = LevelTables(preprocessing.numeric_columns)
        self.statistics: TrainingStatistics | None = None  # if set, it receives the rows too
        self._drift_check, self._aliases = drift_check, None
        if not isinstance(vocabularies, Vocabularies):
            self._aliases = None if are_hashed or not drift_check else _build_aliases(vocabularies)
            vocabularies = Vocabularies(vocabularies)
        self._vocabularies = vocabularies
        names = [column.name for column in preprocessing.categorical_columns]
        self._hashed_names = build_text_array(names) if are_hashed else None

    def replace_check(self, drift_check: DriftCheck | None) -> "Encoder":
        """Return an encoder with the same tables that adds its rows to drift_check."""
        encoder = copy.copy(self)
        encoder._drift_check = drift_check
        return encoder

    def find_categories(self, keys: pa.Array, column_indices: Int32Array) -> Int32Array:
        """Return the category of each canonical key, without the aliases of format 1."""
        if self._hashed_names is not None:
            keys = hash_keys(self._hashed_names.take(column_indices), keys)
        return self._vocabularies.find_categories(keys, column_indices)

    def encode_features(self, features: Features) -> Batch:
        """Return the records of features, with label 0 and weight 1."""
        numeric_count, row_count = features.values.shape
        batch = allocate_batch(row_count, numeric_count, len(features.codes))
        batch.labels[:] = 0
        self._tables.write_levels(features.values, batch.levels)
        keys = features.keys
        if self._hashed_names is not None:
            keys = hash_keys(self._hashed_names.take(features.key_columns), keys)
        self._vocabularies.write_categories(features._replace(keys=keys), batch.categories)
        if self._aliases is not None:
            aliased = np.empty_like(batch.categories)
            self._aliases.write_categories(
                features._replace(keys=canonicalize_plain_keys(features.keys)), aliased
            )
            np.copyto(batch.categories, aliased, where=batch.categories == OTHER_CATEGORY)
        for collector in (self._drift_check, self.statistics):
            if collector is not None:
                collector.add_rows(features, batch)
        return batch


def _build_aliases(vocabularies: Sequence[pa.Array]) -> Vocabularies | None:
    """Format 1 keeps a key's scale and time unit. With these, a new row's 2.5 finds its 2.50."""
    aliases = list(map(list_aliases, vocabularies))
    return Vocabularies(aliases) if any(map(len, aliases)) else None


def list_aliases(keys: pa.Array) -> pa.Array:
    """Return the canonical form of each key of format 1, or no keys if none can differ."""
    has_scale = pc.match_substring_regex(keys, r"^-?\d.*[.:]").true_count
    return canonicalize_plain_keys(keys) if has_scale else keys[:0]


def canonicalize_plain_keys(keys: pa.Array) -> pa.Array:
    rules = ValueRules(literal_values=DEFAULT_MISSING_VALUES, canonical_form=2)
    return parse_texts(Column("", "", keys, rules)).fill_null("")


def load_encoder(
    preprocessing: Preprocessing,
    format_version: int,
    directory: Path,
    pool: OrderedPool,
    drift_check: DriftCheck | None = None,
) -> Encoder:
    """Return the encoder of preprocessing, whose vocabulary files are in directory."""
    if format_version > 1:
        table = HashedVocabularies(directory, preprocessing.categorical_columns, pool)
        return Encoder(preprocessing, table, True, drift_check)
    vocabularies = pool.map_items(
        lambda item: read_vocabulary(directory / get_vocabulary_name(item[0]), item[1]),
        enumerate(preprocessing.categorical_columns),
    )
    return Encoder(preprocessing, list(vocabularies), False, drift_check)


def get_feature_kinds(preprocessing: Preprocessing) -> dict[str, ColumnKind]:
    kinds: dict[str, ColumnKind] = {item.name: item.kind for item in preprocessing.numeric_columns}
    return kinds | {column.name: "text" for column in preprocessing.categorical_columns}


def get_reading_rules(
    preprocessing: Preprocessing, format_version: int, notation: StoredNotation
) -> ValueRules:
    """Return the rules for new rows. Format 1 implies the century of strptime."""
    if isinstance(notation.date_rules, ValueRules):
        return copy_date_rules(notation.date_rules, preprocessing.rules)
    if format_version > 1:
        return preprocessing.rules
    return msgspec.structs.replace(preprocessing.rules, earliest_year=STRPTIME_EARLIEST_YEAR)


def read_vocabulary(path: Path, column: CategoricalColumn) -> pa.Array:
    try:
        keys = split_lines(read_vocabulary_file(path, column))
    except pa.ArrowInvalid as error:
        raise InputError(f"vocabulary {path} is invalid: {error}") from error
    if RESERVED_CATEGORY_COUNT + len(keys) != column.cardinality:
        raise InputError(f"the {len(keys)} keys of {path} do not fit {column.cardinality=}")
    return keys
