"""Removes the zeros from a GEMM's left operand, for kernels.sparse_gemm (journal/sparse-gemm.md).

Two rows with similar zeros form a *pair*, and LANE_COUNT pairs a *group*. A group runs in *steps*.
Each step has a *window* of 64 consecutive indices of the summed dimension. From it, each pair takes
its next four indices at which one of its rows is not zero. Windows overlap by half, so a pair with
few values in one half takes values from the next, and few steps have unused lanes.
"""

from typing import NamedTuple

import numpy as np
from numba import carray, types

from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.kernels.gemm import TILE_ROWS
from exactring.kernels.instruction_sets import INSTRUCTION_SETS, has_features
from exactring.kernels.ir.intrinsics import INT64, CallSite, Value, call_llvm
from exactring.kernels.ir.lanes import LANE_COUNT, build_constant, build_mask, load_vector
from exactring.kernels.ir.memory import CACHE_LINE_BYTES, define_stack_allocator, get_address
from exactring.kernels.ir.vectors import (
    broadcast_lanes,
    count_lane_bits,
    count_ones,
    define_vector_function,
    find_largest_lane,
    find_nonzero_bytes,
    get_lane_indices,
    keep_where_below,
    load_lanes,
    store_lanes,
    take_maximum,
    transpose_words,
)
from exactring.kernels.jit import helper_kernel, inline_kernel
from exactring.kernels.parallel import divide_up

GROUP_ROWS = 2 * LANE_COUNT
WINDOW_BYTES = 64
# A step has three lines: its indices in the window, and the values of its pairs' two rows.
STEP_LINE_COUNT = 3
STEP_BYTES = STEP_LINE_COUNT * CACHE_LINE_BYTES

_BACKEND_INDEX = 0
VNNI = INSTRUCTION_SETS[_BACKEND_INDEX]
IS_SUPPORTED = VNNI.is_supported() and has_features(
    "avx512vbmi", "avx512vbmi2", "avx512vpopcntdq", "bmi2"
)

# The dense tile is faster outside these limits.
_MIN_ROW_COUNT = 2 * GROUP_ROWS
_MIN_WEIGHT_COUNT = 1 << 19
_MIN_DEPTH, MAX_DEPTH = 512, 4096
# The time of a step relative to a dense quad. It has one shuffle for two multiplications. AMD
# (which has SSE4a) runs them on three ports, and Intel on two; the second figure is an estimate.
_STEP_COST = 1.2 if has_features("sse4a") else 1.55
_GROUPING_COST, _UNPACKING_COST = 80, 12  # in columns and in rows of the dense product

WINDOW_DISTANCE = WINDOW_BYTES // 2
_LOWER_HALF = (1 << WINDOW_DISTANCE) - 1
_SIGNATURE_WORDS = _MIN_DEPTH // 32  # rows are compared by the zeros of their first indices
_INDEX_BITS = 16
_INDEX_MASK = (1 << _INDEX_BITS) - 1
_STREAM_BYTES = MAX_DEPTH + CACHE_LINE_BYTES  # one pair's part of one line of all steps
_PLANE_BYTES = LANE_COUNT * _STREAM_BYTES

_allocate_streams = define_stack_allocator(np.uint8, STEP_LINE_COUNT * _PLANE_BYTES)
_allocate_masks = define_stack_allocator(np.int64, LANE_COUNT)


class RowGroups(NamedTuple):
    """The leading rows of a left operand without their zeros. The other rows stay dense."""

    rows: Int64Array  # pair p has rows[2 * p] and rows[2 * p + 1]; copies pad the last group
    step_starts: Int64Array  # each group's first step, and then the step count
    windows: Int32Array  # by step: the first index of its window
    steps: Bytes  # STEP_BYTES each, aligned to a cache line


