"""One array of int32 words, in which regions are allocated and freed without moving the others."""

from collections import defaultdict

import numpy as np

from exactring.kernels.ir.memory import CACHE_LINE_BYTES


class WordArena:
    """A page takes memory only after its first write, so spare capacity is only address space."""

    def __init__(self, capacity: int) -> None:
        """capacity counts words. The first is aligned to a cache line."""
        words = np.zeros(capacity + CACHE_LINE_BYTES // 4, np.int32)
        self.words = words[-words.ctypes.data % CACHE_LINE_BYTES // 4 :]
        self.capacity = capacity
        self._unused_offset = 0  # no word from here on has been allocated
        self._free_offsets: dict[int, list[int]] = defaultdict(list)  # by region size

    def allocate_region(self, size: int) -> int | None:
        """Return the offset of size zeroed words, or None if they do not fit."""
        if self._free_offsets[size]:
            offset = self._free_offsets[size].pop()
            self.words[offset : offset + size] = 0
            return offset
        if self._unused_offset + size > self.capacity:
            return None
        self._unused_offset += size
        return self._unused_offset - size

    def free_region(self, offset: int, size: int) -> None:
        self._free_offsets[size].append(offset)
