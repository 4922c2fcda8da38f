"""The tasks that reduce and apply a step's embedding gradients, and deliver the next step's rows.

Sums travel up the levels of routes.py to their owners, and the new rows travel back down.
A link carries one frame in each direction, whatever the number of rows.
"""

import functools
import struct
from collections.abc import Callable, Hashable, Iterable
from typing import Any, NamedTuple, TypeVar

import numpy as np

from exactring.errors import CorruptionError
from exactring.job.arrays import Bytes, SparseRows
from exactring.kernels.random import MASK_64
from exactring.numerics.model.gradients.embedding_gradients import NO_ROWS
from exactring.step.collective.dataflow import Graph
from exactring.step.context import (
    PEERS_READY,
    WEIGHTS_UNUSED,
    RingContext,
    StepRecords,
    get_layer_event,
)
from exactring.step.rows import requests as row_requests
from exactring.step.rows.codec import RowCodec
from exactring.step.rows.requests import RowRequest
from exactring.step.rows.routes import Mask, RowDelivery, compute_sparse_routes
from exactring.step.summary import Summary, SummaryTree
from exactring.system import failpoints
from exactring.transport.errors import ChecksumError, LinkError, MalformedFrame
from exactring.transport.frames import FrameKey, Kind

_FORWARD_PRIORITY, _UPDATE_PRIORITY, _LAST_PRIORITY = (0,), (1,), (3,)
_SUMS_SIZE = struct.Struct("<Q")

Value = TypeVar("Value")


class _Event(NamedTuple):
    """A task of this flow has finished with a level; the owner is the level after the last."""

    name: str
    level_index: int


class _Partial(NamedTuple):
    """What travels up. A request's value is the number of workers that need its row."""

    sums: SparseRows
    requests: SparseRows


