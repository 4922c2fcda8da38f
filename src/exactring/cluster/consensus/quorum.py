"""The quorum rules, as pure functions. docs/internals/fault-model.md explains why they suffice."""

from collections.abc import Collection, Iterable

from exactring.storage.commit_record import CommitRecord, MachineId, Membership

ROLLBACK_TOLERANT_MEMBER_COUNT = 5


def count_write_quorum(member_count: int) -> int:
    """Return how many members of a membership must store the record that replaces it."""
    return (member_count + 1) // 2


def count_read_quorum(member_count: int) -> int:
    """Return how many members a new leader must hear.

    From five members on it shares two with every write quorum, so one of them may be rolled back.
    """
    return member_count // 2 + (2 if member_count >= ROLLBACK_TOLERANT_MEMBER_COUNT else 1)


def find_missing_readers(
    membership: Membership,
    heard: Collection[MachineId],
    retired_disk_ids: Collection[str],
    has_stored_record: bool,
) -> list[str]:
    """Return the members that a new leader still waits for; none if heard is a read quorum.

    A machine with a new disk has no vote. It only shows that waiting for the old disk is useless
    once every other member has answered. has_stored_record says whether the control store has the
    last published record. Without it every member is needed, because any read quorum may consist
    of machines that were retired since.
    """
    members = _exclude_retired(membership, retired_disk_ids)
    disk_ids = {machine.disk_id for machine in heard}
    heard_count = sum(member.disk_id in disk_ids for member in members)
    if has_stored_record and heard_count >= count_read_quorum(len(members)):
        return []
    return _list_absent(members, heard)


def find_missing_witnesses(
    membership: Membership,
    heard: Collection[MachineId],
    retired_disk_ids: Collection[str],
    restored_disk_ids: Collection[str],
) -> list[str]:
    """Return the absent members of a small membership in which one has a restored disk.

    That one may have forgotten a change of voters, and the store may be old without a sign.
    """
    members = _exclude_retired(membership, retired_disk_ids)
    is_small = len(set(members)) < ROLLBACK_TOLERANT_MEMBER_COUNT
    has_restored = any(member.disk_id in restored_disk_ids for member in members)
    return _list_absent(members, heard) if is_small and has_restored else []


def find_unreliable_voters(
    membership: Membership,
    heard: Collection[MachineId],
    retired_disk_ids: Collection[str],
    restored_disk_ids: Collection[str],
    records: Iterable[CommitRecord],
) -> list[str]:
    """Return the members with new or restored disks that may have replaced the others.

    They were a write quorum, so only the store's record shows whether they did. Restored disks on
    all members are a cluster that was moved. If one of records, which the machines have, shows
    that there were more than two members, the fault model requires surviving one such disk.
    """
    members = _exclude_retired(membership, retired_disk_ids)
    disk_ids = {machine.disk_id for machine in heard}
    names = [member.name for member in members if member.disk_id not in disk_ids]
    if len(names) >= max(2, count_write_quorum(len(members))):
        return names
    if any(len(record.members) > 2 for record in records):
        return []
    names += [member.name for member in members if member.disk_id in restored_disk_ids]
    return names if (len(members), len(names)) == (2, 1) else []


def find_missing_zone_readers(
    zone_members: Iterable[Membership],
    memberships: Iterable[Membership],
    heard: Collection[MachineId],
    retired_disk_ids: Collection[str],
) -> list[str]:
    """Return whom a new leader waits for, besides a read quorum, if zones leave few voters.

    With a voter of memberships absent, one rolled-back disk can hide a change of voters. Every
    membership has a voter in each zone, so the machines of all zones but one reveal it.
    """
    if not any(_list_absent(_exclude_retired(m, retired_disk_ids), heard) for m in memberships):
        return []
    zones = [_exclude_retired(zone, retired_disk_ids) for zone in zone_members]
    absent = [names for zone in zones if (names := _list_absent(zone, heard))]
    count = sum(map(len, zones))
    has_quorum = count - sum(map(len, absent)) >= count_read_quorum(count)
    return [] if len(absent) <= 1 or has_quorum else [name for names in absent for name in names]


def breaks_read_quorum(
    memberships: Iterable[Membership], recorded: Collection[str], retired: Collection[str]
) -> bool:
    """Return whether retiring leaves one of memberships too few members to know the last save.

    recorded are the disk ids that the newest record lists as retired, and retired the new ones.
    """
    return any(
        len(_exclude_retired(membership, {*recorded, *retired}))
        < count_read_quorum(len(membership))
        for membership in memberships
        if any(member.disk_id in retired for member in _exclude_retired(membership, recorded))
    )


