"""Which machines are the members of a commit record (journal/voters.md)."""

from collections import Counter
from collections.abc import Collection, Sequence

from exactring.cluster.consensus.quorum import (
    ROLLBACK_TOLERANT_MEMBER_COUNT,
    count_read_quorum,
    count_write_quorum,
)
from exactring.cluster.consensus.stable_voters import excludes_preemptible
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.zones import (
    Domain,
    count_surviving_quorums,
    has_shared_domain,
    map_failure_domains,
)
from exactring.cluster.control.roster import Machine, is_copying_ledger
from exactring.storage.commit_record import CommitRecord, MachineId, Membership

MIN_VOTER_COUNT = 3
MAX_VOTER_COUNT = 15
MAX_ZONE_MEMBER_COUNT = 5  # of each zone; bounds the record
# A voter is slow when it has taken SLOW_VOTER_RATIO times as long as a majority, and the timeout.
SLOW_VOTER_RATIO = 3
# Durations, as multiples of the failure timeout.
SLOW_VOTER_TIMEOUT_FACTOR = 0.2
SMALL_MEMBERSHIP_TIMEOUT_FACTOR = 1  # if fewer than five would remain, which tolerate fewer faults
SLOW_VOTER_EXCLUSION = 12
REPEATED_DELAY_WINDOW = 2  # one delay in it, if below the failure timeout, ends with the answer


class SlowVoters:
    """Keeps the machines that hold up a proposed record out of the next ones."""

    def __init__(self, context: Context) -> None:
        self._context = context
        # A reconnection creates a new Machine and so ends its exclusion.
        self._excluded_until_s: dict[Machine, float] = {}
        self._delayed_at_s: dict[Machine, float] = {}  # of the record that began its window
        self._late_once: set[Machine] = set()
        self._proposed_at_s = context.now_s
        self._majority_time_s: float | None = None  # how long a majority took to store the record

    def start_timer(self) -> None:
        """Call it when a record is proposed."""
        self._proposed_at_s, self._majority_time_s = self._context.now_s, None

    def exclude_overdue(
        self, voters: Sequence[Machine], fast: Sequence[Machine], usable: list[Machine]
    ) -> bool:
        """Exclude the voters outside fast, which have stored the record, if they are overdue.

        They stay if a quorum that outlives the loss of a zone cannot be found in usable otherwise.
        """
        context = self._context
        if not _is_partial_majority(fast, voters):
            return False
        elapsed_s = context.now_s - self._proposed_at_s
        if self._majority_time_s is None:
            self._majority_time_s = elapsed_s
        is_small = len(fast) < ROLLBACK_TOLERANT_MEMBER_COUNT
        timeout = SMALL_MEMBERSHIP_TIMEOUT_FACTOR if is_small else SLOW_VOTER_TIMEOUT_FACTOR
        if elapsed_s < max(timeout * context.timeout_s, SLOW_VOTER_RATIO * self._majority_time_s):
            return False
        if not may_replace_voters(voters, fast, self.list_candidates(usable)):
            return False
        slow = [machine for machine in voters if machine not in fast]
        until_s = context.now_s + SLOW_VOTER_EXCLUSION * context.timeout_s
        self._excluded_until_s |= dict.fromkeys(slow, until_s)
        self._record_delays(slow)
        context.log("slow_voters_replaced", machines=[machine.id.name for machine in slow])
        return True

    def list_candidates(self, usable: list[Machine]) -> list[Machine]:
        """Return usable without excluded or copying machines, if two failure domains remain."""
        now_s = self._context.now_s
        self._readmit_late_once()
        excluded = {key: s for key, s in self._excluded_until_s.items() if s > now_s}
        self._excluded_until_s = excluded
        ready = [machine for machine in usable if not is_copying_ledger(self._context, machine)]
        fast = [machine for machine in ready if machine not in excluded] if excluded else ready
        if len(fast) < len(ready) and _lowers_zone_tolerance(fast, ready):
            self._excluded_until_s, fast = {}, ready  # the other machines of a zone were lost
        return fast if 0 < len(fast) < len(usable) and _spans_two_domains(fast, usable) else usable

    def _record_delays(self, slow: list[Machine]) -> None:
        oldest_s = self._proposed_at_s - REPEATED_DELAY_WINDOW * self._context.timeout_s
        recent = {key: s for key, s in self._delayed_at_s.items() if s > oldest_s}
        self._late_once = (self._late_once - set(slow)) | (set(slow) - set(recent))
        self._delayed_at_s = dict.fromkeys(slow, self._proposed_at_s) | recent

    def _readmit_late_once(self) -> None:
        """Each voter that is left out lowers the number of losses that the job survives."""
        context = self._context
        for machine in list(self._late_once):
            if context.now_s > self._delayed_at_s[machine] + context.timeout_s:
                self._late_once.remove(machine)
            elif machine.pending_request_worker is None:
                self._late_once.remove(machine)
                self._excluded_until_s.pop(machine, None)


