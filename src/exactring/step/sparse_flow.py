"""The tasks that reduce, apply and gather the touched embedding rows in a step.

All rows that cross one link at one stage travel as one frame, so the number of frames grows
with the number of hops, not with the number of chunks or owners.
"""

import functools
from collections.abc import Hashable
from typing import Any, NamedTuple

import numpy as np

from exactring import failpoints
from exactring.collective.dataflow import Decoded, Graph
from exactring.collective.routes import NO_PEER, Hops, Mask
from exactring.job.arrays import Bytes, Int64Array, SparseRows
from exactring.step.context import PEERS_READY, RingContext, get_layer_event
from exactring.step.sparse_rows import RowCodec
from exactring.transport.frames import FrameKey, Kind

_FORWARD_PRIORITY, _UPDATE_PRIORITY, _LAST_PRIORITY = (0,), (1,), (3,)
_GRADIENTS = "embedding gradients"


class _Port(NamedTuple):
    """An event whose value is _Rows, all inside the embedding chunks of mask."""

    event: Hashable
    mask: Mask


class _Rows(NamedTuple):
    rows: SparseRows
    payload: Bytes | None = None  # the encoding in which they arrived


class SparseFlow:
    def __init__(self, context: RingContext, graph: Graph) -> None:
        self._context, self._graph, self._codec = context, graph, RowCodec(context.layout)
        self._first_chunk = context.layout.dense_chunk_count

    def add_tasks(self) -> None:
        routes = self._context.routes
        partials = self._add_receivers(Kind.SPARSE_PARTIAL, routes.reduce.incoming)
        totals = self._add_receivers(Kind.SPARSE_TOTAL, routes.replicate.incoming)
        if self._context.computes:
            partials.append(self._add_gradient_source())
            totals += self._add_root_sum(partials)
        self._add_senders(Kind.SPARSE_PARTIAL, routes.reduce.outgoing, partials)
        self._add_senders(Kind.SPARSE_TOTAL, routes.replicate.outgoing, totals)
        differences = self._add_updates(totals)
        differences += self._add_receivers(Kind.SPARSE_DIFFERENCES, routes.gather.incoming)
        self._add_senders(Kind.SPARSE_DIFFERENCES, routes.gather.outgoing, differences)
        for port in differences if self._context.computes else ():
            self._graph.add_task(self._apply_differences, [port.event], _LAST_PRIORITY)

    def _list_frames(self, kind: Kind, hops_list: list[Hops]) -> list[tuple[FrameKey, Mask]]:
        frames = []
        for hops in hops_list:
            peers, stages = (array[self._first_chunk :] for array in hops)
            is_used = peers != NO_PEER
            for stage, peer in set(
                zip(stages[is_used].tolist(), peers[is_used].tolist(), strict=True)
            ):
                frames.append((FrameKey(kind, stage, peer), (stages == stage) & (peers == peer)))
        return sorted(frames, key=lambda frame: frame[0])

    def _add_receivers(self, kind: Kind, hops_list: list[Hops]) -> list[_Port]:
        ports = []
        for key, mask in self._list_frames(kind, hops_list):
            ports.append(_Port(Decoded(key), mask))
            run = functools.partial(self._decode, ports[-1], kind == Kind.SPARSE_DIFFERENCES)
            self._graph.add_task(
                run, [key], _FORWARD_PRIORITY, self._codec.compute_payload_limit(mask)
            )
        return ports

    def _add_gradient_source(self) -> _Port:
        inputs = [get_layer_event(0), PEERS_READY]
        self._graph.add_task(self._compute_gradients, inputs, _FORWARD_PRIORITY)
        return _Port(
            _GRADIENTS, np.ones(self._context.layout.chunk_count - self._first_chunk, bool)
        )

    def _add_root_sum(self, partials: list[_Port]) -> list[_Port]:
        port = _Port("embedding totals", self._context.routes.is_root[self._first_chunk :])
        events, filters = _connect_ports(partials, port.mask)
        if len(events) == 1 and filters[0] is None:  # nothing to add or to select
            return [_Port(events[0], port.mask)]
        if events:
            run = functools.partial(self._sum_total, port, filters)
            self._graph.add_task(run, events, _FORWARD_PRIORITY)
        return [port] if events else []

    def _add_senders(self, kind: Kind, hops_list: list[Hops], ports: list[_Port]) -> None:
        """Frames with the same chunks share one task, which encodes them once."""
        groups: dict[bytes, tuple[Mask, list[FrameKey]]] = {}
        for key, mask in self._list_frames(kind, hops_list):
            groups.setdefault(mask.tobytes(), (mask, []))[1].append(key)
        for mask, keys in groups.values():
            events, filters = _connect_ports(ports, mask)
            run = functools.partial(self._send, keys, filters)
            self._graph.add_task(run, events, _FORWARD_PRIORITY)

    def _add_updates(self, totals: list[_Port]) -> list[_Port]:
        """Apply each total that this worker holds; return the ports of the differences."""
        routes, ports = self._context.routes, []
        is_reporter = routes.is_reporter[self._first_chunk :]
        is_replica = routes.is_holder[self._first_chunk :] & ~is_reporter
        for total in totals:
            for reports, role in ((True, is_reporter), (False, is_replica)):
                port = _Port(("differences", total.event, reports), total.mask & role)
                if not port.mask.any():
                    continue
                events, filters = _connect_ports([total], port.mask)
                run = functools.partial(self._apply_total, port, filters, reports)
                self._graph.add_task(run, events, _UPDATE_PRIORITY)
                ports.append(port)
                if reports:
                    run = functools.partial(
                        self._hash_chunks, np.flatnonzero(port.mask) + self._first_chunk
                    )
                    self._graph.add_task(run, [port.event], _LAST_PRIORITY)
        return ports

    def _decode(self, port: _Port, are_differences: bool, inputs: list[Bytes]) -> None:
        rows = self._codec.decode(inputs[0], port.mask, are_differences)
        self._context.dataflow.signal(port.event, _Rows(rows, inputs[0]))

    def _compute_gradients(self, _: list[Any]) -> None:
        rows = self._context.trainer.get_embedding_gradients()
        self._context.dataflow.signal(_GRADIENTS, _Rows(rows))
        self._context.records.gradient_checksums.append(self._codec.compute_checksum(rows))

    def _combine(self, filters: list[Mask | None], inputs: list[_Rows]) -> _Rows:
        if len(inputs) == 1 and filters[0] is None:
            return inputs[0]
        parts = [
            part.rows if mask is None else self._codec.select(part.rows, mask)
            for part, mask in zip(inputs, filters, strict=True)
        ]
        return _Rows(self._codec.add(parts))

    def _sum_total(self, port: _Port, filters: list[Mask | None], inputs: list[_Rows]) -> None:
        self._context.dataflow.signal(port.event, self._combine(filters, inputs))

    def _send(self, keys: list[FrameKey], filters: list[Mask | None], inputs: list[_Rows]) -> None:
        rows, payload = self._combine(filters, inputs)
        payload = self._codec.encode(rows) if payload is None else payload
        for key in keys:
            failpoints.hit("ring.sparse")
            self._context.send(key, payload)

    def _apply_total(
        self, port: _Port, filters: list[Mask | None], reports: bool, inputs: list[_Rows]
    ) -> None:
        context, records, totals = (
            self._context,
            self._context.records,
            self._combine(filters, inputs).rows,
        )
        checksums = records.reported_total_checksums if reports else records.replica_total_checksums
        checksums.append(self._codec.compute_checksum(totals))
        differences = context.held_state.apply_sparse(
            context.dataflow.step, totals, context.computes or reports, context.pool.get_context()
        )
        failpoints.hit("ring.update")
        if differences is not None:
            differences = self._codec.drop_zero_rows(differences)
            if reports:
                records.reported_difference_checksums.append(
                    self._codec.compute_checksum(differences)
                )
            context.dataflow.signal(port.event, _Rows(differences))

    def _hash_chunks(self, chunk_indices: Int64Array, _: list[Any]) -> None:
        self._context.hash_chunks(chunk_indices)

    def _apply_differences(self, inputs: list[_Rows]) -> None:
        self._context.weights.add_embedding_differences(inputs[0].rows)
        checksum = self._codec.compute_checksum(inputs[0].rows)
        self._context.records.applied_difference_checksums.append(checksum)


def _connect_ports(ports: list[_Port], mask: Mask) -> tuple[list[Hashable], list[Mask | None]]:
    """Return the events of the ports that overlap mask, and mask for those that exceed it."""
    used = [port for port in ports if (port.mask & mask).any()]
    filters = [mask if (port.mask & ~mask).any() else None for port in used]
    return [port.event for port in used], filters
