"""The dense gradient sums. A hidden layer's is the exact sum over samples of delta x input.

Each block of rows is sorted by exponent and packed into quads. A *segment* is a run of quads with
one exponent. A *pass* is a list of segments by descending exponent whose sum fits int32; passes
are added in int64.
"""

from typing import NamedTuple

import numpy as np
from numba import carray, types

from exactring.job.arrays import Bytes, Int8Array, Int32Array, Int64Array
from exactring.job.layout import INT32_LIMIT, Layout
from exactring.kernels.gemm import (
    PANEL_WIDTH,
    QUAD_BYTES,
    SIGN_BITS,
    TILE_ROWS,
    UNSIGNED_OFFSET,
    allocate_tile,
    multiply_packed_tile,
    pack_quads,
)
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.memory import copy_bytes, fetch_and_add, get_address, prefetch
from exactring.kernels.ir.vectors import load_lanes, store_lanes, store_wide_lanes
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.kernels.parallel import parallel_kernel
from exactring.kernels.signatures import (
    Int8s2D,
    Int32s3D,
    Int64s1D,
    Int64s2D,
    Int64s3D,
    Integer,
    describe_tuple,
)
from exactring.numerics.model.formats import ACTIVATION_LIMIT, MANTISSA_LIMIT, MAX_EXPONENT
from exactring.numerics.model.network import Layer, Network

EXPONENT_COUNT = MAX_EXPONENT + 1
_WINDOW_QUAD_COUNT = 288  # both operands of a chunk's pass and its int64 sums fit L2
_PASS_PRODUCT_COUNT = INT32_LIMIT // (ACTIVATION_LIMIT * MANTISSA_LIMIT)
_PADDING_ROW = -1

SEGMENT_FIELD_COUNT = 3  # see multiply_packed_tile
_CHUNK_FIELD_COUNT = 8
PASS_FIELD_COUNT = 5
_FIRST_QUAD, _QUAD_COUNT, _FIRST_SEGMENT, _SEGMENT_COUNT, _EXPONENT = range(PASS_FIELD_COUNT)


class PackedOperands(NamedTuple):
    """The operands of all hidden layers for one micro-batch. A leading index is a layer."""

    deltas: Int32s3D  # panels from Layer.first_unit on
    inputs: Int32s3D  # panels from Layer.first_input on
    quad_exponents: Int8s2D
    quad_counts: Int64s1D
    segments: Int64s3D  # there are never more segments or passes than quads
    passes: Int64s3D
    pass_counts: Int64s1D


class GradientInputs(NamedTuple):
    backend: Integer
    chunks: Int64s2D  # from describe_chunks
    segments: Int64s3D  # these three are those of PackedOperands
    passes: Int64s3D
    pass_counts: Int64s1D
    vector_sums: Int64s1D
    earlier_sums: Int64s1D  # all dense values' sums over earlier micro-batches, or empty


GRADIENT_INPUTS_TYPE = describe_tuple(GradientInputs)


@helper_kernel
def _pack_rows(
    matrix: Bytes, sign_bits: int, order: Int64Array, panels: Int32Array, first_quad: int
) -> None:
    """Pack the rows of matrix in order. The index _PADDING_ROW selects its last row."""
    quad_count, order = len(order) // 4, np.where(order == _PADDING_ROW, len(matrix) - 1, order)
    for panel in range(len(panels)):
        for quad in range(quad_count):
            rows = order[4 * quad], order[4 * quad + 1], order[4 * quad + 2], order[4 * quad + 3]
            for lane in range(0, PANEL_WIDTH, LANE_COUNT):
                quads = pack_quads(matrix, rows, panel * PANEL_WIDTH + lane) ^ sign_bits
                store_lanes(panels, (panel, first_quad + quad, lane), quads)
                prefetch(get_address(panels, (panel + 1, first_quad + quad, lane)))


