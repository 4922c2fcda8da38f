"""The stable machines' copy of the spare save and the archives (journal/preemptible.md)."""

from collections.abc import Callable, Collection, Mapping, Sequence

from exactring.job.layout import Layout

STABLE_SAVE_COUNT = 2  # the complete spare save, and the one that is being copied


def place_stable_copies(
    layout: Layout,
    present: Mapping[str, Collection[int]],
    stable_names: Collection[str],
    receiver_names: Sequence[str],
    take_space: Callable[[str, int], bool],
) -> tuple[dict[str, list[int]], bool]:
    """Return the chunks that each of receiver_names must copy, and whether all had room.

    present has each machine's chunks. Those with the same holders go to the same receiver, which
    then has few sources, and few combinations of failures lose a chunk.
    """
    sizes = layout.chunk_value_counts.tolist()
    covered = set().union(*(present[name] for name in stable_names))
    holders: dict[int, list[str]] = {}
    for name in sorted(present) if receiver_names and len(covered) < len(sizes) else ():
        for chunk in set(present[name]) - covered:
            holders.setdefault(chunk, []).append(name)
    if not holders:
        return {}, True
    loads = {name: sum(sizes[chunk] for chunk in present[name]) for name in receiver_names}
    mean_load = (sum(loads.values()) + sum(sizes[chunk] for chunk in holders)) / len(loads)
    missing: dict[str, list[int]] = {}
    for chunk in sorted(holders, key=lambda chunk: (holders[chunk], chunk)):
        names = sorted(receiver_names, key=lambda name: max(loads[name] + sizes[chunk], mean_load))
        if receiver := next((name for name in names if take_space(name, chunk)), None):
            missing.setdefault(receiver, []).append(chunk)
            loads[receiver] += sizes[chunk]
    return missing, sum(map(len, missing.values())) == len(holders)
