"""Which machine caches which shard of a dataset, and the requests for pages between machines."""

import hashlib
import logging
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import NamedTuple

import numpy as np

from exactring.cluster.network.chunk_transfer import PageRequest, send_request
from exactring.cluster.protocol import Member
from exactring.cluster.worker.cancellation import Cancellation
from exactring.data.dataset import PageTable
from exactring.data.shard_cache import ShardCache
from exactring.errors import ExactringError
from exactring.job.arrays import Int64Array
from exactring.object_store import StoreUnavailableError
from exactring.transport.connection import Connection
from exactring.transport.endpoint import TlsContexts, open_request_connection

RETRY_INTERVAL_S = 1.0
_PEER_TIMEOUT_S = 60.0  # a peer may first have to download a shard
_REQUEST_THREAD_COUNT = 8
_DOWNLOAD_THREAD_COUNT = 4

_logger = logging.getLogger(__name__)


def assign_shards(machines: Sequence[str], shard_count: int) -> Int64Array:
    """Return the index in machines of the machine that caches each shard.

    This is rendezvous hashing: a machine that joins or leaves moves only its own shards.
    """
    scores = [
        np.frombuffer(hashlib.shake_128(machine.encode()).digest(4 * shard_count), "<u4")
        for machine in machines
    ]
    return np.asarray(np.argmax(scores, axis=0), np.int64)


def serve_pages(connection: Connection, request: PageRequest, cache: ShardCache) -> None:
    """Answer with one frame for each shard. The requester takes a closed connection as refusal."""
    page_numbers = np.unique(np.array(request.page_numbers, np.int64))
    if len(page_numbers) and page_numbers[-1] < cache.reader.layout.page_count:
        shards = page_numbers // cache.shard_page_count
        for part in np.split(page_numbers, np.flatnonzero(np.diff(shards)) + 1):
            table = cache.allocate_table(part)
            cache.fill_table(int(part[0]) // cache.shard_page_count, table)
            connection.send_frame(table.pages.reshape(-1))


class Peers(NamedTuple):
    """One worker's view of a generation."""

    members: Sequence[Member]
    rank: int
    tls: TlsContexts | None
    cancellation: Cancellation


class PageExchange:
    """Fetches pages for one worker in one generation, and fills its machine's share of cache."""

    def __init__(self, cache: ShardCache, peers: Peers) -> None:
        self._cache, self._peers = cache, peers
        workers: dict[str, list[Member]] = {}
        for member in peers.members:
            if member.computes:
                workers.setdefault(member.machine, []).append(member)
        own_member = peers.members[peers.rank]
        # Any worker of a machine can read its shards, so requesters spread over them.
        self._servers = [group[peers.rank % len(group)] for group in workers.values()]
        self._machine_index = list(workers).index(own_member.machine)
        self._owners = assign_shards(list(workers), cache.shard_count)
        cache.set_share(np.flatnonzero(self._owners == self._machine_index).tolist())
        if workers[own_member.machine][0] == own_member:
            for start in range(_DOWNLOAD_THREAD_COUNT):
                shards = sorted(cache.share)[start::_DOWNLOAD_THREAD_COUNT]
                threading.Thread(target=self._download_shards, args=(shards,), daemon=True).start()

    def fetch_pages(self, page_numbers: Int64Array) -> PageTable:
        """Return the verified pages with these ascending numbers."""
        table = self._cache.allocate_table(page_numbers)
        parts: dict[int, dict[int, PageTable]] = {}
        for shard, part in self._cache.split_table(table).items():
            parts.setdefault(int(self._owners[shard]), {})[shard] = part
        # Each worker starts at its own machine, so that not all ask the same one at once.
        order = sorted(parts, key=lambda index: (index - self._machine_index) % len(self._servers))
        with ThreadPoolExecutor(_REQUEST_THREAD_COUNT, "pages") as executor:
            list(executor.map(self._fill_tables, order, map(parts.get, order)))
        return table

    def _fill_tables(self, machine_index: int, tables: dict[int, PageTable]) -> None:
        self._peers.cancellation.raise_if_cancelled()
        if machine_index != self._machine_index:
            try:
                self._request_tables(self._servers[machine_index], list(tables.values()))
                return
            except OSError as error:
                machine = self._servers[machine_index].machine
                _logger.debug("reading the pages of %s from the store: %s", machine, error)
        for shard, table in tables.items():
            self._peers.cancellation.raise_if_cancelled()
            self._cache.fill_table(shard, table)

    def _request_tables(self, server: Member, tables: list[PageTable]) -> None:
        request = PageRequest(np.concatenate([table.page_numbers for table in tables]).tolist())
        arguments = server.host, server.port, self._peers.tls, _PEER_TIMEOUT_S
        with closing(open_request_connection(*arguments)) as connection:
            send_request(connection, request)
            for table in tables:
                frame = np.frombuffer(connection.receive_frame(table.pages.nbytes), np.uint8)
                if frame.size == table.pages.size:
                    table.pages[:] = frame.reshape(table.pages.shape)
                if (page := self._cache.reader.find_bad_page(table)) is not None:
                    raise ConnectionError(f"page {page} does not match the dataset hash")

    def _download_shards(self, shards: list[int]) -> None:
        while shards and not self._peers.cancellation.is_cancelled:
            try:
                self._cache.download_shard(shards[-1])
                shards.pop()
            except StoreUnavailableError:
                time.sleep(RETRY_INTERVAL_S)
            except (OSError, ExactringError):  # the first read of the shard reports the cause
                return
