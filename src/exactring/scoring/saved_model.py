"""A saved model in memory, and its probabilities and metrics on encoded rows."""

from collections.abc import Iterable, Iterator
from contextlib import closing
from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Batch
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.kernels.threads import ThreadPool
from exactring.ledger.entry import LedgerEntry
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.model.inference import compute_logits, compute_probabilities
from exactring.numerics.optimizer.quantization import to_compute_bytes
from exactring.resources import count_available_cores
from exactring.saved_state.sources import Snapshot, Source
from exactring.scoring.metrics import Evaluation, Float64Array, ScoreHistogram


class SavedModel(NamedTuple):
    job: Job
    layout: Layout
    entries: list[LedgerEntry]  # the last is that of weights
    weights: ComputeWeights


def load_model(source: Source) -> SavedModel:
    """Return the model of the saved step, checked against the ledger's weights hash."""
    return source.read_snapshot(quantize_snapshot)


def quantize_snapshot(snapshot: Snapshot) -> SavedModel:
    weights = ComputeWeights(snapshot.layout)
    for index, master in enumerate(snapshot.masters):
        weights.set_chunks(np.array([index]), to_compute_bytes(snapshot.layout, index, master))
    return SavedModel(snapshot.job, snapshot.layout, snapshot.entries, weights)


def score_batches(
    model: SavedModel, batches: Iterable[Batch], thread_count: int | None = None
) -> Iterator[tuple[Batch, Float64Array]]:
    """Yield each batch with its probabilities. thread_count defaults to the usable cores."""
    with closing(ThreadPool(thread_count or count_available_cores())) as pool:
        for batch in batches:
            logits = compute_logits(model.job, model.layout, model.weights, batch, pool)
            yield batch, compute_probabilities(logits)


def evaluate_batches(
    model: SavedModel, batches: Iterable[Batch], thread_count: int | None = None
) -> Evaluation:
    histogram = ScoreHistogram()
    for batch, probabilities in score_batches(model, batches, thread_count):
        histogram.add_rows(probabilities, batch.labels)
    return histogram.compute_evaluation(model.entries[-1].step, model.entries[-1].weights_hash)
