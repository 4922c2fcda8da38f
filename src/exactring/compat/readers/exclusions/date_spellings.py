"""The texts that a stored exclusion of dates names. Both are hashed, but days are few."""

import functools
import re
from datetime import date, timedelta

import numpy as np
import pyarrow as pa

from exactring.compat.readers.exclusions.carried_exclusions import (
    StoredMatcher,
    format_date_tokens,
    hash_column_keys,
)
from exactring.datasets.stored_exclusions import StoredExclusion
from exactring.ingest.sources.arrow_types import SECONDS_PER_DAY
from exactring.ingest.values.text import build_text_array

_DAYS = np.arange("1900-01-01", "2200-01-01", dtype="datetime64[D]")
_USUAL_FORMATS = "%Y-%m-%d", "%Y/%m/%d", "%d.%m.%Y", "%Y-%m", "%YQ%q", "%Y-Q%q"
_ORDER_FORMATS = {"day-first": ("%d/%m/%Y",), "month-first": ("%m/%d/%Y",)}
_OTHER_FORMATS = (
    *("%d/%m/%Y", "%m/%d/%Y", "%-d/%-m/%Y", "%-m/%-d/%Y", "%d-%m-%Y", "%m-%d-%Y", "%-d.%-m.%Y"),
    *("%d-%b-%Y", "%d %b %Y", "%d%b%Y", "%b %-d, %Y", "%Y/%m", "%m/%Y", "%b-%Y", "%b %Y", "Q%q %Y"),
)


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


@functools.lru_cache(maxsize=1 << 6)
def find_date_texts(exclusion: StoredExclusion, formats: tuple[str, ...]) -> tuple[str, ...]:
    """Return the days and periods, in formats or the usual ones, that exclusion has as texts."""
    matcher, found = StoredMatcher(exclusion), set[str]()
    for item in {*formats, *_USUAL_FORMATS, *_OTHER_FORMATS}:
        if not re.search("%[HIc]", item):
            texts = _format_all_days(item)
            is_excluded = matcher.match_hashes(hash_column_keys(exclusion.column, texts))
            found.update(texts.filter(is_excluded).to_pylist())
    return tuple(sorted(found))


@functools.cache
def _format_all_days(date_format: str) -> pa.Array:
    """Return the texts of all days, also in upper case."""
    days = _DAYS if re.search("%-?[djUVW]", date_format) else _DAYS.astype("datetime64[M]")
    texts = _format_days(set(days.tolist()), date_format)
    return build_text_array(texts | set(map(str.upper, texts)))


def _format_days(days: set[date], date_format: str) -> set[str]:
    return {day.strftime(date_format.replace("%q", str((day.month + 2) // 3))) for day in days}
