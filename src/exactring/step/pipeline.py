"""One worker's consecutive steps: each reads and runs forward while the one before it travels."""

import functools
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import NamedTuple, Protocol

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.numerics.model.forward import ALL_UNITS
from exactring.numerics.sampling.schedule import Schedule
from exactring.numerics.sampling.step_samples import StepSamples
from exactring.numerics.weights_hash import WeightsDigest
from exactring.step.executor import StepExecutor
from exactring.step.in_flight import InFlightStep
from exactring.step.recomputation import Recomputation, list_check_rounds
from exactring.step.reports import decode_report, review_reports
from exactring.step.slice_pass import ReadRecords, SlicePass
from exactring.step.work_split import WorkSplit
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
        is_recomputed: Callable[[int], bool],
    ) -> None:
        """slice_sizes are as in WorkSplit.restore_shares."""
        self._executor, self._source, self._last_step = executor, source, last_step
        self._is_recomputed = is_recomputed
        self._context = context = executor.context
        members = context.plan.members
        self._check_rounds = list_check_rounds(members)
        thread_counts = [m.thread_count * (m.computes and not m.checks_only) for m in members]
        split = WorkSplit(np.array(thread_counts, np.int64), context.layout.global_batch_size)
        split.restore_shares(np.array(slice_sizes, np.int64))
        executor.review_reports = functools.partial(review_reports, split)
        self.positions = range(*split.list_slices()[context.rank])
        self._later_steps: dict[int, InFlightStep] = {}
        self._forward_thread = ThreadExecutor(1, "compute-forward")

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
        recomputation = None
        if self._is_recomputed(number):
            read_slice = functools.partial(self._read_slice, number, cursor, False)
            recomputation = Recomputation(self._executor, self._check_rounds, number, read_slice)
        step = self._finish_forward_pass(number, cursor, recomputation)
        samples = step.slice_pass.samples
        next_step = self._start_next_step(number + 1, samples.next_cursor)
        outcome = self._executor.exchange_step(step, next_step, get_flags)
        report = decode_report(outcome.worker_reports[0])
        if report[:2] != (samples.sample_count, samples.index_digest):
            raise ChecksumError("the processed samples are not the scheduled ones")
        if recomputation:
            recomputation.confirm_outcome(outcome)
        self.positions = range(*outcome.assignment.tolist())
        sums = outcome.statistics, outcome.update_counts
        return StepResult(samples, *sums, outcome.digest, report.flags)

    def close(self) -> None:
        """Discard the speculative steps, and wait until none of them uses the trainer."""
        for step in list(self._later_steps.values()):
            step.cancel()
        self._forward_thread.shutdown()

    def get_positions(self, number: int) -> range:
        """Return this worker's positions in the batch of a step whose reading starts now."""
        return self.positions

    def _finish_forward_pass(
        self, number: int, cursor: int, recomputation: Recomputation | None
    ) -> InFlightStep:
        step = self._later_steps.pop(number, None) or self._read_step(number, cursor)
        if step.forward_pass:
            step.forward_pass.result()
        elif recomputation:
            recomputation.run_checked_slice(step.slice_pass)
        else:
            step.release_units(ALL_UNITS)
            step.run_forward_pass()
        return step

    def _read_step(self, number: int, cursor: int) -> InFlightStep:
        future: Future[SlicePass] = Future()
        future.set_result(self._read_slice(number, cursor, True, self.get_positions(number)))
        return InFlightStep(number, future)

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
        read = functools.partial(self._read_slice, number, cursor, True, self.get_positions(number))
        self._later_steps[number] = InFlightStep(number, self._context.pool.start_task(read))
        return self._later_steps[number]

    def _read_slice(self, number: int, cursor: int, is_own: bool, positions: range) -> SlicePass:
        context, samples = self._context, self._source.schedule.select_samples(number, cursor)
        read_records = self._source.open_slice(number, cursor, positions, is_own)
        slice_pass = SlicePass(
            context.trainer, number, samples, positions, read_records, context.dataflow.raise_error
        )
        if context.fetches_rows:
            slice_pass.build_row_request(context.layout)
        else:
            slice_pass.prefetch_records()
        return slice_pass
