"""Counting the values of new rows that training never saw, and refusing far too many."""

import math
import threading
from collections.abc import Sequence

import numpy as np

from exactring.data.manifest import (
    MISSING_CATEGORY,
    OTHER_CATEGORY,
    CategoricalColumn,
    NumericColumn,
    Preprocessing,
)
from exactring.errors import InputError
from exactring.ingest.features import Float32Array
from exactring.ingest.options import normalize_name
from exactring.ingest.tables.request import build_missing_column_error
from exactring.ingest.tables.sources import Warn
from exactring.job.arrays import Int32Array

_MIN_DATE_MARGIN_DAYS = 366
_MIN_REFUSED_COUNT = 10  # a few rows, such as one application, may all have a new key
_MAX_SUMMED_ROW_COUNT = 256  # above it, a count_nonzero call for each column is faster
_MAX_CHECKED_SHARE = 0.9  # above it, most values were unknown in training too


class UnknownValues:
    """allowed_names are the columns of --allow-unknown; None allows all. Thread-safe.

    template is an instance for the same preprocessing, whose ranges are reused.
    """

    def __init__(
        self,
        preprocessing: Preprocessing,
        allowed_names: Sequence[str] | None,
        template: "UnknownValues | None" = None,
    ) -> None:
        self._columns: tuple[NumericColumn | CategoricalColumn, ...] = (
            *preprocessing.numeric_columns,
            *preprocessing.categorical_columns,
        )
        names = [preprocessing.label, *preprocessing.list_feature_names()]
        if isinstance(allowed_names, str):
            raise InputError(f"allow_unknown = {allowed_names!r} must not be a single string")
        for name in allowed_names or ():
            if normalize_name(name) not in names:
                source_name = "--allow-unknown: the model"
                raise build_missing_column_error(source_name, name, {n: n for n in names})
        self._allowed_names = set(
            map(normalize_name, names if allowed_names is None else allowed_names)
        )
        labels = preprocessing.negative_labels
        allows_labels = preprocessing.label in map(normalize_name, allowed_names or ())
        self.negative_labels = labels if isinstance(labels, tuple) and not allows_labels else None
        self._ranges: Float32Array = (
            _compute_known_ranges(preprocessing) if template is None else template._ranges
        )
        self._counts = np.zeros((2, len(self._columns)), np.int64)  # unknown, and not missing
        self._row_count = 0
        self._lock = threading.Lock()

    def add_rows(self, values: Float32Array, categories: Int32Array) -> None:
        """values is indexed by column and row, and categories by row and column."""
        is_outside = (values < self._ranges[:, :1]) | (values > self._ranges[:, 1:])
        masks = (
            is_outside,
            categories.T == OTHER_CATEGORY,
            ~np.isnan(values),
            categories.T != MISSING_CATEGORY,
        )
        if len(categories) <= _MAX_SUMMED_ROW_COUNT:
            counts = np.concatenate(masks).sum(axis=1)
        else:
            counts = np.array([np.count_nonzero(row) for mask in masks for row in mask])
        with self._lock:
            self._counts += np.reshape(counts, (2, -1))
            self._row_count += len(categories)

    def check_counts(self, warn: Warn) -> None:
        """Report each column's count, and raise InputError for those far above training's."""
        problems = []
        for column, (count, total) in zip(self._columns, self._counts.T.tolist(), strict=True):
            if total == 0 and self._row_count >= _MIN_REFUSED_COUNT:
                warn(f"column {column.name!r}: all {self._row_count} values are missing")
            if count == 0:
                continue
            state = (
                "outside the range of training"
                if isinstance(column, NumericColumn)
                else "unknown keys"
            )
            message = f"column {column.name!r}: {count} of {total} values are {state}"
            message += f" ({count / total:.1%})"
            if isinstance(column.unknown_share, float):
                message += f"; training expects {column.unknown_share:.1%}"
            if column.name not in self._allowed_names and _is_excessive(column, count, total):
                problems.append(message)
            else:
                warn(message)
        if problems:
            raise InputError(
                f"{'. '.join(problems)}. Check the spelling, type and unit against the training "
                "files, or pass --allow-unknown COLUMN"
            )


def _compute_known_ranges(preprocessing: Preprocessing) -> Float32Array:
    ranges = [_get_known_range(column) for column in preprocessing.numeric_columns]
    return np.array(ranges, np.float32).reshape(-1, 2)


def _get_known_range(column: NumericColumn) -> tuple[float, float]:
    """New rows are usually later than all of training, so dates get a margin of their span."""
    low, high = column.value_range or (-math.inf, math.inf)
    margin = max(_MIN_DATE_MARGIN_DAYS, high - low) if column.kind == "date" else 0
    limit = float(np.finfo(np.float32).max)
    return max(low - margin, -limit), min(high + margin, limit)


def _is_excessive(column: NumericColumn | CategoricalColumn, count: int, total: int) -> bool:
    share = column.unknown_share
    if not isinstance(share, float) or share > _MAX_CHECKED_SHARE:  # format 1 stores no share
        return False
    limit = min(2 * share + 0.2, (1 + share) / 2)
    # The square root is at least two standard deviations of the count.
    return count >= _MIN_REFUSED_COUNT and count > limit * total + math.sqrt(total)
