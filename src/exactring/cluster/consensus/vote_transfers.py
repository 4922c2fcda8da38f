"""Which machine has each vote of a run that was handed over without a leader, as pure functions.

A holder stores a transfer before any other machine learns of it. So a leader that hears a former
holder also learns of the next one, and no two leaders count one vote on different machines.
"""

from collections.abc import Collection, Iterable

from exactring.storage.commit_record import CommitRecord, MachineId, Membership, VoteTransfer


def merge_transfers(
    transfers: Iterable[VoteTransfer], published: Iterable[CommitRecord | None] = ()
) -> tuple[VoteTransfer, ...]:
    """Return the last transfer of each vote, unless one of published is of a later epoch."""
    min_epoch = max((record.epoch for record in published if record), default=0)
    latest = {
        (transfer.epoch, transfer.voter_disk_id): transfer
        for transfer in sorted(transfers, key=lambda transfer: transfer.number)
        if transfer.epoch >= min_epoch
    }
    return tuple(latest[key] for key in sorted(latest))


def list_holders(members: Membership, epoch: int, transfers: Iterable[VoteTransfer]) -> Membership:
    """Return the holder of each member's vote in a record of epoch. A holder may be repeated."""
    holders = {
        transfer.voter_disk_id: transfer.holder
        for transfer in reversed(merge_transfers(transfers))  # the lowest epoch prevails
        if transfer.epoch >= epoch
    }
    return tuple(holders.get(member.disk_id, member) for member in members)


def list_held_votes(
    disk_id: str,
    promised_epoch: int,
    records: Collection[CommitRecord],
    transfers: Collection[VoteTransfer],
) -> list[VoteTransfer]:
    """Return the transfers to disk_id, which has records and the merged transfers.

    Its own vote, if it has never moved, is a transfer with number 0. A zone member has one too,
    which only shows a leader that the record's zone_members are outdated.
    """
    votes = [transfer for transfer in transfers if transfer.holder.disk_id == disk_id]
    has_moved = any(t.voter_disk_id == disk_id and t.epoch >= promised_epoch for t in transfers)
    memberships = (
        item
        for record in records
        for item in (record.members, *record.predecessors, *record.zone_members)
    )
    voter = next((m for members in memberships for m in members if m.disk_id == disk_id), None)
    if voter and not has_moved:
        votes.append(VoteTransfer(disk_id, promised_epoch, 0, voter))
    return votes


def build_next_transfer(vote: VoteTransfer, holder: MachineId) -> VoteTransfer:
    return VoteTransfer(vote.voter_disk_id, vote.epoch, vote.number + 1, holder)
