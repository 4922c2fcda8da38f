"""A hash table that numbers keys, each a text in a column (journal/prepare-speed.md).

A key is two words. A short one has its text, size and column in them, so a lookup reads two cache
lines, which the kernel prefetches for a block of keys. A long one has its hash, and the offset of
a record with its column, size and text. The hashes are not part of any format.
"""

import numpy as np
import pyarrow as pa
from numba import types

from exactring.ingest.sources.chunk import allocate_array
from exactring.ingest.sources.lines import get_text_buffers, import_texts
from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.kernels.ir.intrinsics import INT64, CallSite, Value, define_intrinsic, to_pointer
from exactring.kernels.ir.memory import copy_bytes, get_address, prefetch, to_byte_pointer
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.kernels.random import mix_bits

ABSENT = -1
_MAX_SHORT_BYTES, _LONG_SIZE, _SIZE_SHIFT, _COLUMN_SHIFT = 14, 15, 48, 52  # of the second word
_MAX_SHORT_COLUMN, _LOW_BITS = (1 << 11) - 1, (1 << _SIZE_SHIFT) - 1
_HEADER_SHIFT = 40  # of the column in the first word of a record, above the size
_BLOCK_KEY_COUNT = 128
_TABLE_TYPES = "int32[::1], int64[:, ::1], int64[::1]"
_KEY_TYPES = ", ".join(f"Array({x}, 1, 'C', readonly=True)" for x in ("int64", "uint8", "int32"))


@define_intrinsic(types.int64)
def _load_word(site: CallSite, address: Value) -> Value:
    return site.builder.load(to_pointer(site.builder, address, INT64), align=1)


@inline_kernel
def load_text(address: int, size: int, limit: int) -> int:
    """Return up to 8 of the size bytes at address. No byte from the address limit on is read."""
    count = max(0, min(size, 8))
    if address + 8 <= limit:
        return int(_load_word(address) & ~(-1 << 4 * count << 4 * count))
    word, pointer = 0, to_byte_pointer(address)
    for index in range(count):
        word |= int(np.int64(pointer[index])) << 8 * index
    return word


@inline_kernel
def _hash_words(first: int, second: int) -> int:
    mixed = np.uint64(first) * np.uint64(0x9E3779B97F4A7C15)
    return int(np.int64(mix_bits(mixed ^ (mixed >> np.uint64(32)) ^ np.uint64(second))))


@inline_kernel
def _is_long(second: int) -> bool:
    return second >> _SIZE_SHIFT == _LONG_SIZE


@inline_kernel
def _hash_key(first: int, second: int) -> int:
    return first if _is_long(second) else _hash_words(first, second)


@inline_kernel
def _pack_key(address: int, size: int, limit: int, column: int) -> tuple[int, int]:
    if size <= _MAX_SHORT_BYTES and column <= _MAX_SHORT_COLUMN:
        tag = size << _SIZE_SHIFT | column << _COLUMN_SHIFT
        return load_text(address, size, limit), load_text(address + 8, size - 8, limit) | tag
    state = column << _HEADER_SHIFT | size
    for offset in range(0, size, 8):
        state = _hash_words(state, load_text(address + offset, size - offset, limit))
    return _hash_words(state, 0), _LONG_SIZE << _SIZE_SHIFT


@helper_kernel
def _has_text(record: int, address: int, size: int, limit: int, column: int) -> bool:
    is_equal: bool = _load_word(record) == column << _HEADER_SHIFT | size
    for offset in range(0, size * is_equal, 8):
        word = load_text(address + offset, size - offset, limit)
        is_equal &= _load_word(record + 8 + offset) == word
    return is_equal


