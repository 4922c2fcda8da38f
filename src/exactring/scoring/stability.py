"""The population stability index (PSI) of each input column between two sets of records."""

import math

import numpy as np

from exactring.data.manifest import RESERVED_CATEGORY_COUNT
from exactring.job.arrays import MISSING_LEVEL, Batch, Int64Array
from exactring.job.layout import LEVEL_COUNT

QUANTILE_BIN_COUNT = 10
KEY_BIN_COUNT = 20  # the most frequent keys; the other known keys share one bin
_PSEUDOCOUNT = 0.5  # keeps the index finite if only one set has values in a bin


class ColumnHistograms:
    """Counts by column, numeric ones first, and by level or key. Index 0 counts missing values."""

    def __init__(self, numeric_count: int, categorical_count: int) -> None:
        self._numeric_count = numeric_count
        self._counts = np.zeros((numeric_count + categorical_count, LEVEL_COUNT), np.int64)

    def add_rows(self, batch: Batch) -> None:
        levels = batch.levels.astype(np.int16) - MISSING_LEVEL
        keys = np.minimum(batch.categories, RESERVED_CATEGORY_COUNT + KEY_BIN_COUNT)
        for counts, values in zip(self._counts, (*levels.T, *keys.T), strict=True):
            counts += np.bincount(values, minlength=LEVEL_COUNT)

    def compute_stability(self, training: "ColumnHistograms") -> list[float]:
        """Return each column's index against training, whose deciles bin the numeric columns."""
        indices = []
        for column, pair in enumerate(np.stack([training._counts, self._counts], axis=1)):
            is_numeric = column < self._numeric_count
            bins = _assign_deciles(pair[0]) if is_numeric else np.arange(LEVEL_COUNT)
            totals = np.array([np.bincount(bins, counts) for counts in pair])
            totals = totals[:, totals.any(axis=0)] + _PSEUDOCOUNT
            expected, actual = totals / totals.sum(axis=1, keepdims=True)
            indices.append(math.fsum((actual - expected) * np.log(actual / expected)))
        return indices


def _assign_deciles(counts: Int64Array) -> Int64Array:
    """Return bin 0 for the missing level, and for the others 1 + the decile of the middle rank."""
    present = counts[1:]
    doubled_ranks = 2 * present.cumsum() - present
    deciles = doubled_ranks * QUANTILE_BIN_COUNT // max(1, 2 * int(present.sum()))
    return np.concatenate([[0], 1 + np.minimum(deciles, QUANTILE_BIN_COUNT - 1)])
