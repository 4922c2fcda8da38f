"""Chooses the records of a step that run the main network; numerics.md specifies it.

The weights before a step contain the pilots of that step and of the PILOT_LAG next ones. So the
choice is a part of reading, and runs on any thread while earlier steps are in flight.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numba import types

from exactring.job.arrays import (
    MASKED_TARGET,
    MAX_SAMPLE_WEIGHT,
    Batch,
    Bytes,
    Int8Array,
    Int32Array,
    Int64Array,
)
from exactring.job.layout import PILOT_LAG, Layout
from exactring.job.pilot import build_pilot_job
from exactring.job.spec import Job
from exactring.kernels.jit import compile_kernel, helper_kernel
from exactring.kernels.parallel import parallel_kernel
from exactring.kernels.random import Stream, derive_signed_key
from exactring.kernels.signatures import (
    BATCH_TYPES,
    Int32s1D,
    Int64s2D,
    Integer,
    describe_tuple,
)
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.kernels.threads import ThreadPool
from exactring.numerics.checksummed_arrays import ChecksummedArrays
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.model.formats import NO_DROPOUT
from exactring.numerics.model.forward import (
    ALL_UNITS,
    build_category_error,
    check_batch_shapes,
    run_forward_units,
)
from exactring.numerics.model.gradients.keep_probability import (
    compute_thresholds,
    find_keep_shift,
    is_kept,
)
from exactring.numerics.model.level_tables import build_entries
from exactring.numerics.model.network import NETWORK_TYPE, Network, describe_network
from exactring.numerics.model.output_layer import (
    clip_logit,
    compute_error,
    get_target,
    view_target_bytes,
)
from exactring.numerics.model.statistics import get_statistic_count
from exactring.numerics.pilot.weights import PilotWeights

ReadBatch = Callable[[int, int], Batch]  # from a start position to a stop position

_MAX_SHIFT = 6  # a record that the pilot misjudges counts at most 64 times
_BLOCK_ROW_COUNT = 64  # all activations of a block stay in L1
_TASK_ROW_COUNT = 512
_READ_ROW_COUNT = 65_536
_INVALID_CATEGORY = -1  # in place of a weight
_SLOT_COUNT = PILOT_LAG + 2  # a failed step is read again after the next one has started


class ChosenRecords(NamedTuple):
    positions: Int64Array  # ascending
    batch: Batch  # the weights are divided by the probability of the choice
    pilot_categories: Int32Array  # a worker that fetches rows renumbers those of batch


class _Pilot:
    """The network of one step's choice. It has a copy of the weights, since those move on."""

    def __init__(self, job: Job, layout: Layout) -> None:
        self._weights = PilotWeights(layout)
        network = describe_network(job, layout, self._weights, NO_DROPOUT)
        self.network, self.step = network._replace(thresholds=compute_thresholds(job)), 0
        self._checksummed_entries = ChecksummedArrays("level tables", network.level_tables.entries)

    def set_weights(self, step: int, packed: Bytes) -> None:
        if self._weights.load_packed(packed) or step != self.step:
            build_entries(self.network.level_tables)
            self._checksummed_entries.update_checksums()
            self.step = step

    def verify_checksums(self) -> None:
        self._weights.checksummed_arrays.verify_checksums()
        self._checksummed_entries.verify_checksums()


