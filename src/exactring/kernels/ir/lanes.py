"""The one definition of every vector operation. ir.vectors makes them callable in kernels.

LLVM lowers the vectors to AVX-512, AVX2, SSE or NEON, so every target runs the same definition.
Arithmetic wraps modulo the lane width. A shift count must be below the lane width.
"""

import itertools
from collections.abc import Sequence
from typing import Any, Literal, TypeAlias

from llvmlite import ir

from exactring.kernels.ir.intrinsics import (
    INT32,
    INT64,
    Value,
    call_llvm,
    emit_broadcast,
    emit_resize,
    emit_shuffle,
    to_pointer,
)
from exactring.kernels.ir.memory import CACHE_LINE_BYTES

LANE_COUNT = 16  # 32-bit lanes of a cache line and of an AVX-512 register

_FLOAT_EXPONENT_BIAS = 127

Operand: TypeAlias = Any  # Lanes (resized if necessary), a Python integer or an LLVM scalar


class Lanes:
    """A vector of signed integers under construction. Scalar operands are broadcast."""

    def __init__(self, builder: Any, value: Any) -> None:
        self.builder, self.value = builder, value
        self.lane_count: int = value.type.count
        self.bit_count: int = value.type.element.width

    def __add__(self, other: Operand) -> "Lanes":
        return self._combine(self.builder.add, other)

    def __sub__(self, other: Operand) -> "Lanes":
        return self._combine(self.builder.sub, other)

    def __rsub__(self, other: int) -> "Lanes":
        return self.broadcast(other) - self

    def __neg__(self) -> "Lanes":
        return 0 - self

    def __mul__(self, other: Operand) -> "Lanes":
        return self._combine(self.builder.mul, other)

    def __and__(self, other: Operand) -> "Lanes":
        return self._combine(self.builder.and_, other)

    def __or__(self, other: Operand) -> "Lanes":
        return self._combine(self.builder.or_, other)

    def __xor__(self, other: Operand) -> "Lanes":
        return self._combine(self.builder.xor, other)

    def __lshift__(self, count: Operand) -> "Lanes":
        return self._combine(self.builder.shl, count)

    def __rshift__(self, count: Operand) -> "Lanes":
        return self._combine(self.builder.ashr, count)

    def __abs__(self) -> "Lanes":
        return self.compare("<", 0).select(-self, self)

    def shift_right_unsigned(self, count: Operand) -> "Lanes":
        return self._combine(self.builder.lshr, count)

    def rotate_right(self, count: int) -> "Lanes":
        return self._call("fshr", self, count)

    def count_bits(self) -> "Lanes":
        return self._call("ctpop")

    def swap_bytes(self) -> "Lanes":
        return self._call("bswap")

    def take_maximum(self, other: Operand) -> "Lanes":
        return self._call("smax", other)

    def take_minimum(self, other: Operand) -> "Lanes":
        return self._call("smin", other)

    def subtract_saturating(self, other: "Lanes") -> "Lanes":
        return self._call("ssub.sat", other)

    def compare(self, operator: str, other: Operand) -> "Lanes":
        """Return the mask of lanes for which the signed comparison holds."""
        return self._combine(lambda a, b: self.builder.icmp_signed(operator, a, b), other)

    def compare_unsigned(self, operator: str, other: Operand) -> "Lanes":
        return self._combine(lambda a, b: self.builder.icmp_unsigned(operator, a, b), other)

    def select(self, if_set: "Lanes", if_clear: Operand) -> "Lanes":
        """Choose lanes by this mask."""
        return if_set._combine(lambda a, b: self.builder.select(self.value, a, b), if_clear)

    def to_bits(self) -> Value:
        """Return this mask as an int64 scalar, with lane i in bit i."""
        bits = self.builder.bitcast(self.value, ir.IntType(self.lane_count))
        return emit_resize(self.builder, bits, INT64)

    def count_set_lanes(self) -> Value:
        """Return the number of set lanes of this mask, as an int64 scalar."""
        return self.builder.ctpop(self.to_bits())

    def reduce(self, operation: str) -> Value:
        """Combine all lanes into a scalar. operation names an llvm.vector.reduce intrinsic."""
        name = f"llvm.vector.reduce.{operation}.{_get_suffix(self.value.type)}"
        return call_llvm(self.builder, name, self.value.type.element, self.value)

    def resize(self, bit_count: int, is_signed: bool = True) -> "Lanes":
        """Truncate or extend each lane to bit_count."""
        target = get_vector_type(bit_count, self.lane_count)
        return Lanes(self.builder, emit_resize(self.builder, self.value, target, is_signed))

    def reinterpret(self, bit_count: int) -> "Lanes":
        """Return the same bits as lanes of bit_count."""
        target = get_vector_type(bit_count, self.lane_count * self.bit_count // bit_count)
        return Lanes(self.builder, self.builder.bitcast(self.value, target))

    def move_masked(self, operation: Literal["compress", "expand"], mask: "Lanes") -> "Lanes":
        """Move the lanes of mask to the front, or the front lanes to mask. Needs AVX-512 VBMI2."""
        name = f"llvm.x86.avx512.mask.{operation}.{_get_suffix(self.value.type)}"
        operands = self.value, self.value.type(None), mask.value
        return Lanes(self.builder, call_llvm(self.builder, name, self.value.type, *operands))

    def take_low_halves(self) -> "Lanes":
        """Truncate 64-bit lanes to 32 bits with one permutation for each two registers."""
        halves = self.reinterpret(32)
        return halves.shuffle(halves, range(0, halves.lane_count, 2))

    def normalize(self) -> "Lanes":
        """Return (p << 23) + (x << 23 >> p) - 2**23, where p = x.bit_length() - 1.

        For 0 < x < 2**24 the conversion to binary32 is exact and has these bits, apart from the
        exponent bias. It is one instruction on every target, and AVX2 cannot count leading zeros.
        Zero gives a negative result.
        """
        floats = self.builder.sitofp(self.value, ir.VectorType(ir.FloatType(), self.lane_count))
        bits = Lanes(self.builder, self.builder.bitcast(floats, self.value.type))
        return bits - (_FLOAT_EXPONENT_BIAS << 23)

    def shuffle(self, other: "Lanes", indices: Sequence[int]) -> "Lanes":
        """Return the lanes at indices of the concatenation of self and other."""
        return Lanes(self.builder, emit_shuffle(self.builder, self.value, other.value, indices))

    def broadcast(self, scalar: int | Value) -> "Lanes":
        """Return a Python integer or a signed LLVM scalar in every lane of this vector's type."""
        if isinstance(scalar, int):
            return Lanes(self.builder, ir.Constant(self.value.type, [scalar] * self.lane_count))
        return broadcast_scalar(self.builder, scalar, self.bit_count, self.lane_count)

    def store(self, address: Any) -> Any:
        return self.builder.store(self.value, to_pointer(self.builder, address, self.value.type), 1)

    def store_streaming(self, address: Any) -> None:
        """Store to a 64-byte aligned address, bypassing the caches. Needs order_stores later."""
        instruction = self.store(address)
        instruction.align = CACHE_LINE_BYTES
        instruction.set_metadata("nontemporal", self.builder.module.add_metadata([INT32(1)]))

    def store_masked(self, address: Any, mask: "Lanes") -> None:
        pointer = to_pointer(self.builder, address, self.value.type)
        name = f"llvm.masked.store.{_get_suffix(self.value.type)}.p0"
        call_llvm(self.builder, name, ir.VoidType(), self.value, pointer, INT32(1), mask.value)

    def _get_operand(self, other: Operand) -> Any:
        is_vector = isinstance(other, Lanes)
        return (other.resize(self.bit_count) if is_vector else self.broadcast(other)).value

    def _combine(self, operation: Any, other: Operand) -> "Lanes":
        return Lanes(self.builder, operation(self.value, self._get_operand(other)))

    def _call(self, name: str, *others: Operand) -> "Lanes":
        operands = [self.value, *map(self._get_operand, others)]
        name = f"llvm.{name}.{_get_suffix(self.value.type)}"
        return Lanes(self.builder, call_llvm(self.builder, name, self.value.type, *operands))


def build_constant(builder: Any, values: Sequence[int]) -> Lanes:
    """Return values as 32-bit lanes."""
    return Lanes(builder, ir.Constant(get_vector_type(32, len(values)), list(values)))


def broadcast_scalar(builder: Any, scalar: Any, bit_count: int, lane_count: int) -> Lanes:
    """Return the low bit_count bits of an int64 scalar in every lane."""
    return Lanes(builder, emit_broadcast(builder, scalar, get_vector_type(bit_count, lane_count)))


def build_prefix_mask(builder: Any, set_count: Any, lane_count: int) -> Lanes:
    """Return the mask of the first set_count lanes. A constant full mask costs nothing."""
    indices = build_constant(builder, range(lane_count))
    return indices.compare("<", broadcast_scalar(builder, set_count, 32, lane_count))


def build_mask(builder: Any, bits: Value, lane_count: int) -> Lanes:
    """Return the mask whose lane i is bit i of an int64 scalar."""
    low_bits = builder.trunc(bits, ir.IntType(lane_count))
    return Lanes(builder, builder.bitcast(low_bits, get_vector_type(1, lane_count)))


def load_vector(builder: Any, address: Value, lane_count: int, bit_count: int = 32) -> Lanes:
    pointer = to_pointer(builder, address, get_vector_type(bit_count, lane_count))
    return Lanes(builder, builder.load(pointer, align=1))


def load_masked_lanes(address: Any, bit_count: int, mask: Lanes) -> Lanes:
    """Load the lanes of mask. The others are zero, and their memory is not accessed."""
    vector_type = get_vector_type(bit_count, mask.lane_count)
    pointer = to_pointer(mask.builder, address, vector_type)
    name = f"llvm.masked.load.{_get_suffix(vector_type)}.p0"
    operands = pointer, INT32(1), mask.value, vector_type(None)
    return Lanes(mask.builder, call_llvm(mask.builder, name, vector_type, *operands))


def transpose_lanes(rows: list[Lanes]) -> list[Lanes]:
    """Transpose a 16 x 16 matrix by exchanging each bit of the row and of the lane index."""
    rows = list(rows)
    for bit, row in itertools.product((1, 2, 4, 8), range(LANE_COUNT)):
        if not row & bit:
            low = [lane + LANE_COUNT - bit if lane & bit else lane for lane in range(LANE_COUNT)]
            high = [index + bit for index in low]
            first, second = rows[row], rows[row | bit]
            rows[row], rows[row | bit] = first.shuffle(second, low), first.shuffle(second, high)
    return rows


def get_vector_type(bit_count: int, lane_count: int) -> Any:
    return ir.VectorType(ir.IntType(bit_count), lane_count)


def _get_suffix(vector_type: Any) -> str:
    return f"v{vector_type.count}i{vector_type.element.width}"
