"""Running a call that may block for good, such as a request to a store that does not answer."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

Result = TypeVar("Result")


def start_daemon_call(call: Callable[[], Result], thread_name: str) -> Future[Result]:
    """Unlike a call in a ThreadPoolExecutor, it does not delay the exit of the process."""
    future: Future[Result] = Future()
    future.set_running_or_notify_cancel()

    def run_call() -> None:
        try:
            future.set_result(call())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_call, name=thread_name, daemon=True).start()
    return future
