"""The section "Muon" of optimizer.md on unbounded integers, sharing no code with the product."""

import math

import numpy as np


def round_shift(value, shift):
    return (value + ((1 << shift) >> 1)) >> shift


def truncate(value, shift):
    return -(-value >> shift) if value < 0 else value >> shift


def multiply_rounded(left, right, shift):
    assert (abs(left) @ abs(right)).max() < 2**30 and max(abs(left).max(), abs(right).max()) < 2**15
    return round_shift(left @ right, shift)


def orthogonalize(matrix):
    if matrix.shape[0] > matrix.shape[1]:
        return orthogonalize(matrix.T).T
    identity = np.eye(len(matrix), dtype=np.int64)
    for _ in range(5):
        centered = multiply_rounded(matrix, matrix.T, 14) - 19456 * identity
        factor = multiply_rounded(centered, centered, 14) + 4864 * identity
        matrix = multiply_rounded(factor, matrix, 13)
    return matrix


def update_chunk(update, shape, values):
    """values has (master, word, total, minimum, maximum), row-major. Yield (master, word)."""
    shift, words, directions, blocked_flags = update.momentum_shift, [], [], []
    for master, word, total, minimum, maximum in values:
        momentum = truncate((word >> 6 << word % 64) * (2**shift - 1), shift) + total
        exponent = max(0, abs(momentum).bit_length() - 25)
        words.append(64 * truncate(momentum, exponent) + exponent)
        blocked_flags.append(master == (minimum if momentum >= 0 else maximum))
        direction = truncate(momentum * (2**shift - 1), shift) + total
        directions.append(0 if blocked_flags[-1] else direction)
    excess = max(0, max(map(abs, directions)).bit_length() - 18)
    operands = [truncate(direction, excess) for direction in directions]
    reciprocal = 2**46 // (math.isqrt(sum(operand**2 for operand in operands)) + 1)
    ratios = orthogonalize(round_shift(np.reshape(operands, shape) * reciprocal, 32))
    multiplier = update.step_multiplier * math.isqrt(max(shape) << 16) >> 12
    for (master, _, _, minimum, maximum), word, is_blocked, ratio in zip(
        values, words, blocked_flags, ratios.ravel().tolist(), strict=True
    ):
        master -= round_shift(round_shift(master, 15) * update.decay_multiplier, update.decay_shift)
        master -= 0 if is_blocked else round_shift(ratio * multiplier, update.step_shift)
        yield max(minimum, min(master, maximum)), word
