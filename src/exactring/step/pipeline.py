"""One worker's consecutive steps: each reads and runs forward while the one before it travels."""

from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import NamedTuple, Protocol

from exactring.job.arrays import Int64Array
from exactring.numerics.model.forward import ALL_UNITS
from exactring.numerics.sampling.schedule import Schedule
from exactring.numerics.sampling.step_samples import StepSamples
from exactring.numerics.weights_hash import WeightsDigest
from exactring.step.arbitration import Arbitration
from exactring.step.assignments import Assignment, SliceAssigner, decode_assignment
from exactring.step.confirmation import SliceMismatchError
from exactring.step.executor import StepExecutor
from exactring.step.in_flight import InFlightStep, StepSlices
from exactring.step.reports import decode_report
from exactring.step.slice_pass import ReadRecords, SlicePass, build_row_request
from exactring.system.background import ThreadExecutor
from exactring.transport.errors import ChecksumError


class SliceSource(Protocol):
    @property
    def schedule(self) -> Schedule: ...

    def open_slice(self, step: int, cursor: int, positions: range, is_own: bool) -> ReadRecords:
        """cursor is the data cursor after the step before. is_own is false for a recomputation."""

    def announce_slice(self, first_step: int, positions: range, is_own: bool) -> None:
        """open_slice will have these positions from first_step on, unless the generation ends."""

    def notify_idle_network(self) -> None:
        """A step's weights have all arrived, and its sums leave only after its backward pass."""


