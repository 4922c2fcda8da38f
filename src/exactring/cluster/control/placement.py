"""Which machines and workers hold which chunks: balanced, and close to where the chunks are.

A chunk's machines are consecutive in the order of their names' hashes. M machines then form only M
groups, so few combinations of failures lose a chunk (journal/sharded-state.md). Machines that fail
together, such as those of a rack, often have consecutive names, but not consecutive hashes.
"""

import hashlib
import heapq
import itertools
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence

import numpy as np

from exactring.cluster.protocol import Member
from exactring.cluster.settings import RunOptions
from exactring.collective.routes import MACHINE_GROUP_SIZE, NO_PEER
from exactring.job.arrays import Int32Array
from exactring.job.layout import CHUNK_VALUE_COUNT, STATE_BYTES_PER_VALUE, Layout

MIN_HOLDER_COUNT = 2  # a save needs every chunk on two machines

# For each chunk, how well it suits some bins. Bins that it does not list score 0.
Scores = dict[int, dict[int, int]]


def sort_into_holder_order(names: Iterable[str]) -> list[str]:
    """Return machine names in the cyclic order in which consecutive ones hold the same chunks."""
    return sorted(names, key=lambda name: hashlib.sha256(name.encode()).digest())


def place_on_machines(
    layout: Layout, present: Mapping[str, Collection[int]], replica_count: int
) -> list[list[int]]:
    """Return each chunk's machines as indices into present, which has each machine's chunks."""
    machine_count, sizes = len(present), layout.chunk_value_counts.tolist()
    names, indices = sort_into_holder_order(present), {name: i for i, name in enumerate(present)}
    order = [indices[name] for name in names]
    scores: list[dict[int, int]] = [{} for _ in range(layout.chunk_count)]
    for machine, chunks in enumerate(present[name] for name in names):
        for offset in range(replica_count if chunks and replica_count < machine_count else 0):
            group = (machine - offset) % machine_count
            for chunk in chunks:
                scores[chunk][group] = scores[chunk].get(group, 0) + 1
    first_machines: dict[int, int] = {}
    followers = _find_follower_chunks(layout)
    for chunks in _split_by_kind(layout, [c for c in range(len(sizes)) if c not in followers]):
        kind_scores = {chunk: scores[chunk] for chunk in chunks}
        first_machines |= _balance_chunks(sizes, kind_scores, range(machine_count))
    first_machines |= {chunk: first_machines[leader] for chunk, leader in followers.items()}
    return [
        [order[(first_machines[chunk] + offset) % machine_count] for offset in range(replica_count)]
        for chunk in range(layout.chunk_count)
    ]


def place_on_workers(
    layout: Layout,
    members: Sequence[Member],
    in_memory: Sequence[Collection[int]],
    on_disk: Mapping[str, Collection[int]],
    options: RunOptions,
) -> Int32Array:
    """Return each chunk's holder ranks, owner first.

    in_memory has the chunks of each rank, and on_disk those of each machine name.
    """
    if options.replicas == "all":
        ranks = np.add.outer(np.arange(layout.chunk_count), np.arange(len(members)))
        return (ranks % len(members)).astype(np.int32)
    ranks_by_name: dict[str, list[int]] = {}
    for rank, member in enumerate(members):
        ranks_by_name.setdefault(member.machine, []).append(rank)
    machines = [_rotate_ranks(ranks, index) for index, ranks in enumerate(ranks_by_name.values())]
    present = {
        name: set(on_disk.get(name, ())).union(*(in_memory[rank] for rank in ranks))
        for name, ranks in ranks_by_name.items()
    }
    groups = place_on_machines(layout, present, options.count_replicas(len(machines), len(members)))
    # An owner that computes saves sending the sums to a holder-only machine and back.
    is_holder_only = [not any(members[rank].computes for rank in ranks) for ranks in machines]
    groups = [sorted(group, key=is_holder_only.__getitem__) for group in groups]
    return _place_in_machines(layout, groups, machines, in_memory)


