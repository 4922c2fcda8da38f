"""Validation metrics of saved steps, computed beside training. They enter no hash."""

import hashlib
import logging
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import IO

import msgspec
import numpy as np

from exactring.cluster.run_blobs import list_input_copies
from exactring.cluster.settings import RunSettings
from exactring.cluster.status import Status
from exactring.data.encoding import encode_inputs
from exactring.datasets.stored_lineage import SourceRecord
from exactring.errors import ExactringError, InputError
from exactring.ingest.lineage import hash_sources
from exactring.ingest.options import Dialect
from exactring.ingest.sources.listing import Inputs
from exactring.job.arrays import Batch
from exactring.job.hashes import hash_job
from exactring.job.spec import Job
from exactring.saved_state.best_checkpoint import BestCheckpoint, BestRecord
from exactring.saved_state.sources import ClusterSource
from exactring.scoring.loaded_model import require_dataset_hash
from exactring.scoring.metrics import Metrics
from exactring.scoring.saved_model import evaluate_batches, quantize_snapshot, read_targets
from exactring.storage.blob_store import write_verified
from exactring.storage.commit_record import History
from exactring.storage.directories.run_directory import COORDINATOR_DIRECTORY, EVENTS_FILE
from exactring.storage.referenced_blobs import list_directory_copies
from exactring.system.files import open_output

VALIDATION_EVENT = "validation"
VALIDATION_STARTED_EVENT = "validation_started"
MIN_INTERVAL_S = 1.0
IDLE_RATIO = 4  # of waiting to evaluating: validation takes at most a fifth of one core
# The interval grows with the run, so that a day of training logs hundreds of events.
INTERVAL_PER_ELAPSED = 0.01

_logger = logging.getLogger(__name__)


@contextmanager
def validate_during_training(
    settings: RunSettings,
    run_directory: Path,
    inputs: Inputs,
    dialect: Dialect | None = None,
    on_metrics: Callable[[Metrics], None] | None = None,
) -> Iterator[Callable[[Status], None]]:
    """Evaluate the run's saved steps on inputs while the block runs, and the last one after it.

    inputs are encoded before the block starts, so that a bad file is reported at once. The
    checkpoint with the lowest log loss is kept in run_directory.

    The block passes each status of its own cluster to the yielded function. Nothing is evaluated
    before one has a saved step, because a refused command must leave run_directory as it is.
    """
    with tempfile.TemporaryFile() as rows_file:
        with _open_preprocessing(settings, run_directory) as directory:
            rows_hash = _store_rows(
                settings.job, directory, inputs, dialect or Dialect(), rows_file
            )
        validator = _Validator(
            settings.job, run_directory, rows_file, rows_hash, hash_sources(inputs), on_metrics
        )
        thread = threading.Thread(target=validator.validate_periodically, name="validation")
        thread.start()
        try:
            yield validator.observe_status
        finally:
            validator.stop_event.set()
            thread.join()
        try:
            validator.validate_saved_step(None)
        except (ExactringError, OSError) as error:
            _logger.warning(f"the last step was not validated: {error}")


@contextmanager
def _open_preprocessing(settings: RunSettings, run_directory: Path) -> Iterator[Path]:
    """Yield a copy of the run's package, which the dataset may no longer have."""
    require_dataset_hash(settings.job)

    def copy_file(blob_hash: str, path: Path) -> bool:
        copies = list_directory_copies(run_directory, blob_hash)
        return write_verified(blob_hash, [*copies, *list_input_copies(settings, blob_hash)], path)

    files = settings.package.files if settings.package else {}
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="exactring-")))
        names = [name for name in files if not copy_file(files[name], directory / name)]
        if names or not files:
            try:  # an earlier release has stored them under other names
                source = ClusterSource(run_directory)
                directory = stack.enter_context(source.open_preprocessing(settings.job))
            except (ExactringError, OSError) as error:
                message = f"the files {names} of {settings.paths.dataset} are missing or altered"
                raise InputError(message) from error
        yield directory