@compile_kernel(f"void({_TABLE_TYPES}, int64[::1], {_KEY_TYPES}, boolean, int32[::1])")
def _look_up_keys(
    slots: Int32Array,
    keys: Int64Array,
    records: Int64Array,
    sizes: Int64Array,
    offsets: Int64Array,
    content: Bytes,
    columns: Int32Array,
    adds_keys: bool,
    indices: Int32Array,
) -> None:
    """sizes has the used lengths of keys and records."""
    mask, base, record_base = len(slots) - 1, get_address(content, 0), get_address(records, 0)
    limit, block = base + len(content), np.empty((_BLOCK_KEY_COUNT, 3), np.int64)
    for start in range(0, len(indices), _BLOCK_KEY_COUNT):
        count = min(_BLOCK_KEY_COUNT, len(indices) - start)
        starts, tags, results = offsets[start:], columns[start:], indices[start:]
        for row in range(count):
            words = _pack_key(base + starts[row], starts[row + 1] - starts[row], limit, tags[row])
            block[row, 0], block[row, 1] = words
            block[row, 2] = _hash_key(words[0], words[1]) & mask
            prefetch(get_address(slots, block[row, 2]))
        for row in range(count):
            prefetch(get_address(keys, 2 * np.int64(slots[np.uint64(block[row, 2])])))
        for row in range(count * (sizes[1] > 0)):
            prefetch(record_base + 8 * (keys[max(0, slots[block[row, 2]]), 1] & _LOW_BITS))
        for row in range(count):
            first, second, slot = block[row, 0], block[row, 1], block[row, 2]
            address, size = base + starts[row], starts[row + 1] - starts[row]
            while slots[np.uint64(slot)] != ABSENT:
                index = np.uint32(slots[np.uint64(slot)])
                if keys[index, 0] == first:
                    if not _is_long(second):
                        if keys[index, 1] == second:
                            break
                    elif _is_long(keys[index, 1]):
                        record = record_base + 8 * (keys[index, 1] & _LOW_BITS)
                        if _has_text(record, address, size, limit, tags[row]):
                            break
                slot = (slot + 1) & mask
            if adds_keys and slots[np.uint64(slot)] == ABSENT:
                keys[sizes[0], 0], keys[sizes[0], 1] = first, second
                if _is_long(second):
                    keys[sizes[0], 1] |= sizes[1]
                    records[sizes[1]] = np.int64(tags[row]) << _HEADER_SHIFT | size
                    for offset in range(0, size, 8):
                        sizes[1] += 1
                        records[sizes[1]] = load_text(address + offset, size - offset, limit)
                    sizes[1] += 1
                slots[np.uint64(slot)] = sizes[0]
                sizes[0] += 1
            results[row] = slots[np.uint64(slot)]


@compile_kernel("void(int32[::1], int64[:, ::1])")
def _fill_slots(slots: Int32Array, keys: Int64Array) -> None:
    slots.fill(ABSENT)
    mask = len(slots) - 1
    for index in range(len(keys)):
        later = min(index + 16, len(keys) - 1)
        prefetch(get_address(slots, _hash_key(keys[later, 0], keys[later, 1]) & mask))
        slot = _hash_key(keys[index, 0], keys[index, 1]) & mask
        while slots[np.uint64(slot)] != ABSENT:
            slot = (slot + 1) & mask
        slots[np.uint64(slot)] = index


@compile_kernel("void(int64[:, ::1], int64, int32[::1], int64[::1])")
def _partition_keys(keys: Int64Array, seed: int, order: Int32Array, stops: Int64Array) -> None:
    partitions = np.empty(len(keys), np.uint8)
    for index in range(len(keys)):
        bits = _hash_words(_hash_key(keys[index, 0], keys[index, 1]), seed) & 0xFFFFFFFF
        partitions[index] = bits * len(stops) >> 32
        stops[partitions[index]] += 1
    start = 0
    for partition in range(len(stops)):
        stops[partition], start = start, start + stops[partition]
    for index in range(len(keys)):
        order[stops[partitions[index]]] = index
        stops[partitions[index]] += 1


