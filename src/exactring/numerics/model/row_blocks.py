"""Runs all blocks of a micro-batch in one kernel call, on all threads."""

from typing import Annotated, NamedTuple

import numpy as np
from numba import types
from numpy.typing import NDArray

from exactring.job.arrays import Bytes, Int8Array, Int32Array, Int64Array
from exactring.kernels.ir.memory import fetch_and_add
from exactring.kernels.jit import compile_kernel
from exactring.kernels.parallel import parallel_kernel
from exactring.kernels.signatures import (
    BATCH_TYPES,
    Bytes3D,
    Bytes4D,
    Int32s2D,
    Int32s3D,
    Int64s1D,
    Int64s2D,
    Int64s3D,
    Integer,
    describe_tuple,
)
from exactring.numerics.model.checks.block_checksums import sum_samples
from exactring.numerics.model.forward import ALL_UNITS, run_forward_units
from exactring.numerics.model.gradients.backward import Block, Workspace, run_backward_block
from exactring.numerics.model.gradients.embedding_gradients import EmbeddingDeltas
from exactring.numerics.model.gradients.keep_probability import sample_errors
from exactring.numerics.model.gradients.weight_gradients import PackedOperands, plan_passes
from exactring.numerics.model.level_tables import store_level_gradients
from exactring.numerics.model.network import NETWORK_TYPE, Network
from exactring.numerics.model.output_layer import compute_errors
from exactring.numerics.model.statistics import (
    BALANCE_INDEX,
    DENSE_TOTAL_INDEX,
    TRACE_BACKWARD_THREAD,
    TRACE_FORWARD_THREAD,
)

_NEXT_BLOCK, _FAILURE_COUNT = range(2)


class Workspaces(NamedTuple):
    """The fields of Workspace with a leading index, and scratch memory for each running block."""

    activations: Bytes4D
    mantissas: Annotated[NDArray[np.int8], types.int8[:, :, :, ::1]]
    exponents: Int32s3D
    mantissa_sums: Int32s3D
    statistics: Int64s2D
    vector_sums: Int64s2D
    totals: Int32s3D  # these two are by thread
    level_sums: Int64s3D  # zero between calls that sum gradients


class LayerRun(NamedTuple):
    """One call's work. A run that starts at the output layer goes forward first, unless it has
    kept activations.
    """

    positions: Int64s1D  # of each row in the step's batch
    errors: Int32s2D  # the forward pass writes them
    traces: Int64s2D
    kept_activations: Bytes3D  # those of KeptRows; empty if it goes forward
    first_sample: Integer  # the first row in EmbeddingDeltas
    rounding_key: Integer  # the step's keys, as signed numbers
    dropout_key: Integer
    sampling_key: Integer
    top_layer: Integer  # the call runs top_layer down to bottom_layer, both included
    bottom_layer: Integer
    workspace_count: Integer  # one per block, or else one per thread
    thread_count: Integer
    block_starts: Int64s1D  # and the last stop
    vector_sums: Int64s1D  # receives the sum over the workspaces, for the finished layers
    level_gradients: Int64s1D  # written with layer 0; both are empty to discard the gradients


