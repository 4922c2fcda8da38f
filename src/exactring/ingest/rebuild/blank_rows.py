"""The rows of erased records, which the exclusions that selected them may no longer select."""

from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow.compute as pc

from exactring.datasets.manifest import ValueRules
from exactring.errors import InputError
from exactring.ingest.sources.chunk import Chunk, Mask, convert_to_mask
from exactring.ingest.values.text import encode_texts
from exactring.job.arrays import Int64Array

_BLANK_PATTERN = (
    r"^[[:punct:] ]*(n/?a|nan|nat|null|none|redacted|erased|deleted|removed|anonymi[sz]ed|xxx+)?"
    r"[[:punct:] ]*$"
)


class UnselectedRecord(NamedTuple):
    """An excluded record that has a row, which no recorded exclusion selects."""

    is_blank: bool  # first, so that min returns a record that was not erased, if there is one
    record_index: int


def find_first_unselected(
    chunk: Chunk, rows: Int64Array, start: int, rules: ValueRules, column_names: Iterable[str]
) -> UnselectedRecord | None:
    """Return the least of the unselected rows of chunk, whose row 0 is record start.

    A row is blank if its cell in one of column_names is.
    """
    if len(rows) == 0:
        return None
    is_blank = _match_blank_rows(chunk.take_rows(rows), rules, column_names)
    return UnselectedRecord(bool(is_blank.all()), start + int(rows[is_blank.argmin()]))


def _match_blank_rows(chunk: Chunk, rules: ValueRules, column_names: Iterable[str]) -> Mask:
    chunk = replace(chunk, notation=chunk.notation.copy_without_history())
    is_blank = np.zeros(chunk.row_count, np.bool_)
    for name in {*column_names} & {*chunk.table.column_names}:
        with suppress(InputError):  # cells that are no text are not blank
            texts, codes = encode_texts(chunk.get_column(name, rules))
            matches = pc.match_substring_regex(
                texts.fill_null(""), _BLANK_PATTERN, ignore_case=True
            )
            is_blank |= convert_to_mask(matches)[codes]
    return is_blank
