"""From the cells of a chunk to their CellTree (docs/reference/data-formats.md, "Cell hashes")."""

import math
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
import pyarrow as pa

from exactring.ingest.cells.forms import NO_FORM, find_float_form, find_text_form, parse_decimal
from exactring.ingest.cells.hash_trees import (
    FILLED_COUNT,
    FORM_SUM,
    LEAF_RECORD_COUNT,
    MAX_LEAF_WORD_COUNT,
    NODE_WORD_COUNT,
    ROUNDED_SUM,
    STABLE_COUNT,
    STABLE_SUM,
    CellTree,
    Words,
    build_tree,
    hash_nodes,
)
from exactring.ingest.keys.key_hashes import hash_keys
from exactring.ingest.sources.arrow_types import is_byte_type
from exactring.ingest.sources.chunk import Mask, allocate_array
from exactring.ingest.sources.lines import get_text_buffers
from exactring.ingest.values.key_tables import load_text
from exactring.ingest.values.numbers import FloatArray
from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.kernels.ir.memory import copy_bytes, get_address
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.kernels.random import draw_bits, mix_bits
from exactring.numerics.sampling.ranges import convert_mask_to_ranges

_MAX_INLINE_BYTES = 15
# The last byte of a cell's two words: one of these, or else the size of its text.
_DECIMAL_TAG, _HASH_TAG, _TAG_SHIFT = 0x80, 0xFF, 56
# Below these sizes a float may have a form. The text of a larger float32 has other hundredths.
_MAX_STABLE_SIZES = {4: 2.0**16, 8: 1e10}
_FLOAT_FORM_FACTOR = 5
_MINUTES_PER_DAY, _MINUTE_TOLERANCE = 1440.0, 1e-5


@inline_kernel
def _get_bits(value: float) -> np.uint64:
    return np.float64(value).view(np.uint64)


_OUTPUT_TYPES = "uint64[:, ::1], int64[:, ::1], int64[::1], uint64[:, :, ::1], uint64[:, :, ::1]"


@compile_kernel("void(int64, uint64[::1])")
def _draw_factors(first_index: int, factors: Words) -> None:
    for slot in range(len(factors)):
        factors[slot] = draw_bits(np.uint64(0), first_index + slot) | np.uint64(1)


@helper_kernel
def _spread_rows(rows: np.ndarray, runs: Int64Array, filler: float, slots: np.ndarray) -> None:
    """Copy the included rows to their runs of slots, and filler to the other slots."""
    row = slot = 0
    for run in range(len(runs)):
        start, stop = runs[run, 0], runs[run, 1]
        slots[slot:start] = filler
        byte_count = (stop - start) * rows.itemsize
        copy_bytes(get_address(slots, start), get_address(rows, row), byte_count)
        row, slot = row + stop - start, stop
    slots[slot:] = filler


@helper_kernel
def _finish_column(cells: Words, nodes: Words, edges: Words) -> None:
    hash_nodes(cells, cells.shape[1], nodes)
    for word in range(cells.shape[1]):
        edges[0, word], edges[1, word] = cells[0, word], cells[len(cells) - 1, word]


@compile_kernel(
    [
        f"void(Array(float{bits}, 2, 'C', readonly=True), float64, boolean, {_OUTPUT_TYPES})"
        for bits in (32, 64)
    ]
)
def _hash_values(
    stacked: FloatArray,
    max_stable_size: float,
    is_date: bool,
    factors: Words,
    runs: Int64Array,
    columns: Int64Array,
    leaves: Words,
    edges: Words,
) -> None:
    """The inner loop has no branch, so that it is vectorized."""
    cells, values = np.empty(factors.shape, np.uint64), np.empty(factors.shape, stacked.dtype)
    for index in range(len(columns)):
        _spread_rows(stacked[index], runs, np.nan, values.ravel())
        nodes = leaves[columns[index]]
        for leaf in range(len(factors)):
            form_sum = stable_sum = rounded_sum = filled_count = stable_count = zero = np.uint64(0)
            for slot in range(factors.shape[1]):
                value = np.float64(values[leaf, slot]) + 0.0
                is_filled, bits = value == value, ~_get_bits(value)  # 0 is the empty cell
                minutes = np.floor(value * _MINUTES_PER_DAY + _MINUTE_TOLERANCE)
                rounded = np.float32(minutes if is_date else value)
                form = find_float_form(abs(value), max_stable_size)
                factor = factors[leaf, slot] if is_filled else zero
                cells[leaf, slot] = bits if is_filled else zero
                form_sum += factor * np.uint64(form)
                stable_sum += (zero if form == NO_FORM else factor) * mix_bits(bits)
                rounded_sum += factor * mix_bits(~_get_bits(np.float64(rounded)))
                filled_count += np.uint64(is_filled)
                stable_count += np.uint64(form != NO_FORM)
            nodes[leaf, FORM_SUM], nodes[leaf, STABLE_SUM] = form_sum, stable_sum
            nodes[leaf, FILLED_COUNT], nodes[leaf, STABLE_COUNT] = filled_count, stable_count
            nodes[leaf, ROUNDED_SUM] = rounded_sum
        _finish_column(cells, nodes, edges[columns[index]])


