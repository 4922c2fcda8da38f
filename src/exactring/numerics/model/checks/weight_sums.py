"""The column and row sums of the hidden weight matrices, from which a GEMM's total is predicted.

Each chunk has its own sums beside the weights, and its differences update both. So threads and
processes need no lock, and a weight that changes in any other way contradicts its sums.
"""

import numpy as np

from exactring.job.arrays import Int32Array, Int64Array
from exactring.job.layout import Layout
from exactring.kernels.buffers import round_up
from exactring.kernels.gemm import PANEL_WIDTH
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.vectors import load_lanes, store_lanes
from exactring.kernels.jit import compile_kernel

_SUM_MULTIPLE = 4 * LANE_COUNT  # a chunk has its column sums and then its row sums, padded to this


def count_chunk_sums(layout: Layout) -> Int64Array:
    """Return each chunk's padded count of column sums and of row sums; 0 if it is no matrix."""
    tensor_indices, _, row_counts, _, column_counts = layout.chunk_table.T
    is_matrix = (tensor_indices < 2 * (layout.layer_count - 1)) & (tensor_indices % 2 == 0)
    counts = np.column_stack([column_counts, row_counts]) * is_matrix[:, None]
    padded_counts: Int64Array = counts + -counts % _SUM_MULTIPLE
    return padded_counts


def list_sum_segments(layout: Layout, first_columns: Int64Array) -> Int64Array:
    """Return the segments of add_up_sums: (first chunk sum, count, first matrix sum).

    first_columns has, by hidden layer, where its column sums and its row sums start in the latter.
    """
    counts, segments = count_chunk_sums(layout), []
    starts = (counts.cumsum() - counts.ravel()).reshape(counts.shape)
    for index in np.flatnonzero(counts[:, 0]).tolist():
        chunk = layout.chunks[index]
        columns, rows = first_columns[chunk.tensor_index // 2]
        column_count, row_count = chunk.column_count, chunk.row_count
        segments += [
            (starts[index, 0], round_up(column_count, PANEL_WIDTH), columns + chunk.column_start),
            (starts[index, 1], round_up(row_count, PANEL_WIDTH), rows + chunk.row_start),
        ]
    return np.array(segments, np.int64)


@compile_kernel("void(i4[::1], i8[:, ::1], i4[::1])")
def add_up_sums(chunk_sums: Int32Array, segments: Int64Array, matrix_sums: Int32Array) -> None:
    """Overwrite matrix_sums with the sums over the chunks."""
    matrix_sums.fill(0)
    for source, count, target in segments:
        for index in range(0, count, LANE_COUNT):
            total = load_lanes(matrix_sums, target + index) + load_lanes(chunk_sums, source + index)
            store_lanes(matrix_sums, target + index, total)
