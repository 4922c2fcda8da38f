"""One worker's consecutive steps: each reads and runs forward while the one before it travels."""

import functools
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import NamedTuple, Protocol

from exactring.job.arrays import Int64Array
from exactring.numerics.model.forward import ALL_UNITS
from exactring.numerics.sampling.schedule import Schedule
from exactring.numerics.sampling.step_samples import StepSamples
from exactring.numerics.slice_trainer import SliceTrainer
from exactring.numerics.weights_hash import WeightsDigest
from exactring.step.arbitration import Arbitration
from exactring.step.assignments import Assignment, SliceAssigner, decode_assignment
from exactring.step.confirmation import SliceMismatchError
from exactring.step.executor import StepExecutor
from exactring.step.in_flight import InFlightStep
from exactring.step.reports import decode_report
from exactring.step.slice_pass import ReadRecords, SlicePass
from exactring.system.background import ThreadExecutor
from exactring.transport.errors import ChecksumError


class SliceSource(Protocol):
    @property
    def schedule(self) -> Schedule: ...

    def open_slice(self, step: int, cursor: int, positions: range, is_own: bool) -> ReadRecords:
        """cursor is the data cursor after the step before. is_own is false for a recomputation."""


class StepResult(NamedTuple):
    """The same on every worker."""

    samples: StepSamples
    statistics: Int64Array
    update_counts: Int64Array
    digest: WeightsDigest
    flags: int  # the OR of all workers' flags


class StepPipeline:
    """A slice has the positions that are current when its reading starts.

    All computing workers start reading a step at the same point of the same earlier step, so they
    cut its batch alike.
    """

    def __init__(
        self,
        executor: StepExecutor,
        source: SliceSource,
        last_step: int,
        slice_sizes: Sequence[int],
    ) -> None:
        """slice_sizes are as in WorkSplit.restore_shares."""
        self._executor, self._source, self._last_step = executor, source, last_step
        self._context = context = executor.context
        self._is_recomputed = context.plan.is_recomputed
        assigner = SliceAssigner(
            context.plan.members,
            context.check_groups,
            context.layout.global_batch_size,
            slice_sizes,
        )
        executor.review_reports = assigner.review_reports
        self._assignment = decode_assignment(assigner.list_assignments()[context.rank])
        self._later_steps: dict[int, InFlightStep] = {}
        self._forward_thread = ThreadExecutor(1, "compute-forward")

    @property
    def positions(self) -> range:
        return self._assignment.positions

    def prepare_first_step(self, number: int, cursor: int) -> None:
        """With all other workers, get the embedding rows that no earlier step has delivered."""
        if self._context.fetches_rows and not self._is_recomputed(number):
            self._later_steps[number] = step = self._read_step(number, cursor)
            self._executor.fetch_rows(number, step.slice_pass.row_request)

    def run_step(self, number: int, cursor: int, get_flags: Callable[[], int]) -> StepResult:
        """Run a step, and leave its update pending in the held state.

        cursor is the data cursor after the step before, which must be committed. get_flags is
        called once, on any thread, when this worker has updated.
        """
        step = self._finish_forward_pass(number, cursor)
        samples = step.slice_pass.samples
        next_step = self._start_next_step(number + 1, samples.next_cursor)
        try:
            outcome = self._executor.exchange_step(step, next_step, get_flags)
        except SliceMismatchError as error:
            raise ChecksumError(str(error), self._find_suspects(step, cursor)) from None
        report = decode_report(outcome.worker_reports[0])
        if report[:2] != (samples.sample_count, samples.index_digest):
            raise ChecksumError("the processed samples are not the scheduled ones")
        self._assignment = decode_assignment(outcome.assignment)
        sums = outcome.statistics, outcome.update_counts
        return StepResult(samples, *sums, outcome.digest, report.flags)

    def close(self) -> None:
        """Discard the speculative steps, and wait until none of them uses the trainer."""
        for step in list(self._later_steps.values()):
            step.cancel()
        self._forward_thread.shutdown()

    def get_assignment(self, number: int) -> Assignment:
        """Return this worker's positions in the batch of a step whose reading starts now."""
        return self._assignment

    def _find_suspects(self, step: InFlightStep, cursor: int) -> list[int]:
        def restore_weights() -> None:
            self.close()
            self._executor.restore_weights(step.number)

        run_slice = functools.partial(self._run_slice, step.number, cursor, self._context.trainer)
        return Arbitration(self._executor, run_slice).find_suspects(step, restore_weights)

    def _run_slice(
        self, number: int, cursor: int, trainer: SliceTrainer, positions: range
    ) -> Int64Array:
        slice_pass = self._read_slice(number, cursor, False, positions, trainer)
        if self._context.fetches_rows:
            self._executor.fetch_rows(number, slice_pass.row_request)
        return slice_pass.compute_statistics()

    def _finish_forward_pass(self, number: int, cursor: int) -> InFlightStep:
        step = self._later_steps.pop(number, None) or self._read_step(number, cursor)
        if step.forward_pass:
            step.forward_pass.result()
        else:
            if self._is_recomputed(number):
                trainer, positions = self._context.trainer, step.assignment.checked_positions
                step.checked_statistics = self._run_slice(
                    number, cursor, trainer.check_trainer, positions
                )
                if self._context.fetches_rows:
                    self._executor.fetch_rows(number, step.slice_pass.row_request)
            step.release_units(ALL_UNITS)
            step.run_forward_pass()
        return step

    def _read_step(self, number: int, cursor: int) -> InFlightStep:
        future: Future[SlicePass] = Future()
        assignment, context = self.get_assignment(number), self._context
        future.set_result(
            self._read_slice(number, cursor, True, assignment.positions, context.trainer)
        )
        return InFlightStep(number, assignment, context.layout, future)

    def _start_next_step(self, number: int, cursor: int) -> InFlightStep | None:
        if not self._context.computes or number > self._last_step:
            return None
        step = self._later_steps.get(number) or self._start_reading(number, cursor)
        # A step's row request leaves with the first frames of the step before.
        if self._context.fetches_rows and number < self._last_step and step.has_records:
            self._start_reading(number + 1, step.slice_pass.samples.next_cursor)
        if not self._is_recomputed(number):
            step.forward_pass = self._forward_thread.submit(step.run_forward_pass)
        return step

    def _start_reading(self, number: int, cursor: int) -> InFlightStep:
        assignment, context = self.get_assignment(number), self._context
        arguments = number, cursor, True, assignment.positions, context.trainer
        future = context.pool.start_task(functools.partial(self._read_slice, *arguments))
        self._later_steps[number] = InFlightStep(number, assignment, context.layout, future)
        return self._later_steps[number]

    def _read_slice(
        self, number: int, cursor: int, is_own: bool, positions: range, trainer: SliceTrainer
    ) -> SlicePass:
        context, samples = self._context, self._source.schedule.select_samples(number, cursor)
        read_records = self._source.open_slice(number, cursor, positions, is_own)
        slice_pass = SlicePass(
            trainer, number, samples, positions, read_records, context.dataflow.raise_error
        )
        if context.fetches_rows:
            slice_pass.build_row_request(context.layout)
        else:
            slice_pass.prefetch_records()
        return slice_pass
