"""The record of whether a column had whole days, on which restore_days depends."""

import numpy as np

from exactring.compat.readers.exclusions.carried_exclusions import parse_valid_dates
from exactring.compat.readers.exclusions.local_days import (
    DAY_READING,
    TIME_READING,
)
from exactring.compat.readers.version_rules import (
    get_frozen_notation,
)
from exactring.datasets.stored_notation import CellReading
from exactring.ingest.sources.arrow_types import SECONDS_PER_DAY, has_text_type
from exactring.ingest.sources.chunk import Column
from exactring.ingest.values.numbers import FloatArray, match_pattern
from exactring.ingest.values.text import has_date_type

_DATE_START = r"^\s*\d{4}-\d\d-\d\d(?:[T ]|$)"


def list_day_readings(column: Column, seconds: FloatArray) -> list[CellReading]:
    """Return whether the cells with these seconds are whole days, unless that is stored."""
    if _is_decided(column):
        return []
    is_day = seconds[np.isfinite(seconds)] % SECONDS_PER_DAY == 0
    return [DAY_READING] * bool(is_day.any()) + [TIME_READING] * (not is_day.all())


def record_days(column: Column) -> None:
    """Record whether the dates of column are whole days, unless that is stored."""
    if _is_decided(column):
        return
    if not (has_date_type(column.cells) or column.notation.get_kind(column.name) == "date"):
        if not has_text_type(column.cells):
            return
        column = column.take_rows(np.flatnonzero(match_pattern(column.cells, _DATE_START)))
    if len(column.cells) > 0:
        readings = list_day_readings(column, parse_valid_dates(column))
        get_frozen_notation(column.notation).record_selection(column.name, readings)


def _is_decided(column: Column) -> bool:
    return not {DAY_READING, TIME_READING}.isdisjoint(
        get_frozen_notation(column.notation).get_stored_readings(column.name)
    )
