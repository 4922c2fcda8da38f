"""Steps read a few pages straight from the store, instead of waiting for whole shards."""

import threading

import numpy as np
import pytest
from msgspec.structs import replace

from exactring import api
from exactring.audit.run_settings import load_job_or_bundle
from exactring.cluster.protocol import Member
from exactring.cluster.worker.cancellation import Cancellation
from exactring.cluster.worker.pages import page_exchange, page_prefetch, page_windows
from exactring.cluster.worker.pages.page_exchange import PageExchange, Peers
from exactring.cluster.worker.pages.page_prefetch import PagePrefetcher
from exactring.data.synthetic_files import write_synthetic_loans
from exactring.datasets.shard_cache import ShardCache
from exactring.datasets.source import open_source
from exactring.job.spec import SyntheticSpec
from exactring.numerics.sampling.schedule import Schedule
from exactring.object_store import StoreUnavailableError, parse_path
from exactring.replay.intervals.step_pages import StepPages
from exactring.step.assignments import MOVE_DELAY_STEP_COUNT
from exactring.system.background import start_daemon_call
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.tables import assert_batches_equal
from tests.support.waiting import wait_until

pytestmark = requires_s3
LOCATION = parse_path(f"s3://{BUCKET}/dataset")


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cold")
    spec = SyntheticSpec(record_count=200_000, categorical_cardinalities=(50,))
    write_synthetic_loans(directory / "loans.parquet", spec)
    api.prepare(directory / "loans.parquet", directory / "dataset", label="default")
    (directory / "job.toml").write_text(
        'steps = 9\nglobal_batch_size = 64\ndata.path = "dataset"\ndata.block_size = 32\n'
        "model.hidden_sizes = [4]\n"
    )
    job = load_job_or_bundle(directory / "job.toml")[0]
    with S3Server(directory / "s3") as server:
        for path in (directory / "dataset").iterdir():
            server.write_object(f"dataset/{path.name}", path.read_bytes())
        yield server, job, open_source(job, directory / "dataset")


def assert_step_records(source, stored, step):
    schedule = Schedule(stored[1])
    indices = schedule.select_samples(step, schedule.find_cursor(step - 1)).get_indices(0, 64)
    assert_batches_equal(source.read_batch(indices), stored[2].read_batch(indices))


def test_first_step_does_not_wait_for_a_shard(stored, monkeypatch, tmp_path):
    stored[0].configure_clients(monkeypatch)
    job, may_download, download_shard = stored[1], threading.Event(), ShardCache.download_shard
    monkeypatch.setattr(
        ShardCache, "download_shard", lambda *x: may_download.wait() and download_shard(*x)
    )
    prefetcher = PagePrefetcher(job, Schedule(job), LOCATION, tmp_path, None)
    peers = Peers([Member("machine", "127.0.0.1", 0, 1, True)], 0, None, Cancellation())
    try:
        prefetcher.begin_generation(peers)
        window = start_daemon_call(lambda: prefetcher.wait_for_slice(1, 0, range(64)), "step")
        assert_step_records(window.result(60), stored, 1)
        may_download.set()
        cache = window.result().cache
        wait_until(lambda: len(cache.list_cached_shards()) == cache.shard_count, 120)
    finally:
        may_download.set()
        peers.cancellation.cancel()


def test_a_shard_that_arrived_after_the_last_search_is_not_read_from_the_store(
    stored, monkeypatch, tmp_path
):
    server, job = stored[0].configure_clients(monkeypatch), replace(stored[1], steps=1)
    may_download, download_shard = threading.Event(), ShardCache.download_shard
    monkeypatch.setattr(
        ShardCache, "download_shard", lambda *x: may_download.wait() and download_shard(*x)
    )
    monkeypatch.setattr(page_exchange, "_LOCATION_LIFETIME_S", 600)
    exchanges, fill_rows = [], PageExchange.fill_rows
    monkeypatch.setattr(
        PageExchange, "fill_rows", lambda *x: exchanges.append(x[0]) or fill_rows(*x)
    )
    prefetcher = PagePrefetcher(job, Schedule(job), LOCATION, tmp_path, None)
    peers = Peers([Member("machine", "127.0.0.1", 0, 1, True)], 0, None, Cancellation())
    try:
        prefetcher.begin_generation(peers)
        cache = prefetcher.wait_for_slice(1, 0, range(64)).cache
        may_download.set()
        wait_until(lambda: len(cache.list_cached_shards()) == cache.shard_count, 120)
        read_byte_count = server.count_read_bytes("records.bin")
        exchanges[0].fill_rows(table := cache.allocate_table(np.array([5])), np.array([0]))
        assert cache.reader.find_bad_page(table) is None
        assert server.count_read_bytes("records.bin") == read_byte_count
    finally:
        may_download.set()
        peers.cancellation.cancel()


