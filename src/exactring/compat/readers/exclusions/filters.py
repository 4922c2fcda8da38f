"""Which rows a ColumnFilter selects in reader versions 1 to 3, and in jobs on their datasets.

Those must keep their hashes. matchers.py has the exact comparison, which shares the dates' part.
"""

import math
import operator
import re
from collections.abc import Callable, Sequence
from decimal import Decimal

import numpy as np
import pyarrow.compute as pc

from exactring.datasets.manifest import RESERVED_CATEGORY_COUNT, ColumnKind, ValueRules
from exactring.errors import InputError
from exactring.ingest.fit.vocabularies.vocabulary import Vocabularies
from exactring.ingest.options import ColumnFilter
from exactring.ingest.sources.arrow_types import SECONDS_PER_DAY
from exactring.ingest.sources.chunk import Column, Mask, convert_to_mask
from exactring.ingest.values.dates import DateRules, parse_date, parse_dates
from exactring.ingest.values.numbers import FloatArray, parse_numbers
from exactring.ingest.values.text import (
    build_text_array,
    encode_texts,
    get_canonicalizer,
    parse_texts,
)
from exactring.job.arrays import Int64Array

_MAX_LISTED_COUNT = 20

_NUMBER = re.compile(r"[-+]?\d+(\.\d+)?([eE][-+]?\d{1,3})?", re.ASCII)
_INTEGER = re.compile(r"[-+]?\d+", re.ASCII)
_ISO_DATE = re.compile(r"\d{4}-\d\d-\d\d([ T].+)?", re.ASCII)
_MONTH_OR_QUARTER = re.compile(r"(19|20)\d\d(-0[1-9]|-1[0-2]|-?(?P<quarter>Q)[1-4])", re.ASCII)
_ISO_WEEK = r"\d{4}-W\d\d"
_SHORT_DATE = re.compile(r"\d\d?/\d\d?/\d\d(\d\d)?")
_DAY_WITH_ZONE = re.compile(r"\d{4}-\d\d-\d\d([Zz]|[-+]\d\d:\d\d)")
_OPERATORS = {"greater_equal": operator.ge, "less_equal": operator.le}


class RowMatcher:
    """Says which rows match column_filter, and remembers which values did. Thread-safe.

    The filter's own texts decide whether the column is compared as dates, numbers or text.
    Only the empty value matches a missing one.
    """

    STATE_FIELDS = "has_matched", "_is_matched"

    def __init__(self, column_filter: ColumnFilter, rules: ValueRules) -> None:
        self._filter, self.has_matched = column_filter, False
        self._values = list(dict.fromkeys(text.strip() for text in column_filter.values or ()))
        self._matches_missing = "" in self._values
        if self._matches_missing:
            self._values.remove("")
        self._is_matched = np.zeros(len(self._values), np.bool_)
        self.interprets_cells = True  # so it raises InputError for a cell of another kind
        values, self.text_keys = (
            self._values,
            build_text_array([]),
        )  # canonical, if compared as text
        if column_filter.values is None:
            self._match = build_range_matcher(column_filter)
        elif (kind := classify_values(values)) == "date":
            self._targets, self._is_day = parse_date_values(values)
            self._match = self._match_dates
        elif kind == "number":
            self._targets, self._match = np.array(values, np.float64), self._match_numbers
        else:
            self.text_keys = build_text_array(map(get_canonicalizer(rules), values))
            keys = pc.dictionary_encode(self.text_keys)
            self._keys, self._key_indices = (
                Vocabularies([keys.dictionary]),
                np.asarray(keys.indices),
            )
            self._match, self.interprets_cells = self._match_texts, False

    def match_rows(self, column: Column) -> Mask:
        is_match = self._match(column)
        if self._matches_missing:
            is_match = is_match | convert_to_mask(parse_texts(column).is_null())
        if is_match.any():
            self.has_matched = True
        return is_match

    def add_matches(self, is_matched: Mask) -> None:
        """Count these of text_keys as matched, because another spelling of theirs was."""
        self._is_matched[self._key_indices[is_matched]] = True
        self.has_matched |= bool(is_matched.any())

    def describe_misses(self) -> str | None:
        """Return which of the filter's values matched nothing, or None if all did."""
        is_matched = (
            self._is_matched if self.interprets_cells else self._is_matched[self._key_indices]
        )
        return describe_misses(self._filter.column, self._values, ~is_matched, self.has_matched)

    def _match_texts(self, column: Column) -> Mask:
        texts, codes = encode_texts(column)
        indices = self._keys.find_categories(texts.fill_null("")) - RESERVED_CATEGORY_COUNT
        self._is_matched[indices[indices >= 0]] = True
        is_match: Mask = (indices >= 0)[codes]
        return is_match

    def _match_dates(self, column: Column) -> Mask:
        seconds = parse_dates(column)
        is_day_match = self._match_targets(floor_to_days(seconds), np.flatnonzero(self._is_day))
        return is_day_match | self._match_targets(seconds, np.flatnonzero(~self._is_day))

    def _match_numbers(self, column: Column) -> Mask:
        return self._match_targets(parse_numbers(column), np.arange(len(self._targets)))

    def _match_targets(self, values: FloatArray, indices: Int64Array) -> Mask:
        targets = self._targets[indices].astype(values.dtype)
        is_match = np.isin(values, targets)
        self._is_matched[indices[np.isin(targets, values[is_match])]] = True
        return is_match


