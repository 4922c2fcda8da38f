"""Durations with censoring and competing events as hazard targets.

The hazards are the last targets, ordered by interval and then by event. Each is the probability of
its event in its interval, given that no earlier hazard is 1. They form one chain of conditional
probabilities, so any values give incidences that never fall and add up to at most 1.
journal/hazard-targets.md explains the keep rates.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from exactring.datasets.manifest import SEGMENT_COUNT, TARGET_SCALE, Target
from exactring.datasets.targets import TargetMatrix
from exactring.job.arrays import MASKED_TARGET, Int32Array, Int64Array

Float64Array = NDArray[np.float64]

CENSORED = -1


class HazardLayout(NamedTuple):
    """The hazard of horizons[h] and events[e] is target first_index + h * len(events) + e."""

    event_column: str
    duration_column: str
    horizons: tuple[float, ...]
    events: tuple[str, ...] = ()
    first_index: int = 0


class Outcomes(NamedTuple):
    """How and when the observation of each record ended."""

    events: Int32Array  # an index into the events, or CENSORED. A higher index is another event
    segments: Int32Array  # the result of find_segments


def get_hazard_layout(targets: Sequence[Target]) -> HazardLayout | None:
    hazards = [target for target in targets if target.kind == "hazard"]
    if not hazards:
        return None
    return HazardLayout(
        hazards[0].column,
        hazards[0].duration_column or "",
        tuple(dict.fromkeys(item.interval[1] for item in hazards if item.interval)),
        tuple(dict.fromkeys(item.event or "" for item in hazards)),
        len(targets) - len(hazards),
    )


def format_horizon(horizon: float) -> str:
    return repr(float(horizon)).removesuffix(".0")


def find_segments(horizons: Sequence[float], durations: NDArray[np.floating]) -> Int32Array:
    """Return SEGMENT_COUNT * interval + segment, which includes its end. The first also has 0.

    A duration above the last horizon has the first segment of one further interval.
    """
    stops = np.array(horizons, np.float64)[:, None]
    lengths = np.diff(stops, axis=0, prepend=0)
    ends = stops - lengths * np.arange(SEGMENT_COUNT - 1, -1, -1) / SEGMENT_COUNT
    with np.errstate(over="ignore"):
        indices = np.searchsorted(ends.astype(np.float32).ravel(), durations.astype(np.float32))
    return indices.astype(np.int32)


def count_outcomes(layout: HazardLayout, outcomes: Outcomes, weights: Int32Array) -> Int64Array:
    """Return the sums of weights by segment, in a row for each event and a last for CENSORED."""
    shape = len(layout.events) + 1, len(layout.horizons) * SEGMENT_COUNT + 1
    cells = outcomes.events.astype(np.int64) % shape[0] * shape[1] + outcomes.segments
    return np.bincount(cells, weights, shape[0] * shape[1]).astype(np.int64).reshape(shape)


def estimate_incidences(counts: Int64Array) -> Float64Array:
    """Return the Aalen-Johansen estimate by event and segment, from rows of count_outcomes.

    The last column holds all later durations. Within a segment, events precede censoring.
    """
    at_risk = np.cumsum(counts.sum(axis=0)[::-1])[::-1][:-1].clip(1)
    survival = np.cumprod(1 - counts[:-1, :-1].sum(axis=0) / at_risk)
    increments: Float64Array = counts[:-1, :-1] / at_risk * np.append(1, survival[:-1])
    return np.cumsum(increments, axis=1)


def fit_hazard_targets(layout: HazardLayout, counts: Int64Array) -> list[Target]:
    """Return the targets whose weighted means are the Aalen-Johansen estimate of counts."""
    targets = []
    for index, horizon in enumerate(layout.horizons):
        start, stop = index * SEGMENT_COUNT, (index + 1) * SEGMENT_COUNT
        inside = np.column_stack([counts[:, start:stop], counts[:, stop:].sum(axis=1)])
        for event_index, event in enumerate(layout.events):
            censored_rates, competing_rate = _fit_keep_rates(inside, event_index)
            targets.append(
                Target(
                    name=f"{event}_{format_horizon(horizon)}",
                    kind="hazard",
                    column=layout.event_column,
                    duration_column=layout.duration_column,
                    event=event,
                    interval=(float(layout.horizons[index - 1]) if index else 0.0, float(horizon)),
                    censored_keep_rates=censored_rates,
                    competing_keep_rate=competing_rate,
                )
            )
    return targets


def derive_hazards(
    targets: Sequence[Target], outcomes: Outcomes, record_indices: Int64Array
) -> TargetMatrix:
    """Return the columns of the hazards among targets, for the records at these global indices."""
    layout = get_hazard_layout(targets)
    assert layout is not None
    hazards, event_count = targets[layout.first_index :], len(layout.events)
    intervals, segments = np.divmod(outcomes.segments, SEGMENT_COUNT)
    values = np.where(np.arange(len(hazards)) // event_count < intervals[:, None], 0, MASKED_TARGET)
    matrix: TargetMatrix = values.astype(np.uint16)

    rows = np.flatnonzero(intervals < len(layout.horizons))
    events, draws = outcomes.events[rows], _draw_fractions(record_indices[rows])
    no_rates = (0,) * SEGMENT_COUNT
    rates = [[*(x.censored_keep_rates or no_rates), x.competing_keep_rate] for x in hazards]
    rate_table, rate_indices = np.array(rates), np.where(events == CENSORED, segments[rows], -1)
    for event_index in range(event_count):
        columns = intervals[rows] * event_count + event_index
        is_kept = draws < rate_table[columns, rate_indices]
        is_zero = is_kept & ((events == CENSORED) | (events > event_index))
        conditions = [events == event_index, is_zero]
        matrix[rows, columns] = np.select(conditions, [TARGET_SCALE, 0], MASKED_TARGET)
    return matrix


def _fit_keep_rates(counts: Int64Array, event_index: int) -> tuple[tuple[int, ...], int]:
    """counts has the segments of one interval, and a last column for all later durations.

    Of the records whose observation stops in a segment, the share with the event is its incidence
    up to there. So the share that is not masked must be that incidence divided by the hazard.
    """
    incidences = estimate_incidences(counts)
    own, totals = incidences[event_index], np.cumsum(incidences, axis=0)
    if own[-1] == 0:
        return (TARGET_SCALE,) * SEGMENT_COUNT, TARGET_SCALE
    earlier = totals[event_index] - own
    unmasked, survival = own / own[-1] * (1 - earlier[-1]), 1 - totals[-1]
    excess = unmasked - (totals[-1] - earlier)
    rates = np.divide(excess, survival, out=np.ones(SEGMENT_COUNT), where=survival > 1e-12)
    # If competing events alone exceed that share, some of them are masked too.
    deficit = math.fsum(counts[-1, :-1] * np.maximum(-rates, 0))
    competing_rate = 1 - deficit / max(1, int(counts[event_index + 1 : -1, :-1].sum()))
    scaled = np.rint(np.append(rates, competing_rate).clip(0, 1) * TARGET_SCALE).astype(int)
    return tuple(scaled[:-1].tolist()), int(scaled[-1])


def _draw_fractions(record_indices: Int64Array) -> Int64Array:
    """Return the top 15 bits of draw(1, index), as data-formats.md defines that function."""
    bits = (record_indices.astype(np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
    bits += np.uint64(1)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        bits = (bits ^ bits >> np.uint64(shift)) * np.uint64(factor)
    return (bits >> np.uint64(49)).astype(np.int64)  # the last step changes only lower bits
