"""Which machines and workers hold which chunks: balanced, and close to where the chunks are.

A chunk's machines are consecutive in the order of their names' hashes. M machines then form only M
groups, so few combinations of failures lose a chunk (journal/sharded-state.md). Machines that fail
together, such as those of a rack, often have consecutive names, but not consecutive hashes.
With zones, the groups are those of zones.py instead, and their machines take turns as the owner.
"""

import hashlib
import heapq
import itertools
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence

import numpy as np

from exactring.cluster.control.copies.zones import (
    Domain,
    Zones,
    form_zone_groups,
    has_shared_domain,
    map_failure_domains,
)
from exactring.cluster.protocol import Member
from exactring.cluster.settings import RunOptions
from exactring.job.arrays import Int32Array
from exactring.job.layout import CHUNK_VALUE_COUNT, STATE_BYTES_PER_VALUE, Layout
from exactring.step.collective.routes import MACHINE_GROUP_SIZE, NO_PEER

MIN_HOLDER_COUNT = 2  # a save needs every chunk in two failure domains

# For each chunk, how well it suits some bins. Bins that it does not list score 0.
Scores = dict[int, dict[int, int]]


def sort_into_holder_order(names: Iterable[str]) -> list[str]:
    """Return machine names in the cyclic order in which consecutive ones hold the same chunks."""
    return sorted(names, key=lambda name: hashlib.sha256(name.encode()).digest())


def place_on_machines(
    layout: Layout, present: Mapping[str, Collection[int]], zones: Zones, replica_count: int
) -> list[list[int]]:
    """Return each chunk's machines as indices into present, which has each machine's chunks."""
    machine_count, sizes = len(present), layout.chunk_value_counts.tolist()
    names, indices = sort_into_holder_order(present), {name: i for i, name in enumerate(present)}
    domains = list(map(map_failure_domains(zones).__getitem__, names))
    holders = _list_holders(layout, [present[name] for name in names])
    if is_zoned := has_shared_domain(domains):
        groups = form_zone_groups(domains, Counter(map(tuple, holders)), replica_count)
    else:
        offsets = np.add.outer(np.arange(machine_count), np.arange(replica_count))
        groups = (offsets % machine_count).tolist()
    groups_by_machine: list[list[int]] = [[] for _ in names]
    for index, group in enumerate(groups if replica_count < machine_count else ()):
        for machine in group:
            groups_by_machine[machine].insert(0, index)
    followers = _find_follower_chunks(layout)
    rows: dict[int, list[int]] = {}
    for chunks in _split_by_kind(layout, [c for c in range(len(sizes)) if c not in followers]):
        scores: Scores = {chunk: {} for chunk in chunks}
        for chunk, counts in scores.items():
            for machine in holders[chunk]:
                for index in groups_by_machine[machine]:
                    counts[index] = counts.get(index, 0) + 1
        placed = _balance_chunks(sizes, scores, range(len(groups)))
        starts = _choose_owner_offsets(sizes, placed, replica_count) if is_zoned else {}
        for chunk, index in placed.items():
            group, start = groups[index], starts.get(chunk, 0)
            rows[chunk] = group[start:] + group[:start]
    order = [indices[name] for name in names]
    return [[order[m] for m in rows[followers.get(chunk, chunk)]] for chunk in range(len(sizes))]


