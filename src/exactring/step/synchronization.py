"""Checks every worker's compute weights against the holders' state, and repairs them."""

import functools
from collections.abc import Callable
from typing import Any

import numpy as np

from exactring.job.arrays import Bytes, Int64Array
from exactring.numerics.weights_hash import WeightsDigest
from exactring.step.codec.checksums import checksum_bytes, checksum_chunks
from exactring.step.collective.dataflow import Graph
from exactring.step.collective.routes import Mask, list_peers
from exactring.step.context import RingContext, cut_segments
from exactring.step.summary import Result, Summary, SummaryTree
from exactring.system import failpoints
from exactring.transport.errors import ChecksumError, MalformedFrame
from exactring.transport.frames import FrameKey, Kind
from exactring.transport.link_io import URGENT

_SEGMENT_BYTES = 1 << 20
_CHUNKS_PER_TASK = 8
_PAGE_BYTES_PER_TASK = 4 << 20
_NO_VALUES = np.empty(0, np.int64)


class Synchronizer:
    def __init__(self, context: RingContext, tree: SummaryTree) -> None:
        self._context, self._tree = context, tree
        layout = context.layout
        byte_counts = layout.chunk_compute_byte_counts[: context.copied_chunk_count]
        self._segments = cut_segments(context.routes, byte_counts, _SEGMENT_BYTES)
        self.payload_limits: dict[tuple[int, int], int] = {
            (Kind.REPAIR, segment.item): _SEGMENT_BYTES for segment in self._segments
        }
        self._own_checksums = np.zeros(context.copied_chunk_count, np.int64)
        self._state_checksums = np.zeros(layout.chunk_count, np.int64)
        self._computes = np.array([member.computes for member in context.plan.members])
        self._is_synchronized = False

    def synchronize(self, step: int) -> WeightsDigest:
        if self._is_synchronized:
            return self._verify_weights(step)
        # A repair would hide a flipped bit that the steps in memory have read.
        context = self._context
        context.weights.verify_table_checksum(context.computes and not context.fetches_rows)
        return self.repair(step)

    def repair(self, step: int) -> WeightsDigest:
        """Make all compute weights those of the committed state."""
        result, is_stale = self._compare_checksums(step)
        if is_stale.any():
            self._repair_weights(step, is_stale, result.chunk_values)
        self._is_synchronized = True
        return result.digest

    def _verify_weights(self, step: int) -> WeightsDigest:
        """Check during a generation, when a repair would hide that gradients were wrong.

        Reading a dense chunk back takes a transposition, so the workers compare their dense pages
        as they are, and each reads only its share of the dense chunks.
        """
        context, graph = self._context, Graph()
        dense_count, copy_count = context.layout.dense_chunk_count, int(self._computes.sum())
        share = np.arange(self._computes[: context.rank].sum(), dense_count, copy_count)
        own_chunks = np.append(share, np.arange(dense_count, context.copied_chunk_count))
        self._add_inspections(graph, own_chunks)
        pages, page_checksums = context.weights.dense_pages, []

        def inspect_pages(start: int, _: list[Any]) -> None:
            page_checksums.append(
                checksum_bytes(pages[start : start + _PAGE_BYTES_PER_TASK], start)
            )

        if context.computes and copy_count > 1:
            for start in range(0, len(pages), _PAGE_BYTES_PER_TASK):
                graph.add_task(functools.partial(inspect_pages, start), ())

        def summarize() -> Summary:
            expected = self._state_checksums.copy()
            expected[dense_count:] *= copy_count
            balance = np.append(self._own_checksums, -expected).sum(keepdims=True)
            checksum = np.array(page_checksums, np.uint64).sum(keepdims=True).view(np.int64)
            return Summary(balance, checksum, self._state_checksums)

        def list_deviating_ranks(checksums: Int64Array) -> tuple[Int64Array, Int64Array]:
            values, counts = np.unique(checksums[self._computes], return_counts=True)
            deviates = self._computes & (checksums[:, 0] != values[counts.argmax()])
            return np.argwhere(deviates), checksums[:, :0]

        self._tree.add_tasks(
            graph, summarize, shares_chunk_values=False, review=list_deviating_ranks
        )
        context.dataflow.run(step, graph)
        result = self._tree.take_result()
        if result.sums[0] or len(result.member_values):
            ranks = np.flatnonzero(self._compare_checksums(step)[1]).tolist()
            ranks = ranks or result.member_values[:, 0].tolist()
            raise ChecksumError(
                f"after step {step}, the compute weights of ranks {ranks} differ from the holders' "
                "state",
                ranks if 2 * len(ranks) < copy_count else (),  # otherwise a holder may be wrong
            )
        return result.digest

    def _run_collective(self, step: int, graph: Graph, summarize: Callable[[], Summary]) -> Result:
        self._tree.add_tasks(graph, summarize, shares_chunk_values=True)
        self._context.dataflow.run(step, graph)
        return self._tree.take_result()

    def _add_inspections(self, graph: Graph, own_chunks: Int64Array) -> None:
        """Add the tasks that checksum the reported state, and own_chunks of the compute weights."""
        context = self._context
        self._own_checksums.fill(0)
        _add_chunk_tasks(graph, self._inspect_state, context.reported_chunks)
        if context.computes:
            _add_chunk_tasks(graph, self._inspect_weights, own_chunks)

    def _compare_checksums(self, step: int) -> tuple[Result, Mask]:
        """Return the state's checksums and digest, and for each rank whether its weights differ."""
        context, graph = self._context, Graph()
        self._add_inspections(graph, np.arange(context.copied_chunk_count))
        # A repair gives all workers the same weights, so a second holder must get the checksums.
        confirmed = context.confirmed_chunks[context.confirmed_chunks < context.copied_chunk_count]
        confirmed_checksums = np.zeros_like(self._state_checksums)

        def confirm_state(chunk_indices: Int64Array, _: list[Any]) -> None:
            confirmed_checksums[chunk_indices] = self._checksum_state(chunk_indices)

        _add_chunk_tasks(graph, confirm_state, confirmed)

        def summarize() -> Summary:
            sums = confirmed_checksums.sum(keepdims=True)
            return Summary(sums, self._own_checksums.sum(keepdims=True), self._state_checksums)

        result = self._run_collective(step, graph, summarize)
        if result.sums[0] != result.chunk_values.sum():
            raise ChecksumError(f"after step {step}, second holders got other compute weights")
        return result, self._computes & (result.member_values[:, 0] != result.chunk_values.sum())

    def _compute_checksums(self, chunk_indices: Int64Array, compute_bytes: Bytes) -> Int64Array:
        return checksum_chunks(
            compute_bytes, chunk_indices, self._context.layout.chunk_compute_byte_counts
        )

    def _checksum_state(self, chunk_indices: Int64Array) -> Int64Array:
        compute_bytes = self._context.held_state.get_compute_bytes(chunk_indices)
        return self._compute_checksums(chunk_indices, compute_bytes)

    def _inspect_state(self, chunk_indices: Int64Array, _: list[Any]) -> None:
        copied = chunk_indices[chunk_indices < self._context.copied_chunk_count]
        self._state_checksums[copied] = self._checksum_state(copied)
        self._context.hash_chunks(chunk_indices)

    def _inspect_weights(self, chunk_indices: Int64Array, _: list[Any]) -> None:
        compute_bytes = self._context.weights.get_chunks(chunk_indices)
        self._own_checksums[chunk_indices] = self._compute_checksums(chunk_indices, compute_bytes)

    def _repair_weights(self, step: int, is_stale: Mask, checksums: Int64Array) -> None:
        """Send the chunks that anybody lacks along the gather routes, to stale workers only."""
        is_wrong = (self._own_checksums != checksums) & is_stale[self._context.rank]
        summary = Summary(is_wrong.astype(np.int64), _NO_VALUES, None)
        counts = self._run_collective(step, Graph(), lambda: summary).sums
        graph = Graph()
        for item, chunk_indices in self._segments:
            needed_chunks = chunk_indices[counts[chunk_indices] > 0]
            if len(needed_chunks):
                self._add_repair_task(
                    graph, item, needed_chunks, is_stale, checksums[needed_chunks]
                )
        self._run_collective(step, graph, lambda: Summary(_NO_VALUES, _NO_VALUES, None))

    def _add_repair_task(
        self,
        graph: Graph,
        item: int,
        chunk_indices: Int64Array,
        is_stale: Mask,
        checksums: Int64Array,
    ) -> None:
        context, gather = self._context, self._context.routes.gather
        first_chunk, is_own_stale = int(chunk_indices[0]), bool(is_stale[context.rank])
        targets = [peer for peer in list_peers(gather.outgoing, first_chunk) if is_stale[peer]]
        sources = list_peers(gather.incoming, first_chunk) if is_own_stale else []

        def repair_chunks(inputs: list[Bytes]) -> None:
            failpoints.hit("ring.repair")
            compute_bytes = inputs[0] if inputs else self._read_chunks(chunk_indices)
            if len(compute_bytes) != context.layout.chunk_compute_byte_counts[chunk_indices].sum():
                raise MalformedFrame(f"{len(compute_bytes)} bytes are not chunks {chunk_indices}")
            if not np.array_equal(self._compute_checksums(chunk_indices, compute_bytes), checksums):
                raise ChecksumError(f"chunks {chunk_indices} differ from their owners' state")
            for peer in targets:
                context.send(FrameKey(Kind.REPAIR, item, peer), compute_bytes, URGENT + 1)
            if is_own_stale:
                context.weights.set_chunks(chunk_indices, compute_bytes)

        if is_own_stale or targets:
            graph.add_task(repair_chunks, [FrameKey(Kind.REPAIR, item, peer) for peer in sources])

    def _read_chunks(self, chunk_indices: Int64Array) -> Bytes:
        if self._context.routes.is_holder[chunk_indices[0]]:
            return self._context.held_state.get_compute_bytes(chunk_indices)
        return self._context.weights.get_chunks(chunk_indices)


def _add_chunk_tasks(
    graph: Graph, run: Callable[[Int64Array, list[Any]], None], chunk_indices: Int64Array
) -> None:
    for start in range(0, len(chunk_indices), _CHUNKS_PER_TASK):
        graph.add_task(functools.partial(run, chunk_indices[start : start + _CHUNKS_PER_TASK]), ())
