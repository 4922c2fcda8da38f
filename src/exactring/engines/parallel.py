"""Order-preserving parallel maps with a bounded number of tasks in flight."""

from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from typing import Self, TypeVar

from exactring.errors import InputError
from exactring.system.background import ThreadExecutor
from exactring.system.forks import call_after_fork
from exactring.system.resources import count_available_cores

Item = TypeVar("Item")
Result = TypeVar("Result")

MAX_WORKER_COUNT = 1024
MAX_DEFAULT_WORKER_COUNT = 16  # the sequential reader feeds no more


class OrderedPool:
    """Threads for tasks that spend their time in Arrow and in kernels, which release the GIL.

    Every such call must get the GIL back, so a task should make few (journal/prepare.md).
    """

    def __init__(self, worker_count: int | None = None) -> None:
        self._requested_count = worker_count
        if worker_count is None:
            worker_count = min(count_available_cores(), MAX_DEFAULT_WORKER_COUNT)
        if not 1 <= worker_count <= MAX_WORKER_COUNT:
            raise InputError(f"--workers {worker_count} must be 1 to {MAX_WORKER_COUNT}")
        self.worker_count = worker_count
        self._start_executor()
        call_after_fork(self._start_executor)

    def __reduce__(self) -> tuple[type[Self], tuple[int | None]]:
        return type(self), (self._requested_count,)

    def _start_executor(self) -> None:
        self._executor = ThreadExecutor(self.worker_count, "table")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Cancel the tasks that have not started, and wait for the others."""
        self._executor.shutdown(cancel_futures=True)

    @contextmanager
    def drain_on_error(self) -> Iterator[None]:
        """After an exception, end all tasks, so that none uses what the caller then releases."""
        try:
            yield
        except BaseException:
            self.close()
            self._start_executor()
            raise

    def submit_task(self, function: Callable[..., Result], *arguments: object) -> Future[Result]:
        return self._executor.submit(function, *arguments)

    def map_items(
        self,
        function: Callable[[Item], Result],
        items: Iterable[Item],
        max_pending_count: int | Callable[[], int] | None = None,
    ) -> Generator[Result, None, None]:
        """Yield function(item) in the order of items, which are drawn only as needed.

        Exceptions keep that order too, including one that items raises. At most max_pending_count
        items, by default one for each worker, are in flight while the caller has a result.
        """
        futures: deque[Future[Result]] = deque()
        limit = max_pending_count or self.worker_count
        try:
            for future in self._submit_items(function, items):
                futures.append(future)
                count = limit() if callable(limit) else limit
                while futures and (len(futures) > count or futures[0].done()):
                    yield futures.popleft().result()
            while futures:
                yield futures.popleft().result()
        finally:
            for future in futures:
                future.cancel()

    def _submit_items(
        self, function: Callable[[Item], Result], items: Iterable[Item]
    ) -> Iterator[Future[Result]]:
        """A sole item runs on the calling thread: two thread switches cost more than one row."""
        pending_items: list[Item] = []
        last: Future[Result] = Future()
        try:
            for index, item in enumerate(items):
                pending_items.append(item)
                while index > 0 and pending_items:
                    yield self._executor.submit(function, pending_items.pop(0))
            if not pending_items:
                return
            last.set_result(function(pending_items.pop()))
        except Exception as error:
            yield from (self._executor.submit(function, item) for item in pending_items)
            last.set_exception(error)
        yield last
