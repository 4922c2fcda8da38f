"""Reading a worker's slices ahead, running one forward, and accounting for its records."""

import hashlib
import time
from concurrent.futures import Future

import numpy as np

from exactring import failpoints
from exactring.cluster.worker.engine import Engine
from exactring.cluster.worker.resources import Resources
from exactring.job.arrays import Batch, Int64Array
from exactring.job.layout import Layout
from exactring.numerics.checksummed_arrays import ChecksummedArrays
from exactring.numerics.sampling.schedule import compute_index_digest
from exactring.step.row_requests import RowRequest, renumber_categories

# A slow disk is not a stuck one, so the watchdog sees progress at least this often.
_RECORDS_PER_READ_AND_THREAD = 256
_MAX_PREFETCHED_COUNT = 65_536


class SlicePass:
    def __init__(
        self,
        engine: Engine,
        resources: Resources,
        step: int,
        cursor: int,
        positions: range,
        is_own: bool = True,
    ) -> None:
        """Select the batch positions of step. cursor is that of the step before.

        is_own is false for another worker's slice, after which this worker reads no further.
        """
        self._engine, self._resources, self._step = engine, resources, step
        self.positions = positions
        self.samples = engine.schedule.select_samples(step, cursor)
        with resources.watchdog.declare_wait("pages"):
            self._source = engine.open_slice(step, cursor, positions, is_own)
        self._indices = self.samples.get_indices(positions.start, positions.stop)
        self._prefetched: Batch | None = None
        self._checksummed_prefetch = self._checksummed_batch = ChecksummedArrays("records")
        self._checksummed_sums = ChecksummedArrays("embedding gradients")
        self._read_indices = [self._indices[:0]]
        self.forward_time_s = 0.0
        self.is_started = False
        self.row_request: RowRequest | None = None

    def prefetch_records(self) -> None:
        """Read the first records, on any thread. It does not use the trainer."""
        if self.positions:
            self._prefetched = self._read_records(self.positions[:_MAX_PREFETCHED_COUNT])
            self._checksummed_prefetch = ChecksummedArrays("records", *self._prefetched)

    def build_row_request(self, layout: Layout) -> None:
        """Like prefetch_records, but read all, and set row_request to their embedding rows."""
        if self.positions:
            batch = self._read_records(self.positions)
            self._prefetched, self.row_request = renumber_categories(layout, batch)
            self._checksummed_prefetch = ChecksummedArrays(
                "records", *self._prefetched, *self.row_request
            )

    def start_slice(self) -> None:
        started_at_s, positions = time.monotonic(), self.positions
        self.is_started = True
        self._engine.trainer.start_slice(
            self._step, positions.start, positions.stop, self._read_batch
        )
        self.forward_time_s = time.monotonic() - started_at_s

    def compute_digest(self) -> int:
        """Run the slice through all layers, and return 64 bits that depend on all its results."""
        started_at_s, trainer = time.monotonic(), self._engine.trainer
        self.start_slice()
        trainer.run_layers(0)
        # Until the exchange takes their checksum, which it otherwise does at once.
        self._checksummed_sums = ChecksummedArrays(
            "embedding gradients", *trainer.get_embedding_gradients()
        )
        self.verify_checksums()
        digest = hashlib.sha256(trainer.get_statistics().tobytes()).digest()
        self.forward_time_s = time.monotonic() - started_at_s
        return int.from_bytes(digest[:8], "little", signed=True)

    def verify_checksums(self) -> None:
        """After the backward pass, raise CorruptionError if a checksummed array has changed."""
        self._checksummed_prefetch.verify_checksums()
        self._checksummed_batch.verify_checksums()
        self._checksummed_sums.verify_checksums()

    def summarize_reads(self) -> tuple[int, int]:
        """Return the count and the digest of the indices that the trainer really asked for."""
        indices = np.concatenate(self._read_indices)
        return len(indices), compute_index_digest(indices)

    def _read_batch(self, start: int, stop: int) -> Batch:
        self._read_indices.append(self._get_indices(range(start, stop)))
        rows = slice(start - self.positions.start, stop - self.positions.start)
        if self._prefetched is not None and rows.stop <= len(self._prefetched.labels):
            return Batch._make(array[rows] for array in self._prefetched)
        self._checksummed_batch.verify_checksums()  # the trainer has finished with the previous one
        batch = self._read_records(range(start, stop))
        self._checksummed_batch = ChecksummedArrays("records", *batch)
        return batch

    def _read_records(self, positions: range) -> Batch:
        source, pool, indices = (
            self._source,
            self._resources.pool,
            self._get_indices(positions),
        )
        assert source is not None
        parts, size = [], _RECORDS_PER_READ_AND_THREAD * pool.thread_count
        for start in range(0, len(indices), size):
            with self._resources.watchdog.watch_operation():
                failpoints.hit("data.read")
                parts.append(
                    source.read_batch(
                        indices[start : start + size], pool.get_thread_state_address()
                    )
                )
            self._resources.watchdog.count_progress()
        return (
            parts[0]
            if len(parts) == 1
            else Batch._make(map(np.concatenate, zip(*parts, strict=True)))
        )

    def _get_indices(self, positions: range) -> Int64Array:
        start = positions.start - self.positions.start
        return self._indices[start : start + len(positions)]


class SliceQueue:
    """The slices of consecutive steps. Each gets the value of positions at its first mention.

    All computing workers must therefore mention a step first at the same point of the same step.
    """

    def __init__(
        self,
        engine: Engine,
        resources: Resources,
        layout: Layout,
        positions: range,
        fetches_rows: bool,
    ) -> None:
        self._engine, self._resources, self._layout = engine, resources, layout
        self._fetches_rows = fetches_rows
        self.positions = positions
        self._slices: dict[int, SlicePass] = {}
        self._prefetches: dict[int, Future[SlicePass]] = {}

    def get_slice(self, step: int, cursor: int) -> SlicePass:
        """Return the slice of step. cursor is the data cursor after the step before."""
        if step in self._prefetches:
            self._slices[step] = self._prefetches.pop(step).result()
        elif step not in self._slices:
            self._slices[step] = self._read_slice(step, cursor, self.positions, is_ahead=False)
        return self._slices[step]

    def prefetch_slice(self, step: int, cursor: int) -> None:
        """Start reading the slice of step on another thread."""
        positions = self.positions
        self._prefetches[step] = self._resources.pool.start_task(
            lambda: self._read_slice(step, cursor, positions, is_ahead=True)
        )

    def read_other_slice(self, step: int, cursor: int, positions: range) -> SlicePass:
        """Return another worker's slice, which this queue does not keep."""
        return self._read_slice(step, cursor, positions, is_ahead=False, is_own=False)

    def forget_slice(self, step: int) -> None:
        del self._slices[step]

    def _read_slice(
        self, step: int, cursor: int, positions: range, is_ahead: bool, is_own: bool = True
    ) -> SlicePass:
        slice_pass = SlicePass(self._engine, self._resources, step, cursor, positions, is_own)
        if self._fetches_rows:
            slice_pass.build_row_request(self._layout)
        elif is_ahead:
            slice_pass.prefetch_records()
        return slice_pass
