"""Numba intrinsics on a block: 64 integers in one generic LLVM vector.

LLVM lowers the vectors to whatever the processor has. Nothing here checks bounds. Memory is
reached through raw pointers, because passing arrays costs reference counting in the inner loops.
"""

# mypy: disallow-untyped-decorators=False

from collections.abc import Callable, Iterator
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, register_model

from exactring.kernels.instruction_sets import has_features
from exactring.kernels.intrinsics import (
    INT8,
    INT64,
    call_llvm,
    emit_broadcast,
    emit_resize,
    emit_shuffle,
)

BLOCK_SIZE = 64
PLANE_BYTES = BLOCK_SIZE // 8
CHECKSUM_LANE_COUNT = 8
# Without these instructions, a scalar loop over a mask is faster than LLVM's lowering.
HAS_COMPRESS = has_features("avx512vbmi2")

Block = Any
Pointer = Any

_BYTES = ir.VectorType(INT8, BLOCK_SIZE)
_WORDS = ir.VectorType(INT64, PLANE_BYTES)
_MASK = ir.VectorType(ir.IntType(1), BLOCK_SIZE)


class _VectorType(types.Type):  # type: ignore[misc]
    def __init__(self, bit_width: int, lane_count: int = BLOCK_SIZE) -> None:
        self.bit_width, self.lane_count = bit_width, lane_count
        super().__init__(f"ring_vector({bit_width}, {lane_count})")


class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, vector: _VectorType) -> None:
        lane_type = ir.IntType(vector.bit_width)
        super().__init__(manager, vector, ir.VectorType(lane_type, vector.lane_count))


register_model(_VectorType)(_VectorModel)
_LANES = _VectorType(64, CHECKSUM_LANE_COUNT)


def _define(return_type: Any, emit: Callable[..., Any], *argument_types: Any) -> tuple[Any, Any]:
    """Build an intrinsic whose emit(builder, result type, *values) sees arrays as pointers."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        # The vector width attribute keeps LLVM from splitting 512-bit vectors on Intel cores.
        set.add(builder.function.attributes, '"min-legal-vector-width"="512"')
        values = [
            context.make_array(kind)(context, builder, value).data
            if isinstance(kind, types.Array)
            else value
            for kind, value in zip(signature.args, arguments, strict=True)
        ]
        result = emit(builder, context.get_value_type(signature.return_type), *values)
        return context.get_dummy_value() if signature.return_type is types.void else result

    parameters = [types.int64 if isinstance(t, types.Integer) else t for t in argument_types]
    return return_type(*parameters), generate


def _offset_pointer(builder: Any, pointer: Any, offset: Any, pointee: Any) -> Any:
    return builder.bitcast(builder.gep(pointer, [offset]), pointee.as_pointer())


def _fill(vector_type: Any, value: int) -> Any:
    return ir.Constant(vector_type, [value] * vector_type.count)


@intrinsic
def get_pointer(_: Any, array: Any) -> Any:
    """Return the data pointer of array, which the caller must keep alive."""
    return _define(types.CPointer(array.dtype), lambda _, __, pointer: pointer, array)


@intrinsic
def advance_pointer(_: Any, pointer: Any, count: Any) -> Any:
    return _define(pointer, lambda builder, _, base, n: builder.gep(base, [n]), pointer, count)


@intrinsic
def allocate_block(_: Any, like: Any) -> Any:
    """Return a pointer like the given one to three zeroed blocks in the caller's frame."""

    def emit(builder: Any, result: Any, _: Any) -> Any:
        vector_type = ir.VectorType(ir.IntType(like.dtype.bitwidth), 3 * BLOCK_SIZE)
        return builder.bitcast(cgutils.alloca_once_value(builder, _fill(vector_type, 0)), result)

    return _define(like, emit, like)


@intrinsic
def load_word(_: Any, pointer: Any, offset: Any) -> Any:
    def emit(builder: Any, _: Any, pointer: Any, offset: Any) -> Any:
        return builder.load(_offset_pointer(builder, pointer, offset, INT64), align=1)

    return _define(types.int64, emit, pointer, offset)


@intrinsic
def store_word(_: Any, pointer: Any, offset: Any, word: Any) -> Any:
    def emit(builder: Any, _: Any, pointer: Any, offset: Any, word: Any) -> None:
        builder.store(word, _offset_pointer(builder, pointer, offset, INT64), align=1)

    return _define(types.void, emit, pointer, offset, word)


@intrinsic
def count_ones(_: Any, word: Any) -> Any:
    return _define(types.int64, lambda builder, _, word: builder.ctpop(word), word)


@intrinsic
def find_lowest_one(_: Any, word: Any) -> Any:
    return _define(types.int64, lambda builder, _, w: builder.cttz(w, cgutils.false_bit), word)


@intrinsic
def clear_lowest_one(_: Any, word: Any) -> Any:
    """Numba's own word & (word - 1) is undefined for the most negative word."""
    return _define(types.int64, lambda b, _, word: b.and_(word, b.sub(word, INT64(1))), word)