@compile_kernel(
    "void(Array(int64, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True),"
    " Array(uint64, 1, 'C', readonly=True), uint64[:, ::1])"
)
def _encode_texts(offsets: Int64Array, content: Bytes, hashes: Words, entries: Words) -> None:
    """Give text i the entry i + 1: its cell's two words, its form, and its term of STABLE_SUM.

    hashes has two words for each text of more than _MAX_INLINE_BYTES.
    """
    entries.fill(0)
    hash_count = 0
    for row in range(1, len(entries)):
        start, stop = offsets[row - 1], offsets[row]
        if start == stop:
            continue
        hash_count += stop - start > _MAX_INLINE_BYTES
        value, decimal_form = parse_decimal(content, start, stop)
        if not math.isnan(value):
            form, stable = np.uint64(decimal_form), _get_bits(value)
            entries[row, 0], tag = stable, _DECIMAL_TAG
        else:
            form, stable = find_text_form(content, start, stop)
            tag = stop - start
            if tag > _MAX_INLINE_BYTES:
                entries[row, 0] = hashes[2 * hash_count - 2]
                entries[row, 1], tag = hashes[2 * hash_count - 1], _HASH_TAG
            else:
                address, limit = get_address(content, start), get_address(content, len(content))
                entries[row, 0] = load_text(address, tag, limit)
                entries[row, 1] = load_text(address + 8, tag - 8, limit)
        entries[row, 1] |= np.uint64(tag) << np.uint64(_TAG_SHIFT)
        entries[row, 2] = form
        entries[row, 3] = mix_bits(stable) * np.uint64(form != np.uint64(NO_FORM))


@compile_kernel(f"void(uint64[:, ::1], Array(int32, 2, 'C', readonly=True), {_OUTPUT_TYPES})")
def _hash_texts(
    entries: Words,
    stacked: Int32Array,
    factors: Words,
    runs: Int64Array,
    columns: Int64Array,
    leaves: Words,
    edges: Words,
) -> None:
    cells = np.empty((len(factors), MAX_LEAF_WORD_COUNT), np.uint64)
    codes = np.empty(factors.shape, np.int32)
    for index in range(len(columns)):
        _spread_rows(stacked[index], runs, -1, codes.ravel())
        nodes = leaves[columns[index]]
        for leaf in range(len(factors)):
            form_sum = stable_sum = filled_count = stable_count = np.uint64(0)
            for slot in range(LEAF_RECORD_COUNT):
                row, factor = np.uint32(codes[leaf, slot] + 1), factors[leaf, slot]
                cells[leaf, 2 * slot], cells[leaf, 2 * slot + 1] = entries[row, 0], entries[row, 1]
                form_sum += factor * entries[row, 2]
                stable_sum += factor * entries[row, 3]
                filled_count += np.uint64(entries[row, 2] > np.uint64(0))
                stable_count += np.uint64(entries[row, 2] > np.uint64(NO_FORM))
            nodes[leaf, FORM_SUM], nodes[leaf, STABLE_SUM] = form_sum, stable_sum
            nodes[leaf, FILLED_COUNT], nodes[leaf, STABLE_COUNT] = filled_count, stable_count
        _finish_column(cells, nodes, edges[columns[index]])


