"""Kernels that apply the update to whole dense chunks and to single embedding rows."""

from typing import Any, NamedTuple

import numpy as np
from numba import types
from numba.np.unsafe.ndarray import to_fixed_tuple

from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.memory import (
    CACHE_LINE_BYTES,
    fetch_and_add,
    get_address,
    order_stores,
    prefetch,
)
from exactring.kernels.jit import compile_kernel, helper_kernel
from exactring.kernels.parallel import divide_up, parallel_kernel
from exactring.kernels.signatures import (
    Bytes1D,
    Bytes2D,
    Int32s1D,
    Int64s1D,
    Int64s2D,
    Integer,
    describe_tuple,
)
from exactring.numerics.optimizers.adamw import (
    COEFFICIENT_COUNT,
    MAX_STREAMING_MASTER_LIMIT,
    STREAMING_LANE_COUNT,
    update_vector,
    update_vector_streaming,
)
from exactring.numerics.optimizers.coefficients import Coefficients
from exactring.numerics.optimizers.monotonic import NO_BOUNDS
from exactring.numerics.optimizers.muon import update_tile

# Columns of the placement table, which has one row for each chunk. Offsets count int32 words.
PLACEMENT_COLUMN_COUNT = 8
(
    SLOT,  # index among the held chunks, or -1
    TENSOR,
    VALUE_COUNT,
    COLUMN_COUNT,
    COMPUTE_WIDTH,
    MOMENT_DISTANCE,  # from a master to its moments
    COMMITTED_OFFSET,
    SPARE_OFFSET,  # a dense chunk's second buffer; -1 for an embedding chunk
) = range(PLACEMENT_COLUMN_COUNT)
# Columns of a row table, which has one row for each embedding row of an update.
ROW_CHUNK, ROW_OFFSET, ROW_VALUE_START = range(3)

_COMPUTE_SHIFT = Coefficients._fields.index("compute_shift")
_MASTER_LIMIT = Coefficients._fields.index("master_limit")
_USES_MUON = Coefficients._fields.index("uses_muon")
_COPIES_TOTALS = Coefficients._fields.index("copies_totals")
_PREFETCH_ROW_COUNT = 12
_PREFETCH_BYTES = 2048
_ROWS_PER_TASK = 1024


class StateArrays(NamedTuple):
    """A holder's state, and the coefficients of one step."""

    words: Int32s1D
    placements: Int64s2D
    coefficient_table: Int64s2D  # by tensor
    counts: Int64s2D  # by chunk: overflowing totals, and updated weights at the constraint
    changed_leaves: Bytes2D  # by slot
    newest_offsets: Int64s1D  # by chunk: where its state is with the pending update
    checksums: Int64s1D  # by chunk: the sum of the words of that state; the low 32 bits count
    bound_offsets: Int64s1D  # this and the next are a monotonic.BoundTable
    bound_codes: Bytes1D
    backend: Integer


STATE_ARRAYS_TYPE = describe_tuple(StateArrays)


@helper_kernel
def _update_values(addresses: Any, value_count: int, coefficients: Any) -> tuple[int, int, int]:
    tail_start = value_count - value_count % STREAMING_LANE_COUNT
    if coefficients[_MASTER_LIMIT] > MAX_STREAMING_MASTER_LIMIT:
        tail_start = 0
    overflows = constrained = checksum = 0
    for index in range(0, tail_start, STREAMING_LANE_COUNT):
        for line in range(0, 4 * STREAMING_LANE_COUNT, CACHE_LINE_BYTES):
            prefetch(addresses[1] + 4 * index + line + _PREFETCH_BYTES)
            prefetch(addresses[2] + 4 * index + line + _PREFETCH_BYTES)
        added = update_vector_streaming(addresses, index, STREAMING_LANE_COUNT, coefficients)
        overflows, constrained = overflows + added[0], constrained + added[1]
        checksum += added[2]
    for index in range(tail_start, value_count, LANE_COUNT):
        added = update_vector(addresses, index, value_count - index, coefficients)
        overflows, constrained = overflows + added[0], constrained + added[1]
        checksum += added[2]
    return overflows, constrained, checksum


@helper_kernel
def _copy_totals(
    words: Int32Array, placement: Int64Array, totals: Int64Array
) -> tuple[int, int, int]:
    """Like _update_values, for a chunk of the pilot's history."""
    masters, checksum = words[placement[SPARE_OFFSET] :], 0
    moments = masters[placement[MOMENT_DISTANCE] :]
    for index in range(placement[VALUE_COUNT]):
        masters[index], moments[index] = totals[index], 0
        checksum += totals[index]
    return 0, 0, checksum


