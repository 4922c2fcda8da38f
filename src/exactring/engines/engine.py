"""Running tasks on a concurrent.futures executor, and the chunks of a task on idle threads.

A task is a top-level function of arguments that pickle. It may run on any machine, in any order
and more than once, so it exchanges bulk data only through files.
"""

import functools
import sys
import threading
from collections import deque
from collections.abc import Callable, Generator, Hashable, Iterable, Iterator, Sequence
from concurrent.futures import CancelledError, Executor, Future, wait
from contextlib import closing, contextmanager
from contextvars import ContextVar, copy_context
from pathlib import Path
from typing import Any, NamedTuple, Self, TypeVar

from exactring.engines.parallel import OrderedPool
from exactring.engines.processes import ClusterError as ClusterError
from exactring.engines.processes import ProcessPool
from exactring.errors import InputError
from exactring.system.background import ThreadExecutor, start_daemon_call
from exactring.system.resources import read_available_memory_bytes

Item = TypeVar("Item")
Result = TypeVar("Result")

_PENDING_TASKS_PER_WORKER = 8  # so that one long task leaves no worker idle
_MAX_SHARED_VALUE_COUNT = 8
_MAX_BUSY_THREAD_COUNT = 12  # further threads mostly wait for the interpreter lock
_MIN_PROCESS_COUNT = 4  # fewer threads seldom do
_MEMORY_BYTES_PER_PROCESS = 3 << 29  # one needs about 1 GB


class EngineUsageError(InputError):
    """The command cannot run on this engine, whatever its rows are."""


class Engine:
    """Runs tasks on executor, which has worker_count workers and is shut down by close."""

    is_distributed = False  # whether tasks may run on other machines

    def __init__(self, executor: Executor, worker_count: int) -> None:
        self._executor, self.worker_count = executor, worker_count

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)

    def check_paths(self, paths: Iterable[Path]) -> None:
        """Raise InputError unless all workers see these absolute paths, or they are in a store."""

    def set_exchange_directory(self, directory: Path) -> None:
        """Name the directory for share_file, which the caller creates and deletes."""

    def share_file(self, path: Path) -> None:
        """Let later tasks read this local file, through shared_files.fetch_shared_file(path)."""

    @contextmanager
    def use_processes(self, module_name: str, cache_directory: Path) -> Iterator[None]:
        """Announce tasks of module_name that are long enough to start local processes for them."""
        yield

    def map_tasks(
        self, function: Callable[..., Result], arguments: Iterable[Sequence[Any]]
    ) -> Generator[Result, None, None]:
        """Yield function(*item) for each item of arguments. Exceptions keep that order too.

        Unless is_distributed, no task is running once the generator has ended or is closed.
        """
        return self._map_calls(self._executor, function, arguments, lambda: None)

    def overlap_stages(
        self, first: Callable[[], Item], second: Callable[[], Result]
    ) -> tuple[Item, Result]:
        """Call both, which run too few tasks for a cluster. An error of first takes precedence."""
        if not self.is_distributed:
            return first(), second()
        future = start_daemon_call(functools.partial(copy_context().run, second), "stage")
        try:
            return first(), future.result()
        except Exception:
            wait([future])  # the caller deletes the tasks' files
            raise

    def _map_calls(
        self,
        executor: Executor,
        function: Callable[..., Result],
        arguments: Iterable[Sequence[Any]],
        cancel_running: Callable[[], None],
    ) -> Generator[Result, None, None]:
        futures: deque[Future[Result]] = deque()

        def take_result() -> Result:
            result = futures[0].result()  # an interrupt must leave the future in futures
            futures.popleft()
            return result

        try:
            for item in arguments:
                futures.append(executor.submit(function, *item))
                if len(futures) > _PENDING_TASKS_PER_WORKER * self.worker_count:
                    yield take_result()
            while futures:
                yield take_result()
        finally:
            running = [future for future in futures if not future.cancel()]
            cancel_running()
            wait(running)


class _SharedValues:
    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._values: dict[Hashable, Any] = {}

    def clear_values(self) -> None:
        self._values = {}

    def load_value(self, function: Callable[..., Result], *arguments: Hashable) -> Result:
        key = function, arguments
        with self._lock:
            if key not in (values := self._values):
                if len(values) >= _MAX_SHARED_VALUE_COUNT:
                    del values[next(iter(values))]
                values[key] = function(*arguments)
            value: Result = values[key]
            return value


