"""A model's preprocessing, with its weights in this process or only on the workers of an engine."""

import functools
import logging
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple, Self

import numpy as np
import pyarrow as pa

from exactring.cluster.run_reader import find_client, is_url, open_run
from exactring.compat.dispatch import open_input_encoder
from exactring.datasets.bundle_files import is_bundle
from exactring.datasets.package import hash_package
from exactring.engines.engine import load_shared
from exactring.engines.parallel import OrderedPool
from exactring.engines.shared_files import load_on_machine
from exactring.errors import ExactringError, InputError
from exactring.ingest.distributions.drift import DriftError
from exactring.ingest.encode.new_rows import EncodedRows, RowOptions
from exactring.ingest.lineage import hash_sources
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.sources.chunk import Column
from exactring.ingest.sources.listing import Inputs, Warn, list_sources
from exactring.ingest.sources.listing import Source as InputSource
from exactring.job.spec import Job
from exactring.object_store import parse_path
from exactring.saved_state.save_pin import pin_save
from exactring.saved_state.sources import Snapshot, Source, Step, open_saved_run
from exactring.scoring.attribution import NO_REASON, Explainer, select_reasons
from exactring.scoring.baseline import build_baseline
from exactring.scoring.metrics import Float64Array
from exactring.scoring.saved_model import SavedModel, Scorer, quantize_snapshot
from exactring.scoring.target_outputs import compute_predictions, list_prediction_names
from exactring.scoring.training_files import (
    are_training_files,
    has_excluded_value,
    is_known_partition,
    list_excluded_ends,
    list_released_exclusions,
)
from exactring.storage.ledger.entry import LedgerEntry
from exactring.system.background import ThreadExecutor

ScoredRows = tuple[EncodedRows, Float64Array]  # with the result of Scorer.score_batch

_logger = logging.getLogger(__name__)


def require_dataset_hash(job: Job) -> str:
    if job.data.dataset_hash is None:
        raise InputError("the job's data is synthetic, so it has no preprocessing for input files")
    return job.data.dataset_hash


