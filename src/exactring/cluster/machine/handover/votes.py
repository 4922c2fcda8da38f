"""Moving the votes of an inactive run, which has no leader that could replace its voters."""

from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from exactring.cluster.consensus import vote_transfers
from exactring.cluster.machine.handover.held_runs import (
    is_former_peer,
    list_intact_files,
    map_run_directories,
    read_retired_disk_ids,
    summarize_run,
)
from exactring.cluster.machine.handover.peer_client import PeerClient
from exactring.cluster.network.handover_messages import HistoryOffer, RunKey, RunListing
from exactring.cluster.replica import Replica
from exactring.storage.commit_record import History, MachineId, VoteTransfer
from exactring.storage.directories.blobs import DamagedHistoryError
from exactring.system.locks import wait_for_lock

_LOCK_FILE = "votes.lock"


class _Load(NamedTuple):
    """A vote goes to the machine with the lowest."""

    vote_count: int
    zone_vote_count: int


def offer_history(path: Path, run: RunKey, client: PeerClient, is_published: bool = True) -> bool:
    """Return whether the peer then has path's published or stored history, or a later one."""
    store, own = Replica(path), summarize_run(path)

    def read_history() -> History:
        if (history := store.read_history(is_published=is_published)) is None:
            raise DamagedHistoryError(f"the history in {path} is damaged")
        return history

    disk_id = client.peer.machine.disk_id
    order = own.published_order if is_published else own.stored_order
    head = store.read_history(is_published=is_published, is_head_only=True)
    hashes = frozenset(list_intact_files(store, head) if head else ())
    offer = HistoryOffer(disk_id, run, order, is_published, own.promise, own.vote_transfers, hashes)
    return client.offer_history(offer, read_history, store.blobs)


