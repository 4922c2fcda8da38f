"""`evaluate --against`: paired differences of two models' metrics, with confidence intervals.

Each metric is, to first order, a mean of one term per row; for the AUC that is DeLong's method.
The variance of the two models' terms' differences gives the interval. journal/comparison.md has
its measured coverage.
"""

import itertools
import math
from collections.abc import Callable, Iterator
from statistics import NormalDist

import numpy as np

from exactring.errors import InputError
from exactring.ingest.fit.diagnosis import build_scoring_error
from exactring.ingest.sources.chunk import CellError, Column
from exactring.ingest.values.numbers import parse_numbers
from exactring.job.arrays import Int32Array, Int64Array
from exactring.numerics.model.formats import LOGIT_LIMIT
from exactring.numerics.model.inference import compute_probabilities
from exactring.scoring.metrics import Difference, Float64Array, ScoreHistogram

CONFIDENCE_LEVEL = 0.95
SCORE_COUNT = 2 * LOGIT_LIMIT + 1

_QUANTILE = NormalDist().inv_cdf((1 + CONFIDENCE_LEVEL) / 2)
_PROBABILITIES = compute_probabilities(np.arange(-LOGIT_LIMIT, LOGIT_LIMIT + 1, dtype=np.int32))
_MIDPOINTS = np.sqrt(_PROBABILITIES[1:] * _PROBABILITIES[:-1])
# The label, the model's score, and the other score. The last is an index of _PROBABILITIES, or for
# another probability, its log odds in steps of 1 / _CODE_SCALE plus _CODE_OFFSET.
_CELL_SHAPE = 2, SCORE_COUNT, 1 << 48
_CODE_SCALE, _CODE_OFFSET = 2.0**40, 1 << 47
_EPSILON = np.finfo(np.float64).eps  # keeps the log loss of 0 and 1 finite
MAX_EXACT_ROW_COUNT = 1 << 20  # with more, scores are rounded to the model's, which bounds memory
_MIN_MERGED_COUNT = 1 << 12


class PairHistogram:
    """The sums of weights, and of their squares, for each label and pair of scores that occurs."""

    def __init__(self, is_rounded: Callable[[], bool] = bool) -> None:
        """Once is_rounded(), all other scores become the nearest of _PROBABILITIES."""
        # Each part has the rows cell, weight and squared weight. The first has distinct cells.
        self._parts: list[Int64Array] = [np.empty((3, 0), np.int64)]
        self._pending_count, self._is_rounded = 0, is_rounded

    def add_rows(
        self, probabilities: Float64Array, labels: np.ndarray, weights: Int32Array
    ) -> None:
        """probabilities has one row for the evaluated model, and one for the other."""
        scores = np.searchsorted(_MIDPOINTS, probabilities)
        is_other = _PROBABILITIES[scores[1]] != probabilities[1]
        others = probabilities[1, is_other].clip(_EPSILON, 1 - _EPSILON)
        scores[1, is_other] = np.rint(np.log(others / (1 - others)) * _CODE_SCALE) + _CODE_OFFSET
        cells = encode_cells(labels, scores[0], scores[1])
        self.add_counts(np.stack([cells, weights, weights.astype(np.int64) ** 2]))

    def export_counts(self) -> Int64Array:
        if self._pending_count or self._parts[0].size:
            self._merge_parts()
        return self._parts[0]

    def add_counts(self, part: Int64Array) -> None:
        self._parts.append(part)
        self._pending_count += part.shape[1]
        if self._pending_count > max(_MIN_MERGED_COUNT, self._parts[0].shape[1]):
            self._merge_parts()

    def compute_differences(self) -> dict[str, Difference]:
        return compare_cells(*self.export_counts())

    def _merge_parts(self) -> None:
        table = np.concatenate(self._parts, axis=1)
        if self._is_rounded():
            codes = table[0] % _CELL_SHAPE[2]
            table[0] += np.searchsorted(_MIDPOINTS, _decode_scores(codes)) - codes
        table = table[:, np.argsort(table[0], kind="stable")]
        starts = np.flatnonzero(np.diff(table[0], prepend=-1))
        self._parts = [np.vstack([table[0, starts], np.add.reduceat(table[1:], starts, axis=1)])]
        self._pending_count = 0


class RowGroup:
    """The rows of one binary outcome, with the model's score and optionally another."""

    def __init__(self, is_rounded: Callable[[], bool]) -> None:
        self.histogram, self._pairs = ScoreHistogram(), PairHistogram(is_rounded)

    @property
    def row_count(self) -> int:
        return self.histogram.row_count

    def add_rows(self, scores: Float64Array, labels: np.ndarray, weights: Int32Array) -> None:
        self.histogram.add_rows(scores[0], labels, weights)
        if len(scores) > 1:
            self._pairs.add_rows(scores, labels, weights)

    def export_counts(self) -> list[np.ndarray]:
        return [self._pairs.export_counts(), *self.histogram.export_counts()]

    def add_counts(self, arrays: Iterator[np.ndarray]) -> None:
        if (pairs := next(arrays)).size:
            self._pairs.add_counts(pairs)
        self.histogram.add_counts(*itertools.islice(arrays, 3))

    def compute_differences(self) -> dict[str, Difference]:
        return self._pairs.compute_differences()