@helper_kernel
def pack_operands(
    operands: PackedOperands,
    layer_index: int,
    layer: Layer,
    mantissas: Int8Array,
    exponents: Int32Array,
    inputs: Bytes,
) -> None:
    """Append a block's rows. The last rows of mantissas and inputs are zero, and pad the quads."""
    counts = np.zeros(EXPONENT_COUNT, np.int64)
    for exponent in exponents:
        counts[exponent] += 1
    next_indices = np.empty(EXPONENT_COUNT, np.int64)
    quad_count = 0
    for exponent in range(EXPONENT_COUNT):
        next_indices[exponent] = 4 * quad_count
        quad_count += (counts[exponent] + 3) // 4
    # Blocks append in any order: the sums are exact.
    first_quad = fetch_and_add(operands.quad_counts, layer_index, quad_count)
    order = np.empty(4 * quad_count, np.int64)
    order[:] = _PADDING_ROW
    for row, exponent in enumerate(exponents):
        order[next_indices[exponent]] = row
        operands.quad_exponents[layer_index, first_quad + next_indices[exponent] // 4] = exponent
        next_indices[exponent] += 1

    for matrix, sign_bits, panels, start, width in (
        (mantissas.view(np.uint8), 0, operands.deltas, layer.first_unit, layer.fan_out),
        (inputs, 0 if layer_index else SIGN_BITS, operands.inputs, layer.first_input, layer.fan_in),
    ):
        layer_panels = panels[start // PANEL_WIDTH : (start + width - 1) // PANEL_WIDTH + 1]
        _pack_rows(matrix, sign_bits, order, layer_panels, first_quad)


@helper_kernel
def _plan_layer(exponents: Int8Array, segments: Int64Array, passes: Int64Array) -> int:
    """Fill segments and passes for quads with those exponents; return the pass count."""
    window_count = (len(exponents) + _WINDOW_QUAD_COUNT - 1) // _WINDOW_QUAD_COUNT
    segment, last = 0, -1
    for window in range(window_count):
        start = len(exponents) * window // window_count
        stop = len(exponents) * (window + 1) // window_count
        product_count = _PASS_PRODUCT_COUNT  # in units of the last exponent; this starts a pass
        previous_exponent = MAX_EXPONENT
        for exponent in range(MAX_EXPONENT, -1, -1):
            for quad in range(start, stop):
                if exponents[quad] != exponent:
                    continue
                shift = previous_exponent - exponent
                product_count, previous_exponent = (product_count << shift) + 4, exponent
                if product_count > _PASS_PRODUCT_COUNT:
                    last += 1
                    passes[last, _FIRST_QUAD], passes[last, _QUAD_COUNT] = start, stop - start
                    passes[last, _FIRST_SEGMENT], passes[last, _SEGMENT_COUNT] = segment, 0
                    product_count = 4
                if product_count == 4 or shift or segments[segment - 1, 1] != quad - start:
                    segments[segment, 0], segments[segment, 2] = quad - start, shift
                    passes[last, _SEGMENT_COUNT] += 1
                    segment += 1
                segments[segment - 1, 1] = quad - start + 1
                passes[last, _EXPONENT] = exponent
    return last + 1


@helper_kernel
def plan_passes(operands: PackedOperands, start_layer: int, stop_layer: int) -> None:
    """Plan those layers, after all blocks have been packed."""
    for index in range(start_layer, stop_layer):
        exponents = operands.quad_exponents[index, : operands.quad_counts[index]]
        segments, passes = operands.segments[index], operands.passes[index]
        operands.pass_counts[index] = _plan_layer(exponents, segments, passes)


@inline_kernel
def _widen_row(
    tile: Int32Array,
    row: int,
    width: int,
    exponent: int,
    offset: int,
    add: bool,
    sums: Int64Array,
    start: int,
) -> None:
    if width == PANEL_WIDTH:
        for lane in range(0, PANEL_WIDTH, LANE_COUNT):
            store_wide_lanes(
                sums, start + lane, load_lanes(tile, (row, lane)), exponent, offset, add
            )
    else:
        for lane in range(width):
            value = (np.int64(tile[row, lane]) << exponent) + offset
            sums[start + lane] = sums[start + lane] + value if add else value


@helper_kernel
def _multiply_pass(
    backend: int,
    addresses: tuple[int, int, int, int],
    panel_stride: int,
    plan: Int64Array,
    segments: Int64Array,
    bias_sums: Int64Array,
    input_offset: int,
    column_count: int,
    add: bool,
    sums: Int64Array,
) -> None:
    """Multiply one pass of a chunk with a row per bias sum, and prefetch the next operands.

    addresses has the first panels of the deltas and the inputs, and then those that come next.
    """
    deltas, inputs, next_deltas, next_inputs = addresses
    _, quad_count, first_segment, segment_count, exponent = plan
    tile = carray(allocate_tile(), (TILE_ROWS, PANEL_WIDTH))
    row_count = len(bias_sums)
    half_count = (row_count + 2 * TILE_ROWS - 1) // (2 * TILE_ROWS)
    prefetch_stride = min((QUAD_BYTES + half_count - 1) // half_count, QUAD_BYTES // 2)
    for column in range(0, column_count, PANEL_WIDTH):
        panel_offset = column // PANEL_WIDTH * panel_stride
        width = min(PANEL_WIDTH, column_count - column)
        is_last = column + PANEL_WIDTH >= column_count
        next_panel = next_inputs if is_last else inputs + panel_offset + panel_stride
        for row in range(0, row_count, TILE_ROWS):
            tile_index = row // TILE_ROWS
            next_operand = next_deltas + panel_offset if tile_index % 2 else next_panel
            multiply_packed_tile(
                backend,
                deltas + row // PANEL_WIDTH * panel_stride + row % PANEL_WIDTH * 4,
                inputs + panel_offset,
                get_address(segments, (first_segment, 0)),
                segment_count,
                get_address(tile, (0, 0)),
                next_operand + tile_index // 2 * prefetch_stride * quad_count,
                prefetch_stride,
            )
            for tile_row in range(min(TILE_ROWS, row_count - row)):
                offset = -input_offset * bias_sums[np.uint64(row + tile_row)]
                start = (row + tile_row) * column_count + column
                _widen_row(tile, tile_row, width, exponent, offset, add, sums, start)


def describe_chunks(layout: Layout, network: Network, operands: PackedOperands) -> Int64Array:
    """Return GradientInputs.chunks, valid as long as operands lives."""
    chunks = np.zeros((layout.dense_chunk_count, _CHUNK_FIELD_COUNT), np.int64)
    panel_stride = operands.deltas.strides[0]
    output_start, value_start = len(operands.deltas) * PANEL_WIDTH, 0
    level_start = output_start + len(network.output_weights) + network.target_count
    for index, chunk in enumerate(layout.chunks[: len(chunks)]):
        tensor = layout.tensors[chunk.tensor_index]
        layer_index, is_bias = tensor.layer_index, tensor.kind == "bias"
        shape, deltas, inputs = (chunk.row_count, chunk.column_count), 0, 0
        if tensor.kind not in ("weight", "bias"):  # the sums follow the output bias, in chunk order
            first_sum, shape = level_start, (1, chunk.row_count * chunk.column_count)
            level_start += shape[1]
        elif layer_index == len(network.layers):
            first_sum = output_start + is_bias * len(network.output_weights) + chunk.column_start
            first_sum += chunk.row_start * tensor.column_count
            shape = 1, chunk.row_count * chunk.column_count
        elif is_bias:
            first_sum = network.layers[layer_index]["first_unit"] + chunk.column_start
        else:
            first_sum = network.layers[layer_index]["first_unit"] + chunk.row_start
            first_input = network.layers[layer_index]["first_input"] + chunk.column_start
            deltas = operands.deltas.ctypes.data + first_sum // PANEL_WIDTH * panel_stride
            inputs = operands.inputs.ctypes.data + first_input // PANEL_WIDTH * panel_stride
        chunks[index] = layer_index, *shape, first_sum, deltas, inputs, panel_stride, value_start
        value_start += chunk.row_count * chunk.column_count
    return chunks


@compile_kernel(types.void(GRADIENT_INPUTS_TYPE, types.int64, types.int64[::1]))
def compute_gradients(gradients: GradientInputs, chunk_index: int, sums: Int64Array) -> None:
    """Write a dense chunk's gradient sums to the start of sums, which may be its earlier sums."""
    backend, chunks, segments, passes, pass_counts, vector_sums, earlier_sums = gradients
    layer, row_count, column_count, first_sum, deltas, inputs, panel_stride, value_start = chunks[
        chunk_index
    ]
    value_count, add = row_count * column_count, len(earlier_sums) > 0
    if add and get_address(sums, 0) != get_address(earlier_sums, value_start):
        source = get_address(earlier_sums, value_start)
        copy_bytes(get_address(sums, 0), source, value_count * sums.itemsize)
    if deltas == 0:  # not a hidden matrix
        for column in range(column_count):
            sums[column] = (sums[column] if add else 0) + vector_sums[first_sum + column]
        return
    if not add and pass_counts[layer] == 0:
        sums[:value_count].fill(0)
    for index in range(pass_counts[layer]):
        start = passes[layer, index, _FIRST_QUAD] * QUAD_BYTES
        next_start = passes[layer, (index + 1) % pass_counts[layer], _FIRST_QUAD] * QUAD_BYTES
        _multiply_pass(
            backend,
            (deltas + start, inputs + start, deltas + next_start, inputs + next_start),
            panel_stride,
            passes[layer, index],
            segments[layer],
            vector_sums[first_sum : first_sum + row_count],
            UNSIGNED_OFFSET if layer == index == 0 else 0,
            column_count,
            add or index > 0,
            sums,
        )


@parallel_kernel
def _store_chunk(
    _thread_state_address: int, index: int, gradients: GradientInputs, sums: Int64Array
) -> None:
    compute_gradients(gradients, index, sums[gradients.chunks[index, -1] :])


@compile_kernel(types.void(types.int64, GRADIENT_INPUTS_TYPE, types.int64[::1]))
def store_all_gradients(
    thread_state_address: int, gradients: GradientInputs, sums: Int64Array
) -> None:
    """Write the gradient sums of all dense chunks to sums, which may be the earlier sums."""
    _store_chunk(thread_state_address, len(gradients.chunks), (gradients, sums))
