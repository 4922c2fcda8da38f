"""Chooses the layers whose gradients travel as factors, and the size of the groups.

A hidden layer's gradient is the product of two int8 matrices, its *factors*: the deltas and the
inputs of the samples that ran backward. With few samples per worker they are smaller than the
int64 sums. The choice is a pure function of the plan and the job, so all workers agree on it. It
never changes a result (journal/factor-exchange.md).
"""

import math
from typing import NamedTuple

import numpy as np

from exactring.collective.plan import RingPlan
from exactring.collective.routes import Mask
from exactring.collective.topology import NO_TILE, TILE_POSITION_COUNT, Tiling
from exactring.job.arrays import Int64Array
from exactring.job.layout import TILE_SIZE, Layout
from exactring.job.spec import Job
from exactring.numerics.model.keep_probability import estimate_backward_share

# Sizes are far apart, so that the choice rarely changes with the membership.
GROUP_SIZES = (1, 2, 4, 8, 16, 36, 64)
_MIN_RELAYED_GROUP_SIZE = 25  # of machines with one worker; a relay is one more hop
_MIN_COLLECTING_GROUP_SIZE = 8  # collecting is one more hop too
PACKED_SUM_BYTES = 2.1
PACKED_FACTOR_BYTES = 0.65  # about half of the values are zero, and cost one bit of a mask

# Nanoseconds. Only their ratios matter.
_SUM_NS = 1.2  # to write, checksum, pack and unpack one sum
_FACTOR_NS = 0.35  # to pack or unpack, and checksum, one factor value
_PRODUCT_NS = 2 / 560
_LOCAL_BYTE_NS = 0.6  # on the two workers' task threads
_REMOTE_BYTE_NS = 4.0  # on a machine's network
_LOCAL_FRAME_NS, _REMOTE_FRAME_NS = 60_000, 280_000  # the latter is as much as 70 KB
_EXCHANGE_NS = 300_000  # one more point at which a worker waits for others
# A worker keeps the factors of its whole slice, which can grow to four times the mean.
_MAX_FACTOR_BYTES_PER_THREAD = 64 << 20


class ClusterShape(NamedTuple):
    machine_count: int  # of those that compute
    worker_count: int
    thread_count: int  # of the smallest worker
    is_one_host: bool


class TilingCost(NamedTuple):
    """Means per step, for the hidden weight matrices."""

    tiling: Tiling
    time_ns: float
    remote_byte_count: float  # per machine
    sum_count: float  # that a worker computes and packs
    factor_count: float  # that a worker unpacks


def describe_cluster(plan: RingPlan) -> ClusterShape:
    members = [member for member in plan.members if member.computes]
    return ClusterShape(
        len({member.machine for member in members}),
        len(members),
        min(member.thread_count for member in members),
        len({member.host for member in members}) == 1,
    )


def choose_plan_tiling(plan: RingPlan, layout: Layout, row_count: int) -> Tiling:
    """Return the tiling for row_count samples that run backward in a step."""
    cluster, group_size = describe_cluster(plan), plan.factor_group_size
    if plan.collective == "flat-ring" or group_size == 0 or cluster.worker_count == 1:
        return Tiling(1, np.full(layout.chunk_count, NO_TILE))
    if group_size is None:
        return choose_tiling(layout, cluster, row_count).tiling
    group_count = _count_groups(cluster, group_size)
    return _cut_tiles(layout, cluster, group_count, _list_matrix_layers(layout))


def choose_factor_replicated_chunks(plan: RingPlan, layout: Layout, job: Job) -> Mask:
    """Return the chunks whose holders get a lone computing worker's factors, and not its totals."""
    cluster, replicates_factors = describe_cluster(plan), np.zeros(layout.chunk_count, np.bool_)
    if plan.collective == "flat-ring" or plan.factor_group_size == 0 or cluster.worker_count > 1:
        return replicates_factors
    max_bytes = _MAX_FACTOR_BYTES_PER_THREAD * cluster.thread_count
    if _count_factor_bytes(layout, job.global_batch_size) > max_bytes:
        return replicates_factors
    row_count, thread_count = (
        job.global_batch_size * estimate_backward_share(job),
        cluster.thread_count,
    )
    byte_ns = _LOCAL_BYTE_NS if len({m.host for m in plan.members}) == 1 else _REMOTE_BYTE_NS
    saved_ns = 0.0
    for layer_index in _list_matrix_layers(layout):
        chunks = _list_layer_chunks(layout, layer_index)
        value_count = int(layout.chunk_value_counts[chunks].sum())
        factor_count = row_count * _count_factor_columns(layout, chunks, np.zeros_like(chunks))
        total_ns = value_count * (_SUM_NS / 2 / thread_count + PACKED_SUM_BYTES * byte_ns)
        factor_ns = factor_count * (2 * _FACTOR_NS / thread_count + PACKED_FACTOR_BYTES * byte_ns)
        factor_ns += value_count * row_count * _PRODUCT_NS / thread_count
        replicates_factors[chunks] = factor_ns < total_ns or plan.factor_group_size is not None
        saved_ns += max(0.0, total_ns - factor_ns)
    return replicates_factors & (saved_ns > _EXCHANGE_NS or plan.factor_group_size is not None)