def describe_misses(
    column: str, values: Sequence[str], is_missed: Mask, has_matched: bool
) -> str | None:
    start = f"the exclusion on column {column!r}"
    if not (misses := [values[index] for index in np.flatnonzero(is_missed).tolist()]):
        return None if has_matched else f"{start} matches no record"
    more = ", ..." if len(misses) > _MAX_LISTED_COUNT else ""
    return (
        f"{start} matches no record for {len(misses)} of its {len(values)} values: "
        f"{', '.join(map(repr, misses[:_MAX_LISTED_COUNT]))}{more}"
    )


def classify_values(values: Sequence[str]) -> ColumnKind:
    """Return how cells are compared with these stripped values."""
    if values and all(map(_ISO_DATE.fullmatch, values)):
        return "date"
    is_numeric = all(map(_NUMBER.fullmatch, values)) and any("." in text for text in values)
    return "number" if is_numeric else "text"


def parse_date_values(values: Sequence[str]) -> tuple[FloatArray, Mask]:
    """Return the seconds of ISO dates, and which of them stand for a whole day."""
    is_day = np.array([":" not in text for text in values])
    return np.array([_parse_iso_date(text) for text in values]), is_day


def floor_to_days(seconds: FloatArray) -> FloatArray:
    midnights: FloatArray = np.floor(seconds / SECONDS_PER_DAY) * SECONDS_PER_DAY
    return midnights


def convert_point_range(column_filter: ColumnFilter) -> ColumnFilter:
    """Return a range that has one value as that value, which can be hashed, and others as is."""
    value = (column_filter.minimum or "").strip()
    is_point = value and value == (column_filter.maximum or "").strip()
    if not is_point or _MONTH_OR_QUARTER.fullmatch(value):
        return column_filter
    if _INTEGER.fullmatch(value) and abs(int(value)) < 2**53:  # a range compares it as a number
        value += ".0"
    return ColumnFilter(column=column_filter.column, values=[value])


def build_range_matcher(column_filter: ColumnFilter) -> Callable[[Column], Mask]:
    bounds = {"greater_equal": column_filter.minimum, "less_equal": column_filter.maximum}
    texts = {name: text.strip() for name, text in bounds.items() if text is not None}
    compare = compare_texts
    if all(map(is_date_bound, texts.values())):
        compare = compare_dates
    elif all(map(_NUMBER.fullmatch, texts.values())):
        compare = _compare_numbers
    elif all(re.fullmatch(_ISO_WEEK, text) and _is_date(text) for text in texts.values()):
        compare = _compare_weeks
    elif any(map(_is_date, texts.values())):  # as text, 20/02/2020 is before 21/01/2020
        raise InputError(
            f"the exclusion on column {column_filter.column!r} has the ends "
            f"{list(texts.values())}; write both as ISO dates, like 2020-01-31"
        )
    return lambda column: np.logical_and.reduce([compare(column, *item) for item in texts.items()])


def is_date_bound(text: str) -> bool:
    return bool(_ISO_DATE.fullmatch(text) or _MONTH_OR_QUARTER.fullmatch(text))


def _is_date(text: str) -> bool:
    """Return whether reader version 3 took text for a date, which 2024-01-13Z was not."""
    if _DAY_WITH_ZONE.match(text):
        return False
    return bool(_SHORT_DATE.match(text)) or math.isfinite(parse_date(text, DateRules()))


def compare_texts(column: Column, name: str, bound: str) -> Mask:
    bound = get_canonicalizer(column.rules)(bound)
    return convert_to_mask(pc.call_function(name, [parse_texts(column), bound]))


def _compare_weeks(column: Column, name: str, bound: str) -> Mask:
    """A week like 2019-W38 is included whole."""
    monday = np.datetime64(int(parse_date(bound, DateRules())), "s").astype("datetime64[D]")
    return compare_dates(
        column, name, str(monday + np.timedelta64(6 * (name == "less_equal"), "D"))
    )


def compare_dates(column: Column, name: str, bound: str) -> Mask:
    limit = _parse_iso_date(bound)
    if name == "less_equal" and (period := _MONTH_OR_QUARTER.fullmatch(bound)):
        month = np.datetime64(int(limit), "s").astype("datetime64[M]")
        next_month = month + np.timedelta64(3 if period["quarter"] else 1, "M")
        limit = float(next_month.astype("datetime64[s]").astype(np.int64)) - 1
    elif name == "less_equal" and ":" not in bound:
        limit += SECONDS_PER_DAY - 1
    mask: Mask = _OPERATORS[name](parse_dates(column), limit)
    return mask


def _parse_iso_date(text: str) -> float:
    seconds = parse_date(text, DateRules())
    if math.isnan(seconds):
        raise InputError(f"the exclusion has {text!r}, which is not a valid date")
    return seconds


def _compare_numbers(column: Column, name: str, bound: str) -> Mask:
    values = parse_numbers(column)
    mask: Mask = _OPERATORS[name](values, float(bound))
    if abs(float(bound)) >= 2**53:  # neighbouring 64-bit keys round to the same float
        tied_rows: Int64Array = np.flatnonzero(values == float(bound))
        texts = parse_texts(column.take_rows(tied_rows)).to_pylist()
        for row, text in zip(tied_rows, texts, strict=True):
            if _INTEGER.fullmatch(text):
                mask[row] = _OPERATORS[name](Decimal(text), Decimal(bound))
    return mask
