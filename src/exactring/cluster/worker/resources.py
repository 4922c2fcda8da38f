"""What a worker process keeps for its whole life."""

import math
import socket
from collections.abc import Callable
from dataclasses import dataclass, field

from exactring.cluster.control.health.heartbeats import HEARTBEAT_INTERVAL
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
    is_connected: bool = False  # to a leader
    contacted_at_s: float = -math.inf  # the last connection's end, or the last follower's answer
    routed_host: str | None = None  # the local address that last routed to a coordinator
    watchdog: Watchdog = field(default_factory=Watchdog)
    hash_thread: SerialThread = field(default_factory=lambda: SerialThread("hash"))
    save_thread: SerialThread = field(default_factory=lambda: SerialThread("save"))

    @property
    def advertised_host(self) -> str:
        return self.settings.advertised_host or self.routed_host or socket.gethostname()
