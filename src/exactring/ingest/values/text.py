"""Cells as canonical text, so that a key is the same in CSV and in any Parquet type."""

import contextlib
import functools
import math
import re
from collections.abc import Callable, Iterable
from datetime import UTC
from decimal import Decimal

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_notation import StoredNotation
from exactring.datasets.stored_schema import StoredSchema
from exactring.ingest.sources.arrow_types import TICKS_PER_SECOND, has_text_type
from exactring.ingest.sources.chunk import (
    CellError,
    Column,
    Mask,
    convert_to_mask,
    convert_to_numpy,
)
from exactring.ingest.sources.lines import get_text_buffers
from exactring.ingest.values.date_patterns import parse_iso_time
from exactring.ingest.values.key_shapes import may_have_marks, split_by_shape
from exactring.ingest.values.key_tables import KeyTable
from exactring.ingest.values.unicode_forms import normalize_text
from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.kernels.jit import compile_kernel

DEFAULT_MISSING_VALUES = (
    *("NA", "N/A", "n/a", "na", "#N/A", "<NA>", "NaN", "nan", "NAN", "NaT"),
    *("NULL", "Null", "null", "None", "\\N", "?", "-", "."),
)
# Listed, because the libraries' notions of white space differ and change with Unicode versions.
SPACES = " \t\r\n\0\u00a0\u2009\u202f\u3000\ufeff"
_TO_PLAIN_SPACES = str.maketrans(SPACES, " " * len(SPACES))
_MAX_FEW_TEXT_COUNT = 64  # Python rewrites these in less time than Arrow compiles a pattern
_SPACE, _TILDE, _ZERO, _NINE, _LOWER_A, _LOWER_F, _LOWER_T, _LOWER_Z = b" ~09aftz"
_MIDNIGHT = r"^(\d{4}-\d\d-\d\d)[ T]00:00:00(\.0+)?$"
_FRACTION = r"-?(?:0|[1-9]\d*)\.\d*0"
_SCIENTIFIC = r"-?[0-9](?:\.\d+[eE][-+]?|[eE][-+])\d{1,3}"  # but 1E5 may be a code
_CLOCK = (
    r"(?:(?P<date>\d{4}-\d\d-\d\d)[ T])?(?P<time>\d\d:\d\d:\d\d)(?P<fraction>\.\d+)?"
    r" ?(?P<zone>Z|UTC|[-+]\d\d(?::?\d\d)?)?"
)
_NEEDS_REWRITING = rf"[^ -~]|^(?:(?i:true|false)|-0|-?\d+\.0+|{_FRACTION}|{_SCIENTIFIC}|{_CLOCK})$"
# The numbers whose key depends on a decimal comma, like 2,5 and 2.000.
COMMA_NUMBER = r"-?(?:(?:0|[1-9]\d*),\d+|\d+,0+|[1-9]\d{0,2}(?:\.\d{3})+(?:,\d+)?)"
BARE_FRACTION = re.compile(r"(-?)(\.\d+)", re.ASCII)  # as DuckDB and Oracle write 0.5
THOUSANDS_OR_INTEGER = re.compile(r"-?[1-9]\d{0,2}\.000", re.ASCII)
_MAX_SECONDS = 10**12  # databases write an infinite date as one far beyond the year 9999


@functools.lru_cache(maxsize=1 << 15)  # each chunk has mostly the same keys
def canonicalize_text(text: str) -> str:
    """Return text without differences that do not distinguish keys, and without line breaks."""
    text = normalize_text(text.translate(_TO_PLAIN_SPACES)).strip(" ")
    if text.lower() in ("true", "false"):
        return text.lower()
    match = re.match(r"^(-?\d+)\.0+$", text, re.ASCII) or re.match(_MIDNIGHT, text, re.ASCII)
    return match[1] if match else text


@functools.lru_cache(maxsize=1 << 15)
def canonicalize_key(text: str) -> str:
    """Like canonicalize_text, and without the scale of a number or the unit and zone of a time."""
    text = canonicalize_text(text)
    if re.fullmatch(rf"-0|{_FRACTION}|{_SCIENTIFIC}", text, re.ASCII):
        if "e" in text.lower() and abs(float(text)) >= 1e16:
            return np.format_float_scientific(float(text), trim="-")
        digits = f"{Decimal(text):f}"
        digits = digits.rstrip("0").rstrip(".") if "." in digits else digits
        return "0" if digits == "-0" else digits
    if (clock := re.fullmatch(_CLOCK, text, re.ASCII)) is None:
        return text
    zone = (clock["zone"] or "Z").replace("UTC", "Z")
    with contextlib.suppress(ValueError, OverflowError):
        moment = parse_iso_time(clock["date"] or "2000-01-01", clock["time"], zone)
        day, time = moment.astimezone(UTC).replace(tzinfo=None).isoformat().split("T")
        time += (clock["fraction"] or "").rstrip("0").rstrip(".")
        return f"{day} {time}".removesuffix(" 00:00:00") if clock["date"] else time
    return text