def may_replace_voters(
    voters: Sequence[Machine], fast: Sequence[Machine], candidates: Sequence[Machine]
) -> bool:
    """Return whether a record can do without the voters outside fast, and their zones can too."""
    if not (_is_partial_majority(fast, voters) and _spans_two_domains(fast, voters)):
        return False
    slow = set(voters).difference(fast)
    remaining = [machine for machine in candidates if machine not in slow]
    return not (_is_whole_zone_slow(fast, voters) or _lowers_zone_tolerance(remaining, candidates))


def omit_candidates(candidates: list[Machine], omitted: Collection[Machine]) -> list[Machine]:
    """Return candidates without omitted, unless a failure domain or a zone needs those."""
    remaining = [machine for machine in candidates if machine not in omitted]
    is_enough = _spans_two_domains(remaining, candidates)
    return (
        remaining if is_enough and not _lowers_zone_tolerance(remaining, candidates) else candidates
    )


def list_stable_machines(machines: list[Machine], record: CommitRecord) -> list[Machine]:
    """Return those of machines that vote for the preemptible ones; none if all machines vote."""
    stable = [machine for machine in machines if not machine.is_preemptible]
    is_exclusive = excludes_preemptible(record.has_stable_machines, len(stable))
    return stable if is_exclusive and len(stable) < len(machines) else []


def choose_voters(
    candidates: Sequence[Machine], current: Collection[MachineId], move_count: int
) -> list[Machine]:
    """Return up to MAX_VOTER_COUNT of candidates, which are in name order.

    The zones have equally many voters, as far as their sizes allow. move_count of the current
    voters of a zone may be replaced only to spread them more evenly.
    """
    domains = map_domains(candidates)
    if not has_shared_domain(domains.values()):
        return _spread_voters(candidates, MAX_VOTER_COUNT, current, move_count)
    zones: dict[Domain, list[Machine]] = {}
    for machine in candidates:
        zones.setdefault(domains[machine.id.name], []).append(machine)
    # A zone that has a voter more than the others keeps it.
    by_voter_count = sorted(zones.values(), key=lambda zone: -sum(m.id in current for m in zone))
    counts = count_zone_voters([len(zone) for zone in by_voter_count])
    voters = [
        machine
        for zone, count in zip(by_voter_count, counts, strict=True)
        for machine in _spread_voters(zone, count, current, move_count)
    ]
    return sorted(voters, key=lambda machine: machine.id)


def list_zone_members(usable: Sequence[Machine], members: Membership) -> tuple[Membership, ...]:
    """Return CommitRecord.zone_members for a record with the voters members."""
    if len(members) >= min(len(usable), ROLLBACK_TOLERANT_MEMBER_COUNT):
        return ()
    domains = map_domains(usable)
    if not has_shared_domain(domains.values()):
        return ()
    zones: dict[Domain, list[MachineId]] = {domains[member.name]: [] for member in members}
    for machine in sorted(usable, key=lambda machine: machine.id not in members):
        if (domain := domains[machine.id.name]) in zones:
            zones[domain].append(machine.id)
    return tuple(tuple(zone[:MAX_ZONE_MEMBER_COUNT]) for zone in zones.values())


