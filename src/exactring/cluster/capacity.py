"""What a job needs of a cluster, and a roofline of its step time.

The constants are coarse; journal/capacity-model.md compares the estimates with real runs.
"""

import math
from dataclasses import dataclass, replace

import numpy as np
from msgspec import Struct

from exactring.cluster.control.copies.spare_saves import count_spare_copies
from exactring.cluster.settings import RunOptions
from exactring.cluster.sizing import count_muon_weights
from exactring.errors import InputError
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from exactring.job.spec import Job
from exactring.numerics.model import early_blocks
from exactring.numerics.model.gradients.keep_probability import (
    estimate_backward_share,
    estimate_forward_share,
)
from exactring.step.collective.offset_trees import RING_SIZE
from exactring.step.collective.plan import RingMember, RingPlan
from exactring.step.dense.waves import assign_waves
from exactring.step.factors.tiling import (
    CORE_BYTE_NS,
    CORE_FRAME_NS,
    LOCAL_BYTE_NS,
    TilingCost,
    choose_factor_replicated_chunks,
    describe_cluster,
    estimate_cost,
    estimate_sum_delay_ns,
)
from exactring.step.factors.traffic import PACKED_DIFFERENCE_BYTES, PACKED_SUM_BYTES
from exactring.step.pairs import choose_step_tiling, count_backward_rows
from exactring.step.rows.routes import RowDelivery, choose_row_delivery

DEFAULT_GIGAOPS_PER_CORE = 560.0  # the AVX-512 VNNI kernel with all cores busy

_OPERATIONS_PER_PRODUCT = 2  # in each of the forward, backward and weight gradient GEMMs
_ROW_NUMBER_BYTES = 2.0

# Processor time per value and step.
_SUM_S = 3e-9  # to write, checksum, pack and unpack a gradient sum
_FACTOR_S = 0.7e-9
_DENSE_DIFFERENCE_S = 0.8e-9  # on every worker
_DENSE_WEIGHT_S = 0.4e-9  # every worker reads all weights, however few samples it has
_DENSE_UPDATE_S = 3e-9  # every holder: optimizer, and its share of the hash
_MUON_UPDATE_S = 12e-9  # in addition
_EMBEDDING_SAMPLE_S = 5e-9  # look-up and gradient, per sample
_EMBEDDING_UPDATE_S = 25e-9
_WORKER_STEP_S = 3e-3  # the interpreter's share of a step
_GEMM_OVERHEAD_SHARE = 0.4  # of the forward GEMMs: activations, packing and sampling
_PILOT_SAMPLE_S = 0.3e-6  # to read and score a record under forward sampling
_FRAMES_PER_HOP = 2  # of embedding rows, differences and summaries
# A hop ends when its slowest machine has handled its frames: after this many mean latencies.
_LATENCIES_PER_HOP = 4
# A step waits for its slowest machine. This share is added for each doubling of real machines.
_STRAGGLER_SHARE = 0.05
_FIRST_WAVE_SHARE = 0.3  # of the transfers, until the next forward pass can start
_MAX_EQUAL_STEP_RATIO = 1.05  # a step that is at most this much longer counts as equally fast

_MACHINE_COUNTS = (2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512, 768, 1000)
_MAX_PLANNED_WORKER_COUNT = 1024

_PROCESS_BYTES = 30_000_000  # private to a forked worker
_SHARED_BYTES = 200_000_000  # interpreter, libraries and kernels, once per machine
_THREAD_BUFFER_BYTES = 128 << 20  # the most that a thread's micro-batch takes
_ROLLING_SAVE_COUNT = 3  # two published saves, and the one being written
_SPARE_SAVE_COUNT = 2  # the retained one, and the one being copied


@dataclass(frozen=True, kw_only=True)
class Hardware:
    worker_count: int
    machine_count: int
    thread_count: int = 1  # per worker
    replica_count: int = 3
    machine_core_count: int | None = None  # None: one core per thread
    bandwidth_bytes_per_s: float | None = None  # of a machine to all its peers; None: unlimited
    latency_s: float = 0.0  # one way, between machines
    gigaops_per_core: float = DEFAULT_GIGAOPS_PER_CORE
    recompute_fraction: float = 0.0

    @property
    def core_count(self) -> int:
        """The cores that the workers can keep busy."""
        thread_count = self.worker_count * self.thread_count
        return min(thread_count, self.machine_count * (self.machine_core_count or thread_count))

    @property
    def copy_count(self) -> int:
        return min(self.replica_count, self.machine_count)


