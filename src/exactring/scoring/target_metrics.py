"""The metrics of a model with a target matrix (journal/target-scoring.md).

All counts are integers, so no metric depends on how the rows were split or ordered.
"""

import itertools
import math
from collections.abc import Callable, Iterator, Sequence

import numpy as np
from msgspec.structs import asdict, replace

from exactring.datasets.hazards import Outcomes, get_hazard_layout
from exactring.datasets.manifest import TARGET_SCALE, Target
from exactring.datasets.targets import TargetMatrix
from exactring.job.arrays import MASKED_TARGET, Int32Array
from exactring.numerics.model.formats import LOSS_FRACTION
from exactring.numerics.objectives.cross_entropy import compute_loss
from exactring.scoring.comparison import RowGroup, build_difference
from exactring.scoring.incidence_metrics import IncidenceRows
from exactring.scoring.metrics import (
    NO_CURVES,
    Curves,
    Float64Array,
    ScoreHistogram,
    TargetScores,
)
from exactring.scoring.target_outputs import compute_predictions, round_to_logits

_LIMB_COUNT, _LIMB_SCALE = 3, 2.0**20


class _ExactSums:
    """Sums of terms below 2**28, each truncated to 2**-40, so that their order does not matter."""

    def __init__(self, sum_count: int) -> None:
        self.limbs = np.zeros((_LIMB_COUNT, sum_count), np.int64)

    def add_terms(self, terms: Sequence[np.ndarray] | np.ndarray) -> None:
        """terms has one vector for each sum."""
        rest = np.array(terms, np.float64)
        for limb in self.limbs:
            whole = np.floor(rest)
            limb += whole.astype(np.int64).sum(axis=1)
            rest = (rest - whole) * _LIMB_SCALE

    def compute_sums(self) -> list[float]:
        return list(map(math.fsum, self.limbs.T / _LIMB_SCALE ** np.arange(_LIMB_COUNT)))


class _BinaryRows(RowGroup):
    def summarize_rows(self) -> tuple[TargetScores, Curves]:
        scores, curves = _summarize_histogram(self.histogram)
        return replace(scores, differences=self.compute_differences()), curves


class _FractionRows:
    def __init__(self) -> None:
        # In the histogram, a value is positive with its own weight, and negative with the rest.
        self._histogram, self._moments = ScoreHistogram(), _ExactSums(2)
        self._pair_sums = _ExactSums(5)

    def add_rows(self, scores: Float64Array, values: TargetMatrix, weights: Int32Array) -> None:
        distinct, indices = np.unique(scores[0], return_inverse=True)
        totals = np.zeros((2, distinct.size), np.int64)
        for total, parts in zip(totals, (TARGET_SCALE - values, values), strict=True):
            np.add.at(total, indices, parts.astype(np.int64) * weights)
        self._histogram.add_counts(distinct, totals, np.array([len(values), 0]))
        fractions = values / TARGET_SCALE
        errors = weights * (scores - fractions) ** 2
        self._moments.add_terms([errors[0], weights * fractions**2])
        if len(scores) > 1:
            gaps = errors[0] - errors[1]
            self._pair_sums.add_terms([errors[1], gaps, weights**2, weights * gaps, gaps**2])

    def export_counts(self) -> list[np.ndarray]:
        return [self._moments.limbs, self._pair_sums.limbs, *self._histogram.export_counts()]

    def add_counts(self, arrays: Iterator[np.ndarray]) -> None:
        self._moments.limbs += next(arrays)
        self._pair_sums.limbs += next(arrays)
        self._histogram.add_counts(*itertools.islice(arrays, 3))

    def summarize_rows(self) -> tuple[TargetScores, Curves]:
        values, totals, row_counts = self._histogram.export_counts()
        (histogram := ScoreHistogram()).add_counts(values, totals / TARGET_SCALE, row_counts)
        scores, curves = _summarize_histogram(histogram)
        if scores.observed_rate is None:
            return TargetScores(row_count=scores.row_count), curves
        total, differences = histogram.total_weight, {}
        error, square = (item / total for item in self._moments.compute_sums())
        variance = square - scores.observed_rate**2
        against, gap, weight_squares, products, gap_squares = self._pair_sums.compute_sums()
        if weight_squares:
            mean, divisor = gap / total, total**2 - weight_squares
            deviations = max(0, gap_squares - 2 * mean * products + mean**2 * weight_squares)
            differences["squared_error"] = build_difference(
                against / total, mean, deviations / divisor if divisor > 0 else math.inf
            )
        return TargetScores(
            row_count=scores.row_count,
            observed_rate=scores.observed_rate,
            predicted_rate=scores.predicted_rate,
            log_loss=scores.log_loss,
            squared_error=error,
            r_squared=1 - error / variance if variance > 1e-11 else None,
            differences=differences,
        ), Curves([], curves.calibration)


