"""Raw addresses in kernels. Unlike array views, they cost no reference counting in a loop."""

from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import from_dtype, types
from numba.core import cgutils

from exactring.job.arrays import Int64Array
from exactring.kernels.ir.atomics import add_to_word
from exactring.kernels.ir.intrinsics import (
    INT8,
    INT32,
    INT64,
    CallSite,
    Value,
    call_llvm,
    define_intrinsic,
    to_pointer,
)
from exactring.kernels.jit import inline_kernel

CACHE_LINE_BYTES = 64


def emit_prefetch(builder: Any, address: Value, cache_level: int = 1) -> None:
    read_access, locality, data_cache = map(INT32, (0, 4 - cache_level, 1))
    operands = to_pointer(builder, address, INT8), read_access, locality, data_cache
    call_llvm(builder, "llvm.prefetch.p0", ir.VoidType(), *operands)


@define_intrinsic(types.int64)
def get_address(site: CallSite, array: Value, index: Value) -> Value:
    """Return the address of an element of an array, which the caller keeps alive."""
    return site.builder.ptrtoint(site.get_pointer(array, index), INT64)


@define_intrinsic(types.void)
def prefetch(site: CallSite, address: Value) -> None:
    """Start loading the cache line at address. An invalid address is ignored."""
    emit_prefetch(site.builder, address)


@define_intrinsic(types.void)
def order_stores(site: CallSite) -> None:
    """Make earlier streaming stores visible to other threads."""
    site.builder.fence("seq_cst")


@define_intrinsic(types.void)
def copy_bytes(site: CallSite, target: Value, source: Value, byte_count: Value) -> None:
    """Copy between two addresses whose ranges do not overlap."""
    pointers = (to_pointer(site.builder, address, INT8) for address in (target, source))
    cgutils.raw_memcpy(site.builder, *pointers, byte_count, 1)


@inline_kernel
def fetch_and_add(counters: Int64Array, index: int | tuple[int, ...], amount: Any) -> int:
    """Add amount to counters[index] atomically, and return the value before."""
    previous: int = add_to_word(get_address(counters, index), amount)
    return previous


def define_stack_allocator(dtype: type[np.integer], count: int) -> Callable[[], Any]:
    """Return a function that gives a kernel count aligned elements on its stack, as a pointer.

    They live until the calling kernel returns, even an inlined one. Heap allocations above 1 KiB
    take one lock for all threads of a worker, so the tasks of a parallel loop should avoid them.
    """

    @define_intrinsic(types.CPointer(from_dtype(np.dtype(dtype))))
    def allocate_on_stack(site: CallSite) -> Value:
        with site.builder.goto_entry_block():
            pointer = site.builder.alloca(ir.IntType(8 * np.dtype(dtype).itemsize), count)
        pointer.align = CACHE_LINE_BYTES
        return pointer

    return allocate_on_stack


@define_intrinsic(types.CPointer(types.uint8))
def to_byte_pointer(site: CallSite, address: Value) -> Value:
    """Return address as the pointer that numba.carray takes."""
    return to_pointer(site.builder, address, INT8)
