"""The AdamW update of a vector of values in 32-bit lanes, as optimizer.md specifies it.

The moments of a value share one word. Its high half is the second moment as a small floating-point
code, and its low half is the first moment in units of the same exponent. So the update needs no
division, no square root and no random number for each value.
"""

from typing import Any

from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from exactring.kernels.ir.lanes import (
    LANE_COUNT,
    Lanes,
    broadcast_scalar,
    build_prefix_mask,
    load_masked_lanes,
)
from exactring.numerics.optimizers.coefficients import (
    DECAY_OPERAND_SHIFT,
    DITHER_BITS,
    RATIO_FRACTION,
    Coefficients,
)
from exactring.numerics.optimizers.monotonic import (
    ABOVE_RAMP,
    MIN_RAMP_MASTER,
    NON_NEGATIVE,
    NON_POSITIVE,
)
from exactring.numerics.optimizers.schedule import SECOND_MOMENT_SHIFT

COEFFICIENT_COUNT = len(Coefficients._fields)
# Four independent registers hide the latency of the dependency chain (journal/optimizer-kernel.md).
STREAMING_LANE_COUNT = 64
# A step changes a master by less than 2**30, so up to this master_limit the sum cannot wrap.
MAX_STREAMING_MASTER_LIMIT = 1 << 30

_MANTISSA_BITS = 10
_MANTISSA_MASK = (1 << _MANTISSA_BITS) - 1
# Exponent e stands for a root of 2**(e + 1) gradient units, so epsilon is 2 units.
# Relative to that root, a gradient has _SCALED_FRACTION fraction bits and stays below 2**15.
_SCALED_FRACTION = 10
_SCALED_BITS = 15
# Minimax quadratic of 2**30 / sqrt(1 + mantissa / 1024), with a relative error of at most 0.35%.
_INVERSE_ROOT_POLYNOMIAL = (1_070_290_000, 456_020, 151)
_INVERSE_ROOT_FRACTION = 14


class _VectorCoefficients:
    """Broadcasts the fields of Coefficients on request."""

    def __init__(self, builder: Any, scalars: Any, lane_count: int) -> None:
        self._builder, self._lane_count = builder, lane_count
        fields = cgutils.unpack_tuple(builder, scalars)
        self._scalars = dict(zip(Coefficients._fields, fields, strict=True))

    def get_lanes(self, name: str, bit_count: int = 32) -> Lanes:
        return broadcast_scalar(self._builder, self._scalars[name], bit_count, self._lane_count)


def _round_shift(values: Lanes, shift: Lanes) -> Lanes:
    return (values + (shift.broadcast(1) << shift).shift_right_unsigned(1)) >> shift


def _scale_total(total: Lanes, coefficients: _VectorCoefficients) -> tuple[Lanes, Lanes]:
    """Return the 32-bit gradient, and the mask of totals past the limit, which count as zero."""
    limit = coefficients.get_lanes("total_limit", 64)
    is_overflow = (total + limit).compare_unsigned(">", limit + limit)
    gradient = _round_shift(total, coefficients.get_lanes("total_right_shift", 64))
    gradient = gradient.take_low_halves() << coefficients.get_lanes("total_left_shift")
    return is_overflow.select(gradient.broadcast(0), gradient), is_overflow


def _copy_sign(magnitude: Lanes, signed: Lanes) -> Lanes:
    return signed.compare("<", 0).select(-magnitude, magnitude)


def _update_moments(
    moments: Lanes, gradient: Lanes, dither: Lanes, min_code: Lanes, momentum_shift: Lanes
) -> tuple[Lanes, Lanes]:
    """Return the new first moment and the new code of the second moment."""
    old_exponent = moments.shift_right_unsigned(17 + _MANTISSA_BITS)
    is_odd = moments.shift_right_unsigned(16 + _MANTISSA_BITS) & 1
    mantissa = moments.shift_right_unsigned(16) & _MANTISSA_MASK | 1 << _MANTISSA_BITS

    magnitude = abs(gradient)
    excess = (magnitude >> (_SCALED_BITS - _SCALED_FRACTION + 1)).normalize() >> 23
    exponent = old_exponent.take_maximum(excess + 1)
    growth = exponent - old_exponent
    shift = exponent - (_SCALED_FRACTION - 1)
    right_shift = shift.take_maximum(0)
    scaled = magnitude << (right_shift - shift) >> right_shift

    second = mantissa << (is_odd + (2 * _SCALED_FRACTION - _MANTISSA_BITS)) >> growth >> growth
    second += (scaled * scaled - second) >> SECOND_MOMENT_SHIFT
    code = (second.normalize() + dither) >> DITHER_BITS
    code = (code + ((exponent - _SCALED_FRACTION) << (_MANTISSA_BITS + 1))).take_maximum(min_code)

    first = moments << 16 >> 16 >> growth
    first = (first << momentum_shift) - first
    first += _copy_sign(scaled, gradient) << (RATIO_FRACTION - _SCALED_FRACTION)
    # Truncation toward zero: rounding to nearest stalls above zero, and inactive weights drift.
    shift = (code >> (_MANTISSA_BITS + 1)) - exponent + momentum_shift
    return _copy_sign(abs(first) >> shift, first), code


