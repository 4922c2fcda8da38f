"""One worker's commits and saves within a generation. step/pipeline.py runs the steps."""

import time
from collections.abc import Callable
from contextlib import suppress

from exactring.cluster.protocol import (
    FirstStepCompleted,
    GenerationEnded,
    Plan,
    Saved,
    Start,
    Timings,
)
from exactring.cluster.worker.engine import has_bulk_slices
from exactring.cluster.worker.pages.page_prefetch import PagePrefetcher
from exactring.cluster.worker.phase_timer import PhaseTimer
from exactring.cluster.worker.resources import Resources, Send
from exactring.cluster.worker.state.retained_state import RetainedTrainingState
from exactring.cluster.worker.state.saving import SaveFlags, Saver, is_end_due, is_save_due
from exactring.errors import MismatchError
from exactring.job.arrays import Int64Array
from exactring.job.layout import Layout
from exactring.numerics.held_state import HeldState
from exactring.numerics.sampling.step_samples import StepSamples
from exactring.numerics.step_summary import summarize_step
from exactring.numerics.weights_hash import WeightsDigest
from exactring.step.executor import StepExecutor
from exactring.step.ledger_entries import build_start_entry, build_step_entry
from exactring.step.pipeline import SliceSource, StepPipeline
from exactring.storage.directories.stored_runs import mark_run_resumed
from exactring.storage.ledger.comparison import describe_mismatch
from exactring.storage.ledger.entry import LedgerEntry
from exactring.system import failpoints
from exactring.transport.errors import ChecksumError

_STEP_TIME_DECAY = 0.75


class UnconfirmedOverflowError(Exception):
    """A step overflows, as a flipped bit in it or in an earlier unchecked step can make it do."""

    def __init__(self, step: int) -> None:
        super().__init__(f"the overflow at step {step} must be recomputed")
        self.step = step


