"""Keeping the machine's PeerRegistry current. Only its first worker does so."""

import asyncio
import contextlib
import threading

from exactring.cluster import protocol
from exactring.cluster.control.membership.peer_lists import compute_restart_wait_s
from exactring.cluster.machine.peer_registry import read_peers
from exactring.cluster.worker.resources import Resources
from exactring.cluster.worker.threads import SerialThread
from exactring.cluster.worker.training_thread import TrainingThread
from exactring.storage.commit_record import MachineId

NOTICE_RETRY_FACTOR = 0.4  # failure timeouts


class PeerUpdater:
    def __init__(self, resources: Resources, training: TrainingThread, machine: MachineId) -> None:
        self._resources, self._registry = resources, training.peer_registry
        self._machine, self._port = machine, training.endpoint.port
        self._store_thread, self._notice_thread = SerialThread("peers"), SerialThread("notices")
        self._has_leader_list = threading.Event()  # that leader also tells the peers this address
        self._peers: protocol.Peers | None = None
        self._is_active = resources.settings.worker_index == 0
        if self._is_active and read_peers(resources.settings.data_directory).machines:
            self._registry.record_move()
            self._notice_thread.submit(self._send_start_notices)

    def describe_own_peer(self) -> protocol.Peer:
        address = self._resources.advertised_host, self._port
        return protocol.Peer(self._machine, address, self._resources.settings.zone)

    def receive_peers(self, peers: protocol.Peers) -> None:
        self._has_leader_list.set()
        if self._is_active:
            self._peers = peers
            self._store_thread.submit(lambda: self._registry.store_leader_list(peers))
            asyncio.get_running_loop().call_later(
                compute_restart_wait_s(peers.failure_timeout_s),
                self._complete_list,
                self._resources.disconnection_count,
            )

    async def wait_until_stored(self) -> None:
        """A leaderless handover reads the peers from the disk."""
        loop, is_stored = asyncio.get_running_loop(), asyncio.Event()
        self._store_thread.submit(lambda: loop.call_soon_threadsafe(is_stored.set))
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(is_stored.wait(), self._resources.failure_timeout_s)

    def _complete_list(self, disconnection_count: int) -> None:
        """Drop the machines that the leader omits, if the connection has lasted since its list."""
        if (peers := self._peers) and self._resources.disconnection_count == disconnection_count:
            self._store_thread.submit(lambda: self._registry.store_leader_list(peers, True))

    def _send_start_notices(self) -> None:
        stored = read_peers(self._resources.settings.data_directory)
        peers, timeout_s = stored.machines, stored.failure_timeout_s
        while peers := self._registry.send_notices(self.describe_own_peer(), peers, timeout_s):
            if self._has_leader_list.wait(NOTICE_RETRY_FACTOR * timeout_s):
                return
