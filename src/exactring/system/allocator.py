"""Keeps the C allocator from returning temporary buffers to the operating system."""

import ctypes
import platform

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8  # from glibc's malloc.h
_MAX_HEAP_ALLOCATION_BYTES = 16 << 20
_MAX_FREE_HEAP_BYTES = 256 << 20


def configure_allocator(has_one_heap: bool = True) -> None:
    """A fresh page costs more than sending it over loopback.

    With has_one_heap, call it before any thread starts.
    """
    if platform.libc_ver()[0] != "glibc":
        return
    set_option = ctypes.CDLL(None).mallopt
    set_option(_M_MMAP_THRESHOLD, _MAX_HEAP_ALLOCATION_BYTES)
    set_option(_M_TRIM_THRESHOLD, _MAX_FREE_HEAP_BYTES)
    # Frames are allocated by one thread and freed by another, so they should share one heap.
    if has_one_heap:
        set_option(_M_ARENA_MAX, 1)
