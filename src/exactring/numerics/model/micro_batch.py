"""Forward, backward and dense gradients of as many samples as fit one set of buffers."""

import functools
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from exactring.job.arrays import Batch, Bytes, Int64Array
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.kernels.buffers import allocate_arrays, compute_row_stride, round_up
from exactring.kernels.gemm import PANEL_WIDTH, TILE_ROWS
from exactring.kernels.random import Stream, derive_signed_key
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.checks.checked_rows import select_rows
from exactring.numerics.model.checks.gradient_checksums import checksum_vector_sums
from exactring.numerics.model.forward import build_category_error, check_batch_shapes
from exactring.numerics.model.gradients import weight_gradients
from exactring.numerics.model.gradients.backward_sampler import KeptRows
from exactring.numerics.model.gradients.embedding_gradients import EmbeddingDeltas
from exactring.numerics.model.gradients.tile_operands import allocate_operands
from exactring.numerics.model.level_tables import SUM_COUNT_PER_COLUMN
from exactring.numerics.model.network import Network, find_block_starts
from exactring.numerics.model.output_layer import view_target_bytes
from exactring.numerics.model.row_blocks import LayerRun, Workspaces, run_blocks
from exactring.numerics.model.statistics import (
    GRADIENT_CHECKSUM_INDEX,
    TRACE_COLUMN_COUNT,
    get_statistic_count,
)

_NO_ACTIVATIONS = np.empty((0, 0, 0), np.uint8)
_KEY_STREAMS = (  # by field of LayerRun
    ("rounding_key", Stream.DELTA_ROUNDING),
    ("dropout_key", Stream.DROPOUT),
    ("sampling_key", Stream.BACKWARD_SAMPLING),
)


class ForwardRows(NamedTuple):
    positions: Int64Array
    batch: Batch


@functools.cache
def _find_compiled_kernel() -> Callable[..., bool]:
    """Return run_blocks without the check of its argument types, which inspects 80 fields.

    It is only for arrays that run_blocks itself has accepted before.
    """
    dispatcher: Any = run_blocks
    kernel: Callable[..., bool] = dispatcher.get_overload(dispatcher.signatures[0])
    return kernel


