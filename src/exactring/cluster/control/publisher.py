"""Writing commit records to the machines, and publishing those that all have stored."""

from typing import Any

from msgspec.structs import replace

from exactring.checkpoint.manifest import hash_manifest
from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.discovery import Head
from exactring.cluster.control.events import Record
from exactring.cluster.control.quorum import (
    count_required_members,
    find_missing_writers,
    list_predecessors,
)
from exactring.cluster.control.roster import Machine, Roster
from exactring.cluster.record import (
    CheckpointId,
    CommitRecord,
    History,
    Membership,
    find_first_missing_step,
)
from exactring.errors import InputError
from exactring.job.revision import find_revision_problem
from exactring.job.spec import hash_job
from exactring.ledger.entry import LedgerEntry


class Publisher:
    """latest is what the next record will say; it only moves forward."""

    def __init__(self, context: Context, roster: Roster, head: Head, run_id: str) -> None:
        self._context, self._roster = context, roster
        self.run_id = run_id
        self.latest = head.history
        self.published: History | None = None
        self.recording: History | None = None
        self.missing_machines: list[str] = []
        absent = head.history.record.absent if head.history else ()
        memberships = absent, *head.memberships[::-1]
        self.known_machines = {m.name: m for members in memberships for m in members}
        self._proposal: History | None = None
        self._memberships = head.memberships
        self._is_dirty = head.history is not None
        self._sequence = 0
        if head.history:
            context.retired_disk_ids.update(head.history.record.retired_disk_ids)
            self._revise_job(head.history)

    @property
    def is_caught_up(self) -> bool:
        return not (self._is_dirty or self._proposal or self.recording)

    @property
    def is_idle(self) -> bool:
        """Nothing is left to write that can be written now."""
        usable = self._roster.list_usable()
        is_blocked = bool(self.missing_machines) or len(usable) < 2
        is_waiting = self.recording is not None or any(
            machine.pending_request_worker for machine in usable
        )
        return not is_waiting and (self.is_caught_up or is_blocked)

    def list_memberships(self) -> tuple[Membership, ...]:
        """Return the memberships from which another leader may have collected its promises."""
        return (*self._memberships, *([self.recording.record.members] if self.recording else []))

    def amend(self, **fields: Any) -> None:
        if self.latest:
            self.latest = replace(self.latest, record=replace(self.latest.record, **fields))
            self._is_dirty = True

    def add_save(
        self, entries: list[LedgerEntry], step: int, manifest: bytes, is_archive: bool
    ) -> None:
        """Add a checkpoint that is durable on two machines. entries must reach step."""
        checkpoint = CheckpointId(step, hash_manifest(manifest))
        latest = self.latest or self._create_history(checkpoint, entries[step])
        record = latest.record
        head = entries[max(step, record.step)]
        older = [item for item in record.recent_saves if item.step < step][-1:]
        # During a recomputation the head's checkpoint stays listed, in case its disks come back.
        newer = [item for item in record.recent_saves if item.step == head.step != step]
        archives = {*record.archives, checkpoint} if is_archive else record.archives
        record = replace(
            record,
            step=head.step,
            data_cursor=head.data_cursor,
            chain_hash=head.chain_hash,
            recent_saves=(*older, checkpoint, *newer),
            archives=tuple(sorted(archives, key=lambda item: item.step)),
        )
        manifests = {**latest.manifests, checkpoint.manifest_hash: manifest}
        retained = manifests.keys() & {item.manifest_hash for item in record.checkpoints}
        manifests = {manifest_hash: manifests[manifest_hash] for manifest_hash in sorted(retained)}
        self.latest = History(record, latest.job, entries[: head.step + 1], manifests)
        self._is_dirty = True

    def replace_absent_members(self) -> None:
        """Write a record without them if possible, so that reads can be confirmed again."""
        if self.published and self.is_caught_up:
            members = self.published.record.members
            usable = {machine.id for machine in self._roster.list_usable()}
            is_blocked = find_missing_writers(members, usable, self._context.retired_disk_ids)
            self._is_dirty = len(usable) >= 2 and not usable.issuperset(members) and not is_blocked

    def finish_recording(self) -> None:
        assert self.recording is not None
        self.published, self.recording = self.recording, None
        self._memberships = (self.published.record.members,)

    def advance(self) -> None:
        if self.latest is None or self.recording:
            return
        usable = self._roster.list_usable()
        if self._needs_proposal(usable):
            self._propose_record(self.latest, tuple(machine.id for machine in usable))
        for machine in usable:
            if machine.is_current:
                self._update_machine(machine)
        if self._proposal and self._is_stored(self._proposal.record):
            self.recording, self._proposal = self._proposal, None
            self._context.actions.append(Record(self.recording))

    def _needs_proposal(self, usable: list[Machine]) -> bool:
        # One machine is enough only to tell readers the head, after the others were retired.
        required_count = count_required_members(self._memberships, self._context.retired_disk_ids)
        if len(usable) < (2 if self.published else required_count):
            return False
        if self._proposal:
            return not {machine.id for machine in usable}.issuperset(self._proposal.record.members)
        if self._is_dirty or self.published is None:
            return True
        return not all(_has_stored(machine, self.published.record) for machine in usable)

    def _propose_record(self, latest: History, members: Membership) -> None:
        self._sequence += 1
        self.known_machines.update({member.name: member for member in members})
        record = replace(
            latest.record,
            epoch=self._context.epoch,
            sequence=self._sequence,
            members=members,
            is_first=latest.record.is_first and self.published is None,
            predecessors=list_predecessors(self._memberships, members),
            absent=tuple(sorted(set(self.known_machines.values()) - set(members))),
            retired_disk_ids=tuple(sorted(self._context.retired_disk_ids)),
        )
        self._proposal, self._is_dirty = replace(latest, record=record), False

    def _update_machine(self, machine: Machine) -> None:
        state, proposal = machine.state, self._proposal
        assert state is not None
        if self.published and state.record == self.published.record != state.published:
            self._roster.request(machine, protocol.MarkPublished(self.published.record.order))
        elif proposal and not _has_stored(machine, proposal.record):
            has_job = state.record and state.record.job_hashes[-1] == proposal.record.job_hashes[-1]
            manifests = [
                value for key, value in proposal.manifests.items() if key not in state.chunks
            ]
            job = None if has_job else proposal.job
            commit = protocol.Commit(proposal.record, self._context.term.leader_id, job, manifests)
            first_step = find_first_missing_step(state.record, proposal.entries)
            self._roster.request(machine, commit, proposal.entries[first_step:])

    def _is_stored(self, record: CommitRecord) -> bool:
        machines = self._roster.machines.values()
        stored_on = {machine.id for machine in machines if _has_stored(machine, record)}
        if not stored_on.issuperset(record.members):
            return False
        retired = self._context.retired_disk_ids
        missing = (find_missing_writers(m, stored_on, retired) for m in record.predecessors)
        self.missing_machines = sorted({name for names in missing for name in names})
        return not self.missing_machines

    def _create_history(self, checkpoint: CheckpointId, entry: LedgerEntry) -> History:
        job = self._context.run.job
        record = CommitRecord(
            run_id=self.run_id,
            epoch=0,
            sequence=0,
            members=(),
            is_first=True,
            settings_hash=self._context.run.hash_settings(),
            job_hashes=(hash_job(job),),
            step=entry.step,
            data_cursor=entry.data_cursor,
            chain_hash=entry.chain_hash,
            recent_saves=(checkpoint,),
        )
        return History(record, job, [], {})

    def _revise_job(self, stored: History) -> None:
        """Adopt added exclusions. The stored revision wins over a file of an earlier one."""
        context, record = self._context, stored.record
        job, job_hash = context.run.job, hash_job(context.run.job)
        if job_hash in record.job_hashes[:-1]:
            context.log("stored_revision_kept", job_hash=record.job_hashes[-1])
        elif job_hash != record.job_hashes[-1]:
            if problem := find_revision_problem(stored.job, job, record.step):
                context.fail(
                    InputError.exit_code, f"the job differs from that of the run: {problem}"
                )
                self.latest = None
                return
            self.latest = replace(stored, job=job)
            self.amend(job_hashes=(*record.job_hashes, job_hash))
            context.log("job_revised", job_hash=job_hash)


def _has_stored(machine: Machine, record: CommitRecord) -> bool:
    state = machine.state
    return state is not None and state.record is not None and state.record.order == record.order
