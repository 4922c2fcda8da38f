"""Keeps the C allocator from returning temporary buffers to the operating system."""

import ctypes
import platform

# From glibc's malloc.h
_M_TRIM_THRESHOLD, _M_TOP_PAD, _M_MMAP_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -2, -3, -4, -8
_MAX_HEAP_ALLOCATION_BYTES = 16 << 20
_MAX_FREE_HEAP_BYTES = 256 << 20
_MAX_FREE_TASK_BYTES = 1 << 30
_MIN_TRIMMED_BYTES = 128 << 10  # glibc's default
_THREAD_HEAP_BYTES = 64 << 20  # with a smaller top pad, glibc unmaps a thread's free heaps


def configure_allocator() -> None:
    """A fresh page costs more than sending it over loopback. Call it before any thread starts."""
    if platform.libc_ver()[0] != "glibc":
        return
    set_option = ctypes.CDLL(None).mallopt
    set_option(_M_MMAP_THRESHOLD, _MAX_HEAP_ALLOCATION_BYTES)
    set_option(_M_TRIM_THRESHOLD, _MAX_FREE_HEAP_BYTES)
    # Frames are allocated by one thread and freed by another, so they should share one heap.
    set_option(_M_ARENA_MAX, 1)


def retain_task_memory() -> None:
    """For a process that runs one task at a time, each with many buffers of tens of megabytes.

    Arrow's own allocator returns them after a second, and cannot be configured once it is loaded.
    """
    import pyarrow as pa

    if platform.libc_ver()[0] == "glibc":
        set_option = ctypes.CDLL(None).mallopt
        set_option(_M_MMAP_MAX, 0)
        set_option(_M_TOP_PAD, _THREAD_HEAP_BYTES)
        set_option(_M_TRIM_THRESHOLD, _MAX_FREE_TASK_BYTES)
        pa.set_memory_pool(pa.system_memory_pool())


def release_task_memory() -> None:
    """Undo retain_task_memory, and return the free memory to the operating system."""
    if platform.libc_ver()[0] == "glibc":
        library = ctypes.CDLL(None)
        library.mallopt(_M_TOP_PAD, _MIN_TRIMMED_BYTES)
        library.mallopt(_M_TRIM_THRESHOLD, _MIN_TRIMMED_BYTES)
        # malloc_trim leaves the top of a thread's heap, which only the next large free trims.
        bytearray(_MIN_TRIMMED_BYTES)
        library.malloc_trim(0)
