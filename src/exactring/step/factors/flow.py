"""The tasks that bring a group's factors to the workers that compute its tiles."""

import functools
import itertools
from collections.abc import Hashable
from typing import Any, NamedTuple

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.job.layout import TILE_SIZE, Layout
from exactring.kernels.gemm import PANEL_WIDTH
from exactring.numerics.model.gradients.tile_operands import (
    allocate_operands,
    describe_tiles,
    find_first_columns,
)
from exactring.numerics.model.gradients.weight_gradients import GradientInputs
from exactring.step.codec.packing import compute_packed_limit
from exactring.step.collective.factor_routes import FactorFrame, list_factor_frames, list_subgroups
from exactring.step.collective.topology import NO_TILE, Tiling, Topology
from exactring.step.context import PEERS_READY, RingContext, get_layer_event
from exactring.step.dense.frame_coalescer import FrameCoalescer
from exactring.step.factors.strips import PANELS_PER_STRIP, Side, pack_strips, unpack_strips
from exactring.system import failpoints
from exactring.transport.errors import MalformedFrame
from exactring.transport.frames import FrameKey, Kind

FACTORS_READY = "factors ready"  # the event after which FactorFlow.gradients is valid
_PRIORITY = (0,)  # a whole group waits for these tasks


class _Strip(NamedTuple):
    layer_index: int
    side: int
    start: int  # the first column, in its layer
    width: int


