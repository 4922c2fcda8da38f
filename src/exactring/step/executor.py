"""One worker's data plane for one generation; docs/internals/ring.md describes the algorithm.

Failpoints, each hit once per segment or hop:

    ring.reduce      before a dense partial sum    ring.sparse    before sending embedding rows
    ring.replicate   on a total from a holder      ring.summary   before passing a summary up
    ring.update      after updating some chunks    ring.result    before passing the result down
    ring.gather      before adding differences     ring.repair    before repairing compute weights
    ring.factors     before packing or unpacking factors
"""

import functools
import itertools
import threading
import time
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.job.layout import Layout
from exactring.kernels.threads import ThreadPool
from exactring.numerics.held_state import HeldState
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.model.forward import ALL_UNITS
from exactring.numerics.model.statistics import DENSE_TOTAL_INDEX, GRADIENT_CHECKSUM_INDEX
from exactring.numerics.sampling.step_samples import StepSamples
from exactring.numerics.slice_trainer import SliceTrainer
from exactring.numerics.weights_hash import WeightsDigest
from exactring.step.collective.dataflow import Dataflow, Graph
from exactring.step.collective.links import Links
from exactring.step.collective.plan import RingPlan
from exactring.step.collective.routes import compute_routes, list_all_peers
from exactring.step.confirmation import Confirmation, SliceMismatchError
from exactring.step.context import (
    PEERS_READY,
    WEIGHTS_UNUSED,
    RingContext,
    StepRecords,
    get_layer_event,
)
from exactring.step.dense.flow import DenseFlow
from exactring.step.factors.tiling import describe_cluster
from exactring.step.holder_checks import HolderChecks
from exactring.step.in_flight import InFlightStep
from exactring.step.pairs import choose_step_tiling
from exactring.step.recomputation import form_check_groups
from exactring.step.reports import SliceReport
from exactring.step.row_checks import RowChecks
from exactring.step.rows.flow import SparseFlow
from exactring.step.rows.requests import RowRequest
from exactring.step.step_checksums import StepChecksums
from exactring.step.summary import (
    Result,
    Review,
    Summary,
    SummaryTree,
    omit_member_values,
    share_member_values,
)
from exactring.step.synchronization import Synchronizer
from exactring.transport.endpoint import Endpoint
from exactring.transport.errors import ChecksumError, RingAborted
from exactring.transport.frames import FrameKey, Kind

# A frame depends only on frames of its own phase or of an earlier one. Other kinds have phase 0.
_PHASES: dict[int, int] = {
    **dict.fromkeys([Kind.DENSE_PARTIAL, Kind.SPARSE_PARTIAL], 1),
    **dict.fromkeys([Kind.DENSE_TOTAL, Kind.SPARSE_TOTAL], 2),
    **dict.fromkeys([Kind.DENSE_DIFFERENCES, Kind.SPARSE_RETURN, Kind.REPAIR], 3),
    Kind.SUMMARY: 5,
    Kind.RESULT: 6,
}
_CHECKSUM_COUNT = len(StepChecksums._fields)
# A step's summary travels beside the frames that deliver the new weights. Their checksums go into
# the next step's summary: wrong weights can harm only that step, which is then discarded
# (journal/summary-tree.md).
_DELIVERY_KINDS = (Kind.DENSE_DIFFERENCES, Kind.SPARSE_RETURN)
_GOODBYE_TIMEOUT_S = 1.0
_NO_VALUES = np.empty(0, np.int64)
_CHECK_ENDED = "check ended"
_FINISH_PRIORITY = (2, 1)  # after the sums of the first wave


class StepOutcome(NamedTuple):
    """The same on every worker, except for the assignment."""

    statistics: Int64Array
    update_counts: Int64Array
    digest: WeightsDigest
    worker_reports: Int64Array  # the table that review_reports gives to all workers
    assignment: Int64Array  # what it gives to this worker alone
    chain_hashes: tuple[str, str]  # what hash_entry gives on the two roots


