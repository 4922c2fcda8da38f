"""The codec's operations on a block: 64 integers in one vector of ir.vectors.

Nothing here checks bounds. Memory is reached through raw pointers, because passing arrays costs
reference counting in the inner loops.
"""

from collections.abc import Iterator
from typing import Any

from numba import types
from numba.core import cgutils

from exactring.kernels.instruction_sets import has_features
from exactring.kernels.ir.intrinsics import INT64, CallSite, Value, emit_resize, to_pointer
from exactring.kernels.ir.lanes import (
    Lanes,
    broadcast_scalar,
    build_mask,
    get_vector_type,
    load_vector,
)
from exactring.kernels.ir.vectors import VectorType, define_vector_function, emit_load

BLOCK_SIZE = 64
PLANE_BYTES = BLOCK_SIZE // 8
CHECKSUM_LANE_COUNT = 8
# Without these instructions, a scalar loop over a mask is faster than LLVM's lowering.
HAS_COMPRESS = has_features("avx512vbmi2")

Block = Any
Pointer = Any


@define_vector_function(lambda array: types.CPointer(array.dtype))
def get_pointer(site: CallSite, array: Value) -> Value:
    """Return the data pointer of array, which the caller must keep alive."""
    return site.context.make_array(site.argument_types[0])(site.context, site.builder, array).data


@define_vector_function()
def advance_pointer(site: CallSite, pointer: Value, count: Value) -> Value:
    return site.get_pointer(pointer, count)


@define_vector_function()
def allocate_block(site: CallSite, like: Value) -> Value:
    """Return a pointer like the given one to three zeroed blocks in the caller's frame."""
    zeros = get_vector_type(site.argument_types[0].dtype.bitwidth, 3 * BLOCK_SIZE)(None)
    return site.builder.bitcast(cgutils.alloca_once_value(site.builder, zeros), like.type)


def _locate_word(builder: Any, pointer: Value, offset: Value) -> Value:
    return to_pointer(builder, builder.gep(pointer, [offset]), INT64)


@define_vector_function(types.int64)
def load_word(site: CallSite, pointer: Value, offset: Value) -> Value:
    return site.builder.load(_locate_word(site.builder, pointer, offset), align=1)


@define_vector_function(types.void)
def store_word(site: CallSite, pointer: Value, offset: Value, word: Value) -> None:
    site.builder.store(word, _locate_word(site.builder, pointer, offset), align=1)


@define_vector_function(types.int64)
def clear_lowest_one(site: CallSite, word: Value) -> Value:
    """Numba's own word & (word - 1) is undefined for the most negative word."""
    return site.builder.and_(word, site.builder.sub(word, INT64(1)))


@define_vector_function(lambda pointer, _: VectorType(pointer.dtype.bitwidth, BLOCK_SIZE))
def load_block(site: CallSite, pointer: Value, offset: Value) -> Lanes:
    return emit_load(site, pointer, offset, BLOCK_SIZE)


@define_vector_function(lambda block: VectorType(min(32, block.bit_count), BLOCK_SIZE))
def narrow_block(site: CallSite, block: Lanes) -> Lanes:
    """Truncate the lanes of block to at most 32 bits."""
    return block.resize(min(32, block.bit_count))


@define_vector_function(lambda _, like: like)
def widen_block(site: CallSite, block: Lanes, like: Lanes) -> Lanes:
    """Zero-extend the lanes of block to those of like."""
    return block.resize(like.bit_count, is_signed=False)


@define_vector_function(types.int64)
def find_nonzero_lanes(site: CallSite, block: Lanes) -> Value:
    return block.compare("!=", 0).to_bits()


def _split_mask(builder: Any, bit_count: int, mask: Value) -> Iterator[tuple[range, Lanes, Value]]:
    """For each 512-bit part of a block, yield its lanes, their flags and the earlier count."""
    lane_count = 512 // bit_count
    for start in range(0, BLOCK_SIZE, lane_count):
        flags = build_mask(builder, builder.lshr(mask, INT64(start)), lane_count)
        earlier_count = builder.ctpop(builder.and_(mask, INT64((1 << start) - 1)))
        yield range(start, start + lane_count), flags, earlier_count


@define_vector_function(types.void)
def store_compressed(site: CallSite, pointer: Value, block: Lanes, mask: Value) -> None:
    """Store the lanes in mask consecutively, within 64 elements. Needs HAS_COMPRESS."""
    for lanes, flags, offset in _split_mask(site.builder, block.bit_count, mask):
        part = block.shuffle(block, lanes).move_masked("compress", flags)
        part.store(site.builder.gep(pointer, [offset]))


