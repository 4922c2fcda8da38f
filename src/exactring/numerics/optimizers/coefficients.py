"""The integer coefficients of one step's update, for each tensor."""

from fractions import Fraction
from typing import NamedTuple

import numpy as np

from exactring.errors import OverflowRefusal
from exactring.job.arrays import Int64Array
from exactring.job.layout import MASTER_FRACTION, Layout, Tensor
from exactring.job.numerics import get_numerics
from exactring.job.pilot import build_pilot_job, resolve_tensor
from exactring.job.spec import Job
from exactring.numerics.optimizers.quantization import get_compute_shift, get_master_limit
from exactring.numerics.optimizers.schedule import (
    RATE_FRACTION,
    compute_learning_rate,
    compute_step_size,
    get_momentum_shift,
)
from exactring.numerics.optimizers.tensor_rates import choose_tensor_rates, uses_muon

GRADIENT_FRACTION = 28  # of the mean gradient, when the batch size is a power of two
GRADIENT_LIMIT = 255 << 23
RATIO_FRACTION = 12  # first moment / root of the second moment
DECAY_OPERAND_SHIFT = 15  # leaves room for the multiplier in a 32-bit product
DITHER_BITS = 13

# A small batch has few distinct gradients and large ones, so it trades resolution for range.
_MAX_GRADIENT_LEFT_SHIFT = 5
_MULTIPLIER_BITS = 14
_MAX_SHIFT = 31
_CODES_PER_BIT = 2048
_MAX_CODE = 0xFFFF
_INVERSE_ROOT_2 = 46_341  # 16 fraction bits
_GOLDEN_RATIO = 0x9E3779B9  # 32 fraction bits


class Coefficients(NamedTuple):
    """One row of the table that the update kernels read. optimizer.md defines the fields."""

    total_right_shift: int
    total_left_shift: int
    total_limit: int
    master_limit: int
    compute_shift: int
    min_code: int
    momentum_shift: int
    uses_muon: int
    copies_totals: int  # the totals are the new masters
    decay_multiplier: int
    decay_shift: int
    step_multiplier: int
    odd_step_multiplier: int
    step_shift: int
    dither: int


class CoefficientTables:
    """Builds each step's table, with one row of Coefficients for each tensor."""

    def __init__(self, job: Job, layout: Layout) -> None:
        self._job, self._momentum_shift = job, get_momentum_shift(job)
        self._pilot = (
            CoefficientTables(build_pilot_job(job), layout.pilot) if layout.pilot else None
        )
        self._first_pilot_index = layout.dense_tensor_count - len(layout.pilot_tensors)
        tensors = [tensor for tensor in layout.tensors if tensor.kind not in ("pilot", "history")]
        # Tensors with equal step and decay scales form a group, whose rates are computed once.
        keys = [(*choose_tensor_rates(job, t)[:2], uses_muon(job, t)) for t in tensors]
        self._groups = list(dict.fromkeys(keys))
        self._group_indices = np.array([self._groups.index(key) for key in keys])
        self._fixed_columns = np.array(
            [
                (
                    *_compute_gradient_scale(job, t),
                    get_master_limit(t),
                    get_compute_shift(t),
                    _compute_min_code(job, t),
                    self._momentum_shift,
                    uses_muon(job, t),
                    False,
                )
                for t in tensors
            ]
        )

    def build_table(self, step: int) -> Int64Array:
        learning_rate = compute_learning_rate(self._job, step)
        step_size = compute_step_size(learning_rate, step, self._momentum_shift)
        dither = step * _GOLDEN_RATIO % 2**32 >> (32 - DITHER_BITS)
        rows = []
        for step_scale, decay_scale, is_muon in self._groups:
            decay = _split_rate(_scale_rate(learning_rate, decay_scale), DECAY_OPERAND_SHIFT)
            scaled_step_size = _scale_rate(learning_rate if is_muon else step_size, step_scale)
            multiplier, shift = _split_rate(scaled_step_size, MASTER_FRACTION - RATIO_FRACTION)
            step_row = multiplier, multiplier * _INVERSE_ROOT_2 >> 16, shift, dither
            rows.append((*decay, *step_row))
        table = np.hstack([self._fixed_columns, np.array(rows)[self._group_indices]])
        if self._pilot is None:
            return table
        index, pilot_table = self._first_pilot_index, self._pilot.build_table(step)
        history_row = [name == "copies_totals" for name in Coefficients._fields]
        return np.vstack([table[:index], pilot_table, history_row, table[index:]])


