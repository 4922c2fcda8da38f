"""Shapley values of a row's logit against a baseline row (journal/reason-codes.md).

All arithmetic is on integers, so the values depend only on the weights and the row.
"""

import hashlib
import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from exactring.datasets.batches import allocate_batch
from exactring.job.arrays import Batch, Int64Array
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.inference import Predictor
from exactring.scoring.baseline import Baseline

MAX_EXACT_COLUMN_COUNT = 7  # up to here, all coalitions cost at most twice the sampled ones
PERMUTATION_PAIR_COUNT = 4
NO_REASON = -1
_TASK_CELL_COUNT = 1 << 18  # of the hybrid rows that a thread builds at once


class _Coalitions(NamedTuple):
    """Column c's value is the weighted mean over t of logit[after[t, c]] - logit[before[t, c]]."""

    masks: NDArray[np.bool_]  # by coalition and column: true keeps the row's own value
    before: Int64Array  # indices into masks, without column c
    after: Int64Array  # the same coalitions with column c
    weights: Int64Array  # each column has the same sum


class Explainer:
    """Attributes logits to the numeric and then the categorical columns. Thread-safe."""

    def __init__(self, predictor: Predictor, baseline: Baseline) -> None:
        self._predictor, self._baseline = predictor, baseline.row
        column_count = len(baseline.mean_effects)
        is_exact = column_count <= MAX_EXACT_COLUMN_COUNT
        self._coalitions = (_list_coalitions if is_exact else _sample_coalitions)(column_count)
        self.denominator = int(self._coalitions.weights[:, 0].sum())
        self._offsets = baseline.mean_effects * self.denominator

    def compute_attributions(self, batch: Batch, pool: ThreadPool) -> Int64Array:
        """Return value minus mean effect by row and column, in logit units times denominator."""
        masks, before, after, weights = self._coalitions
        attributions = np.empty((len(batch.levels), masks.shape[1]), np.int64)
        task_row_count = max(1, _TASK_CELL_COUNT // masks.size)
        task_count = -(-len(attributions) // task_row_count)

        def run_task(task_index: int) -> None:
            rows = slice(task_index * task_row_count, (task_index + 1) * task_row_count)
            logits = self._score_coalitions(batch, rows, pool if task_count == 1 else None)
            attributions[rows] = ((logits[:, after] - logits[:, before]) * weights).sum(axis=1)

        pool.run_tasks(run_task, task_count)
        return attributions - self._offsets

    def _score_coalitions(self, batch: Batch, rows: slice, pool: ThreadPool | None) -> Int64Array:
        """Return the logits by row and coalition."""
        all_masks, numeric_count = self._coalitions.masks, batch.levels.shape[1]
        levels, categories = batch.levels[rows, None], batch.categories[rows, None]
        baseline, parts = self._baseline, []
        for masks in np.array_split(all_masks, -(-all_masks.size // _TASK_CELL_COUNT)):
            hybrids = allocate_batch(len(levels) * len(masks), numeric_count, categories.shape[2])
            for target, values, mask, default in (
                (hybrids.levels, levels, masks[:, :numeric_count], baseline.levels),
                (hybrids.categories, categories, masks[:, numeric_count:], baseline.categories),
            ):
                # Unlike np.where, this is vectorized. A difference that wraps around wraps back.
                target[:] = ((values - default) * mask + default).reshape(target.shape)
            parts.append(self._predictor.compute_logits(hybrids, pool).reshape(len(levels), -1))
        return np.concatenate(parts, axis=1, dtype=np.int64)


def select_reasons(attributions: Int64Array, reason_count: int) -> Int64Array:
    """Return each row's columns with the largest positive values, padded with NO_REASON."""
    columns = np.argsort(-attributions, axis=1, kind="stable")[:, :reason_count]
    return np.where(np.take_along_axis(attributions, columns, axis=1) > 0, columns, NO_REASON)


def _list_coalitions(column_count: int) -> _Coalitions:
    """Return all coalitions, with the weights of Shapley's formula."""
    subsets, bits = np.arange(1 << column_count), 1 << np.arange(column_count)
    masks = subsets[:, None] & bits != 0
    before = np.stack([subsets[subsets & bit == 0] for bit in bits], axis=1)
    counts = [math.factorial(n) * math.factorial(column_count - 1 - n) for n in range(column_count)]
    return _Coalitions(masks, before, before | bits, np.array(counts)[masks.sum(axis=1)[before]])


def _sample_coalitions(column_count: int) -> _Coalitions:
    """Return the prefixes of fixed permutations and of their reverses.

    One such pair is already exact if no more than two columns interact at a time.
    """
    forward = np.array([_draw_ranks(pair, column_count) for pair in range(PERMUTATION_PAIR_COUNT)])
    ranks = np.concatenate([forward, column_count - 1 - forward])
    masks = ranks[:, None] < np.arange(column_count + 1)[:, None]
    before = ranks + (column_count + 1) * np.arange(len(ranks))[:, None]
    return _Coalitions(masks.reshape(-1, column_count), before, before + 1, np.ones_like(before))


def _draw_ranks(pair_index: int, column_count: int) -> list[int]:
    """Return a permutation that, unlike NumPy's, is the same in every library version."""
    return sorted(
        range(column_count), key=lambda i: hashlib.sha256(f"{pair_index} {i}".encode()).digest()
    )
