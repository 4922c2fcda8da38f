"""One SHA-256 tree for each column over the record indices, built from any consecutive pieces.

A piece of the input keeps only its largest complete subtrees, and the cells of the two leaves that
it shares with its neighbours. So the result does not depend on files, splits or chunks.
"""

import hashlib
import itertools
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from exactring.datasets.stored_lineage import RangeHashes
from exactring.job.arrays import Int64Array
from exactring.kernels.ir.memory import copy_bytes, get_address
from exactring.kernels.jit import compile_kernel
from exactring.kernels.sha256 import allocate_address_table, hash_scattered_messages

Words = NDArray[np.uint64]

LEAF_RECORD_COUNT = 128
MAX_LEAF_WORD_COUNT = 2 * LEAF_RECORD_COUNT
# The words of a node: a digest, and then sums over its cells.
DIGEST_WORD_COUNT = 4
FORM_SUM, STABLE_SUM, ROUNDED_SUM, FILLED_COUNT, STABLE_COUNT, NODE_WORD_COUNT = range(4, 10)
# What a lineage stores for a column and range. A stable cell is one that has a form.
RANGE_ENTRY = np.dtype(
    [("digest", "V16")]
    + [(name, "<u4") for name in ("forms", "stable", "rounded", "filled_count", "stable_count")]
)
MIN_RANGE_RECORD_COUNT = 1024  # the cells of a smaller range could be guessed from its hash
_MAX_RANGE_COUNT = 128
_MAX_ENTRY_COUNT = 8192


class Subtree(msgspec.Struct, frozen=True):
    """The records from start to stop: an aligned power of two of leaves, or a part of one leaf."""

    start: int
    stop: int
    words: np.ndarray  # for each column its node, and in a part of a leaf, that leaf's cells


class CellTree(msgspec.Struct, frozen=True):
    """Consecutive records. A column that is absent equals one of empty cells."""

    widths: dict[str, int] = {}  # the words of a cell, by column name in sorted order
    subtrees: list[Subtree] = []


@compile_kernel("void(uint64[:, ::1], int64, uint64[:, ::1])")
def hash_nodes(contents: Words, word_count: int, nodes: Words) -> None:
    """Hash the first word_count words of each row into that node, which has its sums."""
    sources, targets, count = (
        allocate_address_table(len(nodes)),
        allocate_address_table(len(nodes)),
        0,
    )
    for row in range(len(nodes)):
        if nodes[row, FILLED_COUNT] > 0:
            sources[count] = get_address(contents, row * contents.shape[1])
            targets[count] = get_address(nodes, row * nodes.shape[1])
            count += 1
    hash_scattered_messages(sources, targets, count, 8 * word_count)