class VoteSender:
    """For one attempt on the inactive run in path. listings are those of the peers that stay."""

    def __init__(self, path: Path, run: RunKey, listings: dict[PeerClient, RunListing]) -> None:
        self._path, self._run, self._store = path, run, Replica(path)
        self.listings = listings  # updated for each peer that is sent the history
        self._failed_clients: set[PeerClient] = set()

    def list_votes(self) -> list[VoteTransfer]:
        store, own = self._store, summarize_run(self._path)
        records = list(filter(None, (store.read_stored_record(), store.read_published_record())))
        return vote_transfers.list_held_votes(
            own.disk_id, own.promise[0], records, own.vote_transfers
        )

    def transfer_all_votes(self) -> bool:
        """Return whether no vote is left, and every holder that stays knows of its votes."""
        with wait_for_lock(self._path.parent.parent / _LOCK_FILE):
            self._return_votes()
            for vote in self.list_votes():
                self._transfer_vote(vote, self._rank_clients(vote, self._measure_loads(vote, None)))
            return self._notify_holders() and not self.list_votes()

    def balance_votes(self, zone: str | None) -> None:
        """Pass on received votes to their own voters, or else to machines with a lower load."""
        with wait_for_lock(self._path.parent.parent / _LOCK_FILE):
            self._return_votes(must_stay_balanced=True)
            for vote in filter(_is_received, self.list_votes()):
                get_load = self._measure_loads(vote, zone)
                clients = self._rank_clients(vote, get_load)
                self._transfer_vote(vote, [c for c in clients if get_load(c) < get_load(None)])
            self._notify_holders()

    def _return_votes(self, must_stay_balanced: bool = False) -> None:
        """With must_stay_balanced, a voter gets its vote only if no machine holds fewer votes."""
        for vote in self.list_votes():
            voters = [c for c, item in self.listings.items() if item.disk_id == vote.voter_disk_id]
            if voters and must_stay_balanced:
                get_load = self._measure_loads(vote, None)
                min_count = min(get_load(c).vote_count for c in (None, *self.listings))
                voters = [c for c in voters if get_load(c).vote_count == min_count]
            self._transfer_vote(vote, voters)

    def _map_holder_disk_ids(self) -> dict[str, str]:
        """Return them by the disk id of each voter of the stored record."""
        if (record := self._store.read_stored_record()) is None:
            return {}
        listings = summarize_run(self._path), *self.listings.values()
        transfers = (transfer for listing in listings for transfer in listing.vote_transfers)
        holders = vote_transfers.list_holders(record.members, record.epoch, transfers)
        return {m.disk_id: h.disk_id for m, h in zip(record.members, holders, strict=True)}

    def _measure_loads(
        self, vote: VoteTransfer, own_zone: str | None
    ) -> Callable[[PeerClient | None], _Load]:
        """Return a function for the load without vote of a peer, or for None of this machine."""
        holders = self._map_holder_disk_ids()
        counts = Counter(item for key, item in holders.items() if key != vote.voter_disk_id)
        machines: dict[PeerClient | None, tuple[int, str | None]] = {
            None: (counts[vote.holder.disk_id], own_zone)
        }
        machines |= {c: (counts[item.disk_id], c.peer.zone) for c, item in self.listings.items()}
        zone_counts = Counter(zone for count, zone in machines.values() for _ in range(count))

        def get_load(client: PeerClient | None) -> _Load:
            count, zone = machines[client]
            return _Load(count, zone_counts[zone] if zone else count)

        return get_load

    def _rank_clients(
        self, vote: VoteTransfer, get_load: Callable[[PeerClient], _Load]
    ) -> list[PeerClient]:
        """Sort them by load. Voters that leave together start at different ones of the best."""
        clients = sorted(self.listings, key=lambda client: (get_load(client), client.peer.machine))
        best = [client for client in clients if get_load(client) == get_load(clients[0])]
        staying = {listing.disk_id for listing in self.listings.values()}
        moving = (key for key, item in self._map_holder_disk_ids().items() if item not in staying)
        start = sum(key < vote.voter_disk_id for key in moving) % max(1, len(best))
        return best[start:] + best[:start] + clients[len(best) :]

    def _transfer_vote(self, vote: VoteTransfer, clients: list[PeerClient]) -> None:
        if client := next(filter(self._prepare_holder, clients), None):
            holder = MachineId(client.peer.machine.name, self.listings[client].disk_id)
            self._store.release_vote(vote_transfers.build_next_transfer(vote, holder))

    def _prepare_holder(self, client: PeerClient) -> bool:
        """Return whether the peer has this machine's promise and records, or later ones."""
        if client in self._failed_clients:
            return False
        own = summarize_run(self._path)
        with suppress(OSError):
            if own.retention:
                offer_history(self._path, self._run, client)
            if own.stored_order > own.published_order:  # its leader may have published it
                offer_history(self._path, self._run, client, is_published=False)
            reply = client.read_listing([self._run])
            self.listings[client] = listing = reply.runs[0]
            has_promised = listing.promise[0] >= own.promise[0]
            if has_promised and listing.stored_order >= own.stored_order and not reply.is_leaving:
                return True
        self._failed_clients.add(client)
        return False

    def _notify_holders(self) -> bool:
        transfers, is_complete = summarize_run(self._path).vote_transfers, True
        for client, listing in self.listings.items():
            votes = (item for item in transfers if item.holder.disk_id == listing.disk_id)
            known = listing.vote_transfers
            if vote_transfers.merge_transfers((*votes, *known)) != known:
                try:
                    is_published = self._store.read_published_record() is not None
                    is_complete &= offer_history(self._path, self._run, client, is_published)
                except OSError:
                    is_complete = False
        return is_complete


def balance_votes(
    directory: Path, zone: str | None, clients: Sequence[PeerClient], min_vote_count: int = 1
) -> None:
    """Share the votes that directory has received with machines that have returned or joined.

    It skips the runs of which directory holds fewer than min_vote_count votes.
    """
    for path, run in map_run_directories(directory).items():
        sender = VoteSender(path, run, {})
        votes = [] if run.is_current else sender.list_votes()
        if len(votes) < min_vote_count or not any(map(_is_received, votes)):
            continue
        retired_disk_ids = read_retired_disk_ids(path)
        for client in clients:
            with suppress(OSError):
                reply = client.read_listing([run])
                is_retired = reply.runs[0].disk_id in retired_disk_ids
                if not (reply.is_leaving or is_retired or is_former_peer(directory, reply)):
                    sender.listings[client] = reply.runs[0]
        sender.balance_votes(zone)


def _is_received(vote: VoteTransfer) -> bool:
    return vote.holder.disk_id != vote.voter_disk_id
