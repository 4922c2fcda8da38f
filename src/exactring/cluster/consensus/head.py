"""A new leader's whole decision as a pure function: which record it continues, or whom it awaits.

tests/model_check/ calls choose_head in every reachable state.
"""

import dataclasses
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

from msgspec.structs import replace

from exactring.cluster.consensus import quorum
from exactring.cluster.protocol import MachineState
from exactring.storage.commit_record import (
    CommitRecord,
    DeletedRun,
    MachineId,
    Membership,
    RetainedRun,
)

WaitReason = Literal[
    "quorum",  # too few voters have answered
    "unreliable_disks",  # voters that were a write quorum have answered with new or restored disks
    "no_copy",  # a record lists a run of this job, of which no reporting machine has a record
]
HeadSource = Literal["voters", "backup", "list", "deletion"]


class Report(NamedTuple):
    machine: MachineId
    state: MachineState
    other_disk_ids: frozenset[str] = frozenset()  # those of its inactive and deleted runs
    restored_disk_ids: frozenset[str] = frozenset()  # a subset of other_disk_ids


@dataclass(frozen=True, kw_only=True)
class Evidence:
    reports: Sequence[Report]
    run_id: str | None = None  # None: any run with settings_hash
    settings_hash: str = ""
    own_records: Sequence[CommitRecord] = ()  # published; of the store and the run directory
    has_stored_record: bool = False  # one of them is the last publication, as far as is known
    recorded_epoch: int = 0  # the highest in the store
    backup_record: CommitRecord | None = None
    listed_run: RetainedRun | None = None  # the newest entry for this run in another run's record
    deletions: Sequence[tuple[str, DeletedRun]] = ()  # with the run ids
    abandoned: Collection[CommitRecord] = ()  # their ledgers contradict a published record
    retired_disk_ids: Collection[str] = ()
    accepts_unknown_saves: bool = False
    has_origin: bool = False  # the leader was given a bundle or backup to resume from
    has_fixed_machines: bool = False  # as in `train`: no other machine can have joined


@dataclass(frozen=True, kw_only=True)
class Decision:
    """If wait_reason is None, newest is the head. Without newest, no evidence shows a run."""

    newest: CommitRecord | None
    candidate: CommitRecord | None = None  # newest before a tombstone has replaced its step
    memberships: tuple[Membership, ...] = ()  # whose write quorums the next record needs
    published: Sequence[CommitRecord] = ()  # the head's ledger must continue each
    has_stored_record: bool = False
    source: HeadSource = "voters"  # of newest's step
    needs_new_run_id: bool = False  # other machines may have shown or may show other steps
    wait_reason: WaitReason | None = None
    missing_machines: tuple[str, ...] = ()


def choose_head(evidence: Evidence) -> Decision:
    states = [report.state for report in evidence.reports]
    published = [*(state.published for state in states if state.published), *evidence.own_records]
    published += _list_retiring_records(evidence)
    stored = [s.record for s in states if s.record and _is_candidate(s.record, evidence)]
    has_stored_record = evidence.has_stored_record and not _is_store_outdated(evidence)
    listed = _build_listed_record(evidence, [*published, *stored])
    newest = quorum.choose_newest_record(filter(None, (*stored, listed)), published)
    source: HeadSource = "voters"
    if backup_record := _find_later_backup_record(evidence, newest):
        newest, source, has_stored_record = backup_record, "backup", False
        published.append(backup_record)
    if newest is None:
        return _decide_without_record(evidence)
    if evidence.listed_run and newest is listed:
        source, record_order = "list", evidence.listed_run.record_order
        later = (record.members for record in published if record.order > record_order)
        memberships = newest.members, *newest.predecessors, *later
    else:
        is_replaced = listed and not listed.predecessors and listed.order < newest.order
        known = [*published, listed] if listed and is_replaced else published
        # Copies of one record differ only in the names that a migration has given their voters.
        copies = (record.members for record in published if record.order == newest.order)
        memberships = tuple(dict.fromkeys((*quorum.list_live_memberships(newest, known), *copies)))
    deletion = dict(evidence.deletions).get(newest.public_run_id)
    memberships = resolve_members(memberships, newest, evidence)
    wait_reason, names = find_missing_voters(newest, memberships, evidence, has_stored_record)
    is_unstarted = newest.is_first and not published
    is_deleted = deletion is not None and deletion.step >= newest.head_step
    has_lost_voters = wait_reason == "unreliable_disks" and len(names) > 1
    needs_new_run_id = has_lost_voters and evidence.has_origin and not is_deleted
    if wait_reason == "unreliable_disks" and (is_unstarted or is_deleted or needs_new_run_id):
        wait_reason, names = None, ()
    if source == "list" and evidence.listed_run and evidence.listed_run.needs_new_run_id:
        needs_new_run_id = True
    if evidence.accepts_unknown_saves and not (is_unstarted or is_deleted or needs_new_run_id):
        strict = dataclasses.replace(evidence, accepts_unknown_saves=False)
        reason, _ = find_missing_voters(newest, memberships, strict, has_stored_record)
        needs_new_run_id = reason is not None
    candidate = newest
    if deletion and deletion.step > newest.head_step:
        job_hashes = tuple(dict.fromkeys((*newest.job_hashes, deletion.job_hash)))
        newest = _replace_head(newest, deletion, deletion.finished_job_hashes or job_hashes)
    return Decision(
        newest=newest,
        candidate=candidate,
        needs_new_run_id=needs_new_run_id,
        memberships=memberships,
        published=published,
        has_stored_record=has_stored_record,
        source="deletion" if is_deleted else source,
        wait_reason=wait_reason,
        missing_machines=names,
    )


