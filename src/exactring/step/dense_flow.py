"""The tasks that reduce, apply and gather the dense chunks in a step."""

import functools
from collections import defaultdict
from collections.abc import Hashable
from typing import Any, NamedTuple

import numpy as np

from exactring import failpoints
from exactring.codec.packing import MalformedFrame
from exactring.collective.dataflow import Graph
from exactring.job.arrays import Bytes, Int64Array
from exactring.job.layout import CHUNK_VALUE_COUNT
from exactring.step.context import PEERS_READY, RingContext, Segment, get_layer_event
from exactring.step.dense_pipeline import Action, ChunkBatch, Total, process_chunks
from exactring.step.frame_coalescer import FrameCoalescer
from exactring.transport.frames import Kind

# More waves overlap the wire with more computation, and fewer need fewer frames
# (journal/ring-step.md).
WAVE_COUNT = 4
_MIN_WAVE_VALUE_COUNT = 16 * CHUNK_VALUE_COUNT
# A batch sends nothing until all its chunks are done, but each costs a kernel call. The same holds
# for frames and waves, so they grow with the threads too (journal/native-tasks.md).
_BATCH_VALUES_PER_THREAD = 4 * CHUNK_VALUE_COUNT
_PRIORITY = 2  # after the sparse tasks, whose path starts last


class _TaskKey(NamedTuple):
    failpoint: str
    source: FrameCoalescer  # of the payloads
    inputs: tuple[Hashable, ...]
    priority: tuple[int, ...]


