"""Serving a machine's disk while it replays intervals, and so has no worker process.

The disk still has the runs of other coordinators. The service is a process of its own, because the
Agent forks, and so can have no threads.
"""

import asyncio
import signal
from contextlib import suppress
from functools import partial

from exactring.cluster import protocol
from exactring.cluster.machine.events import LeaderHeard, LeaderMissed, ProcessExit
from exactring.cluster.machine.handover.attempts import RETRY_INTERVAL_S
from exactring.cluster.machine.supervisor_link import SupervisorLink
from exactring.cluster.network.addresses import find_routed_host
from exactring.cluster.network.credentials import load_tls_contexts
from exactring.cluster.replica import Replica
from exactring.cluster.settings import WorkerSettings
from exactring.cluster.worker.engine import delete_caches
from exactring.cluster.worker.leader.peer_updates import PeerUpdater
from exactring.cluster.worker.resources import Resources
from exactring.cluster.worker.training_thread import TrainingThread
from exactring.errors import ExactringError
from exactring.kernels.threads import ThreadPool
from exactring.replay.intervals.client import IntervalClient
from exactring.replay.intervals.messages import PeerReply, PeerReport
from exactring.storage.commit_record import MachineId
from exactring.storage.directories.run_switch import enter_directory

PEER_REPORT_TIMEOUT_S = 2.0


class HandoverService:
    def __init__(self, settings: WorkerSettings, supervisor: SupervisorLink) -> None:
        directory, tls = settings.data_directory, load_tls_contexts(settings.credentials)
        self._directory_lock = enter_directory(directory, partial(delete_caches, directory))
        history = Replica(directory)
        machine = MachineId(settings.machine, history.open_for_writing())
        self._resources = Resources(settings, history, tls, ThreadPool(1), supervisor=supervisor)
        self._resources.routed_host = find_routed_host(settings.host, settings.coordinator_urls)
        training = TrainingThread(self._resources)  # for its endpoint
        self._receiver = training.copy_receiver
        self._receiver.expects_leader = False
        self._peer_updater = PeerUpdater(self._resources, training, machine)
        self._peers: protocol.Peers | None = None

    async def serve_peers(self) -> ProcessExit:
        """Return after SIGTERM, once the coordinator's list of peers is stored."""
        exit_requested = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, exit_requested.set)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGTERM})
        polling = asyncio.create_task(self._poll_peers())
        await exit_requested.wait()
        polling.cancel()
        self._receiver.is_process_leaving = True
        while (reply := await self._update_peers()) and reply.peers is None:
            await asyncio.sleep(RETRY_INTERVAL_S)  # the stored list may lack new machines
        await self._peer_updater.wait_until_stored()
        return ProcessExit.RELEASED

    async def _poll_peers(self) -> None:
        while True:
            reply = await self._update_peers()
            await asyncio.sleep(reply.report_interval_s if reply else RETRY_INTERVAL_S)

    async def _update_peers(self) -> PeerReply | None:
        """Return None if no coordinator answers."""
        resources, settings = self._resources, self._resources.settings
        report = PeerReport(self._peer_updater.describe_own_peer(), self._receiver.is_leaving)
        for url in settings.coordinator_urls:
            with suppress(ExactringError):  # the Agent notices that too
                client = IntervalClient(url, settings.credentials, PEER_REPORT_TIMEOUT_S)
                reply = await asyncio.to_thread(client.send_peer_report, report)
                if reply.peers:  # this coordinator moves no vote, so its restart is not awaited
                    resources.report_contact(LeaderHeard(reply.peers.failure_timeout_s, False))
                if reply.peers and reply.peers != self._peers:
                    self._peers = reply.peers
                    self._peer_updater.receive_peers(reply.peers)
                return reply
        resources.report_contact(LeaderMissed(has_follower=False))
        return None
