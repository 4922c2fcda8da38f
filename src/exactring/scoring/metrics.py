"""Classification metrics from a histogram of scores.

Integer logits take a few thousand values, so the histogram is exact, small for any row count,
and independent of row order and batch boundaries.
"""

import itertools
import math
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from exactring.errors import InputError
from exactring.job.arrays import Bytes, Int32Array

Float64Array = NDArray[np.float64]

_LOG_2 = 0.6931471805599453
ROC_POINT_COUNT = 100
CALIBRATION_BIN_COUNT = 10
# Fixed, so that the bands of two weeks can be compared.
RISK_BAND_LIMITS = (0, 0.001, 0.0025, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.35, 0.5, 0.75, 1)


class Scores(msgspec.Struct, frozen=True, kw_only=True):
    auc: float | None  # None if only one class occurs
    log_loss: float
    brier_score: float | None  # this and positive_count are None only beside Metrics.targets
    ks_statistic: float | None
    row_count: int
    positive_count: int | None


class Difference(msgspec.Struct, frozen=True, kw_only=True):
    """One metric compared with that of another model on the same rows."""

    against: float  # the other model's value
    difference: float  # this model's value minus that
    low: float | None  # these two bound the 95% confidence interval; None with too few rows
    high: float | None


class Segment(Scores, frozen=True, kw_only=True, omit_defaults=True):
    column: str  # as given to --by
    value: str | None  # as canonical text; None is missing
    observed_rate: float
    predicted_rate: float  # the mean probability
    differences: dict[str, Difference] = {}


class TargetScores(msgspec.Struct, frozen=True, kw_only=True):
    """None is a metric that the target's kind does not have, or that its rows do not define."""

    row_count: int  # of the rows in which the target, or a hazard's outcome, is known
    positive_count: int | None = None
    observed_rate: float | None = None
    predicted_rate: float | None = None
    auc: float | None = None
    log_loss: float | None = None
    brier_score: float | None = None
    ks_statistic: float | None = None
    squared_error: float | None = None  # this and r_squared: only of a fraction
    r_squared: float | None = None
    differences: dict[str, Difference] = {}


class TargetSegment(TargetScores, frozen=True, kw_only=True):
    column: str
    value: str | None


class TargetMetrics(TargetScores, frozen=True, kw_only=True):
    kind: str
    segments: tuple[TargetSegment, ...] = ()


class Metrics(Scores, frozen=True, kw_only=True, omit_defaults=True):
    step: int
    weights_hash: str
    # Of a model with a target matrix. Scores then has only row_count, and the summed log_loss.
    targets: dict[str, TargetMetrics] = {}
    segments: tuple[Segment, ...] = ()  # only with `evaluate --by`
    against_step: int | None = None  # this and the following: only with `evaluate --against`
    against_weights_hash: str | None = None
    against_column: str | None = None  # instead of those two, with `--against-column`
    differences: dict[str, Difference] = {}


class RiskBand(msgspec.Struct, frozen=True, array_like=True):
    """The rows whose probability is at least low and below high. Counts are sums of weights."""

    low: float
    high: float
    row_count: int
    positive_count: int
    predicted_rate: float


class Curves(msgspec.Struct, frozen=True, omit_defaults=True):
    roc: list[tuple[float, float]]  # false and true positive rate
    calibration: list[tuple[float, float]]  # mean probability and positive rate of a quantile bin
    risk_bands: tuple[RiskBand, ...] = ()  # those that have rows
    targets: dict[str, "Curves"] = {}  # of select_plotted_targets, instead of the fields above


NO_CURVES = Curves([], [])


class Evaluation(NamedTuple):
    metrics: Metrics
    curves: Curves


def _compute_logs(values: Float64Array) -> Float64Array:
    """Return natural logarithms that are the same on every processor, unlike those of NumPy.

    The log loss chooses the best step. Each operation here is rounded as IEEE 754 prescribes.
    """
    fractions, exponents = np.frexp(values)
    is_low = fractions < math.sqrt(0.5)
    fractions, exponents = np.where(is_low, 2 * fractions, fractions), exponents - is_low
    ratios = (fractions - 1) / (fractions + 1)  # log(x) is 2 atanh of it, and it is below 0.18
    series = np.zeros_like(ratios)
    for denominator in range(23, 0, -2):
        series = series * (ratios * ratios) + 1 / denominator
    return np.where(values > 0, 2 * ratios * series + exponents * _LOG_2, -math.inf)


