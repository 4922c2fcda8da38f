"""`evaluate` and `predict`: a saved model applied to raw rows, in bounded memory."""

import logging
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Self

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from exactring.compat.dispatch import open_input_encoder
from exactring.datasets.package import hash_package
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.ingest.distributions.drift import DriftError
from exactring.ingest.encode.new_rows import EncodedRows, InputEncoder
from exactring.ingest.options import Dialect, convert_to_builtin, normalize_name
from exactring.ingest.sources.chunk import Column
from exactring.ingest.sources.listing import Inputs, list_sources
from exactring.job.spec import Job
from exactring.saved_state.sources import Snapshot, Source
from exactring.scoring.attribution import NO_REASON, Explainer, select_reasons
from exactring.scoring.baseline import build_baseline
from exactring.scoring.comparison import ScoreStream
from exactring.scoring.evaluation import Evaluator
from exactring.scoring.metrics import Evaluation, Float64Array
from exactring.scoring.saved_model import SavedModel, Scorer, quantize_snapshot
from exactring.scoring.segments import SegmentColumns
from exactring.scoring.training_files import are_training_files, is_known_partition
from exactring.system.background import ThreadExecutor

PROBABILITY_COLUMN = "probability"

_logger = logging.getLogger(__name__)


def require_dataset_hash(job: Job) -> str:
    if job.data.dataset_hash is None:
        raise InputError("the job's data is synthetic, so it has no preprocessing for input files")
    return job.data.dataset_hash


def _get_column(missing_value: str) -> str:
    return str(missing_value).rpartition("=")[0]


