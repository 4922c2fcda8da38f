"""Both sides of a handover while a machine replays intervals, and so has no worker process.

Its disk still has the runs of other coordinators. The service is a process of its own, because the
Agent forks, and so can have no threads.
"""

import asyncio
import multiprocessing
import os
import signal
import time
from contextlib import suppress
from functools import partial

from exactring.cluster import protocol
from exactring.cluster.machine.handover.final_attempts import RETRY_INTERVAL_S, finish_handover
from exactring.cluster.network.addresses import choose_advertised_host
from exactring.cluster.network.credentials import load_tls_contexts
from exactring.cluster.processes import HANDED_OVER_EXIT_CODE, UNRELEASED_EXIT_CODE, Child
from exactring.cluster.replica import Replica
from exactring.cluster.settings import WorkerSettings
from exactring.cluster.worker.engine import delete_caches
from exactring.cluster.worker.leader.departure import Departure
from exactring.cluster.worker.resources import Resources
from exactring.cluster.worker.training_thread import TrainingThread
from exactring.errors import ExactringError, IncompleteCopyError
from exactring.kernels.threads import ThreadPool
from exactring.replay.intervals.client import IntervalClient
from exactring.replay.intervals.messages import PeerReply, PeerReport
from exactring.storage.commit_record import MachineId
from exactring.storage.directories.run_switch import enter_directory

PEER_REPORT_TIMEOUT_S = 2.0


class HandoverService:
    """child exits with HANDED_OVER_EXIT_CODE once the machine may exit with 0 after a signal."""

    def __init__(self, settings: WorkerSettings) -> None:
        self._settings, self._needs_handover = settings, multiprocessing.RawValue("b", False)
        self.child = Child("the handover service", self._run_child)
        self.noticed_at_s: float | None = None  # of the stop signal

    def request_exit(self, needs_handover: bool) -> None:
        if needs_handover and self.noticed_at_s is None:
            self.noticed_at_s, self._needs_handover.value = time.monotonic(), True
        if self.child.pid is None:
            self.child.start_time_s = None
        else:
            os.kill(self.child.pid, signal.SIGTERM)

    def _run_child(self) -> int:
        process = _ServiceProcess(self._settings)
        noticed_at_s = asyncio.new_event_loop().run_until_complete(process.serve_peers())
        if self._needs_handover.value:
            with suppress(IncompleteCopyError):  # the supervisor's last attempt reports it
                finish_handover(self._settings.data_directory, process.tls, noticed_at_s)
                return HANDED_OVER_EXIT_CODE
        return UNRELEASED_EXIT_CODE


class _ServiceProcess:
    def __init__(self, settings: WorkerSettings) -> None:
        directory = settings.data_directory
        self._settings, self.tls = settings, load_tls_contexts(settings.credentials)
        self._directory_lock = enter_directory(directory, partial(delete_caches, directory))
        history = Replica(directory)
        machine = MachineId(settings.machine, history.open_for_writing())
        resources = Resources(settings, history, self.tls, ThreadPool(1))
        training = TrainingThread(resources)  # for its endpoint
        training.copy_receiver.expects_leader = False
        self._departure = Departure(resources, training)
        host = choose_advertised_host(settings.host, settings.coordinator_urls)
        address = settings.advertised_host or host, training.endpoint.port
        self._own_peer = protocol.Peer(machine, address, settings.zone)
        self._peers: protocol.Peers | None = None

    async def serve_peers(self) -> float:
        """Return the time of SIGTERM, once the peers know that this machine leaves."""
        exit_requested, departure = asyncio.Event(), self._departure
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, exit_requested.set)
        polling = asyncio.create_task(self._poll_peers())
        await exit_requested.wait()
        noticed_at_s = time.monotonic()
        polling.cancel()
        departure.announce(lambda _: None)
        while (reply := await self._update_peers()) and reply.peers is None:
            await asyncio.sleep(RETRY_INTERVAL_S)  # the stored list may lack new machines
        if reply:
            departure.receive_release(protocol.Release(is_handed_over=False))
        await departure.wait_until_released()
        return noticed_at_s

    async def _poll_peers(self) -> None:
        while True:
            reply = await self._update_peers()
            await asyncio.sleep(reply.report_interval_s if reply else RETRY_INTERVAL_S)

    async def _update_peers(self) -> PeerReply | None:
        """Return None if no coordinator answers."""
        report = PeerReport(self._own_peer, self._departure.is_announced)
        for url in self._settings.coordinator_urls:
            with suppress(ExactringError):  # the Agent notices that too
                client = IntervalClient(url, self._settings.credentials, PEER_REPORT_TIMEOUT_S)
                reply = await asyncio.to_thread(client.send_peer_report, report)
                if reply.peers and reply.peers != self._peers:
                    self._peers = reply.peers
                    self._departure.receive_peers(reply.peers)
                return reply
        return None
