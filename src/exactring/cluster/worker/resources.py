"""What a worker process keeps for its whole life."""

import math
import socket
from collections.abc import Callable
from dataclasses import dataclass, field

from exactring.cluster.control.health.heartbeats import HEARTBEAT_INTERVAL
from exactring.cluster.machine.events import LeaderHeard, LeaderMissed
from exactring.cluster.machine.supervisor_link import SupervisorLink
from exactring.cluster.network.addresses import is_local_address
from exactring.cluster.protocol import WorkerMessage
from exactring.cluster.replica import Replica
from exactring.cluster.settings import DEFAULT_FAILURE_TIMEOUT_S, WorkerSettings
from exactring.cluster.worker.threads import SerialThread
from exactring.cluster.worker.watchdog import Watchdog
from exactring.kernels.threads import ThreadPool
from exactring.transport.endpoint import TlsContexts

# Sends on one particular connection, from any thread. It does nothing once that is closed, so an
# answer never reaches a leader that did not ask.
Send = Callable[[WorkerMessage], None]


@dataclass
class Resources:
    settings: WorkerSettings
    history: Replica
    tls: TlsContexts | None
    pool: ThreadPool
    failure_timeout_s: float = DEFAULT_FAILURE_TIMEOUT_S  # the coordinator's, once it has said it
    heartbeat_interval_s: float = HEARTBEAT_INTERVAL * DEFAULT_FAILURE_TIMEOUT_S  # likewise
    leader_interval_s: float = math.inf  # between the leader's heartbeats
    routed_host: str | None = None  # the local address that last routed to a coordinator
    first_routed_host: str | None = None  # used if settings.advertised_host is None
    supervisor: SupervisorLink = field(default_factory=SupervisorLink)
    disconnection_count: int = 0  # from leaders
    _last_contact: LeaderHeard | LeaderMissed | None = None
    watchdog: Watchdog = field(default_factory=Watchdog)
    hash_thread: SerialThread = field(default_factory=lambda: SerialThread("hash"))
    save_thread: SerialThread = field(default_factory=lambda: SerialThread("save"))

    @property
    def advertised_host(self) -> str:
        host, may_move = self.settings.advertised_host, self.settings.follows_route
        if host is None:
            host, may_move = self.first_routed_host, True
        if host and may_move and self.routed_host not in (None, host):
            # DHCP may have replaced host. Otherwise only this leader is on another network.
            host = host if is_local_address(host) else None
        return host or self.routed_host or socket.gethostname()

    def report_contact(self, contact: LeaderHeard | LeaderMissed) -> None:
        """Only a leaving machine needs to know that contact still holds."""
        if contact != self._last_contact or self.supervisor.is_machine_leaving:
            self._last_contact = contact
            self.supervisor.send_report(contact)
