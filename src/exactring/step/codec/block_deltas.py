"""Sending only the 64-byte blocks of a buffer that changed since it was last sent.

The sender keeps a 32-bit hash of each block, not the block. Each delta carries a 64-bit checksum
of the whole buffer, so the receiver notices a block that a hash collision left out.
"""

import struct

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import Bytes
from exactring.kernels.jit import compile_kernel
from exactring.kernels.random import INCREMENT, mix_bits

BLOCK_BYTES = 64  # the masters, or the moments, of one embedding row of width 16
_BLOCK_WORDS = BLOCK_BYTES // 8
_HEADER = struct.Struct("<QQ")  # the buffer's byte count and checksum; blocks and indices follow
_INDEX_TYPE = np.dtype("<u4")


def compute_delta_limit(byte_count: int) -> int:
    """Return the size of the largest delta of a buffer of byte_count bytes."""
    return _HEADER.size + _count_blocks(byte_count) * (BLOCK_BYTES + _INDEX_TYPE.itemsize)


class DeltaEncoder:
    """The sender's side of one buffer, whose size never changes."""

    def __init__(self) -> None:
        self._sent_hashes: NDArray[np.uint32] | None = None

    def encode_delta(self, content: Bytes) -> bytes:
        """Return the delta from the previous content, or from nothing, to content."""
        padding = -len(content) % BLOCK_BYTES
        blocks = (np.pad(content, (0, padding)) if padding else content).reshape(-1, BLOCK_BYTES)
        hashes, checksum = _hash_blocks(blocks.reshape(-1).view(np.uint64))
        previous_hashes = ~hashes if self._sent_hashes is None else self._sent_hashes
        indices, self._sent_hashes = np.flatnonzero(hashes != previous_hashes), hashes
        parts = blocks.take(indices, axis=0).reshape(-1).data, indices.astype(_INDEX_TYPE).data
        return b"".join([_HEADER.pack(len(content), checksum), *parts])


class DeltaDecoder:
    """The receiver's copy of one buffer."""

    def __init__(self, byte_count: int) -> None:
        self._blocks = np.zeros((_count_blocks(byte_count), BLOCK_BYTES), np.uint8)
        self._checksum: int | None = None
        self.content: Bytes = self._blocks.reshape(-1)[:byte_count]

    def apply_delta(self, delta: memoryview) -> None:
        """Update content. Raises ValueError if delta is not one of a buffer of this size."""
        count, excess = divmod(len(delta) - _HEADER.size, BLOCK_BYTES + _INDEX_TYPE.itemsize)
        if count < 0 or excess or _HEADER.unpack_from(delta)[0] != len(self.content):
            raise ValueError(f"{len(delta)} bytes are not a delta of {len(self.content)} bytes")
        blocks = np.frombuffer(delta, f"V{BLOCK_BYTES}", count, _HEADER.size)
        indices = np.frombuffer(delta, _INDEX_TYPE, count, _HEADER.size + count * BLOCK_BYTES)
        if indices.max(initial=0) >= len(self._blocks):
            raise ValueError(f"block index {indices.max()} is not below {len(self._blocks)}")
        self._blocks.view(blocks.dtype).reshape(-1).put(indices, blocks)
        self._checksum = _HEADER.unpack_from(delta)[1]

    def is_intact(self) -> bool:
        """Return whether content has the checksum of the sender's buffer at its last delta."""
        return _hash_blocks(self._blocks.reshape(-1).view(np.uint64))[1] == self._checksum


def _count_blocks(byte_count: int) -> int:
    return -(-byte_count // BLOCK_BYTES)


@compile_kernel("Tuple((uint32[::1], uint64))(uint64[::1])")
def _hash_blocks(words: NDArray[np.uint64]) -> tuple[NDArray[np.uint32], int]:
    """Return the low half of each block's 64-bit hash, and the sum of the whole hashes."""
    mixed = np.empty(len(words), np.uint64)
    for index in range(len(words)):  # a loop of its own, so that it is vectorized
        mixed[index] = mix_bits(words[index] ^ (np.uint64(index) * np.uint64(INCREMENT)))
    hashes, checksum = np.empty(len(words) // _BLOCK_WORDS, np.uint32), np.uint64(0)
    for block in range(len(hashes)):
        total = np.uint64(0)
        for word in range(_BLOCK_WORDS):
            total += mixed[block * _BLOCK_WORDS + word]
        hashes[block] = total
        checksum += total
    return hashes, checksum  # type: ignore[return-value]
