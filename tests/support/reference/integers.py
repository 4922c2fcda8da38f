"""The notation and the random bits of docs/reference/numerics.md, on int64 and uint64 arrays."""

import numpy as np

POWERS_OF_TWO = 1 << np.arange(63)


def shift_right(values, count):
    """Return `values >> count`. A negative count shifts to the left."""
    return values << np.maximum(-count, 0) >> np.clip(count, 0, 63)


def round_shift(values, count):
    return shift_right(values + (1 << np.maximum(count, 0) >> 1), count)


def truncate(values, count):
    return np.sign(values) * shift_right(np.abs(values), count)


def get_bit_length(values):
    return np.searchsorted(POWERS_OF_TWO, values, side="right")


def multiply_matrices(left, right):
    """Return the exact product. float64 is much faster, and exact for sums below 2^53."""
    bound = int(np.abs(left).max(initial=0)) * int(np.abs(right).max(initial=0)) * left.shape[1]
    assert bound < 2**63
    if bound >= 2**53:
        return left @ right
    return (left.astype(np.float64) @ right.astype(np.float64)).astype(np.int64)


def draw(key, counter):
    key, counter = (np.asarray(value).astype(np.uint64) for value in (key, counter))
    with np.errstate(over="ignore"):
        z = key + (counter + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
        z = (z ^ z >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
        z = (z ^ z >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return z ^ z >> np.uint64(31)


def derive_key(*counters):
    key = 0
    for counter in counters:
        key = draw(key, counter)
    return key


def extract_bits(words, start, count):
    """Return `count` bits of each uint64, from bit `start` on, as int64."""
    return (words >> np.asarray(start).astype(np.uint64) & np.uint64(2**count - 1)).astype(np.int64)


def draw_words(key, positions, unit_count):
    return (
        extract_bits(draw(key, positions), 0, 32)[:, None] + np.arange(unit_count) * 0x9E3779B9
    ) % 2**32


def scramble_words(words):
    words = (words ^ words >> 16) * 0x21F0AAAD % 2**32
    return (words ^ words >> 15) * 0x735A2D97 % 2**32


def draw_is_kept(key, positions, shifts):
    """Return `draw(key, position) < 2^(64 - shift)`."""
    return extract_bits(draw(key, positions), 1, 63) >> (63 - shifts) == 0


def compute_digest(indices):
    return int((draw(0, indices + 1) - draw(0, indices)).sum(dtype=np.uint64))
