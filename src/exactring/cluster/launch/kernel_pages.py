"""Giving each forked process its own, checked copy of the kernels' code and constant tables.

A fork shares those pages. So one flipped bit would reach a worker, its checker, and every process
that replaces them (journal/bugs/new-flip-in-shared-kernel-page.md).
"""

import ctypes
import mmap
import os
import zlib
from functools import partial
from pathlib import Path
from typing import NamedTuple

_PROTECTIONS = {"r--p": mmap.PROT_READ, "r-xp": mmap.PROT_READ | mmap.PROT_EXEC}
_mprotect = ctypes.CDLL(None).mprotect
_mprotect.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int


class _Region(NamedTuple):
    address: int
    protection: int
    content: bytes
    checksum: int


def copy_kernel_pages_at_fork() -> None:
    """Call it once, after the kernels are loaded. They are the anonymous read-only memory."""
    regions = []
    for line in Path("/proc/self/maps").read_text(errors="replace").splitlines():
        addresses, permissions, _, _, _, *name = line.split()
        if permissions in _PROTECTIONS and not name:
            start, stop = (int(text, 16) for text in addresses.split("-"))
            content = ctypes.string_at(start, stop - start)
            regions.append(_Region(start, _PROTECTIONS[permissions], content, zlib.crc32(content)))
    os.register_at_fork(after_in_child=partial(_rewrite_regions, regions))


def _rewrite_regions(regions: list[_Region]) -> None:
    for address, protection, content, checksum in regions:
        size = len(content)
        intact = content if zlib.crc32(content) == checksum else ctypes.string_at(address, size)
        if _mprotect(address, size, mmap.PROT_READ | mmap.PROT_WRITE) == 0:
            ctypes.memmove(address, intact, size)
            _mprotect(address, size, protection)
