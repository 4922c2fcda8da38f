"""From the sigmoid of each target to its prediction (journal/target-scoring.md)."""

import functools
from collections.abc import Sequence

import numpy as np

from exactring.datasets.manifest import Target
from exactring.errors import InputError
from exactring.job.arrays import Int32Array
from exactring.numerics.model.formats import LOGIT_LIMIT
from exactring.numerics.model.inference import compute_probabilities
from exactring.scoring.metrics import Float64Array

PROBABILITY_COLUMN = "probability"
MAX_PLOTTED_TARGET_COUNT = 10

_INCIDENCE_SCALE = 2.0**40  # that of a probability; all sums of its multiples are exact
_ODDS_SHIFT = 52 - 12  # keeps the exponent of a float64, and 12 bits of its mantissa


def list_prediction_names(targets: Sequence[Target]) -> list[str]:
    """Return the output columns. Without targets, the model has one binary label."""
    return [f"prediction_{target.name}" for target in targets] or [PROBABILITY_COLUMN]


def find_target(names: Sequence[str], name: str, option: str) -> int:
    """Return the index of name, which may differ in letter case, as a column's name may."""
    for candidates, key in (names, name), ([item.lower() for item in names], name.lower()):
        if key in candidates:
            return candidates.index(key)
    raise InputError(f"{option}: the model has no target {name!r}, but {list(names)}")


def list_hazards(targets: Sequence[Target]) -> list[tuple[int, Target]]:
    """Return the hazards with their indices, in the order in which a record faces them."""
    return [item for item in enumerate(targets) if item[1].kind == "hazard"]


def compute_predictions(targets: Sequence[Target], probabilities: Float64Array) -> Float64Array:
    """Replace each hazard on the last axis by its event's cumulative incidence.

    Each hazard moves a rounded part of the survivors to its event. So an incidence never falls
    with the horizon, and those of one horizon sum to at most 1. A float64 product is the only
    inexact operation, and IEEE 754 defines its bits.
    """
    if not (hazards := list_hazards(targets)):
        return probabilities
    predictions, incidences = probabilities.copy(), dict[str | None, Float64Array]()
    survivors = np.full(probabilities.shape[:-1], _INCIDENCE_SCALE)
    for index, target in hazards:
        events = np.rint(survivors * probabilities[..., index])
        survivors -= events
        incidences[target.event] = events + incidences.get(target.event, 0)
        predictions[..., index] = incidences[target.event] / _INCIDENCE_SCALE
    return predictions


def compute_prediction_logits(targets: Sequence[Target], logits: np.ndarray) -> np.ndarray:
    """Return logits, with the log odds of its cumulative incidence in place of each hazard."""
    if not list_hazards(targets):
        return logits
    matrix = logits.reshape(-1, len(targets))
    rounded = round_to_logits(compute_predictions(targets, compute_probabilities(matrix)))
    is_hazard = [target.kind == "hazard" for target in targets]
    return np.where(is_hazard, rounded, matrix).reshape(logits.shape)


def round_to_logits(probabilities: Float64Array) -> Int32Array:
    """Invert compute_probabilities, and round any other value, without a library's logarithm."""
    lowest, highest, first_code, logits = _tabulate_logits()
    clipped = probabilities.clip(lowest, highest)
    codes = (clipped / (1 - clipped)).view(np.int64) >> _ODDS_SHIFT
    rounded: Int32Array = logits[codes - first_code]
    return rounded


@functools.cache
def _tabulate_logits() -> tuple[float, float, int, Int32Array]:
    """Return the extreme probabilities, the first code of the odds, and the logit of each code."""
    logits = np.arange(-LOGIT_LIMIT, LOGIT_LIMIT + 1, dtype=np.int32)
    probabilities = compute_probabilities(logits)
    odds = probabilities / (1 - probabilities)
    first, last = (odds[[0, -1]].view(np.int64) >> _ODDS_SHIFT).tolist()
    middles = (2 * np.arange(first, last + 1) + 1 << _ODDS_SHIFT - 1).view(np.float64)
    indices = np.searchsorted(np.sqrt(odds[1:] * odds[:-1]), middles)
    return probabilities[0], probabilities[-1], first, logits[indices]


def select_plotted_targets(targets: Sequence[Target]) -> list[int]:
    """Return indices: the labels and fractions come first, and then the longest horizons."""
    others = [index for index, target in enumerate(targets) if target.kind != "hazard"]
    hazards = [index for index, _ in reversed(list_hazards(targets))]
    return sorted([*others, *hazards][:MAX_PLOTTED_TARGET_COUNT])
