"""`evaluate` and `predict`: a saved model applied to raw rows, in bounded memory."""

import functools
import logging
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import nullcontext
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from exactring.compat.reader_options import resolve_dialect
from exactring.datasets.manifest import Target
from exactring.engines.engine import LocalEngine
from exactring.errors import InputError
from exactring.ingest.encode.new_rows import ChunkEncoder, RowOptions
from exactring.ingest.keys.row_filter import build_row_filter
from exactring.ingest.options import (
    ColumnFilter,
    Dialect,
    PrepareOptions,
    convert_to_builtin,
    normalize_name,
)
from exactring.ingest.sources.listing import Inputs, list_sources
from exactring.ingest.sources.worker_paths import locate_sources
from exactring.scoring.against import (
    AgainstColumns,
    match_columns,
    match_targets,
    read_column_scores,
    select_model_scores,
)
from exactring.scoring.comparison import ScoreStream
from exactring.scoring.evaluation import Evaluator
from exactring.scoring.graph import MESSAGE_PREFIXES, ScoringGraph, open_scoring_engine
from exactring.scoring.loaded_model import LoadedModel, ModelPackage, ScoredRows
from exactring.scoring.metrics import Evaluation, Float64Array
from exactring.scoring.segments import SegmentColumns
from exactring.scoring.tasks import pack_arrays, unpack_arrays

_logger = logging.getLogger(__name__)


class Model(LoadedModel):
    """A saved model with its preprocessing, in memory. It can be pickled."""

    def predict(
        self,
        inputs: Inputs,
        *,
        dialect: Dialect | None = None,
        allow_unknown: Sequence[str] = (),
        missing_values: Sequence[str] = (),
    ) -> Float64Array:
        """Return one probability for each row of inputs, in order. Thread-safe.

        A model with targets returns a matrix, whose columns are prediction_names.
        """
        parts = self.score_rows(
            inputs,
            with_labels=False,
            dialect=dialect,
            allow_unknown=allow_unknown,
            missing_values=missing_values,
        )
        return self.join_predictions(probabilities for _, probabilities in parts)

    def predict_reasons(
        self,
        inputs: Inputs,
        reason_count: int,
        *,
        dialect: Dialect | None = None,
        allow_unknown: Sequence[str] = (),
        missing_values: Sequence[str] = (),
    ) -> pa.Table:
        """Return the columns of `predict --reasons` for each row. Thread-safe."""
        if reason_count < 1:
            raise InputError(f"reason_count = {reason_count} must be at least 1")
        schema = self.describe_output(reason_count)
        options = self.build_output_options(
            (),
            reason_count,
            dialect=dialect,
            allow_unknown=allow_unknown,
            missing_values=missing_values,
        )
        parts = self.score_rows(inputs, **options._asdict())
        tables = (self.tabulate_scores(rows, reason_count)[1] for rows in parts)
        return pa.concat_tables([schema.empty_table(), *tables])

    def evaluate(
        self,
        inputs: Inputs,
        *,
        dialect: Dialect | None = None,
        allow_unknown: Sequence[str] = (),
        missing_values: Sequence[str] = (),
        weighted: bool = False,
        by: SegmentColumns = None,
        against: "Model | None" = None,
        against_column: AgainstColumns = None,
        excluded_filters: Sequence[ColumnFilter] = (),
        excluded_rows: Sequence[tuple[int, int]] = (),
    ) -> Evaluation:
        """Return the metrics on labelled rows, and those for each value of each column in by.

        against adds the differences from that model, under this model's label and weights.
        against_column does so for the probabilities in that column, or in a column by target.
        The exclusions are those of PrepareOptions.
        """
        return evaluate_model(
            self,
            inputs,
            dialect=dialect,
            allow_unknown=allow_unknown,
            missing_values=missing_values,
            weighted=weighted,
            by=by,
            against=against,
            against_column=against_column,
            excluded_filters=excluded_filters,
            excluded_rows=excluded_rows,
        )


def predict_probabilities(
    model: ModelPackage, inputs: Inputs, scheduler: str | None, **fields: Any
) -> Float64Array:
    """Return the result of Model.predict. fields are those of RowOptions."""
    sources, options = list_sources(inputs, _logger.warning), RowOptions(False, **fields)
    with open_scoring_engine([model], sources, scheduler) as engine:
        if engine is None:
            rows = model.load_weights().score_rows(sources, **options._asdict())
            return model.join_predictions(probabilities for _, probabilities in rows)
        graph = ScoringGraph(engine, [(model, options)], sources)
        with graph.lock_temporary_directory("predict") as directory:
            parts = graph.run_tasks(_pack_probabilities, "predict", directory)
    return model.join_predictions(x for part in parts for x in unpack_arrays(part))


def _pack_probabilities(_task_name: str, streams: Sequence[Iterator[ScoredRows]]) -> bytes:
    return pack_arrays([probabilities for _, probabilities in streams[0]])