class ModelPackage:
    """All that planning and checking an input needs of a model."""

    def __init__(
        self,
        source: Source,
        job: Job,
        head: LedgerEntry,
        thread_count: int | None,
        loads_vocabularies: bool,
    ) -> None:
        self.job, self.step, self.weights_hash = job, head.step, head.weights_hash
        self.thread_count, self._table_pool = thread_count, OrderedPool()
        dataset_hash = require_dataset_hash(job)
        with source.open_preprocessing(job) as directory:
            self.encoder = open_input_encoder(
                directory, dataset_hash, self._table_pool, loads_vocabularies
            )
        package = source.read_package()
        self.package_hash, self._training_files = hash_package(package), package.training_files
        read_lineage = functools.cache(lambda: source.read_lineage(job))
        self._excluded_ends = list_excluded_ends(self.encoder.manifest, read_lineage)
        self._exclusions = list_released_exclusions(self.encoder.manifest, read_lineage)
        self.preprocessing = self.encoder.profile.preprocessing
        self.targets = self.preprocessing.targets or ()  # empty for one binary label
        self.target_names = [item.name for item in self.targets] or [self.preprocessing.label]
        self.prediction_names = list_prediction_names(self.targets)
        self.training_histograms = self.encoder.profile.histograms
        self.split_histograms = self.encoder.profile.split_histograms

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._table_pool.close()

    def load_weights(self) -> "LoadedModel":
        """Return this model, for scoring in the calling task."""
        raise NotImplementedError

    def list_paths(self) -> list[Path]:
        """Return what load_weights reads."""
        return []

    def describe_output(self, reason_count: int) -> pa.Schema:
        """Return the schema of the tables of tabulate_scores."""
        feature_count = len(self.preprocessing.list_feature_names())
        if reason_count > feature_count:
            raise InputError(
                f"--reasons {reason_count} exceeds the model's {feature_count} input columns"
            )
        reasons = [
            (f"{prefix}_{index + 1}", pa.string())
            for prefix in [f"reason_{target.name}" for target in self.targets] or ["reason"]
            for index in range(reason_count)
        ]
        return pa.schema([*((name, pa.float64()) for name in self.prediction_names), *reasons])

    def join_predictions(self, parts: Iterable[Float64Array]) -> Float64Array:
        """Return the predictions for the probabilities of parts, in one array."""
        empty = np.empty((0, len(self.targets)) if self.targets else 0)
        return np.concatenate([empty, *(compute_predictions(self.targets, x) for x in parts)])

    def build_output_options(
        self, key_names: Sequence[str], reason_count: int, **options: Any
    ) -> RowOptions:
        """Return the options for the rows of tabulate_scores."""
        feature_names = self.preprocessing.list_feature_names() if reason_count else []
        return RowOptions(
            with_labels=False,
            copied_names=[*key_names, *feature_names],
            keeps_text_guards=True,  # an output key must join with its input row
            **options,
        )

    @contextmanager
    def accept_training_drift(
        self, inputs: Inputs, options: RowOptions, warn: Warn
    ) -> Iterator[None]:
        """Turn a DriftError into warnings if inputs are source files of this model."""
        try:
            yield
        except DriftError as error:
            if not are_training_files(inputs, options.dialect or Dialect(), self._training_files):
                raise
            if any(self._has_unknown_partitions(inputs, options, x) for x in error.problems):
                raise
            for problem in error.problems.values():
                warn(problem)

    def _has_unknown_partitions(self, inputs: Inputs, options: RowOptions, column: str) -> bool:
        """Return whether column is refused for partition values that training did not have."""
        sources = [
            source
            for source in list_sources(inputs, lambda _: None)
            if column in map(normalize_name, source.partition_values)
            and not is_known_partition(source, column, self._training_files)
            and not has_excluded_value(source, column, self._exclusions, self.preprocessing.rules)
            and not self._is_excluded_end(source, options)
        ]
        reading = {"dialect": options.dialect, "missing_values": options.missing_values}
        try:
            if sources:
                encode_rows = self.load_weights().encoder.encode_rows
                deque(encode_rows(sources, with_labels=False, warn=lambda _: None, **reading), 0)
        except DriftError as error:
            return column in error.problems
        return False

    def _is_excluded_end(self, source: InputSource, options: RowOptions) -> bool:
        ends = self._excluded_ends
        if not (ends and (excluded_count := ends.get(hash_sources([source])[0].sha256 or ""))):
            return False
        parts = self.load_weights().encoder.encode_rows(
            [source],
            with_labels=False,
            warn=lambda _: None,
            allow_unknown=None,
            dialect=options.dialect,
            missing_values=options.missing_values,
        )
        return sum(len(part.batch.labels) for part in parts) <= excluded_count


class LoadedModel(ModelPackage):
    """A saved model with its preprocessing, in memory. It reads source only when it is created.

    thread_count defaults to the usable cores. saved_model is that of source, if already loaded.
    """

    def __init__(
        self, source: Source, thread_count: int | None = None, saved_model: SavedModel | None = None
    ) -> None:
        def load_package(state: Snapshot | SavedModel) -> None:
            ModelPackage.__init__(self, source, state.job, state.entries[-1], thread_count, True)

        def load_snapshot(snapshot: Snapshot) -> SavedModel:
            with ThreadExecutor(1, "vocabularies") as executor:
                package = executor.submit(load_package, snapshot)
                model = quantize_snapshot(snapshot)
            package.result()
            return model

        if saved_model is not None:
            load_package(saved_model)
        self._scorer = Scorer(saved_model or source.read_snapshot(load_snapshot), thread_count)
        self._explainer: Explainer | None = None

    def __exit__(self, *_: object) -> None:
        super().__exit__()
        self._scorer.close()

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_explainer": None}  # it has addresses of this process

    def load_weights(self) -> Self:
        return self

    def score_rows(
        self, inputs: Inputs, *, warn: Warn = _logger.warning, **options: Any
    ) -> Iterator[ScoredRows]:
        """Yield the rows with their probabilities, in one pass. options are RowOptions."""
        with self.accept_training_drift(inputs, RowOptions(**options), warn):
            rows = self.encoder.encode_rows(inputs, warn=warn, **options)
            yield from map(self.score_encoded_rows, rows)

    def score_encoded_rows(self, rows: EncodedRows) -> ScoredRows:
        return rows, self._scorer.score_batch(rows.batch)

    def tabulate_scores(self, rows: ScoredRows, reason_count: int) -> tuple[list[Column], pa.Table]:
        """Return the key columns, and the table of predictions and reason_count reasons."""
        (batch, columns), probabilities = rows
        key_count, reasons = len(columns), []
        if reason_count:
            key_count -= len(self.preprocessing.list_feature_names())
            spellings = pa.array([column.spelling for column in columns[key_count:]])
            attributions = self._get_explainer().compute_attributions(batch, self._scorer.pool)
            for indices in select_reasons(attributions, reason_count).T:
                reasons.append(spellings.take(pa.array(indices, mask=indices == NO_REASON)))
        schema = self.describe_output(reason_count)
        predictions = np.atleast_2d(compute_predictions(self.targets, probabilities).T)
        return columns[:key_count], pa.table([*predictions, *reasons], schema=schema)

    def _get_explainer(self) -> Explainer:
        """Without a lock, which a fork could leave held: racing threads build equal explainers."""
        if self._explainer is None:
            predictor, pool = self._scorer.predictor, self._scorer.pool
            baseline = build_baseline(predictor, self.preprocessing, self.training_histograms, pool)
            self._explainer = Explainer(predictor, baseline, self.targets)
        return self._explainer


