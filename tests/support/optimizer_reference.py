"""optimizer.md and hashes.md on Python integers, sharing no code with the product."""

import hashlib
import itertools
import math
from fractions import Fraction

from tests.support.muon_reference import round_shift, update_chunk


def clamp(value, minimum, maximum):
    return max(minimum, min(value, maximum))


def get_sign(value):
    return (value > 0) - (value < 0)


def draw_bits(key, counter):
    value = (key + (counter + 1) * 0x9E3779B97F4A7C15) % 2**64
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
    return value ^ value >> 31


def derive_key(*counters):
    key = 0
    for counter in counters:
        key = draw_bits(key, counter)
    return key


def get_master_limit(tensor):
    return tensor.compute_limit << (28 - tensor.compute_fraction)


def list_ignored_inputs(job):
    """Return for each input of layer 0 whether model.columns omits its column."""
    widths = [job.model.level_table_width or 2] * job.data.numeric_column_count
    widths += job.model.embedding_sizes
    selected = [item.index for item in job.model.columns or ()] or range(len(widths))
    return [column not in selected for column, width in enumerate(widths) for _ in range(width)]


def count_active_inputs(job, tensor):
    is_first = tensor.name == "hidden.0.weight"
    return tensor.column_count - (sum(list_ignored_inputs(job)) if is_first else 0)


def find_ignored_weights(job, tensor):
    """Return the row-major indices of the masters that stay zero."""
    if tensor.name != "hidden.0.weight":
        return set()
    is_ignored = list_ignored_inputs(job) * tensor.row_count
    return {index for index, flag in enumerate(is_ignored) if flag}