class Capacity(Struct, frozen=True, kw_only=True):
    """Sizes are means over workers or machines. Traffic counts only what leaves a machine."""

    embedding_rows_per_step: int
    memory_bytes_per_worker: int
    disk_bytes_per_worker: int  # without archive checkpoints
    disk_bytes_per_worker_and_archive: int
    spare_disk_bytes_per_worker: int  # these two are used only if they are free
    spare_disk_bytes_per_worker_and_archive: int
    sent_bytes_per_worker_and_step: int
    sent_bytes_per_machine_and_step: int
    gemm_seconds: float
    other_compute_seconds: float
    transfer_seconds: float
    latency_seconds: float
    roofline_step_seconds: float  # only GEMMs, transfers and latency, perfectly overlapped
    predicted_step_seconds: float
    predicted_job_hours: float
    predicted_core_hours: float


def estimate_capacity(job: Job, layout: Layout, hardware: Hardware) -> Capacity:
    _check_hardware(hardware)
    row_count, touched_count = count_touched_embeddings(job, job.global_batch_size)
    plan, backward_share = _build_plan(hardware), estimate_backward_share(job)
    cluster = describe_cluster(plan, estimate_forward_share(job))
    delivery, fraction = choose_row_delivery(plan, job, layout), hardware.recompute_fraction
    tiling = estimate_cost(
        layout, cluster, count_backward_rows(job), choose_step_tiling(plan, job, layout)
    )
    has_early_blocks = bool(assign_waves(job, layout, cluster, tiling.tiling).stop_units)
    loads = tiling.factor_load, tiling.sum_load
    other_bytes = _estimate_row_traffic(job, hardware, delivery)
    other_bytes += _estimate_holder_only_traffic(job, layout, plan)
    sent_bytes = other_bytes + sum(load.mean_bytes for load in loads)
    hop_count = _count_hops(cluster.machine_count, hardware)
    operation_count = _OPERATIONS_PER_PRODUCT * layout.dense_parameter_count * job.global_batch_size
    batch_gemm_s = operation_count / (hardware.core_count * hardware.gigaops_per_core * 1e9)
    forward_s, backward_s = batch_gemm_s * cluster.forward_share, batch_gemm_s * backward_share
    gemm_s = (1 + fraction) * (forward_s + backward_s) + backward_s  # gradients are computed once
    other_s = _estimate_other_compute_s(job, layout, hardware, tiling, touched_count)
    frame_count = hop_count * _FRAMES_PER_HOP + sum(load.frame_count for load in loads)
    network_s = _estimate_network_compute_s(hardware, sent_bytes, frame_count)
    bandwidth = hardware.bandwidth_bytes_per_s or math.inf
    transfer_s, latency_s = sent_bytes / bandwidth, hop_count * hardware.latency_s
    # The busiest machine or link sets the time on the wire, for part of which the cores work.
    wire_s = (other_bytes + sum(load.limiting_bytes for load in loads)) / bandwidth
    wire_s = max(network_s, wire_s + estimate_sum_delay_ns(cluster, tiling, 1e9 / bandwidth) / 1e9)
    compute_s = gemm_s + (1 + fraction) * forward_s * _GEMM_OVERHEAD_SHARE + other_s
    # The transfers overlap with the backward GEMMs, or else with the next forward pass.
    idle_s, is_paired = wire_s - network_s, tiling.tiling.is_paired
    hidden_s = min(idle_s, 2 * backward_s)
    if has_early_blocks and not tiling.factor_load.hop_count:
        hidden_s = min(idle_s * (1 - _FIRST_WAVE_SHARE), forward_s * (1 + is_paired))
    if not is_paired:  # and with the check, which may also fill the waits of the first hops
        check_s = fraction * (forward_s * (1 + _GEMM_OVERHEAD_SHARE) + backward_s)
        hidden_s = min(idle_s + latency_s, hidden_s + check_s)
    step_s = (compute_s + wire_s - hidden_s) * _estimate_slowdown(hardware)
    step_s += latency_s * _LATENCIES_PER_HOP
    other_s = compute_s - gemm_s + network_s
    memory_bytes = _estimate_worker_memory(job, layout, hardware, delivery, has_early_blocks)
    copy_bytes = layout.parameter_count * STATE_BYTES_PER_VALUE / len(plan.members)
    options = RunOptions(replicas=hardware.replica_count)
    spare_count = count_spare_copies(options, layout, hardware.machine_count)
    spare_save_copy_count = _SPARE_SAVE_COUNT * (hardware.copy_count + spare_count)
    archive_bytes = round(hardware.copy_count * copy_bytes)
    return Capacity(
        embedding_rows_per_step=round(row_count),
        memory_bytes_per_worker=round(memory_bytes),
        disk_bytes_per_worker=_ROLLING_SAVE_COUNT * archive_bytes,
        disk_bytes_per_worker_and_archive=archive_bytes,
        spare_disk_bytes_per_worker=round(spare_save_copy_count * copy_bytes) if spare_count else 0,
        spare_disk_bytes_per_worker_and_archive=round(spare_count * copy_bytes),
        sent_bytes_per_worker_and_step=round(sent_bytes / _count_machine_workers(hardware)),
        sent_bytes_per_machine_and_step=round(sent_bytes),
        gemm_seconds=_round_estimate(gemm_s),
        other_compute_seconds=_round_estimate(other_s),
        transfer_seconds=_round_estimate(transfer_s),
        latency_seconds=_round_estimate(latency_s),
        roofline_step_seconds=_round_estimate(max(gemm_s, transfer_s) + latency_s),
        predicted_step_seconds=_round_estimate(step_s),
        predicted_job_hours=_round_estimate(step_s * job.steps / 3600),
        predicted_core_hours=_round_estimate(step_s * job.steps / 3600 * hardware.core_count),
    )


