"""Which samples run backward under optimizer.backward_sampling; numerics.md specifies it.

A sample is kept with probability |error| / threshold, rounded up to a power of two, and its error
is divided by that probability. So the gradient sums stay unbiased, per-sample and exact.
"""

import math

import numpy as np

from exactring.job.arrays import UNIT_SAMPLE_WEIGHT
from exactring.job.layout import ERROR_FRACTION
from exactring.job.spec import Job
from exactring.kernels.jit import inline_kernel
from exactring.kernels.random import draw_bits

# A threshold t raises the log loss by about t * 0.1% with 2,000 samples of the rarer class in a
# step, and by t * 0.3% with 3. These keep it below 0.05% (journal/backward-sampling.md).
_MAX_UNIT_THRESHOLD = 3 << ERROR_FRACTION - 3
_BASE_UNIT_THRESHOLD = 1 << ERROR_FRACTION - 4  # times the fourth root of that count


def compute_threshold(job: Job) -> int:
    """Return the magnitude from which an error is always kept, at ERROR_FRACTION.

    It is never above the largest error of the job, so a shifted error is not either.
    """
    counts = job.get_training_counts()
    rare_count = min(counts.positive_count, counts.record_count - counts.positive_count)
    scaled_count = _BASE_UNIT_THRESHOLD**4 * job.global_batch_size * rare_count
    unit_threshold = math.isqrt(math.isqrt(scaled_count // counts.record_count))
    return (
        min(unit_threshold, _MAX_UNIT_THRESHOLD) * _get_reference_weight(job) // UNIT_SAMPLE_WEIGHT
    )


def estimate_backward_share(job: Job) -> float:
    """Return about the share of samples that run backward, the same on every machine."""
    if not job.optimizer.backward_sampling:
        return 1.0
    counts = job.get_training_counts()
    rate = counts.positive_count / counts.record_count
    rate, record_count = min(rate, 1 - rate), counts.record_count
    weight_sums = counts.weight_sums
    mean_weight = sum(weight_sums) / record_count if weight_sums else UNIT_SAMPLE_WEIGHT
    mean_error = rate * (1 << ERROR_FRACTION) * mean_weight / UNIT_SAMPLE_WEIGHT
    return min(1.0, rate + mean_error / max(compute_threshold(job), 1))


def _get_reference_weight(job: Job) -> int:
    """Return the lower of the two classes' mean sample weights, rounded down."""
    data = job.get_training_counts()
    if not job.data.has_weights:
        return UNIT_SAMPLE_WEIGHT
    if not data.weight_sums:  # a format 1 dataset does not record them
        return 1
    counts = data.record_count - data.positive_count, data.positive_count
    return min(
        total // max(count, 1) for total, count in zip(data.weight_sums, counts, strict=True)
    )


@inline_kernel
def sample_error(error: int, threshold: int, key: np.uint64, position: int) -> int:
    """Return error divided by its keep probability if the sample is kept, and otherwise 0."""
    shift = 0
    while error and abs(error) << shift + 1 <= threshold:
        shift += 1
    is_kept = np.int64(draw_bits(key, position) >> np.uint64(32)) >> 32 - shift == 0
    return error << shift if is_kept else 0
