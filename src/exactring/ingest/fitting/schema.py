"""The role and the kind of each column, from the options and the first rows."""

import contextlib
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from exactring.data.manifest import ColumnKind, ValueRules
from exactring.errors import InputError
from exactring.ingest.features import FeatureParser
from exactring.ingest.fitting.inference import infer_kind
from exactring.ingest.fitting.prepare_input import PrepareInput
from exactring.ingest.options import normalize_name
from exactring.ingest.tables.chunk import Chunk, Column, convert_to_numpy, has_text_type
from exactring.ingest.tables.request import build_missing_column_error, is_index_name
from exactring.ingest.tables.text import encode_texts, parse_texts

INFERENCE_ROW_COUNT = 1024


class Schema(NamedTuple):
    spellings: dict[str, str]
    features: dict[str, ColumnKind]  # sorted by name
    keys: dict[str, ColumnKind]  # sorted by name

    def build_feature_parser(self, rules: ValueRules) -> FeatureParser:
        return FeatureParser(
            {name: kind for name, kind in self.features.items() if kind != "text"},
            [name for name, kind in self.features.items() if kind == "text"],
            rules,
        )


@dataclass
class _Sample:
    """What the first rows show of a column."""

    texts: set[str] = field(default_factory=set)  # if they have none: the column's first value
    missing_spellings: set[str] = field(default_factory=set)

    def add_column(self, column: Column) -> None:
        texts = parse_texts(column)
        self.texts.update(texts.drop_null().to_pylist())
        if has_text_type(column.cells):
            spellings = column.cells.filter(texts.is_null()).to_pylist()
            self.missing_spellings.update((text or "").strip() for text in spellings)


def infer_schema(data: PrepareInput) -> Schema:
    options = data.options
    spellings, samples = _sample_columns(data)
    key_names = sorted(set(map(normalize_name, options.keys)))
    numeric_names = set(map(normalize_name, options.numeric))
    categorical_names = set(map(normalize_name, options.categorical))
    kinds = {
        name: infer_kind(list(sample.texts), data.rules.date_format)
        for name, sample in samples.items()
    }
    features: dict[str, ColumnKind] = dict.fromkeys(categorical_names, "text")
    for name in numeric_names:
        features[name] = "date" if kinds[name] == "date" else "number"
    for name in samples.keys() - {*key_names, *features}:
        _warn_of_inference(data, spellings[name], kinds[name], samples[name])
        if samples[name].texts:
            features[name] = kinds[name]
    if not features and options.preprocessing is None:
        raise InputError(f"no feature column is left among {list(spellings.values())}")
    keys = {name: _choose_key_kind(kinds[name], samples[name]) for name in key_names}
    return Schema(spellings, dict(sorted(features.items())), keys)


def _choose_key_kind(kind: ColumnKind, sample: _Sample) -> ColumnKind:
    """Identifiers that are digits in the first rows may have letters in later ones."""
    return "text" if kind == "number" and all(map(str.isalnum, sample.texts)) else kind


def _warn_of_inference(data: PrepareInput, name: str, kind: ColumnKind, sample: _Sample) -> None:
    if not sample.texts:
        data.warn(f"column {name!r} has no values and is ignored")
    elif kind == "text" and all(map(str.isdecimal, sample.texts)):
        data.warn(
            f"column {name!r} has leading zeros or over 15 digits and is read as categories; "
            "pass --numeric COLUMN if it holds amounts"
        )
    if kind == "text" and len(sample.missing_spellings) > 1:
        data.warn(
            f"column {name!r} has {sorted(sample.missing_spellings)}, which are all read as "
            "missing; pass --literal-value VALUE for one that is a category"
        )


def _sample_columns(data: PrepareInput) -> tuple[dict[str, str], dict[str, _Sample]]:
    spellings: dict[str, str] = {}
    samples: dict[str, _Sample] = {}
    row_count = 0
    with contextlib.closing(data.iterate_included_chunks()) as chunks:
        for chunk in chunks:
            if not spellings:
                _check_option_names(data, chunk)
                spellings = chunk.spellings
                samples = {name: _Sample() for name in _list_sampled_names(data, chunk)}
            head = chunk.take_rows(np.arange(min(chunk.row_count, INFERENCE_ROW_COUNT - row_count)))
            row_count += head.row_count
            for name, sample in samples.items():
                if head.row_count > 0:
                    sample.add_column(head.get_column(name, data.rules))
                if not sample.texts and row_count == INFERENCE_ROW_COUNT:
                    sample.texts.update(_find_first_value(chunk.get_column(name, data.rules)))
            if row_count == INFERENCE_ROW_COUNT and all(item.texts for item in samples.values()):
                break
    if row_count == 0:
        raise InputError("the exclusions cover every record")
    return spellings, samples


def _list_sampled_names(data: PrepareInput, chunk: Chunk) -> list[str]:
    names = set(chunk.table.column_names) - {data.label, data.weight, *data.ignored_names}
    return sorted({*names, *map(normalize_name, data.options.keys)})


def _find_first_value(column: Column) -> list[str]:
    texts, codes = encode_texts(column)
    first_code = codes[convert_to_numpy(texts.is_valid())[codes]][:1]
    return list(texts.take(first_code).to_pylist())


def _check_option_names(data: PrepareInput, chunk: Chunk) -> None:
    for item in data.rules.missing_values:
        name, equals_sign, _ = item.rpartition("=")
        if equals_sign and name not in chunk.spellings:
            raise build_missing_column_error(chunk.source_name, name, chunk.spellings)
    for name in data.options.ignore:  # a misspelled name would leave the column in the model
        if normalize_name(name) not in chunk.spellings and not is_index_name(normalize_name(name)):
            raise build_missing_column_error(chunk.source_name, name, chunk.spellings)
