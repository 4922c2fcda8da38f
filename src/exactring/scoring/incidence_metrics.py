"""The metrics of cumulative incidences on censored rows (journal/target-scoring.md)."""

import itertools
import math
from collections.abc import Iterator, Sequence

import numpy as np

from exactring.datasets.hazards import (
    CENSORED,
    HazardLayout,
    Outcomes,
)
from exactring.datasets.manifest import SEGMENT_COUNT, TARGET_SCALE
from exactring.datasets.targets import TargetMatrix
from exactring.ingest.sources.chunk import Column
from exactring.ingest.values.target_matrix import parse_durations, parse_events
from exactring.job.arrays import MASKED_TARGET, Int32Array
from exactring.numerics.model.formats import LOGIT_LIMIT
from exactring.numerics.objectives.cross_entropy import compute_probabilities
from exactring.scoring.comparison import SCORE_COUNT, PairHistogram, compare_cells, encode_cells
from exactring.scoring.metrics import Difference, Float64Array, ScoreHistogram
from exactring.scoring.target_outputs import round_to_logits

_NO_SCORE = SCORE_COUNT


def read_outcomes(
    layout: HazardLayout, columns: Sequence[Column], labels: TargetMatrix
) -> Outcomes:
    """Parse the duration and event columns, whose cells the encoder has accepted.

    Without columns, estimate from labels: each row then ends with one of the intervals.
    """
    if columns:
        events = parse_events(columns[1], layout, allows_unknown=True)[1]
        return Outcomes(events.clip(max=len(layout.events)), parse_durations(columns[0], layout))
    hazards, event_count = labels[:, layout.first_index :], len(layout.events)
    has_event = (hazards == TARGET_SCALE).any(axis=1)
    intervals, events = np.divmod((hazards == TARGET_SCALE).argmax(axis=1), event_count)
    counts = np.where(has_event, intervals + 1, (hazards[:, ::event_count] != MASKED_TARGET).sum(1))
    return Outcomes(np.where(has_event, events, CENSORED), (counts * SEGMENT_COUNT - 1).clip(0))


class IncidenceRows:
    """For each hazard, the rows whose outcome at its horizon is known.

    Each row is finally weighted by the inverse Kaplan-Meier probability of being uncensored, in the
    segment of its event or at the horizon. Only the cells that occur are stored.
    """

    def __init__(self, layout: HazardLayout) -> None:
        self._event_count = len(layout.events)
        self._hazard_count = len(layout.horizons) * self._event_count
        self._survivor_segment = len(layout.horizons) * SEGMENT_COUNT
        # A cell is a hazard, a segment, the label, the model's score, and the other score.
        self._shape = self._hazard_count, self._survivor_segment + 1, 2, SCORE_COUNT, _NO_SCORE + 1
        # A cell of _endings is a segment, and whether the row is censored.
        self._rows, self._endings = PairHistogram(), PairHistogram()
        self._row_counts = np.zeros((self._hazard_count, 2), np.int64)  # all, and positive ones

    def add_rows(
        self, scores: Sequence[Float64Array], outcomes: Outcomes, weights: Int32Array
    ) -> None:
        """scores has for each hazard the model's incidences, and optionally another's."""
        events, segments = outcomes
        is_censored, sums = events == CENSORED, weights.astype(np.int64) ** np.array([[1], [2]])
        self._endings.add_counts(np.vstack([2 * segments + is_censored, sums]))
        for index in range(self._hazard_count):
            interval, event = divmod(index, self._event_count)
            has_survived = segments + is_censored >= (interval + 1) * SEGMENT_COUNT
            rows = np.flatnonzero(has_survived | ~is_censored)
            labels = ((events == event) & ~has_survived)[rows]
            strata = np.where(has_survived, self._survivor_segment, segments)[rows]
            own, *other = round_to_logits(scores[index][:, rows]) + LOGIT_LIMIT
            cell = index, strata, labels, own, other[0] if other else _NO_SCORE
            self._rows.add_counts(
                np.vstack([np.ravel_multi_index(cell, self._shape), sums[:, rows]])
            )
            self._row_counts[index] += len(rows), np.count_nonzero(labels)

    def export_counts(self) -> list[np.ndarray]:
        return [self._row_counts, self._endings.export_counts(), self._rows.export_counts()]

    def add_counts(self, arrays: Iterator[np.ndarray]) -> None:
        self._row_counts += next(arrays)
        self._endings.add_counts(next(arrays))
        self._rows.add_counts(next(arrays))

    def weight_rows(self) -> Iterator[tuple[ScoreHistogram, dict[str, Difference]]]:
        """Yield them by hazard. They have no weight if every survivor was censored earlier."""
        cells, weights, _ = self._endings.export_counts()
        endings = np.bincount(cells, weights, 2 * self._shape[1]).reshape(-1, 2)
        at_risk = np.cumsum(endings.sum(axis=1)[::-1])[::-1].clip(1)
        # Before each segment. Within one, events precede censoring.
        survival = np.append(1, np.cumprod(1 - endings[:-1, 0] / at_risk[:-1]))
        table, factors = self._rows.export_counts(), survival / at_risk
        starts = np.arange(self._hazard_count + 1) * math.prod(self._shape[1:])
        for index, bounds in enumerate(itertools.pairwise(np.searchsorted(table[0], starts))):
            cells, weights, squares = table[:, slice(*bounds)]
            _, strata, labels, own, other = np.unravel_index(cells, self._shape)
            survivor_weight = weights[strata == self._survivor_segment].sum()
            survivor_share = survival[(index // self._event_count + 1) * SEGMENT_COUNT]
            factors[-1] = survivor_share / max(1, survivor_weight)
            scales = factors[strata] * (survivor_weight > 0 or survivor_share < 1e-9)
            weights, squares, histogram = weights * scales, squares * scales**2, ScoreHistogram()
            values, ranks = np.unique(own, return_inverse=True)
            totals = np.array(
                [np.bincount(ranks, weights * (labels == x), len(values)) for x in (0, 1)]
            )
            probabilities = compute_probabilities((values - LOGIT_LIMIT).astype(np.int32))
            histogram.add_counts(probabilities, totals, self._row_counts[index])
            is_paired = other != _NO_SCORE
            pairs = encode_cells(labels[is_paired], own[is_paired], other[is_paired])
            yield histogram, compare_cells(pairs, weights[is_paired], squares[is_paired])
