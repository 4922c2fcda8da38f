"""Scoring categories like 2,0 and 2.000 with a model whose training ignored decimal commas."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.compat.readers.undecided_categories import FindCategories
from exactring.datasets.manifest import OTHER_CATEGORY, ValueRules
from exactring.datasets.stored_notation import StoredNotation
from exactring.ingest.features import Features
from exactring.ingest.options import normalize_name
from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.chunk import Chunk, convert_to_mask, convert_to_numpy
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.values.key_shapes import may_have_marks, split_by_shape
from exactring.ingest.values.numbers import match_pattern
from exactring.ingest.values.text import (
    COMMA_NUMBER,
    SPACES,
    THOUSANDS_OR_INTEGER,
    build_text_array,
    canonicalize_keys,
    convert_decimal_comma,
)
from exactring.job.arrays import Int32Array


def apply_decimal_commas(
    features: Features,
    chunk: Chunk,
    names: Sequence[str],
    rules: ValueRules,
    stored: StoredNotation,
    find_categories: FindCategories,
    request: ReadRequest,
) -> Features:
    """Replace keys of the categorical columns names by their numbers, given decimal commas.

    Training may have stored any known key for the same cell, so only unknown keys are replaced,
    and only by known ones. The exception is 2.000, whose key was 2, if the training files had
    decimal points. If stored has no mark they may have had both, so only an option decides.
    """
    dialect = request.dialect
    marked_names = set(map(normalize_name, dialect.column_decimal_marks))
    for index, name in enumerate(names):
        cells = chunk.get_column(name, rules).cells
        if not (has_text_type(cells) and may_have_marks(cells)):
            continue
        encoded = pc.dictionary_encode(cells, null_encoding="encode")
        texts, codes = pc.utf8_trim(encoded.dictionary, SPACES), convert_to_numpy(encoded.indices)
        texts = pc.if_else(match_pattern(texts, f"^{COMMA_NUMBER}$"), texts, None)
        if texts.null_count == len(texts):
            continue
        key_indices = np.empty(len(texts), np.int32)
        key_indices[codes] = features.codes[index]
        keys, columns = features.keys.take(key_indices), np.full(len(texts), index, np.int32)
        converted = map(convert_decimal_comma, texts.fill_null("").to_pylist())
        numbers = canonicalize_keys(build_text_array(converted))
        is_known = find_categories(numbers, columns) != OTHER_CATEGORY
        is_candidate = is_known & (find_categories(keys, columns) == OTHER_CATEGORY)
        is_thousand = match_pattern(texts, f"^{THOUSANDS_OR_INTEGER.pattern}$")
        is_thousand = is_thousand & convert_to_mask(pc.not_equal(keys, ""))
        training_mark = (stored.column_decimal_marks or {}).get(name) or stored.decimal_mark
        is_thousand &= training_mark != ","
        is_thousand &= is_known | (find_categories(keys, columns) != OTHER_CATEGORY)
        is_converted = np.zeros(len(texts), np.bool_)
        for shape, mask in split_by_shape(texts).items():
            mask = mask & (is_candidate | is_thousand)
            if mask.any() and chunk.notation.find_text_mark(name, shape) == ",":
                is_converted |= mask
        is_decided = training_mark or dialect.decimal_mark or name in marked_names
        # If 2000 is unknown, the known key 2 may be that of the code 2.000.
        is_doubtful = is_converted & ~is_candidate & ~(is_known & bool(is_decided))
        if name not in marked_names and is_doubtful.any():
            request.warn(
                f"column {name!r} has categories like 2.000, which this model's training read as "
                f"2; pass --decimal-mark {name}=, to read them as 2000"
            )
            is_converted &= ~is_doubtful
        if is_converted.any():
            features = _replace_keys(
                features, index, pc.if_else(is_converted, numbers, keys), codes
            )
    return features


def _replace_keys(features: Features, index: int, keys: pa.Array, codes: Int32Array) -> Features:
    """Return features in which row i of the categorical column index has keys[codes[i]]."""
    all_codes = features.codes.copy()
    all_codes[index] = len(features.keys) + codes
    used, new_codes = np.unique(all_codes, return_inverse=True)
    key_columns = np.append(features.key_columns, np.full(len(keys), index, np.int32))
    return features._replace(
        codes=new_codes.reshape(features.codes.shape).astype(np.int32),
        keys=pa.concat_arrays([features.keys, keys]).take(used),
        key_columns=key_columns[used],
        key_counts=np.bincount(new_codes.reshape(-1)).astype(np.int32),
    )
