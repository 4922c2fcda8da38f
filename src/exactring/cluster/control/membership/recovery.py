"""The succession of generations. Start, rejoin, resize and recovery are this one code path."""

import dataclasses
import math
from collections.abc import Collection

from exactring.cluster import protocol
from exactring.cluster.control.commit.known_ledger import KnownLedger
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.commit.saves import StateDivergedError
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.archives import choose_archive_schedule
from exactring.cluster.control.copies.external_checkpoints import (
    MAX_ORIGIN_RETRY_DELAY,
    ExternalCheckpoint,
)
from exactring.cluster.control.copies.lost_archives import LostArchives
from exactring.cluster.control.copies.placement import MIN_HOLDER_COUNT
from exactring.cluster.control.health.broken_links import BrokenLinks
from exactring.cluster.control.health.failed_checks import FailedChecks
from exactring.cluster.control.health.failure_policy import FailurePolicy, find_shortage
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.health.health_monitor import STOP_TIMEOUT_FACTOR, HealthMonitor
from exactring.cluster.control.health.losses import LossDetector
from exactring.cluster.control.membership.admission import Admission
from exactring.cluster.control.membership.generation import Generation, describe_members
from exactring.cluster.control.membership.recovery_timers import RecoveryTimers
from exactring.cluster.control.membership.restore import RestorePoint, choose_restore_point
from exactring.cluster.control.membership.survey import Survey
from exactring.cluster.control.roster import Machine, Roster, Worker
from exactring.cluster.protocol import GenerationFailed, MemoryState
from exactring.errors import InputError, MismatchError, OverflowRefusal
from exactring.job.hashes import hash_job
from exactring.numerics.optimizers.coefficients import check_min_codes
from exactring.storage.commit_record import Failure, MachineId

# Each generation that trains without publishing leaves a save that only a publication deletes.
MAX_ABANDONED_SAVES = 2
SHUTDOWN_REASON = "saving needs 2 machines that have not received SIGTERM"
# In failure timeouts: after a stop has timed out, until the stopped job recomputes lost chunks.
RECOMPUTATION_RETRY_DELAY = 12


