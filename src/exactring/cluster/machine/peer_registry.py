"""The addresses to which a machine hands over without a leader.

A leader sends them. A peer that starts also sends a notice, because its address may be new.
"""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from exactring.cluster.control.membership.peer_lists import MIN_PEER_COUNT
from exactring.cluster.machine.handover.held_runs import has_disk_id
from exactring.cluster.machine.handover.peer_client import PeerClient, send_value
from exactring.cluster.network.handover_messages import PeerNotice
from exactring.cluster.protocol import Peer, Peers
from exactring.cluster.settings import DEFAULT_FAILURE_TIMEOUT_S
from exactring.storage.commit_record import merge_former_urls
from exactring.storage.directories.machine_record import (
    PeerList,
    read_machine_record,
    update_machine_record,
)
from exactring.transport.connection import Connection
from exactring.transport.endpoint import TlsContexts

MAX_PARALLEL_NOTICES = 64  # so that silent peers delay no other
_NO_PEERS = PeerList([], DEFAULT_FAILURE_TIMEOUT_S)


def read_peers(directory: Path) -> PeerList:
    try:
        return read_machine_record(directory).peers or _NO_PEERS
    except OSError:
        return _NO_PEERS


def list_former_urls(peers: PeerList, coordinator_urls: tuple[str, ...]) -> tuple[str, ...]:
    urls = *peers.former_urls, *peers.coordinator_urls
    return merge_former_urls(*(url for url in urls if url not in coordinator_urls))


class PeerRegistry:
    """One process's access to the stored peers. If a write fails, the previous addresses stay."""

    def __init__(
        self, directory: Path, coordinator_urls: tuple[str, ...], tls: TlsContexts | None
    ) -> None:
        self._directory, self._urls, self._tls = directory, coordinator_urls, tls
        self._has_moved = self._is_other_cluster(peers := read_peers(directory))
        self.former_urls = list_former_urls(peers, coordinator_urls)

    def record_move(self) -> None:
        """Store whether the peers are of other coordinator URLs, which the listings tell them."""

        def update(previous: PeerList) -> PeerList:
            former, known = set(previous.former_machines), {p.machine for p in previous.machines}
            former = former | known if self._has_moved else former - known
            return replace(previous, former_machines=tuple(sorted(former)))

        self._update_peers(update)

    def store_leader_list(self, peers: Peers, is_complete: bool = False) -> None:
        """is_complete says that every running machine has had the time to connect to the leader.

        Until then, the machines that a short list omits stay.
        """
        names = {peer.machine.name for peer in peers.machines}
        keeps_omitted = not is_complete and len(names) < MIN_PEER_COUNT

        def update(previous: PeerList) -> PeerList:
            machines = list(peers.machines)
            if keeps_omitted and not self._is_other_cluster(previous):
                machines += (peer for peer in previous.machines if peer.machine.name not in names)
            former = tuple(item for item in previous.former_machines if item.name not in names)
            timeout_s, former_urls = peers.failure_timeout_s, list_former_urls(previous, self._urls)
            return PeerList(machines, timeout_s, self._urls, former, peers.job_space, former_urls)

        self._update_peers(update)

    def send_notices(self, own: Peer, peers: Iterable[Peer], timeout_s: float) -> list[Peer]:
        """Tell peers that this machine runs at own.address. Return those not reached."""

        def send_notice(peer: Peer) -> Peer | None:
            try:
                PeerClient(peer, self._tls, timeout_s).send_notice(own, self._has_moved)
            except OSError:
                return peer
            return None

        with ThreadPoolExecutor(MAX_PARALLEL_NOTICES, "notice") as executor:
            return list(filter(None, executor.map(send_notice, peers)))

    def serve_notice(self, connection: Connection, notice: PeerNotice) -> None:
        machine = notice.sender.machine

        def update(previous: PeerList) -> PeerList:
            others = [
                peer
                for peer in previous.machines
                if peer.machine.name != machine.name and peer.machine.disk_id != machine.disk_id
            ]
            is_former = any(item.name == machine.name for item in previous.former_machines)
            is_foreign = (notice.has_moved or is_former) and others == previous.machines
            if is_foreign or notice.sender in previous.machines:
                return previous
            return replace(previous, machines=[*others, notice.sender])

        if has_disk_id(self._directory, notice.disk_id):
            self._update_peers(update)
            send_value(connection, True)

    def _is_other_cluster(self, peers: PeerList) -> bool:
        return bool(peers.coordinator_urls) and set(peers.coordinator_urls).isdisjoint(self._urls)

    def _update_peers(self, update: Callable[[PeerList], PeerList]) -> None:
        with suppress(OSError):
            update_machine_record(
                self._directory,
                lambda record: replace(record, peers=update(record.peers or _NO_PEERS)),
            )