def defer_moves(
    layout: Layout,
    target: Int32Array,
    members: Sequence[Member],
    in_memory: Sequence[Collection[int]],
    max_byte_count: float,
) -> Int32Array:
    """Return holders for a generation that starts before the embedding chunks of target move.

    Return target itself if its moves make no machine send or receive more than max_byte_count.
    Otherwise each such chunk stays with the ranks that have it in memory, and its row ends in
    NO_PEER for each lost replica. A dense chunk always moves at once: every step changes all of it.
    """
    sources: dict[int, list[int]] = {}
    for rank, chunks in enumerate(in_memory):
        for chunk in chunks:
            if chunk >= layout.dense_chunk_count:
                sources.setdefault(chunk, []).append(rank)
    rows, sizes = target.tolist(), (STATE_BYTES_PER_VALUE * layout.chunk_value_counts).tolist()
    moving_chunks = []
    sent_byte_counts: Counter[str] = Counter()
    received_byte_counts: Counter[str] = Counter()
    for chunk, ranks in sources.items():
        if receivers := [rank for rank in rows[chunk] if chunk not in in_memory[rank]]:
            moving_chunks.append(chunk)
            for rank in receivers:
                received_byte_counts[members[rank].machine] += sizes[chunk]
            for rank in ranks:
                sent_byte_counts[members[rank].machine] += (
                    sizes[chunk] * len(receivers) // len(ranks)
                )
    if max((sent_byte_counts | received_byte_counts).values(), default=0) <= max_byte_count:
        return target
    holders = target.copy()
    for chunk in moving_chunks:
        row = _choose_interim_holders(rows[chunk], sources[chunk], members)
        holders[chunk] = row + [NO_PEER] * (target.shape[1] - len(row))
    return holders


def list_held_chunks(holders: Int32Array, member_count: int) -> list[list[int]]:
    """Return the chunks of each rank in ascending order."""
    held_chunks: list[list[int]] = [[] for _ in range(member_count)]
    for chunk, ranks in enumerate(holders.tolist()):
        for rank in ranks:
            if rank != NO_PEER:
                held_chunks[rank].append(chunk)
    return held_chunks


def _choose_interim_holders(
    target_ranks: list[int], source_ranks: list[int], members: Sequence[Member]
) -> list[int]:
    """Return source_ranks on distinct machines, and as many of target_ranks as a save needs."""
    ranks_by_machine: dict[str, int] = {}
    for rank in (*(rank for rank in target_ranks if rank in source_ranks), *source_ranks):
        if len(ranks_by_machine) < len(target_ranks):
            ranks_by_machine.setdefault(members[rank].machine, rank)
    for rank in target_ranks:
        if len(ranks_by_machine) < MIN_HOLDER_COUNT:
            ranks_by_machine.setdefault(members[rank].machine, rank)
    return sorted(ranks_by_machine.values(), key=lambda rank: not members[rank].computes)


def _rotate_ranks(ranks: list[int], machine_index: int) -> list[int]:
    """Start each machine of a row or column of the routes' grid at a different worker.

    An owner's position in its machine selects the chunk's gateway on all others. With fewer dense
    chunks than workers, the first workers of each machine would otherwise carry all dense traffic.
    """
    start = sum(divmod(machine_index, MACHINE_GROUP_SIZE)) % len(ranks)
    return ranks[start:] + ranks[:start]


