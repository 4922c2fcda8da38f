"""The first full pass of `prepare`: it counts the records, and fits levels and vocabularies."""

from contextlib import closing
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from exactring.compat.readers.fitting.passes import Passes
from exactring.compat.readers.fitting.schema import Schema
from exactring.compat.readers.version_rules import (
    get_inference_rules,
)
from exactring.datasets.manifest import (
    CategoricalColumn,
    NumericColumn,
    get_vocabulary_name,
)
from exactring.ingest.features import NumericKind
from exactring.ingest.fit.checks.identifiers import describe_identifier, is_numeric_identifier
from exactring.ingest.fit.checks.kind_checks import UncertainKindError
from exactring.ingest.fit.checks.sentinels import Sentinels, find_sentinels
from exactring.ingest.fit.columns import add_value_range, choose_vocabulary, encode_vocabulary
from exactring.ingest.fit.diagnosis import build_sentinel_error
from exactring.ingest.fit.inference import KindProfiles
from exactring.ingest.fit.quantiles import QuantileSampler, fit_levels
from exactring.ingest.fit.vocabularies.key_counts import (
    CountedKeys,
    KeyCounter,
    select_frequent_keys,
)
from exactring.ingest.keys.key_hashes import hash_keys
from exactring.ingest.scan.parsed_rows import ParsedRows
from exactring.job.arrays import Int32Array
from exactring.system.files import write_durably


class FittedColumns(NamedTuple):
    record_count: int
    numeric_columns: tuple[NumericColumn, ...]
    categorical_columns: tuple[CategoricalColumn, ...]
    vocabularies: list[pa.Array] | None = None  # the keys themselves, if they are known


def fit_columns(passes: Passes, schema: Schema, directory: Path, spill_path: Path) -> FittedColumns:
    """Fit the features of passes, and write their vocabularies to directory.

    Raises UncertainKindError before it writes one, if a column of text may be none.
    """
    with closing(KeyCounter(spill_path)) as counter, passes.data.pool.drain_on_error():
        fitter = _Fitter(passes, schema, counter, directory)
        record_count = passes.run_first_pass(fitter.add_rows, fitter)
        return FittedColumns(record_count, *fitter.finish_columns(), fitter.vocabularies)


class _Fitter:
    STATE_FIELDS = "_sampler", "_counter"

    def __init__(
        self, passes: Passes, schema: Schema, counter: KeyCounter, directory: Path
    ) -> None:
        self._data, self._parser, self._spellings = passes.data, passes.parser, schema.spellings
        self._counter, self._directory = counter, directory
        self._sampler = QuantileSampler(len(passes.parser.numeric_kinds))
        names = self._parser.categorical_names
        self._provisional_names = schema.list_provisional_features("text")
        self._is_provisional = np.isin(names, self._provisional_names)
        self._profiles = KindProfiles(
            names, self._data.rules, get_inference_rules(self._data.reader_version)
        )
        self.vocabularies: list[pa.Array] = [None] * len(names)
        self._sentinels: dict[str, list[Sentinels]] = {}  # the refused ones, by column

    def _inspect_keys(self, texts: pa.Array, columns: Int32Array) -> None:
        is_kept = self._is_provisional[columns]
        self._profiles.add_texts(texts.filter(is_kept), columns[is_kept])

    def add_rows(self, rows: ParsedRows) -> None:
        indices = rows.first_index + np.flatnonzero(rows.is_included)
        self._sampler.add_values(rows.features.values, indices)
        self._counter.add_features(rows.features)

    def finish_columns(self) -> tuple[tuple[NumericColumn, ...], tuple[CategoricalColumn, ...]]:
        options, pool = self._data.options, self._data.pool
        counted_keys = select_frequent_keys(
            self._counter,
            len(self._parser.categorical_names),
            options.min_category_count,
            options.max_categories,
            pool,
            self._inspect_keys,
        )
        if names := [n for n in self._provisional_names if self._profiles.infer_kind(n) != "text"]:
            raise UncertainKindError(names)
        numeric_columns = tuple(
            pool.map_items(
                lambda item: self._finish_numeric(item[0], *item[1]),
                enumerate(self._parser.numeric_kinds.items()),
            )
        )
        if self._sentinels:
            raise build_sentinel_error(self._sentinels, self._spellings)
        categorical_columns = pool.map_items(
            lambda item: self._finish_categorical(*item), enumerate(counted_keys)
        )
        return numeric_columns, tuple(categorical_columns)

    def _finish_numeric(self, index: int, name: str, kind: NumericKind) -> NumericColumn:
        values, counts = self._sampler.count_values(index)
        column = fit_levels(name, kind, values, counts, self._data.format_version)
        if self._data.format_version > 1:
            column = add_value_range(column, values, counts)
        spelling = self._spellings[name]
        for sentinels in find_sentinels(values, counts, kind):
            if self._data.refuses_sentinels(name, sentinels):
                self._sentinels.setdefault(name, []).append(sentinels)
            else:
                self._data.warn(sentinels._replace(is_refused=False).describe_codes(spelling))
        if kind == "number" and is_numeric_identifier(name, values, counts):
            self._data.warn(describe_identifier(spelling))
        return column

    def _finish_categorical(self, index: int, keys: CountedKeys) -> CategoricalColumn:
        name, data = self._parser.categorical_names[index], self._data
        limits = data.options.min_category_count, data.options.max_categories
        lines, unknown_share = choose_vocabulary(
            name, self._spellings[name], keys, *limits, data.warn
        )
        self.vocabularies[index] = lines
        if data.format_version > 1:
            lines = hash_keys(pa.scalar(name, pa.large_string()), lines)
        column, content = encode_vocabulary(name, lines)
        write_durably(self._directory / get_vocabulary_name(index), content)
        if data.format_version == 1:
            return column
        return msgspec.structs.replace(column, unknown_share=unknown_share)
