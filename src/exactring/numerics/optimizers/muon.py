"""The Muon update of one chunk of a hidden layer's weights, as optimizer.md specifies it.

The chunk's Nesterov momentum is replaced by an approximation of its polar factor, so that all its
singular directions move at about the same rate. The momentum is a sum of gradient totals, stored
as a floating-point word, so the update has no epsilon and no limit on a total.
"""

from typing import Any

import numpy as np
from numba import carray, types
from numba.cpython.unsafe.numbers import leading_zeros

from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.kernels.int16_matrices import (
    BLOCK_SIZE,
    MAX_SIZE,
    PACKED_SHAPE,
    Matrix,
    multiply_matrices,
    pack_matrix,
)
from exactring.kernels.ir.intrinsics import INT8, CallSite, Value, define_intrinsic, to_pointer
from exactring.kernels.ir.memory import define_stack_allocator, get_address
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.numerics.optimizers.coefficients import DECAY_OPERAND_SHIFT, Coefficients
from exactring.numerics.optimizers.monotonic import NON_NEGATIVE, NON_POSITIVE

ITERATION_COUNT = 5
FRACTION = 14
# An iteration maps a singular value x to 2 * x * ((x**2 - 19/16)**2 + 19/64). Unlike with Muon's
# usual coefficients, no pattern of rounding errors makes it diverge (journal/muon.md).
GRAM_OFFSET = -19 << FRACTION - 4
SQUARE_OFFSET = 19 << FRACTION - 6

_EXPONENT_BITS = 6
_MANTISSA_BITS = 25  # without the sign
_NORM_OPERAND_BITS = 18  # so the sum of a chunk's squares is below 2**52
_RECIPROCAL_FRACTION = 32
_FIELD_COUNT = len(Coefficients._fields)
_VALUE_COUNT = MAX_SIZE * MAX_SIZE

_allocate_directions = define_stack_allocator(np.int64, _VALUE_COUNT)
_allocate_matrix = define_stack_allocator(np.int16, _VALUE_COUNT)
_allocate_bytes = define_stack_allocator(np.uint8, _VALUE_COUNT)


@inline_kernel
def _count_excess_bits(magnitude: int, bit_count: int) -> int:
    excess: int = 64 - leading_zeros(magnitude >> bit_count)
    return excess


@inline_kernel
def _shift_toward_zero(value: int, shift: int) -> int:
    magnitude = abs(value) >> shift
    return -magnitude if value < 0 else magnitude


@inline_kernel
def _decay_momentum(momentum: int, shift: int) -> int:
    """Return momentum * (1 - 2**-shift), truncated so that it reaches zero without gradients."""
    magnitude = abs(momentum) + (-abs(momentum) >> shift)
    return -magnitude if momentum < 0 else magnitude


@inline_kernel
def _round_shift(value: int, shift: int) -> int:
    return (value + (1 << shift >> 1)) >> shift


@inline_kernel
def _compute_integer_root(value: int) -> int:
    """Return math.isqrt of a value below 2**52."""
    root = 0
    for bit in range(25, -1, -1):
        candidate = root | 1 << bit
        root = candidate if candidate * candidate <= value else root
    return root


@define_intrinsic(types.voidptr)
def _to_pointer(site: CallSite, address: Value) -> Value:
    return to_pointer(site.builder, address, INT8)


@inline_kernel
def _get_bounds(code: int, limit: int) -> tuple[int, int]:
    return 0 if code & NON_NEGATIVE else -limit, 0 if code & NON_POSITIVE else limit


@inline_kernel
def _is_blocked(master: int, momentum: int, bounds: tuple[int, int]) -> bool:
    """Return whether momentum points past a bound that master has reached."""
    return master == (bounds[0] if momentum >= 0 else bounds[1])


@helper_kernel
def _update_momenta(
    totals: Int64Array,
    masters: Int32Array,
    old_words: Int32Array,
    new_words: Int32Array,
    codes: Bytes,
    coefficients: Coefficients,
    directions: Int64Array,
) -> int:
    """Store the momenta and the Nesterov directions. Return the OR of the latter's magnitudes."""
    shift, magnitudes = coefficients.momentum_shift, 0
    for index in range(len(totals)):
        total, word = totals[index], old_words[index]
        momentum = word >> _EXPONENT_BITS << (word & (1 << _EXPONENT_BITS) - 1)
        momentum = _decay_momentum(momentum, shift) + total
        exponent = _count_excess_bits(abs(momentum), _MANTISSA_BITS)
        new_words[index] = _shift_toward_zero(momentum, exponent) << _EXPONENT_BITS | exponent
        direction = _decay_momentum(momentum, shift) + total
        bounds = _get_bounds(codes[index], coefficients.master_limit)
        direction = 0 if _is_blocked(masters[index], momentum, bounds) else direction
        directions[index] = direction
        magnitudes |= abs(direction)
    return magnitudes


@helper_kernel
def _normalize_directions(directions: Int64Array, shift: int, matrix: Matrix) -> None:
    """Store the two-dimensional directions, divided by their Frobenius norm."""
    square_sum, values = 0, directions.reshape(-1)
    for index in range(len(values)):
        square_sum += (abs(values[index]) >> shift) ** 2
    norm = _compute_integer_root(square_sum) + 1
    reciprocal = (1 << FRACTION + _RECIPROCAL_FRACTION) // norm
    for row in range(directions.shape[0]):
        for column in range(directions.shape[1]):
            operand = _shift_toward_zero(directions[row, column], shift)
            matrix[row, column] = _round_shift(operand * reciprocal, _RECIPROCAL_FRACTION)


