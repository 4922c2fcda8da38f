"""When the interpreter was started (journal/bugs/new-stop-misses-starting-coordinator.md)."""

import os
import time

# In /proc/self/stat after the command name: the fields cminflt and starttime of proc(5).
_CHILD_FAULT_COUNT_INDEX, _START_TICK_INDEX = 8, 19


def measure_start_duration_s() -> float:
    """Return a lower bound of the time since the interpreter's start."""
    durations_s = [0.0]
    if fields := _read_process_fields("schedstat"):  # its time on a core and in a run queue
        durations_s.append((int(fields[0]) + int(fields[1])) / 1e9)
    # exec keeps the start time of a shell, whose earlier commands may include `stop`.
    if (fields := _read_process_fields("stat")) and int(fields[_CHILD_FAULT_COUNT_INDEX]) == 0:
        forked_at_s = (int(fields[_START_TICK_INDEX]) + 1) / os.sysconf("SC_CLK_TCK")
        durations_s.append(time.clock_gettime(time.CLOCK_BOOTTIME) - forked_at_s)
    return max(durations_s)


def _read_process_fields(name: str) -> list[bytes]:
    try:
        with open(f"/proc/self/{name}", "rb") as file:
            return file.read().rpartition(b")")[2].split()
    except OSError:
        return []
