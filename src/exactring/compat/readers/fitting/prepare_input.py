"""The input of `prepare`, which each of its passes reads again."""

from collections.abc import Callable, Collection, Generator, Iterator, Sequence
from dataclasses import replace
from typing import TypeVar

import numpy as np

from exactring.compat.readers.fitting.row_selection import RowSelector
from exactring.compat.readers.original import IncludedRows
from exactring.compat.readers.table_reader import TableReader
from exactring.compat.readers.version_rules import LAST_FORMAT_VERSION
from exactring.datasets.manifest import ColumnKind, ValueRules
from exactring.datasets.stored_notation import StoredNotation
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.ingest.fit.checks.sentinels import Sentinels
from exactring.ingest.fit.columns import refuses_sentinels
from exactring.ingest.fit.labels import check_label_count, read_positive_labels
from exactring.ingest.fit.weight_rounding import WeightRounding
from exactring.ingest.options import Dialect, PrepareOptions, normalize_name
from exactring.ingest.sources.chunk import Chunk, ReadCursor
from exactring.ingest.sources.listing import Source, Warn
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.values.notation import Notation
from exactring.ingest.values.targets import parse_labels, round_weights, scale_weights
from exactring.ingest.values.text import (
    get_canonicalizer,
)
from exactring.job.arrays import UNIT_SAMPLE_WEIGHT, Bytes, Int32Array

Result = TypeVar("Result")


