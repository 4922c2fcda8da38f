"""Waiting for a child process that uses a user's paths, which may block it indefinitely."""

import asyncio
import errno
import subprocess
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from exactring.system.background import start_daemon_call
from exactring.system.files import list_directory
from exactring.system.path_probe import PROBE_INTERVAL_S, call_with_probes

Result = TypeVar("Result")


async def call_child(
    process: "subprocess.Popen[bytes]",
    call: Callable[[], Result],
    paths: Iterable[Path],
    idle_timeout_s: float,
) -> Result:
    """Return call(), which waits for process.

    Raises TimeoutError if one of paths hangs, or process is idle for idle_timeout_s.
    """
    future = asyncio.wrap_future(start_daemon_call(partial(call_with_probes, paths, call), "child"))
    activity, idle_s = None, 0.0
    try:
        while not (await asyncio.wait([future], timeout=PROBE_INTERVAL_S))[0]:
            previous, activity = activity, _read_activity(process.pid)
            # Counted in intervals, since this process may have been paused together with the child.
            idle_s = idle_s + PROBE_INTERVAL_S if activity == previous else 0.0
            if idle_s >= idle_timeout_s:
                message = f"process {process.pid} has made no progress for {idle_timeout_s:g} s"
                raise TimeoutError(errno.ETIMEDOUT, message)
        return future.result()
    finally:
        future.cancel()


def end_child(process: "subprocess.Popen[bytes]") -> None:
    """Do not wait for it: a call on a hung mount can outlast SIGKILL."""
    process.kill()
    start_daemon_call(process.wait, "child")


def _read_activity(pid: int) -> list[object]:
    """Return the processor time and the transferred bytes of pid and its descendants."""
    directory, activity = Path(f"/proc/{pid}"), list[object]()
    with suppress(OSError):  # it has exited, or the kernel lacks a file
        activity += (directory / "stat").read_bytes().rpartition(b")")[2].split()[11:15]
        for task in list_directory(directory / "task"):
            with suppress(OSError):
                activity += map(_read_activity, map(int, (task / "children").read_text().split()))
        activity.append((directory / "io").read_bytes())
    return activity