@parallel_kernel
def _run_thread(
    thread_state_address: int,
    thread_index: int,
    network: Network,
    workspaces: Workspaces,
    operands: PackedOperands,
    embeddings: EmbeddingDeltas,
    run: LayerRun,
    batch: tuple[Int8Array, Int32Array, Bytes, Int32Array],
    counters: Int64Array,
) -> None:
    levels, categories, labels, sample_weights = batch
    block_count = len(run.block_starts) - 1
    while True:
        block_index = fetch_and_add(counters, _NEXT_BLOCK, 1)
        if block_index >= block_count:
            return
        index = block_index if run.workspace_count == block_count else thread_index
        start, stop = run.block_starts[block_index], run.block_starts[block_index + 1]
        is_sampled = len(run.kept_activations) > 0
        workspace = Workspace(
            run.kept_activations if is_sampled else workspaces.activations[index],
            workspaces.mantissas[index],
            workspaces.exponents[index],
            workspaces.mantissa_sums[index],
            workspaces.statistics[index],
            workspaces.vector_sums[index],
            workspaces.level_sums[thread_index],
        )
        positions, errors = run.positions[start:stop], run.errors[start:stop]
        traces = run.traces[start:stop]
        inputs = levels[start:stop], categories[start:stop]
        if run.top_layer == len(network.layers) and not is_sampled:
            logits = np.empty((stop - start) * network.target_count, np.int32)
            activations, statistics = workspace.activations, workspace.statistics
            if not run_forward_units(
                thread_state_address,
                network,
                *inputs,
                np.uint64(run.dropout_key),
                positions,
                activations,
                logits,
                statistics,
                0,
                ALL_UNITS,
            ):
                fetch_and_add(counters, _FAILURE_COUNT, 1)
                return
            targets = labels[start:], sample_weights[start:]
            compute_errors(network, logits, *targets, errors, traces, statistics)
            sample_errors(errors, network.thresholds, np.uint64(run.sampling_key), positions)
            for row in range(len(traces)):
                traces[row, TRACE_FORWARD_THREAD] = thread_index
        for row in range(len(traces)):
            traces[row, TRACE_BACKWARD_THREAD] = thread_index
        first_rows = start if is_sampled else 0, run.first_sample + start
        keys = run.rounding_key, run.dropout_key
        block = Block(
            positions, errors, traces, *first_rows, *keys, run.top_layer, run.bottom_layer
        )
        totals = workspaces.totals[thread_index]
        run_backward_block(
            thread_state_address, network, workspace, operands, embeddings, block, *inputs, totals
        )
        if is_sampled and run.bottom_layer == 0:
            workspace.statistics[BALANCE_INDEX] -= sum_samples(positions, errors, *inputs)


@compile_kernel(
    types.boolean(
        types.int64,
        NETWORK_TYPE,
        *map(describe_tuple, (Workspaces, PackedOperands, EmbeddingDeltas, LayerRun)),
        *BATCH_TYPES,
    )
)
def run_blocks(
    thread_state_address: int,
    network: Network,
    workspaces: Workspaces,
    operands: PackedOperands,
    embeddings: EmbeddingDeltas,
    run: LayerRun,
    levels: Int8Array,
    categories: Int32Array,
    labels: Bytes,
    sample_weights: Int32Array,
) -> bool:
    """Finish the layers of run for their gradients. Return false for a category out of range."""
    layers, sums = network.layers, run.vector_sums
    if run.top_layer == len(layers):
        operands.quad_counts.fill(0)
        workspaces.statistics[: run.workspace_count].fill(0)
        workspaces.vector_sums[: run.workspace_count].fill(0)
    counters, batch = np.zeros(2, np.int64), (levels, categories, labels, sample_weights)
    arguments = network, workspaces, operands, embeddings, run, batch, counters
    thread_count = min(run.thread_count, run.workspace_count)
    _run_thread(thread_state_address, thread_count, arguments)
    if len(sums) == 0:
        return not counters[_FAILURE_COUNT]
    width = network.level_tables.width
    if run.bottom_layer == 0 and width:
        thread_sums = workspaces.level_sums[:thread_count]
        total = store_level_gradients(thread_state_address, width, thread_sums, run.level_gradients)
        workspaces.statistics[0, DENSE_TOTAL_INDEX] += run.level_gradients.sum() - total
    if counters[_FAILURE_COUNT]:
        return False
    output_start = len(sums) - len(network.output_weights) - network.target_count
    for layer_index in range(run.bottom_layer, run.top_layer + 1):
        start, stop = output_start, len(sums)
        if layer_index < len(layers):
            start = layers[layer_index].first_unit
            stop = start + layers[layer_index].fan_out
        sums[start:stop].fill(0)
        for index in range(run.workspace_count):
            for unit in range(start, stop):
                sums[np.uint64(unit)] += workspaces.vector_sums[index, np.uint64(unit)]
    plan_passes(operands, run.bottom_layer, min(run.top_layer + 1, len(layers)))
    return True
