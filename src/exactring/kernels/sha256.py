"""SHA-256 (FIPS 180-4) of many messages of one size, several at a time."""

from typing import Any

import numpy as np
from numba import carray, types
from numba.core import cgutils
from numba.extending import intrinsic

from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.ir.lanes import LANE_COUNT, Lanes
from exactring.kernels.ir.memory import (
    copy_bytes,
    define_stack_allocator,
    emit_prefetch,
    get_address,
)
from exactring.kernels.jit import compile_kernel, helper_kernel
from exactring.kernels.sha256_blocks import COMPRESSION

DIGEST_BYTES = 32
SPARE_ADDRESS_COUNT = 2 * LANE_COUNT  # after the entries of an address table

_BLOCK_BYTES = 64
_MAX_TAIL_BYTES = 2 * _BLOCK_BYTES  # a partial block and the padding
_GROUP_SIZE = COMPRESSION.message_count


def _define_hash_group(
    typing_context: Any, sources: Any, targets: Any, body_size: Any, tails: Any, tail_size: Any
) -> Any:
    """Hash _GROUP_SIZE messages, and prefetch those LANE_COUNT entries later.

    sources and targets are the addresses of address tables. Each lane hashes body_size bytes from
    its source, then tail_size bytes from its row of tails. Both sizes are whole blocks.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        sources, targets, body_size, tails, tail_size = arguments
        int64 = sources.type

        def load_address(table: Any, index: int) -> Any:
            pointer = builder.inttoptr(table, int64.as_pointer())
            return builder.load(builder.gep(pointer, [int64(index)]))

        def locate_block(lane: int, offset: Any) -> Any:
            emit_prefetch(builder, builder.add(load_address(sources, LANE_COUNT + lane), offset))
            tail = builder.add(builder.sub(tails, body_size), int64(lane * _MAX_TAIL_BYTES))
            is_body = builder.icmp_signed("<", offset, body_size)
            base = builder.select(is_body, load_address(sources, lane), tail)
            return builder.add(base, offset)

        def load_state() -> list[Lanes]:
            return [Lanes(builder, builder.load(variable)) for variable in variables]

        state = COMPRESSION.build_state(builder)
        variables = [cgutils.alloca_once_value(builder, words.value) for words in state]
        size = builder.add(body_size, tail_size)
        with cgutils.for_range_slice(builder, int64(0), size, int64(_BLOCK_BYTES)) as (offset, _):
            addresses = [locate_block(lane, offset) for lane in range(_GROUP_SIZE)]
            state = COMPRESSION.compress(load_state(), addresses)
            for variable, words in zip(variables, state, strict=True):
                builder.store(words.value, variable)
        state = [words.swap_bytes() for words in load_state()]
        for lane, digest in enumerate(COMPRESSION.list_digests(state)):
            digest.store(load_address(targets, lane))

    return types.void(*[types.int64] * 5), generate


_hash_group = intrinsic(_define_hash_group)
_allocate_tails = define_stack_allocator(np.uint8, _GROUP_SIZE * _MAX_TAIL_BYTES)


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
    tails = carray(_allocate_tails(), (_GROUP_SIZE, _MAX_TAIL_BYTES))
    tails.fill(0)
    for lane in range(_GROUP_SIZE):
        tails[lane, remainder] = 0x80
        for byte in range(8):
            tails[lane, tail_size - 1 - byte] = (8 * message_size >> 8 * byte) & 0xFF
    for start in range(0, message_count, _GROUP_SIZE):
        for lane in range(_GROUP_SIZE if remainder else 0):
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
