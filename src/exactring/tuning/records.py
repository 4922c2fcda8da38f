"""Subsets of records in memory."""

import hashlib

import numpy as np
from msgspec.structs import replace

from exactring.job.arrays import Batch, Int64Array
from exactring.job.spec import DataSummary


def draw_sort_keys(count: int) -> Int64Array:
    """Return random keys that do not depend on a library's random streams."""
    return np.frombuffer(hashlib.shake_128().digest(8 * count), "<i8")


def select_records(records: Batch, indices: Int64Array) -> Batch:
    return Batch._make(array.take(indices, axis=0) for array in records)


def select_columns(records: Batch, indices: Int64Array) -> Batch:
    """indices are sorted, and count the numeric columns first."""
    numeric, categorical = _split_indices(indices, records.levels.shape[1])
    return records._replace(
        levels=records.levels.take(numeric, axis=1),
        categories=records.categories.take(categorical, axis=1),
    )


def summarize_columns(data: DataSummary, indices: Int64Array) -> DataSummary:
    """Return the summary of the records that select_columns returns."""
    numeric, categorical = _split_indices(indices, data.numeric_column_count)
    return replace(
        data,
        numeric_column_count=len(numeric),
        categorical_names=tuple(data.categorical_names[i] for i in categorical),
        categorical_cardinalities=tuple(data.categorical_cardinalities[i] for i in categorical),
    )


def _split_indices(indices: Int64Array, numeric_count: int) -> tuple[Int64Array, Int64Array]:
    return indices[indices < numeric_count], indices[indices >= numeric_count] - numeric_count
