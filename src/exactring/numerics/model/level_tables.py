"""Learned level tables: the inputs of layer 0 that each level of a numeric column stands for.

A table is the plain encoding of the level, plus a piecewise linear function whose slopes are the
tensor levels.increments, plus a sparse term for single levels from the tensor levels.offsets.
Both gradients are linear in the samples' deltas, so they are exact for any split of a batch.
docs/reference/numerics.md has the arithmetic.
"""

from typing import NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils

from exactring.job.arrays import MISSING_LEVEL, Bytes, Int8Array, Int32Array, Int64Array
from exactring.job.layout import (
    DELTA_FRACTION,
    INPUT_FRACTION,
    INT8_LIMIT,
    LEVEL_COUNT,
    LEVEL_DELTA_FRACTION,
    LEVEL_SEGMENT_COUNT,
)
from exactring.job.spec import MAX_LEVEL_TABLE_WIDTH
from exactring.kernels.buffers import allocate_arrays
from exactring.kernels.gemm import UNSIGNED_OFFSET
from exactring.kernels.ir.intrinsics import (
    INT8,
    INT32,
    INT64,
    CallSite,
    Value,
    define_intrinsic,
    emit_broadcast,
    emit_shuffle,
)
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.memory import copy_bytes, fetch_and_add, get_address
from exactring.kernels.ir.vectors import (
    Vector,
    broadcast_lanes,
    get_lane_indices,
    load_lanes,
    store_lanes,
    take_maximum,
    take_minimum,
)
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.kernels.parallel import divide_up, parallel_kernel
from exactring.kernels.signatures import Int8s2D, Int32s2D, Integer, describe_tuple
from exactring.numerics.model.formats import MISSING_BASIS
from exactring.numerics.model.statistics import TRACE_DIGEST

SEGMENT_LEVEL_COUNT = LEVEL_COUNT // LEVEL_SEGMENT_COUNT
OFFSET_THRESHOLD = 32  # an offset of at most this magnitude has no effect

_TABLE_SHIFT = 4  # from a Q7 increment times a Q3 ramp to a Q6 input
_OFFSET_SHIFT = 1  # a Q7 offset counts four times
_OFFSET_CHANNEL = 1
_COLUMNS_PER_TASK = 32
# A column's sums: for each segment, and then for the missing level, the deltas of four channels
# and the same deltas times the level's index in its segment; then the deltas by level.
_SEGMENT_SUM_COUNT = 2 * MAX_LEVEL_TABLE_WIDTH
_FIRST_LEVEL_SUM = (LEVEL_SEGMENT_COUNT + 1) * _SEGMENT_SUM_COUNT
SUM_COUNT_PER_COLUMN = _FIRST_LEVEL_SUM + LEVEL_COUNT


class LevelTables(NamedTuple):
    """The arrays have one row per numeric column, and none in numerics version 1."""

    increments: Int8s2D  # the compute weights, by segment and then by channel
    offsets: Int8s2D  # the compute weights, by level - MISSING_LEVEL
    entries: Int32s2D  # written by build_entries, by level - MISSING_LEVEL: a byte per channel
    width: Integer  # the number of channels


def allocate_level_tables(increments: Int8Array, offsets: Int8Array) -> LevelTables:
    """Return the tables of those compute weights. Call build_entries whenever they change."""
    [entries] = allocate_arrays([(offsets.shape, np.int32)])
    width = increments.shape[1] // (LEVEL_SEGMENT_COUNT + 1)
    return LevelTables(increments, offsets, entries, width)


@inline_kernel
def _shrink_offsets(offsets: Vector) -> Vector:
    clipped = take_minimum(take_maximum(offsets, -OFFSET_THRESHOLD), OFFSET_THRESHOLD)
    return (offsets - clipped) << _OFFSET_SHIFT


