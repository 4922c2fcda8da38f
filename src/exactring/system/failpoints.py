"""Named points at which a test injects a fault.

Failpoints are off unless EXACTRING_FAILPOINTS names a directory; set it in fault tests only
(journal/fault-testing.md). A test arms a failpoint by writing NAME or NAME@SCOPE into that
directory, where SCOPE is a machine name or MACHINE.WORKER_INDEX. The file holds "ACTION [SKIP]":

    kill   SIGKILL the process, once        pause   SIGSTOP the process, once
    error  raise ENOSPC while armed         block   block the calling thread while armed

A process ignores its first SKIP hits. A one-time action renames the file to NAME.fired.
"""

import errno
import os
import signal
import time
from collections import Counter
from pathlib import Path

_DIRECTORY = os.environ.get("EXACTRING_FAILPOINTS")
_BLOCK_POLL_INTERVAL_S = 0.05
_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
_suffixes = [""]
_hit_counts: Counter[Path] = Counter()


def set_scope(machine: str, worker_index: int) -> None:
    """Make this process answer to the failpoints of its machine and worker_index too."""
    _suffixes[:] = ["", f"@{machine}", f"@{machine}.{worker_index}"]


def hit(name: str) -> None:
    """Run the action that is armed for name, if there is one."""
    if _DIRECTORY is not None:
        for suffix in _suffixes:
            _run_action(Path(_DIRECTORY, name + suffix))


def _run_action(path: Path) -> None:
    try:
        action, *arguments = path.read_text().split()
    except (FileNotFoundError, ValueError):  # not armed, or still being written
        return
    _hit_counts[path] += 1
    if arguments and _hit_counts[path] <= int(arguments[0]):
        return
    if action == "error":
        raise OSError(errno.ENOSPC, f"failpoint {path.name}: {os.strerror(errno.ENOSPC)}")
    if action == "block":
        while path.exists():
            time.sleep(_BLOCK_POLL_INTERVAL_S)
        return
    _hit_counts[path] = 0
    try:
        path.rename(f"{path}.fired")
    except FileNotFoundError:  # another process fired it first
        return
    os.kill(os.getpid(), _SIGNALS[action])
