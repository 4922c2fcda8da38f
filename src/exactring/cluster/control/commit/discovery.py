"""How a new leader finds the head: probe, collect promises from a quorum, load the history."""

from collections.abc import Collection
from dataclasses import dataclass

from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.consensus import quorum
from exactring.cluster.consensus.vote_transfers import merge_transfers
from exactring.cluster.control.context import Context
from exactring.cluster.control.events import RecordEpoch, Resign
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.membership.foreign_runs import ForeignRuns
from exactring.cluster.control.roster import STALL_LIMIT, Machine, Roster, Worker
from exactring.cluster.protocol import MachineState
from exactring.job.hashes import hash_job
from exactring.job.revision import find_revision_problem
from exactring.storage.commit_record import (
    CommitRecord,
    History,
    LostHead,
    Membership,
    VoteTransfer,
    continues_record,
)
from exactring.storage.ledger.entry import find_broken_link

# Durations, as multiples of the failure timeout.
NEW_RUN_QUIET_PERIOD = 0.2
EXPECTED_MACHINE_WAIT = 12
LEDGER_COPY_WAIT = 1


@dataclass(frozen=True)
class Head:
    history: History | None  # None for a new run
    memberships: tuple[Membership, ...]  # whose write quorums the next record needs


class Discovery:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        term = context.term
        self._own_records = [
            r for r in (term.stored_record, term.mirror and term.mirror.record) if r
        ]
        # With a shared store, the mirror is from this coordinator's last term, however long ago.
        self._has_stored_record = bool(term.stored_record or (term.mirror and term.is_exclusive))
        self._has_stored_record &= not term.is_store_restored
        self._history: History | None = None  # the last one that a machine has sent
        self._foreign_runs = ForeignRuns(context, roster)
        self._reported_run_ids: dict[str, str | None] = {}  # of this job, by machine name
        self._recorded_epoch = term.stored_epoch
        self._is_recording_epoch = False
        self.accepts_unknown_saves = False  # set by `retire`
        self._settings_hash = context.run.hash_settings()
        self.run_id = self._own_records[0].run_id if self._own_records else None
        self.newest = quorum.choose_newest_record((), self._own_records)
        self._published = self._own_records
        self._vote_transfers: tuple[VoteTransfer, ...] = ()  # those that memberships reflect
        self._abandoned: list[CommitRecord] = []  # they contradict a published record
        self.memberships = (
            quorum.list_live_memberships(self.newest, self._own_records) if self.newest else ()
        )
        self.lacks_ledger = False  # a read quorum has promised, and lacks the newest history
        self.head: Head | None = None
        self.is_run_tentative = False  # this leader has begun a new run and not yet published it
        self.missing_machines: list[str] = []
        self.reason = "waiting for machines"

    def check_state(self, machine: Machine, state: MachineState) -> None:
        """Switch or refuse a directory of another run, and yield to a higher epoch."""
        context, record, foreign_runs = self._context, state.record, self._foreign_runs
        foreign_runs.record_runs(state)
        inactive = foreign_runs.find_inactive_run(state, None)
        if inactive and self.is_run_tentative:  # step 0 could be published during the switch
            self._resign_for_run(machine)
            return
        self._reported_run_ids[machine.id.name] = inactive.run_id if inactive else None
        if not (self.head or self._own_records) and foreign_runs.is_previous_job(self.run_id):
            # The run was adopted from a machine that had missed its end.
            foreign_runs.disconnect_run_machines(self.run_id)
            self.run_id, self.missing_machines = None, []
            if not machine.workers:
                return
        published_run_id = None if self.is_run_tentative else self.run_id
        current = state.runs.current  # without a record, it is known from before some damage
        is_foreign = current is not None and not foreign_runs.is_own_run(current, self.run_id)
        if record is None and (
            is_foreign or state.settings_hash not in (None, self._settings_hash)
        ):
            refusal = "the data directory belongs to runs of another job"
            foreign_runs.switch_or_refuse(machine, state, published_run_id, refusal)
            return
        # A first record that was never published binds nothing: its leader may have given up.
        if record and (state.published or not record.is_first):
            is_same_job = not is_foreign if current else record.settings_hash == self._settings_hash
            if self.run_id is None and is_same_job:
                self.run_id = record.run_id
            if record.run_id != self.run_id:
                if self.is_run_tentative and is_same_job:
                    self._resign_for_run(machine)
                    return
                refusal = (
                    f"the data directory belongs to run {record.run_id} of another job or cluster"
                )
                foreign_runs.switch_or_refuse(machine, state, published_run_id, refusal)
                return
            if not context.run.origin:  # a resume does not depend on the old run's machines
                self._reported_run_ids[machine.id.name] = record.run_id
        elif foreign_runs.switch_back(machine, state, published_run_id):
            return
        if 0 < context.epoch <= state.promised_epoch and not self._roster.has_promised(machine):
            if self.head is None:
                context.epoch = 0
            else:
                context.actions.append(Resign(f"{machine.id.name} follows a newer leader"))

    def has_unknown_transfer(self, state: MachineState) -> bool:
        """Return whether state may move a vote of the head's memberships."""
        known = merge_transfers(self._vote_transfers, self._published)
        return merge_transfers((*state.vote_transfers, *known), self._published) != known

    def receive_history(self, worker: Worker, reply: protocol.HistoryReply) -> None:
        entries, record = worker.take_pages(), reply.record
        history = History(record, reply.job, entries, reply.manifests)
        if _is_intact(history):
            self._history = history
        else:
            finding = Finding(worker.hello.machine, "unusable", "its history is damaged")
            self._roster.report_finding(finding)

    def request_promises(self) -> None:
        """Keep every machine's state current and its promise at this leader's epoch."""
        context = self._context
        for machine in self._roster.machines.values():
            state = None if machine.is_stale else machine.state
            is_settled = state is not None and state.promised_epoch >= context.epoch
            if is_settled or machine.pending_request_worker or not self._roster.may_vote(machine):
                continue
            if state is None:
                self._roster.request(machine, protocol.Probe())
            else:
                is_bound = self.head is not None and not self.is_run_tentative
                binding = self._settings_hash if is_bound else None
                promise = protocol.Promise(context.epoch, context.term.leader_id, binding)
                self._roster.request(machine, promise)

    def finish_recording_epoch(self) -> None:
        """Use the recorded epoch, unless a machine has meanwhile reported one as high."""
        self._is_recording_epoch = False
        if self._recorded_epoch > self._find_highest_promise():
            self._context.epoch = self._recorded_epoch

    def breaks_read_quorum(self, retired_disk_ids: Collection[str]) -> bool:
        """Return whether the last saves may be known only to the machines of retired_disk_ids."""
        if self.head or self._has_stored_record or self.newest is None:
            return False
        return quorum.breaks_read_quorum(
            self.memberships, self.newest.retired_disk_ids, retired_disk_ids
        )

    def advance_discovery(self) -> None:
        context, self.lacks_ledger = self._context, False
        if context.epoch == 0:
            probed = [machine for machine in self._roster.machines.values() if machine.state]
            if not self._is_recording_epoch and self._find_quorum(probed) is not None:
                epochs = self._recorded_epoch, *(record.epoch for record in self._own_records)
                self._recorded_epoch = 1 + max(self._find_highest_promise(), *epochs)
                self._is_recording_epoch = True
                context.actions.append(RecordEpoch(self._recorded_epoch))
            return
        promised = [m for m in self._roster.machines.values() if self._roster.has_promised(m)]
        memberships = self._find_quorum(promised)
        if memberships is None:
            return
        if self.newest is None:
            self.run_id, self.head = context.term.leader_id, Head(None, ())
            self.is_run_tentative = True
        elif history := self._load_newest_history(self.newest, promised):
            continuations = (continues_record(history, record) for record in self._published)
            if self.newest in self._published or all(continuations):
                self.run_id, self.head = history.record.run_id, Head(history, memberships)
            else:
                self._abandoned.append(self.newest)

    def _resign_for_run(self, machine: Machine) -> None:
        self._context.actions.append(Resign(f"{machine.id.name} knows a run of this job"))

    def _find_highest_promise(self) -> int:
        machines = self._roster.machines.values()
        return max((m.state.promised_epoch for m in machines if m.state), default=0)

    def _find_quorum(self, machines: list[Machine]) -> tuple[Membership, ...] | None:
        """Update newest; return its live memberships if machines are a read quorum of each."""
        states = [machine.state for machine in machines if machine.state]
        self._published = published = [
            *self._own_records,
            *(s.published for s in states if s.published),
        ]
        self._has_stored_record &= not any(map(self._is_ahead_of_store, states))
        stored = [s.record for s in states if s.record and self._is_of_this_run(s.record)]
        stored = [record for record in stored if record not in self._abandoned]
        self.newest = quorum.choose_newest_record(stored, published)
        if backup_record := self._find_later_backup_record():
            self.newest, self._has_stored_record = backup_record, False
            published.append(backup_record)
        reported = (transfer for state in states for transfer in state.vote_transfers)
        self._vote_transfers = transfers = merge_transfers((*self._vote_transfers, *reported))
        self.memberships = memberships = (
            quorum.list_live_memberships(self.newest, published, transfers) if self.newest else ()
        )
        if self._is_waiting_for_expected(machines):
            return None
        if self.newest is None:
            return () if self._may_start_new_run(machines) else None
        retired = set(self.newest.retired_disk_ids)
        # A membership that was found after the retirement may have lost its read quorum to it.
        if self.accepts_unknown_saves or not self.breaks_read_quorum(
            self._context.retired_disk_ids
        ):
            retired |= self._context.retired_disk_ids
        heard = [machine.id for machine in machines]
        restored = {m.id.disk_id for m in machines if m.state and m.state.is_restored}
        missing = (
            quorum.find_missing_readers(membership, heard, retired, self._has_stored_record)
            + quorum.find_missing_witnesses(membership, heard, retired, restored)
            for membership in memberships
        )
        missing_names = {name for names in missing for name in names}
        if not missing_names:
            missing_names.update(
                quorum.find_missing_zone_readers(
                    self.newest, memberships, heard, retired, transfers
                )
            )
        self.missing_machines = sorted(missing_names)
        if self.missing_machines:
            self.reason = describe_missing_quorum(self.missing_machines)
            if backup_record:
                self.reason += (
                    f". The backup has step {backup_record.step} of their run; "
                    "if they are all lost, resume from it"
                )
            return None
        names = (
            quorum.find_unreliable_voter(m, heard, retired, restored, stored) for m in memberships
        )
        if self._may_have_unknown_voters(self.newest) and (name := next(filter(None, names), None)):
            self.missing_machines = [name]
            self.reason = (
                f"the control store and the disk of {name} are both empty or may be old, so other "
                f"machines may have later saves. Start them, or declare {name} gone with "
                "`exactring retire --accept-unknown-saves`"
            )
            return None
        is_edit = not (self._own_records or self._foreign_runs.has_job_revision(self.newest))
        if is_edit and not self._has_probed_machines():  # one may have a finished run of this job
            self.reason = "checking the machines for a saved run"
            return None
        return memberships

    def _may_have_unknown_voters(self, newest: CommitRecord) -> bool:
        """Return whether a machine that neither the store nor newest names may have voted since."""
        if self._has_stored_record or self.accepts_unknown_saves:
            return False
        is_started = bool(self._published) or not newest.is_first
        return is_started and not self._context.run.expected_machines

    def _find_later_backup_record(self) -> CommitRecord | None:
        """Return the backup's record if neither the store nor a machine has reached its step."""
        record, newest = self._context.term.backup_record, self.newest
        if record is None:
            return None
        if newest is None:
            return None if self._context.run.origin or self.accepts_unknown_saves else record
        return record if record.run_id == newest.run_id and record.step > newest.head_step else None

    def _is_ahead_of_store(self, state: MachineState) -> bool:
        """Such a store is old, and reveals an old disk no more than an empty one does."""
        order = max((record.order for record in self._own_records), default=(0, 0))
        has_later_record = state.published is not None and state.published.order > order
        has_later_epoch = state.promised_epoch > max(self._recorded_epoch, order[0])
        return has_later_record or (has_later_epoch and state.published is not None)

    def _is_of_this_run(self, record: CommitRecord) -> bool:
        if self.run_id is None:
            return record.settings_hash == self._settings_hash
        return record.run_id == self.run_id

    def _is_waiting_for_expected(self, machines: list[Machine]) -> bool:
        context = self._context
        names = {machine.id.name for machine in machines}
        deadline_s = context.started_at_s + EXPECTED_MACHINE_WAIT * context.timeout_s
        return context.now_s < deadline_s and not names.issuperset(context.run.expected_machines)

    def _may_start_new_run(self, machines: list[Machine]) -> bool:
        """Wait for the machines that have reported a run of this job, however long they take."""
        absent_names = self._reported_run_ids.keys() - {machine.id.name for machine in machines}
        for name in () if self.accepts_unknown_saves else sorted(absent_names):
            run_id = self._reported_run_ids[name]
            if run_id and not self._foreign_runs.is_previous_job(run_id):
                self.reason = (
                    f"waiting for {name}, which has run {run_id} of this job. If all machines "
                    "of that run are lost, restart the coordinator to begin a new run"
                )
                return False
        connected_count = len(self._roster.machines)
        shortage = f"a new run needs 2 machines, and {connected_count} connected"
        self.reason = shortage if connected_count < 2 else "checking the machines for a saved run"
        return len(machines) >= 2 and self._has_probed_machines()

    def _has_probed_machines(self) -> bool:
        """Give a machine that knows the run time to say so."""
        context, roster = self._context, self._roster
        is_quiet = context.now_s - roster.changed_at_s >= NEW_RUN_QUIET_PERIOD * context.timeout_s
        oldest_s = context.now_s - STALL_LIMIT * context.timeout_s
        is_probing = context.epoch > 0 and any(  # promises are collected during this wait
            machine.state is None and machine.connected_at_s > oldest_s and roster.may_vote(machine)
            for machine in roster.machines.values()
        )
        return (is_quiet and not is_probing) or bool(context.run.expected_machines)

    def _load_newest_history(self, newest: CommitRecord, machines: list[Machine]) -> History | None:
        """Load newest or, if its ledger is gone with all its members, the best older copy."""
        history = self._load_history(newest, machines)
        disk_ids = {machine.id.disk_id for machine in machines}
        has_member = any(member.disk_id in disk_ids for member in newest.members)
        context, mirror = self._context, self._context.term.mirror
        is_lost = self.lacks_ledger and (not has_member or newest is context.term.backup_record)
        if not (is_lost or newest.lost_head):
            return history
        if context.now_s < context.started_at_s + LEDGER_COPY_WAIT * context.timeout_s:
            self.reason = "checking the machines for the longest copy of the ledger"
            return None
        if not (is_lost or any(has_longer_ledger(m.state, newest) for m in machines if m.state)):
            return history
        records = [machine.state.record for machine in machines if machine.state]
        # Training is deterministic, so even an unpublished record has a prefix of the ledger.
        copies = [
            record
            for record in filter(None, (*records, mirror.record if mirror else None))
            if record.run_id == newest.run_id and record not in self._abandoned
            if record.job_hashes == newest.job_hashes[: len(record.job_hashes)]
        ]
        has_job = hash_job(context.run.job) == newest.job_hashes[-1]

        def rank_copy(record: CommitRecord) -> tuple[bool, int, int]:
            is_job_known = has_job or record.job_hashes == newest.job_hashes
            return is_job_known, record.step, len(record.job_hashes)

        copy = max(copies, key=rank_copy, default=None)
        if copy is None or (history := self._load_history(copy, machines)) is None:
            return None
        job = history.job if copy.job_hashes == newest.job_hashes else context.run.job
        if hash_job(job) != newest.job_hashes[-1]:
            self.lacks_ledger = True
            self.reason = (
                f"no connected machine has the job revision {newest.job_hashes[-1]}; "
                "start a coordinator with that job file"
            )
            return None
        if job is not history.job and find_revision_problem(history.job, job, copy.step):
            self._abandoned.append(copy)  # it has unpublished steps past the start of an exclusion
            return None
        return replace(history, record=_rewind_record(newest, copy), job=job)

    def _load_history(self, record: CommitRecord, machines: list[Machine]) -> History | None:
        for history in filter(None, (self._history, self._context.term.mirror)):
            if _has_same_history(history.record, record):
                return History(record, history.job, history.entries, history.manifests)
        sources = [
            machine
            for machine in machines
            if machine.state
            and machine.state.record
            and _has_same_history(machine.state.record, record)
            and not self._roster.find_quarantine(machine)
        ]
        self.lacks_ledger = not sources
        self.reason = "loading the ledger" if sources else "no connected machine has the ledger"
        if sources and not any(machine.pending_request_worker for machine in sources):
            sources = [m for m in sources if m.state and m.state.is_history_readable] or sources
            source = max(sources, key=lambda m: len(m.state.manifest_hashes) if m.state else 0)
            self._roster.request(source, protocol.ReadHistory())
        return None


