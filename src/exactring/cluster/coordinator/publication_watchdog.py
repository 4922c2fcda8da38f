"""Noticing a leader that publishes nothing, although every worker has done its part of a save.

It reads only the workers' messages, because the Leader's own memory may be what is damaged
(journal/publication-watchdog.md).
"""

from exactring.cluster import protocol
from exactring.cluster.protocol import Heartbeat, WorkerMessage

# Those for which a publication can wait. Reads, repairs and backups cause others at any time.
_PROGRESS_MESSAGES = (
    protocol.Hello,
    protocol.Saved,
    protocol.LedgerPage,
    protocol.EntriesSent,
    protocol.HistoryReply,
    protocol.FilePart,
    protocol.DiskFailed,
    protocol.MemoryReport,
    protocol.GenerationFailed,
)


class PublicationWatchdog:
    def __init__(self, failure_timeout_s: float) -> None:
        self._failure_timeout_s = failure_timeout_s
        self._heartbeats: dict[int, Heartbeat] = {}  # by connection id
        self.stall_s = 0.0

    def observe_message(self, connection_id: int, message: WorkerMessage | None) -> None:
        """None is the end of the connection."""
        if message is None:
            self._heartbeats.pop(connection_id, None)
        elif isinstance(message, Heartbeat):
            self._heartbeats[connection_id] = message
        elif isinstance(message, _PROGRESS_MESSAGES) or (
            isinstance(message, protocol.MachineState) and message.listing is None  # not a Probe's
        ):
            self.stall_s = 0.0

    def add_interval(self, interval_s: float, lacks_machines: bool) -> None:
        """Intervals are added up, so a suspension of the coordinator counts as only one."""
        heartbeats = self._heartbeats.values()
        active = [item for item in heartbeats if item.activity != "idle"]
        # One suffices: a worker that has missed a publication prevents all later saves.
        is_awaited = any(item.awaits_publication for item in active)
        is_awaited &= not any(item.has_unwritten_save for item in active)
        waits_for_disk = any(item.disk_stall_s > self._failure_timeout_s for item in heartbeats)
        is_stalled = is_awaited and not (lacks_machines or waits_for_disk)
        self.stall_s = self.stall_s + interval_s if is_stalled else 0.0