@helper_kernel
def _write_wide_differences(
    words: Int32Array, placement: Int64Array, shift: int, differences: Bytes, start: int
) -> None:
    """Write the differences of int16 or int32 compute values. Such chunks are few and small."""
    width, half = placement[COMPUTE_WIDTH], 1 << shift >> 1
    for index in range(placement[VALUE_COUNT]):
        old = (words[placement[COMMITTED_OFFSET] + index] + half) >> shift
        new = (words[placement[SPARE_OFFSET] + index] + half) >> shift
        for byte in range(width):
            differences[start + index * width + byte] = (new >> 8 * byte) - (old >> 8 * byte)


@compile_kernel((STATE_ARRAYS_TYPE, types.int64[::1], types.int64[::1], types.uint8[::1]))
def update_chunks(
    state: StateArrays, chunk_indices: Int64Array, totals: Int64Array, differences: Bytes
) -> tuple[int, int]:
    """Write the new state of dense chunks to their spare buffers. differences may be empty.

    Return the required sizes of totals and differences, or -1 if a chunk is not dense or not held.
    Nothing is written unless the arguments fit. All bookkeeping is here, outside the GIL.
    """
    words, placements, coefficient_table, counts, changed_leaves, newest_offsets, checksums = state[
        :7
    ]
    value_count = byte_count = 0
    for chunk_index in chunk_indices:
        if not 0 <= chunk_index < len(placements) or placements[chunk_index, SPARE_OFFSET] < 0:
            return -1, -1
        value_count += placements[chunk_index, VALUE_COUNT]
        byte_count += placements[chunk_index, VALUE_COUNT] * placements[chunk_index, COMPUTE_WIDTH]
    if len(totals) != value_count or 0 < len(differences) != byte_count:
        return value_count, byte_count

    value_start = byte_start = 0
    for chunk_index in chunk_indices:
        placement = placements[chunk_index]
        coefficients = to_fixed_tuple(coefficient_table[placement[TENSOR]], COEFFICIENT_COUNT)
        old, new = placement[COMMITTED_OFFSET], placement[SPARE_OFFSET]
        is_wide, bound_offset = placement[COMPUTE_WIDTH] > 1, state.bound_offsets[chunk_index]
        addresses = (
            get_address(totals, value_start),
            get_address(words, old),
            get_address(words, old + placement[MOMENT_DISTANCE]),
            get_address(words, new),
            get_address(words, new + placement[MOMENT_DISTANCE]),
            0 if bound_offset == NO_BOUNDS else get_address(state.bound_codes, bound_offset),
            get_address(differences, byte_start) if len(differences) and not is_wide else 0,
        )
        if coefficients[_USES_MUON]:
            shape = placement[VALUE_COUNT] // placement[COLUMN_COUNT], placement[COLUMN_COUNT]
            added = update_tile(state.backend, addresses, shape, coefficients)
        elif coefficients[_COPIES_TOTALS]:
            added = _copy_totals(words, placement, totals[value_start:])
        else:
            added = _update_values(addresses, placement[VALUE_COUNT], coefficients)
        if len(differences) and is_wide:
            shift = coefficients[_COMPUTE_SHIFT]
            _write_wide_differences(words, placement, shift, differences, byte_start)
        counts[chunk_index, 0], counts[chunk_index, 1], checksums[chunk_index] = added
        changed_leaves[placement[SLOT], :] = 1
        newest_offsets[chunk_index] = new
        value_start += placement[VALUE_COUNT]
        byte_start += placement[VALUE_COUNT] * placement[COMPUTE_WIDTH]
    order_stores()
    return value_count, byte_count


@compile_kernel("int64(int64[:, ::1], int64[::1], int64[::1], int64[:, ::1])")
def locate_rows(
    placements: Int64Array, chunk_row_starts: Int64Array, rows: Int64Array, row_table: Int64Array
) -> int:
    """Fill row_table and return the value count; -1 if a row is out of order or not held."""
    first_chunk = len(placements) - (len(chunk_row_starts) - 1)
    position = value_count = 0
    previous_row = -1
    for index in range(len(rows)):
        row = rows[index]
        if not previous_row < row < chunk_row_starts[-1]:
            return -1
        while row >= chunk_row_starts[position + 1]:
            position += 1
        chunk_index = first_chunk + position
        if placements[chunk_index, SLOT] < 0:
            return -1
        width = placements[chunk_index, COLUMN_COUNT]
        row_table[index, ROW_CHUNK] = chunk_index
        row_table[index, ROW_OFFSET] = (row - chunk_row_starts[position]) * width
        row_table[index, ROW_VALUE_START] = value_count
        value_count += width
        previous_row = row
    return value_count


