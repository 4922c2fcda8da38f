"""The lookup tables of stored vocabularies, whose lines are hashes (journal/streamed-export.md).

A hash is kept as two words, and each column has its own slots, so columns load in parallel.
"""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa

from exactring.datasets.manifest import (
    MISSING_CATEGORY,
    OTHER_CATEGORY,
    RESERVED_CATEGORY_COUNT,
    CategoricalColumn,
    get_vocabulary_name,
    read_vocabulary_file,
)
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.ingest.fit.vocabularies.vocabulary import Vocabularies
from exactring.ingest.sources.lines import get_text_buffers
from exactring.ingest.values.key_tables import ABSENT, load_text
from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.kernels.ir.memory import get_address, prefetch
from exactring.kernels.jit import compile_kernel, inline_kernel
from exactring.kernels.random import mix_bits

DIGIT_COUNT = 32
_LINE_BYTES, _LINE_FEED = DIGIT_COUNT + 1, 10
_ONES = 0x0101010101010101
_BLOCK_KEY_COUNT = 64
_UNCOMPARED_PROBE_COUNT = 8
_OFFSETS, _BYTES, _COLUMNS = (
    f"Array({name}, 1, 'C', readonly=True)" for name in ("int64", "uint8", "int32")
)


@inline_kernel
def _decode_digits(address: int) -> tuple[int, bool]:
    """Return the bits of 16 digits in some order, and whether all are lower-case hex digits."""
    word, is_valid = 0, True
    for half in range(2):
        digits = load_text(address + 8 * half, 8, address + 16)
        values = (digits & 15 * _ONES) + 9 * (digits >> 6 & _ONES) & 15 * _ONES
        is_valid &= values + 48 * _ONES + 39 * (values + 6 * _ONES >> 4 & _ONES) == digits
        word |= values << 4 * half
    return word, is_valid


@inline_kernel
def _find_slot(first: int, second: int, slot_count: int) -> int:
    return int(np.int64(mix_bits(np.uint64(first) ^ mix_bits(np.uint64(second))))) & slot_count - 1


@compile_kernel(f"boolean({_BYTES}, int64[:, ::1], int32[::1])")
def _fill_table(lines: Bytes, keys: Int64Array, slots: Int32Array) -> bool:
    """Return false if a line is not a hash. A repeated line is found at its first index."""
    slots.fill(ABSENT)
    block = np.empty(_BLOCK_KEY_COUNT, np.int64)
    for start in range(0, len(keys), _BLOCK_KEY_COUNT):
        stop = min(start + _BLOCK_KEY_COUNT, len(keys))
        for index in range(start, stop):
            address = get_address(lines, index * _LINE_BYTES)
            keys[index, 0], is_first_valid = _decode_digits(address)
            keys[index, 1], is_second_valid = _decode_digits(address + 16)
            is_line = lines[index * _LINE_BYTES + DIGIT_COUNT] == _LINE_FEED
            if not (is_first_valid and is_second_valid and is_line):
                return False
            block[index - start] = _find_slot(keys[index, 0], keys[index, 1], len(slots))
            prefetch(get_address(slots, block[index - start]))
        for index in range(start, stop):
            slot, probe_count = block[index - start], 0
            while slots[slot] != ABSENT:
                other = slots[slot]
                # A comparison misses the cache, and only keeps repeated lines from piling up.
                if probe_count >= _UNCOMPARED_PROBE_COUNT and (
                    keys[other, 0] == keys[index, 0] and keys[other, 1] == keys[index, 1]
                ):
                    break
                slot, probe_count = slot + 1 & len(slots) - 1, probe_count + 1
            if slots[slot] == ABSENT:
                slots[slot] = index
    return True


@compile_kernel(
    f"void(int64[:, ::1], int32[::1], int64[:, ::1], {_OFFSETS}, {_BYTES}, {_COLUMNS}, int32[::1])"
)
def _find_hashes(
    keys: Int64Array,
    slots: Int32Array,
    starts: Int64Array,
    offsets: Int64Array,
    content: Bytes,
    columns: Int32Array,
    categories: Int32Array,
) -> None:
    block = np.empty((_BLOCK_KEY_COUNT, 3), np.int64)
    for start in range(0, len(categories), _BLOCK_KEY_COUNT):
        stop = min(start + _BLOCK_KEY_COUNT, len(categories))
        for row in range(start, stop):
            first = second = 0
            if offsets[row + 1] - offsets[row] == DIGIT_COUNT:
                address = get_address(content, offsets[row])
                first, second = _decode_digits(address)[0], _decode_digits(address + 16)[0]
            base, index = starts[columns[row], 1], row - start
            slot = base + _find_slot(first, second, starts[columns[row] + 1, 1] - base)
            block[index, 0], block[index, 1], block[index, 2] = first, second, slot
            prefetch(get_address(slots, slot))
        for row in range(start, stop):
            index = starts[columns[row], 0] + slots[block[row - start, 2]]
            prefetch(get_address(keys, 2 * index))
        for row in range(start, stop):
            column, slot = columns[row], block[row - start, 2]
            is_missing = offsets[row] == offsets[row + 1]
            categories[row] = MISSING_CATEGORY if is_missing else OTHER_CATEGORY
            while not is_missing and slots[slot] != ABSENT:
                index = starts[column, 0] + slots[slot]
                if (
                    keys[index, 0] == block[row - start, 0]
                    and keys[index, 1] == block[row - start, 1]
                ):
                    categories[row] = RESERVED_CATEGORY_COUNT + slots[slot]
                    break
                slot = slot + 1 if slot + 1 < starts[column + 1, 1] else starts[column, 1]


class HashedVocabularies(Vocabularies):
    """Reads the vocabulary files of columns in directory. It finds the results of hash_keys."""

    def __init__(
        self, directory: Path, columns: Sequence[CategoricalColumn], pool: OrderedPool
    ) -> None:
        counts = [column.cardinality - RESERVED_CATEGORY_COUNT for column in columns]
        sizes = [(count, 1 << (3 * count // 2 + 1).bit_length()) for count in counts]
        # By column, its first key and its first slot
        self._starts = np.cumsum([(0, 0), *sizes], axis=0, dtype=np.int64)
        self._keys = np.empty((self._starts[-1, 0], 2), np.int64)
        self._slots = np.empty(self._starts[-1, 1], np.int32)

        def load_column(index: int) -> None:
            path, column = directory / get_vocabulary_name(index), columns[index]
            lines = np.frombuffer(read_vocabulary_file(path, column), np.uint8)
            keys, slots = map(slice, *self._starts[index : index + 2])
            if len(lines) != counts[index] * _LINE_BYTES or not _fill_table(
                lines, self._keys[keys], self._slots[slots]
            ):
                raise InputError(
                    f"vocabulary {path} is invalid: {column.cardinality=} needs {counts[index]} "
                    f"lines of {DIGIT_COUNT} hex digits"
                )

        largest_first = sorted(range(len(columns)), key=lambda index: -counts[index])
        list(pool.map_items(load_column, largest_first, len(columns)))

    def find_categories(self, texts: pa.Array, columns: Int32Array | None = None) -> Int32Array:
        columns = np.zeros(len(texts), np.int32) if columns is None else columns
        categories, table = np.empty(len(texts), np.int32), (self._keys, self._slots, self._starts)
        _find_hashes(*table, *get_text_buffers(texts), columns, categories)
        return categories
