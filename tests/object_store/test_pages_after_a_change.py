"""What the first steps of a generation fetch, after a change has shifted the slices."""

import gc
import threading
import time
from contextlib import ExitStack
from unittest.mock import Mock

import pytest

from exactring import api
from exactring.audit.run_settings import load_job_or_bundle
from exactring.cluster.network.chunk_transfer import receive_request
from exactring.cluster.protocol import Member
from exactring.cluster.worker.cancellation import Cancellation
from exactring.cluster.worker.pages import page_exchange, page_prefetch, page_requests, page_windows
from exactring.cluster.worker.pages.page_exchange import PageExchange, Peers
from exactring.cluster.worker.pages.page_prefetch import PagePrefetcher
from exactring.data.synthetic_files import write_synthetic_loans
from exactring.datasets.remote_dataset import RemoteDataset
from exactring.datasets.source import open_source
from exactring.job.spec import SyntheticSpec
from exactring.numerics.sampling.schedule import Schedule
from exactring.object_store import client, parse_path
from exactring.system.background import start_daemon_call
from exactring.transport.endpoint import Endpoint
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.tables import assert_batches_equal
from tests.support.waiting import wait_until

pytestmark = requires_s3
LONG_DELAY_S = 600


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    directory = tmp_path_factory.mktemp("change")
    spec = SyntheticSpec(record_count=200_000, categorical_cardinalities=(50,))
    write_synthetic_loans(directory / "loans.parquet", spec)
    api.prepare(directory / "loans.parquet", directory / "dataset", label="default")
    (directory / "job.toml").write_text(
        'steps = 300\nglobal_batch_size = 4096\ndata.path = "dataset"\nmodel.hidden_sizes = [4]\n'
    )
    job = load_job_or_bundle(directory / "job.toml")[0]
    with S3Server(directory / "s3") as server:
        for path in (directory / "dataset").iterdir():
            server.write_object(f"dataset/{path.name}", path.read_bytes())
        yield server, job, open_source(job, directory / "dataset")


class Machines:
    def __init__(self, stack, job, source, directory):
        self._schedule, self._source, self._cancellation = Schedule(job), source, Cancellation()
        self.prefetchers, self._members = [], []
        for index in range(3):
            location, cache = parse_path(f"s3://{BUCKET}/dataset"), directory / str(index)
            prefetcher = PagePrefetcher(job, self._schedule, location, cache, None)
            endpoint = Endpoint(
                "127.0.0.1", 0, None, lambda c, p=prefetcher: p.serve_request(c, receive_request(c))
            )
            stack.callback(endpoint.close)
            self.prefetchers.append(prefetcher)
            self._members.append(Member(f"m{index}", "127.0.0.1", endpoint.port, 1, True))
        stack.callback(lambda: self._cancellation.cancel())

    def begin_generation(self, count, refill_delay_s=0.0):
        self._cancellation.cancel()
        self._cancellation = Cancellation()
        for rank, prefetcher in enumerate(self.prefetchers[:count]):
            peers = Peers(self._members[:count], rank, None, self._cancellation)
            prefetcher.begin_generation(peers, refill_delay_s)

    def read_slice(self, step, positions, rank=0):
        cursor = self._schedule.find_cursor(step - 1)
        window = self.prefetchers[rank].wait_for_slice(step, cursor, positions)
        samples = self._schedule.select_samples(step, cursor)
        indices = samples.get_indices(positions.start, positions.stop)
        assert_batches_equal(window.read_batch(indices), self._source.read_batch(indices))
        return window


@pytest.fixture
def machines(stored, monkeypatch, tmp_path):
    """Two of three machines have all shards, and the first has long windows up to step 100."""
    stored[0].configure_clients(monkeypatch)
    with ExitStack() as stack:
        machines = Machines(stack, *stored[1:], tmp_path)
        machines.begin_generation(2)
        cache = [machines.read_slice(step, range(256)) for step in range(1, 100)][-1].cache
        wait_until(lambda: len(list(tmp_path.glob("*/*.shard"))) == 2 * cache.shard_count)
        yield machines


@pytest.mark.parametrize("is_requested", [False, True])
def test_first_steps_of_a_shifted_slice_wait_for_one_short_window(machines, stored, is_requested):
    machines.begin_generation(2)
    positions = range(1000, 1256)
    if is_requested:
        cursor = Schedule(stored[1]).find_cursor(99)
        machines.prefetchers[0].request_slice(100, cursor, positions, is_own=True)
    steps = [machines.read_slice(step, positions).extent.steps for step in range(100, 104)]
    assert steps == [range(100, 103)] * 3 + [range(103, 115)]


