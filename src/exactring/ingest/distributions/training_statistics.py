"""Measuring all included records of a dataset, so that DriftCheck finds no difference in them."""

import threading

import numpy as np

from exactring.datasets.manifest import Preprocessing
from exactring.datasets.stored_distributions import StoredDistributions, ValueSummary
from exactring.ingest.distributions.histograms import RARE_KEY_BIN, allocate_histograms
from exactring.ingest.distributions.time_window import describe_time_ranges
from exactring.ingest.distributions.value_statistics import (
    allocate_statistics,
    compute_magnitudes,
    measure_values,
)
from exactring.ingest.features import Features
from exactring.job.arrays import Batch, Int32Array, Int64Array

RARE_KEY_SAMPLE_COUNT = 128


class TrainingStatistics:
    """Thread-safe. The manifest's ranges are those of a sample, or of an earlier dataset."""

    STATE_FIELDS = "_histograms", "_statistics", "_minima", "_maxima"

    def __init__(self, preprocessing: Preprocessing) -> None:
        self._preprocessing, column_count = preprocessing, len(preprocessing.numeric_columns)
        self._histograms = allocate_histograms(preprocessing)
        self._statistics = allocate_statistics(column_count)
        self._minima, self._maxima = np.full((2, column_count), np.nan)
        self._lock = threading.Lock()

    def add_rows(self, features: Features, batch: Batch) -> None:
        if len(batch.levels) == 0:
            return
        histograms, values = allocate_histograms(self._preprocessing), features.values
        histograms.add_rows(batch)
        statistics = measure_values(values, np.zeros((len(values), 4), np.float32))
        self.add_counts(histograms.counts, statistics, *features.extremes)

    def export_counts(self) -> list[np.ndarray]:
        """Return the arguments of add_counts."""
        return [self._histograms.counts, self._statistics, self._minima, self._maxima]

    def add_counts(
        self, counts: Int64Array, statistics: Int64Array, minima: np.ndarray, maxima: np.ndarray
    ) -> None:
        with self._lock:
            self._histograms.counts += counts
            self._statistics += statistics
            self._minima = np.fmin(self._minima, minima)
            self._maxima = np.fmax(self._maxima, maxima)

    def build_distributions(self, dataset_hash: str, sample: Batch) -> StoredDistributions:
        """sample has some of the records that add_rows received."""
        names, numeric_count = self._preprocessing.list_feature_names(), len(self._minima)
        # Adding 0 turns -0.0 into 0.0, so that the order of the chunks does not matter.
        extremes = np.array([self._minima, self._maxima]) + 0
        numbers = np.array([*extremes.astype(np.float32), compute_magnitudes(self._statistics)]) + 0
        values = {
            name: ValueSummary(minimum=minimum, maximum=maximum, magnitude=magnitude)
            for name, (minimum, maximum, magnitude) in zip(
                names[:numeric_count], numbers.T.tolist(), strict=True
            )
            if minimum <= maximum
        }
        rare_keys = map(_sample_rare_keys, sample.categories.T)
        return StoredDistributions(
            dataset_hash=dataset_hash,
            columns={
                name: {index: count for index, count in enumerate(counts) if count}
                for name, counts in zip(names, self._histograms.counts.tolist(), strict=True)
            },
            time_ranges=describe_time_ranges(self._preprocessing, extremes.T.tolist()),
            values=values,
            rare_keys={
                name: keys
                for name, keys in zip(names[numeric_count:], rare_keys, strict=True)
                if keys
            },
        )


def _sample_rare_keys(categories: Int32Array) -> tuple[int, ...]:
    """Return categories of RARE_KEY_BIN, each repeated in proportion to its frequency."""
    keys = np.sort(categories[categories >= RARE_KEY_BIN])
    count = min(len(keys), RARE_KEY_SAMPLE_COUNT)
    return tuple(int(keys[(2 * index + 1) * len(keys) // (2 * count)]) for index in range(count))