def compare_cells(
    cells: Int64Array, weights: np.ndarray, squares: np.ndarray
) -> dict[str, Difference]:
    """Return the differences by metric. With one class, there is no AUC or KS statistic.

    The arguments are the rows of PairHistogram.export_counts. A cell may be repeated.
    """
    if not (is_used := weights > 0).any():
        return {}
    weights, squares = np.array([weights[is_used], squares[is_used]], np.float64)
    labels, *scores = np.unravel_index(cells[is_used], _CELL_SHAPE)
    classes, everything = [labels == 0, labels == 1], [np.ones(len(labels), np.bool_)]
    terms = [dict(_compute_terms(_decode_scores(item), labels, weights)) for item in scores]
    differences = {}
    for name, own_terms in terms[0].items():
        strata = classes if name in ("auc", "ks_statistic") else everything
        against = _estimate_sum(terms[1][name], weights, squares, strata)[0]
        estimate = _estimate_sum(own_terms - terms[1][name], weights, squares, strata)
        differences[name] = build_difference(against, *estimate)
    return differences


def encode_cells(labels: np.ndarray, scores: np.ndarray, others: np.ndarray) -> Int64Array:
    """scores and others are logits plus LOGIT_LIMIT, or else codes as in _CELL_SHAPE."""
    return np.ravel_multi_index((labels, scores, others), _CELL_SHAPE)


def build_difference(against: float, value: float, variance: float) -> Difference:
    margin = _QUANTILE * math.sqrt(variance)
    low, high = (value - margin, value + margin) if math.isfinite(margin) else (None, None)
    return Difference(against=against, difference=value, low=low, high=high)


def _decode_scores(codes: Int64Array) -> Float64Array:
    probabilities, is_other = _PROBABILITIES.take(codes, mode="clip"), codes >= len(_PROBABILITIES)
    probabilities[is_other] = 1 / (1 + np.exp((_CODE_OFFSET - codes[is_other]) / _CODE_SCALE))
    return probabilities


def parse_scores(column: Column, is_masked: np.ndarray | bool = False) -> Float64Array:
    """Return the probabilities of --against-column. Any number passes in a row that is_masked."""
    try:
        values = parse_numbers(column).astype(np.float64)
        problem = "but --against-column needs a probability from 0 to 1"
        column.refuse_rows(~((values >= 0) & (values <= 1) | is_masked), problem)
    except CellError as error:
        raise build_scoring_error(error) from error
    return values


def _compute_terms(
    probabilities: Float64Array, labels: Int64Array, weights: Float64Array
) -> Iterator[tuple[str, Float64Array]]:
    """Yield each metric's term by cell. The metric is the sum of the terms' means by stratum."""
    values, ranks = np.unique(probabilities, return_inverse=True)
    totals = np.array([np.bincount(ranks, weights * (labels == i), len(values)) for i in (0, 1)])
    has_both_classes = bool(totals.sum(axis=1).all())
    if has_both_classes:
        shares = totals / totals.sum(axis=1, keepdims=True)
        cumulative = shares.cumsum(axis=1)
        midpoints = cumulative - shares / 2
        # The mean of either class's placements is the AUC; the constant keeps their sum at that.
        placements = np.where(labels, midpoints[0, ranks], 1 - midpoints[1, ranks])
        yield "auc", placements - float(shares[1] @ midpoints[0]) / 2
    yield "log_loss", -np.where(labels, np.log(probabilities), np.log1p(-probabilities))
    yield "brier_score", (labels - probabilities) ** 2
    if has_both_classes:
        gaps = cumulative[0] - cumulative[1]
        threshold = abs(gaps).argmax()
        yield "ks_statistic", np.sign(gaps[threshold]) * (1 - 2 * labels) * (ranks <= threshold)


def _estimate_sum(
    terms: Float64Array, weights: Float64Array, squares: Float64Array, strata: list[np.ndarray]
) -> tuple[float, float]:
    """Return the sum of the strata's weighted means, and its variance: infinite with one row."""
    value = variance = 0.0
    for mask in strata:
        total = math.fsum(weights[mask])
        mean = math.fsum(weights[mask] * terms[mask]) / total
        # n (n - 1) for n rows of weight 1
        divisor = total**2 - math.fsum(squares[mask])
        deviations = math.fsum(squares[mask] * (terms[mask] - mean) ** 2)
        is_defined = divisor > 1e-12 * total**2  # the weights may be inexact
        value += mean
        variance += deviations / divisor if is_defined else math.inf
    return value, variance


def compute_wilson_interval(positive_count: int, row_count: int) -> tuple[float, float]:
    """Return the confidence interval of a rate."""
    spread = positive_count * (row_count - positive_count) / row_count + _QUANTILE**2 / 4
    middle, margin = positive_count + _QUANTILE**2 / 2, _QUANTILE * math.sqrt(spread)
    total = row_count + _QUANTILE**2
    return max(0, middle - margin) / total, (middle + margin) / total


class ScoreStream:
    """Regroups the probabilities of parts, because two models read chunks of different sizes."""

    def __init__(self, parts: Iterator[Float64Array]) -> None:
        self._parts, self._buffer = parts, np.empty(0)

    def take_scores(self, row_count: int) -> Float64Array:
        if not self._fill_buffer(row_count):
            raise InputError("--against: its model read fewer rows from the input")
        scores, self._buffer = np.split(self._buffer, [row_count])
        return scores

    def check_end(self) -> None:
        """Exhaust the parts, which runs their final checks."""
        if self._fill_buffer(1):
            raise InputError("--against: its model read more rows from the input")

    def _fill_buffer(self, row_count: int) -> bool:
        try:
            while len(self._buffer) < row_count:
                part = next(self._parts)
                self._buffer = np.concatenate([self._buffer, part]) if len(self._buffer) else part
        except StopIteration:
            return False
        except InputError as error:
            raise InputError(f"--against: {error}") from error
        return True
