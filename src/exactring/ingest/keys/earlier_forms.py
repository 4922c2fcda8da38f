"""The further forms of a key, under which an earlier reader version may have stored it."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.stored_exclusions import MAX_RELEASED_DIGEST_COUNT, StoredExclusion
from exactring.datasets.stored_keys import StoredKeyColumn
from exactring.ingest.keys.canonical import (
    ColumnKeys,
    EarlierForms,
    read_keys,
    read_numbers,
    read_written_texts,
)
from exactring.ingest.keys.digest_tables import NO_ROWS, Rows, digest_texts, find_rows, sort_rows
from exactring.ingest.keys.forms import ValueReading, ValueRows, digest_values
from exactring.ingest.keys.key_folding import group_thousands, list_folded_forms
from exactring.ingest.sources.chunk import Column, Mask, convert_to_mask
from exactring.ingest.values.keys import match_amounts
from exactring.ingest.values.notation import CURRENCY, FixedNotation
from exactring.ingest.values.numbers import match_pattern

_OTHER_SPELLINGS = (r"^(\d+)$", r"+\1"), (r"^(-?\d+)$", r"\1,00"), (r"^(-?)0(\.\d+)$", r"\1\2")
_CODE_AFFIX = rf"{CURRENCY}|\)$|-$"


def add_earlier_forms(keys: ColumnKeys, cells: Column, stored: StoredKeyColumn) -> ColumnKeys:
    """keys are those of cells."""
    parts = []
    if stored.is_converted and stored.kind != "date":
        parts += _list_written_forms(keys.keys, read_written_texts(cells))
    if stored.has_amount_digests:
        numbers = read_numbers(replace(cells, notation=FixedNotation("number")))
        rows = np.flatnonzero(convert_to_mask(pc.not_equal(numbers, keys.keys)))
        parts.append(EarlierForms(numbers.take(rows), rows, False))
    return replace(keys, earlier_forms=tuple(parts)) if parts else keys


def match_earlier_forms(
    reading: ValueReading, texts: Sequence[str], stored: StoredKeyColumn, table: Rows
) -> Mask:
    """Return which of texts have an earlier form in table, which is that of stored."""
    if not (stored.is_converted or stored.has_amount_digests):
        return np.zeros(len(texts), np.bool_)
    cells = reading.build_column(texts)
    keys = add_earlier_forms(read_keys(cells, reading.kind), cells, stored)
    is_found = np.zeros(len(keys.keys), np.bool_)
    for forms, indices, _ in keys.earlier_forms:
        is_found[indices[find_rows(table, digest_texts(reading.name, forms))[1]]] = True
    return is_found[keys.codes]


def digest_amounts(reading: ValueReading, texts: Sequence[str]) -> ValueRows:
    """Return the rows that reader versions 4 and 5 had for those of texts like CAD-1007."""
    cells = reading.build_column(texts).cells
    indices = np.flatnonzero(match_amounts(cells) & match_pattern(cells, _CODE_AFFIX))
    earlier = reading._replace(kind="number", notation=FixedNotation("number"))
    result = digest_values(earlier, cells.take(indices).to_pylist())
    return result._replace(value_indices=indices[result.value_indices])


def list_amount_items(
    reading: ValueReading, texts: Sequence[str], earlier_rows: Rows = NO_ROWS
) -> list[StoredExclusion]:
    """Return the item by which a warm start finds the values of such a reader among texts."""
    is_stored = len(earlier_rows) + len(texts) <= MAX_RELEASED_DIGEST_COUNT
    is_stored &= len(texts) > 0 and reading.kind != "date"
    rows = digest_amounts(reading, texts).rows if is_stored else NO_ROWS
    digests = sort_rows(earlier_rows, rows).tobytes()
    return [StoredExclusion(column=reading.name, kind="amounts", digests=digests)] * bool(digests)


def _list_written_forms(keys: pa.Array, written: pa.Array) -> list[EarlierForms]:
    """Reader versions 1 to 3 stored a cell like +49151 or 12.345.678 as it is written.

    A later export may have the plain number, so the usual spellings are variants of that.
    """
    rows = np.flatnonzero(convert_to_mask(pc.not_equal(written, keys)))
    folded, owners = list_folded_forms(written.take(rows))
    parts = [
        EarlierForms(written.take(rows), rows, True),
        EarlierForms(folded, rows[owners], False),
    ]
    for pattern, replacement in _OTHER_SPELLINGS:
        rows = np.flatnonzero(match_pattern(keys, pattern))
        forms = pc.replace_substring_regex(keys.take(rows), pattern, replacement)
        parts.append(EarlierForms(forms, rows, False))
    rows = np.flatnonzero(match_pattern(keys, r"^[1-9]\d{6,}$"))
    forms = pc.replace_substring(group_thousands(keys.take(rows)), ",", ".")
    return [*parts, EarlierForms(forms, rows, False)]
