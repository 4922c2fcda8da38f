"""The first full pass of `prepare`: it counts the records, and fits levels and vocabularies."""

import hashlib
import re
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

import numpy as np

from exactring.data.manifest import (
    RESERVED_CATEGORY_COUNT,
    CategoricalColumn,
    NumericColumn,
    get_vocabulary_name,
)
from exactring.files import write_durably
from exactring.ingest.features import NumericKind
from exactring.ingest.fitting.key_counts import (
    CountedKeys,
    KeyCounter,
    build_vocabulary,
    select_frequent_keys,
)
from exactring.ingest.fitting.parsed_rows import ParsedRows
from exactring.ingest.fitting.passes import Passes
from exactring.ingest.fitting.quantiles import QuantileSampler, fit_levels
from exactring.ingest.tables.lines import join_lines

_MIN_IDENTIFIER_VALUE_COUNT = 20
_IDENTIFIER_NAME = re.compile(r"(.*[^a-z])?(id|uuid|key|index|no|nr)|(loan|account).?(id|number)")
_SENTINEL = re.compile(r"9{3,}|-9{2,}")


class FittedColumns(NamedTuple):
    record_count: int
    numeric_columns: tuple[NumericColumn, ...]
    categorical_columns: tuple[CategoricalColumn, ...]


def fit_columns(
    passes: Passes, spellings: dict[str, str], directory: Path, spill_path: Path
) -> FittedColumns:
    """Fit the features of passes, and write their vocabularies to directory."""
    with closing(KeyCounter(spill_path)) as counter:
        fitter = _Fitter(passes, spellings, counter, directory)
        try:
            return FittedColumns(passes.run_first_pass(fitter.add_rows), *fitter.finish_columns())
        except BaseException:
            passes.data.pool.close()  # running tasks may still write to the spill files
            raise


class _Fitter:
    def __init__(
        self, passes: Passes, spellings: dict[str, str], counter: KeyCounter, directory: Path
    ) -> None:
        self._data, self._parser, self._spellings = passes.data, passes.parser, spellings
        self._counter, self._directory = counter, directory
        self._sampler = QuantileSampler(len(passes.parser.numeric_kinds))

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
        )
        numeric_columns = pool.map_items(
            lambda item: self._finish_numeric(item[0], *item[1]),
            enumerate(self._parser.numeric_kinds.items()),
        )
        categorical_columns = pool.map_items(
            lambda item: self._finish_categorical(*item), enumerate(counted_keys)
        )
        return tuple(numeric_columns), tuple(categorical_columns)

    def _finish_numeric(self, index: int, name: str, kind: NumericKind) -> NumericColumn:
        values, counts = self._sampler.count_values(index)
        column = fit_levels(name, kind, values, counts, self._data.format_version)
        if column.kind == "date" or len(values) == 0:
            return column
        is_integer = bool((values == np.floor(values)).all())
        is_sequence = len(values) == counts.sum() == float(values[-1]) - float(values[0]) + 1
        is_long = counts.sum() >= _MIN_IDENTIFIER_VALUE_COUNT
        if is_integer and ((is_sequence and is_long) or _IDENTIFIER_NAME.fullmatch(name)):
            self._warn_of_identifier(name)
        for end in {0, len(values) - 1}:
            text = np.format_float_positional(values[end], trim="-")
            if _SENTINEL.fullmatch(text) and counts[end] > 1:
                self._data.warn(
                    f"column {self._spellings[name]!r} often has the extreme value {text}; if that "
                    f"is a code for a missing value, pass --missing-value=COLUMN={text}"
                )
        return column

    def _finish_categorical(self, index: int, keys: CountedKeys) -> CategoricalColumn:
        name, options = self._parser.categorical_names[index], self._data.options
        vocabulary = build_vocabulary(keys, options.max_categories)
        if 10 * keys.distinct_count >= 9 * keys.value_count >= 9 * _MIN_IDENTIFIER_VALUE_COUNT:
            self._warn_of_identifier(name)
        elif len(vocabulary) == options.max_categories < keys.distinct_count:
            self._data.warn(
                f"column {self._spellings[name]!r} has {keys.distinct_count} distinct values; all "
                f"but the {options.max_categories} most frequent (--max-categories) share one row"
            )
        content = join_lines(vocabulary)
        write_durably(self._directory / get_vocabulary_name(index), content)
        return CategoricalColumn(
            name=name,
            cardinality=RESERVED_CATEGORY_COUNT + len(vocabulary),
            vocabulary_hash=hashlib.sha256(content).hexdigest(),
        )

    def _warn_of_identifier(self, name: str) -> None:
        self._data.warn(
            f"column {self._spellings[name]!r} looks like an identifier, from which a model "
            "learns nothing that generalizes; pass --ignore COLUMN or --key COLUMN, or "
            "--categorical COLUMN if its values recur"
        )