@compile_kernel("void(uint64[:, :, ::1], int64[:, ::1], uint64[:, :, ::1])")
def _reduce_nodes(nodes: Words, spans: Int64Array, roots: Words) -> None:
    """For each column, join the power of two of nodes in each span to roots[span, column]."""
    column_count = len(nodes)
    for span in range(len(spans)):
        count = spans[span, 1] - spans[span, 0]
        level = np.empty((column_count * count, NODE_WORD_COUNT), np.uint64)
        for column in range(column_count):
            source = get_address(nodes[column, spans[span, 0]], 0)
            copy_bytes(get_address(level[column * count], 0), source, 8 * NODE_WORD_COUNT * count)
        pairs = np.empty((len(level) // 2, 2 * DIGEST_WORD_COUNT), np.uint64)
        while count > 1:
            count //= 2
            for row in range(column_count * count):
                for word in range(NODE_WORD_COUNT):
                    left, right = level[2 * row, word], level[2 * row + 1, word]
                    if word < DIGEST_WORD_COUNT:
                        pairs[row, word], pairs[row, DIGEST_WORD_COUNT + word] = left, right
                    level[row, word] = left + right
            hash_nodes(pairs, 2 * DIGEST_WORD_COUNT, level[: column_count * count])
        byte_count = 8 * NODE_WORD_COUNT * column_count
        copy_bytes(get_address(roots[span], 0), get_address(level, 0), byte_count)


def build_tree(widths: dict[str, int], records: range, leaves: Words, edges: Words) -> CellTree:
    """leaves has the nodes by column and leaf, and edges the cells of the first and last leaf."""
    size, max_size = LEAF_RECORD_COUNT, _get_range_size(records.stop)
    start = min(records.start + -records.start % size, records.stop)
    stop = max(start, records.stop - records.stop % size)
    left, right = [], []
    if records.start < start:
        left.append(Subtree(records.start, start, np.hstack([leaves[:, 0], edges[:, 0]])))
    if stop < records.stop:
        right.append(Subtree(stop, records.stop, np.hstack([leaves[:, -1], edges[:, 1]])))
    bounds = [start]
    while start < stop:
        start += min(start & -start or max_size, max_size, 1 << (stop - start).bit_length() - 1)
        bounds.append(start)
    spans = np.array([*itertools.pairwise(bounds)], np.int64).reshape(-1, 2)
    roots = np.empty((len(spans), len(widths), NODE_WORD_COUNT), np.uint64)
    _reduce_nodes(leaves, spans // size - records.start // size, roots)
    return CellTree(widths, [*left, *map(Subtree, bounds, bounds[1:], roots), *right])


def merge_trees(trees: Iterable[CellTree]) -> CellTree:
    """Join trees of consecutive records, in order."""
    trees = list(trees)
    widths = dict(sorted({item for tree in trees for item in tree.widths.items()}))
    rows, stack = {name: row for row, name in enumerate(widths)}, list[Subtree]()
    for tree in trees:
        for subtree in tree.subtrees:
            if len(tree.widths) < len(widths):
                words = np.zeros((len(widths), subtree.words.shape[1]), np.uint64)
                words[[rows[name] for name in tree.widths]] = subtree.words
                subtree = Subtree(subtree.start, subtree.stop, words)
            _push_subtree(stack, subtree, widths, _get_range_size(subtree.stop))
    return CellTree(widths, stack)


def summarize_tree(tree: CellTree, range_stops: Sequence[int] | None = None) -> RangeHashes:
    """tree has all records. range_stops are those of an earlier summary of as many records."""
    *complete, last = tree.subtrees
    if last.words.shape[1] > NODE_WORD_COUNT:
        last = Subtree(last.start, last.stop, _finish_leaf(last.words, tree.widths))
    subtrees: list[Subtree] = []
    for subtree in (*complete, last):
        _push_subtree(subtrees, subtree, tree.widths, _get_range_size(last.stop))
    if range_stops is None:
        range_stops = _choose_range_stops(subtrees)
    ranges = [
        np.stack([item.words for item in subtrees if item.start < stop and start < item.stop], 1)
        for start, stop in itertools.pairwise([0, *range_stops])
    ]
    columns = {
        name: b"".join(_encode_entry(nodes[row]) for nodes in ranges)
        for row, name in enumerate(tree.widths)
    }
    return RangeHashes(range_stops=list(range_stops), columns=columns)


def hash_range(tree: CellTree, record_count: int) -> bytes:
    """Return the digest of a tree of one column and one range, which is not the last."""
    subtrees: list[Subtree] = []
    for subtree in tree.subtrees:
        _push_subtree(subtrees, subtree, tree.widths, _get_range_size(record_count))
    return _encode_entry(np.stack([item.words[0] for item in subtrees]))[:16]


def _get_range_size(record_count: int) -> int:
    """Return the size beyond which subtrees are not joined. It never falls as the count rises."""
    return max(MIN_RANGE_RECORD_COUNT, 1 << ((record_count - 1) // _MAX_RANGE_COUNT).bit_length())


def _join_nodes(left: Words, right: Words) -> Words:
    roots = np.empty((1, *left.shape), np.uint64)
    _reduce_nodes(np.stack([left, right], axis=1), np.array([[0, 2]]), roots)
    return roots.reshape(left.shape)


def _finish_leaf(words: Words, widths: dict[str, int]) -> Words:
    nodes = words[:, :NODE_WORD_COUNT].copy()
    for width in set(widths.values()):
        selected = nodes[rows := np.equal(list(widths.values()), width)]
        hash_nodes(words[rows, NODE_WORD_COUNT:], width * LEAF_RECORD_COUNT, selected)
        nodes[rows] = selected
    return nodes


def _push_subtree(
    stack: list[Subtree], right: Subtree, widths: dict[str, int], max_size: int
) -> None:
    while stack:
        left = stack[-1]
        assert left.stop == right.start, f"records {left.stop} to {right.start} have no cells"
        size = right.stop - left.start
        if right.start % LEAF_RECORD_COUNT:
            words = left.words + right.words
            words = _finish_leaf(words, widths) if size == LEAF_RECORD_COUNT else words
        elif size == 2 * (left.stop - left.start) <= max_size and left.start % size == 0:
            if size < 2 * LEAF_RECORD_COUNT:
                break
            words = _join_nodes(left.words, right.words)
        else:
            break
        right = Subtree(stack.pop().start, right.stop, words)
    stack.append(right)


def _choose_range_stops(subtrees: Sequence[Subtree]) -> list[int]:
    record_count, column_count = subtrees[-1].stop, len(subtrees[0].words)
    min_size, stops, filled_count = record_count * column_count // _MAX_ENTRY_COUNT, [0], 0
    for subtree in subtrees:
        filled_count += int(subtree.words[:, FILLED_COUNT].max(initial=0))
        if filled_count >= MIN_RANGE_RECORD_COUNT // 2 and subtree.stop - stops[-1] >= min_size:
            stops, filled_count = [*stops, subtree.stop], 0
    return [*stops[1:-1], record_count]


def _encode_entry(nodes: Words) -> bytes:
    """The sums are stored as hashes, because that of a single filled cell would reveal it."""
    sums = nodes.sum(axis=0, dtype=np.uint64)
    if sums[FILLED_COUNT] == 0:
        return bytes(RANGE_ENTRY.itemsize)
    entry = hashlib.sha256(nodes[:, :DIGEST_WORD_COUNT].tobytes()).digest()[:16]
    for index in (FORM_SUM, STABLE_SUM, ROUNDED_SUM):
        entry += hashlib.sha256(sums[index].tobytes()).digest()[:4] if sums[index] else bytes(4)
    return entry + bytes(sums[FILLED_COUNT:].astype("<u4").tobytes())