class StepLoop:
    def __init__(
        self,
        resources: Resources,
        start: Start,
        plan: Plan,
        *,
        layout: Layout,
        held_state: HeldState,
        retained_state: RetainedTrainingState,
        source: SliceSource,
        executor: StepExecutor,
        saver: Saver,
        send: Send,
        get_save_flags: Callable[[], SaveFlags],
    ) -> None:
        self._resources, self._start, self._plan, self._layout = resources, start, plan, layout
        self._held_state, self._retained_state = held_state, retained_state
        self._executor, executor.hash_entry = executor, self._build_entry
        self._pending_entry: tuple[LedgerEntry, str | None] | None = None  # with its overflow
        self._saver, self._send, self._get_save_flags = saver, send, get_save_flags
        self._pipeline = StepPipeline(
            executor,
            source,
            plan.last_step,
            plan.slice_sizes,
            has_bulk_slices(resources.settings, plan),
        )
        self._reported_byte_count = 0
        self.recent_step_s = 0.0  # a maximum of the steps' durations that decays
        self.step_started_at_s = 0.0

    def close(self) -> None:
        self._pipeline.close()
        self._executor.hash_entry = lambda *_: ""  # a cycle would keep the snapshot of a save

    def request_first_pages(self, prefetcher: PagePrefetcher) -> None:
        """A change shifts the slices. Their pages need no weights, unlike a pilot's choice."""
        entry, step = self._plan.entry, self._plan.step + 1
        if entry and step <= self._plan.last_step:
            positions, checked_positions = self._pipeline.get_assignment(step)
            if positions:
                prefetcher.request_slice(step, entry.data_cursor, positions, is_own=True)
            if checked_positions and self._executor.context.plan.is_recomputed(step):
                prefetcher.request_slice(step, entry.data_cursor, checked_positions, is_own=False)

    def start_first_read(self) -> None:
        if self._plan.entry and self._plan.step < self._plan.last_step:
            self._pipeline.start_first_read(self._plan.step + 1, self._plan.entry.data_cursor)

    def check_weights(self) -> None:
        """With all other workers, repair the compute weights and check the master weights."""
        job, entries = self._plan.job, self._retained_state.entries
        self._held_state.verify_checksums(self._resources.pool)
        digest = self._executor.synchronize_weights(entries[-1].step if entries else 0)
        actual = build_start_entry(job, entries[-1] if entries else None, digest)
        if not entries:
            self._executor.confirm_digest(0, digest)
            if job.model.warm_start_hash not in (None, digest.weights_hash):
                raise MismatchError("the weights of model.warm_start do not match their ledger")
            entries.append(actual)
        elif entries[-1].weights_hash != digest.weights_hash:
            names = [tensor.name for tensor in self._layout.tensors]
            raise MismatchError(describe_mismatch(entries[-1], actual, names))

    def run_steps(self, timer: PhaseTimer) -> None:
        """Save the starting step unless skipped, and train until the generation ends."""
        plan, step = self._plan, self._plan.step
        is_last = step >= plan.last_step
        if plan.last_step > max(step, self._start.last_recorded_step or 0):
            with suppress(OSError), self._resources.watchdog.watch_operation():  # a save reports it
                mark_run_resumed(self._resources.settings.data_directory)
        with timer.measure_phase("save"):
            if plan.first_save != "skipped":
                self._save(is_last)
            if plan.first_save == "blocking":
                self._saver.wait_until_published()
        started_at_s = time.monotonic()
        if not is_last:
            cursor = self._retained_state.entries[-1].data_cursor
            with timer.measure_phase("read"):
                self._pipeline.prepare_first_step(step + 1, cursor)
        end_step = None
        while not is_last:
            step, self.step_started_at_s = step + 1, started_at_s
            overflow, flags = self._run_step(step)
            if step == plan.step + 1:
                timer.end_last_phase("first_step")
                self._send(FirstStepCompleted(self._start.generation, timer.durations_s))
            previous_s, started_at_s = started_at_s, time.monotonic()
            self.recent_step_s = max(
                _STEP_TIME_DECAY * self.recent_step_s, started_at_s - previous_s
            )
            if overflow is None:
                self._retained_state.step_durations_s[step] = round(started_at_s - previous_s, 5)
            is_last = overflow is not None or step == plan.last_step or SaveFlags.HALT in flags
            if end_step is None and is_end_due(flags) and not is_last:
                end_step = step + 1  # which has already run forward
                self._pipeline.set_last_step(end_step)
            is_due = is_save_due(flags) and end_step is None
            if overflow is not None:  # the compute weights keep the step, so they cannot be checked
                self._save(is_last, overflow)
            elif is_last or plan.archives.includes_step(step) or is_due:
                self.check_weights()
                self._save(is_last, check_time_s=time.monotonic() - started_at_s)
            if step == end_step and not is_last:
                failpoints.hit("switch.after_last_step")
                self._executor.wait_for_peers(step)
                if self._start.rank == 0:
                    self._send(GenerationEnded(self._start.generation))
                return

    def _save(self, is_last: bool, overflow: str | None = None, check_time_s: float = 0.0) -> None:
        step = self._retained_state.entries[-1].step
        sent_byte_count = self._executor.remote_sent_byte_count
        self._retained_state.forget_entries(self._saver.published_step)
        # Rank 0 may have joined after the steps of earlier generations, so all ranks report those.
        last_timed_step = step if self._start.rank == 0 else self._plan.step
        durations_s = self._retained_state.select_durations(0, last_timed_step)
        report = Saved(
            generation=self._start.generation,
            step=step,
            state_hashes=b"",
            chain_hash=self._retained_state.entries[-1].chain_hash,
            is_last=is_last,
            overflow=overflow,
            sent_byte_count=sent_byte_count - self._reported_byte_count,
            timings=Timings(durations_s) if durations_s else None,
        )
        self._reported_byte_count = sent_byte_count
        self._saver.start_save(self._held_state, report, check_time_s)
        # Training past an unpublished archive would lose it if the generation ended meanwhile.
        if is_last or self._plan.archives.includes_step(step):
            self._saver.wait_until_published()

    def _build_entry(
        self,
        samples: StepSamples,
        statistics: Int64Array,
        update_counts: Int64Array,
        digest: WeightsDigest,
    ) -> str:
        """Keep the running step's entry, and return its chain hash. A root calls it early."""
        job, previous = self._plan.job, self._retained_state.entries[-1]
        step = previous.step + 1
        summary = summarize_step(job, self._layout, step, statistics, update_counts)
        entry = build_step_entry(job, previous, step, samples, summary, digest)
        self._pending_entry = entry, summary.overflow
        return entry.chain_hash

    def _run_step(self, step: int) -> tuple[str | None, SaveFlags]:
        """Apply step, or leave the state as it was and return why the step overflows."""
        cursor, self._pending_entry = self._retained_state.entries[-1].data_cursor, None
        outcome = self._pipeline.run_step(step, cursor, self._get_save_flags)
        failpoints.hit("step.before_commit")
        if self._pending_entry is None:
            sums = outcome.statistics, outcome.update_counts
            self._build_entry(outcome.samples, *sums, outcome.digest)
        assert self._pending_entry is not None
        entry, overflow = self._pending_entry
        if overflow is not None:
            self._held_state.rollback()
            plan = self._executor.context.plan  # a fraction may have omitted the steps before
            if plan.recompute_fraction < 1 and step not in plan.recomputed_steps:
                raise UnconfirmedOverflowError(step)
            return overflow, SaveFlags(0)
        if outcome.chain_hashes != (entry.chain_hash,) * 2:  # this copy may be the only one later
            raise ChecksumError(f"in step {step}, the workers built different ledger entries")
        self._retained_state.commit_step(entry, self._start.generation)
        self._retained_state.slice_size = len(self._pipeline.positions)
        return None, SaveFlags(outcome.flags)
