"""The succession of generations. Start, rejoin, resize and recovery are this one code path."""

import math

from exactring.cluster import protocol
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.commit.saves import StateDivergedError
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.placement import MIN_HOLDER_COUNT
from exactring.cluster.control.health.failure_policy import find_shortage
from exactring.cluster.control.health.health_monitor import STOP_TIMEOUT_FACTOR, HealthMonitor
from exactring.cluster.control.health.losses import LossDetector
from exactring.cluster.control.health.needed_machines import (
    lacks_second_zone,
    lift_stable_quarantines,
    list_other_zone_machines,
)
from exactring.cluster.control.membership.failure_reports import FailureReports
from exactring.cluster.control.membership.generation import Generation
from exactring.cluster.control.membership.generation_starter import GenerationStarter
from exactring.cluster.control.membership.recovery_state import (
    SHUTDOWN_REASON,
    RecoveryState,
    describe_worker,
    restrict_machines,
    saves_at_start,
)
from exactring.cluster.control.roster import Machine, Roster, Worker
from exactring.cluster.protocol import GenerationFailed
from exactring.errors import MismatchError
from exactring.storage.commit_record import Failure

# In failure timeouts: after a stop has timed out, until the stopped job recomputes lost chunks.
RECOMPUTATION_RETRY_DELAY = 12


