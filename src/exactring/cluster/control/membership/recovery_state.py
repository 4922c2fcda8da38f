"""What the parts of the recovery share: the current generation, its end, and the steps to reach."""

import dataclasses
import math

from exactring.cluster.control.commit.known_ledger import KnownLedger
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.commit.save_deadline import SaveDeadline
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.external_checkpoints import (
    ExternalCheckpoint,
)
from exactring.cluster.control.copies.lost_archives import LostArchives
from exactring.cluster.control.health.broken_links import BrokenLinks
from exactring.cluster.control.health.failed_checks import FailedChecks
from exactring.cluster.control.health.failure_policy import FailurePolicy, find_shortage
from exactring.cluster.control.membership.admission import Admission
from exactring.cluster.control.membership.generation import Generation
from exactring.cluster.control.membership.recovery_timers import RecoveryTimers
from exactring.cluster.control.membership.restore import choose_restore_point
from exactring.cluster.control.membership.survey import Survey
from exactring.cluster.control.roster import Machine, Roster, Worker
from exactring.errors import OverflowRefusal
from exactring.job.hashes import hash_job
from exactring.numerics.optimizers.coefficients import check_min_codes

SHUTDOWN_REASON = "saving needs 2 machines that have not received SIGTERM"


class RecoveryState:
    def __init__(self, context: Context, roster: Roster, publisher: Publisher) -> None:
        self._context, self._roster, self._publisher = context, roster, publisher
        self.failure_policy = FailurePolicy(context, roster)
        if publisher.latest:
            self.failure_policy.record_saved_step(publisher.latest.record.step)
        self.failed_checks = FailedChecks(context, roster)
        self.broken_links = BrokenLinks(context, roster)
        self.ledger = KnownLedger(context, publisher.latest)
        job_hash = hash_job(publisher.latest.job if publisher.latest else context.run.job)
        self.survey = Survey(context, roster, self.ledger, job_hash)
        self.timers = RecoveryTimers(context, roster)
        self.admission = Admission(context, roster)
        self.save_deadline = SaveDeadline(context)
        self.generation: Generation | None = None
        self.has_started = False
        self.is_complete = False  # the last step, or the step of a requested stop, is published
        self.is_stop_requested = False
        self.is_exiting = False  # the coordinator has received SIGTERM
        self._urgent_until_s = -math.inf
        self.pause_reason: str | None = None
        self.recovery_reason: str | None = None
        self.number = context.epoch << 32
        self.previous: Generation | None = None
        self.admitted_workers: set[Worker] = set()  # among those of the newest generation
        self.abandoned_save_count = 0
        self.has_published_save = False  # since the last start that needed a save
        self.are_listings_outdated = False  # a generation may have changed the machines' disks
        self.may_adopt = publisher.latest is not None
        if publisher.latest is None and not context.run.expected_ledger:
            try:
                check_min_codes(context.run.job, context.layout)
            except OverflowRefusal as error:
                context.fail(error.exit_code, str(error))
        self.lost_archives = LostArchives(context, roster)
        self._shutdown_save_count: int | None = None  # of the generation, when a shutdown began
        self.external: ExternalCheckpoint | None = None  # from which the last generation started
        self.external_problem: str | None = None  # why the last load of one failed

    @property
    def is_stop_urgent(self) -> bool:
        """The stop does not wait for the recomputation of the saved step."""
        return self.is_exiting or self._context.now_s < self._urgent_until_s

    @property
    def is_shutting_down(self) -> bool:
        return self._shutdown_save_count is not None

    def can_recompute(self, usable: list[Machine]) -> bool:
        return not (self.is_stop_urgent or find_shortage(self._context, usable))

    def send_surveys(self) -> None:
        """Take every worker that follows this leader out of whatever generation it is in."""
        self.survey.send_requests(self.number)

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
        self.timers.record_generation_end(generation)
        self.admission.end_generation()
        if generation.is_training:
            self.admitted_workers = set(generation.workers)
        if generation.save_count:
            self.abandoned_save_count, self.has_published_save = 0, True
        elif generation.is_training and (generation.saves.is_saving or saves_at_start(generation)):
            self.abandoned_save_count += 1
        self.previous, self.generation, self.recovery_reason = generation, None, reason
        self.number = max(self.number + 1, self._context.epoch << 32)
        self.survey.clear_answers()
        self._context.is_pass_due = True
        self._roster.largest_ring_size = len(generation.workers)
        self.are_listings_outdated = True

    def end_archive_recomputation(self) -> None:
        self.end_generation("the recomputation of an archive has ended")
        self.send_surveys()
        self.lost_archives.clear_target()
        self.is_complete = True

    def get_stop_step(self) -> int:
        """Return the first step at which a requested stop may end the training."""
        latest = self._publisher.latest
        if latest is None or self.is_stop_urgent:
            return 0
        return min(latest.record.step, self.get_last_step())

    def get_last_step(self) -> int:
        if self.lost_archives.target_step is not None:
            return self.lost_archives.target_step
        run, latest = self._context.run, self._publisher.latest
        until_step = run.job.steps if run.options.until_step is None else run.options.until_step
        return max(min(until_step, run.job.steps), latest.record.step if latest else 0)

    def find_newest_disk_step(self, usable: list[Machine]) -> int:
        point = choose_restore_point(self._context, [], usable, self._publisher.latest, external={})
        return -1 if point.external else point.step

    def list_external(self) -> dict[int, ExternalCheckpoint]:
        context, latest = self._context, self._publisher.latest
        return context.external_checkpoints.list_available(
            latest, self.ledger.entries, context.now_s
        )


def saves_at_start(generation: Generation) -> bool:
    return generation.plan is not None and generation.plan.first_save != "skipped"


def restrict_machines(machines: list[Machine], workers: set[Worker]) -> list[Machine]:
    """Return machines with only their members of workers, if they have any."""
    return [
        machine if kept == machine.workers else dataclasses.replace(machine, workers=kept)
        for machine in machines
        if (kept := {index: w for index, w in machine.workers.items() if w in workers})
    ]


def describe_worker(worker: Worker) -> str:
    return f"worker {worker.hello.worker_index} of {worker.hello.machine.name}"
