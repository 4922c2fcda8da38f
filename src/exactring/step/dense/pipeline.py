"""Everything that a worker does with a dense chunk, in one task, while it is in one core's cache.

One kernel call runs a batch of chunks on all threads (journal/native-tasks.md).
"""

import enum
from typing import Any, NamedTuple

import numpy as np
from numba import types

from exactring.job.arrays import Bytes, Int64Array
from exactring.job.layout import CHUNK_VALUE_COUNT
from exactring.kernels.ir.clock import read_clock_ns
from exactring.kernels.ir.memory import fetch_and_add
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.kernels.parallel import get_scratch, parallel_kernel
from exactring.kernels.sha256 import DIGEST_BYTES
from exactring.kernels.signatures import Bytes1D, Int64s1D, Int64s2D, describe_tuple
from exactring.numerics.digest_trees import TREE_ARRAYS_TYPE, TreeArrays, update_trees
from exactring.numerics.model.checks.gradient_checksums import checksum_chunk_sums
from exactring.numerics.model.compute_weights import add_to_chunks
from exactring.numerics.model.gradients.weight_gradients import (
    GRADIENT_INPUTS_TYPE,
    GradientInputs,
    compute_gradients,
)
from exactring.numerics.optimizers.update import STATE_ARRAYS_TYPE, StateArrays, update_chunks
from exactring.step.codec.checksums import checksum_bytes
from exactring.step.codec.packing import (
    add_packed,
    checksum_sums,
    compute_checksum_and_total,
    pack_with_buffer,
)
from exactring.step.codec.parts import get_part, set_part

NO_SLOT = -1  # pads the input slots of a chunk
_DIFFERENCES_START = 8 * CHUNK_VALUE_COUNT  # in scratch memory, after the sums
_BUFFER_START = _DIFFERENCES_START + 4 * CHUNK_VALUE_COUNT


class Action(enum.IntEnum):
    """Bits that select a chunk's stages. A payload is sums, unless GATHER is set."""

    COMPUTE_GRADIENTS = 1
    PACK_SUMS = 2
    UPDATE = 4
    REPORT = 8  # hash the update
    PACK_DIFFERENCES = 16
    GATHER = 32
    ADD_DIFFERENCES = 64
    CONFIRM = 128  # hash the update as the second holder
    CHECKSUM_DIFFERENCES = 256  # state the checksum of the differences that all workers must apply
    MISSING_REPLICA = 512  # times the number of replicas for which the reporter adds the checksum


class Total(enum.IntEnum):
    """The indices of a batch's totals. The checksums come as in StepRecords."""

    GRADIENT_CHECKSUM = 0
    REPORTED_TOTAL_CHECKSUM = 1
    REPLICA_TOTAL_CHECKSUM = 2
    REPORTED_DIFFERENCE_CHECKSUM = 3
    APPLIED_DIFFERENCE_CHECKSUM = 4
    DENSE_TOTAL = 5
    APPLIED_GRADIENT_CHECKSUM = 6
    GRADIENT_TIME_NS = 7
    MALFORMED_COUNT = 8


_TOTAL_COUNT = len(Total)
_NEEDS_DIGEST = Action.REPORT | Action.CONFIRM
_NEEDS_DIFFERENCES = Action.CHECKSUM_DIFFERENCES | Action.PACK_DIFFERENCES | Action.ADD_DIFFERENCES


class ChunkBatch(NamedTuple):
    chunk_indices: Int64s1D
    actions: Int64s1D
    value_counts: Int64s1D
    byte_counts: Int64s1D
    input_slots: Int64s2D  # in the part table, by chunk
    output_slots: Int64s2D  # of the packed sums and the packed differences, by chunk
    weight_storage: Bytes1D  # these two are those of ComputeWeights
    weight_locations: Int64s2D
    chunk_table: Int64s2D  # that of the layout


@inline_kernel
def _add_total(totals: Int64Array, total: Total, amount: int) -> None:
    fetch_and_add(totals, total.value, np.int64(amount))


@helper_kernel
def _add_parts(values: Any, table: Int64Array, slots: Int64Array, totals: Int64Array) -> bool:
    for slot in slots:
        if slot != NO_SLOT and not add_packed(values, get_part(table, slot)):
            _add_total(totals, Total.MALFORMED_COUNT, 1)
            return False
    return True


@inline_kernel
def _compute_sums(
    gradients: GradientInputs, chunk: int, sums: Int64Array, totals: Int64Array
) -> int:
    """Write this worker's own sums, and return their checksum."""
    start_ns = read_clock_ns()
    compute_gradients(gradients, chunk, sums)
    _add_total(totals, Total.GRADIENT_TIME_NS, read_clock_ns() - start_ns)
    checksum, total = compute_checksum_and_total(sums, chunk)
    _add_total(totals, Total.DENSE_TOTAL, total)
    _add_total(totals, Total.GRADIENT_CHECKSUM, checksum)
    return checksum


