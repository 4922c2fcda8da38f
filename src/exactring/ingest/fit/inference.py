"""A column's kind from its distinct values, as text, so that CSV and Parquet agree."""

import functools
import math
import re
import threading
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from exactring.datasets.manifest import ColumnKind, ValueRules
from exactring.ingest.fit.date_formats import PLAUSIBLE_YEARS
from exactring.ingest.sources.chunk import Mask, convert_to_mask, convert_to_numpy
from exactring.ingest.values.dates import (
    PACKED_DATE_PATTERN,
    RARE_DATE_PATTERN,
    SHORT_PERIOD_PATTERN,
    STRPTIME_EARLIEST_YEAR,
    DateRules,
    build_date_like_pattern,
    lacks_leading_zero,
    list_date_formats,
    parse_date,
)
from exactring.ingest.values.notation import (
    ACCOUNTING_ZERO,
    AFFIX,
    CURRENCY,
    GROUP_SPACES,
    HYPHENATED_CODE,
)
from exactring.ingest.values.numbers import QUOTED_PATTERN
from exactring.job.arrays import Int32Array

_DIGIT = r"[0-9\x{660}-\x{669}\x{ff10}-\x{ff19}]"
_NUMBER = (
    rf"{AFFIX}(?:[.,]?{_DIGIT}+(?:[.,]{_DIGIT}*|[{GROUP_SPACES}]\d{{3}})*(?:[eE][-+]?\d{{1,3}})?"
    rf"|(?i:inf|infinity)){AFFIX}"
)
_UNDERSCORED = rf"{AFFIX}[1-9]\d{{0,2}}(?:_\d{{3}})+(?:[.,]\d+)?{AFFIX}"
# No reader accepts these, so their column is refused instead of being taken for categories.
_PRINTED_NUMBER = (
    r"np\.(?:float|u?int)\d+\([-+.\w]+\)|Decimal\('[-+.\w]+'\)"
    rf"|[\x{{200b}}\x{{200e}}\x{{200f}}\x{{202a}}-\x{{202e}}]+{_NUMBER}\x{{202c}}?"
)
_QUANTITIES = (
    rf"{_NUMBER}(?P<unit>[^\d]{{1,12}})",
    # Before a plain integer, a word makes a code, like "Branch 12".
    r'(?P<unit>[^\d]{1,8})\d+(?:(?:[.,]\d{3})+(?:[.,]\d\d)?|[.,]\d\d)"?',
    r"-?\d+ (?P<unit>days?),? \+?\d\d?:\d\d:[\d.]+",  # a duration, as pandas and DuckDB print it
)
_MINUTES_AND_SECONDS = r":[0-5]\d:[0-5]\d(?:\.\d+)?"
_CLOCK = rf"(?:[01]?\d|2[0-4]){_MINUTES_AND_SECONDS}"
_TENOR = r"\d+ (?:day|month|year)s?|\d+ years?,? \d+ months?"
# As DuckDB and PostgreSQL print them. One below a day is also a time of day.
_DURATION = (
    rf"-?\d+{_MINUTES_AND_SECONDS}"
    rf"|(?:[-+]?\d+ (?:year|mon|month|day)s?,? ?)+(?:[-+]?\d+{_MINUTES_AND_SECONDS})?"
)
_MAGNITUDES = {"k", "m", "mm", "mn", "mio", "b", "bn", "cr", "dr"}
_MAX_LENGTH = 64
_MIN_MONTH_COUNT = 3
_MIN_SHORT_PERIOD_COUNT = 9  # fewer may be bands, like 01-05 and 06-10
_MIN_QUANTITY_COUNT = 16  # fewer distinct quantities, like "36 months", work well as categories


class InferenceRules(NamedTuple):
    """The spellings that inference knows. Only earlier reader versions turn any off."""

    knows_periods: bool = True  # 2024H1, 2024.3
    knows_printed_numbers: bool = True  # 1_234, $ -, np.float64(1.5), and months like 032024
    knows_rare_dates: bool = True  # 2021-267, 3122024
    knows_number_variants: bool = True  # -007, 1e15, "12", and 0 or 1 beside true
    knows_durations: bool = True
    knows_partial_dates: bool = True  # 2024-01-02Z, 1-Dec
    limits_shared_formats: bool = True  # a --date-format of all columns converts no amounts
    knows_hyphenated_codes: bool = True  # CAD-12300

    def build_date_pattern(self) -> str:
        return build_date_like_pattern(self.knows_periods, self.knows_partial_dates)


_ALL_SPELLINGS = InferenceRules()


