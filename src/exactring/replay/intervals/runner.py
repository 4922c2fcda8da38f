"""The process that recomputes one interval.

It holds the whole state and needs no ring, replicas or recomputation: each step's result is
compared with the ledger, so a wrong value cannot pass.
"""

import logging
import os
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from exactring.cluster.client import UnavailableError
from exactring.cluster.settings import WorkerSettings
from exactring.datasets.mounts import is_unmounted
from exactring.datasets.remote_dataset import RemoteDataset
from exactring.datasets.source import open_source
from exactring.errors import InputError, OverflowRefusal
from exactring.kernels.threads import ThreadPool
from exactring.numerics.sampling.schedule import Schedule
from exactring.numerics.step_summary import StepSummary
from exactring.object_store import parse_path
from exactring.replay.intervals.client import IntervalClient
from exactring.replay.intervals.loading import Result, TrainerLoader, retry_while_unavailable
from exactring.replay.intervals.messages import Assignment, Mismatch, TaskInput, TaskReport
from exactring.replay.intervals.snapshots import SnapshotWriter
from exactring.replay.intervals.step_pages import StepPages
from exactring.step.ledger_entries import build_start_entry, build_step_entry
from exactring.step.local_trainer import LocalTrainer
from exactring.storage.bitmap_cache import load_cached_bitmaps
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.ledger.comparison import describe_mismatch
from exactring.storage.ledger.entry import LedgerEntry
from exactring.system import failpoints

HEARTBEAT_INTERVAL_S = 0.1
BLOCKED_TIMEOUT_COUNT = 60  # failure timeouts without processor time, after which a runner exits
MIN_PROCESSOR_TIME_S = 0.005  # in all of those

_logger = logging.getLogger(__name__)


class _StopRequestedError(Exception):
    """SIGTERM arrived while a step waited for its records."""


