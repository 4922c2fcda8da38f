"""Chooses the layers whose gradients travel as factors, and the size of the groups.

A hidden layer's gradient is the product of two int8 matrices, its *factors*: the deltas and the
inputs of the samples that ran backward. With few samples per worker they are smaller than the
int64 sums. The choice is a pure function of the plan and the job, so all workers agree on it. It
never changes a result (journal/factor-exchange.md, journal/group-sizes.md).
"""

import math
from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.job.layout import TILE_SIZE, Layout
from exactring.job.spec import Job
from exactring.numerics.model.gradients.keep_probability import estimate_backward_share
from exactring.step.collective.plan import RingPlan
from exactring.step.collective.routes import Mask
from exactring.step.collective.topology import NO_TILE, TILE_POSITION_COUNT, Tiling
from exactring.step.factors.traffic import (
    PACKED_FACTOR_BYTES,
    PACKED_SUM_BYTES,
    Load,
    TileParts,
    count_ring_hops,
    estimate_factor_load,
    estimate_sum_load,
    list_group_shapes,
)

# Sizes are far apart, so that the choice rarely changes with the membership.
GROUP_SIZES = (1, 2, 4, 8, 16, 36, 64)
_MAX_SMALL_MACHINE_COUNT = 32
_MIN_RELAYED_GROUP_SIZE = 25  # of machines with one worker; a relay is one more hop
_MIN_COLLECTING_GROUP_SIZE = 8  # collecting is one more hop too

# Nanoseconds. Only their ratios matter.
_SUM_NS = 1.2  # to write, checksum, pack and unpack one sum
_FACTOR_NS = 0.35  # to pack or unpack, and checksum, one factor value
PRODUCT_NS = 2 / 560
LOCAL_BYTE_NS = 0.6  # on the two workers' task threads
_LOCAL_FRAME_NS = 60_000
_REPLICA_BYTE_NS = 4.0  # from a lone computing worker to holders on other hosts
_MACHINE_BYTE_NS = 7.4  # 135 MB/s each way, over many links
CORE_BYTE_NS = 9.0  # of processor time, to send one byte and receive one
CORE_FRAME_NS = 850_000  # the same for one frame
_THREAD_FRAME_NS = 280_000  # the part of it that the task thread runs
_HOP_NS = 3_000_000  # without its bytes; it waits for the slowest machine
# Each hop of the sums waits for its slowest machine. This share of their time on bare sockets is
# added for each doubling of the machines (journal/checked-step.md).
_SUM_DELAY_SHARE = 0.1
_HIDDEN_WIRE_SHARE = 0.8  # the next forward pass waits for the first wave
_EXCHANGE_NS = 300_000  # one more point at which a worker waits for others
# A worker keeps the factors of its whole slice, which can grow to four times the mean.
_MAX_FACTOR_BYTES_PER_THREAD = 64 << 20


class ClusterShape(NamedTuple):
    machine_count: int  # of those that compute
    worker_count: int
    thread_count: int  # of the smallest worker
    is_one_host: bool
    copy_count: int = 3  # the holders of a chunk
    forward_share: float = 1.0  # of the samples, that run the main network forward

    @property
    def machine_size(self) -> int:
        return self.worker_count // self.machine_count


class TilingCost(NamedTuple):
    """Per step, for the dense chunks."""

    tiling: Tiling
    time_ns: float
    factor_load: Load
    sum_load: Load
    sum_count: float  # that a worker computes and packs
    factor_count: float  # that a worker unpacks
    idle_ns: float  # the part of time_ns in which the cores wait for the network


def describe_cluster(plan: RingPlan, forward_share: float = 1.0) -> ClusterShape:
    members = [member for member in plan.members if member.computes]
    return ClusterShape(
        len({member.machine for member in members}),
        len(members),
        min(member.thread_count for member in members),
        len({member.host for member in members}) == 1,
        plan.holders.shape[1],
        forward_share,
    )


