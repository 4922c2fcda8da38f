"""A worker's compute threads: for Python tasks that call kernels, and for loops inside kernels."""

import contextlib
import os
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import TypeVar

import numpy as np

from exactring.job.arrays import Bytes
from exactring.kernels.buffers import allocate_arrays
from exactring.kernels.parallel import THREAD_STATE_BYTES
from exactring.kernels.task_queue import (
    QUEUE_BYTES,
    THREAD_STATE_IS_BACKGROUND,
    THREAD_STATE_QUEUE,
    THREAD_STATE_SCRATCH,
    close_queue,
    initialize_queue,
    serve_loops,
)
from exactring.system.background import ThreadExecutor

Result = TypeVar("Result")


class ThreadPool:
    """Runs indexed tasks on thread_count threads, of which the calling thread is one."""

    def __init__(self, thread_count: int) -> None:
        self.thread_count = thread_count
        self._executor = ThreadExecutor(max(1, thread_count - 1), "compute")
        self._queue: Bytes | None = None
        self._helpers: list[threading.Thread] = []
        self._stop_helpers: Callable[[], object] = lambda: None
        self._thread_state, self._lock = threading.local(), threading.Lock()

    def get_thread_state_address(self) -> int:
        """Return the calling thread's state for kernels.parallel; it ends with the thread."""
        state = self._thread_state
        if not hasattr(state, "address"):
            state.memory = _allocate_thread_state(self._start_helpers())
            state.address = state.memory.ctypes.data
        address: int = state.address
        return address

    def lower_loop_priority(self) -> None:
        """Make the calling thread's loops background loops; see kernels.task_queue."""
        self.get_thread_state_address()
        self._thread_state.memory[THREAD_STATE_IS_BACKGROUND] = 1

    def run_tasks(self, run_task: Callable[[int], object], task_count: int) -> None:
        """Call run_task(0) to run_task(task_count - 1); return or raise when all have ended."""
        indices = iter(range(task_count))

        def drain_tasks() -> None:
            for index in indices:
                run_task(index)

        helper_count = min(self.thread_count, task_count) - 1
        futures = [self._executor.submit(drain_tasks) for _ in range(helper_count)]
        try:
            drain_tasks()
        finally:
            started = [future for future in futures if not future.cancel()]
            wait(started)
        for future in started:
            future.result()

    def start_task(self, run_task: Callable[[], Result]) -> Future[Result]:
        """Queue run_task for a thread other than the caller."""
        return self._executor.submit(run_task)

    def disable_helper_preemption(self) -> None:
        """Keep a helper that wakes from preempting a running thread, such as one that does I/O."""
        self._start_helpers()
        for helper in self._helpers:
            with contextlib.suppress(OSError):  # a sandbox may forbid it
                os.sched_setscheduler(helper.native_id or 0, os.SCHED_BATCH, os.sched_param(0))

    def close(self) -> None:
        self._executor.shutdown()
        self._stop_helpers()
        for helper in self._helpers:
            helper.join()

    def _start_helpers(self) -> Bytes | None:
        """Return the task queue, or None for a single thread. The first call starts its helpers."""
        with self._lock:
            if self._queue is None and self.thread_count > 1:
                [queue] = allocate_arrays([((QUEUE_BYTES,), np.uint8)])
                initialize_queue(queue.ctypes.data)
                self._queue, count = queue, self.thread_count - 1
                self._stop_helpers = weakref.finalize(
                    self, lambda: close_queue(queue.ctypes.data, count)
                )
                for _ in range(count):
                    helper = threading.Thread(
                        target=_serve, args=[queue], name="loops", daemon=True
                    )
                    helper.start()
                    self._helpers.append(helper)
            return self._queue


def _allocate_thread_state(queue: Bytes | None) -> Bytes:
    # NumPy requests huge pages from this size on.
    buffer = np.empty(2 * THREAD_STATE_BYTES, np.uint8)
    thread_state = buffer[-buffer.ctypes.data % THREAD_STATE_BYTES :]
    header = thread_state[:THREAD_STATE_SCRATCH].view(np.int64)
    header.fill(0)
    header[THREAD_STATE_QUEUE // header.itemsize] = 0 if queue is None else queue.ctypes.data
    return thread_state


def _serve(queue: Bytes) -> None:
    thread_state = _allocate_thread_state(queue)
    serve_loops(thread_state.ctypes.data)
