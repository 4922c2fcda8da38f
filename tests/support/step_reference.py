"""The whole training step of numerics.md and optimizer.md, one sample at a time.

It is written from those pages, on Python integers, and shares no code with the product.
"""

import functools
import math
from collections import Counter, namedtuple
from decimal import Decimal, localcontext
from itertools import chain
from operator import mul

from tests.support.optimizer_reference import (
    ReferenceState,
    clamp,
    compute_weight_shift,
    derive_key,
    draw_bits,
    list_ignored_inputs,
    round_shift,
)

Tensor = namedtuple(
    "Tensor", "name kind row_count column_count compute_fraction compute_limit sum_fraction"
)
Layer = namedtuple("Layer", "weights biases input_fraction weight_fraction is_residual")


def describe_tensors(job):
    tensors = []
    numeric_count, width = job.data.numeric_column_count, job.model.level_table_width
    fan_in = (width or 2) * numeric_count + sum(job.model.embedding_sizes)
    for index, fan_out in enumerate(job.model.hidden_sizes):
        active_count = fan_in - (0 if index else sum(list_ignored_inputs(job)))
        weight_format = (active_count.bit_length() - 1) // 2 + 4, 127, 12 + (5 if index else 6)
        tensors.append(Tensor(f"hidden.{index}.weight", "weight", fan_out, fan_in, *weight_format))
        tensors.append(Tensor(f"hidden.{index}.bias", "bias", 1, fan_out, 28, 2**31 - 1, 12))
        fan_in = fan_out
    fraction, fan_out = (fan_in.bit_length() - 1) // 2 + 12, len(job.data.targets or [None])
    tensors.append(Tensor("output.weight", "weight", fan_out, fan_in, fraction, 32639, 19))
    tensors.append(Tensor("output.bias", "bias", 1, fan_out, 28, 2**31 - 1, 14))
    if width and numeric_count:
        increments = numeric_count, 33 * width, 7, 127, 17
        tensors.append(Tensor("levels.increments", "increments", *increments))
        tensors.append(Tensor("levels.offsets", "offsets", numeric_count, 256, 7, 127, 14))
    shapes = zip(job.data.categorical_cardinalities, job.model.embedding_sizes, strict=True)
    for index, shape in enumerate(shapes):
        tensors.append(Tensor(f"embedding.{index}", "embedding", *shape, 6, 127, 12))
    return tensors


def rescale(value, shift):
    return round_shift(value, shift) if shift > 0 else value << -shift


@functools.cache
def compute_sigmoid(logit):
    with localcontext(prec=50):
        return round(2**14 / (1 + (Decimal(-logit) / 256).exp()))


@functools.cache
def compute_softplus(logit):
    with localcontext(prec=50):
        return round(2**20 * (1 + (Decimal(logit) / 256).exp()).ln())


def scramble_word(word):
    word = (word ^ word >> 16) * 0x21F0AAAD % 2**32
    return (word ^ word >> 15) * 0x735A2D97 % 2**32


