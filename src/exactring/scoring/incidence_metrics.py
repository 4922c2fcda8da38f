"""The metrics of cumulative incidences on censored rows (journal/target-scoring.md)."""

import itertools
from collections.abc import Iterator, Sequence

import numpy as np

from exactring.datasets.hazards import (
    CENSORED,
    HazardLayout,
    Outcomes,
    count_outcomes,
    estimate_incidences,
)
from exactring.datasets.manifest import SEGMENT_COUNT, TARGET_SCALE
from exactring.datasets.targets import TargetMatrix
from exactring.ingest.sources.chunk import Column
from exactring.ingest.values.target_matrix import parse_durations, parse_events
from exactring.job.arrays import MASKED_TARGET, Int32Array
from exactring.numerics.objectives.cross_entropy import compute_probabilities
from exactring.scoring.comparison import RowGroup, compare_cells, get_cell_labels
from exactring.scoring.metrics import Difference, Float64Array, ScoreHistogram
from exactring.scoring.target_outputs import round_to_logits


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

    Its strata are the rows with any event in each interval, and last the survivors. Each class of
    a stratum is finally scaled to its share in the Aalen-Johansen estimate. That is inverse
    probability weighting for censoring, with the mean weight of each interval.
    """

    def __init__(self, layout: HazardLayout) -> None:
        self._event_count = len(layout.events)
        self._layout = layout._replace(events=(*layout.events, ""))  # for all unknown events
        self._strata = [
            [RowGroup(bool) for _ in range(interval + 2)]
            for interval, _ in itertools.product(range(len(layout.horizons)), layout.events)
        ]
        empty = np.empty(0, np.int32)
        self._counts = count_outcomes(self._layout, Outcomes(empty, empty), empty)

    def add_rows(
        self, scores: Sequence[Float64Array], outcomes: Outcomes, weights: Int32Array
    ) -> None:
        """scores has for each hazard the model's incidences, and optionally another's."""
        self._counts += count_outcomes(self._layout, outcomes, weights)
        events, segments = outcomes
        is_censored, event_rows = events == CENSORED, []
        for interval in range(len(self._layout.horizons)):
            event_rows.append(
                np.flatnonzero(~is_censored & (segments // SEGMENT_COUNT == interval))
            )
            has_survived = segments + is_censored >= (interval + 1) * SEGMENT_COUNT
            strata_rows = *event_rows, np.flatnonzero(has_survived)
            for event in range(self._event_count):
                index = interval * self._event_count + event
                rounded = compute_probabilities(round_to_logits(scores[index]))
                labels = ((events == event) & ~has_survived).view(np.uint8)
                for group, rows in zip(self._strata[index], strata_rows, strict=True):
                    if len(rows):
                        group.add_rows(rounded[:, rows], labels[rows], weights[rows])

    def export_counts(self) -> list[np.ndarray]:
        groups = itertools.chain(*self._strata)
        return [self._counts, *(array for group in groups for array in group.export_counts())]

    def add_counts(self, arrays: Iterator[np.ndarray]) -> None:
        self._counts += next(arrays)
        for group in itertools.chain(*self._strata):
            group.add_counts(arrays)

    def merge_strata(self, index: int) -> tuple[ScoreHistogram, dict[str, Difference]]:
        """The histogram has no weight if all survivors were censored before the horizon."""
        strata, event = self._strata[index], index % self._event_count
        incidences = estimate_incidences(self._counts)[:, SEGMENT_COUNT - 1 :: SEGMENT_COUNT]
        shares = np.diff(incidences[:, : len(strata) - 1], prepend=0)
        survival = 1 - shares.sum()
        class_shares = [*zip(shares.sum(axis=0) - shares[event], shares[event], strict=True)]
        is_defined = strata[-1].histogram.total_weight > 0 or survival < 1e-9
        histogram, cells = ScoreHistogram(), []
        for group, pair in zip(strata, [*class_shares, (survival, 0)], strict=True):
            pairs, values, totals, row_counts = group.export_counts()
            factors = is_defined * np.maximum(pair, 0) / totals.sum(axis=1).clip(1)
            histogram.add_counts(values, totals * factors[:, None], row_counts)
            factors = factors[get_cell_labels(pairs[0])]
            cells.append((pairs[0], pairs[1] * factors, pairs[2] * factors**2))
        return histogram, compare_cells(*map(np.concatenate, zip(*cells, strict=True)))