def canonicalize_keys(keys: pa.Array) -> pa.Array:
    """Return canonicalize_key of each text."""
    return _convert_to_texts(keys, ValueRules(canonical_form=2))


def convert_decimal_comma(text: str) -> str:
    """Return a number of a file with decimal commas as 2.5 or 2000, and any other text as it is."""
    is_number = re.fullmatch(COMMA_NUMBER, text, re.ASCII)
    return text.replace(".", "").replace(",", ".") if is_number else text


def get_text_rules(rules: ValueRules) -> ValueRules:
    """Return rules under which a text keeps the digits and the zone that it was written with."""
    return msgspec.structs.replace(rules, canonical_form=msgspec.UNSET)


def get_canonicalizer(rules: ValueRules) -> Callable[[str], str]:
    return canonicalize_key if rules.canonical_form else canonicalize_text


def build_text_array(texts: Iterable[str | None]) -> pa.Array:
    return pa.array(list(texts), pa.large_string())


@functools.lru_cache(maxsize=1 << 14)
def list_missing_values(
    rules: ValueRules, column_name: str, decimal_mark: str = "."
) -> tuple[str, ...]:
    """Return the texts that mean a missing value in this column. They have decimal_mark."""
    values = ["", *(value for value in DEFAULT_MISSING_VALUES if value not in rules.literal_values)]
    for item in rules.missing_values:
        name, equals_sign, value = item.rpartition("=")
        if not equals_sign or name == column_name:
            is_grouped = decimal_mark == "," and convert_decimal_comma(value) != value
            values += {value: None, value if is_grouped else get_canonicalizer(rules)(value): None}
    return tuple(values)


@functools.lru_cache(maxsize=1 << 14)
def list_missing_keys(rules: ValueRules, column_name: str, decimal_mark: str) -> tuple[str, ...]:
    """Return the canonical texts of list_missing_values, as categories have them."""
    values = list_missing_values(rules, column_name, decimal_mark)
    if decimal_mark == ".":
        return values
    keys = (canonicalize_key(convert_decimal_comma(value)) for value in values)
    return tuple(dict.fromkeys([*keys, *(value for value in values if "," in value)]))


def list_stored_missing_keys(
    rules: ValueRules, notation: StoredNotation | StoredSchema, column_name: str
) -> tuple[str, ...]:
    """Return the categories that meant a missing value in this column of the training files."""
    mark = notation.get_missing_value_mark(column_name) if notation.applies_mark_to_keys else "."
    return list_missing_keys(rules, column_name, mark)


@functools.lru_cache(maxsize=1 << 10)
def _build_value_set(values: tuple[str, ...], text_type: pa.DataType) -> pa.Array:
    return pa.array(values, text_type)


def _remove_missing(texts: pa.Array, missing_values: tuple[str, ...]) -> pa.Array:
    if texts.type == pa.large_string() and len(texts) > _MAX_FEW_TEXT_COUNT:
        max_size = max(len(value.encode()) for value in ("", *missing_values))
        if np.diff(get_text_buffers(texts)[0]).min() > max_size:  # as in most identifiers
            return texts
    is_missing = pc.is_in(texts, _build_value_set(missing_values, texts.type))
    return pc.if_else(is_missing, None, texts) if is_missing.true_count else texts


def trim_cells(column: Column) -> pa.Array:
    """Return the cells of a text column without surrounding spaces, and null where missing.

    A missing value like 999.000 is left to the caller, which compares it as a number.
    """
    values = list_missing_values(column.rules, column.name)
    if column.notation.parse_rules.matches_respelled_missing_values:
        values = _list_unambiguous_values(column.rules, column.name)
    return _remove_missing(pc.utf8_trim(column.cells, SPACES), values)


@functools.lru_cache(maxsize=1 << 14)
def _list_unambiguous_values(rules: ValueRules, column_name: str) -> tuple[str, ...]:
    values = list_missing_values(rules, column_name, ",")
    return tuple(v for v in values if not re.fullmatch(r"-?[1-9]\d{0,2}[.,]\d{3}", v, re.ASCII))


@functools.lru_cache(maxsize=1 << 14)
def _has_comma_number(values: tuple[str, ...]) -> bool:
    return any(convert_decimal_comma(value) != value for value in values)


def encode_texts(column: Column) -> tuple[pa.Array, Int32Array]:
    """Return (texts, codes), where row i has texts[codes[i]]: canonical, or null if missing."""
    if "texts" not in column.encodings:
        column.encodings["texts"] = _encode_cells(column)
    texts, codes = column.encodings["texts"]
    return texts, codes


