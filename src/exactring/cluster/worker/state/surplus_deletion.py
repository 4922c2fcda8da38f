"""Deleting chunk files whose every chunk this worker has just read from enough other machines.

A leaving machine counts on the copies that this one confirms. So under the file's lock, for which
a confirmation waits, each of those machines must answer that it stays.
"""

import contextlib
import shutil
from collections import defaultdict
from functools import partial

from exactring.cluster import protocol
from exactring.cluster.machine.handover.peer_client import PeerClient
from exactring.cluster.network.chunk_transfer import fetch_disk_chunks
from exactring.cluster.worker.resources import Resources
from exactring.storage.checkpoints.chunk_file import ChunkLocation

_Addresses = dict[int, list[tuple[str, int]]]  # of the machines that keep each chunk


def delete_surplus(resources: Resources, request: protocol.DeleteSurplus) -> None:
    store = resources.history.checkpoints
    peers = {peer.address: peer for peer in request.peers}
    addresses_by_step: defaultdict[int, _Addresses] = defaultdict(dict)
    for copy in request.copies:
        addresses_by_step[copy.step][copy.chunk_index] = copy.addresses
    for step, addresses in addresses_by_step.items():
        try:
            files = store.list_chunk_files(step)
        except OSError:  # the leader asks again
            continue
        for path, locations in files.items():
            with contextlib.suppress(OSError):  # the file stays
                if shutil.disk_usage(path).free >= request.free_byte_count:
                    return
                if _has_other_copies(resources, step, locations, addresses):
                    holders = {peers[a] for item in locations for a in addresses[item.chunk_index]}
                    may_delete = partial(_may_delete, resources, request.epoch, holders)
                    store.delete_chunk_file(path, may_delete)


def _may_delete(resources: Resources, epoch: int, holders: set[protocol.Peer]) -> bool:
    clients = (PeerClient(peer, resources.tls, resources.failure_timeout_s) for peer in holders)
    is_any_leaving = any(client.read_listing([]).is_leaving for client in clients)
    return not is_any_leaving and resources.history.read_promise()[0] == epoch


def _has_other_copies(
    resources: Resources, step: int, locations: list[ChunkLocation], addresses: _Addresses
) -> bool:
    if not locations or not all(addresses.get(item.chunk_index) for item in locations):
        return False
    keys: defaultdict[tuple[str, int], list[tuple[int, bytes]]] = defaultdict(list)
    for item in locations:
        for address in addresses[item.chunk_index]:
            keys[address].append((item.chunk_index, item.state_hash))
    tls, timeout_s = resources.tls, resources.failure_timeout_s
    return all(
        None not in fetch_disk_chunks(address, tls, step, keys[address], timeout_s, is_durable=True)
        for address in keys
    )
