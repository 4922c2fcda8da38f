"""Telling one machine's hung disk from a hang of a file system that most machines share."""

import math
from collections.abc import Mapping

from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.placement import MIN_HOLDER_COUNT
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.protocol import Heartbeat
from exactring.storage.commit_record import MachineId

# The operations of a shared hang start, end and are reported at slightly different times.
MAX_STALL_SKEW = 1  # failure timeouts
# After a stall this long, all machines probe their disks. A probe this long counts as a stall.
PROBE_DELAY = 1  # failure timeouts
DISK_STALL_REASON = "a disk operation makes no progress"


class DiskStalls:
    def __init__(self, context: Context, stall_limit: float) -> None:
        """A disk hangs after stall_limit failure timeouts without progress."""
        self._context, self._stall_limit = context, stall_limit
        self._shared_until_s = -math.inf
        self.waiting_names: list[str] = []  # of the machines that hang without blame

    @property
    def suspect_stall_s(self) -> float:
        """From this duration on, a stall counts for the majority."""
        return (self._stall_limit - MAX_STALL_SKEW) * self._context.timeout_s

    @property
    def is_shared(self) -> bool:
        return self._context.now_s < self._shared_until_s

    def needs_probes(self, heartbeat: Heartbeat) -> bool:
        """Return whether a stall is about to be blamed, although idle disks may hang too."""
        return PROBE_DELAY < heartbeat.disk_stall_s / self._context.timeout_s <= self._stall_limit

    def measure_stall_s(self, heartbeat: Heartbeat) -> float:
        """A stalled probe counts for the majority, but never as a hung disk."""
        timeout_s = self._context.timeout_s
        if heartbeat.probe_stall_s > PROBE_DELAY * timeout_s:
            return max(heartbeat.disk_stall_s, self._stall_limit * timeout_s)
        return heartbeat.disk_stall_s

    def find_hung_disks(
        self, stalls_s: Mapping[MachineId, float], zones: Mapping[MachineId, str | None]
    ) -> list[Finding]:
        """Return a finding for each hung disk, but none for the keys of zones if most stall.

        stalls_s has the stalls above suspect_stall_s.
        """
        context = self._context
        stalled_zones = [zones[key] for key in stalls_s if key in zones]
        if 2 * len(stalled_zones) > len(zones) and not _is_zone_failure(stalled_zones, zones):
            self._shared_until_s = context.now_s + MAX_STALL_SKEW * context.timeout_s
        limit_s = self._stall_limit * context.timeout_s
        hung_ids = [key for key, stall_s in stalls_s.items() if stall_s > limit_s]
        waiting_ids = {key for key in hung_ids if self.is_shared and key in zones}
        self.waiting_names = [key.name for key in waiting_ids]
        blamed_ids = (key for key in hung_ids if key not in waiting_ids)
        return [Finding(key, "hung", DISK_STALL_REASON) for key in blamed_ids]


def _is_zone_failure(
    stalled_zones: list[str | None], zones: Mapping[MachineId, str | None]
) -> bool:
    """Return whether all stalls are in one zone, without which the job can still save."""
    zone, *other_zones = set(stalled_zones)
    outside_count = sum(item != zone for item in zones.values())
    return zone is not None and not other_zones and outside_count >= MIN_HOLDER_COUNT
