"""A queue of parallel loops that kernels post and helper threads serve without the GIL.

Any number of threads may post loops at once, from inside a task too. The poster runs its own loop's
tasks, so a loop ends even if no helper ever comes. Helpers prefer the loop nearest to its end, and
join a nested loop only when they would otherwise be idle (journal/native-tasks.md).

A task of a *background* loop may run for a whole forward pass. So between the tasks of its nested
loops, its thread helps the other loops. It must therefore not use its scratch memory.

A *thread state* is one thread's record: its queue, its depth and its scratch memory.
"""

from llvmlite import ir
from numba import types

from exactring.kernels.ir.atomics import (
    SEMAPHORE_BYTES,
    WORD_BYTES,
    add_to_word,
    atomic_load,
    atomic_store,
    initialize_semaphore,
    keep_word_bits,
    pause_processor,
    post_semaphore,
    set_word_bits,
    wait_for_semaphore,
)
from exactring.kernels.ir.intrinsics import INT64, CallSite, Value, define_intrinsic, to_pointer
from exactring.kernels.ir.memory import CACHE_LINE_BYTES
from exactring.kernels.ir.vectors import count_trailing_zeros
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel

NO_THREAD_STATE = 0  # runs every loop on the caller, and has no scratch memory
# (arguments, thread state address, task index) -> whether the task failed
TASK_FUNCTION_TYPE = ir.FunctionType(INT64, [INT64] * 3)

_SLOT_COUNT = 63  # one bit each in a positive mask; further loops run on their posters alone
_BACKGROUND_RANK, _ANY_RANK = 1 << 48, 1 << 62
_SPIN_COUNT = 2000  # about 50 us, which is what waking a thread costs in a virtual machine

# Byte offsets in a thread state. Scratch memory follows the first cache line.
THREAD_STATE_QUEUE, _DEPTH, THREAD_STATE_IS_BACKGROUND = 0, WORD_BYTES, 2 * WORD_BYTES
THREAD_STATE_SCRATCH = CACHE_LINE_BYTES
# Byte offsets in a queue. _OPEN has a bit for each slot that may have unclaimed tasks.
_OPEN, _IS_CLOSED = 0, WORD_BYTES
_USED, _SLEEPER_COUNT = CACHE_LINE_BYTES, CACHE_LINE_BYTES + WORD_BYTES
_WAKE_SEMAPHORE = 2 * CACHE_LINE_BYTES
_SLOTS = _WAKE_SEMAPHORE + SEMAPHORE_BYTES
# Byte offsets in a slot. _UNFINISHED counts the tasks, plus 1 until the poster goes to sleep.
_UNCLAIMED, _UNFINISHED, _TASK_COUNT, _FUNCTION, _ARGUMENTS, _POSTER_DEPTH, _HAS_FAILED = (
    i * WORD_BYTES for i in range(7)
)
_IS_BACKGROUND = 7 * WORD_BYTES
_END_SEMAPHORE = CACHE_LINE_BYTES
_SLOT_BYTES = _END_SEMAPHORE + SEMAPHORE_BYTES
QUEUE_BYTES = _SLOTS + _SLOT_COUNT * _SLOT_BYTES


@define_intrinsic(types.int64)
def _call_task(
    site: CallSite, function: Value, arguments: Value, thread_state_address: Value, index: Value
) -> Value:
    pointer = to_pointer(site.builder, function, TASK_FUNCTION_TYPE)
    return site.builder.call(pointer, [arguments, thread_state_address, index])


@inline_kernel
def _locate_slot(queue: int, slot_index: int) -> int:
    return queue + _SLOTS + slot_index * _SLOT_BYTES


@inline_kernel
def _wait_for_post(semaphore: int) -> None:
    while wait_for_semaphore(semaphore) != 0:
        pass


@helper_kernel
def _wake_helpers(queue: int, count: int) -> None:
    while count > 0 and atomic_load(queue + _SLEEPER_COUNT) > 0:
        if add_to_word(queue + _SLEEPER_COUNT, -1) > 0:
            post_semaphore(queue + _WAKE_SEMAPHORE)
            count -= 1
        else:
            add_to_word(queue + _SLEEPER_COUNT, 1)


@helper_kernel
def _run_next_task(thread_state_address: int, queue: int, slot_index: int) -> bool:
    """Return false if the slot has no unclaimed task. A claim keeps the slot's loop alive."""
    slot = _locate_slot(queue, slot_index)
    unclaimed_count = add_to_word(slot + _UNCLAIMED, -1)
    if unclaimed_count <= 0:
        return False
    if unclaimed_count == 1:
        keep_word_bits(queue + _OPEN, ~(1 << slot_index))
    else:  # each woken thread wakes others, which spreads the system calls
        _wake_helpers(queue, min(unclaimed_count - 1, 3))
    index, depth = (
        atomic_load(slot + _TASK_COUNT) - unclaimed_count,
        atomic_load(thread_state_address + _DEPTH),
    )
    is_background = atomic_load(thread_state_address + THREAD_STATE_IS_BACKGROUND)
    atomic_store(thread_state_address + _DEPTH, depth + 1)
    atomic_store(
        thread_state_address + THREAD_STATE_IS_BACKGROUND, atomic_load(slot + _IS_BACKGROUND)
    )
    if _call_task(
        atomic_load(slot + _FUNCTION), atomic_load(slot + _ARGUMENTS), thread_state_address, index
    ):
        atomic_store(slot + _HAS_FAILED, 1)
    atomic_store(thread_state_address + _DEPTH, depth)
    atomic_store(thread_state_address + THREAD_STATE_IS_BACKGROUND, is_background)
    if add_to_word(slot + _UNFINISHED, -1) == 1:
        post_semaphore(slot + _END_SEMAPHORE)
    return True


