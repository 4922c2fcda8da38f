"""Which rows lie in an inclusive range, from reader version 4 on."""

import math
import operator
import re
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.compat.readers.exclusions.filters import compare_dates, compare_texts, is_date_bound
from exactring.compat.readers.exclusions.local_days import ZONED_TIME, restore_days
from exactring.compat.readers.exclusions.option_values import (
    build_value_column,
    list_filter_texts,
    read_date,
)
from exactring.compat.readers.exclusions.packed_days import PACKED_MONTH, refuse_packed_days
from exactring.compat.readers.version_rules import (
    get_date_like_pattern,
)
from exactring.datasets.manifest import ColumnKind, ValueRules
from exactring.errors import InputError
from exactring.ingest.keys.ranges import build_code_pattern
from exactring.ingest.options import ColumnFilter, normalize_name
from exactring.ingest.sources.chunk import Column, Mask, convert_to_mask
from exactring.ingest.values.dates import (
    count_period_days,
    has_date_format,
    is_period_format,
    list_date_formats,
)
from exactring.ingest.values.keys import (
    FRACTION_PATTERN,
    encode_keys,
    find_hidden_keys,
    list_global_codes,
    parse_exact_numbers,
    parse_second_fractions,
)
from exactring.ingest.values.notation import AFFIX, FixedNotation, build_ambiguous_pattern
from exactring.ingest.values.numbers import (
    match_pattern,
    parse_numbers,
    refuse_ambiguous_marks,
)
from exactring.ingest.values.text import build_text_array

_NUMBER = r"^[-+]?(?:\d+(?:\.\d+)?(?:[eE][-+]?\d{1,3})?|(?i:inf|infinity))$"
# A fiscal year sorts as text, and no date has 00 or over 31 in the middle, as a sort code may.
_SORTABLE_CODE = re.compile(r"(?i:[fc]y ?\d+)|\d\d-(?:00|3[2-9]|[4-9]\d)-\d\d")
_OPERATORS = {"greater_equal": operator.ge, "less_equal": operator.le}


class ValueRange:
    """The range of column_filter, whose ends are written in notation.

    Raises InputError for ends that would be compared as text although they are no texts.
    """

    def __init__(
        self, column_filter: ColumnFilter, rules: ValueRules, notation: FixedNotation
    ) -> None:
        texts = list_filter_texts(column_filter)
        self._start = f"the exclusion on column {column_filter.column!r} has the ends {texts}"
        self.kind: ColumnKind = "date"
        name = normalize_name(column_filter.column)
        if column_filter.minimum is not None:
            texts[0] = _convert_period(texts[0], rules, name, notation.kind)[0]
        if column_filter.maximum is not None:
            texts[-1] = _convert_period(texts[-1], rules, name, notation.kind)[1]
        if not all(map(is_date_bound, texts)):
            self.kind, texts = self._read_ends(column_filter.column, texts, rules, notation)
        self.minimum = None if column_filter.minimum is None else texts[0]
        self.maximum = None if column_filter.maximum is None else texts[-1]
        self._global_codes = [
            code
            for code in (list_global_codes(rules, name) if self.kind == "number" else ())
            if self.minimum != self.maximum
            and Decimal(self.minimum or "-inf") <= Decimal(code) <= Decimal(self.maximum or "inf")
        ]

    def match_rows(self, column: Column) -> Mask:
        bounds = zip(_OPERATORS, (self.minimum, self.maximum), strict=True)
        ends = {name: end for name, end in bounds if end is not None}
        if self.kind == "number":
            column.refuse_rows(
                convert_to_mask(find_hidden_keys(column, self._global_codes).is_valid()),
                f"which is a --missing-value of all columns, but may be a key, and {self._start}. "
                "Split the range at that value, and if it is a key, exclude it as a value",
            )
            if all(re.fullmatch(PACKED_MONTH, end) for end in ends.values()):
                refuse_packed_days(column, self._match_misread_months)
            return _compare_numbers(column, ends)
        if self.kind == "text":
            self._refuse_ordered_cells(column, list(ends.values()))
        compare = compare_texts if self.kind == "text" else _compare_instants
        is_match: Mask = np.logical_and.reduce([compare(column, *item) for item in ends.items()])
        return is_match

    def _match_misread_months(self, months: pa.Array) -> Mask:
        """As a number, each packed day is above each packed month."""
        numbers = np.asarray(months.cast(pa.int64()))
        is_inside = (numbers >= float(self.minimum or "-inf")) & (
            numbers <= float(self.maximum or "inf")
        )
        is_misread: Mask = is_inside != (self.maximum is None)
        return is_misread

    def _read_ends(
        self, spelling: str, texts: list[str], rules: ValueRules, notation: FixedNotation
    ) -> tuple[ColumnKind, list[str]]:
        column = build_value_column(spelling, texts, rules, notation)
        if marks := notation.number_format.ambiguous_marks:
            is_ambiguous = match_pattern(column.cells, build_ambiguous_pattern(marks))
            refuse_ambiguous_marks(column, is_ambiguous)
        keys = encode_keys(column)
        ends = keys.get_keys().take(keys.codes)
        are_numbers = bool(match_pattern(ends, _NUMBER).all())
        if are_numbers and notation.kind != "date":
            return "number", ends.to_pylist()
        date_pattern = f"^{get_date_like_pattern(column.notation)}$"
        is_date = match_pattern(column.cells, date_pattern).any()
        if notation.kind == "date" or (is_date and not any(map(_SORTABLE_CODE.fullmatch, texts))):
            raise InputError(f"{self._start}; write both as ISO dates, like 2020-01-31")
        if notation.kind == "number" and build_code_pattern(texts) is None:
            raise InputError(f"{self._start}; write both as plain numbers, like 1500 or 0.25")
        return "text", texts

    def _refuse_ordered_cells(self, column: Column, ends: list[str]) -> None:
        """As text, 900 is after 1k."""
        if match_pattern(build_text_array(ends), rf"^{AFFIX}\d").any():
            keys = encode_keys(column)
            is_ordered = match_pattern(keys.get_keys(), rf"{_NUMBER}|^\d{{4}}-\d\d-\d\d")
            if code_pattern := build_code_pattern(ends):
                if column.notation.get_kind(column.name) == "number":
                    is_ordered = convert_to_mask(keys.texts.is_valid())
                is_ordered = is_ordered & ~match_pattern(keys.texts, code_pattern)
            column.refuse_rows(
                is_ordered[keys.codes],
                f"a number or date, but {self._start}; write both as plain numbers or ISO dates",
            )


