"""What the leaders of different control stores owe each other (journal/skipped-voters.md).

A record announces that its store may go on without the voters, and names the witness that it will
ask first. A leader that takes over from that store must leave a trace in the same witness.
"""

from collections.abc import Collection, Iterable

from exactring.storage.commit_record import (
    CommitRecord,
    Coordination,
    MachineId,
    UnconfirmedVoters,
)

# The status lists a missing witness like a machine, so that `retire` can declare it gone.
BACKUP_NAME, STORE_NAME, OUTPUT_NAME = "former-backup", "former-store", "former-output"
_WITNESS_PREFIX = "witness:"


def list_witnesses(coordination: Coordination) -> list[MachineId]:
    """The first is the one that a leader with these settings asks before it skips voters."""
    locations = (
        (BACKUP_NAME, coordination.backup_path),
        (STORE_NAME, coordination.store_url),
        (OUTPUT_NAME, coordination.output_path),
    )
    return [MachineId(name, _WITNESS_PREFIX + location) for name, location in locations if location]


def list_own_witnesses(own: Coordination, backup_records: Iterable[CommitRecord]) -> set[MachineId]:
    """backup_records, which are of the run, show other paths of the same backup or output."""
    paths = (w for r in backup_records for w in list_witnesses(r.coordination))
    name = BACKUP_NAME if own.backup_path else OUTPUT_NAME  # where backup_records are from
    return {*list_witnesses(own), *(witness for witness in paths if witness.name == name)}


def _list_proving_witnesses(coordination: Coordination) -> list[MachineId]:
    """The directory beside --output may be unwritable or local, so it proves no absence."""
    return [witness for witness in list_witnesses(coordination) if witness.name != OUTPUT_NAME]


def find_witness_location(member: MachineId) -> str | None:
    """Return None for a machine."""
    is_witness = member.disk_id.startswith(_WITNESS_PREFIX)
    return member.disk_id.removeprefix(_WITNESS_PREFIX) if is_witness else None


def is_skip_announced(published: CommitRecord | None, witnesses: Collection[MachineId]) -> bool:
    """Return whether each successor of published has had to write to one of witnesses."""
    if published is None or not published.coordination.has_retire_after:
        return False
    return any(item in witnesses for item in _list_proving_witnesses(published.coordination)[:1])


def find_missing_witnesses(
    records: Iterable[CommitRecord],
    witnesses: Collection[MachineId],
    order: tuple[int, int],
    *,
    is_takeover: bool,
    lacks_proof: bool,
) -> tuple[UnconfirmedVoters, ...]:
    """Return the witnesses that records oblige their next leader to use, and that it lacks."""
    missing: dict[MachineId, bool] = {}  # whether this leader withholds the last step too
    for coordination in (record.coordination for record in records):
        sufficient, proving = list_witnesses(coordination), _list_proving_witnesses(coordination)
        named = [witness for witness in sufficient if witness.name != STORE_NAME][:1]
        if named and (coordination.checks_backup or lacks_proof):
            # Another leader may finish the job there, or look for its end.
            sufficient, is_required = named, True
        elif is_takeover and proving and coordination.has_retire_after:
            named, sufficient, is_required = proving, proving, True
        elif is_takeover:
            # Without proof, the earlier store shows only the last step, and so may this leader.
            # A store is not named: the fault model requires an answer from its replacement.
            is_required = False
        else:
            continue
        if named and not any(witness in witnesses for witness in sufficient):
            missing[named[0]] = is_required or missing.get(named[0], False)
    return tuple(UnconfirmedVoters(order, (key,), 1, missing[key]) for key in sorted(missing))


def may_finish(
    record: CommitRecord,
    publications: Iterable[CommitRecord],
    backup_records: Collection[CommitRecord],
    is_store_shared: bool,
) -> bool:
    """Return whether readers may see the last step of record without its unconfirmed voters.

    Those may follow another leader, which must then answer no earlier step, and no other hash.
    publications and backup_records are all that is known of the run.
    """
    groups, coordination = record.unconfirmed, record.coordination
    members = (member for group in groups if group.has_unknown_saves for member in group.members)
    if any(map(find_witness_location, members)):
        return False
    known = *publications, *backup_records
    job_hashes = {item.job_hashes[-1] for item in known if not item.unconfirmed}
    job_hashes.add(coordination.confirmed_job_hash or record.job_hashes[-1])
    if record.job_hashes[-1] not in job_hashes or not job_hashes.issubset(record.job_hashes):
        return False
    has_backup = bool(backup_records and coordination.backup_path)
    skips_machines = any(not find_witness_location(m) for group in groups for m in group.members)
    if skips_machines and coordination.urls and not (has_backup or is_store_shared):
        return False
    if (last := max(backup_records, key=lambda item: item.order, default=None)) is None:
        return True
    is_unchecked = last.coordination.has_earlier_store and not last.coordination.checks_backup
    return not (is_unchecked and any(group.has_unknown_saves for group in groups))
