"""The shard cache of one machine, whose peers and object store are stubs."""

import shutil
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pytest

from exactring.cluster.worker.pages import shard_refill
from exactring.cluster.worker.pages.store_access import StoreAccess
from exactring.datasets import shard_cache
from exactring.datasets.dataset import PageReader
from tests.support.tables import build_loan_columns


@pytest.fixture
def exchange(preparer, tmp_path, monkeypatch):
    """The cache has room for 4 shards, and has shards 0 to 2. No peer has a shard."""
    dataset_hash = preparer.prepare_inputs(pa.table(build_loan_columns(3000))).dataset_hash
    page_bytes = PageReader(preparer.output, dataset_hash).layout.stored_page_bytes
    pages = np.fromfile(preparer.output / "records.bin", np.uint8).reshape(-1, page_bytes)
    monkeypatch.setattr(shard_cache, "MIN_SHARD_BYTES", page_bytes)
    access = StoreAccess(tmp_path / "shards", preparer.output, dataset_hash, 4 * page_bytes)
    access.check_store = Mock()
    cache = access.open_cache(None, [])
    cache.dataset.read_pages = Mock(side_effect=lambda numbers: pages[numbers])
    cache.set_share([0, 1, 2])
    for shard in cache.share:
        cache.download_shard(shard, cache.dataset.read_pages)
    return SimpleNamespace(
        access=access,
        cache=cache,
        client=None,
        addresses=[],
        peers=SimpleNamespace(cancellation=SimpleNamespace()),
        owners=np.full(cache.shard_count, 1),
        second_owners=np.full(cache.shard_count, 2),
        list_shards=lambda _: set(),
        request_pages=lambda _index, numbers, _loads: pages[numbers],
    )


def refill_twice(exchange, monkeypatch):
    cancellation, states = exchange.peers.cancellation, iter([False, False, True])

    def advance_state(_interval_s=0):
        cancellation.is_cancelled = next(states)

    advance_state()
    monkeypatch.setattr(shard_refill, "time", SimpleNamespace(sleep=advance_state))
    shard_refill.refill_cache(exchange, Mock())
    return exchange.cache.list_cached_shards()


def test_second_copies_do_not_evict_a_shard_that_its_new_owners_lack(exchange, monkeypatch):
    exchange.cache.set_share([0], [3, 4, 5])
    exchange.list_shards = lambda _: {3, 4, 5}
    assert refill_twice(exchange, monkeypatch) == {0, 1, 2, 3}
    exchange.list_shards = lambda _: {1, 2, 3, 4, 5}
    assert refill_twice(exchange, monkeypatch) == {0, 3, 4, 5}
    exchange.cache.set_share([1, 2])
    exchange.list_shards = lambda _: set()
    assert refill_twice(exchange, monkeypatch) == {0, 1, 2, 3}


def test_deleted_directory_is_refilled(exchange, preparer, monkeypatch):
    shutil.rmtree(exchange.cache.directory)
    assert refill_twice(exchange, monkeypatch) == {0, 1, 2}
    assert shard_cache.read_cached_metadata(exchange.cache.directory, preparer.result.dataset_hash)


def test_refill_continues_without_lock_files(exchange, monkeypatch):
    for path in list(exchange.cache.directory.glob("*.lock")):
        path.unlink()
    exchange.cache.delete_shards([1])
    assert refill_twice(exchange, monkeypatch) == {0, 1, 2}


def test_refill_continues_after_a_disk_error(exchange, monkeypatch):
    exchange.cache.delete_shards([1])
    monkeypatch.setattr(shard_cache, "sync_file", Mock(side_effect=[OSError("full"), None]))
    assert refill_twice(exchange, monkeypatch) == {0, 1, 2}


def test_share_beyond_the_default_disk_limit_stays_in_memory(exchange, tmp_path, monkeypatch):
    dataset, page_bytes = exchange.cache.dataset, exchange.cache.reader.layout.stored_page_bytes
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=4 * page_bytes))
    monkeypatch.setattr(shard_cache, "read_available_memory_bytes", lambda: 9 * page_bytes)
    (directory := tmp_path / "small-disk").mkdir()
    cache = shard_cache.ShardCache(directory, dataset, None)
    dataset.read_pages.reset_mock()
    for _ in range(2):
        cache.set_share([0, 1, 2, 3, 4])
        pages = [cache.load_pages(np.array([shard]), Mock()).copy() for shard in range(5)]
    assert (dataset.read_pages.call_count, len([*directory.glob("*.shard")])) == (5, 2)
    assert cache.list_cached_shards() == {0, 1, 2, 3, 4}
    assert np.array_equal(cache.read_cached_pages(np.arange(5))[1], np.vstack(pages))

    cache._memory_shards[4][0, 0] ^= 1
    assert np.array_equal(cache.load_pages(np.array([4]), Mock()), pages[4])
    cache.set_share([0, 1, 2, 3, 4], process_count=2)
    assert cache.list_cached_shards() == cache.share == {0, 1, 4}
