"""Writing commit records to the voters, and publishing those that all of them have stored."""

import functools
import math
from collections.abc import Iterable
from typing import Any

from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.consensus.quorum import (
    count_required_members,
    find_missing_writers,
    list_predecessors,
)
from exactring.cluster.consensus.stable_voters import has_stable_machines
from exactring.cluster.control.commit.backup_fence import BackupFence
from exactring.cluster.control.commit.blob_transfer import (
    build_store_request,
    choose_list_holders,
    has_durable_lists,
)
from exactring.cluster.control.commit.discovery import Head, get_resumed_run_id
from exactring.cluster.control.commit.proposal_stall import ProposalStall
from exactring.cluster.control.commit.run_catalog import RunCatalog
from exactring.cluster.control.commit.voters import (
    SlowVoters,
    choose_voters,
    list_stable_machines,
    list_zone_members,
    may_replace_voters,
    omit_candidates,
)
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.pinned_saves import PinnedSaves
from exactring.cluster.control.events import Record
from exactring.cluster.control.memory_checks import ValueChecksum, check_entry
from exactring.cluster.control.roster import Machine, Roster
from exactring.cluster.run_blobs import add_input_hashes
from exactring.cluster.settings import Origin
from exactring.errors import CorruptionError, MismatchError
from exactring.job.hashes import hash_job
from exactring.storage.checkpoints.manifest import hash_manifest
from exactring.storage.commit_record import (
    CheckpointId,
    CommitRecord,
    History,
    LostHead,
    MachineId,
    Membership,
    find_first_missing_step,
    list_revision_blobs,
)
from exactring.storage.ledger.entry import LedgerEntry

MAX_RECORDED_ABSENT_COUNT = 32  # bounds the record; the leader itself remembers all