class MicroBatch:
    """Threads take blocks of rows. Blocks are independent, so no layer needs a barrier."""

    def __init__(
        self,
        job: Job,
        layout: Layout,
        network: Network,
        pool: ThreadPool,
        takes_kept_rows: bool,
        sums_gradients: bool = True,
    ) -> None:
        """start takes KeptRows if takes_kept_rows, and otherwise ForwardRows.

        Unless sums_gradients, only the traces are valid afterwards.
        """
        self._seed, self._layout, self._pool = job.seed, layout, pool
        self._network = network
        top = self._network.layers[-1]
        self._unit_count = int(top["first_unit"]) + round_up(int(top["fan_out"]), PANEL_WIDTH)
        self._input_count = int(top["first_input"]) + round_up(int(top["fan_in"]), PANEL_WIDTH)
        self.packed_bytes_per_row = self._unit_count + self._input_count
        self.workspace_bytes_per_row = (layout.layer_count + 2) * self._network.row_stride
        self._takes_kept_rows = takes_kept_rows
        self.lowest_layer = 0  # the layers from this one up are finished
        self._active_count = 0  # of workspaces
        # The sums of the biases and the output layer, and then those of the level tables and
        # of the pilot, which the caller writes.
        self._layer_sum_count = self._unit_count + len(network.output_weights) + layout.target_count
        level_value_count = sum(t.row_count * t.column_count for t in layout.level_tensors)
        level_stop = self._layer_sum_count + level_value_count
        sum_count = (level_stop + layout.pilot_value_count) * sums_gradients
        self._vector_sums = np.zeros(sum_count, np.int64)
        self._level_sums = self._vector_sums[self._layer_sum_count : level_stop]
        self.pilot_sums = self._vector_sums[level_stop:]
        self._allocate_operands(0)
        self._allocate_workspaces(0, 0)

    def start(
        self,
        step: int,
        rows: ForwardRows | KeptRows,
        embeddings: EmbeddingDeltas,
        first_sample: int,
        is_layered: bool,
    ) -> None:
        """Run at least one row backward; ForwardRows run forward first.

        If is_layered, the hidden layers wait for run_layers, and every block keeps a workspace.
        Otherwise each thread reuses one workspace, which stays in its cache.
        """
        assert isinstance(rows, KeptRows) == self._takes_kept_rows
        positions = rows.positions
        if isinstance(rows, KeptRows):
            errors, traces, kept_activations = rows.errors, rows.traces, rows.activations
            self._batch = Batch(rows.levels, rows.categories, rows.labels, rows.sample_weights)
        else:
            self._batch, kept_activations = view_target_bytes(rows.batch), _NO_ACTIVATIONS
            check_batch_shapes(self._network, self._batch, len(positions))
            errors = np.empty((len(positions), self._layout.target_count), np.int32)
            traces = np.empty((len(positions), TRACE_COLUMN_COUNT), np.int64)
        block_starts = find_block_starts(self._network, len(positions), self._pool.thread_count)
        self._reserve_buffers((block_starts[1:] - block_starts[:-1]).tolist(), is_layered)
        self._embeddings, self.lowest_layer = embeddings, self._layout.layer_count
        self._run = LayerRun(
            positions=positions,
            errors=errors,
            traces=traces,
            kept_activations=kept_activations,
            first_sample=first_sample,
            **self._derive_keys(step),
            top_layer=self.lowest_layer,
            bottom_layer=self.lowest_layer,
            workspace_count=self._active_count,
            thread_count=self._pool.thread_count,
            block_starts=block_starts,
            vector_sums=self._vector_sums[: self._layer_sum_count],
            level_gradients=self._level_sums,
        )
        self.run_layers(self.lowest_layer - 1 if is_layered else 0)

    def repeat(self, step: int) -> None:
        """Run all layers for step, on the new contents of the ForwardRows of the last start."""
        top_layer, keys = self._layout.layer_count - 1, self._derive_keys(step)
        run = self._run._replace(top_layer=top_layer, bottom_layer=0, **keys)
        self._run_blocks(_find_compiled_kernel(), run)

    def run_layers(self, layer_index: int) -> None:
        """Finish the layers from layer_index up."""
        if layer_index >= self.lowest_layer:
            return
        run = self._run._replace(top_layer=self.lowest_layer - 1, bottom_layer=layer_index)
        self._run_blocks(run_blocks, run)

    def get_traces(self) -> Int64Array:
        """Return the trace of each row, once layer 0 has finished."""
        return self._run.traces

    def select_checked_rows(self, rows_per_thread: int) -> Bytes:
        """Return the records of a few rows, once layer 0 has finished; see checked_rows.py."""
        if not self._active_count:
            return np.empty(0, np.uint8)
        network, run = self._network, self._run
        quota = run.rounding_key, run.thread_count, rows_per_thread
        tables = network.storage, network.table_offsets, network.table_widths
        arguments = *quota, run.positions, run.traces, *self._batch, *tables
        return select_rows(*arguments)

    def describe_gradients(self, earlier_sums: Int64Array) -> weight_gradients.GradientInputs:
        """Return what compute_gradients needs for the finished layers, until the next start."""
        operands = self.operands
        plans = operands.segments, operands.passes, operands.pass_counts
        return weight_gradients.GradientInputs(
            self._network.backend, self._chunks, *plans, self._vector_sums, earlier_sums
        )

    def clear_gradients(self) -> None:
        """Become a finished micro-batch without samples."""
        self.operands.quad_counts.fill(0)
        self.operands.pass_counts.fill(0)
        self._vector_sums.fill(0)
        self._active_count = self.lowest_layer = 0

    def get_statistics(self) -> Int64Array:
        totals: Int64Array = self._workspaces.statistics[: self._active_count].sum(axis=0)
        gradients = self.describe_gradients(self._vector_sums[:0])
        totals[[GRADIENT_CHECKSUM_INDEX]] += checksum_vector_sums(
            gradients, self._layout.chunk_table
        )
        return totals

    def _run_blocks(self, kernel: Callable[..., bool], run: LayerRun) -> None:
        inputs = self._network, self._workspaces, self.operands, self._embeddings, run
        if not kernel(self._pool.get_thread_state_address(), *inputs, *self._batch):
            raise build_category_error(self._network)
        self.lowest_layer = run.bottom_layer

    def _derive_keys(self, step: int) -> dict[str, Any]:
        return {name: derive_signed_key(self._seed, stream, step) for name, stream in _KEY_STREAMS}

    def _reserve_buffers(self, block_sizes: list[int], is_layered: bool) -> None:
        padding_count = self._network.max_exponent + 1  # each exponent fills whole quads
        quad_count = sum(min(size, size // 4 + padding_count) for size in block_sizes)
        if quad_count > (capacity := self.operands.quad_exponents.shape[1]):
            # A slice that has grown once follows measured speeds, and will grow again.
            self._allocate_operands(quad_count + (quad_count // 8 if capacity else 0))
        self._active_count = (
            len(block_sizes) if is_layered else min(len(block_sizes), self._pool.thread_count)
        )
        row_count = round_up(max(block_sizes), TILE_ROWS)
        workspace_count = len(self._workspaces.statistics)
        if self._active_count > workspace_count or row_count > self._workspace_rows:
            self._allocate_workspaces(
                max(self._active_count, workspace_count), max(row_count, self._workspace_rows)
            )

    def _allocate_operands(self, quad_count: int) -> None:
        counts = self._unit_count, self._input_count, quad_count
        self.operands = allocate_operands(self._layout, *counts)
        self._chunks = weight_gradients.describe_chunks(self._layout, self._network, self.operands)

    def _allocate_workspaces(self, count: int, row_count: int) -> None:
        self._workspace_rows = row_count
        row_count += 1  # a zero row pads quads, and a row of totals holds the column sums
        row_stride = self._network.row_stride
        layer_count = 0 if self._takes_kept_rows else self._layout.layer_count
        totals_shape = row_count, compute_row_stride(4 * row_stride) // 4
        level_sums_shape = len(self._network.level_tables.entries), SUM_COUNT_PER_COLUMN
        thread_count = min(count, self._pool.thread_count)
        self._workspaces = Workspaces._make(
            allocate_arrays(
                [
                    ((count, layer_count, row_count, row_stride), np.uint8),
                    ((count, 2, row_count, row_stride), np.int8),
                    *[((count, 2, row_count), np.int32)] * 2,
                    ((count, get_statistic_count(self._layout)), np.int64),
                    ((count, self._layer_sum_count), np.int64),
                    ((thread_count, *totals_shape), np.int32),
                    ((thread_count, *level_sums_shape), np.int64),
                ]
            )
        )
