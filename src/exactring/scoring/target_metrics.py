"""The metrics of a model with a target matrix (journal/target-scoring.md).

All counts are integers, so no metric depends on how the rows were split or ordered.
"""

import itertools
import math
from collections.abc import Callable, Iterator, Sequence

import numpy as np
from msgspec.structs import asdict, replace

from exactring.datasets.manifest import TARGET_SCALE, Target
from exactring.datasets.targets import TargetMatrix
from exactring.job.arrays import MASKED_TARGET, Int32Array
from exactring.numerics.model.formats import LOGIT_LIMIT, LOSS_FRACTION
from exactring.numerics.model.loss import SOFTPLUS_TABLE, compute_probabilities
from exactring.scoring.comparison import RowGroup, build_difference, compare_cells
from exactring.scoring.metrics import (
    NO_CURVES,
    Curves,
    Float64Array,
    ScoreHistogram,
    TargetScores,
)
from exactring.scoring.target_outputs import compute_predictions, list_hazards, round_to_logits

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


class _IncidenceRows:
    """The rows whose outcome at each horizon is known, by the interval in which it became known.

    Each is finally weighted by the inverse of the probability of being uncensored in that interval.
    """

    def __init__(self, targets: Sequence[Target]) -> None:
        hazards = list_hazards(targets)
        self._events = {index: target.event for index, target in hazards}
        groups = itertools.groupby(hazards, lambda item: item[1].interval)
        self._intervals = [[index for index, _ in group] for _, group in groups]
        self._strata = {
            index: [RowGroup(bool) for _ in range(interval + 1)]
            for interval, indices in enumerate(self._intervals)
            for index in indices
        }
        # By interval: the weight of the rows that were observed in it, and that survived it
        self._life_table = np.zeros((len(self._intervals), 2), np.int64)

    def add_rows(self, scores: Float64Array, labels: TargetMatrix, weights: Int32Array) -> None:
        ended_rows: list[np.ndarray] = []  # by earlier interval, the rows with any event in it
        has_event = {event: np.zeros(len(labels), np.uint8) for event in self._events.values()}
        for counts, indices in zip(self._life_table, self._intervals, strict=True):
            is_observed = labels[:, indices[0]] != MASKED_TARGET
            is_ended = (labels[:, indices] == TARGET_SCALE).any(axis=1)
            counts += weights[is_observed].sum(), weights[is_observed & ~is_ended].sum()
            strata_rows = *ended_rows, np.flatnonzero(is_observed)
            for index in indices:
                (outcomes := has_event[self._events[index]])[labels[:, index] == TARGET_SCALE] = 1
                rounded = compute_probabilities(round_to_logits(_select_scores(scores, index)))
                for group, rows in zip(self._strata[index], strata_rows, strict=True):
                    if len(rows):
                        group.add_rows(rounded[:, rows], outcomes[rows], weights[rows])
            ended_rows.append(np.flatnonzero(is_ended))

    def export_counts(self) -> list[np.ndarray]:
        groups = itertools.chain(*self._strata.values())
        return [self._life_table, *(array for group in groups for array in group.export_counts())]

    def add_counts(self, arrays: Iterator[np.ndarray]) -> None:
        self._life_table += next(arrays)
        for group in itertools.chain(*self._strata.values()):
            group.add_counts(arrays)

    def summarize_rows(self, index: int) -> tuple[TargetScores, Curves]:
        """All metrics are undefined if every survivor was censored before the horizon."""
        strata, histogram, cells, factor = self._strata[index], ScoreHistogram(), [], 1.0
        survivors = self._life_table[0, 0]
        for group, (observed, next_survivors) in zip(strata, self._life_table, strict=False):
            if survivors and not observed:
                return TargetScores(row_count=sum(x.row_count for x in strata)), NO_CURVES
            factor, survivors = factor * survivors / max(1, observed), next_survivors
            pairs, values, totals, row_counts = group.export_counts()
            histogram.add_counts(values, totals * factor, row_counts)
            cells.append((pairs[0], pairs[1] * factor, pairs[2] * factor**2))
        scores, curves = _summarize_histogram(histogram)
        differences = compare_cells(*map(np.concatenate, zip(*cells, strict=True)))
        return replace(scores, differences=differences), replace(curves, risk_bands=())


class TargetRows:
    """Collects the rows of the whole input or of one segment."""

    def __init__(self, targets: Sequence[Target], is_rounded: Callable[[], bool]) -> None:
        self._targets, self._incidences = targets, _IncidenceRows(targets)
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

    def add_rows(self, scores: Float64Array, labels: TargetMatrix, weights: Int32Array) -> None:
        """scores has the model's probabilities, and optionally another's predictions or NaN."""
        is_present, logits = labels != MASKED_TARGET, round_to_logits(scores[0])
        values = labels.astype(np.int64)
        losses = SOFTPLUS_TABLE[LOGIT_LIMIT - logits] * values
        losses += SOFTPLUS_TABLE[LOGIT_LIMIT + logits] * (TARGET_SCALE - values)
        row_losses = (losses * is_present).sum(axis=1) / (TARGET_SCALE << LOSS_FRACTION)
        scores = np.stack([compute_predictions(self._targets, scores[0]), *scores[1:]])
        ones = np.ones(len(weights))
        self._sums.add_terms(
            np.vstack([ones, weights, weights * row_losses, weights * scores[0].T])
        )
        self._incidences.add_rows(scores, labels, weights)
        for index, group in self._groups.items():
            if len(rows := np.flatnonzero(is_present[:, index])):
                column = labels[rows, index]
                outcomes = column // TARGET_SCALE if isinstance(group, _BinaryRows) else column
                group.add_rows(_select_scores(scores, index, rows), outcomes, weights[rows])

    def export_counts(self) -> list[np.ndarray]:
        counts = (group.export_counts() for group in self._groups.values())
        return [self._sums.limbs, *self._incidences.export_counts(), *itertools.chain(*counts)]

    def add_counts(self, arrays: Iterator[np.ndarray]) -> None:
        self._sums.limbs += next(arrays)
        self._incidences.add_counts(arrays)
        for group in self._groups.values():
            group.add_counts(arrays)

    @property
    def total_weight(self) -> int:
        return int(self._sums.limbs[0, 1])

    def compute_log_loss(self) -> float:
        """Return the objective of training: the mean over the rows of their targets' sum."""
        return self._sums.compute_sums()[2] / self.total_weight

    def summarize_targets(self) -> Iterator[tuple[TargetScores, Curves]]:
        for index, prediction_sum in enumerate(self._sums.compute_sums()[3:]):
            if index in self._groups:
                yield self._groups[index].summarize_rows()
            else:  # the observed incidence is an estimate for all rows, also the censored ones
                scores, curves = self._incidences.summarize_rows(index)
                yield replace(scores, predicted_rate=prediction_sum / self.total_weight), curves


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