class FactorFlow:
    """One worker's part. A strip of one worker is the part (its rank, the strip)."""

    def __init__(
        self,
        context: RingContext,
        coalescer: FrameCoalescer,
        sources: list[int],
        tiles: dict[int, Int64Array],
        frames: list[FactorFrame],
        packs_by_layer: bool = True,
    ) -> None:
        """tiles has, by rank, the chunks to compute from the factors of the ranks in sources.

        Unless packs_by_layer, one task packs all layers after the backward pass.
        """
        self._context, self._coalescer = context, coalescer
        self._sources, self._frames, self._packs_by_layer = sources, frames, packs_by_layer
        self._own_tiles = tiles.get(context.rank, np.empty(0, np.int64))
        self._needed_strips = list_needed_strips(context.layout, tiles)
        self._strips = sorted(set().union(*self._needed_strips.values()))
        self._strip_indices = {strip: index for index, strip in enumerate(self._strips)}
        self._capacity = -1  # of the operands, in quads

    def add_tasks(self) -> None:
        rank, coalescer = self._context.rank, self._coalescer
        if rank in self._sources and self._strips:
            layers = itertools.groupby(self._strips, lambda s: s.layer_index * self._packs_by_layer)
            for _, strips in layers:
                self._add_packing_task(list(strips))
        # At worst, one source has all samples, and each sample a quad of its own.
        quad_count = self._context.trainer.job.global_batch_size
        part_limit = compute_packed_limit(4 * quad_count * TILE_SIZE, 1)
        frames = [(frame, list_frame_parts(frame, self._needed_strips)) for frame in self._frames]
        for frame, names in frames:
            if names and frame.receiver == rank:
                key = FrameKey(Kind.FACTORS, frame.item, frame.sender)
                coalescer.add_receiver(key, names, len(names) * part_limit)
        for frame, names in frames:
            if names and frame.sender == rank:
                coalescer.add_sender([FrameKey(Kind.FACTORS, frame.item, frame.receiver)], names)
        if len(self._own_tiles):
            self._add_unpacking_task()

    def _get_checksum_key(self, source: int, strip: _Strip) -> int:
        return source * len(self._strips) + self._strip_indices[strip]

    def _add_packing_task(self, strips: list[_Strip]) -> None:
        """strips are in ascending order, so the first has the layer that finishes last."""
        context, layer_index = self._context, strips[0].layer_index
        event = "factors packed", layer_index
        slots = self._coalescer.add_parts([(context.rank, strip) for strip in strips], event)
        first_columns = {
            index: (0, *find_first_columns(context.layout, index))
            for index in {strip.layer_index for strip in strips}
        }
        rows = [
            (
                strip.layer_index,
                strip.side,
                (first_columns[strip.layer_index][strip.side] + strip.start) // PANEL_WIDTH,
                strip.width,
                self._get_checksum_key(context.rank, strip),
                sum(strip in needed for needed in self._needed_strips.values()),
                slot,
            )
            for strip, slot in zip(strips, slots.tolist(), strict=True)
        ]
        run = functools.partial(self._pack_factors, np.array(rows, np.int64), event)
        self._coalescer.graph.add_task(run, (get_layer_event(layer_index), PEERS_READY), _PRIORITY)

    def _pack_factors(self, strips: Int64Array, event: Hashable, _: list[Any]) -> None:
        context = self._context
        failpoints.hit("ring.factors")
        checksum, parts = pack_strips(
            context.pool.get_thread_state_address(),
            context.trainer.operands,
            strips,
            self._coalescer.table,
        )
        context.records.factor_checksums.append(checksum)
        context.dataflow.signal(event, parts)

    def _add_unpacking_task(self) -> None:
        strips = sorted(self._needed_strips[self._context.rank])
        self._first_panels = {strip: PANELS_PER_STRIP * index for index, strip in enumerate(strips)}
        exponent_rows = {s.layer_index: i for i, s in enumerate(strips) if s.side == Side.EXPONENTS}
        rows = [
            (s.layer_index, s.side, self._first_panels[s], s.width, exponent_rows[s.layer_index])
            for s in strips
        ]
        names = [(source, strip) for strip in strips for source in self._sources]
        slots = self._coalescer.find_slots(names).reshape(len(strips), -1)
        keys = np.array([self._get_checksum_key(*name) for name in names]).reshape(slots.shape)
        exponent_slots = slots[list(exponent_rows.values())]
        run = functools.partial(self._unpack_factors, np.array(rows), slots, keys, exponent_slots)
        self._coalescer.graph.add_task(run, self._coalescer.list_events(names), _PRIORITY)

    def _unpack_factors(
        self,
        strips: Int64Array,
        slots: Int64Array,
        keys: Int64Array,
        exponent_slots: Int64Array,
        _: list[Any],
    ) -> None:
        context, table = self._context, self._coalescer.table
        failpoints.hit("ring.factors")
        quad_count = int(table[exponent_slots, 1].sum(axis=1).max())
        if quad_count > context.trainer.job.global_batch_size:
            raise MalformedFrame(f"{quad_count} quads of factors exceed the global batch size")
        if quad_count > self._capacity:
            self._allocate_operands(quad_count + quad_count // 8)
        arrays = strips, slots, keys, table, self.gradients.vector_sums
        checksum, is_valid = unpack_strips(
            context.pool.get_thread_state_address(), self._operands, *arrays
        )
        if not is_valid:
            raise MalformedFrame(f"the factors of tiles {self._own_tiles} are not packed values")
        context.records.factor_checksums.append(-checksum)
        context.dataflow.signal(FACTORS_READY)

    def _allocate_operands(self, quad_count: int) -> None:
        context, self._capacity = self._context, quad_count
        column_count = len(self._first_panels) * TILE_SIZE
        self._operands = allocate_operands(context.layout, column_count, 0, quad_count)
        first_panels = {
            chunk: [self._first_panels[strip] for strip in _list_strips(context.layout, chunk)[1:]]
            for chunk in self._own_tiles.tolist()
        }
        self.gradients: GradientInputs = describe_tiles(
            context.layout, self._operands, first_panels
        )


def create_group_flow(
    context: RingContext, coalescer: FrameCoalescer, tiling: Tiling
) -> FactorFlow:
    """Return the flow of a computing worker inside its group."""
    topology = Topology(context.plan.members)
    group = topology.find_group(tiling.group_count, context.rank)
    subgroups = list_subgroups(topology, tiling, group)
    sources = [rank for ranks in subgroups for rank in ranks]
    chunks = np.flatnonzero(tiling.positions != NO_TILE)
    workers = topology.find_tile_workers(tiling.group_count, tiling.positions[chunks], group)
    tiles = {rank: chunks[workers == rank] for rank in sources}
    frames = list_factor_frames(subgroups, tiling.collects_factors, context.rank)
    return FactorFlow(context, coalescer, sources, tiles, frames)


def list_needed_strips(layout: Layout, tiles: dict[int, Int64Array]) -> dict[int, set[_Strip]]:
    """Return, by rank, the strips from which it computes its tiles."""
    return {
        rank: {strip for chunk in chunks.tolist() for strip in _list_strips(layout, chunk)}
        for rank, chunks in tiles.items()
    }


def list_frame_parts(
    frame: FactorFrame, needed_strips: dict[int, set[_Strip]]
) -> list[tuple[int, _Strip]]:
    strips = sorted(set().union(*(needed_strips[rank] for rank in frame.consumers)))
    return [(source, strip) for source in frame.sources for strip in strips]


def _list_strips(layout: Layout, chunk_index: int) -> list[_Strip]:
    """Return the exponents, deltas and inputs of a tile."""
    chunk = layout.chunks[chunk_index]
    layer_index = layout.tensors[chunk.tensor_index].layer_index
    return [
        _Strip(layer_index, Side.EXPONENTS.value, 0, 0),
        _Strip(layer_index, Side.DELTAS.value, chunk.row_start, chunk.row_count),
        _Strip(layer_index, Side.INPUTS.value, chunk.column_start, chunk.column_count),
    ]
