"""What a report measures on labelled rows, besides the overall metrics."""

from collections.abc import Sequence
from typing import NamedTuple

from exactring.data.manifest import RESERVED_CATEGORY_COUNT, Preprocessing
from exactring.data.stored_lineage import SourceRecord
from exactring.ingest.histograms import ColumnHistograms
from exactring.ingest.lineage import hash_sources
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.tables.sources import Inputs
from exactring.job.arrays import Batch
from exactring.scoring.metrics import Evaluation, ScoreHistogram, Segment
from exactring.scoring.prediction import Model
from exactring.scoring.segments import SegmentHistograms

# Without --by, only large groups are named, so that the page shows no individual's key.
MAX_DEFAULT_KEY_COUNT = 20
MAX_DEFAULT_UNKNOWN_SHARE = 0.001
MIN_DEFAULT_SEGMENT_ROW_COUNT = 100


class Holdout(NamedTuple):
    """The labelled rows that were given to `report`."""

    inputs: Inputs
    dialect: Dialect | None
    allow_unknown: Sequence[str]
    segment_columns: Sequence[str]  # empty selects the categorical columns with few keys


class Quality(NamedTuple):
    description: str  # of the evaluated rows
    evaluation: Evaluation
    sources: Sequence[SourceRecord] = ()  # of the evaluated rows
    segments: Sequence[tuple[str, Segment]] = ()  # each with its column
    stability: Sequence[tuple[str, float]] | None = None  # by column; None without the dataset


def measure_holdout(model: Model, holdout: Holdout, training_sample: Batch | None) -> Quality:
    """Score holdout in one pass. The stability index needs training_sample."""
    preprocessing = model.preprocessing
    names = holdout.segment_columns or _list_small_columns(preprocessing, holdout.allow_unknown)
    segments = {name: SegmentHistograms() for name in names}
    column_counts = len(preprocessing.numeric_columns), len(preprocessing.categorical_columns)
    scores, histograms = ScoreHistogram(), ColumnHistograms(*column_counts)
    for (batch, columns), probabilities in model.score_rows(
        holdout.inputs,
        with_labels=True,
        copied_names=list(segments),
        dialect=holdout.dialect,
        allow_unknown=holdout.allow_unknown,
    ):
        scores.add_rows(probabilities, batch.labels)
        histograms.add_rows(batch)
        for column, by_value in zip(columns, segments.values(), strict=True):
            by_value.add_rows(column, probabilities, batch.labels, batch.weights)
    evaluation, stability = scores.compute_evaluation(model.step, model.weights_hash), None
    if training_sample is not None:
        training = ColumnHistograms(*column_counts)
        training.add_rows(training_sample)
        indices = histograms.compute_stability(training)
        stability = list(zip(preprocessing.list_feature_names(), indices, strict=True))
    return Quality(
        "On the rows given to `report`.",
        evaluation,
        hash_sources(holdout.inputs),
        [
            (name, segment)
            for name, by_value in segments.items()
            for segment in by_value.compute_segments()
            if holdout.segment_columns or segment.row_count >= MIN_DEFAULT_SEGMENT_ROW_COUNT
        ],
        stability,
    )


def _list_small_columns(preprocessing: Preprocessing, allow_unknown: Sequence[str]) -> list[str]:
    """An identifier has a small vocabulary too, but most of its values are unknown."""
    return [
        column.name
        for column in preprocessing.categorical_columns
        if column.cardinality - RESERVED_CATEGORY_COUNT <= MAX_DEFAULT_KEY_COUNT
        and isinstance(column.unknown_share, float)
        and column.unknown_share <= MAX_DEFAULT_UNKNOWN_SHARE
        and column.name not in map(normalize_name, allow_unknown)
    ]
