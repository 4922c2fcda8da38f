"""The record of whether a column had whole days, on which restore_days depends."""

import numpy as np

from exactring.datasets.stored_notation import CellReading
from exactring.ingest.exclusions.carried_exclusions import parse_valid_dates
from exactring.ingest.exclusions.local_days import (
    DAY_READING,
    TIME_READING,
    remove_midnight_offsets,
)
from exactring.ingest.tables.arrow_types import SECONDS_PER_DAY, has_text_type
from exactring.ingest.tables.chunk import Column, Mask
from exactring.ingest.tables.values.numbers import FloatArray, match_pattern
from exactring.ingest.tables.values.text import has_date_type

_DATE_START = r"^\s*\d{1,4}[-./ ]\w+[-./ ]\d"


def list_day_readings(column: Column, seconds: FloatArray) -> list[CellReading]:
    """Return whether the cells with these seconds are whole days, unless that is stored."""
    if _is_decided(column):
        return []
    is_day = seconds[np.isfinite(seconds)] % SECONDS_PER_DAY == 0
    return [DAY_READING] * bool(is_day.any()) + [TIME_READING] * (not is_day.all())


def record_selected_days(column: Column, is_selected: Mask) -> None:
    """Record whether the dates that an exclusion selected are whole days, unless that is stored.

    A local midnight counts although it is not selected, or `rebuild` would select it.
    """
    notation, name = column.notation, column.name
    if _is_decided(column):
        return
    if remove_midnight_offsets(column) is not column:
        notation.record_selection(name, [TIME_READING])
    elif is_selected.any():
        selected = column.take_rows(np.flatnonzero(is_selected))
        cells = selected.cells
        has_dates = has_date_type(cells) or notation.get_kind(name) == "date"
        if has_dates or (has_text_type(cells) and match_pattern(cells, _DATE_START).any()):
            notation.record_selection(
                name, list_day_readings(selected, parse_valid_dates(selected))
            )


def _is_decided(column: Column) -> bool:
    return not {DAY_READING, TIME_READING}.isdisjoint(
        column.notation.get_stored_readings(column.name)
    )
