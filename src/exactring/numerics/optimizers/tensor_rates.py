"""How the learning rate, the weight decay and Adam's epsilon differ between tensors.

optimizer.md specifies the rules, and journal/numerics-version-2.md has the experiments.
"""

import math
from fractions import Fraction
from typing import NamedTuple

from exactring.job.layout import Tensor
from exactring.job.numerics import get_numerics
from exactring.job.spec import Job
from exactring.job.targets import compute_mean_weight_bits, compute_weight_shift

_FULL_RATE_FAN_IN = 256
_INCREMENT_STEP_SCALE = 2
_DEVIATIONS_PER_UNIT_OFFSET = 8  # so the offsets' threshold of 1/4 is two standard deviations
_DEVIATION_FRACTION = 16


class TensorRates(NamedTuple):
    step_scale: Fraction  # the step size is this times the learning rate
    decay_scale: Fraction  # the share of a weight that a step removes, over the learning rate
    epsilon_bits: int | None  # log2 of epsilon, as a gradient total; None for the smallest epsilon


def uses_muon(job: Job, tensor: Tensor) -> bool:
    """A single unit has no directions to balance, and only AdamW has an epsilon."""
    return (
        job.optimizer.algorithm == "muon"
        and tensor.kind == "weight"
        and tensor.layer_index < len(job.model.hidden_sizes)
        and tensor.row_count > 1
        and (tensor.layer_index > 0 or not job.optimizer.input_epsilon)
    )


def choose_tensor_rates(job: Job, tensor: Tensor) -> TensorRates:
    """Return the rates of tensor. No step size and no decay exceeds 1."""
    one, weight_decay = Fraction(1), Fraction(job.optimizer.weight_decay)
    if tensor.kind == "bias":
        return TensorRates(one, Fraction(0), None)
    if not get_numerics(job.numerics_version).optimizer.has_tensor_rates:
        return TensorRates(one, weight_decay, None)
    rate = Fraction(job.optimizer.learning_rate)
    input_scale = Fraction(job.optimizer.input_learning_rate or rate) / rate
    if tensor.kind == "increments":
        scale = min(_INCREMENT_STEP_SCALE * input_scale, 1 / rate)
        if job.optimizer.level_learning_rate:
            scale = Fraction(job.optimizer.level_learning_rate) / rate
        return TensorRates(scale, weight_decay, None)
    if tensor.kind == "weight":
        # Adam moves all weights of a unit by about the rate, and in one direction if the inputs
        # are non-negative. So the unit's sum moves with the fan-in, and wide layers would turn off.
        scale = min(one, Fraction(_FULL_RATE_FAN_IN, tensor.fan_in))
        scale *= one if tensor.layer_index else input_scale  # the first layer's inputs are signed
        if 0 < tensor.layer_index < len(job.model.hidden_sizes):
            scale *= Fraction(job.optimizer.hidden_learning_rate or rate) / rate
        epsilon = 0 if tensor.layer_index else Fraction(job.optimizer.input_epsilon or 0)
        epsilon_bits = math.floor(epsilon * (1 << 64)).bit_length() - 65 + _get_weight_bits(job)
        return TensorRates(scale, scale * weight_decay, epsilon_bits if epsilon else None)
    if tensor.kind == "embedding":
        # Adam alone moves a key with one sample as fast as a key with a thousand. Below epsilon,
        # a step is proportional to the key's total, so a rare key stays near its column's mean.
        assert job.optimizer.embedding_learning_rate
        scale = Fraction(job.optimizer.embedding_learning_rate) / rate
        return TensorRates(scale, weight_decay, _get_weight_bits(job))
    return _choose_offset_rates(job)


def _choose_offset_rates(job: Job) -> TensorRates:
    """Return rates at which an offset passes its threshold only if its level differs significantly.

    An offset settles at step_scale / decay_scale times the mean of Adam's ratio. If the level has
    no effect, that mean is noise: from the finite dataset, or from the steps that the decay keeps.
    Epsilon keeps a level with a few records of one class from looking significant.
    """
    dataset_variance = Fraction(job.global_batch_size, job.get_epoch_size())
    variance = min(max(dataset_variance, Fraction(job.optimizer.learning_rate) / 2), Fraction(1))
    deviation = math.isqrt(math.floor(variance * 4**_DEVIATION_FRACTION))
    step_scale = Fraction(1 << _DEVIATION_FRACTION, _DEVIATIONS_PER_UNIT_OFFSET * deviation)
    epsilon_bits = deviation.bit_length() - _DEVIATION_FRACTION - 1 + _get_weight_bits(job)
    return TensorRates(step_scale, Fraction(1), epsilon_bits)


def _get_weight_bits(job: Job) -> int:
    """Return log2 of the mean factor of the errors, rounded down; 0 if it is not known."""
    return compute_mean_weight_bits(job) - compute_weight_shift(job)
