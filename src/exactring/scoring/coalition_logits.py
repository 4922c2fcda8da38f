"""The logits of hybrids of a row and the baseline (journal/reason-codes.md).

Consecutive hybrids differ in one column. The sums of layer 0 are exact integers, so adding that
column's part gives the bits of a whole forward pass.
"""

import numpy as np
from numba import types
from numpy.typing import NDArray

from exactring.job.arrays import Batch, Bytes, Int8Array, Int32Array, Int64Array
from exactring.job.layout import ACTIVATION_FRACTION, INPUT_FRACTION, MASTER_FRACTION
from exactring.kernels.buffers import allocate_arrays, round_up
from exactring.kernels.gemm import PANEL_WIDTH, TILE_ROWS, UNSIGNED_OFFSET
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.vectors import (
    broadcast_lanes,
    load_lanes,
    store_lanes,
    take_maximum,
    take_minimum,
)
from exactring.kernels.jit import compile_kernel, inline_kernel
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.numerics.model.formats import ACTIVATION_LIMIT
from exactring.numerics.model.forward import ALL_UNITS, build_category_error, run_forward_units
from exactring.numerics.model.inference import Predictor
from exactring.numerics.model.network import NETWORK_TYPE, Network
from exactring.numerics.model.statistics import get_statistic_count


