"""Measuring how much of the job's time each lost member has cost, and what a change costs."""

from typing import NamedTuple

from exactring.cluster.control.context import Context
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.membership.generation import Generation
from exactring.cluster.control.roster import Roster, Worker
from exactring.storage.commit_record import MachineId

# The least blame for a loss before the first step. The third in a row exceeds the tolerance.
EARLY_LOSS_WEIGHT = 0.6
MAX_SILENCE_IN_TIMEOUTS = 1.4  # below the tolerance, so that a first loss is always free


class _Loss(NamedTuple):
    generation_number: int
    silence_s: float  # for which the job waited before the machine counted as lost
    contribution_s: float  # its share of the time since its admission
    is_early: bool  # before the generation's first step


class LossDetector:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._admitted_at_s: dict[MachineId, float] = {}  # of the members that have trained
        self._losses: dict[MachineId, _Loss] = {}  # since the last step
        # The members that a suspicion has excluded, with their generation and time of admission.
        self._suspects: dict[Worker, tuple[Generation, float]] = {}

    def record_suspect(self, worker: Worker, generation: Generation) -> None:
        admitted_at_s = self._admitted_at_s.get(worker.hello.machine, self._context.now_s)
        self._suspects[worker] = generation, admitted_at_s

    def record_suspect_loss(self, worker: Worker, silence_s: float) -> None:
        """worker is lost after the steps have gone on without it. It is blamed as a member is."""
        if worker in self._suspects:
            generation, self._admitted_at_s[worker.hello.machine] = self._suspects.pop(worker)
            self.record_loss(worker, generation, silence_s)

    def record_loss(self, worker: Worker, generation: Generation, silence_s: float) -> None:
        """worker, a member of generation, has been lost after silence_s without a message."""
        machine_id, now_s = worker.hello.machine, self._context.now_s
        earlier = self._losses.get(machine_id)
        if earlier and earlier.generation_number == generation.number:
            return
        if earlier:  # a crash loop may keep every generation from its first step
            self.report_losses()
        served_s = now_s - silence_s - self._admitted_at_s.pop(machine_id, now_s)
        contribution_s = max(0.0, served_s) / max(1, len(self._roster.machines))
        self._losses[machine_id] = _Loss(
            generation.number, silence_s, contribution_s, not generation.is_training
        )

    def record_first_step(self, generation: Generation) -> None:
        now_s = self._context.now_s
        if generation.uses_memory:
            self._roster.policy.record_change(now_s - generation.started_at_s)
        self.report_losses()
        self._suspects = {k: v for k, v in self._suspects.items() if self._roster.is_suspect(k)}
        self._admitted_at_s = {
            worker.hello.machine: self._admitted_at_s.get(worker.hello.machine, now_s)
            for worker in generation.workers
        }

    def report_losses(self) -> None:
        """Machines that were lost together, as in a partition, share the cost."""
        timeout_s, losses, self._losses = self._context.timeout_s, self._losses, {}
        change_count = 2  # the loss and the return
        change_weight = change_count * self._roster.policy.change_duration_s / timeout_s
        for machine_id, loss in losses.items():
            weight = change_weight
            if loss.silence_s:
                weight += min(max(1.0, loss.silence_s / timeout_s), MAX_SILENCE_IN_TIMEOUTS)
            reason = "it was lost repeatedly, and cost the job more time than it contributed"
            if loss.is_early:
                weight = max(weight, EARLY_LOSS_WEIGHT)
                reason = "it was lost repeatedly before its first step"
            penalty_reduction = loss.contribution_s / timeout_s
            self._roster.report_finding(
                Finding(machine_id, "flapping", reason, weight / len(losses), penalty_reduction)
            )
