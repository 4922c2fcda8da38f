"""Copying archives off the disks that the later archives would fill, while others have room.

Shares and disks are unequal. The copies make those of the low disk surplus, which it then deletes.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence

from exactring.cluster.control.copies.zones import Zones, map_failure_domains


class Evacuation:
    """The moves of one round of a repair."""

    def __init__(self, sizes: Sequence[int], spare_byte_counts: Mapping[str, float]) -> None:
        """spare_byte_counts has each machine's free space less its reserve. sizes is by chunk."""
        self._sizes, self._spare_byte_counts = sizes, dict(spare_byte_counts)
        self.low_names = {name for name, count in spare_byte_counts.items() if count < 0}
        self.has_copies = self.has_stable_copies = False
        self.full_stable_names: set[str] = set()  # none of them had room for some stable copy

    def take_stable_space(
        self, take_space: Callable[[str, int], bool], name: str, chunk: int
    ) -> bool:
        """Return whether name can keep a stable copy of chunk without deleting it again."""
        if self._spare_byte_counts[name] < self._sizes[chunk] or not take_space(name, chunk):
            return False
        self._spare_byte_counts[name] -= self._sizes[chunk]
        self.has_copies |= bool(self.low_names)
        self.has_stable_copies = True
        return True

    def place_copies(
        self,
        present: Mapping[str, Collection[int]],
        zones: Zones,
        receiver_names: Collection[str],
        replica_count: int,
        take_space: Callable[[str, int, bool], bool],
    ) -> dict[str, list[int]]:
        """Return the chunks of one archive that each of receiver_names must copy."""
        spare, missing = self._spare_byte_counts, defaultdict[str, list[int]](list)
        sources = [name for name in present if name in self.low_names and spare[name] < 0]
        others = [name for name in present if name not in self.low_names] if sources else []
        if len(others) < replica_count:
            return {}
        domains, holders = map_failure_domains(zones), defaultdict[int, list[str]](list)
        for name in others:
            for chunk in present[name]:
                holders[chunk].append(name)
        receivers = [name for name in others if name in receiver_names]
        for source, chunk in ((name, chunk) for name in sources for chunk in present[name]):
            size, names = self._sizes[chunk], holders[chunk]
            while len(names) < replica_count:
                used = {domains[name] for name in names}
                candidates = (n for n in receivers if n not in names and spare[n] >= size)
                name = max(candidates, key=lambda n: (domains[n] not in used, spare[n]), default="")
                if not (name and take_space(name, chunk, False)):
                    break
                names.append(name)
                missing[name].append(chunk)
                spare[name] -= size
            spare[source] += size * (len(names) >= replica_count)
        self.has_copies |= bool(missing)
        return missing
