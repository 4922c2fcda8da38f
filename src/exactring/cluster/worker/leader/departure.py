"""What a worker does between SIGTERM and its exit: a save, its copies, and the leader's release."""

import asyncio
import contextlib
import logging
import threading
import time

from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.control.membership.peer_lists import compute_restart_wait_s
from exactring.cluster.machine.handover.final_attempts import (
    RETRY_INTERVAL_S,
    compute_handover_timeout_s,
    describe_shortfall,
)
from exactring.cluster.machine.handover.peer_client import PeerClient
from exactring.cluster.machine.handover.sender import CopySender
from exactring.cluster.machine.handover.votes import balance_votes
from exactring.cluster.machine.peer_registry import (
    confirm_addresses,
    is_job_running,
    is_other_cluster,
    read_peers,
)
from exactring.cluster.worker.resources import Resources, Send
from exactring.cluster.worker.state.saving import SaveFlags
from exactring.cluster.worker.threads import SerialThread
from exactring.cluster.worker.training_thread import TrainingThread
from exactring.storage.commit_record import MachineId

SAVE_TIMEOUT_IN_TIMEOUTS = 4
SUCCESSOR_WAIT_IN_TIMEOUTS = 0.4  # for another coordinator, after the leader's planned exit
NOTICE_RETRY_IN_TIMEOUTS = 0.4
FIRST_CONNECTION_WAIT_IN_TIMEOUTS = 0.4  # for each coordinator, after the start of the worker
LISTING_WAIT_S = 4 * RETRY_INTERVAL_S  # for a peer's supervisor, which polls and gets no notice
MAX_DURATION_S = 110.0  # before the supervisor would kill the worker; it copies the rest itself
_POLL_INTERVAL_S = 0.02

_logger = logging.getLogger(__name__)


