"""Which machine caches which shard of a dataset, and fetching pages from wherever they are."""

import hashlib
import logging
import math
import time
from collections.abc import Sequence
from concurrent.futures import Executor
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import numpy as np

from exactring.cluster.protocol import Member
from exactring.cluster.worker.cancellation import Cancellation
from exactring.cluster.worker.pages.page_requests import Address, PageClient
from exactring.cluster.worker.pages.store_access import StoreAccess
from exactring.datasets.dataset import PageTable
from exactring.datasets.shard_cache import ShardCache
from exactring.errors import ExactringError
from exactring.job.arrays import Bytes, Int64Array
from exactring.transport.endpoint import TlsContexts

_NO_SOURCE = -1
_LOCATION_LIFETIME_S = 5.0
MAX_LAZY_UNCACHED_SHARE = 0.05  # of all shards; above it, their owners download at full speed
# More requests of all workers together would slow those downloads more than the steps gain.
_MAX_COLD_REQUEST_COUNT = 2048
_DOWNLOAD_POLL_INTERVAL_S, _DOWNLOAD_PROGRESS_TIMEOUT_S = 1.0, 15.0
_NO_ROWS = np.empty(0, np.int64)

_logger = logging.getLogger(__name__)


def assign_shards(machines: Sequence[str], shard_count: int, copy_index: int = 0) -> Int64Array:
    """Return the index in machines of each shard's owner, or with copy_index 1, its successor.

    This is rendezvous hashing: a machine that joins or leaves moves only its own shards.
    """
    scores = [
        np.frombuffer(hashlib.shake_128(machine.encode()).digest(4 * shard_count), "<u4")
        for machine in machines
    ]
    table = np.array(scores)
    for _ in range(copy_index):
        table[np.argmax(table, axis=0), np.arange(shard_count)] = 0
    return np.asarray(np.argmax(table, axis=0), np.int64)


class Peers(NamedTuple):
    """One worker's view of a generation."""

    members: Sequence[Member]
    rank: int
    tls: TlsContexts | None
    cancellation: Cancellation

    def choose_servers(self) -> dict[str, Address]:
        """Return a worker of each computing machine: first this one, then the following ones.

        Any worker of a machine can read its shards, so requesters spread over them. The order
        keeps them from all asking the same machine at once.
        """
        workers: dict[str, list[Address]] = {}
        for member in (*self.members[self.rank :], *self.members[: self.rank]):
            if member.computes:
                workers.setdefault(member.machine, []).append((member.host, member.port))
        return {name: group[self.rank % len(group)] for name, group in workers.items()}

    @property
    def fills_cache(self) -> bool:
        """Whether this is the first worker of its machine."""
        machine = self.members[self.rank].machine
        return all(member.machine != machine for member in self.members[: self.rank])


