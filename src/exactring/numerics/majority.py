"""Finding the holders whose copy of a chunk differs from that of most other holders."""

from collections import Counter
from collections.abc import Hashable, Iterable, Mapping


def find_outvoted_ranks(digests_by_chunk: Iterable[Mapping[int, Hashable]]) -> set[int]:
    """Each item has one chunk's digests by rank. A chunk without a majority outvotes no rank."""
    ranks: set[int] = set()
    for by_rank in digests_by_chunk:
        [(majority, count)] = Counter(by_rank.values()).most_common(1)
        if 2 * count > len(by_rank):
            ranks |= {rank for rank, digest in by_rank.items() if digest != majority}
    return ranks
