"""The forward pass, the loss, sampling and the backward pass of docs/reference/numerics.md."""

import math
from dataclasses import dataclass

import numpy as np

from tests.support.reference.data import MASKED
from tests.support.reference.integers import (
    derive_key,
    draw_is_kept,
    draw_words,
    extract_bits,
    get_bit_length,
    multiply_matrices,
    round_shift,
    scramble_words,
)

_LOGITS = np.arange(-3072, 3073) / 256
SIGMOID = np.rint(2**14 / (1 + np.exp(-_LOGITS))).astype(np.int64)
SOFTPLUS = np.rint(2**20 * np.log1p(np.exp(_LOGITS))).astype(np.int64)

# One row for each level + 128; row 0 is a missing value.
BASIS = np.zeros((256, 33), np.int64)
BASIS[1:, :32] = np.clip(np.arange(1, 256)[:, None] - 8 * np.arange(32), 0, 8) - 8 * (
    np.arange(32) < 16
)
BASIS[0, 32] = 16


class StepOverflowError(Exception):
    """The step is not applied. The argument is a part of the product's message."""


@dataclass
class ForwardPass:
    activations: list[np.ndarray]  # The inputs of each layer, the output layer included.
    is_input_kept: np.ndarray
    logits: np.ndarray
    losses: np.ndarray
    errors: np.ndarray


@dataclass
class Sums:
    totals: list[np.ndarray]  # The gradient sums in canonical order.
    loss_sum: int
    bound_counts: dict[str, int]
    kept_positions: np.ndarray


def _build_level_tables(model, weights):
    """Return the channels by column and level + 128."""
    tables = BASIS @ weights["levels.increments"].reshape(model.numeric_count, 33, -1)
    tables, offsets = round_shift(tables, 4), weights["levels.offsets"][:, 1:]
    tables[:, 0, 1] += 64
    tables[:, 1:, 0] += np.arange(-127, 128)
    tables[:, 1:, 1] += 2 * (offsets - np.clip(offsets, -32, 32))
    return np.clip(tables, -127, 127)


def _list_rows(model, records):
    max_row_count = model.job["optimizer"]["pilot"]["max_row_count"] if model.is_pilot else 2**62
    return (records.categories % max_row_count).T


def _build_inputs(model, weights, records):
    if model.version == 1:
        inputs = [
            np.where(records.levels == -128, 0, records.levels),
            64 * (records.levels == -128),
        ]
    elif model.numeric_count:
        inputs = [
            table[levels + 128]
            for table, levels in zip(
                _build_level_tables(model, weights), records.levels.T, strict=True
            )
        ]
    else:
        inputs = []
    return np.hstack(
        inputs
        + [
            weights[f"embedding.{index}"][rows]
            for index, rows in enumerate(_list_rows(model, records))
        ]
    )


