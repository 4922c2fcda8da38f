"""Failure domains, and the groups of holders that span them (journal/zones.md)."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence

# A chunk's holders are in as many zones as possible, unless the machines of a small zone would then
# hold more than this multiple of the mean load. They are always in two.
MAX_LOAD_RATIO = 3

Zones = Mapping[str, str | None]  # by machine name
Domain = tuple[str, str]  # ("zone", its name) or ("machine", its name)


def map_failure_domains(zones: Zones) -> dict[str, Domain]:
    """Return each machine's zone. Without a zone, or if all share one, a machine fails alone."""
    is_one_zone = len(set(zones.values())) == 1
    return {
        name: ("machine", name) if zone is None or is_one_zone else ("zone", zone)
        for name, zone in zones.items()
    }


def has_shared_domain(domains: Iterable[Domain]) -> bool:
    return max(Counter(domains).values(), default=0) > 1


class ZoneCapacity:
    """Which machines a job can do without, and still survive the loss of a zone as well."""

    def __init__(self, zones: Zones) -> None:
        self._domains = map_failure_domains(zones)
        self._sizes = Counter(self._domains.values())
        self._has_zones = any(kind == "zone" for kind, _ in self._sizes)

    def take_machine(self, name: str) -> bool:
        """Subtract the machine and return True, unless its zone needs it."""
        if not self._has_zones or name not in self._domains:
            return True
        remaining = self._sizes - Counter([self._domains[name]])
        quorum_count = count_surviving_quorums(self._sizes.values())
        if len(remaining) < 2 or count_surviving_quorums(remaining.values()) < quorum_count:
            return False
        self._sizes = remaining
        return True


def count_surviving_quorums(sizes: Collection[int]) -> int:
    """Three zones keep a read and a write quorum; two with two machines each, the latter."""
    return 2 if len(sizes) >= 3 else int(len(sizes) == 2 and min(sizes) >= 2)


def form_zone_groups(
    domains: Sequence[Domain], chunk_counts: Mapping[tuple[int, ...], int], replica_count: int
) -> list[list[int]]:
    """Return disjoint groups of replica_count machines, each of which spans two domains or more.

    A machine is an index into domains, which has at least two distinct values. chunk_counts says
    how many chunks each set of machines has in common; such sets stay together where possible.
    The machines that a large zone has in excess are in no group.
    """
    free_counts = Counter(domains)
    domain_limit, group_count = _choose_group_shape(list(free_counts.values()), replica_count)
    hints = sorted(
        chunk_counts,
        key=lambda item: (-min(len(item), replica_count), len(item), -chunk_counts[item], item),
    )
    hint_indices = {m: index for index, hint in reversed(list(enumerate(hints))) for m in hint}
    # Vacancies are filled with the machines whose own sets are the least likely to be kept.
    free = sorted(range(len(domains)), key=lambda m: -hint_indices.get(m, len(hints)))
    used: set[int] = set()
    unused_hints = (hint for hint in hints if hint and used.isdisjoint(hint))
    groups = []
    for later_count in reversed(range(group_count)):
        max_later_count = domain_limit * later_count  # of one domain, in the later groups
        slack = sum(min(count, max_later_count) for count in free_counts.values())
        slack -= replica_count * later_count
        group: list[int] = []
        candidates = dict.fromkeys([*next(unused_hints, ()), *free])
        for machine in candidates:
            domain = domains[machine]
            is_needed_later = free_counts[domain] <= max_later_count
            if [domains[m] for m in group].count(
                domain
            ) < domain_limit and is_needed_later <= slack:
                group.append(machine)
                free_counts[domain] -= 1
                slack -= is_needed_later
                if len(group) == replica_count:
                    break
        assert len(group) == replica_count, f"no group for {domain_limit=} and {free_counts=}"
        used.update(group)
        free = [machine for machine in candidates if machine not in used]
        groups.append(sorted(group, key=lambda machine: (domains[machine], machine)))
    return sorted(groups, key=min)


def _choose_group_shape(domain_sizes: list[int], replica_count: int) -> tuple[int, int]:
    """Return the most machines of one domain in a group, and the most groups that this allows."""
    machine_count = sum(domain_sizes)
    for limit in range(-(-replica_count // len(domain_sizes)), replica_count):
        count = machine_count // replica_count
        while sum(min(size, limit * count) for size in domain_sizes) < replica_count * count:
            count -= 1
        if MAX_LOAD_RATIO * replica_count * count >= machine_count:
            break
    return limit, count
