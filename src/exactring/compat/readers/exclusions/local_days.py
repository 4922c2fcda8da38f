"""Days that a later export writes as midnight in a time zone, which in UTC may be the day before.

Exclusions compare instants in UTC. Only in a column that had whole days when they first applied is
such a cell the day that it names (journal/bugs/new-local-midnight-escapes-exclusion.md).
"""

from dataclasses import replace

import pyarrow as pa
import pyarrow.compute as pc

from exactring.compat.readers.version_rules import (
    get_frozen_notation,
)
from exactring.datasets.stored_notation import CellReading
from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.chunk import Column
from exactring.ingest.values.numbers import match_pattern

DAY_READING, TIME_READING = CellReading(shape="day"), CellReading(shape="time")
ZONED_TIME = r"(?i):\d\d.*(?:z|utc|gmt|[-+]\d\d)"
_MIDNIGHT = r"^\s*(\d{4}-\d\d-\d\d)[T ]00:00(?::00(?:[.,]0+)?)? ?[-+]\d\d(?::?\d\d)?\s*$"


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
    stored = get_frozen_notation(column.notation).get_stored_readings(column.name)
    has_only_days = DAY_READING in stored and TIME_READING not in stored
    return remove_midnight_offsets(column) if has_only_days else column
