"""Raw rows as records, with a dataset's stored preprocessing."""

import copy
import dataclasses
import functools
import logging
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from exactring.datasets.manifest import (
    ColumnKind,
    Manifest,
    ValueRules,
)
from exactring.datasets.stored_notation import copy_date_rules
from exactring.datasets.stored_schema import StoredSchema
from exactring.engines.parallel import OrderedPool
from exactring.ingest.distributions.drift import DriftCheck
from exactring.ingest.distributions.histograms import read_histograms
from exactring.ingest.distributions.training_rows import TrainingRowsCheck
from exactring.ingest.encode.encoder import (
    load_encoder,
)
from exactring.ingest.features import FeatureParser, Features
from exactring.ingest.fit.diagnosis import build_scoring_error
from exactring.ingest.keys.row_filter import RowFilter
from exactring.ingest.options import Dialect, PrepareOptions, convert_to_builtin, normalize_name
from exactring.ingest.plan.new_input import plan_input, read_input, refuse_ambiguous_categories
from exactring.ingest.plan.read_plan import ReadPlan
from exactring.ingest.single_row import SingleRowParser
from exactring.ingest.sources.chunk import CellError, Chunk, Column
from exactring.ingest.sources.listing import Inputs, Source, Warn, list_sources
from exactring.ingest.sources.request import ReadRequest, build_missing_column_error
from exactring.ingest.training_profile import TrainingProfile
from exactring.ingest.value_rules import build_value_rules
from exactring.ingest.values.target_matrix import parse_targets
from exactring.ingest.values.targets import parse_labels, parse_weights
from exactring.job.arrays import Batch
from exactring.numerics.sampling.excluded_records import ExcludedRecords

_logger = logging.getLogger(__name__)


class EncodedRows(NamedTuple):
    batch: Batch
    copied_columns: list[Column]  # as in the input


class RowOptions(NamedTuple):
    """Only the features and the columns that these options name are read."""

    with_labels: bool
    with_weights: bool = False  # otherwise weights are 1
    copied_names: Sequence[str] = ()
    keeps_text_guards: bool = False
    # A result of find_stored_fields, whose columns are copied in those types
    stored_fields: Mapping[str, pa.Field] | None = None
    dialect: Dialect | None = None
    allow_unknown: Sequence[str] | None = ()  # never refused by DriftCheck; None is all features
    missing_values: Sequence[str] = ()  # as in PrepareOptions, besides those of training
    key_kinds: dict[str, ColumnKind] | None = None  # of other columns whose cells are parsed
    row_filter: RowFilter | None = None


class InputEncoder:
    """Encodes new rows with the preprocessing in directory, which is loaded once. Thread-safe.

    directory holds the package of manifest. Without loads_vocabularies, it can only plan an input
    and check its counts.
    """

    reads_splits = True

    def __init__(
        self,
        directory: Path,
        manifest: Manifest,
        schema: StoredSchema,
        pool: OrderedPool,
        loads_vocabularies: bool = True,
    ) -> None:
        preprocessing = self._preprocessing = manifest.preprocessing
        self._pool, self._schema = pool, schema
        self.manifest, self.key_columns = manifest, manifest.key_columns
        self._rules = copy_date_rules(schema.date_rules, preprocessing.rules)
        self.profile = TrainingProfile(manifest, read_histograms(directory, manifest))
        # A run's preprocessing has no bitmap. With one, only `Model` recognizes the source files.
        self._excluded = ExcludedRecords(manifest.record_count, manifest.excluded_ranges)
        if loads_vocabularies:
            check = DriftCheck(self.profile, None)
            encoder = load_encoder(preprocessing, manifest.format_version, directory, pool, check)
            self._encoder = encoder.replace_check(None)
        self._parser = self._build_parser(self._rules)
        self._row_parser = SingleRowParser(preprocessing, self._rules, schema)

    def encode_rows(
        self, inputs: Inputs, *, warn: Warn = _logger.warning, **fields: Any
    ) -> Iterator[EncodedRows]:
        """Yield the rows of inputs in order, in bounded memory. fields are those of RowOptions.

        After the last row, it raises InputError if DriftCheck refuses a column.
        """
        options = RowOptions(**fields)
        is_plain = not (options.with_labels or options.with_weights or options.copied_names)
        is_plain &= not (
            options.row_filter or options.dialect or convert_to_builtin(options.missing_values)
        )
        if is_plain and (features := self._row_parser.parse_input(inputs)):
            check = DriftCheck(self.profile, options.allow_unknown)
            yield EncodedRows(self._encoder.replace_check(check).encode_features(features), [])
            check.report_findings(warn)
            return
        encoder = ChunkEncoder(self, options, warn)
        chunks = self._read_chunks(encoder.plan_input(list_sources(inputs, warn)), encoder.request)
        yield from self._pool.map_items(encoder.encode_chunk, chunks)
        encoder.report_findings(warn)

    def _build_parser(self, rules: ValueRules) -> FeatureParser:
        return FeatureParser(
            {column.name: column.kind for column in self._preprocessing.numeric_columns},
            [column.name for column in self._preprocessing.categorical_columns],
            rules,
        )

    def _add_missing_values(self, items: Sequence[str], copied_names: Sequence[str]) -> ValueRules:
        stored = self._preprocessing
        options = PrepareOptions(label=stored.label, missing_values=items)
        added = build_value_rules(options, keeps_thousands=self._schema.applies_mark_to_keys)
        names = [*stored.list_feature_names(), *map(normalize_name, copied_names)]
        for name, equals_sign, _ in (item.rpartition("=") for item in added.missing_values):
            if equals_sign and name not in (*names, *stored.get_target_kinds(), stored.weight):
                raise build_missing_column_error(
                    "--missing-value: the model", name, {x: x for x in names}
                )
        missing_values = sorted({*self._rules.missing_values, *added.missing_values})
        return msgspec.structs.replace(self._rules, missing_values=tuple(missing_values))

    def _read_chunks(self, plan: ReadPlan, request: ReadRequest) -> Iterator[Chunk]:
        return read_input(plan, request, self._pool)

    def _check_categories(
        self, features: Features, chunk: Chunk, rules: ValueRules, request: ReadRequest
    ) -> Features:
        """Return the features of chunk, unless a category has two readings."""
        names = self._parser.categorical_names
        refuse_ambiguous_categories(chunk, names, rules, self._encoder.find_categories)
        return features