@intrinsic
def load_block(_: Any, pointer: Any, offset: Any) -> Any:
    def emit(builder: Any, result: Any, pointer: Any, offset: Any) -> Any:
        return builder.load(_offset_pointer(builder, pointer, offset, result), align=1)

    return _define(_VectorType(pointer.dtype.bitwidth), emit, pointer, offset)


@intrinsic
def store_block(_: Any, pointer: Any, offset: Any, block: Any) -> Any:
    """Store block, truncated to the elements of pointer."""
    stored_type = ir.VectorType(ir.IntType(pointer.dtype.bitwidth), BLOCK_SIZE)

    def emit(builder: Any, _: Any, pointer: Any, offset: Any, block: Any) -> None:
        stored = emit_resize(builder, block, stored_type)
        builder.store(stored, _offset_pointer(builder, pointer, offset, stored_type), align=1)

    return _define(types.void, emit, pointer, offset, block)


@intrinsic
def narrow_block(_: Any, block: Any) -> Any:
    """Truncate the lanes of block to at most 32 bits."""
    narrow = _VectorType(min(32, block.bit_width))
    return _define(
        narrow, lambda builder, result, block: emit_resize(builder, block, result), block
    )


@intrinsic
def widen_block(_: Any, block: Any, like: Any) -> Any:
    """Zero-extend the lanes of block to those of like."""
    return _define(like, lambda b, result, block, _: emit_resize(b, block, result), block, like)


@intrinsic
def find_nonzero_lanes(_: Any, block: Any) -> Any:
    def emit(builder: Any, _: Any, block: Any) -> Any:
        return builder.bitcast(builder.icmp_unsigned("!=", block, _fill(block.type, 0)), INT64)

    return _define(types.int64, emit, block)


def _split_mask(builder: Any, block_type: Any, mask: Any) -> Iterator[tuple[range, Any, Any]]:
    """For each 512-bit part of a block, yield its lanes, their flags and the earlier count."""
    lane_count = 512 // block_type.element.width
    for start in range(0, BLOCK_SIZE, lane_count):
        bits = builder.trunc(builder.lshr(mask, INT64(start)), ir.IntType(lane_count))
        flags = builder.bitcast(bits, ir.VectorType(ir.IntType(1), lane_count))
        earlier_count = builder.ctpop(builder.and_(mask, INT64((1 << start) - 1)))
        yield range(start, start + lane_count), flags, earlier_count


def _call_avx512(builder: Any, operation: str, vector: Any, flags: Any) -> Any:
    name = f"llvm.x86.avx512.mask.{operation}.v{vector.type.count}i{vector.type.element.width}"
    return call_llvm(builder, name, vector.type, vector, _fill(vector.type, 0), flags)


@intrinsic
def store_compressed(_: Any, pointer: Any, block: Any, mask: Any) -> Any:
    """Store the lanes in mask consecutively, within 64 elements. Needs HAS_COMPRESS."""

    def emit(builder: Any, _: Any, pointer: Any, block: Any, mask: Any) -> None:
        for lanes, flags, offset in _split_mask(builder, block.type, mask):
            part = _call_avx512(
                builder, "compress", emit_shuffle(builder, block, block, lanes), flags
            )
            builder.store(part, _offset_pointer(builder, pointer, offset, part.type), align=1)

    return _define(types.void, emit, pointer, block, mask)


@intrinsic
def add_expanded(_: Any, target: Any, source: Any, mask: Any) -> Any:
    """Add consecutive elements of source to the lanes of target in mask. Needs HAS_COMPRESS."""
    lane_type = ir.IntType(target.dtype.bitwidth)

    def emit(builder: Any, _: Any, target: Any, source: Any, mask: Any) -> None:
        block_type = ir.VectorType(lane_type, BLOCK_SIZE)
        for lanes, flags, offset in _split_mask(builder, block_type, mask):
            part_type = ir.VectorType(lane_type, len(lanes))
            part = builder.load(_offset_pointer(builder, source, offset, part_type), align=1)
            address = _offset_pointer(builder, target, INT64(lanes.start), part_type)
            total = builder.add(
                builder.load(address, align=1), _call_avx512(builder, "expand", part, flags)
            )
            builder.store(total, address, align=1)

    return _define(types.void, emit, target, source, mask)


@intrinsic
def add_blocks(_: Any, left: Any, right: Any) -> Any:
    """Add with wraparound. right is sign-extended to the lanes of left."""

    def emit(builder: Any, result: Any, left: Any, right: Any) -> Any:
        return builder.add(left, emit_resize(builder, right, result, is_signed=True))

    return _define(left, emit, left, right)


