"""How a new leader finds the head: probe, collect promises from a quorum, load the history."""

from collections.abc import Callable, Collection
from dataclasses import dataclass

from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.consensus import quorum
from exactring.cluster.consensus.head import Decision, Evidence, choose_head
from exactring.cluster.consensus.skipped_voters import get_confirmed_order
from exactring.cluster.control.commit.run_catalog import RunCatalog
from exactring.cluster.control.context import Context
from exactring.cluster.control.events import RecordEpoch, Resign
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.membership.foreign_runs import ForeignRuns
from exactring.cluster.control.roster import STALL_LIMIT, Machine, Roster, Worker
from exactring.cluster.protocol import MachineState
from exactring.errors import InputError
from exactring.job.hashes import hash_job
from exactring.job.revision import find_revision_problem
from exactring.storage.checkpoints.manifest import hash_manifest
from exactring.storage.commit_record import (
    CommitRecord,
    History,
    LostHead,
    Membership,
    RetainedRun,
    continues_record,
)
from exactring.storage.ledger.entry import find_broken_link
from exactring.storage.retained_runs import expand_runs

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
        self._history: History | None = None  # the last one that a machine has sent
        self._foreign_runs = ForeignRuns(context, roster)
        self._evidence = term.evidence
        self._reported_run_ids = term.evidence.reported_run_ids
        self._unreadable_runs = term.evidence.unreadable_runs
        self.overdue_disk_ids: set[str] = set()  # by --retire-after
        self.promised_disk_ids: set[str] = set()  # see Evidence
        self._recorded_epoch = term.stored_epoch
        self._is_recording_epoch = False
        self._has_repeated_reads = False  # of the witnesses, in this term
        self.accepts_unknown_saves = False  # set by `retire`
        self._settings_hash = context.run.hash_settings()
        for record in self._own_records:
            term.evidence.add_coordinator_urls(record.coordination.urls)
            term.evidence.former_urls = term.evidence.former_urls or record.coordination.former_urls
            term.evidence.add_record(record, is_published=True)
        known = self._own_records or term.evidence.list_publications()
        self.run_id = known[0].run_id if known else None
        self.catalog = RunCatalog(context, roster)
        self.catalog.add_runs(run for r in self._own_records for run in expand_runs(r, r))
        self.catalog.add_runs(term.evidence.listed_runs)
        self._other_runs_epoch = 0  # the highest that a machine has promised in another run
        self._abandoned: list[CommitRecord] = []  # they contradict a published record
        self.decision = choose_head(self._collect_evidence([]))
        self.lacks_ledger = False  # a read quorum has promised, and lacks the newest history
        self.head: Head | None = None
        # While this leader's records are withheld: the order of the last one that was not.
        self.confirmed_order: tuple[int, int] | None = None
        self.is_run_tentative = False  # this leader has begun a new run and not yet published it
        self.missing_machines: list[str] = []
        self.reason = "waiting for machines"

    @property
    def newest(self) -> CommitRecord | None:
        return self.decision.newest

    @property
    def memberships(self) -> tuple[Membership, ...]:
        return self.decision.memberships

    def check_state(self, machine: Machine, state: MachineState) -> None:
        """Switch or refuse a directory of another run, and yield to a higher epoch."""
        context, other_runs_epoch = self._context, state.runs.votes.promised_epoch
        self.catalog.add_deletions(state.runs.deleted.items())
        if state.listing is not None:  # only the answer to a Probe describes the runs
            self._unreadable_runs.pop(machine.id.name, None)
            if names := state.runs.unreadable_names:
                self._unreadable_runs[machine.id.name] = names
        self._check_run(machine, state)
        # A machine that is switched returns with its current promise as that of another run.
        switched_epoch = 0 if machine.workers else state.promised_epoch
        self._other_runs_epoch = max(self._other_runs_epoch, other_runs_epoch, switched_epoch)
        if not machine.workers or any(type(item) is Resign for item in context.actions):
            return
        is_unlisted = self.is_run_tentative and not self._list_continuable_runs()
        self.catalog.record_state(machine.id, state)
        self._add_evidence(state)
        has_later_promise = state.record and state.promised_epoch > state.record.epoch
        if has_later_promise and not self._roster.has_promised(machine):
            self.promised_disk_ids.add(machine.id.disk_id)
        epoch = max(
            other_runs_epoch, 0 if self._roster.has_promised(machine) else state.promised_epoch
        )
        if context.has_head and machine.id.disk_id in context.retired_disk_ids:
            self._roster.refuse(machine, f"machine {machine.id.name} was retired")
        elif is_unlisted and self._list_continuable_runs() and context.origin_step is None:
            self._resign_for_run(machine)
        elif self.head and self._has_later_record(state):
            context.actions.append(Resign(f"{machine.id.name} has a record of another leader"))
        elif 0 < context.epoch <= epoch and self.head:
            context.actions.append(Resign(f"{machine.id.name} follows a newer leader"))
        elif context.epoch <= epoch:
            context.epoch = 0

    def _add_evidence(self, state: MachineState) -> None:
        context, origin_step = self._context, self._context.origin_step
        if state.record:
            context.record_stop_age(state.record.stopped_at_unix_s, state.stop_age_s)
        if self.head is None:
            self._evidence.listed_runs = self._list_continuable_runs()
        for record in filter(None, (state.published, state.retiring_record, state.record)):
            is_own = record.run_id == self.run_id and record.epoch == context.epoch and self.head
            # A resume does not depend on the machines of the run that its origin continues.
            is_relevant = origin_step is None or record.head_step > origin_step
            if record.run_id == self.run_id and is_relevant and not is_own:
                self._evidence.add_coordinator_urls(record.coordination.urls)
                is_published = record in (state.published, state.retiring_record)
                self._evidence.add_record(record, is_published)

    def _has_later_record(self, state: MachineState) -> bool:
        """Return whether a skipped voter shows that another leader has continued the run."""
        record, order = state.record, self.confirmed_order
        return bool(order and record and not record.unconfirmed and record.order > order)

    def _check_run(self, machine: Machine, state: MachineState) -> None:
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
            self._evidence.discard_run(self.run_id)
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
            if context.origin_step is None:  # a resume does not depend on the old run's machines
                self._reported_run_ids[machine.id.name] = record.run_id
        else:
            foreign_runs.switch_back(machine, state, published_run_id)

    def has_abandoned(self, record: CommitRecord) -> bool:
        """Return whether record is withheld, and of a revision that contradicts the run's."""
        hashes = (item.job_hashes for item in self._abandoned if item.unconfirmed)
        return bool(record.unconfirmed) and record.job_hashes in hashes

    def receive_history(self, worker: Worker, reply: protocol.HistoryReply) -> None:
        entries, record = worker.take_pages(), reply.record
        # HistoryRepair fetches each manifest that is dropped here.
        intact = {key: item for key, item in reply.manifests.items() if hash_manifest(item) == key}
        history = History(record, reply.job, entries, intact)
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
            elif machine.id.disk_id not in context.retired_disk_ids:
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
        if self.head or self.decision.has_stored_record or self.newest is None:
            return False
        return quorum.breaks_read_quorum(
            self.memberships, self.newest.retired_disk_ids, retired_disk_ids
        )

    def advance_discovery(self) -> None:
        context, self.lacks_ledger = self._context, False
        if context.epoch == 0:
            probed = self._list_heard(lambda _: True)
            if not self._is_recording_epoch and self._find_quorum(probed) is not None:
                epochs = self._recorded_epoch, *(r.epoch for r in self._list_known_records())
                self._recorded_epoch = 1 + max(self._find_highest_promise(), *epochs)
                self._is_recording_epoch = True
                context.actions.append(RecordEpoch(self._recorded_epoch))
            return
        promised = self._list_heard(self._roster.has_promised)
        memberships = self._find_quorum(promised)
        if memberships is None:
            return
        if any(record.epoch >= context.epoch for record in self._list_known_records()):
            context.epoch = 0
            return
        if self.newest is None:
            self.run_id, self.head = context.term.leader_id, Head(None, ())
            self.is_run_tentative = True
        elif history := self._load_newest_history(self.newest, promised):
            published = [record for record in self.decision.published if not record.unconfirmed]
            if self.newest in published or all(continues_record(history, r) for r in published):
                record = replace(history.record, unconfirmed=self.decision.unconfirmed)
                if self.decision.needs_new_run_id:
                    record = replace(record, resumed_run_id=get_resumed_run_id(context))
                self.confirmed_order = get_confirmed_order(record) if record.unconfirmed else None
                self.run_id, self.lacks_ledger = record.run_id, False
                self.head = Head(replace(history, record=record), memberships)
            else:
                self._abandoned.append(self.decision.candidate or self.newest)

    def _list_heard(self, has_answered: Callable[[Machine], bool]) -> list[Machine]:
        """A retired disk promises nothing, but its machine may be a voter under another disk id."""
        retired = self._context.retired_disk_ids
        recorded = self.newest.retired_disk_ids if self.newest else ()
        return [
            m
            for m in self._roster.machines.values()
            if m.state
            and (m.id.disk_id in recorded if m.id.disk_id in retired else has_answered(m))
        ]

    def _list_known_records(self) -> list[CommitRecord]:
        evidence = self._evidence
        reported = *evidence.list_publications(), *evidence.list_proposals()
        return [*self._own_records, *reported, *evidence.list_backup_records()]

    def _resign_for_run(self, machine: Machine) -> None:
        self._context.actions.append(Resign(f"{machine.id.name} knows a run of this job"))

    def _find_highest_promise(self) -> int:
        machines = self._roster.machines.values()
        return max([self._other_runs_epoch, *(m.state.promised_epoch for m in machines if m.state)])

    def _find_quorum(self, machines: list[Machine]) -> tuple[Membership, ...] | None:
        """Update newest; return its live memberships if machines are a read quorum of each."""
        self.decision = decision = choose_head(self._collect_evidence(machines))
        is_ready = decision.wait_reason is None and len(machines) >= 2
        if is_ready and not decision.has_stored_record and not self._has_repeated_reads:
            # The machines may have come long after the first reads.
            self._has_repeated_reads = True
            self._evidence.request_reads()
            self.decision = decision = choose_head(self._collect_evidence(machines))
        self._evidence.is_awaited = decision.wait_reason == "unread_witness"
        if (record := self._context.term.stored_record) and not decision.has_stored_record:
            self._evidence.outdated_order = record.order
        if decision.newest and self.run_id not in (None, decision.newest.run_id):
            self._foreign_runs.disconnect_run_machines(self.run_id)  # the backup has a later run
            self._evidence.discard_run(self.run_id)
            self.run_id = decision.newest.run_id
            return None
        if self._is_waiting_for_expected(machines):
            return None
        self.missing_machines = list(decision.missing_machines)
        if decision.wait_reason == "unread_witness":
            self.reason = describe_unread_witness(self._context)
            return None
        if decision.wait_reason:
            self.reason = _describe_wait(decision)
            return None
        if self.newest is None:
            return () if self._may_start_new_run(machines) else None
        is_edit = not (self._own_records or self._foreign_runs.has_job_revision(self.newest))
        if is_edit and not self._has_probed_machines():  # one may have a finished run of this job
            self.reason = "checking the machines for a saved run"
            return None
        return decision.memberships

    def _collect_evidence(self, machines: list[Machine]) -> Evidence:
        context, term, evidence = self._context, self._context.term, self._evidence
        stored = term.stored_record
        listed = [run for run in self.catalog.runs if run.run_id == self.run_id]
        listed = listed if self.run_id else self._list_continuable_runs()
        return Evidence(
            reports=self.catalog.list_reports(machines),
            run_id=self.run_id,
            settings_hash=self._settings_hash,
            own_records=self._own_records,
            # The mirror may be from a term under another store, so it is only a witness.
            has_stored_record=stored is not None and not term.is_store_restored,
            is_store_outdated=stored is not None and stored.order == evidence.outdated_order,
            coordination=term.coordination,
            recorded_epoch=self._recorded_epoch,
            reported_publications=evidence.list_publications(),
            reported_proposals=evidence.list_proposals(),
            backup_records=evidence.list_backup_records(),
            has_unread_witness=evidence.has_bundle or evidence.has_unread_witness,
            listed_run=listed[-1] if listed else None,
            deletions=tuple(self.catalog.deletions.items()),
            abandoned=self._abandoned,
            retired_disk_ids=context.retired_disk_ids,
            accepts_unknown_saves=self.accepts_unknown_saves,
            overdue_disk_ids=self.overdue_disk_ids,
            promised_disk_ids=self.promised_disk_ids,
            origin_step=context.origin_step,
            resumes_backup=evidence.resumes_backup,
            last_step=context.last_step,
            has_fixed_machines=bool(context.run.expected_machines),
        )

    def _list_continuable_runs(self) -> list[RetainedRun]:
        runs = (r for r in self.catalog.runs if r.settings_hash == self._settings_hash)
        return [r for r in runs if not (r.deletion or self._foreign_runs.is_previous_job(r.run_id))]

    def _discard_deleted_run(self, newest: CommitRecord) -> None:
        """Nothing has the last revision of the run, so its stale copies never reach its head."""
        if self._own_records:
            self._context.fail(
                InputError.exit_code,
                f"run {newest.run_id} was exported at step {newest.step} with the job revision "
                f"{newest.job_hashes[-1]}, and deleted. Use its bundle, or an empty --run-dir",
            )
        else:
            self._foreign_runs.discard_run(newest.run_id)
            self._evidence.discard_run(newest.run_id)
            self.run_id, self.decision = None, Decision(newest=None)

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
        for name, run_names in () if self.accepts_unknown_saves else self._unreadable_runs.items():
            known_ids = (*(run.run_id for run in self.catalog.runs), *self.catalog.deletions)
            if unknown_names := [item for item in run_names if not item.startswith(known_ids)]:
                self.reason = (
                    f"{name} cannot read {', '.join(unknown_names)}, which may have a run of this "
                    "job. Repair or remove that directory"
                )
                return False
        is_free = self.accepts_unknown_saves or self._context.origin_step is not None
        run_ids = *(run.run_id for run in self.catalog.runs), *self.catalog.deletions
        is_free |= any(map(self._foreign_runs.is_previous_job, run_ids))  # it has joined that one
        for machine in () if is_free else machines:
            state, name = machine.state, machine.id.name
            if state and state.record is None and state.settings_hash == self._settings_hash:
                self.reason = (
                    f"{name} has joined a run of this job, but has no record of it. Start the "
                    f"other machines of that run or, to begin a new one, give {name} an empty "
                    "directory"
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
        is_quiet &= context.now_s >= context.started_at_s + context.term.reconnection_wait_s
        oldest_s = context.now_s - STALL_LIMIT * context.timeout_s
        is_probing = context.epoch > 0 and any(  # promises are collected during this wait
            machine.state is None and machine.connected_at_s > oldest_s and roster.may_vote(machine)
            for machine in roster.machines.values()
        )
        return (is_quiet and not is_probing) or bool(context.run.expected_machines)

    def _load_newest_history(self, newest: CommitRecord, machines: list[Machine]) -> History | None:
        """Load newest or, if its ledger is gone with all its members, the best older copy."""
        retired = self._context.retired_disk_ids
        disk_ids = {machine.id.disk_id for machine in machines} - retired
        machines = [m for m in self._roster.machines.values() if m.id.disk_id in disk_ids | retired]
        history = self._load_history(newest, machines)
        has_member = any(member.disk_id in disk_ids for member in newest.members)
        context, evidence = self._context, self._evidence
        is_lost = self.lacks_ledger and (not has_member or self.decision.source != "voters")
        if not (is_lost or newest.lost_head):
            return history
        if context.now_s < context.started_at_s + LEDGER_COPY_WAIT * context.timeout_s:
            self.reason = "checking the machines for the longest copy of the ledger"
            return None
        if not (is_lost or any(has_longer_ledger(m.state, newest) for m in machines if m.state)):
            return history
        records = [machine.state.record for machine in machines if machine.state]
        records += (item.record for item in self._list_local_histories())
        # Training is deterministic, so even an unpublished record has a prefix of the ledger.
        copies = [
            record
            for record in filter(None, records)
            if record.run_id == newest.run_id and record not in self._abandoned
            if record.job_hashes == newest.job_hashes[: len(record.job_hashes)]
        ]
        has_job = hash_job(context.run.job) == newest.job_hashes[-1]

        def rank_copy(record: CommitRecord) -> tuple[bool, int, int]:
            is_job_known = has_job or record.job_hashes == newest.job_hashes
            return is_job_known, record.step, len(record.job_hashes)

        copy = max(copies, key=rank_copy, default=None)
        backup_steps = (r.step for r in evidence.list_backup_records() if r.run_id == newest.run_id)
        if max(backup_steps, default=-1) > (copy.step if copy else -1):
            evidence.needs_backup_history = evidence.has_backup
            if evidence.has_backup and not evidence.has_tried_backup_history:
                self.lacks_ledger, self.reason = False, "loading the ledger from --backup"
                return None
        has_no_source = evidence.lacks_backup_history or not evidence.needs_backup_history
        if copy is None and has_no_source and self.accepts_unknown_saves and not self._own_records:
            evidence.discard_run(newest.run_id)  # only its record is left
            self.run_id = None
        if copy is None or (history := self._load_history(copy, machines)) is None:
            return None
        job = history.job if copy.job_hashes == newest.job_hashes else context.run.job
        if hash_job(job) != newest.job_hashes[-1]:
            if self.decision.source == "deletion":
                self._discard_deleted_run(newest)
                return None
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

    def _list_local_histories(self) -> list[History]:
        histories = self._history, self._context.term.mirror, self._evidence.backup_history
        return list(filter(None, histories))

    def _load_history(self, record: CommitRecord, machines: list[Machine]) -> History | None:
        for history in self._list_local_histories():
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


def get_resumed_run_id(context: Context) -> str:
    """Return the run_id that readers see of a run that continues from its origin."""
    origin = context.run.origin
    return (origin and origin.run_id) or context.term.leader_id


def describe_unread_witness(context: Context) -> str:
    evidence = context.term.evidence
    if evidence.unread_urls and not (evidence.is_backup_unknown or evidence.is_output_unknown):
        return f"asking {', '.join(sorted(evidence.unread_urls))} for a run of this job"
    cause = f": {evidence.backup_problem}" if evidence.backup_problem else ""
    if not (evidence.has_backup and evidence.is_backup_unknown):
        return f"waiting for --output, which may have the bundle of this job{cause}"
    return f"waiting for --backup, which records the run and its voters{cause}"


def describe_missing_quorum(machine_names: list[str]) -> str:
    return (
        f"too few machines of the last membership answer; missing: {', '.join(machine_names)}. "
        "Start them, or declare them gone with `exactring retire`"
    )


def _describe_wait(decision: Decision) -> str:
    names = ", ".join(decision.missing_machines)
    forced_retirement = f"declare {names} gone with `exactring retire --accept-unknown-saves`"
    if decision.wait_reason == "unreliable_disks":
        return (
            f"the control store and the disk of {names} are both empty or may be old, so other "
            f"machines may have later saves. Start them, or {forced_retirement}"
        )
    if decision.newest is None:
        return (
            f"this job has a run of which no connected machine has a copy; missing: {names}. "
            f"Start them or, to begin a new run, {forced_retirement}"
        )
    reason = describe_missing_quorum(list(decision.missing_machines))
    coordination = decision.newest.coordination
    is_output = coordination.output_path and not coordination.backup_path
    if decision.source == "backup" and not is_output:
        step = decision.newest.step
        suffix = f"The backup has step {step} of their run; if they are all lost, resume from it"
        return f"{reason}. {suffix}"
    if not decision.has_stored_record:
        return f"{reason}. Every voter is needed, because the control store is empty or may be old"
    return reason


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
