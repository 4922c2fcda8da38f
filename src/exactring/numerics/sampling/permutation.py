"""A keyed bijection on 0..count-1: a Feistel network with cycle walking."""

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.kernels.jit import compile_kernel, inline_kernel
from exactring.kernels.random import draw_bits

_ROUND_PAIR_COUNT = 3
_MIN_HALF_BITS = 2  # one-bit halves reach too few permutations


@inline_kernel
def _hash_half(key: np.uint64, round_index: int, half: int) -> int:
    return int(np.int64(draw_bits(key, half * 2 * _ROUND_PAIR_COUNT + round_index)))


@inline_kernel
def _encrypt_value(key: np.uint64, value: int, low_bits: int, high_bits: int) -> int:
    low_mask, high_mask = (1 << low_bits) - 1, (1 << high_bits) - 1
    low, high = value & low_mask, value >> low_bits
    for pair in range(_ROUND_PAIR_COUNT):
        high = (high + (_hash_half(key, 2 * pair, low) & high_mask)) & high_mask
        low = (low + (_hash_half(key, 2 * pair + 1, high) & low_mask)) & low_mask
    return high << low_bits | low


@inline_kernel
def _decrypt_value(key: np.uint64, value: int, low_bits: int, high_bits: int) -> int:
    low_mask, high_mask = (1 << low_bits) - 1, (1 << high_bits) - 1
    low, high = value & low_mask, value >> low_bits
    for pair in range(_ROUND_PAIR_COUNT - 1, -1, -1):
        low = (low - (_hash_half(key, 2 * pair + 1, high) & low_mask)) & low_mask
        high = (high - (_hash_half(key, 2 * pair, low) & high_mask)) & high_mask
    return high << low_bits | low


@inline_kernel
def _split_bits(count: int) -> tuple[int, int]:
    bits = 2 * _MIN_HALF_BITS
    while (1 << bits) < count:
        bits += 1
    return bits // 2, bits - bits // 2


@compile_kernel("void(uint64, int64, int64[::1])")
def permute_values(key: np.uint64, count: int, values: Int64Array) -> None:
    """Replace each of values, all below count, by its image."""
    low_bits, high_bits = _split_bits(count)
    pending = np.empty(len(values), np.int64)
    origins = np.empty(len(values), np.int64)
    pending_count = len(values)
    for index in range(pending_count):
        pending[index], origins[index] = values[index], index
    # Walking all cycles in lockstep keeps the cipher loop free of branches, so it vectorizes.
    while pending_count > 0:
        for index in range(pending_count):
            pending[index] = _encrypt_value(key, pending[index], low_bits, high_bits)
        kept_count = 0
        for index in range(pending_count):
            value, origin = pending[index], origins[index]
            values[origin] = value
            pending[kept_count], origins[kept_count] = value, origin
            kept_count += value >= count
        pending_count = kept_count


@compile_kernel("int64(uint64, int64, int64)")
def invert_value(key: np.uint64, count: int, image: int) -> int:
    """Return the value that permute_values maps to image."""
    low_bits, high_bits = _split_bits(count)
    value = _decrypt_value(key, image, low_bits, high_bits)
    while value >= count:
        value = _decrypt_value(key, value, low_bits, high_bits)
    return value
