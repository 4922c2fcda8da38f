"""A worker's copy of the compute weights, stored in the layouts that the kernels read.

A hidden weight matrix is kept twice, packed along the summed dimension of the forward and of the
backward GEMM. Differences are added to both copies directly, so a step never repacks a matrix.
"""

import mmap
from typing import Any

import numpy as np
from numba import carray
from numpy.typing import NDArray

from exactring.errors import CorruptionError
from exactring.job.arrays import Bytes, Int8Array, Int32Array, Int64Array, SparseRows
from exactring.job.layout import Layout, Tensor
from exactring.kernels.buffers import allocate_arrays, round_up
from exactring.kernels.gemm import PANEL_WIDTH, QUAD_BYTES, UNSIGNED_OFFSET, pack_quads
from exactring.kernels.ir.atomics import add_to_word
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.memory import (
    CACHE_LINE_BYTES,
    copy_bytes,
    define_stack_allocator,
    get_address,
    prefetch,
)
from exactring.kernels.ir.vectors import (
    add_bytes,
    add_transposed_bytes,
    broadcast_lanes,
    count_trailing_zeros,
    find_nonzero_bytes,
    load_lanes,
    shift_right_logical,
    store_lanes,
    sum_lanes,
)
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.numerics.checksummed_arrays import ChecksummedArrays
from exactring.numerics.model.checks.weight_sums import count_chunk_sums

_BLOCK_COLUMNS = 4 * LANE_COUNT  # matrix columns that one transposition covers
_PREFETCH_ROW_DISTANCE = 16
_SCATTER_LIMIT = 768  # more changed weights in a chunk touch most of its cache lines anyway
_SCATTER_CAPACITY = _SCATTER_LIMIT + 2 * CACHE_LINE_BYTES
_allocate_indices = define_stack_allocator(np.uint32, _SCATTER_CAPACITY)

# Columns of the chunk locations. Offsets and panel strides are in bytes, and a chunk with no
# panel stride is stored as its plain compute bytes at _OFFSET.
_BYTE_COUNT, _COLUMN_COUNT, _OFFSET, _STRIDE, _BACKWARD_OFFSET, _BACKWARD_STRIDE = range(6)
_COLUMN_SUMS, _ROW_SUMS = 6, 7  # of a matrix chunk, as offsets in int32
_BYTE_SUM = 6  # of any other chunk: the byte offset of the int64 that follows the sum of its bytes


