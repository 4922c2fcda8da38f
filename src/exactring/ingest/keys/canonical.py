"""The one function that turns a cell, an option's value and a job's value into a key."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property, partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.manifest import ColumnKind, KeyType
from exactring.ingest.keys.key_folding import list_folded_forms
from exactring.ingest.keys.times import DAY_LENGTH, format_times, list_local_days, shorten_midnights
from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.chunk import (
    CellError,
    Column,
    Mask,
    convert_to_mask,
    convert_to_numpy,
)
from exactring.ingest.sources.lines import get_text_buffers
from exactring.ingest.values.dates import (
    build_date_like_pattern,
    list_date_formats,
    match_date_formats,
    parse_dates,
)
from exactring.ingest.values.keys import clear_missing_values, encode_keys
from exactring.ingest.values.notation import FixedNotation, Notation
from exactring.ingest.values.numbers import match_pattern, parse_numbers
from exactring.ingest.values.text import (
    build_type_error,
    has_date_type,
    list_distinct_cells,
    parse_texts,
)
from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.kernels.jit import compile_kernel

NUMBER_PATTERN = r"^[-+]?(?:\d+(?:\.\d+)?(?:[eE][-+]?\d{1,3})?|(?i:inf|infinity))$"
MISSING_PREFIX = "\t"  # of a --missing-value in a key file; no key has a tab
_DATE_LIKE = f"^(?:{build_date_like_pattern()})$"
_ORDINAL_DATE = r"^(?:19|20)\d\d-[0-3]\d\d$"
_MIN_DIGIT_COUNT = 7  # with fewer, Q12020 is a date
_ZERO, _NINE, _LOWER_A, _LOWER_Z = b"09az"


class EarlierForms(NamedTuple):
    forms: pa.Array
    key_indices: Int64Array
    is_exact: bool  # otherwise the keys are variants of the values with these forms


@dataclass(frozen=True)
class ColumnKeys:
    """The keys of a column. Row i has entry codes[i] of the other arrays."""

    keys: pa.Array  # null for an empty or unreadable cell; a --missing-value keeps its key
    is_missing: Mask
    is_invalid: Mask  # the cell does not fit the column
    times: pa.Array  # of a date: "2020-03-15 10:30:00.25" in UTC
    days: pa.Array  # of times
    local_days: pa.Array  # null unless the day in the cell's time zone is another one
    codes: Int32Array
    numbers: pa.Array | None = None  # from read_numbers, if a key may spell its number otherwise
    earlier_forms: tuple[EarlierForms, ...] = ()  # from add_earlier_forms

    @cached_property
    def folded_forms(self) -> tuple[pa.Array, Int64Array]:
        return list_folded_forms(self.keys.fill_null(""))

    @cached_property
    def shortest_forms(self) -> pa.Array:
        """Return one folded form for each key, which nearly all its variants have too."""
        return select_shortest_forms(*self.folded_forms)

    @cached_property
    def is_present(self) -> Mask:
        return ~self.is_missing & ~self.is_invalid

    def expand_rows(self) -> "ColumnKeys":
        """Return these keys with one entry for each row."""
        if len(self.keys) == len(self.codes):
            return self
        arrays = self.keys, self.is_missing, self.is_invalid, self.times, self.days, self.local_days
        keys, is_missing, is_invalid, times, days, local_days = (x.take(self.codes) for x in arrays)
        codes = np.arange(len(keys), dtype=np.int32)
        return ColumnKeys(keys, is_missing, is_invalid, times, days, local_days, codes)

    def format_lines(self) -> pa.Array:
        """Return the text that a key file has for each row."""
        lines = self.keys
        if (is_named := self.is_missing & convert_to_mask(lines.is_valid())).any():
            lines = pc.if_else(is_named, pc.utf8_replace_slice(lines, 0, 0, MISSING_PREFIX), lines)
        return lines if len(lines) == len(self.codes) else lines.take(self.codes)


def read_keys(
    column: Column,
    kind: ColumnKind,
    key_type: KeyType | None = None,
    is_strict: bool = False,
    is_rebuild: bool = False,
) -> ColumnKeys:
    """Return the canonical keys. With is_strict, a cell that does not fit raises CellError."""
    cells, codes = _list_distinct_cells(column, is_strict)
    named = clear_missing_values(cells)
    is_missing = _match_declared_values(cells, kind)
    is_plain = kind != "date" and not list_date_formats(column.rules, column.name)
    is_plain = is_plain and _are_plain(cells.cells)
    is_date = np.full(len(is_missing), kind == "date" or has_date_type(cells.cells))
    if kind != "date" and has_text_type(cells.cells) and not is_plain:
        is_date = match_pattern(cells.cells, f"{_DATE_LIKE}|{_ORDINAL_DATE}")
        is_date = is_date | match_date_formats(named)
    format_dates = partial(format_times, has_days=key_type == "day", is_rebuild=is_rebuild)
    times, is_invalid = convert_valid_cells(named, format_dates, is_date)
    is_invalid &= (kind == "date") & ~is_missing
    is_text = convert_to_mask(times.is_null()) if kind == "date" else None
    format_texts = _cast_to_texts if is_plain else partial(_format_texts, kind=kind)
    keys, is_unreadable = convert_valid_cells(named, format_texts, is_text)
    if is_strict and is_invalid.any():
        format_dates(named.take_rows(np.flatnonzero(is_invalid)))
    if is_strict and (is_unreadable & ~is_missing).any():
        _format_texts(named.take_rows(np.flatnonzero(is_unreadable & ~is_missing)), kind)
    is_invalid |= is_unreadable & ~is_missing
    if kind == "date":
        keys = pc.coalesce(shorten_midnights(times), keys)
    elif key_type == "integer" and (pc.starts_with(keys, "0").true_count):
        keys = pc.replace_substring_regex(keys, r"^0+(\d+)$", r"\1")
    local_days = pa.nulls(len(keys), pa.large_string())
    if key_type != "day" and times.null_count < len(times):
        local_days, _ = convert_valid_cells(
            named, list_local_days, convert_to_mask(times.is_valid())
        )
    is_missing |= convert_to_mask(keys.is_null()) & ~is_invalid
    days = pc.utf8_slice_codeunits(times, 0, DAY_LENGTH)
    return ColumnKeys(keys, is_missing, is_invalid, times, days, local_days, codes)


def read_numbers(column: Column) -> pa.Array:
    """Return for each key of read_keys its exact number, also of the category $5 or a float32."""
    cells = clear_missing_values(_list_distinct_cells(column, is_strict=False)[0])
    return convert_valid_cells(cells, _format_numbers)[0]


def read_written_texts(column: Column) -> pa.Array:
    """Return for each key of read_keys its canonical text in no notation, like +7 or 007."""
    cells = clear_missing_values(_list_distinct_cells(column, is_strict=False)[0])
    return convert_valid_cells(replace(cells, notation=Notation()), parse_texts)[0]


def restore_float32_numbers(keys: pa.Array) -> pa.Array:
    """Return the result of read_numbers for each of keys that a float32 cell has, else null."""
    texts = pc.if_else(match_pattern(keys, NUMBER_PATTERN), keys, None)
    encoded = encode_keys(Column("", "", texts.cast(pa.float32())), "number")
    is_float32 = pc.equal(encoded.texts.take(encoded.codes), keys)
    return pc.if_else(is_float32, encoded.get_keys().take(encoded.codes), None)


def read_unambiguous_times(column: Column, is_selected: Mask | None = None) -> pa.Array:
    """Return the time of each selected cell that has only one, in any date order."""
    first, second = (
        convert_valid_cells(
            replace(column, notation=FixedNotation("date", date_order=order)),
            format_times,
            is_selected,
        )[0]
        for order in ("day-first", "month-first")
    )
    return pc.if_else(
        pc.not_equal(first, second).fill_null(False), None, pc.coalesce(first, second)
    )


def parse_key_lines(lines: pa.Array, has_dates: bool) -> ColumnKeys:
    """Invert ColumnKeys.format_lines. Without has_dates, only ISO dates have times."""
    encoded = pc.dictionary_encode(lines, null_encoding="encode")
    keys = pc.utf8_ltrim(encoded.dictionary, MISSING_PREFIX)
    is_missing = ~convert_to_mask(pc.equal(keys, encoded.dictionary))
    is_iso = match_pattern(
        keys, r"^[1-9]\d{3}-\d\d-\d\d(?: \d\d:\d\d:\d\d(?:\.\d+)?)?$|^-?infinity$"
    )
    times = pc.replace_substring_regex(pc.if_else(is_iso, keys, None), "^(.{10})$", r"\1 00:00:00")
    if has_dates:
        others = read_unambiguous_times(Column("", "", keys), match_date_like(keys) & ~is_iso)
        times = pc.coalesce(times, others)
    return ColumnKeys(
        keys,
        is_missing,
        np.zeros_like(is_missing),
        times,
        pc.utf8_slice_codeunits(times, 0, DAY_LENGTH),
        pa.nulls(len(keys), pa.large_string()),
        convert_to_numpy(encoded.indices),
    )


def select_shortest_forms(forms: pa.Array, key_indices: Int64Array) -> pa.Array:
    """The arguments are the result of list_folded_forms."""
    if len(forms) == (count := key_indices.max(initial=-1) + 1):
        return forms
    order = np.lexsort((convert_to_numpy(pc.binary_length(forms)), key_indices))
    return forms.take(order[np.searchsorted(key_indices[order], np.arange(count))])


def match_date_like(texts: pa.Array) -> Mask:
    return match_pattern(texts, _DATE_LIKE)


def convert_valid_cells(
    column: Column, convert_cells: Callable[[Column], pa.Array], is_selected: Mask | None = None
) -> tuple[pa.Array, Mask]:
    """Return the text of each selected row, or null, and where convert_cells raises CellError."""
    is_invalid = np.zeros(len(column.cells), np.bool_)
    is_left = ~is_invalid if is_selected is None else is_selected.copy()
    while len(rows := np.flatnonzero(is_left)) > 0:
        try:
            texts = convert_cells(column.take_rows(rows))
        except CellError as error:
            is_invalid[rows if error.is_invalid is None else rows[error.is_invalid]] = True
            is_left &= ~is_invalid
            continue
        if len(rows) < len(is_left):
            texts = texts.take(pa.array(np.cumsum(is_left) - 1, mask=~is_left))
        return texts, is_invalid
    return pa.nulls(len(is_left), pa.large_string()), is_invalid


def _list_distinct_cells(column: Column, is_strict: bool) -> tuple[Column, Int32Array]:
    """Return the first row of each distinct cell, and for each row the index of its cell."""
    try:
        values, codes = list_distinct_cells(column)
    except (pa.ArrowNotImplementedError, pa.ArrowInvalid) as error:
        if is_strict:
            raise build_type_error(column) from error
        return column, np.arange(len(column.cells), dtype=np.int32)
    if len(values) == len(codes):
        return column, codes
    rows = np.empty(len(values), np.int64)
    rows[codes[::-1]] = np.arange(len(codes))[::-1]
    return column.take_rows(rows), codes


def _are_plain(cells: pa.Array) -> bool:
    """Return whether each cell is its own key in every notation, and no date."""
    if has_text_type(cells) and not cells.null_count:
        return _are_identifiers(*get_text_buffers(cells.cast(pa.large_string())))
    return bool(pa.types.is_integer(cells.type))


@compile_kernel("boolean(Array(int64, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True))")
def _are_identifiers(offsets: Int64Array, content: Bytes) -> bool:
    """Return whether each text is digits, or ASCII letters and _MIN_DIGIT_COUNT digits or more."""
    for row in range(len(offsets) - 1):
        start, stop, digit_count, letter_count = offsets[row], offsets[row + 1], 0, 0
        for offset in range(start, stop):
            byte = int(np.int64(content[np.uint64(offset)]))
            digit_count += (byte >= _ZERO) & (byte <= _NINE)
            letter_count += (digit_count == 0) & (byte | 32 >= _LOWER_A) & (byte | 32 <= _LOWER_Z)
        min_digit_count = _MIN_DIGIT_COUNT if letter_count else 1
        if digit_count + letter_count < stop - start or digit_count < min_digit_count:
            return False
    return True


def _cast_to_texts(column: Column) -> pa.Array:
    return column.cells.cast(pa.large_string())


def _format_texts(column: Column, kind: ColumnKind) -> pa.Array:
    if has_text_type(column.cells) and match_pattern(column.cells, r"^[A-Za-z]*\d+$").all():
        return _cast_to_texts(column)
    encoded = encode_keys(column, kind)
    is_float = pa.types.is_floating(column.cells.type)  # its CSV text has the shortest digits too
    return (encoded.texts if is_float else encoded.get_keys()).take(encoded.codes)


def _format_numbers(column: Column) -> pa.Array:
    encoded = encode_keys(column, "number")
    return encoded.get_keys().take(encoded.codes)


def _match_declared_values(column: Column, kind: ColumnKind) -> Mask:
    """Return which cells are a --missing-value, in any notation."""

    def mark_missing(match_cells: Callable[[Column], Mask]) -> Mask:
        marks, _ = convert_valid_cells(column, lambda part: pa.array(match_cells(part)))
        return convert_to_mask(marks.cast(pa.bool_()))

    is_missing = np.zeros(len(column.cells), np.bool_)
    if column.rules.missing_values:
        is_missing |= mark_missing(lambda part: convert_to_mask(parse_texts(part).is_null()))
        if kind != "text":
            parse_cells = parse_dates if kind == "date" else parse_numbers
            is_missing |= mark_missing(lambda part: np.isnan(parse_cells(part)))
    return is_missing
