"""Records with the distribution of the synthetic source, but other random bits."""

import math

import torch

from benchmarks.float_weekly.settings import DEVICE, IS_CUDA, create_tensor, fuse_kernels

DATA_SEED = 0
WEEKLY_RECORD_COUNT = 2_000_000_000
WEEKLY_CARDINALITIES = (
    *(50, 200, 1000, 5000, 20_000, 100_000),
    *(500_000, 1_500_000, 3_000_000, 5_000_000, 8_000_000),
)
POSITIVE_RATE = 0.03
HELD_OUT_COUNT = 1 << (22 if IS_CUDA else 18)


def convert_to_signed(word):
    return (word + 2**63) % 2**64 - 2**63


def derive_key(*counters):
    """Return key(a, b, ...) of numerics.md."""
    word = 0
    for counter in counters:
        word = (word + (counter + 1) * 0x9E3779B97F4A7C15) % 2**64
        word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        word = (word ^ word >> 27) * 0x94D049BB133111EB % 2**64
        word ^= word >> 31
    return word


def hash_indices(indices, column_keys):
    """Return 32 random bits for each pair of a record index and a column."""
    words = (indices[:, None] * 0x2545F4914F6CDD1D) + column_keys
    words = (words ^ (words >> 30)) * 0x3F58476D1CE4E5B9
    words = (words ^ (words >> 27)) * 0x14D049BB133111EB
    return (words >> 32) & 0xFFFFFFFF


@fuse_kernels
def generate_rows(indices, tables):
    level_keys, category_keys, level_map, log_limits, first_rows = tables
    columns = torch.arange(len(level_keys), device=indices.device)
    level_rows = level_map[columns, hash_indices(indices, level_keys) >> 24]
    exponents = (hash_indices(indices, category_keys) * log_limits) >> 32
    keys = ((((exponents & 0xFFFFFF) + (1 << 24)) << (exponents >> 24)) >> 24) - 1
    return level_rows, (keys + first_rows).int()


@fuse_kernels
def sum_terms(factors, terms):
    slopes, product_weights, pairs, rule_weights, columns, masks, limits = terms
    products = factors[:, pairs[0]] * factors[:, pairs[1]] * product_weights
    rules = rule_weights
    for index in range(3):
        rules = rules * ((factors[:, columns[index]] ^ masks[index]) <= limits[index])
    return (factors * slopes).sum(1) / 128 + products.sum(1) / 8192 + rules.sum(1)


def build_rule_function(cardinalities):
    """Return the logit function of exactring's synthetic source with DATA_SEED."""

    def draw_weights(kind, count, scale):
        signs = [derive_key(DATA_SEED, 6, 4, kind, rank) % 2 * 2 - 1 for rank in range(count)]
        weights = [sign * math.isqrt(scale**2 // (rank + 2)) for rank, sign in enumerate(signs)]
        return create_tensor(weights, torch.float32)

    def draw_condition(kind, rank, index):
        word = derive_key(DATA_SEED, 6, 4, kind, rank, index)
        return (word >> 32) % 28, -(word >> 7 & 1), (word & 127) - 64 if index <= rank % 3 else 127

    def draw_conditions(kind, count):
        rows = [[draw_condition(kind, rank, index) for rank in range(count)] for index in range(3)]
        return [part.contiguous() for part in create_tensor(rows, torch.int32).unbind(2)]

    slopes = draw_weights(0, 28, 256)
    slopes[4], slopes[12], slopes[20], slopes[24:] = 1792, 896, 597, 128
    terms = (slopes, draw_weights(1, 16, 256), draw_conditions(1, 16)[0])
    terms += (draw_weights(2, 64, 512), *draw_conditions(2, 64))
    effects = [
        convert_to_signed(derive_key(DATA_SEED, 6, 2, column, key)) >> 56
        for column in range(4)
        for key in range(cardinalities[column])
    ]
    effects = create_tensor(effects, torch.int32)

    def compute_logits(level_rows, key_rows):
        factors = torch.cat([(level_rows[:, :24] & 255) - 128, effects[key_rows[:, :4]]], 1)
        return sum_terms(factors, terms) * (math.log(2) / 256)

    return compute_logits


def build_teacher_function(cardinalities):
    """Return the logit function of a random tanh network on all levels and eight keys."""
    generator = torch.Generator().manual_seed(DATA_SEED)

    def draw_normal(deviation, *shape):
        values = torch.randn(shape, generator=generator) * deviation
        return values.to(DEVICE, torch.float16 if IS_CUDA else torch.float32)

    layers = [
        (draw_normal(1.6 / math.sqrt(fan_in), fan_in, width), draw_normal(0.7, width))
        for fan_in, width in ((48, 128), (128, 64))
    ]
    output_weights = draw_normal(3 / 8, 64)
    effects = draw_normal(1, sum(cardinalities[:8]))

    def compute_logits(level_rows, key_rows):
        levels = ((level_rows & 255).to(effects.dtype) - 128) / 74
        values = torch.cat([levels, effects[key_rows[:, :8]]], 1)
        for weights, biases in layers:
            values = torch.addmm(biases, values, weights).tanh_()
        return (values @ output_weights).float()

    return compute_logits


class SyntheticSource:
    """Stores the labels, and recomputes the features from the record index."""

    def __init__(self, name, scale):
        self.column_count = 40
        self.cardinalities = [max(size // scale, min(size, 200)) for size in WEEKLY_CARDINALITIES]
        levels = torch.arange(-128, 128).clamp(min=-127).repeat(40, 1)
        levels[3::4, :16] = -128
        levels[4::8] = torch.tensor([24 * max(0, 5 - byte.bit_length()) for byte in range(256)])
        level_map = (levels + 128 + 256 * torch.arange(40)[:, None]).int().to(DEVICE)
        keys = [convert_to_signed(derive_key(DATA_SEED, column)) for column in range(51)]
        parts = [math.frexp(size + 1) for size in self.cardinalities]
        log_limits = [int((exponent - 2 + 2 * mantissa) * 2**24) for mantissa, exponent in parts]
        first_rows = create_tensor([0, *self.cardinalities[:-1]]).cumsum(0)
        self.tables = (create_tensor(keys[:40]), create_tensor(keys[40:]), level_map)
        self.tables += (create_tensor(log_limits), first_rows)

        builders = {"rules": build_rule_function, "teacher": build_teacher_function}
        compute_logits = builders[name](self.cardinalities)
        indices = torch.arange(HELD_OUT_COUNT, device=DEVICE)
        self.held_out_indices = indices + 2 * WEEKLY_RECORD_COUNT
        logits, intercept = compute_logits(*self.get_rows(self.held_out_indices)), 0
        for _ in range(50):
            intercept += math.log(POSITIVE_RATE / (logits + intercept).sigmoid().mean().item())
        self.held_out_targets = (logits + intercept).sigmoid()
        torch.manual_seed(DATA_SEED)
        self.labels = torch.empty(WEEKLY_RECORD_COUNT // scale, dtype=torch.bool, device=DEVICE)
        for start in range(0, len(self.labels), HELD_OUT_COUNT):
            chunk = indices[: len(self.labels) - start] + start
            probabilities = (compute_logits(*self.get_rows(chunk)) + intercept).sigmoid()
            self.labels[start : start + len(chunk)] = probabilities.bernoulli()

    def get_rows(self, indices):
        return generate_rows(indices, self.tables)