def _update_master(
    master: Lanes, first: Lanes, code: Lanes, coefficients: _VectorCoefficients, can_wrap: bool
) -> Lanes:
    """Return the new master weight, within the weight constraint."""
    mantissa = code & _MANTISSA_MASK
    constant, linear, quadratic = _INVERSE_ROOT_POLYNOMIAL
    inverse_root = constant - mantissa * (linear - mantissa * quadratic)
    ratio = first * (inverse_root >> (30 - _INVERSE_ROOT_FRACTION)) >> _INVERSE_ROOT_FRACTION
    is_odd = (code & 1 << _MANTISSA_BITS).compare("!=", 0)
    multiplier = is_odd.select(
        coefficients.get_lanes("odd_step_multiplier"), coefficients.get_lanes("step_multiplier")
    )
    change = _round_shift(ratio * multiplier, coefficients.get_lanes("step_shift"))

    # Only a bias can wrap in this rounding, and its decay_multiplier is zero.
    decay = _round_shift(master, master.broadcast(DECAY_OPERAND_SHIFT))
    decay *= coefficients.get_lanes("decay_multiplier")
    master -= _round_shift(decay, coefficients.get_lanes("decay_shift"))
    limit = coefficients.get_lanes("master_limit")
    master = master.subtract_saturating(change) if can_wrap else master - change
    return master.take_minimum(limit).take_maximum(-limit)


def _apply_bounds(master: Lanes, base: Any, address: Any, mask: Lanes) -> Lanes:
    """Clamp master by the bound codes at address, unless their array's base is 0."""
    builder = master.builder
    result = cgutils.alloca_once_value(builder, master.value)
    with builder.if_then(cgutils.is_not_null(builder, base)):
        codes = load_masked_lanes(address, 8, mask).resize(32)
        for bit, take_bound, bound in (
            (NON_NEGATIVE, Lanes.take_maximum, 0),
            (NON_POSITIVE, Lanes.take_minimum, 0),
            (ABOVE_RAMP, Lanes.take_maximum, MIN_RAMP_MASTER),
        ):
            master = (codes & bit).compare("!=", 0).select(take_bound(master, bound), master)
        builder.store(master.value, result)
    return Lanes(builder, builder.load(result))


def _build_update(is_streaming: bool) -> Any:
    lane_count = STREAMING_LANE_COUNT if is_streaming else LANE_COUNT

    def define(
        typing_context: Any, addresses: Any, index: Any, value_count: Any, coefficients: Any
    ) -> Any:
        """Update at most value_count values from index on.

        Return (overflow count, constrained count, sum of the new state's words modulo 2**32).

        addresses locates seven arrays: int64 totals, old masters, old moments, new masters, new
        moments, bound codes, and the differences of int8 compute values. Address 0 omits either
        of the last two.
        """

        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            bases, index = cgutils.unpack_tuple(builder, arguments[0]), arguments[1]
            totals, old_masters, old_moments, new_masters, new_moments, bounds, differences = (
                builder.add(base, builder.mul(index, index.type(item_size)))
                for base, item_size in zip(bases, (8, 4, 4, 4, 4, 1, 1), strict=True)
            )
            mask = build_prefix_mask(builder, arguments[2], lane_count)
            coefficients = _VectorCoefficients(builder, arguments[3], lane_count)

            gradient, is_overflow = _scale_total(load_masked_lanes(totals, 64, mask), coefficients)
            moments = load_masked_lanes(old_moments, 32, mask)
            fields = map(coefficients.get_lanes, ("dither", "min_code", "momentum_shift"))
            first, code = _update_moments(moments, gradient, *fields)
            old_master = load_masked_lanes(old_masters, 32, mask)
            master = _update_master(
                old_master, first, code, coefficients, can_wrap=not is_streaming
            )
            master = _apply_bounds(master, bases[-2], bounds, mask)
            is_constrained = abs(master).compare("==", coefficients.get_lanes("master_limit"))
            moments = code << 16 | first & 0xFFFF
            for lanes, address in (master, new_masters), (moments, new_moments):
                if is_streaming:
                    lanes.store_streaming(address)
                else:
                    lanes.store_masked(address, mask)
            with builder.if_then(cgutils.is_not_null(builder, bases[-1])):
                shift = coefficients.get_lanes("compute_shift")
                difference = _round_shift(master, shift) - _round_shift(old_master, shift)
                difference.resize(8).store_masked(differences, mask)
            counts = [is_overflow.count_set_lanes(), is_constrained.count_set_lanes()]
            counts.append(builder.zext(mask.select(master + moments, 0).reduce("add"), index.type))
            return context.make_tuple(builder, signature.return_type, counts)

        address_type = types.UniTuple(types.int64, 7)
        coefficient_type = types.UniTuple(types.int64, COEFFICIENT_COUNT)
        count_type = types.UniTuple(types.int64, 3)
        return count_type(address_type, types.int64, types.int64, coefficient_type), generate

    return intrinsic(define)


update_vector = _build_update(is_streaming=False)
# For whole vectors within MAX_STREAMING_MASTER_LIMIT, whose new state is 64-byte aligned.
update_vector_streaming = _build_update(is_streaming=True)
