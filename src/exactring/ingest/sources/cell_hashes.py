"""Hashes of a column's values that survive saving its file again (docs/reference/data-formats.md).

Lineage files store them, so a change to any rule here needs a new reader version.
"""

import hashlib
import math
from datetime import UTC, datetime
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.chunk import Column, convert_to_mask, convert_to_numpy
from exactring.ingest.sources.lines import join_lines
from exactring.ingest.values.dates import DateRules, parse_date
from exactring.ingest.values.notation import AFFIX, GROUP_SPACES, build_ambiguous_pattern
from exactring.ingest.values.numbers import (
    FloatArray,
    build_number_pattern,
    match_pattern,
    remove_decorations,
    remove_grouping,
)
from exactring.ingest.values.text import (
    DEFAULT_MISSING_VALUES,
    SPACES,
    build_text_array,
    build_type_error,
)

# Far from any short decimal, so that 1.005 and 1.0050000000000001 are rounded alike.
_ROUNDING_OFFSET = 0.381966
_MIN_CENTS_VALUE, _MIN_UNITS_VALUE = 2.0**16, 2.0**30
_DATE = (
    r"^(?P<first>\d{4}|\d\d?)[-/.](?P<second>\d\d?)[-/.](?P<third>\d{4}|\d\d?)"
    r"(?:[ T](?P<hour>\d\d?):(?P<minute>\d\d)(?::\d\d(?:[.,]\d+)?)? ?(?P<suffix>(?i:[ap]m))?"
    r"(?:Z|UTC|\+00(?::?00)?)?)?$"
)
_OTHER_DATE = (
    r"^(?:\d{4}[-/]\d\d?|\d\d?[-/]\d{4}"
    r"|(?:\d\d?[-/ ]?)?[A-Za-z]{3,9}[-/ ]?(?:\d\d?, )?\d\d(?:\d\d)?"
    r"|\d{4}-\d\d-\d\d[ T][\d:.]+ ?[-+][\d:]+)$"
)
_OTHER_DATE_RULES = DateRules(formats=("%b-%y", "%b %y", "%d-%b-%y"), earliest_year=1969)


class SerializedCells(NamedTuple):
    numbers: bytes
    digits: bytes  # of the numbers that are too large for float32 to hold their hundredths
    texts: bytes = b""
    notation: bytes = b""  # of serialize_notation


class CellHasher:
    """Hashes one column's cells in order. The result does not depend on the split into chunks."""

    def __init__(self) -> None:
        self._numbers, self._digits, self._texts = (hashlib.sha256() for _ in range(3))
        self._notation, self._has_digits = hashlib.sha256(), False

    def add_cells(self, cells: SerializedCells) -> None:
        self._numbers.update(cells.numbers)
        self._digits.update(cells.digits)
        self._texts.update(cells.texts)
        self._notation.update(cells.notation)
        self._has_digits |= bool(cells.digits)

    def compute_hash(self) -> str:
        """Return the hash of the texts, and of the numbers as float32."""
        return hashlib.sha256(self._numbers.digest() + self._texts.digest()).hexdigest()

    def compute_notation_hash(self) -> str:
        return self._notation.hexdigest()[:16]

    def compute_digits_hash(self) -> str | None:
        """Return None if the column has no large number, or is of type float32."""
        return self._digits.hexdigest() if self._has_digits else None


def serialize_numbers(values: FloatArray) -> SerializedCells:
    """Return values as float32, and the large ones also in hundredths or in units.

    Further digits are omitted, because spreadsheets and CSV parsers round the last ones.
    """
    with np.errstate(over="ignore"):
        rounded = np.where(np.isnan(values), np.nan, values).astype("<f4") + np.float32(0)
    is_large = (abs(rounded) >= _MIN_CENTS_VALUE) & (values.dtype == np.float64)
    scales = np.where(abs(rounded[is_large]) < _MIN_UNITS_VALUE, 100.0, 1.0)
    units = np.floor(values[is_large] * scales + _ROUNDING_OFFSET)
    return SerializedCells(rounded.tobytes(), units.astype("<f8").tobytes())


def serialize_cells(column: Column, converts_dates: bool = True) -> SerializedCells:
    """Serialize a column of unknown kind: each cell as a number, a date or else a text."""
    cells = column.cells
    if pa.types.is_floating(cells.type):
        return serialize_numbers(convert_to_numpy(cells))
    encoded = pc.dictionary_encode(convert_to_strings(column), null_encoding="encode")
    codes, texts = convert_to_numpy(encoded.indices), pc.utf8_trim(encoded.dictionary, SPACES)
    is_missing = pc.is_in(texts, build_text_array(["", *DEFAULT_MISSING_VALUES]))
    texts = pc.if_else(is_missing, None, texts)
    values = _parse_any_numbers(column, texts)
    is_text = convert_to_mask(texts.is_valid()) & np.isnan(values)
    rounded, units, *_ = serialize_numbers(values[codes])
    bits = np.frombuffer(rounded, "<u4") + is_text[codes]  # another NaN than a missing value
    texts = _normalize_texts(pc.if_else(is_text, texts, None))
    texts = _convert_dates(texts) if converts_dates else texts
    return SerializedCells(bits.tobytes(), units, join_lines(texts.take(codes[is_text[codes]])))


