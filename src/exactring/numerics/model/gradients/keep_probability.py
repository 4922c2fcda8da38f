"""Which samples are kept under backward and forward sampling; numerics.md specifies it.

A sample is kept with probability |error| / threshold, rounded up to a power of two, and its error
is divided by that probability. So the gradient sums stay unbiased, per-sample and exact.
"""

import math
from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import UNIT_SAMPLE_WEIGHT, Int32Array, Int64Array
from exactring.job.layout import ERROR_FRACTION
from exactring.job.numerics import DEFAULT_SAMPLING_THRESHOLD
from exactring.job.spec import Job, TargetCounts
from exactring.job.targets import compute_weight_shift, list_target_counts
from exactring.kernels.jit import helper_kernel, inline_kernel
from exactring.kernels.random import draw_bits

# A threshold t raises the log loss by about t * 0.1% with 2,000 samples of the rarer class in a
# step, and by t * 0.3% with 3. This keeps it below 0.05% (journal/backward-sampling.md).
_BASE_UNIT_THRESHOLD = 1 << ERROR_FRACTION - 4  # times the fourth root of that count
_NO_ERROR_SHIFT = 32  # above that of any error other than 0


def compute_thresholds(job: Job) -> Int64Array:
    """Return for each target the magnitude from which an error is always kept, at ERROR_FRACTION.

    It is never above the largest error of the job, so a shifted error is not either.
    """
    return np.array([_compute_threshold(job, counts) for counts in list_target_counts(job)])


def _compute_threshold(job: Job, counts: TargetCounts) -> int:
    if counts.is_fraction:  # it has no few large errors that would hide the noise of sampling
        return 0
    rare_count = min(counts.positive_count, counts.record_count - counts.positive_count)
    scaled_count = _BASE_UNIT_THRESHOLD**4 * job.global_batch_size * rare_count
    unit = math.isqrt(math.isqrt(scaled_count // job.get_training_counts().record_count))
    max_unit = Fraction(job.optimizer.sampling_threshold or DEFAULT_SAMPLING_THRESHOLD)
    unit = min(unit, math.floor(max_unit * (1 << ERROR_FRACTION)))
    weight = _get_reference_weight(job, counts)
    return unit * weight // UNIT_SAMPLE_WEIGHT >> compute_weight_shift(job)


def estimate_backward_share(job: Job) -> float:
    """Return about the share of samples that run backward, the same on every machine."""
    if not (job.optimizer.backward_sampling or job.optimizer.forward_sampling):
        return 1.0
    rare_share = error_share = 0.0
    record_count = job.get_training_counts().record_count
    for counts in filter(lambda counts: counts.record_count, list_target_counts(job)):
        unmasked_share = counts.record_count / record_count
        rate = counts.positive_count / counts.record_count
        rate, weight_sums = min(rate, 1 - rate), counts.weight_sums
        mean_weight = sum(weight_sums) / counts.record_count if weight_sums else UNIT_SAMPLE_WEIGHT
        mean_error = rate * (1 << ERROR_FRACTION) * mean_weight / UNIT_SAMPLE_WEIGHT
        threshold = _compute_threshold(job, counts) << compute_weight_shift(job)
        rare_share += unmasked_share * rate
        error_share = max(error_share, unmasked_share * min(1.0, mean_error / max(threshold, 1)))
    return min(1.0, rare_share + error_share)


def estimate_forward_share(job: Job) -> float:
    """Return about the share of samples that run the main network forward."""
    return estimate_backward_share(job) if job.optimizer.forward_sampling else 1.0


def _get_reference_weight(job: Job, counts: TargetCounts) -> int:
    """Return the lower of the two classes' mean sample weights, rounded down."""
    if not job.data.has_weights:
        return UNIT_SAMPLE_WEIGHT
    if not counts.weight_sums:  # a format 1 dataset does not record them
        return 1
    class_counts = counts.record_count - counts.positive_count, counts.positive_count
    pairs = zip(counts.weight_sums, class_counts, strict=True)
    return min(total // max(count, 1) for total, count in pairs)


@inline_kernel
def find_keep_shift(magnitude: int, threshold: int, max_shift: int) -> int:
    """Return the largest shift up to max_shift that keeps magnitude within threshold, or 0."""
    shift = 0
    while shift < max_shift and magnitude << shift + 1 <= threshold:
        shift += 1
    return shift


@inline_kernel
def is_kept(key: np.uint64, position: int, shift: int) -> bool:
    """Return true with the probability 2**-shift."""
    return bool(np.int64(draw_bits(key, position) >> np.uint64(32)) >> 32 - shift == 0)


@helper_kernel
def sample_errors(
    errors: Int32Array, thresholds: Int64Array, key: np.uint64, positions: Int64Array
) -> NDArray[np.bool_]:
    """Divide each row of errors by its keep probability, or set it to 0. Return which are kept."""
    is_row_kept = np.empty(len(positions), np.bool_)
    for row in range(len(positions)):
        shift = _NO_ERROR_SHIFT
        for index in range(errors.shape[1]):
            if errors[row, index]:
                shift = find_keep_shift(abs(int(errors[row, index])), thresholds[index], shift)
        is_row_kept[row] = shift < _NO_ERROR_SHIFT and is_kept(key, positions[row], shift)
        for index in range(errors.shape[1]):
            errors[row, index] = (errors[row, index] << shift) * is_row_kept[row]
    return is_row_kept
