"""Recognizing columns of calendar time, whose new values are expected after those of training."""

import re
from collections.abc import Iterable

from exactring.datasets.manifest import NumericColumn
from exactring.ingest.sources.arrow_types import SECONDS_PER_DAY

_DAYS_PER_YEAR = 365.25
_EARLIEST_YEAR, _LATEST_YEAR = 1900, 2100
_EARLIEST_RECENT_YEAR = 1985  # of counts since an epoch; earlier ones look like small amounts
_LATEST_RECENT_YEAR = 2060
# Each is the year of the value 0, and the increase in one year.
_DIGIT_SCALES = [(0, 10.0**digit_count) for digit_count in (0, 1, 2, 3, 4, 6, 8, 10)]  # YYYY...
_EPOCH_SCALES = [
    (0, 4),  # 4 * year + quarter
    (0, 12),
    *((year, _DAYS_PER_YEAR) for year in (1970, 1960, 1900, 1, -4712)),  # Unix, SAS, Excel, ...
    *((1970, _DAYS_PER_YEAR * SECONDS_PER_DAY * 1000.0**power) for power in range(4)),
    *((1960, _DAYS_PER_YEAR * SECONDS_PER_DAY * 1000.0**power) for power in range(2)),
]
_PERIOD_KEY = re.compile(
    r"(?i)(?:[a-z]{0,9}|[hqw]\d\d?|\d\d?[-/. ](?:\d\d?|[a-z]{3,9})|\d\d?)[-/._ ]?(?:19|20)\d\d"
    r"|(?:19|20)\d\d[-/._ ]?(?:[hqmw]?\d\d?|[a-z]{3,9})(?:[-/._ ]?\d\d?)?(?:[ T][\d:.]+)?"
    r"|fy\d\d[-/._ ]?[hq]\d"
)


def find_year_length(column: NumericColumn) -> float | None:
    """Return how much the column's values grow in one year, or None if it is not calendar time.

    A column of numbers counts if all of training is a plausible time in one common encoding, such
    as 2021, 202103, 20210331, an Excel serial number or Unix seconds.
    """
    if column.kind == "date":
        return _DAYS_PER_YEAR
    return find_range_year_length(*column.value_range) if column.value_range else None


def find_range_year_length(low: float, high: float) -> float | None:
    """Like find_year_length, for the numbers from low to high."""
    for scales, earliest_year, latest_year in (
        (_DIGIT_SCALES, _EARLIEST_YEAR, _LATEST_YEAR),
        (_EPOCH_SCALES, _EARLIEST_RECENT_YEAR, _LATEST_RECENT_YEAR),
    ):
        for epoch_year, length in scales:
            first_year, last_year = epoch_year + low / length, epoch_year + high / length
            if earliest_year <= first_year and last_year <= latest_year:
                return length
    return None


def has_year_digits(column: NumericColumn) -> bool:
    """Return whether all of a number column's training values are like 2021, 202103 or 20210331."""
    return (0, find_year_length(column)) in _DIGIT_SCALES


def are_period_keys(keys: Iterable[str]) -> bool:
    """Return whether each key is a date or a period, such as 2021, 2021Q3 or Mar-2021."""
    return all(map(_PERIOD_KEY.fullmatch, keys))