class ScoreHistogram:
    """The total weight of each class at each distinct probability."""

    def __init__(self) -> None:
        self._probabilities: Float64Array = np.empty(0)  # ascending
        self._totals = np.zeros((2, 0), np.int64)
        self.row_count = self._positive_count = 0

    def add_rows(
        self, probabilities: Float64Array, labels: Bytes, weights: Int32Array | int = 1
    ) -> None:
        values, indices = np.unique(probabilities, return_inverse=True)
        totals = np.zeros((2, values.size), np.int64)
        np.add.at(totals, (labels, indices), weights)
        self.add_counts(values, totals, np.array([len(labels), np.count_nonzero(labels)]))

    def export_counts(self) -> list[np.ndarray]:
        return [
            self._probabilities,
            self._totals,
            np.array([self.row_count, self._positive_count]),
        ]

    def add_counts(self, values: Float64Array, added: np.ndarray, row_counts: np.ndarray) -> None:
        merged = np.union1d(self._probabilities, values)
        totals = np.zeros((2, merged.size), added.dtype)
        totals[:, np.searchsorted(merged, self._probabilities)] = self._totals
        totals[:, np.searchsorted(merged, values)] += added
        self._probabilities, self._totals = merged, totals
        self.row_count += int(row_counts[0])
        self._positive_count += int(row_counts[1])

    @property
    def total_weight(self) -> float:
        total: float = self._totals.sum().item()
        return total

    def compute_evaluation(self, step: int, weights_hash: str) -> Evaluation:
        scores = msgspec.structs.asdict(self._compute_scores())
        metrics = Metrics(**scores, step=step, weights_hash=weights_hash)
        return Evaluation(metrics, self.compute_curves())

    def compute_curves(self) -> Curves:
        return Curves(
            _sample_roc(*self._compute_rates()),
            self._compute_calibration(),
            self._compute_risk_bands(),
        )

    def compute_segment(self, column: str, value: str | None) -> Segment:
        return Segment(
            **msgspec.structs.asdict(self._compute_scores()),
            column=column,
            value=value,
            observed_rate=self._totals[1].sum().item() / self.total_weight,
            predicted_rate=math.fsum(self._totals.sum(axis=0) * self._probabilities)
            / self.total_weight,
        )

    def _compute_scores(self) -> Scores:
        check_row_totals(self.row_count, total := self.total_weight)
        p, (negatives, positives) = self._probabilities, self._totals
        false_rates, true_rates = self._compute_rates()
        has_both_classes = false_rates.size > 0
        areas = np.diff(false_rates) * (true_rates[1:] + true_rates[:-1]) / 2
        log_likelihoods = positives * _compute_logs(p) + negatives * _compute_logs(1 - p)
        return Scores(
            auc=math.fsum(areas) if has_both_classes else None,
            log_loss=-math.fsum(log_likelihoods) / total,
            brier_score=math.fsum(positives * (1 - p) ** 2 + negatives * p**2) / total,
            ks_statistic=float(abs(true_rates - false_rates).max()) if has_both_classes else None,
            row_count=self.row_count,
            positive_count=self._positive_count,
        )

    def _compute_rates(self) -> Float64Array:
        """Return false and true positive rates at falling thresholds; none with one class."""
        counts = np.pad(self._totals[:, ::-1].cumsum(axis=1), ((0, 0), (1, 0)))
        rates: Float64Array = counts / counts[:, -1:] if counts[:, -1].all() else np.empty((2, 0))
        return rates

    def _compute_calibration(self) -> list[tuple[float, float]]:
        totals = self._totals.sum(axis=0)
        bins = (totals.cumsum() - totals) * CALIBRATION_BIN_COUNT // totals.sum()
        return [
            (round(predicted / total, 6), round(observed / total, 6))
            for total, predicted, observed in self._sum_bins(bins.astype(np.int64))
            if total
        ]

    def _compute_risk_bands(self) -> tuple[RiskBand, ...]:
        bands = np.searchsorted(RISK_BAND_LIMITS, self._probabilities, side="right") - 1
        return tuple(
            RiskBand(low, high, int(total), int(observed), round(predicted / total, 6))
            for (low, high), (total, predicted, observed) in zip(
                itertools.pairwise(RISK_BAND_LIMITS), self._sum_bins(bands), strict=False
            )
            if total
        )

    def _sum_bins(self, bins: NDArray[np.int64]) -> list[list[float]]:
        """Return by bin the total weight, and its predicted and observed positive part."""
        totals = self._totals.sum(axis=0)
        parts = totals, totals * self._probabilities, self._totals[1]
        sums: list[list[float]] = np.transpose([np.bincount(bins, part) for part in parts]).tolist()
        return sums


def check_row_totals(row_count: int, total_weight: float) -> None:
    if row_count == 0:
        raise InputError("the input has no row to evaluate")
    if total_weight == 0:
        raise InputError("every row of the input has weight 0")


def _sample_roc(false_rates: Float64Array, true_rates: Float64Array) -> list[tuple[float, float]]:
    if false_rates.size == 0:
        return []
    targets = np.linspace(0, 2, ROC_POINT_COUNT)
    indices = np.unique(np.searchsorted(false_rates + true_rates, targets))
    return [(round(float(false_rates[i]), 4), round(float(true_rates[i]), 4)) for i in indices]