class PageExchange:
    """Fetches pages for one worker in one generation. Machine 0 is its own.

    A shard's pages come from its owner, or until that has the shard, from another that does.
    If none does, a few pages come straight from the store, and many wait for the owner's download.
    """

    def __init__(
        self,
        access: StoreAccess,
        cache: ShardCache,
        peers: Peers,
        client: PageClient,
        executor: Executor,
    ) -> None:
        self.access, self.cache, self.peers, self.client = access, cache, peers, client
        self._executor = executor
        servers = peers.choose_servers()
        self.addresses = list(servers.values())
        names = sorted(servers)  # ties must break alike on all machines
        indices = {name: index for index, name in enumerate(servers)}
        machine_indices = np.array([indices[name] for name in names])
        self.owners, self.second_owners = (
            machine_indices[assign_shards(names, cache.shard_count, index)] for index in range(2)
        )
        self._sources = self.owners.copy()
        self._is_uncached = np.zeros(cache.shard_count, np.bool_)  # as of locate_shards
        self._located_at_s = -math.inf
        spare_shards = np.flatnonzero((self.second_owners == 0) & (self.owners != 0)).tolist()
        process_count = sum(item.host == peers.members[peers.rank].host for item in peers.members)
        cache.set_share(np.flatnonzero(self.owners == 0).tolist(), spare_shards, process_count)

    def fill_rows(
        self, table: PageTable, rows: Int64Array, executor: Executor | None = None
    ) -> None:
        """Fill the ascending rows of table with verified pages. executor sends the first requests.

        Raises StoreUnavailableError if no machine has a page and the store does not answer.
        """
        if self._has_recent_locations():
            self._wait_for_downloads(table.page_numbers[rows])
        rows = self._read_from_sources(table, rows, self._sources, executor)
        if self._is_uncached.mean() <= MAX_LAZY_UNCACHED_SHARE:  # their owners still lack them
            rows = self._read_uncached_rows(table, rows)
        if len(rows):  # a joiner's shards are still with their previous owners
            rows = self._read_from_sources(table, rows, self.second_owners)
        if len(rows):
            self.locate_shards()
            self._wait_for_downloads(table.page_numbers[rows])
            rows = self._read_uncached_rows(table, rows)
            rows = self._read_from_sources(table, rows, self._sources)
        groups = [rows[part] for _, part in self.cache.split_pages(table.page_numbers[rows])]
        list(self._executor.map(partial(self._load_rows, table), groups))

    def split_by_source(self, table: PageTable, rows: Int64Array, count: int) -> list[Int64Array]:
        """Cut rows into up to count parts, which together need no more requests than rows does."""
        sources = self._sources[table.page_numbers[rows] // self.cache.shard_page_count]
        return [rows.compress(sources % count == index) for index in np.unique(sources % count)]

    def locate_shards(self) -> list[set[int]]:
        """Ask which shards each machine has, and choose their sources again."""
        inventories = list(self._executor.map(self.list_shards, range(len(self.addresses))))
        sources = np.full(self.cache.shard_count, _NO_SOURCE)
        for machine_index, inventory in enumerate(inventories):
            shards = np.fromiter((s for s in inventory if s < len(sources)), np.int64)
            is_preferred = (sources[shards] == _NO_SOURCE) | (self.owners[shards] == machine_index)
            sources[shards[is_preferred]] = machine_index
        self._sources = np.where(sources == _NO_SOURCE, self.owners, sources)
        self._is_uncached, self._located_at_s = sources == _NO_SOURCE, time.monotonic()
        return inventories

    def find_uncached_share(self) -> float:
        """Return the share of all shards that no machine has.

        A small share is not checked again: fill_rows notices a further loss.
        """
        is_small = self._is_uncached.mean() <= MAX_LAZY_UNCACHED_SHARE
        if not (math.isfinite(self._located_at_s) if is_small else self._has_recent_locations()):
            self.locate_shards()
        return float(self._is_uncached.mean())

    def list_shards(self, machine_index: int) -> set[int]:
        """Return the shards that the machine has; none if it does not answer."""
        if machine_index == 0:
            return self.cache.list_cached_shards()
        try:
            return self.client.list_shards(self.addresses[machine_index])
        except OSError:
            return set()

    def request_pages(
        self, machine_index: int, page_numbers: Int64Array, loads_shards: bool
    ) -> Bytes:
        """Return all of the pages from another machine, verified. Raises OSError."""
        address = self.addresses[machine_index]
        _, pages = self.client.request_pages(address, self.cache, page_numbers, loads_shards)
        if len(pages) < len(page_numbers):
            raise ConnectionError(f"{address} no longer has the pages")
        if (page := self.cache.reader.find_bad_page(PageTable(page_numbers, pages))) is not None:
            raise ConnectionError(f"page {page} from {address} does not match the dataset hash")
        return pages

    def _wait_for_downloads(self, page_numbers: Int64Array) -> None:
        """At a cold start, wait while many of the pages are uncached and shards still arrive."""
        shards, access = page_numbers // self.cache.shard_page_count, self.access
        while (share := float(self._is_uncached.mean())) > MAX_LAZY_UNCACHED_SHARE:
            if share < access.lowest_uncached_share:
                access.lowest_uncached_share, access.progressed_at_s = share, time.monotonic()
            count = self.cache.dataset.count_requests(page_numbers[self._is_uncached[shards]])
            is_cheap = count * len(self.peers.members) <= _MAX_COLD_REQUEST_COUNT
            if (
                is_cheap
                or time.monotonic() >= access.progressed_at_s + _DOWNLOAD_PROGRESS_TIMEOUT_S
            ):
                return
            self.peers.cancellation.raise_if_cancelled()
            time.sleep(_DOWNLOAD_POLL_INTERVAL_S)
            self.locate_shards()

    def _has_recent_locations(self) -> bool:
        return time.monotonic() < self._located_at_s + _LOCATION_LIFETIME_S

    def _read_from_sources(
        self,
        table: PageTable,
        rows: Int64Array,
        shard_sources: Int64Array,
        executor: Executor | None = None,
    ) -> Int64Array:
        """Return the rows that are left. shard_sources has a machine index for each shard."""
        sources = shard_sources[table.page_numbers[rows] // self.cache.shard_page_count]
        order = np.argsort(sources, kind="stable")
        starts = np.flatnonzero(np.diff(sources[order], prepend=_NO_SOURCE - 1))
        groups = np.split(rows[order], starts[1:])
        results = (executor or self._executor).map(
            partial(self._read_cached_rows, table), sources[order[starts]].tolist(), groups
        )
        return np.sort(np.concatenate([_NO_ROWS, *results]))

    def _read_cached_rows(self, table: PageTable, source: int, rows: Int64Array) -> Int64Array:
        """Return the rows that are left, because the source lacks them or has damaged pages."""
        cache, remaining = self.cache, [_NO_ROWS]
        for part in self._split_rows(rows):
            self.peers.cancellation.raise_if_cancelled()
            page_numbers = table.page_numbers[part]
            try:
                missing_shards, pages = (
                    self.client.request_pages(self.addresses[source], cache, page_numbers, False)
                    if source
                    else cache.read_cached_pages(page_numbers)
                )
            except OSError as error:
                _logger.debug("cannot read pages from %s: %s", self.addresses[source], error)
                remaining.append(part)
                continue
            if missing_shards:
                is_missing = np.isin(page_numbers // cache.shard_page_count, missing_shards)
                remaining.append(part[is_missing])
                part, page_numbers = part[~is_missing], page_numbers[~is_missing]
            if cache.reader.find_bad_page(PageTable(page_numbers, pages)) is None:
                table.pages[part] = pages
            else:
                remaining.append(part)
        return np.concatenate(remaining)

    def _read_uncached_rows(self, table: PageTable, rows: Int64Array) -> Int64Array:
        """Return the rows that are left. All workers together must cost less than the shards do."""
        dataset = self.cache.dataset
        is_uncached = self._is_uncached[table.page_numbers[rows] // self.cache.shard_page_count]
        if not is_uncached.any():
            return rows
        cost_bytes = dataset.estimate_cost_bytes(table.page_numbers[rows[is_uncached]])
        uncached_bytes = self._is_uncached.mean() * dataset.reader.layout.file_bytes
        if 2 * cost_bytes * len(self.peers.members) < uncached_bytes:
            with suppress(ExactringError):  # an owner may reach the store, or reports the cause
                self.access.check_store()
                for part in self._split_rows(rows[is_uncached]):
                    self.peers.cancellation.raise_if_cancelled()
                    dataset.fill_table(pages := self.cache.allocate_table(table.page_numbers[part]))
                    table.pages[part] = pages.pages
                return rows.compress(~is_uncached)
        return rows

    def _load_rows(self, table: PageTable, rows: Int64Array) -> None:
        """Have a machine verify or download the shard of rows; or else read the store."""
        shard = table.page_numbers[rows[0]] // self.cache.shard_page_count
        machines = [*filter(None, dict.fromkeys((self._sources[shard], self.owners[shard])))]
        for part in self._split_rows(rows):
            self.peers.cancellation.raise_if_cancelled()
            page_numbers = table.page_numbers[part]
            for machine_index in machines:
                try:
                    table.pages[part] = self.request_pages(machine_index, page_numbers, True)
                    break
                except OSError as error:
                    _logger.debug("cannot load shard %d from its machine: %s", shard, error)
            else:
                table.pages[part] = self.cache.load_pages(page_numbers, self.access.check_store)

    def _split_rows(self, rows: Int64Array) -> list[Int64Array]:
        size = self.cache.request_page_count
        return [rows[start : start + size] for start in range(0, len(rows), size)]
