"""Refusing sample weights whose ratios do not survive their rounding to the stored unit."""

import math
import threading

import numpy as np

from exactring.errors import InputError
from exactring.ingest.sources.listing import Warn
from exactring.ingest.values.numbers import FloatArray
from exactring.job.arrays import MAX_SAMPLE_WEIGHT, UNIT_SAMPLE_WEIGHT, Bytes

# Of the mean relative error in one class. A weight of at least 0.1 is always within it.
_MAX_MEAN_ERROR = 0.02
_MAX_SILENT_ERROR = 0.05  # of one weight
_ERROR_UNIT = 1 << 20  # integer sums do not depend on the order of the chunks


def choose_weight_scale(weights: FloatArray) -> float | None:
    """Return the power of two that fits the weights best into their range, if one fits them."""
    weights = weights[weights != 0]
    if len(weights) == 0 or not (np.isfinite(weights).all() and weights.min() > 0):
        return None
    smallest, largest = float(weights.min()), float(weights.max())
    # The smallest weight becomes about 1/2, unless that would take the largest out of range.
    limit = math.floor(math.log2(MAX_SAMPLE_WEIGHT / UNIT_SAMPLE_WEIGHT / largest))
    scale = 2.0 ** min(limit, math.ceil(-math.log2(smallest)) - 1)
    return scale if scale * smallest * UNIT_SAMPLE_WEIGHT >= 1 else None


class WeightRounding:
    """Sums the rounding errors of the positive weights. Thread-safe."""

    STATE_FIELDS = "sums", "extremes"

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self.sums = np.zeros((2, 2), np.int64)  # the count and the errors, by class
        self.extremes = np.array([np.inf, 0, 0])  # smallest and largest weight, and largest error

    def add_weights(self, scaled: FloatArray, labels: Bytes) -> None:
        """scaled is the result of scale_weights."""
        scaled, labels = scaled[scaled > 0], labels[scaled > 0]
        if len(scaled) == 0:
            return
        errors = abs(np.rint(scaled) - scaled) / scaled
        sums = np.bincount(labels, None, 2), np.bincount(labels, np.rint(errors * _ERROR_UNIT), 2)
        extremes = np.array([scaled.min(), scaled.max(), errors.max()])
        self.add_errors(np.array(sums, np.int64), extremes)

    def add_errors(self, sums: np.ndarray, extremes: np.ndarray) -> None:
        """Add these attributes of another instance."""
        with self._lock:
            self.sums += sums
            self.extremes[0] = min(self.extremes[0], extremes[0])
            self.extremes[1:] = np.maximum(self.extremes[1:], extremes[1:])

    def check_errors(self, spelling: str, weight_scale: float, warn: Warn) -> None:
        smallest, largest, largest_error = self.extremes.tolist()
        mean_error = (self.sums[1] / np.maximum(self.sums[0], 1)).max() / _ERROR_UNIT
        if smallest == largest or (
            mean_error <= _MAX_MEAN_ERROR and largest_error <= _MAX_SILENT_ERROR
        ):
            return
        weights = np.array([smallest, largest]) / (UNIT_SAMPLE_WEIGHT * weight_scale)
        scale = choose_weight_scale(weights) or 0
        message = (
            f"weight column {spelling!r} has values from {weights[0]:.3g} to {weights[1]:.3g}, "
            f"which rounding to multiples of 1/{UNIT_SAMPLE_WEIGHT} changes by up to "
            f"{largest_error:.0%}, and by {mean_error:.1%} on average in one class; "
        )
        if scale > weight_scale:
            message += f"pass --weight-scale {scale:.17g} to keep their ratios"
        else:
            message += "narrow their range, or round them to such multiples"
        if mean_error > _MAX_MEAN_ERROR:
            raise InputError(message)
        warn(message)
