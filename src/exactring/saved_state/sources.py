"""One interface to the saved state of a RUN argument: a bundle, a run directory or URLs."""

import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Literal, NamedTuple, TypeVar

from msgspec.structs import replace

from exactring.cluster.client import UnreachableError
from exactring.cluster.run_reader import DirectoryReader, find_client, is_url, open_run
from exactring.cluster.status import Status
from exactring.cluster.validation_log import add_logged_results, redact_failures
from exactring.compat.directories.best_checkpoint import add_best_checkpoint, read_best_record
from exactring.datasets.bitmaps import Bitmaps, open_bitmaps
from exactring.datasets.package import Package
from exactring.errors import ExactringError, InputError
from exactring.job.arrays import Int32Array
from exactring.job.layout import Layout
from exactring.job.spec import Job, JobPaths
from exactring.object_store import parse_path
from exactring.saved_state.best_step import get_best_step, wait_for_validation
from exactring.saved_state.bundle import (
    EVENTS_NAME,
    MAX_EVENT_LOG_BYTES,
    PREPROCESSING_NAME,
    Bundle,
    is_bundle,
)
from exactring.saved_state.chunk_reader import ChunkReader, ChunkUnavailableError
from exactring.saved_state.run_files import RunFiles
from exactring.saved_state.save_pin import pin_save
from exactring.saved_state.weights import (
    check_masters,
    extract_master,
    read_bundle_masters,
    read_checkpoint_masters,
)
from exactring.storage.commit_record import CheckpointId, History
from exactring.storage.ledger.entry import LedgerEntry

HEAD_ATTEMPT_COUNT = 4

Step = int | Literal["best"] | None  # None is the saved step
Result = TypeVar("Result")


class Snapshot(NamedTuple):
    job: Job
    layout: Layout
    entries: list[LedgerEntry]
    masters: Iterator[Int32Array]  # of the last entry; its hash is checked after the last chunk


class BundleSource:
    def __init__(self, directory: Path, step: Step = None) -> None:
        self.bundle = Bundle(directory)
        if step == "best":
            step = get_best_step(self.read_status())
        self.step = self.bundle.summary.step if step is None else step
        if self.step != self.bundle.summary.step:
            self.bundle.read_manifest(self.step)  # its error lists the steps that the bundle has

    def read_status(self) -> Status:
        return self.bundle.read_full_status()

    def read_events(self) -> bytes:
        return self.bundle.read_file(EVENTS_NAME, MAX_EVENT_LOG_BYTES)

    def read_lineage(self, job: Job) -> bytes:
        return self.bundle.read_lineage()

    def open_bitmaps(self, job: Job) -> Bitmaps:
        directory = self.bundle.directory / PREPROCESSING_NAME
        return open_bitmaps(job, JobPaths(bitmap_directory=directory))

    def read_snapshot(self, consume: Callable[[Snapshot], Result]) -> Result:
        job = self.bundle.job

        def read_files(bundle: Bundle) -> Result:
            entries, layout = list(bundle.read_entries())[: self.step + 1], Layout(job)
            if self.step == bundle.summary.step:
                masters = read_bundle_masters(bundle, layout, entries[-1])
            else:
                masters = read_checkpoint_masters(bundle, layout, self.step)
                masters = check_masters(layout, entries[-1], masters, "the checkpoint")
            return consume(Snapshot(job, layout, entries, masters))

        return self.bundle.download_once(read_files)

    def read_dataset_path(self, dataset_hash: str) -> str | None:
        return self.bundle.summary.dataset_path

    def read_package(self) -> Package:
        return self.bundle.read_package()

    @contextmanager
    def open_preprocessing(self, job: Job) -> Iterator[Path]:
        self.read_package()
        yield self.bundle.directory / PREPROCESSING_NAME
        self.read_package()  # the directory may have been replaced while the caller read it


