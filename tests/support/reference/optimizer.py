"""AdamW and Muon of optimizer.md. A value's moments are the int32 that a checkpoint stores."""

import math
from dataclasses import dataclass
from fractions import Fraction

import numpy as np

from tests.support.reference.integers import (
    get_bit_length,
    multiply_matrices,
    round_shift,
    shift_right,
    truncate,
)
from tests.support.reference.passes import StepOverflowError


@dataclass(frozen=True)
class Coefficients:
    beta1_bits: int
    step_multiplier: int
    step_shift: int
    decay_multiplier: int
    decay_shift: int
    dither: int
    total_shift: int
    min_code: int


def uses_muon(model, tensor):
    is_hidden_weight = tensor.kind == "weight" and tensor.name != "output.weight"
    if (
        model.job["optimizer"].get("algorithm") != "muon"
        or not is_hidden_weight
        or tensor.shape[0] == 1
    ):
        return False
    return tensor.layer > 0 or not model.get_fraction("optimizer", "input_epsilon")


def _compute_scales(model, tensor):
    """Return `step_scale`, `decay_scale` and `epsilon_bits`."""
    learning_rate, weight_decay = (
        model.get_fraction("optimizer", key) for key in ("learning_rate", "weight_decay")
    )
    w = model.mean_weight_bits - model.weight_shift

    def get_ratio(prefix):
        return (
            model.get_fraction("optimizer", f"{prefix}_learning_rate", learning_rate)
            / learning_rate
        )

    if tensor.kind == "bias" or model.version == 1:
        return 1, weight_decay * (tensor.kind != "bias"), None
    if tensor.kind == "embedding":
        return get_ratio("embedding"), weight_decay, w
    if tensor.kind == "increments":
        return (
            get_ratio("level")
            if model.version == 3
            else min(2 * get_ratio("input"), 1 / learning_rate),
            weight_decay,
            None,
        )
    if tensor.kind == "offsets":
        share = min(
            max(Fraction(model.job["global_batch_size"], model.epoch_size), learning_rate / 2), 1
        )
        deviation = math.isqrt(math.floor(2**32 * share))
        return Fraction(2**16, 8 * deviation), 1, w + deviation.bit_length() - 17
    step_scale, epsilon_bits = min(1, Fraction(256, tensor.fan_in)), None
    if tensor.layer == 0:
        step_scale *= get_ratio("input")
        if epsilon := model.get_fraction("optimizer", "input_epsilon"):
            epsilon_bits = w + math.floor(epsilon * 2**64).bit_length() - 65
    elif tensor.name != "output.weight":
        step_scale *= get_ratio("hidden")
    return step_scale, step_scale * weight_decay, epsilon_bits


def _split_rate(rate, fraction_bits):
    shift = min(max(fraction_bits + 14 - rate.bit_length(), 0), 31)
    return rate >> fraction_bits - shift, shift


def compute_coefficients(model, tensor, step):
    job, optimizer = model.job, model.job["optimizer"]
    factor, warmup_steps = 1, optimizer["warmup_steps"]
    if step <= warmup_steps:
        factor = Fraction(step, warmup_steps)
    elif optimizer["decay"] == "linear":
        factor = Fraction(job["steps"] - step + 1, job["steps"] - warmup_steps)
    step_size = rate = math.floor(model.get_fraction("optimizer", "learning_rate") * factor * 2**48)
    beta1_bits = 4 if optimizer.get("beta1") == "0.9375" else 3
    if step <= 2048 and not uses_muon(model, tensor):
        first_bias, second_bias = (
            2**48 - ((2**bits - 1) ** step << 48 >> bits * step) for bits in (beta1_bits, 7)
        )
        step_size = rate * math.isqrt(second_bias << 48) // first_bias

    batch_bits = (job["global_batch_size"] - 1).bit_length()
    if tensor.kind == "embedding" or not (
        job["data"]["has_weights"] or optimizer.get("forward_sampling")
    ):
        headroom = 0
    elif tensor.name.startswith("output."):
        headroom = 6
    else:
        headroom = min(max(17 - batch_bits, 0), 6) if model.version == 3 else 3
    if not tensor.name.startswith("output."):
        headroom += optimizer.get("headroom_bits", 0)
    total_shift = max(tensor.sum_fraction + batch_bits + headroom - 28, -5)
    step_scale, decay_scale, epsilon_bits = _compute_scales(model, tensor)
    return Coefficients(
        beta1_bits,
        *_split_rate(math.floor(step_size * step_scale), 32),
        *_split_rate(math.floor(rate * decay_scale), 33),
        step * 0x9E3779B9 % 2**32 >> 19,
        total_shift,
        0
        if epsilon_bits is None
        else 2048 * max(0, epsilon_bits + tensor.sum_fraction - total_shift - 1),
    )


