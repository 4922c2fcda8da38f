"""One term of leadership, as a state machine without sockets, clocks or disks.

A message only updates the state that it concerns. Everything that looks at all machines happens
in a *pass*, which a large cluster runs at most once per tick (journal/voters.md), and also
whenever a generation change is waiting for one.
"""

from collections.abc import Iterable
from weakref import WeakSet

from exactring.cluster import protocol
from exactring.cluster.consensus.run_evidence import RelayedStop
from exactring.cluster.control import events, reporting
from exactring.cluster.control.commit.absent_voters import AbsentVoters
from exactring.cluster.control.commit.blob_transfer import BlobLoader
from exactring.cluster.control.commit.discovery import Head, has_longer_ledger
from exactring.cluster.control.commit.history_copies import HistoryCopies
from exactring.cluster.control.commit.history_repair import HistoryRepair
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.commit.reads import ReadConfirmer
from exactring.cluster.control.commit.revisions import add_converted_hashes, choose_revision
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.external_checkpoints import ExternalCheckpoints
from exactring.cluster.control.copies.inactive_runs import InactiveRunRepair
from exactring.cluster.control.copies.repair import Repair
from exactring.cluster.control.events import Action, Event, Term
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.isolation import (
    list_blocking_machines,
    list_missing_disks,
    needs_absent_machines,
)
from exactring.cluster.control.membership.handover import Handover
from exactring.cluster.control.membership.recovery import Recovery
from exactring.cluster.control.memory_checks import check_entry
from exactring.cluster.control.roster import Machine, Roster, Worker
from exactring.cluster.control.term_state import TermState
from exactring.cluster.run_checks import find_foreign_run_problem
from exactring.cluster.settings import RunSettings
from exactring.cluster.status import FINAL_STATES, CheckpointHolders, State, Status
from exactring.errors import CorruptionError, InputError, MismatchError
from exactring.job.hashes import hash_job
from exactring.job.layout import Layout
from exactring.storage.commit_record import (
    CommitRecord,
    History,
    MachineId,
    find_first_missing_step,
)

MAX_TICK_GAP_S = 4 * events.TICK_INTERVAL_S  # beyond it, the leader itself was not running
ISOLATION_LIMIT = 3  # failure timeouts
# The same with an unpublished edit, whose from_step a successor without the edit would pass.
EDIT_ISOLATION_LIMIT = 24
# Up to this many workers a pass is so cheap that it follows every event, without a tick's latency.
MAX_EAGER_WORKER_COUNT = 32
# Beyond 200 workers, passes are further apart than ticks, which keeps their share of a core fixed.
PASS_INTERVAL_PER_WORKER_S = 0.00025
_LONGER_LEDGER_REASON = "its ledger is ahead of the one being recomputed"
_HEARTBEAT_MESSAGES = protocol.Heartbeat, protocol.Pong, protocol.Stalled
_PASS_EVENTS = events.Tick, events.StopRequested, events.RetireRequested, events.MachinesOverdue