class ClusterSource:
    """A run that may still be training, and then deletes all but its two newest saves."""

    def __init__(self, run: str | Path, credentials: Path | None = None, step: Step = None) -> None:
        self._reader, self._step = open_run(run, credentials), step
        self._files: RunFiles | None = None

    @property
    def files(self) -> RunFiles:
        """The blobs of the history that was read last."""
        if self._files is None:
            self._files = RunFiles(self._reader, self._reader.read_history(0).record)
        return self._files

    def read_status(self) -> Status:
        return self._reader.read_status()

    def read_events(self) -> bytes:
        """They are for a bundle or a report, which others than the lender read."""
        return redact_failures(self._reader.read_events())

    def read_lineage(self, job: Job) -> bytes:
        return self.files.read_lineage()

    def read_package(self) -> Package:
        return self.files.read_package()

    def read_snapshot(self, consume: Callable[[Snapshot], Result]) -> Result:
        """Call consume, again with a later step if the save disappears while it reads."""
        return self.read_newest(lambda history: consume(self.open_snapshot(history)))

    def open_snapshot(self, history: History) -> Snapshot:
        layout, head = Layout(history.job), history.entries[-1]
        masters = map(extract_master, self.read_states(history, history.record.checkpoints[-1]))
        masters_checked = check_masters(layout, head, masters, "the checkpoint")
        return Snapshot(history.job, layout, history.entries, masters_checked)

    def read_newest(self, consume: Callable[[History], Result]) -> Result:
        """Call consume, which reads the last checkpoint, until that is not deleted meanwhile."""
        if self._step is not None:
            return consume(self._read_selected_history(self._step))
        history = self._read_history()
        min_step = history.record.step
        for _ in range(HEAD_ATTEMPT_COUNT):
            try:
                return consume(history)
            except ChunkUnavailableError:
                failed_step, history = history.record.step, self._read_history()
                if history.record.step == failed_step:
                    return consume(history)
        if (archives := history.record.archives) and archives[-1].step >= min_step:
            return consume(_truncate_history(history, archives[-1].step))
        if (client := find_client(self._reader)) is None:
            raise ChunkUnavailableError(
                "the run replaces its saves faster than they can be read; "
                "pass the URL of its coordinator, which keeps one for the reader"
            )
        with pin_save(client, min_step) as step:
            return consume(_truncate_history(self._read_history(), step))

    def _read_history(self, until_step: int | None = None) -> History:
        history = self._reader.read_history(until_step)
        self._files = RunFiles(self._reader, history.record)
        return history

    def _read_selected_history(self, step: int | Literal["best"]) -> History:
        """Return the history up to step. An earlier release may have kept it as the best one."""
        if step == "best" and (status := self._wait_for_validation()).validation_step is not None:
            step = get_best_step(status)
        if isinstance(reader := self._reader, DirectoryReader):
            record = read_best_record(reader.directory, is_required=step == "best")
            if record and step in ("best", record.checkpoint.step):
                history = self._read_history(None if step == "best" else step)
                history = add_best_checkpoint(history, reader.directory, record)
                return _truncate_history(history, record.checkpoint.step)
        if step == "best":
            step = get_best_step(status)
        return _truncate_history(self._read_history(step), step)

    def _wait_for_validation(self) -> Status:
        """Return a status with the results of all steps that are saved now, if they can be had."""
        if (status := self.wait_for_results()) and status.best_step is not None:
            return status
        history = self._read_history()  # the coordinator, if any, runs without --validate
        status = Status(
            state="stopped", saved_step=history.record.step, total_steps=history.job.steps
        )
        events = self._reader.read_events()
        return add_logged_results(status, events, history.record.archives, lambda: history.entries)

    def wait_for_results(self) -> Status | None:
        """Return the coordinator's status once it has validated all that it can; None offline."""
        # A coordinator may exit with its last result, which its directory then has.
        with suppress(*[UnreachableError] * isinstance(self._reader, DirectoryReader)):
            if client := find_client(self._reader):
                return wait_for_validation(client)
        return None

    def report_export(
        self, run_id: str, job_hash: str, lineage_hash: str, checkpoint_steps: list[int]
    ) -> None:
        """Let the machines of an ended run delete it when they take up later jobs."""
        if client := find_client(self._reader):
            with suppress(ExactringError):  # the machines then keep it
                client.report_export(run_id, job_hash, lineage_hash, checkpoint_steps)

    def read_states(self, history: History, checkpoint: CheckpointId) -> Iterator[bytes]:
        manifest = get_manifest(history, checkpoint)
        return ChunkReader(self._reader, checkpoint.step, manifest).read_states()

    def read_dataset_path(self, dataset_hash: str) -> str | None:
        dataset = self.files.dataset
        return str(dataset) if dataset else None

    def open_bitmaps(self, job: Job) -> Bitmaps:
        """The mappings outlive their temporary files."""
        with tempfile.TemporaryDirectory(prefix="exactring-") as name:
            self.files.copy_bitmaps(job, Path(name))
            return open_bitmaps(job, JobPaths(bitmap_directory=Path(name)))

    @contextmanager
    def open_preprocessing(self, job: Job) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="exactring-") as name:
            self.files.copy_package(Path(name))
            yield Path(name)


Source = BundleSource | ClusterSource


def open_saved_run(run: str | Path, credentials: Path | None = None, step: Step = None) -> Source:
    """step selects a retained checkpoint instead of the saved step."""
    if not is_url(run) and is_bundle(parse_path(run)):
        return BundleSource(parse_path(run), step)
    return ClusterSource(run, credentials, step)


def get_manifest(history: History, checkpoint: CheckpointId) -> bytes:
    if checkpoint.manifest_hash not in history.manifests:
        raise ChunkUnavailableError(f"the manifest of step {checkpoint.step} is not available")
    return history.manifests[checkpoint.manifest_hash]


def _truncate_history(history: History, step: int) -> History:
    checkpoints = {item.step: item for item in history.record.checkpoints}
    if step not in checkpoints:
        raise InputError(
            f"the run has no checkpoint at step {step}; it has steps {list(checkpoints)}"
        )
    if step == history.record.step:
        return history
    entries = history.entries[: step + 1]
    record = replace(
        history.record,
        step=step,
        data_cursor=entries[-1].data_cursor,
        chain_hash=entries[-1].chain_hash,
        archives=tuple(item for item in history.record.archives if item.step <= step),
        recent_saves=(checkpoints[step],),
        failure=None,
    )
    return replace(history, record=record, entries=entries)