class ComputeWeights:
    """All methods are thread-safe on distinct chunks. New weights are all zero."""

    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        matrices = layout.tensors[: 2 * (layout.layer_count - 1) : 2]
        plain_tensors = [tensor for tensor in layout.tensors if tensor not in matrices]
        vector_count = layout.dense_tensor_count - len(matrices)
        sum_counts = count_chunk_sums(layout)
        # Matrices lie in the order of their use, so a GEMM's prefetch runs on into the next layer.
        arrays = allocate_arrays(
            [
                *(_describe_panels(t.row_count, t.column_count) for t in matrices),
                *(_describe_panels(t.column_count, t.row_count) for t in reversed(matrices)),
                *(_describe_plain(tensor) for tensor in plain_tensors[:vector_count]),
                ((int(sum_counts.sum()),), np.int32),
                ((1,), np.int64),
                ((mmap.PAGESIZE,), np.uint8),  # no page has both dense weights and a table
                ((1,), np.int64),
                *(_describe_plain(tensor) for tensor in plain_tensors[vector_count:]),
            ],
            is_mapping=True,
        )
        count = len(matrices)
        self.chunk_sums: Int32Array = arrays.pop(2 * count + vector_count)  # see weight_sums.py
        # The sums of the bytes of all dense tensors but the matrices, and of all embedding tables.
        self._vector_sum, padding, self._table_sum = (
            arrays.pop(2 * count + vector_count) for _ in range(3)
        )
        self._is_table_sum_valid = False
        self.forward_panels: list[Int32Array] = arrays[:count]
        self.backward_panels: list[Int32Array] = arrays[count : 2 * count][::-1]
        self._add_unsigned_offsets()
        plain_arrays = arrays[2 * count :]
        self.biases: list[Int32Array] = plain_arrays[:count]
        self.output_weights: NDArray[np.int16] = plain_arrays[count]
        self.output_bias: Int32Array = plain_arrays[count + 1]
        # The increments and the offsets of the level tables, in their tensors' shapes.
        self.level_weights: list[Int8Array] = [
            array[: tensor.row_count * tensor.column_count].reshape(tensor.row_count, -1)
            for tensor, array in zip(layout.level_tensors, plain_arrays[count + 2 :], strict=False)
        ] or [np.empty((0, 0), np.int8)] * 2

        assert arrays[0].base is not None
        self.storage: Bytes = arrays[0].base
        # The part that all workers compare at a save.
        self.dense_pages: Bytes = self.storage[: round_up(self.get_offset(padding), mmap.PAGESIZE)]
        self.locations = self._locate_chunks(dict(zip(plain_tensors, plain_arrays, strict=True)))
        sum_starts = sum_counts.cumsum().reshape(sum_counts.shape) - sum_counts
        self.locations[:, _COLUMN_SUMS:] = self.get_offset(self.chunk_sums) // 4 + sum_starts
        is_table = np.arange(layout.chunk_count) >= layout.dense_chunk_count
        self.locations[self.locations[:, _STRIDE] == 0, _BYTE_SUM] = self.get_offset(
            self._vector_sum
        )
        self.locations[is_table, _BYTE_SUM] = self.get_offset(self._table_sum)
        self._vector_bytes = self.storage[
            self.get_offset(plain_arrays[0]) : self.get_offset(self.chunk_sums)
        ]
        self._table_bytes = self.storage[self.get_offset(self._table_sum) + CACHE_LINE_BYTES :]
        # Embedding table t is row-major at storage[embedding_offsets[t]].
        table_chunks = layout.tensor_chunk_starts[layout.dense_tensor_count : -1]
        self.embedding_offsets: Int64Array = self.locations[table_chunks, _OFFSET].copy()
        self._checksummed_locations = ChecksummedArrays(
            "locations of the compute weights", self.locations, self.embedding_offsets
        )

    def get_chunks(self, chunk_indices: Int64Array) -> Bytes:
        """Return the concatenated compute bytes of those chunks."""
        locations = self.locations[chunk_indices]
        compute_bytes = np.empty(locations[:, _BYTE_COUNT].sum(), np.uint8)
        _read_chunks(self.storage, locations, compute_bytes)
        return compute_bytes

    def set_chunks(self, chunk_indices: Int64Array, compute_bytes: Bytes) -> None:
        start = 0
        if len(compute_bytes) != self.locations[chunk_indices, _BYTE_COUNT].sum():
            raise ValueError(f"chunks {chunk_indices} do not have {len(compute_bytes)} bytes")
        for index in np.reshape(chunk_indices, (-1, 1)):  # one at a time bounds the temporaries
            previous = self.get_chunks(index)
            self.add_dense_differences(
                index, compute_bytes[start : start + len(previous)] - previous
            )
            start += len(previous)

    def add_dense_differences(self, chunk_indices: Int64Array, differences: Bytes) -> None:
        """Add differences to the compute bytes of those chunks, modulo 256."""
        if not add_to_chunks(self.storage, self.locations, chunk_indices, differences):
            raise ValueError(f"chunks {chunk_indices} do not have {len(differences)} bytes")

    def add_embedding_differences(self, differences: SparseRows) -> None:
        rows, values = differences
        row_starts, widths = self._layout.embedding_row_starts, self._layout.embedding_widths
        tables = self.storage, self._table_sum, self.embedding_offsets, row_starts, widths
        if not _add_to_rows(*tables, rows, values):
            raise ValueError(
                f"{len(rows)} embedding rows are unsorted, out of range, or do not match "
                f"{len(values)} values"
            )

    def verify_vector_checksum(self) -> None:
        """Raise CorruptionError if a dense weight outside the matrices has changed by itself."""
        if _sum_bytes(self._vector_bytes) != self._vector_sum[0]:
            raise CorruptionError("a bias, an output weight or a level table changed in memory")

    def verify_table_checksum(self, keeps_tables: bool) -> None:
        """Raise CorruptionError if an embedding weight or a chunk's location has changed by itself.

        keeps_tables says that until the next call, only this object's methods write to the tables.
        """
        self._checksummed_locations.verify_checksums()
        if self._is_table_sum_valid or keeps_tables:
            byte_sum = _sum_bytes(self._table_bytes)
            if self._is_table_sum_valid and byte_sum != self._table_sum[0]:
                raise CorruptionError("a copied embedding table changed in memory")
            self._table_sum[0] = byte_sum
        self._is_table_sum_valid = keeps_tables

    def _add_unsigned_offsets(self) -> None:
        """Deltas and first-layer inputs are signed, so the weights that they meet are unsigned."""
        for panels in (self.forward_panels[0], *self.backward_panels):
            panels.view(np.uint8).fill(UNSIGNED_OFFSET)

    def _locate_chunks(self, plain_arrays: dict[Tensor, NDArray[Any]]) -> Int64Array:
        layout = self._layout
        locations = np.zeros((layout.chunk_count, _ROW_SUMS + 1), np.int64)
        locations[:, _BYTE_COUNT] = layout.chunk_compute_byte_counts
        for index, tensor in enumerate(layout.tensors):
            chunks = slice(*layout.tensor_chunk_starts[index : index + 2])
            _, rows, _, columns, locations[chunks, _COLUMN_COUNT] = layout.chunk_table[chunks].T
            if tensor in plain_arrays:  # chunk after chunk
                offsets = locations[chunks, _BYTE_COUNT].cumsum() - locations[chunks, _BYTE_COUNT]
                locations[chunks, _OFFSET] = self.get_offset(plain_arrays[tensor]) + offsets
                continue
            for field, panels, across, along in (
                (_OFFSET, self.forward_panels[tensor.layer_index], rows, columns),
                (_BACKWARD_OFFSET, self.backward_panels[tensor.layer_index], columns, rows),
            ):
                offsets = across // PANEL_WIDTH * panels.strides[0] + along // 4 * QUAD_BYTES
                locations[chunks, field] = self.get_offset(panels) + offsets
                locations[chunks, field + 1] = panels.strides[0]
        return locations

    def get_offset(self, array: NDArray[Any]) -> int:
        """Return the byte offset in storage of one of this object's arrays."""
        return int(array.ctypes.data - self.storage.ctypes.data)