def _convert_period(
    text: str, rules: ValueRules, name: str, kind: ColumnKind | None
) -> tuple[str, str]:
    """Return the first and last ISO date of text, or else text twice.

    It converts a week or quarter of --date-format, and in a column of dates a number like 202001.
    """
    formats = list_date_formats(rules, name)
    is_packed = kind == "date" and text.isdecimal()
    formats = tuple(x for x in formats if is_period_format(x) or (is_packed and x.startswith("%Y")))
    start = read_date(name, text, rules, None) if has_date_format(text, formats) else math.nan
    if math.isnan(start):
        return text, text
    first = np.datetime64(int(start), "s")
    if has_date_format(text, tuple(item for item in formats if "%H" in item)):
        return str(first), str(first)
    first = first.astype("datetime64[D]")
    return str(first), str(first + np.timedelta64(count_period_days(text, start, formats) - 1, "D"))


def _compare_instants(column: Column, name: str, end: str) -> Mask:
    """An end without a fraction of a second includes its whole second.

    Only an end with a time zone compares a local midnight as an instant in a column of days.
    """
    if not re.search(ZONED_TIME, end):
        column = restore_days(column)
    is_match = compare_dates(column, name, end)
    if fraction := re.search(FRACTION_PATTERN, end):
        is_tied = np.logical_and.reduce([compare_dates(column, item, end) for item in _OPERATORS])
        digits = parse_second_fractions(column).fill_null("")  # which sort as text
        is_inside = convert_to_mask(pc.call_function(name, [digits, fraction[1].rstrip("0")]))
        is_match &= is_inside | ~is_tied
    return is_match


def _compare_numbers(column: Column, ends: dict[str, str]) -> Mask:
    """Rounding is monotonic, so only the cells that round to the float of an end need digits."""
    values, is_match = parse_numbers(column), np.ones(len(column.cells), np.bool_)
    for name, end in ends.items():
        with np.errstate(over="ignore"):
            limit = values.dtype.type(end)
        mask, tied_rows = _OPERATORS[name](values, limit), np.flatnonzero(values == limit)
        # A float cell that equals the end is inside, although its shortest digits may differ.
        is_exact = pa.types.is_floating(column.cells.type) and Decimal(end) == float(limit)
        if len(tied_rows) > 0 and not is_exact:
            numbers, codes = parse_exact_numbers(column.take_rows(tied_rows))
            results = [_OPERATORS[name](number, Decimal(end)) for number in numbers]
            mask[tied_rows] = np.array(results)[codes]
        is_match &= mask
    return is_match
