"""The tasks that reduce, apply and gather the dense chunks in a step."""

import functools
from collections import defaultdict
from collections.abc import Hashable
from typing import Any, NamedTuple

import numpy as np

from exactring.job.arrays import Bytes, Int64Array
from exactring.job.layout import CHUNK_VALUE_COUNT
from exactring.step.codec.packing import compute_packed_limit
from exactring.step.collective.dataflow import Graph, TaskGroup
from exactring.step.collective.routes import NO_PEER, Hops, Phase
from exactring.step.collective.topology import NO_TILE, Tiling
from exactring.step.context import PEERS_READY, WEIGHTS_UNUSED, RingContext, get_layer_event
from exactring.step.dense.frame_coalescer import FrameCoalescer
from exactring.step.dense.pipeline import NO_SLOT, Action, ChunkBatch, Total, process_chunks
from exactring.step.dense.waves import assign_waves
from exactring.step.factors.flow import FACTORS_READY, FactorFlow, create_group_flow
from exactring.step.factors.replicas import create_replica_flow
from exactring.step.factors.tiling import choose_factor_replicated_chunks, describe_cluster
from exactring.step.pairs import count_backward_rows
from exactring.system import failpoints
from exactring.transport.errors import MalformedFrame
from exactring.transport.frames import FrameKey, Kind
from exactring.transport.link_io import URGENT

_MAX_FRAME_VALUE_COUNT = 16 * CHUNK_VALUE_COUNT
_DIFFERENCES_PER_SUM = 8  # in packed bytes, at least
# A batch sends nothing until all its chunks are done, but each costs a kernel call. The same holds
# for frames and waves, so they grow with the threads too (journal/native-tasks.md).
_BATCH_VALUES_PER_THREAD = 4 * CHUNK_VALUE_COUNT
# Most frames have fewer chunks than a worker has threads, so ready batches share one kernel call.
_MERGED_VALUES_PER_THREAD = 2 * CHUNK_VALUE_COUNT
# From so many rows on, a chunk's product takes five times as long as packing and adding its sums.
MIN_EARLY_SUM_ROW_COUNT = 2048
_PRIORITY = 2  # after the sparse tasks, whose path starts last
_GATHER_ACTIONS = Action.GATHER | Action.ADD_DIFFERENCES
_FAILPOINTS = {
    Kind.DENSE_PARTIAL: "ring.reduce",
    Kind.DENSE_TOTAL: "ring.replicate",
    Kind.DENSE_DIFFERENCES: "ring.gather",
}


class _Part(NamedTuple):
    """The name of a packed chunk. peer is its sender, or NO_PEER if this worker is to send it."""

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
    is_early: bool = False  # it packs this worker's own sums for a later task, which adds others


class _ChunkWork(NamedTuple):
    """One row of a ChunkBatch."""

    chunk: int
    actions: int
    value_count: int
    byte_count: int
    input_slots: list[int]
    output_slots: list[int]


class _Task(NamedTuple):
    key: _TaskKey
    rows: list[_ChunkWork]
    batch: ChunkBatch
    layer_index: int  # the lowest of the trainer's layers that the batch reads
    events: list[Hashable]  # provide the parts that the batch packs


