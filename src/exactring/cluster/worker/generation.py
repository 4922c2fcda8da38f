"""A worker's part in one generation: connect, load, train, and say why it ended."""

import logging
import os
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial

import numpy as np

from exactring.cluster.protocol import (
    STALL_DELAY_S,
    FailureCause,
    GenerationFailed,
    Plan,
    RunningGeneration,
    Start,
    decode_plan,
)
from exactring.cluster.worker.cancellation import Cancellation, CancelledError
from exactring.cluster.worker.checked_records import CheckedRecords
from exactring.cluster.worker.engine import Engine, get_dataset
from exactring.cluster.worker.executor_setup import (
    StandbyExecutor,
    build_ring_plan,
    create_executor,
)
from exactring.cluster.worker.leader.reporter import Reporter
from exactring.cluster.worker.pages.page_exchange import Peers
from exactring.cluster.worker.pages.page_prefetch import PagePrefetcher
from exactring.cluster.worker.phase_timer import PhaseTimer
from exactring.cluster.worker.resources import Resources, Send
from exactring.cluster.worker.state.loading import (
    ChunkLoader,
    ChunksUnavailableError,
    OriginUnavailableError,
)
from exactring.cluster.worker.state.prefetch import Prefetch
from exactring.cluster.worker.state.retained_state import RetainedTrainingState
from exactring.cluster.worker.state.saving import SaveFlags, Saver
from exactring.cluster.worker.step_loop import StepLoop, UnconfirmedOverflowError
from exactring.errors import CorruptionError, ExactringError, MismatchError, OverflowRefusal
from exactring.job.hashes import hash_job
from exactring.job.layout import Layout
from exactring.object_store.transient_errors import is_transient_error
from exactring.step.collective.plan import RingPlan
from exactring.step.executor import StepExecutor
from exactring.step.pipeline import SliceSource
from exactring.storage.commit_record import Failure
from exactring.system import failpoints
from exactring.system.background import start_daemon_call
from exactring.transport.endpoint import Endpoint
from exactring.transport.errors import ChecksumError, LinkError, RingAborted, RingError
from exactring.transport.relays import RELAY_TABLE

_MAX_REPORTED_SILENT_RANKS = 16
# Only a bug raises these, or a flipped bit in the layout or the engine, which must be rebuilt.
_BUG_ERRORS = ArithmeticError, AssertionError, AttributeError, LookupError, TypeError, ValueError

_logger = logging.getLogger(__name__)