@functools.cache
def _list_classes(known: InferenceRules) -> list[tuple[str, tuple[str, ...]]]:
    """A text adds to the counts of the first pattern that it matches. Common ones come first."""
    added_classes = [
        (r"-?9{16,}|-?922337203685477580[78]", ("number", "digits")),  # a sentinel, not a code
        (r"1\.(?:19|20)\d\d", ("number", "fraction", "month")),
        (r"[2-9]\.(?:19|20)\d\d", ("number", "fraction", "month", "later month")),
        (r"0[1-9](?:19|20)\d\d", ("number", "digits", "code", "month", "later month")),
        (r"1[0-2](?:19|20)\d\d", ("number", "digits", "month")),
        (r"\d{3}(?:_\d{3})+", ("number", "segments")),
        (f"{_UNDERSCORED}|{ACCOUNTING_ZERO}|{_PRINTED_NUMBER}", ("number",)),
    ]
    # 2024.10 would be the number 2024.1.
    unpadded_months = [
        (r"(?:19|20)\d\d\.[1-9]", ("number", "fraction", "month", "early month")),
        (r"(?:19|20)\d\d\.1[0-2]", ("number", "fraction", "month", "last month")),
    ]
    # As numbers, 03.23, 32023, 20233 and 3122023 would be out of order.
    packed_dates = [
        (r"0[1-9]\.[012]\d", ("number", "fraction", "month", "later month")),
        (r"1[0-2]\.[012]\d", ("number", "fraction", "month")),
        (r"[1-9]20[0-3]\d|20[0-3]\d[1-9]", ("number", "digits", "month", "early month")),
        (r"1[0-2]20[0-3]\d|20[0-3]\d1[0-2]", ("number", "digits", "month", "last month")),
        (rf"0(?:{PACKED_DATE_PATTERN})", ("number", "digits", "code", "packed date")),
        (PACKED_DATE_PATTERN, ("number", "digits", "packed date")),
    ]
    integers = [
        ("[01]", ("number", "digits", "flag")),
        (r"-0\d+", ("number", "padded negative")),
        # Writers give a float of 16 digits with or without an exponent.
        (r"[1-9]\d{8}0{7}", ("number", "digits", "round long")),
        (r"-[1-9]\d{8}0{7}|-?[1-9](?:\.\d{1,8}0*)?[eE]\+?0?15", ("number", "round long")),
        (r"-?[1-9]\.\d{8,14}[1-9]0*[eE]\+?0?15", ("number", "code")),
    ]
    rare_dates = [(RARE_DATE_PATTERN, ("rare date",)), (SHORT_PERIOD_PATTERN, ("short period",))]
    return [
        *(integers if known.knows_number_variants else ()),
        *(packed_dates if known.knows_rare_dates else ()),
        *(unpadded_months if known.knows_periods else ()),
        # Without 10.2020, which may be a month.
        (r"-?\d+\.(?:\d{1,3}|\d{5,})|-?\d{3,}\.\d+", ("number", "fraction")),
        *(added_classes if known.knows_printed_numbers else ()),
        (r"-?\d\.\d+", ("number", "fraction")),
        # A leading zero, or more digits than a float holds exactly.
        (r"0\d+|\d{16,}", ("number", "digits", "code")),
        (r"\d+", ("number", "digits")),
        (r"-\d{16,}", ("number", "code")),
        (r"-\d+", ("number",)),
        ("true|false", ("boolean",)),
        (known.build_date_pattern(), ("date",)),
        *(rare_dates if known.knows_rare_dates else ()),
        (
            rf"-?\d*[.,]\d+|{AFFIX}(?:{CURRENCY}){_NUMBER}|{_NUMBER}(?:{CURRENCY}){AFFIX}",
            ("number", "fraction"),
        ),
        (_NUMBER, ("number",)),
        (r"\d+[xX*#]+", ()),  # no quantity, but a masked code like 100xx
    ]


@functools.cache
def _build_any_pattern(known: InferenceRules) -> str:
    patterns: tuple[str, ...] = (
        "true|false",
        known.build_date_pattern(),
        _NUMBER,
        _UNDERSCORED,
    )
    patterns += (RARE_DATE_PATTERN, SHORT_PERIOD_PATTERN) * known.knows_rare_dates
    patterns += (_DURATION,) * known.knows_durations
    return "|".join((*patterns, ACCOUNTING_ZERO, _PRINTED_NUMBER, *_QUANTITIES)).replace(
        "P<unit>", ":"
    )