def choose_plan_tiling(
    plan: RingPlan, layout: Layout, row_count: int, forward_share: float = 1.0
) -> Tiling:
    """Return the tiling for row_count samples that run backward in a step."""
    cluster, group_size = describe_cluster(plan, forward_share), plan.factor_group_size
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
    byte_ns = LOCAL_BYTE_NS if len({m.host for m in plan.members}) == 1 else _REPLICA_BYTE_NS
    saved_ns = 0.0
    for layer_index in _list_matrix_layers(layout):
        chunks = _list_layer_chunks(layout, layer_index)
        value_count = int(layout.chunk_value_counts[chunks].sum())
        matrix = layout.tensors[2 * layer_index]
        factor_count = row_count * (matrix.row_count + matrix.column_count)
        total_ns = value_count * (_SUM_NS / 2 / thread_count + PACKED_SUM_BYTES * byte_ns)
        factor_ns = factor_count * (2 * _FACTOR_NS / thread_count + PACKED_FACTOR_BYTES * byte_ns)
        factor_ns += value_count * row_count * PRODUCT_NS / thread_count
        replicates_factors[chunks] = factor_ns < total_ns or plan.factor_group_size is not None
        saved_ns += max(0.0, total_ns - factor_ns)
    return replicates_factors & (saved_ns > _EXCHANGE_NS or plan.factor_group_size is not None)


def choose_tiling(layout: Layout, cluster: ClusterShape, row_count: int) -> TilingCost:
    """Return the cheapest tiling."""
    best = estimate_cost(layout, cluster, row_count, _cut_tiles(layout, cluster, 1, []))
    max_bytes = _MAX_FACTOR_BYTES_PER_THREAD * cluster.worker_count * cluster.thread_count
    if not _list_matrix_layers(layout) or _count_factor_bytes(layout, row_count) > max_bytes:
        return best
    group_counts = {_count_groups(cluster, size) for size in GROUP_SIZES} - {cluster.worker_count}
    costs = [_choose_layers(layout, cluster, row_count, count) for count in sorted(group_counts)]
    tiling = min([best, *costs], key=lambda cost: cost.time_ns).tiling
    return estimate_cost(layout, cluster, row_count, tiling)


def _choose_layers(
    layout: Layout, cluster: ClusterShape, row_count: int, group_count: int
) -> TilingCost:
    """Leave out the layers with the most factor columns per weight, while that is cheaper."""
    matrices = (layout.tensors[2 * index] for index in _list_matrix_layers(layout))
    ratios = {m.layer_index: 1 / m.row_count + 1 / m.column_count for m in matrices}
    priced_cluster = _anticipate_loss(cluster, group_count)
    costs: list[TilingCost] = []
    for max_ratio in sorted(set(ratios.values()), reverse=True):
        layers = [index for index, ratio in ratios.items() if ratio <= max_ratio]
        tiling = _cut_tiles(layout, cluster, group_count, layers)
        cost = estimate_cost(layout, priced_cluster, row_count, tiling)
        if costs and cost.time_ns >= costs[-1].time_ns:
            break
        costs.append(cost)
    return costs[-1]


def _anticipate_loss(cluster: ClusterShape, group_count: int) -> ClusterShape:
    """Return a large cluster of equal groups without one machine, and any other as it is.

    Equal groups are cheaper, so the first crash could otherwise change all groups and most links.
    """
    machine_count = cluster.machine_count
    is_large = machine_count > _MAX_SMALL_MACHINE_COUNT and not cluster.is_one_host
    if not is_large or machine_count % group_count or group_count in (1, machine_count):
        return cluster
    worker_count = cluster.worker_count - cluster.machine_size
    return cluster._replace(machine_count=machine_count - 1, worker_count=worker_count)


def _count_factor_bytes(layout: Layout, row_count: int) -> int:
    matrices = (tensor for tensor in layout.tensors if tensor.kind == "weight")
    return row_count * sum(matrix.row_count + matrix.column_count for matrix in matrices)