class ChunkHasher:
    """Hashes the records from first_index on. It receives the cells of the included ones.

    Each call takes several columns end to end, because each kernel must regain the GIL.
    """

    def __init__(
        self,
        value_names: Iterable[str],
        text_names: Iterable[str],
        first_index: int,
        is_included: Mask,
    ) -> None:
        widths = dict.fromkeys(text_names, 2) | dict.fromkeys(value_names, 1)
        self._widths = dict(sorted(widths.items()))
        self._columns = {name: index for index, name in enumerate(self._widths)}
        self._records = range(first_index, first_index + len(is_included))
        leaf_start = first_index - first_index % LEAF_RECORD_COUNT
        self._row_count = int(np.count_nonzero(is_included))
        self._runs = convert_mask_to_ranges(is_included, first_index - leaf_start)
        leaf_count = -(-(self._records.stop - leaf_start) // LEAF_RECORD_COUNT)
        self._factors = np.empty((leaf_count, LEAF_RECORD_COUNT), np.uint64)  # of the sums
        _draw_factors(leaf_start, self._factors.reshape(-1))
        self._leaves = np.zeros((len(widths), leaf_count, NODE_WORD_COUNT), np.uint64)
        self._edges = np.zeros((len(widths), 2, MAX_LEAF_WORD_COUNT), np.uint64)

    def add_values(self, names: Sequence[str], stacked: FloatArray, is_date: bool = False) -> None:
        """Add parsed numbers, or dates in days."""
        stacked = np.ascontiguousarray(stacked).reshape(len(names), self._row_count)
        max_size = 0.0 if is_date else _MAX_STABLE_SIZES[stacked.itemsize]
        _hash_values(stacked, max_size, is_date, *self._list_outputs(names))

    def add_cells(
        self, names: Sequence[str], values: pa.Array, codes: Int32Array | None = None
    ) -> None:
        """Add cells of any type: values, or with codes, values[codes]."""
        codes = np.arange(len(values), dtype=np.int32) if codes is None else codes
        texts, outputs = _convert_to_texts(values), self._list_outputs(names)
        entries = allocate_array((len(texts) + 1, 4), np.uint64)
        _encode_texts(*get_text_buffers(texts), _hash_long_texts(texts), entries)
        _hash_texts(entries, codes.reshape(len(names), self._row_count), *outputs)
        if pa.types.is_floating(values.type):  # such as seconds that a tool saves as ticks
            self._leaves[outputs[2], :, FORM_SUM] *= np.uint64(_FLOAT_FORM_FACTOR)

    def build_tree(self) -> CellTree:
        return build_tree(self._widths, self._records, self._leaves, self._edges)

    def _list_outputs(
        self, names: Sequence[str]
    ) -> tuple[Words, Int64Array, Int64Array, Words, Words]:
        columns = np.array([self._columns[name] for name in names], np.int64)
        return self._factors, self._runs, columns, self._leaves, self._edges


def _convert_to_texts(cells: pa.Array) -> pa.Array:
    """The result is only hashed, so it may have bytes that are not UTF-8."""
    if is_byte_type(cells.type):
        return cells.cast(pa.large_binary()).fill_null(b"").view(pa.large_string())
    if pa.types.is_timestamp(cells.type):  # in UTC, so that no time zone database is read
        cells = cells.view(pa.timestamp(cells.type.unit))
    try:
        texts = cells.cast(pa.large_string())
        return texts.fill_null("") if texts.null_count else texts
    except pa.ArrowException:  # such as a list
        return pa.array(map(_format_cell, cells), pa.large_string())


def _format_cell(cell: pa.Scalar) -> str:
    try:
        return msgspec.json.encode(cell.as_py(), enc_hook=str).decode() if cell.is_valid else ""
    except (pa.ArrowException, ValueError, OverflowError):  # a time that Python cannot hold
        return str(pa.repeat(cell, 1).to_string(container_window=1 << 20, skip_new_lines=True))


def _hash_long_texts(texts: pa.Array) -> Words:
    is_long = np.diff(get_text_buffers(texts)[0]) > _MAX_INLINE_BYTES
    if not is_long.any():
        return np.empty(0, np.uint64)
    digits = get_text_buffers(hash_keys(pa.scalar("", texts.type), texts.filter(is_long)))[1]
    return np.frombuffer(bytes.fromhex(digits.tobytes().decode()), np.uint64)