@pytest.mark.parametrize("do_shards_arrive", [True, False])
def test_many_uncached_pages_wait_for_their_shards_while_those_arrive(
    stored, monkeypatch, tmp_path, do_shards_arrive
):
    stored[0].configure_clients(monkeypatch)
    monkeypatch.setattr(page_exchange, "_MAX_COLD_REQUEST_COUNT", 0)
    monkeypatch.setattr(page_exchange, "_DOWNLOAD_POLL_INTERVAL_S", 0.05)
    monkeypatch.setattr(
        page_exchange, "_DOWNLOAD_PROGRESS_TIMEOUT_S", 60 if do_shards_arrive else 1
    )
    job, may_download, download_shard = stored[1], threading.Event(), ShardCache.download_shard
    monkeypatch.setattr(
        ShardCache, "download_shard", lambda *x: may_download.wait() and download_shard(*x)
    )
    prefetcher = PagePrefetcher(job, Schedule(job), LOCATION, tmp_path, None)
    peers = Peers([Member("machine", "127.0.0.1", 0, 1, True)], 0, None, Cancellation())
    try:
        prefetcher.begin_generation(peers)
        window = start_daemon_call(lambda: prefetcher.wait_for_slice(1, 0, range(64)), "step")
        with pytest.raises(TimeoutError):
            window.result(0.9)
        if do_shards_arrive:
            may_download.set()
        assert_step_records(window.result(50), stored, 1)
        if not do_shards_arrive:  # the next generation does not wait again
            monkeypatch.setattr(page_exchange, "_DOWNLOAD_POLL_INTERVAL_S", 600)
            prefetcher.begin_generation(peers)
            window = start_daemon_call(lambda: prefetcher.wait_for_slice(9, 512, range(64)), "step")
            assert_step_records(window.result(50), stored, 9)
    finally:
        may_download.set()
        peers.cancellation.cancel()


def test_interval_requests_the_next_step_ahead_and_survives_faults(stored, monkeypatch):
    server, job = stored[0].configure_clients(monkeypatch), stored[1]
    pages = StepPages(open_source(job, LOCATION), Schedule(job), 3)
    pages.load_step(1, 0)
    pages._prefetches[2, 64].result(60)
    server.inject_fault = lambda _: (403, "AccessDenied")
    pages.load_step(2, 64)
    assert_step_records(pages, stored, 2)
    with pytest.raises(StoreUnavailableError):
        pages.load_step(3, 128)
    server.reset_faults()
    pages.load_step(3, 128)
    np.invert(pages._table.pages, out=pages._table.pages)
    assert_step_records(pages, stored, 3)


def test_only_a_part_that_is_on_time_uses_the_paced_threads(stored, monkeypatch, tmp_path):
    stored[0].configure_clients(monkeypatch)
    monkeypatch.setattr(page_windows, "MAX_MARGIN_RECORD_COUNT", 0)
    monkeypatch.setattr(page_prefetch, "_PERMIT_TIMEOUT_S", 0.01)
    job, executors, fill_rows = stored[1], [], PageExchange.fill_rows
    monkeypatch.setattr(
        PageExchange, "fill_rows", lambda *x: executors.append(x[3]) or fill_rows(*x)
    )
    prefetcher = PagePrefetcher(job, Schedule(job), LOCATION, tmp_path, None)
    peers = Peers([Member("machine", "127.0.0.1", 0, 1, True)], 0, None, Cancellation())
    try:
        prefetcher.begin_generation(peers)
        prefetcher.wait_for_slice(1, 0, range(64))
        prefetcher._streams[True].prefetch.future.result(30)
        assert executors == [None, prefetcher._generation.paced_threads]
        monkeypatch.setattr(page_prefetch, "_PERMIT_TIMEOUT_S", 600)
        prefetcher.wait_for_slice(2, 64, range(64))
        assert_step_records(prefetcher.wait_for_slice(4, 192, range(64)), stored, 4)
        assert executors[2:] == [None]
    finally:
        peers.cancellation.cancel()


