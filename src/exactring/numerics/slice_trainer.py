"""One worker's slice of a step: forward, backward, and gradient sums on demand."""

import functools
import threading
from collections.abc import Callable

import numpy as np

from exactring.errors import CorruptionError
from exactring.job.arrays import Batch, Bytes, Int64Array, SparseRows
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.kernels.buffers import allocate_arrays
from exactring.kernels.threads import ThreadPool
from exactring.numerics.checksummed_arrays import ChecksummedArrays
from exactring.numerics.model.checks.checked_rows import count_checked_rows
from exactring.numerics.model.checks.weight_sums import add_up_sums, list_sum_segments
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.model.early_blocks import WaitForUnits
from exactring.numerics.model.formats import describe_dropout
from exactring.numerics.model.forward import ALL_UNITS
from exactring.numerics.model.gradients.backward_sampler import BackwardSampler, KeptRows
from exactring.numerics.model.gradients.embedding_gradients import (
    NO_ROWS,
    EmbeddingGradients,
    merge_row_sums,
)
from exactring.numerics.model.gradients.weight_gradients import (
    GradientInputs,
    PackedOperands,
    compute_gradients,
    store_all_gradients,
)
from exactring.numerics.model.level_tables import build_entries
from exactring.numerics.model.micro_batch import ForwardRows, MicroBatch
from exactring.numerics.model.network import describe_network
from exactring.numerics.model.statistics import (
    BACKWARD_COUNT_INDEX,
    BACKWARD_DIGEST_INDEX,
    BALANCE_INDEX,
    EMBEDDING_TOTAL_INDEX,
    get_statistic_count,
)
from exactring.numerics.pilot.selection import ChosenRecords, ReadBatch, RecordSelector
from exactring.numerics.pilot.training import PilotTrainer
from exactring.numerics.row_checker import RowChecker
from exactring.numerics.sampling.step_samples import compute_index_digest

_ReadRows = Callable[[int, int], ForwardRows]  # from a start row to a stop row of the slice

_MICRO_BATCH_BYTES = 128 << 20  # of packed operands, per thread
_MICRO_BATCH_SIZE_RANGE = (256, 65_536)
_FULL_MICRO_BATCH_SHARE = 0.5  # of kept rows; any further forward pass would be a small one
_MICRO_BATCHES_PER_EMBEDDING_SUM = 16
_EMBEDDING_DELTA_BYTES = 256 << 20
# A layer with this many products per thread runs for about 15 ms, which repays a barrier.
_LAYERED_PRODUCT_COUNT = 1 << 32
_LAYERED_BYTES = 256 << 20  # of workspaces
_BALANCE_MASK = (1 << 32) - 1
_NO_SUMS = np.empty(0, np.int64)


