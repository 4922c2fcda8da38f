"""Counter-based random bits: pure functions of their keys, with arithmetic modulo 2**64."""

import functools
from enum import IntEnum

import numpy as np

from exactring.kernels.jit import inline_kernel

MASK_64 = 2**64 - 1
INCREMENT = 0x9E3779B97F4A7C15
_FIRST_MULTIPLIER = 0xBF58476D1CE4E5B9
_SECOND_MULTIPLIER = 0x94D049BB133111EB


class Stream(IntEnum):
    """The key that separates the uses of one seed."""

    INITIAL_WEIGHTS = 1
    DELTA_ROUNDING = 2
    BACKWARD_SAMPLING = 3
    DROPOUT = 4
    SHUFFLE = 5
    SYNTHETIC_DATA = 6
    FORWARD_SAMPLING = 7


@inline_kernel
def mix_bits(value: np.uint64) -> np.uint64:
    """Apply the SplitMix64 output function, a bijection on 64-bit values."""
    value = np.uint64(value)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(_FIRST_MULTIPLIER)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(_SECOND_MULTIPLIER)
    return value ^ (value >> np.uint64(31))


@inline_kernel
def draw_bits(key: np.uint64, counter: int) -> np.uint64:
    """Return 64 random bits: mix_bits(key + (counter + 1) * INCREMENT)."""
    return mix_bits(np.uint64(key) + (np.uint64(counter) + np.uint64(1)) * np.uint64(INCREMENT))


def derive_key(*counters: int) -> np.uint64:
    """Fold counters, such as (seed, stream, step, layer), into a key by draw_bits from key 0."""
    return np.uint64(derive_signed_key(*counters) & MASK_64)


@functools.lru_cache(16)  # a step's passes and its row check share their keys
def derive_signed_key(*counters: int) -> int:
    """Return derive_key(*counters) as a signed number, for a kernel's int64 argument.

    The draw_bits kernel would compile on its first call from Python, so this runs on integers.
    """
    key = 0
    for counter in counters:
        key = (key + (int(counter) + 1) * INCREMENT) & MASK_64
        key = (key ^ (key >> 30)) * _FIRST_MULTIPLIER & MASK_64
        key = (key ^ (key >> 27)) * _SECOND_MULTIPLIER & MASK_64
        key ^= key >> 31
    return key - (key >> 63 << 64)
