"""SHA-256 (FIPS 180-4) of many messages of one size, 16 at a time, one in each vector lane."""

import math
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from llvmlite import ir
from numba import carray, types
from numba.core import cgutils
from numba.extending import intrinsic

from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.instruction_sets import has_features
from exactring.kernels.jit import compile_kernel, helper_kernel
from exactring.kernels.lanes import (
    LANE_COUNT,
    Lanes,
    Operand,
    build_constant,
    load_vector,
    transpose_lanes,
)
from exactring.kernels.memory import copy_bytes, define_stack_allocator, emit_prefetch, get_address

DIGEST_BYTES = 32
SPARE_ADDRESS_COUNT = 2 * LANE_COUNT  # after the entries of an address table

_BLOCK_BYTES = 64
_MAX_TAIL_BYTES = 2 * _BLOCK_BYTES  # a partial block and the padding
_WORD_MASK = 2**32 - 1
_HAS_WIDE_REGISTERS = has_features("avx512f")  # one register holds all lanes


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


def _compress_block(state: list[Lanes], block: Iterable[Lanes]) -> list[Lanes]:
    a, b, c, d, e, f, g, h = state
    for constant, word in zip(_ROUND_CONSTANTS, _expand_block(block), strict=False):
        sum_1 = e.rotate_right(6) ^ e.rotate_right(11) ^ e.rotate_right(25)
        sum_0 = a.rotate_right(2) ^ a.rotate_right(13) ^ a.rotate_right(22)
        total = _add_in_order(word, constant, h, g ^ (e & (f ^ g)), sum_1)
        new_a = _add_in_order(sum_0, (a & b) | (c & (a | b)), total)
        a, b, c, d, e, f, g, h = new_a, a, b, c, _add_in_order(d, total), e, f, g
    return [old + new for old, new in zip(state, (a, b, c, d, e, f, g, h), strict=True)]


def _define_hash_group(
    typing_context: Any, sources: Any, targets: Any, body_size: Any, tails: Any, tail_size: Any
) -> Any:
    """Hash 16 messages, and prefetch the next 16.

    sources and targets are the addresses of address tables. Each lane hashes body_size bytes from
    its source, then tail_size bytes from its row of tails. Both sizes are whole blocks.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        sources, targets, body_size, tails, tail_size = arguments
        int64 = sources.type

        def load_address(table: Any, index: int) -> Any:
            pointer = builder.inttoptr(table, int64.as_pointer())
            return builder.load(builder.gep(pointer, [int64(index)]))

        def load_row(lane: int, offset: Any) -> Lanes:
            emit_prefetch(builder, builder.add(load_address(sources, LANE_COUNT + lane), offset))
            tail = builder.add(builder.sub(tails, body_size), int64(lane * _MAX_TAIL_BYTES))
            is_body = builder.icmp_signed("<", offset, body_size)
            base = builder.select(is_body, load_address(sources, lane), tail)
            return load_vector(builder, builder.add(base, offset), LANE_COUNT).swap_bytes()

        variables = [
            cgutils.alloca_once_value(builder, build_constant(builder, [word] * LANE_COUNT).value)
            for word in _INITIAL_STATE
        ]
        size = builder.add(body_size, tail_size)
        with cgutils.for_range_slice(builder, int64(0), size, int64(_BLOCK_BYTES)) as (offset, _):
            block = transpose_lanes([load_row(lane, offset) for lane in range(LANE_COUNT)])
            state = [Lanes(builder, builder.load(variable)) for variable in variables]
            for variable, word in zip(variables, _compress_block(state, block), strict=True):
                builder.store(word.value, variable)
        state = [Lanes(builder, builder.load(variable)).swap_bytes() for variable in variables]
        for lane, digest in enumerate(transpose_lanes(2 * state)):
            digest.shuffle(digest, range(8)).store(load_address(targets, lane))

    return types.void(*[types.int64] * 5), generate


_hash_group = intrinsic(_define_hash_group)
_allocate_tails = define_stack_allocator(np.uint8, LANE_COUNT * _MAX_TAIL_BYTES)


@helper_kernel
def allocate_address_table(capacity: int) -> Int64Array:
    """Return an array for capacity addresses, with the spare entries that hashing needs."""
    return np.empty(capacity + SPARE_ADDRESS_COUNT, np.int64)


@compile_kernel("void(int64[::1], int64[::1], int64, int64)")
def hash_scattered_messages(
    sources: Int64Array, targets: Int64Array, message_count: int, message_size: int
) -> None:
    """Write the digest of the message_size bytes at address sources[i] to address targets[i]."""
    if message_count == 0:
        return
    for index in range(message_count, message_count + SPARE_ADDRESS_COUNT):
        # The unused lanes of the last group repeat the last message.
        sources[index], targets[index] = sources[message_count - 1], targets[message_count - 1]
    remainder = message_size % _BLOCK_BYTES
    body_size = message_size - remainder
    tail_size = _BLOCK_BYTES if remainder < _BLOCK_BYTES - 8 else _MAX_TAIL_BYTES
    tails = carray(_allocate_tails(), (LANE_COUNT, _MAX_TAIL_BYTES))
    tails.fill(0)
    for lane in range(LANE_COUNT):
        tails[lane, remainder] = 0x80
        for byte in range(8):
            tails[lane, tail_size - 1 - byte] = (8 * message_size >> 8 * byte) & 0xFF
    for start in range(0, message_count, LANE_COUNT):
        for lane in range(LANE_COUNT if remainder else 0):
            copy_bytes(get_address(tails[lane], 0), sources[start + lane] + body_size, remainder)
        tables = get_address(sources, start), get_address(targets, start)
        _hash_group(tables[0], tables[1], body_size, get_address(tails, 0), tail_size)


@compile_kernel("void(Array(uint8, 1, 'C', readonly=True), int64, uint8[:, ::1])")
def hash_messages(data: Bytes, message_size: int, digests: Bytes) -> None:
    """Hash consecutive messages of data, one for each row of digests."""
    count = len(digests)
    if not 0 <= count * message_size <= len(data) or digests.shape[1] != DIGEST_BYTES:
        raise ValueError("data needs message_size bytes for each 32-byte row of digests")
    sources, targets = allocate_address_table(count), allocate_address_table(count)
    for index in range(count):
        sources[index] = get_address(data, index * message_size)
        targets[index] = get_address(digests, index * DIGEST_BYTES)
    hash_scattered_messages(sources, targets, count, message_size)
