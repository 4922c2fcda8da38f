"""Raw rows as records, with a dataset's stored preprocessing."""

import copy
import dataclasses
import functools
import logging
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import msgspec
import pyarrow as pa

from exactring.compat.readers.legacy_categories import apply_decimal_commas
from exactring.compat.readers.table_reader import TableReader
from exactring.compat.readers.undecided_categories import refuse_undecided_categories
from exactring.datasets.manifest import (
    Preprocessing,
    ValueRules,
    read_manifest,
)
from exactring.datasets.stored_notation import StoredNotation, read_notation
from exactring.engines.parallel import OrderedPool
from exactring.ingest.distributions.drift import DriftCheck
from exactring.ingest.distributions.histograms import read_histograms
from exactring.ingest.distributions.training_rows import TrainingRowsCheck
from exactring.ingest.encode.encoder import (
    get_feature_kinds,
    get_reading_rules,
    load_encoder,
)
from exactring.ingest.encode.new_rows import EncodedRows
from exactring.ingest.features import FeatureParser
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.single_row import SingleRowParser
from exactring.ingest.sources.chunk import Chunk, Column
from exactring.ingest.sources.listing import Inputs, Warn, list_sources
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.training_profile import TrainingProfile
from exactring.ingest.values.key_shapes import UNAMBIGUOUS_SHAPES
from exactring.ingest.values.targets import parse_labels, parse_weights
from exactring.numerics.sampling.excluded_records import ExcludedRecords

_logger = logging.getLogger(__name__)


def _fix_text_marks(notation: StoredNotation, preprocessing: Preprocessing) -> StoredNotation:
    """If training had no category of the shape of 2,5, only the number 2.5 can be a known one."""
    if not notation.applies_mark_to_keys:  # its training recorded no shapes
        return notation
    text_marks = dict(notation.text_marks or {})
    for name in (column.name for column in preprocessing.categorical_columns):
        if name not in (notation.column_decimal_marks or {}):
            text_marks[name] = dict.fromkeys(UNAMBIGUOUS_SHAPES, ",") | text_marks.get(name, {})
    return msgspec.structs.replace(notation, text_marks=text_marks)


class InputEncoder:
    """Encodes new rows with the preprocessing in directory, which is loaded once. Thread-safe.

    directory holds the files of list_preprocessing_files, for the dataset with dataset_hash.
    """

    def __init__(self, directory: Path, dataset_hash: str | None, pool: OrderedPool) -> None:
        manifest = read_manifest(directory, dataset_hash)
        preprocessing = self._preprocessing = manifest.preprocessing
        self._pool, self._notation = pool, _fix_text_marks(read_notation(directory), preprocessing)
        self._rules = get_reading_rules(preprocessing, manifest.format_version, self._notation)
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
        self._parser = FeatureParser(
            {column.name: column.kind for column in preprocessing.numeric_columns},
            [column.name for column in preprocessing.categorical_columns],
            self._rules,
        )
        self._row_parser = SingleRowParser(preprocessing, self._rules, self._notation)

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
    ) -> Iterator[EncodedRows]:
        """Yield the rows of inputs in order, in bounded memory.

        Only the features and copied_names are read, the label if with_labels is true, and the
        weight if with_weights is true; otherwise weights are 1. After the last row, it raises
        InputError if DriftCheck refuses a column outside allow_unknown. None allows every feature.
        stored_fields is a result of find_stored_fields, whose columns are copied in those types.
        """
        preprocessing, rules = self._preprocessing, self._rules
        drift_check = DriftCheck(self.profile, allow_unknown)
        encoder = self._encoder.replace_check(drift_check)
        is_plain = not (with_labels or with_weights or copied_names or dialect)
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
            features = self._parser.parse_chunk(chunk)
            categorical = self._parser.categorical_names
            refuse_undecided_categories(chunk, categorical, rules, encoder.find_categories)
            if not self._notation.applies_mark_to_keys:
                features = apply_decimal_commas(
                    features,
                    chunk,
                    categorical,
                    rules,
                    self._notation,
                    encoder.find_categories,
                    request,
                )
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

        reader = TableReader(list_sources(inputs, warn), request, self._pool, self._notation)
        reader.notations.missing_values = rules.missing_values
        reader.notations.set_kinds(
            get_feature_kinds(preprocessing) | dict.fromkeys(weight, "number")
        )
        yield from self._pool.map_items(encode_chunk, reader.read_chunks())
        training_check.report_findings(drift_check, warn)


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
