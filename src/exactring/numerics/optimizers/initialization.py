"""The master weights of step 0."""

import math

import numpy as np

from exactring.job.arrays import Int32Array
from exactring.job.layout import MASTER_FRACTION, PILOT_LAG, Layout, Tensor
from exactring.job.numerics import get_numerics
from exactring.job.pilot import build_pilot_job
from exactring.job.spec import Job
from exactring.kernels.jit import compile_kernel
from exactring.kernels.random import Stream, derive_key, draw_bits
from exactring.numerics.objectives.registry import get_objective
from exactring.numerics.optimizers.monotonic import constrain_initial_weights
from exactring.numerics.optimizers.quantization import get_master_limit, to_compute_bytes


def initialize_master(job: Job, layout: Layout, chunk_index: int) -> Int32Array:
    """Return the chunk's initial master weights, flat and row-major."""
    chunk = layout.chunks[chunk_index]
    tensor = layout.tensors[chunk.tensor_index]
    if layout.pilot and tensor.kind == "pilot":
        pilot_index = chunk_index - int(layout.pilot_chunks[0])
        return initialize_master(build_pilot_job(job), layout.pilot, pilot_index)
    if layout.pilot and tensor.kind == "history":
        return _build_initial_history(build_pilot_job(job), layout.pilot)[chunk.slices[1]]
    master = np.zeros((chunk.row_count, chunk.column_count), np.int32)
    if tensor.kind in ("weight", "embedding"):
        # A model starts with the same weights with and without a pilot.
        index = chunk.tensor_index - len(layout.pilot_tensors) * (tensor.kind == "embedding")
        key = derive_key(job.seed, Stream.INITIAL_WEIGHTS, index)
        first_index = chunk.row_start * tensor.column_count + chunk.column_start
        bound = _get_uniform_bound(job, tensor)
        _draw_uniform(master, key, first_index, tensor.column_count, bound)
    elif tensor.layer_index == layout.layer_count - 1:
        limit = get_master_limit(tensor)
        counts = job.get_training_counts()
        classes = [(item.positive_count, item.record_count) for item in counts.targets or ()]
        classes = classes or [(counts.positive_count, job.get_epoch_size())]
        logits = [get_objective(job).compute_prior_logit(*item) for item in classes]
        master[:] = np.clip(logits, -limit, limit)
    if tensor.ignored_input_count:
        master[:, layout.is_input_ignored[chunk.slices[1]]] = 0
    if job.model.monotonic and tensor.kind == "weight":
        master = constrain_initial_weights(job, layout, chunk, master, bound)
    return master.reshape(-1)


def _build_initial_history(job: Job, layout: Layout) -> Int32Array:
    """Return PILOT_LAG copies of the packed step 0 of a pilot job."""
    indices = range(layout.chunk_count)
    parts = [to_compute_bytes(layout, i, initialize_master(job, layout, i)) for i in indices]
    content = np.concatenate(parts)
    return np.tile(np.pad(content, (0, -len(content) % 4)).view(np.int32), PILOT_LAG)


def _get_uniform_bound(job: Job, tensor: Tensor) -> int:
    optimizer = get_numerics(job.numerics_version).optimizer
    if tensor.kind == "embedding":
        return 1 << MASTER_FRACTION - optimizer.embedding_bound_shift
    variance = 1 << 2 * MASTER_FRACTION  # times the fan-in
    if optimizer.scales_initial_variance and tensor.layer_index == len(job.model.hidden_sizes):
        variance //= 16  # the first predictions are near the base rate
    elif optimizer.scales_initial_variance and tensor.layer_index and not job.model.residual:
        variance *= 2  # a ReLU halves it, and small activations in upper layers turn off
    return math.isqrt(3 * variance // tensor.fan_in)


@compile_kernel("void(int32[:, ::1], uint64, int64, int64, int64)")
def _draw_uniform(
    master: Int32Array, key: np.uint64, first_index: int, row_stride: int, bound: int
) -> None:
    for row in range(master.shape[0]):
        for column in range(master.shape[1]):
            bits = np.int64(
                draw_bits(key, first_index + row * row_stride + column) >> np.uint64(32)
            )
            master[row, column] = (bits * 2 * bound >> 32) - bound
