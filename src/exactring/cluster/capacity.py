"""What a job needs of a cluster, and a roofline of its step time.

The constants are coarse; journal/capacity-model.md compares the estimates with real runs.
"""

import math
from dataclasses import dataclass, replace

import numpy as np
from msgspec import Struct

from exactring.collective.offset_trees import RING_SIZE
from exactring.errors import InputError
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from exactring.job.spec import Job
from exactring.numerics.model.keep_probability import estimate_backward_share
from exactring.step.factors.tiling import ClusterShape, TilingCost, choose_tiling
from exactring.step.factors.traffic import PACKED_DIFFERENCE_BYTES, PACKED_SUM_BYTES
from exactring.step.rows.routes import MAX_FETCHING_SLICE_SIZE

DEFAULT_GIGAOPS_PER_CORE = 560.0  # the AVX-512 VNNI kernel with all cores busy

_OPERATIONS_PER_PRODUCT = 2  # in each of the forward, backward and weight gradient GEMMs
_ROW_NUMBER_BYTES = 2.0

# Processor time per value and step.
_SUM_S = 3e-9  # to write, checksum, pack and unpack a gradient sum
_FACTOR_S = 0.7e-9
_DENSE_DIFFERENCE_S = 0.8e-9  # on every machine
_DENSE_WEIGHT_S = 0.4e-9  # every worker reads all weights, however few samples it has
_DENSE_UPDATE_S = 3e-9  # every holder: optimizer, and its share of the hash
_EMBEDDING_SAMPLE_S = 5e-9  # look-up and gradient, per sample
_EMBEDDING_UPDATE_S = 25e-9
_WORKER_STEP_S = 3e-3  # the interpreter's share of a step
_SENT_BYTE_S = 4e-9  # TLS and sockets, to send one byte and receive one, on one thread a worker
_LOCAL_SENT_BYTE_S = 0.6e-9
# A hop ends when its slowest machine has handled its frames: after this many mean latencies.
_LATENCIES_PER_HOP = 7
# A step waits for its slowest machine. This share is added for each doubling of real machines.
_STRAGGLER_SHARE = 0.1

_MACHINE_COUNTS = (2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512, 768, 1000)
_MAX_PLANNED_WORKER_COUNT = 1024

