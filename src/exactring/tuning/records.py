"""Subsets of records in memory."""

import hashlib
from collections.abc import Iterator

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from exactring.datasets.manifest import TARGET_SCALE
from exactring.datasets.targets import TargetMatrix, sum_targets
from exactring.job.arrays import MASKED_TARGET, Batch, Bytes, Int64Array
from exactring.job.spec import DataSummary, TargetCounts


def draw_sort_keys(count: int) -> Int64Array:
    """Return random keys that do not depend on a library's random streams."""
    return np.frombuffer(hashlib.shake_128().digest(8 * count), "<i8")


def select_records(records: Batch, indices: Int64Array) -> Batch:
    return Batch._make(array.take(indices, axis=0) for array in records)


def view_targets(records: Batch) -> TargetMatrix:
    """One binary label is a matrix of one column."""
    labels = records.labels
    return labels if labels.ndim == 2 else labels[:, None] * np.uint16(TARGET_SCALE)


def split_by_target(records: Batch) -> Iterator[tuple[Int64Array, Bytes]]:
    """Yield each target's unmasked rows and their classes. A fraction is 1 above its mean."""
    for values in view_targets(records).T:
        rows = np.flatnonzero(values != MASKED_TARGET)
        mean = int(values[rows].sum(dtype=np.int64)) // max(1, len(rows))
        yield rows, (values[rows] > min(mean, TARGET_SCALE - 1)).astype(np.uint8)


def count_minority(labels: Bytes) -> int:
    return int(np.bincount(labels, minlength=2).min())


def summarize_records(data: DataSummary, records: Batch) -> DataSummary:
    """Return the summary of some records of the dataset of data."""
    targets = []
    for counts, (count, value_sum, weight_sum, weighted_sum) in zip(
        data.targets or [TargetCounts(record_count=0, positive_count=0)],
        sum_targets(records._replace(labels=view_targets(records))).tolist(),
        strict=True,
    ):
        sums = weight_sum - weighted_sum // TARGET_SCALE, weighted_sum // TARGET_SCALE
        counts = replace(counts, record_count=count, positive_count=value_sum // TARGET_SCALE)
        has_sums = counts.weight_sums or data.weight_sums
        targets.append(replace(counts, weight_sums=sums if has_sums else UNSET))
    data = replace(
        data, record_count=len(records.labels), excluded_ranges=(), excluded_records=UNSET
    )
    if data.targets:
        return replace(data, targets=tuple(targets))
    return replace(
        data, positive_count=targets[0].positive_count, weight_sums=targets[0].weight_sums
    )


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
