"""The role and the kind of each column, from the options and from its values.

The first rows give a provisional kind. The first pass checks it against every value, and where
that leaves a doubt, the column's distinct values are counted and the pass starts again. So the
kind is always that of the whole column, and ordinary input is still read once.
"""

import contextlib
import itertools
import re
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

import numpy as np

from exactring.compat.readers.fitting.prepare_input import PrepareInput
from exactring.compat.readers.version_rules import (
    get_inference_rules,
)
from exactring.datasets.manifest import ColumnKind
from exactring.errors import InputError
from exactring.ingest.features import FeatureParser
from exactring.ingest.fit.inference import KindProfiles
from exactring.ingest.fit.vocabularies.key_counts import KeyCounter
from exactring.ingest.options import normalize_name
from exactring.ingest.plan.kinds import list_row_number_names, warn_of_categories
from exactring.ingest.plan.sampling import FirstValues
from exactring.ingest.sources.chunk import CellError, Chunk, Column, convert_to_numpy
from exactring.ingest.sources.request import build_missing_column_error, is_index_name
from exactring.ingest.values.dates import (
    STRPTIME_EARLIEST_YEAR,
    DateRules,
    list_date_formats,
    parse_date,
)
from exactring.ingest.values.text import (
    build_text_array,
    encode_texts,
    get_text_rules,
)

INFERENCE_ROW_COUNT = 1024
# Unlike the pattern of reader 5, it also matches digits outside ASCII.
_GENERATED_NAME = re.compile(r"column\d+|_c\d+")
_MIN_ROW_NUMBER_COUNT = 16


class _Sample(FirstValues):
    """What the first rows show of a column."""

    row_count = 0

    def add_column(self, column: Column) -> None:
        self.add_head(column)
        self.row_count += len(column.cells)