def evaluate_model(
    model: ModelPackage,
    inputs: Inputs,
    *,
    dialect: Dialect | None = None,
    allow_unknown: Sequence[str] = (),
    missing_values: Sequence[str] = (),
    weighted: bool = False,
    by: SegmentColumns = None,
    against: ModelPackage | None = None,
    against_column: AgainstColumns = None,
    excluded_filters: Sequence[ColumnFilter] = (),
    excluded_rows: Sequence[tuple[int, int]] = (),
    scheduler: str | None = None,
) -> Evaluation:
    """See Model.evaluate."""
    if weighted and not model.job.data.has_weights:
        raise InputError("weighted metrics need a run whose dataset was prepared with --weight")
    if against is not None and against_column is not None:
        raise InputError("--against and --against-column cannot be used together")
    score_columns = match_columns(model, against_column)
    score_names = list(score_columns.values())
    evaluator = Evaluator(model.targets, convert_to_builtin(by))
    allow_unknown, missing_values = map(convert_to_builtin, (allow_unknown, missing_values))
    sources = list_sources(inputs, _logger.warning)  # both models read these versions of the files
    filters, rows = map(convert_to_builtin, (excluded_filters, excluded_rows))
    if rows:  # the indices count the same lines as in `prepare`
        indexed = PrepareOptions(label=model.preprocessing.label, excluded_rows=rows)
        dialect = resolve_dialect(dialect, indexed)
    copied_names = [*evaluator.column_names, *score_names]
    filter_names = [item.column for item in filters]
    columns = _list_columns(model, [*copied_names, *filter_names])
    other_features = {*against.preprocessing.list_feature_names()} if against else set()
    options = RowOptions(
        with_labels=True,
        with_weights=weighted,
        copied_names=copied_names,
        key_kinds={normalize_name(name): "number" for name in score_names},
        dialect=dialect,
        allow_unknown=_drop_foreign_names(
            allow_unknown, other_features - {*model.preprocessing.list_feature_names()}
        ),
        missing_values=_drop_foreign_names(missing_values, other_features - columns, _get_column),
    )
    models = [(model, options)]
    if against is not None:  # the evaluated model checks the names of allow_unknown
        foreign = columns - _list_columns(against, filter_names)
        other_options = RowOptions(
            with_labels=False,
            dialect=dialect,
            allow_unknown=[
                name for name in allow_unknown if normalize_name(name) in other_features
            ],
            missing_values=_drop_foreign_names(missing_values, foreign, _get_column),
        )
        models.append((against, other_options))
    count_scores = _ScoreCounter(
        model.targets,
        evaluator.segment_names,
        weighted,
        list(score_columns),
        () if against is None else against.targets,
        {} if against is None else match_targets(model, against),
    ).count_scores
    with open_scoring_engine([item for item, _ in models], sources, scheduler) as engine:
        if filters or rows:
            names = [*copied_names, *filter_names]
            plan = ChunkEncoder(model.encoder, options._replace(copied_names=names)).plan_input(
                locate_sources(sources, engine) if engine else sources
            )
            with nullcontext(engine) if engine else LocalEngine() as planner:
                row_filter = build_row_filter(
                    plan, model.encoder.key_columns, filters, rows, planner, _logger.warning
                )
            models = [(item, x._replace(row_filter=row_filter)) for item, x in models]
        if engine is None:
            streams = [
                item.load_weights().score_rows(
                    sources, warn=functools.partial(_logger.warning, "%s%s", prefix), **x._asdict()
                )
                for (item, x), prefix in zip(models, MESSAGE_PREFIXES, strict=False)
            ]
            parts = [count_scores(0, "", streams)]
        else:
            graph = ScoringGraph(engine, models, sources)
            settings = "evaluate", list(score_columns)
            with graph.lock_temporary_directory(settings) as directory:
                row_count = 0 if filters or rows else graph.min_row_count
                parts = graph.run_tasks(
                    functools.partial(count_scores, row_count), settings, directory
                )
    for part in parts:
        evaluator.add_counts(unpack_arrays(part))
    metrics, curves = evaluator.compute_evaluation(model.step, model.weights_hash)
    if against is not None:
        metrics = replace(
            metrics, against_step=against.step, against_weights_hash=against.weights_hash
        )
    if score_names:
        metrics = replace(metrics, against_column=", ".join(score_names))
    return Evaluation(metrics, curves)


class _ScoreCounter(NamedTuple):
    targets: Sequence[Target]
    by: Sequence[str]
    weighted: bool
    column_indices: Sequence[int]  # of the targets that have an against_column
    other_targets: Sequence[Target]
    matches: dict[int, int]

    def count_scores(
        self, input_row_count: int, _task_name: str, streams: Sequence[Iterator[ScoredRows]]
    ) -> bytes:
        evaluator = Evaluator(self.targets, self.by, input_row_count)
        others = [
            ScoreStream(select_model_scores(self.targets, self.other_targets, self.matches, item))
            for item in streams[1:]
        ]
        for rows, probabilities in streams[0]:
            if len(probabilities) == 0:  # all rows of the chunk are excluded
                continue
            scores = [probabilities, *(item.take_scores(len(probabilities)) for item in others)]
            if self.column_indices:
                scores.append(read_column_scores(self.targets, self.column_indices, rows))
            batch, columns = rows
            weights = batch.weights if self.weighted else np.ones_like(batch.weights)
            evaluator.add_rows(
                columns[: len(evaluator.column_names)], scores, batch.labels, weights
            )
        for item in others:
            item.check_end()
        return pack_arrays(evaluator.export_counts())


def _get_column(missing_value: str) -> str:
    return str(missing_value).rpartition("=")[0]


def _list_columns(model: ModelPackage, other_names: Iterable[str]) -> set[str]:
    """Return the columns that a --missing-value of model may name."""
    stored = model.preprocessing
    names = *stored.list_feature_names(), *stored.get_target_kinds(), stored.weight, *other_names
    return {normalize_name(name) for name in names if name}


def _drop_foreign_names(
    names: Sequence[str], foreign: Collection[str], get_column: Callable[[str], str] = str
) -> Sequence[str]:
    """Return names without the columns of foreign, which only the other model reads."""
    if not foreign or isinstance(names, str):
        return names
    return [name for name in names if normalize_name(get_column(name)) not in foreign]