@helper_kernel
def _pair_rows(left: Bytes, rows: Int64Array) -> None:
    """Reorder rows so that each even one precedes the most similar one."""
    row_count = len(rows)
    signatures = np.empty((_SIGNATURE_WORDS, row_count + LANE_COUNT), np.int32)
    for row in range(row_count):
        for word in range(0, _SIGNATURE_WORDS, 2):
            mask = find_nonzero_bytes(left, (rows[row], 32 * word))
            signatures[word, row], signatures[word + 1, row] = mask, mask >> 32
    for index in range(1, row_count, 2):
        scores = broadcast_lanes(0)
        for start in range(index, row_count, LANE_COUNT):
            zero_counts = broadcast_lanes(_MIN_DEPTH + 1)
            for word in range(_SIGNATURE_WORDS):
                union = load_lanes(signatures, (word, start)) | signatures[word, index - 1]
                zero_counts -= count_lane_bits(union)
            candidates = get_lane_indices() + start
            keys = keep_where_below(zero_counts << _INDEX_BITS | candidates, candidates, row_count)
            scores = take_maximum(scores, keys)
        best = find_largest_lane(scores) & _INDEX_MASK
        rows[index], rows[best] = rows[best], rows[index]
        for word in range(_SIGNATURE_WORDS):
            signatures[word, best] = signatures[word, index]


@inline_kernel
def _mask_window(start: int, depth: int) -> int:
    """Return the bits of the window at start whose indices are below depth."""
    return -1 if depth - start >= WINDOW_BYTES else (1 << depth - start) - 1


@inline_kernel
def _find_pair_values(left: Bytes, first: int, second: int, start: int) -> int:
    mask: int = find_nonzero_bytes(left, (first, start)) | find_nonzero_bytes(left, (second, start))
    return mask