class _ModelLocation(NamedTuple):
    run: str
    credentials: Path | None
    step: int
    thread_count: int
    hashes: tuple[str, str]  # of the weights and of the package

    def load_model(self) -> LoadedModel:
        source = open_saved_run(self.run, self.credentials, self.step)
        model = LoadedModel(source, self.thread_count)
        if (model.weights_hash, model.package_hash) != self.hashes:
            raise InputError(
                f"{self.run} has another model on a Dask worker than on this host: its weights "
                f"hash there is {model.weights_hash}, and its package hash {model.package_hash}"
            )
        return model


class RemoteModel(ModelPackage):
    """Each machine of a Dask cluster reads the weights and vocabularies from run, once.

    thread_count is that of one task, by default 1.
    """

    def __init__(
        self, run: str, credentials: Path | None, step: Step, thread_count: int | None
    ) -> None:
        with ExitStack() as stack:
            step = stack.enter_context(_pin_step(run, credentials, step))
            source = open_saved_run(run, credentials, step)
            job, head = source.read_snapshot(lambda item: (item.job, item.entries[-1]))
            super().__init__(source, job, head, thread_count, loads_vocabularies=False)
            self._pins = stack.pop_all()
        self._location = _ModelLocation(
            run if is_url(run) else str(parse_path(run).absolute()),
            credentials and credentials.absolute(),
            self.step,
            thread_count or 1,
            (self.weights_hash, self.package_hash),
        )

    def __exit__(self, *_: object) -> None:
        super().__exit__()
        self._pins.close()

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_pins": ExitStack()}

    def load_weights(self) -> LoadedModel:
        model: LoadedModel = load_shared(load_on_machine, _ModelLocation.load_model, self._location)
        return model

    def list_paths(self) -> list[Path]:
        run, credentials, *_ = self._location
        return [path for path in (None if is_url(run) else parse_path(run), credentials) if path]


@contextmanager
def _pin_step(run: str, credentials: Path | None, step: Step) -> Iterator[Step]:
    """Yield the step to read. A live run keeps it for the machines that load the model later."""
    with ExitStack() as stack:
        with suppress(ExactringError):  # only a read of a deleted save then fails
            is_run = step != "best" and (is_url(run) or not is_bundle(parse_path(run)))
            if is_run and (client := find_client(open_run(run, credentials))):
                status = client.read_status()
                is_live = status.state not in ("stopped", "finished", "failed")
                if is_live and status.saved_step is not None and step in (None, status.saved_step):
                    pinned_step = stack.enter_context(pin_save(client, status.saved_step))
                    step = pinned_step if step is None else step
        yield step


def open_model(
    run: str, credentials: Path | None, step: Step, thread_count: int | None, scheduler: str | None
) -> ModelPackage:
    if scheduler is None:
        return LoadedModel(open_saved_run(run, credentials, step), thread_count)
    return RemoteModel(run, credentials, step, thread_count)
