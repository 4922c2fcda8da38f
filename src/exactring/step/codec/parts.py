"""Frames that consist of several packed parts: one u32 size per part, and then the parts.

A *part table* has a row for each part that a worker may see in a step: its address and its size.
So kernels pass parts on without a Python object or a copy for each. The caller keeps the memory
of every part alive.
"""

import numpy as np
from numba import carray

from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.ir.memory import copy_bytes, get_address, to_byte_pointer
from exactring.kernels.jit import compile_kernel, inline_kernel

SIZE_BYTES = 4


@inline_kernel
def get_part(table: Int64Array, slot: int) -> Bytes:
    part: Bytes = carray(to_byte_pointer(table[slot, 0]), table[slot, 1])
    return part


@inline_kernel
def set_part(table: Int64Array, slot: int, part: Bytes) -> None:
    table[slot, 0], table[slot, 1] = get_address(part, 0), len(part)


@compile_kernel("boolean(int64[:, ::1], int64[::1], uint8[::1])")
def split_frame(table: Int64Array, slots: Int64Array, payload: Bytes) -> bool:
    """Enter the parts of payload at slots. Return false if its sizes do not add up."""
    start = SIZE_BYTES * len(slots)
    if len(payload) < start:
        return False
    for index, size in enumerate(payload[:start].view(np.uint32)):
        set_part(table, slots[index], payload[start : start + size])
        start += size
    return start == len(payload)


@compile_kernel("uint8[::1](int64[:, ::1], int64[::1])")
def join_frame(table: Int64Array, slots: Int64Array) -> Bytes:
    """Return the payload with the parts at slots."""
    byte_count = start = SIZE_BYTES * len(slots)
    for slot in slots:
        byte_count += table[slot, 1]
    payload = np.empty(byte_count, np.uint8)
    sizes = payload[:start].view(np.uint32)
    for index, slot in enumerate(slots):
        sizes[index] = table[slot, 1]
        copy_bytes(get_address(payload, start), table[slot, 0], table[slot, 1])
        start += table[slot, 1]
    return payload
