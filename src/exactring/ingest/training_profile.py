"""What a model's training leads to expect of each column: shares, ranges and magnitudes."""

import math

import numpy as np

from exactring.datasets.manifest import OTHER_CATEGORY, CategoricalColumn, Manifest, NumericColumn
from exactring.datasets.stored_distributions import ValueSummary
from exactring.ingest.distributions.calendar_ranges import find_year_length
from exactring.ingest.distributions.histograms import MISSING_BIN, ColumnHistograms
from exactring.ingest.distributions.value_statistics import OCTAVE
from exactring.job.arrays import MISSING_LEVEL, Int64Array

MAX_CHECKED_SHARE = 0.9  # above it, most values were missing or unknown in training too
_FAR_SPAN_COUNT = 2  # lengths of the range of training, beyond which a value is far from it
_LATER_YEAR_COUNT = 25
_FLOAT32_MAX = float(np.finfo(np.float32).max)


class TrainingProfile:
    """What training expects of each column, numeric ones first.

    histograms is None for a dataset that does not record them. Its missing shares are then unknown.
    """

    def __init__(self, manifest: Manifest, histograms: ColumnHistograms | None) -> None:
        preprocessing = self.preprocessing = manifest.preprocessing
        numeric = preprocessing.numeric_columns
        self.names, self.histograms = preprocessing.list_feature_names(), histograms
        # Like histograms, but each frequent key has its own bin.
        self.split_histograms = histograms and histograms.split_frequent_keys(
            histograms.rare_keys.get(name, ()) for name in self.names[len(numeric) :]
        )
        self.can_refuse = manifest.format_version > 1  # format 1 stores no ranges or shares
        self.is_calendar = [find_year_length(column) is not None for column in numeric]
        summaries = [histograms.values.get(item.name) if histograms else None for item in numeric]
        limits = list(map(_compute_limits, numeric, summaries))
        self.limits = np.array(limits, np.float32).reshape(-1, 4)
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
        moments = np.full((len(numeric), 3), np.nan)
        for index, (column, summary) in enumerate(zip(numeric, summaries, strict=True)):
            if column.edges and not self.is_calendar[index]:
                level_counts = histograms.counts[index] if histograms else None
                moments[index] = _estimate_magnitude(column, level_counts)
                if summary is not None:
                    moments[index, :2] = summary.magnitude or np.nan
        self.min_magnitudes, self.max_magnitudes, self.magnitude_deviations = moments.T


def _compute_limits(column: NumericColumn, summary: ValueSummary | None) -> list[float]:
    """Return the far and the known range. Calendar time gets margins, mostly for the future."""
    if not column.value_range:
        return [-_FLOAT32_MAX, -_FLOAT32_MAX, _FLOAT32_MAX, _FLOAT32_MAX]
    low, high = column.value_range
    if summary is not None:
        low, high = min(low, summary.minimum), max(high, summary.maximum)
    span = high - low
    if year_length := find_year_length(column):
        low, high = low - max(span, year_length), high + max(span, _LATER_YEAR_COUNT * year_length)
    limits = low - _FAR_SPAN_COUNT * span, low, high, high + _FAR_SPAN_COUNT * span
    return [min(max(limit, -_FLOAT32_MAX), _FLOAT32_MAX) for limit in limits]


def _estimate_magnitude(column: NumericColumn, counts: Int64Array | None) -> list[float]:
    """Return two bounds of the mean, and the deviation, in octaves, of the values other than 0.

    Each level stands for its lowest value. The first one, unless it starts at 0, may be near
    either of its ends. Without counts, by bin, the levels are taken as equally frequent.
    """
    lowest = column.value_range[0] if column.value_range else 0
    values = np.abs(np.array([lowest, *column.edges], np.float32))
    bins = np.array(column.levels) - MISSING_LEVEL
    weights = (values > 0) * (1 if counts is None else counts[bins])
    if not weights.any():
        return [math.nan] * 3
    octaves = np.tile(values.view(np.int32) / OCTAVE, (2, 1))
    octaves[1, 0] = octaves[0, 1] or octaves[0, 0]
    means = np.average(octaves, axis=1, weights=weights)
    variance = np.average((octaves[1] - means[1]) ** 2, weights=weights)
    return [means.min(), means.max(), math.sqrt(variance)]
