"""The training step in one process, without ring, checkpoints or ledger."""

import threading
from collections.abc import Callable, Mapping

import numpy as np

from exactring.datasets.source import RecordSource
from exactring.errors import OverflowRefusal
from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.job.layout import CHUNK_VALUE_COUNT, Layout
from exactring.job.spec import Job
from exactring.kernels.threads import ThreadPool
from exactring.numerics.held_state import HeldState
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.model.gradients.weight_gradients import store_all_gradients
from exactring.numerics.sampling.schedule import Schedule
from exactring.numerics.sampling.step_samples import StepSamples
from exactring.numerics.slice_trainer import SliceTrainer
from exactring.numerics.step_summary import StepSummary, summarize_step
from exactring.numerics.weights_hash import WeightsDigest, combine_digests

_SMALL_PARAMETER_COUNT = 1 << 18  # up to here, Python calls for each chunk cost more than kernels


class LocalTrainer:
    """Holds the whole state, and computes the same weights as a cluster of any size."""

    def __init__(
        self,
        job: Job,
        source: RecordSource,
        pool: ThreadPool,
        read_initial_master: Callable[[int], Int32Array] | None = None,
        *,
        bitmaps: Mapping[str, Bytes] | None = None,
        position: tuple[int, int] | None = None,
    ) -> None:
        """Start at step 0. For a warm start, read_initial_master returns a chunk's weights.

        With position, a step and its data cursor, the caller must pass every chunk to load_chunk.
        """
        is_warm_start = job.model.warm_start_hash is not None and position is None
        if (read_initial_master is not None) != is_warm_start:
            raise ValueError("read_initial_master is required exactly if the job has a warm start")
        self.job, self.layout = job, Layout(job)
        self.step, self.cursor = position or (0, 0)
        self.samples: StepSamples | None = None  # of the last run_step
        self.weights = ComputeWeights(self.layout)
        self.held_state = HeldState(job, self.layout)
        self._source, self._pool, self._schedule = source, pool, Schedule(job, bitmaps)
        self._trainer = SliceTrainer(job, self.layout, self.weights, pool)
        self._chunk_indices = np.arange(self.layout.chunk_count)
        self._dense_indices = self._chunk_indices[: self.layout.dense_chunk_count]
        self._thread_buffers = threading.local()
        byte_counts = self.layout.chunk_compute_byte_counts[: self.layout.dense_chunk_count]
        self._difference_starts = np.cumsum([0, *byte_counts])
        self._differences: Bytes = np.empty(self._difference_starts[-1], np.uint8)

        def initialize_chunk(index: int) -> None:
            master = None if read_initial_master is None else read_initial_master(index)
            self.held_state.initialize_chunk(index, master)
            self._set_compute_weights(index)

        self.held_state.set_chunks(self._chunk_indices)
        if position is None:
            pool.run_tasks(initialize_chunk, self.layout.chunk_count)

    def load_chunk(self, chunk_index: int, state: bytes | memoryview) -> None:
        """Set a chunk's weights and moments. Calls for distinct chunks may run concurrently."""
        self.held_state.load_chunk(chunk_index, state)
        self._set_compute_weights(chunk_index)

    def set_pool(self, pool: ThreadPool) -> None:
        """Run the following steps on pool."""
        self._pool, self._trainer = pool, SliceTrainer(self.job, self.layout, self.weights, pool)

    def run_step(self) -> StepSummary:
        """Apply the next step, or raise OverflowRefusal and keep the state of the step before."""
        step, threads = self.step + 1, self._pool.get_thread_state_address()
        samples = self._schedule.select_samples(step, self.cursor)
        self._trainer.start_slice(
            step,
            0,
            samples.sample_count,
            lambda start, stop: self._source.read_batch(samples.get_indices(start, stop), threads),
        )
        self._trainer.run_layers(0)
        try:
            self._update_dense_chunks(step)
            row_totals = self._trainer.get_embedding_gradients()
            row_differences = self.held_state.apply_sparse(step, row_totals, True, threads)
            update_counts = self.held_state.get_pending_counts(self._chunk_indices)
            statistics = self._trainer.get_statistics()
            summary = summarize_step(self.job, self.layout, step, statistics, update_counts)
            if summary.overflow is not None:
                raise OverflowRefusal(summary.overflow)
        except BaseException:
            self.held_state.rollback()
            raise
        assert row_differences is not None
        self.held_state.commit()
        self.weights.add_dense_differences(self._dense_indices, self._differences)
        self.weights.add_embedding_differences(row_differences)
        self.step, self.cursor, self.samples = step, samples.next_cursor, samples
        return summary

    def compute_weights_digest(self) -> WeightsDigest:
        """Return the weights hash after self.step."""
        threads = self._pool.get_thread_state_address()
        digests = self.held_state.hash_chunks(self._chunk_indices, threads)
        return combine_digests(self.layout, digests)

    def _set_compute_weights(self, chunk_index: int) -> None:
        indices = self._chunk_indices[chunk_index : chunk_index + 1]
        self.weights.set_chunks(indices, self.held_state.get_compute_bytes(indices))

    def _update_dense_chunks(self, step: int) -> None:
        value_count = self.layout.dense_parameter_count
        if value_count > _SMALL_PARAMETER_COUNT:
            chunk_count = len(self._dense_indices)
            self._pool.run_tasks(lambda index: self._update_dense_chunk(step, index), chunk_count)
            return
        totals = np.empty(value_count, np.int64)
        store_all_gradients(
            self._pool.get_thread_state_address(), self._trainer.describe_gradients(0), totals
        )
        self.held_state.apply_dense(step, self._dense_indices, totals, self._differences)

    def _update_dense_chunk(self, step: int, chunk_index: int) -> None:
        if not hasattr(self._thread_buffers, "totals"):
            self._thread_buffers.totals = np.empty(CHUNK_VALUE_COUNT, np.int64)
        totals: Int64Array = self._thread_buffers.totals
        totals = totals[: self.layout.chunk_value_counts[chunk_index]]
        indices = self._chunk_indices[chunk_index : chunk_index + 1]
        start, stop = self._difference_starts[chunk_index : chunk_index + 2]
        self._trainer.compute_dense_gradients(indices, totals)
        self.held_state.apply_dense(step, indices, totals, self._differences[start:stop])