@helper_kernel
def _build_channel(tables: LevelTables, column: int, channel: int) -> None:
    """Set the byte of channel in the column's entries. A vector covers two segments."""
    increments, entries = tables.increments[column, channel :: tables.width], tables.entries[column]
    lanes = get_lane_indices()
    lower_ramp = take_minimum(lanes, SEGMENT_LEVEL_COUNT)
    total = 1 << _TABLE_SHIFT - 1
    for segment in range(LEVEL_SEGMENT_COUNT // 2):
        total -= SEGMENT_LEVEL_COUNT * increments[segment]
    for segment in range(0, LEVEL_SEGMENT_COUNT, 2):
        start = segment * SEGMENT_LEVEL_COUNT
        lower, upper = np.int64(increments[segment]), np.int64(increments[segment + 1])
        values = (lower_ramp * lower + (lanes - lower_ramp) * upper + total) >> _TABLE_SHIFT
        total += SEGMENT_LEVEL_COUNT * int(lower + upper)
        if channel == 0:
            values += lanes + (start + MISSING_LEVEL)
        elif channel == _OFFSET_CHANNEL:
            values += _shrink_offsets(load_lanes(tables.offsets, (column, start)))
        values = take_minimum(take_maximum(values, -INT8_LIMIT), INT8_LIMIT)
        previous = load_lanes(entries, start) if channel else broadcast_lanes(0)
        store_lanes(entries, start, previous | (values & 0xFF) << 8 * channel)


@compile_kernel(types.void(describe_tuple(LevelTables)))
def build_entries(tables: LevelTables) -> None:
    """Compute tables.entries from the current increments and offsets."""
    for column in range(len(tables.entries)):
        missing_entry = 0
        for channel in range(tables.width):
            _build_channel(tables, column, channel)
            value = np.int64(
                tables.increments[column, LEVEL_SEGMENT_COUNT * tables.width + channel]
            )
            value += (channel == 1) << INPUT_FRACTION
            missing_entry |= (min(int(value), INT8_LIMIT) & 0xFF) << 8 * channel
        tables.entries[column, 0] = missing_entry


def compute_level_inputs(increments: Int8Array, offsets: Int8Array) -> Int8Array:
    """Return the inputs of those compute weights by column, level - MISSING_LEVEL and channel."""
    tables = allocate_level_tables(increments, offsets)
    build_entries(tables)
    return tables.entries.view(np.int8).reshape(*offsets.shape, -1)[:, :, : tables.width]


@inline_kernel
def write_level_inputs(tables: LevelTables, levels: Int8Array, row: int, inputs: Bytes) -> None:
    """Write the inputs of one row's numeric columns, and up to two bytes of excess."""
    address = get_address(inputs, (row, 0))
    for column in range(levels.shape[1]):
        entry = get_address(tables.entries, (column, levels[row, column] - MISSING_LEVEL))
        copy_bytes(address + column * tables.width, entry, MAX_LEVEL_TABLE_WIDTH)


@define_intrinsic(types.int64)
def _add_segment_sums(
    site: CallSite,
    sums: Value,
    index: Value,
    totals_address: Value,
    entry: Value,
    offset: Value,
    exponent: Value,
    shift: Value,
    ramp: Value,
    checksums: Value,
) -> Value:
    """Add four deltas, and then the deltas times ramp, to sums; return that of _OFFSET_CHANNEL.

    The same eight addends go to the int64 values at the pointer checksums.
    A delta is ((total - offset) << exponent) >> shift, rounded half up, of an int32 total. It is 0
    if it would push its byte of entry past the limit, where two levels could not move apart again.
    """
    builder = site.builder
    narrow, wide = (ir.VectorType(t, MAX_LEVEL_TABLE_WIDTH) for t in (INT32, INT64))
    totals = builder.load(builder.inttoptr(totals_address, narrow.as_pointer()), align=4)
    deltas = builder.sext(builder.sub(totals, emit_broadcast(builder, offset, narrow)), wide)
    half = builder.shl(INT64(1), builder.sub(shift, INT64(1)))
    deltas = builder.shl(deltas, emit_broadcast(builder, exponent, wide))
    deltas = builder.add(deltas, emit_broadcast(builder, half, wide))
    deltas = builder.ashr(deltas, emit_broadcast(builder, shift, wide))
    inputs = builder.sext(builder.bitcast(entry, ir.VectorType(INT8, MAX_LEVEL_TABLE_WIDTH)), wide)
    limit, zero = emit_broadcast(builder, INT64(INT8_LIMIT), wide), wide(None)
    blocked = builder.select(builder.icmp_signed("<", deltas, zero), limit, builder.neg(limit))
    deltas = builder.select(builder.icmp_signed("==", inputs, blocked), zero, deltas)
    products = builder.mul(deltas, emit_broadcast(builder, ramp, wide))
    addends = emit_shuffle(builder, deltas, products, range(_SEGMENT_SUM_COUNT))
    checksums = builder.bitcast(checksums, addends.type.as_pointer())
    builder.store(builder.add(builder.load(checksums), addends), checksums)
    pointer = builder.bitcast(site.get_pointer(sums, index), addends.type.as_pointer())
    builder.store(builder.add(builder.load(pointer, align=8), addends), pointer, align=8)
    return builder.extract_element(deltas, INT32(_OFFSET_CHANNEL))


@define_intrinsic(types.CPointer(types.int64))
def _allocate_checksums(site: CallSite) -> Value:
    """Return a vector of _SEGMENT_SUM_COUNT zeros on the stack, which LLVM keeps in a register."""
    vector = ir.VectorType(INT64, _SEGMENT_SUM_COUNT)
    pointer = cgutils.alloca_once_value(site.builder, vector(None))
    return site.builder.bitcast(pointer, INT64.as_pointer())


@helper_kernel
def add_level_deltas(
    tables: LevelTables,
    levels: Int8Array,
    totals: Int32Array,
    exponents: Int32Array,
    mantissa_sums: Int32Array,
    weight_fraction: int,
    sums: Int64Array,
    traces: Int64Array,
) -> int:
    """Add the deltas of the numeric inputs to sums, by column, and return the total added.

    totals are the products of layer 0's mantissas with its unsigned weights; exponents and
    mantissa_sums belong to those mantissas. The sums of unused channels are never read. Each row's
    deltas of the other channels are also added to the digest in its trace.
    """
    shift = weight_fraction + DELTA_FRACTION - LEVEL_DELTA_FRACTION
    checksums, previous_total = _allocate_checksums(), 0
    for row in range(len(levels)):
        offset, exponent = UNSIGNED_OFFSET * mantissa_sums[row], exponents[row]
        for column in range(levels.shape[1]):
            index = np.int64(levels[row, column]) - MISSING_LEVEL
            segment = index // SEGMENT_LEVEL_COUNT if index else LEVEL_SEGMENT_COUNT
            sums[column, np.uint64(_FIRST_LEVEL_SUM + index)] += _add_segment_sums(
                sums,
                (column, segment * _SEGMENT_SUM_COUNT),
                get_address(totals, (row, column * tables.width)),
                tables.entries[column, np.uint64(index)],
                offset,
                exponent,
                shift,
                index % SEGMENT_LEVEL_COUNT,
                checksums,
            )
        used_total = 0
        for channel in range(MAX_LEVEL_TABLE_WIDTH):
            lanes = checksums[channel] + checksums[MAX_LEVEL_TABLE_WIDTH + channel]
            used_total += lanes if channel < tables.width else 0
        traces[row, TRACE_DIGEST] += used_total - previous_total
        previous_total = used_total
    total: int = checksums[_OFFSET_CHANNEL]  # its deltas are also added by level
    for lane in range(_SEGMENT_SUM_COUNT):
        total += checksums[lane]
    return total


@helper_kernel
def _store_increment_gradients(sums: Int64Array, width: int, gradients: Int64Array) -> None:
    """Multiply one column's sums by the transposed ramps, which are zero at level 0."""
    for channel in range(width):
        missing_sum = sums[LEVEL_SEGMENT_COUNT * _SEGMENT_SUM_COUNT + channel]
        gradients[LEVEL_SEGMENT_COUNT * width + channel] = MISSING_BASIS * missing_sum
        higher_sum = 0
        for segment in range(LEVEL_SEGMENT_COUNT - 1, -1, -1):
            start = segment * _SEGMENT_SUM_COUNT + channel
            ramp_sum = sums[start + MAX_LEVEL_TABLE_WIDTH]
            gradients[segment * width + channel] = SEGMENT_LEVEL_COUNT * higher_sum + ramp_sum
            higher_sum += sums[start]
        for segment in range(LEVEL_SEGMENT_COUNT // 2):
            gradients[segment * width + channel] -= SEGMENT_LEVEL_COUNT * higher_sum


@parallel_kernel
def _store_columns(
    _thread_state_address: int,
    task_index: int,
    width: int,
    thread_sums: Int64Array,
    gradients: Int64Array,
    total: Int64Array,
) -> None:
    column_count, increment_count = thread_sums.shape[1], (LEVEL_SEGMENT_COUNT + 1) * width
    first_column = task_index * _COLUMNS_PER_TASK
    for column in range(first_column, min(first_column + _COLUMNS_PER_TASK, column_count)):
        sums = thread_sums[0, column]
        for thread_index in range(1, len(thread_sums)):
            addends = thread_sums[thread_index, column]
            for index in range(SUM_COUNT_PER_COLUMN):
                sums[index] += addends[index]
                addends[index] = 0
        fetch_and_add(total, 0, sums.sum())
        _store_increment_gradients(sums, width, gradients[column * increment_count :])
        offset_gradients = gradients[column_count * increment_count + column * LEVEL_COUNT :]
        for index in range(LEVEL_COUNT):
            offset_gradients[index] = sums[_FIRST_LEVEL_SUM + index]
        offset_gradients[0] = 0  # the missing level has no offset
        sums.fill(0)


@inline_kernel
def store_level_gradients(
    thread_state_address: int, width: int, thread_sums: Int64Array, gradients: Int64Array
) -> int:
    """Write the gradient sums of the increments and then of the offsets, and clear thread_sums.

    thread_sums has the sums of add_level_deltas for each thread. Return their total.
    """
    task_count = divide_up(thread_sums.shape[1], _COLUMNS_PER_TASK)
    total = np.zeros(1, np.int64)
    _store_columns(thread_state_address, task_count, (width, thread_sums, gradients, total))
    return int(total[0])


assert LANE_COUNT == 2 * SEGMENT_LEVEL_COUNT and MISSING_BASIS == 1 << _TABLE_SHIFT