def count_zone_voters(zone_sizes: Sequence[int]) -> list[int]:
    """Return the voters of each zone: the most with which a quorum outlives the loss of any zone.

    That is a read quorum if possible, and otherwise a write quorum, with which the leader can go
    on. With fewer than MIN_VOTER_COUNT voters, a single machine would stop a new leader.
    """
    seats = [i for row in range(MAX_VOTER_COUNT) for i, size in enumerate(zone_sizes) if row < size]
    max_count = min(len(seats), MAX_VOTER_COUNT)
    surviving_counts = (
        count
        for count_quorum in (count_read_quorum, count_write_quorum)
        for count in range(max_count, MIN_VOTER_COUNT - 1, -1)
        if count - max(Counter(seats[:count]).values()) >= count_quorum(count)
    )
    counts = Counter(seats[: next(surviving_counts, max_count)])
    return [counts[index] for index in range(len(zone_sizes))]


def map_domains(machines: Sequence[Machine]) -> dict[str, Domain]:
    return map_failure_domains({machine.id.name: machine.zone for machine in machines})


def _is_partial_majority(fast: Sequence[Machine], voters: Sequence[Machine]) -> bool:
    return max(1, len(voters) // 2) < len(fast) < len(voters)


def _spans_two_domains(subset: Sequence[Machine], machines: Sequence[Machine]) -> bool:
    domains = map_domains(machines)
    return len({domains[machine.id.name] for machine in subset}) >= 2


def _is_whole_zone_slow(fast: Sequence[Machine], voters: Sequence[Machine]) -> bool:
    """Return whether fast has none of a zone's several voters, as in a short partition."""
    domains = map_domains(voters)
    fast_domains = {domains[machine.id.name] for machine in fast}
    return has_shared_domain(domain for domain in domains.values() if domain not in fast_domains)


def _lowers_zone_tolerance(subset: Sequence[Machine], machines: Sequence[Machine]) -> bool:
    """Return whether voters from subset survive the loss of a zone worse than any of machines."""
    domains = map_domains(machines)
    subset_sizes, sizes = (
        Counter(domains[machine.id.name] for machine in candidates).values()
        for candidates in (subset, machines)
    )
    has_zones = any(kind == "zone" for kind, _ in domains.values())
    return has_zones and count_surviving_quorums(subset_sizes) < count_surviving_quorums(sizes)


def _spread_voters(
    candidates: Sequence[Machine], voter_count: int, current: Collection[MachineId], move_count: int
) -> list[Machine]:
    """Adjacent names tend to share a rack, so each of voter_count equal ranges gets one voter.

    The current voters stay, except for at most move_count that share a range while another range
    has none.
    """
    if len(candidates) <= voter_count:
        return list(candidates)
    voters: list[Machine] = []
    surplus: list[Machine] = []
    vacant_ranges = []
    for index in range(voter_count):
        start, stop = (i * len(candidates) // voter_count for i in (index, index + 1))
        machines = candidates[start:stop]
        if incumbents := [machine for machine in machines if machine.id in current]:
            voters.append(incumbents[0])
            surplus += incumbents[1:]
        else:
            vacant_ranges.append(machines)
    voters += surplus[: max(0, len(vacant_ranges) - move_count)]
    voters += map(_choose_successor, vacant_ranges[: voter_count - len(voters)])
    assert len(voters) == voter_count
    return sorted(voters, key=lambda machine: machine.id)


def _choose_successor(machines: Sequence[Machine]) -> Machine:
    """Prefer a machine that has a copy of the ledger, then the middle of the range."""
    index = min(
        range(len(machines)),
        key=lambda i: (machines[i].published_order == (0, 0), abs(i - len(machines) // 2)),
    )
    return machines[index]