class DenseFlow:
    def __init__(self, context: RingContext, tiling: Tiling, is_recomputed: bool) -> None:
        self._context, self._tiling, layout = context, tiling, context.layout
        self._is_recomputed = is_recomputed
        # While a check reads the compute weights, all differences wait as packed parts.
        self._defers_differences = is_recomputed and context.computes and not tiling.is_paired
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
        self._worker_count = cluster.worker_count
        self._backward_row_count = count_backward_rows(context.trainer.job)
        batch_size = cluster.thread_count * _BATCH_VALUES_PER_THREAD
        self._max_frame_size = max(_MAX_FRAME_VALUE_COUNT, batch_size)
        self._waves, self.stop_units = assign_waves(context.trainer.job, layout, cluster, tiling)
        has_idle_threads = context.plan.has_many_links and context.has_spare_core
        self.offloads_long_tasks = has_idle_threads and bool(self.stop_units)
        # By wave, the indices of the tasks that change this worker's compute weights.
        self.applying_tasks: dict[int, list[int]] = defaultdict(list)
        self._factors: FactorFlow | None = None
        self._tasks: dict[int, _Task] = {}  # by their index in the graph
        self._task_groups: dict[tuple[Kind, bool, bool, bool], TaskGroup] = {}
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
        for list_tasks in self._list_early_tasks, self._list_tasks:
            groups: dict[_TaskKey, list[tuple[int, int]]] = defaultdict(list)
            for chunk in range(len(self._layers)):
                for key, actions in list_tasks(chunk):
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

    def _has_early_sums(self, chunk: int) -> bool:
        """Return whether this worker computes its sums of chunk before the others' arrive.

        Their hop then waits for no product, and full batches use all threads. On the task thread,
        those batches would delay more than they save (journal/hop-latency.md).
        """
        context, is_grouped = self._context, self._tiling.positions[chunk] != NO_TILE
        sum_count = self._tiling.group_count if is_grouped else self._worker_count
        is_large = self._backward_row_count >= MIN_EARLY_SUM_ROW_COUNT * sum_count
        is_summed = self.offloads_long_tasks and context.routes.computes_sums[chunk]
        return bool(is_large and is_summed and self._incoming.get((Kind.DENSE_PARTIAL, chunk)))

    def _get_sum_priority(self, chunk: int) -> tuple[int, ...]:
        """Order the work by how much of a chunk's path is still ahead, within a wave."""
        stages = self._stages.get((Kind.DENSE_PARTIAL, chunk), ())
        return _PRIORITY, self._waves[chunk], bool(self._context.routes.is_root[chunk]), *stages

    def _list_early_tasks(self, chunk: int) -> list[tuple[_TaskKey, int]]:
        if not self._has_early_sums(chunk):
            return []
        priority = self._get_sum_priority(chunk)
        key = _TaskKey(Kind.DENSE_PARTIAL, self._is_tile[chunk], (PEERS_READY,), priority, True)
        return [(key, Action.COMPUTE_GRADIENTS | Action.PACK_SUMS)]

    def _list_tasks(self, chunk: int) -> list[tuple[_TaskKey, int]]:
        routes, wave, tasks = self._context.routes, self._waves[chunk], []
        if routes.computes_sums[chunk]:
            is_tile, priority = self._is_tile[chunk], self._get_sum_priority(chunk)
            inputs = (PEERS_READY, *self._list_events(Kind.DENSE_PARTIAL, chunk))
            actions = Action.PACK_SUMS * ((self._get_sum_kind(chunk), chunk) in self._stages)
            if routes.is_root[chunk] and routes.is_holder[chunk]:
                actions |= self._choose_update_actions(chunk)
            if self._has_early_sums(chunk):  # it is short, and another machine waits for it
                is_tile, priority = False, (_PRIORITY, -1, wave, bool(actions & Action.UPDATE))
            else:
                actions |= Action.COMPUTE_GRADIENTS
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
            key = self._get_gather_key(wave, events)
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
        # All differences may come from the reporter, so a second holder states their checksum.
        states_checksum = routes.is_confirmer if self._is_recomputed else routes.is_reporter
        return (
            Action.UPDATE
            | Action.CHECKSUM_DIFFERENCES * bool(states_checksum[chunk])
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
        graph, event = self._coalescer.graph, ("packed", key.kind, key.is_early, members[0][0])
        describe_work = self._describe_early_work if key.is_early else self._describe_work
        rows = [describe_work(key.kind, *member, event) for member in members]
        layer_index, inputs = self._context.layout.layer_count, key.inputs
        computes_gradients = bool(rows[0].actions & Action.COMPUTE_GRADIENTS)
        if key.computes_tiles:
            inputs = (FACTORS_READY, *inputs)
        elif computes_gradients:
            layer_index = min(self._layers[chunk] for chunk, _ in members)
            inputs = (get_layer_event(layer_index), *inputs)
        changes_weights = any(row.actions & Action.ADD_DIFFERENCES for row in rows)
        if changes_weights:
            inputs = (WEIGHTS_UNUSED, *inputs)
        task = _Task(key, rows, self._build_batch(rows), layer_index, [event])
        run, is_late = functools.partial(self._run_batch, task), key.kind == Kind.DENSE_DIFFERENCES
        index = graph.add_task(run, inputs, key.priority, is_late=is_late)
        self._tasks[index] = task
        max_size = max(
            _BATCH_VALUES_PER_THREAD, _MERGED_VALUES_PER_THREAD * self._context.thread_count
        )
        is_long = computes_gradients or bool(rows[0].actions & Action.UPDATE)
        group = self._task_groups.setdefault(
            (key.kind, key.computes_tiles, computes_gradients, is_long),
            TaskGroup(self._run_merged_batches, {}, max_size, is_long),
        )
        graph.add_to_group(index, group, sum(row.value_count for row in rows))
        if changes_weights:
            self.applying_tasks[self._waves[rows[0].chunk]].append(index)

    def _describe_early_work(
        self, kind: Kind, chunk: int, actions: int, event: Hashable
    ) -> _ChunkWork:
        """The packed sums count as a part that this worker has received from itself."""
        part = _Part(kind, chunk, self._context.rank)
        [slot] = self._coalescer.add_parts([part], event).tolist()
        self._incoming[kind, chunk].append(part)
        return _ChunkWork(chunk, actions, self._value_counts[chunk], 0, [], [slot, 0])

    def _describe_work(self, kind: Kind, chunk: int, actions: int, event: Hashable) -> _ChunkWork:
        coalescer, output_slots = self._coalescer, [0, 0]
        input_slots = coalescer.find_slots(self._incoming.get((kind, chunk), ())).tolist()
        for column, action, output_kind in (
            (0, Action.PACK_SUMS, self._get_sum_kind(chunk)),
            (1, Action.PACK_DIFFERENCES, Kind.DENSE_DIFFERENCES),
        ):
            if actions & action:
                [output_slots[column]] = coalescer.add_parts(
                    [_Part(output_kind, chunk, NO_PEER)], event
                ).tolist()
        byte_count = int(self._context.layout.chunk_compute_byte_counts[chunk])
        return _ChunkWork(
            chunk, actions, self._value_counts[chunk], byte_count, input_slots, output_slots
        )

    def _build_batch(self, rows: list[_ChunkWork]) -> ChunkBatch:
        *columns, input_slots, output_slots = zip(*rows, strict=True)
        width, weights = max(map(len, input_slots)), self._context.weights
        padded = [slots + [NO_SLOT] * (width - len(slots)) for slots in input_slots]
        arrays = [np.array(column, np.int64) for column in (*columns, padded, output_slots)]
        tables = weights.locations, self._context.layout.chunk_table
        return ChunkBatch._make([*arrays, weights.storage, *tables])

    def _run_merged_batches(self, indices: list[int]) -> None:
        tasks = [self._tasks[index] for index in indices]
        rows = [row for task in tasks for row in task.rows]
        layer_index = min(task.layer_index for task in tasks)
        events = [task.events[0] for task in tasks]
        self._run_batch(_Task(tasks[0].key, rows, self._build_batch(rows), layer_index, events), [])

    def _run_batch(self, task: _Task, _: list[Any]) -> None:
        context, batch = self._context, task.batch
        for _row in task.rows:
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
        for event in task.events:
            context.dataflow.signal(event, parts)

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
        updated = [
            (i, row.actions) for i, row in enumerate(task.rows) if row.actions & Action.UPDATE
        ]
        for _ in updated:
            failpoints.hit("ring.update")
        for is_confirming, action in (False, Action.REPORT), (True, Action.CONFIRM):
            indices = [index for index, actions in updated if actions & action]
            if len(indices) == len(chunks):  # selecting rows would release the GIL
                context.record_digests(chunks, digests, is_confirming)
            elif indices:
                context.record_digests(chunks[indices], digests[indices], is_confirming)