class TargetRows:
    """Collects the rows of the whole input or of one segment."""

    def __init__(self, targets: Sequence[Target], is_rounded: Callable[[], bool]) -> None:
        layout = get_hazard_layout(targets)
        self._targets, self._incidences = targets, IncidenceRows(layout) if layout else None
        self._groups: dict[int, _BinaryRows | _FractionRows] = {
            index: _BinaryRows(is_rounded) if target.kind == "binary" else _FractionRows()
            for index, target in enumerate(targets)
            if target.kind != "hazard"
        }
        # The row count, the weight, the loss, and each target's prediction
        self._sums = _ExactSums(3 + len(targets))

    @property
    def row_count(self) -> int:
        return int(self._sums.limbs[0, 0])

    def add_rows(self, scores: Float64Array, labels: np.ndarray, weights: Int32Array) -> None:
        """scores has the model's probabilities, and optionally another's predictions or NaN.

        labels is the target matrix, and with hazards, two further columns with the Outcomes.
        """
        labels, outcomes = np.hsplit(labels, [len(self._targets)])
        is_present, logits = labels != MASKED_TARGET, round_to_logits(scores[0])
        values = labels.astype(np.int64)
        losses = compute_loss(logits.astype(np.int64), values)
        row_losses = (losses * is_present).sum(axis=1) / (TARGET_SCALE << LOSS_FRACTION)
        scores = np.stack([compute_predictions(self._targets, scores[0]), *scores[1:]])
        ones = np.ones(len(weights))
        self._sums.add_terms(
            np.vstack([ones, weights, weights * row_losses, weights * scores[0].T])
        )
        if self._incidences:
            indices = range(len(self._groups), len(self._targets))
            hazards = [_select_scores(scores, index) for index in indices]
            self._incidences.add_rows(hazards, Outcomes(*outcomes.T), weights)
        for index, group in self._groups.items():
            if len(rows := np.flatnonzero(is_present[:, index])):
                column = labels[rows, index]
                entries = column // TARGET_SCALE if isinstance(group, _BinaryRows) else column
                group.add_rows(_select_scores(scores, index, rows), entries, weights[rows])

    def export_counts(self) -> list[np.ndarray]:
        groups = *self._groups.values(), self._incidences
        return [self._sums.limbs, *(x for item in groups if item for x in item.export_counts())]

    def add_counts(self, arrays: Iterator[np.ndarray]) -> None:
        self._sums.limbs += next(arrays)
        for group in *self._groups.values(), self._incidences:
            if group:
                group.add_counts(arrays)

    @property
    def total_weight(self) -> int:
        return int(self._sums.limbs[0, 1])

    def compute_log_loss(self) -> float:
        """Return the objective of training: the mean over the rows of their targets' sum."""
        return self._sums.compute_sums()[2] / self.total_weight

    def summarize_targets(self) -> Iterator[tuple[TargetScores, Curves]]:
        hazards = self._incidences.weight_rows() if self._incidences else iter(())
        for index, prediction_sum in enumerate(self._sums.compute_sums()[3:]):
            if index in self._groups:
                yield self._groups[index].summarize_rows()
                continue
            histogram, differences = next(hazards)
            scores, curves = _summarize_histogram(histogram)
            # The observed incidence is an estimate for all rows, also the censored ones.
            rate = prediction_sum / self.total_weight
            scores = replace(scores, predicted_rate=rate, differences=differences)
            yield scores, replace(curves, risk_bands=())


def _select_scores(
    scores: Float64Array, index: int, rows: np.ndarray | slice = np.s_[:]
) -> Float64Array:
    """Return the scores of target index, without the other model's if it lacks that target."""
    selected = scores[:, rows, index]
    return selected[:1] if np.isnan(selected[-1, 0]) else selected


def _summarize_histogram(histogram: ScoreHistogram) -> tuple[TargetScores, Curves]:
    if not histogram.total_weight:
        return TargetScores(row_count=histogram.row_count), NO_CURVES
    fields = asdict(histogram.compute_segment("", None))
    del fields["column"], fields["value"]
    return TargetScores(**fields), histogram.compute_curves()