def _describe_panels(width: int, depth: int) -> tuple[tuple[int, ...], type]:
    panel_count = round_up(width, _BLOCK_COLUMNS) // PANEL_WIDTH
    return (panel_count, round_up(depth, _BLOCK_COLUMNS) // 4, PANEL_WIDTH), np.int32


def _describe_plain(tensor: Tensor) -> tuple[tuple[int, ...], str]:
    padding_count = -tensor.column_count % PANEL_WIDTH if tensor.kind == "weight" else 0
    value_count = round_up(tensor.row_count * tensor.column_count + padding_count, PANEL_WIDTH)
    return (value_count,), f"i{tensor.compute_width}"


@inline_kernel
def _locate_quad(offset: int, panel_stride: int, across: int, along: int) -> int:
    """Return the byte offset of the quad with matrix indices (across, along) in packed panels."""
    panel_offset = across // PANEL_WIDTH * panel_stride + across % PANEL_WIDTH * 4
    return offset + panel_offset + along // 4 * QUAD_BYTES


@inline_kernel
def _copy_bytes(target: Bytes, start: int, source: Bytes, source_start: int, count: int) -> None:
    copy_bytes(get_address(target, start), get_address(source, source_start), count)


@inline_kernel
def _add_bytes(target: Bytes, start: int, source: Bytes, source_start: int, count: int) -> int:
    """Return by how much the sum of the bytes of target has grown."""
    vector_count, changes = count - count % LANE_COUNT, broadcast_lanes(0)
    for index in range(0, vector_count, LANE_COUNT):
        previous = load_lanes(target, start + index)
        total = previous + load_lanes(source, source_start + index) & 0xFF
        store_lanes(target, start + index, total)
        changes += total - previous
    change = np.int64(sum_lanes(changes))
    for index in range(vector_count, count):
        change -= target[start + index]
        target[start + index] += source[source_start + index]
        change += target[start + index]
    return int(change)


@compile_kernel("i8(u1[::1])")
def _sum_bytes(data: Bytes) -> int:
    total = 0
    for index in range(len(data)):
        total += data[index]
    return total


@helper_kernel
def _add_to_matrix(quads: Int32Array, location: Int64Array, differences: Bytes) -> None:
    """Add a chunk's differences, whose shape is padded with zeros to whole blocks."""
    row_count, column_count = differences.shape
    for row in range(0, row_count, LANE_COUNT):
        for column in range(0, column_count, _BLOCK_COLUMNS):
            offset = _locate_quad(location[_OFFSET], location[_STRIDE], row, column)
            source = get_address(differences, (row, column))
            add_transposed_bytes(get_address(quads, offset // 4), QUAD_BYTES, source, column_count)
    backward_offset, backward_stride = location[_BACKWARD_OFFSET], location[_BACKWARD_STRIDE]
    column_sums = quads[location[_COLUMN_SUMS] : location[_COLUMN_SUMS] + column_count]
    column_sums.fill(-UNSIGNED_OFFSET * row_count)
    for row in range(0, row_count, 4):
        sums_0 = sums_1 = sums_2 = sums_3 = broadcast_lanes(0)
        for column in range(0, column_count, LANE_COUNT):
            index = _locate_quad(backward_offset, backward_stride, column, row) // 4
            addends = pack_quads(differences, (row, row + 1, row + 2, row + 3), column)
            lanes = add_bytes(load_lanes(quads, index), addends)
            store_lanes(quads, index, lanes)
            byte_0, byte_1 = lanes & 0xFF, lanes >> 8 & 0xFF
            byte_2, byte_3 = lanes >> 16 & 0xFF, shift_right_logical(lanes, 24)
            sums_0, sums_1 = sums_0 + byte_0, sums_1 + byte_1
            sums_2, sums_3 = sums_2 + byte_2, sums_3 + byte_3
            total = load_lanes(column_sums, column) + byte_0 + byte_1 + byte_2 + byte_3
            store_lanes(column_sums, column, total)
        first_sum, unsigned_total = location[_ROW_SUMS] + row, UNSIGNED_OFFSET * column_count
        quads[first_sum] = sum_lanes(sums_0) - unsigned_total
        quads[first_sum + 1] = sum_lanes(sums_1) - unsigned_total
        quads[first_sum + 2] = sum_lanes(sums_2) - unsigned_total
        quads[first_sum + 3] = sum_lanes(sums_3) - unsigned_total


@helper_kernel
def _scatter_to_matrix(storage: Bytes, location: Int64Array, differences: Bytes) -> bool:
    """Add a chunk's differences one by one; return false, with nothing added, if they are many."""
    indices = carray(_allocate_indices(), _SCATTER_CAPACITY)
    vector_count, count = len(differences) - len(differences) % CACHE_LINE_BYTES, 0
    for start in range(0, vector_count, CACHE_LINE_BYTES):
        mask = find_nonzero_bytes(differences, start)
        indices[count] = start + count_trailing_zeros(mask)  # the usual 0 or 1 needs no branch
        count += mask != 0
        mask &= mask - 1
        while mask:
            indices[count] = start + count_trailing_zeros(mask)
            count += 1
            mask &= mask - 1
        if count > _SCATTER_LIMIT:
            return False
    for index in range(vector_count, len(differences)):
        indices[count] = index
        count += 1
    _, column_count, offset, stride, backward_offset, backward_stride = location[:_COLUMN_SUMS]
    words = storage.view(np.int32)
    for is_prefetch in (True, False):  # prefetches overlap more cache misses than updates do
        for index in indices[:count]:
            row = int(np.int64(index // np.uint32(column_count)))
            column = index - row * column_count
            forward = _locate_quad(offset, stride, row, column) + column % 4
            backward = _locate_quad(backward_offset, backward_stride, column, row) + row % 4
            if is_prefetch:
                prefetch(get_address(storage, forward))
                prefetch(get_address(storage, backward))
                continue
            previous = np.int64(storage[backward])
            storage[forward] += differences[index]
            storage[backward] += differences[index]
            change = np.int64(storage[backward]) - previous
            words[location[_COLUMN_SUMS] + column] += change
            words[location[_ROW_SUMS] + row] += change
    return True


@compile_kernel(
    "b1(u1[::1], i8[:, ::1], Array(i8, 1, 'A', readonly=True), Array(u1, 1, 'C', readonly=True))"
)
def add_to_chunks(
    storage: Bytes, locations: Int64Array, chunk_indices: Int64Array, differences: Bytes
) -> bool:
    """Return false, with nothing added, if chunk_indices and differences are inconsistent."""
    expected_count = 0
    for index in chunk_indices:
        if not 0 <= index < len(locations):
            return False
        expected_count += locations[index, _BYTE_COUNT]
    if expected_count != len(differences):
        return False
    quads, start = storage.view(np.int32), 0
    for index in chunk_indices:
        location = locations[index]
        byte_count, column_count = location[_BYTE_COUNT], location[_COLUMN_COUNT]
        row_count = byte_count // column_count
        if location[_STRIDE] == 0:
            change = _add_bytes(storage, location[_OFFSET], differences, start, byte_count)
            add_to_word(get_address(storage, location[_BYTE_SUM]), change)
        elif _scatter_to_matrix(storage, location, differences[start : start + byte_count]):
            pass
        elif row_count % LANE_COUNT == 0 and column_count % _BLOCK_COLUMNS == 0:
            matrix = differences[start : start + byte_count].reshape(row_count, column_count)
            _add_to_matrix(quads, location, matrix)
        else:
            height = row_count + -row_count % LANE_COUNT
            width = column_count + -column_count % _BLOCK_COLUMNS
            padded = np.zeros(height * width, np.uint8)
            for row in range(row_count):
                _copy_bytes(
                    padded, row * width, differences, start + row * column_count, column_count
                )
            _add_to_matrix(quads, location, padded.reshape(height, width))
        start += byte_count
    return True


@compile_kernel("void(u1[::1], i8[:, ::1], u1[::1])")
def _read_chunks(storage: Bytes, locations: Int64Array, compute_bytes: Bytes) -> None:
    quads = storage.view(np.int32)
    start = 0
    for location in locations:
        byte_count, column_count = location[_BYTE_COUNT], location[_COLUMN_COUNT]
        if location[_STRIDE] == 0:
            _copy_bytes(compute_bytes, start, storage, location[_OFFSET], byte_count)
        else:
            offset, stride = location[_BACKWARD_OFFSET], location[_BACKWARD_STRIDE]
            row_bytes = np.empty(column_count + CACHE_LINE_BYTES, np.uint8)
            for row in range(byte_count // column_count):
                for column in range(0, column_count, LANE_COUNT):
                    lanes = load_lanes(quads, _locate_quad(offset, stride, column, row) // 4)
                    store_lanes(row_bytes, column, (lanes >> row % 4 * 8) ^ UNSIGNED_OFFSET)
                _copy_bytes(compute_bytes, start + row * column_count, row_bytes, 0, column_count)
        start += byte_count


@compile_kernel(
    "b1(u1[::1], i8[::1], i8[::1], i8[::1], i8[::1], "
    "Array(i8, 1, 'C', readonly=True), Array(u1, 1, 'C', readonly=True))"
)
def _add_to_rows(
    storage: Bytes,
    byte_sum: Int64Array,
    offsets: Int64Array,
    row_starts: Int64Array,
    widths: Int64Array,
    rows: Int64Array,
    differences: Bytes,
) -> bool:
    """Return false, without writing out of bounds, if rows and differences are inconsistent."""
    index = start = change = 0
    for table, width in enumerate(widths):
        base = offsets[table] - row_starts[table] * width
        while index < len(rows) and row_starts[table] <= rows[index] < row_starts[table + 1]:
            if start + width > len(differences):
                break
            later_row = rows[min(index + _PREFETCH_ROW_DISTANCE, len(rows) - 1)]
            prefetch(get_address(storage, base + later_row * width))
            change += _add_bytes(storage, base + rows[index] * width, differences, start, width)
            index += 1
            start += width
    add_to_word(get_address(byte_sum, 0), change)
    return index == len(rows) and start == len(differences)
