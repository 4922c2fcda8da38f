"""The applicant that reason codes compare a row with (journal/reason-codes.md)."""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from exactring.datasets.batches import allocate_batch
from exactring.datasets.manifest import (
    MISSING_CATEGORY,
    RESERVED_CATEGORY_COUNT,
    CategoricalColumn,
    Preprocessing,
)
from exactring.ingest.distributions.histograms import MISSING_BIN, RARE_KEY_BIN, ColumnHistograms
from exactring.ingest.distributions.training_statistics import RARE_KEY_SAMPLE_COUNT
from exactring.job.arrays import MISSING_LEVEL, Batch, Int64Array
from exactring.job.layout import INT8_LIMIT
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.formats import LOGIT_FRACTION
from exactring.numerics.model.inference import Predictor
from exactring.scoring.target_outputs import compute_prediction_logits

# An eighth in log odds. A smaller effect must not turn the typical value into a reason.
MIN_MATERIAL_EFFECT = 1 << LOGIT_FRACTION - 3


class Baseline(NamedTuple):
    row: Batch  # its values stand in for the columns outside a coalition
    # By target and column: the logit of training's average value minus that of row
    mean_effects: Int64Array


class _KeyWeights(NamedTuple):
    categories: Int64Array
    weights: Int64Array  # proportional to their counts in training
    typical_key: int


def build_baseline(
    predictor: Predictor,
    preprocessing: Preprocessing,
    histograms: ColumnHistograms | None,
    pool: ThreadPool,
) -> Baseline:
    """Return the typical row of training, and the material differences of its values from average.

    Without histograms, the row is estimated from preprocessing and the model.
    """
    if histograms is None:
        return _estimate_baseline(predictor, preprocessing, pool)
    numeric_count = histograms.numeric_count
    row = allocate_batch(1, numeric_count, len(preprocessing.categorical_columns))
    row.levels[0] = list(map(_find_typical_level, histograms.counts[:numeric_count]))
    level_weights = [
        (np.flatnonzero(counts) + MISSING_LEVEL, counts[counts > 0])
        for counts in histograms.counts[:numeric_count]
    ]
    key_weights = [
        _compute_key_weights(column, counts, histograms.rare_keys.get(column.name))
        for column, counts in zip(
            preprocessing.categorical_columns, histograms.counts[numeric_count:], strict=True
        )
    ]
    row.categories[0] = [item.typical_key for item in key_weights]
    mean_effects = np.zeros((predictor.layout.target_count, len(histograms.counts)), np.int64)
    for column, (values, weights) in enumerate([*level_weights, *(k[:2] for k in key_weights)]):
        effects = _compute_effects(predictor, preprocessing, row, column, values, pool)
        # As Python integers, because the weights count all records.
        mean_effects[:, column] = effects.T.astype(object) @ weights // int(weights.sum())
    return Baseline(row, np.where(abs(mean_effects) < MIN_MATERIAL_EFFECT, 0, mean_effects))