class Publisher:
    """latest is what the next record will say; it only moves forward."""

    def __init__(
        self, context: Context, roster: Roster, head: Head, run_id: str, catalog: RunCatalog
    ) -> None:
        self._context, self._roster, self._catalog = context, roster, catalog
        self.run_id = run_id
        self._latest = head.history
        self._record_checksum = ValueChecksum("commit record", head.history and head.history.record)
        self.published: History | None = None
        self.recording: History | None = None
        self.missing_machines: list[str] = []
        absent = head.history.record.absent if head.history else ()
        memberships = absent, *head.memberships[::-1]
        self.known_machines = _index_by_name(m for members in memberships for m in members)
        self._proposal: History | None = None
        self._is_awaited = False  # the steps have stalled while _proposal waited for a suspect
        self._known_usable: list[Machine] = []  # the roster's list when known_machines was updated
        self._slow_voters = SlowVoters(context)
        self._stall = ProposalStall(context)
        self.backup_fence = BackupFence(context, run_id, head.history)
        self._pins = PinnedSaves(head.history.record if head.history else None, context.now_s)
        self._frees_checkpoints = True  # the published record brought a new save
        self._memberships = head.memberships
        self._is_dirty = head.history is not None
        self.proposed_sequence = 0
        self.rolling_spare_interval_s = 0.0  # between saves, while each is a spare save
        self.max_older_spare_count: int | None = None  # of those that are not recent saves
        self.stopped_at_s = math.inf  # machines that connect later are replacements
        if head.history:
            context.retired_disk_ids.update(head.history.record.retired_disk_ids)
            self._withhold_steps_before_origin()
            context.archives_origin = not _has_passed_origin(
                head.history.record, context.run.origin
            )
        self._job_checksum = ValueChecksum("job", self.latest and self.latest.job)
        if self.latest and hash_job(self.latest.job) != self.latest.record.job_hashes[-1]:
            raise CorruptionError("the job in memory does not match the record's job hash")
        self.job_hash = (
            self.latest.record.job_hashes[-1] if self.latest else hash_job(context.run.job)
        )
        self.check_job()

    @property
    def latest(self) -> History | None:
        return self._latest

    @latest.setter
    def latest(self, history: History | None) -> None:
        self._record_checksum.replace_value(history and history.record)
        self._latest = history

    @property
    def is_caught_up(self) -> bool:
        return not (self._is_dirty or self._proposal or self.recording)

    @property
    def is_blocked(self) -> bool:
        """The proposal waits for absent voters, or for a backup that does not answer."""
        return bool(self.missing_machines) or self.backup_fence.is_overdue

    @property
    def is_idle(self) -> bool:
        """Nothing is left to write that can be written now."""
        is_blocked = self.is_blocked or len(self._list_candidates()) < 2
        voters = self._find_usable(self._list_current_members())
        is_waiting = self.recording is not None or any(m.pending_request_worker for m in voters)
        return not is_waiting and (self.is_caught_up or is_blocked)

    @property
    def has_all_machines(self) -> bool:
        """As many machines are usable as at the last save. A record names only the voters."""
        saved_count = self.latest.record.machine_count if self.latest else 0
        return len(self._roster.list_usable()) >= saved_count

    def list_memberships(self) -> tuple[Membership, ...]:
        """Return the memberships from which another leader may have collected its promises."""
        return (*self._memberships, *([self.recording.record.members] if self.recording else []))

    def list_pending_members(self) -> Membership:
        """Return the voters of the record that is being written."""
        pending = self._proposal or self.recording
        return pending.record.members if pending else ()

    def check_record(self) -> None:
        """Raise CorruptionError if latest.record, whose fields all records share, has changed."""
        self._record_checksum.check_value()

    def check_job(self) -> None:
        self._context.job_checksum.check_value()
        self._job_checksum.check_value()

    def update_record(self, **fields: Any) -> None:
        if self.latest:
            self.latest = replace(self.latest, record=replace(self.latest.record, **fields))
            self._is_dirty = True

    def discard_proposal(self) -> None:
        """Call it when the quorums shrink, so that only a record that says so profits from it."""
        self._proposal, self.missing_machines = None, []
        self.update_record()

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
        lost_head = record.lost_head
        if lost_head and head.step >= lost_head.step:
            if entries[lost_head.step].chain_hash != lost_head.chain_hash:
                message = f"the recomputed step {lost_head.step} differs from the published one"
                self._context.fail(MismatchError.exit_code, message)
                return
            lost_head = None
        archives = {item.step: item for item in (*self._origin_archives, *record.archives)}
        archives |= {step: checkpoint} if is_archive else {}
        usable = self._roster.list_usable()
        earlier_count = sum(machine.connected_at_s <= self.stopped_at_s for machine in usable)
        machine_count = min(len(usable), max(earlier_count, record.machine_count))
        if self.latest and step <= record.step:  # machines that joined an idle job are replacements
            machine_count = min(machine_count, record.machine_count or machine_count)
        record = replace(
            record,
            machine_count=machine_count,
            lost_head=lost_head,
            step=head.step,
            data_cursor=head.data_cursor,
            chain_hash=head.chain_hash,
            pinned_saves=self._pins.list_saves(self._context.now_s),
            recent_saves=(*older, checkpoint, *newer),
            archives=tuple(archives[key] for key in sorted(archives) if key <= head.step),
        )
        if (max_count := self.max_older_spare_count) is not None:
            dropped = [c for c in record.spare_saves if c not in record.recent_saves][max_count:]
            spare_saves = tuple(item for item in record.spare_saves if item not in dropped)
            record = replace(record, spare_saves=spare_saves)
        manifests = {key.manifest_hash: item for key, item in self._origin_archives.items() if item}
        manifests |= {**latest.manifests, checkpoint.manifest_hash: manifest}
        retained = manifests.keys() & {item.manifest_hash for item in record.checkpoints}
        manifests = {manifest_hash: manifests[manifest_hash] for manifest_hash in sorted(retained)}
        self.latest = History(record, latest.job, entries[: head.step + 1], manifests)
        self._is_dirty = True

    def pin_save(self, min_step: int) -> int | None:
        """Keep a save from min_step on for a reader, and return its step. It may be unpublished."""
        if self.latest is None:
            return None
        newest = self.latest.record.recent_saves[-1]
        return self._pins.pin_save(newest, min_step, self._context.now_s)

    def replace_absent_members(self) -> None:
        """Write a record without them if possible, so that reads can be confirmed again."""
        if self.published and self.is_caught_up:
            members = self.published.record.members
            usable = {machine.id for machine in self._roster.list_usable()}
            is_blocked = find_missing_writers(members, usable, self._context.retired_disk_ids)
            self._is_dirty = len(usable) >= 2 and not usable.issuperset(members) and not is_blocked

    def list_late_voters(self) -> list[Machine]:
        """Return those that have not stored the proposal."""
        if (proposal := self._proposal) is None:
            return []
        voters = self._find_usable(proposal.record.members)
        return [machine for machine in voters if not _has_stored(machine, proposal.record)]

    def record_stall(self) -> None:
        """The steps wait for no suspect, so they may be waiting for the proposal."""
        self._is_awaited = not self._find_suspects().isdisjoint(self.list_late_voters())

    def finish_recording(self) -> None:
        assert self.recording is not None
        previous, record = self.published, self.recording.record
        self._frees_checkpoints = (
            not previous or previous.record.recent_saves != record.recent_saves
        )
        self.published, self.recording = self.recording, None
        self._memberships = (self.published.record.members,)
        self.check_record()

    def advance_publication(self) -> None:
        if self.latest is None or self.recording:
            return
        usable = self._roster.list_usable()
        if usable is not self._known_usable:
            self._known_usable = usable
            known = *self.known_machines.values(), *(machine.id for machine in usable)
            self.known_machines = _index_by_name(known)
            had_stable = self.latest.record.has_stable_machines
            if has_stable_machines(had_stable, self._roster.count_stable_machines()) != had_stable:
                record = replace(self.latest.record, has_stable_machines=True)
                self.latest = replace(self.latest, record=record)  # it needs no record of its own
        self._catalog.advance_adoptions()
        self._is_dirty |= self._catalog.has_changed
        if voters := self._choose_next_voters(self.latest, self._list_candidates()):
            self._propose_record(self.latest, tuple(machine.id for machine in voters))
        history = self._proposal or self.published
        if history is None:
            return
        adopted = self._list_adopted_memberships(history.record) if self._proposal else []
        memberships = history.record.members, *history.record.predecessors, *adopted
        recipients = self._find_usable(tuple(m for members in memberships for m in members))
        recipients = [machine for machine in recipients if not self._lacks_space_to_vote(machine)]
        self._update_machines(recipients, history.record)
        if self._proposal and self._is_stored(history.record, recipients, adopted):
            self.check_record()
            if not self.backup_fence.may_publish(history.record):
                self._stall.reset_timer()
                return
            stored_on = [m.id for m in recipients if _has_stored(m, history.record)]
            self._catalog.finish_adoptions(history.record, stored_on)
            self._is_dirty |= self._catalog.has_changed
            self.recording, self._proposal = history, None
            self._context.actions.append(Record(history))
        elif self._proposal and not self.missing_machines:
            self._stall.check_progress(history.record, recipients)

    def copy_lists(self) -> None:
        """Send the next part of the lists of keys to each of their holders that is not busy."""
        history = self._proposal or self.recording or self.published
        if history and (hashes := history.record.exclusion_hashes):
            for machine in choose_list_holders(self._find_usable(history.record.members), hashes):
                state = machine.state if machine.is_current else None
                if state and (request := build_store_request(state, hashes)):
                    self._roster.request(machine, request)

    def may_finish_adoption(self) -> bool:
        """Return whether the next record would reach the former voters that a run still needs."""
        retired = self._context.retired_disk_ids
        return any(
            not any(
                find_missing_writers(members, [m.id for m in self._find_usable(members)], retired)
                for members in run.predecessors
            )
            for run in self._catalog.runs
            if run.is_adopted and run.predecessors
        )

    def _list_adopted_memberships(self, record: CommitRecord) -> list[Membership]:
        """Return the former voters of adopted runs, if a write quorum of them can store record."""
        runs = (run for run in record.retained_runs if run.is_adopted)
        retired = self._context.retired_disk_ids
        return [
            members
            for members in dict.fromkeys(members for run in runs for members in run.predecessors)
            if not find_missing_writers(
                members, [m.id for m in self._find_usable(members)], retired
            )
        ]

    def _list_current_members(self) -> Membership:
        if self._proposal:
            return self._proposal.record.members
        return self._memberships[0] if self._memberships else ()

    def _find_usable(self, members: Membership) -> list[Machine]:
        machines = dict.fromkeys(map(self._roster.find_machine, members))
        return [m for m in machines if m and self._roster.is_usable_voter(m)]

    def _list_remaining_members(self) -> list[Machine]:
        """Return the current voters that can also vote in the next record."""
        voters = self._find_usable(self._list_current_members())
        return [machine for machine in voters if not self._roster.needs_reserved_space(machine)]

    def _lacks_space_to_vote(self, machine: Machine) -> bool:
        """Return whether the proposal names machine, so that its reserved space cannot store it."""
        if not (self._proposal and self._roster.needs_reserved_space(machine)):
            return False
        record = self._proposal.record
        return machine.id in record.members and not _has_stored(machine, record)

    def _list_candidates(self) -> list[Machine]:
        """Return the usable machines by name; if there is only one, with the excluded voters."""
        if len(usable := self._roster.list_usable()) != 1:
            return usable
        voters = self._list_remaining_members()
        return sorted({*usable, *voters}, key=lambda machine: machine.id)

    def _list_eligible(self, machines: list[Machine], latest: History) -> list[Machine]:
        if self._roster.count_stable_machines() == len(self._roster.list_usable()):
            return machines
        return list_stable_machines(machines, latest.record) or machines

    def _find_suspects(self) -> set[Machine]:
        roster = self._roster
        return {roster.get_machine(roster.workers[key]) for key in roster.suspicion.suspects}

    def _choose_next_voters(self, latest: History, usable: list[Machine]) -> list[Machine]:
        """Return the members of a record to propose now; none if there is no need for one."""
        # One machine is enough only to tell readers the head, after the others were retired.
        required_count = count_required_members(self._memberships, self._context.retired_disk_ids)
        has_new_step = self.published and latest.record.step > self.published.record.step
        if len(usable) < (2 if has_new_step else required_count):
            return []
        members = set(self._list_current_members())
        present = [machine for machine in self._list_remaining_members() if machine.id in members]
        if self._proposal and len(present) == len(members):
            fast = [machine for machine in present if _has_stored(machine, self._proposal.record)]
            # Successors join with a later record, so that this one waits for nobody new.
            is_overdue = self._slow_voters.exclude_overdue(present, fast, usable)
            if self._is_awaited and self._find_suspects().issuperset(set(present) - set(fast)):
                eligible = self._list_eligible(usable, latest)
                is_overdue = is_overdue or may_replace_voters(present, fast, eligible)
            return choose_voters(fast, members, move_count=0) if is_overdue else []
        # A machine that has given notice gets no new vote, even if its handover has not started.
        incumbents = members if self._memberships else set()
        leaving = self._context.leaving_machines.union(
            m.id.name for m in usable if m.id not in incumbents and m.is_leaving
        )
        staying = [machine for machine in usable if machine.id.name not in leaving]
        staying = staying if len(staying) >= 2 else usable
        candidates = self._slow_voters.list_candidates(self._list_eligible(staying, latest))
        if suspects := {m for m in self._find_suspects() if m.id not in members}:
            candidates = omit_candidates(candidates, suspects)
        voters = choose_voters(candidates, members, move_count=int(self._is_dirty))
        if self._proposal or self._is_dirty or self.published is None:
            return voters
        # A departure alone writes no record, or an orderly shutdown would shrink the membership.
        record = self.published.record
        return [] if all(m.id in members and _has_stored(m, record) for m in voters) else voters

    def _propose_record(self, latest: History, members: Membership) -> None:
        self.proposed_sequence += 1
        retired = self._context.retired_disk_ids
        absent = set(self.known_machines.values()) - {m.id for m in self._roster.list_usable()}
        absent_members = sorted(member for member in absent if member.disk_id not in retired)
        leaving = self._context.leaving_machines.difference(member.name for member in members)
        staying = [m for m in self._roster.list_usable() if m.id.name not in leaving]
        if not any(machine.is_preemptible for machine in self._find_usable(members)):
            staying = self._list_eligible(staying, latest)
        predecessors = list_predecessors(self._memberships, members)
        record = replace(
            latest.record,
            epoch=self._context.epoch,
            sequence=self.proposed_sequence,
            members=members,
            is_first=latest.record.is_first and self.published is None,
            predecessors=predecessors,
            retained_runs=self._catalog.propose_runs((members, *predecessors)),
            absent=tuple(absent_members[:MAX_RECORDED_ABSENT_COUNT]),
            zone_members=list_zone_members(staying, members),
            retired_disk_ids=tuple(sorted(retired)),
        )
        self.check_record()
        check_entry(latest.entries, record.step)
        self._proposal = replace(latest, record=record)
        self._is_dirty = self._is_awaited = False
        self._slow_voters.start_timer()
        self._stall.reset_timer()

    def _update_machines(self, recipients: list[Machine], record: CommitRecord) -> None:
        """No voter gets a proposal before its lists are durable, so their holders are not slow."""
        hashes = record.exclusion_hashes
        is_durable = not hashes or has_durable_lists(self._find_usable(record.members), hashes)
        for machine in recipients:
            if machine.is_current:
                self._update_machine(machine, self._proposal if is_durable else None)
        if not is_durable:
            self._slow_voters.start_timer()
            self.copy_lists()

    def _update_machine(self, machine: Machine, proposal: History | None) -> None:
        state = machine.state
        assert state is not None
        if machine.copied_order != (0, 0):  # state does not show which entries it has copied
            machine.is_stale = True
        elif self.published and state.record == self.published.record != state.published:
            request = protocol.MarkPublished(self.published.record.order, self._frees_checkpoints)
            self._roster.request(machine, request)
        elif proposal and not _has_stored(machine, proposal.record):
            hashes = list_revision_blobs(proposal.record, proposal.job)
            hashes = [item for item in hashes if item not in proposal.record.exclusion_hashes]
            if file_request := build_store_request(state, hashes):
                self._roster.request(machine, file_request)
                return
            stored = state.record if state.is_history_readable else None
            has_job = stored and stored.job_hashes[-1] == proposal.record.job_hashes[-1]
            missing_hashes = sorted(proposal.manifests.keys() - set(state.manifest_hashes))
            manifests = [proposal.manifests[manifest_hash] for manifest_hash in missing_hashes]
            job = None if has_job else proposal.job
            if job is not None:
                self.check_job()
            age_s = self._context.find_stop_age_s(proposal.record.stopped_at_unix_s)
            leader_id = self._context.term.leader_id
            commit = protocol.Commit(proposal.record, leader_id, job, manifests, age_s)
            first_step = find_first_missing_step(stored, proposal.entries)
            self._roster.request(machine, commit, proposal.entries[first_step:])

    def _is_stored(
        self, record: CommitRecord, recipients: list[Machine], adopted: list[Membership]
    ) -> bool:
        """Return whether record may be published, and update missing_machines."""
        stored_on = {machine.id for machine in recipients if _has_stored(machine, record)}
        if not stored_on.issuperset(record.members):
            return False
        retired, reachable = self._context.excluded_disk_ids, [m.id for m in recipients]
        missing = (find_missing_writers(m, reachable, retired) for m in record.predecessors)
        self.missing_machines = sorted({name for names in missing for name in names})
        memberships = *record.predecessors, *adopted
        return not any(find_missing_writers(m, stored_on, retired) for m in memberships)

    def _create_history(self, checkpoint: CheckpointId, entry: LedgerEntry) -> History:
        job = self._context.run.job
        record = CommitRecord(
            run_id=self.run_id,
            epoch=0,
            sequence=0,
            members=(),
            is_first=True,
            settings_hash=self._context.run.hash_settings(),
            job_hashes=(self.job_hash,),
            is_resumed=bool(ledger := self._context.run.expected_ledger),
            resumed_run_id=origin.run_id if (origin := self._context.run.origin) else None,
            resumed_step=ledger[-1].step if ledger else None,
            step=entry.step,
            data_cursor=entry.data_cursor,
            chain_hash=entry.chain_hash,
            recent_saves=(checkpoint,),
        )
        self.check_job()
        return History(add_input_hashes(record, self._context.run), job, [], {})

    @functools.cached_property
    def _origin_archives(self) -> dict[CheckpointId, bytes | None]:
        """With their manifests, where the origin has them."""
        if (origin := self._context.run.origin) is None:
            return {}
        intact = {CheckpointId(s, hash_manifest(item)): item for s, item in origin.archives.items()}
        return {**dict.fromkeys(origin.lost_archives), **intact}

    def _withhold_steps_before_origin(self) -> None:
        """An outdated disk of the run that the origin continues must not move readers back."""
        run, latest = self._context.run, self.latest
        if latest and run.origin and latest.record.head_step < run.origin.step:
            entry = run.expected_ledger[run.origin.step]
            lost_head = LostHead(entry.step, entry.chain_hash)
            self.update_record(
                lost_head=lost_head, resumed_run_id=get_resumed_run_id(self._context)
            )


def _index_by_name(machines: Iterable[MachineId]) -> dict[str, MachineId]:
    """Keep the last disk of each name, and the last name of each disk."""
    ordered = list(machines)
    by_disk_id = {machine.disk_id: machine for machine in ordered}
    return {machine.name: machine for machine in ordered if by_disk_id[machine.disk_id] == machine}


def _has_passed_origin(record: CommitRecord, origin: Origin | None) -> bool:
    """Return whether the run has saved origin.step, and has not made it an archive."""
    if origin is None or record.step < origin.step:
        return False
    return all(item.step != origin.step for item in record.archives)


def _has_stored(machine: Machine, record: CommitRecord) -> bool:
    state = machine.state
    return state is not None and state.record is not None and state.record.order == record.order
