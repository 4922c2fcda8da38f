"""A moment that this host can store, and whose age it can later measure by its own clocks."""

import functools
import time
from pathlib import Path

from msgspec import Struct


class ClockMark(Struct, frozen=True):
    boot_id: str  # empty if /proc is restricted
    boot_s: float  # CLOCK_BOOTTIME, which no adjustment of the wall clock changes
    unix_s: float


def create_clock_mark(age_s: float) -> ClockMark:
    return ClockMark(_read_boot_id(), _read_boot_s() - age_s, time.time() - age_s)


def measure_age_s(mark: ClockMark) -> float:
    """Only after a reboot does the result depend on the wall clock."""
    boot_id, wall_age_s = _read_boot_id(), time.time() - mark.unix_s
    if not (boot_id and mark.boot_id):
        return max(wall_age_s, 0.0)
    if boot_id == mark.boot_id:
        return max(_read_boot_s() - mark.boot_s, 0.0)
    return max(wall_age_s, _read_boot_s())


def _read_boot_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


@functools.cache
def _read_boot_id() -> str:
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    except OSError:
        return ""