class Schema:
    """features and keys have the kinds by name, in order. stored_kinds are those of a model."""

    def __init__(self, data: PrepareInput, stored_kinds: dict[str, ColumnKind] | None) -> None:
        self._data, self._stored_kinds = data, stored_kinds
        self._rules = get_text_rules(data.rules)
        self._surveys: dict[str, KindProfiles] = {}
        self._excluded_kinds: dict[str, ColumnKind] = {}  # before the exclusions apply
        if data.selector.column_names:  # they need the notation, which numeric columns show
            self._sample_columns(data.reader.read_chunks(), has_excluded_rows=True)
        self._sample_columns(data.iterate_included_chunks())

    def build_feature_parser(self) -> FeatureParser:
        return FeatureParser(
            {name: kind for name, kind in self.features.items() if kind != "text"},
            [name for name, kind in self.features.items() if kind == "text"],
            self._data.rules,
        )

    def list_provisional_names(self) -> set[str]:
        """Return the columns whose kind follows from the first rows only."""
        return {*self._inferred_names, *self.keys} - self._surveys.keys()

    def list_provisional_features(self, kind: ColumnKind) -> list[str]:
        """Return those of kind "text", or those of kind "number" that may still be codes."""
        return [
            name
            for name in sorted(self._inferred_names - self._surveys.keys())
            if self.features[name] == kind
            and (kind == "text" or self._head.get_counts(name)["fraction"] == 0)
        ]

    def survey_columns(self, names: Collection[str], spill_path: Path) -> bool:
        """Infer these kinds from all included rows, and return whether one of them changed."""
        profiles, old_kinds = self._build_profiles(sorted(names)), (self.features, self.keys)
        parser = FeatureParser({}, profiles.names, self._rules)
        with (
            contextlib.closing(KeyCounter(spill_path)) as counter,
            self._data.pool.drain_on_error(),
        ):
            for _ in self._data.map_rows(
                lambda rows: counter.add_features(parser.parse_chunk(rows.chunk))
            ):
                pass
            for totals in itertools.chain.from_iterable(counter.list_partitions()):
                profiles.add_texts(totals["key"], convert_to_numpy(totals["column"]))
        self._surveys |= dict.fromkeys(names, profiles)
        self._assign_kinds()
        return old_kinds != (self.features, self.keys)

    def export_state(self) -> dict[str, Any]:
        return {name: profiles.export_column(name) for name, profiles in self._surveys.items()}

    def import_state(self, state: dict[str, Any]) -> None:
        profiles = self._build_profiles(list(state))
        for name, counts in state.items():
            profiles.import_column(name, *counts)
        self._surveys = dict.fromkeys(state, profiles)
        self._assign_kinds()

    def report_inferences(self) -> None:
        """Warn of the inferences that a user may want to override."""
        warn = self._data.warn
        for name in self._samples.keys() - {*self.keys, *self.features, *self._compared_names}:
            problem = "is a row index" if self._samples[name].texts else "has no values"
            warn(f"column {self.spellings[name]!r} {problem} and is ignored")
        for name in (name for name in self._inferred_names if self.features[name] == "text"):
            profiles = self._surveys.get(name, self._head)
            spellings = sorted(self._samples[name].missing_spellings)
            warn_of_categories(f"column {self.spellings[name]!r}", profiles, name, spellings, warn)

    def _build_profiles(self, names: list[str]) -> KindProfiles:
        return KindProfiles(names, self._rules, get_inference_rules(self._data.reader_version))

    def _assign_kinds(self, is_final: bool = True) -> None:
        options = self._data.options
        profiles = {name: self._surveys.get(name, self._head) for name in self._samples}
        self.keys: dict[str, ColumnKind] = {
            name: self._data.selector.original_key_kinds.get(name)
            or self._infer_key_kind(name, profiles[name])
            for name in sorted(set(map(normalize_name, options.keys)))
        }
        features: dict[str, ColumnKind] = {normalize_name(n): "text" for n in options.categorical}
        for name in map(normalize_name, options.numeric):
            features[name] = "date" if profiles[name].infer_kind(name, True) == "date" else "number"
        index_names = list_row_number_names(self.spellings, _GENERATED_NAME)
        self._inferred_names = {
            name
            for name, sample in self._samples.items()
            if name not in features
            and name not in {*self.keys, *self._compared_names}
            and sample.texts
            and not (name in index_names and _has_row_numbers(sample))
        }
        features |= {name: profiles[name].infer_kind(name) for name in self._inferred_names}
        if self._stored_kinds is not None:
            features, self._inferred_names = self._stored_kinds, set()
        if is_final and not features:
            raise InputError(f"no feature column is left among {list(self.spellings.values())}")
        self.features = dict(sorted(features.items()))
        compared = {
            name: self._infer_key_kind(name, profiles[name])
            for name in self._compared_names - self.features.keys()
            if self._samples[name].texts
        }
        if not is_final and self._data.reader_version > 3:
            self._excluded_kinds = {
                name: kind
                for name, kind in (self.features | compared | self.keys).items()
                if name in self._data.selector.column_names and name in self._samples
            }
        # An exclusion that selects every value of its column must not lose the column's kind.
        emptied = {
            n: kind for n, kind in self._excluded_kinds.items() if not self._samples[n].texts
        }
        self._data.set_kinds(self.features, compared | self.keys | emptied, self.notation)

    def _infer_key_kind(self, name: str, profiles: KindProfiles) -> ColumnKind:
        kind, counts = profiles.infer_kind(name), profiles.get_counts(name)
        is_identifier = kind == "number" and counts["number"] == counts["digits"]
        if self._data.has_exact_keys or name in self._compared_names:
            is_identifier = kind == "date" and not self._has_readable_dates(name)
        # A key that only resembles a date keeps its text. A range still compares it as one.
        is_identifier |= self._data.reader_version > 2 and profiles.is_ambiguous_date(name)
        return "text" if is_identifier or profiles.has_durations(name) else kind

    def _has_readable_dates(self, name: str) -> bool:
        """Return whether most first keys are dates, or all with --categorical. 20-45-77 is none."""
        formats, texts = list_date_formats(self._rules, name), self._samples[name].texts
        rules = [
            DateRules(formats, STRPTIME_EARLIEST_YEAR, order, reads_weeks=True)
            for order in ("day-first", "month-first")
        ]
        count = sum(not np.isnan([parse_date(text, r) for r in rules]).all() for text in texts)
        is_categorical = name in map(normalize_name, self._data.options.categorical)
        return count == len(texts) if is_categorical else 2 * count > len(texts)

    def _sample_columns(self, chunks: Iterator[Chunk], has_excluded_rows: bool = False) -> None:
        data, first = self._data, next(chunks, None)
        if first is None:
            raise InputError("the input has no rows")
        _check_option_names(data, first)
        self.spellings, self.notation, row_count = first.spellings, first.notation, 0
        names = {*first.table.column_names} - {data.label, data.weight, *data.ignored_names}
        names -= data.list_unused_indices()
        if self._stored_kinds is not None:
            names = {*map(normalize_name, data.options.numeric)}
        names |= {*map(normalize_name, data.options.keys)}
        # The columns that are sampled only because an exclusion compares their cells.
        compared = data.selector.column_names if data.reader_version > 3 else ()
        self._compared_names = {*compared} - names - {data.weight}
        names |= self._compared_names
        samples = self._samples = {name: _Sample() for name in sorted(names)}
        for chunk in itertools.chain([first], chunks):
            head = chunk.take_rows(np.arange(min(chunk.row_count, INFERENCE_ROW_COUNT - row_count)))
            row_count += head.row_count
            for name in samples.keys() & chunk.table.column_names:
                with contextlib.suppress(*[CellError] * has_excluded_rows):
                    if head.row_count > 0:
                        samples[name].add_column(head.get_column(name, self._rules))
                    if not samples[name].texts and row_count == INFERENCE_ROW_COUNT:
                        column = chunk.get_column(name, self._rules)
                        samples[name].texts.update(_find_first_value(column))
            if row_count == INFERENCE_ROW_COUNT and all(item.texts for item in samples.values()):
                break
        if row_count == 0:
            raise InputError("the exclusions cover every record")
        self._head = self._build_profiles(list(samples))
        sizes = np.array([len(sample.texts) for sample in samples.values()], np.int64)
        self._head.add_texts(
            build_text_array(text for sample in samples.values() for text in sample.texts),
            np.repeat(np.arange(len(sizes), dtype=np.int32), sizes),
        )
        self._assign_kinds(is_final=not has_excluded_rows)


def _has_row_numbers(sample: _Sample) -> bool:
    is_unique = len(sample.texts) == sample.row_count >= _MIN_ROW_NUMBER_COUNT
    return is_unique and all(map(str.isdecimal, sample.texts))


def _find_first_value(column: Column) -> list[str]:
    texts, codes = encode_texts(column)
    first_code = codes[convert_to_numpy(texts.is_valid())[codes]][:1]
    return list(texts.take(first_code).to_pylist())


def _check_option_names(data: PrepareInput, chunk: Chunk) -> None:
    """A misspelled name would leave a column in the model, or its rule unapplied."""
    rules = (*data.rules.missing_values, *(data.rules.other_date_formats or ()))
    names = [item.rpartition("=")[0] for item in rules if "=" in item]
    if data.options.preprocessing is not None:  # the rules were checked when they were stored
        names = []

    def is_present(name: str) -> bool:
        return name in chunk.spellings or is_index_name(name) or data.reader.has_column(name)

    spellings = dict.fromkeys((*names, *data.options.ignore, *data.reader.notations.column_marks))
    if absent := [item for item in spellings if not is_present(normalize_name(item))]:
        raise build_missing_column_error(chunk.source_name, absent, chunk.spellings)