class ChunkEncoder:
    """Encodes the chunks of one input, and counts them for its drift checks."""

    def __init__(
        self, model: InputEncoder, options: RowOptions, warn: Warn = _logger.warning
    ) -> None:
        self._model, self._options = model, options
        self._rules, self._parser, stored = model._rules, model._parser, model._preprocessing
        self._filter_kinds = options.row_filter.read_plan.key_kinds if options.row_filter else {}
        self._matched_names: set[str] = set()  # of the columns whose exclusions select a row
        other_names = [*options.copied_names, *self._filter_kinds]
        if missing_values := convert_to_builtin(options.missing_values):
            self._rules = model._add_missing_values(missing_values, other_names)
            self._parser = model._build_parser(self._rules)
        self._drift_check = DriftCheck(model.profile, options.allow_unknown)
        self._training_check = TrainingRowsCheck(model.profile, model._excluded)
        self._label = stored.label if options.with_labels else None
        self._weight = stored.weight if options.with_weights else None
        self._target_kinds = stored.get_target_kinds() if options.with_labels else {}
        targets = [*self._target_kinds, *filter(None, [self._weight])]
        self.request = ReadRequest(
            required_columns=[*targets, *stored.list_feature_names(), *other_names],
            ignored_columns=None,
            label=self._label,
            dialect=options.dialect or Dialect(),
            warn=functools.cache(warn),  # each message once
            missing_values=self._rules.missing_values,
        )

    def plan_input(self, sources: Sequence[Source]) -> ReadPlan:
        schema, kinds = self._model._schema, (self._options.key_kinds or {}) | self._filter_kinds
        columns = self._weight, kinds, self._target_kinds
        return plan_input(sources, self.request, self._rules, schema, *columns)

    def encode_chunk(self, chunk: Chunk) -> EncodedRows:
        """Thread-safe."""
        try:
            if self._options.row_filter:
                chunk, names = self._options.row_filter.apply_exclusions(chunk)
                self._matched_names.update(names)
            return EncodedRows(self._encode_records(chunk), self.copy_columns(chunk))
        except CellError as error:
            raise build_scoring_error(error) from error

    def copy_columns(self, chunk: Chunk) -> list[Column]:
        options, notation = self._options, copy.copy(chunk.notation)
        notation.removes_text_guards &= not options.keeps_text_guards
        raw_chunk, fields = dataclasses.replace(chunk, notation=notation), options.stored_fields
        names = map(normalize_name, options.copied_names)
        return [_copy_column(raw_chunk, name, self._rules, fields or {}) for name in names]

    def export_counts(self) -> list[np.ndarray]:
        names = np.array(sorted(self._matched_names), np.str_)
        return [*self._training_check.export_counts(), names, *self._drift_check.export_counts()]

    def add_counts(self, exported: Sequence[np.ndarray]) -> None:
        """Add the rows of another encoder with the same options."""
        self._training_check.add_counts(*exported[:2])
        self._matched_names.update(exported[2].tolist())
        self._drift_check.add_counts(exported[3:])

    def report_findings(self, warn: Warn) -> None:
        """Raises DriftError for the columns that the checks refuse."""
        for name in sorted(self._filter_kinds.keys() - self._matched_names):
            warn(f"the exclusion on column {name!r} matches no row")
        self._training_check.report_findings(self._drift_check, warn)

    def _encode_records(self, chunk: Chunk) -> Batch:
        model, rules, check = self._model, self._rules, self._drift_check
        chunk.refuse_footer()
        features = self._parser.parse_chunk(chunk)
        features = model._check_categories(features, chunk, rules, self.request)
        batch = model._encoder.replace_check(check).encode_features(features)
        self._training_check.add_rows(chunk.first_index, batch)
        if self._label is not None and (targets := model._preprocessing.targets):
            matrix = parse_targets(chunk, rules, targets, check.allowed_label_names)
            batch = batch._replace(labels=matrix)
        elif self._label is not None:
            batch.labels[:], _ = parse_labels(
                chunk.get_column(self._label, rules),
                model._preprocessing.positive_labels,
                check.negative_labels,
                check.distinct_labels,
            )
        if self._weight is not None:
            batch.weights[:] = parse_weights(chunk.get_column(self._weight, rules))
        return batch


def _copy_column(
    chunk: Chunk, name: str, rules: ValueRules, stored_fields: Mapping[str, pa.Field]
) -> Column:
    column, table = chunk.get_column(name, rules), chunk.stored_table
    if name not in stored_fields or table is None or name not in table.column_names:
        return column
    cells, data_type = table[name], stored_fields[name].type
    if pa.types.is_null(cells.type):
        return dataclasses.replace(column, cells=pa.nulls(len(cells), data_type))
    return dataclasses.replace(column, cells=pa.concat_arrays(cells.cast(data_type).chunks))