class Recovery:
    def __init__(self, context: Context, roster: Roster, publisher: Publisher) -> None:
        self._context, self._roster, self._publisher = context, roster, publisher
        self._failure_policy = FailurePolicy(context, roster)
        if publisher.latest:
            self._failure_policy.record_saved_step(publisher.latest.record.step)
        self._failed_checks = FailedChecks(context, roster)
        self._broken_links = BrokenLinks(context, roster)
        self._losses = LossDetector(context, roster)
        self.health = HealthMonitor(context, roster)
        self._stop_requested_at_s: float | None = None
        self._ledger = KnownLedger(context, publisher.latest)
        job_hash = hash_job(publisher.latest.job if publisher.latest else context.run.job)
        self._survey = Survey(context, roster, self._ledger, job_hash)
        self._timers = RecoveryTimers(context, roster)
        self._admission = Admission(context, roster)
        self.generation: Generation | None = None
        self.has_started = False
        self.is_complete = False  # the last step, or the step of a requested stop, is published
        self.is_stop_requested = False
        self.is_exiting = False  # the coordinator has received SIGTERM
        self._urgent_until_s = -math.inf
        self._head_checked_at_s = context.now_s
        self.pause_reason: str | None = None
        self.recovery_reason: str | None = None
        self._number = context.epoch << 32
        self._previous: Generation | None = None
        self._admitted_workers: set[Worker] = set()  # among those of the newest generation
        self._recall_steps: dict[MachineId, int] = {}
        self._abandoned_save_count = 0
        self._has_published_save = False  # since the last start that needed a save
        self._are_listings_outdated = False  # a generation may have changed the machines' disks
        self._may_adopt = publisher.latest is not None
        if publisher.latest is None and not context.run.expected_ledger:
            try:
                check_min_codes(context.run.job, context.layout)
            except OverflowRefusal as error:
                context.fail(error.exit_code, str(error))
        self.lost_archives = LostArchives(context, roster)
        self._shutdown_save_count: int | None = None  # of the generation, when a shutdown began
        self.has_unchecked_archives = False  # the job is complete, and awaits the disks' listings
        self._external: ExternalCheckpoint | None = None  # from which the last generation started
        self._external_problem: str | None = None  # why the last load of one failed

    @property
    def is_paused_for_long(self) -> bool:
        """Training is paused, and the missing machines are not just restarting one by one."""
        return self.pause_reason is not None and self._timers.have_machines_stopped_returning

    @property
    def is_stop_urgent(self) -> bool:
        """The stop does not wait for the recomputation of the saved step."""
        return self.is_exiting or self._context.now_s < self._urgent_until_s

    @property
    def is_shutting_down(self) -> bool:
        return self._shutdown_save_count is not None

    def get_recomputed_step(self) -> int | None:
        """Return the step that the generation has reached, if that is before the published head."""
        generation = self.generation
        if generation is None or generation.plan is None:
            return None
        step = max(generation.plan.step, generation.saves.published_step)
        return step if step < generation.recomputed_head_step else None

    def can_recompute(self, usable: list[Machine]) -> bool:
        return not (self.is_stop_urgent or find_shortage(self._context, usable))

    def cancel_preparation(self) -> None:
        self._admission.cancel_preparation()

    def receive(self, worker: Worker, message: protocol.GenerationMessage) -> None:
        generation = self.generation
        if isinstance(message, GenerationFailed):
            self._receive_failure(worker, message)
        elif message.generation != self._number:
            if isinstance(message, protocol.EntriesSent):
                worker.take_pages()
        elif generation is None:
            self._survey.receive_answer(worker, message)
        elif isinstance(message, protocol.Prepared):
            self._admission.receive_report(worker, message)
        elif worker not in generation.ranks:
            if isinstance(message, protocol.EntriesSent):  # from a former suspect
                worker.take_pages()
        else:
            try:
                self._receive_progress(generation, worker, message)
            except StateDivergedError as error:
                failure = Failure(MismatchError.exit_code, str(error))
                self._discard_memory(worker, failure, generation, error.suspects)
                self._failed_checks.blame_machines(generation.number, error.suspects)

    def advance_recovery(self) -> None:
        self._check_health()
        self._roster.lift_zone_quarantines()
        self._failure_policy.recall_holders(self._has_saved_step)
        usable = self._roster.list_usable()
        workers = [
            machine.workers[index] for machine in usable for index in sorted(machine.workers)
        ]
        if self.is_complete and self._has_lost_saved_step(usable):
            self.end_generation("chunks of the saved step were lost")
            self.is_complete = False
        self._detect_shutdown(usable)
        if self._may_adopt:
            self._adopt_generation(usable, workers)
        if self.generation:
            self._supervise_generation(self.generation, workers)
        if self.generation is None and not (self.is_complete or self._may_adopt):
            self.send_surveys()
            if self.has_started and self._survey.is_stalled and not self.pause_reason:
                self._ping_workers(workers)
            if not (self._survey.is_loading_entries or self._timers.is_backing_off):
                self._start_generation(usable, workers)
        self._advance_archive_recomputation(usable)

    def record_disconnection(self, worker: Worker, silence_s: float = 0.0) -> None:
        """worker is lost, after silence_s. Its peers may have ended the generation already."""
        generation = self.generation or self._previous
        if worker in self._failed_checks.restarted_workers:
            self._failed_checks.restarted_workers.remove(worker)
        elif (
            generation
            and worker in generation.ranks
            and not (self.is_complete or worker.is_leaving)
        ):
            self._losses.record_loss(worker, generation, silence_s)
            self._context.is_pass_due |= generation is self.generation
        elif self._roster.is_suspect(worker) and not (self.is_complete or worker.is_leaving):
            self._losses.record_suspect_loss(worker, silence_s)
        self._survey.stop_waiting(worker)

    def record_suspects(self, suspects: list[Worker]) -> None:
        """End the generation if its other workers can repeat the step without suspects."""
        roster, generation = self._roster, self.generation or self._previous
        pinged_at_s = roster.suspicion.suspects[suspects[0].connection_id]
        self._context.log(
            "suspected",
            machines=sorted({worker.hello.machine.name for worker in suspects}),
            silence_s=round(self._context.now_s - pinged_at_s + protocol.STALL_DELAY_S, 3),
        )
        members = [worker for worker in suspects if generation and worker in generation.ranks]
        for worker in suspects:
            self._survey.stop_waiting(worker)
        if not (generation and members):
            return
        for worker in members:
            self._losses.record_suspect(worker, generation)
        others = set(filter(roster.is_responsive, generation.workers))
        is_short = find_shortage(self._context, _restrict_machines(roster.list_usable(), others))
        if not (is_short or self.is_complete) and generation.count_fewest_holders(
            others.__contains__
        ):
            self.end_generation(f"{_describe_worker(members[0])} is silent")

    def send_surveys(self) -> None:
        """Take every worker that follows this leader out of whatever generation it is in."""
        self._survey.send_requests(self._number)

    def list_absent_machines(self) -> list[str]:
        """Return the machines that have served this run and are not usable now."""
        usable = {machine.id.name for machine in self._roster.list_usable()}
        retired = self._context.retired_disk_ids
        known = self._publisher.known_machines.values()
        return sorted(m.name for m in known if m.name not in usable and m.disk_id not in retired)

    def end_generation(self, reason: str) -> None:
        generation = self.generation
        if generation is None:
            return
        self._context.log("generation_ended", reason=reason)
        self._timers.record_generation_end(generation)
        self._admission.end_generation()
        if generation.is_training:
            self._admitted_workers = set(generation.workers)
        if generation.save_count:
            self._abandoned_save_count, self._has_published_save = 0, True
        elif generation.is_training and (generation.saves.is_saving or _saves_at_start(generation)):
            self._abandoned_save_count += 1
        self._previous, self.generation, self.recovery_reason = generation, None, reason
        self._number = max(self._number + 1, self._context.epoch << 32)
        self._survey.clear_answers()
        self._context.is_pass_due = True
        self._roster.largest_ring_size = len(generation.workers)
        self._are_listings_outdated = True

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
        if health.check_workers(self.generation, self._admission.is_preparing):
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
        if not (latest and is_due and self._timers.have_machines_stopped_returning):
            return False
        if not (self._publisher.is_caught_up and all(machine.is_current for machine in usable)):
            return False
        self._head_checked_at_s = context.now_s
        can_recompute = self.can_recompute(usable)
        return can_recompute and self._find_newest_disk_step(usable) < latest.record.step

    def _advance_archive_recomputation(self, usable: list[Machine]) -> None:
        """Recompute the lost archives one by one, once that no longer delays the training."""
        archives, latest = self.lost_archives, self._publisher.latest
        if archives.target_step is not None:
            is_saving = self.generation is not None and self.generation.saves.is_saving
            has_returned = not is_saving and archives.has_target(latest)
            if self.is_complete or has_returned or not self.can_recompute(usable):
                self._end_archive_recomputation()
        is_settled = self._timers.have_machines_stopped_returning
        is_due = self.is_complete and self._publisher.is_caught_up and self.can_recompute(usable)
        if is_due and latest and archives.choose_target(latest, is_settled):
            self.end_generation("chunks of an archive were lost")
            self.is_complete = False
        self.has_unchecked_archives = is_due and not archives.is_checked

    def _end_archive_recomputation(self) -> None:
        self.end_generation("the recomputation of an archive has ended")
        self.send_surveys()
        self.lost_archives.clear_target()
        self.is_complete = True

    def _get_stop_step(self) -> int:
        """Return the first step at which a requested stop may end the training."""
        latest = self._publisher.latest
        if latest is None or self.is_stop_urgent:
            return 0
        return min(latest.record.step, self._get_last_step())

    def _adopt_generation(self, usable: list[Machine], workers: list[Worker]) -> None:
        """Let an earlier leader's generation train on, if exactly its workers are here."""
        publisher = self._publisher
        running = workers[0].hello.running if workers else None
        if not self._is_settled(len(workers)) and any(w.has_stopped_training for w in workers):
            running = None  # the survey can then show that the absent workers are not needed
        is_blocked = bool(find_shortage(self._context, usable) or publisher.missing_machines)
        if running and not (self._is_settled(len(workers)) and (publisher.published or is_blocked)):
            return
        self._may_adopt = False
        if running and publisher.published and not is_blocked:
            generation = Generation(self._context, publisher, self._ledger, running.number, workers)
            if generation.adopt(publisher.published.record.step, self._get_last_step()):
                self.generation, self._number, self.has_started = generation, running.number, True
                self._broken_links.adopt_detours(generation.detours)
                self._context.log("generation_adopted")

    def _receive_progress(
        self, generation: Generation, worker: Worker, message: protocol.GenerationMessage
    ) -> None:
        if isinstance(message, protocol.Saved):
            generation.receive_save(worker, message)
        elif isinstance(message, protocol.EntriesSent):
            generation.receive_entries(worker)
        elif isinstance(message, protocol.Stalled):
            self._ping_workers(generation.workers)
        elif isinstance(message, protocol.GenerationEnded):
            self._end_prepared_generation()
        elif isinstance(message, protocol.FirstStepCompleted):
            generation.is_training = True
            self._losses.record_first_step(generation)
            self._context.log("training_resumed", phases_s=message.phases_s)

    def _receive_failure(self, worker: Worker, message: GenerationFailed) -> None:
        generation = self.generation or self._previous
        if generation is None or generation.number != message.generation:
            return
        failed_rank = message.peer_rank if message.cause == "silent_link" else None
        for rank in {failed_rank, *message.silent_ranks}:
            if rank is not None and rank < len(generation.workers):
                peer = generation.workers[rank]
                self._broken_links.record_silence(worker, peer, has_failed=rank == failed_rank)
        if message.cause == "origin":
            self._receive_external_failure(worker, message)
        elif message.cause in ("error", "state") and self._is_recomputing_archive(generation):
            # The job itself is complete, and does not fail.
            if generation.plan and generation.plan.last_step == self.lost_archives.target_step:
                self.lost_archives.record_failure(message.failure.message)
                self._end_archive_recomputation()
        elif message.cause == "machine":
            self._failure_policy.record_machine_error(worker, message.failure, message.generation)
        elif message.cause == "error":
            self._failure_policy.record_error(worker, message.failure, message.generation)
        elif message.cause in ("state", "check"):
            self._receive_failed_check(worker, message, generation)
        elif message.cause == "overflow":
            self._recompute_unsaved_steps(min(message.overflow_step, self._context.run.job.steps))
        # The message itself may name an unsaved step, which no reader may see.
        self.end_generation(f"{_describe_worker(worker)} reported a failure: {message.cause}")

    def _is_recomputing_archive(self, generation: Generation) -> bool:
        plan = generation.plan
        return plan is not None and plan.last_step in self.lost_archives.attempted_steps

    def _receive_external_failure(self, worker: Worker, message: GenerationFailed) -> None:
        """Avoid the checkpoint for a while. Only a replay fails, if its own bundle is damaged."""
        context, failure, external = self._context, message.failure, self._external
        if context.run.replay_id and failure.exit_code == InputError.exit_code:
            self._failure_policy.record_error(worker, failure, message.generation)
        elif external:
            context.external_checkpoints.record_failure(external, context.now_s)
            reason = f"it cannot load step {external.id.step}: {failure.message}"
            self._external, self._external_problem = None, f"{_describe_worker(worker)}: {reason}"
            context.log("restore_failed", reason=self._external_problem)
            if self._publisher.latest is None:  # the other machines may be able to read it
                self._roster.report_finding(Finding(worker.hello.machine, "broken_links", reason))

    def _receive_failed_check(
        self, worker: Worker, message: GenerationFailed, generation: Generation
    ) -> None:
        checks, failure = self._failed_checks, message.failure
        is_loaded_state = not (generation.uses_memory or generation.is_training)
        is_mismatch = message.cause == "state" and is_loaded_state
        ranks = (rank for rank in message.suspect_ranks if rank < len(generation.workers))
        suspects = {generation.workers[rank].hello.machine for rank in ranks}
        if is_mismatch and checks.is_repeated(generation.number, failure.message):
            self._context.fail(failure.exit_code, failure.message)
        elif self._survey.trusts_memory:
            self._discard_memory(worker, failure, generation, suspects)
        checks.blame_machines(generation.number, suspects)

    def _recompute_unsaved_steps(self, last_step: int) -> None:
        """Resume from the saved step, and let second workers check the steps up to last_step."""
        steps = range(min(self._get_verified_step() + 1, last_step), last_step + 1)
        if not self._context.recomputed_steps.issuperset(steps):
            self._context.recomputed_steps.update(steps)
            self._survey.trusts_memory = False
            self._ledger.reset(self._publisher.latest)

    def _discard_memory(
        self,
        worker: Worker,
        failure: Failure,
        generation: Generation,
        suspects: Collection[MachineId],
    ) -> None:
        if self._context.failure is None:
            self._failed_checks.record_failure(generation.number, self._get_verified_step())
        self._survey.trusts_memory = False
        self._ledger.reset(self._publisher.latest)
        self._failure_policy.record_error(worker, failure, generation.number)
        self._failed_checks.restart_workers(generation.workers, suspects)
        self.end_generation("the state in memory is inconsistent")

    def _get_verified_step(self) -> int:
        latest, origin = self._publisher.latest, self._context.run.origin
        return max(latest.record.step if latest else 0, origin.step if origin else 0)

    def _supervise_generation(self, generation: Generation, workers: list[Worker]) -> None:
        generation.announce_publication()
        if self._publisher.published:
            self._failure_policy.record_saved_step(self._publisher.published.record.step)
        eligible = set(workers)
        if generation.is_complete:
            self.is_complete = True
        elif lost := next((w for w in generation.workers if w not in eligible), None):
            is_lost = not self._roster.is_connected(lost)
            self.end_generation(
                f"{_describe_worker(lost)} was {'lost' if is_lost else 'quarantined'}"
            )
        elif (step := self.get_recomputed_step()) is not None and any(
            step < later_step <= self._get_last_step() for later_step in self._list_external()
        ):
            self.end_generation("a backup has a later step than the recomputation")
        elif self.is_stop_requested:
            recomputed_step = self.get_recomputed_step()
            if recomputed_step is None or recomputed_step >= self._get_stop_step():
                generation.halt()
        elif self._shutdown_save_count is not None:
            if generation.save_count > self._shutdown_save_count or self.health.wait_reason:
                self.end_generation(SHUTDOWN_REASON)
        else:
            if generation.is_training and not self._roster.suspicion.suspects:
                self._losses.report_losses()  # suspects that are lost together share the blame
            self._prepare_successor(generation, workers)
        if self.is_complete or generation.is_halting:
            self._admission.cancel_preparation()

    def _prepare_successor(self, generation: Generation, workers: list[Worker]) -> None:
        """Admit in batches, and only between saves, so that a flapping worker is harmless."""
        is_blocked = bool(self._publisher.missing_machines)  # no save can be published
        if any(worker.heartbeat.page_error for worker in generation.workers):
            is_blocked = True  # during an outage of the store, only the absent machines have them
            self._roster.lift_optional_quarantines()
        may_start = (generation.is_training or is_blocked) and self._timers.is_join_due(generation)
        workers = [w for w in workers if not (w.is_leaving or self._roster.is_suspect(w))]
        is_prepared = self._admission.advance_preparation(
            generation, workers, may_start, is_blocked
        )
        has_saved = generation.save_count > 0 or not _saves_at_start(generation)
        if is_prepared and is_blocked:  # the workers may be waiting for a publication or for pages
            self._end_prepared_generation()
        elif is_prepared and has_saved and not generation.saves.is_saving:
            generation.request_end()

    def _end_prepared_generation(self) -> None:
        has_joiners = bool(self._admission.list_admitted_joiners())
        reason = "machines are leaving" if self._context.leaving_machines else "chunks were moved"
        self.end_generation("workers joined" if has_joiners else reason)

    def _start_generation(self, usable: list[Machine], workers: list[Worker]) -> None:
        survey = self._survey
        if self.is_shutting_down and not self.is_stop_requested:
            self.pause_reason = SHUTDOWN_REASON
            return
        if self._resume_from_memory(usable, workers):
            return
        if not self._is_settled(len(workers)):
            return
        self.pause_reason = find_shortage(self._context, usable)
        if self.pause_reason:
            self._roster.lift_optional_quarantines()
            self._timers.reset_missing_chunk_timeout()
            if self.is_stop_requested and self._save_memory(usable, workers):
                return
            # With enough workers, a generation completes the job: it verifies every copy.
            is_stopped = self.is_stop_requested and self._publisher.is_idle
            self.is_complete = is_stopped or self._has_reached_last_step(usable)
        elif survey.has_answers(workers) and not self._broken_links.resolve_reports():
            last_step = self._get_last_step()
            memories = [survey.get_usable_memory(worker, last_step) for worker in workers]
            point = self._choose_point(usable, memories)
            if self._is_ready(point, usable) and not self._expects_later_step(point, memories):
                self._launch_generation(point, workers, memories)

    def _save_memory(self, usable: list[Machine], workers: list[Worker]) -> bool:
        """Save the steps in memory, which needs no min_workers. Return False if none can be."""
        latest, survey = self._publisher.latest, self._survey
        if latest is None or len(usable) < MIN_HOLDER_COUNT or self._publisher.missing_machines:
            return False
        if not any(worker.hello.computes for worker in workers):
            return False
        if not survey.has_answers(workers) or self._broken_links.resolve_reports():
            return True
        memories = [survey.get_usable_memory(worker, self._get_last_step()) for worker in workers]
        point = self._choose_point([], memories)
        copy_count = point.count_memory_copies(self._context.layout.chunk_count)
        if copy_count == 0 or point.step <= latest.record.step:
            return False
        self._launch_generation(point, workers, memories)
        return True

    def _resume_from_memory(self, usable: list[Machine], workers: list[Worker]) -> bool:
        """Start at once with the admitted workers, if they suffice and have every chunk.

        The others then pass their probation beside that generation. Return False if they are
        needed now, or if state must come from disks. Disks are listed only if it may, since that
        costs the leader a reply from every machine. Only this start does without the suspects.
        """
        survey, latest = self._survey, self._publisher.latest
        responsive = list(filter(self._roster.is_responsive, workers))
        admitted = self._list_admitted_workers(responsive)
        if not admitted or find_shortage(self._context, _restrict_machines(usable, set(admitted))):
            self._refresh_listings()
            return False
        if not survey.has_answers(admitted) or self._broken_links.resolve_reports():
            return True
        last_step = self._get_last_step()
        memories = [survey.get_usable_memory(worker, last_step) for worker in admitted]
        point = self._choose_point([], memories)
        copy_count = point.count_memory_copies(self._context.layout.chunk_count)
        is_behind = latest is not None and point.step < latest.record.step
        if copy_count == 0 or is_behind or self._expects_later_step(point, memories):
            self._refresh_listings()
            return False
        may_wait = copy_count < MIN_HOLDER_COUNT and len(responsive) == len(workers)
        if may_wait and not self._has_new_machines(workers, admitted):
            return False
        self.pause_reason = None
        if self._previous is None:
            self._admitted_workers = set(admitted)
        self._launch_generation(point, admitted, memories)
        return True

    def _has_new_machines(self, workers: list[Worker], admitted: list[Worker]) -> bool:
        """A member that restarts may restore its replicas at once, but these need a probation."""
        known = (*admitted, *(self._previous.workers if self._previous else ()))
        return not {w.hello.machine for w in known}.issuperset(w.hello.machine for w in workers)

    def _refresh_listings(self) -> None:
        if self._are_listings_outdated:
            self._are_listings_outdated = False
            for machine in self._roster.machines.values():
                machine.is_stale = True

    def _list_admitted_workers(self, workers: list[Worker]) -> list[Worker]:
        """Return the workers that have trained, also if they reconnected, or passed probation."""
        previous = self._previous
        if previous is None:
            return self._list_former_members(workers)
        if previous.plan is None:
            return []
        admitted = self._admitted_workers.union(self._admission.list_admitted_joiners())
        members, step = set(previous.members if previous.is_training else ()), previous.plan.step
        return [
            worker
            for worker, member in zip(workers, describe_members(workers), strict=True)
            if worker in admitted
            or (member in members and self._survey.has_reported_step(worker, step))
        ]

    def _list_former_members(self, workers: list[Worker]) -> list[Worker]:
        """Return the workers that trained under the previous leader, if joiners are connected."""
        if not self._is_settled(len(workers)):
            return []
        machines = {worker.hello.machine for worker in workers if worker.hello.ring_size}
        members = [worker for worker in workers if worker.hello.machine in machines]
        return members if len(members) < len(workers) else []

    def _is_settled(self, worker_count: int) -> bool:
        """Joiners do not count for the absent members of an earlier leader's generation."""
        hellos = [] if self.has_started else [item.hello for item in self._roster.workers.values()]
        machines = {hello.machine for hello in hellos if hello.ring_size}
        member_count = sum(hello.machine in machines for hello in hellos)
        if 0 < member_count < self._roster.largest_ring_size:
            worker_count = min(worker_count, member_count)
        has_state = self.has_started or self._survey.has_enough_members()
        return self._timers.is_settled(worker_count, has_state)

    def _get_last_step(self) -> int:
        if self.lost_archives.target_step is not None:
            return self.lost_archives.target_step
        run, latest = self._context.run, self._publisher.latest
        until_step = run.job.steps if run.options.until_step is None else run.options.until_step
        return max(min(until_step, run.job.steps), latest.record.step if latest else 0)

    def _has_reached_last_step(self, usable: list[Machine]) -> bool:
        """The head is the last step, and its checkpoint needs no recomputation."""
        latest = self._publisher.latest
        if latest is None or latest.record.step < self._get_last_step():
            return False
        step = self._find_newest_disk_step(usable)
        is_listed = all(machine.is_current for machine in usable)
        return is_listed and self._publisher.is_caught_up and step == latest.record.step

    def _choose_point(
        self, usable: list[Machine], memories: list[MemoryState | None]
    ) -> RestorePoint:
        latest, external = self._publisher.latest, self._list_external()
        max_step = self.lost_archives.target_step
        return choose_restore_point(
            self._context, memories, usable, latest, external=external, max_step=max_step
        )

    def _has_saved_step(self, machines: list[Machine]) -> bool:
        latest = self._publisher.latest
        return latest is not None and self._find_newest_disk_step(machines) == latest.record.step

    def _find_newest_disk_step(self, usable: list[Machine]) -> int:
        point = choose_restore_point(self._context, [], usable, self._publisher.latest, external={})
        return -1 if point.external else point.step

    def _list_external(self) -> dict[int, ExternalCheckpoint]:
        context, latest = self._context, self._publisher.latest
        return context.external_checkpoints.list_available(
            latest, self._ledger.entries, context.now_s
        )

    def _is_ready(self, point: RestorePoint, usable: list[Machine]) -> bool:
        """Wait for disk listings if they matter, and for missing disks before recomputing."""
        context, latest = self._context, self._publisher.latest
        external = context.external_checkpoints
        if point.external and not external.is_available(
            point.external, context.now_s, MAX_ORIGIN_RETRY_DELAY
        ):
            self.pause_reason = self._external_problem
            self.is_complete = self.is_stop_requested and self._publisher.is_idle
            return False
        if latest is None:
            return True
        if point.step >= latest.record.step:
            if len(frozenset().union(*point.in_memory)) == context.layout.chunk_count:
                point.on_disk = {}
                return True
            # Only after this leader's first publication may the workers delete abandoned saves.
            return self._publisher.is_idle and all(machine.is_current for machine in usable)
        # Publishing deletes old steps, which must not race with the first save of a recomputation.
        if not (self._publisher.is_idle and all(machine.is_current for machine in usable)):
            return False
        if self.is_stop_urgent:
            self.is_complete = True
            return False
        if self.lost_archives.target_step is not None:
            return True
        is_overdue = self._timers.poll_missing_chunk_timeout()
        if not any(point.in_memory) and self._lift_quarantines(latest.record.step):
            return False
        self.recovery_reason = "chunks of the saved step are unavailable; recomputing them"
        is_recomputing = any(point.in_memory)
        are_all_machines_connected = (
            self._publisher.has_all_machines and not self.list_absent_machines()
        )
        has_all_sources = are_all_machines_connected and external.is_backup_listed
        return is_recomputing or has_all_sources or is_overdue

    def _lift_quarantines(self, step: int) -> bool:
        """End optional quarantines, since those machines may have the missing chunks of step.

        Each is tried once, so that a faulty one cannot prevent the recomputation.
        """
        quarantined = (key for key, _ in self._roster.policy.list_quarantines())
        untried = {key: step for key in quarantined if self._recall_steps.get(key) != step}
        self._recall_steps |= untried
        return self._roster.lift_optional_quarantines(untried)

    def _expects_later_step(self, point: RestorePoint, memories: list[MemoryState | None]) -> bool:
        """Part of a step past point is in memory, and the holders of the rest may reconnect."""
        has_later_step = any(memory and memory.step > point.step for memory in memories)
        return has_later_step and not self._timers.may_discard_unsaved_steps(len(memories))

    def _launch_generation(
        self, point: RestorePoint, workers: list[Worker], memories: list[MemoryState | None]
    ) -> None:
        """Start workers at point, unless the ledger entries up to it must be loaded first."""
        if self._survey.request_missing_entries(self._number, point.step, workers, memories):
            return
        machines = set(map(self._roster.get_machine, workers))
        self._context.archives = choose_archive_schedule(self._context, machines, point.step)
        generation = Generation(self._context, self._publisher, self._ledger, self._number, workers)
        last_step = self._get_stop_step() if self.is_stop_requested else self._get_last_step()
        last_step = max(point.step, last_step)
        self._admitted_workers = set(self._list_admitted_workers(workers))
        successor = self._admission.take_successor()
        if not point.count_memory_copies(self._context.layout.chunk_count):
            successor = None  # a prefetched chunk needs a holder for its last changes
        generation.detours = self._broken_links.plan_detours(generation.members)
        first_save = self._choose_first_save(point, last_step)
        generation.start(point, last_step, first_save, successor, self._find_patched_generation())
        self.generation, self.has_started, self._external = generation, True, point.external
        self._has_published_save &= not _saves_at_start(generation)
        self._survey.trusts_memory = True
        self._timers.reset_missing_chunk_timeout()
        self._context.log(
            "generation_started",
            worker_count=sum(member.computes for member in generation.members),
            machine_count=len({member.machine for member in generation.members}),
            source="memory" if generation.uses_memory else "disk" if point.step else "initial",
        )

    def _find_patched_generation(self) -> Generation | None:
        """Return the previous one, unless it had a machine whose return a quarantine rules out."""
        previous, find_quarantine = self._previous, self._roster.policy.find_quarantine
        if previous and any(find_quarantine(worker.hello.machine) for worker in previous.workers):
            return None
        return previous

    def _choose_first_save(self, point: RestorePoint, last_step: int) -> protocol.FirstSave:
        """The saves keep their schedule, as long as the generations reach a step that can save."""
        if self._abandoned_save_count >= MAX_ABANDONED_SAVES:
            return "blocking"
        previous, latest = self._previous, self._publisher.latest
        if not (previous and previous.is_training and latest and self._has_published_save):
            return "background"
        is_archive = self._context.archives.includes_step(point.step)
        is_ordinary_step = latest.record.head_step <= point.step < last_step and not is_archive
        return "skipped" if is_ordinary_step else "background"


def _saves_at_start(generation: Generation) -> bool:
    return generation.plan is not None and generation.plan.first_save != "skipped"


def _restrict_machines(machines: list[Machine], workers: set[Worker]) -> list[Machine]:
    """Return machines with only their members of workers, if they have any."""
    return [
        machine if kept == machine.workers else dataclasses.replace(machine, workers=kept)
        for machine in machines
        if (kept := {index: w for index, w in machine.workers.items() if w in workers})
    ]


def _describe_worker(worker: Worker) -> str:
    return f"worker {worker.hello.worker_index} of {worker.hello.machine.name}"