def resolve_members(
    memberships: Iterable[Membership], newest: CommitRecord | RetainedRun, evidence: Evidence
) -> tuple[Membership, ...]:
    """Replace each member that has reported under the disk id of another run."""
    memberships = tuple(memberships)
    disk_ids = {member.disk_id for members in memberships for member in members}
    disk_ids.difference_update(newest.retired_disk_ids, evidence.retired_disk_ids)
    disk_ids.difference_update(report.machine.disk_id for report in evidence.reports)
    machines = {key: r.machine for r in evidence.reports for key in r.other_disk_ids & disk_ids}
    resolved = (tuple(machines.get(m.disk_id, m) for m in members) for members in memberships)
    return tuple(dict.fromkeys(resolved))


def find_missing_voters(
    newest: CommitRecord | RetainedRun,
    memberships: tuple[Membership, ...],
    evidence: Evidence,
    has_stored_record: bool,
) -> tuple[WaitReason | None, tuple[str, ...]]:
    """Return why a successor of newest may have been published, and the names of who would know."""
    reports, retired = evidence.reports, set(newest.retired_disk_ids)
    is_trusted = has_stored_record or evidence.accepts_unknown_saves
    # A membership that was found after the retirement may have lost its read quorum to it.
    if is_trusted or not quorum.breaks_read_quorum(memberships, retired, evidence.retired_disk_ids):
        retired.update(evidence.retired_disk_ids)
    heard = [report.machine for report in reports]
    restored = {report.machine.disk_id for report in reports if report.state.is_restored}
    names: set[str] = set()
    for members in memberships:
        names.update(quorum.find_missing_readers(members, heard, retired, has_stored_record))
        names.update(quorum.find_missing_witnesses(members, heard, retired, restored))
    if not names:
        zones = resolve_members(newest.zone_members, newest, evidence)
        names.update(quorum.find_missing_zone_readers(zones, memberships, heard, retired))
    if names:
        return "quorum", tuple(sorted(names))
    if not (is_trusted or evidence.has_fixed_machines):
        records = [report.state.record for report in reports if report.state.record]
        for members in memberships:
            names.update(quorum.find_unreliable_voters(members, heard, retired, restored, records))
    return "unreliable_disks" if names else None, tuple(sorted(names))


def _is_candidate(record: CommitRecord, evidence: Evidence) -> bool:
    if record in evidence.abandoned:
        return False
    if evidence.run_id is None:
        return record.settings_hash == evidence.settings_hash
    return record.run_id == evidence.run_id


def _list_retiring_records(evidence: Evidence) -> list[CommitRecord]:
    """Return the publications that retired machines were sent when they were refused."""
    records = (report.state.retiring_record for report in evidence.reports)
    return [record for record in records if record and _is_candidate(record, evidence)]


def _is_store_outdated(evidence: Evidence) -> bool:
    """Such a store reveals an old disk no more than an empty one does."""
    order = max((record.order for record in evidence.own_records), default=(0, 0))
    epoch = max(evidence.recorded_epoch, order[0])
    if evidence.listed_run and evidence.listed_run.record_order[0] > epoch:
        return True
    if any(record.order > order for record in _list_retiring_records(evidence)):
        return True
    return any(
        state.published and (state.published.order > order or state.promised_epoch > epoch)
        for state in (report.state for report in evidence.reports)
    )


def _find_later_backup_record(
    evidence: Evidence, newest: CommitRecord | None
) -> CommitRecord | None:
    """Return the backup's record if neither the store nor a machine has reached its step."""
    if (record := evidence.backup_record) is None:
        return None
    if newest is None:
        return None if evidence.has_origin or evidence.accepts_unknown_saves else record
    return record if record.run_id == newest.run_id and record.step > newest.head_step else None


def _build_listed_record(evidence: Evidence, records: list[CommitRecord]) -> CommitRecord | None:
    """Return evidence.listed_run as a record. The closest of records supplies the other fields."""
    run = evidence.listed_run
    if run is None or not (records := [item for item in records if item.run_id == run.run_id]):
        return None
    record = max(
        records, key=lambda r: (r.order == run.record_order, r.head_step <= run.step, r.order)
    )
    if record.order == run.order:
        return None
    if record.order != run.record_order:
        record = _replace_head(record, run, run.job_hashes)
    record = replace(
        record,
        epoch=run.order[0],
        sequence=run.order[1],
        members=run.members,
        predecessors=run.predecessors,
        zone_members=run.zone_members,
        absent=(),
        retired_disk_ids=tuple(sorted({*record.retired_disk_ids, *run.retired_disk_ids})),
    )
    return None if record in evidence.abandoned else record


def _replace_head(
    record: CommitRecord, head: RetainedRun | DeletedRun, job_hashes: tuple[str, ...]
) -> CommitRecord:
    """If no machine has the result's ledger, the leader recomputes it before it answers."""
    return replace(
        record, step=head.step, chain_hash=head.chain_hash, job_hashes=job_hashes, lost_head=None
    )


def _decide_without_record(evidence: Evidence) -> Decision:
    """A new run may begin, unless an absent machine may have a copy of a listed one."""
    run = evidence.listed_run
    if run is None or run.deletion or evidence.has_origin or evidence.accepts_unknown_saves:
        return Decision(newest=None)
    memberships = resolve_members((run.members, run.holders), run, evidence)
    heard = [report.machine for report in evidence.reports]
    missing = (quorum.find_missing_readers(members, heard, (), False) for members in memberships)
    if not (names := tuple(sorted({name for names in missing for name in names}))):
        return Decision(newest=None)
    return Decision(
        newest=None, memberships=memberships, wait_reason="no_copy", missing_machines=names
    )
