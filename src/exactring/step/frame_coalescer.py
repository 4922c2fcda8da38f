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

MAX_BUNDLE_VALUE_COUNT = 16 * CHUNK_VALUE_COUNT
_SIZE_TYPE = np.dtype("<u4")


class _Bundle(NamedTuple):
    key: FrameKey  # its item is that of the first segment
    items: list[int]
    stage: int


class Bundler:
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
        """A frame has up to MAX_BUNDLE_VALUE_COUNT values, or up to min_size if that is more."""
        self._max_value_count = max(MAX_BUNDLE_VALUE_COUNT, min_size)
        self._context, self._kind, self._segments, self._waves = context, kind, segments, waves
        self._value_counts = [
            int(context.layout.chunk_value_counts[s.chunk_indices].sum()) for s in segments
        ]
        self._incoming = self._list_bundles(phase.incoming)
        self._sources, self._targets = (
            _index_bundles(self._incoming),
            _index_bundles(self._list_bundles(phase.outgoing)),
        )
        self._received: dict[tuple[FrameKey, int], Bytes] = {}
        self._unsent: dict[FrameKey, dict[int, Bytes]] = defaultdict(dict)
        self._lock = threading.Lock()

    def add_tasks(self, graph: Graph, forwards: bool) -> None:
        """Split the incoming frames. If forwards, their segments go on unchanged."""
        for bundle in self._incoming:
            limit = sum(
                _SIZE_TYPE.itemsize + compute_packed_limit(self._value_counts[item], 8)
                for item in bundle.items
            )
            graph.add_task(
                functools.partial(self._split_frame, bundle, forwards), [bundle.key], (), limit
            )

    def list_events(self, item: int) -> tuple[Hashable, ...]:
        """Return the events after which take(item) has all its payloads."""
        return tuple(Decoded(bundle.key) for bundle in self._sources.get(item, ()))

    def list_stages(self, item: int) -> tuple[int, ...]:
        """Return the stage of each frame in which segment item leaves."""
        return tuple(bundle.stage for bundle in self._targets.get(item, ()))

    def has_targets(self, item: int) -> bool:
        return item in self._targets

    def take(self, item: int) -> list[Bytes]:
        return [self._received.pop((bundle.key, item)) for bundle in self._sources.get(item, ())]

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

    def _list_bundles(self, hops_list: list[Hops]) -> list[_Bundle]:
        first_chunks = [segment.chunk_indices[0] for segment in self._segments]
        bundles: list[_Bundle] = []
        for hops in hops_list:
            open_bundles: dict[tuple[int, int, int], tuple[_Bundle, int]] = {}
            routes = zip(
                hops.peers[first_chunks].tolist(),
                hops.stages[first_chunks].tolist(),
                self._waves,
                strict=True,
            )
            for item, route in enumerate(routes):
                if route[0] == NO_PEER:
                    continue
                bundle, total = open_bundles.get(route, (None, 0))
                if bundle is None or total + self._value_counts[item] > self._max_value_count:
                    bundle, total = _Bundle(FrameKey(self._kind, item, route[0]), [], route[1]), 0
                    bundles.append(bundle)
                bundle.items.append(item)
                open_bundles[route] = (bundle, total + self._value_counts[item])
        return bundles

    def _split_frame(self, bundle: _Bundle, forwards: bool, inputs: list[Bytes]) -> None:
        payload, start = inputs[0], _SIZE_TYPE.itemsize * len(bundle.items)
        sizes = payload[:start].view(_SIZE_TYPE).tolist() if len(payload) >= start else []
        if start + sum(sizes) != len(payload):
            raise MalformedFrame(f"{len(payload)} bytes are not {len(bundle.items)} segments")
        for item, size in zip(bundle.items, sizes, strict=True):
            self._received[bundle.key, item] = packed = payload[start : start + size]
            start += size
            if forwards:
                self.put(item, packed)
        self._context.dataflow.signal(Decoded(bundle.key))


def _index_bundles(bundles: list[_Bundle]) -> dict[int, list[_Bundle]]:
    index: dict[int, list[_Bundle]] = {}
    for bundle in bundles:
        for item in bundle.items:
            index.setdefault(item, []).append(bundle)
    return index
