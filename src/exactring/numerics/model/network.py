"""Everything that the kernels need to know about a network, as one kernel argument."""

from typing import Annotated, Any, NamedTuple, TypeAlias

import numpy as np
from numba import from_dtype

from exactring.job.arrays import Int64Array
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.job.targets import compute_weight_shift
from exactring.kernels.backend import get_backend_index
from exactring.kernels.buffers import compute_row_stride, round_up
from exactring.kernels.gemm import PANEL_WIDTH, TILE_ROWS
from exactring.kernels.jit import inline_kernel
from exactring.kernels.parallel import divide_up
from exactring.kernels.signatures import (
    Bytes1D,
    Int16s1D,
    Int32s1D,
    Int64s1D,
    Integer,
    describe_tuple,
)
from exactring.numerics.model import formats
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.model.gradients.keep_probability import compute_thresholds
from exactring.numerics.model.level_tables import LevelTables, allocate_level_tables
from exactring.numerics.objectives.registry import get_objective_index

_BLOCK_BYTES = 1 << 19  # a row block's inputs stay in L2 while the weights stream past
_MAX_BLOCK_ROWS = 256
_BLOCK_ROW_MULTIPLE = 32
_MIN_BLOCK_ROWS = 64  # smaller blocks wait for the weights; threads share a block's columns instead
_MIN_TASK_PANELS = 4
_MIN_TASK_PRODUCTS = 1 << 23  # about 30 us
_MIN_PRODUCTS_PER_WEIGHT = 32  # loading a weight from memory takes as long as these

Layer: TypeAlias = Any  # a record of _LAYER_DTYPE
_LAYER_FIELDS = (
    *formats.HiddenLayer._fields,
    *("forward_address", "forward_stride", "backward_address", "backward_stride"),  # of panels
    "bias_index",  # into Network.words
    "first_unit",  # the layer's offset in arrays over the padded units of all hidden layers
    "first_input",  # the same for its inputs
    *("first_column_sum", "first_row_sum"),  # in Network.weight_sums
)
_LAYER_DTYPE = np.dtype([(name, np.int64) for name in _LAYER_FIELDS], align=True)


class Network(NamedTuple):
    backend: Integer
    layers: Annotated[Any, from_dtype(_LAYER_DTYPE)[::1]]  # the hidden layers
    storage: Bytes1D  # all compute weights; this keeps the layers' addresses valid
    words: Int32s1D  # the same memory
    weight_sums: Int32s1D  # of the hidden matrices; a trainer sets them before each slice
    output_weights: Int16s1D  # row-major; only the last row is padded to whole panels
    output_bias: Int32s1D
    output_fraction: Integer
    output_width: Integer  # the inputs of the output layer, padded to whole panels
    output_product_shift: Integer
    target_count: Integer
    target_byte_count: Integer
    objective_index: Integer
    weight_shift: Integer
    max_exponent: Integer
    thresholds: Int64s1D  # of backward sampling, by target; 0 keeps every error
    numeric_column_count: Integer
    level_tables: Annotated[LevelTables, describe_tuple(LevelTables)]
    column_starts: Int64s1D  # each column's first input, and the input count; for version 2
    column_drop_limit: Integer
    table_offsets: Int64s1D  # into storage
    table_widths: Int64s1D
    table_row_starts: Int64s1D
    keep_limit: Integer
    dropout_scale: Integer
    row_stride: Integer  # bytes per row of any layer's inputs or deltas
    max_block_rows: Integer


NETWORK_TYPE = describe_tuple(Network)


def describe_network(
    job: Job, layout: Layout, weights: ComputeWeights, dropout: formats.Dropout
) -> Network:
    records = []
    first_unit = first_input = 0
    for index, layer in enumerate(formats.describe_hidden_layers(job, layout)):
        forward, backward = weights.forward_panels[index], weights.backward_panels[index]
        panels = forward.ctypes.data, forward.strides[0], backward.ctypes.data, backward.strides[0]
        bias_index = weights.get_offset(weights.biases[index]) // 4
        first_sums = first_unit + first_input + np.array([0, round_up(layer.fan_in, PANEL_WIDTH)])
        records.append((*layer, *panels, bias_index, first_unit, first_input, *first_sums))
        first_unit += round_up(layer.fan_out, PANEL_WIDTH)
        first_input += round_up(layer.fan_in, PANEL_WIDTH)
    row_stride = compute_row_stride(max(layout.input_size, *job.model.hidden_sizes))
    block_rows = round_up(_BLOCK_BYTES // row_stride + 1, _BLOCK_ROW_MULTIPLE)
    level_tables = allocate_level_tables(*weights.level_weights)
    widths = [level_tables.width] * job.data.numeric_column_count + [*job.model.embedding_sizes]
    return Network(
        backend=get_backend_index(),
        layers=np.array(records, _LAYER_DTYPE),
        storage=weights.storage,
        words=weights.storage.view(np.int32),
        weight_sums=np.zeros(first_unit + first_input, np.int32),
        output_weights=weights.output_weights,
        output_bias=weights.output_bias,
        output_fraction=formats.get_output_fraction(layout),
        output_width=round_up(job.model.hidden_sizes[-1], PANEL_WIDTH),
        output_product_shift=formats.compute_output_product_shift(layout),
        target_count=layout.target_count,
        target_byte_count=layout.target_byte_count,
        objective_index=get_objective_index(job),
        weight_shift=compute_weight_shift(job),
        max_exponent=formats.compute_max_exponent(job, layout),
        thresholds=compute_thresholds(job) * bool(job.optimizer.backward_sampling),
        numeric_column_count=job.data.numeric_column_count,
        level_tables=level_tables,
        column_starts=np.cumsum([0, *widths]),
        column_drop_limit=dropout.column_drop_limit,
        table_offsets=weights.embedding_offsets,
        table_widths=layout.embedding_widths,
        table_row_starts=layout.embedding_row_starts,
        keep_limit=dropout.keep_limit,
        dropout_scale=dropout.scale,
        row_stride=row_stride,
        max_block_rows=min(block_rows, _MAX_BLOCK_ROWS),
    )


def find_block_starts(network: Network, row_count: int, thread_count: int) -> Int64Array:
    """Cut rows into blocks of whole tiles: the same number for each thread, if rows suffice.

    Return each block's first row, and then row_count.
    """
    tile_count, block_count = -(-row_count // TILE_ROWS), -(-row_count // network.max_block_rows)
    block_count = max(
        block_count, min(round_up(block_count, thread_count), row_count // _MIN_BLOCK_ROWS)
    )
    starts = [tile_count * index // block_count * TILE_ROWS for index in range(block_count)]
    return np.array([*starts, row_count], np.int64)


@inline_kernel
def get_input_width(network: Network, layer_index: int) -> int:
    """Return the input count of a hidden layer, or the padded one of the output layer."""
    if layer_index == len(network.layers):
        return network.output_width
    return int(network.layers[layer_index].fan_in)


@inline_kernel
def choose_task_width(row_count: int, depth: int) -> int:
    """Return the columns per task, in whole panels, of a product that sums over depth."""
    panel_products = max(row_count, _MIN_PRODUCTS_PER_WEIGHT) * depth * PANEL_WIDTH
    return max(divide_up(_MIN_TASK_PRODUCTS, panel_products), _MIN_TASK_PANELS) * PANEL_WIDTH