def place_copies(
    layout: Layout,
    present: Mapping[str, Collection[int]],
    zones: Zones,
    replica_count: int,
    *,
    copy_count: int,
    spare_machines: Collection[str] = (),
    other_chunks: Collection[int] = (),
    skipped_chunks: Collection[int] = (),
    take_space: Callable[[str, int, bool], bool] = lambda *_: True,
) -> dict[str, list[int]]:
    """Return the chunks of a checkpoint that each machine must copy; present has those on disks.

    A chunk needs copy_count copies, in two failure domains. Those beyond replica_count go to
    spare_machines that depend only on its owner, so M machines still form at most M sets.
    other_chunks can be copied from machines outside present. skipped_chunks get no copy.
    take_space is as in CopyBudget.
    """
    names, domains = list(present), list(map(map_failure_domains(zones).__getitem__, present))
    holders = _list_holders(layout, present.values())
    is_zoned = has_shared_domain(domains)
    incomplete = [
        chunk
        for chunk, machines in enumerate(holders)
        if (len(machines) < copy_count and (machines or chunk in other_chunks))
        or (is_zoned and len({domains[m] for m in machines}) == 1)
    ]
    if not (incomplete := [chunk for chunk in incomplete if chunk not in skipped_chunks]):
        return {}
    groups = place_on_machines(layout, present, zones, replica_count)
    indices = {name: index for index, name in enumerate(names)}
    order = [indices[name] for name in sort_into_holder_order(names)]
    if is_zoned:
        order = list(dict.fromkeys(itertools.chain(*sorted(map(sorted, groups)), order)))
    is_spare = [names[machine] in spare_machines for machine in order]
    spare_order = list(itertools.compress(order, is_spare)) * 2
    counts = list(itertools.accumulate(is_spare))
    starts = {m: counts[(i + replica_count - 1) % len(order)] for i, m in enumerate(order)}
    missing: dict[str, list[int]] = {}
    for chunk in incomplete:
        machines, group = holders[chunk], groups[chunk]
        successors = spare_order[starts[group[0]] : starts[group[0]] + copy_count]
        candidates = [m for m in dict.fromkeys(group + successors) if m not in machines]
        added: list[int] = []
        # Any machine takes a required copy for which the candidates have no room.
        for machine in itertools.chain(candidates, order):
            used_domains = {domains[m] for m in machines + added}
            is_short = len(used_domains) < MIN_HOLDER_COUNT
            is_required = is_short and domains[machine] not in used_domains
            is_planned = len(machines + added) < copy_count and machine in candidates
            if machine in machines + added:
                continue
            if is_required or is_planned:
                added += [machine] if take_space(names[machine], chunk, is_required) else []
            elif not is_short:
                break
        for machine in added:
            missing.setdefault(names[machine], []).append(chunk)
    return missing


def place_on_workers(
    layout: Layout,
    members: Sequence[Member],
    in_memory: Sequence[Collection[int]],
    on_disk: Mapping[str, Collection[int]],
    options: RunOptions,
    leaving_machines: Collection[str] = (),
) -> Int32Array:
    """Return each chunk's holder ranks, owner first.

    in_memory has the chunks of each rank, and on_disk those of each machine name. The
    leaving_machines hold nothing, unless fewer than two others would remain.
    """
    if options.replicas == "all":
        ranks = np.add.outer(np.arange(layout.chunk_count), np.arange(len(members)))
        return (ranks % len(members)).astype(np.int32)
    ranks_by_name: dict[str, list[int]] = {}
    for rank, member in enumerate(members):
        ranks_by_name.setdefault(member.machine, []).append(rank)
    staying = {name: ranks for name, ranks in ranks_by_name.items() if name not in leaving_machines}
    ranks_by_name = staying if len(staying) >= MIN_HOLDER_COUNT else ranks_by_name
    machines = [_rotate_ranks(ranks, index) for index, ranks in enumerate(ranks_by_name.values())]
    present = {
        name: set(on_disk.get(name, ())).union(*(in_memory[rank] for rank in ranks))
        for name, ranks in ranks_by_name.items()
    }
    replica_count = options.count_replicas(len(machines), len(members))
    zones = {name: members[ranks[0]].zone for name, ranks in ranks_by_name.items()}
    groups = place_on_machines(layout, present, zones, replica_count)
    # An owner that computes saves sending the sums to a holder-only machine and back.
    is_holder_only = [not any(members[rank].computes for rank in ranks) for ranks in machines]
    groups = [sorted(group, key=is_holder_only.__getitem__) for group in groups]
    return _place_in_machines(layout, groups, machines, in_memory)


