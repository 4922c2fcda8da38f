"""When a leader may do without a quorum of disks, although no operator has retired them.

That needs proof that no later leader has published. Without it the leader trains, and its records
name the voters that it has yet to hear. Readers see no such record (journal/skipped-voters.md).
"""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from exactring.cluster.consensus import quorum
from exactring.storage.commit_record import CommitRecord, Membership, UnconfirmedVoters

Unconfirmed = tuple[UnconfirmedVoters, ...]


def find_unconfirmed_voters(
    membership: Membership,
    present_disk_ids: Collection[str],
    retired_disk_ids: Collection[str],
    *,
    order: tuple[int, int],
    has_stored_record: bool,
    is_store_shared: bool,
    has_backup_record: bool,
    is_skip_announced: bool,
    replaced_names: Collection[str] = (),
    promised_disk_ids: Collection[str] = (),
) -> Unconfirmed:
    """Return the absent members that a leader has to hear before it answers readers.

    With the last publication of its own store, it only has to exclude the leaders of other stores.
    Each of those has the promises of a read quorum, and if is_skip_announced has used the backup or
    the shared store. Without that publication it needs a read quorum, and the backup's word that
    nobody has retired it.
    The voters of promised_disk_ids may be in that read quorum, and only a majority has its record.
    The fault model requires surviving one empty disk beside an empty store, even without a backup.
    """
    members = [member for member in membership if member.disk_id not in retired_disk_ids]
    absent = tuple(member for member in members if member.disk_id not in present_disk_ids)
    present_count = len(members) - len(absent)
    has_read_quorum = present_count >= quorum.count_read_quorum(len(membership))
    if has_stored_record:
        required_count = len(members) - quorum.count_read_quorum(len(members)) + 1 - present_count
        if any(member.disk_id in promised_disk_ids for member in members):
            required_count = len(members) // 2 + 1 - present_count
        has_proof = is_skip_announced and (is_store_shared or has_backup_record)
    else:
        is_tolerated = len(absent) == 1 and absent[0].name in replaced_names
        required_count = len(absent)
        has_proof = has_read_quorum and (has_backup_record or is_tolerated)
    if has_proof or required_count <= 0:
        return ()
    has_unknown_saves = not (has_stored_record or has_read_quorum)
    return (UnconfirmedVoters(order, absent, required_count, has_unknown_saves),)


def get_confirmed_order(record: CommitRecord) -> tuple[int, int]:
    """Return the order of the last record that readers may have seen, as far as record knows."""
    return max((item.order for item in record.unconfirmed), default=record.order)


def follow_later_records(
    newest: CommitRecord, records: Iterable[CommitRecord], published: Collection[CommitRecord]
) -> Unconfirmed:
    """Return newest.unconfirmed, with the voters of a later leader that one of records reveals."""
    order, records = get_confirmed_order(newest), records if newest.unconfirmed else ()
    if not (later := [r for r in records if not r.unconfirmed and r.order > order]):
        return newest.unconfirmed
    record = max(later, key=lambda item: item.order)
    memberships = (record.members, *(() if record in published else record.predecessors))
    added = (UnconfirmedVoters(record.order, item, len(item), True) for item in memberships)
    kept = () if record in published else newest.unconfirmed
    return remove_voters((*kept, *added), (), record.retired_disk_ids)


def follow_withheld_record(unconfirmed: Unconfirmed, record: CommitRecord) -> Unconfirmed:
    """A skipped voter has record of another leader without proof, which may have found it since."""
    order = max(group.order for group in unconfirmed)
    memberships = record.members, *record.predecessors
    added = (UnconfirmedVoters(order, item, len(item), True) for item in memberships)
    return tuple(dict.fromkeys((*unconfirmed, *added)))


def require_all_voters(unconfirmed: Unconfirmed, promised_disk_ids: Collection[str]) -> Unconfirmed:
    """The leader that these voters have promised may have written its record to the others."""
    return tuple(
        replace(group, required_count=len(group.members))
        if any(member.disk_id in promised_disk_ids for member in group.members)
        else group
        for group in unconfirmed
    )


def remove_voters(
    unconfirmed: Unconfirmed, heard_disk_ids: Collection[str], retired_disk_ids: Collection[str]
) -> Unconfirmed:
    """heard_disk_ids have promised, reported nothing later, and stored a record of this leader."""
    groups = []
    for group in unconfirmed:
        unheard = [member for member in group.members if member.disk_id not in heard_disk_ids]
        members = tuple(member for member in unheard if member.disk_id not in retired_disk_ids)
        count = min(len(members), group.required_count - len(group.members) + len(unheard))
        if count > 0:
            groups.append(replace(group, members=members, required_count=count))
    return tuple(groups)
