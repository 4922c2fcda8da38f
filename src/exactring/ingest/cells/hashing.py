"""From the cells of a chunk to their CellTree (docs/reference/data-formats.md, "Cell hashes")."""

import math
from collections.abc import Mapping

import msgspec
import numpy as np
import pyarrow as pa

from exactring.datasets.manifest import ColumnKind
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
    hash_leaves,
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


@compile_kernel(
    "void(Array(float64, 1, 'C', readonly=True), float64, boolean, int64, int64[::1], uint64[::1],"
    " uint64[:, ::1])"
)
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
        value = values[row] + 0.0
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


@compile_kernel(
    "void(Array(int64, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True),"
    " Array(uint64, 1, 'C', readonly=True), int64, int64[::1], uint64[::1], uint64[:, ::1])"
)
def _encode_texts(
    offsets: Int64Array,
    content: Bytes,
    hashes: Words,
    first_index: int,
    slots: Int64Array,
    cells: Words,
    nodes: Words,
) -> None:
    """hashes has two words for each text of more than _MAX_INLINE_BYTES."""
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


def hash_columns(
    columns: Mapping[str, FloatArray | pa.Array],
    kinds: Mapping[str, ColumnKind],
    first_index: int,
    is_included: Mask,
) -> CellTree:
    """Hash the records from first_index on. columns has the cells of the included ones.

    A NumPy array has the parsed values of a number feature, or of a date in days if kinds says so.
    """
    records, names = range(first_index, first_index + len(is_included)), sorted(columns)
    leaf_start = first_index - first_index % LEAF_RECORD_COUNT
    slots = np.flatnonzero(is_included) + (first_index - leaf_start)
    leaf_count = -(-(records.stop - leaf_start) // LEAF_RECORD_COUNT)
    leaves = np.zeros((len(names), leaf_count, NODE_WORD_COUNT), np.uint64)
    edges = np.zeros((len(names), 2, MAX_LEAF_WORD_COUNT), np.uint64)
    widths = {name: 1 if isinstance(columns[name], np.ndarray) else 2 for name in names}
    for row, name in enumerate(names):
        column, cells = (
            columns[name],
            np.zeros((leaf_count, widths[name] * LEAF_RECORD_COUNT), "u8"),
        )
        assert len(column) == len(slots), f"column {name!r} has {len(column)} cells"
        outputs = leaf_start, slots, cells.ravel(), leaves[row]
        if isinstance(column, np.ndarray):
            is_date = kinds.get(name) == "date"
            max_size = 0.0 if is_date else _MAX_STABLE_SIZES[column.itemsize]
            with np.errstate(invalid="ignore"):  # a signalling NaN
                _encode_values(np.ascontiguousarray(column, "f8"), max_size, is_date, *outputs)
        else:
            texts = _convert_to_texts(column)
            offsets, content = get_text_buffers(texts)
            _encode_texts(offsets, content, _hash_long_texts(texts), *outputs)
            if pa.types.is_floating(column.type):  # such as seconds that a tool saves as ticks
                leaves[row, :, FORM_SUM] *= np.uint64(_FLOAT_FORM_FACTOR)
        hash_leaves(cells, leaves[row])
        edges[row, :, : cells.shape[1]] = cells[[0, -1]]
    return build_tree(widths, records, leaves, edges)


def _convert_to_texts(cells: pa.Array) -> pa.Array:
    """The result is only hashed, so it may have bytes that are not UTF-8."""
    if is_byte_type(cells.type):
        return cells.cast(pa.large_binary()).fill_null(b"").view(pa.large_string())
    if pa.types.is_timestamp(cells.type):  # in UTC, so that no time zone database is read
        cells = cells.view(pa.timestamp(cells.type.unit))
    try:
        return cells.cast(pa.large_string()).fill_null("")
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