def _store_rows(
    job: Job, directory: Path, inputs: Inputs, dialect: Dialect, file: IO[bytes]
) -> str:
    """Write the encoded rows to file, and return their hash, whatever the batch boundaries are."""
    dataset_hash, row_count = require_dataset_hash(job), 0
    digests = [hashlib.sha256() for _ in Batch._fields]
    for batch in encode_inputs(
        directory,
        inputs,
        dataset_hash=dataset_hash,
        with_labels=True,
        dialect=dialect,
        warn=_logger.warning,
        allow_unknown=None,  # the counts are logged, but do not keep the job from training
    ):
        row_count += len(batch.labels)
        for index, array in enumerate(map(np.asarray, batch)):
            digests[index].update(array.tobytes())
            np.save(file, array, allow_pickle=False)
    if row_count == 0:
        raise InputError("--validate: the input has no row")
    return hashlib.sha256(b"".join(digest.digest() for digest in digests)).hexdigest()


class _Validator:
    def __init__(
        self,
        job: Job,
        run_directory: Path,
        rows_file: IO[bytes],
        rows_hash: str,
        sources: list[SourceRecord],
        on_metrics: Callable[[Metrics], None] | None,
    ) -> None:
        self._sources, self._on_metrics = sources, on_metrics
        self.stop_event = threading.Event()
        self._job_hash, self._run_directory = hash_job(job), run_directory
        self._rows_file, self._rows_byte_count = rows_file, rows_file.tell()
        self._rows_hash, self._best = rows_hash, BestCheckpoint(run_directory)
        self._validated_step: int | None = None
        self._is_accepted = False

    def observe_status(self, status: Status) -> None:
        if status.saved_step is not None and status.exit_code != InputError.exit_code:
            self._is_accepted = True

    def validate_periodically(self) -> None:
        started_at_s, interval_s = time.monotonic(), MIN_INTERVAL_S
        while not self.stop_event.wait(interval_s):
            round_started_at_s = time.monotonic()
            # The run is starting or recovering; a lasting failure is reported after training.
            with suppress(ExactringError, OSError):
                self.validate_saved_step(1)
            now_s = time.monotonic()
            interval_s = max(
                MIN_INTERVAL_S,
                IDLE_RATIO * (now_s - round_started_at_s),
                INTERVAL_PER_ELAPSED * (now_s - started_at_s),
            )

    def validate_saved_step(self, thread_count: int | None) -> None:
        if self._is_accepted:
            # The last step is validated after the cluster has released the run directory.
            with self._best.lock_directory():
                self._evaluate_saved_step(thread_count)

    def _evaluate_saved_step(self, thread_count: int | None) -> None:
        source = ClusterSource(self._run_directory)
        if source.read_status().saved_step in (None, self._validated_step):
            return

        def copy_head(history: History) -> History:
            if history.record.job_hashes[-1] != self._job_hash:  # `train` is being refused
                raise InputError(f"{self._run_directory} holds a run of another job")
            # Copied first: by the end of the evaluation, the run may have deleted the checkpoint.
            self._best.delete_candidates()
            source.copy_checkpoint(history, history.record.checkpoints[-1], self._best.store)
            return history

        try:
            history = source.read_newest(copy_head)
            model = quantize_snapshot(source.open_snapshot(history))
            targets = read_targets(source, model.job)
            metrics, curves = evaluate_batches(model, self._load_rows(), thread_count, targets)
            self._best.offer_record(
                BestRecord(
                    checkpoint=history.record.checkpoints[-1],
                    chain_hash=history.entries[-1].chain_hash,
                    log_loss=metrics.log_loss,
                    rows_hash=self._rows_hash,
                )
            )
        finally:
            self._best.delete_candidates()
        if self._validated_step is None:  # the log does not exist before the run has started
            self._append_event(VALIDATION_STARTED_EVENT, {"sources": self._sources})
        self._append_event(VALIDATION_EVENT, msgspec.to_builtins(metrics) | {"curves": curves})
        self._validated_step = metrics.step
        if self._on_metrics is not None:
            self._on_metrics(metrics)

    def _append_event(self, name: str, fields: dict[str, object]) -> None:
        with open_output(self._run_directory / COORDINATOR_DIRECTORY / EVENTS_FILE, "ab") as file:
            file.write(msgspec.json.encode({"time": time.time(), "event": name} | fields) + b"\n")

    def _load_rows(self) -> Iterator[Batch]:
        self._rows_file.seek(0)
        while self._rows_file.tell() < self._rows_byte_count:
            yield Batch._make(np.load(self._rows_file, allow_pickle=False) for _ in Batch._fields)
