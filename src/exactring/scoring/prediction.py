"""`evaluate` and `predict`: a saved model applied to raw rows, in bounded memory."""

import logging
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from exactring.errors import InputError
from exactring.ingest.encoding import encode_inputs
from exactring.ingest.options import Dialect
from exactring.ingest.tables.sources import Inputs
from exactring.job.arrays import Batch
from exactring.job.spec import Job
from exactring.saved_state.outputs import check_output_file, write_output_file
from exactring.saved_state.sources import Source, open_saved_run
from exactring.scoring.metrics import Float64Array, Metrics
from exactring.scoring.saved_model import evaluate_batches, load_model, score_batches

PROBABILITY_COLUMN = "probability"

_logger = logging.getLogger(__name__)


class Prediction(msgspec.Struct, frozen=True):
    row_count: int
    step: int
    weights_hash: str


def require_dataset_hash(job: Job) -> str:
    if job.data.dataset_hash is None:
        raise InputError("the job's data is synthetic, so it has no preprocessing for input files")
    return job.data.dataset_hash


def encode_rows(
    source: Source,
    job: Job,
    inputs: Inputs,
    dialect: Dialect | None,
    *,
    with_labels: bool,
    with_weights: bool = False,
    allow_unknown: Sequence[str] = (),
) -> Iterator[Batch]:
    """Yield inputs in order, encoded with the preprocessing of the run's dataset."""
    dataset_hash = require_dataset_hash(job)
    with source.open_preprocessing(job) as directory:
        yield from encode_inputs(
            directory,
            inputs,
            dataset_hash=dataset_hash,
            with_labels=with_labels,
            with_weights=with_weights,
            dialect=dialect,
            warn=_logger.warning,
            allow_unknown=allow_unknown,
        )


def evaluate_run(
    run: str | Path,
    inputs: Inputs,
    *,
    dialect: Dialect | None = None,
    allow_unknown: Sequence[str] = (),
    thread_count: int | None = None,
    credentials: Path | None = None,
    is_weighted: bool = False,
) -> Metrics:
    source = open_saved_run(run, credentials)
    model = load_model(source)
    if is_weighted and not model.job.data.has_weights:
        raise InputError("weighted metrics need a run whose dataset was prepared with --weight")
    batches = encode_rows(
        source,
        model.job,
        inputs,
        dialect,
        with_labels=True,
        allow_unknown=allow_unknown,
        with_weights=is_weighted,
    )
    return evaluate_batches(model, batches, thread_count, is_weighted=is_weighted).metrics


def predict_probabilities(
    run: str | Path,
    inputs: Inputs,
    *,
    dialect: Dialect | None = None,
    allow_unknown: Sequence[str] = (),
    thread_count: int | None = None,
    credentials: Path | None = None,
) -> Iterator[Float64Array]:
    """Yield one probability per input row, in input order, a batch at a time."""
    source = open_saved_run(run, credentials)
    model = load_model(source)
    batches = encode_rows(
        source, model.job, inputs, dialect, with_labels=False, allow_unknown=allow_unknown
    )
    return (probabilities for _, probabilities in score_batches(model, batches, thread_count))


def write_predictions(
    run: str | Path,
    input_paths: Sequence[Path],
    output_path: Path,
    *,
    dialect: Dialect | None = None,
    allow_unknown: Sequence[str] = (),
    thread_count: int | None = None,
    credentials: Path | None = None,
) -> Prediction:
    """Write the probabilities as Parquet or CSV, by the suffix of output_path."""
    check_output_file(output_path, (".parquet", ".csv"), input_paths)
    source = open_saved_run(run, credentials)
    model = load_model(source)
    head, row_count = model.entries[-1], 0
    metadata = {"step": str(head.step), "weights_hash": head.weights_hash}
    schema = pa.schema([(PROBABILITY_COLUMN, pa.float64())], metadata)
    batches = encode_rows(
        source, model.job, input_paths, dialect, with_labels=False, allow_unknown=allow_unknown
    )
    with write_output_file(output_path) as file, _open_writer(file, output_path, schema) as writer:
        for _, probabilities in score_batches(model, batches, thread_count):
            writer.write_batch(pa.record_batch([probabilities], schema=schema))
            row_count += len(probabilities)
    return Prediction(row_count, head.step, head.weights_hash)


def _open_writer(file: BinaryIO, path: Path, schema: Any) -> Any:
    if path.suffix.lower() == ".csv":
        return pyarrow.csv.CSVWriter(file, schema)
    return pyarrow.parquet.ParquetWriter(file, schema)
