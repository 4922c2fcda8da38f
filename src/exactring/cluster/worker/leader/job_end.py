"""Learning of the job's end from other machines (journal/bugs/6.30-late-worker-never-exits.md)."""

import asyncio
import random
import time
from contextlib import closing, suppress

from exactring.cluster.control.health.heartbeats import INTERVALS_PER_LEADER_TIMEOUT
from exactring.cluster.machine.handover.peer_client import receive_value, send_value
from exactring.cluster.machine.peer_registry import read_peers
from exactring.cluster.network.chunk_transfer import JobEndRequest, send_request
from exactring.cluster.protocol import Peer
from exactring.cluster.worker.resources import Resources
from exactring.system.background import start_daemon_call
from exactring.transport.connection import Connection
from exactring.transport.endpoint import open_request_connection

ASKED_PEER_COUNT = 4  # in each failure timeout without a leader


class JobEndExchange:
    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self.has_trained = False  # otherwise this process may have been started for the next job
        self.has_received_done = False  # from its last leader
        self.heard_at_s = 0.0  # of the last heartbeat of a leader

    def serve_request(self, connection: Connection, request: JobEndRequest) -> None:
        """A later leader than this machine's may have resumed the job."""
        history = self._resources.history
        is_done = self.has_received_done and request.disk_id == history.read_disk_id()
        send_value(connection, is_done and history.read_promise()[0] >= request.epoch)

    async def wait_for_end(self) -> None:
        """Return once this process has lost its leader, and a peer has been sent Done."""
        while True:
            await asyncio.sleep(self._resources.failure_timeout_s)
            if self.has_trained and self.is_leader_silent():
                future = start_daemon_call(self._ask_peers, "job-end")
                if await asyncio.wrap_future(future) and self.is_leader_silent():
                    return

    def is_leader_silent(self) -> bool:
        timeout_s = INTERVALS_PER_LEADER_TIMEOUT * self._resources.heartbeat_interval_s
        return time.monotonic() > self.heard_at_s + timeout_s

    def _ask_peers(self) -> bool:
        peers = read_peers(self._resources.settings.data_directory).machines
        return any(map(self._ask_peer, random.sample(peers, min(len(peers), ASKED_PEER_COUNT))))

    def _ask_peer(self, peer: Peer) -> bool:
        tls, timeout_s = self._resources.tls, self._resources.failure_timeout_s
        with (
            suppress(OSError),
            closing(open_request_connection(*peer.address, tls, timeout_s)) as connection,
        ):
            connection.socket.settimeout(timeout_s)
            epoch, _ = self._resources.history.read_promise()
            send_request(connection, JobEndRequest(peer.machine.disk_id, epoch))
            return receive_value(connection, bool)
        return False