@define_vector_function(types.void)
def add_expanded(site: CallSite, target: Value, source: Value, mask: Value) -> None:
    """Add consecutive elements of source to the lanes of target in mask. Needs HAS_COMPRESS."""
    builder, bit_count = site.builder, site.argument_types[0].dtype.bitwidth
    for lanes, flags, offset in _split_mask(builder, bit_count, mask):
        part = load_vector(builder, builder.gep(source, [offset]), len(lanes), bit_count)
        address = builder.gep(target, [INT64(lanes.start)])
        previous = load_vector(builder, address, len(lanes), bit_count)
        (previous + part.move_masked("expand", flags)).store(address)


@define_vector_function()
def encode_zigzag(site: CallSite, block: Lanes) -> Lanes:
    """Map 0, -1, 1, -2, ... to 0, 1, 2, 3, ..."""
    return (block + block) ^ (block >> block.bit_count - 1)


@define_vector_function()
def decode_zigzag(site: CallSite, block: Lanes) -> Lanes:
    return block.shift_right_unsigned(1) ^ -(block & 1)


@define_vector_function(types.int64)
def measure_bit_width(site: CallSite, block: Lanes) -> Value:
    """Return the bit length of the largest unsigned lane."""
    union = emit_resize(site.builder, block.reduce("or"), INT64)
    return site.builder.sub(INT64(64), site.builder.ctlz(union, cgutils.false_bit))


@define_vector_function(types.void)
def store_bit_planes(site: CallSite, packed: Value, offset: Value, block: Lanes) -> None:
    """Store bits 0 to 7 of every lane as eight masks. Storing all eight avoids a branch."""
    builder, words = site.builder, block.resize(8).reinterpret(64)
    for bit in range(8):
        plane = (words << 7 - bit).reinterpret(8).compare("<", 0).to_bits()
        position = builder.add(offset, INT64(bit * PLANE_BYTES))
        builder.store(plane, _locate_word(builder, packed, position), align=1)


@define_vector_function(VectorType(8, BLOCK_SIZE))
def load_bit_planes(site: CallSite, packed: Value, offset: Value, plane_count: Value) -> Lanes:
    """Rebuild a block of bytes from 1 to 8 masks, without a branch or a read past the last."""
    builder = site.builder
    block = broadcast_scalar(builder, INT64(0), 8, BLOCK_SIZE)
    last_bit = builder.sub(plane_count, INT64(1))
    for bit in range(8):
        index = builder.select(builder.icmp_signed("<", INT64(bit), last_bit), INT64(bit), last_bit)
        position = builder.add(offset, builder.mul(index, INT64(PLANE_BYTES)))
        plane = builder.load(_locate_word(builder, packed, position), align=1)
        block = build_mask(builder, plane, BLOCK_SIZE).select(block + (1 << bit), block)
    return block & block.broadcast(builder.sub(builder.shl(INT64(1), plane_count), INT64(1)))


@define_vector_function(VectorType(64, CHECKSUM_LANE_COUNT))
def start_checksum(site: CallSite) -> Lanes:
    return broadcast_scalar(site.builder, INT64(0), 64, CHECKSUM_LANE_COUNT)


@define_vector_function()
def extend_checksum(site: CallSite, lanes: Lanes, block: Lanes, multiplier: Value) -> Lanes:
    """Fold block into lanes by Horner's rule: base 3 inside it, multiplier between blocks."""
    folded = lanes.broadcast(0)
    for start in range(0, BLOCK_SIZE, CHECKSUM_LANE_COUNT):
        part = block.shuffle(block, range(start, start + CHECKSUM_LANE_COUNT))
        folded = folded + part + (folded << 1)
    return lanes * lanes.broadcast(multiplier) + folded


@define_vector_function()
def extend_total(site: CallSite, lanes: Lanes, block: Lanes) -> Lanes:
    """Add the values of block to lanes."""
    for start in range(0, BLOCK_SIZE, CHECKSUM_LANE_COUNT):
        lanes = lanes + block.shuffle(block, range(start, start + CHECKSUM_LANE_COUNT))
    return lanes


@define_vector_function(types.uint64)
def get_lane(site: CallSite, lanes: Lanes, index: Value) -> Value:
    return site.builder.extract_element(lanes.value, index)
