"""The GEMM back ends. Each supplies one exact step: int32 lanes += four uint8 x int8 products.

Its 16-bit form adds two int16 x int16 products instead.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

from llvmlite import binding, ir
from numba import config
from numba.core.codegen import get_host_cpu_features

from exactring.kernels.ir.intrinsics import (
    INT8,
    INT16,
    INT32,
    Value,
    call_llvm,
    emit_broadcast,
    emit_shuffle,
)


def has_features(*names: str) -> bool:
    """Return whether the processor that Numba compiles for has all these LLVM features."""
    features = get_host_cpu_features() if config.CPU_FEATURES is None else config.CPU_FEATURES
    return {f"+{name}" for name in names} <= set(features.split(","))


class InstructionSet(NamedTuple):
    name: str
    required_features: tuple[str, ...]
    lane_count: int  # int32 lanes of one accumulator
    row_count: int  # row_count x vector_count accumulators stay in registers
    vector_count: int
    # (builder, lanes of four bytes, is_signed) -> the operand as emit_step takes it
    emit_operand: Callable[[Any, Value, bool], Any]
    # (builder, accumulator, unsigned operand, signed operand) -> the new accumulator
    emit_step: Callable[[Any, Value, Any, Any], Value]

    def is_supported(self) -> bool:
        """Return whether the processor that Numba compiles for has the required features."""
        return has_features(*self.required_features)


def _emit_vnni_operand(builder: Any, quads: Value, _is_signed: bool) -> Value:
    takes_bytes = binding.llvm_version_info[0] >= 22  # earlier releases take int32 vectors
    return builder.bitcast(quads, ir.VectorType(INT8, 64)) if takes_bytes else quads


def _emit_vnni_step(builder: Any, total: Value, unsigned: Value, signed: Value) -> Value:
    return call_llvm(builder, "llvm.x86.avx512.vpdpbusd.512", total.type, total, unsigned, signed)


def _emit_split_operand(builder: Any, quads: Value, is_signed: bool) -> tuple[Value, Value]:
    """Return the even and the odd bytes of quads, each extended to int16."""
    words = builder.bitcast(quads, ir.VectorType(INT16, 2 * quads.type.count))
    eight = emit_broadcast(builder, INT16(8), words.type)
    shift_right = builder.ashr if is_signed else builder.lshr
    return shift_right(builder.shl(words, eight), eight), shift_right(words, eight)


def _emit_avx2_step(builder: Any, total: Value, unsigned: Any, signed: Any) -> Value:
    # vpmaddubsw would take the bytes directly, but it saturates at 255 * 127 * 2 > 32767.
    for operands in zip(unsigned, signed, strict=True):
        pair_sums = call_llvm(builder, "llvm.x86.avx2.pmadd.wd", total.type, *operands)
        total = builder.add(total, pair_sums)
    return total


def _emit_portable_step(builder: Any, total: Value, unsigned: Any, signed: Any) -> Value:
    # LLVM selects the target's widening multiply-add for this pattern.
    word_count = 2 * total.type.count
    for operands in zip(unsigned, signed, strict=True):
        products = builder.mul(
            *(builder.sext(v, ir.VectorType(INT32, word_count)) for v in operands)
        )
        even, odd = (
            emit_shuffle(builder, products, products, range(start, word_count, 2))
            for start in (0, 1)
        )
        total = builder.add(total, builder.add(even, odd))
    return total


def _emit_int16_operand(builder: Any, pairs: Value, _is_signed: bool) -> tuple[Value]:
    return (builder.bitcast(pairs, ir.VectorType(INT16, 2 * pairs.type.count)),)


def _emit_vnni_int16_step(builder: Any, total: Value, left: Any, right: Any) -> Value:
    operands = [*left, *right]
    if binding.llvm_version_info[0] < 22:  # these releases take int32 vectors
        operands = [builder.bitcast(operand, total.type) for operand in operands]
    return call_llvm(builder, "llvm.x86.avx512.vpdpwssd.512", total.type, total, *operands)


_VNNI_FEATURES = ("avx512f", "avx512bw", "avx512vnni")

# Fastest first. A back end is passed to kernels as its index here.
INSTRUCTION_SETS = (
    InstructionSet("vnni", _VNNI_FEATURES, 16, 8, 2, _emit_vnni_operand, _emit_vnni_step),
    InstructionSet("avx2", ("avx2",), 8, 4, 2, _emit_split_operand, _emit_avx2_step),
    InstructionSet("portable", (), 8, 4, 2, _emit_split_operand, _emit_portable_step),
)
INT16_INSTRUCTION_SETS = (
    INSTRUCTION_SETS[0]._replace(emit_operand=_emit_int16_operand, emit_step=_emit_vnni_int16_step),
    *(item._replace(emit_operand=_emit_int16_operand) for item in INSTRUCTION_SETS[1:]),
)
