"""Two forms of SHA-256's compression function, each for several messages at once.

With AVX-512, one message in each vector lane is fastest. Without it, the x86 SHA instructions are,
where the processor has them (journal/weights-hash.md).
"""

import math
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from llvmlite import ir

from exactring.kernels.instruction_sets import has_features
from exactring.kernels.ir.intrinsics import INT64, Value, call_llvm
from exactring.kernels.ir.lanes import (
    LANE_COUNT,
    Lanes,
    Operand,
    build_constant,
    load_vector,
    transpose_lanes,
)

_WORD_MASK = 2**32 - 1
_HAS_WIDE_REGISTERS = has_features("avx512f")  # one register holds all lanes
_STREAM_COUNT = 2  # messages that share the SHA unit; one would wait for each round's latency


class Compression(NamedTuple):
    """A state is a list of vectors, for all message_count messages."""

    message_count: int
    build_state: Callable[[Any], list[Lanes]]  # takes the builder
    compress: Callable[[list[Lanes], list[Value]], list[Lanes]]  # with each block's address
    list_digests: Callable[[list[Lanes]], list[Lanes]]  # as eight words each


def _compute_cube_root(value: int) -> int:
    root = 0
    for bit in reversed(range(value.bit_length() // 3 + 1)):
        if (root | 1 << bit) ** 3 <= value:
            root |= 1 << bit
    return root


_PRIMES = [n for n in range(2, 312) if all(n % k for k in range(2, math.isqrt(n) + 1))]
_INITIAL_STATE = [math.isqrt(prime << 64) & _WORD_MASK for prime in _PRIMES[:8]]
_ROUND_CONSTANTS = [_compute_cube_root(prime << 96) & _WORD_MASK for prime in _PRIMES]


def _expand_block(block: Iterable[Lanes]) -> Iterator[Lanes]:
    """Yield the message schedule. Emitting each word when needed keeps 16 of them live."""
    words = list(block)
    yield from words
    while True:
        early, late = words[-15], words[-2]
        sigma_0 = early.rotate_right(7) ^ early.rotate_right(18) ^ early.shift_right_unsigned(3)
        sigma_1 = late.rotate_right(17) ^ late.rotate_right(19) ^ late.shift_right_unsigned(10)
        words.append(words[-16] + sigma_0 + words[-7] + sigma_1)
        yield words[-1]


def _add_in_order(total: Lanes, *terms: Operand) -> Lanes:
    """Pass the terms that are ready last at the end. LLVM would reorder plain additions."""
    for term in terms:
        total += term
        if _HAS_WIDE_REGISTERS:  # the optimizer cannot look through an empty assembly statement
            function_type = ir.FunctionType(total.value.type, [total.value.type])
            value = total.builder.asm(function_type, "", "=v,0", [total.value], side_effect=False)
            total = Lanes(total.builder, value)
    return total


def _build_lane_state(builder: Any) -> list[Lanes]:
    return [build_constant(builder, [word] * LANE_COUNT) for word in _INITIAL_STATE]


def _compress_lanes(state: list[Lanes], addresses: list[Value]) -> list[Lanes]:
    rows = [load_vector(state[0].builder, address, LANE_COUNT) for address in addresses]
    block = transpose_lanes([row.swap_bytes() for row in rows])
    a, b, c, d, e, f, g, h = state
    for constant, word in zip(_ROUND_CONSTANTS, _expand_block(block), strict=False):
        sum_1 = e.rotate_right(6) ^ e.rotate_right(11) ^ e.rotate_right(25)
        sum_0 = a.rotate_right(2) ^ a.rotate_right(13) ^ a.rotate_right(22)
        total = _add_in_order(word, constant, h, g ^ (e & (f ^ g)), sum_1)
        new_a = _add_in_order(sum_0, (a & b) | (c & (a | b)), total)
        a, b, c, d, e, f, g, h = new_a, a, b, c, _add_in_order(d, total), e, f, g
    return [old + new for old, new in zip(state, (a, b, c, d, e, f, g, h), strict=True)]


def _list_lane_digests(state: list[Lanes]) -> list[Lanes]:
    return [row.shuffle(row, range(8)) for row in transpose_lanes(2 * state)]


def _call_extension(name: str, *operands: Lanes) -> Lanes:
    builder, values = operands[0].builder, [operand.value for operand in operands]
    return Lanes(builder, call_llvm(builder, f"llvm.x86.sha256{name}", values[0].type, *values))


def _build_stream_state(builder: Any) -> list[Lanes]:
    """Each message has the words (f, e, b, a) and (h, g, d, c), as the instructions take them."""
    # They have only SSE encodings, which are slow on Intel cores after wider vectors.
    call_llvm(builder, "llvm.x86.avx.vzeroupper", ir.VoidType())
    halves = [[_INITIAL_STATE[first + i] for i in (5, 4, 1, 0)] for first in (0, 2)]
    return [build_constant(builder, words) for words in halves] * _STREAM_COUNT


def _compress_streams(state: list[Lanes], addresses: list[Value]) -> list[Lanes]:
    builder, new_state = state[0].builder, state.copy()
    schedules: list[list[Lanes]] = [[] for _ in addresses]
    for start in range(0, len(_ROUND_CONSTANTS), 4):
        for stream, (address, words) in enumerate(zip(addresses, schedules, strict=True)):
            if start < 16:
                source = builder.add(address, INT64(4 * start))
                words.append(load_vector(builder, source, 4).swap_bytes())
            else:
                partial = _call_extension("msg1", words[-4], words[-3])
                partial += words[-2].shuffle(words[-1], range(1, 5))
                words.append(_call_extension("msg2", partial, words[-1]))
            terms = words[-1] + build_constant(builder, _ROUND_CONSTANTS[start : start + 4])
            first, second = new_state[2 * stream : 2 * stream + 2]
            second = _call_extension("rnds2", second, first, terms)
            first = _call_extension("rnds2", first, second, terms.shuffle(terms, (2, 3, 2, 3)))
            new_state[2 * stream : 2 * stream + 2] = first, second
    return [old + new for old, new in zip(state, new_state, strict=True)]


def _list_stream_digests(state: list[Lanes]) -> list[Lanes]:
    halves = zip(state[::2], state[1::2], strict=True)
    return [first.shuffle(second, (3, 2, 7, 6, 1, 0, 5, 4)) for first, second in halves]


if has_features("sha", "avx2") and not _HAS_WIDE_REGISTERS:
    COMPRESSION = Compression(
        _STREAM_COUNT, _build_stream_state, _compress_streams, _list_stream_digests
    )
else:
    COMPRESSION = Compression(LANE_COUNT, _build_lane_state, _compress_lanes, _list_lane_digests)
