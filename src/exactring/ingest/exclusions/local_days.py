"""Days that a later export writes as midnight in a time zone, which in UTC may be the day before.

Exclusions compare instants in UTC. Only in a column that had whole days when they first applied is
such a cell the day that it names (journal/bug-new-local-midnight-escapes-exclusion.md).
"""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.stored_notation import CellReading
from exactring.ingest.exclusions.carried_exclusions import parse_valid_dates
from exactring.ingest.tables.arrow_types import SECONDS_PER_DAY, has_text_type
from exactring.ingest.tables.chunk import Column, Mask
from exactring.ingest.tables.values.numbers import FloatArray, match_pattern
from exactring.ingest.tables.values.text import has_date_type

_DAY, _TIME = CellReading(shape="day"), CellReading(shape="time")
_MIDNIGHT = r"^\s*(\d{4}-\d\d-\d\d)[T ]00:00(?::00(?:[.,]0+)?)? ?[-+]\d\d(?::?\d\d)?\s*$"
_DATE_START = r"^\s*\d{1,4}[-./ ]\w+[-./ ]\d"


def remove_midnight_offsets(column: Column) -> Column:
    """Return column with each midnight of a time zone as that of UTC, or itself if it has none."""
    cells = column.cells
    if pa.types.is_timestamp(cells.type) and cells.type.tz is not None:
        try:
            local = pc.local_timestamp(cells)
        except pa.ArrowInvalid:  # an unknown time zone
            return column
        is_midnight = pc.equal(local, pc.floor_temporal(local, unit="day"))
        days = pc.if_else(is_midnight, local.cast(cells.type), cells)
        return column if days.equals(cells) else replace(column, cells=days)
    if has_text_type(cells) and match_pattern(cells, _MIDNIGHT).any():
        return replace(column, cells=pc.replace_substring_regex(cells, _MIDNIGHT, r"\1"))
    return column


def restore_days(column: Column) -> Column:
    """Apply remove_midnight_offsets if an earlier dataset had only whole days in the column."""
    stored = column.notation.get_stored_readings(column.name)
    return remove_midnight_offsets(column) if _DAY in stored and _TIME not in stored else column


def list_day_readings(column: Column, seconds: FloatArray) -> list[CellReading]:
    """Return whether the cells with these seconds are whole days, unless that is stored."""
    if _is_decided(column):
        return []
    is_day = seconds[np.isfinite(seconds)] % SECONDS_PER_DAY == 0
    return [_DAY] * bool(is_day.any()) + [_TIME] * (not is_day.all())


def record_selected_days(column: Column, is_selected: Mask) -> None:
    """Record whether the dates that an exclusion selected are whole days, unless that is stored.

    A local midnight counts although it is not selected, or `rebuild` would select it.
    """
    notation, name = column.notation, column.name
    if _is_decided(column):
        return
    if remove_midnight_offsets(column) is not column:
        notation.record_selection(name, [_TIME])
    elif is_selected.any():
        selected = column.take_rows(np.flatnonzero(is_selected))
        cells = selected.cells
        has_dates = has_date_type(cells) or notation.get_kind(name) == "date"
        if has_dates or (has_text_type(cells) and match_pattern(cells, _DATE_START).any()):
            notation.record_selection(
                name, list_day_readings(selected, parse_valid_dates(selected))
            )


def _is_decided(column: Column) -> bool:
    return not {_DAY, _TIME}.isdisjoint(column.notation.get_stored_readings(column.name))