def choose_tiling(layout: Layout, cluster: ClusterShape, row_count: int) -> TilingCost:
    """Return the cheapest tiling. Each layer takes part only if that is cheaper for it."""
    layers = _list_matrix_layers(layout)
    best = _estimate_costs(layout, cluster, row_count, _cut_tiles(layout, cluster, 1, []))
    factor_bytes = _count_factor_bytes(layout, row_count)
    thread_count = cluster.worker_count * cluster.thread_count
    if cluster.worker_count == 1 or factor_bytes > _MAX_FACTOR_BYTES_PER_THREAD * thread_count:
        return best[0]
    untiled_layer_times = best[1]
    for group_count in sorted({_count_groups(cluster, size) for size in GROUP_SIZES}):
        tiling = _cut_tiles(layout, cluster, group_count, layers)
        candidate = _estimate_costs(layout, cluster, row_count, tiling)
        cheaper_layers = [i for i in layers if candidate[1][i] < untiled_layer_times[i]]
        if cheaper_layers != layers:
            tiling = _cut_tiles(layout, cluster, group_count, cheaper_layers)
            candidate = _estimate_costs(layout, cluster, row_count, tiling)
        if candidate[0].time_ns < best[0].time_ns:
            best = candidate
    return best[0]


def _count_factor_bytes(layout: Layout, row_count: int) -> int:
    matrices = (tensor for tensor in layout.tensors if tensor.kind == "weight")
    return row_count * sum(matrix.row_count + matrix.column_count for matrix in matrices)


