"""Helpers for Numba intrinsics: functions that emit LLVM IR at their call sites."""

import functools
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple, TypeAlias

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

Value: TypeAlias = Any  # an LLVM value

INT8, INT16, INT32, INT64 = (ir.IntType(bit_count) for bit_count in (8, 16, 32, 64))


class CallSite(NamedTuple):
    """What an intrinsic needs to emit its code."""

    context: Any
    builder: Any
    argument_types: tuple[Any, ...]

    def get_pointer(self, array: Value, index: Value) -> Value:
        """Return the pointer to array[index], where both are the call's first two arguments.

        array may be a pointer. index is a tuple or a flat index. It is not checked or wrapped.
        """
        array_type, index_type = self.argument_types[:2]
        if isinstance(array_type, types.CPointer):
            return self.builder.gep(array, [index])
        fields = self.context.make_array(array_type)(self.context, self.builder, array)
        if not isinstance(index_type, types.BaseTuple):
            if array_type.layout != "C":
                raise TypeError(f"a flat index needs a contiguous array, not {array_type}")
            flat_index = self.context.cast(self.builder, index, index_type, types.int64)
            return self.builder.gep(fields.data, [flat_index])
        indices = cgutils.unpack_tuple(self.builder, index)
        if len(indices) != array_type.ndim:
            raise TypeError(f"{len(indices)} indices for an array with ndim={array_type.ndim}")
        return cgutils.get_item_pointer(self.context, self.builder, array_type, fields, indices)


def define_intrinsic(result_type: Any) -> Callable[[Callable[..., Value]], Callable[..., Any]]:
    """Turn emit(site, *arguments) into a function that kernels call as emit(*arguments)."""

    def decorate(emit: Callable[..., Value]) -> Callable[..., Any]:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Value:
            result = emit(CallSite(context, builder, signature.args), *arguments)
            return context.get_dummy_value() if result is None else result

        @functools.wraps(emit)
        def resolve_signature(_typing_context: Any, *argument_types: Any) -> Any:
            return result_type(*argument_types), generate_code

        function: Callable[..., Any] = intrinsic(resolve_signature)
        return function

    return decorate


def to_pointer(builder: Any, address: Any, value_type: Any) -> Any:
    """Return an integer address, or a pointer, as a pointer to value_type."""
    convert = builder.inttoptr if isinstance(address.type, ir.IntType) else builder.bitcast
    return convert(address, value_type.as_pointer())


def call_llvm(builder: Any, name: str, return_type: Any, *operands: Any) -> Any:
    function_type = ir.FunctionType(return_type, [operand.type for operand in operands])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, operands)


def emit_resize(builder: Any, value: Value, target: Any, is_signed: bool = False) -> Value:
    """Truncate or extend an integer, or each lane of a vector, to the type target."""
    source_width, target_width = (getattr(t, "element", t).width for t in (value.type, target))
    if source_width >= target_width:
        return builder.trunc(value, target)
    return builder.sext(value, target) if is_signed else builder.zext(value, target)


def emit_shuffle(builder: Any, first: Value, second: Value, indices: Iterable[int]) -> Value:
    """Return the lanes at indices of the concatenation of first and second."""
    mask = list(indices)
    return builder.shuffle_vector(first, second, ir.VectorType(INT32, len(mask))(mask))


def emit_broadcast(builder: Any, value: Value, vector_type: Any) -> Value:
    """Return the signed value in every lane of vector_type; a vector is returned as it is."""
    if isinstance(value.type, ir.VectorType):
        return value
    element = emit_resize(builder, value, vector_type.element, is_signed=True)
    vector = builder.insert_element(vector_type(None), element, INT32(0))
    return emit_shuffle(builder, vector, vector, [0] * vector_type.count)
