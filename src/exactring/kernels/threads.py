"""A worker's compute threads: for Python tasks that call kernels, and for loops inside kernels."""

import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import TypeVar

import numpy as np

from exactring.job.arrays import Bytes
from exactring.kernels.buffers import allocate_arrays
from exactring.kernels.parallel import CONTEXT_BYTES
from exactring.kernels.task_queue import (
    CONTEXT_QUEUE,
    CONTEXT_SCRATCH,
    QUEUE_BYTES,
    close_queue,
    initialize_queue,
    serve_jobs,
)

Result = TypeVar("Result")


class ThreadPool:
    """Runs indexed tasks on thread_count threads, of which the calling thread is one."""

    def __init__(self, thread_count: int) -> None:
        self.thread_count = thread_count
        self._executor = ThreadPoolExecutor(max(1, thread_count - 1), "compute")
        self._queue: Bytes | None = None
        self._helpers: list[threading.Thread] = []
        self._stop_helpers: Callable[[], object] = lambda: None
        self._thread_state, self._lock = threading.local(), threading.Lock()

    def get_context(self) -> int:
        """Return the calling thread's context for kernels.parallel; it ends with the thread."""
        state = self._thread_state
        if not hasattr(state, "context"):
            state.memory = _allocate_context(self._start_helpers())
            state.context = state.memory.ctypes.data
        context: int = state.context
        return context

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

    def close(self) -> None:
        self._executor.shutdown()
        self._stop_helpers()
        for helper in self._helpers:
            helper.join()

    def _start_helpers(self) -> Bytes | None:
        """Return the job queue, or None for a single thread. The first call starts its helpers."""
        with self._lock:
            if self._queue is None and self.thread_count > 1:
                [queue] = allocate_arrays([((QUEUE_BYTES,), np.uint8)])
                initialize_queue(queue.ctypes.data)
                self._queue, count = queue, self.thread_count - 1
                self._stop_helpers = weakref.finalize(
                    self, lambda: close_queue(queue.ctypes.data, count)
                )
                for _ in range(count):
                    helper = threading.Thread(target=_serve, args=[queue], name="jobs", daemon=True)
                    helper.start()
                    self._helpers.append(helper)
            return self._queue


def _allocate_context(queue: Bytes | None) -> Bytes:
    buffer = np.empty(2 * CONTEXT_BYTES, np.uint8)  # NumPy requests huge pages from this size on
    context = buffer[-buffer.ctypes.data % CONTEXT_BYTES :]
    header = context[:CONTEXT_SCRATCH].view(np.int64)
    header.fill(0)
    header[CONTEXT_QUEUE // header.itemsize] = 0 if queue is None else queue.ctypes.data
    return context


def _serve(queue: Bytes) -> None:
    context = _allocate_context(queue)
    serve_jobs(context.ctypes.data)
