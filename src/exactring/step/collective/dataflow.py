"""Runs a collective as a graph of tasks, each of which waits for frames and events."""

import heapq
import threading
import time
from collections.abc import Callable, Collection, Hashable, Iterable, Sequence
from concurrent.futures import Future
from typing import Any, NamedTuple

from exactring.kernels.threads import ThreadPool
from exactring.system import tracing
from exactring.transport.errors import LinkError, MalformedFrame
from exactring.transport.frames import Frame, FrameKey, Header
from exactring.transport.link_io import IoThread
from exactring.transport.wait_timer import WaitTimer

# Large tasks spread over the pool inside their kernels, so more threads only queue for the GIL.
MAX_THREAD_COUNT = 3

_ReadyTasks = tuple[list[int], list[dict[Hashable, Any]]]  # their indices, and their inputs' values
_TaskHeap = list[tuple[tuple[int, ...], int]]  # priority and index


class Decoded(NamedTuple):
    """The event that frame has been taken apart."""

    frame: FrameKey


class TaskGroup(NamedTuple):
    """Tasks of which several run as one call, if they are ready together."""

    run: Callable[[list[int]], None]  # gets their indices
    sizes: dict[int, int]  # by task index
    max_size: int  # of a call with more than one task
    is_long: bool  # a call takes milliseconds, without the GIL


class Task(NamedTuple):
    run: Callable[[list[Any]], None]  # gets the values of inputs, in order
    inputs: tuple[Hashable, ...]  # a FrameKey has a payload; anything else is an event
    priority: tuple[int, ...]  # the lowest runs first


def _list_frames(inputs: tuple[Hashable, ...]) -> list[FrameKey]:
    """Return the frames among inputs, and those whose Decoded events are among them."""
    origins = [key.frame if isinstance(key, Decoded) else key for key in inputs]
    return [key for key in origins if isinstance(key, FrameKey)]


def _describe_task(task: Task) -> str:
    function = getattr(task.run, "func", task.run)
    return f"{function.__name__.lstrip('_')} {' '.join(str(int(p)) for p in task.priority)}"


class Graph:
    """Tasks, some of which may be barriers: a barrier runs after all those added before it."""

    def __init__(self, late_kinds: Collection[int] = ()) -> None:
        """A task is late if it reads a frame of late_kinds. A barrier may leave those out."""
        self._late_kinds = late_kinds
        self._late_indices: set[int] = set()
        self.tasks: list[Task] = []
        self.consumers: dict[Hashable, list[int]] = {}
        self.input_counts: list[int] = []
        self.successors: list[list[int]] = []  # by task
        self.payload_limits: dict[tuple[int, int], int] = {}
        self.groups: dict[int, TaskGroup] = {}  # by task

    def add_task(
        self,
        run: Callable[[list[Any]], None],
        inputs: Iterable[Hashable],
        priority: tuple[int, ...] = (),
        payload_limit: int = 0,
        predecessors: Collection[int] = (),
        is_late: bool = False,
    ) -> int:
        """Return the task's index. It also waits for the tasks whose indices are predecessors."""
        task, index = Task(run, tuple(inputs), priority), len(self.tasks)
        for key in task.inputs:
            self.consumers.setdefault(key, []).append(index)
            if isinstance(key, FrameKey):
                self.payload_limits[key.kind, key.item] = max(
                    payload_limit, self.payload_limits.get(key[:2], 0)
                )
        for predecessor in predecessors:
            self.successors[predecessor].append(index)
        if is_late or any(key.kind in self._late_kinds for key in _list_frames(task.inputs)):
            self._late_indices.add(index)
        self.tasks.append(task)
        self.successors.append([])
        self.input_counts.append(len(task.inputs) + len(predecessors))
        return index

    def add_to_group(self, index: int, group: TaskGroup, size: int) -> None:
        self.groups[index], group.sizes[index] = group, size

    def add_dependency(self, predecessor: int, successor: int) -> None:
        self.successors[predecessor].append(successor)
        self.input_counts[successor] += 1

    def add_barrier(
        self, run: Callable[[list[Any]], None], awaits_late: bool = True, start: int = 0
    ) -> int:
        """Add a task that runs after those from the index start on, and return its index."""
        skipped = set() if awaits_late else self._late_indices
        return self.add_task(run, (), predecessors=set(range(start, len(self.tasks))) - skipped)