def _place_in_machines(
    layout: Layout,
    groups: list[list[int]],
    machines: list[list[int]],
    in_memory: Sequence[Collection[int]],
) -> Int32Array:
    """Choose a worker on each machine of groups[chunk]. machines has the ranks of each machine.

    Owners also hash and send, so they are balanced separately from replicas. An embedding chunk's
    replica prefers the position that its owner has in its own machine: the chunks of one owner
    then have the same replicas, and share frames.
    """
    holders = np.array([ranks[0] for ranks in machines], np.int32)[groups]
    sizes = layout.chunk_value_counts.tolist()
    positions = {rank: position for ranks in machines for position, rank in enumerate(ranks)}
    followers = _find_follower_chunks(layout)
    for is_owner in (True, False):
        columns_by_machine: dict[int, dict[int, int]] = {}
        for chunk, group in enumerate(groups):
            for column in (0,) if is_owner else range(1, len(group)):
                if len(machines[group[column]]) > 1 and chunk not in followers:
                    columns_by_machine.setdefault(group[column], {})[chunk] = column
        owners = holders[:, 0].tolist()
        for machine, columns in columns_by_machine.items():
            ranks = machines[machine]
            scores: Scores = {chunk: {} for chunk in columns}
            for chunk, column in columns.items():
                if not is_owner and chunk >= layout.dense_chunk_count:
                    scores[chunk][ranks[(positions[owners[chunk]] - column) % len(ranks)]] = 1
            for rank in ranks:
                for chunk in filter(scores.__contains__, in_memory[rank]):
                    scores[chunk][rank] = 2
            # With few chunks, owners fill a machine's first workers and replicas its last ones.
            order = ranks if is_owner else ranks[::-1]
            for chunks in _split_by_kind(layout, columns):
                kind_scores = {chunk: scores[chunk] for chunk in chunks}
                for chunk, rank in _balance_chunks(sizes, kind_scores, order).items():
                    holders[chunk, columns[chunk]] = rank
    holders[list(followers)] = holders[list(followers.values())]
    return holders


def _find_follower_chunks(layout: Layout) -> dict[int, int]:
    """Map the dense chunks outside the hidden matrices to the first one, if they are a small load.

    Every worker sends its sums of all of them. With the same holders they share one frame.
    """
    is_vector = np.array([t.kind != "weight" or t.row_count == 1 for t in layout.tensors])
    chunks = np.flatnonzero(is_vector[layout.chunk_table[: layout.dense_chunk_count, 0]])
    is_small = layout.chunk_value_counts[chunks].sum() <= CHUNK_VALUE_COUNT
    if not is_small or layout.dense_parameter_count < 16 * CHUNK_VALUE_COUNT:
        return {}
    return dict.fromkeys(chunks[1:].tolist(), int(chunks[0]))


def _split_by_kind(layout: Layout, chunks: Collection[int]) -> tuple[list[int], list[int]]:
    """Dense chunks cost time in every step and embedding chunks cost memory: balance each."""
    dense = [chunk for chunk in chunks if chunk < layout.dense_chunk_count]
    return dense, [chunk for chunk in chunks if chunk >= layout.dense_chunk_count]


def _balance_chunks(sizes: list[int], scores: Scores, bins: Sequence[int]) -> dict[int, int]:
    """Give each chunk its best-scoring bin that is below the mean load, else the emptiest bin.

    A bin's load exceeds the mean by less than one chunk. Chunks go in order of descending size,
    so the small ones fill the gaps, and a placement that this function made stays as it is.
    """
    capacity = sum(sizes[chunk] for chunk in scores) / len(bins)
    loads = dict.fromkeys(bins, 0)
    placed: dict[int, int] = {}
    # With fewer chunks than bins, ties go to evenly spaced bins, whose groups overlap the least.
    spaced = {index * len(bins) // len(scores) for index in range(len(scores))}
    heap = sorted((0, index not in spaced, index) for index in range(len(bins)))

    def find_emptiest_bin() -> int:
        while (load := loads[bins[heap[0][2]]]) != heap[0][0]:  # loads only grow
            heapq.heapreplace(heap, (load, *heap[0][1:]))
        return bins[heap[0][2]]

    by_size = sorted(scores, key=sizes.__getitem__, reverse=True)
    for size, group in itertools.groupby(by_size, key=sizes.__getitem__):
        chunks = list(group)
        for score in sorted({value for c in chunks for value in scores[c].values()}, reverse=True):
            for chunk in chunks:
                options = [
                    item
                    for item, value in scores[chunk].items()
                    if value == score and loads[item] < capacity
                ]
                if options:
                    placed[chunk] = min(options, key=loads.__getitem__)
                    loads[placed[chunk]] += size
            chunks = [chunk for chunk in chunks if chunk not in placed]
        for chunk in chunks:
            placed[chunk] = find_emptiest_bin()
            loads[placed[chunk]] += size
    return placed
