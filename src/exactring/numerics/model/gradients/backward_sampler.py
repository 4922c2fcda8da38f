"""The forward pass under backward sampling: it copies the kept rows into one compact store.

The backward pass and the weight-gradient GEMMs then run on full blocks of kept rows alone.
"""

from typing import NamedTuple

import numpy as np
from numba import types
from numpy.typing import NDArray

from exactring.job.arrays import Batch, Bytes, Int8Array, Int32Array, Int64Array
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.kernels.buffers import allocate_arrays, round_up
from exactring.kernels.gemm import PANEL_WIDTH, TILE_ROWS
from exactring.kernels.ir.memory import copy_bytes, fetch_and_add, get_address
from exactring.kernels.jit import compile_kernel, helper_kernel
from exactring.kernels.parallel import divide_up, parallel_kernel
from exactring.kernels.random import Stream, derive_signed_key
from exactring.kernels.signatures import (
    BATCH_TYPES,
    Bytes2D,
    Bytes3D,
    Bytes4D,
    Int8s2D,
    Int32s1D,
    Int32s2D,
    Int64s1D,
    Int64s2D,
    Integer,
    describe_tuple,
)
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.checks.block_checksums import sum_layer_inputs, sum_samples
from exactring.numerics.model.early_blocks import EarlyBlocks, WaitForUnits
from exactring.numerics.model.forward import (
    ALL_UNITS,
    build_category_error,
    check_batch_shapes,
    run_forward_units,
)
from exactring.numerics.model.gradients.keep_probability import sample_errors
from exactring.numerics.model.network import (
    NETWORK_TYPE,
    Network,
    find_block_starts,
    get_input_width,
)
from exactring.numerics.model.output_layer import compute_errors, view_target_bytes
from exactring.numerics.model.statistics import (
    BACKWARD_COUNT_INDEX,
    BACKWARD_DIGEST_INDEX,
    BALANCE_INDEX,
    TRACE_COLUMN_COUNT,
    TRACE_DIGEST,
    TRACE_FORWARD_THREAD,
    get_statistic_count,
)
from exactring.numerics.sampling.step_samples import compute_index_digest

_NEXT_BLOCK, _FAILURE_COUNT, _KEPT_COUNT = range(3)


class KeptRows(NamedTuple):
    """All that the backward pass needs of each kept sample, in no particular order."""

    positions: Int64s1D
    errors: Int32s2D  # divided by the keep probability
    traces: Int64s2D
    levels: Int8s2D
    categories: Int32s2D
    labels: Bytes2D  # these two only for recomputation
    sample_weights: Int32s1D
    activations: Bytes3D  # [layer, row, column]: the layer's input; the last row stays zero


class _ForwardRun(NamedTuple):
    positions: Int64s1D
    dropout_key: Integer  # the step's keys, as signed numbers
    sampling_key: Integer
    block_starts: Int64s1D  # and the last stop
    counters: Int64s1D
    activations: Bytes4D  # these two have an entry for each thread
    statistics: Int64s2D
    early_activations: Bytes4D  # by block, for the first blocks
    early_unit_count: Integer  # the units that those blocks have computed already