class CoalitionScorer:
    """Each of masks differs from the one before in one column, and the first has none."""

    def __init__(self, predictor: Predictor, baseline: Batch, masks: NDArray[np.bool_]) -> None:
        self._layout, self._network = predictor.layout, (network := predictor.network)
        layer, numeric_count = network.layers[0], network.numeric_column_count
        columns = np.arange(masks.shape[1])
        self._input_columns = np.concatenate(
            [
                columns[:numeric_count].repeat(width)
                if (width := network.level_tables.width)
                else np.tile(columns[:numeric_count], 2),
                columns[numeric_count:].repeat(network.table_widths),
            ]
        )
        unit_count = round_up(int(layer["fan_out"]), PANEL_WIDTH)
        panels = predictor.weights.forward_panels[0]
        quads = (panels.view(np.uint8) ^ UNSIGNED_OFFSET).view(np.int8).reshape(*panels.shape, 4)
        by_input = quads.transpose(1, 3, 0, 2).reshape(-1, len(panels) * PANEL_WIDTH)
        self._weights = by_input[: len(self._input_columns), :unit_count].copy()
        self._baseline = self._encode_inputs(baseline)[0, : len(self._weights)].copy()
        fraction = int(layer["weight_fraction"]) + INPUT_FRACTION
        biases = (
            (predictor.weights.biases[0][:unit_count] >> MASTER_FRACTION - fraction - 1) + 1
        ) >> 1
        self._sums = self._baseline.astype(np.int32) @ self._weights + biases
        changes = np.diff(masks.astype(np.int64), axis=0, prepend=0)
        self._steps = np.stack([abs(changes).argmax(axis=1), changes.sum(axis=1)], axis=1)

    def compute_logits(self, batch: Batch, coalitions: range) -> Int32Array:
        """Return the logits by row, coalition and target. Thread-safe."""
        block_count = -(-len(coalitions) // self._network.max_block_rows)
        block = np.empty((-(-len(coalitions) // block_count), 0), np.int8)
        logits = np.empty((len(batch.levels), len(coalitions), self._layout.target_count), np.int32)
        (parts,) = allocate_arrays([((self._input_columns.max() + 2, len(self._sums)), np.int32)])
        first_layer = self._weights, self._input_columns, self._baseline, self._sums
        inputs = self._encode_inputs(batch), self._steps[: coalitions.stop], coalitions.start
        activations, counts = self._allocate_block(len(block), self._layout.layer_count)
        arguments = *first_layer, *inputs, parts, block, activations, counts, logits
        _score_coalitions(self._network, *arguments)
        return logits

    def _allocate_block(self, row_count: int, layer_count: int) -> list[np.ndarray]:
        shape = layer_count, round_up(row_count, TILE_ROWS), self._network.row_stride
        return allocate_arrays(
            [(shape, np.uint8), ((get_statistic_count(self._layout),), np.int64)]
        )

    def _encode_inputs(self, batch: Batch) -> Int8Array:
        activations, counts = self._allocate_block(len(batch.levels), 1)
        samples = batch.levels, batch.categories, np.uint64(0), np.empty(0, np.int64)
        outputs = activations, np.empty(0, np.int32), counts
        if not run_forward_units(NO_THREAD_STATE, self._network, *samples, *outputs, 0, 0):
            raise build_category_error(self._network)
        inputs: Int8Array = activations[0].view(np.int8)
        return inputs


@inline_kernel
def _add_multiple(
    target: Int32Array, row: int, source: Int8Array | Int32Array, source_row: int, factor: int
) -> None:
    for unit in range(0, target.shape[1], LANE_COUNT):
        added = load_lanes(source, (source_row, unit)) * factor
        store_lanes(target, (row, unit), load_lanes(target, (row, unit)) + added)


@compile_kernel(
    types.void(
        NETWORK_TYPE,
        *(types.int8[:, ::1], types.int64[::1], types.int8[::1], types.int32[::1]),
        *(types.int8[:, ::1], types.int64[:, ::1], types.int64),
        *(types.int32[:, ::1], types.int8[:, ::1], types.uint8[:, :, ::1], types.int64[::1]),
        types.int32[:, :, ::1],
    )
)
def _score_coalitions(
    network: Network,
    weights: Int8Array,  # of layer 0, by input and unit
    input_columns: Int64Array,
    baseline: Int8Array,
    baseline_sums: Int32Array,
    inputs: Int8Array,
    steps: Int64Array,  # by coalition: a column, and 1 if it joins or -1 if it leaves
    first_step: int,
    parts: Int32Array,  # what each column adds to the sums of layer 0, and then those sums
    block: Int8Array,  # only its length matters: the rows of one pass through the later layers
    activations: Bytes,
    statistics: Int64Array,
    logits: Int32Array,
) -> None:
    shift = network.layers[0].weight_fraction + INPUT_FRACTION - ACTIVATION_FRACTION
    sums_index, unit_count, target_count = len(parts) - 1, len(baseline_sums), logits.shape[2]
    is_changed, slots = np.empty(sums_index, np.bool_), np.empty(len(steps), np.int64)
    results = np.empty(len(steps) * target_count, np.int32)
    unused = np.empty((0, 0), np.int32), np.uint64(0), slots[:0]
    for row in range(len(logits)):
        for column in range(sums_index):
            is_changed[column] = False
            for unit in range(0, unit_count, LANE_COUNT):
                store_lanes(parts, (column, unit), broadcast_lanes(0))
        for unit in range(0, unit_count, LANE_COUNT):
            store_lanes(parts, (sums_index, unit), load_lanes(baseline_sums, unit))
        for index in range(len(input_columns)):
            difference = int(np.int64(inputs[row, index]) - np.int64(baseline[index]))
            if difference != 0:
                is_changed[input_columns[index]] = True
                _add_multiple(parts, input_columns[index], weights, index, difference)
        done_count = pending_count = 0
        for step in range(len(steps)):
            column, sign = steps[step, 0], steps[step, 1]
            if is_changed[column] or step == first_step:
                for unit in range(0, unit_count, LANE_COUNT):
                    sums = load_lanes(parts, (sums_index, unit))
                    sums += load_lanes(parts, (column, unit)) * sign
                    store_lanes(parts, (sums_index, unit), sums)
                    values = take_maximum((sums + (1 << shift - 1)) >> shift, 0)
                    values = take_minimum(values, ACTIVATION_LIMIT)
                    store_lanes(activations, (1, pending_count, unit), values)
                if step >= first_step:
                    pending_count += 1
            slots[step] = done_count + pending_count - 1
            if pending_count == len(block) or (pending_count and step == len(steps) - 1):
                stop = (done_count + pending_count) * target_count
                outputs = activations, results[done_count * target_count : stop], statistics
                samples = block[:pending_count], *unused
                run_forward_units(
                    NO_THREAD_STATE, network, *samples, *outputs, unit_count, ALL_UNITS
                )
                done_count, pending_count = done_count + pending_count, 0
        for step in range(first_step, len(steps)):
            for target in range(target_count):
                logits[row, step - first_step, target] = results[
                    slots[step] * target_count + target
                ]
