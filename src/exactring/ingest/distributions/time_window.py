"""The first and last time of a dataset's included records, for each column of calendar time."""

from datetime import date, timedelta

import numpy as np

from exactring.datasets.manifest import NumericColumn, Preprocessing
from exactring.datasets.stored_distributions import ValueSummary
from exactring.ingest.distributions.calendar_ranges import has_year_digits

_EPOCH = date(1970, 1, 1)


def describe_time_ranges(
    preprocessing: Preprocessing, values: dict[str, ValueSummary]
) -> dict[str, tuple[str, str]]:
    """Return the first and the last value by column, unless all of its values are missing."""
    return {
        column.name: (
            format_column_value(column, summary.minimum),
            format_column_value(column, summary.maximum),
        )
        for column in preprocessing.numeric_columns
        if (summary := values.get(column.name))
        and (column.kind == "date" or has_year_digits(column))
    }


def format_column_value(column: NumericColumn, value: float) -> str:
    """Return a float32 value of column as an ISO date, or with its significant digits."""
    if column.kind == "number":
        return np.format_float_positional(np.float32(value), trim="-")
    try:
        return str(_EPOCH + timedelta(value // 1))
    except OverflowError:
        return "infinity" if value > 0 else "-infinity"
