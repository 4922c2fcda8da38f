"""Cells as whole seconds since 1970-01-01 UTC, with NaN for a missing value."""

import contextlib
import functools
import math
import re
from dataclasses import replace
from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.data.manifest import ValueRules
from exactring.ingest.tables.chunk import Column, convert_to_numpy
from exactring.ingest.tables.numbers import FloatArray
from exactring.ingest.tables.text import (
    convert_typed_dates,
    encode_texts,
    get_text_rules,
    has_date_type,
    list_missing_values,
)

STRPTIME_EARLIEST_YEAR = 1969
_MONTH_NAMES = (
    *("january", "february", "march", "april", "may", "june", "july", "august"),
    *("september", "october", "november", "december"),
)
_MONTHS = {"sept": "9"} | {
    spelling: str(number)
    for number, name in enumerate(_MONTH_NAMES, start=1)
    for spelling in (name, name[:3])
}
_INFINITIES = {"infinity": math.inf, "-infinity": -math.inf}
_MONTH = rf"(?P<month>{'|'.join(_MONTHS)})\.?"
_YEAR = r"(?P<year>\d{4})"
_RECENT_YEAR = r"(?P<year>(?:19|20)\d\d)"
_DAY = r"(?P<day>\d\d?)"
_TIME = (
    r"(?:[ T:](?P<time>\d\d?:\d\d(?::\d\d(?:[.,]\d+)?)?) ?(?P<suffix>am|pm)?"
    r" ?(?:utc|gmt|z)?(?P<zone>[-+]\d\d(?::?\d\d){0,2})?)?"
)
_DAY_OR_MONTH_FIRST = r"(?P<first>\d\d?)[-/](?P<second>\d\d?)[-/]" + _YEAR
_SPELLINGS = (
    rf"{_YEAR}[-/.](?P<month>\d\d?)[-/.]{_DAY}",
    rf"{_RECENT_YEAR}[-/m](?P<month>0[1-9]|1[0-2])",
    rf"(?P<month>0?[1-9]|1[0-2])[-/]{_RECENT_YEAR}",
    rf"{_DAY}\.(?P<month>\d\d?)\.{_YEAR}",
    _DAY_OR_MONTH_FIRST,
    rf"(?:{_DAY}[-/ ]?)?{_MONTH}[-/ ]?{_YEAR}",
    rf"{_MONTH}[- ]{_DAY},?[- ]{_YEAR}",
    rf"{_YEAR}[-/ ]{_MONTH}(?:[-/ ]{_DAY})?",
    rf"{_RECENT_YEAR}[- ]?q(?P<quarter>[1-4])",
    rf"q(?P<quarter>[1-4])[-/ ]{_RECENT_YEAR}",
)
_PATTERNS = [re.compile(spelling + _TIME, re.ASCII | re.IGNORECASE) for spelling in _SPELLINGS]

# These are recognized too, so that such a column is refused and not taken for categories.
_ANY_MONTH = (
    "(?:jan|ene|gen|f[eé][bv]|m[aä]r|mr[tz]|a[pvb]r|ma[iygj]|mei|ju[nil]|giu|lug|aug|ao[uû]|ago"
    r"|se[pt]|o[cktu]t|nov|d[eéi][cz])[a-zéû]{0,6}\.?"
)
_ANY_DAY = r"\d\d?(?:st|nd|rd|th|er|\.)?"
_OTHER_SPELLINGS = (
    r"\d\d?/\d\d?/\d\d|\d\d[-.]\d\d[-.]\d\d|(?:0[1-9]|1[0-2])\.(?:19|20)\d\d",
    r"(?:0[1-9]|1[0-2])/\d\d|(?:19|20)\d\d(?:_0[1-9]|_1[0-2]|-\d\d-\d\d[ T]\d\d)",
    r"\d\d?[-/. ] ?\d\d?[-/. ] ?(?:19|20)\d\d\.?|(?:19|20)\d\d[-/. _] ?\d\d?[-/. _] ?\d\d?\.?",
    r"(?:19|20)\d\d(?:-?w\d\d(?:-?[1-7])?|\d{4}t\d{4,6}z?|\d{4} \d\d:\d\d| ?[年년].*[月日월일])",
    rf"(?:{_ANY_DAY}[-/ ]?(?:de )?)?{_MONTH}[-/ ']?\d\d|\d\d-{_MONTH}",
    rf"{_ANY_DAY}[-/ ]?(?:de )?{_ANY_MONTH},?[-/ ]?(?:de )?\d\d(?:\d\d)?",
    rf"{_ANY_MONTH}[- ](?:{_ANY_DAY},? (?:[\d:]+ (?:\S+ )?)?)?(?:19|20)\d\d",
)
DATE_LIKE_PATTERN = re.sub(
    r"\?P<\w+>",
    "?:",
    rf"(?i:(?:[a-z]{{2,9}}\.?, |(?:mon|tue|wed|thu|fri|sat|sun)[a-z]* )?"
    rf"(?:{'|'.join((*_SPELLINGS, *_OTHER_SPELLINGS))})(?:(?:[-_ T:,]+| at )\d\d?[:.]\d\d.*)?)",
)


