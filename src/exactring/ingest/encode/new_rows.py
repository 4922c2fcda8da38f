"""Raw rows as records, with a dataset's stored preprocessing."""

import copy
import dataclasses
import functools
import logging
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import pyarrow as pa

from exactring.datasets.manifest import (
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
from exactring.ingest.options import Dialect, PrepareOptions, convert_to_builtin, normalize_name
from exactring.ingest.plan.new_input import read_input, refuse_ambiguous_categories
from exactring.ingest.single_row import SingleRowParser
from exactring.ingest.sources.chunk import CellError, Chunk, Column
from exactring.ingest.sources.listing import Inputs, Source, Warn, list_sources
from exactring.ingest.sources.request import ReadRequest, build_missing_column_error
from exactring.ingest.training_profile import TrainingProfile
from exactring.ingest.value_rules import build_value_rules
from exactring.ingest.values.targets import parse_labels, parse_weights
from exactring.job.arrays import Batch
from exactring.numerics.sampling.excluded_records import ExcludedRecords

_logger = logging.getLogger(__name__)


class EncodedRows(NamedTuple):
    batch: Batch
    copied_columns: list[Column]  # as in the input


class InputEncoder:
    """Encodes new rows with the preprocessing in directory, which is loaded once. Thread-safe.

    directory holds the package of manifest.
    """

    def __init__(
        self, directory: Path, manifest: Manifest, schema: StoredSchema, pool: OrderedPool
    ) -> None:
        preprocessing = self._preprocessing = manifest.preprocessing
        self._pool, self._schema = pool, schema
        self._rules = copy_date_rules(schema.date_rules, preprocessing.rules)
        self.profile = TrainingProfile(manifest, read_histograms(directory, manifest))
        # A run's preprocessing has no bitmap. With one, only `Model` recognizes the source files.
        self._excluded = ExcludedRecords(manifest.record_count, manifest.excluded_ranges)
        self._encoder = load_encoder(
            preprocessing,
            manifest.format_version,
            directory,
            pool,
            DriftCheck(self.profile, None),
        )
        self._parser = self._build_parser(self._rules)
        self._row_parser = SingleRowParser(preprocessing, self._rules, schema)

    def encode_rows(
        self,
        inputs: Inputs,
        *,
        with_labels: bool,
        with_weights: bool = False,
        copied_names: Sequence[str] = (),
        keeps_text_guards: bool = False,
        stored_fields: Mapping[str, pa.Field] | None = None,
        dialect: Dialect | None = None,
        warn: Warn = _logger.warning,
        allow_unknown: Sequence[str] | None = (),
        missing_values: Sequence[str] = (),
    ) -> Iterator[EncodedRows]:
        """Yield the rows of inputs in order, in bounded memory.

        Only the features and copied_names are read, the label if with_labels is true, and the
        weight if with_weights is true; otherwise weights are 1. After the last row, it raises
        InputError if DriftCheck refuses a column outside allow_unknown. None allows every feature.
        stored_fields is a result of find_stored_fields, whose columns are copied in those types.
        missing_values, as in PrepareOptions, apply besides those of training.
        """
        preprocessing, rules, parser = self._preprocessing, self._rules, self._parser
        if missing_values := convert_to_builtin(missing_values):
            rules = self._add_missing_values(missing_values, copied_names)
            parser = self._build_parser(rules)
        drift_check = DriftCheck(self.profile, allow_unknown)
        encoder = self._encoder.replace_check(drift_check)
        is_plain = not (with_labels or with_weights or copied_names or dialect or missing_values)
        if is_plain and (features := self._row_parser.parse_input(inputs)):
            yield EncodedRows(encoder.encode_features(features), [])
            drift_check.report_findings(warn)
            return
        label = [preprocessing.label] if with_labels else []
        weight = [preprocessing.weight] if with_weights and preprocessing.weight is not None else []
        request = ReadRequest(
            required_columns=[*label, *weight, *preprocessing.list_feature_names(), *copied_names],
            ignored_columns=None,
            label=preprocessing.label if with_labels else None,
            dialect=dialect or Dialect(),
            warn=functools.cache(warn),  # each message once
            missing_values=rules.missing_values,
        )

        training_check = TrainingRowsCheck(self.profile, self._excluded)

        def encode_chunk(chunk: Chunk) -> EncodedRows:
            chunk.refuse_footer()
            features = self._check_categories(parser.parse_chunk(chunk), chunk, rules, request)
            batch = encoder.encode_features(features)
            training_check.add_rows(chunk.first_index, batch)
            for name in label:
                column = chunk.get_column(name, rules)
                batch.labels[:], _ = parse_labels(
                    column,
                    preprocessing.positive_labels,
                    drift_check.negative_labels,
                    drift_check.distinct_labels,
                )
            for name in weight:
                batch.weights[:] = parse_weights(chunk.get_column(name, rules))
            names = map(normalize_name, copied_names)
            notation = copy.copy(chunk.notation)
            notation.removes_text_guards &= not keeps_text_guards
            raw_chunk = dataclasses.replace(chunk, notation=notation)
            columns = [_copy_column(raw_chunk, name, rules, stored_fields or {}) for name in names]
            return EncodedRows(batch, columns)

        chunks = self._read_chunks(
            list_sources(inputs, warn), request, rules, next(iter(weight), None)
        )
        try:
            yield from self._pool.map_items(encode_chunk, chunks)
        except CellError as error:
            raise build_scoring_error(error) from error
        training_check.report_findings(drift_check, warn)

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
            if equals_sign and name not in (*names, stored.label, stored.weight):
                raise build_missing_column_error(
                    "--missing-value: the model", name, {x: x for x in names}
                )
        missing_values = sorted({*self._rules.missing_values, *added.missing_values})
        return msgspec.structs.replace(self._rules, missing_values=tuple(missing_values))

    def _read_chunks(
        self, sources: Sequence[Source], request: ReadRequest, rules: ValueRules, weight: str | None
    ) -> Iterator[Chunk]:
        return read_input(sources, request, rules, self._schema, weight, self._pool)

    def _check_categories(
        self, features: Features, chunk: Chunk, rules: ValueRules, request: ReadRequest
    ) -> Features:
        """Return the features of chunk, unless a category has two readings."""
        names = self._parser.categorical_names
        refuse_ambiguous_categories(chunk, names, rules, self._encoder.find_categories)
        return features


def _copy_column(
    chunk: Chunk, name: str, rules: ValueRules, stored_fields: Mapping[str, pa.Field]
) -> Column:
    column = chunk.get_column(name, rules)
    if name not in stored_fields or chunk.stored_table is None:
        return column
    cells, data_type = chunk.stored_table[name], stored_fields[name].type
    if pa.types.is_null(cells.type):
        return dataclasses.replace(column, cells=pa.nulls(len(cells), data_type))
    return dataclasses.replace(column, cells=pa.concat_arrays(cells.cast(data_type).chunks))
