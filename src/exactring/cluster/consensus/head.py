"""A new leader's whole decision as a pure function: which record it continues, or whom it awaits.

tests/model_check/ calls choose_head in every reachable state.
"""

import dataclasses
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

from msgspec.structs import replace

from exactring.cluster.consensus import other_stores, quorum, skipped_voters
from exactring.cluster.protocol import MachineState
from exactring.storage.commit_record import (
    CommitRecord,
    Coordination,
    DeletedRun,
    MachineId,
    Membership,
    RetainedRun,
)

WaitReason = Literal[
    "quorum",  # too few voters have answered
    "unreliable_disks",  # voters that were a write quorum have answered with new or restored disks
    "no_copy",  # a record lists a run of this job, of which no reporting machine has a record
    "unread_witness",  # --backup or --output may show a later step, and has not answered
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
    has_stored_record: bool = False  # the store itself has one of them, and is not a known copy
    is_store_outdated: bool = False  # an earlier decision has found that
    coordination: Coordination = dataclasses.field(default_factory=Coordination)  # this leader's
    recorded_epoch: int = 0  # the highest in the store
    reported_publications: Sequence[CommitRecord] = ()  # also by machines that have disconnected
    reported_proposals: Sequence[CommitRecord] = ()  # likewise
    backup_records: Sequence[CommitRecord] = ()  # of any run of this job; or those of --output
    has_unread_witness: bool = False  # --backup or --output has not answered in this term
    listed_run: RetainedRun | None = None  # the newest entry for this run in another run's record
    deletions: Sequence[tuple[str, DeletedRun]] = ()  # with the run ids
    abandoned: Collection[CommitRecord] = ()  # their ledgers contradict a published record
    retired_disk_ids: Collection[str] = ()
    overdue_disk_ids: Collection[str] = ()  # they have been absent for --retire-after
    promised_disk_ids: Collection[str] = ()  # promised to an earlier term, but have no record of it
    accepts_unknown_saves: bool = False
    origin_step: int | None = None  # of the bundle or backup that the leader was given to resume
    resumes_backup: bool = False  # that is the backup of backup_records
    last_step: int | None = None  # of the job; no leader can have published a later one
    has_fixed_machines: bool = False  # as in `train`: no other machine can have joined

    @property
    def has_origin(self) -> bool:
        return self.origin_step is not None


@dataclass(frozen=True, kw_only=True)
class Decision:
    """If wait_reason is None, newest is the head. Without newest, no evidence shows a run."""

    newest: CommitRecord | None
    candidate: CommitRecord | None = None  # newest before a tombstone has replaced its step
    memberships: tuple[Membership, ...] = ()  # whose write quorums the next record needs
    published: Sequence[CommitRecord] = ()  # the head's ledger must continue each
    has_stored_record: bool = False
    source: HeadSource = "voters"  # of newest's step
    needs_new_run_id: bool = False  # a bundle or backup is resumed, and the last step is unknown
    skipped_disk_ids: frozenset[str] = frozenset()  # absent; the next record needs none of them
    retired_disk_ids: frozenset[str] = frozenset()  # overdue, or retired by another leader
    unconfirmed: skipped_voters.Unconfirmed = ()  # for the next record
    is_final: bool = False  # readers may have seen the job's last step
    needs_voter_record: bool = False  # the backup must have the next record before any reader
    wait_reason: WaitReason | None = None
    missing_machines: tuple[str, ...] = ()


def choose_head(evidence: Evidence) -> Decision:
    published = _list_publications(evidence)
    records = (report.state.record for report in evidence.reports)
    stored = [record for record in records if record and _is_candidate(record, evidence)]
    listed = _build_listed_record(evidence, [*published, *stored])
    newest = quorum.choose_newest_record(filter(None, (*stored, listed)), published)
    has_stored_record = evidence.has_stored_record and not _is_store_outdated(evidence, published)
    source: HeadSource = "voters"
    is_unstarted = newest is not None and newest.is_first and not published
    if later := _list_later_backup_records(evidence, None if is_unstarted else newest):
        run_id = later[0].run_id
        published = [record for record in (*published, *later) if record.run_id == run_id]
        earlier = [newest] if newest and newest.run_id == run_id else []
        newest = quorum.choose_newest_record(earlier, published)
        source, has_stored_record = "backup" if newest in later else source, False
    if newest is None:
        return _decide_without_record(evidence)
    if evidence.listed_run and newest is listed:
        source, record_order = "list", evidence.listed_run.record_order
        later_members = (record.members for record in published if record.order > record_order)
        memberships = newest.members, *newest.predecessors, *later_members
    else:
        is_replaced = listed and not listed.predecessors and listed.order < newest.order
        known = [*published, listed] if listed and is_replaced else published
        # Copies of one record differ only in the names that a migration has given their voters.
        copies = (record.members for record in published if record.order == newest.order)
        memberships = tuple(dict.fromkeys((*quorum.list_live_memberships(newest, known), *copies)))
    backup_records = [r for r in evidence.backup_records if r.run_id == newest.run_id]
    forks = _list_retirements(newest, (*published, *backup_records))
    proposals = (record for record in evidence.reported_proposals if record.order > newest.order)
    memberships += tuple(r.members for r in (*forks, *_list_retirements(newest, proposals)))
    candidate, deletion = newest, dict(evidence.deletions).get(newest.public_run_id)
    is_deleted = deletion is not None and deletion.step >= newest.head_step
    if deletion and deletion.step > newest.head_step:
        job_hashes = tuple(dict.fromkeys((*newest.job_hashes, deletion.job_hash)))
        newest = _replace_head(newest, deletion, deletion.finished_job_hashes or job_hashes)
    confirmed = [*published, *backup_records]
    unpublished = *stored, *(r for r in evidence.reported_proposals if r.run_id == newest.run_id)
    withheld = newest
    groups = max(published, key=lambda record: record.order, default=newest).unconfirmed
    if groups and source == "voters" and not (newest in published or newest.unconfirmed):
        # Its leader may have ended before the backup had this first record for readers.
        withheld = replace(newest, unconfirmed=groups)
    decision = Decision(
        newest=newest,
        candidate=candidate,
        memberships=resolve_members(memberships, newest, evidence),
        published=published,
        has_stored_record=has_stored_record,
        source="deletion" if is_deleted else source,
        # A record in the backup may be only a request, which its own leader has then given up.
        retired_disk_ids=frozenset(
            key for r in forks if r in _list_publications(evidence) for key in r.retired_disk_ids
        ),
        unconfirmed=skipped_voters.follow_later_records(
            withheld, (*confirmed, *unpublished), confirmed
        ),
    )
    return _check_voters(decision, newest, evidence)


def _check_voters(decision: Decision, newest: CommitRecord, evidence: Evidence) -> Decision:
    """Return decision with whom the leader awaits, or with the voters that it does without."""
    memberships, has_stored_record = decision.memberships, decision.has_stored_record
    wait_reason, names = find_missing_voters(newest, memberships, evidence, has_stored_record)
    # No reader has seen a step of an unstarted run, and none past the end of a deleted one.
    is_unstarted = newest.is_first and not decision.published
    is_settled = is_unstarted or decision.source == "deletion"
    has_lost_voters = wait_reason == "unreliable_disks" and len(names) > 1
    needs_new_run_id = has_lost_voters and evidence.has_origin and decision.source != "deletion"
    if wait_reason == "unreliable_disks" and (is_settled or needs_new_run_id):
        wait_reason, names = None, ()
    if wait_reason == "quorum" and len(names) == 1 and _has_shrunk_after_end(decision, evidence):
        wait_reason, names = None, ()
    present = {report.machine.disk_id for report in evidence.reports}
    overdue = frozenset(evidence.overdue_disk_ids if wait_reason else ()) - present
    retired = _list_retired(newest, memberships, evidence, has_stored_record)
    if overdue and retired.issuperset(evidence.retired_disk_ids):
        lenient = dataclasses.replace(
            evidence,
            retired_disk_ids=overdue.union(evidence.retired_disk_ids),
            accepts_unknown_saves=evidence.accepts_unknown_saves or evidence.has_stored_record,
        )
        wait_reason, names = find_missing_voters(newest, memberships, lenient, has_stored_record)
    if wait_reason:
        return dataclasses.replace(decision, wait_reason=wait_reason, missing_machines=names)

    voter_ids = {member.disk_id for members in memberships for member in members}
    incomplete = [m for m in memberships if not _has_quorum(m, present, retired, has_stored_record)]
    skipped = frozenset(m.disk_id for members in incomplete for m in members) - present - retired
    shown = *decision.published, *([] if decision.source == "voters" else [newest])
    step = max([evidence.origin_step or 0, *(r.head_step for r in shown if not r.unconfirmed)])
    is_final = evidence.last_step is not None and step >= evidence.last_step
    needs_proof = not (is_settled or is_final or evidence.has_fixed_machines)
    needs_witness = needs_proof and bool(not has_stored_record or skipped or retired & voter_ids)
    if (needs_witness or (is_unstarted and not is_final)) and evidence.has_unread_witness:
        return dataclasses.replace(decision, wait_reason="unread_witness")
    added: skipped_voters.Unconfirmed = ()
    missing: skipped_voters.Unconfirmed = ()
    if needs_proof and not (needs_new_run_id or evidence.accepts_unknown_saves):
        order = skipped_voters.get_confirmed_order(newest)
        backup_records = [r for r in evidence.backup_records if r.run_id == newest.run_id]
        witnesses = other_stores.list_own_witnesses(evidence.coordination, backup_records)
        last = max(decision.published, key=lambda record: record.order, default=newest)
        for members in incomplete:
            added += skipped_voters.find_unconfirmed_voters(
                members,
                present,
                retired,
                order=order,
                has_stored_record=has_stored_record,
                is_store_shared=evidence.coordination.store_url is not None,
                replaced_names={report.machine.name for report in evidence.reports},
                promised_disk_ids=evidence.promised_disk_ids,
                has_backup_record=bool(backup_records and evidence.coordination.backup_path),
                is_skip_announced=other_stores.is_skip_announced(last, witnesses),
            )
        missing = other_stores.find_missing_witnesses(
            (newest, last),
            witnesses,
            order,
            is_takeover=not has_stored_record,
            lacks_proof=bool(added or decision.unconfirmed),
        )
    # The operator has retired them on evidence that is no longer current, so it is no proof.
    retiring = (
        m for group in added for m in group.members if m.disk_id in evidence.retired_disk_ids
    )
    if names := tuple(sorted({member.name for member in retiring})):
        return dataclasses.replace(decision, wait_reason="unreliable_disks", missing_machines=names)
    unconfirmed = () if is_final else (*decision.unconfirmed, *added, *missing)
    unheard = {member.disk_id for group in unconfirmed for member in group.members}
    return dataclasses.replace(
        decision,
        needs_new_run_id=needs_new_run_id,
        skipped_disk_ids=skipped,
        retired_disk_ids=decision.retired_disk_ids.union(() if added else overdue) - unheard,
        unconfirmed=unconfirmed,
        is_final=is_final,
        needs_voter_record=needs_witness,
    )


def _has_shrunk_after_end(decision: Decision, evidence: Evidence) -> bool:
    """Return whether a finished job has two voters, and two machines have answered.

    No step follows its last one, so it resumes without one voter, as it did with three.
    """
    record = decision.newest
    if record is None or record.unconfirmed or len(record.members) != 2:
        return False
    has_shrunk = record in decision.published
    if evidence.listed_run and decision.source == "list":  # it has another job's voters
        has_shrunk = evidence.listed_run.is_finished
    return has_shrunk and record.step == evidence.last_step and len(evidence.reports) >= 2


def _has_quorum(
    membership: Membership, present: set[str], retired: set[str], has_stored_record: bool
) -> bool:
    """Return whether the disk ids in present are all that a new leader needs of membership."""
    disk_ids = {member.disk_id for member in membership} - retired
    required_count = quorum.count_read_quorum(len(disk_ids)) if has_stored_record else len(disk_ids)
    return len(disk_ids & present) >= min(required_count, len(disk_ids))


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
    reports, retired = (
        evidence.reports,
        _list_retired(newest, memberships, evidence, has_stored_record),
    )
    is_trusted = has_stored_record or evidence.accepts_unknown_saves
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


def _list_retired(
    newest: CommitRecord | RetainedRun,
    memberships: tuple[Membership, ...],
    evidence: Evidence,
    has_stored_record: bool,
) -> set[str]:
    """A membership that was found after the retirement may have lost its read quorum to it."""
    recorded, added = newest.retired_disk_ids, evidence.retired_disk_ids
    is_trusted = has_stored_record or evidence.accepts_unknown_saves
    is_valid = is_trusted or not quorum.breaks_read_quorum(memberships, recorded, added)
    return {*recorded, *(added if is_valid else ())}


def _is_candidate(record: CommitRecord, evidence: Evidence) -> bool:
    if record in evidence.abandoned:
        return False
    if evidence.run_id is None:
        return record.settings_hash == evidence.settings_hash
    return record.run_id == evidence.run_id


def _list_publications(evidence: Evidence) -> list[CommitRecord]:
    """Of equal records, that of a connected machine comes first."""
    records = [report.state.published for report in evidence.reports]
    records += (*evidence.own_records, *_list_remote_publications(evidence))
    distinct = filter(None, dict.fromkeys(records))
    return [r for r in distinct if not (r.unconfirmed and r in evidence.abandoned)]


def _list_remote_publications(evidence: Evidence) -> list[CommitRecord]:
    """Return those of earlier reports, and those that retired machines got with their refusal."""
    retiring = (report.state.retiring_record for report in evidence.reports)
    records = *retiring, *evidence.reported_publications
    return [record for record in records if record and _is_candidate(record, evidence)]


def _list_retirements(newest: CommitRecord, records: Iterable[CommitRecord]) -> list[CommitRecord]:
    """Return the last of records that has retired a voter of newest, which is so no successor."""
    disk_ids = {member.disk_id for member in newest.members}
    forks = (
        record
        for record in records
        if record.run_id == newest.run_id and not disk_ids.isdisjoint(record.retired_disk_ids)
    )
    return sorted(forks, key=lambda record: record.order)[-1:]


def _is_store_outdated(evidence: Evidence, published: list[CommitRecord]) -> bool:
    """Such a store reveals an old disk no more than an empty one does."""
    if (own := max(evidence.own_records, key=lambda record: record.order, default=None)) is None:
        return True
    epoch = max(evidence.recorded_epoch, own.epoch)
    if evidence.listed_run and evidence.listed_run.record_order[0] > epoch:
        return True
    states = [report.state for report in evidence.reports if report.state.published]
    records = [record for record in published if record != own]
    # Leaders that share no voter, as after a skip or a retirement, have unrelated epochs.
    confirmed_order = skipped_voters.get_confirmed_order(own)
    has_later_record = any(
        record.order > (own.order if record.unconfirmed else confirmed_order)
        or record.head_step > own.head_step
        or (record.unconfirmed and record.order == own.order and record != own)
        for record in (*records, *evidence.backup_records)
        if record.run_id == own.run_id
    )
    has_later_promise = any(state.promised_epoch > epoch for state in states)
    return evidence.is_store_outdated or has_later_record or has_later_promise


def _list_later_backup_records(
    evidence: Evidence, newest: CommitRecord | None
) -> list[CommitRecord]:
    """Return the backup's records of one run, if they are past the store and the machines."""
    replaced = {key for r in evidence.backup_records for key in r.coordination.replaced_run_ids}
    records = [record for record in evidence.backup_records if record.run_id not in replaced]
    if newest and newest.run_id in replaced and records:  # a resume has begun from an earlier step
        run_id = max(records, key=lambda record: (record.head_step, record.order)).run_id
        return [record for record in records if record.run_id == run_id]
    records = [record for record in records if _is_past_origin(record, evidence)]
    last = max(records, key=lambda record: (record.head_step, record.order), default=None)
    # A run that has begun from a backup is ahead of that backup's manifests, but not of its voters.
    is_free = newest is None or not (evidence.own_records or newest.is_resumed)
    # The records of earlier releases do not name the runs that a resume has replaced.
    is_free |= bool(newest and last and last.is_resumed and newest.is_resumed is False)
    is_later = last and (newest is None or last.head_step > newest.head_step)
    if last and is_later and is_free and (newest is None or newest.run_id != last.run_id):
        return [record for record in records if record.run_id == last.run_id]
    return [
        record
        for record in evidence.backup_records
        if newest and record.run_id == newest.run_id
        if record.order > newest.order or record.head_step > newest.head_step
    ]


def _is_past_origin(record: CommitRecord, evidence: Evidence) -> bool:
    """Return whether readers of record's run may have seen a step past the leader's origin."""
    if (step := evidence.origin_step) is None:
        return True
    if evidence.resumes_backup or step == evidence.last_step:
        return False
    return record.head_step > step or record.resumed_step == step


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
        unconfirmed=run.unconfirmed,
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
    """A new run may begin, unless an absent machine or an unread witness may know of one."""
    run = evidence.listed_run
    if run and not (run.deletion or evidence.has_origin or evidence.accepts_unknown_saves):
        memberships = resolve_members((run.members, run.holders), run, evidence)
        heard = [report.machine for report in evidence.reports]
        names = {
            name for m in memberships for name in quorum.find_missing_readers(m, heard, (), False)
        }
        # A holder whose disk was released has handed its copy to machines that no record names.
        [holders] = resolve_members([run.holders], run, evidence)
        names.update(holder.name for holder in quorum.list_absent_disks(holders, heard))
        if names:
            return Decision(
                newest=None,
                memberships=memberships,
                wait_reason="no_copy",
                missing_machines=tuple(sorted(names)),
            )
    is_final = evidence.has_origin and evidence.origin_step == evidence.last_step
    is_unknown = evidence.has_unread_witness and not (evidence.resumes_backup or is_final)
    return Decision(newest=None, wait_reason="unread_witness" if is_unknown else None)
