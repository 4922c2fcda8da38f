"""The part of a forward pass that runs while the later layers' weights are still arriving.

Each of a slice's first blocks keeps its activations, so it can stop after any range of units and
resume when more weights are final (journal/overlapped-steps.md).
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numba import types

from exactring.job.arrays import Batch, Int8Array, Int32Array, Int64Array
from exactring.job.layout import Layout
from exactring.kernels.buffers import allocate_arrays, round_up
from exactring.kernels.gemm import TILE_ROWS
from exactring.kernels.jit import compile_kernel
from exactring.kernels.parallel import parallel_kernel
from exactring.kernels.signatures import (
    Bytes4D,
    Int64s1D,
    Int64s2D,
    Integer,
    describe_input,
    describe_tuple,
)
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.forward import ALL_UNITS, build_category_error, run_forward_units
from exactring.numerics.model.network import NETWORK_TYPE, Network
from exactring.numerics.model.statistics import get_statistic_count

MAX_BYTES_PER_THREAD = 64 << 20  # of kept activations

# Blocks until more units than its argument have their final weights, and returns their count, as a
# stop_unit of run_forward_units.
WaitForUnits = Callable[[int], int]


class EarlyResults(NamedTuple):
    activations: Bytes4D  # these two are by block
    statistics: Int64s2D
    unit_count: Integer  # that each of the blocks has computed


class _EarlyRun(NamedTuple):
    positions: Int64s1D
    dropout_key: Integer
    stop_unit: Integer
    block_starts: Int64s1D
    is_valid: Int64s1D  # by block


class EarlyBlocks:
    def __init__(self, layout: Layout, network: Network, pool: ThreadPool) -> None:
        self._network, self._pool = network, pool
        self._statistic_count = get_statistic_count(layout)
        self._activations = np.empty((0, 0, 0, 0), np.uint8)

    def run_arrived_units(
        self,
        wait_for_units: WaitForUnits,
        dropout_key: int,
        positions: Int64Array,
        block_starts: Int64Array,
        batch: Batch,
    ) -> EarlyResults:
        """Return when all weights are final. The results are valid until the next call."""
        stop_unit = wait_for_units(0)
        count = 0 if stop_unit == ALL_UNITS else self._reserve_blocks(len(block_starts) - 1)
        statistics = np.zeros((count, self._statistic_count), np.int64)
        results = EarlyResults(self._activations[:count], statistics, 0)
        while stop_unit != ALL_UNITS:
            is_valid = np.zeros(count, np.int64)
            run = _EarlyRun(positions, dropout_key, stop_unit, block_starts, is_valid)
            address = self._pool.get_thread_state_address()
            _run_blocks(address, self._network, run, results, batch.levels, batch.categories)
            if not is_valid.all():
                raise build_category_error(self._network)
            results = results._replace(unit_count=stop_unit)
            stop_unit = wait_for_units(stop_unit)
        return results

    def _reserve_blocks(self, block_count: int) -> int:
        """Return how many of block_count blocks keep their activations."""
        if not len(self._activations):  # only the pages that are used become resident
            network = self._network
            row_count = round_up(network.max_block_rows, TILE_ROWS) + TILE_ROWS
            shape = len(network.layers) + 1, row_count, network.row_stride
            count = max(1, MAX_BYTES_PER_THREAD * self._pool.thread_count // math.prod(shape))
            [self._activations] = allocate_arrays([((count, *shape), np.uint8)])
        return min(block_count, len(self._activations))


@parallel_kernel
def _run_block(
    thread_state_address: int,
    index: int,
    network: Network,
    run: _EarlyRun,
    results: EarlyResults,
    levels: Int8Array,
    categories: Int32Array,
) -> None:
    start, stop = run.block_starts[index], run.block_starts[index + 1]
    samples = levels[start:stop], categories[start:stop]
    keys = np.uint64(run.dropout_key), run.positions[start:stop]
    outputs = results.activations[index], np.empty(0, np.int32)  # no logits
    units = results.unit_count, run.stop_unit
    run.is_valid[index] = run_forward_units(
        thread_state_address, network, *samples, *keys, *outputs, results.statistics[index], *units
    )


@compile_kernel(
    types.void(
        types.int64,
        NETWORK_TYPE,
        *map(describe_tuple, (_EarlyRun, EarlyResults)),
        describe_input(types.int8, 2),
        describe_input(types.int32, 2),
    )
)
def _run_blocks(
    thread_state_address: int,
    network: Network,
    run: _EarlyRun,
    results: EarlyResults,
    levels: Int8Array,
    categories: Int32Array,
) -> None:
    """A task is one block, so the threads serve the step's other kernels in between."""
    _run_block(thread_state_address, len(run.is_valid), (network, run, results, levels, categories))
