"""The buffers of the gradient GEMM's operands, for one worker's samples or for a group's."""

from collections.abc import Mapping, Sequence

import numpy as np

from exactring.job.layout import Layout
from exactring.kernels.backend import get_backend_index
from exactring.kernels.buffers import allocate_arrays, round_up
from exactring.kernels.gemm import PANEL_WIDTH
from exactring.numerics.model.gradients.weight_gradients import (
    PASS_FIELD_COUNT,
    SEGMENT_FIELD_COUNT,
    GradientInputs,
    PackedOperands,
)


def allocate_operands(
    layout: Layout, unit_count: int, input_count: int, quad_count: int
) -> PackedOperands:
    """Return zeroed operands for at least quad_count quads. The counts are whole panels."""
    layer_count = layout.layer_count - 1
    quad_count += quad_count and 1 - quad_count % 2  # odd, so the panels use all cache sets
    return PackedOperands._make(
        allocate_arrays(
            [
                ((unit_count // PANEL_WIDTH, quad_count, PANEL_WIDTH), np.int32),
                ((input_count // PANEL_WIDTH, quad_count, PANEL_WIDTH), np.int32),
                ((layer_count, quad_count), np.int8),
                ((layer_count,), np.int64),
                ((layer_count, quad_count, SEGMENT_FIELD_COUNT), np.int64),
                ((layer_count, quad_count, PASS_FIELD_COUNT), np.int64),
                ((layer_count,), np.int64),
            ]
        )
    )


def find_first_columns(layout: Layout, layer_index: int) -> tuple[int, int]:
    """Return where a hidden layer starts in the deltas and the inputs of a trainer's operands."""
    matrices = layout.tensors[: 2 * layer_index : 2]
    return (
        sum(round_up(matrix.row_count, PANEL_WIDTH) for matrix in matrices),
        sum(round_up(matrix.column_count, PANEL_WIDTH) for matrix in matrices),
    )


def describe_tiles(
    layout: Layout, operands: PackedOperands, first_panels: Mapping[int, Sequence[int]]
) -> GradientInputs:
    """Return the inputs of compute_gradients for some chunks of hidden weight matrices.

    first_panels has each chunk's first panel of deltas and of inputs, both in operands.deltas.
    The caller writes the column sums of layer 0's deltas to vector_sums, at their columns.
    """
    panels = operands.deltas
    rows = {}
    for index, (delta_panel, input_panel) in first_panels.items():
        chunk, stride = layout.chunks[index], panels.strides[0]
        addresses = [panels.ctypes.data + panel * stride for panel in (delta_panel, input_panel)]
        shape, first_sum = (chunk.row_count, chunk.column_count), delta_panel * PANEL_WIDTH
        rows[index] = chunk.tensor_index // 2, *shape, first_sum, *addresses, stride, 0
    chunks = np.zeros((layout.dense_chunk_count, len(next(iter(rows.values())))), np.int64)
    chunks[list(rows)] = list(rows.values())
    plans = operands.segments, operands.passes, operands.pass_counts
    vector_sums = np.zeros(len(panels) * PANEL_WIDTH, np.int64)
    return GradientInputs(get_backend_index(), chunks, *plans, vector_sums, np.empty(0, np.int64))