_PROCESS_BYTES = 30_000_000  # private to a forked worker
_SHARED_BYTES = 200_000_000  # interpreter, libraries and kernels, once per machine
_THREAD_BUFFER_BYTES = 128 << 20  # the most that a thread's micro-batch takes
_ROLLING_SAVE_COUNT = 3  # two published saves, and the one being written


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
    backward_share, is_one_host = (
        estimate_backward_share(job),
        hardware.bandwidth_bytes_per_s is None,
    )
    machine_count = min(hardware.machine_count, hardware.worker_count)  # of those that compute
    cluster = ClusterShape(machine_count, hardware.worker_count, hardware.thread_count, is_one_host)
    tiling = choose_tiling(layout, cluster, int(job.global_batch_size * backward_share))
    sent_bytes = tiling.factor_load.mean_bytes + tiling.sum_load.mean_bytes
    sent_bytes += _estimate_row_traffic(job, hardware)
    operation_count = _OPERATIONS_PER_PRODUCT * layout.dense_parameter_count * job.global_batch_size
    forward_s = operation_count / (hardware.core_count * hardware.gigaops_per_core * 1e9)
    gemm_s = forward_s * (1 + 2 * backward_share)
    other_s = _estimate_other_compute_s(job, layout, hardware, tiling, touched_count)
    byte_s = _LOCAL_SENT_BYTE_S if is_one_host else _SENT_BYTE_S
    other_s += sent_bytes * byte_s / _count_machine_workers(hardware)
    transfer_s = sent_bytes / (hardware.bandwidth_bytes_per_s or math.inf)
    hop_count = _count_hops(machine_count, hardware)
    latency_s = hop_count * hardware.latency_s
    # Transfers overlap only with the GEMMs that follow the forward pass.
    step_s = (other_s + max(gemm_s, forward_s + transfer_s)) * _estimate_slowdown(hardware)
    step_s += latency_s * _LATENCIES_PER_HOP
    held_share = hardware.copy_count / max(hardware.worker_count, hardware.machine_count)
    archive_bytes = round(held_share * layout.parameter_count * STATE_BYTES_PER_VALUE)
    return Capacity(
        embedding_rows_per_step=round(row_count),
        memory_bytes_per_worker=round(_estimate_worker_memory(job, layout, hardware, held_share)),
        disk_bytes_per_worker=_ROLLING_SAVE_COUNT * archive_bytes,
        disk_bytes_per_worker_and_archive=archive_bytes,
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


def _count_machine_workers(hardware: Hardware) -> float:
    return max(1.0, hardware.worker_count / hardware.machine_count)


def _estimate_slowdown(hardware: Hardware) -> float:
    """Without a bandwidth, the machines are taken to be directories on one host."""
    if hardware.bandwidth_bytes_per_s is None:
        return 1.0
    return 1 + _STRAGGLER_SHARE * math.log2(hardware.machine_count)


def _count_levels(member_count: int) -> int:
    return math.ceil(math.log(member_count, RING_SIZE) - 1e-9)


def _count_hops(machine_count: int, hardware: Hardware) -> int:
    """Return the hops between machines on a step's longest path: reduce, copy, gather, summary."""
    summary_count = 2 if hardware.worker_count <= 32 else 4
    return 2 * _count_levels(machine_count) + (hardware.copy_count > 1) + summary_count


def _fetches_rows(job: Job, hardware: Hardware) -> bool:
    slice_size = job.global_batch_size / hardware.worker_count
    return hardware.worker_count > 1 and slice_size <= MAX_FETCHING_SLICE_SIZE


def _estimate_row_traffic(job: Job, hardware: Hardware) -> float:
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
    if _fetches_rows(job, hardware):
        sparse_bytes += level_share * count_sparse_bytes(batch_size / machine_count, 1)
    else:
        sparse_bytes += remote_share * count_sparse_bytes(backward_count, PACKED_DIFFERENCE_BYTES)
    return sparse_bytes


def _estimate_other_compute_s(
    job: Job, layout: Layout, hardware: Hardware, tiling: TilingCost, touched_count: float
) -> float:
    dense_count = layout.dense_parameter_count
    worker_s = tiling.sum_count * _SUM_S + tiling.factor_count * _FACTOR_S
    total_s = hardware.worker_count * (worker_s + dense_count * _DENSE_WEIGHT_S)
    total_s += (
        min(hardware.machine_count, hardware.worker_count) * dense_count * _DENSE_DIFFERENCE_S
    )
    touched_count *= estimate_backward_share(job)
    total_s += hardware.copy_count * (
        dense_count * _DENSE_UPDATE_S + touched_count * _EMBEDDING_UPDATE_S
    )
    total_s += job.global_batch_size * sum(job.model.embedding_sizes) * _EMBEDDING_SAMPLE_S
    return total_s / hardware.core_count + _WORKER_STEP_S * max(
        1, hardware.worker_count / hardware.core_count
    )


def _estimate_worker_memory(
    job: Job, layout: Layout, hardware: Hardware, held_share: float
) -> float:
    dense_count, total_count = layout.dense_parameter_count, layout.parameter_count
    # Dense weights are also kept transposed, and the workers of a machine share them.
    compute_bytes = 2 * dense_count / _count_machine_workers(hardware)
    compute_bytes += 0 if _fetches_rows(job, hardware) else total_count - dense_count
    # The committed state, a save's snapshot of it, and the dense values' pending update.
    state_bytes = held_share * (2 * total_count + dense_count) * STATE_BYTES_PER_VALUE
    row_bytes = 2 * (layout.input_size + sum(job.model.hidden_sizes))
    slice_bytes = row_bytes * job.global_batch_size / hardware.worker_count
    buffer_bytes = hardware.thread_count * _THREAD_BUFFER_BYTES
    if slice_bytes > buffer_bytes:  # several micro-batches need int64 sums in between
        slice_bytes = buffer_bytes + 8 * dense_count
    process_bytes = _PROCESS_BYTES + _SHARED_BYTES / _count_machine_workers(hardware)
    return process_bytes + compute_bytes + state_bytes + slice_bytes


def _round_estimate(value: float) -> float:
    return float(f"{value:.3g}")
