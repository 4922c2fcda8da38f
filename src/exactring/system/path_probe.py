"""Calls on a user's path, whose mount may block them indefinitely, as a hard NFS mount does."""

import errno
from collections.abc import Callable, Iterable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from exactring.errors import ExactringError
from exactring.system.background import start_daemon_call

PROBE_TIMEOUT_S = 15.0  # a request's first attempt may be lost
PROBE_INTERVAL_S = 1.0
RESOLVE_TIMEOUT_S = 3.0

Result = TypeVar("Result")


def call_with_probes(paths: Iterable[Path], call: Callable[[], Result]) -> Result:
    """Return call(), which may take any time. Raise TimeoutError once a stat of paths hangs."""
    future, paths = start_daemon_call(call, "path"), list(paths)
    while not wait([future], PROBE_INTERVAL_S).done:
        for path in paths:
            probe = start_daemon_call(partial(stat_path, path), "probe")
            futures: list[Future[Any]] = [future, probe]
            if not wait(futures, PROBE_TIMEOUT_S, FIRST_COMPLETED).done:
                message = f"{path} has not answered for {PROBE_TIMEOUT_S:g} s"
                raise TimeoutError(errno.ETIMEDOUT, message)
    return future.result()


def stat_path(path: Path) -> None:
    with suppress(OSError, ExactringError):  # an error is an answer
        path.stat()


def resolve_path(path: Path) -> Path:
    """Return path.resolve(), or the absolute path during an outage of its mount."""
    try:
        return start_daemon_call(path.resolve, "path").result(RESOLVE_TIMEOUT_S)
    except OSError:
        return path.absolute()
