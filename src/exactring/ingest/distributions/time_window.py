"""The first and last time of a dataset's included records, for each column of calendar time."""

import threading
from datetime import date, timedelta

import numpy as np

from exactring.datasets.manifest import NumericColumn, Preprocessing
from exactring.ingest.distributions.calendar_ranges import has_year_digits
from exactring.ingest.features import Features
from exactring.job.arrays import Batch

_EPOCH = date(1970, 1, 1)


class TimeWindow:
    """Thread-safe. Reused preprocessing has the ranges of an earlier dataset, so this measures."""

    STATE_FIELDS = "_minima", "_maxima"  # what a checkpoint of `prepare` keeps

    def __init__(self, preprocessing: Preprocessing) -> None:
        self._columns = {
            index: column
            for index, column in enumerate(preprocessing.numeric_columns)
            if column.kind == "date" or has_year_digits(column)
        }
        self._minima, self._maxima = np.full((2, len(self._columns)), np.nan, np.float32)
        self._lock = threading.Lock()

    def add_rows(self, features: Features, batch: Batch) -> None:
        if self._columns and len(batch.levels) > 0:
            values = features.values[list(self._columns)]
            minima, maxima = np.fmin.reduce(values, axis=1), np.fmax.reduce(values, axis=1)
            with self._lock:
                self._minima = np.fmin(self._minima, minima)
                self._maxima = np.fmax(self._maxima, maxima)

    def describe_ranges(self) -> dict[str, tuple[str, str]]:
        """Return the first and the last value by column, unless all of its values are missing."""
        return {
            column.name: (format_column_value(column, low), format_column_value(column, high))
            for column, low, high in zip(
                self._columns.values(), self._minima.tolist(), self._maxima.tolist(), strict=True
            )
            if low <= high
        }


def format_column_value(column: NumericColumn, value: float) -> str:
    """Return a float32 value of column as an ISO date, or with its significant digits."""
    if column.kind == "number":
        return np.format_float_positional(np.float32(value), trim="-")
    try:
        return str(_EPOCH + timedelta(value // 1))
    except OverflowError:
        return "infinity" if value > 0 else "-infinity"
