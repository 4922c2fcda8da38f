"""The categories that a stored exclusion of dates names. Both are hashed, but days are few."""

from datetime import date, timedelta

import numpy as np

from exactring.datasets.stored_exclusions import StoredExclusion
from exactring.ingest.exclusions.carried_exclusions import (
    StoredMatcher,
    format_date_tokens,
    hash_column_keys,
)
from exactring.ingest.tables.arrow_types import SECONDS_PER_DAY

_DAYS = np.arange("1900-01-01", "2200-01-01", dtype="datetime64[D]")
_USUAL_FORMATS = "%Y-%m-%d", "%Y/%m/%d", "%d.%m.%Y", "%Y-%m", "%YQ%q", "%Y-Q%q"
_ORDER_FORMATS = {"day-first": ("%d/%m/%Y",), "month-first": ("%m/%d/%Y",)}


def list_date_spellings(
    exclusion: StoredExclusion, formats: tuple[str, ...], order: str | None
) -> list[str]:
    """Return the days and whole periods of exclusion, in formats or else the usual ones."""
    seconds = _DAYS.astype(np.float64) * SECONDS_PER_DAY
    tokens = format_date_tokens(seconds, np.ones(len(seconds), np.bool_))
    is_excluded = StoredMatcher(exclusion).match_hashes(hash_column_keys(exclusion.column, tokens))
    days: set[date] = set(_DAYS[is_excluded].tolist())
    neighbours = {day + timedelta(offset) for day in days for offset in (-1, 1)} - days
    spellings: set[str] = set()
    if formats and "%Y-%d-%m" not in formats:  # an ISO date stays valid beside other patterns
        formats = (*formats, "%Y-%m-%d")
    for item in formats or (*_USUAL_FORMATS, *_ORDER_FORMATS.get(order or "", ())):
        spellings |= _format_days(days, item) - _format_days(neighbours, item)
    return sorted(spellings)


def _format_days(days: set[date], date_format: str) -> set[str]:
    return {day.strftime(date_format.replace("%q", str((day.month + 2) // 3))) for day in days}