class DateRules(NamedTuple):
    formats: tuple[str, ...] = ()  # strptime patterns
    earliest_year: int | None = None
    order: str | None = None  # "day-first" or "month-first"


def list_date_formats(rules: ValueRules, column_name: str | None) -> tuple[str, ...]:
    """Return the column's own strptime patterns, or else those for every column."""
    parts = [item.rpartition("=") for item in rules.other_date_formats or ()]
    own = [pattern for name, sign, pattern in parts if sign and name == column_name]
    shared = [pattern for _, sign, pattern in parts if not sign]
    return tuple(own or ([] if rules.date_format is None else [rules.date_format]) + shared)


def parse_dates(column: Column) -> FloatArray:
    """Return the values of column. Raises InputError for the first cell that is no date."""
    rules = DateRules(
        list_date_formats(column.rules, column.name), column.rules.earliest_year or None
    )
    if has_date_type(column.cells):
        seconds: FloatArray = convert_typed_dates(column.cells)
    else:
        # A key's form would turn 10.2020 into 10.202, and drop the zone that a pattern expects.
        texts, codes = encode_texts(replace(column, rules=get_text_rules(column.rules)))
        distinct_seconds = None if rules.formats else _parse_iso_texts(texts)
        if distinct_seconds is None:
            needs_order = pc.any(pc.match_substring_regex(texts, f"^{_DAY_OR_MONTH_FIRST}")).as_py()
            if needs_order and not rules.formats:
                rules = rules._replace(order=column.notation.find_date_order(column.name))
            distinct_seconds = np.array(
                [parse_date(text or "", rules) for text in texts.to_pylist()]
            )
        seconds = distinct_seconds[codes]
        column.refuse_rows(
            np.isnan(seconds) & convert_to_numpy(texts.is_valid())[codes],
            "which is not a date, or is ambiguous about day, month or century. Pass "
            "--date-format [COLUMN=]PATTERN to `prepare`, such as '%d/%m/%Y', and for two-digit "
            "years also --earliest-year YEAR; if it means a missing value, --missing-value VALUE; "
            "if the column has no dates, --categorical COLUMN",
        )
    for text in list_missing_values(column.rules, column.name):
        if text[:1].isdigit() or text in _INFINITIES:
            seconds[seconds == parse_date(text, rules)] = np.nan
    return seconds


@functools.lru_cache(maxsize=1 << 15)  # each chunk has mostly the same dates
def parse_date(text: str, rules: DateRules) -> float:
    """Return the seconds of text, or NaN. A time without a zone is in UTC."""
    results = {_apply_format(text, item, rules.earliest_year) for item in rules.formats} - {None}
    if results:  # two patterns must not disagree
        return (results.pop() or 0.0) if len(results) == 1 else math.nan
    for pattern in _PATTERNS:
        if match := pattern.fullmatch(text):
            with contextlib.suppress(ValueError):
                return _convert_to_seconds(_build_datetime(match.groupdict(), rules.order))
    return _INFINITIES.get(text, math.nan)


def _apply_format(text: str, date_format: str, earliest_year: int | None) -> float | None:
    """Return None if text does not have date_format, and NaN if its century is ambiguous."""
    for spelling in (text, f"{text} 00:00:00", f"{text}T00:00:00"):  # canonical text lacks midnight
        with contextlib.suppress(ValueError, re.error):
            moment = datetime.strptime(spelling, date_format)
            # strptime lets fields be short, so it would read the amount 200011 as %Y%m%d.
            if text.isdecimal() and moment.strftime(date_format) != spelling:
                return None
            if "%y" in date_format:
                if earliest_year is None:  # 12/31/99 may be in 1999, 2099 or 9999
                    return math.nan
                moment = moment.replace(year=earliest_year + (moment.year - earliest_year) % 100)
            return _convert_to_seconds(moment)
    return None


def _build_datetime(fields: dict[str, str | None], order: str | None) -> datetime:
    day, month = fields.get("day") or "1", fields.get("month")
    if quarter := fields.get("quarter"):
        month = str(3 * int(quarter) - 2)
    if month is None:
        first, second = str(fields["first"]), str(fields["second"])
        if order is None and int(first) != int(second):
            raise ValueError(f"the order of day and month in {first}/{second} is unknown")
        day, month = (first, second) if order == "day-first" else (second, first)
    hour, _, rest = (fields["time"] or "0:00").partition(":")
    if suffix := fields["suffix"]:
        hour = str(int(hour) % 12 + (12 if suffix.lower() == "pm" else 0))
    month, zone = _MONTHS.get(month.lower(), month), fields["zone"] or ""
    return datetime.fromisoformat(f"{fields['year']}-{month:0>2}-{day:0>2}T{hour:0>2}:{rest}{zone}")


def _convert_to_seconds(moment: datetime) -> float:
    return moment.replace(microsecond=0, tzinfo=moment.tzinfo or UTC).timestamp()


def _parse_iso_texts(texts: pa.Array) -> FloatArray | None:
    for zone in (None, "UTC"):  # Arrow parses ISO 8601 either all without a zone or all with
        with contextlib.suppress(pa.ArrowInvalid):
            return convert_typed_dates(texts.cast(pa.timestamp("us", zone)))
    return None
