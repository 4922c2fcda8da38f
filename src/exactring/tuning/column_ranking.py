"""Ranks columns by their gain in a few boosted trees. The order is the same on every machine.

Unlike a statistic of each column alone, trees count correlated columns once, and find a column
that matters only with another. All sums are integers; floats appear only in single rounded
operations. journal/column-selection.md has the experiments.
"""

import math

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import MISSING_LEVEL, Batch, Bytes, Int32Array, Int64Array
from exactring.job.layout import ERROR_FRACTION
from exactring.kernels.jit import compile_kernel
from exactring.numerics.model.formats import LOGIT_FRACTION, LOGIT_LIMIT
from exactring.numerics.objectives.cross_entropy import SIGMOID_TABLE
from exactring.tuning.records import count_minority, draw_sort_keys, select_records, split_by_target

_MAX_VALUE_COUNT = 1 << 26  # records times columns; a larger table is sampled
_MAX_TARGET_COUNT = 16  # each gets its own trees
_LEVELS_PER_BIN = 8
_BIN_COUNT = 256 // _LEVELS_PER_BIN + 1  # bin 0 is the missing level
_TREE_COUNT, _TREE_DEPTH = 60, 3
_MAX_LEARNING_RATE = 0.1
_FULL_RATE_MINORITY_COUNT = 1600  # with fewer, the last trees would fit noise at the full rate
_COLUMN_STRIDE = 3  # each depth of a tree sees a third of the columns
_L2_PENALTY = 5  # added to each node's hessian, in records of the mean weight
_KEY_FOLD_COUNT, _KEY_PRIOR_COUNT = 5, 20
_ONE = 1 << ERROR_FRACTION


def rank_columns(records: Batch) -> Int64Array:
    """Return the indices of all columns, the most useful first. Numeric indices come first."""
    labelled = sorted(split_by_target(records), key=lambda item: -count_minority(item[1]))
    gains = [
        _measure_gains(select_records(records, rows)._replace(labels=labels))
        for rows, labels in labelled[:_MAX_TARGET_COUNT]
        if len(rows) > 0
    ]
    return np.lexsort(
        -sum(gains, np.zeros((2, records.levels.shape[1] + records.categories.shape[1])))
    )


def _measure_gains(records: Batch) -> NDArray[np.float64]:
    """Return each column's highest gain at a root, and the sum of its gains, for one label."""
    column_count = records.levels.shape[1] + records.categories.shape[1]
    order = np.argsort(draw_sort_keys(len(records.labels)), kind="stable")
    records = select_records(records, order[: _MAX_VALUE_COUNT // column_count])
    labels, weights = records.labels.astype(np.int64), records.weights.astype(np.int64)
    weight_sum = max(1, int(weights.sum()))
    base_rate = int(labels @ weights) * _ONE // weight_sum
    penalty = _L2_PENALTY * _ONE * weight_sum / len(labels)
    minority_count = count_minority(records.labels)
    rate = _MAX_LEARNING_RATE * math.sqrt(min(minority_count / _FULL_RATE_MINORITY_COUNT, 1))
    bins = _assign_bins(records, weights * (labels * _ONE - base_rate))
    logit_indices = np.full(len(labels), np.searchsorted(SIGMOID_TABLE, base_rate))
    keys = draw_sort_keys(_TREE_COUNT * _TREE_DEPTH * column_count)
    total_gains, rows = np.zeros(column_count), np.arange(len(labels))
    root_gains = np.zeros(column_count)  # order the columns that no tree uses
    for tree_keys in keys.reshape(_TREE_COUNT, _TREE_DEPTH, column_count):
        probabilities = SIGMOID_TABLE[logit_indices]
        gradients = weights * (labels * _ONE - probabilities)
        hessians = weights * (probabilities * (_ONE - probabilities)) >> ERROR_FRACTION
        nodes = np.zeros(len(labels), np.int64)
        for depth, depth_keys in enumerate(tree_keys):
            columns = np.argsort(depth_keys, kind="stable")[::_COLUMN_STRIDE].copy()
            sums = np.zeros((1 << depth, len(columns), _BIN_COUNT, 2), np.int64)
            _add_to_histograms(bins, columns, nodes, gradients, hessians, sums)
            gains, sides = _evaluate_splits(sums, penalty)
            if depth == 0:
                root_gains[columns] = np.maximum(root_gains[columns], gains[0].max(axis=1))
            positions, cuts = np.divmod(gains.reshape(len(sums), -1).argmax(axis=1), _BIN_COUNT)
            splits = np.arange(len(sums)), positions, cuts
            np.add.at(total_gains, columns[positions], gains[splits].clip(0))
            nodes = 2 * nodes + (bins[columns[positions][nodes], rows] > cuts[nodes])
        leaves = sides[splits].reshape(-1, 2)
        changes = leaves[:, 0] / (leaves[:, 1] + penalty) * (rate * 2**LOGIT_FRACTION)
        logit_indices = (logit_indices + changes.round().astype(np.int64)[nodes]).clip(
            0, 2 * LOGIT_LIMIT
        )
    return np.array([root_gains, total_gains])


def _assign_bins(records: Batch, residuals: Int64Array) -> Bytes:
    """Return the bins by column and record."""
    levels = (np.arange(256, dtype=np.uint8).view(np.int8)).astype(np.int64) - MISSING_LEVEL
    bins_by_level = (-(-levels // _LEVELS_PER_BIN)).astype(np.uint8)
    key_bins = [_bin_keys(keys, residuals) for keys in records.categories.T]
    return np.ascontiguousarray(
        np.vstack([bins_by_level[records.levels.view(np.uint8).T], *key_bins])
    )


def _bin_keys(keys: Int32Array, residuals: Int64Array) -> Bytes:
    """Bin each record by its key's mean residual in the other folds, which its label is not in."""
    distinct_keys, indices = np.unique(keys, return_inverse=True)
    cells = indices, np.arange(len(keys)) % _KEY_FOLD_COUNT
    sums, counts = np.zeros((2, len(distinct_keys), _KEY_FOLD_COUNT), np.int64)
    np.add.at(sums, cells, residuals)
    np.add.at(counts, cells, 1)
    sums, counts = (array.sum(axis=1, keepdims=True) - array for array in (sums, counts))
    means = (sums // (counts + _KEY_PRIOR_COUNT))[cells]
    bins: Bytes = (np.searchsorted(np.sort(means), means) * _BIN_COUNT // len(keys)).astype(
        np.uint8
    )
    return bins


def _evaluate_splits(sums: Int64Array, penalty: float) -> tuple[NDArray[np.float64], Int64Array]:
    """Return the gain of a split after each bin, and the (gradient, hessian) of its two sides."""
    lower = sums.cumsum(axis=2)
    total = lower[:, :, -1:]
    sides = np.stack([lower, total - lower], axis=3)
    scores = np.square(sides[..., 0].astype(np.float64)) / (sides[..., 1] + penalty)
    return scores[..., 0] + scores[..., 1] - scores[:, :, -1:, 0], sides


@compile_kernel(
    "void(uint8[:, ::1], int64[::1], int64[::1], int64[::1], int64[::1], int64[:, :, :, ::1])"
)
def _add_to_histograms(
    bins: Bytes,
    columns: Int64Array,
    nodes: Int64Array,
    gradients: Int64Array,
    hessians: Int64Array,
    sums: Int64Array,
) -> None:
    for position, column in enumerate(columns):
        for row in range(len(nodes)):
            node, bin_index = np.uint64(nodes[row]), bins[column, row]
            sums[node, position, bin_index, 0] += gradients[row]
            sums[node, position, bin_index, 1] += hessians[row]
