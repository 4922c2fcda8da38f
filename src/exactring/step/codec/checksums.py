"""Checksums of bytes. They detect accidents; TLS and SHA-256 deal with intent."""

import numpy as np

from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.jit import compile_kernel
from exactring.kernels.random import INCREMENT, draw_bits, mix_bits


@compile_kernel("uint64(uint8[::1], int64)")
def checksum_bytes(data: Bytes, key: int) -> int:
    word_count, salt = len(data) // 8, draw_bits(np.uint64(0), key)
    words, checksum = data[: word_count * 8].view(np.uint64), salt
    for index in range(word_count):
        checksum += mix_bits(words[index] ^ (salt + np.uint64(index) * np.uint64(INCREMENT)))
    for index in range(word_count * 8, len(data)):
        checksum += mix_bits(np.uint64(data[index]) ^ draw_bits(salt, index))
    return checksum  # type: ignore[return-value]


@compile_kernel("int64[::1](uint8[::1], int64[::1], int64[::1])")
def checksum_chunks(data: Bytes, chunk_indices: Int64Array, byte_counts: Int64Array) -> Int64Array:
    """Return the checksum of each chunk in data. byte_counts covers all chunks of the layout."""
    checksums, start = np.empty(len(chunk_indices), np.int64), 0
    for position, chunk_index in enumerate(chunk_indices):
        stop = start + byte_counts[chunk_index]
        checksums[position] = checksum_bytes(data[start:stop], chunk_index)
        start = stop
    return checksums
