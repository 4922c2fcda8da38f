"""Background threads that end the process on an unexpected error, so that it is restarted."""

import logging
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

RESTART_EXIT_CODE = 1

_logger = logging.getLogger(__name__)


class SerialThread:
    """Runs tasks in order. The thread starts with the first task."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._executor = ThreadPoolExecutor(1, name)
        self.is_busy = False

    def submit(self, task: Callable[[], object]) -> None:
        self._executor.submit(self._run_task, task)

    def _run_task(self, task: Callable[[], object]) -> None:
        self.is_busy = True
        try:
            task()
        except BaseException:
            # A process that heartbeats without this thread's answers would block the cluster.
            _logger.exception("the %s thread failed", self._name)
            os._exit(RESTART_EXIT_CODE)
        self.is_busy = False