def convert_to_strings(column: Column) -> pa.Array:
    cells = column.cells
    try:
        if pa.types.is_nested(cells.type):
            items = (msgspec.json.encode(item, enc_hook=str) for item in cells.to_pylist())
            return build_text_array(item.decode() for item in items)
        try:
            return cells.cast(pa.large_string())
        except pa.ArrowInvalid:
            contents = cells.cast(pa.large_binary()).to_pylist()
            return build_text_array((item or b"").decode(errors="replace") for item in contents)
    except (pa.ArrowException, ValueError, OverflowError) as error:
        raise build_type_error(column) from error


def _parse_any_numbers(column: Column, texts: pa.Array) -> FloatArray:
    """Return NaN for a text that is no number, or an integer that float64 cannot hold."""
    values = np.full(len(texts), np.nan)
    digits = rf"[\d.,][\d.,_{GROUP_SPACES}]*(?:[eE][-+]?\d+)?|(?i:inf|infinity|true|false)"
    rows = np.flatnonzero(match_pattern(texts, rf"^{AFFIX}(?:{digits}){AFFIX}$"))
    bare = texts.take(rows)
    if not match_pattern(bare, r"^-?[\d.,]+$").all():
        bare = remove_decorations(bare)
    is_unread, marks = ~match_pattern(bare, r"^-?0*(?:[1-9]\d|9)\d{15,}$"), ".,"
    if has_text_type(column.cells) and match_pattern(bare, build_ambiguous_pattern(marks)).any():
        marks = column.notation.find_number_format(column.name).decimal_mark + marks
    for mark in dict.fromkeys(marks):
        if is_unread.any():
            is_match = is_unread & match_pattern(bare, build_number_pattern(mark))
            plain = pc.replace_substring(remove_grouping(bare.filter(is_match), mark), ",", ".")
            values[rows[is_match]] = convert_to_numpy(plain.cast(pa.float64()))
            is_unread &= ~is_match
    return values


def _normalize_texts(texts: pa.Array) -> pa.Array:
    if (has_spaces := match_pattern(texts, r"[^!-~]")).any():
        collapsed = pc.replace_substring_regex(texts.filter(has_spaces), r"[\s\x{a0}]+", " ")
        texts = pc.replace_with_mask(texts, has_spaces, collapsed)
    return pc.replace_substring_regex(texts, r"^(\d\d:\d\d:\d\d)(?:\.0+|(\.\d*[1-9])0+)$", r"\1\2")


def _convert_dates(texts: pa.Array) -> pa.Array:
    if (is_other := match_pattern(texts, _OTHER_DATE)).any():
        iso_texts = build_text_array(map(_format_iso_date, texts.filter(is_other).to_pylist()))
        texts = pc.replace_with_mask(texts, is_other, iso_texts)
    if (is_date := match_pattern(texts, _DATE)).any():
        texts = pc.replace_with_mask(texts, is_date, _normalize_dates(texts.filter(is_date)))
    return texts


def _format_iso_date(text: str) -> str:
    seconds = parse_date(text, _OTHER_DATE_RULES)
    try:
        return text if math.isnan(seconds) else datetime.fromtimestamp(seconds, UTC).isoformat()
    except (ValueError, OverflowError):  # the zone moves it outside the years 1 to 9999
        return text


def _normalize_dates(texts: pa.Array) -> pa.Array:
    """Keep what 1/2/20 9:30 shows: no century, seconds, or order of day and month."""
    *digits, suffix = pc.extract_regex(texts, _DATE).flatten()
    first, second, third, hour, minute = (
        convert_to_numpy(pc.utf8_lpad(item, 1, "0").cast(pa.int64())) for item in digits
    )
    year, other = np.where(first > 31, (first, third), (third, first))
    hour = np.where(match_pattern(suffix, "."), hour % 12, hour)
    hour += 12 * match_pattern(suffix, "(?i)p")
    fields = [year % 100, np.minimum(second, other), np.maximum(second, other), hour, minute]
    return pa.array(100 ** np.arange(4, -1, -1) @ np.array(fields)).cast(pa.large_string())
