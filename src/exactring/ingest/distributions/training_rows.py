"""Recognizing the rows of training, whose excluded or unsampled records the profile lacks."""

import threading

import numpy as np

from exactring.ingest.distributions.drift import DriftCheck, DriftError
from exactring.ingest.distributions.histograms import allocate_histograms
from exactring.ingest.sources.listing import Warn
from exactring.ingest.training_profile import TrainingProfile
from exactring.job.arrays import Batch
from exactring.numerics.sampling.excluded_records import ExcludedRecords

_RELEASED_SAMPLE_ROW_COUNT = 8192  # histograms without `values` counted rows at a fixed stride


class TrainingRowsCheck:
    """Counts one input's rows at the indices that training's histograms count. Thread-safe."""

    def __init__(self, profile: TrainingProfile, excluded: ExcludedRecords) -> None:
        self._profile, self._excluded, self._stride = profile, excluded, 1
        if profile.sample_count < excluded.included_count:
            self._stride = excluded.record_count // _RELEASED_SAMPLE_ROW_COUNT | 1
        self._counts = allocate_histograms(profile.preprocessing).counts
        self._row_count, self._lock = 0, threading.Lock()

    def add_rows(self, first_index: int, batch: Batch) -> None:
        expected = self._profile.histograms
        is_exhaustive = self._profile.sample_count == self._excluded.record_count
        if expected is None or (expected.values and is_exhaustive):
            return  # nothing to compare with, or DriftCheck finds no difference in these records
        stop = first_index + len(batch.labels)
        is_counted = ~self._excluded.build_mask(first_index, stop)
        is_counted &= np.arange(first_index, stop) % self._stride == 0
        histograms = allocate_histograms(self._profile.preprocessing)
        histograms.add_rows(Batch._make(array[is_counted] for array in batch))
        with self._lock:
            self._counts += histograms.counts
            self._row_count += len(batch.labels)

    def export_counts(self) -> list[np.ndarray]:
        return [self._counts, np.asarray(self._row_count)]

    def add_counts(self, counts: np.ndarray, row_count: np.ndarray) -> None:
        """Add the rows of another check. Not thread-safe."""
        self._counts += counts
        self._row_count += int(row_count)

    def report_findings(self, drift_check: DriftCheck, warn: Warn) -> None:
        """Like drift_check.report_findings, but never refuse the rows of training."""
        if not self._is_training_input():
            drift_check.report_findings(warn)
        elif self._excluded.included_count < self._excluded.record_count:
            try:
                drift_check.report_findings(warn)
            except DriftError as error:
                for problem in error.problems.values():
                    warn(problem)

    def _is_training_input(self) -> bool:
        """Return whether the rows have the count and, in every bin, the histograms of training."""
        expected = self._profile.histograms
        is_complete = self._row_count == self._excluded.record_count
        return bool(expected and is_complete and np.array_equal(self._counts, expected.counts))