class Recovery(RecoveryState):
    def __init__(self, context: Context, roster: Roster, publisher: Publisher) -> None:
        super().__init__(context, roster, publisher)
        self._starter = GenerationStarter(context, roster, publisher, self)
        self._failure_reports = FailureReports(context, roster, publisher, self)
        self._losses = LossDetector(context, roster)
        self.health = HealthMonitor(context, roster)
        self._stop_requested_at_s: float | None = None
        self._head_checked_at_s = context.now_s
        self.has_unchecked_archives = False  # the job is complete, and awaits the disks' listings

    @property
    def is_paused_for_long(self) -> bool:
        """Training is paused, and the missing machines are not just restarting one by one."""
        return self.pause_reason is not None and self.timers.have_machines_stopped_returning

    def get_recomputed_step(self) -> int | None:
        """Return the step that the generation has reached, if that is before the published head."""
        generation = self.generation
        if generation is None or generation.plan is None:
            return None
        step = max(generation.plan.step, generation.saves.published_step)
        return step if step < generation.recomputed_head_step else None

    def cancel_preparation(self) -> None:
        self.admission.cancel_preparation()

    def receive(self, worker: Worker, message: protocol.GenerationMessage) -> None:
        generation = self.generation
        if isinstance(message, GenerationFailed):
            self._failure_reports.receive_failure(worker, message)
        elif message.generation != self.number:
            if isinstance(message, protocol.EntriesSent):
                worker.take_pages()
        elif generation is None:
            self.survey.receive_answer(worker, message)
        elif isinstance(message, protocol.Prepared):
            self.admission.receive_report(worker, message)
        elif worker not in generation.ranks:
            if isinstance(message, protocol.EntriesSent):  # from a former suspect
                worker.take_pages()
        else:
            try:
                self._receive_progress(generation, worker, message)
            except StateDivergedError as error:
                failure = Failure(MismatchError.exit_code, str(error))
                self._failure_reports.discard_memory(worker, failure, generation, error.suspects)
                self.failed_checks.blame_machines(generation.number, error.suspects)

    def advance_recovery(self) -> None:
        self._check_health()
        self._roster.lift_zone_quarantines()
        lift_stable_quarantines(self._roster)
        self.failure_policy.readmit_holders(self._has_saved_step)
        usable = self._roster.list_usable()
        workers = [
            machine.workers[index] for machine in usable for index in sorted(machine.workers)
        ]
        if self.is_complete and self._has_lost_saved_step(usable):
            self.end_generation("chunks of the saved step were lost")
            self.is_complete = False
        self._detect_shutdown(usable)
        if self.may_adopt:
            self._starter.adopt_generation(usable, workers)
        if self.generation:
            self._supervise_generation(self.generation, workers)
        if self.generation is None and not (self.is_complete or self.may_adopt):
            self.send_surveys()
            if self.has_started and self.survey.is_stalled and not self.pause_reason:
                self._ping_workers(workers)
            if not (self.survey.is_loading_entries or self.timers.is_backing_off):
                self._starter.start_generation(usable, workers)
        self._advance_archive_recomputation(usable)

    def record_disconnection(self, worker: Worker, silence_s: float = 0.0) -> None:
        """worker is lost, after silence_s. Its peers may have ended the generation already."""
        generation = self.generation or self.previous
        if worker in self.failed_checks.restarted_workers:
            self.failed_checks.restarted_workers.remove(worker)
        elif (
            generation
            and worker in generation.ranks
            and not (self.is_complete or worker.is_leaving)
        ):
            self._losses.record_loss(worker, generation, silence_s)
            self._context.is_pass_due |= generation is self.generation
        elif self._roster.is_suspect(worker) and not (self.is_complete or worker.is_leaving):
            self._losses.record_suspect_loss(worker, silence_s)
        if generation and self._roster.is_suspect(worker):
            generation.moves_due_at_s = self._context.now_s
        self.survey.stop_waiting(worker)

    def record_suspects(self, suspects: list[Worker]) -> None:
        """End the generation if its other workers can repeat the step without suspects."""
        roster, generation = self._roster, self.generation or self.previous
        pinged_at_s = roster.suspicion.suspects[suspects[0].connection_id]
        self._context.log(
            "suspected",
            machines=sorted({worker.hello.machine.name for worker in suspects}),
            silence_s=round(self._context.now_s - pinged_at_s + protocol.STALL_DELAY_S, 3),
        )
        members = [worker for worker in suspects if generation and worker in generation.ranks]
        for worker in suspects:
            self.survey.stop_waiting(worker)
        if not (generation and members):
            return
        for worker in members:
            self._losses.record_suspect(worker, generation)
        others = set(filter(roster.is_responsive, generation.workers))
        is_short = find_shortage(self._context, restrict_machines(roster.list_usable(), others))
        if is_short or self.is_complete or lacks_second_zone(roster, others):
            return
        if generation.count_fewest_holders(others.__contains__):
            self.end_generation(f"{describe_worker(members[0])} is silent")

    def _ping_workers(self, workers: list[Worker]) -> None:
        connected = filter(self._roster.is_connected, workers)
        self._roster.suspicion.start_round(worker.connection_id for worker in connected)

    def _detect_shutdown(self, usable: list[Machine]) -> None:
        """The last backup needs the leaving workers, and a saved step that no longer advances."""
        if self._context.run.options.backup_path is None:
            return
        if sum(not machine.is_leaving for machine in usable) >= min(MIN_HOLDER_COUNT, len(usable)):
            self._shutdown_save_count = None
        elif self._shutdown_save_count is None:
            self._shutdown_save_count = self.generation.save_count if self.generation else 0

    def _check_health(self) -> None:
        context, health = self._context, self.health
        if self.is_complete:
            retry_at_s = context.now_s + RECOMPUTATION_RETRY_DELAY * context.timeout_s
            self._urgent_until_s = min(self._urgent_until_s, retry_at_s)
            self._stop_requested_at_s = None  # a later recomputation has its own timeout
            return
        if health.check_workers(self.generation, self.admission.is_preparing):
            self.end_generation("all workers waited for each other")
        if not self.is_stop_requested:
            return
        if self._stop_requested_at_s is None:
            self._stop_requested_at_s = context.now_s
        idle_s = min(health.idle_s, context.now_s - self._stop_requested_at_s)
        plan = self.generation.plan if self.generation else None
        if health.wait_reason and plan and plan.last_step > plan.step:
            self._urgent_until_s = math.inf
            self.end_generation(health.wait_reason)  # the next one saves, and needs no data
        elif idle_s > STOP_TIMEOUT_FACTOR * context.timeout_s and self._publisher.is_idle:
            self.end_generation("no step could be saved for the stop")
            self.send_surveys()
            self.is_complete, self._urgent_until_s = True, math.inf

    def _has_lost_saved_step(self, usable: list[Machine]) -> bool:
        """Return whether a finished or stopped job should recompute its last checkpoint now."""
        context, latest = self._context, self._publisher.latest
        is_due = context.now_s >= self._head_checked_at_s + context.timeout_s
        if not (latest and is_due and self.timers.have_machines_stopped_returning):
            return False
        if not (self._publisher.is_caught_up and all(machine.is_current for machine in usable)):
            return False
        self._head_checked_at_s = context.now_s
        can_recompute = self.can_recompute(usable)
        return can_recompute and self.find_newest_disk_step(usable) < latest.record.step

    def _advance_archive_recomputation(self, usable: list[Machine]) -> None:
        """Recompute the lost archives one by one, once that no longer delays the training."""
        archives, latest = self.lost_archives, self._publisher.latest
        if archives.target_step is not None:
            is_saving = self.generation is not None and self.generation.saves.is_saving
            has_returned = not is_saving and archives.has_target(latest)
            if self.is_complete or has_returned or not self.can_recompute(usable):
                self.end_archive_recomputation()
        is_settled = self.timers.have_machines_stopped_returning
        is_due = self.is_complete and self._publisher.is_caught_up and self.can_recompute(usable)
        if is_due and latest and archives.choose_target(latest, is_settled):
            self.end_generation("chunks of an archive were lost")
            self.is_complete = False
        self.has_unchecked_archives = is_due and not archives.is_checked

    def _receive_progress(
        self, generation: Generation, worker: Worker, message: protocol.GenerationMessage
    ) -> None:
        if isinstance(message, protocol.Saved):
            generation.receive_save(worker, message)
        elif isinstance(message, protocol.EntriesSent):
            generation.receive_entries(worker)
        elif isinstance(message, protocol.Stalled):
            self._receive_stall(generation)
        elif isinstance(message, protocol.GenerationEnded):
            self._end_prepared_generation()
        elif isinstance(message, protocol.FirstStepCompleted):
            if generation.ranks[worker] == 0:
                generation.is_training = True
                self._losses.record_first_step(generation)
                self._context.log("training_resumed", phases_s=message.phases_s)
            generation.record_phases(worker, message.phases_s)

    def _receive_stall(self, generation: Generation) -> None:
        if not any(map(self._roster.is_suspect, generation.workers)):
            self._publisher.record_stall()
        voters = self._publisher.list_late_voters()  # a joiner votes before it is a member
        others = (w for m in voters for w in m.workers.values() if w not in generation.ranks)
        self._ping_workers([*generation.workers, *others])

    def _supervise_generation(self, generation: Generation, workers: list[Worker]) -> None:
        self._find_second_zone(generation)
        generation.announce_publication()
        self.save_deadline.enforce_deadline(generation)
        if self._publisher.published:
            self.failure_policy.record_saved_step(self._publisher.published.record.step)
        eligible = set(workers)
        if generation.is_complete:
            self.is_complete = True
        elif lost := next((w for w in generation.workers if w not in eligible), None):
            is_lost = not self._roster.is_connected(lost)
            self.end_generation(
                f"{describe_worker(lost)} was {'lost' if is_lost else 'quarantined'}"
            )
        elif (step := self.get_recomputed_step()) is not None and any(
            step < later_step <= self.get_last_step() for later_step in self.list_external()
        ):
            self.end_generation("a backup has a later step than the recomputation")
        elif generation.saves.awaits_second_zone and (
            self.is_stop_requested or generation.saves.is_last_save
        ):
            self.end_generation("workers joined")
        elif self.is_stop_requested:
            recomputed_step = self.get_recomputed_step()
            if recomputed_step is None or recomputed_step >= self.get_stop_step():
                generation.halt()
        elif self._shutdown_save_count is not None:
            if generation.save_count > self._shutdown_save_count or self.health.wait_reason:
                self.end_generation(SHUTDOWN_REASON)
        else:
            if generation.is_training and not self._roster.suspicion.suspects:
                self._losses.report_losses()  # suspects that are lost together share the blame
            if generation.is_training:  # so that losses at different times do not add up
                self._publisher.replace_absent_members()
            self._prepare_successor(generation, workers)
        if self.is_complete or generation.is_halting:
            self.admission.cancel_preparation()

    def _find_second_zone(self, generation: Generation) -> None:
        """A save that began earlier still counts, so a crash loop in that zone prevents none."""
        zones = () if self.is_shutting_down else generation.saves.sole_zones
        times_s = [
            machine.connected_at_s
            for machine in (list_other_zone_machines(self._roster, zones) if zones else ())
            if generation.ranks.keys().isdisjoint(machine.workers.values())
        ]
        generation.saves.second_zone_since_s = min(times_s, default=math.inf)

    def _prepare_successor(self, generation: Generation, workers: list[Worker]) -> None:
        """Admit in batches, and only between saves, so that a flapping worker is harmless."""
        saves = generation.saves
        is_blocked = bool(self._publisher.missing_machines) or saves.awaits_second_zone
        if any(worker.heartbeat.page_error for worker in generation.workers):
            is_blocked = True  # during an outage of the store, only the absent machines have them
            self._roster.lift_optional_quarantines()
        is_join_due = self.timers.is_join_due(generation)
        may_start = (generation.is_training or is_blocked) and is_join_due
        workers = [w for w in workers if not (w.is_leaving or self._roster.is_suspect(w))]
        if generation.uses_memory and not generation.is_training:
            self.admission.advance_early_probation(
                generation, workers, is_join_due and not may_start
            )
        is_urgent = is_blocked or saves.second_zone_since_s < math.inf
        is_prepared = self.admission.advance_preparation(generation, workers, may_start, is_urgent)
        has_saved = generation.save_count > 0 or not saves_at_start(generation)
        if is_prepared and is_blocked:  # the workers may be waiting for a publication or for pages
            self._end_prepared_generation()
        elif is_prepared and has_saved and not saves.is_saving:
            generation.request_end()

    def _end_prepared_generation(self) -> None:
        has_joiners = bool(self.admission.list_admitted_joiners())
        reason = "machines are leaving" if self._context.leaving_machines else "chunks were moved"
        self.end_generation("workers joined" if has_joiners else reason)

    def _has_saved_step(self, machines: list[Machine]) -> bool:
        latest = self._publisher.latest
        return latest is not None and self.find_newest_disk_step(machines) == latest.record.step
