"""Saving beside training: when to save, and hashing and writing a snapshot in the background.

A save is published when the two fastest holders of each chunk have written it. A slower holder
finishes the write that it has begun, and skips those that were published while they were queued.
"""

import contextlib
import enum
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from exactring.cluster.protocol import MAX_SAVE_INTERVAL_S, DiskFailed, Published, Saved
from exactring.cluster.worker.cancellation import Cancellation, CancelledError
from exactring.cluster.worker.resources import Resources, Send
from exactring.numerics.held_state import HeldState
from exactring.storage.checkpoints.chunk_file import ChunkState
from exactring.storage.checkpoints.manifest import hash_chunk_state
from exactring.system import failpoints

MIN_INTERVAL_S = 0.25
COMPUTE_COST_FACTOR = 60  # saving takes about 1/60 of a worker's processor time
DISK_COST_FACTOR = 4  # and keeps the disk busy for at most a quarter of the time


class SaveFlags(enum.IntFlag):
    """A worker's input to the decision to save. The summary ORs the flags, so all decide alike."""

    BUSY = enum.auto()  # its last save is not published yet
    EARLY = enum.auto()  # another save would cost too much
    OVERDUE = enum.auto()
    HALT = enum.auto()
    END = enum.auto()  # end the generation without a save


def is_end_due(flags: SaveFlags) -> bool:
    """The end of a generation would abandon its unpublished save."""
    return SaveFlags.END in flags and SaveFlags.BUSY not in flags


def is_save_due(flags: SaveFlags) -> bool:
    return SaveFlags.BUSY not in flags and (
        SaveFlags.OVERDUE in flags or SaveFlags.EARLY not in flags
    )


@dataclass
class _Snapshot:
    report: Saved
    states: dict[int, memoryview]  # by chunk index; the write removes them one by one
    cost_s: float  # how long it has held up training, with background processor time
    is_published: bool = False
    is_writing: bool = False
    is_durable: bool = False