class IntervalRunner:
    def __init__(
        self,
        assignment: Assignment,
        client: IntervalClient,
        store: CheckpointStore,
        send_report: Callable[[TaskReport], None],
        get_thread_count: Callable[[], int],
    ) -> None:
        """store has this machine's snapshots. get_thread_count may change between steps."""
        self._assignment, self._client, self._store = assignment, client, store
        self._send_report, self._get_thread_count = send_report, get_thread_count
        self._pool = ThreadPool(get_thread_count())
        self._matched_step = 0
        self._is_stopping = False
        self._heartbeat_time_s = 0.0  # the processor time of that thread
        self._problem: str | None = None
        self._pages: StepPages | None = None
        self._has_read_dataset = False
        self._is_coordinator_path = False  # if so, the coordinator has found the dataset there

    def run_interval(self, settings: WorkerSettings, has_read_dataset: bool = False) -> None:
        """Report a mismatch or a last snapshot.

        With has_read_dataset, the dataset's path is known to be right, so its absence is an outage.
        """
        self._has_read_dataset = has_read_dataset
        threading.Thread(target=self._send_heartbeats, name="heartbeat", daemon=True).start()
        task = self._assignment.task
        task_input = self._retry_request(lambda: self._client.read_task_input(task))
        timeout_s = task_input.failure_timeout_s
        threading.Thread(target=self._exit_when_blocked, args=(timeout_s,), daemon=True).start()
        trainer = self._load_trainer(task_input, settings)
        first_step, entries = trainer.step, task_input.entries
        if mismatch := _compare_first_step(trainer, entries[first_step - task.start_step]):
            return self._report(mismatch=mismatch)
        writer = SnapshotWriter(
            self._store, trainer, task_input.save_interval_s, lambda s: self._report(snapshot=s)
        )
        signal.signal(signal.SIGTERM, self._request_stop)
        while trainer.step < task.stop_step and not self._is_stopping:
            if trainer.step > first_step:
                writer.start_snapshot_if_due(self._pool)
            self._resize_pool(trainer)
            failpoints.hit("step.before_commit")
            index = trainer.step - task.start_step
            try:
                self._load_pages(trainer)
                mismatch = _compare_next_step(
                    trainer, entries[index], entries[index + 1], self._retry_request
                )
            except _StopRequestedError:
                break
            if mismatch:
                return self._report(mismatch=mismatch)
            self._matched_step = trainer.step
        if trainer.step > first_step:
            self._report_last_snapshot(writer, task_input, trainer.step == task.stop_step)
        return None

    def _report_last_snapshot(
        self, writer: SnapshotWriter, task_input: TaskInput, is_complete: bool
    ) -> None:
        """If it cannot be written, a later start continues from an earlier one or the bundle."""
        is_stored = task_input.stores_last_step or not is_complete
        try:
            self._report(snapshot=writer.finish_snapshots(self._pool, is_stored))
        except InputError as error:
            if is_complete and task_input.requires_last_step:
                raise
            _logger.warning("%s", error)
            if is_complete:
                self._report(snapshot=writer.finish_snapshots(self._pool, is_stored=False))

    def _load_trainer(self, task_input: TaskInput, settings: WorkerSettings) -> LocalTrainer:
        job, dataset, snapshot_id = task_input.job, settings.dataset, self._assignment.snapshot_id
        if dataset is None and task_input.dataset_path:
            dataset, self._is_coordinator_path = parse_path(task_input.dataset_path), True
        source = self._read_dataset(dataset, lambda: open_source(job, dataset))
        directory, list_copies = settings.data_directory, self._client.list_blob_copies
        bitmaps = self._read_dataset(
            dataset, lambda: load_cached_bitmaps(directory, job, dataset, list_copies)
        )
        if isinstance(source, RemoteDataset):
            last_step = self._assignment.task.stop_step
            source = self._pages = StepPages(source, Schedule(job, bitmaps), last_step)
        loader = TrainerLoader(task_input, source, bitmaps, self._pool)
        trainer = loader.load_snapshot(self._store, snapshot_id) if snapshot_id else None
        return trainer or loader.load_origin(self._client, self._retry_request)

    def _read_dataset(self, dataset: Path | None, read: Callable[[], Result]) -> Result:
        def read_if_mounted() -> Result:
            was_absent = self._is_unmounted(dataset)
            try:
                return read()
            except InputError as error:
                if was_absent or self._is_unmounted(dataset):
                    raise UnavailableError(f"cannot read {dataset}: {error}") from error
                raise

        return self._retry_request(read_if_mounted)

    def _is_unmounted(self, dataset: Path | None) -> bool:
        return is_unmounted(
            dataset, was_read=self._has_read_dataset, was_found=self._is_coordinator_path
        )

    def _load_pages(self, trainer: LocalTrainer) -> None:
        if pages := self._pages:
            self._retry_request(lambda: pages.load_step(trainer.step + 1, trainer.cursor))

    def _retry_request(self, request: Callable[[], Result]) -> Result:
        result = retry_while_unavailable(request, self._record_problem)
        self._problem = None
        return result

    def _record_problem(self, problem: str) -> None:
        self._problem = problem
        if self._is_stopping:
            raise _StopRequestedError

    def _resize_pool(self, trainer: LocalTrainer) -> None:
        if (thread_count := self._get_thread_count()) != self._pool.thread_count:
            self._pool.close()
            self._pool = ThreadPool(thread_count)
            trainer.set_pool(self._pool)

    def _request_stop(self, *_: object) -> None:
        self._is_stopping = True

    def _send_heartbeats(self) -> None:
        while True:
            self._report()
            self._heartbeat_time_s = time.thread_time()
            time.sleep(HEARTBEAT_INTERVAL_S)

    def _exit_when_blocked(self, failure_timeout_s: float) -> None:
        """A call into a hung mount may never return. A long step, however, uses the processor."""
        used_s, blocked_count = 0.0, 0
        while blocked_count < BLOCKED_TIMEOUT_COUNT:
            time.sleep(failure_timeout_s)
            blocked_count += 1
            total_s = time.process_time() - time.thread_time() - self._heartbeat_time_s
            if total_s > used_s + MIN_PROCESSOR_TIME_S:
                used_s, blocked_count = total_s, 0
        _logger.error("restarting, because the runner is blocked")
        os._exit(0)  # its interval is assigned again, and no crash is counted

    def _report(self, **results: Any) -> None:
        self._send_report(
            TaskReport(self._assignment.task, self._matched_step, problem=self._problem, **results)
        )


def _compare_first_step(trainer: LocalTrainer, expected: LedgerEntry) -> Mismatch | None:
    digest = trainer.compute_weights_digest()
    actual = build_start_entry(trainer.job, expected if expected.step > 0 else None, digest)
    return _compare_entries(trainer, expected, actual)


def _compare_next_step(
    trainer: LocalTrainer,
    previous: LedgerEntry,
    expected: LedgerEntry,
    retry: Callable[[Callable[[], StepSummary]], StepSummary],
) -> Mismatch | None:
    try:
        summary = retry(trainer.run_step)
    except OverflowRefusal as error:
        message = f"step {expected.step} does not match the ledger: {error}"
        return Mismatch(expected.step, message, "")
    samples, digest = trainer.samples, trainer.compute_weights_digest()
    assert samples is not None
    actual = build_step_entry(trainer.job, previous, trainer.step, samples, summary, digest)
    return _compare_entries(trainer, expected, actual)


def _compare_entries(
    trainer: LocalTrainer, expected: LedgerEntry, actual: LedgerEntry
) -> Mismatch | None:
    if actual == expected:
        return None
    message = describe_mismatch(expected, actual, [item.name for item in trainer.layout.tensors])
    return Mismatch(expected.step, message, actual.chain_hash + actual.weights_hash)