class _TaskGroup(NamedTuple):
    """The tasks of one call of LocalEngine.map_tasks."""

    pool: OrderedPool
    shared_values: _SharedValues
    unfinished_indices: set[int]
    is_cancelled: threading.Event

    def count_threads_per_task(self) -> int:
        if (task_count := len(self.unfinished_indices)) == 1:
            return self.pool.worker_count
        return max(1, _limit_task_count(self.pool.worker_count) // task_count)


def _limit_task_count(worker_count: int) -> int:
    """A thread that also reads its chunks needs more memory (journal/prepare-graph.md)."""
    return min(worker_count, max(_MAX_BUSY_THREAD_COUNT, worker_count * 3 // 4))


_current_group: ContextVar[_TaskGroup | None] = ContextVar("task_group", default=None)
_current_values: ContextVar[_SharedValues] = ContextVar("shared_values")
_process_values = _SharedValues()


class LocalEngine(Engine):
    """Threads of this process. While it has fewer tasks than threads, map_chunks uses the rest."""

    def __init__(self, worker_count: int | None = None) -> None:
        self._pool, self._shared_values = OrderedPool(worker_count), _SharedValues()
        worker_count = self._pool.worker_count
        super().__init__(ThreadExecutor(_limit_task_count(worker_count), "task"), worker_count)
        self._processes: tuple[ProcessPool, Executor] | None = None

    def close(self) -> None:
        super().close()
        self._pool.close()

    @contextmanager
    def use_processes(self, module_name: str, cache_directory: Path) -> Iterator[None]:
        """Processes run each call of map_tasks that has a task for every one of them."""
        count = self.worker_count
        fitting_count = read_available_memory_bytes() // _MEMORY_BYTES_PER_PROCESS
        if not (sys.executable and _MIN_PROCESS_COUNT <= count <= fitting_count):
            yield
            return
        with (
            closing(ProcessPool(count, module_name, cache_directory)) as pool,
            ThreadExecutor(count, "process") as executor,
        ):
            self._processes = pool, executor
            try:
                yield
            finally:
                self._processes = None

    def map_tasks(
        self, function: Callable[..., Result], arguments: Iterable[Sequence[Any]]
    ) -> Generator[Result, None, None]:
        items = list(arguments)
        if self._processes and len(items) >= self.worker_count:
            pool, executor = self._processes
            run_call, cancel_calls = pool.bind_call(function, find_shared_arguments(items))
            yield from self._map_calls(executor, run_call, items, cancel_calls)
            return
        indices = set(range(len(items)))
        group = _TaskGroup(self._pool, self._shared_values, indices, threading.Event())

        def run_task(index: int, item: Sequence[Any]) -> Result:
            tokens = _current_group.set(group), _current_values.set(group.shared_values)
            try:
                return function(*item)
            finally:
                _current_group.reset(tokens[0])
                _current_values.reset(tokens[1])
                indices.remove(index)

        if len(items) == 1:
            yield run_task(0, items[0])
        else:
            yield from self._map_calls(
                self._executor, run_task, enumerate(items), group.is_cancelled.set
            )


def find_shared_arguments(items: Sequence[Sequence[Any]]) -> dict[int, Any]:
    """Return by position the arguments that are one object in all items."""
    return {i: x for i, x in enumerate(items[0]) if all(item[i] is x for item in items)}


def map_chunks(
    function: Callable[[Item], Result], items: Iterable[Item], read_ahead_share: float = 1
) -> Generator[Result, None, None]:
    """Yield function(item) in order. In a task of a LocalEngine, calls overlap on idle threads.

    read_ahead_share scales the number of items in flight, which is one for each such thread.
    """
    if (group := _current_group.get()) is None:
        yield from map(function, items)
        return

    def run_chunk(item: Item) -> Result:
        if group.is_cancelled.is_set():
            raise CancelledError
        token = _current_values.set(group.shared_values)
        try:
            return function(item)
        finally:
            _current_values.reset(token)

    def count_threads() -> int:
        """Return 0 if the task's own thread suffices."""
        count = group.count_threads_per_task()
        return int(count * read_ahead_share) if count > 1 else 0

    iterator = iter(items)
    if count_threads() == 0:
        for result in map(run_chunk, iterator):
            yield result
            del result  # or two chunks would be in memory
            if count_threads() > 0:
                break
    yield from group.pool.map_items(run_chunk, iterator, lambda: max(1, count_threads() - 1))


def count_task_threads() -> int:
    """Return how many threads map_chunks would use now."""
    return 1 if (group := _current_group.get()) is None else group.count_threads_per_task()


def load_shared(function: Callable[..., Result], *arguments: Hashable) -> Result:
    """Return function(*arguments), which the tasks of one process compute once and share.

    The arguments must determine the result, so a path needs the hash of its content.
    """
    return _current_values.get(_process_values).load_value(function, *arguments)


def clear_shared_values() -> None:
    """Free the results of load_shared in a worker that outlives its command."""
    _process_values.clear_values()