@helper_kernel
def _sort_pairs(left: Bytes, rows: Int64Array, depth: int) -> int:
    """Sort the pairs by their counts of non-zero indices; return the sum of the groups' largest."""
    counts, total = np.empty(len(rows) // 2, np.int32), 0
    for pair in range(len(counts)):
        first, second, count = rows[2 * pair], rows[2 * pair + 1], 0
        for start in range(0, depth, WINDOW_BYTES):
            mask = _find_pair_values(left, first, second, start)
            count += count_ones(mask & _mask_window(start, depth))
        index = pair
        while index and counts[index - 1] > count:
            counts[index] = counts[index - 1]
            rows[2 * index], rows[2 * index + 1] = rows[2 * index - 2], rows[2 * index - 1]
            index -= 1
        counts[index], rows[2 * index], rows[2 * index + 1] = count, first, second
    for pair in range(LANE_COUNT - 1, len(counts), LANE_COUNT):
        total += counts[pair]
    return total


@define_vector_function(types.int64)
def _take_values(
    site: CallSite, stream: Value, first: Value, second: Value, mask: Value, count: Value
) -> Value:
    """Append the first 32 indices of mask, and the bytes there of the windows first and second.

    Zeros follow fewer indices. Return mask without its first count indices.
    """
    builder = site.builder
    if not IS_SUPPORTED:
        return mask
    indices = build_constant(builder, range(WINDOW_BYTES)).resize(8)
    lines = indices, *(load_vector(builder, row, WINDOW_BYTES, 8) for row in (first, second))
    for plane, line in enumerate(lines):
        values = line.move_masked("compress", build_mask(builder, mask, WINDOW_BYTES))
        target = builder.add(stream, INT64(plane * _PLANE_BYTES))
        values.shuffle(values, range(WINDOW_DISTANCE)).store(target)
    return call_llvm(builder, "llvm.x86.bmi.pdep.64", INT64, builder.shl(INT64(-1), count), mask)


@helper_kernel
def _compress_group(left: Bytes, depth: int, groups: RowGroups, group: int) -> None:
    """Each window gets as many steps as its lower half needs. The next no longer has that half."""
    rows, first_step = groups.rows[group * GROUP_ROWS :], groups.step_starts[group]
    streams = get_address(_allocate_streams(), 0)
    pending = carray(_allocate_masks(), LANE_COUNT)  # by pair: what the lower half still has
    step_count = largest_count = 0
    for pair in range(LANE_COUNT):
        pending[pair] = _find_pair_values(left, rows[2 * pair], rows[2 * pair + 1], 0) & _LOWER_HALF
        largest_count = max(largest_count, count_ones(pending[pair]))
    for start in range(0, depth, WINDOW_DISTANCE):
        upper_half = _mask_window(start, depth) & ~_LOWER_HALF
        added_count, largest_count = (largest_count + 3) >> 2, 0
        for pair in range(LANE_COUNT):
            first, second = rows[np.uint64(2 * pair)], rows[np.uint64(2 * pair + 1)]
            mask = _find_pair_values(left, first, second, start) & upper_half | pending[pair]
            windows = get_address(left, (first, start)), get_address(left, (second, start))
            stream = streams + pair * _STREAM_BYTES + 4 * step_count
            mask = _take_values(stream, *windows, mask, 4 * added_count)
            pending[pair] = mask = mask >> WINDOW_DISTANCE & _LOWER_HALF
            largest_count = max(largest_count, count_ones(mask))
        store_lanes(groups.windows, first_step + step_count, broadcast_lanes(start))
        step_count += added_count
    for step in range(0, step_count, LANE_COUNT):
        for line in range(STEP_LINE_COUNT):
            target = (first_step + step) * STEP_BYTES + line * CACHE_LINE_BYTES
            source = streams + line * _PLANE_BYTES + 4 * step
            transpose_words(get_address(groups.steps, target), STEP_BYTES, source, _STREAM_BYTES)
    groups.step_starts[group + 1] = first_step + step_count


@helper_kernel
def _order_rows(left: Bytes, rows: Int64Array, row_count: int, depth: int, width: int) -> int:
    """Return how many groups are faster than dense tiles, and order their rows."""
    whole_count = row_count - row_count % GROUP_ROWS
    _pair_rows(left, rows[:whole_count])
    kept_share = _sort_pairs(left, rows[:whole_count], depth) * GROUP_ROWS / whole_count / depth
    cost = _STEP_COST * kept_share + _GROUPING_COST / width
    if cost + _UNPACKING_COST / row_count >= 1:
        return 0
    if cost * GROUP_ROWS >= divide_up(row_count - whole_count, TILE_ROWS) * TILE_ROWS:
        return whole_count // GROUP_ROWS
    _pair_rows(left, rows[whole_count:row_count])
    return whole_count // GROUP_ROWS + 1


@helper_kernel
def group_rows(backend: int, left: Bytes, row_count: int, depth: int, width: int) -> RowGroups:
    """Prepare the first rows of left for their products with width columns.

    Loads may reach a cache line past depth.
    """
    rows, group_count = np.empty(row_count + -row_count % GROUP_ROWS, np.int64), 0
    is_large = row_count >= _MIN_ROW_COUNT and depth * width >= _MIN_WEIGHT_COUNT
    is_possible = IS_SUPPORTED and backend == _BACKEND_INDEX and _MIN_DEPTH <= depth <= MAX_DEPTH
    if is_large and is_possible:
        for row in range(len(rows)):
            rows[row] = min(row, row_count - 1)
        group_count = _order_rows(left, rows, row_count, depth, width)
    for row in range(group_count * GROUP_ROWS, row_count):
        rows[row] = row
    rows = rows[: max(row_count, group_count * GROUP_ROWS)]
    # Each group has spare steps, because whole vectors of them are stored.
    capacity = group_count * ((depth + WINDOW_DISTANCE) // 4 + LANE_COUNT)
    buffer = np.empty(capacity * STEP_BYTES + CACHE_LINE_BYTES, np.uint8)
    steps = buffer[-get_address(buffer, 0) % CACHE_LINE_BYTES :]
    groups = RowGroups(
        rows, np.zeros(group_count + 1, np.int64), np.empty(capacity, np.int32), steps
    )
    for group in range(group_count):
        _compress_group(left, depth, groups, group)
    return groups