def compute_threshold(job, target=None):
    data = job.data
    count = data.record_count - sum(stop - start for start, stop in data.excluded_ranges)
    if target and target.is_fraction:
        return 0
    positive_count, weight_sums = (target or data).positive_count, (target or data).weight_sums
    class_counts = (target.record_count if target else count) - positive_count, positive_count
    weight = 1 if data.has_weights else 256
    if weight_sums:
        weight = min(s // max(n, 1) for s, n in zip(weight_sums, class_counts, strict=True))
    square = math.isqrt(2**40 * job.global_batch_size * min(class_counts) // count)
    unit = min(math.isqrt(square), math.floor((job.optimizer.sampling_threshold or 0.375) * 2**14))
    return unit * weight // 256 >> compute_weight_shift(job)


def find_keep_shift(job, magnitudes):
    """magnitudes has None for a target that does not count."""
    return min(
        max(0, (compute_threshold(job, target) // magnitude).bit_length() - 1)
        for target, magnitude in zip(job.data.targets or [None], magnitudes, strict=True)
        if magnitude
    )


def compute_basis(level):
    if level == -128:
        return [0] * 32 + [16]
    return [clamp(level + 128 - 8 * k, 0, 8) - (8 if k < 16 else 0) for k in range(32)] + [0]


def look_up_level(increments, offsets, level):
    width, basis = len(increments) // 33, compute_basis(level)
    inputs = [round_shift(multiply_vectors(basis, increments[c::width]), 4) for c in range(width)]
    if level == -128:
        inputs[1] += 64
    else:
        inputs[0] += level
        inputs[1] += 2 * (offsets[level + 128] - clamp(offsets[level + 128], -32, 32))
    return [clamp(value, -127, 127) for value in inputs]


def multiply_vectors(left, right):
    return sum(map(mul, left, right))


class ReferenceStep:
    """Accumulates the gradient totals, the loss and the bound counters of one step."""

    def __init__(self, job, state, step):
        self.job, self.step = job, step
        matrices = []
        for index, tensor in enumerate(state.tensors):
            values, width = state.get_compute_values(index), tensor.column_count
            matrices.append([values[i : i + width] for i in range(0, len(values), width)])
        self.hidden_count = len(job.model.hidden_sizes)
        self.layers = [
            Layer(
                matrices[2 * index],
                matrices[2 * index + 1][0],
                5 if index else 6,
                tensor.compute_fraction,
                job.model.residual and index > 0 and tensor.row_count == tensor.column_count,
            )
            for index, tensor in enumerate(state.tensors[: 2 * self.hidden_count + 2 : 2])
        ]
        self.first_table = len(matrices) - len(job.model.embedding_sizes)
        self.level_weights = matrices[2 * len(self.layers) : self.first_table]
        self.tables = matrices[self.first_table :]
        self.keep_limit = 65536 - math.floor(job.model.dropout * 65536)
        self.dropout_scale = (2**32 + self.keep_limit // 2) // self.keep_limit
        self.totals = [[0] * (t.row_count * t.column_count) for t in state.tensors]
        self.loss_sum = 0
        self.bound_counts = Counter({"output.logit": 0})
        term_bits = (job.global_batch_size * job.model.hidden_sizes[0] - 1).bit_length()
        self.max_exponent = 12
        if job.numerics_version == 3:
            self.max_exponent = clamp(43 + self.layers[0].weight_fraction - term_bits, 12, 18)
        self.kept_positions = []

    def run_forward(self, position, levels, categories, label, sample_weight):
        columns = [table[row] for table, row in zip(self.tables, categories, strict=True)]
        if self.level_weights:
            columns[:0] = map(look_up_level, *self.level_weights, levels)
        else:
            values = [0 if level == -128 else level for level in levels]
            columns[:0] = [values + [64 if level == -128 else 0 for level in levels]] * bool(levels)
        is_input_kept = [
            self._is_column_kept(position, index)
            for index, column in enumerate(columns)
            for _ in column
        ]
        inputs = [list(map(mul, chain(*columns), is_input_kept))]
        for index in range(self.hidden_count):
            inputs.append(self._run_hidden_layer(index, position, inputs[-1]))
        return self._compute_errors(inputs[-1], label, sample_weight), inputs, is_input_kept

    def add_sample(self, position, levels, categories, *targets):
        errors, inputs, is_input_kept = self.run_forward(position, levels, categories, *targets)
        errors = [error or 0 for error in errors]
        if self.job.optimizer.backward_sampling:
            errors = self._sample_errors(position, errors)
            if not any(errors):
                return
            self.kept_positions.append(position)
        self._add_layer_gradients(self.hidden_count, errors, inputs[-1])

        output = self.layers[-1]
        shift = max(10, 8 + (len(errors) - 1).bit_length())
        totals = [
            sum(round_shift(product, shift) for product in map(mul, errors, column))
            for column in zip(*output.weights, strict=True)
        ]
        extra_bits = output.weight_fraction + 2 - shift
        for index in reversed(range(self.hidden_count)):
            layer = self.layers[index]
            totals = [
                round_shift(total * self.dropout_scale, 16) if 0 < activation < 255 else 0
                for total, activation in zip(totals, inputs[index + 1], strict=True)
            ]
            mantissas, exponent = self._round_deltas(index + 1, position, totals, extra_bits)
            self._add_layer_gradients(index, [m << exponent for m in mantissas], inputs[index])
            totals = [multiply_vectors(mantissas, c) for c in zip(*layer.weights, strict=True)]
            if layer.is_residual:
                pairs = zip(totals, mantissas, strict=True)
                totals = [total + (m << layer.weight_fraction) for total, m in pairs]
            extra_bits = layer.weight_fraction - exponent

        totals = list(map(mul, totals, is_input_kept))
        numeric_count = (self.job.model.level_table_width or 2) * len(levels)
        if self.level_weights:
            deltas = [rescale(total, extra_bits - 2) for total in totals[:numeric_count]]
            pairs = zip(deltas, inputs[0], strict=False)
            deltas = [0 if x == (127 if delta < 0 else -127) else delta for delta, x in pairs]
            self._add_level_gradients(levels, deltas)
        totals[:numeric_count] = [0] * numeric_count
        mantissas, exponent = self._round_deltas(0, position, totals, extra_bits)
        self._add_row_gradients(categories, [m << exponent for m in mantissas[numeric_count:]])

    def _is_column_kept(self, position, column):
        word = derive_key(self.job.seed, 4, self.step, 64, position, column // 4)
        limit = math.floor((self.job.model.column_dropout or 0) * 65536)
        return (word >> 16 * (column % 4)) % 65536 >= limit

    def _add_level_gradients(self, levels, deltas):
        increment_totals, offset_totals = self.totals[self.first_table - 2 : self.first_table]
        width = self.job.model.level_table_width
        for column, level in enumerate(levels):
            column_deltas = deltas[column * width : (column + 1) * width]
            products = (factor * d for factor in compute_basis(level) for d in column_deltas)
            for index, product in enumerate(products, 33 * width * column):
                increment_totals[index] += product
            if level != -128:
                offset_totals[256 * column + level + 128] += column_deltas[1]

    def _draw_words(self, stream, layer_index, position, unit_count):
        base = draw_bits(derive_key(self.job.seed, stream, self.step, layer_index), position)
        return [(base + unit * 0x9E3779B9) % 2**32 for unit in range(unit_count)]

    def _run_hidden_layer(self, index, position, inputs):
        layer, outputs = self.layers[index], []
        fraction = layer.input_fraction + layer.weight_fraction
        for unit, word in enumerate(self._draw_words(4, index, position, len(layer.biases))):
            total = multiply_vectors(layer.weights[unit], inputs)
            total += rescale(layer.biases[unit], 28 - fraction)
            if layer.is_residual:
                total += inputs[unit] << layer.weight_fraction
            is_kept = scramble_word(word) >> 16 < self.keep_limit
            total = round_shift(total * self.dropout_scale, 16) if is_kept else 0
            outputs.append(clamp(rescale(total, fraction - 5), 0, 255))
        self.bound_counts[f"hidden.{index}.activation"] += outputs.count(255)
        return outputs

    def _compute_errors(self, inputs, label, sample_weight):
        """Return the error of each target, or None if it is masked."""
        layer, errors = self.layers[-1], []
        targets = label if self.job.data.targets else [label << 15]
        for weights, bias, target in zip(layer.weights, layer.biases, targets, strict=True):
            if target == 65535:
                errors.append(None)
                continue
            total = multiply_vectors(weights, inputs) + rescale(bias, 23 - layer.weight_fraction)
            logit = rescale(total, layer.weight_fraction + 5 - 8)
            self.bound_counts["output.logit"] += abs(logit) > 3072
            logit = clamp(logit, -3072, 3072)
            loss = compute_softplus(-logit) * target + compute_softplus(logit) * (2**15 - target)
            self.loss_sum += rescale(rescale(loss, 15) * sample_weight, 8)
            error = (2 * compute_sigmoid(logit) - target) * sample_weight
            errors.append(rescale(error, 9 + compute_weight_shift(self.job)))
        return errors

    def _sample_errors(self, position, errors):
        shift = find_keep_shift(self.job, map(abs, errors)) if any(errors) else 0
        bits = draw_bits(derive_key(self.job.seed, 3, self.step), position)
        return [error << shift if bits < 2 ** (64 - shift) else 0 for error in errors]

    def _round_deltas(self, key_index, position, totals, extra_bits):
        shift, peak = max(extra_bits, 1), max(map(abs, totals))
        while peak > 127 << shift:
            shift += 1
        if shift - extra_bits > self.max_exponent:
            raise OverflowError(f"the deltas below layer {key_index} overflow")
        words = self._draw_words(2, key_index, position, len(totals))
        pairs = zip(totals, words, strict=True)
        return [(t + (word >> (32 - shift))) >> shift for t, word in pairs], shift - extra_bits

    def _add_layer_gradients(self, layer_index, deltas, inputs):
        weight_totals, bias_totals = self.totals[2 * layer_index : 2 * layer_index + 2]
        for unit, delta in enumerate(deltas):
            bias_totals[unit] += delta
            for index, value in enumerate(inputs, unit * len(inputs)):
                weight_totals[index] += delta * value

    def _add_row_gradients(self, categories, deltas):
        remaining_deltas = iter(deltas)
        table_totals = self.totals[self.first_table :]
        widths = self.job.model.embedding_sizes
        for totals, row, width in zip(table_totals, categories, widths, strict=True):
            for index in range(row * width, (row + 1) * width):
                totals[index] += next(remaining_deltas)


class ReferenceTrainer:
    def __init__(self, job):
        self.job, self.step = job, 0
        self.state = ReferenceState(job, describe_tensors(job))

    def run_step(self, batch):
        """Apply the step's whole batch; return (loss, bound counts) or raise OverflowError."""
        self.step += 1
        sums = ReferenceStep(self.job, self.state, self.step)
        for position, sample in enumerate(zip(*(array.tolist() for array in batch), strict=True)):
            sums.add_sample(position, *sample)
        self.kept_positions = sums.kept_positions
        sums.bound_counts["weight_constraint"] = self.state.apply_totals(self.step, sums.totals)
        return sums.loss_sum / (self.job.global_batch_size << 20), dict(sums.bound_counts)