class SliceTrainer:
    """Gradient sums are exact, so they depend on neither the micro-batches nor the threads."""

    def __init__(
        self,
        job: Job,
        layout: Layout,
        weights: ComputeWeights,
        pool: ThreadPool,
        micro_batch_size: int | None = None,
        is_layered: bool | None = None,
    ) -> None:
        """The last two arguments override choices by size; neither changes a result.

        If is_layered, start_slice leaves the hidden layers to run_layers, so that the upper
        layers' gradients can travel while the lower ones are computed.
        """
        self._pool, self._is_layered = pool, is_layered
        self.job, self.layout = job, layout
        # If set, a slice is one micro-batch, so that all its backward rows stay in operands.
        self.keeps_factors = False
        self.count_progress: Callable[[], None] = lambda: None  # called before each micro-batch
        self._sums_dense_gradients = True  # a checker needs only their checksum
        network = describe_network(job, layout, weights, describe_dropout(job))
        self._level_tables = network.level_tables
        self._checksummed_entries = ChecksummedArrays("level tables", self._level_tables.entries)
        first_sums = np.column_stack([network.layers[f"first_{n}_sum"] for n in ("column", "row")])
        self._weight_sums = (
            weights.chunk_sums,
            list_sum_segments(layout, first_sums),
            network.weight_sums,
        )
        is_sampled = bool(job.optimizer.backward_sampling)
        self._micro_batch = MicroBatch(job, layout, network, pool, takes_kept_rows=is_sampled)
        self._row_checker, self._weights = RowChecker(job, layout, network, pool), weights
        self._sampler = None
        if is_sampled:
            self._sampler = BackwardSampler(job, layout, network, pool)
        self._pilot = PilotTrainer(job, layout, pool, SliceTrainer) if layout.pilot else None
        smallest, largest = _MICRO_BATCH_SIZE_RANGE
        row_count = _MICRO_BATCH_BYTES * pool.thread_count // self._micro_batch.packed_bytes_per_row
        self._max_micro_batch_size = micro_batch_size or min(max(row_count, smallest), largest)
        self._dense_sums = _NO_SUMS  # of all micro-batches but the last
        self._has_dense_sums = False
        self._embeddings = EmbeddingGradients(layout, pool, 0)
        self._embedding_lock = threading.Lock()
        self._step = 0
        self._reset(sample_count=0)

    @functools.cached_property
    def check_trainer(self) -> "SliceTrainer":
        """A second workspace on the same weights, for the slice that this worker recomputes."""
        trainer = SliceTrainer(self.job, self.layout, self._weights, self._pool, is_layered=False)
        trainer.selector, trainer._sums_dense_gradients = self.selector, False
        trainer.count_progress = self.count_progress
        return trainer

    @functools.cached_property
    def selector(self) -> RecordSelector | None:
        """It exists under forward sampling. start_slice keeps its pilots current."""
        layout = self.layout
        return RecordSelector(self.job, layout, self._weights, self._pool) if layout.pilot else None

    @property
    def lowest_finished_layer(self) -> int:
        return self._micro_batch.lowest_layer

    @property
    def operands(self) -> PackedOperands:
        """The factors of the last micro-batch's finished layers, until the next slice."""
        return self._micro_batch.operands

    def start_slice(
        self,
        step: int,
        start: int,
        stop: int,
        read_batch: ReadBatch,
        wait_for_units: WaitForUnits = lambda _: ALL_UNITS,
        chosen: ChosenRecords | None = None,
        raise_if_aborted: Callable[[], None] = lambda: None,
    ) -> None:
        """Start the positions start to stop of a step's batch, as its weights become final.

        The previous slice's results stay valid until wait_for_units first returns, and its
        gradients and operands until that returns ALL_UNITS. Under forward sampling, chosen is the
        result of self.selector for these positions, if the caller has it already. raise_if_aborted
        is called before each pass over a micro-batch, so that a recovery waits for only one.
        """
        wait_for_units(0)
        if self.selector is None or self._pilot is None or start == stop:

            def read_rows(first_row: int, stop_row: int) -> ForwardRows:
                span = start + first_row, start + stop_row
                return ForwardRows(np.arange(*span), read_batch(*span))

            if self.selector:  # the next slices may have positions
                self.selector.load_pilots(step)
            self._start_rows(step, stop - start, read_rows, wait_for_units, raise_if_aborted)
            return
        packed_pilots = self.selector.load_pilots(step)
        chosen = chosen or self.selector.select_records(step, range(start, stop), read_batch)
        terms = self._pilot.compute_sums(step, packed_pilots, chosen, is_first_slice=start == 0)
        if self._sampler is None:
            terms[BACKWARD_COUNT_INDEX] = len(chosen.positions)
            terms.view(np.uint64)[BACKWARD_DIGEST_INDEX] = compute_index_digest(chosen.positions)
        self.start_records(step, chosen, wait_for_units, raise_if_aborted)
        self._micro_batch.pilot_sums[:] = self._pilot.sums
        self._statistics += terms

    def start_records(
        self,
        step: int,
        records: ChosenRecords,
        wait_for_units: WaitForUnits = lambda _: ALL_UNITS,
        raise_if_aborted: Callable[[], None] = lambda: None,
    ) -> None:
        """Like start_slice, for records at any positions, and without the pilot."""

        def read_rows(start: int, stop: int) -> ForwardRows:
            batch = Batch._make(array[start:stop] for array in records.batch)
            return ForwardRows(records.positions[start:stop], batch)

        self._start_rows(step, len(records.positions), read_rows, wait_for_units, raise_if_aborted)

    def run_layers(self, layer_index: int) -> None:
        """Finish the layers from layer_index up; this step reads their weights no more."""
        self._micro_batch.run_layers(layer_index)

    def describe_gradients(self, layer_index: int) -> GradientInputs:
        """Return the inputs of compute_gradients, for the chunks of layer_index and above."""
        self._check_layer_finished(layer_index)
        earlier_sums = self._dense_sums if self._has_dense_sums else _NO_SUMS
        return self._micro_batch.describe_gradients(earlier_sums)

    def compute_dense_gradients(self, chunk_indices: Int64Array, sums: Int64Array) -> None:
        """Overwrite sums with those chunks' gradient sums. Single-threaded and thread-safe."""
        layout = self.layout
        value_counts = layout.chunk_value_counts[: layout.dense_chunk_count][chunk_indices]
        if len(sums) != value_counts.sum():
            raise ValueError(
                f"the chunks have {value_counts.sum()} values, but sums has {len(sums)}"
            )
        for index, stop, count in zip(
            chunk_indices, value_counts.cumsum(), value_counts, strict=True
        ):
            tensor = layout.tensors[layout.chunks[index].tensor_index]
            gradients = self.describe_gradients(tensor.layer_index)
            compute_gradients(gradients, index, sums[stop - count : stop])

    def get_embedding_gradients(self) -> SparseRows:
        """Return the sums after run_layers(0). The next step overwrites the arrays.

        The first call computes them, so that work can overlap with the dense gradients.
        """
        self._check_layer_finished(0)
        with self._embedding_lock:
            self._sum_embedding_deltas(is_last=True)
        return self._embedding_sums

    def verify_embedding_gradients(self) -> None:
        """Raise CorruptionError if the result of get_embedding_gradients has changed since."""
        self._checksummed_sums.verify_checksums()

    def get_statistics(self) -> Int64Array:
        """Return the slice's statistics after run_layers(0); see model.statistics.

        Their gradient checksum lacks the embedding rows, which only the caller can number. Raises
        CorruptionError if a value of the slice has changed between its production and use.
        """
        self.get_embedding_gradients()
        self._checksummed_entries.verify_checksums()
        statistics = self._statistics + self._micro_batch.get_statistics()
        if balance := int(statistics[BALANCE_INDEX]) & _BALANCE_MASK:
            raise CorruptionError(f"the products, activations and deltas are off by {balance:#x}")
        statistics[BALANCE_INDEX] = 0
        expected = statistics[EMBEDDING_TOTAL_INDEX]
        if expected != self._embedding_total:
            raise CorruptionError(
                f"the embedding gradients add up to {self._embedding_total}, expected {expected}"
            )
        return statistics

    def select_checked_rows(self) -> Bytes:
        """Return the inputs and the digests of a few of each thread's rows that ran backward.

        Call it after run_layers(0), and before the embedding rows change.
        """
        self._check_layer_finished(0)
        rows = self._select_micro_batch_rows()
        return np.concatenate([*self._checked_rows, rows]) if self._checked_rows else rows

    def check_rows(self, records: Bytes) -> list[int]:
        """Recompute any worker's select_checked_rows; return the positions whose results differ.

        Call it after run_layers(0) of the same step, and before the dense weights change. It may
        run beside the computation of the gradients.
        """
        self._check_layer_finished(0)
        self._weights.verify_vector_checksum()
        return self._row_checker.find_mismatches(self._step, records)

    def _select_micro_batch_rows(self) -> Bytes:
        samples_per_thread = self._sample_count // self._pool.thread_count
        return self._micro_batch.select_checked_rows(count_checked_rows(samples_per_thread))

    def _reset(self, sample_count: int) -> None:
        self._sample_count, self._micro_batch_size = sample_count, self._max_micro_batch_size
        if self.keeps_factors and self._sampler is None:
            self._micro_batch_size = max(self._micro_batch_size, sample_count)
        if not sample_count:
            self._micro_batch.clear_gradients()
        self._checked_rows: list[Bytes] = []  # of all micro-batches but the last
        self._statistics = np.zeros(get_statistic_count(self.layout), np.int64)
        self._embedding_sums, self._embedding_total = NO_ROWS, 0
        self._checksummed_sums = ChecksummedArrays("embedding gradients")
        self._unsummed_count = 0  # samples whose embedding deltas are not in _embedding_sums

    def _start_rows(
        self,
        step: int,
        row_count: int,
        read_source_rows: _ReadRows,
        wait_for_units: WaitForUnits,
        raise_if_aborted: Callable[[], None],
    ) -> None:
        def read_rows(start: int, stop: int) -> ForwardRows:
            raise_if_aborted()
            self.count_progress()
            return read_source_rows(start, stop)

        def prepare_units(unit_count: int) -> int:
            stop_unit = wait_for_units(unit_count)
            add_up_sums(*self._weight_sums)  # those of an unfinished layer are not used
            return stop_unit

        stop_unit = wait_for_units(0)
        while stop_unit != ALL_UNITS and not (self._sampler and row_count):
            stop_unit = wait_for_units(stop_unit)
        self._reset(row_count)
        self._step = step
        if self._level_tables.width:  # also for an empty slice, since check_rows needs them
            build_entries(self._level_tables)
            self._checksummed_entries.update_checksums()
        if self._sampler is not None and row_count:
            self._start_sampled_rows(
                step, range(row_count), read_rows, prepare_units, raise_if_aborted
            )
            return
        self._has_dense_sums = False
        add_up_sums(*self._weight_sums)
        count = -(-row_count // self._micro_batch_size)
        for index in range(count):
            rows = read_rows(row_count * index // count, row_count * (index + 1) // count)
            self._start_micro_batch(step, rows, is_last=index == count - 1)
            if index < count - 1:
                raise_if_aborted()
                self._accumulate_micro_batch()

    def _start_sampled_rows(
        self,
        step: int,
        rows: range,
        read_rows: _ReadRows,
        wait_for_units: WaitForUnits,
        raise_if_aborted: Callable[[], None],
    ) -> None:
        """Run forward until the kept rows fill most of a micro-batch, and then backward."""
        sampler, capacity = self._sampler, min(len(rows), self._micro_batch_size)
        assert sampler is not None
        while rows:
            sampler.clear_rows(capacity)
            while rows:
                if sampler.row_count > capacity * _FULL_MICRO_BATCH_SHARE:
                    if not self.keeps_factors:
                        break
                    capacity = sampler.row_count + min(len(rows), capacity)
                    sampler.reserve_rows(capacity)
                part_count = -(-len(rows) // (capacity - sampler.row_count))
                part = rows[: -(-len(rows) // part_count)]
                sampler.run_forward(step, *read_rows(part.start, part.stop), wait_for_units)
                self._has_dense_sums &= part.start != 0
                rows = rows[len(part) :]
            self._statistics += sampler.get_statistics()
            raise_if_aborted()
            if sampler.row_count:
                self._start_micro_batch(step, sampler.get_rows(), is_last=not rows)
                if rows:
                    raise_if_aborted()
                    self._accumulate_micro_batch()
            else:
                self._micro_batch.clear_gradients()

    def _start_micro_batch(self, step: int, rows: ForwardRows | KeptRows, is_last: bool) -> None:
        first_sample = self._reserve_embedding_deltas(len(rows.positions))
        is_layered = is_last and self._should_run_layered(len(rows.positions))
        self._micro_batch.start(step, rows, self._embeddings.deltas, first_sample, is_layered)

    def _should_run_layered(self, sample_count: int) -> bool:
        if self._is_layered is not None:
            return self._is_layered
        layer_size = self.layout.dense_parameter_count // (self.layout.layer_count - 1)
        fits = sample_count * self._micro_batch.workspace_bytes_per_row <= _LAYERED_BYTES
        return (
            fits and sample_count * layer_size >= _LAYERED_PRODUCT_COUNT * self._pool.thread_count
        )

    def _check_layer_finished(self, layer_index: int) -> None:
        if layer_index < self._micro_batch.lowest_layer:
            raise RuntimeError(f"run_layers has not reached layer {layer_index}")

    def _accumulate_micro_batch(self) -> None:
        self._micro_batch.pilot_sums.fill(0)
        self._statistics += self._micro_batch.get_statistics()
        if not self._sums_dense_gradients:
            return
        if len(self._dense_sums) == 0:
            [self._dense_sums] = allocate_arrays([((self.layout.dense_parameter_count,), np.int64)])
        store_all_gradients(
            self._pool.get_thread_state_address(), self.describe_gradients(0), self._dense_sums
        )
        self._checked_rows.append(self._select_micro_batch_rows())
        self._has_dense_sums = True

    def _reserve_embedding_deltas(self, sample_count: int) -> int:
        """Return the first of sample_count free rows of the embedding deltas."""
        if len(self.layout.embedding_widths) == 0:
            return 0
        row_count = _EMBEDDING_DELTA_BYTES // self._embeddings.bytes_per_sample
        size = max(self._micro_batch_size, sample_count)
        limit = min(max(row_count, size), _MICRO_BATCHES_PER_EMBEDDING_SUM * size)
        capacity = min(self._sample_count, limit)
        if self._embeddings.sample_capacity < capacity:
            capacity += capacity // 8 if self._embeddings.sample_capacity else 0
            self._embeddings = EmbeddingGradients(self.layout, self._pool, min(capacity, limit))
        if self._unsummed_count + sample_count > limit:
            self._sum_embedding_deltas(is_last=False)
        self._unsummed_count += sample_count
        return self._unsummed_count - sample_count

    def _sum_embedding_deltas(self, is_last: bool) -> None:
        if self._unsummed_count == 0:
            return
        sums = self._embeddings.sum_deltas(self._unsummed_count)
        if not is_last or len(self._embedding_sums.rows):
            self.verify_embedding_gradients()
            sums = merge_row_sums(self.layout, [self._embedding_sums, sums])
        self._checksummed_sums = ChecksummedArrays("embedding gradients", *sums)
        key_checksum, total = self._embeddings.compute_checksums(self._unsummed_count, sums)
        self._statistics[BALANCE_INDEX:] -= key_checksum
        self._embedding_total = total
        self._embedding_sums, self._unsummed_count = sums, 0
