"""`evaluate` and `predict`: a saved model applied to raw rows, in bounded memory."""

from collections.abc import Iterator, Sequence
from typing import Any, Self

import msgspec
import numpy as np

from exactring.errors import InputError
from exactring.ingest.encoding import EncodedRows, InputEncoder
from exactring.ingest.options import Dialect
from exactring.ingest.parallel import OrderedPool
from exactring.ingest.tables.sources import Inputs
from exactring.job.spec import Job
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.inference import compute_logits, compute_probabilities
from exactring.resources import count_available_cores
from exactring.saved_state.sources import Source
from exactring.scoring.metrics import Evaluation, Float64Array, ScoreHistogram
from exactring.scoring.saved_model import SavedModel, load_model
from exactring.scoring.segments import SegmentHistograms


def require_dataset_hash(job: Job) -> str:
    if job.data.dataset_hash is None:
        raise InputError("the job's data is synthetic, so it has no preprocessing for input files")
    return job.data.dataset_hash


class Model:
    """A saved model with its preprocessing, in memory. It reads source only when it is created.

    thread_count defaults to the usable cores. saved_model is that of source, if already loaded.
    """

    def __init__(
        self, source: Source, thread_count: int | None = None, saved_model: SavedModel | None = None
    ) -> None:
        self._saved = saved_model or load_model(source)
        head, dataset_hash = self._saved.entries[-1], require_dataset_hash(self._saved.job)
        self.step, self.weights_hash = head.step, head.weights_hash
        self._table_pool = OrderedPool()
        with source.open_preprocessing(self._saved.job) as directory:
            self._encoder = InputEncoder(directory, dataset_hash, self._table_pool)
        self._pool = ThreadPool(thread_count or count_available_cores())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._table_pool.close()
        self._pool.close()

    def predict(
        self, inputs: Inputs, *, dialect: Dialect | None = None, allow_unknown: Sequence[str] = ()
    ) -> Float64Array:
        """Return one probability for each row of inputs, in order. Thread-safe."""
        parts = self.score_rows(
            inputs, with_labels=False, dialect=dialect, allow_unknown=allow_unknown
        )
        return np.concatenate([np.empty(0), *(probabilities for _, probabilities in parts)])

    def evaluate(
        self,
        inputs: Inputs,
        *,
        dialect: Dialect | None = None,
        allow_unknown: Sequence[str] = (),
        weighted: bool = False,
        by: str | None = None,
    ) -> Evaluation:
        """Return the metrics on labelled rows, and those for each value of the column by."""
        if weighted and not self._saved.job.data.has_weights:
            raise InputError("weighted metrics need a run whose dataset was prepared with --weight")
        histogram, segments = ScoreHistogram(), SegmentHistograms()
        for (batch, columns), probabilities in self.score_rows(
            inputs,
            with_labels=True,
            with_weights=weighted,
            copied_names=() if by is None else (by,),
            dialect=dialect,
            allow_unknown=allow_unknown,
        ):
            weights = batch.weights if weighted else np.ones_like(batch.weights)
            histogram.add_rows(probabilities, batch.labels, weights)
            for column in columns:
                segments.add_rows(column, probabilities, batch.labels, weights)
        metrics, curves = histogram.compute_evaluation(self.step, self.weights_hash)
        metrics = msgspec.structs.replace(metrics, segments=segments.compute_segments())
        return Evaluation(metrics, curves)

    def score_rows(
        self, inputs: Inputs, **options: Any
    ) -> Iterator[tuple[EncodedRows, Float64Array]]:
        """Yield the rows with their probabilities. options are those of encode_rows."""
        job, layout, _, weights = self._saved
        for rows in self._encoder.encode_rows(inputs, **options):
            logits = compute_logits(job, layout, weights, rows.batch, self._pool)
            yield rows, compute_probabilities(logits)