def _count_groups(cluster: ClusterShape, group_size: int) -> int:
    """Round to the nearest, so that the groups stay when a few machines leave."""
    return max(1, (cluster.machine_count + group_size // 2) // group_size)


def _list_matrix_layers(layout: Layout) -> list[int]:
    """Return the hidden layers whose chunks are tiles: all but those of a single unit."""
    return [i for i in range(layout.layer_count - 1) if layout.tensors[2 * i].row_count > 1]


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
    machine_size = cluster.machine_size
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


def estimate_cost(
    layout: Layout, cluster: ClusterShape, row_count: int, tiling: Tiling
) -> TilingCost:
    parts, machine_count = TileParts(layout, tiling), cluster.machine_count
    factor_load = estimate_factor_load(parts, tiling, machine_count, row_count)
    copy_count = min(cluster.copy_count, machine_count)
    sum_load = estimate_sum_load(layout, parts, tiling, machine_count, copy_count)
    untiled_count = layout.dense_parameter_count - parts.value_count
    tile_values = factor_count = product_count = 0.0
    for group_size, machine_part_count in list_group_shapes(machine_count, tiling.group_count):
        part_count = machine_part_count * cluster.machine_size
        group_rows = row_count * group_size / machine_count
        tile_values = max(tile_values, parts.value_count / part_count)
        factor_count = max(factor_count, group_rows * float(parts.count_columns(part_count).mean()))
        product_count = max(product_count, group_rows * int(parts.count_values(part_count).max()))
    sum_count, factor_count = untiled_count + tile_values, factor_count * (not tiling.is_paired)
    time_ns = (sum_count * _SUM_NS + factor_count * _FACTOR_NS) / cluster.thread_count
    local_bytes = PACKED_SUM_BYTES * untiled_count + PACKED_FACTOR_BYTES * factor_count
    time_ns += local_bytes * LOCAL_BYTE_NS * (cluster.machine_size > 1)
    network_ns = estimate_network_ns(layout, cluster, row_count, tiling, factor_load, sum_load)
    busy_ns = sum(
        load.machine_bytes * CORE_BYTE_NS + load.frame_count * CORE_FRAME_NS
        for load in (factor_load, sum_load)
    ) / (cluster.machine_size * cluster.thread_count)
    idle_ns = 0.0 if cluster.is_one_host else max(0.0, network_ns - busy_ns)
    time_ns += network_ns
    if parts.tile_count:
        # The products themselves cost the same, but for the worker with the most tiles.
        product_count -= parts.value_count * row_count / cluster.worker_count
        time_ns += product_count * PRODUCT_NS / cluster.thread_count + _EXCHANGE_NS
        time_ns += (cluster.machine_size - 1) * _LOCAL_FRAME_NS * (1 + tiling.collects_factors)
    return TilingCost(tiling, time_ns, factor_load, sum_load, sum_count, factor_count, idle_ns)


def estimate_sum_delay_ns(
    cluster: ClusterShape, cost: TilingCost, byte_ns: float = _MACHINE_BYTE_NS
) -> float:
    """Return what stragglers add to cost. The constants of a factor exchange include them."""
    if cluster.is_one_host or cost.factor_load.hop_count:
        return 0.0
    share = _SUM_DELAY_SHARE * math.log2(max(1, cluster.machine_count / 2))
    return share * cost.sum_load.limiting_bytes * byte_ns


def estimate_network_ns(
    layout: Layout,
    cluster: ClusterShape,
    row_count: int,
    tiling: Tiling,
    factors: Load,
    sums: Load,
) -> float:
    """Return the time that the two phases add to a step. The factors precede all sums of tiles."""
    if cluster.is_one_host:  # the machines share their cores, so the mean counts
        byte_ns = (factors.mean_bytes + sums.mean_bytes) * LOCAL_BYTE_NS / cluster.machine_size
        return byte_ns + factors.frame_count * 2 * _LOCAL_FRAME_NS
    core_count = cluster.machine_size * cluster.thread_count
    core_byte_ns = CORE_BYTE_NS / core_count
    factor_ns, sum_ns = (
        max(load.limiting_bytes * _MACHINE_BYTE_NS, load.machine_bytes * core_byte_ns)
        for load in (factors, sums)
    )
    # With backward sampling, the next forward pass runs while the later waves travel. A machine's
    # tiles are in one or two waves, so with factors from other machines all waves end together.
    if row_count < layout.global_batch_size and not factors.hop_count:
        product_count = layout.global_batch_size * layout.dense_parameter_count
        forward_ns = product_count * PRODUCT_NS / cluster.machine_count / core_count
        forward_ns *= cluster.forward_share * (1 + tiling.is_paired)
        idle_ns = sum_ns - sums.machine_bytes * core_byte_ns
        sum_ns -= min(forward_ns, _HIDDEN_WIRE_SHARE * idle_ns)
    # The workers of a machine send their frames in parallel, but share its network stack.
    frames_per_peer = 1 if tiling.collects_factors else (cluster.machine_size + 1) / 2
    frame_count = factors.frame_count * frames_per_peer + sums.frame_count
    frame_ns = max(_THREAD_FRAME_NS, CORE_FRAME_NS / core_count)
    path_ns = factor_ns + sum_ns + (factors.hop_count + sums.hop_count) * _HOP_NS
    # Beside the tiles, the biases take the rings over all machines.
    bias_ns = count_ring_hops(cluster.machine_count, is_striped=False) * _HOP_NS
    return max(path_ns, bias_ns) + frame_count * frame_ns
