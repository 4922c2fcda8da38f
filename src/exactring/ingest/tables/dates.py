"""Cells as whole seconds since 1970-01-01 UTC, with NaN for a missing value."""

import contextlib
import functools
import math
import re
from datetime import UTC, datetime

import numpy as np
import pyarrow as pa

from exactring.ingest.tables.chunk import Column, convert_to_numpy
from exactring.ingest.tables.numbers import FloatArray
from exactring.ingest.tables.text import encode_texts, list_missing_values

SECONDS_PER_DAY = 86_400
_TICKS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
_MONTH_NAMES = (
    *("january", "february", "march", "april", "may", "june", "july", "august"),
    *("september", "october", "november", "december"),
)
_MONTHS = {
    spelling: str(number)
    for number, name in enumerate(_MONTH_NAMES, start=1)
    for spelling in (name, name[:3])
}
_MONTH = rf"(?P<month>{'|'.join(_MONTHS)})\.?"
_YEAR = r"(?P<year>\d{4})"
_DAY = r"(?P<day>\d\d?)"
_TIME = r"(?:[ T](?P<time>\d\d?:\d\d\S*?) ?(?P<suffix>am|pm|utc)?)?"
_PATTERNS = [
    re.compile(pattern + _TIME, re.ASCII | re.IGNORECASE)
    for pattern in (
        rf"{_YEAR}[-/.](?P<month>\d\d?)[-/.]{_DAY}",
        r"(?P<year>(?:19|20)\d\d)-(?P<month>0[1-9]|1[0-2])",
        rf"{_DAY}\.(?P<month>\d\d?)\.{_YEAR}",
        r"(?P<first>\d\d?)[-/](?P<second>\d\d?)[-/]" + _YEAR,
        rf"(?:{_DAY}[- ])?{_MONTH}[- ]{_YEAR}",
        rf"{_MONTH} {_DAY},? {_YEAR}",
    )
]
# Recognized, so that such a column is refused and not taken for categories.
_SHORT_YEAR = re.compile(
    rf"(?:\d\d?/\d\d?/|\d\d[-.]\d\d[-.]|(?:\d\d?-)?{_MONTH}-)\d\d{_TIME}", re.I
)


def has_date_type(cells: pa.Array) -> bool:
    return bool(pa.types.is_date(cells.type) or pa.types.is_timestamp(cells.type))


def looks_like_date(text: str, date_format: str | None) -> bool:
    if date_format is None and text.replace(".", "", 1).isdecimal():
        return False  # the common case, without trying each pattern
    if any(pattern.fullmatch(text) for pattern in (*_PATTERNS, _SHORT_YEAR)):
        return True
    return not math.isnan(parse_date(text, date_format, None))


def parse_dates(column: Column) -> FloatArray:
    """Return the values of column. Raises InputError for the first cell that is no date."""
    date_format, is_day_first = column.rules.date_format, column.notation.is_day_first
    if has_date_type(column.cells):
        seconds = _convert_typed_dates(column.cells)
    else:
        texts, codes = encode_texts(column)
        seconds = _parse_distinct_texts(texts, date_format, is_day_first)[codes]
        column.refuse_rows(
            np.isnan(seconds) & convert_to_numpy(texts.is_valid())[codes],
            "which is not a date, or is ambiguous about day, month or century. Pass "
            "--date-format to `prepare`, such as '%d/%m/%Y' or '%m/%d/%y'; if it means a missing "
            "value, --missing-value VALUE; if the column has no dates, --categorical COLUMN",
        )
    for text in list_missing_values(column.rules, column.name):
        if text[:1].isdigit():
            seconds[seconds == parse_date(text, date_format, is_day_first)] = np.nan
    return seconds


@functools.lru_cache(maxsize=1 << 15)  # each chunk has mostly the same dates
def parse_date(text: str, date_format: str | None, is_day_first: bool | None) -> float:
    """Return the seconds of text, or NaN. A time without a zone is in UTC."""
    if date_format is not None:
        with contextlib.suppress(ValueError, re.error):
            moment = datetime.strptime(text, date_format)
            # strptime lets fields be short, so it would read the amount 200011 as %Y%m%d.
            if not text.isdecimal() or moment.strftime(date_format) == text:
                return _convert_to_seconds(moment)
        is_day_first = None  # a guess must not override the stated order
    for pattern in _PATTERNS:
        if match := pattern.fullmatch(text):
            with contextlib.suppress(ValueError):
                return _convert_to_seconds(_build_datetime(match.groupdict(), is_day_first))
    return math.nan


def _build_datetime(fields: dict[str, str | None], is_day_first: bool | None) -> datetime:
    day, month = fields.get("day") or "1", fields.get("month")
    if month is None:
        if is_day_first is None:
            raise ValueError("the order of day and month is unknown")
        first, second = str(fields["first"]), str(fields["second"])
        day, month = (first, second) if is_day_first else (second, first)
    hour, _, rest = (fields["time"] or "0:00").partition(":")
    suffix = (fields["suffix"] or "").lower()
    if suffix in ("am", "pm"):
        hour = str(int(hour) % 12 + (12 if suffix == "pm" else 0))
    month = _MONTHS.get(month.lower(), month)
    return datetime.fromisoformat(f"{fields['year']}-{month:0>2}-{day:0>2}T{hour:0>2}:{rest}")


def _convert_to_seconds(moment: datetime) -> float:
    return moment.replace(microsecond=0, tzinfo=moment.tzinfo or UTC).timestamp()


def _parse_distinct_texts(
    texts: pa.Array, date_format: str | None, is_day_first: bool | None
) -> FloatArray:
    if date_format is None:
        for zone in (None, "UTC"):  # Arrow parses ISO 8601 either all without a zone or all with
            with contextlib.suppress(pa.ArrowInvalid):
                return _convert_typed_dates(texts.cast(pa.timestamp("us", zone)))
    return np.array(
        [parse_date(text or "", date_format, is_day_first) for text in texts.to_pylist()], float
    )


def _convert_typed_dates(cells: pa.Array) -> FloatArray:
    if pa.types.is_date(cells.type):
        cells = cells.cast(pa.timestamp("ms"))
    ticks = convert_to_numpy(cells.cast(pa.int64()).fill_null(0))
    seconds = ticks // _TICKS_PER_SECOND[cells.type.unit]
    return np.where(convert_to_numpy(cells.is_valid()), seconds, np.nan)
