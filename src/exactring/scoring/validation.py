"""The rows of --validate, and the coordinator's child process that evaluates steps on them.

The process answers each line [step, is_training] of its standard input with one line of JSON.
"""

import dataclasses
import hashlib
import logging
import os
import signal
import sys
import tempfile
from collections.abc import Generator, Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from exactring.cluster.logs import configure_logging
from exactring.cluster.processes import STOP_SIGNALS, exit_with_parent
from exactring.cluster.run_blobs import list_input_copies
from exactring.cluster.settings import RunSettings
from exactring.data.encoding import encode_inputs
from exactring.datasets.manifest import Target
from exactring.errors import ExactringError, InputError
from exactring.ingest.lineage import hash_sources
from exactring.job.arrays import Batch
from exactring.job.spec import Job
from exactring.object_store import is_present, parse_path
from exactring.object_store.transient_errors import is_transient_error
from exactring.saved_state.sources import ClusterSource
from exactring.scoring.loaded_model import require_dataset_hash
from exactring.scoring.saved_model import evaluate_batches, load_model, read_targets
from exactring.storage.blob_store import write_verified
from exactring.storage.referenced_blobs import list_directory_copies
from exactring.system.background import start_daemon_call
from exactring.system.path_probe import call_with_probes

CHECKED_ROW_COUNT = 250_000  # before training starts; the child process reads the rest beside it
NICENESS_DURING_TRAINING = 19

_logger = logging.getLogger(__name__)


def enable_validation(run: RunSettings, run_directory: Path, inputs: Sequence[Path]) -> RunSettings:
    """Return run with inputs. Raises InputError if their first rows cannot be evaluated."""
    require_dataset_hash(run.job)
    if not is_present(run_directory / "history"):  # a restarted coordinator must lead at once
        try:
            call_with_probes(inputs, partial(_check_first_rows, run, run_directory, inputs))
        except (ExactringError, OSError) as error:
            if not is_transient_error(error):
                raise
            _logger.warning("--validate is read once it answers: %s", error)
    return dataclasses.replace(run, validation_inputs=tuple(path.absolute() for path in inputs))


def _check_first_rows(run: RunSettings, run_directory: Path, inputs: Sequence[Path]) -> None:
    row_count = 0
    with (
        _open_preprocessing(run, run_directory) as directory,
        closing(_encode_rows(run.job, directory, inputs)) as batches,
    ):
        for batch in batches:
            if (row_count := row_count + len(batch.labels)) >= CHECKED_ROW_COUNT:
                break


def hash_validation_rows(run: RunSettings, run_directory: Path) -> str:
    """Return the rows_hash that the results of run.validation_inputs would have."""

    def hash_inputs() -> str:
        with _open_preprocessing(run, run_directory) as directory:
            return _hash_rows(_encode_rows(run.job, directory, run.validation_inputs))

    return call_with_probes(run.validation_inputs, hash_inputs)


def _hash_rows(batches: Iterable[Batch]) -> str:
    """The hash does not depend on the boundaries of the batches."""
    digests = [hashlib.sha256() for _ in Batch._fields]
    for batch in batches:
        for digest, array in zip(digests, map(np.asarray, batch), strict=True):
            digest.update(array.tobytes())
    return hashlib.sha256(b"".join(item.digest() for item in digests)).hexdigest()


@contextmanager
def _open_preprocessing(settings: RunSettings, run_directory: Path) -> Iterator[Path]:
    """Yield a copy of the run's package, which the dataset may no longer have."""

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


def _encode_rows(job: Job, directory: Path, inputs: Sequence[Path]) -> Generator[Batch, None, None]:
    row_count = 0
    for batch in encode_inputs(
        directory,
        inputs,
        dataset_hash=require_dataset_hash(job),
        with_labels=True,
        warn=_logger.warning,
        allow_unknown=None,  # the counts are logged, but do not keep the job from training
    ):
        row_count += len(batch.labels)
        yield batch
    if row_count == 0:
        raise InputError("--validate: the input has no row")


class _Evaluator:
    """Keeps the encoded rows in an unnamed file."""

    def __init__(self, url: str, credentials: Path | None, inputs: list[Path]) -> None:
        self._url, self._credentials, self._inputs = url, credentials, inputs
        self._file = tempfile.TemporaryFile()  # noqa: SIM115 - it lasts as long as the process
        self._batch_count, self._rows_hash = 0, ""
        self._targets: Sequence[Target] = ()

    def answer_request(self, step: int | None, is_training: bool) -> dict[str, object]:
        """Run it in a new thread: Linux has a niceness for each, which cannot be lowered again."""
        if is_training:
            os.nice(NICENESS_DURING_TRAINING)
        source = ClusterSource(self._url, self._credentials, step)
        if step is None:
            self._store_rows(source)
            return {"sources": hash_sources(self._inputs), "rows_hash": self._rows_hash}
        metrics, curves = evaluate_batches(
            load_model(source), self._load_rows(), None, self._targets
        )
        return {**msgspec.to_builtins(metrics), "rows_hash": self._rows_hash, "curves": curves}

    def _store_rows(self, source: ClusterSource) -> None:
        job, self._batch_count = source.read_newest(lambda history: history.job), 0
        self._targets = read_targets(source, job)
        self._file.seek(0)
        with source.open_preprocessing(job) as directory:
            batches = _encode_rows(job, directory, self._inputs)
            self._rows_hash = _hash_rows(map(self._store_batch, batches))

    def _store_batch(self, batch: Batch) -> Batch:
        self._batch_count += 1
        for array in map(np.asarray, batch):
            np.save(self._file, array, allow_pickle=False)
        return batch

    def _load_rows(self) -> Iterator[Batch]:
        self._file.seek(0)
        for _ in range(self._batch_count):
            yield Batch._make(np.load(self._file, allow_pickle=False) for _ in Batch._fields)


def serve_requests(parent_pid: str, url: str, credentials: str, *inputs: str) -> None:
    exit_with_parent(int(parent_pid))
    for number in STOP_SIGNALS:  # they may reach the whole process group; the coordinator decides
        signal.signal(number, signal.SIG_IGN)
    configure_logging("validation")
    paths = list(map(parse_path, inputs))
    evaluator = _Evaluator(url, Path(credentials) if credentials else None, paths)
    for line in sys.stdin.buffer:
        call = partial(evaluator.answer_request, *msgspec.json.decode(line))
        try:
            fields = start_daemon_call(call, "evaluation").result()
        except (ExactringError, OSError) as error:
            fields = {"error": str(error) or repr(error)}
        sys.stdout.buffer.write(msgspec.json.encode(fields) + b"\n")
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    serve_requests(*sys.argv[1:])
