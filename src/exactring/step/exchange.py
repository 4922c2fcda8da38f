"""One worker's data plane for one generation; docs/ring.md describes the algorithm.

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

from exactring.collective.dataflow import Dataflow, Graph
from exactring.collective.links import Links
from exactring.collective.plan import RingPlan
from exactring.collective.routes import compute_routes, list_all_peers
from exactring.collective.topology import NO_TILE
from exactring.job.arrays import Bytes, Int64Array
from exactring.job.layout import Layout
from exactring.kernels.random import MASK_64
from exactring.kernels.threads import ThreadPool
from exactring.numerics.held_state import HeldState
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.model.keep_probability import estimate_backward_share
from exactring.numerics.model.statistics import DENSE_TOTAL_INDEX, get_statistic_count
from exactring.numerics.slice_trainer import SliceTrainer
from exactring.numerics.weights_hash import WeightsDigest
from exactring.step.context import PEERS_READY, RingContext, StepRecords, get_layer_event
from exactring.step.dense_flow import DenseFlow
from exactring.step.row_requests import RowRequest
from exactring.step.sparse_flow import SparseFlow
from exactring.step.summary import Review, Summary, SummaryTree, share_member_values
from exactring.step.synchronization import Synchronizer
from exactring.step.tiling import choose_plan_tiling
from exactring.transport.endpoint import Endpoint
from exactring.transport.errors import ChecksumError, RingAborted
from exactring.transport.frames import FrameKey, Header, Kind

_BULK_KINDS = {Kind.DENSE_PARTIAL, Kind.DENSE_TOTAL, Kind.DENSE_DIFFERENCES, Kind.REPAIR}
# A frame depends only on frames of its own phase or of an earlier one. Other kinds have phase 0.
_PHASES: dict[int, int] = {
    **dict.fromkeys([Kind.DENSE_PARTIAL, Kind.SPARSE_PARTIAL], 1),
    **dict.fromkeys([Kind.DENSE_TOTAL, Kind.SPARSE_TOTAL], 2),
    **dict.fromkeys([Kind.DENSE_DIFFERENCES, Kind.SPARSE_RETURN, Kind.REPAIR], 3),
    Kind.SUMMARY: 5,
    Kind.RESULT: 6,
}
_CHECKSUM_COUNT = 8
# With more computing workers than this, a step's summary travels beside the frames that deliver the
# new weights. Their checksums then go into the next step's summary: wrong weights can harm only
# that step, which is discarded (journal/summary-tree.md).
_MAX_SERIAL_SUMMARY_WORKER_COUNT = 4
_DELIVERY_KINDS = (Kind.DENSE_DIFFERENCES, Kind.SPARSE_RETURN)
_GOODBYE_TIMEOUT_S = 1.0


class StepOutcome(NamedTuple):
    """The same on every worker, except for the assignment."""

    statistics: Int64Array
    update_counts: Int64Array
    digest: WeightsDigest
    worker_reports: Int64Array  # what Ring.review_reports shares; by default one row per rank
    assignment: Int64Array  # what it gives to this worker alone


class Ring:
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
        """A holder-only worker never changes weights or runs trainer."""
        thread_count = 1 if plan.has_many_links else pool.thread_count
        self._dataflow = dataflow = Dataflow(pool, thread_count, lambda: self._links.interrupt())
        self._links = Links(endpoint, plan, rank, dataflow)
        self.waits = dataflow.waits
        row_count = int(trainer.job.global_batch_size * estimate_backward_share(trainer.job))
        self._tiling = tiling = choose_plan_tiling(plan, layout, row_count)
        trainer.keeps_factors = bool((tiling.positions != NO_TILE).any())
        routes = compute_routes(plan, rank, tiling, layout.dense_chunk_count)
        self._context = context = RingContext(
            plan, rank, layout, routes, weights, trainer, held_state, pool, dataflow, self._send
        )
        self._tree = SummaryTree(context)
        self._synchronizer = Synchronizer(context, self._tree)
        self._sparse = SparseFlow(context)
        self._ready_sources, self._ready_targets = _pair_holder_only_workers(plan, rank)
        self.review_reports: Review = share_member_values  # runs on rank 0, on all workers' reports
        computing_count = sum(member.computes for member in plan.members)
        self._overlaps_summary = computing_count > _MAX_SERIAL_SUMMARY_WORKER_COUNT
        self._previous_deliveries: tuple[list[int], ...] = ([], [], [])
        self._step_graph = self._build_step_graph()
        dataflow.payload_limits = {
            **self._step_graph.payload_limits,
            **self._synchronizer.payload_limits,
        }
        self._call_lock = threading.Lock()
        self._create_report: Callable[[], Int64Array] = lambda: np.empty(0, np.int64)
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
    def fetches_rows(self) -> bool:
        """Then each slice's embedding rows must be requested first (step/row_requests.py)."""
        return self._context.fetches_rows

    @property
    def busy_seconds(self) -> float:
        """The time in the backward and gradient kernels in the current or last step."""
        return sum(self._context.records.busy_seconds)

    @property
    def idle_seconds(self) -> float:
        """The time that the current or last collective has waited for other workers."""
        return self._dataflow.idle_seconds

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
        repair, chunk_count = self._context.routes.gather, self._context.copied_chunk_count
        sources = list_all_peers(repair.incoming, chunk_count) | self._dense_sources
        targets = list_all_peers(repair.outgoing, chunk_count) | self._dense_targets
        partners = self._tree.peers
        return (
            {*sources, *partners, *self._ready_sources, *self._sparse.sources},
            {*targets, *partners, *self._ready_targets, *self._sparse.targets},
        )

    def connect(self) -> None:
        with self._call_lock:
            self._links.connect(*self.list_peers())
            self._dataflow.raise_error()
            self._dataflow.share_sockets(self._links.find_only_io_thread())

    def synchronize_weights(self, step: int) -> WeightsDigest:
        """Check all compute weights, and return the hash of the committed state. It is a barrier.

        The first call repairs what differs. Later a difference is a ChecksumError.
        """
        with self._call_lock:
            return self._synchronizer.synchronize(step)

    def fetch_rows(self, step: int, request: RowRequest | None) -> None:
        """Fetch rows outside a step's collective. A holder-only worker has no request."""
        with self._call_lock:
            self._sparse.fetch_rows(step, request, self._tree)

    def run_step(
        self,
        step: int,
        create_report: Callable[[], Int64Array],
        start_next: Callable[[], None] | None = None,
        next_request: RowRequest | None = None,
    ) -> StepOutcome:
        """Finish the step after trainer.start_slice. The update stays pending in held_state.

        create_report is called once, on any thread, when this worker has updated. After that, and
        while the other workers finish, this thread calls start_next, which may use the trainer.
        next_request has the embedding rows of this worker's next slice, if fetches_rows.
        """
        context = self._context
        backward_pass = self._list_backward_tasks() if context.computes else []
        with self._call_lock:
            context.records, self._create_report = StepRecords(), create_report
            self._sparse.start_collective(next_request)
            self._dataflow.run(step, self._step_graph, backward_pass, start_next)
        self._previous_deliveries = self._list_delivery_checksums()
        result = self._tree.take_result()
        statistics_stop = _CHECKSUM_COUNT + get_statistic_count(context.layout)
        self._verify_checksums(step, result.sums[:_CHECKSUM_COUNT].tolist())
        update_counts = result.sums[statistics_stop:].reshape(-1, 2)
        statistics = result.sums[_CHECKSUM_COUNT:statistics_stop]
        return StepOutcome(
            statistics, update_counts, result.digest, result.member_values, result.own_values
        )

    def wait_for_peers(self, step: int) -> None:
        """Call it between a last step and close, which drops the frames that are still queued."""
        if self._overlaps_summary:  # otherwise the step's result says that all have arrived
            self.gather_values(step, np.empty(0, np.int64))

    def gather_values(self, step: int, values: Int64Array) -> Int64Array:
        """Return the values of all workers, one row per rank. It is a barrier."""
        graph, summary = Graph(), Summary(np.empty(0, np.int64), values, None)
        self._tree.add_tasks(graph, lambda: summary, shares_chunk_values=False)
        with self._call_lock:
            self._dataflow.run(step, graph)
        return self._tree.take_result().member_values

    def is_update_complete(self, step: int) -> bool:
        return self._updated_step == step

    def abort(self) -> None:
        self._dataflow.fail(RingAborted(f"generation {self._context.plan.generation} was aborted"))

    def close(self) -> None:
        """Wait for a running call to end, and release sockets and threads."""
        # A peer may still wait for the last result, unless the generation ended in a failure.
        wait_s = 0.0 if self._dataflow.has_failed else _GOODBYE_TIMEOUT_S
        self.abort()
        with self._call_lock:
            self._links.close(self._dataflow.finished_collective, wait_s)

    def _build_step_graph(self) -> Graph:
        context, graph = self._context, Graph(_DELIVERY_KINDS if self._overlaps_summary else ())
        keys = [FrameKey(Kind.READY, 0, peer) for peer in self._ready_sources]
        graph.add_task(self._announce_readiness, keys)
        self._dense_sources, self._dense_targets = DenseFlow(context, self._tiling).add_tasks(graph)
        self._sparse.add_tasks(graph, updates=True)
        self._tree.add_summary_barrier(graph, self._summarize_step)
        if self._overlaps_summary:
            graph.add_barrier(lambda _: None)  # the next forward pass waits for it
        self._tree.add_round_trip(graph, False, lambda reports: self.review_reports(reports))
        return graph

    def _send(self, key: FrameKey, payload: Bytes) -> None:
        header = Header(self._dataflow.step, self._dataflow.collective, key, len(payload))
        self._links.send(header, payload, is_urgent=key.kind not in _BULK_KINDS)

    def _announce_readiness(self, _: list[Any]) -> None:
        for peer in self._ready_targets:
            self._send(FrameKey(Kind.READY, 0, peer), np.empty(0, np.uint8))
        self._dataflow.signal(PEERS_READY)

    def _list_backward_tasks(self) -> list[Callable[[], None]]:
        """Finished layers are announced together, so that priorities alone order their tasks."""
        layer_count = self._context.layout.layer_count
        lowest_layer = self._context.trainer.lowest_finished_layer
        edges = [layer_count, *range(lowest_layer, -1, -1)]
        return [
            functools.partial(self._run_backward, range(start, stop))
            for stop, start in itertools.pairwise(edges)
        ]

    def _run_backward(self, layer_indices: range) -> None:
        start_s = time.perf_counter()
        self._context.trainer.run_layers(layer_indices.start)
        self._context.records.busy_seconds.append(time.perf_counter() - start_s)
        for index in layer_indices:
            self._dataflow.signal(get_layer_event(index))

    def _list_delivery_checksums(self) -> tuple[list[int], ...]:
        records = self._context.records
        return (
            records.reported_difference_checksums,
            records.applied_difference_checksums,
            self._sparse.delivery_checksums,
        )

    def _summarize_step(self) -> Summary:
        context, records = self._context, self._context.records
        self._updated_step = self._dataflow.step
        if context.computes:
            statistics = context.trainer.get_statistics()
        else:
            statistics = np.zeros(get_statistic_count(context.layout), np.int64)
        checksums = (
            records.gradient_checksums,
            records.reported_total_checksums,
            records.replica_total_checksums,
            *(
                self._previous_deliveries
                if self._overlaps_summary
                else self._list_delivery_checksums()
            ),
            records.factor_checksums,
            [*records.dense_totals, -int(statistics[DENSE_TOTAL_INDEX])],
        )
        sums = [
            np.array([sum(values) & MASK_64 for values in checksums], np.uint64).view(np.int64),
            statistics,
            context.held_state.get_pending_counts(context.reported_chunks).ravel(),
        ]
        return Summary(
            np.concatenate(sums),
            self._create_report(),
            np.zeros(context.layout.chunk_count, np.int64),
        )

    def _verify_checksums(self, step: int, checksums: list[int]) -> None:
        gradients, totals, replica_totals, differences, applied, rows, factors, tiles = checksums
        plan = self._context.plan
        applier_count = sum(member.computes for member in plan.members)
        for name, actual, expected in (
            ("exchanged factors", factors, 0),
            ("dense gradients against their factors", tiles, 0),
            ("owners' totals", totals, gradients),
            ("replicas' totals", replica_totals, gradients * (plan.holders.shape[1] - 1)),
            ("applied differences", applied, differences * applier_count),
            ("delivered embedding rows", rows, 0),
        ):
            if (actual - expected) & MASK_64:
                raise ChecksumError(
                    f"in step {step}, the checksum of the {name} is {actual & MASK_64:#x}, "
                    f"expected {expected & MASK_64:#x}"
                )


def _pair_holder_only_workers(plan: RingPlan, rank: int) -> tuple[list[int], list[int]]:
    """Return the ranks from which and to which rank gets a READY frame in each step.

    Every total depends on every computing worker. With these frames it depends on the others too,
    so no holder applies a step before all workers have entered it.
    """
    computing = [index for index, member in enumerate(plan.members) if member.computes]
    holder_only = [index for index, member in enumerate(plan.members) if not member.computes]
    pairs = [
        (source, computing[index % len(computing)]) for index, source in enumerate(holder_only)
    ]
    return [s for s, t in pairs if t == rank], [t for s, t in pairs if s == rank]