class StepExecutor:
    """One thread calls the collectives. abort() may come from any thread."""

    def __init__(
        self,
        endpoint: Endpoint,
        plan: RingPlan,
        rank: int,
        layout: Layout,
        weights: ComputeWeights,
        trainer: SliceTrainer,
        held_state: HeldState,
        pool: ThreadPool,
    ) -> None:
        """A holder-only worker never changes weights or runs trainer.

        Nothing changes weights, trainer or held_state before synchronize_weights.
        """
        thread_count = 1 if plan.has_many_links else pool.thread_count
        self._dataflow = dataflow = Dataflow(pool, thread_count, lambda: self._links.interrupt())
        self._links = Links(endpoint, plan, rank, dataflow)
        self.waits = dataflow.waits
        self._tiling = tiling = choose_step_tiling(plan, trainer.job, layout)
        routes = compute_routes(plan, rank, tiling, layout.dense_chunk_count)
        groups = form_check_groups(plan.members, tiling.is_paired)
        parts = weights, trainer, held_state, pool
        self.context = context = RingContext(
            plan, rank, layout, routes, groups, *parts, dataflow, self._links
        )
        self._tree = SummaryTree(context)
        self._confirmation = Confirmation(context, self._tree, self._exchange_summary)
        self._synchronizer = Synchronizer(context, self._tree)
        self._sparse = SparseFlow(context)
        self._row_checks, self._holder_checks = RowChecks(context), HolderChecks(context)
        self._ready_sources, self._ready_targets = _pair_holder_only_workers(plan, rank)
        self.review_reports: Review = share_member_values  # runs on rank 0, on all workers' reports
        # It runs on both roots, on the samples, statistics, update counts and digest of a step.
        self.hash_entry: Callable[[StepSamples, Int64Array, Int64Array, WeightsDigest], str]
        self.hash_entry = lambda *_: ""
        self._previous_records = StepRecords()
        self._peers: tuple[set[int], set[int]] = set(), set()  # as in list_peers
        self._step_graphs: dict[bool, Graph] = {}  # by whether the step is recomputed
        dataflow.payload_limits = {
            **self._synchronizer.payload_limits,
            **{(kind, 1): self._tree.payload_limit for kind in (Kind.SUMMARY, Kind.RESULT)},
        }
        for is_recomputed in {plan.recomputes_any_step, plan.recompute_fraction == 1}:
            self._step_graphs[is_recomputed] = graph = self._build_step_graph(is_recomputed)
            dataflow.payload_limits |= graph.payload_limits
        self._call_lock = threading.Lock()
        self._step: InFlightStep | None = None  # these four are those of exchange_step
        self._next_step: InFlightStep | None = None
        self._get_flags: Callable[[], int] = int
        self._started_at_s = 0.0
        self._updated_step: int | None = None

    @property
    def sent_byte_count(self) -> int:
        """All frame bytes of this generation."""
        return self._links.count_sent_bytes(is_remote_only=False)

    @property
    def remote_sent_byte_count(self) -> int:
        """The part of sent_byte_count that went to other machines."""
        return self._links.count_sent_bytes(is_remote_only=True)

    @property
    def finished_task_count(self) -> int:
        return self._dataflow.finished_task_count

    @property
    def is_waiting_for_peers(self) -> bool:
        return self._dataflow.is_waiting_for_frames

    @property
    def silent_peers(self) -> set[int]:
        """The ranks whose links were silent when the generation ended."""
        return self._links.silent_peers

    def list_missing_frames(self) -> list[tuple[int, int, int]]:
        """Return (collective, phase, sender's rank) of the missing frames of the earliest phase."""
        keys, collective = self._dataflow.list_missing_frames(), self._dataflow.collective
        frames = sorted({(collective, _PHASES.get(key.kind, 0), key.peer) for key in keys})
        return [frame for frame in frames if frame[1] == frames[0][1]]

    def list_peers(self) -> tuple[set[int], set[int]]:
        """Return the ranks that send to this worker, and those to which it sends."""
        repair, chunk_count = self.context.routes.gather, self.context.copied_chunk_count
        partners = self._tree.peers | self._confirmation.tree.peers
        return (
            list_all_peers(repair.incoming, chunk_count) | self._peers[0] | partners,
            list_all_peers(repair.outgoing, chunk_count) | self._peers[1] | partners,
        )

    def list_summed_chunks(self, rank: int) -> Int64Array:
        """Return the dense chunks whose sums rank computes, unless it computes any from factors."""
        routes = compute_routes(self.context.plan, rank, self._tiling, 0)
        is_summed = routes.computes_sums[: self.context.layout.dense_chunk_count]
        return np.flatnonzero(is_summed & (not self._has_factors))

    def connect(self) -> None:
        with self._call_lock:
            self._links.connect(*self.list_peers())
            self._dataflow.raise_error()
            io_thread, context = self._links.find_only_io_thread(), self.context
            is_busy = self._hides_collective or not describe_cluster(context.plan).is_one_host
            if io_thread and context.has_spare_core and is_busy:
                io_thread.writes_large_frames = True
                context.pool.disable_helper_preemption()
                if self._offloads_long_tasks:
                    self._dataflow.offload_long_tasks()
            else:
                self._dataflow.share_sockets(io_thread)

    def synchronize_weights(self, step: int) -> WeightsDigest:
        """Check all compute weights, and return the hash of the committed state. It is a barrier.

        The first call repairs what differs. Later a difference is a ChecksumError.
        """
        with self._call_lock:
            self.context.trainer.keeps_factors = self._has_factors
            return self._synchronizer.synchronize(step)

    def restore_weights(self, step: int) -> None:
        """Discard the pending update, also from the compute weights. It is a barrier."""
        with self._call_lock:
            self._updated_step = None
            self.context.held_state.rollback()
            self._synchronizer.repair(step)

    def fetch_rows(self, step: int, request: RowRequest | None) -> None:
        """Fetch rows outside a step's collective. A holder-only worker has no request."""
        with self._call_lock:
            self._sparse.fetch_rows(step, request, self._tree)

    def exchange_step(
        self, step: InFlightStep, next_step: InFlightStep | None, get_flags: Callable[[], int]
    ) -> StepOutcome:
        """Finish step after its forward pass. The update stays pending in held_state.

        next_step gets its embedding rows, and its units are released as their weights arrive.
        """
        context, next_request = self.context, None
        if context.fetches_rows and next_step and next_step.has_records:
            next_request = next_step.slices.row_request
        backward_pass = (
            [*self._list_backward_tasks(), self._await_check] if context.computes else []
        )
        with self._call_lock:
            self._step, self._next_step, self._get_flags = step, next_step, get_flags
            context.records, self._started_at_s = step.records, time.monotonic()
            self._sparse.start_collective(next_request)
            graph = self._step_graphs[context.plan.is_recomputed(step.number)]
            self._dataflow.run(step.number, graph, backward_pass)
            self._previous_records = step.records
            return self._verify_outcome(step.number)

    def confirm_digest(self, step: int, digest: WeightsDigest) -> None:
        """Raise ChecksumError unless second holders get the digest of synchronize_weights."""
        with self._call_lock:
            self._confirmation.verify_digest(step, digest, self._confirmation.compute_digest(step))

    def wait_for_peers(self, step: int) -> None:
        """Call it between a last step and close, which drops the frames that are still queued."""
        self.gather_values(step, np.empty(0, np.int64))

    def gather_values(self, step: int, values: Int64Array) -> Int64Array:
        """Return the values of all workers, one row per rank. It is a barrier."""
        with self._call_lock:
            return self._gather_values(step, values)

    def is_update_complete(self, step: int) -> bool:
        return self._updated_step == step

    def abort(self) -> None:
        self._dataflow.fail(RingAborted(f"generation {self.context.plan.generation} was aborted"))

    def close(self) -> None:
        """Wait for a running call to end, and release sockets and threads."""
        # A peer may still wait for the last result, unless the generation ended in a failure.
        wait_s = 0.0 if self._dataflow.has_failed else _GOODBYE_TIMEOUT_S
        self.abort()
        with self._call_lock:
            self._links.close(self._dataflow.finished_collective, wait_s)

    def _gather_values(self, step: int, values: Int64Array) -> Int64Array:
        return self._exchange_summary(Summary(_NO_VALUES, values, None), step).member_values

    def _exchange_summary(self, summary: Summary, step: int | None = None) -> Result:
        graph = Graph()
        self._tree.add_tasks(graph, lambda: summary, shares_chunk_values=False)
        self._dataflow.run(self._dataflow.step if step is None else step, graph)
        return self._tree.take_result()

    def _build_step_graph(self, is_recomputed: bool) -> Graph:
        context, graph = self.context, Graph(_DELIVERY_KINDS)
        keys = [FrameKey(Kind.READY, 0, peer) for peer in self._ready_sources]
        graph.add_task(self._announce_readiness, keys)
        dense = DenseFlow(context, self._tiling, is_recomputed)
        (sources, targets), self._has_factors = dense.add_tasks(graph), dense.has_factors
        self._peers[0].update(sources, self._ready_sources, self._sparse.sources)
        self._peers[1].update(targets, self._ready_targets, self._sparse.targets)
        if not is_recomputed:
            self._peers[0].update(self._row_checks.sources)
            self._peers[1].update(self._row_checks.targets)
            self._row_checks.add_tasks(graph, itertools.chain(*dense.applying_tasks.values()))
        self._hides_collective = bool(dense.stop_units)
        self._offloads_long_tasks = dense.offloads_long_tasks
        predecessors = self._sparse.add_tasks(graph, updates=True, is_recomputed=is_recomputed)
        if context.computes:
            inputs = [get_layer_event(0)]
            predecessors.append(graph.add_task(self._finish_slice, inputs, _FINISH_PRIORITY))
        self._tree.add_summary_barrier(graph, self._summarize_step)
        if context.computes:
            graph.add_task(self._finish_check, [_CHECK_ENDED])
        if is_recomputed:
            self._confirmation.tree.add_summary_barrier(graph, self._summarize_check)
        for wave, stop_unit in enumerate(dense.stop_units if context.computes else ()):
            run = functools.partial(self._release_units, stop_unit)
            predecessors += dense.applying_tasks[wave]
            predecessors = [graph.add_task(run, (), predecessors=predecessors)]
        # The next backward pass overwrites what any of this step's tasks may read.
        graph.add_barrier(functools.partial(self._release_units, ALL_UNITS))
        self._tree.add_round_trip(
            graph,
            False,
            lambda reports: self.review_reports(reports),
            lambda sums, digest: self._hash_entry(sums[_CHECKSUM_COUNT:], digest),
        )
        if is_recomputed:
            self._confirmation.tree.add_round_trip(
                graph, False, omit_member_values, self._hash_entry
            )
        return graph

    def _hash_entry(self, sums: Int64Array, digest: WeightsDigest) -> str:
        assert self._step is not None
        statistics, update_counts = self._confirmation.split_terms(sums)
        return self.hash_entry(self._step.slices.own.samples, statistics[0], update_counts, digest)

    def _release_units(self, stop_unit: int, _: list[Any]) -> None:
        if self._next_step:
            self._next_step.release_units(stop_unit)

    def _finish_slice(self, _: list[Any]) -> None:
        """Take what the next forward pass overwrites."""
        assert self._step is not None
        self._step.statistics = self._step.slices.own.get_statistics()
        if self._tiling.is_paired:
            self._step.checked_statistics = self._step.statistics

    def _await_check(self) -> None:
        if self._step and self._step.check:
            self._dataflow.signal_when_done(_CHECK_ENDED, self._step.check)
        else:
            self._dataflow.signal(_CHECK_ENDED)

    def _finish_check(self, _: list[Any]) -> None:
        if self._step and self._step.check:
            self._step.check.result()
        if self.context.plan.is_recomputed(self._dataflow.step):  # otherwise the row check does
            self.context.weights.verify_vector_checksum()
        self._dataflow.signal(WEIGHTS_UNUSED)

    def _announce_readiness(self, _: list[Any]) -> None:
        for peer in self._ready_targets:
            self.context.send(FrameKey(Kind.READY, 0, peer), np.empty(0, np.uint8))
        self._dataflow.signal(PEERS_READY)

    def _list_backward_tasks(self) -> list[Callable[[], None]]:
        """Finished layers are announced together, so that priorities alone order their tasks."""
        layer_count = self.context.layout.layer_count
        lowest_layer = self.context.trainer.lowest_finished_layer
        edges = [layer_count, *range(lowest_layer, -1, -1)]
        return [
            functools.partial(self._run_backward, range(start, stop))
            for stop, start in itertools.pairwise(edges)
        ]

    def _run_backward(self, layer_indices: range) -> None:
        start_s = time.perf_counter()
        self.context.trainer.run_layers(layer_indices.start)
        self.context.records.busy_seconds.append(time.perf_counter() - start_s)
        if layer_indices.start == 0 and not self.context.plan.is_recomputed(self._dataflow.step):
            self._row_checks.send_rows()
        for index in layer_indices:
            self._dataflow.signal(get_layer_event(index))

    def _create_report(self) -> SliceReport:
        step = self._step
        assert step is not None
        step.slices.own.verify_checksums()
        if self._hides_collective:  # its tasks then delay the slice only by slowing it down
            busy_time_s = sum(step.records.busy_seconds)
        else:
            busy_time_s = time.monotonic() - self._started_at_s - self._dataflow.idle_seconds
        busy_time_s += step.forward_time_s * (2 if step.check else 1)  # a check is about as long
        busy_time_us = max(0, int(busy_time_s * 1e6))
        return SliceReport(*step.slices.own.summarize_reads(), busy_time_us, self._get_flags())

    def _summarize_step(self) -> Summary:
        context, records, previous = self.context, self.context.records, self._previous_records
        assert self._step is not None
        self._updated_step = self._step.number
        terms = self._confirmation.build_terms(self._step.statistics, is_confirming=False)
        statistics = self._confirmation.split_terms(terms)[0][0]  # zero unless it reports them
        checksums = StepChecksums(
            sum(records.gradient_checksums),
            sum(records.reported_total_checksums),
            sum(records.replica_total_checksums),
            sum(previous.reported_difference_checksums),
            sum(previous.applied_difference_checksums),
            sum(previous.delivered_row_checksums),
            sum(records.factor_checksums),
            sum(records.applied_gradient_checksums) - int(statistics[GRADIENT_CHECKSUM_INDEX]),
            sum(records.dense_totals) - int(statistics[DENSE_TOTAL_INDEX]),
            self._row_checks.mismatch_count,
            self._holder_checks.compute_checksum(),
        )
        return Summary(
            np.concatenate([checksums.encode(), terms]),
            self._create_report().encode(),
            np.zeros(context.layout.chunk_count, np.int64),
        )

    def _summarize_check(self) -> Summary:
        assert self._step is not None
        terms = self._confirmation.build_terms(self._step.checked_statistics, is_confirming=True)
        return self._confirmation.build_summary(terms)

    def _verify_outcome(self, step: int) -> StepOutcome:
        result, is_recomputed = self._tree.take_result(), self.context.plan.is_recomputed(step)
        checksums = StepChecksums._make(result.sums[:_CHECKSUM_COUNT].tolist())
        totals = confirmed_totals = self._confirmation.split_terms(result.sums[_CHECKSUM_COUNT:])
        confirmed = self._confirmation.tree.take_result() if is_recomputed else result
        if is_recomputed:
            confirmed_totals = self._confirmation.split_terms(confirmed.sums)
            if checksums.dense_totals or not np.array_equal(totals[0], confirmed_totals[0]):
                raise SliceMismatchError(f"in step {step}, two computations of a slice differ")
        self._verify_checksums(step, checksums)
        self._confirmation.verify_digest(step, result.digest, confirmed.digest)
        if not np.array_equal(totals[1], confirmed_totals[1]):
            raise ChecksumError(f"in step {step}, second holders got other counts of their bounds")
        return StepOutcome(
            totals[0][0],
            totals[1],
            result.digest,
            result.member_values,
            result.own_values,
            (result.chain_hash, confirmed.chain_hash),
        )

    def _verify_checksums(self, step: int, checksums: StepChecksums) -> None:
        checksums.verify_transfers(step, self.context.plan)
        if count := checksums.row_mismatch_count:
            raise ChecksumError(f"in step {step}, {count} recomputed rows differ")
        if checksums.holder_difference:
            raise self._holder_checks.find_cause(step, self._gather_values)


def _pair_holder_only_workers(plan: RingPlan, rank: int) -> tuple[list[int], list[int]]:
    """Return the ranks from which and to which rank gets a READY frame in each step.

    Without pairs, every total depends on every computing worker. With these frames it depends on
    the others too, so no holder applies a step before all workers have entered it.
    """
    computing = [index for index, member in enumerate(plan.members) if member.computes]
    holder_only = [index for index, member in enumerate(plan.members) if not member.computes]
    pairs = [
        (source, computing[index % len(computing)]) for index, source in enumerate(holder_only)
    ]
    return [s for s, t in pairs if t == rank], [t for s, t in pairs if s == rank]