class Model:
    """A saved model with its preprocessing, in memory. It reads source only when it is created.

    thread_count defaults to the usable cores. saved_model is that of source, if already loaded.
    """

    def __init__(
        self, source: Source, thread_count: int | None = None, saved_model: SavedModel | None = None
    ) -> None:
        self._table_pool = OrderedPool()

        def open_encoder(job: Job) -> InputEncoder:
            dataset_hash = require_dataset_hash(job)
            with source.open_preprocessing(job) as directory:
                return open_input_encoder(directory, dataset_hash, self._table_pool)

        def load_snapshot(snapshot: Snapshot) -> tuple[SavedModel, InputEncoder]:
            with ThreadExecutor(1, "vocabularies") as executor:
                encoder = executor.submit(open_encoder, snapshot.job)
                return quantize_snapshot(snapshot), encoder.result()

        if saved_model is None:
            self._saved, self._encoder = source.read_snapshot(load_snapshot)
        else:
            self._saved, self._encoder = saved_model, open_encoder(saved_model.job)
        head = self._saved.entries[-1]
        self.step, self.weights_hash = head.step, head.weights_hash
        package = source.read_package()
        self.package_hash, self._training_files = hash_package(package), package.training_files
        self.preprocessing = self._encoder.profile.preprocessing
        self.training_histograms = self._encoder.profile.histograms
        self.split_histograms = self._encoder.profile.split_histograms
        self._scorer = Scorer(self._saved, thread_count)
        self._explainer: Explainer | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._table_pool.close()
        self._scorer.close()

    def predict(
        self,
        inputs: Inputs,
        *,
        dialect: Dialect | None = None,
        allow_unknown: Sequence[str] = (),
        missing_values: Sequence[str] = (),
    ) -> Float64Array:
        """Return one probability for each row of inputs, in order. Thread-safe."""
        parts = self.score_rows(
            inputs,
            with_labels=False,
            dialect=dialect,
            allow_unknown=allow_unknown,
            missing_values=missing_values,
        )
        return np.concatenate([np.empty(0), *(probabilities for _, probabilities in parts)])

    def predict_reasons(
        self,
        inputs: Inputs,
        reason_count: int,
        *,
        dialect: Dialect | None = None,
        allow_unknown: Sequence[str] = (),
        missing_values: Sequence[str] = (),
    ) -> pa.Table:
        """Return the columns probability and reason_1 to reason_K for each row. Thread-safe."""
        if reason_count < 1:
            raise InputError(f"reason_count = {reason_count} must be at least 1")
        parts = self.tabulate_rows(
            inputs,
            reason_count,
            dialect=dialect,
            allow_unknown=allow_unknown,
            missing_values=missing_values,
        )
        return pa.concat_tables(
            [self.describe_output(reason_count).empty_table(), *(table for _, table in parts)]
        )

    def describe_output(self, reason_count: int) -> pa.Schema:
        """Return the schema of the tables of tabulate_rows."""
        feature_count = len(self.preprocessing.list_feature_names())
        if reason_count > feature_count:
            raise InputError(
                f"--reasons {reason_count} exceeds the model's {feature_count} input columns"
            )
        reasons = [(f"reason_{index + 1}", pa.string()) for index in range(reason_count)]
        return pa.schema([(PROBABILITY_COLUMN, pa.float64()), *reasons])

    def tabulate_rows(
        self, inputs: Inputs, reason_count: int, key_names: Sequence[str] = (), **options: Any
    ) -> Iterator[tuple[list[Column], pa.Table]]:
        """Yield the columns key_names, and the table of probabilities and reason_count reasons."""
        schema = self.describe_output(reason_count)
        feature_names = self.preprocessing.list_feature_names() if reason_count else []
        for (batch, columns), probabilities in self.score_rows(
            inputs,
            with_labels=False,
            copied_names=[*key_names, *feature_names],
            keeps_text_guards=True,  # an output key must join with its input row
            **options,
        ):
            reasons = []
            if reason_count:
                spellings = pa.array([column.spelling for column in columns[len(key_names) :]])
                attributions = self._get_explainer().compute_attributions(batch, self._scorer.pool)
                for indices in select_reasons(attributions, reason_count).T:
                    reasons.append(spellings.take(pa.array(indices, mask=indices == NO_REASON)))
            yield columns[: len(key_names)], pa.table([probabilities, *reasons], schema=schema)

    def _get_explainer(self) -> Explainer:
        """Without a lock, which a fork could leave held: racing threads build equal explainers."""
        if self._explainer is None:
            predictor, pool = self._scorer.predictor, self._scorer.pool
            baseline = build_baseline(predictor, self.preprocessing, self.training_histograms, pool)
            self._explainer = Explainer(predictor, baseline)
        return self._explainer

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
    ) -> Evaluation:
        """Return the metrics on labelled rows, and those for each value of each column in by.

        against adds the differences from that model, under this model's label and weights.
        """
        if weighted and not self._saved.job.data.has_weights:
            raise InputError("weighted metrics need a run whose dataset was prepared with --weight")
        evaluator = Evaluator(convert_to_builtin(by))
        allow_unknown, missing_values = map(convert_to_builtin, (allow_unknown, missing_values))
        if against is not None:  # both models read the same versions of the files
            inputs = list_sources(inputs, _logger.warning)
        options = dialect, allow_unknown, missing_values
        streams = [against._stream_scores(inputs, *options, self)] if against else []
        for (batch, columns), probabilities in self.score_rows(
            inputs,
            with_labels=True,
            with_weights=weighted,
            copied_names=evaluator.column_names,
            dialect=dialect,
            allow_unknown=self._drop_foreign_names(allow_unknown, against),
            missing_values=self._drop_foreign_names(missing_values, against, _get_column),
        ):
            scores = [probabilities, *(item.take_scores(len(probabilities)) for item in streams)]
            weights = batch.weights if weighted else np.ones_like(batch.weights)
            evaluator.add_rows(columns, scores, batch.labels, weights)
        for stream in streams:
            stream.check_end()
        metrics, curves = evaluator.compute_evaluation(self.step, self.weights_hash)
        if against is not None:
            metrics = replace(
                metrics, against_step=against.step, against_weights_hash=against.weights_hash
            )
        return Evaluation(metrics, curves)

    def _stream_scores(
        self,
        inputs: Inputs,
        dialect: Dialect | None,
        allow_unknown: Sequence[str],
        missing_values: Sequence[str],
        evaluated: "Model",
    ) -> ScoreStream:
        """Score inputs as the model of --against. The evaluated model checks allow_unknown."""
        names = self.preprocessing.list_feature_names()
        parts = self.score_rows(
            inputs,
            with_labels=False,
            dialect=dialect,
            allow_unknown=[name for name in allow_unknown if normalize_name(name) in names],
            missing_values=self._drop_foreign_names(missing_values, evaluated, _get_column),
            warn=lambda message: _logger.warning(f"--against: {message}"),
        )
        return ScoreStream(probabilities for _, probabilities in parts)

    def _drop_foreign_names(
        self, names: Sequence[str], other: "Model | None", get_column: Callable[[str], str] = str
    ) -> Sequence[str]:
        """Return names without the columns that only other has."""
        if other is None or isinstance(names, str):
            return names
        foreign = {*other.preprocessing.list_feature_names()}
        foreign -= {*self.preprocessing.list_feature_names()}
        return [name for name in names if normalize_name(get_column(name)) not in foreign]

    def score_rows(
        self, inputs: Inputs, **options: Any
    ) -> Iterator[tuple[EncodedRows, Float64Array]]:
        """Yield the rows with their probabilities. options are those of encode_rows."""
        try:
            for rows in self._encoder.encode_rows(inputs, **options):
                yield rows, self._scorer.score_batch(rows.batch)
        except DriftError as error:  # raised after the last row
            dialect = options.get("dialect") or Dialect()
            if not are_training_files(inputs, dialect, self._training_files) or any(
                self._has_unknown_partitions(inputs, options, name) for name in error.problems
            ):
                raise
            for problem in error.problems.values():
                options.get("warn", _logger.warning)(problem)

    def _has_unknown_partitions(self, inputs: Inputs, options: dict[str, Any], column: str) -> bool:
        """Return whether column is refused for partition values that training did not have."""
        sources = [
            source
            for source in list_sources(inputs, lambda _: None)
            if column in map(normalize_name, source.partition_values)
            and not is_known_partition(source, column, self._training_files)
        ]
        reading = {name: options[name] for name in options.keys() & {"dialect", "missing_values"}}
        parts = self._encoder.encode_rows(
            sources, with_labels=False, warn=lambda _: None, **reading
        )
        try:
            deque(parts if sources else (), maxlen=0)
        except DriftError as error:
            return column in error.problems
        return False
