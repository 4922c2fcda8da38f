"""The tasks that reduce, apply and gather the dense chunks in a step."""

import functools
from collections import defaultdict
from collections.abc import Hashable
from typing import Any, NamedTuple

import numpy as np

from exactring.job.arrays import Bytes, Int64Array
from exactring.job.layout import CHUNK_VALUE_COUNT
from exactring.step.codec.packing import compute_packed_limit
from exactring.step.collective.dataflow import Graph
from exactring.step.collective.routes import NO_PEER, Hops, Phase
from exactring.step.collective.topology import NO_TILE, Tiling
from exactring.step.context import PEERS_READY, WEIGHTS_UNUSED, RingContext, get_layer_event
from exactring.step.dense.frame_coalescer import FrameCoalescer
from exactring.step.dense.pipeline import Action, ChunkBatch, Total, process_chunks
from exactring.step.dense.waves import assign_waves
from exactring.step.factors.flow import FACTORS_READY, FactorFlow, create_group_flow
from exactring.step.factors.replicas import create_replica_flow
from exactring.step.factors.tiling import choose_factor_replicated_chunks, describe_cluster
from exactring.system import failpoints
from exactring.transport.errors import MalformedFrame
from exactring.transport.frames import FrameKey, Kind
from exactring.transport.link_io import URGENT

_MAX_FRAME_VALUE_COUNT = 16 * CHUNK_VALUE_COUNT
_DIFFERENCES_PER_SUM = 8  # in packed bytes, at least
# A batch sends nothing until all its chunks are done, but each costs a kernel call. The same holds
# for frames and waves, so they grow with the threads too (journal/native-tasks.md).
_BATCH_VALUES_PER_THREAD = 4 * CHUNK_VALUE_COUNT
_PRIORITY = 2  # after the sparse tasks, whose path starts last
_GATHER_ACTIONS = Action.GATHER | Action.ADD_DIFFERENCES
_FAILPOINTS = {
    Kind.DENSE_PARTIAL: "ring.reduce",
    Kind.DENSE_TOTAL: "ring.replicate",
    Kind.DENSE_DIFFERENCES: "ring.gather",
}


class _Part(NamedTuple):
    """The name of a packed chunk. peer is its sender, or NO_PEER if this worker packs it."""

    kind: Kind
    chunk: int
    peer: int


class _Frame(NamedTuple):
    peer: int
    stage: int
    chunks: list[int]


class _TaskKey(NamedTuple):
    kind: Kind  # of the parts that the task reads
    computes_tiles: bool
    inputs: tuple[Hashable, ...]
    priority: tuple[int, ...]


class _Task(NamedTuple):
    key: _TaskKey
    batch: ChunkBatch
    layer_index: int  # the lowest of the trainer's layers that the batch reads
    event: Hashable  # provides the parts that the batch packs
    hashed: tuple[Int64Array, ...]  # the indices in the batch of reported, and of confirmed chunks
    update_count: int