@inline_kernel
def _use_differences(batch: ChunkBatch, index: int, differences: Bytes, totals: Int64Array) -> None:
    actions, chunks = batch.actions[index], batch.chunk_indices[index : index + 1]
    checksum = checksum_bytes(differences, chunks[0])
    if actions & Action.CHECKSUM_DIFFERENCES:
        _add_total(totals, Total.REPORTED_DIFFERENCE_CHECKSUM, checksum)
    if actions & Action.ADD_DIFFERENCES:
        if not add_to_chunks(batch.weight_storage, batch.weight_locations, chunks, differences):
            raise ValueError("a chunk does not match its differences")
        _add_total(totals, Total.APPLIED_DIFFERENCE_CHECKSUM, checksum)


@parallel_kernel
def _process_chunk(
    thread_state_address: int,
    index: int,
    batch: ChunkBatch,
    table: Int64Array,
    gradients: GradientInputs,
    state: StateArrays,
    trees: TreeArrays,
    outputs: tuple[Int64Array, Bytes, list[Bytes]],
) -> None:
    totals, digests, parts = outputs
    chunks, actions = batch.chunk_indices[index : index + 1], batch.actions[index]
    slots, scratch = batch.input_slots[index], get_scratch(thread_state_address)
    sums = scratch[: 8 * batch.value_counts[index]].view(np.int64)
    byte_count = batch.byte_counts[index] if actions & _NEEDS_DIFFERENCES else 0
    differences = scratch[_DIFFERENCES_START : _DIFFERENCES_START + byte_count]
    if actions & Action.GATHER:
        differences.fill(0)
        if _add_parts(differences, table, slots, totals):
            _use_differences(batch, index, differences, totals)
        return

    checksum: Any = np.uint64(0)
    if actions & Action.COMPUTE_GRADIENTS:
        checksum = _compute_sums(gradients, chunks[0], sums, totals)
    else:
        sums.fill(0)
    if not _add_parts(sums, table, slots, totals):
        return
    if actions & Action.PACK_SUMS:
        parts[2 * index] = part = pack_with_buffer(sums, scratch[_BUFFER_START:])
        set_part(table, batch.output_slots[index, 0], part)
    if not actions & Action.UPDATE:
        return

    if len(slots):
        checksum = checksum_sums(sums, chunks[0])
    if update_chunks(state, chunks, sums, differences)[0] < 0:
        raise ValueError("a chunk to update is not held")
    if actions & Action.REPORT:
        _add_total(totals, Total.REPORTED_TOTAL_CHECKSUM, checksum)
        applied_checksum = checksum_chunk_sums(sums, batch.chunk_table[chunks[0]])
        _add_total(totals, Total.APPLIED_GRADIENT_CHECKSUM, applied_checksum)
        for _ in range(actions // Action.MISSING_REPLICA.value):
            _add_total(totals, Total.REPLICA_TOTAL_CHECKSUM, checksum)
    else:
        _add_total(totals, Total.REPLICA_TOTAL_CHECKSUM, checksum)
    if actions & _NEEDS_DIGEST:
        update_trees(trees, chunks, state.words, state.newest_offsets, digests[index : index + 1])
    if actions & Action.PACK_DIFFERENCES:
        parts[2 * index + 1] = part = pack_with_buffer(differences, scratch[_BUFFER_START:])
        set_part(table, batch.output_slots[index, 1], part)
    if actions & _NEEDS_DIFFERENCES:
        _use_differences(batch, index, differences, totals)


@compile_kernel(
    (
        types.int64,
        describe_tuple(ChunkBatch),
        types.int64[:, ::1],
        GRADIENT_INPUTS_TYPE,
        STATE_ARRAYS_TYPE,
        TREE_ARRAYS_TYPE,
    )
)
def process_chunks(
    thread_state_address: int,
    batch: ChunkBatch,
    table: Int64Array,
    gradients: GradientInputs,
    state: StateArrays,
    trees: TreeArrays,
) -> tuple[Int64Array, Bytes, list[Bytes]]:
    """Return the totals, each chunk's digest, and the memory of the parts that it packs.

    table is the part table of codec.parts. A digest is undefined without REPORT or CONFIRM.
    """
    count, nothing = len(batch.chunk_indices), np.empty(0, np.uint8)
    digests = np.empty((count, DIGEST_BYTES), np.uint8)
    outputs = np.zeros(_TOTAL_COUNT, np.int64), digests, [nothing] * (2 * count)
    _process_chunk(thread_state_address, count, (batch, table, gradients, state, trees, outputs))
    return outputs
