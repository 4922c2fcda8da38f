"""Joins the packed segments that cross one link at one stage into few frames, and splits them.

A frame costs two system calls and several thread switches, which is more than packing a sparse
segment does (journal/ring-step.md).
"""

import functools
import threading
from collections import defaultdict
from collections.abc import Hashable
from typing import NamedTuple

import numpy as np

from exactring.codec.packing import MalformedFrame, compute_packed_limit
from exactring.collective.dataflow import Decoded, Graph
from exactring.collective.routes import NO_PEER, Hops, Phase
from exactring.job.arrays import Bytes
from exactring.job.layout import CHUNK_VALUE_COUNT
from exactring.step.context import RingContext, Segment
from exactring.transport.frames import FrameKey, Kind

MAX_FRAME_VALUE_COUNT = 16 * CHUNK_VALUE_COUNT
_SIZE_TYPE = np.dtype("<u4")


class _CoalescedFrame(NamedTuple):
    key: FrameKey  # its item is that of the first segment
    items: list[int]
    stage: int


class FrameCoalescer:
    """One phase's frames. Segments of different waves never share a frame."""

    def __init__(
        self,
        context: RingContext,
        kind: Kind,
        phase: Phase,
        segments: list[Segment],
        waves: list[int],
        min_size: int = 0,
    ) -> None:
        """A frame has up to MAX_FRAME_VALUE_COUNT values, or up to min_size if that is more."""
        self._max_value_count = max(MAX_FRAME_VALUE_COUNT, min_size)
        self._context, self._kind, self._segments, self._waves = context, kind, segments, waves
        self._value_counts = [
            int(context.layout.chunk_value_counts[s.chunk_indices].sum()) for s in segments
        ]
        self._incoming = self._list_frames(phase.incoming)
        self._sources, self._targets = (
            _index_frames(self._incoming),
            _index_frames(self._list_frames(phase.outgoing)),
        )
        self._received: dict[tuple[FrameKey, int], Bytes] = {}
        self._unsent: dict[FrameKey, dict[int, Bytes]] = defaultdict(dict)
        self._lock = threading.Lock()

    def add_tasks(self, graph: Graph, forwards: bool) -> None:
        """Split the incoming frames. If forwards, their segments go on unchanged."""
        for frame in self._incoming:
            limit = sum(
                _SIZE_TYPE.itemsize + compute_packed_limit(self._value_counts[item], 8)
                for item in frame.items
            )
            graph.add_task(
                functools.partial(self._split_frame, frame, forwards), [frame.key], (), limit
            )

    def list_events(self, item: int) -> tuple[Hashable, ...]:
        """Return the events after which take(item) has all its payloads."""
        return tuple(Decoded(frame.key) for frame in self._sources.get(item, ()))

    def list_stages(self, item: int) -> tuple[int, ...]:
        """Return the stage of each frame in which segment item leaves."""
        return tuple(frame.stage for frame in self._targets.get(item, ()))

    def has_targets(self, item: int) -> bool:
        return item in self._targets

    def take(self, item: int) -> list[Bytes]:
        return [self._received.pop((frame.key, item)) for frame in self._sources.get(item, ())]

    def put(self, item: int, packed: Bytes) -> None:
        """Add a segment to its frames, and send those that it completes."""
        for key, items, _ in self._targets.get(item, ()):
            with self._lock:
                self._unsent[key][item] = packed
                if len(self._unsent[key]) < len(items):
                    continue
                parts = self._unsent.pop(key)
            sizes = np.array([len(parts[i]) for i in items], _SIZE_TYPE)
            # np.concatenate would release the GIL for each part, and then wait for it.
            payload = bytearray().join([sizes.data, *(parts[i].data for i in items)])
            self._context.send(key, np.frombuffer(payload, np.uint8))

    def _list_frames(self, hops_list: list[Hops]) -> list[_CoalescedFrame]:
        first_chunks = [segment.chunk_indices[0] for segment in self._segments]
        frames: list[_CoalescedFrame] = []
        for hops in hops_list:
            open_frames: dict[tuple[int, int, int], tuple[_CoalescedFrame, int]] = {}
            routes = zip(
                hops.peers[first_chunks].tolist(),
                hops.stages[first_chunks].tolist(),
                self._waves,
                strict=True,
            )
            for item, route in enumerate(routes):
                if route[0] == NO_PEER:
                    continue
                frame, total = open_frames.get(route, (None, 0))
                if frame is None or total + self._value_counts[item] > self._max_value_count:
                    frame, total = (
                        _CoalescedFrame(FrameKey(self._kind, item, route[0]), [], route[1]),
                        0,
                    )
                    frames.append(frame)
                frame.items.append(item)
                open_frames[route] = (frame, total + self._value_counts[item])
        return frames

    def _split_frame(self, frame: _CoalescedFrame, forwards: bool, inputs: list[Bytes]) -> None:
        payload, start = inputs[0], _SIZE_TYPE.itemsize * len(frame.items)
        sizes = payload[:start].view(_SIZE_TYPE).tolist() if len(payload) >= start else []
        if start + sum(sizes) != len(payload):
            raise MalformedFrame(f"{len(payload)} bytes are not {len(frame.items)} segments")
        for item, size in zip(frame.items, sizes, strict=True):
            self._received[frame.key, item] = packed = payload[start : start + size]
            start += size
            if forwards:
                self.put(item, packed)
        self._context.dataflow.signal(Decoded(frame.key))


def _index_frames(frames: list[_CoalescedFrame]) -> dict[int, list[_CoalescedFrame]]:
    index: dict[int, list[_CoalescedFrame]] = {}
    for frame in frames:
        for item in frame.items:
            index.setdefault(item, []).append(frame)
    return index
