"""Saving beside training: when to save, and writing a snapshot on the save thread."""

import enum
import threading
import time
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from exactring import failpoints
from exactring.checkpoint.chunk_file import ChunkState
from exactring.checkpoint.manifest import hash_chunk_state
from exactring.cluster.protocol import DiskFailed, Saved
from exactring.cluster.worker.cancellation import Cancellation, CancelledError
from exactring.cluster.worker.resources import Resources, Send
from exactring.job.arrays import Int64Array
from exactring.numerics.held_state import HeldState

MIN_INTERVAL_S = 0.25
MAX_INTERVAL_S = 30.0
COMPUTE_COST_FACTOR = 60  # saving takes about 1/60 of a worker's processor time
DISK_COST_FACTOR = 4  # and keeps the disk busy for at most a quarter of the time


class Vote(enum.IntFlag):
    """A worker's say in whether a step is saved. Votes ride the ring, so all decide alike."""

    BUSY = enum.auto()  # its last save is not published yet
    EARLY = enum.auto()  # another save would cost too much
    OVERDUE = enum.auto()
    HALT = enum.auto()


def combine_votes(votes: Int64Array) -> Vote:
    return Vote(int(np.bitwise_or.reduce(votes)))


def is_save_due(votes: Vote) -> bool:
    return Vote.BUSY not in votes and (Vote.OVERDUE in votes or Vote.EARLY not in votes)


class Saver:
    """One generation's saves. At most one is unpublished, which bounds the disk space."""

    def __init__(
        self, resources: Resources, send: Send, cancellation: Cancellation, interval_s: float | None
    ) -> None:
        self._resources, self._send, self._cancellation = resources, send, cancellation
        self._fixed_interval_s = interval_s
        self._adaptive_interval_s = MIN_INTERVAL_S
        self._is_published = threading.Event()
        self._is_published.set()
        self.started_at_s = time.monotonic()  # of the last save
        self.published_started_at_s = 0.0  # of the last published save
        self.published_step = 0
        self.report: Saved | None = None  # of the last save, without its hashes
        self._lock = threading.Lock()
        cancellation.add_callback(self._is_published.set)

    def cast_vote(self) -> Vote:
        elapsed_s, vote = time.monotonic() - self.started_at_s, Vote(0)
        fixed_s = self._fixed_interval_s
        if not self._is_published.is_set():
            vote |= Vote.BUSY
        if elapsed_s < (self._adaptive_interval_s if fixed_s is None else fixed_s):
            vote |= Vote.EARLY
        if elapsed_s >= (MAX_INTERVAL_S if fixed_s is None else fixed_s):
            vote |= Vote.OVERDUE
        return vote

    def mark_published(self, step: int) -> None:
        self.published_step, self.published_started_at_s = step, self.started_at_s
        self._is_published.set()

    def adopt_published_step(self, step: int) -> None:
        """The previous leader may have published the last save without saying so."""
        with self._lock:
            if self.report and self.report.step <= step and not self.report.is_last:
                self.mark_published(self.report.step)

    def wait_until_published(self) -> None:
        if not self._cancellation.is_cancelled:
            self._is_published.wait()
        self._cancellation.raise_if_cancelled()

    def start_save(self, held_state: HeldState, report: Saved, check_time_s: float) -> None:
        """Copy the committed state, then write it and send report in the background.

        check_time_s is how long training has already stood still for this save.
        """
        self.wait_until_published()
        with self._lock:
            self._is_published.clear()
            self.report, self.started_at_s = report, time.monotonic()
        chunks = held_state.chunk_indices.tolist()
        snapshot: dict[int, memoryview] = {}

        def copy_chunk(position: int) -> None:
            snapshot[chunks[position]] = held_state.export_chunk(chunks[position]).data

        self._resources.pool.run_tasks(copy_chunk, len(chunks))
        stall_s = check_time_s + time.monotonic() - self.started_at_s
        self._resources.save_thread.submit(lambda: self._save(snapshot, report, stall_s))

    def _save(self, snapshot: dict[int, memoryview], report: Saved, stall_s: float) -> None:
        started_at_s, processor_time_s = time.monotonic(), time.thread_time()
        try:
            with self._resources.watchdog.watch_operation() as operation:
                state_hashes = self._write_snapshot(snapshot, report.step, operation)
        except CancelledError:
            return
        except OSError as error:
            self._send(DiskFailed(error.strerror or repr(error), is_reply=False))
            return
        thread_count = self._resources.pool.thread_count
        cost_s = stall_s + (time.thread_time() - processor_time_s) / thread_count
        disk_time_s = time.monotonic() - started_at_s
        self._adaptive_interval_s = max(
            MIN_INTERVAL_S, COMPUTE_COST_FACTOR * cost_s, DISK_COST_FACTOR * disk_time_s
        )
        failpoints.hit("save.before_report")
        self._send(replace(report, state_hashes=state_hashes))

    def _write_snapshot(
        self, snapshot: dict[int, memoryview], step: int, operation: object
    ) -> bytes:
        store, keys = self._resources.history.checkpoints, []

        def check_progress() -> None:
            self._cancellation.raise_if_cancelled()
            self._resources.watchdog.record_progress(operation)

        for chunk in sorted(snapshot):
            check_progress()
            keys.append((chunk, hash_chunk_state(snapshot[chunk])))

        def list_missing_chunks() -> Iterator[ChunkState]:
            # After a restart the step is usually on this disk already. Reading it proves that.
            for key, stored in zip(keys, store.read_chunks(step, keys), strict=True):
                check_progress()
                state = snapshot.pop(key[0])
                if stored is None:
                    yield ChunkState(*key, state)

        store.write_chunks(step, list_missing_chunks())
        return b"".join(state_hash for _, state_hash in keys)