def list_distinct_cells(column: Column) -> tuple[pa.Array, Int32Array]:
    """Return (values, codes), where row i has values[codes[i]]. Raises pa.ArrowException."""
    if "cells" not in column.encodings:
        column.encodings["cells"] = _encode_dictionary(column.cells)
    values, codes = column.encodings["cells"]
    return values, codes


def _encode_dictionary(cells: pa.Array) -> tuple[pa.Array, Int32Array]:
    if not has_text_type(cells) or len(cells) <= _MAX_FEW_TEXT_COUNT:
        encoded = pc.dictionary_encode(cells, null_encoding="encode")
        return encoded.dictionary, convert_to_numpy(encoded.indices)
    table, is_null = KeyTable(len(cells)), np.zeros(len(cells), np.int32)
    if cells.null_count:  # as a key of another column, a null differs from the empty text
        is_null[:], cells = convert_to_mask(cells.is_null()), cells.fill_null("")
    codes = table.add_keys(cells.cast(pa.large_string()), is_null)
    values, is_null = table.list_keys()
    return pc.if_else(is_null > 0, None, values) if is_null.any() else values, codes


@compile_kernel(
    "void(Array(int64, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True), boolean[::1])"
)
def _match_candidate_texts(offsets: Int64Array, content: Bytes, is_candidate: Mask) -> None:
    """Clear the texts of printable ASCII that have no outer space, and fail _NEEDS_REWRITING."""
    for row in range(len(is_candidate)):
        start, stop = offsets[row], offsets[row + 1]
        is_candidate[row] = False
        if start == stop:
            continue
        letter = np.int64(content[start]) | _SPACE
        if (letter >= _LOWER_A) & (letter <= _LOWER_Z):
            may_be_flag = (stop - start <= 5) & ((letter == _LOWER_F) | (letter == _LOWER_T))
            is_candidate[row] = may_be_flag | (content[stop - 1] == _SPACE)
            continue
        for offset in range(start, stop):
            is_candidate[row] |= (content[offset] < _ZERO) | (content[offset] > _NINE)


def _rewrite_texts(texts: pa.Array, canonicalize: Callable[[str], str]) -> pa.Array:
    texts = pc.utf8_trim(texts, SPACES)
    needs_rewriting = convert_to_mask(pc.match_substring_regex(texts, _NEEDS_REWRITING))
    if not needs_rewriting.any():
        return texts
    rewritten = build_text_array(map(canonicalize, texts.filter(needs_rewriting).to_pylist()))
    return pc.replace_with_mask(texts, needs_rewriting, rewritten)


def _encode_cells(column: Column) -> tuple[pa.Array, Int32Array]:
    applies_mark = bool(column.notation.applies_mark_to_keys and column.rules.canonical_form)
    try:
        values, codes = list_distinct_cells(column)
        if applies_mark and has_text_type(values):
            values = _apply_decimal_mark(column, _add_leading_zeros(column, values))
        texts = _convert_to_texts(values, column.rules)
    except (pa.ArrowNotImplementedError, pa.ArrowInvalid) as error:
        raise build_type_error(column) from error
    missing_values = list_missing_values(column.rules, column.name)
    if applies_mark and _has_comma_number(missing_values):
        mark = column.notation.find_missing_value_mark(column.name)
        missing_values = list_missing_keys(column.rules, column.name, mark)
    return _remove_missing(texts, missing_values), codes


def _add_leading_zeros(column: Column, values: pa.Array) -> pa.Array:
    """Return the distinct cells values with 0.5 for .5, unless that is a missing value."""
    if not (column.notation.adds_leading_zeros and may_have_marks(values)):
        return values
    texts, pattern = pc.utf8_trim(values, SPACES), f"^{BARE_FRACTION.pattern}$"
    if not (is_bare := convert_to_mask(pc.match_substring_regex(texts, pattern))).any():
        return values
    missing = _build_value_set(list_missing_values(column.rules, column.name), texts.type)
    is_bare = is_bare & ~convert_to_mask(pc.is_in(texts, missing))
    return pc.if_else(is_bare, pc.replace_substring_regex(texts, pattern, r"\10\2"), values)


def _apply_decimal_mark(column: Column, values: pa.Array) -> pa.Array:
    """Return the distinct cells values with a decimal point, where they have a decimal comma."""
    if not may_have_marks(values):
        return values
    texts = pc.utf8_trim(values, SPACES)
    is_number = pc.match_substring_regex(texts, f"^{COMMA_NUMBER}$")
    if not is_number.true_count:
        return values
    if len(column.stacked_names) > 1:  # the caller then reads each alone
        raise CellError(f"columns {column.stacked_names} may have different decimal marks")
    has_comma = np.zeros(len(texts), np.bool_)
    for shape, mask in split_by_shape(pc.if_else(is_number, texts, None)).items():
        has_comma |= mask & (column.notation.find_text_mark(column.name, shape) == ",")
    # Whatever the mark is, these are among the missing keys as they are written.
    missing = tuple(v for v in list_missing_values(column.rules, column.name) if "," in v)
    has_comma &= ~convert_to_mask(pc.is_in(texts, _build_value_set(missing, texts.type)))
    numbers = pc.replace_substring(pc.replace_substring(texts, ".", ""), ",", ".")
    return pc.if_else(has_comma, numbers, texts)


