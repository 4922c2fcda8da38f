"""A saved model in memory, and its probabilities and metrics on encoded rows."""

from collections import deque
from collections.abc import Iterable, Sequence
from contextlib import closing
from typing import Any, NamedTuple

import numpy as np

from exactring.datasets.manifest import Target, read_manifest
from exactring.job.arrays import Batch, Bytes, Int32Array
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.model.inference import Predictor, compute_probabilities
from exactring.numerics.optimizers.quantization import to_compute_bytes
from exactring.saved_state.sources import Snapshot, Source
from exactring.saved_state.weights import map_chunk_batches
from exactring.scoring.evaluation import Evaluator
from exactring.scoring.metrics import Evaluation, Float64Array
from exactring.storage.ledger.entry import LedgerEntry
from exactring.system.forks import call_after_fork
from exactring.system.resources import count_available_cores


class SavedModel(NamedTuple):
    job: Job
    layout: Layout
    entries: list[LedgerEntry]  # the last is that of weights
    weights: ComputeWeights


def load_model(source: Source) -> SavedModel:
    """Return the model of the saved step, checked against the ledger's weights hash."""
    return source.read_snapshot(quantize_snapshot)


def read_targets(source: Source, job: Job) -> Sequence[Target]:
    """Return the targets of the job's dataset; none for one binary label."""
    if not job.data.targets:
        return ()
    with source.open_preprocessing(job) as directory:
        return read_manifest(directory, job.data.dataset_hash).preprocessing.targets or ()


def quantize_snapshot(snapshot: Snapshot) -> SavedModel:
    weights = ComputeWeights(snapshot.layout)

    def add_masters(batch: dict[int, Int32Array]) -> None:
        parts = [to_compute_bytes(snapshot.layout, *item) for item in batch.items()]
        weights.add_dense_differences(np.array([*batch]), np.concatenate(parts))  # to zeros

    deque(map_chunk_batches(add_masters, snapshot.masters), maxlen=0)
    return SavedModel(snapshot.job, snapshot.layout, snapshot.entries, weights)


class Scorer:
    """Computes the probabilities of model. Thread-safe, and usable in a forked child.

    thread_count defaults to the usable cores.
    """

    def __init__(self, model: SavedModel, thread_count: int | None = None) -> None:
        self.predictor = Predictor(model.job, model.layout, model.weights)
        self._model, self._requested_count = model, thread_count
        self._thread_count = thread_count or count_available_cores()
        self._start_pool()
        call_after_fork(self._start_pool)

    def __reduce__(self) -> tuple[Any, ...]:
        job, _, entries, weights = self._model
        return _restore_scorer, (job, entries[-1], weights.storage, self._requested_count)

    def score_batch(self, batch: Batch) -> Float64Array:
        """Return the sigmoid of each row's logit; of a target matrix, by row and target."""
        logits, targets = (
            self.predictor.compute_logits(batch, self.pool),
            self._model.job.data.targets,
        )
        return compute_probabilities(logits.reshape(-1, len(targets)) if targets else logits)

    def close(self) -> None:
        self.pool.close()

    def _start_pool(self) -> None:
        self.pool = ThreadPool(self._thread_count)


def _restore_scorer(
    job: Job, head: LedgerEntry, storage: Bytes, thread_count: int | None
) -> Scorer:
    weights = ComputeWeights(layout := Layout(job))
    weights.storage[:] = storage
    return Scorer(SavedModel(job, layout, [head], weights), thread_count)


def evaluate_batches(
    model: SavedModel,
    batches: Iterable[Batch],
    thread_count: int | None = None,
    targets: Sequence[Target] = (),
) -> Evaluation:
    """Count each row once. targets are those of the model's preprocessing."""
    assert len(targets) == len(model.job.data.targets or ())
    evaluator = Evaluator(targets)
    with closing(Scorer(model, thread_count)) as scorer:
        for batch in batches:
            weights = np.ones(len(batch.labels), np.int32)
            evaluator.add_rows((), [scorer.score_batch(batch)], batch.labels, weights)
    return evaluator.compute_evaluation(model.entries[-1].step, model.entries[-1].weights_hash)
