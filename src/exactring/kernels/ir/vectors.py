"""The Numba type of ir.lanes.Lanes, so that ordinary kernel code can compute on vectors.

Numba widens scalar arithmetic to int64, and LLVM's loop vectorizer does not always undo that.
With this type, per-value work is vectorized by construction. The operators are those of Lanes:
they wrap modulo the lane width, and a scalar operand is broadcast. An index into an array or a
pointer is an integer or a tuple, and no bound is checked.
"""

import functools
import operator
from collections.abc import Callable, Iterator
from typing import Any, TypeAlias

from numba import types
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable

from exactring.kernels.instruction_sets import INSTRUCTION_SETS
from exactring.kernels.ir.intrinsics import INT64, CallSite, Value
from exactring.kernels.ir.lanes import (
    LANE_COUNT,
    Lanes,
    broadcast_scalar,
    build_constant,
    get_vector_type,
    load_vector,
    transpose_lanes,
)

Vector: TypeAlias = Any  # exists only inside kernels

_BYTE_COUNT = 4 * LANE_COUNT


class VectorType(types.Type):  # type: ignore[misc]
    def __init__(self, bit_count: int, lane_count: int) -> None:
        self.bit_count, self.lane_count = bit_count, lane_count
        super().__init__(f"vector({bit_count}, {lane_count})")


@register_model(VectorType)
class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, vector: VectorType) -> None:
        super().__init__(manager, vector, get_vector_type(vector.bit_count, vector.lane_count))


_INT32_LANES = VectorType(32, LANE_COUNT)


def _get_first_type(first: Any, *_others: Any) -> Any:
    return first


def _generate_call(emit: Callable[..., Any], *call: Any) -> Value:
    context, builder, signature, values = call
    # This attribute keeps LLVM from splitting 512-bit vectors on Intel cores.
    set.add(builder.function.attributes, '"min-legal-vector-width"="512"')
    arguments = [
        Lanes(builder, value) if isinstance(value_type, VectorType) else value
        for value_type, value in zip(signature.args, values, strict=True)
    ]
    result = emit(CallSite(context, builder, signature.args), *arguments)
    if result is None:
        return context.get_dummy_value()
    return result.value if isinstance(result, Lanes) else result