def parse_texts(column: Column) -> pa.Array:
    texts, codes = encode_texts(column)
    return texts.take(codes)


def build_type_error(column: Column) -> CellError:
    return CellError(
        f"{column.describe_row(0)}: column {column.spelling!r} of type {column.cells.type} cannot "
        "be read as numbers, dates or UTF-8 text; convert it, or pass --ignore COLUMN",
        column.name,
        cause="type",
    )


def _convert_to_texts(values: pa.Array, rules: ValueRules) -> pa.Array:
    if pa.types.is_integer(values.type):
        return values.cast(pa.large_string())
    if pa.types.is_floating(values.type):
        return _format_floats(values.to_numpy(zero_copy_only=False))
    if pa.types.is_decimal(values.type):
        values = build_text_array(map(_format_decimal, values.to_pylist()))
    elif has_date_type(values):
        values = _format_dates(values, rules)
    elif not has_text_type(values):
        values = values.cast(pa.large_string())
    canonicalize = get_canonicalizer(rules)
    if len(values) <= _MAX_FEW_TEXT_COUNT:
        return build_text_array(text and canonicalize(text) for text in values.to_pylist())
    offsets, content = get_text_buffers(texts := values.cast(pa.large_string()))
    used = content[offsets[0] : offsets[-1]]
    if used.min(initial=_SPACE) < _SPACE or used.max(initial=0) > _TILDE:
        return _rewrite_texts(texts, canonicalize)
    _match_candidate_texts(offsets, content, is_candidate := np.empty(len(texts), np.bool_))
    if not is_candidate.any():
        return texts
    rewritten = _rewrite_texts(candidates := texts.filter(is_candidate), canonicalize)
    return (
        texts if rewritten == candidates else pc.replace_with_mask(texts, is_candidate, rewritten)
    )


def has_date_type(cells: pa.Array) -> bool:
    return bool(pa.types.is_date(cells.type) or pa.types.is_timestamp(cells.type))


def convert_typed_dates(cells: pa.Array) -> NDArray[np.float64]:
    """Return whole seconds since 1970-01-01 UTC, with NaN for null."""
    if pa.types.is_date(cells.type):
        cells = cells.cast(pa.timestamp("ms"))
    ticks = convert_to_numpy(cells.cast(pa.int64()).fill_null(0))
    seconds = ticks // TICKS_PER_SECOND[cells.type.unit]
    is_infinite = (abs(seconds) > _MAX_SECONDS) | (abs(ticks) == np.iinfo(np.int64).max)
    seconds = np.where(is_infinite, np.copysign(np.inf, seconds), seconds)
    return np.where(convert_to_numpy(cells.is_valid()), seconds, np.nan)


def _format_dates(values: pa.Array, rules: ValueRules) -> pa.Array:
    if pa.types.is_timestamp(values.type) and values.type.tz is not None:
        # The text is in UTC, whatever zone the writer displayed. Format 1 keeps the suffix Z.
        values = values.cast(
            pa.timestamp(values.type.unit, None if rules.canonical_form else "UTC")
        )
    seconds = convert_typed_dates(values)
    is_infinite = np.isinf(seconds)
    texts = pc.if_else(is_infinite, None, values).cast(pa.large_string())
    infinities = build_text_array(np.where(seconds[is_infinite] > 0, "infinity", "-infinity"))
    return pc.replace_with_mask(texts, is_infinite, infinities)


def _format_floats(values: NDArray[np.floating]) -> pa.Array:
    """Format in bulk the integer keys that a data frame with missing values stores as floats."""
    is_exact = (values == np.floor(values)) & (abs(values) <= 2 << np.finfo(values.dtype).nmant)
    texts = pa.array(np.where(is_exact, values, 0).astype(np.int64)).cast(pa.large_string())
    others = build_text_array(map(_format_float, values[~is_exact]))
    return pc.replace_with_mask(texts, ~is_exact, others)


def _format_float(value: np.floating) -> str | None:
    """Return the shortest digits that identify value in its own precision."""
    if math.isnan(value):
        return None
    if abs(float(value)) >= 1e16:  # written out, it would look like a 64-bit key
        return np.format_float_scientific(value, trim="-")
    return np.format_float_positional(value, trim="-")


def _format_decimal(value: Decimal | None) -> str | None:
    return None if value is None else f"{value:f}"
