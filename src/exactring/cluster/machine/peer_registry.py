"""What a machine knows of its peers without a leader: their addresses, and which have left.

A refused connection does not show that a peer has shut down, because it may have a new address.
So each machine tells its peers when it starts and when it leaves.
"""

import enum
import mmap
import zlib
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from msgspec.structs import asdict, replace

from exactring.cluster.control.membership.peer_lists import MIN_PEER_COUNT
from exactring.cluster.machine.handover.held_runs import has_disk_id
from exactring.cluster.machine.handover.peer_client import PeerClient, send_value
from exactring.cluster.network.handover_messages import PeerNotice
from exactring.cluster.protocol import Peer, Peers
from exactring.cluster.settings import DEFAULT_FAILURE_TIMEOUT_S
from exactring.storage.directories.machine_record import (
    MachineRecord,
    PeerList,
    read_machine_record,
    update_machine_record,
)
from exactring.transport.connection import Connection
from exactring.transport.endpoint import TlsContexts

MAX_PARALLEL_NOTICES = 64  # so that silent peers delay no other
# One byte for each peer, at the hash of its name. The supervisor shares it with its forks. Unlike a
# file it works on a full disk, and it lapses when the machine stops, and so may miss a notice.
_peer_states = mmap.mmap(-1, 1 << 22)
_job_running_flag = mmap.mmap(-1, 1)  # shared likewise, so that it outlives a worker's restart


class PeerState(enum.IntEnum):
    MAY_RUN = 0  # even if its last known address refuses connections
    HAS_CURRENT_ADDRESS = 1  # so it has ended or is restarting if that address refuses
    HAS_LEFT = 2  # so it does not run unless it answers
    HAS_MOVED = 3  # it started with other coordinator URLs, so it may serve another cluster


def write_peers(directory: Path, peers: Peers) -> None:
    _update_stored_peers(directory, lambda _: peers)


def read_peers(directory: Path) -> Peers:
    """Return the machines that a leader named last, and those that have sent a notice since."""
    try:
        return _get_peers(read_machine_record(directory))
    except OSError:
        return Peers([], 0, DEFAULT_FAILURE_TIMEOUT_S, is_incomplete=True)


def _get_peers(record: MachineRecord) -> Peers:
    return Peers(**asdict(record.peers or PeerList([], 0, DEFAULT_FAILURE_TIMEOUT_S)))


def _update_stored_peers(directory: Path, update: Callable[[Peers], Peers]) -> None:
    def update_record(record: MachineRecord) -> MachineRecord:
        return replace(record, peers=PeerList(**asdict(update(_get_peers(record)))))

    update_machine_record(directory, update_record)


def is_other_cluster(peers: Peers, coordinator_urls: Iterable[str]) -> bool:
    return bool(peers.coordinator_urls) and set(peers.coordinator_urls).isdisjoint(coordinator_urls)


def is_job_running() -> bool:
    """Return whether a leader has had this machine train, and none has announced an end since."""
    return bool(_job_running_flag[0])


def set_job_running(is_running: bool) -> None:
    _job_running_flag[0] = is_running


def get_peer_state(directory: Path, name: str) -> PeerState:
    return PeerState(_peer_states[_compute_state_index(directory, name)])


def confirm_addresses(directory: Path, names: Iterable[str]) -> None:
    for name in names:
        if get_peer_state(directory, name) == PeerState.MAY_RUN:
            _set_peer_state(directory, name, PeerState.HAS_CURRENT_ADDRESS)


def record_leaves(directory: Path, names: Iterable[str]) -> None:
    for name in names:
        _set_peer_state(directory, name, PeerState.HAS_LEFT)


