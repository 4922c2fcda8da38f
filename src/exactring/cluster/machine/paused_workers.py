"""Finding a paused worker for which its machine waits.

Its locks cannot be taken away, because it would finish its write when it continues. So its parent
kills it (journal/bugs/new-paused-worker-blocks-machine.md).
"""

import time
from collections.abc import Callable
from pathlib import Path

_PAUSED_STATES = b"T", b"t"  # by a signal, and by a debugger. A wait for a slow disk is "D".


class PauseMonitor:
    """Observes the successive processes of one worker."""

    def __init__(self, read_failure_timeout_s: Callable[[], float]) -> None:
        self._read_timeout_s = read_failure_timeout_s
        self._pause_id: object = None
        self._paused_at_s = 0.0

    def is_blocking(self, pid: int, is_awaited: bool = False) -> bool:
        """Return whether pid has been paused for a failure timeout, and something waits for it."""
        try:
            pause_id, now_s = _read_pause_id(pid), time.monotonic()
            if pause_id != self._pause_id:
                self._pause_id, self._paused_at_s = pause_id, now_s
            if pause_id is None or now_s < self._paused_at_s + self._read_timeout_s():
                return False
            return is_awaited or _has_lock_waiters(pid)
        except OSError:  # /proc may be restricted
            return False


def _read_pause_id(pid: int) -> object:
    """Return None unless pid is paused, and otherwise a value that changes whenever it runs."""
    lines = Path(f"/proc/{pid}/status").read_bytes().splitlines()
    if not any(line.startswith(b"State:") and line.split()[1] in _PAUSED_STATES for line in lines):
        return None
    return pid, [line for line in lines if b"ctxt_switches" in line]


def _has_lock_waiters(pid: int) -> bool:
    """A lock's line is "ID: FLOCK ADVISORY WRITE PID ...", and a waiter's starts with "ID: ->"."""
    rows = [line.split() for line in Path("/proc/locks").read_text().splitlines()]
    awaited_ids = {row[0] for row in rows if row[1] == "->"}
    return any(row[0] in awaited_ids and row[4] == str(pid) for row in rows)
