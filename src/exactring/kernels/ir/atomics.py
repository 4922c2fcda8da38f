"""Atomic operations on int64 words at raw addresses, and POSIX semaphores, for kernels."""

import platform
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types

from exactring.kernels.ir.intrinsics import (
    INT64,
    CallSite,
    Value,
    call_llvm,
    define_intrinsic,
    emit_resize,
    to_pointer,
)

WORD_BYTES = 8
SEMAPHORE_BYTES = 64  # sem_t has 32 in glibc and in musl

initialize_semaphore = types.ExternalFunction(
    "sem_init", types.intc(types.intp, types.intc, types.uintc)
)
post_semaphore = types.ExternalFunction("sem_post", types.intc(types.intp))
# It returns -1 if a signal interrupts it.
wait_for_semaphore = types.ExternalFunction("sem_wait", types.intc(types.intp))


@define_intrinsic(types.int64)
def atomic_load(site: CallSite, address: Value) -> Value:
    pointer = to_pointer(site.builder, address, INT64)
    return site.builder.load_atomic(pointer, "seq_cst", WORD_BYTES)


@define_intrinsic(types.void)
def atomic_store(site: CallSite, address: Value, value: Value) -> None:
    pointer = to_pointer(site.builder, address, INT64)
    site.builder.store_atomic(
        emit_resize(site.builder, value, INT64), pointer, "release", WORD_BYTES
    )


def _define_update(operation: str) -> Callable[..., Any]:
    def update_word(site: CallSite, address: Value, operand: Value) -> Value:
        """Update the word at address, and return its value before."""
        pointer = to_pointer(site.builder, address, INT64)
        return site.builder.atomic_rmw(operation, pointer, operand, "seq_cst")

    return define_intrinsic(types.int64)(update_word)


add_to_word, set_word_bits, keep_word_bits = map(_define_update, ("add", "or", "and"))


@define_intrinsic(types.void)
def pause_processor(site: CallSite) -> None:
    """Let the core's other hardware thread run during a spin loop."""
    if platform.machine() == "x86_64":
        call_llvm(site.builder, "llvm.x86.sse2.pause", ir.VoidType())
