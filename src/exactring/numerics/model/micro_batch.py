"""Forward, backward and dense gradients of as many samples as fit one set of buffers."""

from collections.abc import Callable

import numpy as np

from exactring.job.arrays import Batch, Int64Array
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.kernels.buffers import allocate_arrays, compute_row_stride, round_up
from exactring.kernels.gemm import PANEL_WIDTH, TILE_ROWS
from exactring.kernels.random import Stream, derive_key
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model import formats, weight_gradients
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.model.embedding_gradients import EmbeddingDeltas
from exactring.numerics.model.forward import build_category_error, check_batch_shapes
from exactring.numerics.model.network import describe_network, split_rows
from exactring.numerics.model.row_blocks import LayerRun, Workspaces, run_blocks
from exactring.numerics.model.statistics import get_statistic_count

ReadBatch = Callable[[int, int], Batch]


class MicroBatch:
    """Threads take blocks of rows. Blocks are independent, so no layer needs a barrier."""

    def __init__(self, job: Job, layout: Layout, weights: ComputeWeights, pool: ThreadPool) -> None:
        self._seed, self._layout, self._pool = job.seed, layout, pool
        self._network = describe_network(job, layout, weights, formats.describe_dropout(job))
        top = self._network.layers[-1]
        self._unit_count = int(top["first_unit"]) + round_up(int(top["fan_out"]), PANEL_WIDTH)
        self._input_count = int(top["first_input"]) + round_up(int(top["fan_in"]), PANEL_WIDTH)
        self.packed_bytes_per_row = self._unit_count + self._input_count
        self.workspace_bytes_per_row = (layout.layer_count + 2) * self._network.row_stride
        self.lowest_layer = 0  # the layers from this one up are finished
        self._active_count = 0  # of workspaces
        self._vector_sums = np.zeros(self._unit_count + len(weights.output_weights) + 1, np.int64)
        self._allocate_operands(0)
        self._allocate_workspaces(0, 0)

    def start(
        self,
        step: int,
        positions: range,
        read_batch: ReadBatch,
        embeddings: EmbeddingDeltas,
        first_sample: int,
        is_layered: bool,
    ) -> None:
        """Run a non-empty range of positions forward, and then backward.

        If is_layered, the hidden layers wait for run_layers, and every block keeps a workspace.
        Otherwise each thread reuses one workspace, which stays in its cache.
        """
        blocks = split_rows(self._network, len(positions), self._pool.thread_count)
        self._reserve_buffers(blocks, is_layered)
        self._batch, self._embeddings = read_batch(positions.start, positions.stop), embeddings
        check_batch_shapes(self._network, self._batch, len(positions))
        rounding_key, dropout_key = (
            int(derive_key(self._seed, stream, step).view(np.int64))
            for stream in (Stream.DELTA_ROUNDING, Stream.DROPOUT)
        )
        self.lowest_layer = self._layout.layer_count
        self._run = LayerRun(
            first_position=positions.start,
            first_sample=first_sample,
            rounding_key=rounding_key,
            dropout_key=dropout_key,
            top_layer=self.lowest_layer,
            bottom_layer=self.lowest_layer,
            workspace_count=self._active_count,
            thread_count=self._pool.thread_count,
            block_starts=np.array([0, *(rows.stop for rows in blocks)], np.int64),
            logits=np.empty(len(positions), np.int32),
            vector_sums=self._vector_sums,
        )
        self.run_layers(self.lowest_layer - 1 if is_layered else 0)

    def run_layers(self, layer_index: int) -> None:
        """Finish the layers from layer_index up."""
        if layer_index >= self.lowest_layer:
            return
        run = self._run._replace(top_layer=self.lowest_layer - 1, bottom_layer=layer_index)
        inputs = self._network, self._workspaces, self._operands, self._embeddings, run
        levels, categories, labels, weights = self._batch
        if not run_blocks(self._pool.get_context(), *inputs, levels, categories, labels, weights):
            raise build_category_error(self._network)
        self.lowest_layer = layer_index

    def describe_gradients(self, earlier_sums: Int64Array) -> weight_gradients.GradientInputs:
        """Return what compute_gradients needs for the finished layers, until the next start."""
        operands = self._operands
        plans = operands.segments, operands.passes, operands.pass_counts
        return weight_gradients.GradientInputs(
            self._network.backend, self._chunks, *plans, self._vector_sums, earlier_sums
        )

    def clear_gradients(self) -> None:
        """Become a finished micro-batch without samples."""
        self._operands.pass_counts.fill(0)
        self._vector_sums.fill(0)
        self._active_count = self.lowest_layer = 0

    def get_statistics(self) -> Int64Array:
        totals: Int64Array = self._workspaces.statistics[: self._active_count].sum(axis=0)
        return totals

    def _reserve_buffers(self, blocks: list[range], is_layered: bool) -> None:
        padding_count = weight_gradients.EXPONENT_COUNT  # each exponent fills whole quads
        quad_count = sum(min(len(rows), len(rows) // 4 + padding_count) for rows in blocks)
        if quad_count > (capacity := self._operands.quad_exponents.shape[1]):
            # A slice that has grown once follows measured speeds, and will grow again.
            self._allocate_operands(quad_count + (quad_count // 8 if capacity else 0))
        self._active_count = (
            len(blocks) if is_layered else min(len(blocks), self._pool.thread_count)
        )
        row_count = round_up(max(map(len, blocks)), TILE_ROWS)
        workspace_count = len(self._workspaces.statistics)
        if self._active_count > workspace_count or row_count > self._workspace_rows:
            self._allocate_workspaces(
                max(self._active_count, workspace_count), max(row_count, self._workspace_rows)
            )

    def _allocate_operands(self, quad_count: int) -> None:
        layer_count = len(self._network.layers)
        quad_count += quad_count and 1 - quad_count % 2  # odd, so the panels use all cache sets
        self._operands = weight_gradients.PackedOperands._make(
            allocate_arrays(
                [
                    ((self._unit_count // PANEL_WIDTH, quad_count, PANEL_WIDTH), np.int32),
                    ((self._input_count // PANEL_WIDTH, quad_count, PANEL_WIDTH), np.int32),
                    ((layer_count, quad_count), np.int8),
                    ((layer_count,), np.int64),
                    ((layer_count, quad_count, weight_gradients.SEGMENT_FIELD_COUNT), np.int64),
                    ((layer_count, quad_count, weight_gradients.PASS_FIELD_COUNT), np.int64),
                    ((layer_count,), np.int64),
                ]
            )
        )
        self._chunks = weight_gradients.describe_chunks(self._layout, self._network, self._operands)

    def _allocate_workspaces(self, count: int, row_count: int) -> None:
        self._workspace_rows = row_count
        row_count += 1  # a zero row pads quads, and a row of totals holds the column sums
        row_stride = self._network.row_stride
        totals_shape = row_count, compute_row_stride(4 * row_stride) // 4
        self._workspaces = Workspaces._make(
            allocate_arrays(
                [
                    ((count, self._layout.layer_count, row_count, row_stride), np.uint8),
                    ((count, 2, row_count, row_stride), np.int8),
                    *[((count, 2, row_count), np.int32)] * 2,
                    ((count, get_statistic_count(self._layout)), np.int64),
                    ((count, len(self._vector_sums)), np.int64),
                    ((min(count, self._pool.thread_count), *totals_shape), np.int32),
                ]
            )
        )
