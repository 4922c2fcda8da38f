"""The shard cache of one machine, whose peers and object store are stubs."""

import os
import shutil
import time
from types import SimpleNamespace
from unittest.mock import DEFAULT, Mock, call

import numpy as np
import pyarrow as pa
import pytest

from exactring.cluster.worker.pages import shard_refill, transfer_pacer
from exactring.cluster.worker.pages.store_access import StoreAccess
from exactring.cluster.worker.pages.transfer_pacer import TransferPacer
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
        find_uncached_share=lambda: 0.0,
        request_pages=lambda _index, numbers, _loads: pages[numbers],
    )


def refill_twice(exchange, monkeypatch, elapsed_s=1.0, pacer=None):
    cancellation, states = exchange.peers.cancellation, iter([False, False, True])

    def advance_state(_interval_s=0):
        cancellation.is_cancelled = next(states)

    advance_state()
    clock = SimpleNamespace(sleep=advance_state, monotonic=lambda: time.monotonic() + elapsed_s)
    monkeypatch.setattr(shard_refill, "time", clock)
    shard_refill.refill_cache(exchange, pacer or TransferPacer(), Mock())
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
    open_output = Mock(wraps=shard_cache.open_output, side_effect=[OSError("full"), DEFAULT])
    monkeypatch.setattr(shard_cache, "open_output", open_output)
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

    cache._memory_shards[4].pages[0, 0] ^= 1
    assert np.array_equal(cache.load_pages(np.array([4]), Mock()), pages[4])
    cache.set_share([0, 1, 2, 3, 4], process_count=2)
    assert cache.list_cached_shards() == cache.share == {0, 1, 4}


def test_copies_wait_for_a_lost_machine_unless_many_shards_are_uncached(exchange, monkeypatch):
    monkeypatch.setattr(shard_refill, "LAZY_DELAY_S_PER_BYTE", 60 / exchange.cache.shard_bytes)
    exchange.cache.delete_shards([1, 2])
    exchange.cache.set_share([0, 1], [2])
    exchange.list_shards = lambda _: {2}
    assert refill_twice(exchange, monkeypatch) == {0, 2}
    exchange.find_uncached_share = lambda: 0.5
    (pacer := TransferPacer()).download_shard = Mock()
    assert refill_twice(exchange, monkeypatch, pacer=pacer) == {0, 1, 2}
    assert not pacer.download_shard.called


def test_second_copies_are_neither_delayed_nor_paced(exchange, monkeypatch):
    monkeypatch.setattr(shard_refill, "LAZY_DELAY_S_PER_BYTE", 60 / exchange.cache.shard_bytes)
    exchange.cache.delete_shards([1, 2])
    exchange.cache.set_share([0], [1, 2])
    exchange.list_shards = lambda _: {1, 2}
    (pacer := TransferPacer()).download_shard = Mock()
    assert refill_twice(exchange, monkeypatch, elapsed_s=0, pacer=pacer) == {0, 1, 2}


def test_a_second_owner_also_waits_for_a_lost_machine(exchange, monkeypatch):
    monkeypatch.setattr(shard_refill, "LAZY_DELAY_S_PER_BYTE", 60 / exchange.cache.shard_bytes)
    exchange.cache.set_share([0, 1, 2], [3])
    exchange.cache.assigned_at_s[3] -= 600
    exchange.cache.set_share([0, 1, 2, 3])
    assert refill_twice(exchange, monkeypatch) == {0, 1, 2}
    assert refill_twice(exchange, monkeypatch, elapsed_s=61) == {0, 1, 2, 3}


def test_a_cold_download_stays_urgent_in_the_next_generation(exchange, monkeypatch):
    monkeypatch.setattr(shard_refill, "LAZY_DELAY_S_PER_BYTE", 1)
    exchange.cache.delete_shards([1])
    exchange.find_uncached_share, pacer = lambda: 0.5, TransferPacer()
    with monkeypatch.context() as patch:
        patch.setattr(shard_cache, "open_output", Mock(side_effect=OSError("full")))
        assert refill_twice(exchange, monkeypatch, pacer=pacer) == {0, 2}
    exchange.find_uncached_share = lambda: 0.01
    assert refill_twice(exchange, monkeypatch, pacer=pacer) == {0, 1, 2}
    exchange.cache.delete_shards([1])
    assert refill_twice(exchange, monkeypatch, pacer=pacer) == {0, 2}


def test_a_paced_download_reads_one_turn_each_time_that_the_network_is_idle(exchange, monkeypatch):
    page_bytes = exchange.cache.shard_bytes
    monkeypatch.setattr(shard_cache, "MIN_SHARD_BYTES", 5 * page_bytes)
    monkeypatch.setattr(transfer_pacer, "BYTES_PER_TURN", 2 * page_bytes)
    monkeypatch.setattr(transfer_pacer, "_MIN_TURN_S", 0)
    (directory := exchange.cache.directory / "large").mkdir()
    cache, pacer = shard_cache.ShardCache(directory, exchange.cache.dataset, None), TransferPacer()
    calls = Mock(read_pages=Mock(wraps=cache.dataset.read_pages))
    monkeypatch.setattr(pacer._is_network_idle, "wait", lambda _: calls.wait())
    pacer.download_shard(cache, 1, calls.read_pages, SimpleNamespace(is_cancelled=False))
    reads = [call.read_pages(range(start, min(start + 2, 10))) for start in (5, 7, 9)]
    assert calls.mock_calls == [reads[0], call.wait(), reads[1], call.wait(), reads[2]]
    expected_pages = cache.dataset.read_pages(range(5, 10))
    assert np.array_equal(cache.read_cached_pages(np.arange(5, 10))[1], expected_pages)


@pytest.mark.parametrize("seed", range(5))
def test_pages_of_many_shards_are_read_without_those_of_missing_or_cut_files(
    exchange, monkeypatch, seed
):
    generator, dataset = np.random.default_rng(seed), exchange.cache.dataset
    monkeypatch.setattr(shard_cache, "MIN_SHARD_BYTES", 7 * exchange.cache.shard_bytes)
    (directory := exchange.cache.directory / "große Dateien").mkdir()
    cache = shard_cache.ShardCache(directory, dataset, None)
    cut_shard, *shards = generator.permutation(cache.shard_count)[:-3].tolist()
    for shard in (cut_shard, *shards):
        cache.download_shard(shard, dataset.read_pages)
    (directory / f"{cut_shard}.shard").write_bytes(b"cut")
    numbers = np.flatnonzero(generator.random(cache.reader.layout.page_count) < 0.6)
    is_cached = np.isin(numbers // 7, shards)
    descriptor_count = len(os.listdir("/proc/self/fd"))
    missing_shards, pages = cache.read_cached_pages(numbers)
    assert len(os.listdir("/proc/self/fd")) <= descriptor_count
    assert missing_shards == np.unique(numbers[~is_cached] // 7).tolist()
    assert np.array_equal(pages, dataset.read_pages(numbers[is_cached]))
    assert shard_cache.ShardCache(directory, dataset, None).list_cached_shards() == set(shards)