@parallel_kernel
def _update_row_group(
    _thread_state_address: int,
    group_index: int,
    state_arrays: StateArrays,
    all_rows: Int64Array,
    totals: Int64Array,
    differences: Bytes,
    old_state: Int32Array,
    leaf_shift: int,
) -> None:
    words, placements, coefficient_table, counts, changed_leaves, _, checksums = state_arrays[:7]
    row_table = all_rows[group_index * _ROWS_PER_TASK : (group_index + 1) * _ROWS_PER_TASK]
    checksum_change, changed_chunk = 0, row_table[0, ROW_CHUNK]
    for index in range(len(row_table)):
        ahead = min(index + _PREFETCH_ROW_COUNT, len(row_table) - 1)
        chunk_index = row_table[ahead, ROW_CHUNK]
        offset = placements[chunk_index, COMMITTED_OFFSET] + row_table[ahead, ROW_OFFSET]
        for byte in range(0, 4 * placements[chunk_index, COLUMN_COUNT], CACHE_LINE_BYTES):
            prefetch(get_address(words, offset) + byte)
            prefetch(get_address(words, offset + placements[chunk_index, MOMENT_DISTANCE]) + byte)

        chunk_index, start = row_table[index, ROW_CHUNK], row_table[index, ROW_VALUE_START]
        row_offset, width = row_table[index, ROW_OFFSET], placements[chunk_index, COLUMN_COUNT]
        masters = placements[chunk_index, COMMITTED_OFFSET] + row_offset
        moments = masters + placements[chunk_index, MOMENT_DISTANCE]
        total_bits = old_sum = 0
        for column in range(width):
            old_state[0, np.uint64(start + column)] = words[np.uint64(masters + column)]
            old_state[1, np.uint64(start + column)] = words[np.uint64(moments + column)]
            old_sum += words[np.uint64(masters + column)] + words[np.uint64(moments + column)]
            total_bits |= totals[np.uint64(start + column)]
        if total_bits == 0:
            continue

        if chunk_index != changed_chunk:
            fetch_and_add(checksums, changed_chunk, checksum_change)
            checksum_change, changed_chunk = 0, chunk_index
        checksum_change -= old_sum
        tensor_index = placements[chunk_index, TENSOR]
        coefficients = to_fixed_tuple(coefficient_table[tensor_index], COEFFICIENT_COUNT)
        state = get_address(words, masters), get_address(words, moments)
        difference_address = get_address(differences, start) if len(differences) else 0
        addresses = (get_address(totals, start), *state, *state, 0, difference_address)
        for column in range(0, width, LANE_COUNT):
            added = update_vector(addresses, column, width - column, coefficients)
            checksum_change += added[2]
            if added[0] | added[1]:
                fetch_and_add(counts, (chunk_index, 0), added[0])
                fetch_and_add(counts, (chunk_index, 1), added[1])
        for leaf in range(row_offset >> leaf_shift, ((row_offset + width - 1) >> leaf_shift) + 1):
            changed_leaves[placements[chunk_index, SLOT], leaf] = 1
    fetch_and_add(checksums, changed_chunk, checksum_change)


@compile_kernel(
    types.void(
        types.int64,
        STATE_ARRAYS_TYPE,
        types.int64[:, ::1],
        types.int64[::1],
        types.uint8[::1],
        types.int32[:, ::1],
        types.int64,
    )
)
def update_rows(
    thread_state_address: int,
    state: StateArrays,
    row_table: Int64Array,
    totals: Int64Array,
    differences: Bytes,
    old_state: Int32Array,
    leaf_shift: int,
) -> None:
    """Update in place the rows whose totals are not all zero, and add to their chunks' counts.

    old_state receives the masters and the moments of every row from before the update.
    """
    arguments = state, row_table, totals, differences, old_state, leaf_shift
    _update_row_group(thread_state_address, divide_up(len(row_table), _ROWS_PER_TASK), arguments)


@compile_kernel("void(int32[::1], int64, int64[:, ::1], int64[:, ::1], int32[:, ::1])")
def restore_rows(
    words: Int32Array,
    first_offset: int,
    placements: Int64Array,
    row_table: Int64Array,
    old_state: Int32Array,
) -> None:
    """Write old_state back into words, which holds the state from first_offset on."""
    for index in range(len(row_table)):
        placement = placements[row_table[index, ROW_CHUNK]]
        masters = placement[COMMITTED_OFFSET] + row_table[index, ROW_OFFSET] - first_offset
        start = row_table[index, ROW_VALUE_START]
        for column in range(placement[COLUMN_COUNT]):
            words[masters + column] = old_state[0, start + column]
            words[masters + placement[MOMENT_DISTANCE] + column] = old_state[1, start + column]


@compile_kernel("int64[:, ::1](int64[:, ::1], int64[:, ::1], int64[::1], int64)")
def sum_counts(
    placements: Int64Array, counts: Int64Array, chunk_indices: Int64Array, tensor_count: int
) -> Int64Array:
    """Return the counts of those chunks, summed by tensor."""
    sums = np.zeros((tensor_count, 2), np.int64)
    for chunk_index in chunk_indices:
        for column in range(2):
            sums[placements[chunk_index, TENSOR], column] += counts[chunk_index, column]
    return sums