def find_missing_writers(
    membership: Membership, stored_on: Collection[MachineId], retired_disk_ids: Collection[str]
) -> list[str]:
    """Return the members that a record still waits for; none if stored_on is a write quorum.

    A machine with a new disk does not count: it lacks the voter's promise to a later leader.
    """
    members = _exclude_retired(membership, retired_disk_ids)
    absent = [member.name for member in list_absent_disks(members, stored_on)]
    return absent if len(members) - len(absent) < _count_writers(membership, members) else []


def _count_writers(membership: Membership, unretired: list[MachineId]) -> int:
    """From five members on, a retirement keeps two witnesses, because one may lose its disk."""
    is_large = len(membership) >= ROLLBACK_TOLERANT_MEMBER_COUNT
    return max(count_write_quorum(len(unretired)), min(2, len(unretired)) if is_large else 0)


def is_confirmation_quorum(
    membership: Membership,
    confirmed_by: Collection[MachineId],
    is_store_exclusive: bool,
) -> bool:
    """Return whether confirmed_by proves that no newer leader has a read quorum.

    It shares two members with every read quorum, because a rolled-back disk forgets its promise.
    If is_store_exclusive, a newer leader has another store, which is empty or old. With an empty
    one it needs all of a small membership, and an old one beside an old disk is survived only from
    five members on. A write quorum covers both.

    Retired members still count, because they may have been a newer leader's read quorum.
    """
    member_count = len(membership)
    required_count = min(member_count, member_count - count_read_quorum(member_count) + 2)
    if is_store_exclusive:
        required_count = count_write_quorum(member_count)
    return sum(map(confirmed_by.__contains__, membership)) >= required_count


def choose_newest_record(
    stored: Iterable[CommitRecord], published: Collection[CommitRecord]
) -> CommitRecord | None:
    """Return the record to continue from. It is never behind a step known to be published."""
    published_step = max((record.head_step for record in published), default=0)
    candidates = (record for record in (*published, *stored) if record.head_step >= published_step)
    return max(candidates, key=lambda record: record.order, default=None)


def list_live_memberships(
    record: CommitRecord, published: Collection[CommitRecord]
) -> tuple[Membership, ...]:
    """Return the memberships in which a successor of record may have been published.

    A rolled-back disk forgets its promise, so an abandoned record can outrank a later publication.
    The members of the newest publication therefore count even if record does not name them.
    """
    memberships = [record.members]
    if record not in published:
        newest_published = sorted(published, key=lambda item: item.order)[-1:]
        memberships += [*record.predecessors, *(item.members for item in newest_published)]
    return tuple(dict.fromkeys(memberships))


def list_predecessors(
    live_memberships: Iterable[Membership], members: Membership
) -> tuple[Membership, ...]:
    """Return the memberships whose write quorums a record with these members needs."""
    return tuple(sorted(set(live_memberships) - {members}))


def count_required_members(
    live_memberships: Iterable[Membership], retired_disk_ids: Collection[str]
) -> int:
    """Return the fewest members of a record: 2, unless all machines but one are retired.

    A single member is its own read and confirmation quorum, which a rollback of its disk defeats.
    """
    machines = {
        m for members in live_memberships for m in _exclude_retired(members, retired_disk_ids)
    }
    return 1 if len(machines) == 1 else 2


def list_absent_disks(
    members: Iterable[MachineId], present: Iterable[MachineId]
) -> list[MachineId]:
    disk_ids = {machine.disk_id for machine in present}
    return [member for member in members if member.disk_id not in disk_ids]


def is_blocked_by_replacements(
    membership: Membership, present: Collection[MachineId], retired_disk_ids: Collection[str]
) -> bool:
    """Return whether present is a write quorum of membership by name, but not by disk id."""
    members = _exclude_retired(membership, retired_disk_ids)
    name_count = len(members) - len(_list_absent(members, present))
    has_names = name_count >= _count_writers(membership, members)
    return has_names and bool(find_missing_writers(membership, present, retired_disk_ids))


def _exclude_retired(membership: Membership, disk_ids: Collection[str]) -> list[MachineId]:
    return [member for member in membership if member.disk_id not in disk_ids]


def _list_absent(members: list[MachineId], present: Collection[MachineId]) -> list[str]:
    names = {machine.name for machine in present}
    disk_ids = {machine.disk_id for machine in present}
    return [m.name for m in members if m.name not in names and m.disk_id not in disk_ids]
