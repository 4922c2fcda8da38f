"""The patterns of --date-format, and ISO times, independent of Python, locale and time zone.

The standard library's parsers accept other texts in each release. These read as Python 3.11 does
in the C locale, so every dataset of a frozen reader keeps its hash.
"""

import functools
import re
from datetime import UTC, date, datetime, timedelta, timezone

from exactring.ingest.values.unicode_forms import is_assigned

MONTH_NAMES = (
    *("january", "february", "march", "april", "may", "june", "july", "august"),
    *("september", "october", "november", "december"),
)
_WEEKDAY_NAMES = "monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"
NAMES_BY_DIRECTIVE = {
    "b": tuple(name[:3] for name in MONTH_NAMES),
    "B": MONTH_NAMES,
    "a": tuple(name[:3] for name in _WEEKDAY_NAMES),
    "A": _WEEKDAY_NAMES,
}
# In hours. Names of several zones, such as CST, IST and BST, are absent.
_ZONE_OFFSETS = {"utc": 0, "gmt": 0, "wet": 0, "west": 1, "cet": 1, "cest": 2, "eet": 2, "eest": 3}
_ZONE_OFFSETS |= {"est": -5, "edt": -4, "mst": -7, "mdt": -6, "pst": -8, "pdt": -7, "sast": 2}
_ZONE_OFFSETS |= {"hkt": 8, "jst": 9, "kst": 9, "aest": 10, "aedt": 11, "nzst": 12, "nzdt": 13}
_LOCALE_FORMATS = {"%c": "%a %b %d %H:%M:%S %Y", "%x": "%m/%d/%y", "%X": "%H:%M:%S"}
# %Z skips the name of a zone, and %K applies its offset.
_EXPANSIONS = _LOCALE_FORMATS | {"%D": "%m/%d/%y", "%F": "%Y-%m-%d", "%T": "%H:%M:%S"}
_EXPANSIONS |= {"%R": "%H:%M", "%e": "%d", "%h": "%b", "%Z": "%K"}
_UP_TO_12, _WEEK = "1[0-2]|0?[1-9]", r"5[0-3]|[0-4]?\d"
# Longer alternatives come first.
_FIELD_PATTERNS = {code: "|".join(names) for code, names in NAMES_BY_DIRECTIVE.items()} | {
    **dict.fromkeys("YG", r"\d{4}"),
    **dict.fromkeys("mI", _UP_TO_12),
    **dict.fromkeys("UW", _WEEK),
    "y": r"\d\d",
    "d": r"3[01]|[12]\d|[0 ]?[1-9]",
    "j": r"36[0-6]|3[0-5]\d|[12]\d\d|00[1-9]|0?[1-9]\d|0?[1-9]",
    "V": r"5[0-3]|[1-4]\d|0[1-9]|\d",
    "u": "[1-7]",
    "w": "[0-6]",
    "H": r"2[0-3]|[01]?\d",
    "M": r"[0-5]?\d",
    "S": r"6[01]|[0-5]?\d",
    "f": "[0-9]{1,6}",
    "p": "am|pm",
    "z": r"(?-i:Z)|[-+]\d\d:?[0-5]\d(?::?[0-5]\d(?:\.\d{1,6})?)?",
    "Z": "utc|gmt|[a-z]{2,4}t|msk|wib",
    "K": "|".join(_ZONE_OFFSETS),
}
_OFFSET = re.compile(r"([-+])(\d\d)(?:(:?)(\d\d)(?:\3(\d\d(?:\.\d+)?))?)?")
_FIRST_SHORT_YEAR, _DEFAULT_YEAR = 1969, 1900
_FIELD_NAMES = {"Y": "year", "m": "month", "d": "day", "H": "hour", "M": "minute", "S": "second"}
_FIELD_NAMES |= {"G": "iso_year", "V": "iso_week", "j": "day_of_year"}


def expand_date_format(date_format: str) -> str:
    """Replace each directive that stands for others, so that the rules for those apply to it."""
    return re.sub("%.", lambda code: _EXPANSIONS.get(code[0], code[0]), date_format)


def parse_pattern(text: str, date_format: str) -> datetime:
    """Like datetime.strptime. Raises ValueError also for an invalid date_format."""
    match = _compile_format(date_format).match(text)
    if match is None or match.end() < len(text) or not is_assigned(text):
        raise ValueError(f"{text!r} does not have the format {date_format!r}")
    groups = match.groupdict()
    fields = _convert_groups(groups)
    day = _find_day(fields)
    hour, minute, second = (fields.get(name, 0) for name in ("hour", "minute", "second"))
    microsecond, zone = int(groups.get("f", "").ljust(6, "0")), _parse_offset(groups.get("z", ""))
    if zone is None and "K" in groups:
        zone = timezone(timedelta(hours=_ZONE_OFFSETS[groups["K"].casefold()]))
    return datetime(day.year, day.month, day.day, hour, minute, second, microsecond, zone)


