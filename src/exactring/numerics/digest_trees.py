"""The SHA-256 trees of chunks (hashes.md), rehashed only above the leaves that changed."""

from typing import NamedTuple

import numpy as np
from numba import carray, types

from exactring.errors import CorruptionError
from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.job.layout import CHUNK_VALUE_COUNT
from exactring.kernels.ir.memory import define_stack_allocator, get_address
from exactring.kernels.jit import compile_kernel, inline_kernel
from exactring.kernels.parallel import divide_up, parallel_kernel
from exactring.kernels.sha256 import (
    DIGEST_BYTES,
    SPARE_ADDRESS_COUNT,
    hash_scattered_messages,
)
from exactring.kernels.signatures import Bytes2D, Bytes3D, Int64s1D, describe_tuple
from exactring.kernels.task_queue import NO_THREAD_STATE

_MESSAGE_BYTES = 512
LEAF_VALUE_COUNT = _MESSAGE_BYTES // 4

_MAX_LEAF_COUNT = CHUNK_VALUE_COUNT // LEAF_VALUE_COUNT
_FAN_OUT = _MESSAGE_BYTES // DIGEST_BYTES
# Index of each level's first digest. A level below the root is zero-padded to whole messages.
_LEVEL_STARTS = (0, 512, 544, 560)
_LEAVES_PER_NODE = tuple(_FAN_OUT**level for level in range(len(_LEVEL_STARTS)))
_TREE_DIGEST_COUNT = _LEVEL_STARTS[-1] + 2  # whole cache lines
# The spare last digest is a checksum: with it, the 64-bit words of a tree add up to 0.
_CHECKSUM_INDEX = _TREE_DIGEST_COUNT - 1
_CHUNKS_PER_TASK = 32
_FLAGS_PER_WORD = 8
_TABLE_COUNT = 4  # of update_trees; those of a single chunk are on its stack
_STACK_TABLE_SIZE = _MAX_LEAF_COUNT + SPARE_ADDRESS_COUNT
_allocate_tables = define_stack_allocator(np.int64, _TABLE_COUNT * _STACK_TABLE_SIZE)


class TreeArrays(NamedTuple):
    nodes: Bytes3D  # by slot
    changed_leaves: Bytes2D  # by slot; whoever changes a master weight sets its leaf's flag to 1
    slots: Int64s1D  # by chunk
    leaf_counts: Int64s1D


TREE_ARRAYS_TYPE = describe_tuple(TreeArrays)
_UPDATE_TYPES = (
    TREE_ARRAYS_TYPE,
    types.int64[::1],
    types.int32[::1],
    types.int64[::1],
    types.uint8[:, ::1],
)


