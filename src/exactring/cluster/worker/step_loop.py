"""One worker's steps and saves within a generation."""

import functools
import time
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from exactring import failpoints
from exactring.cluster.protocol import GenerationEnded, Plan, Ready, Saved, Start, Timings
from exactring.cluster.worker.engine import Engine
from exactring.cluster.worker.recomputation import Recomputation, is_recomputed_step
from exactring.cluster.worker.resources import Resources, Send
from exactring.cluster.worker.retained_state import RetainedTrainingState
from exactring.cluster.worker.saving import Saver, Vote, combine_votes, is_save_due
from exactring.cluster.worker.slice_pass import SlicePass, SliceQueue
from exactring.errors import MismatchError
from exactring.job.arrays import Int64Array
from exactring.job.layout import Layout
from exactring.ledger.comparison import describe_mismatch
from exactring.ledger.entry import LedgerEntry, link_entry
from exactring.numerics.held_state import HeldState
from exactring.numerics.step_summary import summarize_step
from exactring.step.exchange import Ring, StepOutcome
from exactring.step.work_split import WorkSplit
from exactring.transport.errors import ChecksumError

# The columns of a step's worker_reports.
_SAMPLE_COUNT, _INDEX_DIGEST, _COMPUTE_TIME_US, _BUSY_TIME_US, _VOTE = range(5)
# A forward pass that runs ahead hides the summaries' round trip, but delays the commit. For long
# passes the gain is nothing (journal/direct-exchange.md).
_MAX_RUN_AHEAD_COMPUTE_TIME_US = 100_000
_STEP_TIME_DECAY = 0.75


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
        engine: Engine,
        ring: Ring,
        saver: Saver,
        send: Send,
        cast_vote: Callable[[], Vote],
    ) -> None:
        self._resources, self._start, self._plan, self._layout = resources, start, plan, layout
        self._held_state, self._retained_state = held_state, retained_state
        self._engine, self._ring = engine, ring
        self._saver, self._send, self._cast_vote = saver, send, cast_vote
        thread_counts = [member.thread_count * member.computes for member in plan.members]
        self._split = WorkSplit(np.array(thread_counts, np.int64), plan.job.global_batch_size)
        self._split.restore_shares(np.array(plan.slice_sizes, np.int64))
        self._step_durations_s: list[float] = []
        self._reported_byte_count = 0
        self.recent_step_s = 0.0  # a maximum of the steps' durations that decays
        # Either all computing workers begin the next step before this one has ended, or none:
        # they must cut its batch by the same split.
        self._computes = thread_counts[start.rank] > 0
        self._is_only_trainer = self._runs_ahead = np.count_nonzero(thread_counts) == 1
        positions = range(*self._split.list_slices()[start.rank])
        self._slices = SliceQueue(engine, resources, layout, positions, ring.fetches_rows)
        ring.review_reports = self._review_reports

    def check_weights(self) -> None:
        """With all other workers, repair the compute weights and check the master weights."""
        job, entries = self._plan.job, self._retained_state.entries
        digest = self._ring.synchronize_weights(entries[-1].step if entries else 0)
        self._held_state.trees.verify_checksums()
        actual = LedgerEntry(
            step=0, weights_hash=digest.weights_hash, tensor_hashes=digest.tensor_hashes
        )
        actual = link_entry(job, None, actual)
        if not entries:
            if job.model.warm_start_hash not in (None, digest.weights_hash):
                raise MismatchError("the weights of model.warm_start do not match their ledger")
            entries.append(actual)
        elif entries[-1].weights_hash != digest.weights_hash:
            actual = replace(
                entries[-1], weights_hash=actual.weights_hash, tensor_hashes=actual.tensor_hashes
            )
            names = [tensor.name for tensor in self._layout.tensors]
            raise MismatchError(describe_mismatch(entries[-1], actual, names))

    def run_steps(self) -> None:
        """Save the starting step unless skipped, and train until the generation ends."""
        plan, step = self._plan, self._plan.step
        is_last = step >= plan.last_step
        if plan.first_save != "skipped":
            self._save(is_last)
        if plan.first_save == "blocking":
            self._saver.wait_until_published()
        started_at_s = time.monotonic()
        while not is_last:
            step += 1
            overflow, votes = self._run_step(step)
            if step == plan.step + 1 and self._start.rank == 0:
                self._send(Ready(self._start.generation))
            previous_s, started_at_s = started_at_s, time.monotonic()
            self.recent_step_s = max(
                _STEP_TIME_DECAY * self.recent_step_s, started_at_s - previous_s
            )
            self._step_durations_s += [] if overflow else [round(started_at_s - previous_s, 5)]
            is_last = overflow is not None or step == plan.last_step or Vote.HALT in votes
            if overflow is not None:  # the compute weights keep the step, so they cannot be checked
                self._save(is_last, overflow)
            elif Vote.END in votes and not (is_last or plan.archives.includes_step(step)):
                self._ring.wait_for_peers(step)
                if self._start.rank == 0:
                    self._send(GenerationEnded(self._start.generation))
                return
            elif is_last or plan.archives.includes_step(step) or is_save_due(votes):
                self.check_weights()
                self._save(is_last, check_time_s=time.monotonic() - started_at_s)

    def _save(self, is_last: bool, overflow: str | None = None, check_time_s: float = 0.0) -> None:
        step = self._retained_state.entries[-1].step
        sent_byte_count = self._ring.remote_sent_byte_count
        timings = Timings(self._step_durations_s)
        report = Saved(
            generation=self._start.generation,
            step=step,
            state_hashes=b"",
            chain_hash=self._retained_state.entries[-1].chain_hash,
            is_last=is_last,
            overflow=overflow,
            sent_byte_count=sent_byte_count - self._reported_byte_count,
            timings=timings if self._start.rank == 0 else None,
        )
        self._step_durations_s, self._reported_byte_count = [], sent_byte_count
        self._retained_state.forget_entries(self._saver.published_step)
        self._saver.start_save(self._held_state, report, check_time_s)
        # Training past an unpublished archive would lose it if the generation ended meanwhile.
        if is_last or self._plan.archives.includes_step(step):
            self._saver.wait_until_published()

    def _run_step(self, step: int) -> tuple[str | None, Vote]:
        """Apply step, or leave the state as it was and return why the step overflows."""
        job, previous = self._plan.job, self._retained_state.entries[-1]
        slice_pass = self._slices.get_slice(step, previous.data_cursor)
        if is_recomputed_step(self._plan, step):
            read_slice = functools.partial(
                self._slices.read_other_slice, step, previous.data_cursor
            )
            recomputation = Recomputation(
                self._plan, self._start.rank, self._ring, step, read_slice
            )
            recomputation.run_checked_slice(slice_pass)
        elif self._ring.fetches_rows and step == self._plan.step + 1:
            self._ring.fetch_rows(step, slice_pass.row_request)
        if not slice_pass.is_started:
            slice_pass.start_slice()
        samples, outcome = slice_pass.samples, self._exchange_step(step, slice_pass)
        self._slices.forget_slice(step)
        failpoints.hit("step.before_commit")
        [combined_report] = outcome.worker_reports.view(np.uint64).tolist()
        processed = combined_report[_SAMPLE_COUNT], combined_report[_INDEX_DIGEST]
        if processed != (samples.sample_count, samples.index_digest):
            raise ChecksumError("the processed samples are not the scheduled ones")
        summary = summarize_step(job, self._layout, step, outcome.statistics, outcome.update_counts)
        if summary.overflow is not None:
            self._held_state.rollback()
            return summary.overflow, Vote(0)
        entry = LedgerEntry(
            step=step,
            weights_hash=outcome.digest.weights_hash,
            samples_hash=samples.samples_hash,
            sample_count=samples.sample_count,
            data_cursor=samples.next_cursor,
            loss=summary.loss,
            bound_counts=summary.bound_counts,
            tensor_hashes=outcome.digest.tensor_hashes,
            backward_count=summary.backward_count,
            backward_digest=summary.backward_digest,
        )
        self._retained_state.commit_step(link_entry(job, previous, entry), self._start.generation)
        self._slices.positions = range(*outcome.assignment.tolist())
        self._retained_state.slice_size = len(self._slices.positions)
        is_short = combined_report[_COMPUTE_TIME_US] < _MAX_RUN_AHEAD_COMPUTE_TIME_US
        self._runs_ahead = self._is_only_trainer or is_short
        return None, Vote(combined_report[_VOTE])

    def _review_reports(self, reports: Int64Array) -> tuple[Int64Array, Int64Array]:
        """On rank 0, return all workers' reports combined into one row, and their next slices."""
        self._split.record_times(*reports.T[[_SAMPLE_COUNT, _BUSY_TIME_US]])
        combined_report = reports.sum(axis=0)  # the digests wrap modulo 2**64
        combined_report[_COMPUTE_TIME_US] = reports[:, _COMPUTE_TIME_US].max()
        combined_report[_VOTE] = combine_votes(reports[:, _VOTE])
        return combined_report[None], self._split.list_slices()

    def _exchange_step(self, step: int, slice_pass: SlicePass) -> StepOutcome:
        started_at_s = time.monotonic()

        def create_report() -> Int64Array:
            slice_pass.verify_checksums()
            times_s = (
                self._ring.busy_seconds,
                time.monotonic() - started_at_s - self._ring.idle_seconds,
            )
            times_us = [max(0, int((slice_pass.forward_time_s + t) * 1e6)) for t in times_s]
            report = [*slice_pass.summarize_reads(), *times_us, self._cast_vote()]
            return np.array(report, np.uint64).view(np.int64)

        def get_next_slice() -> SlicePass:
            return self._slices.get_slice(step + 1, slice_pass.samples.next_cursor)

        if not self._computes or step == self._plan.last_step:
            return self._ring.run_step(step, create_report)
        next_request = None
        if self._ring.fetches_rows:  # the request leaves with this step's first frames
            next_slice = get_next_slice()
            next_request = next_slice.row_request
            if step + 2 <= self._plan.last_step:
                self._slices.prefetch_slice(step + 2, next_slice.samples.next_cursor)
        elif self._runs_ahead:
            self._slices.prefetch_slice(step + 1, slice_pass.samples.next_cursor)
        starts_next = self._runs_ahead and not is_recomputed_step(self._plan, step + 1)
        start_next = (lambda: get_next_slice().start_slice()) if starts_next else None
        return self._ring.run_step(step, create_report, start_next, next_request)
