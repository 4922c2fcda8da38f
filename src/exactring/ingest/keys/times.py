"""The canonical texts of days and instants, which sort in the order of time."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.ingest.sources.arrow_types import SECONDS_PER_DAY, has_text_type
from exactring.ingest.sources.chunk import CellError, Column, convert_to_mask, convert_to_numpy
from exactring.ingest.values.dates import parse_dates
from exactring.ingest.values.keys import parse_second_fractions
from exactring.ingest.values.numbers import FloatArray
from exactring.ingest.values.text import build_text_array, convert_typed_dates

DAY_LENGTH, SECOND_LENGTH = len("2020-03-15"), len("2020-03-15 10:30:00")
_OFFSET = r":\d\d[^-+]*(?P<sign>[-+])(?P<hours>\d\d):?(?P<minutes>\d\d)?\s*$"
_POINT = pa.scalar(".", pa.large_string())


def format_times(column: Column, has_days: bool = False, is_rebuild: bool = False) -> pa.Array:
    """Return each cell's time in UTC. Raises CellError for a cell that is no date.

    With has_days, a local midnight is the start of its day in UTC, and another time does not fit.
    With is_rebuild, `prepare` has checked that, perhaps with another time zone database. So a time
    is the nearest local midnight, which no revision of an offset by under 12 hours changes.
    """
    seconds, fractions = parse_dates(column), parse_second_fractions(column)
    finite_seconds, offsets = np.nan_to_num(seconds, posinf=0, neginf=0), _parse_offsets(column)
    if has_days and is_rebuild and _has_named_zone(column.cells):
        days = np.round((finite_seconds + offsets) / SECONDS_PER_DAY)
        is_utc_midnight = finite_seconds % SECONDS_PER_DAY == 0
        finite_seconds = np.where(is_utc_midnight, finite_seconds, days * SECONDS_PER_DAY)
    elif has_days:
        is_local_midnight = (finite_seconds + offsets) % SECONDS_PER_DAY == 0
        finite_seconds = finite_seconds + offsets * is_local_midnight
        has_time = (finite_seconds % SECONDS_PER_DAY != 0) | convert_to_mask(fractions.is_valid())
        column.refuse_rows(
            has_time & np.isfinite(seconds),
            "a time, but the keys of earlier datasets are days. Export days, or pass "
            f"--allow-unmatched {column.name} to read this dataset's keys as instants",
        )
    stamps = pa.array(finite_seconds.astype("datetime64[s]"), mask=~np.isfinite(seconds))
    times = stamps.cast(pa.large_string())
    times = pc.coalesce(pc.binary_join_element_wise(times, fractions, _POINT), times)
    is_infinite = np.isinf(seconds)
    infinities = build_text_array(np.where(seconds[is_infinite] > 0, "infinity", "-infinity"))
    return pc.replace_with_mask(times, is_infinite, infinities)


def shorten_midnights(times: pa.Array) -> pa.Array:
    """Data frames store a day as its midnight, so that is the same key."""
    return pc.replace_substring_regex(times, " 00:00:00$", "")


def list_local_days(column: Column) -> pa.Array:
    """Return each cell's day in its own time zone, or null if that is its day in UTC."""
    if not (offsets := _parse_offsets(column)).any():
        return pa.nulls(len(offsets), pa.large_string())
    seconds = parse_dates(column)
    finite_seconds = np.nan_to_num(seconds, posinf=0, neginf=0)
    days = (finite_seconds + offsets) // SECONDS_PER_DAY
    is_same = (days == finite_seconds // SECONDS_PER_DAY) | ~np.isfinite(seconds)
    return pa.array(days.astype("datetime64[D]"), mask=is_same).cast(pa.large_string())


def mark_instants(times: pa.Array) -> pa.Array:
    """Return times with a fraction, because a time without one stands for its whole second."""
    return pc.replace_substring_regex(times, r"(:\d\d)$", r"\1.0")


def format_time_forms(texts: pa.Array) -> pa.Array:
    """Return the form that a digest table has for each day, second or marked instant."""
    texts = pc.if_else(pc.ends_with(texts, "infinity"), None, texts)
    seconds = pc.utf8_replace_slice(texts, SECOND_LENGTH, SECOND_LENGTH, " 00:00:00")
    seconds = pc.utf8_slice_codeunits(seconds, 0, SECOND_LENGTH)
    stamps = pc.strptime(seconds, "%Y-%m-%d %H:%M:%S", "s", error_is_null=True)
    bits = stamps.cast(pa.int64()).cast(pa.float64()).view(pa.int64()).cast(pa.large_string())
    is_day = pc.equal(pc.binary_length(texts), DAY_LENGTH)
    day, time, empty = build_text_array(["day8 ", "time8 ", ""])
    fractions = pc.utf8_slice_codeunits(texts, SECOND_LENGTH, 2 * SECOND_LENGTH)
    return pc.binary_join_element_wise(pc.if_else(is_day, day, time), bits, fractions, empty)


def remove_offsets(texts: pa.Array) -> pa.Array:
    return pc.replace_substring_regex(texts, r"(:\d\d(?:[.,]\d+)?) ?[-+]\d\d(?::?\d\d)?$", r"\1")


def _has_named_zone(cells: pa.Array) -> bool:
    return bool(pa.types.is_timestamp(cells.type) and cells.type.tz not in (None, "UTC"))


def _parse_offsets(column: Column) -> FloatArray:
    """Return the seconds by which each cell's time zone is ahead of UTC."""
    cells = column.cells
    if _has_named_zone(cells):
        try:
            local_seconds = convert_typed_dates(pc.local_timestamp(cells))
        except pa.ArrowInvalid as error:
            raise CellError(
                f"{column.describe_row(0)}: column {column.spelling!r} has the unknown time zone "
                f"{cells.type.tz!r}; install the time zone database, or export the times in UTC",
                column.name,
            ) from error
        with np.errstate(invalid="ignore"):
            return np.nan_to_num(local_seconds - convert_typed_dates(cells), posinf=0, neginf=0)
    if not has_text_type(cells):
        return np.zeros(len(cells))
    sign, *fields = (item.fill_null("") for item in pc.extract_regex(cells, _OFFSET).flatten())
    hours, minutes = (convert_to_numpy(pc.utf8_lpad(x, 1, "0").cast(pa.float64())) for x in fields)
    offsets: FloatArray = 3600 * hours + 60 * minutes
    return np.where(convert_to_mask(pc.equal(sign, "-")), -offsets, offsets)