class PrepareInput:
    STATE_FIELDS = "seen_labels", "weight_rounding", "selector", "notations"

    def __init__(
        self,
        sources: Sequence[Source],
        options: PrepareOptions,
        rules: ValueRules,
        dialect: Dialect,
        pool: OrderedPool,
        warn: Warn,
        feature_names: Sequence[str] | None,
        stored_notation: StoredNotation | None,
        selector: RowSelector,
    ) -> None:
        """feature_names is None if every column without another role is a feature."""
        self.options, self.rules, self.pool, self.warn = options, rules, pool, warn
        self.format_version = options.format_version or LAST_FORMAT_VERSION
        self.selector = selector
        self.ignored_names = frozenset(map(normalize_name, options.ignore))
        self.label = normalize_name(options.get_first_target())
        self.weight = None if options.weight is None else normalize_name(options.weight)
        self.positive_labels = tuple(
            sorted(set(map(get_canonicalizer(rules), options.positive_labels)))
        )
        self.reader_version, self.weight_rounding = dialect.reader_version, WeightRounding()
        self.seen_labels: set[str] = set()
        self.negative_labels: Sequence[str] | None = None  # if set, other labels are refused
        self.distinct_labels: Sequence[str] | None = ()  # see parse_labels
        self._index_names: set[str] = set()
        self._request = ReadRequest(
            required_columns=[
                *options.list_named_columns(),
                *selector.column_names,
                *(feature_names or ()),
            ],
            ignored_columns=self.ignored_names if feature_names is None else None,
            label=self.label,
            dialect=dialect,
            warn=warn,
            keeps_blank_rows=selector.keeps_blank_rows,
            keeps_invalid_bytes=selector.has_excluded_rows,
            missing_values=rules.missing_values,
            report_index=self._index_names.add,
        )
        if self.format_version == 1:
            sources = _remove_outer_partitions(sources, self._request.required_columns)
        self.reader = TableReader(sources, self._request, pool, stored_notation)
        self.notations = self.reader.notations
        self.notations.missing_values = rules.missing_values
        if self.reader_version > 3 and selector.has_excluded_rows:
            self.reader.skip_excluded_evidence(selector)
        # Whether key files hold the keys of encode_keys, which a job then compares exactly.
        self.has_exact_keys = self.reader_version > 3 and self.format_version > 2
        self._first_file: tuple[str, dict[str, str]] | None = None  # its name and its columns

    def list_unused_indices(self) -> set[str]:
        """Return the row indices that are read for an exclusion. Version 3 made them features."""
        declared = map(normalize_name, (*self.options.numeric, *self.options.categorical))
        return self._index_names - {*declared} if self.reader_version > 3 else set()

    def set_kinds(
        self,
        feature_kinds: dict[str, ColumnKind],
        key_kinds: dict[str, ColumnKind],
        notation: Notation,
    ) -> None:
        """Also read the values of the options again, in notation, that of the first file."""
        weight: dict[str, ColumnKind] = {} if self.weight is None else {self.weight: "number"}
        self.reader.notations.set_kinds(feature_kinds | weight, key_kinds)
        self.selector.read_filters(notation)
        if notation.applies_mark_to_keys:
            values = self.options.positive_labels
            self.positive_labels = read_positive_labels(self.label, values, self.rules, notation)

    def refuses_sentinels(self, name: str, sentinels: Sentinels) -> bool:
        is_refused = refuses_sentinels(name, sentinels, self.options.numeric, self.rules)
        return is_refused and self.reader_version > 2

    def check_weights(self) -> None:
        """Raise InputError if rounding distorts the weights that parse_targets has returned."""
        if self.options.weight is not None and self.reader_version > 1 and self.format_version > 1:
            scale = self.rules.weight_scale or 1
            self.weight_rounding.check_errors(self.options.weight, scale, self.warn)

    def map_rows(self, function: Callable[[IncludedRows], Result]) -> Generator[Result, None, None]:
        """Apply function to all chunks in parallel, and yield the results in order."""
        return self.pool.map_items(
            lambda chunk: function(self.selector.select_rows(chunk)), self.read_chunks()
        )

    def iterate_included_chunks(self) -> Generator[Chunk, None, None]:
        """Yield the included rows without reading ahead, for a caller that may stop early."""
        return (self.selector.select_rows(chunk).chunk for chunk in self.read_chunks())

    def parse_targets(self, chunk: Chunk) -> tuple[Bytes, Int32Array]:
        """Return labels and weights, and add the labels' texts to seen_labels."""
        column = chunk.get_column(self.label, self.rules)
        labels, texts = parse_labels(
            column, self.positive_labels, self.negative_labels, self.distinct_labels
        )
        self.seen_labels.update(texts)
        check_label_count(self.seen_labels, column.spelling)
        if self.weight is None:
            return labels, np.full(len(labels), UNIT_SAMPLE_WEIGHT, np.int32)
        scaled = scale_weights(chunk.get_column(self.weight, self.rules))
        self.weight_rounding.add_weights(scaled, labels)
        return labels, round_weights(scaled)

    def read_chunks(
        self, start: ReadCursor | None = None, number_columns: Collection[str] = ()
    ) -> Iterator[Chunk]:
        """Like TableReader.read_chunks, and refuse files with different columns."""
        for chunk in self.reader.read_chunks(start, number_columns):
            spellings = {name: chunk.spellings[name] for name in chunk.table.column_names}
            self._first_file = self._first_file or (chunk.source_name, spellings)
            if self._request.ignored_columns is not None:
                self._check_same_columns(*self._first_file, chunk)
            yield chunk
        if self._first_file is None:
            raise InputError("the input has no rows")

    def _check_same_columns(self, first_name: str, spellings: dict[str, str], chunk: Chunk) -> None:
        for name in sorted((spellings.keys() ^ chunk.table.column_names) - self.ignored_names):
            raise InputError(
                f"column {(spellings | chunk.spellings)[name]!r} is in only one of {first_name} "
                f"and {chunk.source_name}; add it to both, or pass --ignore COLUMN"
            )


def _remove_outer_partitions(sources: Sequence[Source], required: Sequence[str]) -> list[Source]:
    """Format 1 has no column for a directory like month=2024-03 that contains the whole input."""
    names = set(sources[0].outer_partition_names) if sources else set()
    names -= {name for name in names if normalize_name(name) in map(normalize_name, required)}
    for source in sources:
        values, first = source.partition_values, sources[0].partition_values
        names = {
            name for name in names & source.outer_partition_names if values[name] == first[name]
        }
    kept_values = (
        {name: text for name, text in item.partition_values.items() if name not in names}
        for item in sources
    )
    return [replace(item, partition_values=next(kept_values)) for item in sources]
