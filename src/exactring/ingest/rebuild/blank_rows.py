"""The rows of erased records, which the exclusions that selected them may no longer select."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow.compute as pc

from exactring.datasets.manifest import Preprocessing, ValueRules
from exactring.errors import InputError
from exactring.ingest.sources.chunk import Chunk, Mask, convert_to_mask
from exactring.ingest.values.text import build_text_array, encode_texts, parse_texts
from exactring.job.arrays import Int64Array

_BLANK_PATTERN = (
    r"^[[:punct:] ]*(n/?a|nan|nat|null|none|redacted|erased|deleted|removed|anonymi[sz]ed|xxx+)?"
    r"[[:punct:] ]*$"
)


class BlankedColumns(NamedTuple):
    """The columns in which one blank cell shows an erasure."""

    excluded_names: Sequence[str]  # those of the exclusions
    label: str | None  # without an exclusion it must be missing, since + may be a class
    classes: Mapping[str, Sequence[str]]  # of list_classes; such a cell is no placeholder
    target_names: Sequence[str] = ()  # instead of label; all of them must be missing


class UnselectedRecord(NamedTuple):
    """An excluded record that has a row, which no recorded exclusion selects."""

    is_blank: bool  # first, so that min returns a record that was not erased, if there is one
    record_index: int


def list_classes(preprocessing: Preprocessing) -> dict[str, list[str]]:
    """Return by column the values that the manifest has for its targets."""
    classes: dict[str, list[str]] = {}
    for target in preprocessing.list_targets():
        values = *target.positive_labels, *target.negative_labels, *filter(None, [target.event])
        classes.setdefault(target.column, []).extend(values)
    return classes


def find_first_unselected(
    chunk: Chunk, rows: Int64Array, start: int, rules: ValueRules, columns: BlankedColumns
) -> UnselectedRecord | None:
    """Return the least of the unselected rows of chunk, whose row 0 is record start."""
    if len(rows) == 0:
        return None
    is_blank = _match_blank_rows(chunk.take_rows(rows), rules, columns)
    return UnselectedRecord(bool(is_blank.all()), start + int(rows[is_blank.argmin()]))


def _match_blank_rows(chunk: Chunk, rules: ValueRules, columns: BlankedColumns) -> Mask:
    chunk = replace(chunk, notation=chunk.notation.copy_without_history())
    is_blank = np.zeros(chunk.row_count, np.bool_)
    for name in {*chunk.table.column_names} & {*columns.excluded_names, columns.label}:
        with suppress(InputError):  # cells that are no text are not blank
            texts, codes = encode_texts(chunk.get_column(name, rules))
            is_match = convert_to_mask(texts.is_null())
            if name in columns.excluded_names:
                matches = pc.match_substring_regex(texts, _BLANK_PATTERN, ignore_case=True)
                classes = columns.classes.get(name, ())
                is_literal = pc.is_in(texts, build_text_array([*rules.literal_values, *classes]))
                is_match = is_match | (convert_to_mask(matches) & ~convert_to_mask(is_literal))
            is_blank |= is_match[codes]
    with suppress(InputError):
        names = [name for name in columns.target_names if name in chunk.table.column_names]
        if masks := [
            convert_to_mask(parse_texts(chunk.get_column(x, rules)).is_null()) for x in names
        ]:
            is_blank |= np.logical_and.reduce(masks)
    return is_blank
