"""Refusing a new row's category like 2.000 if its embedding row depends on an unknown mark."""

from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np
import pyarrow as pa

from exactring.compat.readers.version_rules import (
    get_frozen_notation,
)
from exactring.datasets.manifest import OTHER_CATEGORY, ValueRules
from exactring.ingest.sources.chunk import Chunk
from exactring.ingest.values.key_shapes import split_by_shape
from exactring.ingest.values.notation import FixedNotation, NumberFormat
from exactring.ingest.values.numbers import match_pattern, refuse_ambiguous_marks
from exactring.ingest.values.text import encode_texts
from exactring.job.arrays import Int32Array

# Returns the stored category of each canonical key, given the index of its column.
FindCategories = Callable[[pa.Array, Int32Array], Int32Array]


def refuse_undecided_categories(
    chunk: Chunk,
    names: Sequence[str],
    rules: ValueRules,
    find_categories: FindCategories,
    is_scoring: bool = False,
) -> None:
    """Check the categorical columns names, after FeatureParser has parsed chunk.

    An assumed mark is accepted unless the other mark gives another known category. So a key of
    the vocabulary never gets another embedding row because its batch has no fraction.
    With is_scoring, 2.000 in a file with semicolons is not the known 2 either.
    """
    if not chunk.notation.applies_mark_to_keys:
        return
    for column_index, name in enumerate(names):
        for shape in get_frozen_notation(chunk.notation).list_undecided_shapes(name):
            column = chunk.get_column(name, rules)
            if (has_shape := split_by_shape(column.cells).get(shape)) is None:
                continue
            readings = {}
            for mark in ".,":
                notation = FixedNotation("text", NumberFormat(mark))
                keys, codes = encode_texts(replace(column, notation=notation))
                column_indices = np.full(len(keys), column_index, np.int32)
                readings[mark] = find_categories(keys.fill_null(""), column_indices)[codes]
            assumed_mark = chunk.notation.find_text_mark(name, shape)
            assumed, other = readings[assumed_mark], readings["," if assumed_mark == "." else "."]
            is_ambiguous = other != OTHER_CATEGORY
            if is_scoring and assumed_mark == "." and chunk.separator == ";":
                is_ambiguous |= match_pattern(column.cells, r"\.\d\d0\s*$")
            is_refused = has_shape & (other != assumed) & is_ambiguous
            if (
                is_refused.any()
                and get_frozen_notation(chunk.notation).find_column_mark(name) != assumed_mark
            ):
                refuse_ambiguous_marks(column, is_refused)