class KindProfiles:
    """Counts the distinct texts of the columns names, by what they look like. Thread-safe."""

    def __init__(
        self, names: Sequence[str], rules: ValueRules, known: InferenceRules = _ALL_SPELLINGS
    ) -> None:
        self.names, self._rules, self._known = list(names), rules, known
        self._counts: list[Counter[str]] = [Counter() for _ in names]
        self._units: list[Counter[str]] = [Counter() for _ in names]
        self._lock = threading.Lock()

    def add_texts(self, texts: pa.Array, columns: Int32Array) -> None:
        """Add canonical texts, each with its index into names. None may be added twice."""
        self._add_counts("all", columns)
        if formats := list_date_formats(self._rules, None):
            is_date = _match_formats(texts, formats)
            if self._known.limits_shared_formats:
                is_date, lacks_zero = _remove_amounts(texts, is_date, formats)
                self._add_counts("unpadded date", columns[lacks_zero])
            self._add_counts("date", columns[is_date])
            texts, columns = texts.filter(~is_date), columns[~is_date]
        if self._known.knows_number_variants and pc.any(pc.starts_with(texts, '"')).as_py():
            texts = pc.replace_substring_regex(texts, QUOTED_PATTERN, r"\1")
        # Most keys fail this one pattern at their first characters, and need no other.
        is_kept = convert_to_mask(pc.less_equal(pc.binary_length(texts), _MAX_LENGTH))
        is_kept = is_kept & _match_texts(texts, _build_any_pattern(self._known))
        texts, columns = texts.filter(is_kept), columns[is_kept]
        if len(texts) == 0:  # Arrow would still compile each pattern
            return
        if self._known.knows_number_variants:
            self._add_counts("fraction", columns[_find_exponent_fractions(texts)])
        if self._known.knows_durations and (is_duration := _match_texts(texts, _DURATION)).any():
            self._add_counts("duration", columns[is_duration])
            self._add_counts("clock or tenor", columns[_match_texts(texts, f"{_CLOCK}|{_TENOR}")])
        if self._known.knows_hyphenated_codes:
            self._add_counts("currency", columns[_match_texts(texts, f".*(?:{CURRENCY}).*")])
            self._add_counts("hyphenated", columns[_match_texts(texts, HYPHENATED_CODE)])
        for pattern, count_names in _list_classes(self._known):
            is_match = _match_texts(texts, pattern)
            for name in count_names:
                self._add_counts(name, columns[is_match])
            texts, columns = texts.filter(~is_match), columns[~is_match]
        for pattern in _QUANTITIES:
            if (is_quantity := _match_texts(texts, pattern)).any():
                units = pc.extract_regex(texts.filter(is_quantity), f"^{pattern}$").field(0)
                self._add_units(units.to_pylist(), columns[is_quantity])

    def export_column(self, name: str) -> tuple[dict[str, int], dict[str, int]]:
        return dict(self.get_counts(name)), dict(self._units[self.names.index(name)])

    def import_column(self, name: str, counts: dict[str, int], units: dict[str, int]) -> None:
        index = self.names.index(name)
        self._counts[index], self._units[index] = Counter(counts), Counter(units)

    def get_counts(self, name: str) -> Counter[str]:
        """Return the counts of "all" and of the names in _list_classes."""
        return self._counts[self.names.index(name)]

    def infer_kind(self, name: str, is_declared_numeric: bool = False) -> ColumnKind:
        """Return the kind of most of the column's distinct texts.

        A few other texts among numbers or dates make `prepare` stop at them. Falling back to
        categories would silently discard the order of the values.
        """
        counts, units = self.get_counts(name), self._units[self.names.index(name)]
        if self._has_plain_dates(name):
            may_be_amounts = counts["unpadded date"] == counts["date"] and not self._has_format(
                name
            )
            return "number" if is_declared_numeric and may_be_amounts else "date"
        # Months like 1.2024 would be out of order as numbers. Few such fractions may be chance.
        is_monthly = counts["month"] + counts["date"] == counts["all"]
        month_count = counts["later month"] + min(counts["early month"], counts["last month"])
        if is_monthly and month_count >= _MIN_MONTH_COUNT and not is_declared_numeric:
            return "date"
        if _has_only_rare_dates(counts) and not (is_declared_numeric and counts["number"]):
            return "date"
        if counts["segments"] == counts["all"] > 0:  # a code like 101_001
            return "text"
        if counts["boolean"] + counts["flag"] == counts["all"]:
            return "number"
        if self.has_integer_codes(name):
            return "text"
        if 2 * counts["hyphenated"] > counts["all"] and counts["hyphenated"] == counts["currency"]:
            return "text"
        number_count = counts["number"]
        has_unit = len(units) == 1 or units.keys() <= _MAGNITUDES
        if has_unit and counts["all"] >= _MIN_QUANTITY_COUNT:
            number_count += units.total()
        return "number" if 2 * number_count > counts["all"] or self.has_durations(name) else "text"

    def has_codes(self, name: str) -> bool:
        """A round integer of 16 digits, like 1e15, is an amount unless all values are such."""
        counts = self.get_counts(name)
        return counts["code"] > 0 or counts["round long"] == counts["all"] > 0

    def has_integer_codes(self, name: str) -> bool:
        counts = self.get_counts(name)
        return self.has_codes(name) and counts["fraction"] + counts["padded negative"] == 0

    def may_have_packed_dates(self, name: str) -> bool:
        """Return whether all texts are numbers like 2021.1 or 15012021, or else dates."""
        counts = self.get_counts(name)
        count = max(counts["month"], counts["packed date"])
        return count > 0 and count + counts["date"] == counts["all"]

    def has_durations(self, name: str) -> bool:
        """Return whether the column has only durations, many, and not only times or tenors."""
        counts = self.get_counts(name)
        return counts["clock or tenor"] < counts["duration"] == counts["all"] >= _MIN_QUANTITY_COUNT

    def is_ambiguous_date(self, name: str) -> bool:
        """Return whether the column is one of dates only by spellings that codes have too."""
        return self.infer_kind(name) == "date" and not self._has_plain_dates(name)

    def _has_plain_dates(self, name: str) -> bool:
        counts = self.get_counts(name)
        return self._has_format(name) or 2 * counts["date"] > counts["all"]

    def _has_format(self, name: str) -> bool:
        if self._known.limits_shared_formats:  # even if it equals the one for every column
            items = self._rules.other_date_formats or ()
            return any("=" in item and item.rpartition("=")[0] == name for item in items)
        return list_date_formats(self._rules, name) != list_date_formats(self._rules, None)

    def _add_units(self, units: list[str], columns: Int32Array) -> None:
        with self._lock:
            for column, unit in zip(columns, units, strict=True):
                if len(self._units[column]) <= len(_MAGNITUDES):  # more are no units at all
                    # "1 day" and "2 days" have one unit.
                    self._units[column][re.sub(r"(?<=\w{3})s$", "", unit.strip(" -").lower())] += 1

    def _add_counts(self, count_name: str, columns: Int32Array) -> None:
        with self._lock:
            for column, count in enumerate(np.bincount(columns).tolist()):
                self._counts[column][count_name] += count