def define_vector_function(
    result_type: Any = _get_first_type,
) -> Callable[[Callable[..., Any]], Callable[..., Any]]:
    """Turn emit(site, *arguments) into a function that kernels call as emit(*arguments).

    emit receives and returns vectors as Lanes, and receives integers as int64. result_type is a
    Numba type or a function of the argument types; by default it is the first argument's type.
    """

    def decorate(emit: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(emit)
        def resolve_signature(_typing_context: Any, *arguments: Any) -> Any:
            result = result_type if isinstance(result_type, types.Type) else result_type(*arguments)
            parameters = (types.int64 if isinstance(t, types.Integer) else t for t in arguments)
            return result(*parameters), functools.partial(_generate_call, emit)

        function: Callable[..., Any] = intrinsic(resolve_signature)
        return function

    return decorate


def _register_operator(function: Callable[..., Any]) -> None:
    def resolve_type(left: Any, right: Any) -> Any:
        is_vector = isinstance(left, VectorType)
        return left if is_vector and isinstance(right, VectorType | types.Integer) else None

    type_callable(function)(lambda _context: resolve_type)
    generate_code = functools.partial(_generate_call, lambda _site, *operands: function(*operands))
    lower_builtin(function, VectorType, types.Any)(generate_code)


for _name in ("add", "sub", "mul", "and", "or", "xor", "lshift", "rshift"):
    _register_operator(getattr(operator, f"__{_name}__"))
    _register_operator(getattr(operator, f"__i{_name}__"))


@define_vector_function(_INT32_LANES)
def broadcast_lanes(site: CallSite, value: Value) -> Lanes:
    return broadcast_scalar(site.builder, value, 32, LANE_COUNT)


@define_vector_function(_INT32_LANES)
def get_lane_indices(site: CallSite) -> Lanes:
    return build_constant(site.builder, range(LANE_COUNT))


def emit_load(site: CallSite, array: Value, index: Value, lane_count: int) -> Lanes:
    """Load lane_count elements from array[index] on, where both are the call's first arguments."""
    bit_count = site.argument_types[0].dtype.bitwidth
    return load_vector(site.builder, site.get_pointer(array, index), lane_count, bit_count)


@define_vector_function(_INT32_LANES)
def load_lanes(site: CallSite, array: Value, index: Value) -> Lanes:
    """Load LANE_COUNT consecutive elements and extend them to int32."""
    return emit_load(site, array, index, LANE_COUNT).resize(32, site.argument_types[0].dtype.signed)


@define_vector_function(types.void)
def store_lanes(site: CallSite, array: Value, index: Value, lanes: Lanes) -> None:
    """Store lanes as consecutive elements, truncated to the element type."""
    lanes.resize(site.argument_types[0].dtype.bitwidth).store(site.get_pointer(array, index))


@define_vector_function(types.void)
def store_wide_lanes(
    site: CallSite, sums: Value, index: Value, lanes: Lanes, shift: Value, offset: Value, add: Value
) -> None:
    """Store (lanes << shift) + offset to the int64 array sums; if add is true, add it instead."""
    builder, pointer = site.builder, site.get_pointer(sums, index)
    values = (lanes.resize(64) << shift) + offset
    with builder.if_else(add) as (when_adding, when_overwriting):
        with when_adding:
            (load_vector(builder, pointer, lanes.lane_count, 64) + values).store(pointer)
        with when_overwriting:
            values.store(pointer)


@define_vector_function()
def shift_right_logical(site: CallSite, lanes: Lanes, shift: Value) -> Lanes:
    return lanes.shift_right_unsigned(shift)


@define_vector_function()
def take_minimum(site: CallSite, lanes: Lanes, other: Value) -> Lanes:
    return lanes.take_minimum(other)


@define_vector_function()
def take_maximum(site: CallSite, lanes: Lanes, other: Value) -> Lanes:
    return lanes.take_maximum(other)


@define_vector_function()
def take_magnitude(site: CallSite, lanes: Lanes) -> Lanes:
    return abs(lanes)


@define_vector_function()
def count_lane_bits(site: CallSite, lanes: Lanes) -> Lanes:
    return lanes.count_bits()


@define_vector_function()
def keep_where_below(site: CallSite, lanes: Lanes, keys: Lanes, limit: Value) -> Lanes:
    """Return lanes where keys < limit as unsigned numbers, and 0 elsewhere."""
    return keys.compare_unsigned("<", limit).select(lanes, 0)


@define_vector_function()
def scale_lanes(site: CallSite, lanes: Lanes, factor: Value, shift: Value) -> Lanes:
    """Return lanes * factor / 2**shift, rounded half up, for an int32 factor and shift >= 1."""
    half = site.builder.shl(INT64(1), site.builder.sub(shift, INT64(1)))
    products: Lanes = lanes.resize(64) * lanes.broadcast(factor) + half
    scaled: Lanes = products >> shift
    return scaled.resize(32)


@define_vector_function()
def add_bytes(site: CallSite, lanes: Lanes, other: Lanes) -> Lanes:
    """Add the bytes of both operands modulo 256, with no carry between bytes."""
    return (lanes.reinterpret(8) + other.reinterpret(8)).reinterpret(lanes.bit_count)


@define_vector_function(_INT32_LANES)
def load_quad_sums(site: CallSite, array: Value, index: Value) -> Lanes:
    """Return lanes whose total is that of the 4 * LANE_COUNT elements from array[index] on."""
    builder, element_type, vnni = site.builder, site.argument_types[0].dtype, INSTRUCTION_SETS[0]
    values = emit_load(site, array, index, _BYTE_COUNT)
    if values.bit_count == 8 and vnni.is_supported():
        pair = values.broadcast(1), values
        operands = [vnni.emit_operand(builder, v.reinterpret(32).value, False) for v in pair]
        operands = operands if element_type.signed else operands[::-1]
        return Lanes(
            builder, vnni.emit_step(builder, get_vector_type(32, LANE_COUNT)(None), *operands)
        )
    parts = (
        values.shuffle(values, range(start, start + LANE_COUNT)).resize(32, element_type.signed)
        for start in range(0, _BYTE_COUNT, LANE_COUNT)
    )
    return functools.reduce(operator.add, parts)


@define_vector_function(types.int64)
def find_nonzero_bytes(site: CallSite, array: Value, index: Value) -> Value:
    """Return a mask whose bit i is set if byte i of the 64 from array[index] on is not zero."""
    return emit_load(site, array, index, _BYTE_COUNT).compare("!=", 0).to_bits()


@define_vector_function(types.int64)
def count_trailing_zeros(site: CallSite, mask: Value) -> Value:
    return site.builder.cttz(mask, site.context.get_constant(types.boolean, False))


@define_vector_function(types.int64)
def count_ones(site: CallSite, mask: Value) -> Value:
    return site.builder.ctpop(mask)


@define_vector_function(types.int32)
def sum_lanes(site: CallSite, lanes: Lanes) -> Value:
    return lanes.reduce("add")


@define_vector_function(types.int32)
def find_largest_lane(site: CallSite, lanes: Lanes) -> Value:
    return lanes.reduce("smax")


def emit_transposed_rows(builder: Any, *matrices: Value) -> Iterator[tuple[Value, Lanes]]:
    """Yield the address and the lanes of each row of the target."""
    target, target_stride, source, source_stride = matrices

    def locate_row(base: Value, stride: Value, row: int) -> Value:
        return builder.add(base, builder.mul(stride, INT64(row)))

    addresses = (locate_row(source, source_stride, row) for row in range(LANE_COUNT))
    rows = [load_vector(builder, address, LANE_COUNT) for address in addresses]
    for row, lanes in enumerate(transpose_lanes(rows)):
        yield locate_row(target, target_stride, row), lanes


@define_vector_function(types.void)
def transpose_words(
    site: CallSite, target: Value, target_stride: Value, source: Value, source_stride: Value
) -> None:
    """Transpose 16 x 16 int32 from address source to address target. Strides are in bytes."""
    matrices = target, target_stride, source, source_stride
    for address, lanes in emit_transposed_rows(site.builder, *matrices):
        lanes.store(address)


@define_vector_function(types.void)
def add_transposed_bytes(
    site: CallSite, target: Value, target_stride: Value, source: Value, source_stride: Value
) -> None:
    """Like transpose_words, but add to target as add_bytes does."""
    matrices = target, target_stride, source, source_stride
    for address, lanes in emit_transposed_rows(site.builder, *matrices):
        (load_vector(site.builder, address, _BYTE_COUNT, 8) + lanes.reinterpret(8)).store(address)