class Leader:
    def __init__(self, run: RunSettings, term: Term, now_s: float) -> None:
        self._context = context = Context(run, Layout(run.job), term, now_s, now_s)
        self._roster = Roster(context)
        self._state = TermState(context, self._roster)
        self._discovery = self._state.discovery
        self._reads = ReadConfirmer(context, self._roster)
        self._absent_voters = AbsentVoters(self._state)
        self._repair = Repair(context, self._roster)
        self._inactive_runs = InactiveRunRepair(self._state)
        self._handover = Handover(self._state)
        self._history_copies = HistoryCopies(context, self._roster)
        self._blob_loader = BlobLoader(context, self._roster)
        self._history_repair = HistoryRepair(context, self._roster)
        self._statuses: dict[bool, Status] = {}  # by is_confirmed; valid until the next pass
        self._ticked_at_s = self._connected_at_s = self._pass_due_at_s = now_s
        self._unobserved_s = 0.0  # in which the leader did not run, since the last pass
        self._logged_state: tuple[State, str | None] = ("starting", None)
        self._rate = reporting.SampleRate(run.job.global_batch_size)
        self._retired_names = {machine.name for machine in term.commands.retired}
        self._notified_workers: WeakSet[Worker] = WeakSet()
        record = term.stored_record
        self._has_edit = record is not None and hash_job(run.job) not in record.job_hashes
        stored_job = term.mirror.job if term.mirror else None
        if problem := find_foreign_run_problem(run, stored_job, term.stored_record):
            context.fail(InputError.exit_code, problem)
        # One flipped flag must not end the job, so each of these counts only beside its cause.
        self._needs_backup, self._is_done = False, context.failure is not None
        self._has_exit_request = False  # the second copy of TermState.is_exiting

    @property
    def needs_backup(self) -> bool:
        """The machines lack the backup's step, and it was unreadable at the start."""
        may_need = self._context.run.required_step is not None and self._state.publisher is None
        return self._needs_backup and may_need

    @property
    def is_done(self) -> bool:
        """As of the last pass: the state is final, and no record, repair or copy is under way."""
        is_final = self._logged_state[0] in FINAL_STATES or self._context.failure is not None
        return self._is_done and is_final

    @property
    def published(self) -> History | None:
        return self._state.published

    @property
    def mirror(self) -> History | None:
        """The coordinator's own copy of the history, at the start of the term."""
        return self._context.term.mirror

    @property
    def discovered_record(self) -> CommitRecord | None:
        """The newest record of earlier terms that is known so far."""
        return self._discovery.newest

    @property
    def published_order(self) -> tuple[int, int]:
        """The order of the last known publication of any term; (0, 0) if there is none."""
        records = self._context.published_record, *self._discovery.decision.published
        return max((record.order for record in records if record), default=(0, 0))

    @property
    def publisher(self) -> Publisher | None:
        return self._state.publisher

    @property
    def lacks_voters(self) -> bool:
        """It has no head, quorum or proof, so a witness may have news of another leader."""
        if publisher := self._state.publisher:
            return bool(publisher.missing_machines or self._state.unconfirmed)
        return self._context.failure is None

    @property
    def checks_backup(self) -> bool:
        """Readers get a step only while the backup says that no other leader has finished."""
        published = self.published
        if published is None or self._is_head_final(published):
            return False
        return published.record.coordination.checks_backup

    @property
    def current_stop(self) -> RelayedStop | None:
        """The operator's stop, as other coordinators are told of it."""
        at_unix_s, newest = self._state.stopped_at_unix_s, self._discovery.newest
        epoch = max(self._context.epoch, newest.epoch if newest else 0)
        run_id = None if self._discovery.is_run_tentative else self._discovery.run_id
        return None if at_unix_s is None else RelayedStop(at_unix_s, epoch, run_id)

    @property
    def awaits_second_zone(self) -> bool:
        """The current save needs a joiner, whose prefetch may take long."""
        generation = self._state.recovery.generation if self._state.recovery else None
        return generation is not None and generation.saves.awaits_second_zone

    @property
    def external_checkpoints(self) -> ExternalCheckpoints:
        return self._context.external_checkpoints

    @property
    def is_shutting_down(self) -> bool:
        """Too few machines stay to save a step, so a job with a backup saves once and pauses."""
        return self._state.recovery is not None and self._state.recovery.is_shutting_down

    @property
    def has_paused_for_shutdown(self) -> bool:
        publisher, recovery = self._state.publisher, self._state.recovery
        if not (publisher and recovery and recovery.is_shutting_down):
            return False
        return publisher.is_idle and recovery.generation is None and not recovery.is_stop_requested

    def handle(self, event: Event, now_s: float) -> list[Action]:
        context = self._context
        context.now_s, context.actions = now_s, []
        if isinstance(event, events.Tick) and not self._count_tick():
            if self._state.publisher:
                self._reads.answer_reads(self._state.publisher.list_memberships())
            return context.actions
        self._apply_event(event)
        if _is_heartbeat(event) or any(type(item) is events.Resign for item in context.actions):
            return context.actions
        if _concerns_reads(event):
            if self._state.publisher:
                self._reads.answer_reads(self._state.publisher.list_memberships())
        elif (
            context.is_pass_due
            or isinstance(event, _PASS_EVENTS)
            or len(self._roster.workers) <= MAX_EAGER_WORKER_COUNT
        ):
            self._run_pass()
        return context.actions

    def get_status(self, is_confirmed: bool) -> Status:
        if is_confirmed not in self._statuses:
            rate = self._rate.compute_rate(self._context.now_s)
            self._statuses[is_confirmed] = reporting.build_status(self._state, is_confirmed, rate)
        return self._statuses[is_confirmed]

    def list_checkpoint_holders(self, step: int | None = None) -> CheckpointHolders | None:
        """Return who has the chunks of a retained checkpoint; by default, of the saved step."""
        return reporting.list_checkpoint_holders(self._state, step)

    def needs_absent_machines(self) -> bool:
        return needs_absent_machines(self._state)

    def list_blocking_machines(self) -> list[str]:
        return list_blocking_machines(self._state)

    def list_machine_names(self) -> list[str]:
        return sorted({machine.name for machine in self._state.list_retirable_machines()})

    def find_retirement_problem(self, names: tuple[str, ...]) -> str | None:
        """Return why retiring names needs accepts_unknown_saves, or None if it does not."""
        retired = self._context.retired_disk_ids | self._find_disk_ids(names, False)
        groups = (group for group in self._state.unconfirmed if group.has_unknown_saves)
        is_unconfirmed = any(m.disk_id in retired for group in groups for m in group.members)
        if not (is_unconfirmed or self._discovery.breaks_read_quorum(retired)):
            return None
        return (
            "the control store is empty or may be old, and too few voters would remain to know the "
            "last save, so the saved step could move back. Start more of the missing machines, or "
            "pass --accept-unknown-saves"
        )

    def find_machines(self, names: tuple[str, ...], accepts_unknown_saves: bool) -> set[MachineId]:
        """A machine that has replaced an awaited or retired disk keeps its new disk."""
        known, name_set = self._state.list_retirable_machines(), set(names)
        voters = {voter for members in self._discovery.memberships for voter in members}
        replacements = self._find_connected(self._discovery.missing_machines) - voters
        skipped = {member for group in self._state.unconfirmed for member in group.members}
        replacements |= self._find_connected(member.name for member in skipped) - skipped
        if publisher := self._state.publisher:
            voters = {voter for members in publisher.list_memberships() for voter in members}
            replacements |= self._find_connected(publisher.missing_machines) - voters
        retired = self._context.retired_disk_ids
        replacements |= {
            m for m in self._find_connected(self._retired_names) if m.disk_id not in retired
        }
        if accepts_unknown_saves:
            for wait in self._discovery.catalog.adoption_waits.values():
                replacements |= self._find_connected(wait.machine_names)
        return {machine for machine in known if machine.name in name_set} - replacements

    def _find_connected(self, names: Iterable[str]) -> set[MachineId]:
        return {machine.id for machine in map(self._roster.machines.get, names) if machine}

    def _find_disk_ids(self, names: tuple[str, ...], accepts_unknown_saves: bool) -> set[str]:
        return {machine.disk_id for machine in self.find_machines(names, accepts_unknown_saves)}

    def _count_tick(self) -> bool:
        """Note for how long the leader has not run, and return whether a pass is due."""
        now_s = self._context.now_s
        gap_s, self._ticked_at_s = now_s - self._ticked_at_s, now_s
        self._unobserved_s += max(0.0, gap_s - MAX_TICK_GAP_S)
        suspect_ids = self._roster.suspicion.count_tick(gap_s)
        if suspect_ids and self._state.recovery:
            self._state.recovery.record_suspects([self._roster.workers[i] for i in suspect_ids])
        elif now_s < self._pass_due_at_s:
            return False
        interval_s = PASS_INTERVAL_PER_WORKER_S * len(self._roster.workers)
        self._pass_due_at_s = now_s + interval_s - events.TICK_INTERVAL_S / 2
        return True

    def _apply_event(self, event: Event) -> None:
        context, roster, state = self._context, self._roster, self._state
        match event:
            case events.Received(connection_id, message) if connection_id in roster.workers:
                self._receive_message(roster.workers[connection_id], message)
            case events.Received(connection_id, protocol.Hello() as hello):
                context.term.evidence.add_coordinator_urls(hello.coordinator_urls, is_listed=True)
                roster.admit(connection_id, hello)
            case events.Received(connection_id):
                context.actions.append(events.Close(connection_id))
            case events.Disconnected(connection_id) if connection_id in roster.workers:
                if state.recovery:
                    state.recovery.record_disconnection(roster.workers[connection_id])
                roster.remove(roster.workers[connection_id])
                roster.changed_at_s = context.now_s
            case events.Tick():
                is_ending = state.is_stop_requested or self._logged_state[0] in FINAL_STATES
                for worker in roster.check_heartbeats(self._unobserved_s, is_ending):
                    if state.recovery:
                        silence_s = context.now_s - worker.heard_at_s
                        state.recovery.record_disconnection(worker, silence_s)
                    roster.disconnect(worker)
                self._unobserved_s = 0.0
            case events.Recorded() if state.publisher:
                self._finish_recording(state.publisher)
            case events.BlobsLoaded():
                self._blob_loader.finish_loading(event)
            case events.EpochRecorded():
                self._discovery.finish_recording_epoch()
            case events.LeaseChecked(is_held):
                self._reads.finish_store_check(is_held)
            case events.ReadRequested(request_id):
                self._request_read(request_id)
            case events.StopRequested(None):
                state.is_exiting = self._has_exit_request = True
                if self._notified_workers:
                    self._handover.await_notices()
            # A client repeats its request while it waits, which must not add records to wait for.
            case events.StopRequested(at_unix_s) if state.stopped_at_unix_s is None or self.is_done:
                state.stopped_at_unix_s = at_unix_s
                state.stop_process_ids = tuple(sorted(context.term.evidence.process_ids.values()))
                context.record_stop_age(at_unix_s, 0.0)
            case events.ExportReported() if state.publisher:
                if self.is_done or self._logged_state[0] == "finished":
                    _record_export(state.publisher, event)
            case events.RetireRequested(machine_names, accepts_unknown_saves):
                self._discovery.accepts_unknown_saves |= accepts_unknown_saves
                self._retire_machines(machine_names, accepts_unknown_saves)
            case events.MachinesOverdue(machine_names):
                disks = (m for m in list_missing_disks(state) if m.name in machine_names)
                self._discovery.overdue_disk_ids.update(machine.disk_id for machine in disks)

    def _receive_message(self, worker: Worker, message: protocol.WorkerMessage) -> None:
        worker.heard_at_s = self._context.now_s
        machine = self._roster.get_machine(worker)
        match message:
            case protocol.Heartbeat():
                worker.record_heartbeat(message)
            case protocol.Pong():
                change_duration_s = self._roster.policy.change_duration_s
                self._roster.suspicion.receive_pong(worker.connection_id, change_duration_s)
            case protocol.LedgerPage(entries) if len(worker.pages) <= self._context.run.job.steps:
                worker.add_page(entries)
            case protocol.MachineState() if machine.pending_request_worker is worker:
                self._roster.receive_state(machine, message)
                self._check_machine(machine, message)
                if self._state.publisher:
                    self._history_repair.receive_state(machine, message, self._state.publisher)
            case protocol.HistoryReply() if machine.pending_request_worker is worker:
                machine.pending_request_worker = None
                self._discovery.receive_history(worker, message)
            case protocol.FilePart() if machine.pending_request_worker is worker:
                machine.pending_request_worker = None
                self._blob_loader.receive_part(machine, message)
            case protocol.DiskFailed(reason, is_reply):
                if is_reply and machine.pending_request_worker is worker:
                    machine.pending_request_worker, machine.is_stale = None, True
                    worker.take_pages()  # of a ReadHistory that failed midway
                finding = Finding(machine.id, "unusable", f"its disk failed: {reason}")
                self._roster.report_finding(finding)
            case protocol.EpochConfirmation():
                self._reads.receive(worker, message)
            case protocol.HistoryCopied(order):
                self._history_copies.finish_copy(machine, order)
            case protocol.RequestPlan() if self._context.relayed_plan:
                self._context.send(worker.connection_id, self._context.relayed_plan)
            case protocol.Leaving():
                self._handover.receive_notice(worker)
            case protocol.CopiesConfirmed():
                self._handover.receive_confirmation(machine, message)
            case protocol.CopiesRestored():
                self._inactive_runs.receive_reply(worker, message)
            case protocol.ListingChanged():
                machine.is_stale = True
            case protocol.ChunksCopied():
                self._repair.finish_copy(worker)
            case protocol.SurplusDeleted():
                self._repair.finish_deletion(worker)
            case _ if isinstance(message, protocol.GenerationMessage) and self._state.recovery:
                self._state.recovery.receive(worker, message)

    def _check_machine(self, machine: Machine, state: protocol.MachineState) -> None:
        if self._state.publisher and state.record and state.record.run_id != self._discovery.run_id:
            self._state.publisher.check_record()
        self._discovery.check_state(machine, state)
        if self._state.publisher is None or state.published is None or not machine.workers:
            return
        latest = self._state.publisher.latest
        entries = latest.entries if latest else []
        is_ahead = latest and has_longer_ledger(state, latest.record)
        if self._discovery.has_abandoned(state.published):
            self._roster.refuse(machine, "the ledger in the data directory differs from the run's")
        elif is_ahead and state.published.step >= len(self._context.run.expected_ledger):
            self._roster.report_finding(Finding(machine.id, "unusable", _LONGER_LEDGER_REASON))
        elif state.published.step >= len(entries):
            # Only faults beyond the fault model lead here. The next term adopts that record.
            self._context.actions.append(events.Resign(f"{machine.id.name} knows a later step"))
        elif find_first_missing_step(state.published, entries) == 0:
            check_entry(entries, state.published.step)
            self._roster.refuse(machine, "the ledger in the data directory differs from the run's")

    def _request_read(self, request_id: int) -> None:
        if self._state.publisher:
            self._state.publisher.check_record()
        published = self.published
        if published is None or (self._is_head_final(published) and not self._reads.awaits_end()):
            self._context.actions.append(events.AnswerRead(request_id, published is not None))
        else:
            self._reads.add_read(request_id)

    def _is_head_final(self, published: History) -> bool:
        """An overflow is not final, because an edit may avoid it."""
        return published.record.step == published.job.steps

    def _retire_machines(self, names: tuple[str, ...], accepts_unknown_saves: bool) -> None:
        context = self._context
        self._absent_voters.retire_disks(self._find_disk_ids(names, accepts_unknown_saves))
        self._retired_names.update(names)
        context.log("retired", machines=list(names))
        self._connected_at_s = context.now_s
        for name in sorted(self._roster.machines.keys() & names):
            if (machine := self._roster.machines[name]).id.disk_id in context.retired_disk_ids:
                self._roster.refuse(machine, f"machine {name} was retired")
        self._discovery.catalog.repeat_adoptions(accepts_unknown_saves)

    def _finish_recording(self, publisher: Publisher) -> None:
        publisher.finish_recording()
        self._statuses, self._context.skipped_disk_ids = {}, set()
        self._discovery.is_run_tentative = False
        self._reads.is_head_final = bool(self.published and self._is_head_final(self.published))
        record = publisher.published.record if publisher.published else None
        self._context.published_record = record
        if record:  # the store and the run directory may be restored under this process
            self._context.term.evidence.add_record(record, is_published=True)
        self._context.head_step = step = record.step if record else 0
        if self._state.recovery and self._state.recovery.has_started:
            self._rate.record_save(self._context.now_s, step)

    def _run_pass(self) -> None:
        context, state, self._statuses = self._context, self._state, {}
        if state.publisher is None and context.failure is None:
            self._discovery.advance_discovery()
            self._assume_head()
        if state.publisher and state.publisher.latest:
            self._history_repair.advance_repair(state.publisher.latest)
        if state.publisher and state.recovery:
            self._advance_training(state.publisher, state.recovery)
            self._reads.relies_on_lease = self._handover.keeps_absent_voters
            self._reads.answer_reads(state.publisher.list_memberships())
            if self._reads.has_failed:
                self._reads.has_failed = False
                if not self._handover.keeps_absent_voters:
                    state.publisher.replace_absent_members()
        self._handover.advance_handover()
        self._inactive_runs.advance_repair()
        if state.publisher or context.failure is None:
            self._discovery.request_promises()
        context.is_pass_due = False
        self._announce_state()
        if state.publisher and not self.is_done:
            state.publisher.copy_lists()  # last, so that nothing above waits for a further copy
        if self._needs_longer_ledger():
            context.actions.append(events.Resign("a machine has a longer copy of the ledger"))
        else:
            self._resign_if_isolated()

    def _needs_longer_ledger(self) -> bool:
        """Return whether the job is paused without a machine whose copy only a new term adopts."""
        latest = self._state.publisher.latest if self._state.publisher else None
        if self._logged_state[0] != "paused" or not (latest and latest.record.lost_head):
            return False
        reasons = map(self._roster.find_quarantine, self._roster.machines.values())
        return _LONGER_LEDGER_REASON in reasons

    def _resign_if_isolated(self) -> None:
        """Yield to a coordinator that may have the machines or the ledger that this one lacks."""
        context = self._context
        lacks_quorum = bool((self._state.publisher or self._discovery).missing_machines)
        is_isolated = lacks_quorum or self._discovery.lacks_ledger or len(self._roster.machines) < 2
        limit = EDIT_ISOLATION_LIMIT if self._has_edit and not self.published else ISOLATION_LIMIT
        if context.term.is_exclusive or not is_isolated or self._logged_state[0] in FINAL_STATES:
            self._connected_at_s = context.now_s
        elif context.now_s - self._connected_at_s > limit * context.timeout_s:
            context.actions.append(events.Resign("too few machines reach this coordinator"))

    def _assume_head(self) -> None:
        context, head, run_id = self._context, self._discovery.head, self._discovery.run_id
        if head is None or run_id is None:
            return
        required_step = context.run.required_step
        head_step = head.history.record.head_step if head.history else -1
        if required_step is not None and head_step < required_step:
            self._needs_backup = True
            return
        stored = head.history and add_converted_hashes(context, head.history)
        if stored and not self._blob_loader.load_blobs(stored):
            self._discovery.head, self._discovery.reason = None, "loading the run's files"
            return
        try:
            history = choose_revision(context, stored, self._blob_loader.loaded)
        except (InputError, MismatchError) as error:
            context.fail(error.exit_code, str(error))
            return
        catalog = self._discovery.catalog
        catalog.set_own_run(run_id)
        publisher = Publisher(
            context, self._roster, Head(history, head.memberships), run_id, catalog
        )
        if self._state.stopped_at_unix_s is None:
            record = head.history.record if head.history else None
            self._state.stopped_at_unix_s = _find_binding_stop(context, record)
        self._absent_voters.apply_decision(publisher)
        has_lease = self._discovery.decision.has_stored_record and not context.term.is_exclusive
        if head.history and not (has_lease or context.run.expected_machines):
            self._reads.await_reconnections()
        for machine in list(self._roster.machines.values()):
            if machine.id.disk_id in context.retired_disk_ids:
                self._roster.refuse(machine, f"machine {machine.id.name} was retired")
        if head.history and head.history.record.machine_count > len(head.history.record.members):
            # A quorum of voters says little about how many of the others are still starting.
            machine_count = head.history.record.machine_count
            self._roster.largest_ring_size = max(self._roster.largest_ring_size, machine_count)
        self._roster.restore_blames(head.history.record.blames if head.history else ())
        self._state.publisher = publisher
        self._state.recovery = Recovery(context, self._roster, publisher)
        context.log("leader_elected", epoch=context.epoch)

    def _advance_training(self, publisher: Publisher, recovery: Recovery) -> None:
        latest, stopped_at_unix_s = publisher.latest, self._state.stopped_at_unix_s
        recovery.is_stop_requested = self._state.is_stop_requested
        recovery.is_exiting = self._state.is_exiting
        if latest and latest.record.stopped_at_unix_s != stopped_at_unix_s:
            publisher.update_record(
                stopped_at_unix_s=stopped_at_unix_s, stop_process_ids=self._state.stop_process_ids
            )
            if stopped_at_unix_s is not None:
                publisher.stopped_at_s = self._context.now_s
        if latest and latest.record.until_step != self._context.run.options.until_step:
            publisher.update_record(until_step=self._context.run.options.until_step)
        if self._state.failure:
            recovery.end_generation("the job failed")
            recovery.send_surveys()
        elif recovery.generation or not (latest and latest.record.failure):
            recovery.advance_recovery()
        if latest and latest.record.blames != (blames := self._roster.policy.export_blames()):
            publisher.update_record(blames=blames)
        self._absent_voters.advance_voters(publisher)
        publisher.advance_publication()
        if publisher.missing_machines:
            self._roster.lift_optional_quarantines()
        generation = recovery.generation
        is_final = recovery.is_complete or self._state.failure is not None
        if (published := publisher.published) is None:
            return
        if is_final or recovery.pause_reason or (generation and generation.is_training):
            self._history_copies.request_copies(published.record, is_final)  # not during a change
        if publisher.is_idle and (is_final or self._is_quiet(recovery)):
            self._repair.advance_repair(publisher, None if is_final else generation)
        elif self._is_quiet(recovery):  # with frequent archives, the publisher is rarely idle
            self._repair.delete_surplus(published)

    def _is_quiet(self, recovery: Recovery) -> bool:
        """Return whether a repair would compete with no generation's start or first save."""
        if (generation := recovery.generation) is None:
            is_handing_over = bool(recovery.pause_reason and self._context.leaving_machines)
            return recovery.is_paused_for_long or is_handing_over
        skips_first_save = generation.plan is not None and generation.plan.first_save == "skipped"
        return generation.save_count > 0 or (skips_first_save and generation.is_training)

    def _announce_state(self) -> None:
        state, reason = reporting.describe_state(self._state)
        if state == "stopped" and not self._has_stop_cause():
            raise CorruptionError("the job has stopped without a request, and before its last step")
        logged_state, logged_reason = self._logged_state
        if state != logged_state or (state == "paused" and reason != logged_reason):
            self._logged_state = state, reason
            fields = {"exit_code": self._state.exit_code} if state == "failed" else {}
            self._context.log("state_changed", state=state, reason=reason, **fields)
        # After a SIGTERM or a refused job file, the workers wait for another coordinator.
        self._is_done = state in FINAL_STATES and self._is_idle() and not self._awaits_handover()
        if self.is_done and self._state.publisher:
            self._send_done()

    def _has_stop_cause(self) -> bool:
        """No single flag decides it."""
        state = self._state
        if (self._has_exit_request and state.is_exiting) or state.stopped_at_unix_s is not None:
            return True
        latest = state.publisher.latest if state.publisher else None
        if latest is None or state.recovery is None:
            return False
        return bool(latest.record.failure) or latest.record.step >= state.recovery.get_last_step()

    def _awaits_handover(self) -> bool:
        """After Done, this coordinator and the receivers of a handover may exit."""
        if self._state.is_exiting:
            return self._handover.is_under_way
        return not self._notified_workers and self._handover.has_receivers

    def _is_idle(self) -> bool:
        publisher = self._state.publisher
        if publisher is None or publisher.published is None or self._context.failure:
            return True
        if self._state.recovery and self._state.recovery.has_unchecked_archives:
            return False
        return publisher.is_idle and self._repair.is_idle and self._history_copies.is_idle

    def _send_done(self) -> None:
        state = self._state
        done = (
            protocol.CoordinatorStopped()
            if state.is_handing_over
            else protocol.Done(state.exit_code)
        )
        for worker in self._roster.workers.values():
            if worker not in self._notified_workers:
                self._notified_workers.add(worker)
                self._context.send(worker.connection_id, done)