class StepResult(NamedTuple):
    """The same on every worker."""

    samples: StepSamples
    statistics: Int64Array
    update_counts: Int64Array
    digest: WeightsDigest
    flags: int  # the OR of all workers' flags
    chain_hashes: tuple[str, str]  # as in StepOutcome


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
        delays_moves: bool = False,
    ) -> None:
        """slice_sizes and delays_moves are as in SliceAssigner."""
        self._executor, self._source, self._last_step = executor, source, last_step
        self._context = context = executor.context
        assigner = SliceAssigner(
            context.plan.members,
            context.check_groups,
            context.layout.global_batch_size,
            slice_sizes,
            delays_moves,
        )
        executor.review_reports = assigner.review_reports
        self._assignment = decode_assignment(assigner.list_assignments()[context.rank])
        # The newest, even if only announced. A generation may end before that move applies.
        self.positions = self._assignment.positions
        self._later_steps: dict[int, InFlightStep] = {}
        self._forward_thread = ThreadExecutor(1, "compute-forward")

    def start_first_read(self, number: int, cursor: int) -> None:
        """Read the first step's records beside the rest of the set-up, if that needs no weights."""
        if self._context.layout.pilot:
            return
        assignment = self._get_step_assignment(number)
        future = self._forward_thread.submit(lambda: self._read_slices(number, cursor, assignment))
        self._later_steps[number] = InFlightStep(number, assignment, self._context.layout, future)

    def prepare_first_step(self, number: int, cursor: int) -> None:
        """With all other workers, get the embedding rows that no earlier step has delivered."""
        if self._context.fetches_rows:
            step = self._later_steps.get(number) or self._read_first_step(number, cursor)
            self._later_steps[number] = step
            self._executor.fetch_rows(number, step.slices.row_request)

    def run_step(self, number: int, cursor: int, get_flags: Callable[[], int]) -> StepResult:
        """Run a step, and leave its update pending in the held state.

        cursor is the data cursor after the step before, which must be committed. get_flags is
        called once, on any thread, when this worker has updated.
        """
        step = self._finish_forward_pass(number, cursor)
        samples = step.slices.own.samples
        next_step = self._start_next_step(number + 1, samples.next_cursor)
        try:
            outcome = self._executor.exchange_step(step, next_step, get_flags)
        except SliceMismatchError as error:
            raise ChecksumError(str(error), self._find_suspects(step, cursor)) from None
        report = decode_report(outcome.worker_reports[0])
        if report[:2] != (samples.sample_count, samples.index_digest):
            raise ChecksumError("the processed samples are not the scheduled ones")
        self._adopt_assignment(number, outcome.assignment)
        sums = outcome.statistics, outcome.update_counts
        return StepResult(samples, *sums, outcome.digest, report.flags, outcome.chain_hashes)

    def set_last_step(self, number: int) -> None:
        """Start no step after number. All workers must call it before they run that step."""
        self._last_step = number

    def close(self) -> None:
        """Discard the speculative steps, and wait until none of them uses the trainer."""
        for step in list(self._later_steps.values()):
            step.cancel()
        self._forward_thread.shutdown()

    def get_assignment(self, number: int) -> Assignment:
        """Return this worker's positions in the batch of a step whose reading starts now."""
        return self._assignment

    def _adopt_assignment(self, number: int, row: Int64Array) -> None:
        """row is this worker's of SliceAssigner.review_reports, in the step number."""
        assignment, delay = decode_assignment(row[:-1]), int(row[-1])
        self.positions = assignment.positions
        if delay:
            first_step = number + delay + 2 + self._context.fetches_rows  # earlier ones are read
            self._source.announce_slice(first_step, assignment.positions, True)
            self._source.announce_slice(first_step, assignment.checked_positions, False)
        else:
            self._assignment = assignment

    def _find_suspects(self, step: InFlightStep, cursor: int) -> list[int]:
        def restore_weights() -> None:
            self.close()
            self._executor.restore_weights(step.number)

        def run_slice(positions: range) -> Int64Array:
            slices = self._read_slices(step.number, cursor, Assignment(positions, range(0)))
            if self._context.fetches_rows:
                self._executor.fetch_rows(step.number, slices.row_request)
            return slices.own.compute_statistics()

        return Arbitration(self._executor, run_slice).find_suspects(step, restore_weights)

    def _finish_forward_pass(self, number: int, cursor: int) -> InFlightStep:
        step = self._later_steps.pop(number, None) or self._read_first_step(number, cursor)
        if step.forward_pass:
            step.forward_pass.result()
        else:
            step.release_units(ALL_UNITS)
            step.run_forward_pass()
            self._start_check(step)
        return step

    def _read_first_step(self, number: int, cursor: int) -> InFlightStep:
        if self._context.computes and (selector := self._context.trainer.selector):
            selector.load_pilots(number)
        future: Future[StepSlices] = Future()
        assignment = self._get_step_assignment(number)
        future.set_result(self._read_slices(number, cursor, assignment))
        return InFlightStep(number, assignment, self._context.layout, future)

    def _start_next_step(self, number: int, cursor: int) -> InFlightStep | None:
        if not self._context.computes or number > self._last_step:
            return None
        step = self._later_steps.get(number) or self._start_reading(number, cursor)
        # A step's row request leaves with the first frames of the step before.
        if self._context.fetches_rows and number < self._last_step and step.has_records:
            self._start_reading(number + 1, step.slices.own.samples.next_cursor)
        step.on_final_weights = self._source.notify_idle_network
        step.forward_pass = self._start_pass(step.run_forward_pass)
        self._start_check(step)
        return step

    def _start_check(self, step: InFlightStep) -> None:
        if step.assignment.checked_positions:
            step.check = self._start_pass(step.run_check)

    def _start_pass(self, run_pass: Callable[[], None]) -> Future[None]:
        def run_in_background() -> None:
            self._context.pool.lower_loop_priority()
            run_pass()

        return self._forward_thread.submit(run_in_background)

    def _start_reading(self, number: int, cursor: int) -> InFlightStep:
        assignment, context = self._get_step_assignment(number), self._context
        future = context.pool.start_task(lambda: self._read_slices(number, cursor, assignment))
        self._later_steps[number] = InFlightStep(number, assignment, context.layout, future)
        return self._later_steps[number]

    def _get_step_assignment(self, number: int) -> Assignment:
        assignment = self.get_assignment(number)
        is_recomputed = self._context.plan.is_recomputed(number)
        return assignment if is_recomputed else assignment._replace(checked_positions=range(0))

    def _read_slices(self, number: int, cursor: int, assignment: Assignment) -> StepSlices:
        context, samples = self._context, self._source.schedule.select_samples(number, cursor)

        def open_slice(is_own: bool, positions: range) -> SlicePass:
            trainer = context.trainer if is_own else context.trainer.check_trainer
            read = self._source.open_slice(number, cursor, positions, is_own)
            return SlicePass(
                trainer, number, samples, positions, read, context.dataflow.raise_error
            )

        own, checked = open_slice(True, assignment.positions), None
        if assignment.checked_positions:
            checked = open_slice(False, assignment.checked_positions)
        slices = [own, checked] if checked else [own]
        if context.fetches_rows:
            return StepSlices(own, checked, build_row_request(context.layout, slices))
        for slice_pass in slices:
            slice_pass.prefetch_records()
        return StepSlices(own, checked, None)
