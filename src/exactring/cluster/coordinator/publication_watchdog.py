"""Noticing a leader that publishes nothing, although every worker has done its part of a save.

It reads only the workers' messages, because the Leader's own memory may be what is damaged
(journal/publication-watchdog.md).
"""

from exactring.cluster.protocol import EpochConfirmation, Heartbeat, Pong, Stalled, WorkerMessage

# Reads of the status cause the first, and workers that wait for a publication cause the others.
_MESSAGES_WITHOUT_PROGRESS = EpochConfirmation, Stalled, Pong


class PublicationWatchdog:
    def __init__(self, failure_timeout_s: float) -> None:
        self._failure_timeout_s = failure_timeout_s
        self._heartbeats: dict[int, Heartbeat] = {}  # by connection id
        self.stall_s = 0.0

    def observe_message(self, connection_id: int, message: WorkerMessage | None) -> None:
        """None is the end of the connection. Any report or request of a worker is progress."""
        if message is None:
            self._heartbeats.pop(connection_id, None)
        elif isinstance(message, Heartbeat):
            self._heartbeats[connection_id] = message
        elif not isinstance(message, _MESSAGES_WITHOUT_PROGRESS):
            self.stall_s = 0.0

    def add_interval(self, interval_s: float, lacks_voters: bool) -> None:
        """Intervals are added up, so a suspension of the coordinator counts as only one."""
        heartbeats = self._heartbeats.values()
        is_awaited = {item.awaits_publication for item in heartbeats if item.activity != "idle"}
        waits_for_disk = any(item.disk_stall_s > self._failure_timeout_s for item in heartbeats)
        is_stalled = is_awaited == {True} and not (lacks_voters or waits_for_disk)
        self.stall_s = self.stall_s + interval_s if is_stalled else 0.0