class SparseFlow:
    def __init__(self, context: RingContext) -> None:
        self._context, layout = context, context.layout
        self._first_chunk, self._delivery = layout.dense_chunk_count, context.row_delivery
        self._routes = routes = compute_sparse_routes(
            context.plan, context.rank, self._first_chunk, self._delivery
        )
        self._levels = routes.levels
        confirmed = context.confirmed_chunks
        self._confirmed_chunks = confirmed[confirmed >= self._first_chunk]
        self.sources = routes.list_level_peers().union(routes.replica_sources)
        self.targets = routes.list_level_peers().union(routes.replica_targets)
        self._fetches = context.fetches_rows
        # A slice and its check read what one owner has sent, so a replica states its checksum.
        is_checked = context.plan.recomputes_any_step
        self._confirms_rows = is_checked and self._fetches
        self._confirms_differences = is_checked and self._delivery is RowDelivery.DIFFERENCES
        self._codec, self._request_codec = RowCodec(layout), RowCodec(layout, has_counts=True)
        self._stored_request = self._request = row_requests.create_empty_request(layout)
        self._stored_checksum = 0
        self._table_writes: list[Callable[[], None]] = []  # they wait for WEIGHTS_UNUSED
        # By level, and there by peer; this worker's own share is under its rank.
        self._requests_up: list[dict[int, SparseRows]] = [{} for _ in self._levels]
        self._requests_down: list[dict[int, SparseRows]] = [{} for _ in self._levels]
        self._summed_chunks: Mask | None = None  # the share of one machine of a pair
        if (groups := context.check_groups).is_paired and context.computes:
            ranks = groups.list_ranks(groups.indices[context.rank])
            self._summed_chunks = np.resize(ranks, len(routes.owned_chunks)) == context.rank
        self._copy_count = sum(member.computes for member in context.plan.members)

    def start_collective(self, request: RowRequest | None) -> None:
        """Set the rows to fetch in the next collective, which replace those in the weights."""
        assert request is None or self._fetches, f"a request with delivery = {self._delivery}"
        self._request = request or row_requests.create_empty_request(self._context.layout)

    def fetch_rows(self, step: int, request: RowRequest | None, tree: SummaryTree) -> None:
        """Run a collective that only fetches request, from the committed state."""

        def summarize() -> Summary:
            checksums = np.array(
                [sum(self._context.records.delivered_row_checksums) & MASK_64], np.uint64
            )
            return Summary(checksums.view(np.int64), NO_ROWS.values, None)

        graph, self._context.records = Graph(), StepRecords()
        self.start_collective(request)
        self.add_tasks(graph, updates=False)
        tree.add_tasks(graph, summarize, shares_chunk_values=False)
        self._context.dataflow.run(step, graph)
        if tree.take_result().sums[0]:
            raise ChecksumError(f"the embedding rows fetched for step {step} are not those served")

    def add_tasks(self, graph: Graph, updates: bool, is_recomputed: bool = False) -> list[int]:
        """Add a step's tasks or, without updates, only those that fetch rows.

        Return the indices of the tasks after which this worker's tables are current.
        """
        context, routes, storing_tasks = self._context, self._routes, []
        first_task, uses_replicas = len(graph.tasks), updates or self._confirms_rows
        if self._levels or routes.owned_chunks.any():
            has_gradients = updates and context.computes
            inputs = [get_layer_event(0), PEERS_READY] if has_gradients else []
            graph.add_task(
                functools.partial(self._start_sums, has_gradients), inputs, _FORWARD_PRIORITY
            )
            for index in range(len(self._levels)):
                storing_tasks.append(self._add_level_tasks(graph, index))
            summed = _Event("summed", len(self._levels))
            if uses_replicas and routes.replica_targets:
                targets = _group_by_mask(routes.replica_targets)
                run = functools.partial(self._send_totals, targets)
                graph.add_task(run, [summed], _FORWARD_PRIORITY)
            run = functools.partial(self._finish_owned_rows, updates)
            storing_tasks.append(graph.add_task(run, [summed], _UPDATE_PRIORITY))
            if updates and routes.owned_chunks.any():
                graph.add_task(self._hash_owned_chunks, [_Event("updated", 0)], _LAST_PRIORITY)
        for peer, mask in routes.replica_sources.items() if uses_replicas else ():
            graph.add_task(
                functools.partial(self._receive_totals, peer, mask, updates),
                [FrameKey(Kind.SPARSE_TOTAL, 0, peer)],
                _UPDATE_PRIORITY,
                self._compute_partial_limit(mask),
            )
        if is_recomputed and len(self._confirmed_chunks):
            graph.add_barrier(self._hash_confirmed_chunks, awaits_late=False, start=first_task)
        inputs = [WEIGHTS_UNUSED] if updates and context.computes else []
        return [graph.add_task(self._write_tables, inputs, (), 0, storing_tasks, is_late=updates)]

    def _add_level_tasks(self, graph: Graph, index: int) -> int:
        """Return the index of the level's last task."""
        level = self._levels[index]
        inputs: list[Hashable] = [_Event("kept", index)]
        inputs += [FrameKey(Kind.SPARSE_PARTIAL, 0, peer) for peer in level.sources]
        limit = self._compute_partial_limit(level.kept_chunks)
        graph.add_task(functools.partial(self._add_sums, index), inputs, _FORWARD_PRIORITY, limit)

        inputs = [_Event("returned", index + 1)]
        inputs += [FrameKey(Kind.SPARSE_RETURN, 0, peer) for peer in level.targets]
        limit = max(map(self._codec.compute_payload_limit, level.targets.values()), default=0)
        run = self._merge_fetched_rows if self._fetches else self._merge_broadcast_rows
        task = graph.add_task(functools.partial(run, index), inputs, _FORWARD_PRIORITY, limit)
        if self._fetches or not level.targets:
            return task
        inputs = [_Event("received", index)]
        return graph.add_task(self._apply_broadcast_rows, inputs, _UPDATE_PRIORITY, 0, [task])

    def _compute_partial_limit(self, mask: Mask) -> int:
        codecs = self._codec, self._request_codec
        return _SUMS_SIZE.size + sum(codec.compute_payload_limit(mask) for codec in codecs)

    def _send(self, kind: Kind, peers: Iterable[int], payload: Bytes) -> None:
        for peer in peers:
            failpoints.hit("ring.sparse")
            self._context.send(FrameKey(kind, 0, peer), payload)

    # Up the levels.

    def _start_sums(self, has_gradients: bool, _: list[Any]) -> None:
        context, sums, requests = self._context, NO_ROWS, NO_ROWS
        if has_gradients:
            sums = context.trainer.get_embedding_gradients()
            if self._fetches:
                if self._checksum_stored_rows() != self._stored_checksum:
                    raise CorruptionError("the fetched embedding rows changed before their use")
                sums = row_requests.restore_row_numbers(context.layout, self._stored_request, sums)
            if self._summed_chunks is not None:
                sums = self._codec.select(sums, self._summed_chunks)
        if self._fetches:
            requests = SparseRows(self._request.rows, np.ones_like(self._request.rows))
        context.records.gradient_checksums.append(self._codec.compute_checksum(sums))
        self._pass_up(0, _Partial(sums, requests))
        if has_gradients:  # the trainer's checksum covers them until the one above takes over
            context.trainer.verify_embedding_gradients()

    def _checksum_stored_rows(self) -> int:
        layout, weights = self._context.layout, self._context.weights
        return row_requests.checksum_stored_rows(layout, weights, self._stored_request)

    def _pass_up(self, index: int, partial: _Partial) -> None:
        """Send what other parts own at level index, and keep the rest."""
        context = self._context
        if index == len(self._levels):
            context.dataflow.signal(_Event("summed", index), partial)
            return
        level, requests = self._levels[index], self._requests_up[index]
        for peer, mask in level.targets.items():
            selected = self._select_partial(partial, mask)
            self._send(Kind.SPARSE_PARTIAL, [peer], self._encode_partial(selected))
            requests[peer] = selected.requests
        kept = self._select_partial(partial, level.kept_chunks)
        context.dataflow.signal(_Event("kept", index), kept)

    def _add_sums(self, index: int, inputs: list[Any]) -> None:
        level, partials = self._levels[index], {self._context.rank: inputs[0]}
        for peer, payload in zip(level.sources, inputs[1:], strict=True):
            partials[peer] = _decode_from(peer, self._decode_partial, payload, level.kept_chunks)
        self._requests_down[index] = {peer: part.requests for peer, part in partials.items()}
        sums, requests = (list(parts) for parts in zip(*partials.values(), strict=True))
        self._pass_up(index + 1, _Partial(self._codec.add(sums), self._request_codec.add(requests)))

    def _select_partial(self, partial: _Partial, mask: Mask) -> _Partial:
        return _Partial(
            self._codec.select(partial.sums, mask),
            self._request_codec.select(partial.requests, mask),
        )

    def _encode_partial(self, partial: _Partial) -> Bytes:
        sums = self._codec.encode(partial.sums)
        if not self._fetches:
            return sums
        requests = self._request_codec.encode(partial.requests)
        parts = _SUMS_SIZE.pack(len(sums)), sums.data, requests.data
        return np.frombuffer(bytearray().join(parts), np.uint8)

    def _decode_partial(self, payload: Bytes, mask: Mask) -> _Partial:
        if not self._fetches:
            return _Partial(self._codec.decode(payload, mask, False), NO_ROWS)
        if len(payload) < _SUMS_SIZE.size:
            raise MalformedFrame(f"a payload of {len(payload)} bytes has no size of its sums")
        stop = _SUMS_SIZE.size + min(_SUMS_SIZE.unpack_from(payload.data)[0], len(payload))
        return _Partial(
            self._codec.decode(payload[_SUMS_SIZE.size : stop], mask, False),
            self._request_codec.decode(payload[stop:], mask, False),
        )

    # At the holders.

    def _send_totals(self, targets: list[tuple[Mask, list[int]]], inputs: list[_Partial]) -> None:
        for mask, peers in targets:
            if self._confirms_rows:
                payload = self._encode_partial(self._select_partial(inputs[0], mask))
            else:
                payload = self._codec.encode(self._codec.select(inputs[0].sums, mask))
            self._send(Kind.SPARSE_TOTAL, peers, payload)

    def _receive_totals(self, peer: int, mask: Mask, updates: bool, inputs: list[Bytes]) -> None:
        if self._confirms_rows:
            totals, requests = _decode_from(peer, self._decode_partial, inputs[0], mask)
        else:
            totals = _decode_from(peer, self._codec.decode, inputs[0], mask, False)
        if updates:
            self._apply_totals(totals, is_owner=False)
        if self._confirms_rows:
            self._confirm_rows(requests)

    def _confirm_rows(self, requests: SparseRows) -> None:
        requests = self._request_codec.select(requests, self._routes.confirmed_chunks)
        if len(requests.rows):
            self._record_served_rows(self._read_rows(requests), requests)

    def _read_rows(self, requests: SparseRows) -> SparseRows:
        context, rows = self._context, requests.rows
        state = context.held_state.describe_arrays(context.dataflow.step)
        return SparseRows(rows, row_requests.read_compute_rows(context.layout, state, rows))

    def _record_served_rows(self, rows: SparseRows, requests: SparseRows) -> None:
        checksum = self._codec.compute_checksum(rows, requests.values)
        self._context.records.delivered_row_checksums.append(checksum)

    def _finish_owned_rows(self, updates: bool, inputs: list[_Partial]) -> None:
        context, (totals, requests), level_count = self._context, inputs[0], len(self._levels)
        if self._delivery is RowDelivery.TOTALS:
            self._broadcast_rows(level_count, totals)
        differences = self._apply_totals(totals, is_owner=True) if updates else NO_ROWS
        if self._delivery is RowDelivery.DIFFERENCES:
            self._broadcast_rows(level_count, differences)
        elif self._fetches:
            self._answer_requests(level_count, rows := self._read_rows(requests))
            if self._confirms_rows:
                self._confirm_rows(requests)
            else:
                self._record_served_rows(rows, requests)
        context.dataflow.signal(_Event("updated", 0))

    def _apply_totals(self, totals: SparseRows, is_owner: bool) -> SparseRows:
        """Update the held rows. Return their differences, if anybody copies the tables."""
        context, records = self._context, self._context.records
        checksums = (
            records.reported_total_checksums if is_owner else records.replica_total_checksums
        )
        checksums.append(checksum := self._codec.compute_checksum(totals))
        if is_owner:
            records.applied_gradient_checksums.append(checksum)
        for mask in self._routes.missing_replicas if is_owner else ():
            missing_totals = self._codec.select(totals, mask)
            records.replica_total_checksums.append(self._codec.compute_checksum(missing_totals))
        uses_differences = context.computes and self._delivery is RowDelivery.TOTALS
        uses_differences |= is_owner and not self._fetches
        differences = context.held_state.apply_sparse(
            context.dataflow.step,
            totals,
            uses_differences or self._confirms_differences,
            context.pool.get_thread_state_address(),
        )
        failpoints.hit("ring.update")
        if differences is None:
            return NO_ROWS
        differences = self._codec.drop_zero_rows(differences)
        if uses_differences:
            self._add_differences(differences)
        stated = differences if is_owner else NO_ROWS
        if self._confirms_differences:
            stated = self._codec.select(differences, self._routes.confirmed_chunks)
        checksum = self._codec.compute_checksum(stated)
        records.delivered_row_checksums.append(checksum * self._copy_count)
        return differences

    def _add_differences(self, differences: SparseRows) -> None:
        if self._context.computes:
            self._table_writes.append(functools.partial(self._write_differences, differences))

    def _write_differences(self, differences: SparseRows) -> None:
        context = self._context
        context.weights.add_embedding_differences(differences)
        context.records.delivered_row_checksums.append(-self._codec.compute_checksum(differences))

    def _write_fetched_rows(self, rows: SparseRows) -> None:
        context = self._context
        row_requests.store_fetched_rows(context.layout, context.weights, self._request, rows.values)
        self._stored_request = self._request
        self._stored_checksum = self._checksum_stored_rows()
        context.records.delivered_row_checksums.append(-self._codec.compute_checksum(rows))

    def _write_tables(self, _: list[Any]) -> None:
        while self._table_writes:
            self._table_writes.pop()()

    def _hash_owned_chunks(self, _: list[Any]) -> None:
        self._context.hash_chunks(np.flatnonzero(self._routes.owned_chunks) + self._first_chunk)

    def _hash_confirmed_chunks(self, _: list[Any]) -> None:
        self._context.hash_chunks(self._confirmed_chunks, is_confirming=True)

    # Down the levels.

    def _answer_requests(self, index: int, rows: SparseRows) -> None:
        """rows has all that this worker requested at level index. Serve the level before."""
        context = self._context
        if index == 0:
            self._table_writes.append(functools.partial(self._write_fetched_rows, rows))
            return
        requests = self._requests_down[index - 1]
        for peer in self._levels[index - 1].sources:
            values = self._codec.look_up(rows, requests[peer].rows).values
            self._send(Kind.SPARSE_RETURN, [peer], values)
        kept = self._codec.look_up(rows, requests[context.rank].rows)
        context.dataflow.signal(_Event("returned", index), kept)

    def _merge_fetched_rows(self, index: int, inputs: list[Any]) -> None:
        parts = inputs[:1]
        for peer, values in zip(self._levels[index].targets, inputs[1:], strict=True):
            rows = self._requests_up[index][peer].rows
            if len(values) != self._codec.count_values(rows):
                raise LinkError(peer, f"{len(values)} bytes are not the {len(rows)} requested rows")
            parts.append(SparseRows(rows, values))
        self._answer_requests(index, self._codec.add(parts))

    def _broadcast_rows(self, index: int, rows: SparseRows) -> None:
        """rows has all of this worker's part at the level before index. Send it to the others."""
        if index == 0:
            return
        if sources := self._levels[index - 1].sources:
            self._send(Kind.SPARSE_RETURN, sources, self._codec.encode(rows))
        self._context.dataflow.signal(_Event("returned", index), rows)

    def _merge_broadcast_rows(self, index: int, inputs: list[Any]) -> None:
        targets, are_differences = (
            self._levels[index].targets,
            self._delivery is RowDelivery.DIFFERENCES,
        )
        parts = [
            _decode_from(peer, self._codec.decode, payload, mask, are_differences)
            for (peer, mask), payload in zip(targets.items(), inputs[1:], strict=True)
        ]
        if index:
            self._broadcast_rows(index, self._codec.add([inputs[0], *parts]))
        self._context.dataflow.signal(_Event("received", index), parts)

    def _apply_broadcast_rows(self, inputs: list[list[SparseRows]]) -> None:
        for rows in inputs[0]:
            if self._delivery is RowDelivery.TOTALS:
                self._apply_totals(rows, is_owner=False)
            else:
                self._add_differences(rows)


def _decode_from(peer: int, decode: Callable[..., Value], *arguments: Any) -> Value:
    """Return decode(*arguments). A task has several frames, so name the sender of a bad one."""
    try:
        return decode(*arguments)
    except MalformedFrame as error:
        raise LinkError(peer, str(error)) from error


def _group_by_mask(masks: dict[int, Mask]) -> list[tuple[Mask, list[int]]]:
    """Return each distinct mask with its peers, so that their frame is encoded once."""
    groups: dict[bytes, tuple[Mask, list[int]]] = {}
    for peer, mask in masks.items():
        groups.setdefault(mask.tobytes(), (mask, []))[1].append(peer)
    return list(groups.values())