def update_adamw(coefficients, moments, totals):
    """Return the new moments, and the change to subtract from each master."""
    b, code, first = (
        coefficients.beta1_bits,
        moments >> 16 & 65535,
        moments.astype(np.int16).astype(np.int64),
    )
    g = round_shift(totals, coefficients.total_shift)
    exponent = np.maximum(code >> 11, get_bit_length(abs(g)) - 6)
    growth = exponent - (code >> 11)
    scaled = abs(g) << 9 >> exponent

    second = (1024 + code % 1024) << (10 + (code >> 10) % 2) >> 2 * growth
    second += (scaled * scaled - second) >> 7
    width = get_bit_length(second)
    code = ((shift_right(second, width - 24) + coefficients.dither) >> 13) + 1024 * (
        2 * exponent + width - 22
    )
    code = np.maximum(code, coefficients.min_code)
    first = truncate(
        (2**b - 1) * (first >> growth) + 4 * np.sign(g) * scaled, b + (code >> 11) - exponent
    )
    assert abs(first).max(initial=0) < 25_000 and code.max(initial=0) < 65536

    mantissa = code % 1024
    ratio = first * ((1070290000 - mantissa * (456020 - 151 * mantissa)) >> 16) >> 14
    multiplier = np.where(
        (code >> 10) % 2, coefficients.step_multiplier * 46341 >> 16, coefficients.step_multiplier
    )
    moments = (code << 16 | first & 65535).astype(np.int32).astype(np.int64)
    return moments, round_shift(ratio * multiplier, coefficients.step_shift)


def _multiply_rounded(left, right, shift):
    assert (
        max(abs(left).max(), abs(right).max()) < 2**15
        and multiply_matrices(abs(left), abs(right)).max() < 2**30
    )
    return round_shift(multiply_matrices(left, right), shift)


def _normalize_direction(direction):
    operand = truncate(direction, max(0, int(abs(direction).max()).bit_length() - 18))
    return round_shift(operand * (2**46 // (math.isqrt(int((operand**2).sum())) + 1)), 32)


def iterate_newton_schulz(matrix):
    is_tall = matrix.shape[0] > matrix.shape[1]
    matrix = matrix.T if is_tall else matrix
    identity = np.eye(len(matrix), dtype=np.int64)
    for _ in range(5):
        centered = _multiply_rounded(matrix, matrix.T, 14) - 19456 * identity
        polynomial = _multiply_rounded(centered, centered, 14) + 4864 * identity
        matrix = _multiply_rounded(polynomial, matrix, 13)
    return matrix.T if is_tall else matrix


def update_muon(coefficients, words, totals, masters, minimum, maximum):
    """Return the new words of one chunk, and the change to subtract from each master."""
    b = coefficients.beta1_bits
    totals = totals.astype(object) if abs(totals).max() >> 54 or (words % 64).max() > 30 else totals
    momentum = truncate((words.astype(totals.dtype) >> 6 << words % 64) * (2**b - 1), b) + totals
    exponent = np.maximum(0, get_bit_length(abs(momentum).astype(np.int64)) - 25)
    is_blocked = masters == np.where(momentum >= 0, minimum, maximum)
    direction = (truncate(momentum * (2**b - 1), b) + totals).astype(np.int64) * ~is_blocked
    multiplier = coefficients.step_multiplier * math.isqrt(max(words.shape) << 16) >> 12
    changes = (
        round_shift(
            iterate_newton_schulz(_normalize_direction(direction)) * multiplier,
            coefficients.step_shift,
        )
        * ~is_blocked
    )
    return (64 * truncate(momentum, exponent) + exponent).astype(np.int64), changes


def update_tensor(model, tensor, step, masters, moments, totals):
    """Update `masters` and `moments` in place, and return the `weight_constraint` count."""
    coefficients, (minimum, maximum) = (
        compute_coefficients(model, tensor, step),
        model.bounds[tensor.name],
    )
    rows = totals.any(1) if tensor.kind == "embedding" and not model.is_pilot else slice(None)
    if uses_muon(model, tensor):
        changes = np.empty_like(masters)
        for chunk in tensor.list_chunks():
            operands = (values[chunk] for values in (moments, totals, masters, minimum, maximum))
            moments[chunk], changes[chunk] = update_muon(coefficients, *operands)
    elif abs(totals).max() > 255 << 23 + coefficients.total_shift:
        raise StepOverflowError("mean gradients")
    else:
        moments[rows], changes = update_adamw(coefficients, moments[rows], totals[rows])
    decays = round_shift(
        round_shift(masters[rows], 15) * coefficients.decay_multiplier, coefficients.decay_shift
    )
    masters[rows] = np.clip(masters[rows] - decays - changes, minimum[rows], maximum[rows])
    return int((abs(masters[rows]) == tensor.master_limit).sum())
