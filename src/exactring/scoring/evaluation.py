"""The metrics of `evaluate`, overall and by segment, alone or against another model."""

import itertools
import json
from collections.abc import Callable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from exactring.ingest.sources.chunk import Column
from exactring.job.arrays import Bytes, Int32Array
from exactring.scoring.comparison import MAX_EXACT_ROW_COUNT, PairHistogram
from exactring.scoring.metrics import Difference, Evaluation, Float64Array, ScoreHistogram
from exactring.scoring.segments import SegmentColumns, SegmentTable


class _RowGroup:
    def __init__(self, is_rounded: Callable[[], bool]) -> None:
        self.histogram, self._is_rounded = ScoreHistogram(), is_rounded
        self._pairs: PairHistogram | None = None

    def add_rows(self, probabilities: Float64Array, labels: Bytes, weights: Int32Array) -> None:
        self.histogram.add_rows(probabilities[0], labels, weights)
        if len(probabilities) > 1:
            self._pairs = self._pairs or PairHistogram(self._is_rounded)
            self._pairs.add_rows(probabilities, labels, weights)

    def export_counts(self) -> list[np.ndarray]:
        pairs = self._pairs.export_counts() if self._pairs else np.empty((3, 0), np.int64)
        return [pairs, *self.histogram.export_counts()]

    def add_counts(self, arrays: Iterator[np.ndarray]) -> None:
        if (pairs := next(arrays)).size:
            self._pairs = self._pairs or PairHistogram(self._is_rounded)
            self._pairs.add_counts(pairs)
        self.histogram.add_counts(*itertools.islice(arrays, 3))

    def compute_differences(self) -> dict[str, Difference]:
        return self._pairs.compute_differences() if self._pairs else {}


class Evaluator:
    """Collects scored rows. by names the columns whose values are segments.

    input_row_count is that of the whole input, if this evaluator receives only a part.
    """

    def __init__(self, by: SegmentColumns, input_row_count: int = 0) -> None:
        def is_rounded() -> bool:
            return max(input_row_count, self._overall.histogram.row_count) > MAX_EXACT_ROW_COUNT

        self._overall: _RowGroup = _RowGroup(is_rounded)
        self._segments = SegmentTable(by, lambda: _RowGroup(is_rounded))
        self.column_names = self._segments.column_names

    def add_rows(
        self,
        columns: Sequence[Column],
        scores: Sequence[Float64Array],
        labels: Bytes,
        weights: Int32Array,
    ) -> None:
        """columns are those of column_names. scores has the model's, and optionally another's."""
        probabilities = np.stack(scores)
        self._overall.add_rows(probabilities, labels, weights)
        for group, rows in self._segments.split_rows(columns):
            group.add_rows(probabilities[:, rows], labels[rows], weights[rows])

    def export_counts(self) -> list[np.ndarray]:
        segments = list(self._segments.list_segments())
        names = json.dumps([item[:2] for item in segments]).encode()
        groups = self._overall, *(group for *_, group in segments)
        return [
            np.frombuffer(names, np.uint8),
            *(x for item in groups for x in item.export_counts()),
        ]

    def add_counts(self, exported: Sequence[np.ndarray]) -> None:
        """Add the rows of another evaluator with the same columns."""
        arrays = iter(exported)
        names = json.loads(next(arrays).tobytes())
        for group in self._overall, *itertools.starmap(self._segments.get_accumulator, names):
            group.add_counts(arrays)

    def compute_evaluation(self, step: int, weights_hash: str) -> Evaluation:
        """Segments whose weight is 0 are left out."""
        metrics, curves = self._overall.histogram.compute_evaluation(step, weights_hash)
        segments = tuple(
            replace(
                group.histogram.compute_segment(name, value),
                differences=group.compute_differences(),
            )
            for name, value, group in self._segments.list_segments()
            if group.histogram.total_weight
        )
        differences = self._overall.compute_differences()
        return Evaluation(replace(metrics, segments=segments, differences=differences), curves)