def format_digits(moment: datetime, date_format: str) -> str:
    """Like strftime for numeric directives. A year below 1000 has no leading zero."""
    years = {"%Y": str(moment.year), "%G": str(moment.isocalendar().year)}
    return moment.strftime(re.sub("%.", lambda code: years.get(code[0], code[0]), date_format))


def parse_iso_time(day: str, time: str, offset: str) -> datetime:
    """Return the whole seconds of 2024-1-31, 9:30 or 9:30:00.5, and Z, +01:00 or no offset."""
    year, month, day_of_month = map(int, day.split("-"))
    hour, minute, second, *_ = map(int, [*re.split("[:.,]", time)[:3], "0"])
    return datetime(year, month, day_of_month, hour, minute, second, 0, _parse_offset(offset))


@functools.lru_cache(maxsize=1 << 11)
def _compile_format(date_format: str) -> re.Pattern[str]:
    expanded = re.sub("%.", lambda code: _LOCALE_FORMATS.get(code[0], code[0]), date_format)
    parts = []
    for token in re.findall(r"%.?|\s+|.", expanded):
        if token[0] != "%":
            parts.append(r"\s+" if token.isspace() else re.escape(token))
        elif token == "%%":
            parts.append("%")
        elif (pattern := _FIELD_PATTERNS.get(token[1:])) is None:
            raise ValueError(f"{token!r} of {date_format!r} is no directive")
        elif (group := f"(?P<{token[1]}>{pattern})") in parts:
            raise ValueError(f"{date_format!r} has {token} twice")
        else:
            parts.append(group)
    return re.compile("".join(parts), re.IGNORECASE)


def _convert_groups(groups: dict[str, str]) -> dict[str, int]:
    """Of two directives for one field, the later one counts. Monday is weekday 0."""
    fields = {}
    for code, text in groups.items():
        if code in _FIELD_NAMES:
            fields[_FIELD_NAMES[code]] = int(text)
        elif code == "y":
            fields["year"] = _FIRST_SHORT_YEAR + (int(text) - _FIRST_SHORT_YEAR) % 100
        elif code == "I":
            fields["hour"] = int(text) % 12 + 12 * (groups.get("p", "").lower() == "pm")
        elif code in "bB":
            fields["month"] = NAMES_BY_DIRECTIVE[code].index(text.lower()) + 1
        elif code in "aA":
            fields["weekday"] = NAMES_BY_DIRECTIVE[code].index(text.lower())
        elif code in "uw":
            fields["weekday"] = (int(text) - 1) % 7
        elif code in "UW":
            fields["week"], fields["first_weekday"] = int(text), 6 if code == "U" else 0
    return fields


def _find_day(fields: dict[str, int]) -> date:
    year, weekday = fields.get("year", _DEFAULT_YEAR), fields.get("weekday")
    if "iso_year" in fields and "year" not in fields:
        if "iso_week" not in fields or weekday is None or "day_of_year" in fields:
            raise ValueError("%G needs %V and a weekday, and excludes %j")
    elif "iso_week" in fields and "week" not in fields:
        raise ValueError("%V needs %G instead of another year")
    new_year = date(year, 1, 1)
    if "day_of_year" in fields:
        return date.fromordinal(new_year.toordinal() + fields["day_of_year"] - 1)
    if weekday is not None and "week" in fields:
        # Week 0 has January 1, and week 1 is the first whole one. They may be the same.
        shift = fields["first_weekday"] - new_year.weekday()
        start = shift % 7 + 7 * (fields["week"] - 1) if fields["week"] else -(-shift % 7)
        offset = start + (weekday - fields["first_weekday"]) % 7
        return date.fromordinal(new_year.toordinal() + offset)
    if weekday is not None and "iso_week" in fields:
        first_monday = date.fromisocalendar(fields["iso_year"], 1, 1).toordinal()
        return date.fromordinal(first_monday + 7 * (fields["iso_week"] - 1) + weekday)
    return date(year, fields.get("month", 1), fields.get("day", 1))


def _parse_offset(text: str) -> timezone | None:
    if text in ("", "Z"):
        return UTC if text else None
    if (match := _OFFSET.fullmatch(text)) is None:
        raise ValueError(f"the offset {text!r} has a colon between only some of its fields")
    offset = timedelta(
        hours=int(match[2]), minutes=int(match[4] or 0), seconds=float(match[5] or 0)
    )
    return timezone(-offset if match[1] == "-" else offset)