@intrinsic
def encode_zigzag(_: Any, block: Any) -> Any:
    """Map 0, -1, 1, -2, ... to 0, 1, 2, 3, ..."""

    def emit(builder: Any, result: Any, block: Any) -> Any:
        signs = builder.ashr(block, _fill(result, result.element.width - 1))
        return builder.xor(builder.add(block, block), signs)

    return _define(block, emit, block)


@intrinsic
def decode_zigzag(_: Any, block: Any) -> Any:
    def emit(builder: Any, result: Any, block: Any) -> Any:
        one = _fill(result, 1)
        signs = builder.sub(_fill(result, 0), builder.and_(block, one))
        return builder.xor(builder.lshr(block, one), signs)

    return _define(block, emit, block)


@intrinsic
def measure_bit_width(_: Any, block: Any) -> Any:
    """Return the bit length of the largest unsigned lane."""

    def emit(builder: Any, _: Any, block: Any) -> Any:
        lane_type = block.type.element
        name = f"llvm.vector.reduce.or.v{BLOCK_SIZE}i{lane_type.width}"
        union = emit_resize(builder, call_llvm(builder, name, lane_type, block), INT64)
        return builder.sub(INT64(64), builder.ctlz(union, cgutils.false_bit))

    return _define(types.int64, emit, block)


@intrinsic
def drop_low_byte(_: Any, block: Any) -> Any:
    def emit(builder: Any, result: Any, block: Any) -> Any:
        return builder.lshr(block, _fill(result, 8))

    return _define(block, emit, block)


@intrinsic
def append_low_byte(_: Any, block: Any, low_bytes: Any) -> Any:
    def emit(builder: Any, result: Any, block: Any, low_bytes: Any) -> Any:
        return builder.or_(builder.shl(block, _fill(result, 8)), builder.zext(low_bytes, result))

    return _define(block, emit, block, low_bytes)


@intrinsic
def store_bit_planes(_: Any, packed: Any, offset: Any, block: Any) -> Any:
    """Store bits 0 to 7 of every lane as eight masks. Storing all eight avoids a branch."""

    def emit(builder: Any, _: Any, pointer: Any, offset: Any, block: Any) -> None:
        words = builder.bitcast(emit_resize(builder, block, _BYTES), _WORDS)
        for bit in range(8):
            shifted = builder.bitcast(builder.shl(words, _fill(_WORDS, 7 - bit)), _BYTES)
            plane = builder.bitcast(builder.icmp_signed("<", shifted, _fill(_BYTES, 0)), INT64)
            position = builder.add(offset, INT64(bit * PLANE_BYTES))
            builder.store(plane, _offset_pointer(builder, pointer, position, INT64), align=1)

    return _define(types.void, emit, packed, offset, block)


@intrinsic
def load_bit_planes(_: Any, packed: Any, offset: Any, plane_count: Any) -> Any:
    """Rebuild a block of bytes from 1 to 8 masks, without a branch or a read past the last."""

    def emit(builder: Any, _: Any, pointer: Any, offset: Any, plane_count: Any) -> Any:
        block, last_bit = _fill(_BYTES, 0), builder.sub(plane_count, INT64(1))
        for bit in range(8):
            index = builder.select(
                builder.icmp_signed("<", INT64(bit), last_bit), INT64(bit), last_bit
            )
            position = builder.add(offset, builder.mul(index, INT64(PLANE_BYTES)))
            plane = builder.load(_offset_pointer(builder, pointer, position, INT64), align=1)
            with_bit = builder.add(block, _fill(_BYTES, 1 << bit))
            block = builder.select(builder.bitcast(plane, _MASK), with_bit, block)
        valid_bits = builder.sub(builder.shl(INT64(1), plane_count), INT64(1))
        return builder.and_(block, emit_broadcast(builder, valid_bits, _BYTES))

    return _define(_VectorType(8), emit, packed, offset, plane_count)


@intrinsic
def start_checksum(_: Any) -> Any:
    return _define(_LANES, lambda _, result: _fill(result, 0))


@intrinsic
def extend_checksum(_: Any, lanes: Any, block: Any, multiplier: Any) -> Any:
    """Fold block into lanes by Horner's rule: base 3 inside it, multiplier between blocks."""

    def emit(builder: Any, result: Any, lanes: Any, block: Any, multiplier: Any) -> Any:
        folded = _fill(result, 0)
        for start in range(0, BLOCK_SIZE, CHECKSUM_LANE_COUNT):
            part = emit_shuffle(builder, block, block, range(start, start + CHECKSUM_LANE_COUNT))
            folded = builder.add(builder.add(folded, part), builder.shl(folded, _fill(result, 1)))
        return builder.add(builder.mul(lanes, emit_broadcast(builder, multiplier, result)), folded)

    return _define(_LANES, emit, lanes, block, multiplier)


@intrinsic
def get_lane(_: Any, lanes: Any, index: Any) -> Any:
    def emit(builder: Any, _: Any, lanes: Any, index: Any) -> Any:
        return builder.extract_element(lanes, index)

    return _define(types.uint64, emit, lanes, index)
