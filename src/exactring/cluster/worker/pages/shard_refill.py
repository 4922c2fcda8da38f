"""Bringing a machine's cache to its share, beside training, after each change of machines."""

import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import numpy as np

from exactring.cluster.worker.pages.page_exchange import PageExchange
from exactring.job.arrays import Bytes
from exactring.object_store import StoreUnavailableError

RETRY_INTERVAL_S = 1.0
_MAX_HANDOVER_POLL_INTERVAL_S = 30.0
_DOWNLOAD_THREAD_COUNT = 4


def refill_cache(exchange: PageExchange, report_store_failure: Callable[[], None]) -> None:
    """Download the share, then delete each other shard once its new owner has it.

    report_store_failure is called while a shard can be had neither from the store nor from a peer.
    Raises OSError if the disk refuses, and InputError if the dataset is missing.
    """
    cache, cancellation = exchange.cache, exchange.peers.cancellation
    while not cancellation.is_cancelled and (missing := cache.share - cache.list_cached_shards()):
        try:
            exchange.access.check_store()
            _download_shards(exchange, dict.fromkeys(missing, cache.dataset.read_pages))
        except StoreUnavailableError:
            if not _copy_from_peers(exchange, missing):
                report_store_failure()
                time.sleep(RETRY_INTERVAL_S)
    interval_s = RETRY_INTERVAL_S
    while not cancellation.is_cancelled and (surplus := cache.list_cached_shards() - cache.share):
        for owner in set(exchange.owners[list(surplus)].tolist()) - {0}:
            copied = [
                s for s in surplus & exchange.list_shards(owner) if exchange.owners[s] == owner
            ]
            if not cancellation.is_cancelled:
                cache.delete_shards(copied)
        time.sleep(interval_s)
        interval_s = min(1.25 * interval_s, _MAX_HANDOVER_POLL_INTERVAL_S)


def _copy_from_peers(exchange: PageExchange, shards: frozenset[int]) -> bool:
    """Return whether all of shards were copied."""

    def read_pages(machine_index: int, page_numbers: range) -> Bytes:
        return exchange.request_pages(machine_index, np.array(page_numbers, np.int64), False)

    readers = {
        shard: partial(read_pages, machine_index)
        for machine_index, inventory in enumerate(exchange.locate_shards())
        for shard in shards & inventory
    }
    with suppress(ConnectionError, TimeoutError):
        _download_shards(exchange, readers)
    return shards <= exchange.cache.list_cached_shards()


def _download_shards(
    exchange: PageExchange, readers: Mapping[int, Callable[[range], Bytes]]
) -> None:
    def download_shard(shard: int) -> None:
        if not exchange.peers.cancellation.is_cancelled:
            exchange.cache.download_shard(shard, readers[shard])

    with ThreadPoolExecutor(_DOWNLOAD_THREAD_COUNT, "shards") as executor:
        list(executor.map(download_shard, sorted(readers)))  # an error cancels the waiting ones