class Saver:
    """One generation's saves. At most one is unpublished, which bounds the disk space."""

    def __init__(
        self, resources: Resources, send: Send, cancellation: Cancellation, interval_s: float | None
    ) -> None:
        self._resources, self._send, self._cancellation = resources, send, cancellation
        self._fixed_interval_s = interval_s
        self._adaptive_interval_s = self._min_interval_s = MIN_INTERVAL_S
        self._snapshot: _Snapshot | None = None  # of the last save
        self._is_published = threading.Event()
        self._is_published.set()
        self.started_at_s = time.monotonic()  # of the last save
        self.published_started_at_s = 0.0  # of the last published save
        self._inherited_at_s = self.started_at_s  # the same, before this generation
        self.published_step = 0
        self.report: Saved | None = None  # of the last save, without its hashes
        self.requested_after_step: int | None = None  # of the last RequestSave
        self.verifies_shared_memory = False  # one worker suffices, since each save awaits all
        self._lock = threading.Lock()
        cancellation.add_callback(self._is_published.set)

    def continue_schedule(self, previous: "Saver") -> None:
        """Return the save flags that previous would have, until this generation's first save."""
        self._inherited_at_s = previous.published_started_at_s or previous._inherited_at_s
        self.started_at_s = self._inherited_at_s
        self._adaptive_interval_s = previous._adaptive_interval_s
        self._min_interval_s = previous._min_interval_s

    @property
    def awaits_publication(self) -> bool:
        """This worker has done its part of the last save."""
        snapshot = self._snapshot
        is_waiting = snapshot is not None and snapshot.is_durable and not snapshot.is_published
        return is_waiting and not self._cancellation.is_cancelled

    @property
    def has_unwritten_save(self) -> bool:
        """The last save's publication may wait for this worker."""
        return not (self._is_published.is_set() or self.awaits_publication)

    def get_save_flags(self) -> SaveFlags:
        elapsed_s, flags = time.monotonic() - self.started_at_s, SaveFlags(0)
        fixed_s = self._fixed_interval_s
        if not self._is_published.is_set():
            flags |= SaveFlags.BUSY
        adaptive_s = max(self._adaptive_interval_s, self._min_interval_s)
        if elapsed_s < (adaptive_s if fixed_s is None else fixed_s):
            flags |= SaveFlags.EARLY
        report, after_step = self.report, self.requested_after_step
        is_requested = after_step is not None and (report is None or report.step <= after_step)
        if elapsed_s >= (MAX_SAVE_INTERVAL_S if fixed_s is None else fixed_s) or is_requested:
            flags |= SaveFlags.OVERDUE
        return flags

    def receive_publication(self, message: Published) -> None:
        def delete_checkpoints() -> None:
            # A later generation may be recomputing, and so writing, an old step.
            if not self._cancellation.is_cancelled:
                with contextlib.suppress(OSError):
                    self._resources.history.delete_checkpoints(message.retention)

        self._min_interval_s = max(MIN_INTERVAL_S, message.min_save_interval_s)
        self._resources.save_thread.submit(delete_checkpoints)
        with self._lock:
            self._mark_published(message.step)

    def adopt_published_step(self, step: int) -> None:
        """The previous leader may have published the last save without saying so."""
        with self._lock:
            if self.report and self.report.step <= step and not self.report.is_last:
                self._mark_published(self.report.step)

    def wait_until_published(self) -> None:
        if not self._cancellation.is_cancelled:
            with self._resources.watchdog.declare_wait("publication"):
                self._is_published.wait()
        self._cancellation.raise_if_cancelled()

    def start_save(self, held_state: HeldState, report: Saved, check_time_s: float) -> None:
        """Copy the committed state, then hash it, write it and send report in the background.

        check_time_s is how long training has already stood still for this save.
        """
        self.wait_until_published()
        with self._lock:
            self._is_published.clear()
            self.report, self.started_at_s, self._snapshot = report, time.monotonic(), None
        chunks = held_state.chunk_indices.tolist()
        states: dict[int, memoryview] = {}

        def copy_chunk(position: int) -> None:
            states[chunks[position]] = held_state.export_chunk(chunks[position]).data

        self._resources.pool.run_tasks(copy_chunk, len(chunks))
        stall_s = check_time_s + time.monotonic() - self.started_at_s
        self._snapshot = snapshot = _Snapshot(report, states, stall_s)
        self._resources.hash_thread.submit(lambda: self._hash_snapshot(snapshot))

    def _mark_published(self, step: int) -> None:
        self.published_step, self.published_started_at_s = step, self.started_at_s
        if snapshot := self._snapshot:
            snapshot.is_published = True
            if not snapshot.is_writing:
                snapshot.states = {}
        self._is_published.set()

    def _hash_snapshot(self, snapshot: _Snapshot) -> None:
        """Report the hashes at once: they must not wait for the disk, nor for an earlier write."""
        keys, processor_time_s = [], time.thread_time()
        for chunk, state in sorted(snapshot.states.items()):
            if self._cancellation.is_cancelled:
                return
            keys.append((chunk, hash_chunk_state(state)))
            self._resources.watchdog.count_progress()
        state_hashes = b"".join(state_hash for _, state_hash in keys)
        snapshot.report = replace(snapshot.report, state_hashes=state_hashes)
        self._add_cost(snapshot, processor_time_s, 0.0)
        if self.verifies_shared_memory:
            self._resources.supervisor.verify_shared_memory()
        if keys:
            self._send(snapshot.report)
        self._resources.save_thread.submit(lambda: self._write_snapshot(snapshot, keys))

    def _write_snapshot(self, snapshot: _Snapshot, keys: list[tuple[int, bytes]]) -> None:
        with self._lock:
            if snapshot.is_published:
                return
            snapshot.is_writing = True
        started_at_s, processor_time_s = time.monotonic(), time.thread_time()
        try:
            with self._resources.watchdog.watch_operation() as operation:
                if keys:
                    self._write_chunks(snapshot, keys, operation)
        except CancelledError:
            return
        except OSError as error:
            # The step may have been deleted, after two newer saves or by a later generation.
            is_obsolete = snapshot.is_published or self._cancellation.is_cancelled
            if not (is_obsolete and isinstance(error, FileNotFoundError)):
                self._send(DiskFailed(error.strerror or repr(error), is_reply=False))
            return
        finally:
            snapshot.states = {}
        # A disk that the save did not wait for must not delay the next one either.
        disk_time_s = 0.0 if snapshot.is_published else time.monotonic() - started_at_s
        self._add_cost(snapshot, processor_time_s, disk_time_s)
        failpoints.hit("save.before_report")
        self._send(replace(snapshot.report, is_durable=True))
        snapshot.is_durable = True

    def _add_cost(self, snapshot: _Snapshot, processor_time_s: float, disk_time_s: float) -> None:
        """Charge snapshot this thread's time since processor_time_s, and update the interval."""
        thread_count = self._resources.pool.thread_count
        snapshot.cost_s += (time.thread_time() - processor_time_s) / thread_count
        self._adaptive_interval_s = max(
            COMPUTE_COST_FACTOR * snapshot.cost_s, DISK_COST_FACTOR * disk_time_s
        )

    def _write_chunks(
        self, snapshot: _Snapshot, keys: list[tuple[int, bytes]], operation: object
    ) -> None:
        store, step = self._resources.history.checkpoints, snapshot.report.step

        def list_missing_chunks() -> Iterator[ChunkState]:
            # After a restart the step is usually on this disk already. Reading it proves that.
            for key, stored in zip(keys, store.read_chunks(step, keys), strict=True):
                self._cancellation.raise_if_cancelled()
                self._resources.watchdog.record_progress(operation)
                state = snapshot.states.pop(key[0])
                if stored is None:
                    yield ChunkState(*key, state)

        store.write_chunks(step, list_missing_chunks())