class PeerRegistry:
    """One worker's side of the notices. If a write fails, the previous addresses stay."""

    def __init__(self, directory: Path, tls: TlsContexts | None) -> None:
        self._directory, self._tls = directory, tls
        self.is_leaving = self.has_moved = False
        self.start_listener: Callable[[Peer], None] = lambda _: None

    def record_move(self) -> None:
        """Store has_moved for the listings, because a peer may miss the notice, or restart."""

        def update(previous: Peers) -> Peers:
            former, known = set(previous.former_machines), {p.machine for p in previous.machines}
            former = former | known if self.has_moved else former - known
            return replace(previous, former_machines=tuple(sorted(former)))

        self._update_peers(update)

    def store_leader_list(self, peers: Peers, is_complete: bool = False) -> None:
        """is_complete says that every running machine has had the time to connect to the leader.

        Until then, and during a shutdown, the machines that a short list omits stay.
        """
        names = {peer.machine.name for peer in peers.machines}

        def update(previous: Peers) -> Peers:
            former = tuple(item for item in previous.former_machines if item.name not in names)
            return replace(merge_machines(previous), former_machines=former)

        def merge_machines(previous: Peers) -> Peers:
            for peer in filter(self._has_left, set(peers.machines).difference(previous.machines)):
                _set_peer_state(self._directory, peer.machine.name, PeerState.MAY_RUN)
            is_long = not self.is_leaving and len(peers.machines) >= MIN_PEER_COUNT
            if is_long or is_other_cluster(previous, peers.coordinator_urls):
                return peers
            kept = [peer for peer in previous.machines if peer.machine.name not in names]
            if self.is_leaving:
                confirm_addresses(self._directory, (peer.machine.name for peer in kept))
                lost_names = [name for name in previous.lost_names if name not in names]
            else:
                kept = [p for p in kept if not (names if self._has_left(p) else is_complete)]
                lost_names = [peer.machine.name for peer in kept]
            machines = [*peers.machines, *kept]
            return replace(peers, machines=machines, lost_names=(*peers.lost_names, *lost_names))

        for name in names.difference(peers.lost_names):
            if get_peer_state(self._directory, name) == PeerState.HAS_MOVED:
                _set_peer_state(self._directory, name, PeerState.MAY_RUN)
        confirm_addresses(self._directory, peers.lost_names)
        self._update_peers(update)

    def send_notices(self, own: Peer, peers: list[Peer], timeout_s: float) -> list[Peer]:
        """Tell peers that this machine runs at own.address, or leaves. Return those not reached."""
        is_leaving = self.is_leaving

        def send_notice(peer: Peer) -> bool:
            try:
                has_notice = PeerClient(peer, self._tls, timeout_s).send_notice(
                    own, is_leaving, self.has_moved
                )
            except OSError:
                return False
            self._record_contact(peer.machine.name, has_notice)
            return True

        with ThreadPoolExecutor(MAX_PARALLEL_NOTICES, "notice") as executor:
            results = zip(peers, executor.map(send_notice, peers), strict=True)
            return [peer for peer, is_reached in results if not is_reached]

    def serve_notice(self, connection: Connection, notice: PeerNotice) -> None:
        name = notice.sender.machine.name
        former_names = {item.name for item in read_peers(self._directory).former_machines}
        may_be_foreign = notice.has_moved or name in former_names

        def update(previous: Peers) -> Peers:
            if notice.is_leaving or notice.sender in previous.machines:
                return previous
            others = [
                peer
                for peer in previous.machines
                if peer.machine.name != name
                and peer.machine.disk_id != notice.sender.machine.disk_id
            ]
            if may_be_foreign and others == previous.machines:
                return previous
            return replace(previous, machines=[*others, notice.sender])

        if has_disk_id(self._directory, notice.disk_id):
            state = PeerState.HAS_MOVED if notice.has_moved else PeerState.MAY_RUN
            _set_peer_state(self._directory, name, state)
            self._record_contact(name, notice.is_leaving)
            send_value(connection, self.is_leaving)
            self._update_peers(update)
            if not (notice.is_leaving or may_be_foreign):
                self.start_listener(notice.sender)

    def _has_left(self, peer: Peer) -> bool:
        return get_peer_state(self._directory, peer.machine.name) >= PeerState.HAS_LEFT

    def _record_contact(self, name: str, is_peer_leaving: bool) -> None:
        if is_peer_leaving:
            _set_peer_state(self._directory, name, PeerState.HAS_LEFT)
        elif self.is_leaving:  # this machine may not be listening for the peer's notice
            confirm_addresses(self._directory, [name])

    def _update_peers(self, update: Callable[[Peers], Peers]) -> None:
        with suppress(OSError):
            _update_stored_peers(self._directory, update)


def _set_peer_state(directory: Path, name: str, state: PeerState) -> None:
    _peer_states[_compute_state_index(directory, name)] = state


def _compute_state_index(directory: Path, name: str) -> int:
    return zlib.crc32(name.encode(), zlib.crc32(bytes(directory))) % len(_peer_states)
