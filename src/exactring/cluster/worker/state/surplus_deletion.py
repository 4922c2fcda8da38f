"""Deleting chunk files whose every chunk this worker has just read from enough other machines."""

import contextlib
import shutil
from collections import defaultdict

from exactring.cluster import protocol
from exactring.cluster.network.chunk_transfer import fetch_disk_chunks
from exactring.cluster.worker.resources import Resources
from exactring.storage.checkpoints.chunk_file import ChunkLocation

_Addresses = dict[int, list[tuple[str, int]]]  # of the machines that keep each chunk


def delete_surplus(resources: Resources, request: protocol.DeleteSurplus) -> None:
    store = resources.history.checkpoints
    addresses_by_step: defaultdict[int, _Addresses] = defaultdict(dict)
    for copy in request.copies:
        addresses_by_step[copy.step][copy.chunk_index] = copy.addresses
    for step, addresses in addresses_by_step.items():
        for path, locations in store.list_chunk_files(step).items():
            with contextlib.suppress(OSError):  # the file stays
                if shutil.disk_usage(path).free >= request.free_byte_count:
                    return
                is_surplus = _has_other_copies(resources, step, locations, addresses)
                if is_surplus and resources.history.read_promise()[0] == request.epoch:
                    path.unlink()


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
        None not in fetch_disk_chunks(address, tls, step, keys[address], timeout_s)
        for address in keys
    )