class DenseFlow:
    """A segment is one chunk here, and its item is the chunk's index."""

    def __init__(self, context: RingContext) -> None:
        self._context, layout, routes = context, context.layout, context.routes
        tensor_layers = np.array([tensor.layer_index for tensor in layout.tensors])
        self._layers = tensor_layers[layout.chunk_table[: layout.dense_chunk_count, 0]].tolist()
        value_counts = layout.chunk_value_counts[: layout.dense_chunk_count]
        segments = [Segment(index, np.array([index])) for index in range(len(value_counts))]
        # Wave 0 has the last layers, whose gradients come first.
        thread_count = min(
            member.thread_count for member in context.plan.members if member.computes
        )
        batch_size, total = thread_count * _BATCH_VALUES_PER_THREAD, layout.dense_parameter_count
        wave_count = min(WAVE_COUNT, -(-total // max(_MIN_WAVE_VALUE_COUNT, batch_size // 2)))
        self._waves = ((total - value_counts.cumsum()) * wave_count // total).tolist()
        self._partials, self._totals, self._differences = (
            FrameCoalescer(context, kind, phase, segments, self._waves, batch_size)
            for kind, phase in (
                (Kind.DENSE_PARTIAL, routes.reduce),
                (Kind.DENSE_TOTAL, routes.replicate),
                (Kind.DENSE_DIFFERENCES, routes.gather),
            )
        )

    def add_tasks(self, graph: Graph) -> None:
        self._partials.add_tasks(graph, forwards=False)
        self._totals.add_tasks(graph, forwards=True)
        self._differences.add_tasks(graph, forwards=True)
        groups: dict[_TaskKey, list[tuple[int, int]]] = defaultdict(list)
        for chunk in range(len(self._layers)):
            for key, actions in self._list_tasks(chunk):
                groups[key].append((chunk, actions))
        for key, members in groups.items():
            for batch in self._cut_batches(members):
                layer_index, inputs = self._context.layout.layer_count, key.inputs
                if key.source is self._partials:
                    layer_index = self._layers[batch.chunk_indices[0]]
                    inputs = (get_layer_event(layer_index), *inputs)
                run = functools.partial(self._run_batch, key, batch, layer_index)
                graph.add_task(run, inputs, key.priority)

    def _list_tasks(self, chunk: int) -> list[tuple[_TaskKey, int]]:
        """Order the work by how much of a chunk's path is still ahead, within a wave."""
        context, wave, tasks = self._context, self._waves[chunk], []
        is_root = bool(context.routes.is_root[chunk])
        if context.computes:
            inputs = (PEERS_READY, *self._partials.list_events(chunk))
            priority = (_PRIORITY, wave, is_root, *self._partials.list_stages(chunk))
            has_targets = (self._totals if is_root else self._partials).has_targets(chunk)
            actions = Action.COMPUTE_GRADIENTS | Action.PACK_SUMS * has_targets
            if is_root and context.routes.is_holder[chunk]:
                actions |= self._choose_update_actions(chunk)
            tasks.append((_TaskKey("ring.reduce", self._partials, inputs, priority), actions))
        if inputs := self._totals.list_events(chunk):
            key = _TaskKey("ring.replicate", self._totals, inputs, (_PRIORITY, wave, True))
            tasks.append((key, self._choose_update_actions(chunk)))
        if inputs := self._differences.list_events(chunk):
            key = _TaskKey("ring.gather", self._differences, inputs, (_PRIORITY + 1,))
            tasks.append((key, Action.GATHER | Action.ADD_DIFFERENCES))
        return tasks

    def _choose_update_actions(self, chunk: int) -> int:
        return (
            Action.UPDATE
            | Action.REPORT * bool(self._context.routes.is_reporter[chunk])
            | Action.PACK_DIFFERENCES * self._differences.has_targets(chunk)
            | Action.ADD_DIFFERENCES * self._context.computes
        )

    def _cut_batches(self, members: list[tuple[int, int]]) -> list[ChunkBatch]:
        """Cut (chunk, actions) pairs into batches of about equal size."""
        layout, weights = self._context.layout, self._context.weights
        size = _BATCH_VALUES_PER_THREAD * self._context.thread_count
        table = np.array(members, np.int64)
        batch_count = -(-int(layout.chunk_value_counts[table[:, 0]].sum()) // size)
        batches = []
        for rows in np.array_split(table, min(batch_count, len(table))):
            chunks, actions = rows.T.copy()
            counts = layout.chunk_value_counts[chunks], layout.chunk_compute_byte_counts[chunks]
            batches.append(ChunkBatch(chunks, actions, *counts, weights.storage, weights.locations))
        return batches

    def _run_batch(self, key: _TaskKey, batch: ChunkBatch, layer_index: int, _: list[Any]) -> None:
        """The backward pass has finished layer_index, which is the lowest that batch needs."""
        context, chunks, payloads = self._context, batch.chunk_indices.tolist(), []
        for chunk in chunks:
            failpoints.hit(key.failpoint)
            payloads += key.source.take(chunk)
        # Chunks with the same inputs have equally many payloads.
        payload_table = np.array([(part.ctypes.data, len(part)) for part in payloads], np.int64)
        outputs = process_chunks(
            context.pool.get_context(),
            batch,
            payload_table.reshape(len(chunks), len(payloads) // len(chunks), 2),
            context.trainer.describe_gradients(layer_index),
            context.held_state.describe_arrays(context.dataflow.step),
            context.held_state.trees.arrays,
        )
        self._pass_on(batch, *outputs)

    def _pass_on(
        self,
        batch: ChunkBatch,
        totals: Int64Array,
        digests: Bytes,
        packed_sums: list[Bytes],
        packed_differences: list[Bytes],
    ) -> None:
        context = self._context
        if totals[Total.MALFORMED_COUNT]:
            raise MalformedFrame(f"a payload of chunks {batch.chunk_indices} is not packed values")
        *checksums, gradient_time_ns, _ = totals.tolist()
        for values, checksum in zip(context.records.list_checksums(), checksums, strict=True):
            values.append(checksum)
        context.records.busy_seconds.append(gradient_time_ns / 1e9 / context.thread_count)
        chunks, reported = batch.chunk_indices.tolist(), []
        for index, actions in enumerate(batch.actions.tolist()):
            chunk = chunks[index]
            if actions & Action.PACK_SUMS:
                output = self._totals if context.routes.is_root[chunk] else self._partials
                output.put(chunk, packed_sums[index])
            if actions & Action.UPDATE:
                failpoints.hit("ring.update")
            if actions & Action.PACK_DIFFERENCES:
                self._differences.put(chunk, packed_differences[index])
            if actions & Action.REPORT:
                reported.append(index)
        if len(reported) == len(chunks):  # selecting rows would release the GIL
            context.record_digests(batch.chunk_indices, digests)
        elif reported:
            context.record_digests(batch.chunk_indices[reported], digests[reported])
