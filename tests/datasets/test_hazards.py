"""The means of the hazard targets give the Aalen-Johansen estimate, whatever the censoring is."""

import numpy as np
import pytest

from exactring.datasets import hazards
from exactring.datasets.manifest import SEGMENT_COUNT, TARGET_SCALE
from exactring.job.arrays import MASKED_TARGET
from exactring.scoring.target_outputs import compute_predictions

LAYOUT = hazards.HazardLayout("status", "months", (12, 24, 36), ("default", "prepaid"))
RECORD_COUNT = 400_000

# The times of the two events, from a generator
EVENT_TIMES = {
    "constant": lambda x: (x.exponential(200, RECORD_COUNT), x.exponential(40, RECORD_COUNT)),
    "seasoning": lambda x: (50 * x.weibull(3, RECORD_COUNT), 60 * x.weibull(0.6, RECORD_COUNT)),
    "annual": lambda x: (12 * x.geometric(0.1, RECORD_COUNT), x.exponential(20, RECORD_COUNT)),
}


def draw_outcomes(shape, is_monthly):
    generator = np.random.default_rng(1)
    times = np.array([*EVENT_TIMES[shape](generator), generator.uniform(0, 45, RECORD_COUNT)])
    times = np.ceil(times) if is_monthly else times
    events = np.array([0, 1, hazards.CENSORED], np.int32)[times.argmin(axis=0)]
    return times, hazards.Outcomes(events, hazards.find_segments(LAYOUT.horizons, times.min(0)))


@pytest.mark.parametrize("is_monthly", [False, True])
@pytest.mark.parametrize("shape", EVENT_TIMES)
def test_mean_hazards_give_the_incidences_of_the_uncensored_times(shape, is_monthly):
    times, outcomes = draw_outcomes(shape, is_monthly)
    counts = hazards.count_outcomes(LAYOUT, outcomes, np.ones(RECORD_COUNT, np.int32))
    targets = hazards.fit_hazard_targets(LAYOUT, counts)
    assert hazards.get_hazard_layout(targets) == LAYOUT
    matrix = hazards.derive_hazards(targets, outcomes, np.arange(RECORD_COUNT))
    means = np.mean(matrix / TARGET_SCALE, axis=0, where=matrix != MASKED_TARGET)
    incidences = compute_predictions(targets, means).reshape(3, 2).T

    estimate = hazards.estimate_incidences(counts)[:, SEGMENT_COUNT - 1 :: SEGMENT_COUNT]
    np.testing.assert_allclose(incidences, estimate, rtol=0.003)
    first, time = times[:2].argmin(axis=0), times[:2].min(axis=0)
    expected = [[np.mean((first == x) & (time <= h)) for h in LAYOUT.horizons] for x in (0, 1)]
    np.testing.assert_allclose(incidences, expected, atol=0.004)


def test_durations_at_the_ends_of_intervals():
    durations = np.array([0, 0, 12, 12, 12, 13, 36, 37, np.inf])
    events = np.array([0, 1, -1, 0, 1, 0, -1, 0, -1], np.int32)
    outcomes = hazards.Outcomes(events, hazards.find_segments(LAYOUT.horizons, durations))
    counts = hazards.count_outcomes(LAYOUT, outcomes, np.ones(9, np.int32))
    targets = hazards.fit_hazard_targets(LAYOUT, counts)
    matrix = hazards.derive_hazards(targets, outcomes, np.arange(9))
    symbols = {0: "0", TARGET_SCALE: "1", MASKED_TARGET: "-"}
    assert ["".join(symbols[x] for x in row) for row in matrix.tolist()] == [
        *("1-----", "01----", "00----", "1-----", "01----", "001---"),
        *("000000", "000000", "000000"),
    ]
    assert [item.name for item in targets[:3]] == ["default_12", "prepaid_12", "default_24"]
