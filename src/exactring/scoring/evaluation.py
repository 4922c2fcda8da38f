"""The metrics of `evaluate`, overall and by segment, alone or against another model."""

import itertools
import json
from collections.abc import Sequence

import numpy as np
from msgspec.structs import asdict, replace

from exactring.datasets.hazards import get_hazard_layout
from exactring.datasets.manifest import Target
from exactring.ingest.sources.chunk import Column
from exactring.job.arrays import Int32Array
from exactring.scoring.comparison import MAX_EXACT_ROW_COUNT, RowGroup
from exactring.scoring.incidence_metrics import read_outcomes
from exactring.scoring.metrics import (
    Curves,
    Evaluation,
    Float64Array,
    Metrics,
    TargetMetrics,
    TargetSegment,
    check_row_totals,
)
from exactring.scoring.segments import SegmentColumns, SegmentTable
from exactring.scoring.target_metrics import TargetRows
from exactring.scoring.target_outputs import select_plotted_targets


class Evaluator:
    """Collects scored rows. by names the columns whose values are segments.

    targets is empty for one binary label. input_row_count is that of the whole input, if this
    evaluator receives only a part.
    """

    def __init__(
        self, targets: Sequence[Target], by: SegmentColumns = None, input_row_count: int = 0
    ) -> None:
        def is_rounded() -> bool:
            return max(input_row_count, self._overall.row_count) > MAX_EXACT_ROW_COUNT

        def create_group() -> RowGroup | TargetRows:
            return TargetRows(targets, is_rounded) if targets else RowGroup(is_rounded)

        self._targets = targets
        self._overall: RowGroup | TargetRows = create_group()
        self._segments = SegmentTable(by, create_group)
        self.segment_names = self._segments.column_names
        layout = self._layout = get_hazard_layout(targets)
        outcome_names = (layout.duration_column, layout.event_column) if layout else ()
        self.column_names = [*self.segment_names, *outcome_names]

    def add_rows(
        self,
        columns: Sequence[Column],
        scores: Sequence[Float64Array],
        labels: np.ndarray,
        weights: Int32Array,
    ) -> None:
        """columns are those of column_names, or of segment_names if labels come from a dataset.

        scores has the result of Scorer.score_batch, and optionally another model's predictions.
        """
        if not len(labels):  # all rows of a chunk are excluded
            return
        probabilities, count = np.stack(scores), len(self.segment_names)
        if self._layout:
            outcomes = read_outcomes(self._layout, columns[count:], labels)
            labels = np.column_stack([labels, *outcomes])
        self._overall.add_rows(probabilities, labels, weights)
        for group, rows in self._segments.split_rows(columns[:count]):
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
        if isinstance(self._overall, TargetRows):
            return self._evaluate_targets(self._overall, step, weights_hash)
        metrics, curves = self._overall.histogram.compute_evaluation(step, weights_hash)
        segments = tuple(
            replace(
                group.histogram.compute_segment(name, value),
                differences=group.compute_differences(),
            )
            for name, value, group in self._segments.list_segments()
            if isinstance(group, RowGroup) and group.histogram.total_weight
        )
        differences = self._overall.compute_differences()
        return Evaluation(replace(metrics, segments=segments, differences=differences), curves)

    def _evaluate_targets(self, overall: TargetRows, step: int, weights_hash: str) -> Evaluation:
        check_row_totals(overall.row_count, overall.total_weight)
        segments: list[list[TargetSegment]] = [[] for _ in self._targets]
        for name, value, group in self._segments.list_segments():
            if isinstance(group, TargetRows) and group.total_weight:
                for items, (scores, _) in zip(segments, group.summarize_targets(), strict=True):
                    if scores.row_count:
                        items.append(TargetSegment(**asdict(scores), column=name, value=value))
        summaries = list(overall.summarize_targets())
        metrics = Metrics(
            auc=None,
            log_loss=overall.compute_log_loss(),
            brier_score=None,
            ks_statistic=None,
            row_count=overall.row_count,
            positive_count=None,
            step=step,
            weights_hash=weights_hash,
            targets={
                target.name: TargetMetrics(**asdict(scores), kind=target.kind, segments=(*items,))
                for target, (scores, _), items in zip(
                    self._targets, summaries, segments, strict=True
                )
            },
        )
        indices = select_plotted_targets(self._targets)
        curves = {self._targets[index].name: summaries[index][1] for index in indices}
        return Evaluation(metrics, Curves([], [], targets=curves))