def _compute_key_weights(
    column: CategoricalColumn, counts: Int64Array, sampled_keys: Sequence[int] | None
) -> _KeyWeights:
    """After a warm start the vocabulary is not sorted, so RARE_KEY_BIN may hide a frequent key.

    Without sampled_keys, the keys of that bin are taken as equally frequent.
    """
    keys = np.flatnonzero(counts[:RARE_KEY_BIN])
    typical_key, weights = int(counts[:RARE_KEY_BIN].argmax()), counts[keys]
    if counts[RARE_KEY_BIN]:
        stride = -(-(column.cardinality - RARE_KEY_BIN) // RARE_KEY_SAMPLE_COUNT)
        sample = sampled_keys or range(RARE_KEY_BIN, column.cardinality, stride)
        rare_keys, rare_counts = np.unique(sample, return_counts=True)
        keys = np.concatenate([keys, rare_keys])
        weights = np.concatenate([weights * len(sample), rare_counts * counts[RARE_KEY_BIN]])
        # Any key may be drawn once.
        if (rare_counts.max() - 1) * counts[RARE_KEY_BIN] > counts[typical_key] * len(sample):
            typical_key = int(rare_keys[rare_counts.argmax()])
    return _KeyWeights(keys, weights, typical_key)


def _find_typical_level(counts: Int64Array) -> int:
    """Return the missing level if most values are missing, and else the median of the others."""
    if 2 * counts[MISSING_BIN] > counts.sum():
        return MISSING_LEVEL
    ranks = counts[1:].cumsum()
    return MISSING_LEVEL + 1 + int(np.searchsorted(2 * ranks, ranks[-1]))


def _compute_effects(
    predictor: Predictor,
    preprocessing: Preprocessing,
    row: Batch,
    column: int,
    values: Int64Array,
    pool: ThreadPool,
) -> Int64Array:
    """Return by value and target how much the logit of row changes if column has that value."""
    rows = Batch._make(np.repeat(array, len(values) + 1, axis=0) for array in row)
    _get_column(rows, column)[1:] = values
    logits = predictor.compute_logits(rows, pool).reshape(len(values) + 1, -1)
    logits = compute_prediction_logits(preprocessing.targets or (), logits)
    effects: Int64Array = logits[1:].astype(np.int64) - logits[0]
    return effects


def _get_column(batch: Batch, column: int) -> np.ndarray:
    """Return a view of one column; the numeric ones come first."""
    index = column - batch.levels.shape[1]
    return batch.levels[:, column] if index < 0 else batch.categories[:, index]


def _estimate_baseline(
    predictor: Predictor, preprocessing: Preprocessing, pool: ThreadPool
) -> Baseline:
    """Take the median or the most frequent key, or the missing value where that is clearly safer.

    A column that only records adverse events, such as a bankruptcy, is of the latter kind.
    """
    numeric, categorical = preprocessing.numeric_columns, preprocessing.categorical_columns
    present, missing = (allocate_batch(1, len(numeric), len(categorical)) for _ in range(2))
    present.levels[0] = [find_median_level(column.levels) for column in numeric]
    present.categories[0] = [
        min(RESERVED_CATEGORY_COUNT, column.cardinality - 1) for column in categorical
    ]
    missing.levels[0], missing.categories[0] = MISSING_LEVEL, MISSING_CATEGORY
    row, column_count = (
        Batch._make(array.copy() for array in present),
        len(numeric) + len(categorical),
    )
    # The second pass sees a column whose effect was hidden by other adverse values in the first.
    for column in (*range(column_count), *range(column_count)):
        values = np.concatenate([_get_column(item, column) for item in (present, missing)])
        effects = _compute_effects(predictor, preprocessing, row, column, values, pool)[:, 0]
        _get_column(row, column)[:] = values[int(effects[0] - effects[1] >= MIN_MATERIAL_EFFECT)]
    return Baseline(row, np.zeros((predictor.layout.target_count, column_count), np.int64))


def find_median_level(levels: Sequence[int]) -> int:
    """Estimate which of a column's increasing levels has the median of training.

    A level is the middle of its values' ranks, and 0 is the middle of all ranks. The level nearest
    to 0 would be wrong for a count that is 60% zero, so the boundary between the two levels around
    0 is rebuilt from the nearer end of the range.
    """
    lower, upper = [x for x in levels if x < 0], [x for x in reversed(levels) if x >= 0]
    if not lower or not upper or upper[-1] == 0:
        return min(levels, key=abs)
    from_below = _find_inner_boundary([*lower, upper[-1]]) if len(lower) <= len(upper) else 0
    mirrored = [-level for level in (*upper, lower[-1])]
    from_above = -_find_inner_boundary(mirrored) if len(upper) <= len(lower) else 0
    return lower[-1] if from_below + from_above > 0 else upper[-1]


def _find_inner_boundary(levels: Sequence[int]) -> int:
    """Return the boundary between the last two levels, if each is the middle of its interval."""
    boundary = -INT8_LIMIT
    for level, next_level in itertools.pairwise(levels):
        boundary = min(2 * level - boundary, next_level)
    return boundary
