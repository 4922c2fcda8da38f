"""The tasks that join packed parts into few frames, and split the frames that arrive.

A frame costs system calls, a TLS record and a task, which is more than packing a small part does
(journal/ring-step.md).
"""

import functools
from collections.abc import Hashable, Iterable, Sequence
from typing import Any

import numpy as np

from exactring.job.arrays import Bytes, Int64Array
from exactring.step.codec.parts import SIZE_BYTES, join_frame, split_frame
from exactring.step.collective.dataflow import Decoded, Graph
from exactring.step.context import RingContext
from exactring.transport.errors import MalformedFrame
from exactring.transport.frames import FrameKey
from exactring.transport.link_io import URGENT


class FrameCoalescer:
    """A step's part table. Each part has a name, a slot, and an event that provides it.

    The value of that event owns the part's memory. A task that reads a part has the event among
    its inputs, so the memory lives exactly until the last such task has run.
    """

    def __init__(self, context: RingContext, graph: Graph) -> None:
        self._context, self.graph = context, graph
        self.sources: set[int] = set()  # the peers of all frames
        self.targets: set[int] = set()
        self._slots: dict[Hashable, int] = {}
        self._events: list[Hashable] = []
        self.table: Int64Array = np.zeros((0, 2), np.int64)  # see codec.parts

    def add_parts(self, names: Sequence[Hashable], event: Hashable) -> Int64Array:
        """Return new slots for parts that the caller enters before it signals event."""
        start = len(self._events)
        self._slots.update(zip(names, range(start, start + len(names)), strict=True))
        self._events += [event] * len(names)
        assert len(self._slots) == len(self._events), f"one of the parts {names} has two sources"
        if len(self._events) > len(self.table):
            self.table = np.zeros((2 * len(self._events), 2), np.int64)
        return np.arange(start, len(self._events))

    def find_slots(self, names: Iterable[Hashable]) -> Int64Array:
        return np.array([self._slots[name] for name in names], np.int64)

    def list_events(self, names: Iterable[Hashable]) -> tuple[Hashable, ...]:
        """Return the events that provide those parts, each once."""
        return tuple(dict.fromkeys(self._events[self._slots[name]] for name in names))

    def add_receiver(self, key: FrameKey, names: Sequence[Hashable], byte_limit: int) -> None:
        """Expect the frame key, with parts of at most byte_limit bytes in all."""
        self.sources.add(key.peer)
        slots = self.add_parts(names, Decoded(key))
        run = functools.partial(self._split_frame, Decoded(key), slots)
        self.graph.add_task(run, [key], (), byte_limit + SIZE_BYTES * len(names))

    def add_sender(
        self,
        keys: Sequence[FrameKey],
        names: Sequence[Hashable],
        priority: int = URGENT,
    ) -> None:
        """Send those parts as each frame of keys, as soon as all of them exist."""
        self.targets.update(key.peer for key in keys)
        run = functools.partial(self._send_frames, keys, self.find_slots(names), priority)
        self.graph.add_task(run, self.list_events(names))

    def _split_frame(self, event: Decoded, slots: Int64Array, inputs: list[Bytes]) -> None:
        if not split_frame(self.table, slots, inputs[0]):
            raise MalformedFrame(f"{len(inputs[0])} bytes are not {len(slots)} parts")
        self._context.dataflow.signal(event, inputs[0])

    def _send_frames(
        self, keys: Sequence[FrameKey], slots: Int64Array, priority: int, _: list[Any]
    ) -> None:
        payload = join_frame(self.table, slots)
        for key in keys:
            self._context.send(key, payload, priority)