class WorkerGeneration:
    def __init__(
        self, resources: Resources, start: Start, send: Send, prefetch: Prefetch | None
    ) -> None:
        """prefetch has the chunks that this worker copied during the previous generation."""
        self._resources, self._start, self._reporter = resources, start, Reporter(send)
        self.number = start.generation
        self.plan = decode_plan(start.plan)
        self.cancellation = Cancellation()
        # If so, its peers serve pages already, and their caches are filled.
        self._continues_training = start.memory_action != "discard" or prefetch is not None
        self._prefetch = prefetch or Prefetch(resources, self.plan.failure_timeout_s)
        self.cancellation.add_callback(self._prefetch.close)
        self.saver = Saver(
            resources, self._reporter.send, self.cancellation, self.plan.save_interval_s
        )
        self.saver.verifies_shared_memory = start.rank == 0
        self._last_round: Future[None] | None = None  # of the prefetch
        self._first_entry_step = self.plan.step  # of its ledger, when it began
        self.extra_flags = SaveFlags(0)
        self.has_ended = False
        self.standby: StandbyExecutor | None = None  # of plan.attempt; set before run
        self.executor: StepExecutor | None = None  # while it exists
        self.step_loop: StepLoop | None = None

    @property
    def has_trained(self) -> bool:
        """This worker has finished a step, in this generation or in the one that it continues."""
        loop = self.step_loop
        return self._start.memory_action != "discard" or bool(loop and loop.recent_step_s)

    @property
    def is_stalled(self) -> bool:
        """It has ended, or its step has taken much longer than the recent ones."""
        if (loop := self.step_loop) is None:
            return self.has_ended
        return time.monotonic() > loop.step_started_at_s + 2 * loop.recent_step_s + STALL_DELAY_S

    def describe(self) -> RunningGeneration | None:
        """Return what a new leader needs to take this generation over, if it can."""
        report = self.saver.report
        requests_end = bool(self.extra_flags & (SaveFlags.HALT | SaveFlags.END))
        is_ending = self.has_ended or self.cancellation.is_cancelled or requests_end
        has_stepped = (loop := self.step_loop) is not None and loop.recent_step_s > 0
        needs_no_save = self.plan.first_save == "skipped" and has_stepped
        if is_ending or not (needs_no_save or self.saver.published_started_at_s):
            return None
        plan = b"" if self._start.rank else self._start.plan
        save_step = report.step if report else self.plan.step
        return RunningGeneration(self.number, save_step, plan, self._first_entry_step)

    def follow_leader(self, published_step: int, send: Send) -> None:
        self._reporter.redirect(send)
        self.saver.adopt_published_step(published_step)

    def run(
        self,
        endpoint: Endpoint,
        retained_state: RetainedTrainingState,
        get_engine: Callable[[Plan, Layout], Engine],
    ) -> None:
        try:
            try:
                self.cancellation.raise_if_cancelled()
                self._run_training(endpoint, retained_state, get_engine)
            finally:
                self._prefetch.close()
                if self._last_round:  # it writes to the state
                    self._last_round.exception()
        except CancelledError:
            pass
        except UnconfirmedOverflowError as error:
            failure = Failure(OverflowRefusal.exit_code, str(error))
            self._reporter.send(
                GenerationFailed(self.number, "overflow", failure, overflow_step=error.step)
            )
        except Exception as error:
            is_bug = isinstance(error, _BUG_ERRORS) and not isinstance(error, OSError)
            if isinstance(error, ChecksumError | CorruptionError) or is_bug:
                retained_state.drop_state()  # also if no leader receives the report
            self._report_failure(error)
        finally:
            if self.standby:
                self.standby.close()
            self.executor = self.step_loop = None
            self.has_ended = True

    def _run_training(
        self,
        endpoint: Endpoint,
        retained_state: RetainedTrainingState,
        get_engine: Callable[[Plan, Layout], Engine],
    ) -> None:
        resources, start, plan = self._resources, self._start, self.plan
        if hash_job(plan.job) != plan.job_hash:
            raise CorruptionError(f"the job of the plan does not have the hash {plan.job_hash}")
        timer = PhaseTimer(self.number)
        ring_plan = build_ring_plan(plan)
        self._install_detours()
        with timer.measure_phase("delete_saves"), resources.watchdog.watch_operation():
            resources.history.begin_generation(
                (plan.run_id, start.generation),
                plan.step,
                start.retention,
                start.last_recorded_step,
            )
        chunks = np.flatnonzero((ring_plan.holders == start.rank).any(axis=1)).tolist()
        with timer.measure_phase("reserve_chunks"):
            layout, held_state = retained_state.begin_generation(start, plan, chunks)
        if retained_state.entries:
            self._first_entry_step = retained_state.entries[0].step
        loader, loaded_chunks = (
            ChunkLoader(resources, start, plan, self.cancellation),
            retained_state.loaded_chunks,
        )
        load_prefetched = partial(
            loader.load_prefetched_chunks, held_state, loaded_chunks, self._prefetch
        )
        if self._prefetch.list_streams():  # after a loss, the executor and links are not prepared
            self._last_round = start_daemon_call(load_prefetched, "last-round")
        with timer.measure_phase("open_data"):
            engine = get_engine(plan, layout)
            if isinstance(engine.source, PagePrefetcher):
                peers = Peers(plan.members, start.rank, resources.tls, self.cancellation)
                # Moving shards would slow the first steps, and a lost machine may return.
                refill_delay_s = plan.failure_timeout_s if self._continues_training else 0.0
                engine.source.begin_generation(peers, refill_delay_s)
        with timer.measure_phase("create_executor"):
            connected_executor = self.standby.take_executor() if self.standby else None
            self.executor = executor = connected_executor or create_executor(
                endpoint, ring_plan, start.rank, engine, (layout, held_state)
            )
        self.cancellation.add_callback(executor.abort)
        source = self._choose_source(engine, executor.context.plan)
        self.step_loop = loop = StepLoop(
            resources,
            start,
            plan,
            layout=layout,
            held_state=held_state,
            retained_state=retained_state,
            source=source,
            executor=executor,
            saver=self.saver,
            send=self._reporter.send,
            get_save_flags=lambda: self.saver.get_save_flags() | self.extra_flags,
        )
        try:
            failpoints.hit("recovery.connect")
            if self._continues_training and source is engine:
                if isinstance(engine.source, PagePrefetcher):
                    loop.request_first_pages(engine.source)
                if self.has_trained:
                    loop.start_first_read()
            # Each dial and each fetch has its own timeout.
            with timer.measure_phase("connect"), resources.watchdog.declare_wait("peers"):
                if connected_executor is None:
                    executor.connect()
                elif executor.context.held_state is not held_state:
                    raise RingAborted(f"the state was dropped after attempt {plan.attempt} began")
            with timer.measure_phase("load"), resources.watchdog.declare_wait("peers"):
                if self._last_round:
                    self._last_round.result()
                self._prefetch.close()
                loader.load_chunks(layout, held_state, loaded_chunks)
            with timer.measure_phase("check"):
                loop.check_weights()
            with timer.measure_phase("release_chunks"):
                retained_state.release_chunks(chunks)
            loop.run_steps(timer)
        finally:
            with timer.measure_phase("close"):
                executor.close()
                loop.close()
            entries = retained_state.entries
            if entries and executor.is_update_complete(entries[-1].step + 1):
                retained_state.pending_generation = self.number

    def _choose_source(self, engine: Engine, ring_plan: RingPlan) -> SliceSource:
        rank = self._start.rank
        if not ring_plan.members[rank].checks_only:
            return engine
        addresses = [(m.host, m.port) for m in self.plan.members if m.computes]
        dataset = get_dataset(self._resources.settings, self.plan)
        return CheckedRecords(engine, dataset, addresses[rank % len(addresses)], self.cancellation)

    def _install_detours(self) -> None:
        members, rank = self.plan.members, self._start.rank
        own_machine, relays, targets = members[rank].machine, {}, []
        for detour in self.plan.detours:
            relay = members[detour.relay_rank]
            for member in (m for m in members if m.machine in detour.machines):
                if detour.relay_rank == rank:
                    targets.append((member.host, member.port))
                elif own_machine in detour.machines and member.machine != own_machine:
                    relays[member.host, member.port] = relay.host, relay.port
        RELAY_TABLE.set_routes(relays, targets)

    def _report_failure(self, error: Exception) -> None:
        cause: FailureCause
        peer_rank = None
        suspect_ranks: tuple[int, ...] = ()
        match error:
            case LinkError():
                cause = "silent_link" if error.is_silent else "link"
                peer_rank = error.peer_rank
            case RingAborted():
                cause = "link"
            case ChunksUnavailableError():
                cause = "fetch"
            case OriginUnavailableError():
                cause = "origin"
            case MismatchError():
                cause = "state"
            case ChecksumError():
                cause, suspect_ranks = "check", error.suspect_ranks
            case CorruptionError():
                cause, suspect_ranks = "check", (self._start.rank,)
            case RingError() | ExactringError():
                cause = "error"
            case _:
                cause = "machine"
        is_expected = isinstance(error, ExactringError)
        if cause in ("error", "machine") and not is_expected:
            _logger.exception("generation %d failed", self.number)
        elif cause == "check":
            _logger.warning("an integrity check failed in generation %d: %s", self.number, error)
        else:
            _logger.debug("generation %d ended: %s", self.number, error)
        exit_code = error.exit_code if isinstance(error, ExactringError) else 1
        if cause == "error" and is_expected and is_transient_error(error):
            exit_code = os.EX_TEMPFAIL
        failure = Failure(exit_code, str(error) if is_expected else repr(error))
        silent_ranks = sorted(self.executor.silent_peers if self.executor else ())
        self._reporter.send(
            GenerationFailed(
                self.number,
                cause,
                failure,
                peer_rank,
                tuple(silent_ranks[:_MAX_REPORTED_SILENT_RANKS]),
                suspect_ranks,
            )
        )