def estimate_stable_disks(
    layout: Layout, hardware: Hardware, capacity: Capacity, stable_count: int
) -> dict[str, int]:
    """Return a stable machine's disk space, which suffices after the loss of another one."""
    if stable_count > hardware.machine_count:
        raise InputError(f"--stable-machines exceeds the {hardware.machine_count} machines")
    share = layout.parameter_count * STATE_BYTES_PER_VALUE / (stable_count - 1)
    worker_count = _count_machine_workers(hardware)
    save_bytes = capacity.disk_bytes_per_worker + capacity.spare_disk_bytes_per_worker
    archive_bytes = capacity.disk_bytes_per_worker_and_archive
    return {
        "disk_bytes_per_stable_machine": round(
            worker_count * save_bytes + _SPARE_SAVE_COUNT * share
        ),
        "disk_bytes_per_stable_machine_and_archive": round(worker_count * archive_bytes + share),
    }


def find_cheapest_hardware(
    job: Job, layout: Layout, hardware: Hardware, deadline_hours: float
) -> Hardware:
    """Return the layout with the fewest core-hours that finishes job within deadline_hours.

    hardware gives the network, the replicas and the speed of a core. Machines have its
    machine_core_count cores, or by default 1, 2, 4 or 8, as one worker or as one worker per core.
    """
    if not 0 < deadline_hours < math.inf:
        raise InputError(f"deadline = {deadline_hours} hours must be finite and above 0")
    core_counts = [hardware.machine_core_count] if hardware.machine_core_count else [1, 2, 4, 8]
    candidates = [
        replace(
            hardware,
            machine_count=machine_count,
            worker_count=machine_count * core_count // thread_count,
            thread_count=thread_count,
            machine_core_count=core_count,
        )
        for machine_count in _MACHINE_COUNTS
        for core_count in core_counts
        for thread_count in sorted({1, core_count})
        if machine_count * core_count // thread_count <= _MAX_PLANNED_WORKER_COUNT
    ]
    hours = {item: estimate_capacity(job, layout, item).predicted_job_hours for item in candidates}
    if timely := [item for item in candidates if hours[item] <= deadline_hours]:
        return min(timely, key=lambda item: hours[item] * item.core_count)
    fastest = min(candidates, key=hours.__getitem__)
    raise InputError(
        f"no layout meets deadline = {deadline_hours} hours; the fastest takes {hours[fastest]} "
        f"hours, on {fastest.machine_count} machines of {fastest.machine_core_count} cores"
    )


def find_fewer_machines(job: Job, layout: Layout, hardware: Hardware) -> int | None:
    """Return the fewest machines like those of hardware that are as fast, if they are fewer."""
    if hardware.bandwidth_bytes_per_s is None:  # the machines are directories on one host
        return None
    step_s = estimate_capacity(job, layout, hardware).predicted_step_seconds
    for count in (count for count in _MACHINE_COUNTS if count < hardware.machine_count):
        worker_count = min(hardware.worker_count, round(count * _count_machine_workers(hardware)))
        smaller = replace(hardware, machine_count=count, worker_count=worker_count)
        smaller_step_s = estimate_capacity(job, layout, smaller).predicted_step_seconds
        if smaller_step_s <= step_s * _MAX_EQUAL_STEP_RATIO:
            return count
    return None