def _find_binding_stop(context: Context, head: CommitRecord | None) -> float | None:
    """Return the time of a stop that this process did not start after."""
    at_unix_s, epoch = (head.stopped_at_unix_s, head.epoch) if head else (None, 0)
    term, relayed = context.term, context.term.evidence.relayed_stop
    is_relayed = relayed and (head is None or relayed.applies_to_run(head.run_id))
    if relayed and is_relayed and (epoch <= relayed.epoch or at_unix_s == relayed.at_unix_s):
        return relayed.at_unix_s
    if head and term.process_id in head.stop_process_ids:
        return at_unix_s
    age_s = context.find_stop_age_s(at_unix_s)
    is_earlier = at_unix_s in term.earlier_stops and (age_s is None or not term.has_late_stop_read)
    if at_unix_s is None or is_earlier:
        return None
    # Two hosts' clocks are compared only if no voter knows the age, as after an earlier release.
    own_unix_s = at_unix_s if age_s is None else context.now_unix_s - age_s
    return at_unix_s if own_unix_s >= term.process_started_at_unix_s else None


def _record_export(publisher: Publisher, event: events.ExportReported) -> None:
    """Let the machines delete the run some day, if the bundle has its revision and its saves."""
    record = publisher.latest.record if publisher.latest else None
    if record and record.public_run_id == event.run_id and record.exported_step != record.step:
        steps = {record.step, *(item.step for item in record.archives)}
        has_job = record.job_hashes[-1] == event.job_hash
        has_lineage = record.lineage_hash in (None, event.lineage_hash)
        if has_job and has_lineage and steps.issubset(event.checkpoint_steps):
            publisher.update_record(exported_step=record.step)


def _concerns_reads(event: Event) -> bool:
    if isinstance(event, events.Received):
        return isinstance(event.message, protocol.EpochConfirmation)
    return isinstance(event, events.ReadRequested | events.LeaseChecked)


def _is_heartbeat(event: Event) -> bool:
    return isinstance(event, events.Received) and isinstance(event.message, _HEARTBEAT_MESSAGES)