def test_bulk_slices_fetch_few_unused_pages_and_only_while_the_network_is_idle(
    stored, monkeypatch, tmp_path
):
    stored[0].configure_clients(monkeypatch)
    monkeypatch.setattr(page_windows, "MAX_MARGIN_RECORD_COUNT", 0)
    monkeypatch.setattr(page_prefetch, "_PERMIT_TIMEOUT_S", 60)
    job = replace(stored[1], steps=40, global_batch_size=4096)
    schedule, page_counts, fill_rows = Schedule(job), [], PageExchange.fill_rows
    monkeypatch.setattr(
        PageExchange, "fill_rows", lambda *x: page_counts.append(len(x[2])) or fill_rows(*x)
    )
    prefetcher = PagePrefetcher(job, schedule, LOCATION, tmp_path, None)
    peers = Peers([Member("machine", "127.0.0.1", 0, 1, True)], 0, None, Cancellation())
    prefetcher.begin_generation(peers)
    cursor = used_count = 0
    try:
        for step in range(1, job.steps + 1):
            positions = range(1000 + 20 * (step % 5), 3000 + 20 * (step % 3))
            window = prefetcher.wait_for_slice(step, cursor, positions)
            samples = schedule.select_samples(step, cursor)
            indices = samples.get_indices(positions.start, positions.stop)
            assert_batches_equal(window.read_batch(indices), stored[2].read_batch(indices))
            used_count += len(np.unique(indices >> window.cache.reader.layout.page_shift))
            cursor = samples.next_cursor
            if step == 1:
                with pytest.raises(TimeoutError):
                    prefetcher._streams[True].prefetch.future.result(0.2)
                prefetcher.notify_idle_network()
                prefetcher._streams[True].prefetch.future.result(30)
    finally:
        peers.cancellation.cancel()
    assert sum(page_counts) < 1.05 * used_count


@pytest.mark.parametrize("announcing_step", range(10, 14))
def test_announced_move_of_a_bulk_slice_fetches_only_whole_windows(
    stored, monkeypatch, tmp_path, announcing_step
):
    stored[0].configure_clients(monkeypatch)
    monkeypatch.setattr(page_windows, "MAX_MARGIN_RECORD_COUNT", 0)
    job = replace(stored[1], steps=30, global_batch_size=1024)
    schedule, fetched, allocate_window = Schedule(job), [], page_prefetch.allocate_window
    monkeypatch.setattr(
        page_prefetch, "allocate_window", lambda *x: fetched.append(x[2]) or allocate_window(*x)
    )
    prefetcher = PagePrefetcher(job, schedule, LOCATION, tmp_path, None)
    peers = Peers([Member("machine", "127.0.0.1", 0, 1, True)], 0, None, Cancellation())
    prefetcher.begin_generation(peers)
    first_step = announcing_step + MOVE_DELAY_STEP_COUNT + 1
    slices = {s: range(300) if s < first_step else range(200, 700) for s in range(1, job.steps + 1)}
    try:
        for step, positions in slices.items():
            prefetcher.wait_for_slice(step, schedule.find_cursor(step - 1), positions)
            prefetcher.notify_idle_network()
            if step == announcing_step:
                prefetcher.announce_slice(first_step, slices[first_step], is_own=True)
    finally:
        peers.cancellation.cancel()
    assert [(s, extent.positions) for extent in fetched for s in extent.steps] == [*slices.items()]