def _has_only_rare_dates(counts: Counter[str]) -> bool:
    """A column with 2021-400 beside 2021-267 has serial numbers."""
    minimum_counts = {
        "rare date": 1,
        "packed date": _MIN_MONTH_COUNT,
        "short period": _MIN_SHORT_PERIOD_COUNT,
    }
    return any(
        counts[name] + counts["date"] == counts["all"] >= minimum and counts[name] > 0
        for name, minimum in minimum_counts.items()
    )


def _match_texts(texts: pa.Array, pattern: str) -> Mask:
    if len(texts) == 0:  # compiling the pattern can take milliseconds
        return np.zeros(0, np.bool_)
    return convert_to_mask(pc.match_substring_regex(texts, f"^(?:{pattern})$"))


def _find_exponent_fractions(texts: pa.Array) -> NDArray[np.intp]:
    """Return the indices of texts like 1.25e+01 or 1e-05, whose value is no integer."""
    rows = np.flatnonzero(_match_texts(texts, r"-?[1-9](?:\.\d+[eE][-+]?|e-)\d\d?"))
    values = convert_to_numpy(texts.take(rows).cast(pa.float64()))
    return np.compress(values != np.floor(values), rows)


def _remove_amounts(texts: pa.Array, is_date: Mask, formats: tuple[str, ...]) -> tuple[Mask, Mask]:
    """Return is_date without numbers like 15000, which %m%Y would read as January 5000.

    Also return which of the others are dates only with a leading zero that they lack.
    """
    rows = np.flatnonzero(is_date & _match_texts(texts, r"\d+([.,]\d+)?"))
    numbers, rules = texts.take(rows).to_pylist(), DateRules(formats, STRPTIME_EARLIEST_YEAR)
    seconds = np.array([parse_date(text, rules) for text in numbers], np.int64)
    years = seconds.astype("datetime64[s]").astype("datetime64[Y]").astype(np.int64) + 1970
    is_date, lacks_zero = is_date.copy(), np.zeros_like(is_date)
    lacks_zero[rows] = [any(lacks_leading_zero(text, item) for item in formats) for text in numbers]
    is_date[rows] = np.isin(years, PLAUSIBLE_YEARS) | ((years == 9999) & ~lacks_zero[rows])
    return is_date, lacks_zero & is_date


def _match_formats(texts: pa.Array, formats: tuple[str, ...]) -> Mask:
    """Return which texts are dates. strptime is slow, so it gets only those of a similar shape."""
    shapes = (
        r"[^\pL]*" if not re.search(r"%[aAbBcpqZz]|(?<!%)[^\W\d]", item) else ".*"
        for item in formats
    )
    is_date = _match_texts(texts, "|".join(shapes)).copy()
    rules = DateRules(formats, STRPTIME_EARLIEST_YEAR)
    candidates = texts.filter(is_date).to_pylist()
    is_date[is_date] = [math.isfinite(parse_date(text, rules)) for text in candidates]
    return is_date
