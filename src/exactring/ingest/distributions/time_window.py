"""The first and last time of a dataset's included records, for each column of calendar time."""

from collections.abc import Sequence
from datetime import date, timedelta

import numpy as np

from exactring.datasets.manifest import NumericColumn, Preprocessing
from exactring.ingest.distributions.calendar_ranges import has_year_digits

_EPOCH = date(1970, 1, 1)


def describe_time_ranges(
    preprocessing: Preprocessing, extremes: Sequence[Sequence[float]]
) -> dict[str, tuple[str, str]]:
    """Return the first and the last value by column, unless all of its values are missing."""
    return {
        column.name: (format_column_value(column, minimum), format_column_value(column, maximum))
        for column, (minimum, maximum) in zip(preprocessing.numeric_columns, extremes, strict=True)
        if minimum <= maximum and (column.kind == "date" or has_year_digits(column))
    }


def format_column_value(column: NumericColumn, value: float) -> str:
    """Return value as an ISO date, as an exact integer, or with the digits of a float32."""
    if column.kind == "number":
        is_exact = value.is_integer() and abs(value) <= 2**53
        return np.format_float_positional(value if is_exact else np.float32(value), trim="-")
    try:
        return str(_EPOCH + timedelta(value // 1))
    except OverflowError:
        return "infinity" if value > 0 else "-infinity"