@helper_kernel
def _compute_gram_matrix(
    backend: int, operand: Int32Array, sizes: Any, offset: int, scratch: Matrix, result: Int32Array
) -> None:
    """Pack transpose(operand) @ operand + offset * I into result, which may be operand."""
    multiply_matrices(backend, operand, operand, sizes, FRACTION, True, scratch)
    for index in range(sizes[0]):
        scratch[index, index] += offset
    pack_matrix(scratch, sizes[:2], True, result, result)


@compile_kernel("void(int64, int16[:, ::1], int64, int64, int32[:, :, :, ::1])")
def orthogonalize_matrix(
    backend: int, matrix: Matrix, row_count: int, column_count: int, buffers: Int32Array
) -> None:
    """Run the Newton-Schulz iterations in place. buffers has room for three packed matrices."""
    height, width = row_count + -row_count % BLOCK_SIZE, column_count + -column_count % BLOCK_SIZE
    matrix[:row_count, column_count:width] = 0
    matrix[row_count:height, :width] = 0
    size, depth = min(height, width), max(height, width)
    packed, transposed, factor = buffers[0], buffers[1], buffers[2]
    is_wide = row_count <= column_count
    for _ in range(ITERATION_COUNT):
        pack_matrix(matrix, (height, width), False, packed, transposed)
        operand = transposed if is_wide else packed
        _compute_gram_matrix(backend, operand, (size, size, depth), GRAM_OFFSET, matrix, factor)
        _compute_gram_matrix(backend, factor, (size, size, size), SQUARE_OFFSET, matrix, factor)
        left, right = (factor, packed) if is_wide else (transposed, factor)
        multiply_matrices(backend, left, right, (height, width, size), FRACTION - 1, False, matrix)


@helper_kernel
def _update_masters(
    ratios: Matrix,
    old_masters: Int32Array,
    new_masters: Int32Array,
    words: Int32Array,
    codes: Bytes,
    coefficients: Coefficients,
    differences: Bytes,
) -> None:
    """All arrays are two-dimensional."""
    row_count, column_count = old_masters.shape
    size_factor = _compute_integer_root(max(row_count, column_count) << 16)
    multiplier = coefficients.step_multiplier * size_factor >> 12
    for row in range(row_count):
        for column in range(column_count):
            old = old_masters[row, column]
            bounds = _get_bounds(codes[row, column], coefficients.master_limit)
            change = _round_shift(ratios[row, column] * multiplier, coefficients.step_shift)
            change = 0 if _is_blocked(old, words[row, column], bounds) else change
            decay = _round_shift(old, DECAY_OPERAND_SHIFT) * coefficients.decay_multiplier
            new = old - _round_shift(decay, coefficients.decay_shift) - change
            new_masters[row, column] = new = max(bounds[0], min(new, bounds[1]))
            shift = coefficients.compute_shift
            differences[row, column] = _round_shift(new, shift) - _round_shift(old, shift)


@compile_kernel(
    f"UniTuple(i8, 3)(i8, UniTuple(i8, 7), UniTuple(i8, 2), UniTuple(i8, {_FIELD_COUNT}))"
)
def update_tile(
    backend: int, addresses: Any, shape: tuple[int, int], fields: Any
) -> tuple[int, int, int]:
    """Update a chunk. addresses, the fields of Coefficients and the result are as in adamw.py."""
    coefficients, count = Coefficients(*fields), shape[0] * shape[1]
    totals = carray(_to_pointer(addresses[0]), count, np.int64)
    old_masters = carray(_to_pointer(addresses[1]), count, np.int32)
    old_words = carray(_to_pointer(addresses[2]), count, np.int32)
    masters = carray(_to_pointer(addresses[3]), count, np.int32)
    words = carray(_to_pointer(addresses[4]), count, np.int32)
    directions = carray(_allocate_directions(), count)
    scratch_address = get_address(directions, 0)  # free once the directions are normalized
    codes = carray(_to_pointer(addresses[5] or get_address(_allocate_bytes(), 0)), count, np.uint8)
    if not addresses[5]:
        codes.fill(0)
    differences = carray(_to_pointer(addresses[6] or scratch_address), shape, np.uint8)
    matrix = carray(_allocate_matrix(), (MAX_SIZE, MAX_SIZE))

    magnitudes = _update_momenta(
        totals, old_masters, old_words, words, codes, coefficients, directions
    )
    shift = _count_excess_bits(magnitudes, _NORM_OPERAND_BITS)
    _normalize_directions(directions.reshape(shape), shift, matrix)
    buffers = carray(_to_pointer(scratch_address), (3, *PACKED_SHAPE), np.int32)
    orthogonalize_matrix(backend, matrix, shape[0], shape[1], buffers)
    _update_masters(
        matrix,
        old_masters.reshape(shape),
        masters.reshape(shape),
        words.reshape(shape),
        codes.reshape(shape),
        coefficients,
        differences,
    )
    constrained_count = checksum = 0
    for index in range(count):
        constrained_count += abs(masters[index]) == coefficients.master_limit
        checksum += masters[index] + words[index]
    return 0, constrained_count, checksum & 0xFFFFFFFF