@compile_kernel("void(int64[:, ::1], int64[::1], int32[::1], int64[::1], uint8[::1], int32[::1])")
def _unpack_keys(
    keys: Int64Array,
    records: Int64Array,
    order: Int32Array,
    offsets: Int64Array,
    content: Bytes,
    columns: Int32Array,
) -> None:
    offset = offsets[0] = 0
    for row in range(len(order)):
        second, target = keys[np.uint32(order[row]), 1], get_address(content, offset)
        if _is_long(second):
            header = records[second & _LOW_BITS]
            columns[row], size = header >> _HEADER_SHIFT, header & (1 << _HEADER_SHIFT) - 1
            copy_bytes(target, get_address(records, (second & _LOW_BITS) + 1), size)
        else:
            columns[row], size = second >> _COLUMN_SHIFT, second >> _SIZE_SHIFT & _LONG_SIZE
            copy_bytes(target, get_address(keys, 2 * np.int64(order[row])), 16)
        offset += size
        offsets[row + 1] = offset


class KeyTable:
    """Numbers the distinct keys in the order in which they were added.

    Texts are of type large_string, without nulls. Only find_keys is thread-safe.
    """

    def __init__(self, capacity: int = 0) -> None:
        self._keys, self._records = allocate_array((capacity, 2), np.int64), np.empty(0, np.int64)
        self._sizes, self._slots = np.zeros(2, np.int64), np.empty(0, np.int32)
        self._reserve_keys(capacity)

    def __len__(self) -> int:
        return int(self._sizes[0])

    def add_keys(self, texts: pa.Array, columns: Int32Array) -> Int32Array:
        """Return the index of each key."""
        self._reserve_keys(len(self) + len(texts))
        sizes = np.diff(get_text_buffers(texts)[0])
        if sizes.max(initial=0) > _MAX_SHORT_BYTES or columns.max(initial=0) > _MAX_SHORT_COLUMN:
            word_count = int(self._sizes[1] + sizes.sum() // 8) + 2 * len(texts)
            self._records = _enlarge_array(self._records, self._sizes[1], word_count)
        return self._look_up(texts, columns, adds_keys=True)

    def find_keys(self, texts: pa.Array, columns: Int32Array) -> Int32Array:
        """Return the index of each key, or ABSENT."""
        return self._look_up(texts, columns, adds_keys=False)

    def list_keys(self, order: Int32Array | None = None) -> tuple[pa.Array, Int32Array]:
        """Return the texts and columns of all keys. order is a permutation of their indices."""
        count, word_count = self._sizes.tolist()
        order = np.arange(count, dtype=np.int32) if order is None else order
        offsets, columns = allocate_array((count + 1,), np.int64), np.empty(count, np.int32)
        content = allocate_array((16 * count + 8 * word_count,), np.uint8)
        _unpack_keys(self._keys, self._records, order, offsets, content, columns)
        return import_texts(offsets, content[: offsets[-1]]), columns

    def partition_keys(self, seed: int, partition_count: int) -> tuple[Int32Array, list[int]]:
        """Return the indices by partition, and its bounds. Other seeds give independent ones."""
        order, stops = np.empty(len(self), np.int32), np.zeros(partition_count, np.int64)
        _partition_keys(self._keys[: len(self)], seed, order, stops)
        return order, [0, *stops.tolist()]

    def _look_up(self, texts: pa.Array, columns: Int32Array, adds_keys: bool) -> Int32Array:
        assert len(columns) == len(texts), f"{len(texts)} texts have {len(columns)} columns"
        indices = allocate_array((len(texts),), np.int32)
        table = self._slots, self._keys, self._records, self._sizes
        _look_up_keys(*table, *get_text_buffers(texts), columns, adds_keys, indices)
        return indices

    def _reserve_keys(self, count: int) -> None:
        self._keys = _enlarge_array(self._keys, len(self), count)
        if 3 * count >= 2 * len(self._slots):
            self._slots = allocate_array((1 << (3 * count // 2 + 1).bit_length(),), np.int32)
            _fill_slots(self._slots, self._keys[: len(self)])


def _enlarge_array(array: Int64Array, used_count: int, count: int) -> Int64Array:
    if count <= len(array):
        return array
    enlarged = allocate_array((max(count, 2 * len(array)), *array.shape[1:]), np.int64)
    enlarged[:used_count] = array[:used_count]
    return enlarged