class DigestTrees:
    """One cached tree for each held chunk. Calls on distinct chunks may run concurrently."""

    def __init__(self, slots: Int64Array, value_counts: Int64Array) -> None:
        """slots numbers the held chunks from 0, and is -1 for the others."""
        slot_count = slots.max() + 1
        self.arrays = TreeArrays(
            np.zeros((slot_count, _TREE_DIGEST_COUNT, DIGEST_BYTES), np.uint8),
            np.ones((slot_count, _MAX_LEAF_COUNT), np.uint8),
            slots,
            -(-value_counts // LEAF_VALUE_COUNT),
        )

    def copy_trees(self, source: "DigestTrees", chunk_indices: Int64Array) -> None:
        """Take the cached trees of chunk_indices from source, so that they are not rehashed."""
        new, old = self.arrays, source.arrays
        for slot, old_slot in zip(new.slots[chunk_indices], old.slots[chunk_indices], strict=True):
            new.nodes[slot] = old.nodes[old_slot]
            new.changed_leaves[slot] = old.changed_leaves[old_slot]

    def verify_checksums(self) -> None:
        """Raise CorruptionError if a cached digest has ever changed other than by rehashing."""
        if (totals := self.arrays.nodes.view(np.int64).sum(axis=(1, 2))).any():
            raise CorruptionError(f"{np.count_nonzero(totals)} cached digest trees are damaged")

    def compute_roots(
        self,
        chunk_indices: Int64Array,
        words: Int32Array,
        offsets: Int64Array,
        thread_state_address: int = NO_THREAD_STATE,
    ) -> Bytes:
        """Return the digests of chunk_indices.

        The values of chunk i start at words[offsets[i]], and zeros follow them up to a whole leaf.
        """
        roots = np.empty((len(chunk_indices), DIGEST_BYTES), np.uint8)
        if not _update_in_groups(
            thread_state_address, self.arrays, chunk_indices, words, offsets, roots
        ):
            raise ValueError(f"chunk_indices = {chunk_indices} must be held")
        return roots


@inline_kernel
def _adjust_checksums(
    node_words: Int64Array, slots: Int64Array, entries: Int64Array, level: int, sign: int
) -> None:
    """Add sign times the digests of the queue entries to the checksums of their trees."""
    for entry in entries:
        chunk, index = divmod(entry, _MAX_LEAF_COUNT)
        slot, node, total = slots[chunk], _LEVEL_STARTS[level] + index, 0
        for word in range(DIGEST_BYTES // 8):
            total += node_words[slot, node, word]
        node_words[slot, _CHECKSUM_INDEX, 0] += sign * total


@compile_kernel(_UPDATE_TYPES)
def update_trees(
    trees: TreeArrays,
    chunk_indices: Int64Array,
    words: Int32Array,
    offsets: Int64Array,
    roots: Bytes,
) -> bool:
    """Hash level by level across all trees, so that the upper levels fill the lanes too."""
    nodes, changed_leaves, slots, leaf_counts = trees
    capacity = 0
    for chunk in chunk_indices:
        if not 0 <= chunk < len(slots) or slots[chunk] < 0:
            return False
        capacity += leaf_counts[chunk]
    tables = carray(_allocate_tables(), (_TABLE_COUNT, _STACK_TABLE_SIZE))
    if capacity > _MAX_LEAF_COUNT:
        tables = np.empty((_TABLE_COUNT, capacity + SPARE_ADDRESS_COUNT), np.int64)
    # A queue entry is chunk * _MAX_LEAF_COUNT + the node's index in its level.
    queue, parents, sources, targets, count = tables[0], tables[1], tables[2], tables[3], 0
    for chunk in chunk_indices:
        flags = changed_leaves[slots[chunk]]
        flag_words = flags.view(np.int64)
        for word in range(divide_up(leaf_counts[chunk], _FLAGS_PER_WORD)):
            if flag_words[word]:  # most leaves of an embedding table do not change
                first_leaf = word * _FLAGS_PER_WORD
                for leaf in range(
                    first_leaf, min(first_leaf + _FLAGS_PER_WORD, leaf_counts[chunk])
                ):
                    queue[count] = chunk * _MAX_LEAF_COUNT + leaf
                    count += flags[leaf] != 0
                flag_words[word] = 0

    node_words = nodes.view(np.int64)
    for level in range(len(_LEVEL_STARTS)):
        parent_count, entries = 0, queue[:count]
        _adjust_checksums(node_words, slots, entries, level, 1)
        for entry in range(count):
            chunk, index = divmod(queue[entry], _MAX_LEAF_COUNT)
            tree = get_address(nodes, slots[chunk] * _TREE_DIGEST_COUNT * DIGEST_BYTES)
            below = get_address(words, offsets[chunk])
            if level > 0:
                below = tree + _LEVEL_STARTS[level - 1] * DIGEST_BYTES
            sources[entry] = below + index * _MESSAGE_BYTES
            targets[entry] = tree + (_LEVEL_STARTS[level] + index) * DIGEST_BYTES
            parent = chunk * _MAX_LEAF_COUNT + index // _FAN_OUT
            is_new = parent_count == 0 or parents[parent_count - 1] != parent
            if is_new and leaf_counts[chunk] > _LEAVES_PER_NODE[level]:
                parents[parent_count] = parent
                parent_count += 1
        hash_scattered_messages(sources, targets, count, _MESSAGE_BYTES)
        _adjust_checksums(node_words, slots, entries, level, -1)
        queue, parents, count = parents, queue, parent_count

    for position, chunk in enumerate(chunk_indices):
        level = 0
        while leaf_counts[chunk] > _LEAVES_PER_NODE[level]:
            level += 1
        for byte in range(DIGEST_BYTES):
            roots[position, byte] = nodes[slots[chunk], _LEVEL_STARTS[level], byte]
    return True


@parallel_kernel
def _update_group(
    _thread_state_address: int,
    index: int,
    trees: TreeArrays,
    chunk_indices: Int64Array,
    words: Int32Array,
    offsets: Int64Array,
    roots: Bytes,
    is_valid: Bytes,
) -> None:
    group = slice(index * _CHUNKS_PER_TASK, (index + 1) * _CHUNKS_PER_TASK)
    is_valid[index] = update_trees(trees, chunk_indices[group], words, offsets, roots[group])


@compile_kernel((types.int64, *_UPDATE_TYPES))
def _update_in_groups(
    thread_state_address: int,
    trees: TreeArrays,
    chunk_indices: Int64Array,
    words: Int32Array,
    offsets: Int64Array,
    roots: Bytes,
) -> bool:
    is_valid = np.empty(divide_up(len(chunk_indices), _CHUNKS_PER_TASK), np.uint8)
    _update_group(
        thread_state_address, len(is_valid), (trees, chunk_indices, words, offsets, roots, is_valid)
    )
    return bool(is_valid.all())
