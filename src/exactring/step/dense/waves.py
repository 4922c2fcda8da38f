"""The order in which the dense chunks travel in a step.

A *wave* is a set of chunks that share their frames and a priority. If a forward pass is long enough
to hide them, the waves follow the order in which it reads the weights, and it starts when the first
has arrived. Otherwise they follow the backward pass (journal/overlapped-steps.md).
"""

from typing import NamedTuple

import numpy as np

from exactring.job.layout import CHUNK_VALUE_COUNT, Layout
from exactring.job.spec import Job
from exactring.kernels.buffers import round_up
from exactring.kernels.gemm import PANEL_WIDTH
from exactring.numerics.model.gradients.keep_probability import estimate_forward_share
from exactring.step.collective.topology import NO_TILE, TILE_POSITION_COUNT, Tiling
from exactring.step.factors.tiling import ClusterShape

# More waves overlap the wire with more computation, and fewer need fewer frames
# (journal/ring-step.md).
BACKWARD_WAVE_COUNT = 4
MAX_FORWARD_WAVE_COUNT = 5
_MIN_WAVE_VALUE_COUNT = 16 * CHUNK_VALUE_COUNT
_MIN_WAVE_VALUES_PER_THREAD = 2 * CHUNK_VALUE_COUNT
MIN_FORWARD_WAVE_PRODUCT_COUNT = 1 << 31  # per thread; about 10 ms


class Waves(NamedTuple):
    indices: list[int]  # by dense chunk; wave 0 travels first
    # By wave, the units whose weights it completes, as a stop_unit of run_forward_units. It is
    # empty if the next forward pass waits for all weights.
    stop_units: list[int]


def assign_waves(job: Job, layout: Layout, cluster: ClusterShape, tiling: Tiling) -> Waves:
    row_count = int(job.global_batch_size * estimate_forward_share(job)) * (1 + tiling.is_paired)
    product_count = row_count * layout.dense_parameter_count
    product_count //= cluster.worker_count * cluster.thread_count
    count = min(MAX_FORWARD_WAVE_COUNT, product_count // MIN_FORWARD_WAVE_PRODUCT_COUNT)
    has_early_blocks = job.optimizer.backward_sampling and len(job.model.hidden_sizes) > 1
    sends_sums = tiling.group_count > 1 if tiling.is_paired else cluster.worker_count > 1
    if has_early_blocks and sends_sums and count > 1:
        return _follow_forward_pass(job, layout, count)
    return Waves(_follow_backward_pass(layout, cluster, tiling), [])


def _follow_forward_pass(job: Job, layout: Layout, count: int) -> Waves:
    """Wave 0 has layer 0 and the small tensors. Up to count more have whole rows of tiles."""
    first_units = np.cumsum([0, *(round_up(size, PANEL_WIDTH) for size in job.model.hidden_sizes)])
    units = np.zeros(layout.dense_chunk_count, np.int64)  # the first that reads each chunk
    for index, chunk in enumerate(layout.chunks[: len(units)]):
        tensor = layout.tensors[chunk.tensor_index]
        if tensor.kind == "weight" and 0 < tensor.layer_index < layout.layer_count - 1:
            units[index] = first_units[tensor.layer_index] + chunk.row_start
    row_units, rows = np.unique(units, return_inverse=True)
    sizes = np.bincount(rows, layout.chunk_value_counts[: len(units)]).astype(np.int64)[1:]
    row_waves = np.append(0, 1 + (sizes.cumsum() - (sizes + 1) // 2) * count // sizes.sum())
    _, first_rows, row_waves = np.unique(row_waves, return_index=True, return_inverse=True)
    stop_units = [*row_units[first_rows[1:]].tolist(), int(first_units[-1])]
    return Waves(row_waves[rows].tolist(), stop_units)


def _follow_backward_pass(layout: Layout, cluster: ClusterShape, tiling: Tiling) -> list[int]:
    """Cut the chunks that one worker computes into waves. Wave 0 has the last layers."""
    sizes = layout.chunk_value_counts[: layout.dense_chunk_count]
    positions, total = tiling.positions[: len(sizes)], int(sizes.sum())
    min_size = max(_MIN_WAVE_VALUE_COUNT, cluster.thread_count * _MIN_WAVE_VALUES_PER_THREAD)
    if tiling.is_paired or (positions == NO_TILE).all():
        count = min(BACKWARD_WAVE_COUNT, -(-total // min_size))
        waves = (total - sizes.cumsum()) * count // total
    else:
        worker_count = cluster.worker_count // tiling.group_count
        count = min(BACKWARD_WAVE_COUNT, -(-total // (worker_count * min_size)))
        waves = positions.clip(0) * worker_count * count // TILE_POSITION_COUNT % count
    indices: list[int] = waves.tolist()
    return indices
