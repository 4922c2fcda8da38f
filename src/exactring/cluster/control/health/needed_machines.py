"""The machines that the job cannot leave out without weakening a later save or vote."""

from collections.abc import Collection, Iterable

from exactring.cluster.consensus.stable_voters import REQUIRED_STABLE_COUNT
from exactring.cluster.control.roster import KINDS_KEPT_FOR_ZONES, Machine, Roster, Worker


def lift_stable_quarantines(roster: Roster) -> None:
    """Use slow or flapping stable machines again while preemptible ones rely on too few."""
    stable_count = roster.count_stable_machines()
    if stable_count >= min(REQUIRED_STABLE_COUNT, len(roster.list_usable())):
        return
    quarantines = sorted(roster.policy.list_quarantines(), key=lambda item: item[1].until_s)
    machine_ids = [
        key
        for key, item in quarantines
        if item.is_optional and item.kind in KINDS_KEPT_FOR_ZONES
        if (machine := roster.machines.get(key.name)) and machine.id == key
        if not (machine.is_preemptible or machine.is_leaving)
    ]
    roster.lift_optional_quarantines(machine_ids[: REQUIRED_STABLE_COUNT - stable_count])


def list_other_zone_machines(roster: Roster, zones: Collection[str | None]) -> list[Machine]:
    """Return the usable machines that stay, and are outside zones."""
    return [m for m in roster.list_usable() if m.zone not in zones and not m.is_leaving]


def lacks_second_zone(roster: Roster, workers: Iterable[Worker]) -> bool:
    """Return whether workers would save in one zone, although a second one is up."""
    zones = {worker.hello.zone for worker in workers if not worker.is_leaving}
    return len(zones) == 1 and None not in zones and bool(list_other_zone_machines(roster, zones))
