"""What follows from a worker's report that its generation has failed."""

from collections.abc import Collection

from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.context import Context
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.membership.generation import Generation
from exactring.cluster.control.membership.recovery_state import RecoveryState, describe_worker
from exactring.cluster.control.roster import Roster, Worker
from exactring.cluster.protocol import GenerationFailed
from exactring.errors import InputError
from exactring.storage.commit_record import Failure, MachineId


class FailureReports:
    def __init__(
        self, context: Context, roster: Roster, publisher: Publisher, state: RecoveryState
    ) -> None:
        self._context, self._roster, self._publisher, self._state = (
            context,
            roster,
            publisher,
            state,
        )

    def receive_failure(self, worker: Worker, message: GenerationFailed) -> None:
        generation = self._state.generation or self._state.previous
        if generation is None or generation.number != message.generation:
            return
        failed_rank = message.peer_rank if message.cause == "silent_link" else None
        for rank in {failed_rank, *message.silent_ranks}:
            if rank is not None and rank < len(generation.workers):
                peer = generation.workers[rank]
                self._state.broken_links.record_silence(
                    worker, peer, has_failed=rank == failed_rank
                )
        if message.cause == "origin":
            self._receive_external_failure(worker, message)
        elif message.cause in ("error", "state") and self._is_recomputing_archive(generation):
            # The job itself is complete, and does not fail.
            if (
                generation.plan
                and generation.plan.last_step == self._state.lost_archives.target_step
            ):
                self._state.lost_archives.record_failure(message.failure.message)
                self._state.end_archive_recomputation()
        elif message.cause == "machine":
            self._state.failure_policy.record_machine_error(
                worker, message.failure, message.generation
            )
        elif message.cause == "error":
            self._state.failure_policy.record_error(worker, message.failure, message.generation)
        elif message.cause in ("state", "check"):
            self._receive_failed_check(worker, message, generation)
        elif message.cause == "overflow":
            self._recompute_unsaved_steps(min(message.overflow_step, self._context.run.job.steps))
        # The message itself may name an unsaved step, which no reader may see.
        self._state.end_generation(f"{describe_worker(worker)} reported a failure: {message.cause}")

    def _is_recomputing_archive(self, generation: Generation) -> bool:
        plan = generation.plan
        return plan is not None and plan.last_step in self._state.lost_archives.attempted_steps

    def _receive_external_failure(self, worker: Worker, message: GenerationFailed) -> None:
        """Avoid the checkpoint for a while. Only a replay fails, if its own bundle is damaged."""
        context, failure, external = self._context, message.failure, self._state.external
        if context.run.replay_id and failure.exit_code == InputError.exit_code:
            self._state.failure_policy.record_error(worker, failure, message.generation)
        elif external:
            context.external_checkpoints.record_failure(external, context.now_s)
            reason = f"it cannot load step {external.id.step}: {failure.message}"
            self._state.external, self._state.external_problem = (
                None,
                f"{describe_worker(worker)}: {reason}",
            )
            context.log("restore_failed", reason=self._state.external_problem)
            if self._publisher.latest is None:  # the other machines may be able to read it
                self._roster.report_finding(Finding(worker.hello.machine, "broken_links", reason))

    def _receive_failed_check(
        self, worker: Worker, message: GenerationFailed, generation: Generation
    ) -> None:
        checks, failure = self._state.failed_checks, message.failure
        is_loaded_state = not (generation.uses_memory or generation.is_training)
        is_mismatch = message.cause == "state" and is_loaded_state
        ranks = (rank for rank in message.suspect_ranks if rank < len(generation.workers))
        suspects = {generation.workers[rank].hello.machine for rank in ranks}
        if is_mismatch and checks.is_repeated(generation.number, failure.message):
            self._context.fail(failure.exit_code, failure.message)
        elif self._state.survey.trusts_memory:
            self.discard_memory(worker, failure, generation, suspects)
        checks.blame_machines(generation.number, suspects)

    def _recompute_unsaved_steps(self, last_step: int) -> None:
        """Resume from the saved step, and let second workers check the steps up to last_step."""
        steps = range(min(self._get_verified_step() + 1, last_step), last_step + 1)
        if not self._context.recomputed_steps.issuperset(steps):
            self._context.recomputed_steps.update(steps)
            self._state.survey.trusts_memory = False
            self._state.ledger.reset(self._publisher.latest)

    def discard_memory(
        self,
        worker: Worker,
        failure: Failure,
        generation: Generation,
        suspects: Collection[MachineId],
    ) -> None:
        if self._context.failure is None:
            self._state.failed_checks.record_failure(generation.number, self._get_verified_step())
        self._state.survey.trusts_memory = False
        self._state.ledger.reset(self._publisher.latest)
        self._state.failure_policy.record_error(worker, failure, generation.number)
        self._state.failed_checks.restart_workers(generation.workers, suspects)
        self._state.end_generation("the state in memory is inconsistent")

    def _get_verified_step(self) -> int:
        latest, origin = self._publisher.latest, self._context.run.origin
        return max(latest.record.step if latest else 0, origin.step if origin else 0)
