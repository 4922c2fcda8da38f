"""`evaluate --by`: the metrics of the rows with each value of a column."""

from collections import defaultdict

import numpy as np

from exactring.errors import InputError
from exactring.ingest.tables.chunk import Column
from exactring.ingest.tables.text import encode_texts
from exactring.job.arrays import Bytes, Int32Array
from exactring.scoring.metrics import Float64Array, ScoreHistogram, Segment

MAX_SEGMENT_COUNT = 10_000


class SegmentHistograms:
    def __init__(self) -> None:
        self._histograms: dict[str | None, ScoreHistogram] = defaultdict(ScoreHistogram)

    def add_rows(
        self, column: Column, probabilities: Float64Array, labels: Bytes, weights: Int32Array
    ) -> None:
        """Add each row to the segment of its value in column."""
        texts, codes = encode_texts(column)
        order = np.argsort(codes, kind="stable")
        for rows in np.split(order, np.flatnonzero(np.diff(codes[order])) + 1):
            histogram = self._histograms[texts[int(codes[rows[0]])].as_py() or None]
            histogram.add_rows(probabilities[rows], labels[rows], weights[rows])
            if len(self._histograms) > MAX_SEGMENT_COUNT:
                raise InputError(
                    f"--by {column.spelling}: the column has over {MAX_SEGMENT_COUNT} values"
                )

    def compute_segments(self) -> tuple[Segment, ...]:
        """Return the segments whose weight is above 0, by value, with the missing value last."""
        values = sorted(self._histograms, key=lambda value: (value is None, value))
        histograms = ((value, self._histograms[value]) for value in values)
        return tuple(item.compute_segment(value) for value, item in histograms if item.total_weight)
