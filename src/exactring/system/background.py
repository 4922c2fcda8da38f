"""Running calls on other threads where the exit handling of ThreadPoolExecutor does not fit."""

import functools
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

try:
    from concurrent.futures import ThreadPoolExecutor
except RuntimeError:
    # The main thread has returned, so the module cannot register its exit handler. Calling that at
    # once gives the state that an earlier import would have now.
    _register_atexit = vars(threading)["_register_atexit"]
    vars(threading)["_register_atexit"] = lambda handler, *args, **kwargs: handler(*args, **kwargs)
    try:
        from concurrent.futures import ThreadPoolExecutor
    finally:
        vars(threading)["_register_atexit"] = _register_atexit

Result = TypeVar("Result")


def start_daemon_call(call: Callable[[], Result], thread_name: str) -> Future[Result]:
    """Unlike a call in a ThreadPoolExecutor, it does not delay the exit of the process."""
    future: Future[Result] = Future()
    future.set_running_or_notify_cancel()
    threading.Thread(target=_run_call, args=[call, future], name=thread_name, daemon=True).start()
    return future


def _run_call(call: Callable[[], Result], future: Future[Result]) -> None:
    try:
        future.set_result(call())
    except Exception as error:
        future.set_exception(error)


class ThreadExecutor(ThreadPoolExecutor):
    """Also accepts tasks after the main thread has returned, which its base class refuses."""

    def __init__(self, max_workers: int, thread_name_prefix: str = "") -> None:
        super().__init__(max_workers, thread_name_prefix)
        self._late_tasks: deque[tuple[Callable[[], Any], Future[Any]]] = deque()
        self._late_threads: set[threading.Thread] = set()  # each ends when no task is left
        self._late_lock, self._is_closed = threading.Lock(), False

    def submit(
        self, function: Callable[..., Result], /, *args: Any, **kwargs: Any
    ) -> Future[Result]:
        try:
            return super().submit(function, *args, **kwargs)
        except RuntimeError as error:
            # An idle worker marks its executor as shut down when the main thread returns.
            if self._is_closed or "shutdown" not in str(error):
                raise
        future: Future[Result] = Future()
        with self._late_lock:
            self._late_tasks.append((functools.partial(function, *args, **kwargs), future))
            if len(self._late_threads) < self._max_workers:
                (thread := threading.Thread(target=self._run_late_tasks)).start()
                self._late_threads.add(thread)
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        self._is_closed = True
        super().shutdown(wait, cancel_futures=cancel_futures)
        with self._late_lock:
            tasks, threads = list(self._late_tasks), list(self._late_threads)
        for _, future in tasks if cancel_futures else ():
            future.cancel()
        for thread in threads if wait else ():
            thread.join()

    def _run_late_tasks(self) -> None:
        while True:
            with self._late_lock:
                if not self._late_tasks:
                    self._late_threads.remove(threading.current_thread())
                    return
                call, future = self._late_tasks.popleft()
            if future.set_running_or_notify_cancel():
                _run_call(call, future)