class RecordSelector:
    def __init__(self, job: Job, layout: Layout, weights: ComputeWeights, pool: ThreadPool) -> None:
        assert job.optimizer.pilot and layout.pilot
        self._seed, self._layout, self._weights, self._pool = job.seed, layout, weights, pool
        self._category_mask = job.optimizer.pilot.max_row_count - 1
        self._byte_count = int(layout.pilot.chunk_compute_byte_counts.sum())
        self._statistic_count = get_statistic_count(layout.pilot)
        self._pilots = [_Pilot(build_pilot_job(job), layout.pilot) for _ in range(_SLOT_COUNT)]

    def load_pilots(self, step: int) -> Bytes:
        """Prepare the choices from step to step + PILOT_LAG, and return their packed pilots.

        The compute weights must be those before step.
        """
        content = self._weights.get_chunks(self._layout.pilot_chunks)
        history = content[self._byte_count :].reshape(PILOT_LAG, -1)
        packed = np.zeros((PILOT_LAG + 1, history.shape[1]), np.uint8)
        packed[:-1], packed[-1, : self._byte_count] = history, content[: self._byte_count]
        for later_step, row in enumerate(packed, step):
            self._pilots[later_step % _SLOT_COUNT].set_weights(later_step, row)
        return packed

    def select_records(self, step: int, positions: range, read_batch: ReadBatch) -> ChosenRecords:
        """Read and score at least one position of a step that load_pilots has prepared."""
        pilot = self._pilots[step % _SLOT_COUNT]
        if pilot.step != step:
            raise RuntimeError(f"the pilot of step {step} is not loaded, but that of {pilot.step}")
        parts = []
        for start in positions[::_READ_ROW_COUNT]:
            batch = read_batch(start, min(start + _READ_ROW_COUNT, positions.stop))
            weights = self._compute_weights(pilot, start, view_target_bytes(batch))
            rows = np.flatnonzero(weights != 0)
            parts.append([start + rows, *(array.take(rows, 0) for array in (*batch[:-1], weights))])
        chosen, *arrays = map(np.concatenate, zip(*parts, strict=True))
        pilot.verify_checksums()
        if (arrays[-1] == _INVALID_CATEGORY).any():
            raise build_category_error(pilot.network)
        batch = Batch._make(arrays)
        return ChosenRecords(chosen, batch, batch.categories & self._category_mask)

    def _compute_weights(self, pilot: _Pilot, first_position: int, batch: Batch) -> Int32Array:
        row_count = len(batch.weights)
        check_batch_shapes(pilot.network, batch, row_count)
        run = _SelectionRun(
            first_position,
            derive_signed_key(self._seed, Stream.FORWARD_SAMPLING, pilot.step),
            self._category_mask,
            np.empty(row_count, np.int32),
            np.zeros((-(-row_count // _TASK_ROW_COUNT), self._statistic_count), np.int64),
        )
        _score_records(self._pool.get_thread_state_address(), pilot.network, run, *batch)
        return run.weights


class _SelectionRun(NamedTuple):
    first_position: Integer
    key: Integer
    category_mask: Integer
    weights: Int32s1D  # receives the new weight of a chosen record, and 0 for any other
    statistics: Int64s2D  # by task


@helper_kernel
def _choose_rows(
    network: Network,
    run: _SelectionRun,
    start: int,
    logits: Int32Array,
    labels: Bytes,
    sample_weights: Int32Array,
) -> None:
    target_count, weight_shift = network.target_count, network.weight_shift
    for row in range(start, start + len(logits) // target_count):
        weight, has_target = np.int64(sample_weights[row]), False
        shift = find_keep_shift(int(weight), MAX_SAMPLE_WEIGHT << weight_shift, _MAX_SHIFT)
        for index in range(target_count):
            target = get_target(labels, row, index)
            if target != MASKED_TARGET:
                logit = clip_logit(logits[(row - start) * target_count + index])
                error = compute_error(
                    network.objective_index, logit, target, int(weight), weight_shift
                )
                shift = find_keep_shift(max(abs(error), 1), network.thresholds[index], shift)
                has_target = True
        is_chosen = has_target & is_kept(np.uint64(run.key), run.first_position + row, shift)
        run.weights[row] = (weight << shift) * is_chosen


@parallel_kernel
def _run_task(
    _thread_state_address: int,
    task_index: int,
    network: Network,
    run: _SelectionRun,
    batch: tuple[Int8Array, Int32Array, Bytes, Int32Array],
) -> None:
    levels, categories, labels, sample_weights = batch
    shape = len(network.layers) + 1, _BLOCK_ROW_COUNT + 1, network.row_stride
    activations, statistics = np.zeros(shape, np.uint8), run.statistics[task_index]
    table_rows = np.empty((_BLOCK_ROW_COUNT, categories.shape[1]), np.int32)
    logits = np.empty(_BLOCK_ROW_COUNT * network.target_count, np.int32)
    first_row = task_index * _TASK_ROW_COUNT
    for start in range(first_row, min(first_row + _TASK_ROW_COUNT, len(levels)), _BLOCK_ROW_COUNT):
        count = min(_BLOCK_ROW_COUNT, len(levels) - start)
        source, target = categories[start : start + count].ravel(), table_rows.ravel()
        for index in range(len(source)):
            target[index] = source[index] & run.category_mask
        inputs = levels[start : start + count], table_rows[:count], np.uint64(0), statistics[:0]
        outputs = activations, logits[: count * network.target_count], statistics
        if run_forward_units(NO_THREAD_STATE, network, *inputs, *outputs, 0, ALL_UNITS):
            _choose_rows(network, run, start, outputs[1], labels, sample_weights)
        else:
            run.weights[start] = _INVALID_CATEGORY


@compile_kernel(
    types.void(
        types.int64,
        NETWORK_TYPE,
        describe_tuple(_SelectionRun),
        *BATCH_TYPES,
    )
)
def _score_records(
    thread_state_address: int,
    network: Network,
    run: _SelectionRun,
    levels: Int8Array,
    categories: Int32Array,
    labels: Bytes,
    sample_weights: Int32Array,
) -> None:
    batch = levels, categories, labels, sample_weights
    _run_task(thread_state_address, len(run.statistics), (network, run, batch))
