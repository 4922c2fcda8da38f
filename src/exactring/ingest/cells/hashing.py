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
from exactring.ingest.sources.chunk import Mask
from exactring.ingest.sources.lines import get_text_buffers
from exactring.ingest.values.numbers import FloatArray
from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.ir.memory import copy_bytes, get_address
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.kernels.random import draw_bits, mix_bits

_MAX_INLINE_BYTES = 15
# The last byte of a cell's two words: one of these, or else the size of its text.
_DECIMAL_TAG, _HASH_TAG, _TAG_SHIFT = 0x80, 0xFF, 56
# Below these sizes a float may have a form. The text of a larger float32 has other hundredths.
_MAX_STABLE_SIZES = {4: 2.0**16, 8: 1e10}
_FLOAT_FORM_FACTOR = 5
_MINUTES_PER_DAY, _MINUTE_TOLERANCE = 1440.0, 1e-5


@helper_kernel
def _get_bits(value: float) -> np.uint64:
    return np.float64(value).view(np.uint64)


@inline_kernel
def _add_cell(
    nodes: Words, leaf: int, index: int, form: np.uint64, stable: np.uint64, rounded: np.uint64
) -> None:
    factor = draw_bits(np.uint64(0), index) | np.uint64(1)
    is_stable = np.uint64(form != np.uint64(NO_FORM))
    nodes[leaf, FORM_SUM] += factor * form
    nodes[leaf, STABLE_SUM] += factor * mix_bits(stable) * is_stable
    nodes[leaf, ROUNDED_SUM] += factor * rounded
    nodes[leaf, FILLED_COUNT] += np.uint64(1)
    nodes[leaf, STABLE_COUNT] += is_stable


@helper_kernel
def _encode_values(
    values: FloatArray,
    max_stable_size: float,
    is_date: bool,
    first_index: int,
    slots: Int64Array,
    cells: Words,
    nodes: Words,
) -> None:
    for row in range(len(values)):
        value = np.float64(values[row]) + 0.0
        if not math.isnan(value):
            slot, bits = slots[row], ~_get_bits(value)  # 0 is the empty cell
            minutes = np.floor(value * _MINUTES_PER_DAY + _MINUTE_TOLERANCE)
            rounded = np.float32(minutes if is_date else value)
            form = np.uint64(find_float_form(abs(value), max_stable_size))
            rounded_bits = mix_bits(~_get_bits(float(rounded)))
            cells[slot] = bits
            _add_cell(
                nodes, slot // LEAF_RECORD_COUNT, first_index + slot, form, bits, rounded_bits
            )


@helper_kernel
def _encode_texts(
    offsets: Int64Array,
    content: Bytes,
    hashes: Words,
    first_index: int,
    slots: Int64Array,
    cells: Words,
    nodes: Words,
) -> int:
    """hashes has two words for each text of more than _MAX_INLINE_BYTES. Returns their count."""
    hash_count = 0
    for row in range(len(slots)):
        slot, start, stop = slots[row], offsets[row], offsets[row + 1]
        if start == stop:
            continue
        hash_count += stop - start > _MAX_INLINE_BYTES
        value, decimal_form = parse_decimal(content, start, stop)
        if not math.isnan(value):
            form, stable = np.uint64(decimal_form), _get_bits(value)
            cells[2 * slot], tag = stable, _DECIMAL_TAG
        else:
            form, stable = find_text_form(content, start, stop)
            tag = stop - start
            if tag > _MAX_INLINE_BYTES:
                cells[2 * slot] = hashes[2 * hash_count - 2]
                cells[2 * slot + 1], tag = hashes[2 * hash_count - 1], _HASH_TAG
            else:
                copy_bytes(get_address(cells, 2 * slot), get_address(content, start), stop - start)
        cells[2 * slot + 1] |= np.uint64(tag) << np.uint64(_TAG_SHIFT)
        _add_cell(nodes, slot // LEAF_RECORD_COUNT, first_index + slot, form, stable, np.uint64(0))
    return hash_count


_OUTPUT_TYPES = "int64, int64[::1], int64[::1], uint64[:, :, ::1], uint64[:, :, ::1]"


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
    first_index: int,
    slots: Int64Array,
    columns: Int64Array,
    leaves: Words,
    edges: Words,
) -> None:
    cells = np.empty((leaves.shape[1], LEAF_RECORD_COUNT), np.uint64)
    for index in range(len(columns)):
        cells.fill(0)
        values, nodes = stacked[index], leaves[columns[index]]
        _encode_values(values, max_stable_size, is_date, first_index, slots, cells.ravel(), nodes)
        _finish_column(cells, nodes, edges[columns[index]])


@compile_kernel(
    "void(Array(int64, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True),"
    f" Array(uint64, 1, 'C', readonly=True), {_OUTPUT_TYPES})"
)
def _hash_texts(
    offsets: Int64Array,
    content: Bytes,
    hashes: Words,
    first_index: int,
    slots: Int64Array,
    columns: Int64Array,
    leaves: Words,
    edges: Words,
) -> None:
    cells, count = np.empty((leaves.shape[1], MAX_LEAF_WORD_COUNT), np.uint64), 0
    for index in range(len(columns)):
        cells.fill(0)
        starts, nodes = offsets[index * len(slots) :], leaves[columns[index]]
        count += _encode_texts(
            starts, content, hashes[2 * count :], first_index, slots, cells.ravel(), nodes
        )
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
        self._leaf_start = first_index - first_index % LEAF_RECORD_COUNT
        self._slots = np.flatnonzero(is_included) + (first_index - self._leaf_start)
        leaf_count = -(-(self._records.stop - self._leaf_start) // LEAF_RECORD_COUNT)
        self._leaves = np.zeros((len(widths), leaf_count, NODE_WORD_COUNT), np.uint64)
        self._edges = np.zeros((len(widths), 2, MAX_LEAF_WORD_COUNT), np.uint64)

    def add_values(self, names: Sequence[str], stacked: FloatArray, is_date: bool = False) -> None:
        """Add parsed numbers, or dates in days."""
        stacked = np.ascontiguousarray(stacked).reshape(len(names), len(self._slots))
        max_size = 0.0 if is_date else _MAX_STABLE_SIZES[stacked.itemsize]
        _hash_values(stacked, max_size, is_date, *self._list_outputs(names))

    def add_cells(self, names: Sequence[str], stacked: pa.Array) -> None:
        """Add cells of any type."""
        assert len(stacked) == len(names) * len(self._slots), f"{names} have {len(stacked)} cells"
        texts, outputs = _convert_to_texts(stacked), self._list_outputs(names)
        offsets, content = get_text_buffers(texts)
        _hash_texts(offsets, content, _hash_long_texts(texts), *outputs)
        if pa.types.is_floating(stacked.type):  # such as seconds that a tool saves as ticks
            self._leaves[outputs[2], :, FORM_SUM] *= np.uint64(_FLOAT_FORM_FACTOR)

    def build_tree(self) -> CellTree:
        return build_tree(self._widths, self._records, self._leaves, self._edges)

    def _list_outputs(
        self, names: Sequence[str]
    ) -> tuple[int, Int64Array, Int64Array, Words, Words]:
        columns = np.array([self._columns[name] for name in names], np.int64)
        return self._leaf_start, self._slots, columns, self._leaves, self._edges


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