class BackwardSampler:
    """Collects the kept rows of any number of forward passes."""

    def __init__(self, job: Job, layout: Layout, network: Network, pool: ThreadPool) -> None:
        self._seed, self._network, self._pool = job.seed, network, pool
        self._activations = np.empty((0, 0, 0, 0), np.uint8)
        statistics_shape = pool.thread_count, get_statistic_count(layout)
        self._statistics = np.zeros(statistics_shape, np.int64)
        self._early_blocks = EarlyBlocks(layout, network, pool)
        self._allocate_rows(0)
        self.row_count = 0

    def clear_rows(self, capacity: int) -> None:
        """Discard the kept rows and the statistics, and make room for capacity rows."""
        self._statistics.fill(0)
        self.row_count = 0
        self.reserve_rows(capacity)

    def reserve_rows(self, capacity: int) -> None:
        """Make room for capacity rows, the kept ones included."""
        if capacity > (previous := len(self._rows.positions)):
            rows, count = self._rows, self.row_count
            # A slice that has grown once follows measured speeds, and will grow again.
            self._allocate_rows(capacity + (capacity // 8 if previous else 0))
            for target, source in zip(self._rows[:-1], rows[:-1], strict=True):
                np.asarray(target)[:count] = np.asarray(source)[:count]
            self._rows.activations[:, :count] = rows.activations[:, :count]

    def run_forward(
        self, step: int, positions: Int64Array, batch: Batch, wait_for_units: WaitForUnits
    ) -> None:
        """Run batch forward, and append its kept rows. There must be room for all its rows."""
        network, batch = self._network, view_target_bytes(batch)
        check_batch_shapes(network, batch, len(positions))
        assert self.row_count + len(positions) <= len(self._rows.positions)
        block_starts = find_block_starts(network, len(positions), self._pool.thread_count)
        thread_count = min(self._pool.thread_count, len(block_starts) - 1)
        self._reserve_activations(thread_count, int(np.diff(block_starts).max()))
        dropout_key = derive_signed_key(self._seed, Stream.DROPOUT, step)
        early = self._early_blocks.run_arrived_units(
            wait_for_units, dropout_key, positions, block_starts, batch
        )
        self._statistics[0] += early.statistics.sum(axis=0)
        run = _ForwardRun(
            positions=positions,
            dropout_key=dropout_key,
            sampling_key=derive_signed_key(self._seed, Stream.BACKWARD_SAMPLING, step),
            block_starts=block_starts,
            counters=np.array([0, 0, self.row_count], np.int64),
            activations=self._activations[:thread_count],
            statistics=self._statistics,
            early_activations=early.activations,
            early_unit_count=early.unit_count,
        )
        _run_blocks(self._pool.get_thread_state_address(), network, run, self._rows, *batch)
        if run.counters[_FAILURE_COUNT]:
            raise build_category_error(network)
        self.row_count = int(run.counters[_KEPT_COUNT])

    def get_rows(self) -> KeptRows:
        """Return the kept rows, valid until clear_rows."""
        arrays = [array[: self.row_count] for array in self._rows[:-1]]
        return KeptRows._make([*arrays, self._rows.activations])

    def get_statistics(self) -> Int64Array:
        """Return the statistics of the forward passes since clear_rows."""
        totals: Int64Array = self._statistics.sum(axis=0)
        totals[BACKWARD_COUNT_INDEX] = self.row_count
        digest = compute_index_digest(self._rows.positions[: self.row_count])
        totals.view(np.uint64)[BACKWARD_DIGEST_INDEX] = digest
        return totals

    def _allocate_rows(self, capacity: int) -> None:
        """Only the pages of rows that are really kept become resident."""
        network = self._network
        self._rows = KeptRows._make(
            allocate_arrays(
                [
                    ((capacity,), np.int64),
                    ((capacity, network.target_count), np.int32),
                    ((capacity, TRACE_COLUMN_COUNT), np.int64),
                    ((capacity, network.numeric_column_count), np.int8),
                    ((capacity, len(network.table_widths)), np.int32),
                    ((capacity, network.target_byte_count), np.uint8),
                    ((capacity,), np.int32),
                    ((len(network.layers) + 1, capacity + 1, network.row_stride), np.uint8),
                ]
            )
        )

    def _reserve_activations(self, thread_count: int, row_count: int) -> None:
        network, (held_thread_count, _, held_row_count, _) = self._network, self._activations.shape
        if thread_count > held_thread_count or row_count > held_row_count:
            row_count = round_up(max(row_count, held_row_count), TILE_ROWS)
            shape = len(network.layers) + 1, row_count, network.row_stride
            count = max(thread_count, held_thread_count)
            [self._activations] = allocate_arrays([((count, *shape), np.uint8)])


@helper_kernel
def _copy_activations(
    network: Network, source: Bytes, rows: Int64Array, target: Bytes, first_target_row: int
) -> None:
    for layer_index in range(len(source)):
        width = divide_up(get_input_width(network, layer_index), PANEL_WIDTH) * PANEL_WIDTH
        for index, row in enumerate(rows):
            address = get_address(target, (layer_index, first_target_row + index, 0))
            copy_bytes(address, get_address(source, (layer_index, row, 0)), width)


@helper_kernel
def _sum_discarded_rows(network: Network, activations: Bytes, is_kept: NDArray[np.bool_]) -> int:
    """Return the sum of the activations of the rows that do not run backward."""
    total = 0
    for layer_index in range(len(activations)):
        width, inputs = get_input_width(network, layer_index), activations[layer_index]
        for row in range(len(is_kept)):
            if not is_kept[row]:
                total += sum_layer_inputs(inputs, row, width, layer_index)
    return total


@parallel_kernel
def _run_thread(
    thread_state_address: int,
    thread_index: int,
    network: Network,
    run: _ForwardRun,
    kept: KeptRows,
    batch: tuple[Int8Array, Int32Array, Bytes, Int32Array],
) -> None:
    levels, categories, labels, sample_weights = batch
    statistics, max_row_count = run.statistics[thread_index], run.activations.shape[2]
    logits = np.empty(max_row_count * network.target_count, np.int32)
    errors = np.empty((max_row_count, network.target_count), np.int32)
    kept_rows = np.empty(len(errors), np.int64)
    traces = np.empty((len(errors), TRACE_COLUMN_COUNT), np.int64)
    while True:
        block_index = fetch_and_add(run.counters, _NEXT_BLOCK, 1)
        if block_index >= len(run.block_starts) - 1:
            return
        start, stop = run.block_starts[block_index], run.block_starts[block_index + 1]
        positions = run.positions[start:stop]
        block_logits = logits[: len(positions) * network.target_count]
        inputs = levels[start:stop], categories[start:stop], np.uint64(run.dropout_key), positions
        activations, first_unit = run.activations[thread_index], 0
        if block_index < len(run.early_activations):
            activations, first_unit = run.early_activations[block_index], run.early_unit_count
        outputs = activations, block_logits, statistics
        if not run_forward_units(
            thread_state_address, network, *inputs, *outputs, first_unit, ALL_UNITS
        ):
            fetch_and_add(run.counters, _FAILURE_COUNT, 1)
            return
        targets = labels[start:], sample_weights[start:]
        compute_errors(network, block_logits, *targets, errors, traces, statistics)
        count, key = 0, np.uint64(run.sampling_key)
        is_kept = sample_errors(errors, network.thresholds, key, positions)
        for row in range(stop - start):
            kept_rows[count] = row
            count += is_kept[row]
        first_target = fetch_and_add(run.counters, _KEPT_COUNT, count)
        for index in range(count):
            target, row = first_target + index, kept_rows[index]
            kept.positions[target] = positions[row]
            for column in range(errors.shape[1]):
                kept.errors[target, column] = errors[row, column]
            kept.traces[target, TRACE_DIGEST] = traces[row, TRACE_DIGEST]
            kept.traces[target, TRACE_FORWARD_THREAD] = thread_index
            for column in range(labels.shape[1]):
                kept.labels[target, column] = labels[start + row, column]
            kept.sample_weights[target] = sample_weights[start + row]
            source = get_address(levels, (start + row, 0))
            copy_bytes(get_address(kept.levels, (target, 0)), source, levels.shape[1])
            for table in range(categories.shape[1]):
                kept.categories[target, table] = categories[start + row, table]
        rows = slice(first_target, first_target + count)
        statistics[BALANCE_INDEX] += sum_samples(
            kept.positions[rows], kept.errors[rows], kept.levels[rows], kept.categories[rows]
        )
        _copy_activations(network, activations, kept_rows[:count], kept.activations, first_target)
        discarded_sum = _sum_discarded_rows(network, activations, is_kept)
        statistics[BALANCE_INDEX] -= discarded_sum


@compile_kernel(
    types.void(
        types.int64,
        NETWORK_TYPE,
        *map(describe_tuple, (_ForwardRun, KeptRows)),
        *BATCH_TYPES,
    )
)
def _run_blocks(
    thread_state_address: int,
    network: Network,
    run: _ForwardRun,
    kept: KeptRows,
    levels: Int8Array,
    categories: Int32Array,
    labels: Bytes,
    sample_weights: Int32Array,
) -> None:
    batch = levels, categories, labels, sample_weights
    _run_thread(thread_state_address, len(run.activations), (network, run, kept, batch))