def describe_missing_quorum(machine_names: list[str]) -> str:
    return (
        f"too few machines of the last membership answer; missing: {', '.join(machine_names)}. "
        "Start them, or declare them gone with `exactring retire`"
    )


def has_longer_ledger(state: MachineState, record: CommitRecord) -> bool:
    """Return whether state has published steps that record has yet to recompute."""
    return state.published is not None and record.step < state.published.step <= record.head_step


def _rewind_record(newest: CommitRecord, copy: CommitRecord) -> CommitRecord:
    """Return newest with the steps and checkpoints of copy. The later steps are recomputed."""
    lost_head = newest.lost_head or LostHead(newest.step, newest.chain_hash)
    return replace(
        newest,
        step=copy.step,
        data_cursor=copy.data_cursor,
        chain_hash=copy.chain_hash,
        recent_saves=copy.recent_saves,
        archives=copy.archives,
        spare_saves=copy.spare_saves,
        pinned_saves=(),
        lost_head=lost_head if lost_head.step > copy.step else None,
        exported_step=None,
        failure=None,
    )


def _is_intact(history: History) -> bool:
    entries, record = history.entries, history.record
    if not entries or find_broken_link(None, entries[:1]) is not None:  # see take_pages
        return False
    has_head = (entries[-1].step, entries[-1].chain_hash) == (record.step, record.chain_hash)
    return has_head and hash_job(history.job) == record.job_hashes[-1]


def _has_same_history(left: CommitRecord, right: CommitRecord) -> bool:
    has_same_head = (left.step, left.chain_hash) == (right.step, right.chain_hash)
    return (
        has_same_head
        and left.job_hashes == right.job_hashes
        and left.checkpoints == right.checkpoints
    )