def build_initial_masters(job, tensor_index, tensor):
    """Return the tensor's masters as a flat row-major list."""
    value_count = tensor.row_count * tensor.column_count
    if tensor.name == "output.bias":
        limit, biases = get_master_limit(tensor), []
        for target in job.data.targets or [job.data]:
            counts = target.positive_count, target.record_count - target.positive_count
            positive, negative = (((count + 1) ** 256).bit_length() for count in counts)
            biases.append(clamp((positive - negative) * 726817, -limit, limit))
        return biases
    if tensor.kind in ("bias", "increments", "offsets"):
        return [0] * value_count
    variance_bits = 56
    if job.numerics_version > 1 and tensor.name == "output.weight":
        variance_bits = 52
    elif job.numerics_version > 1 and tensor_index > 0 and not job.model.residual:
        variance_bits = 57
    bound = math.isqrt((3 << variance_bits) // count_active_inputs(job, tensor))
    if tensor.kind == "embedding":
        bound = 1 << 24 if job.numerics_version == 1 else 1 << 25
    key = derive_key(job.seed, 1, tensor_index)
    draws = [((draw_bits(key, i) >> 32) * 2 * bound >> 32) - bound for i in range(value_count)]
    for index in find_ignored_weights(job, tensor):
        draws[index] = 0
    if tensor.kind == "embedding" or not job.model.monotonic:
        return draws
    return [constrain_draw(job, tensor, i, draw, bound) for i, draw in enumerate(draws)]


def count_signed_units(width):
    return min(width - width // 4, 256)


def get_unit_sign(unit, width):
    return (-1) ** unit if unit < count_signed_units(width) else 0


def get_column_sign(job, column):
    directions = {item.index: item.direction for item in job.model.monotonic or ()}
    return {"increasing": 1, "decreasing": -1, None: 0}[directions.get(column)]


def get_weight_signs(job, tensor, index):
    """Return the signs of the unit and of the input of the weight at a row-major index."""
    unit, position = divmod(index, tensor.column_count)
    if tensor.name == "hidden.0.weight":
        input_sign = get_column_sign(job, position // job.model.level_table_width)
    else:
        input_sign = get_unit_sign(position, tensor.column_count)
    is_output = tensor.name == "output.weight"
    return 1 if is_output else get_unit_sign(unit, tensor.row_count), input_sign


def constrain_draw(job, tensor, index, draw, bound):
    unit_sign, input_sign = get_weight_signs(job, tensor, index)
    if input_sign == 0:
        return draw
    if tensor.name == "hidden.0.weight":
        unit, position = divmod(index, tensor.column_count)
        own = job.model.monotonic[unit // 2 % len(job.model.monotonic)]
        magnitude = 4 * abs(draw) if position // job.model.level_table_width == own.index else 0
    else:
        total = 2**28 if job.model.residual else 2**30
        signed_bound = min(bound, total // count_signed_units(tensor.column_count))
        magnitude = abs(draw) * signed_bound // bound
    return unit_sign * input_sign * magnitude


def get_monotonic_bounds(job, tensor, index):
    """Return the minimum and maximum of the master at a row-major index."""
    limit, (row, position) = get_master_limit(tensor), divmod(index, tensor.column_count)
    if tensor.kind == "weight" and job.model.monotonic:
        unit_sign, input_sign = get_weight_signs(job, tensor, index)
        if input_sign:
            return sorted([0, unit_sign * input_sign * limit])
    elif tensor.kind == "offsets" and get_column_sign(job, row):
        return 0, 0
    elif tensor.kind == "increments" and get_column_sign(job, row):
        segment, channel = divmod(position, job.model.level_table_width)
        if segment < 32:
            return -(2**25) if channel == 0 else 0, limit
    return -limit, limit


def split_rate(rate, fraction):
    shift = clamp(fraction + 14 - rate.bit_length(), 0, 31)
    return rate >> (fraction - shift), shift


def compute_weight_bits(job):
    data = job.data
    count = data.record_count - sum(stop - start for start, stop in data.excluded_ranges)
    count = sum(target.record_count for target in data.targets) if data.targets else count
    sums = [target.weight_sums for target in data.targets or [data]]
    return (sum(map(sum, sums)) // count).bit_length() - 9 if sums[0] else 0


def compute_weight_shift(job):
    return max(0, compute_weight_bits(job)) if job.numerics_version == 3 else 0


def choose_scales(job, tensor):
    """Return (step_scale, decay_scale, epsilon_bits)."""
    options = job.optimizer
    learning_rate, weight_decay = Fraction(options.learning_rate), Fraction(options.weight_decay)
    if tensor.kind == "bias":
        return 1, 0, None
    if job.numerics_version == 1:
        return 1, weight_decay, None
    input_factor = Fraction(options.input_learning_rate or learning_rate) / learning_rate
    if tensor.kind == "increments" and job.numerics_version == 3:
        return Fraction(options.level_learning_rate) / learning_rate, weight_decay, None
    if tensor.kind == "increments":
        return min(2 * input_factor, 1 / learning_rate), weight_decay, None
    weight_bits = compute_weight_bits(job) - compute_weight_shift(job)
    if tensor.kind == "weight":
        scale, epsilon_bits = min(1, Fraction(256, count_active_inputs(job, tensor))), None
        if tensor.name == "hidden.0.weight":
            scale *= input_factor
        elif tensor.name.startswith("hidden") and job.numerics_version == 3:
            scale *= Fraction(options.hidden_learning_rate) / learning_rate
        if tensor.name == "hidden.0.weight" and options.input_epsilon:
            epsilon_bits = weight_bits + max(
                b for b in range(-64, 11) if 2**b <= options.input_epsilon
            )
        return scale, scale * weight_decay, epsilon_bits
    if tensor.kind == "embedding":
        return Fraction(options.embedding_learning_rate) / learning_rate, weight_decay, weight_bits
    variance = clamp(Fraction(job.global_batch_size, job.data.record_count), learning_rate / 2, 1)
    deviation = math.isqrt(math.floor(variance * 2**32))
    return Fraction(2**16, 8 * deviation), 1, weight_bits + deviation.bit_length() - 17


def uses_muon(job, tensor):
    if tensor.name == "hidden.0.weight" and job.optimizer.input_epsilon:
        return False
    is_hidden_matrix = tensor.name.startswith("hidden") and tensor.row_count > 1
    return job.optimizer.algorithm == "muon" and is_hidden_matrix


class ReferenceUpdate:
    """The update of one tensor in one step."""

    def __init__(self, job, tensor, step):
        options = job.optimizer
        factor = Fraction(1)
        if step <= options.warmup_steps:
            factor = Fraction(step, options.warmup_steps)
        elif options.decay == "linear":
            factor = Fraction(job.steps - step + 1, job.steps - options.warmup_steps)
        step_size = rate = math.floor(Fraction(options.learning_rate) * factor * 2**48)
        self.momentum_shift = 4 if options.beta1 == 0.9375 else 3
        if step <= 2048 and not uses_muon(job, tensor):
            periods = 2**self.momentum_shift, 128
            first, second = (2**48 - (n - 1) ** step * 2**48 // n**step for n in periods)
            step_size = rate * math.isqrt(second << 48) // first
        step_scale, decay_scale, epsilon_bits = choose_scales(job, tensor)
        self.step_multiplier, self.step_shift = split_rate(math.floor(step_size * step_scale), 32)
        self.decay_multiplier, self.decay_shift = split_rate(math.floor(rate * decay_scale), 33)
        self.dither = (step * 0x9E3779B9 % 2**32) >> 19
        batch_bits = (job.global_batch_size - 1).bit_length()
        headroom = {"output": 6, "embedding": 0}.get(tensor.name.split(".")[0], 3)
        if job.numerics_version == 3 and headroom == 3:
            headroom = clamp(17 - batch_bits, 0, 6)
        headroom *= bool(job.data.has_weights or options.forward_sampling)
        self.total_shift = max(tensor.sum_fraction + batch_bits + headroom - 28, -5)
        self.total_limit = 255 << (23 + self.total_shift)
        self.min_code = 0
        if epsilon_bits is not None:
            self.min_code = 2048 * max(0, epsilon_bits + tensor.sum_fraction - self.total_shift - 1)
        self.master_limit = get_master_limit(tensor)

    def update_value(self, master, first, code, total):
        """Return the new (master, first, code)."""
        if abs(total) > self.total_limit:
            raise OverflowError(f"total = {total} exceeds {self.total_limit}")
        shift = self.total_shift
        gradient = round_shift(total, shift) if shift > 0 else total << -shift

        old_exponent = code >> 11
        exponent = max(old_exponent, abs(gradient).bit_length() - 6)
        growth = exponent - old_exponent
        scaled = abs(gradient) << 9 >> exponent

        second = (1024 + code % 1024) << (10 + (code >> 10) % 2) >> 2 * growth
        second += (scaled * scaled - second) >> 7
        width = second.bit_length()
        rounded = ((second << (24 - width)) + self.dither) >> 13
        code = max(self.min_code, rounded + 1024 * (2 * exponent + width - 22))

        first = (2**self.momentum_shift - 1) * (first >> growth) + 4 * get_sign(gradient) * scaled
        first = get_sign(first) * (abs(first) >> (self.momentum_shift + (code >> 11) - exponent))
        assert abs(first) < 25_000 and code < 2**16

        mantissa = code % 1024
        inverse_root = (1070290000 - mantissa * (456020 - 151 * mantissa)) >> 16
        ratio = first * inverse_root >> 14
        multiplier = self.step_multiplier
        if (code >> 10) % 2:
            multiplier = multiplier * 46341 >> 16

        master -= round_shift(round_shift(master, 15) * self.decay_multiplier, self.decay_shift)
        master -= round_shift(ratio * multiplier, self.step_shift)
        return clamp(master, -self.master_limit, self.master_limit), first, code


class ReferenceState:
    """Every tensor as a flat row-major list of (master, first, code)."""

    def __init__(self, job, tensors, is_lazy=True):
        self.job, self.tensors, self.is_lazy = job, tensors, is_lazy
        self.values = [
            [(master, 0, 0) for master in build_initial_masters(job, index, tensor)]
            for index, tensor in enumerate(tensors)
        ]

    def get_compute_values(self, tensor_index):
        shift = 28 - self.tensors[tensor_index].compute_fraction
        return [round_shift(master, shift) for master, _, _ in self.values[tensor_index]]

    def apply_totals(self, step, totals):
        """Apply one flat list of totals for each tensor; return the weight_constraint count."""
        constrained_count = 0
        for tensor, values, tensor_totals in zip(self.tensors, self.values, totals, strict=True):
            update = ReferenceUpdate(self.job, tensor, step)
            ignored_indices = find_ignored_weights(self.job, tensor)
            if uses_muon(self.job, tensor):
                self._apply_muon(update, tensor, values, tensor_totals, ignored_indices)
                constrained_count += sum(abs(value[0]) == update.master_limit for value in values)
                continue
            for start in range(0, len(values), tensor.column_count):
                stop = start + tensor.column_count
                if tensor.kind != "embedding" or not self.is_lazy or any(tensor_totals[start:stop]):
                    for index in range(start, stop):
                        master, *moments = update.update_value(*values[index], tensor_totals[index])
                        if self.job.model.monotonic:
                            master = clamp(master, *get_monotonic_bounds(self.job, tensor, index))
                        values[index] = 0 if index in ignored_indices else master, *moments
                        constrained_count += abs(values[index][0]) == update.master_limit
        return constrained_count

    def _apply_muon(self, update, tensor, values, totals, ignored_indices):
        """A momentum word is stored as its halves, in place of first and code."""

        def describe_value(index):
            master, first, code = values[index]
            word = ((code << 16 | first % 2**16) + 2**31) % 2**32 - 2**31
            bounds = get_monotonic_bounds(self.job, tensor, index)
            return master, word, totals[index], *((0, 0) if index in ignored_indices else bounds)

        height, width = tensor.row_count, tensor.column_count
        for top, left in itertools.product(range(0, height, 256), range(0, width, 256)):
            rows, columns = range(height)[top : top + 256], range(width)[left : left + 256]
            indices = [row * width + column for row in rows for column in columns]
            chunk = list(map(describe_value, indices))
            results = update_chunk(update, (len(rows), len(columns)), chunk)
            for index, (master, word) in zip(indices, results, strict=True):
                assert -(2**31) <= word < 2**31
                values[index] = master, (word + 2**15) % 2**16 - 2**15, (word >> 16) % 2**16

    def compute_weights_hash(self):
        digests = [
            hash_tensor(tensor, [master for master, _, _ in values])
            for tensor, values in zip(self.tensors, self.values, strict=True)
        ]
        return hashlib.sha256(b"".join(digests)).hexdigest()


def hash_chunk(data):
    while True:
        data += bytes(-len(data) % 512)
        pieces = (data[start : start + 512] for start in range(0, len(data), 512))
        data = b"".join(hashlib.sha256(piece).digest() for piece in pieces)
        if len(data) == 32:
            return data


def list_chunk_indices(tensor):
    """Return for each chunk the row-major indices of its values in tensor."""
    row_count, column_count = tensor.row_count, tensor.column_count
    if "embedding" in tensor.name or "output" in tensor.name:
        height, width = max(1, 65536 // column_count), 65536
    else:
        height, width = (1, 65536) if row_count == 1 else (256, 256)
    return [
        [
            row * column_count + column
            for row in range(top, min(top + height, row_count))
            for column in range(left, min(left + width, column_count))
        ]
        for top in range(0, row_count, height)
        for left in range(0, column_count, width)
    ]


def hash_tensor(tensor, masters):
    digest = hashlib.sha256(tensor.name.encode() + b"\0")
    digest.update(
        tensor.row_count.to_bytes(8, "little") + tensor.column_count.to_bytes(8, "little")
    )
    for indices in list_chunk_indices(tensor):
        data = b"".join(masters[index].to_bytes(4, "little", signed=True) for index in indices)
        digest.update(hash_chunk(data))
    return digest.digest()