class DenseFlow:
    def __init__(self, context: RingContext, tiling: Tiling, is_recomputed: bool) -> None:
        self._context, self._tiling, layout = context, tiling, context.layout
        self._is_recomputed = is_recomputed
        # While a check reads the compute weights, all differences wait as packed parts.
        self._defers_differences = is_recomputed and context.computes
        tensor_layers = np.array([tensor.layer_index for tensor in layout.tensors])
        self._layers = tensor_layers[layout.chunk_table[: layout.dense_chunk_count, 0]].tolist()
        self._value_counts = layout.chunk_value_counts[: layout.dense_chunk_count].tolist()
        self._is_tile = ((tiling.positions != NO_TILE) & (not tiling.is_paired)).tolist()
        # In a single pair, a holder that computes has the whole batch, and so needs no total.
        computes = np.array([member.computes for member in context.plan.members])
        self._has_whole_batch = computes & (tiling.is_paired and tiling.group_count == 1)
        self._replicates_factors = choose_factor_replicated_chunks(
            context.plan, layout, context.trainer.job
        )
        self.has_factors = any(self._is_tile) or bool(self._replicates_factors.any())
        cluster = describe_cluster(context.plan)
        batch_size = cluster.thread_count * _BATCH_VALUES_PER_THREAD
        self._max_frame_size = max(_MAX_FRAME_VALUE_COUNT, batch_size)
        self._waves, self.stop_units = assign_waves(context.trainer.job, layout, cluster, tiling)
        # By wave, the indices of the tasks that change this worker's compute weights.
        self.applying_tasks: dict[int, list[int]] = defaultdict(list)
        self._factors: FactorFlow | None = None
        # By kind and chunk: the parts that arrive, and the stages in which this worker sends.
        self._incoming: dict[tuple[Kind, int], list[_Part]] = defaultdict(list)
        self._stages: dict[tuple[Kind, int], list[int]] = defaultdict(list)

    def add_tasks(self, graph: Graph) -> tuple[set[int], set[int]]:
        """Return the ranks from which and to which the tasks send frames."""
        context, routes = self._context, self._context.routes
        self._coalescer = coalescer = FrameCoalescer(context, graph)
        if context.computes and any(self._is_tile):
            self._factors = create_group_flow(context, coalescer, self._tiling)
            self._factors.add_tasks()
        elif self._replicates_factors.any():
            self._factors = create_replica_flow(context, coalescer, self._replicates_factors)
            self._factors.add_tasks()
        phases = (
            routes.reduce,
            self._omit_local_totals(routes.replicate),
            routes.gather,
        )
        outgoing = {
            kind: self._add_receivers(kind, phase)
            for kind, phase in zip(_FAILPOINTS, phases, strict=True)
        }
        groups: dict[_TaskKey, list[tuple[int, int]]] = defaultdict(list)
        for chunk in range(len(self._layers)):
            for key, actions in self._list_tasks(chunk):
                groups[key].append((chunk, actions))
        for key, members in groups.items():
            self._add_batches(key, members)
        if self._defers_differences:
            self._add_deferred_batches()
        for kind, frames in outgoing.items():
            self._add_senders(kind, frames)
        return coalescer.sources, coalescer.targets

    def _omit_local_totals(self, phase: Phase) -> Phase:
        def omit_hops(hops: Hops, receivers: Int64Array | int) -> Hops:
            is_omitted = self._replicates_factors | self._has_whole_batch[receivers]
            return Hops(np.where(is_omitted, NO_PEER, hops.peers), hops.stages)

        return Phase(
            [omit_hops(hops, self._context.rank) for hops in phase.incoming],
            [omit_hops(hops, hops.peers) for hops in phase.outgoing],
        )

    def _list_frames(self, kind: Kind, hops_list: list[Hops]) -> list[_Frame]:
        """Both ends of a link derive the same frames: one per stage and wave, up to a size."""
        routes: dict[tuple[int, int, int], list[int]] = defaultdict(list)
        for peers, stages in hops_list:
            chunks = np.flatnonzero(peers[: len(self._layers)] != NO_PEER)
            for chunk, peer, stage in np.stack([chunks, peers[chunks], stages[chunks]], 1).tolist():
                routes[peer, stage, self._waves[chunk]].append(chunk)
        frames, max_size = [], self._max_frame_size
        if kind == Kind.DENSE_DIFFERENCES:
            max_size *= _DIFFERENCES_PER_SUM
        for (peer, stage, _), route_chunks in routes.items():
            size = max_size
            for chunk in sorted(route_chunks):
                size += self._value_counts[chunk]
                if size > max_size:
                    frames.append(_Frame(peer, stage, []))
                    size = self._value_counts[chunk]
                frames[-1].chunks.append(chunk)
        return frames

    def _add_receivers(self, kind: Kind, phase: Phase) -> list[_Frame]:
        """Add the tasks that split the incoming frames of phase, and return its outgoing frames."""
        for peer, _, chunks in self._list_frames(kind, phase.incoming):
            parts = [_Part(kind, chunk, peer) for chunk in chunks]
            limit = sum(compute_packed_limit(self._value_counts[chunk], 8) for chunk in chunks)
            self._coalescer.add_receiver(FrameKey(kind, chunks[0], peer), parts, limit)
            for part in parts:
                self._incoming[kind, part.chunk].append(part)
        frames = self._list_frames(kind, phase.outgoing)
        for frame in frames:
            for chunk in frame.chunks:
                self._stages[kind, chunk].append(frame.stage)
        return frames

    def _add_senders(self, kind: Kind, frames: list[_Frame]) -> None:
        """Frames with the same chunks share their payload. Only partial sums change on the way."""
        groups: dict[tuple[int, ...], list[FrameKey]] = defaultdict(list)
        for peer, _, chunks in frames:
            groups[tuple(chunks)].append(FrameKey(kind, chunks[0], peer))
        for group_chunks, keys in groups.items():
            parts = []
            for chunk in group_chunks:
                received = kind != Kind.DENSE_PARTIAL and self._incoming.get((kind, chunk))
                parts.append(received[0] if received else _Part(kind, chunk, NO_PEER))
            wave = self._waves[group_chunks[0]] if self.stop_units else 0
            self._coalescer.add_sender(keys, parts, URGENT + 1 + wave)

    def _list_tasks(self, chunk: int) -> list[tuple[_TaskKey, int]]:
        """Order the work by how much of a chunk's path is still ahead, within a wave."""
        routes, wave, tasks = self._context.routes, self._waves[chunk], []
        if routes.computes_sums[chunk]:
            is_root, is_tile = bool(routes.is_root[chunk]), self._is_tile[chunk]
            inputs = (PEERS_READY, *self._list_events(Kind.DENSE_PARTIAL, chunk))
            stages = self._stages.get((Kind.DENSE_PARTIAL, chunk), ())
            priority = (_PRIORITY, wave, is_root, *stages)
            actions = Action.COMPUTE_GRADIENTS | Action.PACK_SUMS * (
                (self._get_sum_kind(chunk), chunk) in self._stages
            )
            if is_root and routes.is_holder[chunk]:
                actions |= self._choose_update_actions(chunk)
            tasks.append((_TaskKey(Kind.DENSE_PARTIAL, is_tile, inputs, priority), actions))
        elif routes.is_holder[chunk] and (Kind.DENSE_TOTAL, chunk) not in self._incoming:
            from_factors = bool(self._replicates_factors[chunk])
            key = _TaskKey(Kind.DENSE_TOTAL, from_factors, (PEERS_READY,), (_PRIORITY, wave, True))
            actions = Action.PACK_SUMS * ((Kind.DENSE_TOTAL, chunk) in self._stages)
            tasks.append(
                (key, actions | Action.COMPUTE_GRADIENTS | self._choose_update_actions(chunk))
            )
        if inputs := self._list_events(Kind.DENSE_TOTAL, chunk):
            key = _TaskKey(Kind.DENSE_TOTAL, False, inputs, (_PRIORITY, wave, True))
            tasks.append((key, self._choose_update_actions(chunk)))
        inputs = self._list_events(Kind.DENSE_DIFFERENCES, chunk)
        if inputs and self._context.computes and not self._defers_differences:
            tasks.append((self._get_gather_key(wave, inputs), _GATHER_ACTIONS))
        return tasks

    def _get_gather_key(self, wave: int, inputs: tuple[Hashable, ...]) -> _TaskKey:
        priority = (_PRIORITY, wave) if self.stop_units else (_PRIORITY + 1,)
        return _TaskKey(Kind.DENSE_DIFFERENCES, False, inputs, priority)

    def _add_deferred_batches(self) -> None:
        """Add one task for each wave, which applies its differences, own or received."""
        kind, waves = Kind.DENSE_DIFFERENCES, defaultdict(list)
        for chunk, wave in enumerate(self._waves):
            self._incoming.setdefault((kind, chunk), [_Part(kind, chunk, NO_PEER)])
            waves[wave].append(chunk)
        for wave, chunks in waves.items():
            events = self._coalescer.list_events(self._incoming[kind, chunk][0] for chunk in chunks)
            key = self._get_gather_key(wave, (WEIGHTS_UNUSED, *events))
            self._add_batch(key, [(chunk, _GATHER_ACTIONS) for chunk in chunks])

    def _list_events(self, kind: Kind, chunk: int) -> tuple[Hashable, ...]:
        return self._coalescer.list_events(self._incoming.get((kind, chunk), ()))

    def _get_sum_kind(self, chunk: int) -> Kind:
        routes = self._context.routes
        is_partial = routes.computes_sums[chunk] and not routes.is_root[chunk]
        return Kind.DENSE_PARTIAL if is_partial else Kind.DENSE_TOTAL

    def _choose_update_actions(self, chunk: int) -> int:
        routes = self._context.routes
        missing_count: int = self._context.plan.holders[chunk].tolist().count(NO_PEER)
        use_differences = (
            Action.PACK_DIFFERENCES if self._defers_differences else Action.ADD_DIFFERENCES
        )
        report = Action.REPORT | Action.MISSING_REPLICA * missing_count
        return (
            Action.UPDATE
            | report * bool(routes.is_reporter[chunk])
            | Action.CONFIRM * bool(self._is_recomputed and routes.is_confirmer[chunk])
            | Action.PACK_DIFFERENCES * ((Kind.DENSE_DIFFERENCES, chunk) in self._stages)
            | use_differences * self._context.computes
        )

    def _add_batches(self, key: _TaskKey, members: list[tuple[int, int]]) -> None:
        """Cut (chunk, actions) pairs into batches of about equal size."""
        size = _BATCH_VALUES_PER_THREAD * self._context.thread_count
        value_count = sum(self._value_counts[chunk] for chunk, _ in members)
        batch_count = min(-(-value_count // size), len(members))
        for index in range(batch_count):
            start, stop = (len(members) * i // batch_count for i in (index, index + 1))
            self._add_batch(key, members[start:stop])

    def _add_batch(self, key: _TaskKey, members: list[tuple[int, int]]) -> None:
        layout, weights, coalescer = self._context.layout, self._context.weights, self._coalescer
        chunks, actions = np.array(members, np.int64).T.copy()
        event = ("packed", key.kind, members[0][0])
        # Chunks with the same inputs have equally many parts.
        parts = [part for chunk, _ in members for part in self._incoming.get((key.kind, chunk), ())]
        input_slots = coalescer.find_slots(parts).reshape(len(chunks), len(parts) // len(chunks))
        output_slots = np.zeros((len(chunks), 2), np.int64)
        for index, (chunk, chunk_actions) in enumerate(members):
            for column, action, kind in (
                (0, Action.PACK_SUMS, self._get_sum_kind(chunk)),
                (1, Action.PACK_DIFFERENCES, Kind.DENSE_DIFFERENCES),
            ):
                if chunk_actions & action:
                    slots = coalescer.add_parts([_Part(kind, chunk, NO_PEER)], event)
                    output_slots[index, column] = slots[0]
        counts = layout.chunk_value_counts[chunks], layout.chunk_compute_byte_counts[chunks]
        slot_tables = input_slots, output_slots
        batch = ChunkBatch(
            chunks, actions, *counts, *slot_tables, weights.storage, weights.locations
        )
        layer_index, inputs = layout.layer_count, key.inputs
        if key.computes_tiles:
            inputs = (FACTORS_READY, *inputs)
        elif (actions & Action.COMPUTE_GRADIENTS).any():
            layer_index = min(self._layers[chunk] for chunk, _ in members)
            inputs = (get_layer_event(layer_index), *inputs)
        hashed = tuple(np.flatnonzero(actions & a) for a in (Action.REPORT, Action.CONFIRM))
        update_count = np.count_nonzero(actions & Action.UPDATE)
        task = _Task(key, batch, layer_index, event, hashed, int(update_count))
        run = functools.partial(self._run_batch, task)
        task_index = coalescer.graph.add_task(
            run, inputs, key.priority, is_late=key.kind == Kind.DENSE_DIFFERENCES
        )
        if (actions & Action.ADD_DIFFERENCES).any():
            self.applying_tasks[self._waves[members[0][0]]].append(task_index)

    def _run_batch(self, task: _Task, _: list[Any]) -> None:
        context, batch = self._context, task.batch
        for _index in range(len(batch.chunk_indices)):
            failpoints.hit(_FAILPOINTS[task.key.kind])
        if task.key.computes_tiles:
            assert self._factors is not None
            gradients = self._factors.gradients
        else:
            gradients = context.trainer.describe_gradients(task.layer_index)
        totals, digests, parts = process_chunks(
            context.pool.get_thread_state_address(),
            batch,
            self._coalescer.table,
            gradients,
            context.held_state.describe_arrays(context.dataflow.step),
            context.held_state.trees.arrays,
        )
        self._record_results(task, totals, digests)
        context.dataflow.signal(task.event, parts)

    def _record_results(self, task: _Task, totals: Int64Array, digests: Bytes) -> None:
        context, chunks = self._context, task.batch.chunk_indices
        if totals[Total.MALFORMED_COUNT]:
            raise MalformedFrame(f"a payload of chunks {chunks} is not packed values")
        if task.key.kind == Kind.DENSE_TOTAL:  # the worker that sent the factors has counted it
            totals[Total.GRADIENT_CHECKSUM] = totals[Total.DENSE_TOTAL] = 0
        *checksums, gradient_time_ns, _ = totals.tolist()
        for values, checksum in zip(context.records.list_checksums(), checksums, strict=True):
            values.append(checksum)
        if not task.key.computes_tiles:  # the time of tiles does not follow this worker's slice
            context.records.busy_seconds.append(gradient_time_ns / 1e9 / context.thread_count)
        for _ in range(task.update_count):
            failpoints.hit("ring.update")
        for is_confirming, indices in zip((False, True), task.hashed, strict=True):
            if len(indices) == len(chunks):  # selecting rows would release the GIL
                context.record_digests(chunks, digests, is_confirming)
            elif len(indices):
                context.record_digests(chunks[indices], digests[indices], is_confirming)
