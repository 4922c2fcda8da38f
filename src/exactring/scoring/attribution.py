"""Shapley values of a row's logit against a baseline row (journal/reason-codes.md).

All arithmetic is on integers, so the values depend only on the weights and the row.
"""

import hashlib
import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from exactring.datasets.manifest import Target
from exactring.job.arrays import Batch, Int64Array
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.inference import Predictor
from exactring.scoring.baseline import Baseline
from exactring.scoring.coalition_logits import CoalitionScorer
from exactring.scoring.target_outputs import compute_prediction_logits

MAX_EXACT_COLUMN_COUNT = 7  # up to here, all coalitions cost at most twice the sampled ones
PERMUTATION_PAIR_COUNT = 4
NO_REASON = -1
_TASK_LOGIT_COUNT = 1 << 16
_TASK_PRODUCT_COUNT = 1 << 28  # about a millisecond
_MIN_TASK_PRODUCT_COUNT = 1 << 24  # of a part of one row
_MIN_TASK_COALITION_COUNT = 64


class _Coalitions(NamedTuple):
    """Column c's value is the weighted mean over t of logit[after[t, c]] - logit[before[t, c]]."""

    masks: NDArray[np.bool_]  # by coalition and column: true keeps the row's own value
    before: Int64Array  # indices into masks, without column c
    after: Int64Array  # the same coalitions with column c
    weights: Int64Array  # each column has the same sum


class Explainer:
    """Attributes logits to the numeric and then the categorical columns. Thread-safe."""

    def __init__(
        self, predictor: Predictor, baseline: Baseline, targets: Sequence[Target] = ()
    ) -> None:
        column_count, self._targets = baseline.mean_effects.shape[1], targets
        is_exact = column_count <= MAX_EXACT_COLUMN_COUNT
        self._coalitions = (_list_coalitions if is_exact else _sample_coalitions)(column_count)
        self._scorer = CoalitionScorer(predictor, baseline.row, self._coalitions.masks)
        layers = predictor.network.layers[1:]
        weight_count = max(1, int(layers["fan_in"] @ layers["fan_out"]))
        self._row_product_count = len(self._coalitions.masks) * weight_count
        self.denominator = int(self._coalitions.weights[:, 0].sum())
        self._offsets = baseline.mean_effects * self.denominator

    def compute_attributions(self, batch: Batch, pool: ThreadPool) -> Int64Array:
        """Return value minus mean effect by row, target and column.

        The unit is that of a logit, divided by denominator.
        """
        masks, before, after, weights = self._coalitions
        row_count, coalition_count = len(batch.levels), len(masks)
        attributions = np.empty((row_count, *self._offsets.shape), np.int64)
        target_count = len(self._offsets)
        limits = (
            _TASK_LOGIT_COUNT // (coalition_count * target_count),
            _TASK_PRODUCT_COUNT // self._row_product_count,
        )
        task_row_count = max(1, min(limits))
        part_count = min(
            pool.thread_count if row_count <= task_row_count else 1,
            row_count * self._row_product_count // _MIN_TASK_PRODUCT_COUNT,
            coalition_count // _MIN_TASK_COALITION_COUNT,
        )
        bounds = [coalition_count * index // part_count for index in range(1, part_count)]
        parts = list(itertools.pairwise([0, *bounds, coalition_count]))

        def run_task(task_index: int) -> None:
            rows = slice(task_index * task_row_count, (task_index + 1) * task_row_count)
            own_rows = Batch._make(array[rows] for array in batch)
            logits = np.empty((len(own_rows.levels), coalition_count, target_count), np.int32)

            def score_part(index: int) -> None:
                start, stop = parts[index]
                logits[:, start:stop] = self._scorer.compute_logits(own_rows, range(start, stop))

            pool.run_tasks(score_part, len(parts))
            logits = compute_prediction_logits(self._targets, logits)
            values = logits.transpose(0, 2, 1).astype(np.int64, order="C")
            attributions[rows] = ((values[..., after] - values[..., before]) * weights).sum(axis=2)

        pool.run_tasks(run_task, -(-row_count // task_row_count))
        return attributions - self._offsets


def select_reasons(attributions: Int64Array, reason_count: int) -> Int64Array:
    """Return by row the columns with the largest positive values, for each target in turn.

    A target with fewer than reason_count is padded with NO_REASON.
    """
    columns = np.argsort(-attributions, axis=-1, kind="stable")[..., :reason_count]
    reasons = np.where(np.take_along_axis(attributions, columns, axis=-1) > 0, columns, NO_REASON)
    return reasons.reshape(len(reasons), math.prod(reasons.shape[1:]))


def _list_coalitions(column_count: int) -> _Coalitions:
    """Return all coalitions in Gray code order, with the weights of Shapley's formula."""
    subsets, bits = np.arange(1 << column_count), 1 << np.arange(column_count)
    masks = subsets[:, None] & bits != 0
    before = np.stack([subsets[subsets & bit == 0] for bit in bits], axis=1)
    counts = [math.factorial(n) * math.factorial(column_count - 1 - n) for n in range(column_count)]
    weights, order = np.array(counts)[masks.sum(axis=1)[before]], subsets ^ subsets >> 1
    indices = np.argsort(order)
    return _Coalitions(masks[order], indices[before], indices[before | bits], weights)


def _sample_coalitions(column_count: int) -> _Coalitions:
    """Return the prefixes of fixed permutations and of their reverses.

    One such pair is already exact if no more than two columns interact at a time. Its columns
    join one by one, and then leave in the same order.
    """
    forward = np.array([_draw_ranks(pair, column_count) for pair in range(PERMUTATION_PAIR_COUNT)])
    prefixes = forward[:, None] <= np.arange(column_count)[:, None]
    masks = np.concatenate([prefixes, ~prefixes], axis=1).reshape(-1, column_count)
    joins = forward + 2 * column_count * np.arange(len(forward))[:, None]
    leaves = joins + column_count
    before, after = np.concatenate([joins, leaves + 1]), np.concatenate([joins + 1, leaves])
    return _Coalitions(np.pad(masks, ((1, 0), (0, 0))), before, after, np.ones_like(before))


def _draw_ranks(pair_index: int, column_count: int) -> list[int]:
    """Return a permutation that, unlike NumPy's, is the same in every library version."""
    return sorted(
        range(column_count), key=lambda i: hashlib.sha256(f"{pair_index} {i}".encode()).digest()
    )