def _count_groups(cluster: ClusterShape, group_size: int) -> int:
    """Round to the nearest, so that the groups stay when a few machines leave."""
    return max(1, (cluster.machine_count + group_size // 2) // group_size)


def _list_matrix_layers(layout: Layout) -> list[int]:
    """Return the hidden layers whose chunks are tiles: all but those of a single unit."""
    return [t.layer_index for t in layout.tensors if t.kind == "weight" and t.row_count > 1]


def _list_layer_chunks(layout: Layout, layer_index: int) -> Int64Array:
    return np.arange(*layout.tensor_chunk_starts[2 * layer_index : 2 * layer_index + 2])


def _cut_tiles(
    layout: Layout, cluster: ClusterShape, group_count: int, layers: list[int]
) -> Tiling:
    """Order the tiles of layers so that a machine's consecutive tiles form about a square.

    A square needs the fewest factor columns. The order runs up and down the columns of a band of
    rows, and then back along the next band. One order covers all layers, so a machine has one
    large rectangle, and not a small one in each layer.
    """
    positions = np.full(layout.chunk_count, NO_TILE)
    if not layers:
        return Tiling(1, positions)
    layer_chunks = [_list_layer_chunks(layout, layer_index) for layer_index in reversed(layers)]
    group_size = cluster.machine_count // group_count
    machine_size = cluster.worker_count // cluster.machine_count
    part_count = group_size if group_size > 1 else machine_size
    height = max(1, (math.isqrt(4 * sum(map(len, layer_chunks)) // part_count) + 1) // 2)
    for index, chunks in enumerate(layer_chunks):
        rows, columns = layout.chunk_table[chunks][:, [1, 3]].T // TILE_SIZE
        row_count = int(rows[-1]) + 1
        bands = rows * max(1, (row_count + height // 2) // height) // row_count
        keys = np.where(columns % 2, -rows, rows), np.where(bands % 2, -columns, columns), bands
        layer_chunks[index] = chunks[np.lexsort(keys)]
    order = np.concatenate(layer_chunks)
    sizes = layout.chunk_value_counts[order]
    positions[order] = (sizes.cumsum() - (sizes + 1) // 2) * TILE_POSITION_COUNT // sizes.sum()
    if machine_size == 1 and group_size >= _MIN_RELAYED_GROUP_SIZE:
        return Tiling(group_count, positions, subgroup_size=math.isqrt(group_size))
    # Each worker should be the sender for about one machine or more, or few would do all the TLS.
    collects_factors = machine_size > 1 and group_size + 1 >= max(
        machine_size, _MIN_COLLECTING_GROUP_SIZE
    )
    return Tiling(group_count, positions, collects_factors=collects_factors)


def _count_factor_columns(layout: Layout, chunks: Int64Array, parts: Int64Array) -> int:
    """Return the columns of one layer's factors that the parts need, summed over the parts."""
    _, row_starts, row_counts, column_starts, column_counts = layout.chunk_table[chunks].T
    return sum(
        int(counts[np.unique(parts << 32 | starts, return_index=True)[1]].sum())
        for starts, counts in ((row_starts, row_counts), (column_starts, column_counts))
    )


def _estimate_costs(
    layout: Layout, cluster: ClusterShape, row_count: int, tiling: Tiling
) -> tuple[TilingCost, dict[int, float]]:
    """Return the whole cost, and the time of each layer."""
    machine_count, group_count = cluster.machine_count, tiling.group_count
    machine_size, group_size = cluster.worker_count // machine_count, machine_count // group_count
    group_rows = row_count * -(-machine_count // group_count) / machine_count
    remote_ns = _LOCAL_BYTE_NS / machine_size if cluster.is_one_host else _REMOTE_BYTE_NS
    local_ns, part_count = _LOCAL_BYTE_NS * (machine_size > 1), group_size * machine_size
    subgroup_count = group_size // tiling.subgroup_size
    layer_times, totals = {}, np.zeros(3)
    for layer_index in _list_matrix_layers(layout):
        chunks = _list_layer_chunks(layout, layer_index)
        value_count, positions = (
            int(layout.chunk_value_counts[chunks].sum()),
            tiling.positions[chunks],
        )
        if positions[0] == NO_TILE:
            sum_count, factor_count = float(value_count), 0.0
            remote_bytes = PACKED_SUM_BYTES * value_count * (1 - 1 / machine_count)
            local_bytes = PACKED_SUM_BYTES * value_count
        else:
            subgroup_columns, machine_columns, worker_columns = (
                _count_factor_columns(layout, chunks, positions * count // TILE_POSITION_COUNT)
                for count in (subgroup_count, group_size, part_count)
            )
            sum_count = value_count / part_count
            factor_count = group_rows * worker_columns / part_count
            # A total has one more hop if no holder of it computes its tile.
            sum_share = (group_count - 1 + max(0, 1 - 3 / group_size)) / machine_count
            remote_bytes = PACKED_SUM_BYTES * value_count * sum_share
            sent_columns = subgroup_columns * (1 - 1 / subgroup_count)
            sent_columns += machine_columns * (1 - 1 / tiling.subgroup_size)
            remote_bytes += PACKED_FACTOR_BYTES * row_count / machine_count * sent_columns
            local_bytes = PACKED_FACTOR_BYTES * factor_count
        compute_ns = (sum_count * _SUM_NS + factor_count * _FACTOR_NS) / cluster.thread_count
        layer_times[layer_index] = compute_ns + local_bytes * local_ns + remote_bytes * remote_ns
        totals += remote_bytes, sum_count, factor_count
    time_ns = sum(layer_times.values())
    if (is_tile := tiling.positions != NO_TILE).any():
        parts = tiling.positions[is_tile] * part_count // TILE_POSITION_COUNT
        sizes = layout.chunk_value_counts[is_tile]
        # The products themselves cost the same, but for the worker with the most tiles.
        product_count = float(np.bincount(parts, sizes).max()) * group_rows
        product_count -= int(sizes.sum()) * row_count / cluster.worker_count
        time_ns += product_count * _PRODUCT_NS / cluster.thread_count + _EXCHANGE_NS
        # The workers of a machine send their frames in parallel, but share its network stack.
        frame_ns = _REMOTE_FRAME_NS * (1 if tiling.collects_factors else (machine_size + 1) / 2)
        frame_ns = 2 * _LOCAL_FRAME_NS if cluster.is_one_host else frame_ns
        time_ns += (subgroup_count + tiling.subgroup_size - 2) * frame_ns
        time_ns += (machine_size - 1) * _LOCAL_FRAME_NS * (1 + tiling.collects_factors)
    return TilingCost(tiling, time_ns, *totals.tolist()), layer_times
