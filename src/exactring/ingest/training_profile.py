"""What a model's training leads to expect of each column: shares, ranges and magnitudes."""

import math

import numpy as np

from exactring.datasets.manifest import OTHER_CATEGORY, CategoricalColumn, Manifest, NumericColumn
from exactring.ingest.distributions.calendar_ranges import find_year_length
from exactring.ingest.distributions.histograms import MISSING_BIN, ColumnHistograms
from exactring.job.arrays import MISSING_LEVEL, Int64Array

MAX_CHECKED_SHARE = 0.9  # above it, most values were missing or unknown in training too
_FAR_SPAN_COUNT = 2  # lengths of the range of training, beyond which a value is far from it
_LATER_YEAR_COUNT = 25
OCTAVE = 1 << 23  # the bits of a positive float32 are a piecewise linear logarithm
_FLOAT32_MAX = float(np.finfo(np.float32).max)


class TrainingProfile:
    """What training expects of each column, numeric ones first.

    histograms is None for a dataset that does not record them. Its missing shares are then unknown.
    """

    def __init__(self, manifest: Manifest, histograms: ColumnHistograms | None) -> None:
        preprocessing = self.preprocessing = manifest.preprocessing
        numeric = preprocessing.numeric_columns
        self.names, self.histograms = preprocessing.list_feature_names(), histograms
        self.can_refuse = manifest.format_version > 1  # format 1 stores no ranges or shares
        self.is_calendar = [find_year_length(column) is not None for column in numeric]
        self.limits = np.array(list(map(_compute_limits, numeric)), np.float32).reshape(-1, 4)
        columns: tuple[NumericColumn | CategoricalColumn, ...] = (
            *numeric,
            *preprocessing.categorical_columns,
        )
        self.unknown_shares = np.array([column.unknown_share or 0.0 for column in columns])
        self.missing_shares = np.full(len(columns), MAX_CHECKED_SHARE)
        self.sample_count = max(1, manifest.included_count)
        if histograms is not None:
            counts = histograms.counts
            self.sample_count = int(counts.sum(axis=1).max(initial=1))
            self.missing_shares = counts[:, MISSING_BIN] / self.sample_count
            # With reused vocabularies, the manifest has the shares of an earlier dataset.
            key_counts, shares = counts[len(numeric) :], self.unknown_shares[len(numeric) :]
            present_counts = np.maximum(1, self.sample_count - key_counts[:, MISSING_BIN])
            np.maximum(shares, key_counts[:, OTHER_CATEGORY] / present_counts, out=shares)
        # Such as the date of a delinquency, which most applicants lack
        self.is_sparse_time = (self.missing_shares[: len(numeric)] >= 0.5) & (
            histograms is not None
        )
        self.is_sparse_time &= np.array(self.is_calendar, np.bool_)
        moments = [
            (math.nan, math.nan)
            if self.is_calendar[index]
            else _estimate_magnitude(column, histograms.counts[index] if histograms else None)
            for index, column in enumerate(numeric)
        ]
        self.magnitudes, self.magnitude_deviations = np.reshape(moments, (-1, 2)).T


def _compute_limits(column: NumericColumn) -> list[float]:
    """Return the far and the known range. Calendar time gets margins, mostly for the future."""
    if not column.value_range:
        return [-_FLOAT32_MAX, -_FLOAT32_MAX, _FLOAT32_MAX, _FLOAT32_MAX]
    low, high = column.value_range
    span = high - low
    if year_length := find_year_length(column):
        low, high = low - max(span, year_length), high + max(span, _LATER_YEAR_COUNT * year_length)
    limits = low - _FAR_SPAN_COUNT * span, low, high, high + _FAR_SPAN_COUNT * span
    return [min(max(limit, -_FLOAT32_MAX), _FLOAT32_MAX) for limit in limits]


def _estimate_magnitude(column: NumericColumn, counts: Int64Array | None) -> tuple[float, float]:
    """Return mean and deviation, in octaves, of the values other than 0; NaN if there is none.

    Each level stands for its lowest value. The first one, unless it starts at 0, stands for its
    highest. Without counts, by bin, the levels are taken as equally frequent.
    """
    if not column.edges:
        return math.nan, math.nan
    lowest = column.value_range[0] if column.value_range else 0
    values = np.abs(np.array([lowest and column.edges[0], *column.edges], np.float32))
    bins = np.array(column.levels) - MISSING_LEVEL
    weights = (values > 0) * (1 if counts is None else counts[bins])
    if not weights.any():
        return math.nan, math.nan
    octaves = values.view(np.int32) / OCTAVE
    mean = float(np.average(octaves, weights=weights))
    return mean, math.sqrt(np.average((octaves - mean) ** 2, weights=weights))
