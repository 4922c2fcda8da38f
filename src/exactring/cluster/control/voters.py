"""Which machines are the members of a commit record (journal/voters.md)."""

from collections.abc import Collection, Sequence

from exactring.cluster.control.roster import Machine
from exactring.cluster.record import MachineId

MAX_VOTER_COUNT = 15


def choose_voters(
    candidates: Sequence[Machine], current: Collection[MachineId], move_count: int
) -> list[Machine]:
    """Return up to MAX_VOTER_COUNT of candidates, which are in name order.

    Adjacent names tend to share a rack, so the candidates are cut into equal ranges, each of
    which should have one voter. The current voters stay, except for at most move_count that share
    a range while another range has none.
    """
    if len(candidates) <= MAX_VOTER_COUNT:
        return list(candidates)
    voters: list[Machine] = []
    surplus: list[Machine] = []
    vacant_ranges = []
    for index in range(MAX_VOTER_COUNT):
        start, stop = (i * len(candidates) // MAX_VOTER_COUNT for i in (index, index + 1))
        machines = candidates[start:stop]
        if incumbents := [machine for machine in machines if machine.id in current]:
            voters.append(incumbents[0])
            surplus += incumbents[1:]
        else:
            vacant_ranges.append(machines)
    voters += surplus[: max(0, len(vacant_ranges) - move_count)]
    voters += map(_choose_successor, vacant_ranges[: MAX_VOTER_COUNT - len(voters)])
    assert len(voters) == MAX_VOTER_COUNT
    return sorted(voters, key=lambda machine: machine.id)


def _choose_successor(machines: Sequence[Machine]) -> Machine:
    """Prefer a machine that has a copy of the ledger, then the middle of the range."""
    index = min(
        range(len(machines)),
        key=lambda i: (machines[i].published_order == (0, 0), abs(i - len(machines) // 2)),
    )
    return machines[index]
