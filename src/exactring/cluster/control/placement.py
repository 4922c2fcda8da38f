"""Which machines and workers hold which chunks: balanced, and close to where the chunks are.

A chunk's machines are consecutive in name order, so M machines form only M groups, and few
combinations of failures lose a chunk (journal/sharded-state.md).
"""

import heapq
from collections import Counter
from collections.abc import Collection, Mapping, Sequence

import numpy as np

from exactring.cluster.protocol import Member
from exactring.cluster.settings import RunOptions
from exactring.collective.routes import MACHINE_GROUP_SIZE
from exactring.job.arrays import Int32Array
from exactring.job.layout import Layout


def place_on_machines(
    layout: Layout, present: Sequence[Collection[int]], replica_count: int
) -> list[list[int]]:
    """Return each chunk's machine indices; present[m] are the chunks that machine m has."""
    machine_count = len(present)
    scores: list[Counter[int]] = [Counter() for _ in range(layout.chunk_count)]
    for machine, chunks in enumerate(present):
        groups = [(machine - offset) % machine_count for offset in range(replica_count)]
        for chunk in chunks:
            scores[chunk].update(groups)
    first_machines: dict[int, int] = {}
    for chunks in _split_by_kind(layout, range(layout.chunk_count)):
        first_machines |= _balance_chunks(
            layout, {chunk: scores[chunk] for chunk in chunks}, range(machine_count)
        )
    return [
        [(first_machines[chunk] + offset) % machine_count for offset in range(replica_count)]
        for chunk in range(layout.chunk_count)
    ]


def place_on_workers(
    layout: Layout,
    members: Sequence[Member],
    in_memory: Sequence[Collection[int]],
    on_disk: Mapping[str, Collection[int]],
    options: RunOptions,
) -> Int32Array:
    """Return each chunk's holder ranks, owner first."""
    if options.replicas == "all":
        ranks = np.add.outer(np.arange(layout.chunk_count), np.arange(len(members)))
        return (ranks % len(members)).astype(np.int32)
    ranks_by_name: dict[str, list[int]] = {}
    for rank, member in enumerate(members):
        ranks_by_name.setdefault(member.machine, []).append(rank)
    machines = list(ranks_by_name.values())
    present = [
        set(on_disk.get(name, ())).union(*(in_memory[rank] for rank in ranks))
        for name, ranks in ranks_by_name.items()
    ]
    computes = [any(members[rank].computes for rank in ranks) for ranks in machines]
    groups = place_on_machines(layout, present, options.count_replicas(len(machines), len(members)))
    columns: list[dict[int, int]] = [{} for _ in machines]
    for chunk, group in enumerate(groups):
        # An owner that computes saves sending the sums to a holder-only machine and back.
        for column, machine in enumerate(sorted(group, key=lambda index: not computes[index])):
            columns[machine][chunk] = column
    holders = np.empty((layout.chunk_count, len(groups[0])), np.int32)
    for index, (machine_ranks, machine_columns) in enumerate(zip(machines, columns, strict=True)):
        ranks_in_turn = _rotate_ranks(machine_ranks, index)
        placed = _place_in_machine(layout, machine_columns, ranks_in_turn, in_memory)
        for chunk, rank in placed.items():
            holders[chunk, machine_columns[chunk]] = rank
    return holders


def _rotate_ranks(ranks: list[int], machine_index: int) -> list[int]:
    """Start each machine of a row or column of the routes' grid at a different worker.

    An owner's position in its machine selects the chunk's gateway on all others. With fewer dense
    chunks than workers, the first workers of each machine would otherwise carry all dense traffic.
    """
    start = sum(divmod(machine_index, MACHINE_GROUP_SIZE)) % len(ranks)
    return ranks[start:] + ranks[:start]


def _place_in_machine(
    layout: Layout, columns: dict[int, int], ranks: list[int], in_memory: Sequence[Collection[int]]
) -> dict[int, int]:
    scores: dict[int, Counter[int]] = {chunk: Counter() for chunk in columns}
    for rank in ranks:
        for chunk in scores.keys() & in_memory[rank]:
            scores[chunk][rank] = 1
    placed: dict[int, int] = {}
    # Owners also hash and gather, so they are balanced by themselves, from the other end.
    for is_owner, order in ((True, ranks), (False, ranks[::-1])):
        role_chunks = [chunk for chunk, column in columns.items() if (column == 0) == is_owner]
        for chunks in _split_by_kind(layout, role_chunks):
            placed |= _balance_chunks(layout, {chunk: scores[chunk] for chunk in chunks}, order)
    return placed


def _split_by_kind(layout: Layout, chunks: Collection[int]) -> tuple[list[int], list[int]]:
    """Dense chunks cost time in every step and embedding chunks cost memory: balance each."""
    dense = [chunk for chunk in chunks if chunk < layout.dense_chunk_count]
    return dense, [chunk for chunk in chunks if chunk >= layout.dense_chunk_count]


def _balance_chunks(
    layout: Layout, scores: dict[int, Counter[int]], bins: Sequence[int]
) -> dict[int, int]:
    """Give each chunk its best-scoring bin that is below the mean load, else the emptiest bin."""
    sizes = {chunk: int(layout.chunk_value_counts[chunk]) for chunk in scores}
    capacity = sum(sizes.values()) / len(bins)
    loads = dict.fromkeys(bins, 0)
    placed: dict[int, int] = {}
    distinct_scores = {value for item in scores.values() for value in item.values()}
    for score in sorted(distinct_scores, reverse=True):
        for chunk in (chunk for chunk in scores if chunk not in placed):
            options = [
                b for b, value in scores[chunk].items() if value == score and loads[b] < capacity
            ]
            if options:
                placed[chunk] = min(options, key=lambda option: (loads[option], option))
                loads[placed[chunk]] += sizes[chunk]
    heap = sorted((loads[item], position, item) for position, item in enumerate(bins))
    for chunk in (chunk for chunk in scores if chunk not in placed):
        load, position, placed[chunk] = heap[0]
        heapq.heapreplace(heap, (load + sizes[chunk], position, placed[chunk]))
    return placed
