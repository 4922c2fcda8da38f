"""Bringing a machine's cache to its share, beside training, after each change of machines.

While many shards are in no cache, steps wait for the store, so shares are downloaded at full speed.
So are second copies, without which an outage and one loss pause the job. Any other copy is *lazy*:
it starts late, and its bytes are paced (journal/bulk-pages.md).
"""

import functools
import logging
import math
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import numpy as np

from exactring.cluster.worker.pages.page_exchange import MAX_LAZY_UNCACHED_SHARE, PageExchange
from exactring.cluster.worker.pages.store_access import MAX_WITNESS_COUNT
from exactring.cluster.worker.pages.transfer_pacer import TransferPacer
from exactring.datasets.shard_cache import ShardCache
from exactring.job.arrays import Bytes
from exactring.object_store import StoreUnavailableError

RETRY_INTERVAL_S = 1.0
_MAX_POLL_INTERVAL_S = 10.0
_DOWNLOAD_THREAD_COUNT = 4
# A lost machine often returns with its shards. So a lazy copy of 75 MB waits for 75 s.
LAZY_DELAY_S_PER_BYTE = 1e-6

_logger = logging.getLogger(__name__)


def refill_cache(
    exchange: PageExchange, pacer: TransferPacer, report_store_failure: Callable[[], None]
) -> None:
    """Keep the share and the second copies cached, and no other shard that its owners have.

    report_store_failure is called while a shard can be had neither from the store nor from a peer.
    Raises InputError if the dataset is missing.
    """
    interval_s, has_warned = RETRY_INTERVAL_S / 4, False
    while not exchange.peers.cancellation.is_cancelled:
        try:
            peers = exchange.addresses[1:][:MAX_WITNESS_COUNT]
            exchange.access.restore_metadata(exchange.client, peers)
            _download_share(exchange, pacer, report_store_failure)
        except OSError as error:  # the next poll tries again
            if not has_warned:
                _logger.warning("cannot cache dataset shards: %s", error)
            has_warned = True
        _copy_spare_share(exchange)
        _delete_surplus(exchange)
        time.sleep(interval_s)
        interval_s = min(1.25 * interval_s, _MAX_POLL_INTERVAL_S)


def _download_share(
    exchange: PageExchange, pacer: TransferPacer, report_store_failure: Callable[[], None]
) -> None:
    cache, cancellation = exchange.cache, exchange.peers.cancellation
    while not cancellation.is_cancelled and (missing := cache.share - cache.list_cached_shards()):
        is_cold = exchange.find_uncached_share() > MAX_LAZY_UNCACHED_SHARE
        pacer.urgent_shards = urgent = missing if is_cold else missing & pacer.urgent_shards
        if not (missing := urgent or _select_due_shards(cache, missing)):
            return
        try:
            exchange.access.check_store()
            readers = dict.fromkeys(missing, cache.dataset.read_pages)
            _download_shards(exchange, readers, None if urgent else pacer)
        except StoreUnavailableError:
            if not _copy_from_peers(exchange, missing):
                report_store_failure()
                time.sleep(RETRY_INTERVAL_S)
    pacer.urgent_shards -= cache.list_cached_shards()


def _select_due_shards(cache: ShardCache, shards: frozenset[int]) -> frozenset[int]:
    latest_s = time.monotonic() - LAZY_DELAY_S_PER_BYTE * cache.shard_bytes
    return frozenset(x for x in shards if cache.assigned_at_s.get(x, math.inf) <= latest_s)


def _copy_spare_share(exchange: PageExchange) -> None:
    """Copy from the owners, so that the store is read once. No step reads, and so checks, these."""
    cache, readers = exchange.cache, {}
    for shard in cache.spare_share & cache.list_cached_shards():
        if not exchange.peers.cancellation.is_cancelled:
            cache.delete_if_damaged(shard)
    missing = cache.spare_share - cache.list_cached_shards()
    for owner in set(exchange.owners[list(missing)].tolist()) - {0}:
        shards = missing & exchange.list_shards(owner)
        readers.update(dict.fromkeys(shards, partial(_request_pages, exchange, owner)))
    with suppress(OSError):  # the next poll tries again
        selected = sorted(readers)[: cache.count_free_shards()]
        _download_shards(exchange, {shard: readers[shard] for shard in selected})


def _delete_surplus(exchange: PageExchange) -> None:
    cache = exchange.cache
    copied = cache.list_cached_shards() - cache.share - cache.spare_share
    list_shards = functools.cache(exchange.list_shards)
    for owners in (exchange.owners, exchange.second_owners):
        copied = {shard for shard in copied if shard in list_shards(int(owners[shard]))}
    if not exchange.peers.cancellation.is_cancelled:
        cache.delete_shards(shard for shard in copied if exchange.owners[shard] != 0)


def _request_pages(exchange: PageExchange, machine_index: int, page_numbers: range) -> Bytes:
    return exchange.request_pages(machine_index, np.array(page_numbers, np.int64), False)


def _copy_from_peers(exchange: PageExchange, shards: frozenset[int]) -> bool:
    """Return whether all of shards were copied."""
    readers = {
        shard: partial(_request_pages, exchange, machine_index)
        for machine_index, inventory in enumerate(exchange.locate_shards())
        for shard in shards & inventory
    }
    with suppress(ConnectionError, TimeoutError):
        _download_shards(exchange, readers)
    return shards <= exchange.cache.list_cached_shards()


def _download_shards(
    exchange: PageExchange,
    readers: Mapping[int, Callable[[range], Bytes]],
    pacer: TransferPacer | None = None,
) -> None:
    def download_shard(shard: int) -> None:
        cache, cancellation = exchange.cache, exchange.peers.cancellation
        if pacer:
            pacer.download_shard(cache, shard, readers[shard], cancellation)
        elif not cancellation.is_cancelled:
            cache.download_shard(shard, readers[shard])

    with ThreadPoolExecutor(1 if pacer else _DOWNLOAD_THREAD_COUNT, "shards") as executor:
        list(executor.map(download_shard, sorted(readers)))  # an error cancels the waiting ones
