"""The weights hash of docs/reference/hashes.md: chunk digests, tensor digests, and their root."""

import hashlib
import struct
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Bytes, Int32Array
from exactring.job.layout import CHUNK_VALUE_COUNT, Layout
from exactring.kernels.sha256 import DIGEST_BYTES
from exactring.numerics.digest_trees import LEAF_VALUE_COUNT, DigestTrees


class WeightsDigest(NamedTuple):
    weights_hash: str
    tensor_hashes: tuple[str, ...]  # in the order of Layout.tensors


def hash_master_chunk(master: Int32Array) -> bytes:
    """Return the digest of one chunk's master weights, flat or in the chunk's shape."""
    return hash_master_chunks([master])


def hash_master_chunks(masters: Sequence[Int32Array]) -> bytes:
    """Return the concatenated results of hash_master_chunk, from one call of the kernel."""
    padded = list(map(_pad_to_leaves, masters))
    indices, sizes = np.arange(len(masters)), np.array([master.size for master in masters])
    base = np.empty(1, np.int32)  # the kernel adds the offsets to its address, so nothing is copied
    offsets = (np.array([words.ctypes.data for words in padded]) - base.ctypes.data) // 4
    return DigestTrees(indices, sizes).compute_roots(indices, base, offsets).tobytes()


def _pad_to_leaves(master: Int32Array) -> Int32Array:
    if not 0 < master.size <= CHUNK_VALUE_COUNT:
        raise ValueError(f"master has {master.size} values, expected 1 to {CHUNK_VALUE_COUNT}")
    words: Int32Array = np.require(master, np.int32, ("C", "A")).reshape(-1)
    padding_count = -master.size % LEAF_VALUE_COUNT
    return np.pad(words, (0, padding_count)) if padding_count else words


def combine_digests(layout: Layout, chunk_digests: Bytes) -> WeightsDigest:
    """Combine chunk_digests, of shape (layout.chunk_count, 32), into the weights hash."""
    digests = np.ascontiguousarray(chunk_digests).reshape(layout.chunk_count, DIGEST_BYTES)
    starts = layout.tensor_chunk_starts.tolist()
    tensor_digests = []
    for tensor, start, stop in zip(layout.tensors, starts, starts[1:], strict=False):
        header = tensor.name.encode() + struct.pack("<xQQ", tensor.row_count, tensor.column_count)
        tensor_digests.append(hashlib.sha256(header + digests[start:stop].tobytes()).digest())
    weights_hash = hashlib.sha256(b"".join(tensor_digests)).hexdigest()
    return WeightsDigest(weights_hash, tuple(digest.hex() for digest in tensor_digests))