class Departure:
    def __init__(self, resources: Resources, training: TrainingThread) -> None:
        self._resources, self._training = resources, training
        self._directory = resources.settings.data_directory
        self.is_announced = False  # each leader is sent a Leaving message
        self.is_leader_exit_planned = False
        self.is_switch_pending = False  # the process exits once it has stored the leader's request
        self._is_released = False
        self._started_at_s = time.monotonic()
        self._is_handed_over = asyncio.Event()
        self._peers = read_peers(self._directory)
        self._has_staying_peer = True
        self._sender = CopySender(self._directory, resources.tls)
        self._is_superseded: threading.Event | None = None  # of the last ConfirmCopies
        self._copy_thread, self._peer_thread = SerialThread("handover"), SerialThread("peers")
        self._vote_thread, self._notice_thread = SerialThread("votes"), SerialThread("notices")
        self._is_address_known = threading.Event()  # to a leader, or it no longer matters
        settings = resources.settings
        machine = MachineId(settings.machine, resources.history.read_disk_id())
        address = resources.advertised_host, training.endpoint.port
        self._own_peer = protocol.Peer(machine, address, settings.zone)
        training.peer_registry.start_listener = self._receive_start_notice
        training.copy_receiver.vote_listener = self._receive_votes
        training.peer_registry.has_moved = is_other_cluster(self._peers, settings.coordinator_urls)
        if settings.worker_index == 0 and self._peers.machines:
            self._notice_thread.submit(self._send_start_notices)

    @property
    def is_handed_over(self) -> bool:
        return self._is_handed_over.is_set()

    @property
    def has_lost_leader(self) -> bool:
        """Machines may then have started that no list of peers names."""
        is_absent = not self._resources.is_connected or self._training.job_end.is_leader_silent()
        has_notice = self._is_released or self.is_leader_exit_planned
        return is_job_running() and is_absent and not has_notice

    def announce(self, send: Send) -> None:
        """A worker that exits because the job is done is released already."""
        self._training.copy_receiver.is_leaving = self._training.peer_registry.is_leaving = True
        self._is_address_known.set()
        if self._resources.settings.worker_index == 0:
            self._notice_thread.submit(self._send_leave_notices)
        if not self._is_released:
            self.is_announced = True
            send(protocol.Leaving())

    def receive_release(self, release: protocol.Release) -> None:
        if self.is_switch_pending:  # the votes of the previous run move only after the switch
            return
        self._is_released = True
        if self.is_announced:  # the leader has sent the address of every machine that runs
            self._peer_thread.submit(self._confirm_addresses)
        if release.is_handed_over:
            self._is_handed_over.set()

    def receive_peers(self, peers: protocol.Peers) -> None:
        peers = replace(peers, coordinator_urls=self._resources.settings.coordinator_urls)
        self._peers, self.is_leader_exit_planned = peers, peers.is_last
        self._is_address_known.set()
        if self._resources.settings.worker_index == 0:
            self._peer_thread.submit(lambda: self._training.peer_registry.store_leader_list(peers))
            self._vote_thread.submit(
                lambda: self._balance_votes(peers.machines if peers is self._peers else [])
            )
            asyncio.get_running_loop().call_later(
                compute_restart_wait_s(peers.failure_timeout_s),
                self._complete_peer_list,
                self._resources.contacted_at_s,
            )

    def confirm_copies(self, request: protocol.ConfirmCopies, send: Send) -> None:
        if self._is_superseded:
            self._is_superseded.set()
        self._is_superseded = is_superseded = threading.Event()
        self._copy_thread.submit(lambda: self._repeat_attempts(request, send, is_superseded))

    async def wait_until_released(self) -> None:
        waits = self._wait_for_save_and_leader(), self._is_handed_over.wait()
        await asyncio.wait(list(map(asyncio.create_task, waits)), return_when="FIRST_COMPLETED")
        deadline_s = time.monotonic() + self._resources.failure_timeout_s
        # The supervisor reads the peers from the disk.
        for thread in (self._peer_thread, self._notice_thread):
            is_idle = threading.Event()
            thread.submit(is_idle.set)
            while not is_idle.is_set() and time.monotonic() < deadline_s:
                await asyncio.sleep(_POLL_INTERVAL_S)

    def _complete_peer_list(self, contacted_at_s: float) -> None:
        """Drop the machines that the leader omits, if the connection has lasted since its list."""
        peers, book = self._peers, self._training.peer_registry
        if self._resources.contacted_at_s == contacted_at_s:
            self._peer_thread.submit(lambda: book.store_leader_list(peers, is_complete=True))

    def _confirm_addresses(self) -> None:
        confirm_addresses(self._directory, (peer.machine.name for peer in self._list_peers()))

    def _list_peers(self) -> list[protocol.Peer]:
        return list({*self._peers.machines, *read_peers(self._directory).machines})

    def _send_notices(self, peers: list[protocol.Peer]) -> list[protocol.Peer]:
        timeout_s = self._peers.failure_timeout_s
        return self._training.peer_registry.send_notices(self._own_peer, peers, timeout_s)

    def _send_leave_notices(self) -> None:
        if self._send_notices(self._list_peers()):
            time.sleep(LISTING_WAIT_S)

    def _send_start_notices(self) -> None:
        self._training.peer_registry.record_move()
        peers = self._list_peers()
        interval_s = NOTICE_RETRY_IN_TIMEOUTS * self._peers.failure_timeout_s
        while peers := self._send_notices(peers):
            if self._is_address_known.wait(interval_s):
                return

    def _receive_start_notice(self, peer: protocol.Peer) -> None:
        self._vote_thread.submit(lambda: self._balance_votes([peer]))

    def _receive_votes(self) -> None:
        """Several senders may each have chosen this machine as the one with the fewest votes."""
        self._vote_thread.submit(lambda: self._balance_votes(self._list_peers(), min_vote_count=2))

    def _balance_votes(self, peers: list[protocol.Peer], min_vote_count: int = 1) -> None:
        resources, timeout_s = self._resources, self._peers.failure_timeout_s
        if peers and not self._training.copy_receiver.is_leaving:
            clients = [PeerClient(peer, resources.tls, timeout_s) for peer in peers]
            with contextlib.suppress(OSError):  # the votes stay until the next list
                balance_votes(self._directory, resources.settings.zone, clients, min_vote_count)

    def _is_staying(self, peer: protocol.Peer) -> bool | None:
        """Return None if peer neither answers nor refuses the connection."""
        client = PeerClient(peer, self._resources.tls, self._resources.failure_timeout_s)
        try:
            return not client.read_listing([]).is_leaving
        except OSError as error:
            return False if isinstance(error, ConnectionError) else None

    def _poll_peers(self) -> None:
        answers = map(self._is_staying, self._list_peers())
        self._has_staying_peer = any(answer is not False for answer in answers)
        if self._has_staying_peer:
            time.sleep(RETRY_INTERVAL_S)

    def _repeat_attempts(
        self, request: protocol.ConfirmCopies, send: Send, is_superseded: threading.Event
    ) -> None:
        timeout_s = self._resources.failure_timeout_s
        warning_due_at_s = time.monotonic() + timeout_s
        while not is_superseded.is_set():
            result = self._sender.confirm_copies(request.peers, timeout_s)
            if result.is_complete:
                send(protocol.CopiesConfirmed(request.number, sorted(result.machines)))
                return
            if time.monotonic() >= warning_due_at_s:  # SIGKILL may come before the last message
                _logger.warning("the handover goes on: %s", describe_shortfall(result))
                warning_due_at_s = time.monotonic() + timeout_s
            is_superseded.wait(RETRY_INTERVAL_S)

    def _expects_leader(self) -> bool:
        """While there is no leader, copy without one. Return whether one may still come."""
        resources, timeout_s = self._resources, self._resources.failure_timeout_s
        first_wait_s = (
            FIRST_CONNECTION_WAIT_IN_TIMEOUTS * timeout_s * len(resources.settings.coordinator_urls)
        )
        is_starting = (
            resources.contacted_at_s < self._started_at_s > time.monotonic() - first_wait_s
        )
        if resources.is_connected or is_starting or self.is_switch_pending:
            return True
        wait_s = compute_handover_timeout_s(timeout_s)
        if self.is_leader_exit_planned:
            wait_s = SUCCESSOR_WAIT_IN_TIMEOUTS * timeout_s
        if not self._has_staying_peer or time.monotonic() > resources.contacted_at_s + wait_s:
            return False
        if not self._peer_thread.is_busy:
            self._peer_thread.submit(self._poll_peers)
        if resources.settings.worker_index == 0 and self._is_superseded is None:
            self.confirm_copies(protocol.ConfirmCopies(0, self._peers.machines), lambda _: None)
        return True

    async def _wait_for_save_and_leader(self) -> None:
        resources, requested_at_s = self._resources, time.monotonic()
        save_deadline_s = requested_at_s + SAVE_TIMEOUT_IN_TIMEOUTS * resources.failure_timeout_s
        timeout_s, is_saved = compute_handover_timeout_s(resources.failure_timeout_s), False
        while (now_s := time.monotonic()) < min(
            max(requested_at_s, self._sender.advanced_at_s) + timeout_s,
            requested_at_s + MAX_DURATION_S,
        ):
            generation = self._training.generation
            is_training = False
            if generation and not generation.has_ended:
                is_training = now_s < save_deadline_s
                is_saved |= generation.saver.published_started_at_s > requested_at_s
                if is_saved:
                    generation.extra_flags &= ~SaveFlags.OVERDUE
                else:
                    generation.extra_flags |= SaveFlags.OVERDUE
            waits_for_leader = self.is_announced and not self._is_released
            if not (
                (waits_for_leader and self._expects_leader()) or (is_training and not is_saved)
            ):
                return
            await asyncio.sleep(_POLL_INTERVAL_S)