def fetch_next_part(prefetcher):
    if fetch := prefetcher._streams[True].prefetch:
        part_count = len(fetch.finished_parts)
        prefetcher.notify_idle_network()
        wait_until(lambda: fetch.future.done() or fetch.finished_parts[part_count:])
        parts = fetch.finished_parts
        if parts and sum(len(rows) for _, rows in parts) == len(parts[0][0].pages):
            fetch.future.result(30)


def test_first_fetch_of_a_joiner_opens_no_connection_and_creates_no_client(
    machines, stored, monkeypatch
):
    monkeypatch.setattr(client, "_cache", type(client._cache)())
    joiner, members = machines.prefetchers[2], machines._members
    joiner.open_connections([(member.host, member.port) for member in members[:2]], None)
    create_client = Mock(wraps=client._create_client)
    connect = Mock(wraps=page_requests.open_request_connection)
    monkeypatch.setattr(client, "_create_client", create_client)
    monkeypatch.setattr(page_requests, "open_request_connection", connect)
    joiner.open_cache([], None)  # it reads the store with both limits
    joiner.begin_generation(Peers(members, 2, None, cancellation := Cancellation()), LONG_DELAY_S)
    joiner.wait_for_slice(100, Schedule(stored[1]).find_cursor(99), range(256))
    cancellation.cancel()
    assert create_client.call_count == connect.call_count == 0


@pytest.mark.parametrize("last_read_step", range(280, 284))
def test_a_failure_that_keeps_a_bulk_slice_fetches_no_page_twice(
    machines, monkeypatch, last_read_step
):
    monkeypatch.setattr(page_windows, "MAX_MARGIN_RECORD_COUNT", 0)
    monkeypatch.setattr(page_prefetch, "_PERMIT_TIMEOUT_S", LONG_DELAY_S)
    prefetcher, positions = machines.prefetchers[0], range(1000, 2000)
    page_counts, fill_rows = [], PageExchange.fill_rows

    def count_pages(*arguments):
        fill_rows(*arguments)
        page_counts.append(len(arguments[2]))

    def read_steps(steps):
        for step in steps:
            machines.read_slice(step, positions)
            fetch_next_part(prefetcher)

    monkeypatch.setattr(PageExchange, "fill_rows", count_pages)
    totals = []
    for has_failure in (False, True):
        prefetcher.discard_memory()
        machines.begin_generation(2, LONG_DELAY_S)
        page_counts.clear()
        read_steps(range(270, last_read_step + 1))
        if has_failure:
            machines.begin_generation(2, LONG_DELAY_S)
            read_steps(range(last_read_step - 2, last_read_step + 1))
        read_steps(range(last_read_step + 1, 301))
        totals.append(sum(page_counts))
    assert totals[1] == totals[0]


@pytest.mark.parametrize("move_step", range(130, 134))
def test_a_window_that_a_move_cuts_does_not_make_the_next_ones_late(
    machines, monkeypatch, move_step
):
    monkeypatch.setattr(page_windows, "MAX_MARGIN_RECORD_COUNT", 0)
    monkeypatch.setattr(page_prefetch, "_PERMIT_TIMEOUT_S", LONG_DELAY_S)
    prefetcher, slices = machines.prefetchers[0], (range(1000, 2000), range(1300, 2400))
    prefetcher.discard_memory()
    for step in range(100, 145):
        if step == move_step - 8:
            prefetcher.announce_slice(move_step, slices[1], is_own=True)
        stream, positions = prefetcher._streams[True], slices[step >= move_step]
        assert step < 120 or stream.find_window(step, positions)  # since the step before
        machines.read_slice(step, positions)
        fetch_next_part(prefetcher)


def test_shards_of_a_joiner_are_found_without_asking_every_machine(machines, monkeypatch, tmp_path):
    monkeypatch.setattr(PageExchange, "locate_shards", locate_shards := Mock())
    machines.begin_generation(3, LONG_DELAY_S)
    machines.read_slice(100, range(1000, 3000))
    assert not locate_shards.called and not list(tmp_path.glob("2/*.shard"))


