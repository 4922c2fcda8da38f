"""The stream: epoch after epoch, each a permutation of the blocks of consecutive records.

An epoch has record_count positions. A slot is a block's rank in its epoch. The last block of the
source may be short, which moves all later slots of that epoch forward.
"""

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.kernels.ir.memory import get_address, prefetch, to_byte_pointer
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.kernels.random import draw_bits
from exactring.numerics.sampling.permutation import invert_value, permute_values

_SLOTS_PER_PASS = 512
_RANGES_PER_ENTRY = 2
_PREFETCHED_BLOCK_COUNT = 16
_LOWEST_BITS = np.array([(byte & -byte).bit_length() - 1 for byte in range(256)], np.int8)


@inline_kernel
def _locate_slot(slot: int, short_slot: int, block_size: int, shortfall: int) -> int:
    return slot * block_size - (shortfall if slot > short_slot else 0)


def index_ranges(included: Int64Array, record_count: int) -> tuple[int, Int64Array]:
    """Return a shift, and _find_range_after for each multiple of 2**shift up to one past the end.

    A search among a million ranges then has one cache miss instead of about ten.
    """
    shift = min(62, (record_count * _RANGES_PER_ENTRY // len(included)).bit_length())
    starts = np.arange(((record_count - 1) >> shift) + 1) << shift
    return shift, np.append(np.searchsorted(included[:, 1], starts, side="right"), len(included))


@inline_kernel
def _find_range_after(included: Int64Array, range_index: tuple[int, Int64Array], index: int) -> int:
    """Return the first row of included whose stop is above index."""
    shift, rows = range_index
    entry = min(index >> shift, len(rows) - 2)
    low, high = rows[entry], rows[entry + 1]
    while low < high:
        middle = (low + high) >> 1
        if included[middle, 1] <= index:
            low = middle + 1
        else:
            high = middle
    return int(low)


@inline_kernel
def _skip_bits(bitmap_addresses: Int64Array, index: int, stop: int, skipped_bit: int) -> int:
    """Return the first index at which the bitmaps' union differs from skipped_bit, or else stop."""
    while index < stop:
        union = 0
        for item in range(len(bitmap_addresses)):
            union |= int(np.int64(to_byte_pointer(bitmap_addresses[item])[index >> 3]))
        differing = (union ^ 255 * skipped_bit) >> (index & 7)
        if differing != 0:
            return min(stop, index + int(_LOWEST_BITS[differing]))
        index = (index | 7) + 1
    return stop


@helper_kernel
def _sort_values(values: Int64Array) -> None:
    """Shell sort, which compiles in a tenth of the time of Numba's own sort."""
    gap = len(values)
    while gap > 1:
        gap = max(1, gap * 4 // 9)
        for index in range(gap, len(values)):
            value, target = values[index], index
            while target >= gap and values[target - gap] > value:
                values[target] = values[target - gap]
                target -= gap
            values[target] = value


@compile_kernel("int64(uint64, int64, int64, int64, int64)")
def locate_record(
    key: np.uint64, record_count: int, block_size: int, epoch: int, index: int
) -> int:
    """Return the stream position of the record with this global index in epoch."""
    epoch_key, block_count = draw_bits(key, epoch), -(-record_count // block_size)
    short_slot = invert_value(epoch_key, block_count, block_count - 1)
    slot = invert_value(epoch_key, block_count, index // block_size)
    offset = _locate_slot(slot, short_slot, block_size, block_count * block_size - record_count)
    return epoch * record_count + offset + index % block_size


@compile_kernel(
    "UniTuple(int64, 3)(uint64, int64, int64, int64[:, ::1], Tuple((int64, int64[::1])),"
    " int64[::1], int64[::1], int64, int64, int64, int64[:, ::1])"
)
def scan_stream(
    key: np.uint64,
    record_count: int,
    block_size: int,
    included: Int64Array,
    range_index: tuple[int, Int64Array],
    bitmap_addresses: Int64Array,
    sparse_blocks: Int64Array,
    cursor: int,
    stop_position: int,
    sample_limit: int,
    runs: Int64Array,
) -> tuple[int, int, int]:
    """Take included records from cursor on, until there are sample_limit or at stop_position.

    A record is included if it is in a range of included, and in no bitmap of bitmap_addresses.
    Returns (next cursor, sample count, run count), and stores as many of the maximal runs of
    consecutive indices in runs as fit. A non-empty sparse_blocks lists all blocks that have an
    included record; only their slots are then visited.
    """
    block_count = -(-record_count // block_size)
    shortfall = block_count * block_size - record_count
    slots = np.empty(max(_SLOTS_PER_PASS, len(sparse_blocks)), np.int64)
    blocks = np.empty(len(slots), np.int64)
    sample_count, run_count, run_stop = 0, 0, -1
    while cursor < stop_position:
        epoch, offset = divmod(cursor, record_count)
        epoch_key, epoch_start = draw_bits(key, epoch), cursor - offset
        short_slot = invert_value(epoch_key, block_count, block_count - 1)
        if len(sparse_blocks) > 0:
            slot_count, stop_slot = len(sparse_blocks), block_count
            for item in range(slot_count):
                slots[item] = invert_value(epoch_key, block_count, sparse_blocks[item])
            _sort_values(slots[:slot_count])
        else:
            is_shifted = offset >= (short_slot + 1) * block_size - shortfall
            first_slot = (offset + (shortfall if is_shifted else 0)) // block_size
            slot_count = min(_SLOTS_PER_PASS, block_count - first_slot)
            stop_slot = first_slot + slot_count
            for item in range(slot_count):
                slots[item] = first_slot + item
        for item in range(slot_count):
            blocks[item] = slots[item]
        permute_values(epoch_key, block_count, blocks[:slot_count])
        for item in range(slot_count):
            position = epoch_start + _locate_slot(slots[item], short_slot, block_size, shortfall)
            block_start = blocks[item] * block_size
            later_start = blocks[min(item + _PREFETCHED_BLOCK_COUNT, slot_count - 1)] * block_size
            prefetch(get_address(included, (range_index[1][later_start >> range_index[0]], 0)))
            for bitmap in range(len(bitmap_addresses)):
                prefetch(bitmap_addresses[bitmap] + (later_start >> 3))
            first = block_start + min(block_size, max(0, cursor - position))
            last = block_start + min(block_size, max(0, stop_position - position))
            row = _find_range_after(included, range_index, first)
            while first < last and row < len(included) and included[row, 0] < last:
                start, stop = max(first, included[row, 0]), min(last, included[row, 1])
                if len(bitmap_addresses) > 0:
                    start = _skip_bits(bitmap_addresses, start, stop, 1)
                    stop = _skip_bits(bitmap_addresses, start, stop, 0)
                first, row = stop, row + (stop == included[row, 1])
                length = min(stop - start, sample_limit - sample_count)
                if length == 0:
                    continue
                run_count += start != run_stop
                if run_count <= len(runs):
                    if start != run_stop:
                        runs[run_count - 1, 0] = start
                    runs[run_count - 1, 1] = start + length
                run_stop = start + length
                sample_count += length
                if sample_count == sample_limit:
                    return position + run_stop - block_start, sample_count, run_count
        cursor = epoch_start + _locate_slot(stop_slot, short_slot, block_size, shortfall)
    return stop_position, sample_count, run_count
