"""The levels and the score of version 2 of the synthetic source; data-formats.md has both.

The score sums slopes, thresholds, products and conjunctions of *factors*: the leading numeric
columns and the effects of the leading keys. The terms' weights fall slowly with their rank, so a
larger model or more records keep lowering the loss.
"""

import math
from itertools import chain
from typing import NamedTuple

import numpy as np

from exactring.datasets.batches import RECORDS_PER_TASK
from exactring.job.arrays import MISSING_LEVEL, Int8Array, Int32Array, Int64Array
from exactring.job.spec import SyntheticSpec
from exactring.kernels.ir.lanes import LANE_COUNT
from exactring.kernels.ir.vectors import broadcast_lanes, load_lanes, store_lanes, take_maximum
from exactring.kernels.jit import helper_kernel
from exactring.kernels.parallel import divide_up
from exactring.kernels.random import Stream, derive_key, draw_bits
from exactring.kernels.signatures import Int32s1D, Int32s2D

MAX_NUMERIC_FACTOR_COUNT = 24
MAX_KEY_FACTOR_COUNT = 4
COUNT_COLUMN_PERIOD, FIRST_COUNT_COLUMN = 8, 4
LEVELS_PER_COUNT = 24

_PRODUCT_COUNT, _RULE_COUNT = 16, 64
_TERM_KEY_INDEX = 4
_SLOPE, _PRODUCT, _RULE = range(3)
_ALWAYS_TRUE_LIMIT = 127
_COUNT_SLOPE, _KEY_SLOPE = 1792, 128
_MAX_COUNT = 5
# Every fourth column is missing in 1 of 16 records.
_MISSING_LIMITS = np.where(np.arange(LANE_COUNT) % 4 == 3, -112, MISSING_LEVEL).astype(np.int32)
_COUNT_LEVELS = np.array(
    [LEVELS_PER_COUNT * max(0, _MAX_COUNT - byte.bit_length()) for byte in range(256)], np.int8
)


class Terms(NamedTuple):
    slopes: Int32s1D  # one per factor
    products: Int32s2D  # rows of (weight, factor, factor)
    rules: Int32s2D  # rows of a weight, and three times (factor, sign mask, limit)