def check_min_codes(job: Job, layout: Layout) -> None:
    """Raise OverflowRefusal if an epsilon exceeds the range of the stored second moment.

    Only a new run is checked: the stored run of such a job has wrapped codes, and keeps them.
    """
    for tensor in layout.tensors:
        if tensor.kind == "history":
            continue
        if (code := _compute_min_code(*resolve_tensor(job, layout, tensor))) > _MAX_CODE:
            is_input = tensor.kind == "weight"
            raise OverflowRefusal(
                f"the second moment of {tensor.name} needs the code {code}, above its limit "
                f"{_MAX_CODE}; reduce {'optimizer.input_epsilon or ' * is_input}the sample "
                "weights, or raise global_batch_size"
            )


def get_total_limit(job: Job, tensor: Tensor) -> int:
    """Return the largest magnitude of a gradient total of tensor that is not an overflow."""
    return _compute_gradient_scale(job, tensor)[2]


def _compute_gradient_scale(job: Job, tensor: Tensor) -> tuple[int, int, int]:
    """Return (right shift, left shift, limit) of a total.

    Adam is invariant to the scale of the gradient, so a shift replaces the division by the batch
    size, and the remaining factor between 1/2 and 1 only changes epsilon.
    """
    fraction = GRADIENT_FRACTION - _get_headroom_bits(job, tensor)
    if tensor.kind == "embedding" or tensor.layer_index != len(job.model.hidden_sizes):
        fraction -= job.optimizer.headroom_bits or 0  # these gradients are sums over the targets
    shift = tensor.sum_fraction + (job.global_batch_size - 1).bit_length() - fraction
    right_shift, left_shift = max(shift, 0), min(max(-shift, 0), _MAX_GRADIENT_LEFT_SHIFT)
    return right_shift, left_shift, GRADIENT_LIMIT << right_shift >> left_shift


def _compute_min_code(job: Job, tensor: Tensor) -> int:
    """Return the smallest code of the second moment; code 2048 * e is a root of 2**(e + 1)."""
    epsilon_bits = choose_tensor_rates(job, tensor).epsilon_bits
    if epsilon_bits is None:
        return 0
    right_shift, left_shift, _ = _compute_gradient_scale(job, tensor)
    return _CODES_PER_BIT * max(
        0, epsilon_bits + tensor.sum_fraction + left_shift - right_shift - 1
    )


def _get_headroom_bits(job: Job, tensor: Tensor) -> int:
    """Return the extra range for sample weights (journal/optimizer-arithmetic.md).

    Weights of up to 2**6 scale the output layer's gradient, which is the largest. Each bit doubles
    epsilon, and embeddings, whose gradients are the smallest, take none.
    """
    is_output = tensor.layer_index == len(job.model.hidden_sizes)
    if tensor.kind == "embedding" or not (job.data.has_weights or job.optimizer.forward_sampling):
        return 0
    if is_output or not get_numerics(job.numerics_version).model.normalizes_weights:
        return 6 if is_output else 3
    # The mean weight is below 2, so only a small batch needs range. A large one needs resolution.
    return max(0, min(17 - (job.global_batch_size - 1).bit_length(), 6))


def _scale_rate(rate: int, scale: Fraction) -> int:
    return rate * scale.numerator // scale.denominator


def _split_rate(rate: int, gain_bits: int) -> tuple[int, int]:
    """Return (multiplier, shift) with multiplier / 2**shift close to rate * 2**gain_bits."""
    fraction = RATE_FRACTION - gain_bits
    shift = max(0, min(fraction + _MULTIPLIER_BITS - rate.bit_length(), _MAX_SHIFT))
    return rate >> (fraction - shift), shift
