"""The --date-format to suggest for values that no built-in spelling reads."""

import itertools
import math
import re
from collections.abc import Iterator

import numpy as np

from exactring.ingest.values.date_patterns import NAMES_BY_DIRECTIVE
from exactring.ingest.values.dates import (
    QUARTER_SPELLINGS,
    STRPTIME_EARLIEST_YEAR,
    DateRules,
    parse_date,
)

_DATE_FORMATS = (
    *(mark.join(order) for mark in "/-." for order in (("%d", "%m", "%Y"), ("%m", "%d", "%Y"))),
    *(mark.join(order) for mark in "/-." for order in (("%d", "%m", "%y"), ("%m", "%d", "%y"))),
    *("%y-%m-%d", "%d-%b-%y", "%d%b%y", "%d %b %y", "%b-%y", "%b %y", "%b%y", "%y-%b", "%m/%y"),
    *(
        "%m.%Y",
        "%Y.%m",
        "%m%Y",
        "%Y_%m",
        "%m_%Y",
        "%Y %m",
        "FY%Y",
        "FY%y",
        "FY %Y",
        "%qQ%y",
        "%yQ%q",
        "Q%q-%y",
    ),
    *("Q%q %y", "Q%q'%y", "Q%q/%y", "FY%y Q%q", "Q%q FY%y", "FY%Y Q%q", "Q%q FY%Y", "T%q %Y"),
)
_TIME_FORMATS = "", " %H:%M", " %H:%M:%S", " %I:%M %p", " %I:%M:%S %p"
_TOKEN = re.compile(r"\d\d?(?::\d\d){1,2}|\d+|[^\W\d_]+|.")
_QUARTER_WORD = re.compile(r"(?i)(?<![a-z])(q|qtr|t|kw|quart[a-z]*|trim[a-z]*)(?![a-z])|кв|季")
_DIRECTIVES_BY_DIGIT_COUNT = {
    4: ["%Y"],
    5: ["%m%Y"],
    6: ["%H%M%S", "%m%Y"],
    7: ["%d%m%Y", "%m%d%Y"],
    8: ["%Y%m%d", "%d%m%Y", "%m%d%Y"],
}
_MAX_CANDIDATE_COUNT = 1000
PLAUSIBLE_YEARS = range(1900, 2100)


def find_date_formats(values: list[str]) -> list[str]:
    """Return the patterns that read all values: usual ones, or else those of the first's shape."""

    def is_match(date_format: str) -> bool:
        rules = DateRules((date_format,), STRPTIME_EARLIEST_YEAR)
        return all(_is_plausible_date(text, rules) for text in values)

    if not values:
        return []
    candidates = ((item + time_format for time_format in _TIME_FORMATS) for item in _DATE_FORMATS)
    usual = [found for items in candidates if (found := next(filter(is_match, items), None))]
    return usual or list(filter(is_match, _derive_formats(values[0])))


def _is_plausible_date(text: str, rules: DateRules) -> bool:
    """A spreadsheet's day number 43831 is not April 3831."""
    is_date = math.isfinite(seconds := parse_date(text, rules))
    if not (is_date and text.isdecimal()):
        return is_date
    return np.datetime64(int(seconds), "s").item().year in (*PLAUSIBLE_YEARS, 9999)


def _derive_formats(text: str) -> Iterator[str]:
    """Yield each reading of the tokens of text as a quarter, a month or a day of a year."""
    is_quarter = (
        bool(_QUARTER_WORD.search(text)) and ":" not in text and len(re.findall(r"\d", text)) < 8
    )
    choices = (_list_directives(token, is_quarter) for token in _TOKEN.findall(text))
    for parts in itertools.islice(itertools.product(*choices), _MAX_CANDIDATE_COUNT):
        date_format = "".join(parts)
        fields = re.sub("[bB]", "m", "".join(re.findall("%([YymbBdq])", date_format)))
        if "".join(sorted(fields.lower())) in ("qy", "my", "dmy"):
            yield date_format


def _list_directives(token: str, is_quarter: bool) -> list[str]:
    if len(token) > 1 and ":" in token:
        return [":".join(("%H", "%M", "%S")[: token.count(":") + 1])]
    if token.isdecimal() and len(token) <= 2:
        return ["%y", *(["%q", "0%q"] if is_quarter else ["%m", "%d"])]
    if token.isdecimal():
        return _DIRECTIVES_BY_DIGIT_COUNT.get(len(token), [token]) + [token] * (int(token) == 0)
    names = NAMES_BY_DIRECTIVE | {"q": tuple(itertools.chain(*QUARTER_SPELLINGS))}
    codes = [f"%{code}" for code in names if token.lower() in names[code]]
    return codes or [token.replace("%", "%%")]