def _count_numeric_factors(numeric_column_count: int) -> int:
    """Return the number of leading numeric columns that the label depends on."""
    return min(numeric_column_count - numeric_column_count // 4, MAX_NUMERIC_FACTOR_COUNT)


def draw_terms(spec: SyntheticSpec) -> Terms:
    numeric_count = _count_numeric_factors(spec.numeric_column_count)
    factor_count = numeric_count + min(len(spec.categorical_cardinalities), MAX_KEY_FACTOR_COUNT)

    def draw_word(*counters: int) -> int:
        return int(derive_key(spec.seed, Stream.SYNTHETIC_DATA, _TERM_KEY_INDEX, *counters))

    def draw_weight(kind: int, rank: int, scale: int) -> int:
        return (draw_word(kind, rank) % 2 * 2 - 1) * math.isqrt(scale**2 // (rank + 2))

    def draw_condition(kind: int, rank: int, index: int) -> tuple[int, int, int]:
        word = draw_word(kind, rank, index)
        limit = (word & 127) - 64 if index <= rank % 3 else _ALWAYS_TRUE_LIMIT
        return (word >> 32) % max(factor_count, 1), -(word >> 7 & 1), limit

    slopes = [draw_weight(_SLOPE, rank, 256) for rank in range(numeric_count)]
    for column in range(FIRST_COUNT_COLUMN, numeric_count, COUNT_COLUMN_PERIOD):
        slopes[column] = _COUNT_SLOPE // (column // COUNT_COLUMN_PERIOD + 1)
    slopes += [_KEY_SLOPE] * (factor_count - numeric_count)
    products = [
        [draw_weight(_PRODUCT, rank, 256), *(draw_condition(_PRODUCT, rank, i)[0] for i in (0, 1))]
        for rank in range(_PRODUCT_COUNT)
    ]
    rules = [
        [draw_weight(_RULE, rank, 512), *chain(*(draw_condition(_RULE, rank, i) for i in range(3)))]
        for rank in range(_RULE_COUNT)
    ]
    return Terms(*(np.array(table, np.int32) for table in (slopes, products, rules)))


@helper_kernel
def generate_levels(level_key: np.uint64, indices: Int64Array, levels: Int8Array) -> None:
    """Fill a row of levels for each record index. One random word gives eight columns."""
    row_count, column_count = levels.shape
    words = np.empty((row_count, 2 * divide_up(column_count, LANE_COUNT)), np.uint64)
    for word in range(words.shape[1]):
        word_key = draw_bits(level_key, word)
        for row in range(row_count):
            words[row, word] = draw_bits(word_key, indices[row])
    values, packed = words.view(np.int8), np.empty(levels.size + LANE_COUNT, np.int8)
    limits = load_lanes(_MISSING_LIMITS, 0)
    for row in range(row_count):
        for column in range(0, column_count, LANE_COUNT):
            lanes = load_lanes(values, (row, column))
            plain = take_maximum(lanes, -127)
            plain = plain ^ (plain ^ MISSING_LEVEL) & (lanes - limits) >> 31
            store_lanes(
                packed, row * column_count + column, plain
            )  # the next row overwrites excess
    for column in range(FIRST_COUNT_COLUMN, column_count, COUNT_COLUMN_PERIOD):
        for row in range(row_count):
            level = _COUNT_LEVELS[np.uint8(values[row, np.uint64(column)])]
            packed[np.uint64(row * column_count + column)] = level
    flat_levels = levels.reshape(-1)
    for index in range(len(flat_levels)):
        flat_levels[index] = packed[index]


@helper_kernel
def add_term_scores(
    effect_key: np.uint64,
    terms: Terms,
    levels: Int8Array,
    categories: Int32Array,
    scores: Int32Array,
) -> None:
    """Add terms to the scores of at most RECORDS_PER_TASK records."""
    row_count, key_count = len(scores), min(categories.shape[1], MAX_KEY_FACTOR_COUNT)
    numeric_factor_count = len(terms.slopes) - key_count
    # A factor is a row here, so that each term is computed for many records at once.
    factors = np.empty((numeric_factor_count + key_count, RECORDS_PER_TASK), np.int8)
    for column in range(numeric_factor_count):
        for row in range(row_count):
            factors[column, row] = levels[row, column]
    for column in range(key_count):
        column_key, factor = draw_bits(effect_key, column), numeric_factor_count + column
        for row in range(row_count):
            effect = np.int64(draw_bits(column_key, categories[row, column])) >> 56
            factors[np.uint64(factor), row] = effect
    sums = np.zeros(RECORDS_PER_TASK, np.int32)
    for row in range(0, row_count, LANE_COUNT):
        total = broadcast_lanes(0)
        for factor in range(len(factors)):
            total += load_lanes(factors, (factor, row)) * terms.slopes[factor] << 6
        for index in range(len(terms.products)):
            a, b = np.int64(terms.products[index, 1]), np.int64(terms.products[index, 2])
            product = load_lanes(factors, (a, row)) * load_lanes(factors, (b, row))
            total += product * terms.products[index, 0]
        store_lanes(sums, row, total >> 13)
    rule_sums = np.zeros(RECORDS_PER_TASK, np.int16)
    for index in range(len(terms.rules)):
        weight, a, a_mask, a_limit, b, b_mask, b_limit, c, c_mask, c_limit = terms.rules[index]
        for row in range(RECORDS_PER_TASK):
            is_met = np.int8(factors[np.uint64(a), row] ^ a_mask) <= np.int8(a_limit)
            is_met &= np.int8(factors[np.uint64(b), row] ^ b_mask) <= np.int8(b_limit)
            is_met &= np.int8(factors[np.uint64(c), row] ^ c_mask) <= np.int8(c_limit)
            rule_sums[row] += np.int16(weight) * is_met
    for row in range(row_count):
        scores[row] += sums[row] + rule_sums[row]