def _get_dropout(model):
    keep_limit = 65536 - math.floor(model.get_fraction("model", "dropout") * 65536)
    return keep_limit, (2**32 + keep_limit // 2) // keep_limit


def run_forward(model, weights, records, positions, step):
    """Run the training pass of `step` with the compute values `weights`."""
    seed, layer_count, (keep_limit, scale) = (
        model.job["seed"],
        len(model.hidden_sizes),
        _get_dropout(model),
    )
    is_input_kept = np.ones((len(positions), len(model.input_columns)), bool)
    if drop_limit := math.floor(model.get_fraction("model", "column_dropout") * 65536):
        words = derive_key(seed, 4, step, 64, positions[:, None], model.input_columns // 4)
        is_input_kept = extract_bits(words, 16 * (model.input_columns % 4), 16) >= drop_limit
    activations = [_build_inputs(model, weights, records) * is_input_kept]
    for layer in range(layer_count + 1):
        name, inputs = model.get_layer_name(layer), activations[-1]
        weight_bits = model.tensors[f"{name}.weight"].compute_fraction
        total_bits = weight_bits + (6 if layer == 0 else 5)
        totals = multiply_matrices(inputs, weights[f"{name}.weight"].T) + round_shift(
            weights[f"{name}.bias"], 28 - total_bits
        )
        if layer == layer_count:
            break
        if model.is_residual(layer):
            totals += inputs << weight_bits
        if keep_limit < 65536:
            words = scramble_words(
                draw_words(derive_key(seed, 4, step, layer), positions, totals.shape[1])
            )
            totals = round_shift(totals * scale, 16) * (words >> 16 < keep_limit)
        activations.append(np.clip(round_shift(totals, total_bits - 5), 0, 255))

    logits = round_shift(totals, total_bits - 8)
    z, y, sample_weights = np.clip(logits, -3072, 3072), records.targets, records.weights[:, None]
    losses = round_shift(
        round_shift(SOFTPLUS[3072 - z] * y + SOFTPLUS[3072 + z] * (32768 - y), 15) * sample_weights,
        8,
    )
    errors = round_shift((2 * SIGMOID[3072 + z] - y) * sample_weights, 9 + model.weight_shift)
    return ForwardPass(
        activations, is_input_kept, *(values * (y != MASKED) for values in (logits, losses, errors))
    )


def _find_shifts(magnitudes, limits):
    """Return the largest k >= 0 with `max(magnitude, 1) * 2^k <= limit`, or 0."""
    return np.maximum(get_bit_length(limits // np.maximum(magnitudes, 1)) - 1, 0)


def choose_records(model, errors, records, step):
    """Return the positions that the pilot's `errors` choose, and their new sample weights."""
    is_known = records.targets != MASKED
    shifts = _find_shifts(abs(errors), model.thresholds).min(1, where=is_known, initial=6)
    shifts = np.minimum(shifts, _find_shifts(records.weights, 16384 << model.weight_shift))
    is_kept = draw_is_kept(derive_key(model.job["seed"], 7, step), np.arange(len(shifts)), shifts)
    positions = np.flatnonzero(is_kept & (records.weights != 0) & is_known.any(1))
    return positions, (records.weights << shifts)[positions]


def _sample_backward(model, errors, positions, step):
    """Return which samples backward sampling keeps, and the new errors of all samples."""
    shifts = _find_shifts(abs(errors), model.thresholds).min(1, where=errors != 0, initial=32)
    is_kept = errors.any(1) & draw_is_kept(
        derive_key(model.job["seed"], 3, step), positions, shifts
    )
    return is_kept, (errors << shifts[:, None]) * is_kept[:, None]


def _round_deltas(model, totals, extra_bits, key, positions, name):
    """Return the mantissas and exponents of `totals`, which are at Q(12 + extra_bits)."""
    smallest_shifts = get_bit_length(
        np.maximum(-(-abs(totals).max(1, keepdims=True) // 127) - 1, 0)
    )
    shifts = np.maximum(smallest_shifts, np.maximum(extra_bits, 1))
    if (shifts - extra_bits > model.max_exponent).any():
        raise StepOverflowError(f"the deltas of {'the pilot' if model.is_pilot else name}")
    return totals + (
        draw_words(key, positions, totals.shape[1]) >> 32 - shifts
    ) >> shifts, shifts - extra_bits


def _run_backward(model, weights, records, positions, step, forward, errors):
    """Return the gradient sums by tensor name."""
    seed, layer_count, (_, scale) = model.job["seed"], len(model.hidden_sizes), _get_dropout(model)
    sums = {
        "output.weight": multiply_matrices(errors.T, forward.activations[-1]),
        "output.bias": errors.sum(0)[None],
    }
    product_shift = max(10, 8 + (len(model.targets) - 1).bit_length())
    products = zip(errors.T, weights["output.weight"], strict=True)
    totals = sum(
        round_shift(np.outer(target_errors, row), product_shift) for target_errors, row in products
    )
    extra_bits = model.tensors["output.weight"].compute_fraction + 2 - product_shift
    for layer in reversed(range(layer_count)):
        name, outputs = f"hidden.{layer}", forward.activations[layer + 1]
        totals = round_shift(totals * scale, 16) * ((outputs >= 1) & (outputs <= 254))
        key = derive_key(seed, 2, step, layer + 1)
        mantissas, exponents = _round_deltas(model, totals, extra_bits, key, positions, name)
        deltas, weight_bits = (
            mantissas << exponents,
            model.tensors[f"{name}.weight"].compute_fraction,
        )
        sums[f"{name}.weight"] = multiply_matrices(deltas.T, forward.activations[layer])
        sums[f"{name}.bias"] = deltas.sum(0)[None]
        totals, extra_bits = (
            multiply_matrices(mantissas, weights[f"{name}.weight"]),
            weight_bits - exponents,
        )
        if model.is_residual(layer):
            totals += mantissas << weight_bits

    totals, numeric_width = (
        totals * forward.is_input_kept,
        model.numeric_count * model.channel_count,
    )
    if "levels.offsets" in model.tensors:
        deltas, inputs = (
            round_shift(totals[:, :numeric_width], extra_bits - 2),
            forward.activations[0][:, :numeric_width],
        )
        deltas[np.sign(deltas) * inputs == -127] = 0
        level_sums = np.zeros((model.numeric_count, 256, model.channel_count), np.int64)
        deltas = deltas.reshape(-1, model.numeric_count, model.channel_count)
        np.add.at(level_sums, (np.arange(model.numeric_count), records.levels + 128), deltas)
        sums["levels.increments"] = (BASIS.T @ level_sums).reshape(model.numeric_count, -1)
        sums["levels.offsets"] = level_sums[:, :, 1] * (np.arange(256) > 0)
    totals[:, :numeric_width] = 0
    mantissas, exponents = _round_deltas(
        model, totals, extra_bits, derive_key(seed, 2, step, 0), positions, "embedding"
    )
    for index, rows in enumerate(_list_rows(model, records)):
        name = f"embedding.{index}"
        sums[name] = np.zeros(model.tensors[name].shape, np.int64)
        np.add.at(
            sums[name],
            rows,
            mantissas[:, model.input_columns == model.numeric_count + index] << exponents,
        )
    return sums


def run_samples(model, weights, records, positions, step):
    """Run `records` at their `positions` forward and backward through one network."""
    forward = run_forward(model, weights, records, positions, step)
    is_kept, errors = np.ones(len(positions), bool), forward.errors
    if model.job["optimizer"].get("backward_sampling"):
        is_kept, errors = _sample_backward(model, errors, positions, step)
    sums = _run_backward(model, weights, records, positions, step, forward, errors)
    counts = {
        f"hidden.{layer}.activation": int((outputs == 255).sum())
        for layer, outputs in enumerate(forward.activations[1:])
    }
    counts["output.logit"] = int((abs(forward.logits) > 3072).sum())
    return Sums(
        [sums[name] for name in model.tensors],
        sum(forward.losses.sum(1).tolist()),
        counts,
        positions[is_kept],
    )