def test_further_generations_do_not_postpone_the_refill(machines, monkeypatch):
    monkeypatch.setattr(page_prefetch, "refill_cache", refill_cache := Mock())
    started_at_s = time.monotonic()
    machines.begin_generation(1, 1.0)
    machines.begin_generation(1, LONG_DELAY_S)
    wait_until(lambda: refill_cache.call_count == 2)
    assert time.monotonic() - started_at_s >= 1.0


def test_a_change_does_not_interrupt_a_cold_start(machines, monkeypatch):
    monkeypatch.setattr(page_prefetch, "refill_cache", refill_cache := Mock())
    prefetcher = machines.prefetchers[0]
    prefetcher.discard_memory()
    prefetcher._pacer = Mock(urgent_shards=frozenset({0}))
    machines.begin_generation(1, LONG_DELAY_S)
    wait_until(lambda: refill_cache.called)
    prefetcher.request_slice(1, 0, range(256), is_own=True)
    assert machines.read_slice(1, range(256)).extent.steps == range(1, 2)


def test_pages_of_a_lost_machine_come_from_the_store_after_one_search(
    machines, monkeypatch, tmp_path
):
    monkeypatch.setattr(page_exchange, "_LOCATION_LIFETIME_S", 0)
    monkeypatch.setattr(RemoteDataset, "estimate_cost_bytes", lambda *_: 0)
    calls, locate_shards = [], PageExchange.locate_shards
    monkeypatch.setattr(
        PageExchange, "locate_shards", lambda x: calls.append(x) or locate_shards(x)
    )
    machines.begin_generation(1, LONG_DELAY_S)
    min(tmp_path.glob("0/*.shard")).unlink()
    for step in range(100, 110):
        machines.read_slice(step, range(1000, 1256))
    assert 0 < calls[0].find_uncached_share() <= page_exchange.MAX_LAZY_UNCACHED_SHARE
    assert len(calls) == 1


@pytest.mark.parametrize("rank", [0, 2], ids=["survivor", "joiner"])
def test_a_loss_of_many_shards_does_not_wait_for_their_delayed_downloads(
    machines, monkeypatch, tmp_path, rank
):
    monkeypatch.setattr(page_exchange, "_MAX_COLD_REQUEST_COUNT", 0)
    monkeypatch.setattr(page_exchange, "_DOWNLOAD_PROGRESS_TIMEOUT_S", LONG_DELAY_S)
    monkeypatch.setattr(RemoteDataset, "estimate_cost_bytes", lambda *_: 0)
    machines.begin_generation(3, LONG_DELAY_S)
    for path in sorted(tmp_path.glob("0/*.shard"))[::8]:
        path.unlink()
        (tmp_path / "1" / path.name).unlink()
    start_daemon_call(lambda: machines.read_slice(100, range(1000, 3000), rank), "step").result(60)
    exchange = machines.prefetchers[rank]._generation.exchange.result()
    assert exchange.find_uncached_share() > page_exchange.MAX_LAZY_UNCACHED_SHARE


def test_a_request_to_a_silent_machine_does_not_delay_the_next_generation(machines, monkeypatch):
    is_requested, may_answer = threading.Event(), threading.Event()
    answer_request = page_requests._answer_request

    def delay_answer(*arguments):
        is_requested.set()
        may_answer.wait()
        return answer_request(*arguments)

    monkeypatch.setattr(page_requests, "_TIMEOUT_S", LONG_DELAY_S)
    machines.begin_generation(2, LONG_DELAY_S)
    monkeypatch.setattr(page_requests, "_answer_request", delay_answer)
    prefetcher, positions = machines.prefetchers[0], range(1000, 3000)
    try:
        prefetcher.request_slice(100, prefetcher._schedule.find_cursor(99), positions, is_own=True)
        assert is_requested.wait(60)
        machines.begin_generation(1, LONG_DELAY_S)
        start_daemon_call(lambda: machines.read_slice(100, positions), "step").result(60)
    finally:
        may_answer.set()


def test_threads_of_earlier_generations_end(machines):
    def list_threads():
        return {t for t in threading.enumerate() if t.name.startswith(("pages_", "windows_"))}

    other_threads = list_threads()
    gc.disable()
    try:
        for step in range(100, 110):
            machines.begin_generation(2, LONG_DELAY_S)
            machines.read_slice(step, range(300 * step % 3000, 300 * step % 3000 + 256))
        machines.begin_generation(2, LONG_DELAY_S)
        wait_until(lambda: not list_threads() - other_threads)
    finally:
        gc.enable()
