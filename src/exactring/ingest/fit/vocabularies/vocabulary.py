"""Hash tables of keys, each a text in a column. Arrow's would be rebuilt at each call."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from exactring.datasets.manifest import MISSING_CATEGORY, OTHER_CATEGORY, RESERVED_CATEGORY_COUNT
from exactring.ingest.features import Features
from exactring.ingest.sources.chunk import allocate_array
from exactring.ingest.sources.lines import get_text_buffers
from exactring.ingest.values.text import build_text_array
from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.kernels.jit import compile_kernel, inline_kernel
from exactring.kernels.random import mix_bits

Keys = tuple[Int64Array, Bytes, Int32Array]  # the offsets and content of texts, and their columns

_KEY_TYPES = [f"Array({name}, 1, 'C', readonly=True)" for name in ("int64", "uint8", "int32")]
_KEYS = f"Tuple(({', '.join(_KEY_TYPES)}))"
_FNV_PRIME = 0x100000001B3
_EMPTY_SLOT = -1


@inline_kernel
def _hash_key(keys: Keys, row: int, seed: int) -> np.uint64:
    """The hashes are not part of any format."""
    state = mix_bits(np.uint64((seed << 32) + keys[2][row] + 1))
    for offset in range(keys[0][row], keys[0][row + 1]):
        state = (state ^ np.uint64(keys[1][np.uint64(offset)])) * np.uint64(_FNV_PRIME)
    return mix_bits(state)


@inline_kernel
def _are_equal(first: Keys, first_row: int, second: Keys, second_row: int) -> bool:
    first_start, second_start = first[0][first_row], second[0][second_row]
    size = first[0][first_row + 1] - first_start
    is_equal = size == second[0][second_row + 1] - second_start
    is_equal &= first[2][first_row] == second[2][second_row]
    for offset in range(size if is_equal else 0):
        is_equal &= (
            first[1][np.uint64(first_start + offset)] == second[1][np.uint64(second_start + offset)]
        )
    return bool(is_equal)


@inline_kernel
def _find_slot(stored: Keys, slots: Int32Array, keys: Keys, row: int) -> int:
    """Return the slot with the row of stored that equals this row of keys, or an empty one."""
    mask = len(slots) - 1
    slot = np.int64(_hash_key(keys, row, 0)) & mask
    while slots[slot] != _EMPTY_SLOT and not _are_equal(stored, slots[slot], keys, row):
        slot = (slot + 1) & mask
    return int(slot)


@compile_kernel(f"void({_KEYS}, int32[::1], int32[::1])")
def _fill_slots(keys: Keys, slots: Int32Array, first_rows: Int32Array) -> None:
    for slot in range(len(slots)):
        slots[slot] = _EMPTY_SLOT
    for row in range(len(first_rows)):
        slot = _find_slot(keys, slots, keys, row)
        if slots[slot] == _EMPTY_SLOT:
            slots[slot] = row
        first_rows[row] = slots[slot]


@compile_kernel(f"void({_KEYS}, int64, int64, uint8[::1])")
def _assign_partitions(keys: Keys, seed: int, partition_count: int, partitions: Bytes) -> None:
    for row in range(len(partitions)):
        partitions[row] = _hash_key(keys, row, seed + 1) % np.uint64(partition_count)


@compile_kernel(
    f"void({_KEYS}, int32[::1], int64[::1], {_KEYS}, int32[::1], int32[:, ::1], int32[:, ::1])"
)
def _find_categories(
    stored: Keys,
    slots: Int32Array,
    column_starts: Int64Array,
    keys: Keys,
    table: Int32Array,
    codes: Int32Array,
    categories: Int32Array,
) -> None:
    for key in range(len(table)):
        row = slots[_find_slot(stored, slots, keys, key)]
        category = RESERVED_CATEGORY_COUNT + row - column_starts[keys[2][key]]
        category = OTHER_CATEGORY if row == _EMPTY_SLOT else category
        table[key] = MISSING_CATEGORY if keys[0][key] == keys[0][key + 1] else category
    for row in range(len(categories)):
        for column in range(len(codes)):
            categories[row, column] = table[np.uint32(codes[column, row])]


def assign_partitions(texts: pa.Array, columns: Int32Array, seed: int, count: int) -> Bytes:
    """Return a number below count for each key. Other seeds give independent numbers."""
    partitions = np.empty(len(texts), np.uint8)
    _assign_partitions((*get_text_buffers(texts), columns), seed, count, partitions)
    return partitions


def index_keys(texts: pa.Array, columns: Int32Array) -> tuple[Int32Array, Int32Array]:
    """Return the slots of a hash table, and for each key the first row that has it."""
    slots = allocate_array((2 << len(texts).bit_length(),), np.int32)
    first_rows = allocate_array((len(texts),), np.int32)
    _fill_slots((*get_text_buffers(texts), columns), slots, first_rows)
    return slots, first_rows


class Vocabularies:
    """The keys of each categorical column, in the order of their categories."""

    def __init__(self, vocabularies: Sequence[pa.Array]) -> None:
        sizes = np.array([len(texts) for texts in vocabularies], np.int64)
        columns = np.repeat(np.arange(len(sizes), dtype=np.int32), sizes)
        texts = pa.concat_arrays([build_text_array([]), *vocabularies])
        slots, _ = index_keys(texts, columns)
        self._stored = (*get_text_buffers(texts), columns), slots, np.cumsum(sizes) - sizes

    def find_categories(self, texts: pa.Array, columns: Int32Array | None = None) -> Int32Array:
        """Return the category of each of texts in its one of columns, by default the first."""
        columns = np.zeros(len(texts), np.int32) if columns is None else columns
        keys = (*get_text_buffers(texts), columns)
        table, no_rows = np.empty(len(texts), np.int32), np.empty((0, 0), np.int32)
        _find_categories(*self._stored, keys, table, no_rows, no_rows)
        return table

    def write_categories(self, features: Features, categories: Int32Array) -> None:
        keys = (*get_text_buffers(features.keys), features.key_columns)
        table = np.empty(len(features.keys), np.int32)
        _find_categories(*self._stored, keys, table, features.codes, categories)