def count_touched_embeddings(job: Job, sample_count: float) -> tuple[float, float]:
    """Return the expected rows and values that sample_count samples with Zipf keys touch."""
    row_count = value_count = 0.0
    shapes = zip(job.data.categorical_cardinalities, job.model.embedding_sizes, strict=True)
    for cardinality, width in shapes:
        # The keys of one bin count as equally likely; key k has a probability near 1 / k.
        edges = np.unique(np.geomspace(1, cardinality + 1, 128).round())
        key_counts = np.diff(edges)
        probabilities = np.diff(np.log(edges)) / math.log(cardinality + 1) / key_counts
        rows = float(key_counts @ (1 - (1 - probabilities).clip(0) ** sample_count))
        row_count, value_count = row_count + rows, value_count + rows * width
    return row_count, value_count


def _check_hardware(hardware: Hardware) -> None:
    rates = {"bandwidth": hardware.bandwidth_bytes_per_s, "gigaops": hardware.gigaops_per_core}
    for name, rate in rates.items():
        if rate is not None and not 1e-3 <= rate < math.inf:
            raise InputError(f"{name} = {rate} must be finite and at least 0.001")
    if not 0 <= hardware.latency_s <= 3600:
        raise InputError(f"latency = {hardware.latency_s} s must be between 0 and 3600 s")