@helper_kernel
def _help_any_loop(thread_state_address: int, queue: int, min_depth: int, stop_rank: int) -> bool:
    """Run one task of the loop with the lowest rank below stop_rank; return whether one exists."""
    mask, best_index, best_rank = atomic_load(queue + _OPEN), -1, stop_rank
    while mask:
        index = count_trailing_zeros(mask)
        mask &= mask - 1
        slot = _locate_slot(queue, index)
        unclaimed_count, depth = atomic_load(slot + _UNCLAIMED), atomic_load(slot + _POSTER_DEPTH)
        rank = atomic_load(slot + _IS_BACKGROUND) * _BACKGROUND_RANK + (depth << 32)
        rank += unclaimed_count
        if unclaimed_count > 0 and depth >= min_depth and rank < best_rank:
            best_index, best_rank = index, rank
    return best_index >= 0 and _run_next_task(thread_state_address, queue, best_index)


@inline_kernel
def _acquire_slot(queue: int) -> int:
    """Return the index of a slot that is now the caller's, or -1."""
    while True:
        index = int(count_trailing_zeros(~atomic_load(queue + _USED)))
        if index >= _SLOT_COUNT:
            return -1
        if not set_word_bits(queue + _USED, 1 << index) >> index & 1:
            return index


@inline_kernel
def _wait_for_loop(thread_state_address: int, queue: int, slot: int) -> None:
    """Inside a task the scratch memory is in use, so only an outermost poster helps meanwhile."""
    may_help, spin_count = atomic_load(thread_state_address + _DEPTH) == 0, 0
    while atomic_load(slot + _UNFINISHED) > 1:
        has_helped = may_help and _help_any_loop(thread_state_address, queue, 1, _ANY_RANK)
        spin_count = 0 if has_helped else spin_count + 1
        pause_processor()
        if spin_count > _SPIN_COUNT:
            if add_to_word(slot + _UNFINISHED, -1) > 1:
                _wait_for_post(slot + _END_SEMAPHORE)
            return


@compile_kernel("void(int64, int64, int64, int64)")
def run_parallel_loop(
    thread_state_address: int, task_count: int, function: int, arguments: int
) -> None:
    """Call function(arguments, a thread state address, index) for each index below task_count."""
    queue = (
        atomic_load(thread_state_address + THREAD_STATE_QUEUE)
        if thread_state_address and task_count > 1
        else 0
    )
    slot_index, has_failed = _acquire_slot(queue) if queue else -1, 0
    if slot_index < 0:
        depth = add_to_word(thread_state_address + _DEPTH, 1) if thread_state_address else 0
        for index in range(task_count):
            has_failed |= _call_task(function, arguments, thread_state_address, index)
        if thread_state_address:
            atomic_store(thread_state_address + _DEPTH, depth)
    else:
        slot = _locate_slot(queue, slot_index)
        atomic_store(slot + _UNFINISHED, task_count + 1)
        atomic_store(slot + _TASK_COUNT, task_count)
        atomic_store(slot + _FUNCTION, function)
        atomic_store(slot + _ARGUMENTS, arguments)
        atomic_store(slot + _POSTER_DEPTH, atomic_load(thread_state_address + _DEPTH))
        atomic_store(slot + _HAS_FAILED, 0)
        is_background = atomic_load(thread_state_address + THREAD_STATE_IS_BACKGROUND)
        atomic_store(slot + _IS_BACKGROUND, is_background)
        atomic_store(slot + _UNCLAIMED, task_count)
        set_word_bits(queue + _OPEN, 1 << slot_index)
        while _run_next_task(thread_state_address, queue, slot_index):
            while is_background and _help_any_loop(
                thread_state_address, queue, 0, _BACKGROUND_RANK
            ):
                pass
        keep_word_bits(queue + _OPEN, ~(1 << slot_index))
        _wait_for_loop(thread_state_address, queue, slot)
        has_failed = atomic_load(slot + _HAS_FAILED)
        keep_word_bits(queue + _USED, ~(1 << slot_index))
    if has_failed:
        raise RuntimeError("a parallel task ran out of memory or refused its arguments")


@compile_kernel("void(int64)")
def initialize_queue(queue: int) -> None:
    """queue is the address of QUEUE_BYTES zeros, aligned to a cache line."""
    initialize_semaphore(queue + _WAKE_SEMAPHORE, 0, 0)
    for index in range(_SLOT_COUNT):
        initialize_semaphore(_locate_slot(queue, index) + _END_SEMAPHORE, 0, 0)


@compile_kernel("void(int64)")
def serve_loops(thread_state_address: int) -> None:
    """Be a helper until close_queue."""
    queue, spin_count = atomic_load(thread_state_address + THREAD_STATE_QUEUE), 0
    while not atomic_load(queue + _IS_CLOSED):
        spin_count = (
            0 if _help_any_loop(thread_state_address, queue, 0, _ANY_RANK) else spin_count + 1
        )
        pause_processor()
        if spin_count > _SPIN_COUNT:
            add_to_word(queue + _SLEEPER_COUNT, 1)
            if atomic_load(queue + _OPEN):  # its poster may have seen no sleeper
                _wake_helpers(queue, 1)
            _wait_for_post(queue + _WAKE_SEMAPHORE)
            spin_count = 0


@compile_kernel("void(int64, int64)")
def close_queue(queue: int, helper_count: int) -> None:
    atomic_store(queue + _IS_CLOSED, 1)
    for _ in range(helper_count):
        post_semaphore(queue + _WAKE_SEMAPHORE)