def keep_holders(
    holders: Int32Array, new_ranks: Sequence[int], members: Sequence[Member], replica_count: int
) -> Int32Array | None:
    """Return holders for members such that no chunk moves; None if a save would lack a copy.

    new_ranks maps each rank of holders to its rank among members, or to NO_PEER. A row ends in
    NO_PEER for each lost replica.
    """
    rows = np.array([*new_ranks, NO_PEER], np.int32)[holders]
    rows = np.pad(rows, ((0, 0), (0, replica_count)), constant_values=NO_PEER)
    # The other holders share a lost owner's work.
    reversed_chunks = np.flatnonzero(rows[:, 0] == NO_PEER)[1::2]
    rows[reversed_chunks] = rows[reversed_chunks, ::-1]
    priorities = np.array([*(not member.computes for member in members), 2])[rows]
    order = np.argsort(priorities, axis=1, kind="stable")[:, :replica_count]
    rows = np.take_along_axis(rows, order, axis=1)
    domains = map_failure_domains({member.machine: member.zone for member in members})
    indices = {domain: index for index, domain in enumerate(domains.values())}
    row_domains = np.array([indices[domains[member.machine]] for member in members])[rows]
    has_two_domains = ((row_domains != row_domains[:, :1]) & (rows != NO_PEER)).any(axis=1)
    return rows if has_two_domains.all() else None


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
    holders, domains = target.copy(), map_failure_domains({m.machine: m.zone for m in members})
    rank_domains = [domains[member.machine] for member in members]
    for chunk in moving_chunks:
        row = _choose_interim_holders(rows[chunk], sources[chunk], members, rank_domains)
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


def _list_holders(layout: Layout, chunk_sets: Iterable[Collection[int]]) -> list[list[int]]:
    """Return, for each chunk, the indices of the chunk_sets that have it."""
    holders: list[list[int]] = [[] for _ in range(layout.chunk_count)]
    for index, chunks in enumerate(chunk_sets):
        for chunk in chunks:
            holders[chunk].append(index)
    return holders


def _choose_owner_offsets(
    sizes: list[int], group_indices: Mapping[int, int], replica_count: int
) -> dict[int, int]:
    """Balance the owners within each group. A hash of the chunk keeps most owners in a change."""
    scores_by_group: dict[int, Scores] = {}
    for chunk, index in sorted(group_indices.items()):
        preferred = zlib.crc32(chunk.to_bytes(4)) % replica_count
        scores_by_group.setdefault(index, {})[chunk] = {preferred: 1}
    offsets: dict[int, int] = {}
    for scores in scores_by_group.values():
        offsets |= _balance_chunks(sizes, scores, range(replica_count))
    return offsets


def _choose_interim_holders(
    target_ranks: list[int],
    source_ranks: list[int],
    members: Sequence[Member],
    domains: Sequence[Domain],
) -> list[int]:
    """Return source_ranks on distinct machines, and as many of target_ranks as a save needs."""
    ranks_by_machine: dict[str, int] = {}
    for rank in (*(rank for rank in target_ranks if rank in source_ranks), *source_ranks):
        if len(ranks_by_machine) < len(target_ranks):
            ranks_by_machine.setdefault(members[rank].machine, rank)
    ranks = list(ranks_by_machine.values())
    if len({domains[rank] for rank in ranks}) < MIN_HOLDER_COUNT:
        # Only while a whole zone leaves can the targets be in one domain.
        others = [rank for rank in target_ranks if members[rank].machine not in ranks_by_machine]
        others.sort(key=lambda rank: domains[rank] == domains[ranks[0]])
        if others and (len(ranks) == 1 or domains[others[0]] != domains[ranks[0]]):
            ranks = [*ranks[: len(target_ranks) - 1], others[0]]
    return sorted(ranks, key=lambda rank: not members[rank].computes)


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
