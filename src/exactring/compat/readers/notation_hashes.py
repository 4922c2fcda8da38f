"""Telling an edit from another spelling in a column of unknown meaning (data-formats.md).

No list of the spellings that tools convert is complete. This lists the opposite: forms within
which no tool changes a value. A cell is reduced to its form, or kept whole if it has none. So if
a column's notation is equal and its values differ, a cell was edited within its form.

Lineage files store hashes of the result, so a change here needs a new reader version.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.cell_hashes import convert_to_strings
from exactring.ingest.sources.chunk import Column, convert_to_numpy
from exactring.ingest.sources.lines import join_lines
from exactring.ingest.values.notation import build_ambiguous_pattern
from exactring.ingest.values.numbers import FloatArray, match_pattern

# A spreadsheet rounds longer fractions, and replaces a 16th digit by 0.
_NUMBER = r"^-?(?:\d{1,15}|[1-8]\d{14}[1-9]|\d{1,8}\.\d\d?0*)$"
_LOCAL_TIME = r"^\d{4}-\d\d-\d\d(?:[ T](?:[01]\d|2[0-3]):[0-5]\d(?::[0-5]\d(?:\.0+)?)?)?$"
_TEXT = r"^[A-Za-z][\w .,@'/-]*$"
# Text that a tool may write for a parsed cell:
# a Boolean or missing value, a UUID, a duration or a date.
_TYPED_TEXT = (
    r"^None$|(?i)^(?:t|f|true|false|n/?a|na[nt]|null|[\da-f-]{32,36}|PT?[\d.]+[YMWDHS].*)$"
    r"|\b(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\W*\d"
)


def serialize_notation(column: Column) -> bytes:
    """Return an item for each cell. The type is part of a form, as it implies a number's unit."""
    if pa.types.is_floating(column.cells.type):
        return _serialize_floats(convert_to_numpy(column.cells))
    encoded = pc.dictionary_encode(convert_to_strings(column).fill_null(""))
    texts = notations = encoded.dictionary
    type_name = "" if has_text_type(column.cells) else str(column.cells.type)
    masks = (
        match_pattern(texts, _NUMBER),
        match_pattern(texts, _LOCAL_TIME),
        match_pattern(texts, _TEXT) & ~match_pattern(texts, _TYPED_TEXT),
    )
    for index, has_form in enumerate(masks):
        notations = pc.if_else(has_form, f"\0{index}{type_name}", notations)
    # The value of 1,234 depends on the file's delimiter and other cells, which may be erased.
    is_ambiguous = match_pattern(texts, build_ambiguous_pattern(".,"))
    if has_text_type(column.cells) and is_ambiguous.any():
        mark = column.notation.find_number_format(column.name).decimal_mark
        marked = pc.utf8_replace_slice(notations, 0, 0, mark.replace(".", ""))
        notations = pc.if_else(is_ambiguous, marked, notations)
    return join_lines(notations.take(encoded.indices))


def _serialize_floats(values: FloatArray) -> bytes:
    """Return values in their own type, with 1 for each whose text would match _NUMBER."""
    with np.errstate(invalid="ignore"):  # a signalling NaN
        sizes = np.minimum(abs(values.astype(np.float64)), 1e10)
        rounded = np.where(sizes < 1e8, sizes.round(2), sizes.round())
        is_short = (sizes < 1e10) & (rounded.astype(values.dtype) == sizes)
    notations = np.where(is_short, 1, np.where(np.isnan(values), np.nan, values))
    return notations.astype(values.dtype.newbyteorder("<")).tobytes()