class Dataflow:
    """One generation's collectives, one after the other, on the caller and the pool's threads."""

    def __init__(self, pool: ThreadPool, thread_count: int, on_failure: Callable[[], None]) -> None:
        # The largest payload of each (kind, item) that may arrive in any collective.
        self.payload_limits: dict[tuple[int, int], int] = {}
        self.collective = self.finished_collective = self.step = 0
        self.idle_seconds = 0.0  # for which the caller has had no task in this collective
        self.waits = WaitTimer()
        self.finished_task_count = 0  # of all collectives
        self._pool, self._on_failure = pool, on_failure
        self._thread_count = min(thread_count, MAX_THREAD_COUNT)
        self._max_helper_count = self._thread_count - 1
        self._io_thread: IoThread | None = None  # whose sockets the caller serves
        self._changed = threading.Condition(threading.Lock())
        self._error: BaseException | None = None
        self._deferred_error: tuple[int, BaseException] | None = None
        self._early_frames: dict[FrameKey, Frame] = {}
        self._graph = Graph()
        self._received: set[Hashable] = set()
        self._values: dict[int, dict[Hashable, Any]] = {}
        self._missing_counts: list[int] = []
        self._ready: _TaskHeap = []
        self._helper_ready = self._ready  # unless offload_long_tasks has separated them
        self._unfinished_count = self._helper_count = 0
        self._is_caller_waiting = False

    def share_sockets(self, io_thread: IoThread | None) -> None:
        """Serve the sockets of io_thread between tasks, if the caller is the only task thread."""
        self._io_thread = io_thread if self._thread_count == 1 else None

    def offload_long_tasks(self) -> None:
        """Run the long task groups on one helper, so that no frame waits behind them.

        A helper for any task would contend for the GIL at every frame (journal/hop-latency.md).
        """
        assert self._thread_count == 1 and self._io_thread is None
        self._helper_ready, self._max_helper_count = [], 1

    def run(self, step: int, graph: Graph, caller_tasks: Sequence[Callable[[], None]] = ()) -> None:
        """Run graph. caller_tasks run in order on this thread, whenever few tasks are ready."""
        start_s = time.monotonic()
        try:
            self._start_graph(step, graph)
            for caller_task in caller_tasks:
                while task := self._take_task(minimum_ready_count=self._thread_count):
                    self._run_task(*task)
                self.raise_error()
                caller_task()
            self._run_tasks()
        except BaseException as error:
            self.fail(error)
            self._wait_for_helpers()
            raise
        self.finished_collective = self.collective
        tracing.record_span("collective", start_s, step=step)

    def signal(self, event: Hashable, value: Any = None) -> None:
        with self._changed:
            self._provide_input(event, value)

    def signal_when_done(self, event: Hashable, future: Future[None]) -> None:
        """Signal event when future is done. Until then, no wait counts as one for peers."""

        def signal_event(_: Future[None]) -> None:
            self.waits.is_suspended = False
            with self._changed:
                if self._error is None:  # otherwise the I/O thread may have stopped
                    self._provide_input(event, None)
                    if self._io_thread:
                        self._io_thread.wake_server()

        self.waits.is_suspended = True
        future.add_done_callback(signal_event)

    def check_header(self, header: Header) -> None:
        limit = self.payload_limits.get(header.key[:2], -1)
        if header.payload_bytes > limit:
            raise MalformedFrame(f"{header} is unknown or exceeds {limit} bytes")

    def deliver(self, frame: Frame) -> None:
        header = frame.header
        if tracing.IS_ENABLED:
            tracing.record_span("frame", time.monotonic(), key=header.key, size=len(frame.payload))
        with self._changed:
            # Every collective ends with a round trip to rank 0, so a peer is at most one ahead.
            if header.collective == self.collective + 1 and header.key not in self._early_frames:
                self._early_frames[header.key] = frame
            elif header.collective == self.collective:
                self._accept_frame(frame)
            else:
                raise MalformedFrame(
                    f"{header} is a duplicate or not of collective {self.collective}"
                )

    def fail(self, error: BaseException) -> None:
        with self._changed:
            if self._error is not None:
                return
            self._error = error
            self._changed.notify_all()
        self._on_failure()

    def fail_after(self, collective: int, error: BaseException) -> None:
        """Fail any collective later than the given one."""
        with self._changed:
            self._deferred_error = (collective, error)
            is_due = self.collective > collective
        if is_due:
            self.fail(error)

    @property
    def has_failed(self) -> bool:
        return self._error is not None

    @property
    def is_waiting_for_frames(self) -> bool:
        return self.waits.is_waiting and not self._helper_count

    def list_missing_frames(self) -> list[FrameKey]:
        """Return the frames of the current collective that have not arrived."""
        with self._changed:
            keys = self._graph.consumers.keys() - self._received
        return [key for key in keys if isinstance(key, FrameKey)]

    def raise_error(self) -> None:
        if self._error is not None:
            raise self._error

    def _start_graph(self, step: int, graph: Graph) -> None:
        with self._changed:
            self.raise_error()
            self.collective, self.step, self._graph = self.collective + 1, step, graph
            if self._deferred_error is not None and self.collective > self._deferred_error[0]:
                raise self._deferred_error[1]
            self._received, self._values = set(), {}
            self._unfinished_count, self.idle_seconds = len(graph.tasks), 0.0
            self._missing_counts = graph.input_counts.copy()
            for index, count in enumerate(self._missing_counts):
                if not count:
                    self._schedule(index)
            frames, self._early_frames = self._early_frames, {}
            for frame in frames.values():
                try:
                    self._accept_frame(frame)
                except MalformedFrame as error:
                    raise LinkError(frame.header.key.peer, str(error)) from error

    def _accept_frame(self, frame: Frame) -> None:
        header, key = frame.header, frame.header.key
        if header.step != self.step or key in self._received or key not in self._graph.consumers:
            raise MalformedFrame(f"{header} is a duplicate or not part of step {self.step}")
        self._received.add(key)
        self._provide_input(key, frame.payload)

    def _provide_input(self, key: Hashable, value: Any) -> None:
        for index in self._graph.consumers.get(key, ()):
            if value is not None:
                self._values.setdefault(index, {})[key] = value
            self._count_input(index)

    def _count_input(self, index: int) -> None:
        self._missing_counts[index] -= 1
        if not self._missing_counts[index]:
            self._schedule(index)

    def _schedule(self, index: int) -> None:
        group = self._graph.groups.get(index)
        ready = self._helper_ready if group and group.is_long else self._ready
        heapq.heappush(ready, (self._graph.tasks[index].priority, index))
        if ready is self._ready and self._is_caller_waiting:
            self._is_caller_waiting = False
            self._changed.notify_all()
        elif ready is self._helper_ready:
            self._start_helper()

    def _start_helper(self) -> None:
        if self._helper_count < self._max_helper_count and self._error is None:
            self._helper_count += 1
            self._pool.start_task(self._run_helper)

    def _pop_task(self, ready: _TaskHeap) -> _ReadyTasks:
        indices = [heapq.heappop(ready)[1]]
        if ready and (group := self._graph.groups.get(indices[0])):
            size, others = group.sizes[indices[0]], []
            for entry in sorted(ready):
                size += group.sizes.get(entry[1], 0)
                if entry[1] in group.sizes and size <= group.max_size:
                    indices.append(entry[1])
                else:
                    others.append(entry)
            ready[:] = others  # a sorted list is a heap
        return indices, [self._values.pop(index, {}) for index in indices]

    def _take_task(self, minimum_ready_count: int) -> _ReadyTasks | None:
        with self._changed:
            self.raise_error()
            is_due = len(self._ready) >= minimum_ready_count
            return self._pop_task(self._ready) if is_due else None

    def _run_tasks(self) -> None:
        if self._io_thread is None:
            while task := self._wait_for_task():
                self._run_task(*task)
            return
        try:
            should_wait = False
            while self._unfinished_count:
                self.idle_seconds += self._io_thread.serve_sockets(should_wait)
                task = self._take_task(minimum_ready_count=1)
                if task:
                    self._run_task(*task)
                should_wait = not task
        finally:
            self._io_thread.resume_serving()

    def _wait_for_task(self) -> _ReadyTasks | None:
        with self._changed:
            while self._unfinished_count:
                self.raise_error()
                if self._ready:
                    return self._pop_task(self._ready)
                self._is_caller_waiting = True
                self.waits.start_wait()
                self._changed.wait()
                self.idle_seconds += self.waits.stop_wait()
                self._is_caller_waiting = False
            return None

    def _run_task(self, indices: list[int], values: list[dict[Hashable, Any]]) -> None:
        graph, start_s = self._graph, time.monotonic()
        task = graph.tasks[indices[0]]
        try:
            if len(indices) > 1:
                graph.groups[indices[0]].run(indices)
            else:
                task.run([values[0].get(key) for key in task.inputs])
        except MalformedFrame as error:
            peers = [key.peer for i in indices for key in _list_frames(graph.tasks[i].inputs)]
            raise LinkError(peers[0], f"{error} (from one of ranks {peers})") from error
        if tracing.IS_ENABLED:
            tracing.record_span(_describe_task(task), start_s)
        with self._changed:
            self._unfinished_count -= len(indices)
            self.finished_task_count += 1
            for index in indices:
                for successor in graph.successors[index]:
                    self._count_input(successor)
            if not self._unfinished_count:
                self._changed.notify_all()

    def _run_helper(self) -> None:
        """Run tasks until none is ready, then give the thread back to the backward pass."""
        while True:
            with self._changed:
                if not self._helper_ready or self._error is not None:
                    self._helper_count -= 1
                    if self._error is not None:
                        self._changed.notify_all()
                    return
                task = self._pop_task(self._helper_ready)
            try:
                self._run_task(*task)
            except BaseException as error:
                self.fail(error)

    def _wait_for_helpers(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._helper_count)