def _build_plan(hardware: Hardware) -> RingPlan:
    """Return a plan with the members of hardware. Its holders have only the right width."""
    member_count = max(hardware.worker_count, hardware.machine_count)
    members = []
    for rank in range(member_count):
        machine = str(rank * hardware.machine_count // member_count)
        host = machine if hardware.bandwidth_bytes_per_s else ""
        computes = rank < hardware.worker_count
        members.append(RingMember(machine, host, 0, hardware.thread_count, computes))
    holders = np.zeros((1, hardware.copy_count), np.int32)
    return RingPlan("", 0, tuple(members), holders, "ring", 0.0, None, hardware.recompute_fraction)


def _count_machine_workers(hardware: Hardware) -> float:
    return max(1.0, hardware.worker_count / hardware.machine_count)


def _estimate_slowdown(hardware: Hardware) -> float:
    """Without a bandwidth, the machines are taken to be directories on one host."""
    if hardware.bandwidth_bytes_per_s is None:
        return 1.0
    return 1 + _STRAGGLER_SHARE * math.log2(hardware.machine_count)


def _count_levels(member_count: int) -> int:
    return math.ceil(math.log(member_count, RING_SIZE) - 1e-9)


def _count_summary_hops(hardware: Hardware) -> int:
    return 2 if hardware.worker_count <= 32 else 4


def _count_hops(machine_count: int, hardware: Hardware) -> int:
    """Return the hops between machines on a step's longest path: reduce, copy, gather, summary."""
    summary_count = _count_summary_hops(hardware)
    return 2 * _count_levels(machine_count) + (hardware.copy_count > 1) + summary_count


def _estimate_network_compute_s(hardware: Hardware, byte_count: float, frame_count: float) -> float:
    """byte_count is per machine, and frame_count per worker."""
    worker_count = _count_machine_workers(hardware)
    if hardware.bandwidth_bytes_per_s is None:
        return byte_count * LOCAL_BYTE_NS / 1e9 / worker_count
    core_count = hardware.core_count / min(hardware.machine_count, hardware.worker_count)
    return (
        (byte_count * CORE_BYTE_NS + frame_count * worker_count * CORE_FRAME_NS) / 1e9 / core_count
    )


def _estimate_holder_only_traffic(job: Job, layout: Layout, plan: RingPlan) -> float:
    """Return the bytes of dense totals that a computing machine sends to holder-only workers."""
    computing_count = sum(member.computes for member in plan.members)
    sizes = layout.chunk_value_counts * ~choose_factor_replicated_chunks(plan, layout, job)
    copy_count = plan.holders.shape[1] * (1 - computing_count / len(plan.members))
    value_count = int(sizes[: layout.dense_chunk_count].sum())
    return float(PACKED_SUM_BYTES * value_count * copy_count / computing_count)


def _estimate_row_traffic(job: Job, hardware: Hardware, delivery: RowDelivery) -> float:
    """Return a machine's bytes per step for embedding rows."""
    machine_count = min(hardware.machine_count, hardware.worker_count)
    remote_share = 1 - 1 / machine_count
    copy_share = (hardware.copy_count - 1) / hardware.machine_count

    def count_sparse_bytes(sample_count: float, bytes_per_value: float) -> float:
        row_count, value_count = count_touched_embeddings(job, sample_count)
        return row_count * _ROW_NUMBER_BYTES + value_count * bytes_per_value

    batch_size = job.global_batch_size
    backward_count = batch_size * estimate_backward_share(job)
    level_share = _count_levels(machine_count) * (1 - 1 / RING_SIZE)
    sparse_bytes = level_share * count_sparse_bytes(
        backward_count / machine_count, PACKED_SUM_BYTES
    )
    sparse_bytes += copy_share * count_sparse_bytes(backward_count, PACKED_SUM_BYTES)
    if delivery is RowDelivery.FETCHED_ROWS:
        forward_count = batch_size * estimate_forward_share(job) * (1 + hardware.recompute_fraction)
        sparse_bytes += level_share * count_sparse_bytes(forward_count / machine_count, 1)
    elif delivery is RowDelivery.DIFFERENCES:
        sparse_bytes += remote_share * count_sparse_bytes(backward_count, PACKED_DIFFERENCE_BYTES)
    return sparse_bytes


def _estimate_other_compute_s(
    job: Job, layout: Layout, hardware: Hardware, tiling: TilingCost, touched_count: float
) -> float:
    dense_count = layout.dense_parameter_count
    worker_s = tiling.sum_count * _SUM_S + tiling.factor_count * _FACTOR_S
    total_s = hardware.worker_count * (worker_s + dense_count * _DENSE_WEIGHT_S)
    total_s += hardware.worker_count * dense_count * _DENSE_DIFFERENCE_S
    touched_count *= estimate_backward_share(job)
    update_s = dense_count * _DENSE_UPDATE_S + count_muon_weights(job, layout) * _MUON_UPDATE_S
    total_s += hardware.copy_count * (update_s + touched_count * _EMBEDDING_UPDATE_S)
    sample_s = estimate_forward_share(job) * sum(job.model.embedding_sizes) * _EMBEDDING_SAMPLE_S
    sample_s += _PILOT_SAMPLE_S * bool(job.optimizer.forward_sampling)
    total_s += job.global_batch_size * (1 + hardware.recompute_fraction) * sample_s
    return total_s / hardware.core_count + _WORKER_STEP_S * max(
        1, hardware.worker_count / hardware.core_count
    )


def _estimate_worker_memory(
    job: Job, layout: Layout, hardware: Hardware, delivery: RowDelivery, has_early_blocks: bool
) -> float:
    dense_count, total_count = layout.dense_parameter_count, layout.parameter_count
    held_share = hardware.copy_count / max(hardware.worker_count, hardware.machine_count)
    compute_bytes = 2 * dense_count  # also kept transposed
    compute_bytes += 0 if delivery is RowDelivery.FETCHED_ROWS else total_count - dense_count
    # The committed state, a save's snapshot of it, and the dense values' pending update.
    state_bytes = held_share * (2 * total_count + dense_count) * STATE_BYTES_PER_VALUE
    row_bytes = 2 * (layout.input_size + sum(job.model.hidden_sizes))
    slice_size = job.global_batch_size * estimate_forward_share(job) / hardware.worker_count
    slice_bytes = row_bytes * slice_size
    max_early_bytes = hardware.thread_count * early_blocks.MAX_BYTES_PER_THREAD
    early_bytes = min(slice_bytes / 2, max_early_bytes) if has_early_blocks else 0  # no deltas
    buffer_bytes = hardware.thread_count * _THREAD_BUFFER_BYTES
    if slice_bytes > buffer_bytes:  # several micro-batches need int64 sums in between
        slice_bytes = buffer_bytes + 8 * dense_count
    slice_bytes *= 1 + math.ceil(hardware.recompute_fraction)
    process_bytes = _PROCESS_BYTES + _SHARED_BYTES / _count_machine_workers(hardware)
    return process_bytes + compute_bytes + state_bytes + slice_bytes + early_bytes


def _round_estimate(value: float) -> float:
    return float(f"{value:.3g}")
