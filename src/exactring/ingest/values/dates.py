"""Cells as whole seconds since 1970-01-01 UTC, with NaN for a missing value."""

import contextlib
import functools
import math
import re
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.manifest import ValueRules
from exactring.ingest.sources.arrow_types import SECONDS_PER_DAY
from exactring.ingest.sources.chunk import Column, Mask, convert_to_numpy
from exactring.ingest.values.date_patterns import (
    MONTH_NAMES,
    format_digits,
    parse_iso_time,
    parse_pattern,
)
from exactring.ingest.values.notation import Notation, ParseRules
from exactring.ingest.values.numbers import FloatArray, match_pattern
from exactring.ingest.values.text import (
    convert_typed_dates,
    encode_texts,
    get_text_rules,
    has_date_type,
    list_missing_values,
)

STRPTIME_EARLIEST_YEAR = 1969
_MONTHS = {"sept": "9"} | {
    spelling: str(number)
    for number, name in enumerate(MONTH_NAMES, start=1)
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
DAY_OR_MONTH_FIRST = r"(?P<first>\d\d?)[-/](?P<second>\d\d?)[-/]" + _YEAR
_SPELLINGS = (
    rf"{_YEAR}[-/.](?P<month>\d\d?)[-/.]{_DAY}",
    rf"{_RECENT_YEAR}[-/m](?P<month>0[1-9]|1[0-2])",
    rf"(?P<month>0?[1-9]|1[0-2])[-/]{_RECENT_YEAR}",
    rf"{_DAY}\.(?P<month>\d\d?)\.{_YEAR}",
    DAY_OR_MONTH_FIRST,
    rf"(?:{_DAY}[-/ ]?)?{_MONTH}[-/ ]?{_YEAR}",
    rf"{_MONTH}[- ]{_DAY},?[- ]{_YEAR}",
    rf"{_YEAR}[-/ ]{_MONTH}(?:[-/ ]{_DAY})?",
    rf"{_RECENT_YEAR}[- ]?q(?P<quarter>[1-4])",
    rf"q(?P<quarter>[1-4])[-/ ]{_RECENT_YEAR}",
)
# Reader version 1 took the spellings of _PERIODS and _OTHER_PERIODS for categories or numbers.
_GAP = r"(?: ?[-/._,:'] ?| )?"
_PARTS_OF_YEAR = (
    r"(?:q|qtr\.?|quarter|quartal) ?0?(?P<quarter>[1-4])",
    r"(?P<quarter>[1-4])(?:st|nd|rd|th|\.)? ?(?:q|qtr|quarter|quartal)",
    r"h(?P<half>[12])",
    r"(?P<half>[12])h",
    r"m(?P<month>0?[1-9]|1[0-2])",
    r"(?:w|kw|cw) ?(?P<week>\d\d?)",
    _MONTH,
)
_PERIODS = (
    *(f"{_RECENT_YEAR}{_GAP}{part}" for part in _PARTS_OF_YEAR),
    *(f"{part}{_GAP}{_RECENT_YEAR}" for part in _PARTS_OF_YEAR),
    rf"{_RECENT_YEAR}-?w(?P<week>\d\d)-?(?P<weekday>[1-7])",
    rf"{_RECENT_YEAR}[-/](?P<month>[1-9])",
    rf"{_YEAR}-(?P<month>\d\d)-(?P<day>\d\d)/\d{{4}}-\d\d-\d\d",  # an ISO interval, by its start
)
_MORE_PARTS_OF_YEAR = (
    r"s(?P<half>[12])",
    r"(?P<half>[12])s",
    rf"{_MONTH} ?- ?(?:{'|'.join(_MONTHS)})",  # Jan-Mar
)
_MORE_PERIODS = (
    *(f"{_RECENT_YEAR}{_GAP}{part}" for part in _MORE_PARTS_OF_YEAR),
    *(f"{part}{_GAP}{_RECENT_YEAR}" for part in _MORE_PARTS_OF_YEAR),
    rf"{_RECENT_YEAR}-(?P<day_of_year>\d{{3}})",
    rf"{_YEAR}-(?P<month>\d\d)-(?P<day>\d\d) (?:to|-) \d{{4}}-\d\d-\d\d",
)
_DAY_WITH_ZONE = rf"{_YEAR}-(?P<month>\d\d)-(?P<day>\d\d)(?:z|[-+][01]\d:[034][05])"  # XML Schema
_PATTERNS = [
    re.compile(spelling + _TIME, re.ASCII | re.IGNORECASE)
    for spelling in (*_SPELLINGS, *_PERIODS, *_MORE_PERIODS, _DAY_WITH_ZONE)
]
QUARTER_SPELLINGS = [
    (str(number), roman, word)
    for number, (roman, word) in enumerate(
        (("i", "first"), ("ii", "second"), ("iii", "third"), ("iv", "fourth")), start=1
    )
]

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
_ANY_YEAR = r"(?:[fc]y ?)?(?:19|20)\d\d(?:[-/](?:19|20)?\d\d)?"
_PERIOD_WORD = r"(?:[qhkstmpw]|[qh][jy]|qtr|wk|kw|cw|quart[a-z]*|trim[a-z]*|sem[a-z]*|half|halbjahr"
_PERIOD_WORD += r"|month|monat|week|woche|period[a-z]*|季度)\.?"
_ANY_PART = rf"(?:{_PERIOD_WORD} ?\d\d?|\d\d?(?:st|nd|rd|th|er|e|\.)? ?{_PERIOD_WORD}|{_ANY_MONTH})"
_SHORT_YEAR, _SHORT_PART = r"(?:[fc]y ?)?\d\d", r"(?:q[1-4]|h[12])"
_OTHER_PERIODS = (
    rf"{_ANY_YEAR}(?:{_GAP}|年第?){_ANY_PART}|{_ANY_PART}{_GAP}{_ANY_YEAR}",
    rf"{_SHORT_YEAR}{_GAP}{_SHORT_PART}|(?:[1-4]q|[12]h){_GAP}{_SHORT_YEAR}",
    rf"{_SHORT_PART}(?:[-/._' ]'?|fy){_SHORT_YEAR}|{_ANY_MONTH}[-/ ']'?\d\d",
    r"[fc]y ?(?:19|20)?\d\d(?:[-/](?:19|20)?\d\d)?|(?:19|20)\d\d(?:[-/]|/19|/20)\d\d",
    r"[1-9]\.(?:19|20)\d\d|(?:0?[1-9]|1[0-2])[_ ](?:19|20)\d\d|(?:19|20)\d\d[_ :]\d\d?",
    r"\\?/date\(-?\d+(?:[-+]\d{4})?\)\\?/|#\d{1,4}[-/]\d\d?[-/]\d{1,4}#",  # of .NET and Access
)
# Reader version 2 took these for categories. Each resembles a code, so they make a column one of
# dates only if it has nothing else.
_QUARTER = rf"(?:{'|'.join(map('|'.join, QUARTER_SPELLINGS))})"
_RARE_PART = (
    rf"(?:{_ANY_PART}|{_QUARTER}[º°.]? ?(?:{_PERIOD_WORD}|кв\.?)|i{{1,3}}|iv"
    rf"|{_MONTH} ?- ?{_MONTH})"
)
_ISO_DAY, _MONTH_DIGITS, _DAY_DIGITS = (
    r"\d{4}-\d\d-\d\d",
    "(?:0[1-9]|1[0-2])",
    r"(?:0[1-9]|[12]\d|3[01])",
)
_RARE_DATES = (
    rf"{_RECENT_YEAR}(?:{_GAP}| \(){_RARE_PART}\)?|{_RARE_PART}(?:{_GAP}| of | de ){_RECENT_YEAR}",
    rf"{_RECENT_YEAR}-(?:00[1-9]|0[1-9]\d|[12]\d\d|3[0-5]\d|36[0-6])(?:[ T]\d\d:\d\d.*)?",
    rf"(?:week [a-z]+ |w/?[ce] )(?:{_ISO_DAY}|\d\d?/\d\d?/\d{{4}})|{_ISO_DAY} (?:to|-) {_ISO_DAY}",
    rf"(?:b|timestamp\()?'{_ISO_DAY}[ \d:]*'\)?|datetime\.date\(\d{{4}}, \d\d?, \d\d?\)",
    rf"{_DAY_DIGITS}_{_DAY_DIGITS}_{_RECENT_YEAR}",
)
_SHORT_PERIODS = (
    rf"m?{_MONTH_DIGITS}-[012]\d|[012]\d[-/m]{_MONTH_DIGITS}|[012]\d_?{_MONTH}|{_MONTH}_[012]\d",
    r"(?:[1-4]t|t[1-4][-/ ])[012]\d",
)
RARE_DATE_PATTERN, SHORT_PERIOD_PATTERN = (
    re.sub(r"\?P<\w+>", "?:", f"(?i:{'|'.join(items)})") for items in (_RARE_DATES, _SHORT_PERIODS)
)
# 3122023 for 03122023, as a number has it
PACKED_DATE_PATTERN = rf"(?:[1-9]|{_DAY_DIGITS}){_DAY_DIGITS}(?:19[3-9]|20[0-6])\d"
# The shortest period that a strptime pattern has a code of.
_PERIOD_CODES = {"day": "%[aAcdHIjuwx]", "quarter": "%q", "month": "%[bBm]"}
_PACKED_LENGTHS = {"%d%m%Y": 8, "%m%d%Y": 8, "%m%Y": 6}


def build_date_like_pattern(knows_periods: bool = True, knows_partial_dates: bool = True) -> str:
    """Return the pattern of the texts that make a column one of dates."""
    spellings: tuple[str, ...] = (*_SPELLINGS, *_OTHER_SPELLINGS)
    if knows_periods:
        spellings += (*_PERIODS, *_OTHER_PERIODS)
    if knows_partial_dates:
        spellings += _DAY_WITH_ZONE, rf"[1-9]-{_MONTH}"
    return re.sub(
        r"\?P<\w+>",
        "?:",
        rf"(?i:(?:[a-z]{{2,9}}\.?, |(?:mon|tue|wed|thu|fri|sat|sun)[a-z]* )?"
        rf"(?:{'|'.join(spellings)})(?:(?:[-_ T:,]+| at )\d\d?[:.]\d\d.*)?)",
    )


class DateRules(NamedTuple):
    formats: tuple[str, ...] = ()  # strptime patterns
    earliest_year: int | None = None
    order: str | None = None  # "day-first" or "month-first"
    follows_format_order: bool = True  # else, as in reader version 3, 03.01.2020 is always January
    reads_weeks: bool = False  # else each week of %Y-%W is January 1, which suffices for inference


def list_date_formats(rules: ValueRules, column_name: str | None) -> tuple[str, ...]:
    """Return the column's own strptime patterns, or else those for every column."""
    parts = [item.rpartition("=") for item in rules.other_date_formats or ()]
    own = [pattern for name, sign, pattern in parts if sign and name == column_name]
    shared = [pattern for _, sign, pattern in parts if not sign]
    return tuple(own or ([] if rules.date_format is None else [rules.date_format]) + shared)


def parse_dates(column: Column) -> FloatArray:
    """Return the values of column. Raises InputError for the first cell that is no date."""
    rules = DateRules(
        list_date_formats(column.rules, column.name),
        column.rules.earliest_year or None,
        follows_format_order=column.notation.follows_date_formats,
        reads_weeks=column.notation.follows_date_formats,
    )
    missing_values = list_missing_values(column.rules, column.name)
    if has_date_type(column.cells):
        seconds: FloatArray = convert_typed_dates(column.cells)
    else:
        # A key's form would turn 10.2020 into 10.202, and drop the zone that a pattern expects.
        texts, codes = encode_texts(replace(column, rules=get_text_rules(column.rules)))
        distinct_seconds = None if rules.formats else _parse_iso_texts(texts)
        if distinct_seconds is None:
            needs_order = pc.any(pc.match_substring_regex(texts, f"^{DAY_OR_MONTH_FIRST}")).as_py()
            if needs_order:
                rules = rules._replace(order=_find_order(column, rules.formats))
            distinct_seconds = np.array(
                [parse_date(text or "", rules) for text in texts.to_pylist()]
            )
        seconds = distinct_seconds[codes]
        is_invalid = np.isnan(distinct_seconds) & convert_to_numpy(texts.is_valid())
        if is_invalid.any() and column.notation.parse_rules.matches_respelled_missing_values:
            is_invalid &= ~match_missing_dates(texts, missing_values, rules)
        column.refuse_rows(
            is_invalid[codes],
            "which is not a date, or is ambiguous about day, month or century. Pass "
            "--date-format [COLUMN=]PATTERN to `prepare`, such as '%d/%m/%Y', and for two-digit "
            "years also --earliest-year YEAR; if it means a missing value, --missing-value VALUE; "
            "if the column has no dates, --categorical COLUMN",
            "date",
        )
    for first, last in list_date_sentinels(missing_values, rules, column.notation.parse_rules):
        seconds[(first <= seconds) & (seconds <= last)] = np.nan
    return seconds


def match_missing_dates(texts: pa.Array, missing_values: tuple[str, ...], rules: DateRules) -> Mask:
    """Return which texts have only one order of day and month, and then are missing."""
    is_missing = np.zeros(len(texts), np.bool_)
    orders = [rules._replace(order=order) for order in ("day-first", "month-first")]
    for first, last in list_date_sentinels(missing_values, rules):
        for index in np.flatnonzero(match_pattern(texts, f"^{DAY_OR_MONTH_FIRST}")):
            readings = (parse_date(texts[index].as_py(), item) for item in orders)
            valid = list(filter(math.isfinite, readings))
            is_missing[index] |= len(valid) == 1 and first <= valid[0] <= last
    return is_missing


def parse_format_fraction(text: str, formats: tuple[str, ...]) -> str | None:
    """Return the six digits that %f of one of formats finds in text, or None."""
    for date_format in (item for item in formats if "%f" in item):
        with contextlib.suppress(ValueError):
            return f"{parse_pattern(text.strip(), date_format).microsecond:06}"
    return None


def match_date_formats(column: Column) -> Mask:
    """Return the rows whose cell has one of the column's strptime patterns."""
    if not (formats := list_date_formats(column.rules, column.name)):
        return np.zeros(len(column.cells), np.bool_)
    texts, codes = encode_texts(replace(column, rules=get_text_rules(column.rules)))
    has_format = [has_date_format(text or "", formats) for text in texts.to_pylist()]
    return np.array(has_format, np.bool_)[codes]


def get_month_number(word: str) -> str | None:
    """Return the digits of the month that the lower-case word names, or None."""
    return _MONTHS.get(word)


def has_date_format(text: str, formats: tuple[str, ...]) -> bool:
    return any(
        _apply_format(text, item, None, reads_weeks="%V" in item) is not None for item in formats
    )


def is_period_format(date_format: str) -> bool:
    """Return whether date_format names a week or quarter, whose text may resemble a month's."""
    return _is_week_format(date_format) or "%q" in date_format


def _find_order(column: Column, formats: tuple[str, ...]) -> str | None:
    """A pattern like %m/%d/%y also gives the order of the cells that have another spelling."""
    orders = {
        "day-first" if match[1] == "d" else "month-first"
        for item in formats
        if (match := re.match(r"%([dm])[-/]%[dm]", item))
    }
    if orders:
        return orders.pop() if len(orders) == 1 else None
    return column.notation.find_date_order(column.name)


def list_date_sentinels(
    missing_values: tuple[str, ...],
    rules: DateRules,
    parse_rules: ParseRules = Notation.parse_rules,
) -> list[tuple[float, float]]:
    """Return the first and last second of each of missing_values that is a date.

    One without a time, like 9999-12-31, covers its whole day.
    """
    sentinels, is_converted = [], parse_rules.matches_converted_missing_values
    for text in missing_values:
        prefix = text if parse_rules.matches_respelled_missing_values else text[:1]
        has_digit = any(map(str.isdigit, prefix))
        if not (has_digit or text in _INFINITIES):
            continue
        first = parse_date(text, rules)
        if is_converted and math.isnan(first):  # 12/31/9999 has only one reading
            orders = "day-first", "month-first"
            readings = [parse_date(text, rules._replace(order=order)) for order in orders]
            readings = list(filter(math.isfinite, readings))
            first = readings[0] if len(readings) == 1 else math.nan
        if not math.isnan(first):
            is_day = is_converted and ":" not in text and first % SECONDS_PER_DAY == 0
            sentinels.append((first, first + is_day * (SECONDS_PER_DAY - 1)))
    return sentinels


@functools.lru_cache(maxsize=1 << 15)  # each chunk has mostly the same dates
def parse_date(text: str, rules: DateRules) -> float:
    """Return the seconds of text, or NaN. A time without a zone is in UTC."""
    results = {
        _apply_format(text, item, rules.earliest_year, rules.reads_weeks) for item in rules.formats
    } - {None}
    if results:  # two patterns must not disagree
        return (results.pop() or 0.0) if len(results) == 1 else math.nan
    for pattern in _PATTERNS:
        if match := pattern.fullmatch(text):
            with contextlib.suppress(ValueError):
                fields = match.groupdict()
                if rules.follows_format_order and _is_order_reversed(text, rules.formats):
                    fields |= {"day": fields.get("month"), "month": fields.get("day")}
                return _convert_to_seconds(_build_datetime(fields, rules.order))
    return _INFINITIES.get(text, math.nan)


def _is_order_reversed(text: str, formats: tuple[str, ...]) -> bool:
    """Return whether formats like %m.%d.%Y or %Y-%d-%m override the usual order of text.

    Raises ValueError if they disagree, and the order matters.
    """
    if match := re.match(r"(?P<first>\d\d?)\.(?P<second>\d\d?)\.\d{4}", text):
        reversed_start, usual_start = "%m.%d", "%d.%m"
    elif match := re.match(r"\d{4}([-/.])(?P<first>\d\d?)[-/.](?P<second>\d\d?)", text):
        reversed_start, usual_start = (
            f"%Y{match[1]}%{a}{match[1]}%{b}" for a, b in (("d", "m"), ("m", "d"))
        )
    else:
        return False
    is_reversed = any(item.startswith(reversed_start) for item in formats)
    is_usual = any(item.startswith(usual_start) for item in formats)
    if is_reversed and is_usual and int(match["first"]) != int(match["second"]):
        raise ValueError(f"formats {formats} give {text} both orders of day and month")
    return is_reversed


def lacks_leading_zero(text: str, date_format: str) -> bool:
    """Return whether text is a digit shorter than date_format, as a date stored as a number is."""
    return text.isdecimal() and len(text) + 1 == _PACKED_LENGTHS.get(date_format)


def count_period_days(text: str, start_seconds: float, formats: tuple[str, ...]) -> int:
    """Return the length of the day, week, month, quarter or half year that text names."""
    for item in filter(_is_week_format, formats):
        if _apply_format(text, item, None, reads_weeks=True) is not None:
            first = datetime.fromtimestamp(start_seconds, UTC)
            weeks = [(first + timedelta(day)).strftime(item) for day in range(7)]
            return weeks.count(weeks[0])  # a new year ends a week of %U or %W
    match = next(filter(None, (pattern.fullmatch(text) for pattern in _PATTERNS)), None)
    fields = {name for name, value in match.groupdict().items() if value} if match else {"day"}
    for item in (item for item in formats if has_date_format(text, (item,))):
        fields = {next((k for k, code in _PERIOD_CODES.items() if re.search(code, item)), "year")}
    start = np.datetime64(int(start_seconds), "s").astype("datetime64[D]")
    if len(days := re.findall(_ISO_DAY, text)) == 2:
        last_seconds = parse_date(days[1], DateRules())
        return 1 + int(max(0, last_seconds - start_seconds)) // SECONDS_PER_DAY
    if fields & {"day", "first", "weekday", "day_of_year"}:
        return 1
    if "week" in fields:
        return 7
    month_count = 3 if "quarter" in fields else 6 if "half" in fields else 1
    month_count = 12 if fields == {"year"} else month_count
    words = re.findall("[a-z]+", text.lower())
    if len(months := [int(_MONTHS[word]) for word in words if word in _MONTHS]) == 2:  # Jan-Mar
        month_count = (months[1] - months[0]) % 12 + 1
    stop = start.astype("datetime64[M]") + np.timedelta64(month_count, "M")
    return int((stop.astype("datetime64[D]") - start).astype(np.int64))


def _apply_format(
    text: str, date_format: str, earliest_year: int | None, reads_weeks: bool = False
) -> float | None:
    """Return None if text does not have date_format, and NaN if its century is ambiguous."""
    if "%q" in date_format:  # the quarter, which strptime lacks
        for index, names in enumerate(QUARTER_SPELLINGS):
            for name in names:
                literal_format = f"{date_format.replace('%q', name)} %m"
                seconds = _apply_format(f"{text} {3 * index + 1}", literal_format, earliest_year)
                if seconds is not None:
                    return seconds
        return None
    if lacks_leading_zero(text, date_format):
        text = f"0{text}"
    for spelling in (text, f"{text} 00:00:00", f"{text}T00:00:00"):  # canonical text lacks midnight
        with contextlib.suppress(ValueError):
            if reads_weeks and _is_week_format(date_format):
                return _parse_week(spelling, date_format, earliest_year)
            moment = parse_pattern(spelling, date_format)
            # strptime lets fields be short, so it would read the amount 200011 as %Y%m%d.
            if text.isdecimal() and format_digits(moment, date_format) != spelling:
                return None
            if "%y" in date_format:
                if earliest_year is None:  # 12/31/99 may be in 1999, 2099 or 9999
                    return math.nan
                moment = moment.replace(year=_resolve_century(moment.year, earliest_year))
            return _convert_to_seconds(moment)
    return None


def _is_week_format(date_format: str) -> bool:
    return bool(re.search("%[UVW]", date_format)) and not re.search("%[aAbBdjmquw]", date_format)


def _parse_week(text: str, date_format: str, earliest_year: int | None) -> float:
    """Return the first day of a week, or raise ValueError. strptime needs a weekday for that."""
    if "%V" in date_format:
        return _convert_to_seconds(parse_pattern(f"{text} 1", f"{date_format} %u"))
    # As minutes, the weeks 0 to 53 are parsed without any effect on the year.
    fields = parse_pattern(text, re.sub("%[UW]", "%M", date_format))
    year, weekday = fields.year, "0" if "%U" in date_format else "1"
    if "%y" in date_format:
        if earliest_year is None:
            return math.nan
        year = _resolve_century(year, earliest_year)
    week_format = "%Y %U %w" if "%U" in date_format else "%Y %W %w"
    start = parse_pattern(f"{year:04} {fields.minute} {weekday}", week_format)
    return _convert_to_seconds(max(start, datetime(year, 1, 1)))


def _resolve_century(year: int, earliest_year: int) -> int:
    return earliest_year + (year - earliest_year) % 100


def _build_datetime(fields: dict[str, str | None], order: str | None) -> datetime:
    day, month = fields.get("day") or "1", fields.get("month")
    if quarter := fields.get("quarter"):
        month = str(3 * int(quarter) - 2)
    if half := fields.get("half"):
        month = str(6 * int(half) - 5)
    if week := fields.get("week"):
        weekday = int(fields.get("weekday") or 1)
        start = datetime.fromisocalendar(int(str(fields["year"])), int(week), weekday)
        fields, month, day = fields | {"year": str(start.year)}, str(start.month), str(start.day)
    if day_of_year := fields.get("day_of_year"):
        start = datetime(int(str(fields["year"])), 1, 1) + timedelta(int(day_of_year) - 1)
        if str(start.year) != fields["year"]:
            raise ValueError(f"year {fields['year']} has no day {day_of_year}")
        month, day = str(start.month), str(start.day)
    if month is None:
        first, second = str(fields["first"]), str(fields["second"])
        if order is None and int(first) != int(second):
            raise ValueError(f"the order of day and month in {first}/{second} is unknown")
        day, month = (first, second) if order == "day-first" else (second, first)
    hour, _, rest = (fields["time"] or "0:00").partition(":")
    if suffix := fields["suffix"]:
        hour = str(int(hour) % 12 + (12 if suffix.lower() == "pm" else 0))
    month, zone = _MONTHS.get(month.lower(), month), fields["zone"] or ""
    return parse_iso_time(f"{fields['year']}-{month}-{day}", f"{hour}:{rest}", zone)


def _convert_to_seconds(moment: datetime) -> float:
    return moment.replace(microsecond=0, tzinfo=moment.tzinfo or UTC).timestamp()


def _parse_iso_texts(texts: pa.Array) -> FloatArray | None:
    for zone in (None, "UTC"):  # Arrow parses ISO 8601 either all without a zone or all with
        with contextlib.suppress(pa.ArrowInvalid):
            return convert_typed_dates(texts.cast(pa.timestamp("us", zone)))
    return None
