"""What a report measures on labelled rows, besides the overall metrics."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from exactring.datasets.manifest import RESERVED_CATEGORY_COUNT, Preprocessing
from exactring.datasets.stored_lineage import SourceRecord
from exactring.ingest.distributions.histograms import allocate_histograms
from exactring.ingest.lineage import hash_sources
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.sources.listing import Inputs
from exactring.job.arrays import Batch
from exactring.scoring.evaluation import Evaluator
from exactring.scoring.metrics import Evaluation
from exactring.scoring.prediction import Model

# Without --by, only large groups are named, so that the page shows no individual's key.
MAX_DEFAULT_KEY_COUNT = 20
MAX_DEFAULT_UNKNOWN_SHARE = 0.001
MIN_DEFAULT_SEGMENT_ROW_COUNT = 100


class Holdout(NamedTuple):
    """The labelled rows that were given to `report`."""

    inputs: Inputs
    dialect: Dialect | None
    allow_unknown: Sequence[str]
    missing_values: Sequence[str]
    segment_columns: Sequence[str]  # empty selects the categorical columns with few keys


class Quality(NamedTuple):
    description: str  # of the evaluated rows
    evaluation: Evaluation
    sources: Sequence[SourceRecord] = ()  # of the evaluated rows
    min_segment_row_count: int = 0  # smaller segments are not shown
    stability: Sequence[tuple[str, float]] | None = None  # None without training's counts
    sample: Batch | None = None  # rows for the response curves


def measure_holdout(model: Model, holdout: Holdout, training_sample: Batch | None) -> Quality:
    """Score holdout in one pass. training_sample replaces the model's histograms of training."""
    preprocessing = model.preprocessing
    names = holdout.segment_columns or _list_small_columns(preprocessing, holdout.allow_unknown)
    evaluator, training, sample = Evaluator(model.targets, names), model.split_histograms, None
    if training_sample is not None:
        training = allocate_histograms(preprocessing)
        training.add_rows(training_sample)
        training = training.split_frequent_keys(training_sample.categories.T)
    histograms = training.copy_bins() if training else allocate_histograms(preprocessing)
    for (batch, columns), probabilities in model.score_rows(
        holdout.inputs,
        with_labels=True,
        copied_names=evaluator.column_names,
        dialect=holdout.dialect,
        allow_unknown=holdout.allow_unknown,
        missing_values=holdout.missing_values,
    ):
        sample = sample or batch
        histograms.add_rows(batch)
        evaluator.add_rows(columns, [probabilities], batch.labels, np.ones_like(batch.weights))
    evaluation, stability = evaluator.compute_evaluation(model.step, model.weights_hash), None
    if training is not None:
        indices = histograms.compute_stability(training)
        stability = list(zip(preprocessing.list_feature_names(), indices, strict=True))
    return Quality(
        "On the rows given to `report`.",
        evaluation,
        hash_sources(holdout.inputs),
        0 if holdout.segment_columns else MIN_DEFAULT_SEGMENT_ROW_COUNT,
        stability,
        training_sample or sample,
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
