"""Telling one machine's hung disk from a hang of a file system that most machines share."""

import math
from collections.abc import Collection, Mapping

from exactring.cluster.control.context import Context
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.record import MachineId

# The operations of a shared hang start, end and are reported at slightly different times.
MAX_STALL_SKEW = 1  # failure timeouts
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

    def find_hung_disks(
        self, stalls_s: Mapping[MachineId, float], counted_ids: Collection[MachineId]
    ) -> list[Finding]:
        """Return a finding for each hung disk, but none for counted_ids if most of them stall.

        stalls_s has the stalls above suspect_stall_s.
        """
        context = self._context
        if 2 * sum(key in counted_ids for key in stalls_s) > len(counted_ids):
            self._shared_until_s = context.now_s + MAX_STALL_SKEW * context.timeout_s
        limit_s = self._stall_limit * context.timeout_s
        hung_ids = [key for key, stall_s in stalls_s.items() if stall_s > limit_s]
        waiting_ids = {key for key in hung_ids if self.is_shared and key in counted_ids}
        self.waiting_names = [key.name for key in waiting_ids]
        blamed_ids = (key for key in hung_ids if key not in waiting_ids)
        return [Finding(key, "hung", DISK_STALL_REASON) for key in blamed_ids]
